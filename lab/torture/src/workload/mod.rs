//! The load: teams of clients, each of which works on one repository for a stint and moves on.
//!
//! A switch happens once in a repository's life and matters only under traffic. So repositories
//! are many and short-lived, and each is told to migrate while its team is at work.

mod audit;
mod client;
mod operation_mix;
mod probe;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep, timeout_at};

use self::client::{Client, Notes};
use crate::content::Recipe;
use crate::history::{Answer, Recorder};
use crate::operator::{MIGRATION_PATIENCE, Operators};
use crate::wire::{Wire, http_client};

/// How many things are done to a repository on the legacy hub before the gateways see it.
const LEGACY_ACTS: usize = 20;
/// How many things each client does after a switch that it is to outlast.
const ACTS_AFTER_SWITCH: usize = 30;
/// Forks are of the newest public files, which are the likeliest to be purged meanwhile.
const FORKABLE_FILES: usize = 8;
/// How many files that need several packs a repository gets, if it gets any.
const LARGE_FILES: usize = 4;

/// How to reach the store, as two of its users.
#[derive(Clone, Debug, clap::Args)]
pub struct Access {
    /// The gateways' URLs.
    #[arg(long, required = true, value_delimiter = ',')]
    pub gateways: Vec<String>,
    /// The token of the user who owns the repositories.
    #[arg(long)]
    pub owner_token: String,
    /// The token of another user, who tries for the private ones.
    #[arg(long)]
    pub outsider_token: String,
}

/// How much load there is.
#[derive(Clone, Debug, clap::Args)]
pub struct Shape {
    /// Decides the workload and the faults, though not their timing. Give each load machine its own.
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,
    /// How long the load lasts.
    #[arg(long, default_value = "150s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// How many repositories are busy at once.
    #[arg(long, default_value_t = 4)]
    pub teams: usize,
    /// How many clients work on each.
    #[arg(long, default_value_t = 9)]
    pub clients: usize,
    /// How long a team stays with a repository.
    #[arg(long, default_value = "12s", value_parser = humantime::parse_duration)]
    pub stint: Duration,
    /// Stay with each repository until it has switched, however slow the machine, and a while after.
    #[arg(long)]
    pub outlast_switches: bool,
    /// The longest that a client rests between two acts.
    #[arg(long, default_value = "40ms", value_parser = humantime::parse_duration)]
    pub rest: Duration,
    /// The share of acts that write.
    #[arg(long, default_value_t = 0.2)]
    pub write_share: f64,
    /// The share of repositories that are deleted and made again.
    #[arg(long, default_value_t = 0.25)]
    pub volatile_share: f64,
    /// How many times as often as usual that happens to each of them.
    #[arg(long, default_value_t = 1.0)]
    pub deletions: f64,
    /// One of this many repositories of the first team gets files that need several packs.
    #[arg(long, default_value_t = 4)]
    pub large_every: usize,
    /// How many collections run at once.
    #[arg(long, default_value_t = 2)]
    pub collectors: usize,
    /// How many versions of a 4 MB file each repository of the last team has on the legacy hub.
    #[arg(long, default_value_t = 0)]
    pub chain: u64,
    /// A limit on migration, such as 10MB/s, that the operator sets and lifts between pauses.
    #[arg(long)]
    pub throttle: Option<String>,
}

/// The clients of one machine.
pub struct Load {
    access: Access,
    recorder: Arc<Recorder>,
    http: reqwest::Client,
    owner: String,
    outsider_repository: String,
    forkable: Mutex<VecDeque<(String, Recipe)>>,
}

/// What sets one repository apart.
#[derive(Clone)]
struct Traits {
    private: bool,
    /// Whether it is deleted and made again. A lost deletion excuses much, so most are not.
    volatile: bool,
    /// How many times as often as usual, if it is.
    deletions: f64,
    /// Where its files' shared segments come from. Repositories have pools in common.
    pool: u64,
}

/// A repository that a team will work on.
pub struct Assignment {
    name: String,
    traits: Traits,
    notes: Arc<Mutex<Notes>>,
    seed: u64,
}

impl Assignment {
    /// The same repository, for clients who will do other things to it.
    pub(crate) fn again(&self, round: u64) -> Self {
        let (name, traits, notes) = (self.name.clone(), self.traits.clone(), self.notes.clone());
        Self { name, traits, notes, seed: self.seed.wrapping_add(round) }
    }
}

