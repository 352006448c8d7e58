//! A whole migration in a minute: from a full legacy hub to one that has been turned off.

mod gitea;

use std::io::{IsTerminal, Write};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::Operator;
use lab_data::{Checkpoint, Dice, format_bytes};
use lab_driver::{Client, Protocol};

use crate::main_job::estate::{Estate, Model, TOKEN, path};
use crate::main_job::load::pull;
use crate::main_job::record::Outcome;
use crate::main_job::workload::Shape;
use crate::metrics::Metrics;
use crate::site::{Site, SiteOptions};

/// Migration is slowed to last about this long, so that there is something to watch.
const MIGRATION_SECONDS: u64 = 20;
const PAUSE_BETWEEN_TRANSFERS: Duration = Duration::from_millis(100);
const PULLS_BETWEEN_PUSHES: u64 = 10;
const BAR_COLUMNS: usize = 20;

/// The command line of `tessera-lab demo`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Leaves everything running at the end, until Ctrl-C.
    #[arg(long)]
    stay: bool,
    /// Absorbs the MinIO of a real Gitea, in place of a legacy hub. It needs micromamba.
    #[arg(long)]
    gitea: bool,
    /// How much the legacy store holds [default: 4GB, or 480MB with --gitea]
    #[arg(long, value_name = "SIZE", value_parser = lab_data::parse_bytes)]
    estate: Option<u64>,
    #[command(flatten)]
    site: SiteOptions,
}

/// Tells the story on standard output. Any error or wrong byte that a client meets ends it.
pub async fn run(args: Args) -> Result<()> {
    if args.gitea {
        return gitea::run(args.estate.unwrap_or(480_000_000), args.stay).await;
    }
    let estate = Estate::new(1, args.estate.unwrap_or(4_000_000_000) as f64, 0.0);
    let (size, repositories) = (format_bytes(estate.bytes()), estate.models.len());
    println!("1. Filling a legacy hub with {size} of checkpoints, in {repositories} repositories.");
    let job = Shape { unscaled: true, ..Shape::default() };
    let mut site = Site::start(&estate, job, &args.site).await?;
    let (gateway, operator) = (site.gateways[0].clone(), site.operators[0].clone());
    println!("2. Tessera now stands in front of it, at {gateway}. Clients keep their old tokens.");

    println!("3. Migrating, while old and new clients pull and push, and check every byte.");
    let client = Client::new(&gateway).token(TOKEN);
    let traffic = Traffic::new(&estate);
    let last_gateway = client.at(site.gateways.last().expect("a site has a gateway"));
    tokio::try_join!(
        migrate(&site.operators, &traffic),
        traffic.run(&client, Protocol::WholeFile),
        traffic.run(&last_gateway, Protocol::Xet),
    )?;

    println!("4. Comparing everything with the legacy hub: tessera migrate verify");
    indent(&operator.run(&["migrate", "verify"]).await?);

    println!("5. Turning the legacy hub off, and reading every file back by both protocols.");
    site.legacy.process.kill();
    let files = traffic.read_everything(&client).await?;
    operator.run(&["check", "--read-data"]).await?;
    indent(&format!("All {files} files are exact, and no client saw an error."));

    report_saving(&operator).await?;
    if args.stay {
        invite(&gateway, &operator, &estate.models[0]);
        tokio::signal::ctrl_c().await?;
    }
    Ok(())
}

async fn report_saving(operator: &Operator) -> Result<()> {
    let status = operator.status().await?;
    let total = |name: &str| status[name].as_u64().with_context(|| format!("no {name} in status"));
    let (logical, stored) = (total("logical_bytes")?, total("stored_bytes")?);
    let saving = 100.0 - 100.0 * stored as f64 / logical as f64;
    let [logical, stored] = [logical, stored].map(format_bytes);
    println!("\n{logical} of files now take {stored}: a saving of {saving:.0}%.");
    Ok(())
}

