//! Bits that flip inside stored objects, and stay flipped.
//!
//! Rot is what makes healing run. A chunk that has rotted may be unreadable until its file is
//! uploaded again. It excuses nothing about any other chunk, even in the same pack.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_formats::Table;
use tessera_objects::{Bucket, ObjectKey};

use crate::content::Content;
use crate::dice::{below, one_of};
use crate::world::{World, at_once};

/// The chunks that have rotted in some object, and the copies that have while another was sound.
#[derive(Default)]
pub(crate) struct Rot(Mutex<BTreeSet<Hash>>, Mutex<BTreeSet<ObjectKey>>);

impl Rot {
    /// Flips one bit of one stored chunk, if there is any.
    pub(crate) fn strike(&self, world: &World) {
        let mut chunks = Vec::new();
        for (name, _) in at_once(world.bucket.list("").try_collect::<Vec<_>>()) {
            let object = at_once(world.bucket.get(&name, 0..u64::MAX));
            let Ok(table) = Table::parse(&object) else { continue };
            let stored = table.entries().iter().filter(|entry| entry.is_present());
            chunks.extend(stored.map(|entry| (name.clone(), object.clone(), entry.clone())));
        }
        if chunks.is_empty() {
            return;
        }
        let (name, object, entry) = one_of(&chunks);
        let mut bytes = object.to_vec();
        bytes[entry.span().start + below(entry.span().len())] ^= 1;
        at_once(world.bucket.put(&name, bytes.into()));
        self.0.lock().insert(entry.hash);
        world.trace.count("chunks rotted", 1);
        world.trace.note("world", format_args!("chunk {} rots in {name}", entry.hash));
    }

    /// Flips a bit of a copy, or removes it. That excuses no chunk.
    pub(crate) fn strike_copy(&self, world: &World, copy: &ObjectKey, removes: bool) {
        let bucket = &world.cells()[usize::from(copy.cell.0)];
        let mut bytes = world.object(copy).expect("a record names it").to_vec();
        let place = below(bytes.len());
        bytes[place] ^= 1;
        at_once(if removes {
            bucket.delete(&copy.name)
        } else {
            bucket.put(&copy.name, bytes.into())
        });
        self.1.lock().insert(copy.clone());
        world.trace.note(
            "world",
            format_args!("copy {copy} is {}", if removes { "gone" } else { "rotten" }),
        );
    }

    pub(crate) fn has_struck_copy(&self, copy: &ObjectKey) -> bool {
        self.1.lock().contains(copy)
    }

    /// Ends every excuse, once the damaged files have been uploaded again.
    pub(crate) fn forget(&self) {
        self.0.lock().clear();
    }

    pub(crate) fn has_begun(&self) -> bool {
        !self.0.lock().is_empty()
    }

    pub(crate) fn has_struck(&self, chunk: &Hash) -> bool {
        self.0.lock().contains(chunk)
    }

    pub(crate) fn has_struck_part_of(&self, file: &Content) -> bool {
        file.chunks.iter().any(|(chunk, _)| self.has_struck(chunk))
    }
}
