//! Reads a download that this gateway serves itself.
//!
//! A held download must cost next to nothing. So the bytes that keep its client waiting come from a
//! short read of their own. Only once it begins does it read ahead, or count for steering.

use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_admission::Part;
use tessera_hub::upstream::Sending;
use tessera_hub::{ContentTicket, Error as HubError, Frames, Hub};
use tessera_peers::{Content, Steering};
use tessera_store::Form;

use super::admit::admit;
use super::{Source, frames};
use crate::Gateway;
use crate::error::Result;

/// This keeps a client waiting for a quarter of an hour.
const FIRST_READ_BYTES: u64 = 32 << 10;

/// How steering is to count a download, and whether that is part of a crowd.
pub(super) type Counted = Option<(Steering, Content, bool)>;

/// The bytes to send for `range` of a ticket's file, under admission control.
pub(super) async fn read_here(
    gateway: &Gateway,
    (ticket, part): (&ContentTicket, Part),
    Range { start, end }: Range<u64>,
    how: (Form, Sending),
    counted: Counted,
) -> Result<Source> {
    let hub = &gateway.hub;
    let Frames { mut frames, are_relayed } = open(hub, ticket, start..end, how, &counted).await?;
    // A relayed file's speed says nothing of this gateway, and the legacy hub would not wait for it.
    let download = if are_relayed { None } else { admit(gateway, ticket, end - start, part) };
    if download.as_ref().is_some_and(|it| it.is_held()) {
        let (hub, ticket, cut) = (hub.clone(), ticket.clone(), start + FIRST_READ_BYTES);
        let reads = stream::iter([(start..cut, None), (cut..end, counted)]);
        let reads = reads.then(move |(range, counted)| {
            let (hub, ticket) = (hub.clone(), ticket.clone());
            async move { open(&hub, &ticket, range, how, &counted).await.map(|it| it.frames) }
        });
        frames = reads.try_flatten().boxed();
    }
    if let Some(mut note) = hub.on_movement(ticket) {
        frames = frames.inspect(move |_| note()).boxed();
    }
    let source = frames::on_wire(frames, how.0);
    Ok(match download {
        Some(download) => download.regulate(source),
        None => source,
    })
}

async fn open(
    hub: &Hub,
    ticket: &ContentTicket,
    range: Range<u64>,
    how: (Form, Sending),
    counted: &Counted,
) -> Result<Frames, HubError> {
    let count = counted.as_ref().map(|(it, content, is_crowded)| it.begin(*content, *is_crowded));
    let is_crowded = count.as_ref().map(|it| it.is_crowded.clone());
    let read = hub.read_frames(ticket, range, how, is_crowded).await?;
    Ok(Frames { frames: read.frames.inspect(move |_| _ = &count).boxed(), ..read })
}
