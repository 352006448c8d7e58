//! The format level of an embedded store. An older process is played by the statements that it sends.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_scenarios::fixture::{self, Fixture};
use rusqlite::Connection;
use tessera_metadata::{
    Error, FormatLevel, Key, Metadata, Partition, Record, SqliteEngine, backup,
};

#[derive(serde::Serialize, serde::Deserialize)]
struct Note;

impl Record for Note {
    const TABLE: &'static str = "note";
}

/// Every release of level 1 sends one of these to read, to write and to start.
const OLD_STATEMENTS: [&str; 3] = [
    "SELECT version, value FROM entries",
    "UPDATE commits SET count = count",
    "SELECT count FROM commits",
];

pub(crate) fn metadata_of(node: &Node) -> Result<Metadata> {
    metadata_in(&node.data())
}

fn metadata_in(data: &Path) -> Result<Metadata> {
    Ok(Metadata::new(Arc::new(SqliteEngine::open(data.join("metadata.sqlite"))?), 16))
}

async fn backup_of(metadata: &Metadata) -> Result<Vec<u8>> {
    let mut file = Vec::new();
    backup::create(metadata.clone().into_engine(), &mut file).await?;
    Ok(file)
}

#[tokio::test]
async fn a_node_shuts_out_an_older_process_that_has_the_file_open() -> Result<()> {
    for release in [fixture::FIRST, fixture::THIRD] {
        let fixture = Fixture::unpack(release, &[]).await?;
        let old = Connection::open(fixture.data.path().join("metadata.sqlite"))?;
        let run = |sql| old.prepare_cached(sql)?.exists([]);
        ensure!(OLD_STATEMENTS.into_iter().all(|sql| run(sql).is_ok()));

        let node = fixture.node().start().await?;
        ensure!(node.operator.status().await?["format_level"] == FormatLevel::NEWEST.0);
        old.execute_batch("CREATE TABLE IF NOT EXISTS commits AS SELECT 0 AS count")?;
        for sql in OLD_STATEMENTS {
            ensure!(run(sql).is_err(), "{sql}");
        }
        ensure!(
            !backup_of(&metadata_of(&node)?).await?.starts_with(b"tessera metadata backup 1\n")
        );
    }
    Ok(())
}

#[tokio::test]
async fn until_the_level_rises_new_formats_are_refused_and_backups_suit_older_releases()
-> Result<()> {
    for (release, level) in [(fixture::THIRD, 1), (fixture::SIXTH, 4)] {
        let fixture = Fixture::unpack(release, &[]).await?;
        let metadata = metadata_in(fixture.data.path())?;
        let refused = metadata.require_format(FormatLevel::FIVE).await;
        ensure!(matches!(refused, Err(Error::UpgradeUnfinished)));
        let first_line = format!("tessera metadata backup {level}\n");
        ensure!(backup_of(&metadata).await?.starts_with(first_line.as_bytes()));

        let node = fixture.node().start().await?;
        metadata.require_format(FormatLevel::FIVE).await?;
        node.operator.create_token("dan").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_later_level_shuts_this_release_out() -> Result<()> {
    let node = Node::start().await?;
    let (metadata, key) = (metadata_of(&node)?, Key::new(Partition(0)));
    let mut file = backup_of(&metadata).await?;
    let later = Connection::open(node.data().join("metadata.sqlite"))?;
    later.pragma_update(None, "user_version", FormatLevel::NEWEST.0 + 1)?;

    ensure!(matches!(metadata.put(&key, &Note).await, Err(Error::NewerFormat { .. })));
    ensure!(matches!(metadata.get(&key).await, Err(Error::NewerFormat { .. })));
    let refusal = Node::options().beside(&node).start().await.err();
    ensure!(format!("{refusal:?}").contains("upgrade this node"), "{refusal:?}");
    file["tessera metadata backup ".len()] += 1;
    ensure!(backup::verify(&file[..]).await.is_err());
    Ok(())
}
