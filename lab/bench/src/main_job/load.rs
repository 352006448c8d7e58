//! The users. The loop is open: each transfer starts when it is due, whatever became of the others,
//! and is timed from then. Every byte is compared with what it should be.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, stream};
use lab_data::Checkpoint;
use lab_driver::{Client, Content, Exchange, Program, Protocol, Repository, Resolved, XetSession};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::estate::{Estate, path};
use super::preference::Preference;
use super::record::{Class, Outcome, Record, Sample};
use super::retry::Balancer;
use super::schedule::{Kind, Transfer, schedule};
use super::users::programs;
use super::workload::{Workload, allowed_seconds};
use super::{lateness, push_times, waits};
use crate::processes::{LOAD, Processes};

/// A transfer is given up after this long, which is far more than the largest pull is allowed.
const PATIENCE: Duration = Duration::from_secs(10);
/// A client that retries may first have to sit out a timeout.
const PATIENCE_WITH_RETRIES: Duration = Duration::from_secs(30);
const READ_BACK_PATIENCE: Duration = Duration::from_secs(60);
const READ_BACKS_IN_FLIGHT: usize = 8;
/// The name of the one file that plain web servers have.
pub(crate) const REFERENCE_FILE: &str = "reference";

/// Which part of the schedule this machine plays.
#[derive(Debug, Clone, Copy, clap::Args)]
pub(crate) struct Share {
    /// This load machine's number, from 0.
    #[arg(long, default_value_t = 0)]
    pub(crate) index: usize,
    /// How many load machines there are.
    #[arg(long, default_value_t = 1)]
    pub(crate) count: usize,
    /// Repeats a transfer that fails at the next gateway. For runs with faults: the main job has none.
    #[arg(long)]
    pub(crate) retries: bool,
    /// With a value, the machines share only the pushes, or only the pulls.
    #[arg(long, value_name = "BOOL")]
    pub(crate) pushes: Option<bool>,
}

impl Share {
    pub(crate) const ALL: Self = Self { index: 0, count: 1, retries: false, pushes: None };

    /// This machine's transfers, each with its place in the schedule.
    ///
    /// Real users do not share a machine, so each transfer goes to the one that should be free
    /// first, if every transfer takes half of the time that it is allowed.
    fn of(self, workload: &Workload, estate: &Estate) -> Vec<(Transfer, usize)> {
        let (mut free_at, mut mine) = (vec![0.0; self.count], Vec::new());
        let mut all = schedule(workload, estate);
        all.retain(|it| self.pushes.is_none_or(|pushes| pushes == matches!(it.kind, Kind::Push)));
        for (place, transfer) in all.into_iter().enumerate() {
            let bytes = match &transfer.kind {
                Kind::Pull(range) => range.end - range.start,
                Kind::Push => estate.models[transfer.model].versions[0].size(),
            };
            let machine = (0..self.count).min_by(|a, b| f64::total_cmp(&free_at[*a], &free_at[*b]));
            let machine = machine.expect("there is a machine");
            let start = transfer.start.as_secs_f64().max(free_at[machine]);
            free_at[machine] = start + allowed_seconds(bytes) / 2.0;
            if machine == self.index {
                mine.push((transfer, place));
            }
        }
        mine
    }
}

/// What takes Tessera's place in the lower steps of the ladder. All of them send one file.
#[derive(Clone)]
pub(crate) enum Substitute {
    /// A plain web server, which gets one request for each pull.
    WebServer,
    /// A [stand-in](super::stand_in), which gets all of a pull's requests.
    StandIn,
    /// These stand-ins send the bytes, once Tessera has answered all the requests before those.
    ForBytes(Arc<[String]>),
}

/// Plays the schedule from `start`, and then reads back what it pushed.
pub(crate) async fn play(
    workload: Workload,
    estate: &Estate,
    gateways: &[String],
    share: Share,
    start: Instant,
) -> Result<Record> {
    play_at_fronts(workload, estate, (gateways, &[]), (share, &Preference::default()), start).await
}

/// The same, if `gateways` are front ones. The `others` get the long fetches that name no client.
pub(crate) async fn play_at_fronts(
    workload: Workload,
    estate: &Estate,
    (gateways, others): (&[String], &[String]),
    (share, preference): (Share, &Preference),
    start: Instant,
) -> Result<Record> {
    let client = Client::new(&gateways[0]);
    let mine = share.of(&workload, estate).into_iter();
    let balancer = share.retries.then(|| Balancer::start(gateways));
    let others: Arc<[String]> = others.into();
    let job = |(transfer, turn): (Transfer, usize)| {
        let is_xet_pull =
            transfer.program.protocol() == Protocol::Xet && matches!(transfer.kind, Kind::Pull(_));
        let own_client = workload.shape.own_client && is_xet_pull;
        let mut client = client.clone();
        if let Some(token) = transfer.credential.token(workload.seed) {
            client = client.token(&token);
        }
        let client = if own_client {
            client.in_new_process()
        } else {
            let (others, preference) = (others.clone(), preference.clone());
            client.in_process_behind_fronts(transfer.program, move || {
                let any = || preference.choose(&others, rand::random::<u32>() as usize);
                (!others.is_empty()).then(|| others[any()].clone())
            })
        };
        Job { balancer: balancer.clone(), own_client, ..Job::new((transfer, turn), estate, client) }
    };
    play_jobs(workload, mine.map(job).collect(), (gateways, preference), start).await
}