async fn migrate(nodes: &[Operator], traffic: &Traffic<'_>) -> Result<()> {
    let rate = format!("{}B/s", traffic.estate.bytes() / MIGRATION_SECONDS);
    nodes[0].run(&["migrate", "start", "--rate", &rate]).await?;
    let mut waiting = std::pin::pin!(nodes[0].run(&["migrate", "wait"]));
    let is_terminal = std::io::stdout().is_terminal();
    let interval = Duration::from_millis(if is_terminal { 200 } else { 3_000 });
    while !traffic.stop.load(Relaxed) {
        if let Ok(waited) = tokio::time::timeout(interval, &mut waiting).await {
            waited?;
            traffic.stop.store(true, Relaxed);
        }
        let metrics = Metrics::read(nodes).await?;
        let share =
            (metrics.get("migration_copied_bytes") / traffic.estate.bytes() as f64).min(1.0);
        let bar = "#".repeat((share * BAR_COLUMNS as f64) as usize);
        let (switched, all) = (metrics.get("migration_switches"), traffic.estate.models.len());
        let (pulls, pushes) = (traffic.pulls.load(Relaxed), traffic.pushes.load(Relaxed));
        let end = if is_terminal && !traffic.stop.load(Relaxed) { '\r' } else { '\n' };
        print!(
            "   [{bar:BAR_COLUMNS$}] {:3.0}% copied, {switched} of {all} switched;",
            100.0 * share
        );
        print!(" {pulls} pulls, {pushes} pushes{end}");
        std::io::stdout().flush()?;
    }
    Ok(())
}

/// One client of each kind, going from repository to repository.
struct Traffic<'a> {
    estate: &'a Estate,
    /// For each repository, how many versions have been acknowledged.
    versions: Vec<AtomicU64>,
    pulls: AtomicU64,
    pushes: AtomicU64,
    stop: AtomicBool,
}

impl<'a> Traffic<'a> {
    fn new(estate: &'a Estate) -> Self {
        let versions =
            estate.models.iter().map(|model| (model.versions.len() as u64).into()).collect();
        Self { estate, versions, pulls: 0.into(), pushes: 0.into(), stop: false.into() }
    }

    async fn run(&self, client: &Client, protocol: Protocol) -> Result<()> {
        let parity = usize::from(protocol == Protocol::Xet);
        let mut dice = Dice::new(0, parity as u64);
        let mut pulls_since_push = 0;
        while !self.stop.load(Relaxed) {
            let number = dice.below(self.versions.len() as u64) as usize;
            let (model, versions) =
                (&self.estate.models[number], self.versions[number].load(Relaxed));
            // Each client extends every other chain, so two never push the same version.
            if pulls_since_push >= PULLS_BETWEEN_PUSHES && number % 2 == parity {
                let (path, next) = file(model, versions);
                client.model(&model.id).push(protocol, "main", &path, next).await?;
                self.versions[number].fetch_add(1, Relaxed);
                self.pushes.fetch_add(1, Relaxed);
                pulls_since_push = 0;
            } else {
                check(client, protocol, model, versions - 1).await?;
                self.pulls.fetch_add(1, Relaxed);
                pulls_since_push += 1;
            }
            tokio::time::sleep(PAUSE_BETWEEN_TRANSFERS).await;
        }
        Ok(())
    }

    async fn read_everything(&self, client: &Client) -> Result<u64> {
        let versions = self.versions.iter().map(|versions| versions.load(Relaxed));
        let files = self.estate.models.iter().zip(versions.clone());
        let files =
            files.flat_map(|(model, versions)| (0..versions).map(move |version| (model, version)));
        let reads = files.flat_map(|(model, version)| {
            Protocol::BOTH.map(|protocol| check(client, protocol, model, version))
        });
        stream::iter(reads).buffer_unordered(4).try_collect::<()>().await?;
        Ok(versions.sum())
    }
}

fn file(model: &Model, version: u64) -> (String, Checkpoint) {
    (path(version as usize), model.chain.version(version as u32).build())
}

async fn check(client: &Client, protocol: Protocol, model: &Model, version: u64) -> Result<()> {
    let (path, expected) = file(model, version);
    let whole = 0..expected.size();
    let outcome = pull(&client.model(&model.id), protocol, &path, &expected, whole).await?;
    ensure!(outcome == Outcome::Verified, "{outcome:?}");
    Ok(())
}

fn indent(text: &str) {
    text.lines().for_each(|line| println!("   {line}"));
}

fn invite(gateway: &str, Operator { admin_url, token }: &Operator, model: &Model) {
    let (id, path) = (&model.id, path(0));
    println!(
        "
It is all still running. In another terminal, try:

    export HF_ENDPOINT={gateway} HF_TOKEN={TOKEN}
    export TESSERA_ADMIN_URL={admin_url} TESSERA_ADMIN_TOKEN={token}
    curl -LO $HF_ENDPOINT/{id}/resolve/main/{path}
    hf download {id}
    tessera status

The dashboard is at {admin_url}. Ctrl-C stops everything and deletes its data."
    );
}
