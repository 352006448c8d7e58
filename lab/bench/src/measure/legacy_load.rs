//! What Tessera asks of a legacy hub that is near its limit, and whether users stay on time.
//!
//! The same users are played three times: against the hub itself, against a gateway that has just
//! been put in front of it, and against that gateway from the moment of `migrate start`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use lab_cluster::{LegacyHub, Node};
use lab_data::{Checkpoint, Dice, Recipe};
use lab_driver::{Client, Pointer, Protocol, Repository};
use lab_legacy_hub::{SeedFile, Seeder};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};

use super::table::Table;
use crate::main_job::workload::allowed_seconds;

const WEIGHTS: &str = "model.safetensors";
const CONFIG: &str = "config.json";
const WEIGHT_BYTES: u64 = 64 << 10;
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many repositories the hub has. Each has a checkpoint of 64 KiB and a small text file.
    #[arg(long, value_name = "N", default_value_t = 500)]
    repositories: u64,
    /// How many users share them. Each has a token, and pulls from any repository.
    #[arg(long, value_name = "N", default_value_t = 20)]
    users: u64,
    /// Operations a second, at random intervals.
    #[arg(long, value_name = "N", default_value_t = 200.0)]
    operations: f64,
    /// How many requests a second the hub can serve. The users need 1.1 for each operation.
    #[arg(long, value_name = "N", default_value_t = 330)]
    hub_requests: u32,
    /// How long each stage lasts.
    #[arg(long, value_name = "N", default_value_t = 10.0)]
    seconds: f64,
    /// Decides the schedule.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[derive(Clone, Copy)]
enum Operation {
    Pull(Protocol),
    PullText,
    PullByHash,
    Push,
}

impl Operation {
    fn draw(dice: &mut Dice) -> Self {
        match dice.below(100) {
            0..45 => Self::Pull(Protocol::WholeFile),
            45..75 => Self::Pull(Protocol::Xet),
            75..94 => Self::PullByHash,
            94..99 => Self::PullText,
            _ => Self::Push,
        }
    }

    async fn perform(self, model: &Repository, weights: &Checkpoint, seed: u64) -> Result<()> {
        let (pulled, expected) = match self {
            Self::Pull(protocol) => {
                (model.pull(protocol, "main", WEIGHTS).await?, weights.to_vec())
            }
            Self::PullText => {
                (model.pull(Protocol::WholeFile, "main", CONFIG).await?, model.id().into())
            }
            Self::PullByHash => {
                let pointer = Pointer { sha256: weights.sha256(), size: weights.size() };
                let file = model.batch_download(&pointer).await?;
                (model.read(Protocol::WholeFile, &file, 0..file.size).await?, weights.to_vec())
            }
            Self::Push => {
                let content = Recipe::new(seed, WEIGHT_BYTES);
                model.push(Protocol::WholeFile, "main", "next.safetensors", content).await?;
                return Ok(());
            }
        };
        ensure!(pulled == expected, "{} gave wrong bytes", model.id());
        Ok(())
    }
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let legacy = args.seeded_hub().await?;
    let node = Node::options().legacy(&legacy.url).start().await?;
    let mut table = Table::default();

    let alone = args.play(&legacy, &legacy.url, 0).await?;
    alone.report(&mut table, "the hub by itself");
    let ratio = |stage: &Stage| stage.total_requests() / alone.total_requests();
    let ratio_name = "requests, over those of the users alone";

    let cut_in = args.play(&legacy, &node.url, 1).await?;
    cut_in.report(&mut table, "after the cut-in");
    table.add("after the cut-in", ratio_name, ratio(&cut_in)).at_most(1.25);

    let began = Instant::now();
    let (started, migrating) =
        tokio::join!(node.operator.run(&["migrate", "start"]), args.play(&legacy, &node.url, 2));
    let (migrating, case) = (started.and(migrating)?, "after `migrate start`");
    migrating.report(&mut table, case);
    table.add(case, ratio_name, ratio(&migrating));
    let switched = node.operator.counter("tessera_migration_switches_total").await?;
    table.add(case, "repositories switched meanwhile", switched as f64);
    node.operator.run(&["migrate", "wait"]).await?;
    table.add(case, "seconds until all had switched", began.elapsed().as_secs_f64());
    Ok(table)
}

