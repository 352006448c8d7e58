//! Collection against thousands of uploads, and a chunk that is in 50,000 files.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lab_driver::{Content, Edit, Pointer, Protocol, Repository};
use lab_scenarios::files::{ensure_same, noise};
use lab_scenarios::{ensure_file, eventually};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::sync::Barrier;

use crate::{PATH, Site};

/// Each has a repository of its own, and all of them are purged.
const SOURCES: usize = 100;
const SOURCE_BYTES: usize = 768 << 10;

/// These are all open at once, each with a promise, while the sources go.
const XET_UPLOADS: usize = 2_000;

/// These race with the purges themselves.
const RACING_UPLOADS: usize = 1_000;

/// No promise keeps these further sources, so they are compacted while uploads are open.
const UNPROMISED_SOURCES: Range<usize> = 1_000_000..1_000_020;

/// Whole files that are derived from those. Each source has its first before it is purged.
const UNPROMISED_UPLOADS: Range<usize> = 10_000..10_200;

/// What a run of uploads leaves to be read back.
type Acknowledged<'a> = (&'a Repository, Pointer, usize);

/// Half of a source, and something new.
fn derived(number: usize) -> Vec<u8> {
    let seed = match UNPROMISED_UPLOADS.contains(&number) {
        true => UNPROMISED_SOURCES.start + number % UNPROMISED_SOURCES.len(),
        false => number % SOURCES,
    };
    let source = noise(seed as u64, SOURCE_BYTES / 2);
    [source, noise((SOURCES + number) as u64, 4_096)].concat()
}

