//! Puts downloads under [admission control](tessera_admission), and carries its decision about a
//! whole pull by chunks to each of that pull's fetches.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_admission::{Demand, Part};
use tessera_hub::upstream::Sending;
use tessera_hub::{ContentTicket, Error as HubError};
use tessera_runtime::{Meter, Timestamp};
use tessera_store::{Form, Frame};

use super::Source;
use crate::Gateway;

/// `huggingface_hub` gives up after ten seconds of silence, which is the least of these clients.
const LONGEST_SILENCE: Duration = Duration::from_secs(8);
/// This keeps a client waiting for a quarter of an hour.
const FIRST_READ_BYTES: u64 = 32 << 10;
const ADMITTED: &str = "-admitted";
const HELD: &str = "-held-";

/// Gives `source`, which is `bytes` of a ticket's file, once admission control lets it begin.
pub(super) fn admit(
    gateway: &Gateway,
    ticket: &ContentTicket,
    (bytes, part): (u64, Part),
    source: Source,
) -> Source {
    let Some(admission) = &gateway.settings.admission else { return source };
    admission.regulate(demand_of(ticket, bytes, part), source)
}

fn demand_of(ticket: &ContentTicket, bytes: u64, part: Part) -> Demand {
    let holder = ticket.holder.unwrap_or_default();
    Demand { holder, bytes, part, longest_silence: LONGEST_SILENCE }
}

/// The same bytes as `frames`, in a way that is cheap to keep waiting if that is likely.
///
/// The bytes that keep a client waiting then come from a short read of their own. A long one would
/// read ahead for nothing, and make the running downloads read ahead less.
pub(super) fn fit_to_wait(
    gateway: &Gateway,
    (ticket, part): (&ContentTicket, Part),
    (range, form, shares): (Range<u64>, Form, Option<Arc<AtomicBool>>),
    frames: BoxStream<'static, Result<Frame, HubError>>,
) -> BoxStream<'static, Result<Frame, HubError>> {
    let demand = demand_of(ticket, range.end - range.start, part);
    if !gateway.settings.admission.as_ref().is_some_and(|it| it.would_hold(demand)) {
        return frames;
    }
    let (hub, ticket, cut) = (gateway.hub.clone(), ticket.clone(), range.start + FIRST_READ_BYTES);
    let reads = stream::iter([range.start..cut, cut..range.end]).then(move |range| {
        let (hub, ticket, shares) = (hub.clone(), ticket.clone(), shares.clone());
        async move {
            hub.read_frames(&ticket, range, (form, Sending::AfterCheck), shares)
                .await
                .map(|it| it.frames)
        }
    });
    reads.try_flatten().boxed()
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
