//! Range reads from a file of 1.5 million chunks, against the same from a small file.
//!
//! The long file is made of short runs of the small file's chunks, in a random order. So it is
//! uploaded and verified like any other, and has the manifest of a badly fragmented 100 GB
//! checkpoint, but takes no disk, and the two files differ in nothing but their manifests.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_data::{Dice, Recipe};
use lab_driver::{Content, Edit, Pointer, Protocol, Repository};
use tessera_chunking::{Sha256Hasher, TreeHasher, verification_hash};
use tessera_xet::{ListedChunk, ListedFile, ListedPack, Term};

use super::new_model;
use super::table::Table;
use crate::metrics::Metrics;
use crate::quantile;

const SMALL_FILE_BYTES: u64 = 200_000_000;
const CHUNKS_IN_A_RUN: usize = 16;
const READ_BYTES: u64 = 64 << 10;
const READS: usize = 2_000;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many chunks the long file has. Client and node each hash 64 KiB for every one.
    #[arg(long, value_name = "N", default_value_t = 1_500_000)]
    chunks: usize,
}

/// A file, as the ranges of the small file that make it up.
struct Collage {
    path: &'static str,
    pieces: Vec<Range<u64>>,
    /// Where each piece starts in this file.
    starts: Vec<u64>,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut node = Node::start().await?;
    let model = new_model(&node, "long").await?;
    let bytes = Recipe::new(rand::random(), SMALL_FILE_BYTES).build().to_vec();
    let long = upload(&model, &bytes, args.chunks).await?;
    let small = Collage::new("small", std::iter::once(0..bytes.len() as u64).collect());

    let mut table = Table::default();
    let mut dice = Dice::new(0, 0);
    for protocol in Protocol::BOTH {
        // Every chunk is in the cache, and no page of the long manifest is.
        node.process.restart().await?;
        model.pull(protocol, "main", small.path).await?;
        let nodes = std::slice::from_ref(&node.operator);
        let before = Metrics::read(nodes).await?;
        let first = long.time_read(&model, protocol, &bytes, &mut dice).await?;
        let pages = Metrics::read(nodes).await?.since(&before).get("store_manifest_pages");
        table.add(protocol, "the first read of the long file, ms", first);
        table.add(protocol, "manifest pages that it loaded", pages).at_most(2.0);

        let (mut long_times, mut small_times) = (Vec::new(), Vec::new());
        for _ in 0..READS {
            long_times.push(long.time_read(&model, protocol, &bytes, &mut dice).await?);
            small_times.push(small.time_read(&model, protocol, &bytes, &mut dice).await?);
        }
        let mean = |times: &[f64]| times.iter().sum::<f64>() / times.len() as f64;
        table.add(protocol, "small file, mean ms", mean(&small_times));
        table
            .add(protocol, "long file / small file, mean", mean(&long_times) / mean(&small_times))
            .at_most(2.0);
        table.add(
            protocol,
            "long file / small file, p99",
            quantile(long_times, 0.99) / quantile(small_times, 0.99),
        );
    }
    Ok(table)
}

/// Commits the small file, and the long one that is made from it.
async fn upload(model: &Repository, bytes: &[u8], chunks: usize) -> Result<Collage> {
    let content = Content::from(bytes);
    let small = content.pointer().await;
    let mut upload = model.xet_upload("main").await?;
    upload.add(&small, &content).await?;

    // No chunk of the small file repeats, so its packs hold it in order.
    let (mut runs, mut offset) = (Vec::new(), 0);
    for ListedPack { hash, chunks } in &upload.shard.packs {
        for (run, first) in chunks.chunks(CHUNKS_IN_A_RUN).zip((0..).step_by(CHUNKS_IN_A_RUN)) {
            let term = Term {
                pack: *hash,
                chunks: first..first + run.len() as u32,
                plain_bytes: run.iter().map(|chunk| chunk.plain_bytes).sum(),
                verification: Some(verification_hash(run.iter().map(|chunk| &chunk.hash))),
            };
            let piece = offset..offset + u64::from(term.plain_bytes);
            offset = piece.end;
            runs.push((term, piece, run));
        }
    }

    let (mut dice, mut sha256, mut tree) =
        (Dice::new(0, 1), Sha256Hasher::new(), TreeHasher::new());
    let (mut terms, mut pieces, mut count) = (Vec::new(), Vec::new(), 0);
    while count < chunks {
        let (term, piece, run) = &runs[dice.below(runs.len() as u64) as usize];
        sha256.update(&bytes[piece.start as usize..piece.end as usize]);
        run.iter()
            .for_each(|&ListedChunk { hash, plain_bytes }| tree.push(hash, plain_bytes.into()));
        terms.push(term.clone());
        pieces.push(piece.clone());
        count += run.len();
    }
    let sha256 = sha256.finish();
    let file = ListedFile { hash: tree.file_hash(), terms, sha256: Some(sha256) };
    let long = Pointer { sha256: sha256.to_string(), size: file.bytes() };
    upload.shard.files.push(file);
    upload.finish().await?;
    model.commit("main", &[Edit::Large("small", &small), Edit::Large("long", &long)]).await?;
    Ok(Collage::new("long", pieces))
}

impl Collage {
    fn new(path: &'static str, pieces: Vec<Range<u64>>) -> Self {
        let starts = pieces
            .iter()
            .scan(0, |end, piece| Some(std::mem::replace(end, *end + piece.end - piece.start)));
        Self { path, starts: starts.collect(), pieces }
    }

    /// Reads from within a random piece, resolving the path too, and returns the milliseconds.
    async fn time_read(
        &self,
        model: &Repository,
        protocol: Protocol,
        small_file: &[u8],
        dice: &mut Dice,
    ) -> Result<f64> {
        let number = dice.below(self.pieces.len() as u64) as usize;
        let piece = &self.pieces[number];
        let length = READ_BYTES.min(piece.end - piece.start);
        let within = dice.below(piece.end - piece.start - length);
        let start = self.starts[number] + within;
        let began = Instant::now();
        let read = model.pull_range(protocol, "main", self.path, start..start + length).await?;
        let milliseconds = began.elapsed().as_secs_f64() * 1e3;
        let expected = &small_file[(piece.start + within) as usize..][..length as usize];
        ensure!(read == expected, "{} has wrong bytes at {start}", self.path);
        Ok(milliseconds)
    }
}
