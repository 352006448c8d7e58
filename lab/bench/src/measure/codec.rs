//! What one core does to chunks: cutting, hashing, and each way of compressing them.

use std::hint::black_box;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use lab_data::{Precision, Recipe};
use tessera_chunking::{Chunker, Hash, Sha256};
use tessera_formats::{Encoded, Entry, checksum, encode};
use tessera_xet::xorb::{self, Scheme};

use super::table::Table;

const SAMPLE_BYTES: u64 = 32 << 20;
const PASSES: usize = 20;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// Real files to measure too.
    files: Vec<PathBuf>,
}

pub(super) fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for (case, precision) in [("bf16", Precision::Bf16), ("fp32", Precision::Fp32)] {
        let recipe =
            Recipe { precision, zero_percent: 0, ..Recipe::new(rand::random(), SAMPLE_BYTES) };
        measure(case, recipe.build().to_vec().into(), &mut table)?;
    }
    for file in &args.files {
        measure(&file.to_string_lossy(), std::fs::read(file)?.into(), &mut table)?;
    }
    Ok(table)
}

fn measure(case: &str, file: Bytes, table: &mut Table) -> Result<()> {
    let cut = || {
        let (mut chunker, mut chunks) = (Chunker::new(), Vec::new());
        chunker.push(file.clone(), &mut chunks);
        chunks.extend(chunker.finish());
        chunks
    };
    let chunks = cut();
    let stored: Vec<_> = chunks.iter().map(|chunk| encode(chunk)).collect();
    let body = |chunk: &Bytes| xorb::encode([chunk], Scheme::GroupedLz4);
    let on_the_wire: Vec<Bytes> = chunks.iter().map(|chunk| body(chunk).into()).collect();

    let share = |bytes: usize| bytes as f64 / file.len() as f64;
    let ours = table.add(case, "stored share", share(stored.iter().map(|it| it.bytes.len()).sum()));
    if case == "bf16" {
        ours.at_most(0.70);
    }
    table.add(
        case,
        "stored share with Xet's codec",
        share(on_the_wire.iter().map(Bytes::len).sum()),
    );

    // The best pass is the one that other work on the machine disturbed least.
    let mut time = |name, work: &dyn Fn() -> Result<()>| {
        let mut best = f64::MAX;
        for _ in 0..PASSES {
            let began = Instant::now();
            work()?;
            best = best.min(began.elapsed().as_secs_f64());
        }
        table.add(case, name, file.len() as f64 / best / 1e6);
        anyhow::Ok(())
    };
    time("cut, MB/s", &|| keep(cut()))?;
    time("chunk hashes, MB/s", &|| chunks.iter().try_for_each(|it| keep(Hash::of_chunk(it))))?;
    time("SHA-256, MB/s", &|| keep(Sha256::of(&file)))?;
    time("encode, MB/s", &|| chunks.iter().try_for_each(|it| keep(encode(it))))?;
    time("decode and verify, MB/s", &|| stored.iter().try_for_each(decode))?;
    time("encode with Xet's codec, MB/s", &|| chunks.iter().try_for_each(|it| keep(body(it))))?;
    time("only verify Xet's codec, as stored, MB/s", &|| {
        on_the_wire.iter().try_for_each(|it| keep(checksum(it)))
    })?;
    time("decode Xet's codec, MB/s", &|| {
        on_the_wire.iter().try_for_each(|it| keep(xorb::decode(it.clone())?))
    })
}

fn decode(chunk: &Encoded) -> Result<()> {
    let &Encoded { codec, plain_bytes, checksum, .. } = chunk;
    let entry = Entry { hash: Hash::default(), plain_bytes, stored: 0..1, codec, checksum };
    keep(entry.decode(chunk.bytes.clone())?)
}

/// Stops the compiler from skipping the work that made `value`.
fn keep<T>(value: T) -> Result<()> {
    black_box(value);
    Ok(())
}
