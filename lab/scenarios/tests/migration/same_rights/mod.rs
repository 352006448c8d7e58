//! Sends the same random requests to a legacy hub alone, and through a gateway to its twin, at each stage of a migration.
//! Rights change on both meanwhile. A change may take a while to show, so only a difference that lasts counts.
//!
//! Tessera may differ only as its operator was told beforehand: it may refuse a token that an obstacle has named, and take
//! writes in a repository that was named as closed. `TESSERA_SEEDS=FIRST..END` runs other series.

mod policy;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use lab_cluster::{LEGACY_TOKEN, LegacyHub};
use lab_driver::{Client, Content, Edit, Protocol};
use parking_lot::Mutex;
use policy::{ORGANISATION, Policy, Terms, is_public};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tessera_accounts::Access::{Read, Write};

use crate::attachment::restart_with;
use crate::front::{Front, in_front_of};
use crate::grants::id_of;
use crate::world::{Setup, World, status, texts};

const REQUESTS_IN_A_STAGE: usize = 60;
/// Only a failing test waits this long.
const PATIENCE: Duration = Duration::from_secs(60);
const USERS: [&str; 7] = ["ada", "bob", "cat", "dan", "eve", "fay", "gus"];
const OLD: [&str; 9] =
    ["lab/a", "lab/b", "lab/c", "lab/d", "lab/open", "ada/own", "bob/own", "bob/open", "eve/own"];
const FILE: &str = "weights.bin";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verb {
    Resolve,
    Refs,
    BatchDownload,
    BatchUpload,
    Commit,
    List,
    Create,
}

#[derive(Debug, PartialEq)]
enum Answer {
    Done,
    Listed(Vec<String>),
    /// With this status, of which a 401 and a 404 are alike.
    Refused(u16),
}

struct Series {
    dice: StdRng,
    policy: Arc<Mutex<Policy>>,
    world: World,
    /// The URL of the hub that has no gateway.
    alone: String,
    _running: (LegacyHub, [Front; 2]),
    repositories: Vec<String>,
    /// Those whose tokens have been shown. The others come only after the switch.
    users: Vec<&'static str>,
    /// All that the operator has been told.
    told: String,
    /// The repositories for which the operator has accepted that tokens lose their rights, and that writes resume.
    lossy: Vec<String>,
    reopened: Vec<String>,
    count: usize,
}

fn content(text: &str) -> Content {
    Content::from(format!("\0{text}").into_bytes())
}

impl Series {
    async fn new(seed: u64) -> Result<Self> {
        let mut dice = StdRng::seed_from_u64(seed);
        let mut policy = Policy { states_roles: dice.random(), ..Policy::default() };
        let ends = [
            Value::Null,
            json!(0),
            json!(4_102_444_800_u64),
            json!("0001-01-01T00:00:00Z"),
            json!("2100-01-01T02:00:00+02:00"),
        ];
        for user in USERS {
            let terms = Terms {
                role: *[None, Some(Read), Some(Write), Some(Write)].choose(&mut dice).unwrap(),
                reads_only: dice.random_bool(0.15),
                end: ends.choose(&mut dice).unwrap().clone(),
                ..Terms::default()
            };
            policy.users.insert(user.to_owned(), terms);
        }
        policy.users.insert("ada".to_owned(), Terms { role: Some(Write), ..Terms::default() });
        policy
            .archived
            .extend(["lab/d", "eve/own"].map(String::from).into_iter().filter(|_| dice.random()));

        let policy = Arc::new(Mutex::new(policy));
        let shared = policy.clone();
        let answer = move |asked| policy::answer(shared.clone(), asked);
        let setup = Setup {
            nodes: &["--legacy-token-lifetime=500ms", "--legacy-token-grace=1h"],
            ..Setup::default()
        };
        let ((world, front), twin) =
            tokio::try_join!(World::with_front(setup, answer.clone()), LegacyHub::start())?;
        let (alone, twins_front) = in_front_of(&twin.url, answer).await?;
        for (url, id) in
            [&world.legacy.url, &twin.url].into_iter().flat_map(|url| OLD.map(|id| (url, id)))
        {
            let model = Client::new(url).token(LEGACY_TOKEN).model(id);
            model.create(!is_public(id)).await?;
            model.push(Protocol::WholeFile, "main", FILE, content("old")).await?;
        }
        Ok(Self {
            dice,
            policy,
            world,
            alone,
            _running: (twin, [front, twins_front]),
            repositories: OLD.map(String::from).into(),
            users: USERS[..5].into(),
            told: String::new(),
            lossy: Vec::new(),
            reopened: Vec::new(),
            count: 0,
        })
    }