impl Load {
    /// Asks every gateway who the two users are.
    pub async fn connect(access: Access, recorder: Arc<Recorder>) -> Result<Arc<Self>> {
        let http = http_client()?;
        let user = async |token: &String| {
            let asked = access.gateways.iter().map(async |gateway| {
                let (http, server, token) = (http.clone(), gateway.clone(), Some(token.clone()));
                let (repository, steered_to) = Default::default();
                let user = Wire { http, server, token, repository, steered_to }.user().await;
                user.map_err(|answer| anyhow!("{gateway} does not know the token: {answer:?}"))
            });
            anyhow::Ok(try_join_all(asked).await?.swap_remove(0))
        };
        let owner = user(&access.owner_token).await?;
        let outsider_repository = format!("models/{}/loot", user(&access.outsider_token).await?);
        let forkable = Mutex::default();
        Ok(Arc::new(Self { access, recorder, http, owner, outsider_repository, forkable }))
    }

    /// Fills the legacy hub, directly, and returns each team's repositories.
    pub async fn prepare(
        self: &Arc<Self>,
        shape: &Shape,
        legacy: &str,
    ) -> Result<Vec<Vec<Assignment>>> {
        let token = Some(self.access.outsider_token.clone());
        let home = Wire { token, ..self.wire(legacy, &self.outsider_repository) };
        home.create_repository(false).await.map_err(|answer| anyhow!("{legacy}: {answer:?}"))?;

        let stints = shape.duration.div_duration_f64(shape.stint).ceil() as usize + 1;
        let mut seeds = StdRng::seed_from_u64(shape.seed);
        let teams = (0..shape.teams).map(|team| {
            let mut random = StdRng::from_rng(&mut seeds);
            async move {
                let mut assignments = Vec::new();
                for stint in 0..stints {
                    let assignment = self.assign(shape, &format!("{team}-{stint}"), &mut random);
                    if team == 0 && stint % shape.large_every == 1 {
                        assignment.notes.lock().large_files_due = LARGE_FILES;
                    }
                    // The others are born through a gateway.
                    if random.random_bool(0.85) {
                        let chain = if team + 1 == shape.teams { shape.chain } else { 0 };
                        self.fill(&assignment, legacy, chain, random.random()).await?;
                    }
                    assignments.push(assignment);
                }
                anyhow::Ok(assignments)
            }
        });
        try_join_all(teams.collect::<Vec<_>>()).await
    }

    /// Reads each repository once through a gateway. If the legacy hub denied one that no gateway had
    /// ever seen, nothing could tell that from a free name, and its team would create it anew.
    pub(crate) async fn introduce(self: &Arc<Self>, teams: &[Vec<Assignment>]) {
        for Assignment { name, notes, seed, .. } in teams.iter().flatten() {
            Client::new(self, name, notes, *seed).log().await;
        }
    }

    fn assign(&self, shape: &Shape, label: &str, random: &mut StdRng) -> Assignment {
        let kind = if random.random() { "models" } else { "datasets" };
        let traits = Traits {
            private: random.random_bool(0.3),
            volatile: random.random_bool(shape.volatile_share),
            deletions: shape.deletions,
            pool: shape.seed << 8 | random.random_range(0..8),
        };
        let name = format!("{kind}/{}/r{}-{label}", self.owner, shape.seed);
        Assignment { name, traits, notes: Arc::default(), seed: random.random() }
    }

    async fn fill(
        self: &Arc<Self>,
        assignment: &Assignment,
        legacy: &str,
        chain: u64,
        seed: u64,
    ) -> Result<()> {
        let Assignment { name, traits, notes, .. } = assignment;
        let mut client = Client {
            home: Some(legacy.into()),
            direct: true,
            ..Client::new(self, name, notes, seed)
        };
        let answer = client.create(traits).await;
        ensure!(answer == Answer::Done, "creating {name} on the legacy hub: {answer:?}");
        client.push_chain(traits, chain).await;
        for _ in 0..LEGACY_ACTS {
            client.act(traits, 1.0).await;
        }
        Ok(())
    }