async fn commit(model: &Repository, number: usize, file: &Pointer) -> Result<()> {
    model.commit("main", &[Edit::Large(&number.to_string(), file)]).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn sweeping_in_a_loop_harms_none_of_thousands_of_uploads() -> Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let site = &Site::start().await?;
    let source = async |number| {
        site.model_with(&format!("source-{number}"), &noise(number as u64, SOURCE_BYTES)).await
    };
    let sources = try_join_all((0..SOURCES).map(source)).await?;
    let unpromised = try_join_all(UNPROMISED_SOURCES.map(source)).await?;
    let target = async |number| site.model(&format!("target-{number}")).await;
    let targets = try_join_all((0..SOURCES).map(target)).await?;

    let (promised, purged) = (Barrier::new(XET_UPLOADS + 1), Barrier::new(XET_UPLOADS + 1));
    let (runs, reclaimed, is_over) = (AtomicU64::new(0), AtomicU64::new(0), AtomicBool::new(false));
    let deduplicated = AtomicU64::new(0);

    let patient = async |number: usize| -> Result<Acknowledged<'_>> {
        let (model, content) = (&targets[number % SOURCES], Content::from(derived(number)));
        let (pointer, mut upload) = (content.pointer().await, model.xet_upload("main").await?);
        upload.add(&pointer, &content).await?;
        deduplicated.fetch_add(u64::from(upload.sent_bytes < content.size() / 2), Relaxed);
        promised.wait().await;
        purged.wait().await;
        upload.finish().await.context("an upload could not use what it was promised")?;
        commit(model, number, &pointer).await?;
        Ok((model, pointer, number))
    };
    let racing = async |number: usize| -> Result<Acknowledged<'_>> {
        let (model, content) = (&targets[number % SOURCES], Content::from(derived(number)));
        let (pointer, protocol) = (content.pointer().await, Protocol::BOTH[number / SOURCES % 2]);
        let protocol =
            if UNPROMISED_UPLOADS.contains(&number) { Protocol::WholeFile } else { protocol };
        model.upload(protocol, "main", &pointer, &content).await?;
        commit(model, number, &pointer).await?;
        Ok((model, pointer, number))
    };
    let purge = async {
        promised.wait().await;
        // Half of the sources have only the promises to keep them.
        let racers = (XET_UPLOADS..).filter(|number| number % 2 == 0).take(RACING_UPLOADS);
        let purges = async {
            for (source, pointer) in &sources {
                source.purge(&pointer.sha256).await?;
            }
            anyhow::Ok(())
        };
        let compacted = UNPROMISED_UPLOADS.zip(&unpromised).map(async |(first, (source, file))| {
            let mut done = vec![racing(first).await?];
            source.purge(&file.sha256).await?;
            for number in (first..UNPROMISED_UPLOADS.end).step_by(unpromised.len()).skip(1) {
                done.push(racing(number).await?);
            }
            anyhow::Ok(done)
        });
        let (mut raced, more, ()) =
            tokio::try_join!(try_join_all(racers.map(racing)), try_join_all(compacted), purges)?;
        raced.extend(more.concat());
        let enough = runs.load(Relaxed) + 2;
        eventually("a whole collection has run", async || Ok(runs.load(Relaxed) >= enough)).await?;
        ensure!(reclaimed.load(Relaxed) > 0, "no pack was compacted under the open uploads");
        purged.wait().await;
        anyhow::Ok(raced)
    };
    let uploads = async {
        let (waited, raced) = tokio::try_join!(try_join_all((0..XET_UPLOADS).map(patient)), purge)?;
        is_over.store(true, Relaxed);
        anyhow::Ok([waited, raced].concat())
    };
    let collector = async || {
        let mut is_last = false;
        while !is_last {
            is_last = is_over.load(Relaxed);
            // Uploads keep what they were promised until they time out, which none does before all are over.
            let report = match is_last {
                true => site.collect_after_every_timeout().await?,
                false => site.collect().await?,
            };
            reclaimed.fetch_add(report["compacted_packs"].as_u64().context("no count")?, Relaxed);
            runs.fetch_add(1, Relaxed);
        }
        anyhow::Ok(())
    };
    let (acknowledged, ()) = tokio::try_join!(uploads, collector())?;

    let (deduplicated, reclaimed) = (deduplicated.into_inner(), reclaimed.into_inner());
    ensure!(deduplicated >= XET_UPLOADS as u64, "only {deduplicated} uploads relied on a source");
    ensure!(
        reclaimed >= (SOURCES + unpromised.len()) as u64,
        "only {reclaimed} packs were compacted"
    );
    let read = async |(model, pointer, number): Acknowledged<'_>| {
        let file = model.batch_download(&pointer).await?;
        ensure_same(
            &model.read(Protocol::WholeFile, &file, 0..pointer.size).await?,
            &derived(number),
        )
    };
    stream::iter(acknowledged).map(read).buffer_unordered(32).try_collect::<()>().await?;
    site.check().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chunk_in_50_000_files_costs_no_more_writes_and_outlives_its_first_owner() -> Result<()> {
    const UPLOADS: usize = 100;
    const FILES_PER_UPLOAD: usize = 500;
    let site = &Site::start().await?;
    let shared = Bytes::from(noise(1, 4_096));
    let (owner, first) = site.model_with("owner", &shared).await?;
    let object = site.only_object()?;

    // Each file is the shared chunk and two of its upload's own, in an order that no other has.
    let share = async |name: String, files: usize| {
        let (model, mut last) = (site.model(&name).await?, None);
        let own: Vec<_> = (0..32).map(|number| Bytes::from(format!("{name} {number}"))).collect();
        let mut upload = model.xet_upload("main").await?;
        upload.add(&first, &Content::from(shared.clone())).await?;
        ensure!(upload.sent_bytes == 0, "the shared chunk was sent again");
        upload.add_chunks(&own).await?;
        upload.shard.files.clear();
        for file in 0..files {
            let chunks = [shared.clone(), own[file / 32].clone(), own[file % 32].clone()];
            last = Some((upload.add_chunks(&chunks).await?, chunks.concat()));
        }
        upload.finish().await?;
        let (pointer, bytes) = last.context("there were no files")?;
        model.commit("main", &[Edit::Large(PATH, &pointer)]).await?;
        anyhow::Ok((model, bytes))
    };
    let commits = || site.node.operator.counter("tessera_store_commits_total");
    let writes_of_one = async |name: &str| {
        let before = commits().await?;
        share(name.to_owned(), 1).await?;
        anyhow::Ok(commits().await? - before)
    };

    let when_rare = writes_of_one("early").await?;
    let sharers = (0..UPLOADS).map(|number| share(format!("sharer-{number}"), FILES_PER_UPLOAD));
    let sharers = try_join_all(sharers).await?;
    let when_common = writes_of_one("later").await?;
    ensure!(0 < when_common && when_common <= when_rare, "{when_rare} writes became {when_common}");
    assert_eq!(site.node.operator.status().await?["files"], UPLOADS * FILES_PER_UPLOAD + 3);

    owner.purge(&first.sha256).await?;
    owner.delete().await?;
    site.collect().await?;
    ensure!(object.exists(), "the shared chunk has moved or gone");
    for (model, bytes) in &sharers {
        ensure_file(model, "main", PATH, bytes).await?;
    }
    site.check().await
}
