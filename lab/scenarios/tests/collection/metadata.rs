//! Damaged or missing metadata fails a check, and never makes a file look absent or unneeded.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lab_driver::Protocol;
use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};
use tessera_metadata::engine::{Change, Engine};
use tessera_metadata::{Partition, SqliteEngine, Version};

use crate::{PATH, Site};

/// Deletes the first record of a table for which `is_chosen` holds, and leaves no trace of it.
async fn remove_record(site: &Site, table: &str, is_chosen: impl Fn(&[u8]) -> bool) -> Result<()> {
    let engine = SqliteEngine::open(site.node.data().join("metadata.sqlite"))?;
    for partition in (0..16).map(Partition) {
        let range = Bytes::from(format!("{table}/"))..Bytes::from(format!("{table}0"));
        let records = engine.scan(partition, range, usize::MAX).await?;
        if let Some((key, _)) = records.into_iter().find(|(_, entry)| is_chosen(&entry.value)) {
            let (version, writes) = (Version::random(), vec![(key, None)]);
            engine.commit(partition, Change { version, conditions: vec![], writes }).await?;
            return Ok(());
        }
    }
    anyhow::bail!("there is no such {table}")
}

fn holds(bytes: &[u8], part: &[u8]) -> bool {
    bytes.windows(part.len()).any(|window| window == part)
}

#[tokio::test]
async fn a_check_follows_every_ref_to_its_oldest_commits_trees_and_roots() -> Result<()> {
    let cases: [(&str, &[u8], &str); 3] = [
        ("commit", b"initial commit", "is missing"),
        ("node", PATH.as_bytes(), "is incomplete"),
        ("root", b"", "it has no root"),
    ];
    for (table, content, complaint) in cases {
        let site = Site::start().await?;
        let (model, purged) = site.model_with("engine", &noise(1, MIB)).await?;
        model.push(Protocol::WholeFile, "main", PATH, noise(2, MIB)).await?;
        model.purge(&purged.sha256).await?;
        site.check().await?;

        remove_record(&site, table, |value| content.is_empty() || holds(value, content)).await?;
        let report = site.check().await.err().context(table)?.to_string();
        ensure!(report.contains("models/ada/engine") && report.contains(complaint), "{report}");
    }
    Ok(())
}

/// It ends by following "Damaged metadata" in `docs/operate/runbooks.md`.
#[tokio::test]
async fn a_flipped_bit_in_the_key_of_a_root_gives_errors_and_a_restore_mends_it() -> Result<()> {
    let mut site = Site::start().await?;
    let bytes = noise(1, MIB);
    let (model, _) = site.model_with("engine", &bytes).await?;
    let (data, operator, kept) =
        (site.node.data(), site.node.operator.clone(), tempfile::tempdir()?);
    let backup = async |verb: &str, name: &str| {
        let file = kept.path().join(name).display().to_string();
        operator.run(&["backup", verb, &file, "--data", &data.to_string_lossy()]).await
    };
    backup("create", "sound").await?;
    site.node.process.kill();
    // Opening and closing the database moves everything from its log into its file.
    let file = data.join("metadata.sqlite");
    drop(SqliteEngine::open(&file)?);

    let (sound, objects) = (fs::read(&file)?, site.node.objects()?);
    let places = (0..sound.len()).filter(|&place| sound[place..].starts_with(b"root/"));
    let mut noticed = 0;
    for place in places {
        let mut flipped = sound.clone();
        flipped[place + 3] ^= 1;
        fs::write(&file, flipped)?;
        // The file has also gone back in time, which the record of its progress would show.
        fs::remove_dir_all(data.join("objects/markers/progress")).ok();
        fs::remove_dir_all(data.join("objects/markers/imprints")).ok();
        site.node.process.restart().await?;
        // A gateway keeps some clients waiting for minutes before it reports an error to them.
        let read = tokio::time::timeout(Duration::from_secs(5), model.resolve("main", PATH)).await;
        if !matches!(read, Ok(Ok(_))) {
            noticed += 1;
            ensure!(!format!("{read:?}").contains("404"), "{read:?}");
            ensure!(site.check().await.is_err() && backup("create", "damaged").await.is_err());
            ensure!(site.collect().await.is_err());
        }
        ensure!(site.node.objects()? == objects);
        site.node.process.kill();
        for suffix in ["wal", "shm", "tally"] {
            fs::remove_file(data.join(format!("metadata.sqlite-{suffix}")))?;
        }
    }
    ensure!(noticed > 0);

    fs::rename(&file, kept.path().join("metadata.sqlite"))?;
    backup("restore", "sound").await?;
    site.node.process.restart().await?;
    site.check().await?;
    ensure_file(&model, "main", PATH, &bytes).await
}
