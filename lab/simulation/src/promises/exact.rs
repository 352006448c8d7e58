//! **exact**: a byte range equals the same range of the original file.

use std::ops::Range;

use bytes::Bytes;
use futures::{TryStream, TryStreamExt};

use crate::Promise;
use crate::content::Content;
use crate::dice::{below, chance};
use crate::node::Node;
use crate::world::World;

/// All of a file once faults have stopped, and until then any part of it.
pub(crate) fn some_range(world: &World, content: &Content) -> Range<u64> {
    let (length, start) = (content.bytes.len(), below(content.bytes.len()));
    let end = start + 1 + below(length - start);
    if world.is_calm() || chance(0.5) { 0..length as u64 } else { start as u64..end as u64 }
}

/// A read may fail, but whatever it has delivered by then must be right.
pub(crate) async fn compare<S: TryStream<Ok = Bytes> + Unpin>(
    world: &World,
    mut pieces: S,
    content: &Content,
    range: Range<u64>,
) -> Result<(), S::Error> {
    let mut expected = &content.bytes[range.start as usize..range.end as usize];
    while let Some(piece) = pieces.try_next().await? {
        match expected.strip_prefix(&piece[..]) {
            Some(rest) => expected = rest,
            None => world.violate(Promise::Exact, format!("{range:?} of {content} differs")),
        }
    }
    if !expected.is_empty() {
        world.violate(Promise::Exact, format!("{range:?} of {content} ends early"));
    }
    Ok(())
}

/// Reads some range through the bridge, with a signed ticket.
pub(crate) async fn download(
    node: &Node,
    ticket: &str,
    content: &Content,
) -> tessera_hub::Result<()> {
    let (world, ticket) = (node.world(), node.hub.content_ticket(ticket)?);
    if ticket.size != content.size() {
        world.violate(Promise::Exact, format!("{content} is said to have {} bytes", ticket.size));
        return Ok(());
    }
    let range = some_range(world, content);
    compare(world, node.hub.read(&ticket, range.clone()).await?, content, range).await
}
