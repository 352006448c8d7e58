//! The metadata store and the bucket that a node has been pointed at, rightly or by mistake.

use std::sync::Arc;

use bytes::Bytes;
use tessera_metadata::engine::{Change, Engine};
use tessera_metadata::{MemoryEngine, Partition};
use tessera_objects::MemoryBucket;
use tessera_ownership::Location;

use crate::world::{World, at_once};

#[derive(Clone)]
pub(crate) struct Site {
    pub(crate) engine: Arc<MemoryEngine>,
    pub(crate) bucket: Arc<MemoryBucket>,
    /// Whether the metadata is still in the file that it was created in.
    is_original_file: bool,
}

impl Site {
    pub(crate) fn original(world: &World) -> Self {
        Self { engine: world.engine.clone(), bucket: world.bucket.clone(), is_original_file: true }
    }

    pub(crate) fn with_empty_bucket(&self) -> Self {
        Self { bucket: Arc::default(), ..self.clone() }
    }

    pub(crate) fn with_empty_metadata(&self) -> Self {
        Self { engine: Arc::default(), bucket: self.bucket.clone(), is_original_file: false }
    }

    /// A copy of the metadata as of this instant, with the same bucket.
    pub(crate) fn with_copied_metadata(&self, world: &World) -> Self {
        let copy = self.with_empty_metadata();
        for partition in world.truth.partitions() {
            for (key, entry) in at_once(self.engine.scan(partition, every_key(), usize::MAX)) {
                let (version, writes) = (entry.version, vec![(key, Some(entry.value))]);
                at_once(
                    copy.engine
                        .commit(partition, Change { version, conditions: Vec::new(), writes }),
                );
            }
        }
        copy
    }

    pub(crate) fn has_metadata(&self) -> bool {
        !at_once(self.engine.scan(Partition(0), every_key(), 1)).is_empty()
    }

    /// Locations are only compared with each other, so any two files can stand for the two here.
    pub(crate) fn location(&self) -> Location {
        let program = std::env::current_exe().expect("this program has a path");
        let folder = program.parent().expect("a program is in a folder");
        let file = if self.is_original_file { &program } else { folder };
        Location::of(file, None).expect("it exists")
    }
}

fn every_key() -> std::ops::Range<Bytes> {
    Bytes::new()..Bytes::from_static(&[u8::MAX])
}
