//! Random series of renames and deletions, against a model. Nothing may need a waiver.
//!
//! `TESSERA_SERIES=FIRST..END` gives `verify_passes_after_any_honest_series` other seeds.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use lab_cluster::Lie;
use lab_driver::{Edit, Repository};
use lab_scenarios::overtake;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reqwest::Method;
use serde_json::json;

use crate::salvage::legacy_id;
use crate::world::{NOTE, Setup, World, ensure_file, status, texts};

const NAMES: [&str; 5] = ["lab/a", "lab/b", "lab/c", "ada/d", "ada/e"];
const REFS: [&str; 2] = ["side", TAG];
const TAG: &str = "v1";
const STEPS: usize = 40;

type Name = &'static str;

#[derive(Clone, Copy, Debug)]
enum Way {
    Gateway,
    Direct,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Create(Way, Name),
    Delete(Way, Name),
    Rename(Way, Name, Name),
    /// To each of its branches.
    Commit(Way, Name),
    /// Deletes a ref, or makes it if there is none.
    Toggle(Way, Name, &'static str),
    Read(Name),
    Copy,
    Switch(Name),
    DropOldCopies,
    Verify,
}

/// What a repository must hold.
#[derive(Default)]
struct Expected {
    refs: BTreeMap<&'static str, String>,
    /// The note of each commit that a gateway has acknowledged.
    commits: BTreeMap<String, String>,
    /// A hub that has none of its first repositories left cannot be told from one that has lost its disk.
    is_lasting: bool,
}

struct Series {
    world: World,
    repositories: BTreeMap<Name, Expected>,
    /// The names over which the legacy hub has no more say.
    switched: BTreeSet<Name>,
    /// The `_id`s of the repositories that were deleted directly.
    denied: BTreeSet<String>,
    is_started: bool,
    steps: Vec<Step>,
}

impl Series {
    async fn new(legacy: &[&str]) -> Result<Self> {
        let legacy = &[&["--git"], legacy].concat();
        let world = World::with(Setup { legacy, ..Setup::default() }).await?;
        let (repositories, switched, denied, steps) = Default::default();
        let mut series = Self { world, repositories, switched, denied, is_started: false, steps };
        series.take(Step::Create(Way::Direct, NAMES[0])).await.map(|()| series)
    }

    /// A step that must succeed, unless the dice have chosen one that may not.
    fn choose(&self, dice: &mut StdRng) -> Option<Step> {
        let (name, other) = (*NAMES.choose(dice)?, *NAMES.choose(dice)?);
        let is_switched = self.switched.contains(name);
        // After the start, only a rename may bypass the gateways, since only that explains itself.
        let any_way =
            if !is_switched && dice.random_bool(0.3) { Way::Direct } else { Way::Gateway };
        let way = if self.is_started { Way::Gateway } else { any_way };
        Some(match (dice.random_range(0..40), self.repositories.get(name)) {
            (0..4, None) if self.repositories.len() < 3 => Step::Create(way, name),
            (0..3, Some(it)) if !it.is_lasting => Step::Delete(way, name),
            (3..7, Some(_)) => Step::Commit(way, name),
            (7..15, Some(_)) => match *REFS.choose(dice)? {
                // Nothing tells a tag that was moved directly from one that a stale replica shows.
                TAG => Step::Toggle(Way::Gateway, name, TAG),
                branch => Step::Toggle(way, name, branch),
            },
            (15..17, _) => Step::Read(name),
            (17, _) if self.steps.len() > STEPS / 4 => Step::Copy,
            (18, _) if self.is_started => Step::DropOldCopies,
            (19, _) if self.is_started => Step::Verify,
            (20..22, Some(_)) if self.is_started && !is_switched => Step::Switch(name),
            (22.., Some(_))
                if !self.repositories.contains_key(other)
                    && (is_switched || !self.switched.contains(other)) =>
            {
                Step::Rename(any_way, name, other)
            }
            _ => return None,
        })
    }

    fn reach(&self, way: Way, name: Name) -> Repository {
        match way {
            Way::Gateway => self.world.model(name),
            Way::Direct => self.world.direct(name),
        }
    }