/// Plays the schedule's pulls against a substitute, whose servers all have the one file `reference`.
pub(crate) async fn play_reference(
    workload: Workload,
    estate: &Estate,
    (servers, substitute, reference): (&[String], Substitute, &Arc<Checkpoint>),
    (share, preference): (Share, &Preference),
    start: Instant,
) -> Result<Record> {
    let mine = share.of(&workload, estate).into_iter();
    let job = |(transfer, turn): (Transfer, usize)| {
        let mut client = Client::new(&servers[0]);
        if let Some(token) = transfer.credential.token(workload.seed) {
            client = client.token(&token);
        }
        let client = client.in_process_of(transfer.program);
        Job {
            reference: Some((substitute.clone(), reference.clone())),
            ..Job::new((transfer, turn), estate, client)
        }
    };
    play_jobs(workload, mine.map(job).collect(), (servers, preference), start).await
}

async fn play_jobs(
    workload: Workload,
    jobs: Vec<Job>,
    (servers, preference): (&[String], &Preference),
    start: Instant,
) -> Result<Record> {
    sleep_until(start).await;
    let mut running = JoinSet::new();
    let launch = async {
        for mut job in jobs {
            sleep_until(start + job.transfer.start).await;
            // Clients know nothing of where data lives, so servers simply take turns.
            job.turn = preference.choose(servers, job.turn);
            job.repository = job.repository.at(&servers[job.turn]);
            // Only a push is needed again. A pull's connections are closed with it.
            running.spawn(async move {
                let sample = job.run(start).await;
                let is_pushed = sample.class == Class::Push && sample.outcome == Outcome::Verified;
                (sample, is_pushed.then_some(job))
            });
        }
        sleep_until(start + workload.duration()).await;
    };
    let ((), processor_seconds) = Processes::this_one(LOAD).meter(launch).await;

    sleep_until(start + workload.aftermath()).await;
    let checked = stream::iter(running.join_all().await).map(async |(mut sample, job)| {
        if let Some(job) = job {
            sample.outcome = job.read_back().await;
        }
        sample
    });
    let samples = checked.buffer_unordered(READ_BACKS_IN_FLIGHT).collect().await;
    Ok(Record { samples, processor_seconds, ..Record::new(workload) })
}

struct Job {
    transfer: Transfer,
    repository: Repository,
    /// Decides which gateway is tried first.
    turn: usize,
    /// Present if the transfer is retried.
    balancer: Option<Balancer>,
    checkpoint: Arc<Checkpoint>,
    in_backlog: bool,
    is_private: bool,
    /// Whether the pull is made as `tessera pull` makes it.
    own_client: bool,
    /// The file that is pulled in place of `checkpoint`, and from where.
    reference: Option<(Substitute, Arc<Checkpoint>)>,
}

impl Job {
    fn new((transfer, turn): (Transfer, usize), estate: &Estate, client: Client) -> Self {
        let model = &estate.models[transfer.model];
        let checkpoint = model.versions.get(transfer.version).cloned();
        let new = || Arc::new(model.chain.version(transfer.version as u32).build());
        Self {
            checkpoint: checkpoint.unwrap_or_else(new),
            repository: client.model(&model.id),
            turn,
            balancer: None,
            in_backlog: model.in_backlog,
            is_private: model.is_private,
            own_client: false,
            reference: None,
            transfer,
        }
    }

