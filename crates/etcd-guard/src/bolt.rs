//! Reads the records in a database of etcd's without etcd. The file is a B-tree in bbolt's format.

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::FileExt;

use prost::Message;

use tessera_metadata::etcd_member::is_damaged;
use tessera_metadata::etcd_member::wire::KeyValue;

/// A page begins with its number, kind, count of elements, and count of further pages that it fills.
const HEADER_BYTES: usize = 16;
const ELEMENT_BYTES: usize = 16;
const BRANCH: u16 = 1;
const LEAF: u16 = 2;

/// A bucket begins with the number of its root page. If that is zero, its one page follows.
const BUCKET_BYTES: usize = 16;

/// The bucket that holds every revision of every key, the earliest first.
const REVISIONS: &[u8] = b"key";

/// A revision that deletes its key has this byte after its number.
const TOMBSTONE: (usize, u8) = (17, b't');

/// How many records fail their checksums, in a database that has just been sent. `None` if the file
/// makes no sense.
pub(crate) fn count_failures(file: &File) -> Option<usize> {
    // etcd sends both of the pages that describe a database, the later one first.
    let mut first = [0; 64];
    file.read_exact_at(&mut first, 0).ok()?;
    let page_bytes = u32::from_ne_bytes(field(&first, HEADER_BYTES + 8)?).into();
    let mut tree = Tree { file, page_bytes, unread_bytes: file.metadata().ok()?.len() };
    let mut revisions = None;
    tree.walk(&first[HEADER_BYTES + 16..], |name, bucket| {
        if name == REVISIONS {
            revisions = Some(bucket.to_vec());
        }
        Some(())
    })?;
    let mut damaged = HashSet::new();
    tree.walk(&revisions?, |revision, value| {
        let found = KeyValue::decode(value).ok()?;
        if revision.get(TOMBSTONE.0) != Some(&TOMBSTONE.1) && is_damaged(&found) {
            damaged.insert(found.key);
        } else {
            damaged.remove(&found.key);
        }
        Some(())
    })?;
    Some(damaged.len())
}

struct Tree<'a> {
    file: &'a File,
    page_bytes: u64,
    /// No page is read twice, so this ends a walk that damage has led in a circle.
    unread_bytes: u64,
}

impl Tree<'_> {
    /// Visits each key and value of a bucket, in order.
    fn walk(
        &mut self,
        bucket: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> Option<()>,
    ) -> Option<()> {
        let mut page = match u64::from_ne_bytes(field(bucket, 0)?) {
            0 => bucket.get(BUCKET_BYTES..)?.to_vec(),
            root => self.page(root)?,
        };
        let mut waiting = Vec::new();
        loop {
            let count = usize::from(u16::from_ne_bytes(field(&page, 10)?));
            let elements = (0..count).map(|place| page.get(HEADER_BYTES + place * ELEMENT_BYTES..));
            match u16::from_ne_bytes(field(&page, 8)?) {
                BRANCH => {
                    for element in elements.rev() {
                        waiting.push(u64::from_ne_bytes(field(element?, 8)?));
                    }
                }
                LEAF => {
                    for element in elements {
                        let (key, value) = key_and_value(element?)?;
                        visit(key, value)?;
                    }
                }
                _ => return None,
            }
            let Some(next) = waiting.pop() else { return Some(()) };
            page = self.page(next)?;
        }
    }

    fn page(&mut self, number: u64) -> Option<Vec<u8>> {
        let (start, mut header) = (number.checked_mul(self.page_bytes)?, [0; HEADER_BYTES]);
        self.file.read_exact_at(&mut header, start).ok()?;
        let bytes = (1 + u64::from(u32::from_ne_bytes(field(&header, 12)?))) * self.page_bytes;
        self.unread_bytes = self.unread_bytes.checked_sub(bytes)?;
        let mut page = vec![0; bytes.try_into().ok()?];
        self.file.read_exact_at(&mut page, start).ok()?;
        Some(page)
    }
}

/// A leaf's element says how far after it the key begins, and how long the key and the value are.
fn key_and_value(element: &[u8]) -> Option<(&[u8], &[u8])> {
    let number = |at| Some(u32::from_ne_bytes(field(element, at)?) as usize);
    let (key, rest) = element.get(number(4)?..)?.split_at_checked(number(8)?)?;
    Some((key, rest.get(..number(12)?)?))
}

fn field<const BYTES: usize>(bytes: &[u8], at: usize) -> Option<[u8; BYTES]> {
    bytes.get(at..)?.first_chunk().copied()
}
