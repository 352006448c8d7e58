//! The same story for a whole site: a real Gitea keeps its git, and its MinIO is absorbed and turned off.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use lab_cluster::{Gitea, Minio, Node, Operator, free_address};
use lab_data::{Recipe, format_bytes};

use super::{MIGRATION_SECONDS, indent, report_saving};

const REPOSITORIES: [&str; 3] = ["llama", "whisper", "clip"];
/// How many checkpoints each has before the migration.
const FIRST_VERSIONS: u32 = 4;
/// Each pusher stops there, so that clones stay short.
const LAST_VERSION: u32 = 12;

/// One repository's chain of checkpoints.
struct Chain {
    repository: &'static str,
    recipe: Recipe,
    /// How many have been acknowledged.
    versions: AtomicU32,
}

impl Chain {
    /// Pushes the next checkpoint while there is one, and otherwise only a small file.
    async fn push(&self, gitea: &Gitea) -> Result<()> {
        let version = self.versions.load(Relaxed);
        gitea.push(self.repository, &format!("{version}.bin"), &self.file(version)).await?;
        self.versions.store(version + 1, Relaxed);
        Ok(())
    }

    fn file(&self, version: u32) -> Vec<u8> {
        match version {
            ..LAST_VERSION => self.recipe.version(version).build().to_vec(),
            _ => format!("{} at step {version}\n", self.repository).repeat(500).into(),
        }
    }

    async fn check(&self, gitea: &Gitea) -> Result<()> {
        let versions = self.versions.load(Relaxed);
        let clone = gitea.clone_of(self.repository).await?;
        (0..versions).try_for_each(|version| {
            let found = std::fs::read(clone.path().join(format!("{version}.bin")))?;
            ensure!(found == self.file(version), "{version}.bin of {} is wrong", self.repository);
            Ok(())
        })
    }
}

pub(super) async fn run(estate_bytes: u64, stays: bool) -> Result<()> {
    let file_bytes = estate_bytes / (REPOSITORIES.len() as u64 * u64::from(FIRST_VERSIONS));
    let chains = Vec::from_iter((1..).zip(REPOSITORIES).map(|(seed, repository)| {
        let recipe = Recipe { shared_percent: 90, ..Recipe::new(seed, file_bytes) };
        Chain { repository, recipe, versions: 0.into() }
    }));
    println!("1. Pushing {} of checkpoints to a Gitea on a MinIO.", format_bytes(estate_bytes));
    let mut minio = Minio::start(&[]).await?;
    let mut gitea =
        Gitea::start(&minio.url, [Minio::ACCESS_KEY_ID, Minio::SECRET_ACCESS_KEY]).await?;
    for chain in &chains {
        gitea.create(chain.repository).await?;
        for _ in 0..FIRST_VERSIONS {
            chain.push(&gitea).await?;
        }
    }

    let address = free_address()?.to_string();
    println!("2. Gitea is given Tessera's endpoint, {address}, and keeps its key.");
    let node = Node::options().legacy_s3(&minio.url, &format!("{}:2", Gitea::BUCKET));
    let node = node.args(&["--s3-listen", &address]).start().await?;
    gitea.point_at(&address).await?;
    let (gitea, operator) = (&gitea, &node.operator);
    indent(&operator.run(&["migrate", "plan"]).await?);

    println!("3. Migrating, while `git push` and `git clone` run, and every byte is checked.");
    let (is_over, counts) = (&AtomicBool::new(false), &[AtomicU32::new(0), AtomicU32::new(0)]);
    let use_site = async |chain: &Chain, clones: bool| {
        while !is_over.load(Relaxed) {
            if clones {
                chain.check(gitea).await?
            } else {
                chain.push(gitea).await?
            }
            counts[usize::from(clones)].fetch_add(1, Relaxed);
        }
        anyhow::Ok(())
    };
    let traffic = chains.iter().flat_map(|chain| [use_site(chain, false), use_site(chain, true)]);
    let steps = async {
        chains[0].check(gitea).await?;
        migrate(operator, estate_bytes).await?;
        println!("5. Turning MinIO off, while they go on.");
        minio.process.kill();
        chains[0].check(gitea).await?;
        is_over.store(true, Relaxed);
        Ok(())
    };
    tokio::try_join!(try_join_all(traffic), steps)?;
    try_join_all(chains.iter().map(|chain| chain.check(gitea))).await?;
    operator.run(&["check", "--read-data"]).await?;
    let [pushes, clones] = counts.each_ref().map(|count| count.load(Relaxed));
    indent(&format!(
        "Everything clones exactly. {pushes} pushes and {clones} clones saw no error."
    ));

    report_saving(operator).await?;
    if stays {
        let (url, dashboard) = (gitea.url(REPOSITORIES[0]), &operator.admin_url);
        println!("\nIt is all still running. Try `git clone {url}`.");
        println!("The dashboard is at {dashboard}. Ctrl-C stops everything and deletes its data.");
        tokio::signal::ctrl_c().await?;
    }
    Ok(())
}

async fn migrate(operator: &Operator, estate_bytes: u64) -> Result<()> {
    let rate = format!("{}B/s", estate_bytes / MIGRATION_SECONDS);
    operator.run(&["migrate", "start", "--rate", &rate]).await?;
    indent(&operator.run(&["migrate", "wait"]).await?);
    println!("4. Comparing everything with MinIO: tessera migrate verify");
    indent("Gitea's keys are hashes, so none hides another, and it has left no upload open.");
    for reason in ["hidden-keys", "hidden-open-uploads"] {
        operator.run(&["migrate", "waive", "*", reason]).await?;
    }
    let report = operator.run(&["migrate", "verify"]).await?;
    indent(&report);
    report.contains("can be turned off").then_some(()).context("MinIO is still needed")
}