    async fn run(&self, run_start: Instant) -> Sample {
        let Transfer { start, program, credential, version, ref kind, .. } = self.transfer;
        let (due, size, path) = (run_start + start, self.checkpoint.size(), path(version));
        let lag_seconds = due.elapsed().as_secs_f64();
        let deadline = due + if self.balancer.is_some() { PATIENCE_WITH_RETRIES } else { PATIENCE };
        let mut longest_wait = Duration::ZERO;
        let (stages, server);
        let mut servers = Vec::new();
        let last_server = |all: &[Exchange]| all.last().map(|it| it.server.clone());
        let (class, bytes, outcome) = match kind {
            Kind::Pull(range) => {
                let puller = if self.own_client { Puller::Own } else { Puller::Real(program) };
                let pull = self.pull(&self.repository, puller, range.clone());
                let class = if *range == (0..size) { Class::File } else { Class::Range };
                let pull = waits::longest(due, until(deadline, pull));
                let ((outcome, waited), exchanges) = lab_driver::traced(pull).await;
                (longest_wait, server) = (waited, last_server(&exchanges));
                if self.balancer.is_some() {
                    servers.extend(exchanges.iter().map(|it| it.server.clone()));
                    servers.dedup();
                }
                stages = lateness::stages(&exchanges, std::time::Instant::now());
                (class, range.end - range.start, outcome)
            }
            Kind::Push => {
                let path = &path;
                let push = self.attempt(&self.repository, |repository| async move {
                    let content = Content::Generated(self.checkpoint.clone());
                    repository.push(program.protocol(), "main", path, content).await?;
                    Ok(Outcome::Verified)
                });
                let began = std::time::Instant::now();
                let (outcome, exchanges) = lab_driver::traced(until(deadline, push)).await;
                server = last_server(&exchanges);
                stages = push_times::stages(exchanges, began..std::time::Instant::now());
                (Class::Push, size, outcome)
            }
        };
        let was_denied_xet = program.protocol() == Protocol::Xet
            && !self.own_client
            && lateness::went_straight_to_bytes(&stages);
        Sample {
            class,
            protocol: if was_denied_xet { Protocol::WholeFile } else { program.protocol() },
            was_denied_xet,
            credential,
            model: self.transfer.model,
            is_private: self.is_private,
            in_backlog: self.in_backlog,
            bytes,
            start_seconds: start.as_secs_f64(),
            lag_seconds,
            seconds: due.elapsed().as_secs_f64(),
            longest_wait_seconds: longest_wait.as_secs_f64(),
            outcome,
            stages,
            client: String::new(),
            server: server.unwrap_or_default(),
            servers,
        }
    }

    /// An acknowledged push must be **saved**, for the other kind of client too.
    async fn read_back(&self) -> Outcome {
        let other = usize::from(self.transfer.program.protocol() == Protocol::BOTH[0]);
        let program = programs(Protocol::BOTH[other])[0];
        let repository =
            self.repository.client().in_process_of(program).model(self.repository.id());
        let pull = self.pull(&repository, Puller::Real(program), 0..self.checkpoint.size());
        until(Instant::now() + READ_BACK_PATIENCE, pull).await
    }

    async fn pull(
        &self,
        repository: &Repository,
        puller: Puller,
        range: Range<u64>,
    ) -> lab_driver::Result<Outcome> {
        if let Some((Substitute::WebServer, reference)) = &self.reference {
            return pull_reference(repository, reference, range).await;
        }
        let (path, range) = (&path(self.transfer.version), &range);
        self.attempt(repository, |repository| async move {
            let revision = match self.transfer.by_commit {
                true => repository.commit_of("main").await?,
                false => "main".into(),
            };
            let (place, range) = ((&*revision, &**path), range.clone());
            match &self.reference {
                None => pull_at(&repository, puller, place, &self.checkpoint, range).await,
                Some((Substitute::ForBytes(senders), reference)) => {
                    ask_all_but_bytes(&repository, self.transfer.program, place, &range).await?;
                    let sender = repository.at(&senders[rand::random_range(..senders.len())]);
                    pull_reference(&sender, reference, range).await
                }
                Some((_, reference)) => pull_at(&repository, puller, place, reference, range).await,
            }
        })
        .await
    }

    /// Runs `transfer` once, or until it succeeds if there is a balancer.
    async fn attempt<F: Future<Output = lab_driver::Result<Outcome>>>(
        &self,
        repository: &Repository,
        transfer: impl Fn(Repository) -> F,
    ) -> lab_driver::Result<Outcome> {
        let Some(balancer) = &self.balancer else {
            return transfer(repository.clone()).await;
        };
        Ok(balancer.insist(self.turn, |url| transfer(repository.at(url))).await)
    }
}

/// The client that a pull imitates.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Puller {
    /// The fewest requests of a protocol, by a client that gateways do not know.
    Plain(Protocol),
    Real(Program),
    /// `tessera pull`.
    Own,
}

impl From<Protocol> for Puller {
    fn from(protocol: Protocol) -> Self {
        Self::Plain(protocol)
    }
}

/// Pulls a range of a file that is known to exist on `main`, and checks it.
pub(crate) async fn pull(
    repository: &Repository,
    puller: impl Into<Puller>,
    path: &str,
    expected: &Checkpoint,
    range: Range<u64>,
) -> lab_driver::Result<Outcome> {
    pull_at(repository, puller.into(), ("main", path), expected, range).await
}