    /// Changes some rights on both hubs, and returns whose they are, with a repository that shows it.
    fn change_rights(&mut self, count: usize) -> Vec<(&'static str, String)> {
        let (dice, mut policy) = (&mut self.dice, self.policy.lock());
        let mut change = |_| {
            let (user, id) = (*USERS[1..].choose(dice).unwrap(), *OLD[..4].choose(dice).unwrap());
            let terms = policy.users.get_mut(user).unwrap();
            // Nothing would show that a token is narrow if its user had no other repository (a known issue).
            match dice.random_range(0..8) {
                0 | 1 if terms.only_in.is_some() => {}
                2 if terms.role.is_none() || terms.exceptions.contains_key(id) => {}
                0 | 1 => terms.role = *[None, Some(Read), Some(Write)].choose(dice).unwrap(),
                2 => {
                    terms.only_in = Some(
                        OLD.iter()
                            .filter(|it| **it != id && dice.random_bool(0.7))
                            .map(|it| it.to_string())
                            .collect(),
                    )
                }
                3 => terms.has_expired = true,
                4 | 5 => _ = terms.exceptions.insert(id.to_owned(), None),
                _ => {
                    _ = terms
                        .exceptions
                        .insert(id.to_owned(), Some(*[Read, Write].choose(dice).unwrap()))
                }
            }
            // Only a member's grant to write can be told from leave to open a pull request (a known issue), and an
            // archive hides who could write to it.
            let is_member = terms.role.is_some();
            terms
                .exceptions
                .values_mut()
                .filter(|_| !is_member)
                .for_each(|it| *it = (*it).min(Some(Read)));
            terms.exceptions.retain(|id, access| id != "lab/d" || access.is_none());
            (user, id.to_owned())
        };
        Vec::from_iter((0..count).map(&mut change))
    }

    async fn ask(&mut self, url: &str, (user, verb, id): (&str, Verb, &str)) -> Result<Answer> {
        self.count += 1;
        let (client, text) =
            (Client::new(url).token(&format!("hf_{user}")), self.count.to_string());
        let model = client.model(id);
        let status = match verb {
            Verb::Resolve => status(model.resolve("main", FILE).await),
            Verb::Refs => status(model.refs().await),
            Verb::BatchDownload => {
                status(model.batch_download(&content("old").pointer().await).await)
            }
            Verb::BatchUpload => status(model.batch_upload(&content(&text).pointer().await).await),
            Verb::Commit => {
                status(model.commit("main", &[Edit::Inline("note", text.as_bytes())]).await)
            }
            Verb::Create => status(model.create(true).await),
            Verb::List => match client.list("/api/models").await {
                Ok(listed) => {
                    let mut names = texts(&listed.into(), "id");
                    names.retain(|it| self.repositories.contains(it));
                    names.sort();
                    return Ok(Answer::Listed(names));
                }
                failed => status(failed),
            },
        };
        Ok(match status {
            200 => Answer::Done,
            401 | 404 => Answer::Refused(404),
            status => Answer::Refused(status),
        })
    }

    fn was_told_of(
        &self,
        (user, verb, id): (&str, Verb, &str),
        there: &Answer,
        here: &Answer,
    ) -> bool {
        let may_lack = |id: &str| {
            self.told.contains(&id_of(&format!("hf_{user}")))
                || self.lossy.iter().any(|it| it == id)
        };
        match (there, here) {
            (Answer::Done | Answer::Refused(403), Answer::Refused(403 | 404)) => may_lack(id),
            // It is refused in words that name the cause, until the operator has waived `closed`.
            (Answer::Refused(403), Answer::Refused(503)) => {
                self.policy.lock().archived.contains(id)
            }
            (Answer::Listed(all), Answer::Listed(some)) => {
                some.iter().all(|it| all.contains(it))
                    && all.iter().all(|it| some.contains(it) || may_lack(it))
            }
            (Answer::Refused(403), Answer::Done) if self.reopened.iter().any(|it| it == id) => {
                verb != Verb::Create && self.policy.lock().would_let_write(user, id)
            }
            _ => false,
        }
    }

