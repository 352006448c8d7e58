//! The few things that a server must know of an object's bytes.
//!
//! Commits and tags are not parsed whole, since git accepts them with nearly anything in their other lines.

use gix_object::TreeRef;
use gix_object::bstr::ByteSlice;
use gix_object::tree::EntryRef;
use tessera_catalog::{GitId, GitKind};

use crate::{Error, Result};

/// A commit's place in history.
#[derive(Clone)]
pub(crate) struct Ancestry {
    pub(crate) tree: GitId,
    pub(crate) parents: Vec<GitId>,
    /// When it was committed. It is 0 if the commit does not say.
    pub(crate) seconds: u64,
}

impl Ancestry {
    pub(crate) fn of(id: GitId, bytes: &[u8]) -> Result<Self> {
        let mut parents = links(GitKind::Commit, id, bytes)?;
        let seconds = person(bytes, "committer ").map_or(0, |it| it.1);
        Ok(Self { tree: parents.remove(0), parents, seconds })
    }
}

/// The name and the time in the line of a commit's head that has this start.
pub(crate) fn person<'a>(bytes: &'a [u8], start: &str) -> Option<(&'a [u8], u64)> {
    let mut head = bytes.lines().take_while(|line| !line.is_empty());
    let line = head.find_map(|line| line.strip_prefix(start.as_bytes()))?;
    let seconds = line.rsplit_once_str(">")?.1.fields().next()?.to_str().ok()?.parse().ok()?;
    Some((line.split_once_str("<")?.0.trim(), seconds))
}

/// The message of a commit or a tag.
pub(crate) fn message(bytes: &[u8]) -> String {
    bytes.split_once_str("\n\n").map_or(&[][..], |it| it.1).trim().to_str_lossy().into_owned()
}

pub(crate) fn links(kind: GitKind, id: GitId, bytes: &[u8]) -> Result<Vec<GitId>> {
    kind.links(bytes).ok_or_else(|| Error::malformed(format!("the object {id}")))
}

pub(crate) fn parse_tree(bytes: &[u8]) -> Result<TreeRef<'_>> {
    TreeRef::from_bytes(bytes, gix_hash::Kind::Sha1).map_err(Error::malformed)
}

/// The entries of two versions of a tree, without those at the start and at the end that both have.
pub(crate) fn differing<'a, 'b>(
    one: &'a TreeRef<'b>,
    other: &'a TreeRef<'b>,
) -> (&'a [EntryRef<'b>], &'a [EntryRef<'b>]) {
    let (start, end) = common_ends(&one.entries, &other.entries);
    (&one.entries[start..one.entries.len() - end], &other.entries[start..other.entries.len() - end])
}

/// How many items two lists share at their starts, and how many more at their ends.
pub(crate) fn common_ends<T: PartialEq>(one: &[T], other: &[T]) -> (usize, usize) {
    let start = one.iter().zip(other).take_while(|it| it.0 == it.1).count();
    let ends = one[start..].iter().rev().zip(other[start..].iter().rev());
    (start, ends.take_while(|it| it.0 == it.1).count())
}