    fn expected(&mut self, name: Name) -> Result<&mut Expected> {
        self.repositories.get_mut(name).context("the model lacks it")
    }

    async fn take(&mut self, step: Step) -> Result<()> {
        self.steps.push(step);
        let mut outcome = self.apply(step).await;
        if let Err(refusal) = &outcome
            && self.free_reserved_name(step, refusal).await?
        {
            outcome = self.apply(step).await;
        }
        outcome.with_context(|| format!("{:?}", self.steps))
    }

    /// Tessera gives no repository of its own the name of one that was deleted directly, until the
    /// operator drops that copy. Does so, if it was the reason for this refusal.
    async fn free_reserved_name(&self, step: Step, refusal: &anyhow::Error) -> Result<bool> {
        let name = match step {
            Step::Create(_, name) if self.is_started => name,
            Step::Rename(_, from, to) if self.switched.contains(from) => to,
            _ => return Ok(false),
        };
        let (aside, mut is_freed) = (self.world.migrate(&["set-aside"]).await?, false);
        for (held, id) in texts(&aside, "repository").iter().zip(texts(&aside, "legacy_id")) {
            if refusal.to_string().contains("and may have it again")
                && held.ends_with(name)
                && self.denied.contains(&id)
            {
                self.world.migrate(&["drop", held, &id]).await?;
                is_freed = true;
            }
        }
        Ok(is_freed)
    }

    async fn apply(&mut self, step: Step) -> Result<()> {
        match step {
            Step::Create(way, name) => {
                let (model, is_lasting) = (self.reach(way, name), self.repositories.is_empty());
                model.create(false).await?;
                let refs = [("main", model.commit_of("main").await?)].into();
                self.repositories
                    .insert(name, Expected { refs, is_lasting, ..Expected::default() });
                self.switched.extend(self.is_started.then_some(name));
            }
            Step::Delete(way, name) => {
                if let Way::Direct = way {
                    self.denied.insert(legacy_id(&self.world.direct(name)).await?);
                }
                self.reach(way, name).delete().await?;
                self.repositories.remove(name);
            }
            Step::Rename(way, from, to) => {
                let names = json!({ "fromRepo": from, "toRepo": to });
                self.reach(way, from).client().post("/api/repos/move", &names).await?;
                let moved = self.repositories.remove(from);
                self.repositories.extend(moved.map(|it| (to, it)));
                self.switched.extend(self.switched.contains(from).then_some(to));
            }
            Step::Commit(way, name) => {
                let (model, number) = (self.reach(way, name), self.steps.len());
                let Expected { refs, commits, .. } = self.expected(name)?;
                for (branch, head) in refs.iter_mut().filter(|(name, _)| **name != TAG) {
                    let note = format!("{branch} {number}");
                    *head = model.commit(branch, &[Edit::Inline(NOTE, note.as_bytes())]).await?;
                    commits.extend(matches!(way, Way::Gateway).then(|| (head.clone(), note)));
                }
            }
            Step::Toggle(way, name, it) => {
                let (model, refs) = (self.reach(way, name), &mut self.expected(name)?.refs);
                let existed = refs.remove(it).is_some();
                refs.extend((!existed).then(|| (it, refs["main"].clone())));
                match (it, existed) {
                    (TAG, true) => model.delete_tag(it).await?,
                    (TAG, false) => model.create_tag(it, "main").await?,
                    (_, true) => model.delete_branch(it).await?,
                    (_, false) => model.create_branch(it, "main").await?,
                }
            }
            Step::Read(name) => {
                let model = self.world.model(name);
                let path = format!("/api/models/{name}");
                let status = model.client().request(Method::GET, &path).send().await?.status();
                ensure!(!status.is_server_error(), "{status}");
                ensure!(status.is_success() == self.repositories.contains_key(name), "{status}");
            }
            Step::Copy => self.migrate(&["--no-switch"], &[]).await?,
            Step::Switch(name) => {
                self.migrate(&[], &["--repository", name]).await?;
                self.switched.insert(name);
            }
            Step::DropOldCopies => {
                let aside = self.world.migrate(&["set-aside"]).await?;
                for (name, id) in texts(&aside, "repository").iter().zip(texts(&aside, "legacy_id"))
                {
                    // One that was renamed back directly returns instead.
                    if let Err(error) = self.world.migrate(&["drop", name, &id]).await {
                        let listed =
                            self.world.direct("a/b").client().get(&format!("/api/{name}")).await;
                        ensure!(listed.is_ok_and(|it| it["_id"] == id), error);
                    }
                }
            }
            Step::Verify => {
                self.migrate(&["--no-switch"], &[]).await?;
                self.world.migrate(&["verify"]).await?;
            }
        }
        Ok(())
    }

