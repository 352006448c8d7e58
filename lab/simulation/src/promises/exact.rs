//! **exact**: a byte range equals the same range of the original file.

use std::ops::Range;

use futures::TryStreamExt;
use tessera_store::{Result, Root};

use crate::Promise;
use crate::content::Content;
use crate::dice::{below, chance};
use crate::node::Node;

/// All of a file, or any part of it.
pub(crate) fn some_range(content: &Content) -> Range<usize> {
    let (length, start) = (content.bytes.len(), below(content.bytes.len()));
    if chance(0.5) { 0..length } else { start..start + 1 + below(length - start) }
}

/// Reads a range. The read may fail, but whatever it has delivered by then must be right.
pub(crate) async fn read(
    node: &Node,
    root: &Root,
    content: &Content,
    range: Range<usize>,
) -> Result<()> {
    let mut pieces = node.store.read(root, range.start as u64..range.end as u64);
    let mut expected = &content.bytes[range.clone()];
    while let Some(piece) = pieces.try_next().await? {
        match expected.strip_prefix(&piece[..]) {
            Some(rest) => expected = rest,
            None => node.world().violate(Promise::Exact, format!("{range:?} of {content} differs")),
        }
    }
    if !expected.is_empty() {
        node.world().violate(Promise::Exact, format!("{range:?} of {content} ends early"));
    }
    Ok(())
}