    async fn compare(&mut self, user: &str, verb: Verb, id: &str) -> Result<()> {
        let (deadline, gateway, alone) =
            (Instant::now() + PATIENCE, self.world.gateway.url.clone(), self.alone.clone());
        loop {
            let new = format!("{}/new{}", id.split('/').next().unwrap_or_default(), self.count);
            let request = (user, verb, if verb == Verb::Create { &new } else { id });
            let (there, here) =
                (self.ask(&alone, request).await?, self.ask(&gateway, request).await?);
            if verb == Verb::Create && (&there, &here) == (&Answer::Done, &Answer::Done) {
                for url in [&alone, &gateway] {
                    let model = Client::new(url).token(&format!("hf_{user}")).model(&new);
                    model.push(Protocol::WholeFile, "main", FILE, content("old")).await?;
                }
                self.repositories.push(new.clone());
            }
            if there == here || self.was_told_of(request, &there, &here) {
                return Ok(());
            } else if Instant::now() > deadline {
                let policy = self.policy.lock();
                let (terms, archived) = (&policy.users[user], &policy.archived);
                bail!(
                    "{request:?} gets {there:?} alone, and {here:?} here, under {terms:?}, with {archived:?} archived"
                );
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    async fn stage(&mut self, name: &str, changes: usize) -> Result<()> {
        let comparisons = async {
            for (user, id) in self.change_rights(changes) {
                for verb in [Verb::Commit, Verb::Refs] {
                    if self.users.contains(&user) {
                        self.compare(user, verb, &id).await?;
                    }
                }
            }
            for _ in 0..REQUESTS_IN_A_STAGE {
                use Verb::*;
                let verb = *[Resolve, Refs, BatchDownload, BatchUpload, Commit, List, Create]
                    .choose(&mut self.dice)
                    .unwrap();
                let user = *self.users.choose(&mut self.dice).unwrap();
                let id = match verb {
                    Create => format!("{}/", [user, ORGANISATION].choose(&mut self.dice).unwrap()),
                    _ => self.repositories.choose(&mut self.dice).unwrap().clone(),
                };
                self.compare(user, verb, &id).await?;
            }
            for user in self.users.clone() {
                self.compare(user, Verb::List, "").await?;
            }
            anyhow::Ok(())
        };
        comparisons.await.with_context(|| name.to_owned())
    }

    /// Waives what a `report` holds against each repository, as an operator would who accepts it.
    async fn accept(&mut self, report: &str) -> Result<()> {
        self.told.push_str(report);
        for id in self.repositories.clone() {
            let lines = Vec::from_iter(
                report
                    .lines()
                    .filter(|it| it.contains(&format!("{id}:")) || it.contains(&format!("{id} "))),
            );
            for (reason, accepted) in
                [("unknown-rights", &mut self.lossy), ("closed", &mut self.reopened)]
            {
                if lines.iter().any(|it| it.contains(reason)) && !accepted.contains(&id) {
                    accepted.push(id.clone());
                    self.world.migrate(&["waive", &id, reason]).await?;
                }
            }
        }
        Ok(())
    }

    /// Runs a command until it passes, and accepts whatever stands in its way.
    async fn push_through(&mut self, command: &[&str]) -> Result<()> {
        let deadline = Instant::now() + 2 * PATIENCE;
        loop {
            let outcome = self.world.gateway.operator.run(&[&["migrate"], command].concat()).await;
            let report = match outcome {
                Ok(report) => return self.accept(&report).await,
                Err(report) => format!(
                    "{report:#}\n{}",
                    self.world.gateway.operator.run(&["migrate", "status"]).await?
                ),
            };
            ensure!(Instant::now() < deadline, "{command:?} never passes: {report}");
            self.accept(&report).await?;
        }
    }
}

async fn series(seed: u64) -> Result<()> {
    let mut series = Series::new(seed).await?;
    series.stage("before the start", 1).await?;
    series.world.migrate(&["start", "--no-switch"]).await?;
    series.stage("before the switch", 1).await?;
    series.world.migrate(&["start"]).await?;
    series.push_through(&["wait", "--timeout=5s"]).await?;
    series.users = USERS.into();
    series.stage("after the switch", 2).await?;
    series.stage("later", 3).await?;
    series.push_through(&["verify"]).await?;
    series.world.legacy.process.kill();
    series.world.worker.process.kill();
    restart_with(&mut series.world.gateway, None).await?;
    series.stage("without the hub", 0).await
}

async fn several(seeds: std::ops::Range<u64>) -> Result<()> {
    let chosen = std::env::var("TESSERA_SEEDS").ok().and_then(|text| {
        let (first, end) = text.split_once("..")?;
        Some(first.parse().ok()?..end.parse().ok()?)
    });
    let runs = chosen.unwrap_or(seeds).map(|seed| async move {
        series(seed).await.err().map(|error| format!("seed {seed}: {error:#}"))
    });
    let runs = futures::StreamExt::buffer_unordered(futures::stream::iter(runs), 4);
    let failures =
        Vec::from_iter(futures::StreamExt::collect::<Vec<_>>(runs).await.into_iter().flatten());
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_gives_each_token_what_the_hub_alone_does() -> Result<()> {
    several(0..4).await
}
