//! What the delta codec would store of a training run, and its speed on one core.
//!
//! Each checkpoint is coded against the last keyframe, at the same offsets, and becomes the next keyframe if that
//! saves too little. The newest two stay plain, as they would in a store. Every chunk is decoded and compared.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lab_data::{Training, TrainingRun};
use tessera_chunking::Chunker;
use tessera_formats::{Alignment, Width, decode_delta, encode, encode_delta};

use super::table::Table;

const CHECKPOINTS: usize = 24;
const WEIGHTS: usize = 8 << 20;
const PLAIN_CHECKPOINTS: usize = 2;
/// A checkpoint whose delta is more than this share of its size alone becomes a keyframe.
const KEYFRAME_ABOVE: f64 = 0.6;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// A real chain to measure too, oldest first. Its files must be equally long, with numbers of two bytes.
    files: Vec<PathBuf>,
}

pub(super) fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for (case, training, target) in [
        ("RL, one step apart", Training::Rl, 0.15),
        ("RL, 50 steps apart", Training::SlowRl, f64::MAX),
        ("fine-tuning", Training::FineTuning, 0.48),
        ("pre-training", Training::PreTraining, f64::MAX),
    ] {
        let chain = TrainingRun::new(training, WEIGHTS, rand::random()).take(CHECKPOINTS);
        measure((case, target), &Vec::from_iter(chain.map(Bytes::from)), &mut table)?;
    }
    if !args.files.is_empty() {
        let read = |path| {
            std::fs::read(path).map(Bytes::from).with_context(|| format!("cannot read {path:?}"))
        };
        let chain: Vec<_> = args.files.iter().map(read).collect::<Result<_>>()?;
        ensure!(chain.len() > 1, "a chain has at least two files");
        ensure!(
            chain.iter().all(|it| it.len() == chain[0].len()),
            "the files are not equally long"
        );
        measure(("the files", f64::MAX), &chain, &mut table)?;
    }
    Ok(table)
}

fn measure((case, target): (&str, f64), chain: &[Bytes], table: &mut Table) -> Result<()> {
    let (mut keyframe, mut times) = (&chain[0], [Duration::ZERO; 2]);
    let (mut alone, mut stored, mut first_delta) = (0, 0, 0);
    for (number, file) in chain.iter().enumerate() {
        let (mut chunker, mut chunks) = (Chunker::new(), Vec::new());
        chunker.push(file.clone(), &mut chunks);
        chunks.extend(chunker.finish());
        let plain: usize = chunks.iter().map(|chunk| encode(chunk).bytes.len()).sum();
        let delta = if number == 0 { plain } else { delta_bytes(&chunks, keyframe, &mut times)? };
        let is_keyframe = delta as f64 > KEYFRAME_ABOVE * plain as f64;
        keyframe = if is_keyframe { file } else { keyframe };
        first_delta = if number == 1 { delta } else { first_delta };
        alone += plain;
        stored +=
            if is_keyframe || number + PLAIN_CHECKPOINTS >= chain.len() { plain } else { delta };
    }
    let (bytes, files) = (chain[0].len() as f64, chain.len() as f64);
    table.add(case, "stored share without deltas", alone as f64 / bytes / files);
    table.add(case, "the second file's, as a delta", first_delta as f64 / bytes);
    let share = table.add(case, "stored share", stored as f64 / bytes / files);
    if target < f64::MAX {
        share.at_most(target);
    }
    let [encoding, decoding] = times.map(|time| bytes * (files - 1.0) / time.as_secs_f64() / 1e9);
    table.add(case, "encoding (GB/s)", encoding).at_least(1.0);
    table.add(case, "decoding (GB/s)", decoding).at_least(2.0);
    Ok(())
}

fn delta_bytes(chunks: &[Bytes], keyframe: &[u8], times: &mut [Duration; 2]) -> Result<usize> {
    let (mut offset, mut stored, mut decoded) = (0, Vec::new(), Vec::new());
    let began = Instant::now();
    for chunk in chunks {
        let base = &keyframe[offset..][..chunk.len()];
        let alignment = Alignment { width: Width::Two, offset: offset as u64 };
        stored.push((encode_delta(chunk, base, alignment), base));
        offset += chunk.len();
    }
    times[0] += began.elapsed();
    for (chunk, (delta, base)) in chunks.iter().zip(&stored) {
        decoded.resize(chunk.len(), 0);
        let began = Instant::now();
        decode_delta(delta, base, &mut decoded).context("a delta cannot be decoded")?;
        times[1] += began.elapsed();
        ensure!(decoded == *chunk, "a delta gave other bytes");
    }
    Ok(stored.iter().map(|(delta, _)| delta.len()).sum())
}