impl Args {
    fn owner(&self, repository: u64) -> u64 {
        repository % self.users
    }

    fn id(&self, repository: u64) -> String {
        format!("user-{}/model-{repository}", self.owner(repository))
    }

    async fn seeded_hub(&self) -> Result<LegacyHub> {
        let users = (0..self.users).map(|user| format!("--user=user-{user}:hf_{user}"));
        let arguments: Vec<_> =
            users.chain([format!("--request-rate={}", self.hub_requests)]).collect();
        let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
        let mut legacy = LegacyHub::start_with(&arguments).await?;
        legacy.process.kill();
        let mut seeder = Seeder::open(&legacy.data())?;
        for repository in 0..self.repositories {
            let id = self.id(repository);
            let files = [
                (CONFIG.into(), SeedFile::inline(id.as_bytes())),
                (WEIGHTS.into(), SeedFile::generated(Recipe::new(repository, WEIGHT_BYTES))),
            ];
            seeder.create(&id, false)?;
            seeder.commit(&id, "Upload the model", files)?;
        }
        seeder.finish()?;
        legacy.process.restart().await?;
        Ok(legacy)
    }

    /// Every stage has the same schedule, and only the bytes that it pushes are its own.
    async fn play(&self, legacy: &LegacyHub, url: &str, stage: u64) -> Result<Stage> {
        let (before, client) = (legacy.requests().await?, Client::new(url));
        let (mut dice, mut running) = (Dice::new(self.seed, 0), JoinSet::new());
        let (start, mut seconds) = (Instant::now(), 0.0);
        while seconds < self.seconds {
            seconds += dice.exponential() / self.operations;
            let (operation, repository) =
                (Operation::draw(&mut dice), dice.below(self.repositories));
            let is_push = matches!(operation, Operation::Push);
            let user = if is_push { self.owner(repository) } else { dice.below(self.users) };
            let model = client.token(&format!("hf_{user}")).model(&self.id(repository));
            let (due, seed) = (start + Duration::from_secs_f64(seconds), dice.roll() ^ stage);
            sleep_until(due).await;
            running.spawn(async move {
                let weights = Recipe::new(repository, WEIGHT_BYTES).build();
                timeout(PATIENCE, operation.perform(&model, &weights, seed)).await??;
                anyhow::Ok((!is_push).then(|| due.elapsed().as_secs_f64()))
            });
        }
        let (mut pull_seconds, mut failures) = (Vec::new(), 0);
        for outcome in running.join_all().await {
            match outcome {
                Ok(seconds) => pull_seconds.extend(seconds),
                Err(error) => {
                    eprintln!("{error:#}");
                    failures += 1;
                }
            }
        }
        pull_seconds.sort_by(f64::total_cmp);
        Ok(Stage { pull_seconds, failures, requests: legacy.requests_since(&before).await? })
    }
}

struct Stage {
    /// In ascending order.
    pull_seconds: Vec<f64>,
    failures: usize,
    requests: BTreeMap<String, u64>,
}

impl Stage {
    fn total_requests(&self) -> f64 {
        self.requests.values().sum::<u64>() as f64
    }

    fn report(&self, table: &mut Table, case: &str) {
        eprintln!("{case}: {:?}", self.requests);
        let times = &self.pull_seconds;
        let on_time = times.partition_point(|seconds| *seconds <= allowed_seconds(WEIGHT_BYTES));
        let share = on_time as f64 / (times.len() + self.failures) as f64;
        let quantile_ms = |share: f64| {
            times.get((times.len() as f64 * share) as usize).map_or(0.0, |it| it * 1e3)
        };
        table.add(case, "pulls on time (%)", share * 100.0).at_least(99.0);
        table.add(case, "a pull, median (ms)", quantile_ms(0.5));
        table.add(case, "a pull, p99 (ms)", quantile_ms(0.99));
        table.add(case, "failures", self.failures as f64).at_most(0.0);
        table.add(case, "requests to the hub's API", self.total_requests());
    }
}
