//! Puts downloads under [admission control](tessera_admission), and carries its decision about a
//! whole pull by chunks to each of that pull's fetches.

use futures::StreamExt;
use tessera_admission::{Demand, Part};
use tessera_hub::ContentTicket;

use super::Source;
use crate::Gateway;

/// hf_xet starts with this many fetches at once.
const PARALLEL_FETCHES: usize = 4;
const ADMITTED: &str = "-admitted-";
const HELD: &str = "-held";

/// Gives `source`, which is `bytes` of a ticket's file, at the speed that admission control allows.
pub(super) fn admit(
    gateway: &Gateway,
    ticket: &ContentTicket,
    (bytes, part): (u64, Part),
    source: Source,
) -> Source {
    let Some(admission) = gateway.settings.admission.as_ref().filter(|_| bytes > 0) else {
        return source;
    };
    let holder = ticket.holder.unwrap_or_default();
    admission.begin(Demand { holder, bytes, part }).regulate(source).boxed()
}

/// Admits or holds a pull of so many fetches, and returns what is to be added to their URLs. It is
/// not signed. A client that changes it gets no more than its account's share all the same.
pub(crate) fn mark_for(gateway: &Gateway, fetches: usize) -> String {
    let has_room = || {
        let of_others = gateway.settings.steering.as_ref().and_then(|it| it.have_others_room());
        of_others.or(gateway.settings.admission.as_ref().map(|it| it.has_room())).unwrap_or(true)
    };
    match fetches {
        0 | 1 => String::new(),
        _ if has_room() => format!("{ADMITTED}{}", fetches.min(PARALLEL_FETCHES)),
        _ => HELD.to_owned(),
    }
}

/// What the last part of a fetch's URL says about its pull.
pub(crate) fn part_marked_in(text: &str) -> Part {
    match text.rsplit_once(ADMITTED).map(|(_, parallel)| parallel.parse::<u8>()) {
        Some(Ok(parallel)) => Part::OfAdmitted { parallel: parallel.min(PARALLEL_FETCHES as u8) },
        _ if text.ends_with(HELD) => Part::OfHeld,
        _ => Part::Whole,
    }
}
