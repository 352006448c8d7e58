//! Puts downloads under [admission control](tessera_admission), and carries its decision about a
//! whole pull by chunks to each of that pull's fetches.

use std::time::Duration;

use tessera_admission::{Demand, Download, Part};
use tessera_hub::ContentTicket;
use tessera_runtime::{Meter, Timestamp};

use crate::Gateway;

/// `huggingface_hub` gives up after ten seconds of silence, which is the least of these clients.
const LONGEST_SILENCE: Duration = Duration::from_secs(8);
const ADMITTED: &str = "-admitted";
const HELD: &str = "-held-";

/// Lets a download of so many `bytes` of a ticket's file begin, or holds it. `None` if it is not controlled.
pub(super) fn admit(
    gateway: &Gateway,
    ticket: &ContentTicket,
    bytes: u64,
    part: Part,
) -> Option<Download> {
    let holder = ticket.holder.unwrap_or_default();
    let demand = Demand { holder, bytes, part, longest_silence: LONGEST_SILENCE };
    gateway.settings.admission.as_ref()?.admit(demand)
}

/// Admits or holds a pull of so many fetches, and returns what is to be added to their URLs. It is
/// not signed. A client that changes it gets a few times its account's share at most.
pub(crate) fn mark_for(gateway: &Gateway, fetches: usize) -> String {
    let crate::Settings { admission, steering, .. } = &gateway.settings;
    let has_room = || match admission.as_ref().filter(|it| it.is_overloaded()) {
        Some(own) => own.has_room(Meter::current().map(|it| it.holder().get()).unwrap_or_default()),
        None => steering.as_ref().and_then(|it| it.have_others_room()).unwrap_or(true),
    };
    match fetches {
        0 | 1 => String::new(),
        _ if has_room() => ADMITTED.to_owned(),
        _ => format!("{HELD}{}", Timestamp::now().0),
    }
}

/// What the last part of a fetch's URL says about its pull.
pub(crate) fn part_marked_in(text: &str) -> Part {
    match text.rsplit_once(HELD).map(|(_, since)| since.parse()) {
        Some(Ok(since)) => Part::OfHeld(Timestamp(since)),
        _ if text.contains(ADMITTED) => Part::OfAdmitted,
        _ => Part::Whole,
    }
}
