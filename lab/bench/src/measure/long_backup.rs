//! A backup of an etcd group that holds one dataset with a long history, while a reader resolves it.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use tessera_catalog::{Catalog, Change, CommitId, File, Proposal, Repository};
use tessera_metadata::{Metadata, backup};
use tessera_objects::Objects;
use tessera_store::{DeclaredFile, Store, WriteOptions};
use tokio::time::{Instant, sleep};

use super::etcd::EtcdGroup;
use super::table::Table;

const MIB: f64 = (1 << 20) as f64;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// The lengths of history at which a backup is made.
    #[arg(long, value_delimiter = ',', default_value = "400,1600,6400")]
    commits: Vec<u32>,
    /// How many folders each commit adds a file to.
    #[arg(long, default_value_t = 32)]
    folders: u32,
}

pub(super) async fn run(Args { commits, folders }: Args) -> Result<Table> {
    let group = EtcdGroup::start().await?;
    let metadata = Metadata::open(group.engine.clone(), 4).await?.0;
    let store = Store::new(metadata, Objects::in_memory(), Default::default());
    let catalog = Catalog::new(store.clone());
    let name = "datasets/ada/crawl".parse()?;
    let repository = catalog.create(&name, catalog.new_id(&name), false, "ada").await?;

    let (mut table, mut made) = (Table::default(), 0);
    for length in commits {
        for number in made..length {
            commit(&store, &catalog, &repository, number, folders).await?;
        }
        made = length;
        let (case, used_bytes) = (format!("{length} commits"), group.used_bytes().await?);
        table.add(&case, "KiB in etcd for each commit", used_bytes / 1024.0 / f64::from(length));

        group.reset_peak_memory()?;
        let (memory_before, mut longest_wait) = (group.peak_memory_bytes()?, Duration::ZERO);
        let began = Instant::now();
        let copy = backup::create(group.engine.clone(), tokio::io::sink());
        let contents = tokio::select! {
            contents = copy => contents?,
            Err(error) = keep_resolving(&catalog, &repository, &mut longest_wait) => return Err(error),
        };
        table.add(&case, "records in the backup", contents.records as f64);
        table.add(&case, "seconds to make it", began.elapsed().as_secs_f64());
        let wait_ms = longest_wait.as_secs_f64() * 1e3;
        table.add(&case, "a reader's longest wait, ms", wait_ms).at_most(1000.0);
        let peak = group.peak_memory_bytes()?;
        table.add(&case, "MiB that a member grew by", (peak - memory_before) / MIB);
        table.add(&case, "peak resident MiB, largest member", peak / MIB);

        // These are the requests that the backup made of the dataset's partition.
        let everything = Bytes::new()..Bytes::from_static(&[u8::MAX]);
        let pages = group.engine.scan_pages(repository.id.partition(), everything);
        let sizes = pages.map_ok(|page| page.iter().map(|(_, it)| it.value.len()).sum::<usize>());
        let sizes: Vec<usize> = sizes.try_collect().await?;
        table.add(&case, "pages", sizes.len() as f64);
        let largest = sizes.into_iter().max().unwrap_or(0) as f64;
        table.add(&case, "MiB in the largest page", largest / MIB).at_most(8.0);
    }
    Ok(table)
}

async fn commit(
    store: &Store,
    catalog: &Catalog,
    repository: &Repository,
    number: u32,
    folders: u32,
) -> Result<()> {
    let add = async |folder| {
        let path = format!("data/source-{folder:02}/train-{number:06}.parquet");
        let content = Bytes::from(path.clone());
        let (file, body) = (File::inline(&content), stream::iter([Ok::<_, Infallible>(content)]));
        let claim = DeclaredFile { size: file.size, sha256: Some(file.sha256) };
        let options = WriteOptions { inline: true, ..WriteOptions::default() };
        store.write(repository.id, claim, options, body).await?;
        anyhow::Ok(Change::Put(path, file))
    };
    let proposal = Proposal {
        id: CommitId::random(),
        branch: "main".into(),
        rebase: None,
        parent: None,
        title: format!("Add hour {number}"),
        message: String::new(),
        author: "ada".into(),
        changes: futures::future::try_join_all((0..folders).map(add)).await?,
        inline: Default::default(),
    };
    Ok(catalog.commit(repository, &proposal).await.map(drop)?)
}

async fn keep_resolving(
    catalog: &Catalog,
    repository: &Repository,
    longest_wait: &mut Duration,
) -> Result<Infallible> {
    loop {
        let began = Instant::now();
        catalog.locate(&repository.name, "main").await?.context("the dataset has gone")?;
        *longest_wait = began.elapsed().max(*longest_wait);
        sleep(Duration::from_millis(5)).await;
    }
}
