//! Cuts a long object into pieces that are named by their hashes, so that no record is large, and the
//! versions of a large tree share all but the pieces that changed. See `journal/git-objects.md`.

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_store::RepositoryId;

use super::GitKind;
use super::reader::{Held, Holdable};
use super::recent::PieceCache;
use crate::{Error, Result};

pub(super) const MOST_BYTES: usize = 4096;
const LEAST_BYTES: usize = 512;
/// One item in so many may end a piece.
const ITEMS_TO_A_CUT: u8 = 32;
const ID_BYTES: usize = 32;

/// The BLAKE3 hash of a piece.
pub(super) type PieceId = [u8; ID_BYTES];

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Piece(Bytes);

impl Record for Piece {
    const TABLE: &'static str = tessera_metadata::table!("git-piece", WithRepository(Rebuilt));
    const REPEATABLE: bool = true;
}

impl Holdable for Piece {
    fn bytes(&self) -> usize {
        self.0.len()
    }
}

impl Piece {
    /// One that keeps no larger buffer alive.
    pub(super) fn copy(&self) -> Self {
        Self(Bytes::copy_from_slice(&self.0))
    }

    pub(super) fn key(repository: RepositoryId, id: &[u8]) -> Key<Self> {
        repository.key().with(id)
    }
}

/// At depth 0, `top` is the object. Otherwise it lists the pieces of what it would be one level lower.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Cut {
    depth: u8,
    top: Bytes,
}

/// The length of the first item in some bytes, and whether a piece may end with it.
type Item = fn(&[u8]) -> (usize, bool);

#[tessera_runtime::boxed]
impl Cut {
    pub(super) fn of(kind: GitKind, bytes: Bytes) -> (Self, Vec<(PieceId, Piece)>) {
        let (mut cut, mut pieces) = (Self { depth: 0, top: bytes }, Vec::new());
        let mut item: Item = if kind == GitKind::Tree { tree_entry } else { line };
        while cut.top.len() > MOST_BYTES {
            let mut list = Vec::new();
            while !cut.top.is_empty() {
                let piece = cut.top.split_to(first_piece_bytes(&cut.top, item));
                let id: PieceId = blake3::hash(&piece).into();
                list.extend(id);
                pieces.push((id, Piece(piece)));
            }
            cut = Self { depth: cut.depth + 1, top: list.into() };
            item = |ids| (ID_BYTES, ids[0].is_multiple_of(ITEMS_TO_A_CUT));
        }
        (cut, pieces)
    }

    /// The length of what its own record holds.
    pub(super) fn bytes(&self) -> usize {
        self.top.len()
    }

    /// The object's bytes.
    pub(super) async fn join(
        self,
        pieces: &mut Held<Piece>,
        cache: Option<&PieceCache>,
    ) -> Result<Bytes> {
        let mut bytes = self.top;
        for _ in 0..self.depth {
            let ids = bytes.as_chunks::<ID_BYTES>().0;
            let cached = Vec::from_iter(ids.iter().map(|id| cache?.get(id)));
            let cold =
                ids.iter().zip(&cached).filter_map(|(id, it)| it.is_none().then_some(&id[..]));
            let (mut read, mut lower) =
                (pieces.get(&Vec::from_iter(cold)).await?.into_iter(), BytesMut::new());
            for (id, cached) in ids.iter().zip(cached) {
                let keep =
                    |piece: &Piece| cache.into_iter().for_each(|it| it.insert(*id, piece.copy()));
                let piece = cached.or_else(|| read.next().flatten().inspect(keep));
                lower.extend_from_slice(&piece.ok_or(Error::BrokenHistory)?.0);
            }
            bytes = lower.freeze();
        }
        Ok(bytes)
    }
}

fn first_piece_bytes(bytes: &[u8], item: Item) -> usize {
    let mut end = 0;
    while end < bytes.len() {
        let (length, may_end) = item(&bytes[end..]);
        if end > 0 && end + length > MOST_BYTES {
            break;
        }
        end += length;
        if may_end && end >= LEAST_BYTES {
            break;
        }
    }
    end.min(bytes.len()).min(MOST_BYTES)
}

/// An entry is a mode and a name, a zero, and an id. The id has no say, so a changed file moves no cut.
fn tree_entry(bytes: &[u8]) -> (usize, bool) {
    let head = bytes.iter().take(MOST_BYTES).take_while(|byte| **byte != 0).count();
    (head + 21, blake3::hash(&bytes[..head]).as_bytes()[0].is_multiple_of(ITEMS_TO_A_CUT))
}

/// The versions of a long `.gitattributes` share most of their lines.
fn line(bytes: &[u8]) -> (usize, bool) {
    let length = bytes.iter().take(MOST_BYTES).take_while(|byte| **byte != b'\n').count();
    (length + 1, blake3::hash(&bytes[..length]).as_bytes()[0].is_multiple_of(ITEMS_TO_A_CUT))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn one_more_file_in_a_large_tree_costs_a_few_pieces() {
        let tree = |without: usize| {
            let entry =
                |n: usize| [format!("100644 part-{n:06}.bin\0").as_bytes(), &[7; 20]].concat();
            let entries = (0..100_000).filter(|n| *n != without).flat_map(entry);
            Cut::of(GitKind::Tree, Bytes::from_iter(entries))
        };
        let (whole, pieces) = tree(usize::MAX);
        assert!(pieces.iter().all(|(_, piece)| piece.0.len() <= MOST_BYTES));
        let before = BTreeSet::from_iter(tree(31_415).1.into_iter().map(|(id, _)| id));
        let new = pieces.iter().filter(|(id, _)| !before.contains(id));
        let bytes = whole.top.len() + new.map(|(_, piece)| piece.0.len()).sum::<usize>();
        println!("{bytes} bytes");
        assert!(bytes < 16 << 10, "{bytes}");
    }
}