async fn pull_at(
    repository: &Repository,
    puller: Puller,
    (revision, path): (&str, &str),
    expected: &Checkpoint,
    range: Range<u64>,
) -> lab_driver::Result<Outcome> {
    let wrong = |what: &str| Ok(Outcome::Wrong(format!("{}/{path} {what}", repository.id())));
    let (file, needs_xet) = match puller {
        Puller::Real(program) => {
            let part = Some(&range).filter(|range| **range != (0..expected.size()));
            // On a branch, a hub may keep Xet from releases that cannot say whether they will use it.
            let needs_xet =
                program.asks_for_xet() || program.protocol() == Protocol::Xet && revision != "main";
            (repository.resolve_as(program, revision, path, part).await, needs_xet)
        }
        _ => (repository.resolve(revision, path).await, puller == Protocol::Xet.into()),
    };
    let file = match file {
        Err(error) if error.status() == Some(404) => return wrong("is missing"),
        file => file?,
    };
    if file.size != expected.size() {
        return wrong("has the wrong size");
    }
    if needs_xet && file.xet.is_none() {
        return Ok(Outcome::Failed("the file is not offered as chunks".into()));
    }
    read(repository, puller, &file, expected, range).await
}

/// Makes the requests of a pull that come before its bytes.
async fn ask_all_but_bytes(
    repository: &Repository,
    program: Program,
    (revision, path): (&str, &str),
    range: &Range<u64>,
) -> lab_driver::Result<()> {
    let file = repository.resolve_as(program, revision, path, Some(range)).await?;
    if let (Protocol::Xet, Some((hash, token_url))) = (program.protocol(), file.xet) {
        XetSession::open(repository.client(), &token_url)
            .await?
            .reconstruction(&hash, range)
            .await?;
    }
    Ok(())
}

/// Pulls a range of the one file that a plain web server has, and checks it.
pub(crate) async fn pull_reference(
    server: &Repository,
    expected: &Checkpoint,
    range: Range<u64>,
) -> lab_driver::Result<Outcome> {
    let (commit, etag, url) = (String::new(), String::new(), format!("/{REFERENCE_FILE}"));
    let file = Resolved { commit, etag, size: expected.size(), url, redirected: false, xet: None };
    read(server, Protocol::WholeFile.into(), &file, expected, range).await
}

async fn read(
    repository: &Repository,
    puller: Puller,
    file: &Resolved,
    expected: &Checkpoint,
    range: Range<u64>,
) -> lab_driver::Result<Outcome> {
    let differs = AtomicBool::new(false);
    let check = |offset, bytes: &[u8]| {
        waits::note_bytes();
        differs.fetch_or(!expected.matches(offset, bytes), Ordering::Relaxed);
    };
    let streamed = match puller {
        Puller::Real(program) => repository.stream(program.protocol(), file, range, &check).await,
        Puller::Plain(protocol) => repository.stream(protocol, file, range, &check).await,
        Puller::Own => repository.stream_as_own_client(file, range, &check).await,
    };
    if differs.into_inner() {
        Ok(Outcome::Wrong(format!("{} in {} has wrong bytes", file.etag, repository.id())))
    } else {
        streamed.map(|()| Outcome::Verified)
    }
}

async fn until(
    deadline: Instant,
    work: impl Future<Output = lab_driver::Result<Outcome>>,
) -> Outcome {
    match timeout_at(deadline, work).await {
        Ok(outcome) => outcome.unwrap_or_else(|error| Outcome::Failed(error.to_string())),
        Err(_) => Outcome::Failed("it took so long that it was given up".into()),
    }
}

#[cfg(test)]
mod tests {
    use lab_data::Recipe;
    use lab_legacy_hub::{LegacyHub, Options};

    use super::*;
    use crate::main_job::estate::TOKEN;

    #[tokio::test]
    async fn one_flipped_bit_or_a_missing_file_is_a_wrong_answer() -> Result<()> {
        let data = tempfile::tempdir()?;
        let hub = LegacyHub::start(Options::new(data.path(), TOKEN)).await?;
        let model = Client::new(&hub.url()).token(TOKEN).model("ada/model");
        let expected = Recipe::new(1, 1 << 20).build();
        let mut bytes = expected.to_vec();
        bytes[700_000] ^= 1;
        model.create(false).await?;
        model.push(Protocol::WholeFile, "main", "a.bin", bytes).await?;

        let pull = |path, range| pull(&model, Protocol::WholeFile, path, &expected, range);
        assert_eq!(pull("a.bin", 0..700_000).await?, Outcome::Verified);
        assert!(matches!(pull("a.bin", 5..700_001).await?, Outcome::Wrong(_)));
        assert!(matches!(pull("b.bin", 0..1).await?, Outcome::Wrong(_)));
        Ok(())
    }
}
