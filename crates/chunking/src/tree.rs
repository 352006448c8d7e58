//! The Merkle tree over a list of chunks, whose root names a pack or a file.

use std::io::Write;

use crate::Hash;

const NODE_KEY: [u8; 32] = [
    0x01, 0x7e, 0xc5, 0xc7, 0xa5, 0x47, 0x29, 0x96, 0xfd, 0x94, 0x66, 0x66, 0xb4, 0x8a, 0x02, 0xe6,
    0x5d, 0xdd, 0x53, 0x6f, 0x37, 0xc7, 0x6d, 0xd2, 0xf8, 0x63, 0x52, 0xe6, 0x4a, 0x53, 0x71, 0x3f,
];

const MIN_GROUP: usize = 3;
const MAX_GROUP: usize = 9;

/// A hash and the number of plain bytes below it.
type Node = (Hash, u64);

/// Hashes a list of chunks as it streams by, keeping one open group for each level of the tree.
#[derive(Clone, Debug, Default)]
pub struct TreeHasher {
    open_groups: Vec<Vec<Node>>,
}

impl TreeHasher {
    /// The tree over no chunks.
    pub fn new() -> Self {
        Self::default()
    }

    /// Appends a chunk.
    pub fn push(&mut self, chunk: Hash, plain_bytes: u64) {
        self.push_at(0, (chunk, plain_bytes));
    }

    /// The name of a pack of the chunks so far.
    pub fn pack_hash(&self) -> Hash {
        self.clone().into_root().unwrap_or_default()
    }

    /// The name of a file of the chunks so far. The empty file's is all zeros.
    pub fn file_hash(&self) -> Hash {
        self.clone().into_root().map(|root| root.keyed(&[0; 32])).unwrap_or_default()
    }

    fn push_at(&mut self, level: usize, node: Node) {
        if level == self.open_groups.len() {
            self.open_groups.push(Vec::with_capacity(MAX_GROUP));
        }
        let group = &mut self.open_groups[level];
        group.push(node);
        let ends_by_content = group.len() >= MIN_GROUP && node.0.last_word().is_multiple_of(4);
        if ends_by_content || group.len() == MAX_GROUP {
            self.close_group(level);
        }
    }

    fn close_group(&mut self, level: usize) {
        let mut lines = Vec::with_capacity(MAX_GROUP * 88);
        let mut total_bytes = 0u64;
        for (hash, bytes) in self.open_groups[level].drain(..) {
            lines.extend(hash.text());
            writeln!(lines, " : {bytes}").expect("a vector takes any write");
            total_bytes = total_bytes.wrapping_add(bytes);
        }
        self.push_at(level + 1, (Hash(blake3::keyed_hash(&NODE_KEY, &lines).into()), total_bytes));
    }

    fn into_root(mut self) -> Option<Hash> {
        let mut level = 0;
        loop {
            let is_top = level + 1 == self.open_groups.len();
            match self.open_groups.get(level)?[..] {
                [(root, _)] if is_top => return Some(root),
                [] => {}
                _ => self.close_group(level),
            }
            level += 1;
        }
    }
}

impl FromIterator<(Hash, u64)> for TreeHasher {
    fn from_iter<I: IntoIterator<Item = (Hash, u64)>>(chunks: I) -> Self {
        let mut tree = Self::new();
        chunks.into_iter().for_each(|(chunk, plain_bytes)| tree.push(chunk, plain_bytes));
        tree
    }
}
