//! One core's speed at cutting, with our chunker and with that of stock clients.
//!
//! `cargo run --release -p lab-oracle --example chunkers`

use std::hint::black_box;
use std::time::Instant;

use bytes::Bytes;
use tessera_chunking::{Chunker, Hash};
use xet_data::deduplication::Chunker as Theirs;

const PASSES: usize = 15;

fn main() {
    let mut file = vec![0; 64 << 20];
    rand::fill(&mut file[..]);
    let file = Bytes::from(file);
    let ours = || {
        let mut chunks = Vec::new();
        Chunker::new().push(file.clone(), &mut chunks);
        chunks
    };
    let time = |name: &str, work: &dyn Fn() -> usize| {
        let mut speeds = [(); PASSES].map(|()| {
            let began = Instant::now();
            black_box(work());
            file.len() as f64 / began.elapsed().as_secs_f64() / 1e6
        });
        speeds.sort_by(f64::total_cmp);
        println!("{name:22}{:6.0} MB/s, at worst {:.0}", speeds[PASSES / 2], speeds[0]);
    };
    time("ours", &|| ours().len());
    time("theirs", &|| {
        let (mut chunker, mut offset) = (Theirs::default(), 0);
        while let Some(length) = chunker.next_boundary(&file[offset..]) {
            offset += length;
        }
        offset
    });
    time("ours, with hashes", &|| {
        black_box(ours().iter().map(|chunk| Hash::of_chunk(chunk)).collect::<Vec<_>>()).len()
    });
    time("theirs, with hashes", &|| Theirs::default().next_block_bytes(&file, true).len());
}