    async fn migrate(&mut self, goal: &[&str], selection: &[&str]) -> Result<()> {
        self.is_started = true;
        self.world.migrate(&[&["start"], goal, selection].concat()).await?;
        self.world.migrate(&[&["wait", "--timeout=2m"], selection].concat()).await.map(drop)
    }

    /// Ends the migration, and compares what is left with the model.
    async fn end(mut self) -> Result<()> {
        let ending = async {
            self.world.switch_all().await?;
            self.world.turn_off().await?;
            let listed = self.world.model(NAMES[0]).client().get("/api/models").await?;
            let listed = BTreeSet::from_iter(texts(&listed, "id"));
            ensure!(listed.iter().eq(self.repositories.keys()), "{listed:?}");
            for (name, Expected { refs, commits, .. }) in &self.repositories {
                let model = self.world.model(name);
                for it in REFS.into_iter().chain(["main"]) {
                    match (model.commit_of(it).await, refs.get(it)) {
                        (found, Some(head)) => ensure!(found? == *head, "{name} has moved {it}"),
                        (found, None) => ensure!(status(found) == 404, "{name} has {it}"),
                    }
                }
                for (commit, note) in commits {
                    ensure_file(&model, commit, NOTE, note.as_bytes()).await?;
                }
            }
            Ok(())
        };
        ending.await.with_context(|| format!("at the end of {:?}", self.steps))
    }
}

async fn random_series(seed: u64) -> Result<()> {
    let mut dice = StdRng::seed_from_u64(seed);
    let mut series =
        Series::new(if dice.random() { &["--redirect-wrong-case"] } else { &[] }).await?;
    while series.steps.len() < STEPS {
        if let Some(step) = series.choose(&mut dice) {
            series.take(step).await?;
        }
    }
    series.end().await
}

async fn series_of(steps: &[Step]) -> Result<()> {
    let mut series = Series::new(&[]).await?;
    for step in steps {
        series.take(*step).await?;
    }
    series.end().await
}

#[tokio::test]
async fn verify_passes_after_any_honest_series() -> Result<()> {
    let seeds = std::env::var("TESSERA_SERIES").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").context("give FIRST..END")?;
    let runs = stream::iter(first.parse()?..end.parse()?).map(async |seed: u64| {
        random_series(seed).await.err().map(|error| format!("seed {seed}: {error:#}"))
    });
    let failures =
        Vec::from_iter(runs.buffer_unordered(6).collect::<Vec<_>>().await.into_iter().flatten());
    ensure!(failures.is_empty(), failures.join("\n\n"));
    Ok(())
}

const THERE: Step = Step::Rename(Way::Gateway, "lab/a", "lab/b");
const BACK: Step = Step::Rename(Way::Gateway, "lab/b", "lab/a");

#[tokio::test]
async fn verify_passes_after_a_rename_back_and_another_after_the_switch() -> Result<()> {
    let on = Step::Rename(Way::Gateway, "lab/a", "lab/c");
    series_of(&[Step::Copy, THERE, BACK, Step::Switch("lab/a"), on]).await
}

#[tokio::test]
async fn what_happened_to_its_refs_under_another_name_does_not_block_a_rename_back() -> Result<()> {
    let [here, there] =
        ["lab/a", "lab/b"].map(|name| REFS.map(|it| Step::Toggle(Way::Gateway, name, it)));
    for (toggles, last) in [(1, Step::Copy), (2, Step::Copy), (1, Step::DropOldCopies)] {
        series_of(
            &[
                &*here.repeat(toggles),
                &[Step::Copy],
                &here.repeat(2),
                &[THERE],
                &there,
                &[BACK, last],
            ]
            .concat(),
        )
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_deletion_before_the_start_is_explained_by_a_neighbour_that_was_renamed() -> Result<()> {
    let neighbour = Step::Create(Way::Direct, "lab/b");
    let renamed = Step::Rename(Way::Direct, "lab/b", "lab/c");
    series_of(&[neighbour, Step::Read("lab/a"), Step::Delete(Way::Direct, "lab/a"), renamed]).await
}

#[tokio::test]
async fn a_switched_repository_can_leave_its_old_names_and_take_them_again() -> Result<()> {
    let on = |from, to| Step::Rename(Way::Gateway, from, to);
    let before = [Step::Copy, THERE, Step::Read("lab/a"), BACK, Step::Switch("lab/a")];
    series_of(&[&before[..], &[on("lab/a", "lab/c"), on("lab/c", "lab/b")]].concat()).await
}

#[tokio::test]
async fn names_that_change_hands_directly_need_no_waiver() -> Result<()> {
    let on = |from, to| Step::Rename(Way::Direct, from, to);
    let side = Step::Toggle(Way::Gateway, "lab/a", "side");
    let before = [Step::Create(Way::Direct, "lab/b"), Step::Copy];
    let orphan = [side, Step::Commit(Way::Gateway, "lab/a"), side];
    let taken = [on("lab/a", "ada/d"), on("lab/b", "lab/a")];
    for last in [Step::Read("lab/a"), on("ada/d", "lab/b"), on("lab/a", "lab/c")] {
        series_of(&[&before[..], &orphan, &taken, &[last]].concat()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_rename_outlasts_a_denial_that_somebody_else_was_given() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let (model, other) = (world.old_model("lab/a").await?, world.another_gateway().await?);
    let set_aside = async {
        let _denying = liar.tell(Lie::no_repository("lab/a"));
        ensure!(model.at(&other.url).create_branch("side", "main").await.is_err());
        ensure!(world.migrate(&["set-aside"]).await?.to_string().contains("lab/a"));
        Ok(())
    };
    let names = json!({ "fromRepo": "lab/a", "toRepo": "lab/b" });
    let gate = world.gateway.gates.close("passed-rename-admitted")?;
    overtake(gate, model.client().post("/api/repos/move", &names), set_aside).await?.0?;
    ensure_file(&world.model("lab/b"), "main", NOTE, b"first").await
}

#[tokio::test]
async fn a_rename_that_the_switch_overtakes_is_made_here() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let model = world.old_model("lab/a").await?;
    let gate = world.gateway.gates.close("passed-rename-admitted")?;
    let renaming = crate::git::rename(model.client(), "lab/a", "lab/b");
    assert_eq!(overtake(gate, renaming, world.switch_all()).await?.0, 200);
    ensure!(world.direct("lab/b").refs().await.is_err(), "the hub has renamed it too");
    ensure_file(&world.model("lab/b"), "main", NOTE, b"first").await
}

#[tokio::test]
async fn verify_misses_no_old_name_of_a_repository_that_took_it_back_and_was_deleted() -> Result<()>
{
    let made = [Step::Create(Way::Direct, "lab/b"), Step::Copy];
    let there = [Step::Rename(Way::Gateway, "lab/b", "lab/c"), Step::Read("lab/b")];
    let back = [Step::Rename(Way::Direct, "lab/c", "lab/b"), Step::Verify];
    series_of(&[&made[..], &there, &back, &[Step::Delete(Way::Gateway, "lab/b")]].concat()).await
}

#[tokio::test]
#[should_panic(expected = "may have lost its disk")]
async fn unredirected_neighbour_looks_lost() {
    let (make, delete) =
        (Step::Create(Way::Direct, "lab/b"), |name| Step::Delete(Way::Direct, name));
    let renamed = Step::Rename(Way::Direct, "lab/b", "lab/c");
    let steps = [make, Step::Read("lab/a"), delete("lab/a"), renamed, make, delete("lab/b")];
    series_of(&steps).await.unwrap();
}
