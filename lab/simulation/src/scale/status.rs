//! The first `tessera status` that a node answers.

use std::sync::Arc;

use tessera_admin::{Census, CensusTaker};
use tessera_chunking::Hash;
use tessera_formats::PackBuilder;
use tessera_objects::{Cell, ObjectKey};
use tessera_store::PackRecord;

use super::counted::Counted;
use super::{Reads, simulate};

/// The answers of two nodes that have just started, and what each read before it answered.
pub struct FirstStatus {
    /// In a store that no node has counted.
    pub never_counted: (Census, Reads),
    /// After another node has counted it.
    pub after_a_restart: (Census, Reads),
}

/// Asks for the totals of a store that has so many pack records, each of one byte.
pub fn first_status(packs: u32) -> FirstStatus {
    simulate(async {
        let engines = Arc::new(Counted::default());
        let metadata = engines.open().metadata().clone();
        let mut pack = PackBuilder::new();
        pack.push(Hash::of_chunk(b"a"), b"a");
        let object = ObjectKey { cell: Cell(0), name: String::new() };
        let mut record = PackRecord::new(object, &pack.finish().table);
        record.object_bytes = 1;
        for number in 0..packs {
            let key = PackRecord::key(&metadata, &Hash::of_chunk(&number.to_le_bytes()));
            metadata.put(&key, &record).await.expect("no faults");
        }
        let start_and_ask = async || {
            engines.take();
            let taker = CensusTaker::new(metadata.clone());
            let answer = (taker.census(false).await.expect("no faults"), engines.take());
            // This waits for the count that was started in the background.
            taker.census(true).await.expect("no faults");
            answer
        };
        FirstStatus { never_counted: start_and_ask().await, after_a_restart: start_and_ask().await }
    })
}