    /// Runs the teams and the operator for the length of the load, and waits for their last answers.
    pub async fn run(
        self: &Arc<Self>,
        shape: &Shape,
        teams: Vec<Vec<Assignment>>,
        operators: &Arc<Operators>,
    ) {
        let start = Instant::now();
        let mut tasks = Vec::new();
        for (team, assignments) in teams.into_iter().enumerate() {
            // Teams are out of step, so that there is always a switch in progress.
            let head_start = shape.stint.mul_f64(team as f64 / shape.teams as f64);
            for (stint, Assignment { name, traits, notes, seed }) in (0..).zip(assignments) {
                let at = |stint: u32| {
                    (shape.stint * stint).saturating_sub(head_start).min(shape.duration)
                };
                let (from, until) = (start + at(stint), start + at(stint + 1));
                let mut random = StdRng::seed_from_u64(seed);
                let is_outlasted = shape.outlast_switches && from < until;
                let switched = is_outlasted.then(Arc::<AtomicBool>::default);
                let gateways = self.access.gateways.iter().cycle().skip(team + stint as usize);
                for (number, gateway) in gateways.take(shape.clients).enumerate() {
                    // Those who roam soon all wait for whichever gateway is frozen. The others keep up the load.
                    let home = (number >= shape.clients / 3).then(|| gateway.clone());
                    let client =
                        Client { home, ..Client::new(self, &name, &notes, random.random()) };
                    tasks.push(tokio::spawn(work(
                        client,
                        traits.clone(),
                        shape.clone(),
                        from..until,
                        switched.clone(),
                    )));
                }
                // The others wait, unmoved, for the end of the run.
                if random.random_bool(0.9) || is_outlasted {
                    let moment = from + (until - from).mul_f64(random.random_range(0.1..0.6));
                    let (operators, recorder) = (operators.clone(), self.recorder.clone());
                    let (last_order, last_look) = match is_outlasted {
                        true => (moment + MIGRATION_PATIENCE, moment + MIGRATION_PATIENCE),
                        false => (until, start + shape.duration),
                    };
                    tasks.push(tokio::spawn(async move {
                        tokio::time::sleep_until(moment).await;
                        let order =
                            async { _ = timeout_at(last_order, operators.migrate(&name)).await };
                        // If the switch never comes, the end of the run says so.
                        _ = timeout_at(last_look, operators.watch_switch(&name, &recorder, order))
                            .await;
                        switched.inspect(|switched| switched.store(true, Ordering::Relaxed));
                    }));
                }
            }
        }
        let chores = async {
            let collect = join_all((0..shape.collectors).map(|_| operators.keep_collecting()));
            let throttle =
                join_all(shape.throttle.iter().map(|rate| operators.keep_throttling(rate)));
            tokio::join!(collect, throttle);
            std::future::pending::<()>().await;
        };
        tokio::select! {
            ended = try_join_all(tasks) => drop(ended.expect("a client does not panic")),
            () = chores => {}
        }
    }

    fn wire(&self, server: &str, repository: &str) -> Wire {
        Wire {
            http: self.http.clone(),
            server: server.to_owned(),
            token: Some(self.access.owner_token.clone()),
            repository: repository.to_owned(),
            steered_to: Arc::default(),
        }
    }

    fn publish(&self, repository: &str, recipe: Recipe) {
        let mut forkable = self.forkable.lock();
        forkable.push_front((repository.to_owned(), recipe));
        forkable.truncate(FORKABLE_FILES);
    }

    fn published(&self, random: &mut StdRng) -> Option<(String, Recipe)> {
        self.forkable.lock().get(random.random_range(0..FORKABLE_FILES)).cloned()
    }
}

async fn work(
    mut client: Client,
    traits: Traits,
    shape: Shape,
    stint: std::ops::Range<Instant>,
    switched: Option<Arc<AtomicBool>>,
) {
    tokio::time::sleep_until(stint.start).await;
    let mut exists = false;
    let mut acts_owed = if switched.is_some() { ACTS_AFTER_SWITCH } else { 0 };
    while Instant::now() < stint.end || acts_owed > 0 {
        if switched.as_ref().is_some_and(|switched| switched.load(Ordering::Relaxed)) {
            acts_owed = acts_owed.saturating_sub(1);
        }
        // Whoever deleted the repository may have failed to make it again.
        if !exists || traits.volatile && client.random.random_bool(0.02) {
            exists = matches!(client.create(&traits).await, Answer::Done | Answer::Exists);
        }
        client.act(&traits, shape.write_share).await;
        sleep(shape.rest.mul_f64(client.random.random())).await;
    }
}
