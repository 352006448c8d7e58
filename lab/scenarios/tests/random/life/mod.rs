//! A repository's life, in random steps, against a plain model.
//!
//! After each step the API, a real clone and an export show the model's files, and a stranger sees nothing else.

mod model;
mod steps;
mod views;
mod writing;

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use lab_cluster::{LegacyHub, Node};
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::GitClone;
use rand::Rng;
use rand::rngs::StdRng;
use reqwest::Method;
use serde_json::json;
use tokio::process::Command;

use self::model::{Commit, Model};
use self::steps::{Stage, Step};
use self::views::is_denied;
use crate::for_seeds;

const STEPS: usize = 30;
const USERS: [&str; 3] = ["ada", "bob", "eve"];

struct Life {
    node: Node,
    legacy: LegacyHub,
    /// Where every export goes that only checks.
    elsewhere: LegacyHub,
    stage: Stage,
    /// The first repository, and its duplicates.
    models: Vec<Model>,
    /// What a restore of the backup would give.
    backup: Option<Vec<Model>>,
    names_used: usize,
}

fn token(user: &str) -> String {
    format!("hf_{user}")
}

fn reach(url: &str, model: &Model) -> Repository {
    Client::new(url).token(&token(model.owner())).model(&model.name)
}

async fn start_hub() -> Result<LegacyHub> {
    let [ada, bob, eve] = USERS.map(|user| format!("--user={user}:{}", token(user)));
    LegacyHub::start_with(&["--git", &ada, &bob, &eve]).await
}

impl Life {
    async fn start() -> Result<Self> {
        let (legacy, elsewhere) = tokio::try_join!(start_hub(), start_hub())?;
        let mut model =
            Model { name: "ada/first".into(), hides_dropped: Some(false), ..Model::default() };
        let direct = reach(&legacy.url, &model);
        direct.create(false).await?;
        model.add("main", head(&direct, "main").await?, Commit::default());
        let node = Node::options().legacy(&legacy.url).start().await?;
        for user in USERS {
            Client::new(&node.url).token(&token(user)).get("/api/whoami-v2").await?;
        }
        let (stage, models) = (Stage::Legacy, vec![model]);
        Ok(Self { node, legacy, elsewhere, stage, models, backup: None, names_used: 0 })
    }

    async fn clone_of(&self, model: &Model, user: &str) -> Result<GitClone> {
        GitClone::new(&self.node, &model.name, &token(user), "").await
    }

    fn new_name(&mut self, owner: &str) -> String {
        self.names_used += 1;
        format!("{owner}/name-{}", self.names_used)
    }

    async fn export(&self, model: &Model, to: &LegacyHub, options: &[&str]) -> Result<()> {
        let (mut export, token) =
            (Command::new(lab_cluster::binary("tessera")?), token(model.owner()));
        export.args(["export", &model.name, "--to", &format!("{}/{}", to.url, model.name)]);
        export.args(options).env("TESSERA_URL", &self.node.url).env("TESSERA_TOKEN", &token);
        let output = export.env("TESSERA_EXPORT_TOKEN", &token).output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        views::ensure_refs(&reach(&to.url, model), model).await
    }

    async fn backup_command(&self, arguments: &[&str]) -> Result<()> {
        let data = self.node.data().display().to_string();
        self.node
            .operator
            .run(&[&["backup"], arguments, &["--data", &data]].concat())
            .await
            .map(drop)
    }

    async fn restore(&mut self, file: &str) -> Result<()> {
        self.node.process.kill();
        for entry in std::fs::read_dir(self.node.data())? {
            let path = entry?.path();
            if path.file_stem().is_some_and(|stem| stem == "metadata") {
                std::fs::remove_file(path)?;
            }
        }
        self.backup_command(&["restore", file]).await?;
        self.node.process.restart().await?;
        self.backup_command(&["release"]).await?;
        if self.stage == Stage::Switched {
            self.node.operator.run(&["migrate", "resume"]).await?;
        }
        self.models = self.backup.take().context("no backup")?;
        for model in &self.models {
            self.export(model, &self.elsewhere, &["--force"]).await?;
        }
        Ok(())
    }

    /// Takes a step that concerns the whole store.
    async fn operate(&mut self, step: &Step) -> Result<()> {
        let operator = self.node.operator.clone();
        let file = self.node.data().join("backup").display().to_string();
        match step {
            Step::Switch => {
                operator.run(&["migrate", "start"]).await?;
                operator.run(&["migrate", "wait", "--timeout=2m"]).await?;
                self.models[0].forget_dropped();
                self.stage = Stage::Switched;
            }
            Step::Verify => {
                let report = operator.json(&["migrate", "verify"]).await?;
                ensure!(report["legacy_can_be_turned_off"] == true, "{report}");
                self.legacy.process.kill();
                self.stage = Stage::Alone;
            }
            Step::Collect => {
                operator.run(&["gc", "run", "--grace", "0s"]).await?;
                self.models.iter_mut().for_each(|model| model.in_grace.clear());
            }
            Step::BackUp => {
                self.backup_command(&["create", &file]).await?;
                self.backup = Some(self.models.clone());
            }
            _ => self.restore(&file).await?,
        }
        Ok(())
    }

    async fn take(&mut self, at: usize, step: &Step) -> Result<()> {
        let mut model = self.models[at].clone();
        let (repository, operator) = (reach(&self.node.url, &model), self.node.operator.clone());
        match *step {
            Step::Switch | Step::Verify | Step::Collect | Step::BackUp | Step::Restore => {
                return self.operate(step).await;
            }
            Step::Commit { branch, ref tree, by_xet } => {
                let protocol = if by_xet { Protocol::Xet } else { Protocol::WholeFile };
                let id = writing::commit(&repository, branch, (model.tree(branch), tree), protocol);
                let (id, parents) = (id.await?, vec![model.refs[branch].clone()]);
                model.add(branch, id, Commit { parents, tree: tree.clone() });
            }
            Step::Push { branch, ref commit, date } => {
                let clone = self.clone_of(&model, model.owner()).await?;
                let before = &model.commits[&commit.parents[0]].tree;
                let id = writing::push(&clone, branch, (before, commit), date).await?;
                model.add(branch, id, commit.clone());
            }
            Step::AddRef { name, ref commit, by_git } => {
                self.set_ref(&model, name, Some(commit), by_git).await?;
                model.refs.insert(name, commit.clone());
            }
            Step::DeleteRef { name, by_git } => {
                self.set_ref(&model, name, None, by_git).await?;
                model.refs.remove(name);
            }
            Step::ToggleVisibility => {
                model.is_private ^= true;
                let request = repository.client().request(Method::PUT, &repository.api("settings"));
                let request = request.json(&json!({ "private": model.is_private }));
                request.send().await?.error_for_status()?;
            }
            Step::Rename => {
                model.name = self.new_name(model.owner());
                let names = json!({ "fromRepo": repository.id(), "toRepo": model.name });
                let request = repository.client().request(Method::POST, "/api/repos/move");
                request.json(&names).send().await?.error_for_status()?;
            }
            Step::Squash(branch) => {
                let route = repository.api(&format!("super-squash/{branch}"));
                repository.client().post(&route, &json!({})).await?;
                let commit = Commit { parents: Vec::new(), tree: model.tree(branch).clone() };
                model.add(branch, head(&repository, branch).await?, commit);
                model.hides_dropped = Some(true);
            }
            Step::PruneByDays => _ = operator.run(&prune(&model, &["--keep-days=7"])).await?,
            Step::PruneByCount => {
                operator.run(&prune(&model, &[])).await?;
                // It may spare an old file, as one that a push under way needs.
                let listed = serde_json::to_string(&repository.large_files().await?)?;
                let old = model.old_weights().into_iter();
                old.filter(|it| !listed.contains(&it.sha256())).for_each(|it| model.take(it));
            }
            Step::Purge(weights) => {
                repository.large_files().await?;
                repository.purge(&weights.sha256()).await?;
                model.take(weights);
            }
            Step::UndeleteFile(weights) => {
                operator.run(&["undelete", &model.name, &weights.sha256()]).await?;
                model.bring_back(weights);
            }
            Step::Duplicate { by_a_reader } => self.duplicate(model.clone(), by_a_reader).await?,
            Step::DeleteAndUndelete => {
                repository.delete().await?;
                ensure!(is_denied(repository.refs().await), "it was not deleted");
                operator.run(&["undelete", &model.name]).await?;
            }
            Step::ExportToTheLegacyHub => self.export(&model, &self.legacy, &[]).await?,
        }
        // What is hidden or purged stays so in a restore, unless that has been undone.
        if let Some(saved) = self.backup.as_mut().map(|models| &mut models[at]) {
            saved.is_private |= model.is_private;
            let before = &self.models[at].gone;
            (&model.gone - before).into_iter().for_each(|it| saved.take(it));
        }
        self.models[at] = model;
        Ok(())
    }

    async fn set_ref(
        &self,
        model: &Model,
        name: &str,
        to: Option<&str>,
        by_git: bool,
    ) -> Result<()> {
        if by_git {
            writing::push_ref(&self.clone_of(model, model.owner()).await?, name, to).await
        } else {
            writing::set_ref(&reach(&self.node.url, model), name, to).await
        }
    }

    async fn duplicate(&mut self, mut copy: Model, by_a_reader: bool) -> Result<()> {
        let owner = if (copy.owner() == "ada") == by_a_reader { "bob" } else { "ada" };
        let source = Client::new(&self.node.url).token(&token(owner)).model(&copy.name);
        copy.name = self.new_name(owner);
        source.duplicate(&copy.name).await?;
        copy.in_grace.clear();
        if by_a_reader {
            let dropped = copy.forget_dropped();
            copy.withheld.extend(dropped);
            copy.hides_dropped = None;
        }
        self.models.push(copy);
        self.check(self.models.len() - 1).await.context("in the duplicate")
    }

    async fn check(&self, at: usize) -> Result<()> {
        let model = &self.models[at];
        let (owners, all) = (reach(&self.node.url, model), model.commits.keys().cloned().collect());
        views::ensure_refs(&owners, model).await.context("by the API")?;
        views::ensure_history(&owners, model, &all).await.context("by the API")?;
        let reader = if model.is_private { model.owner() } else { "eve" };
        let clone = self.clone_of(model, reader).await.context("in cloning")?;
        views::ensure_clone(&clone, model).await.context("in a clone")?;
        if self.stage != Stage::Legacy {
            self.export(model, &self.elsewhere, &[]).await.context("in an export")?;
        }

        let strangers = Client::new(&self.node.url).token(&token("eve")).model(&model.name);
        let open = match (model.is_private, model.hides_dropped) {
            (true, _) => BTreeSet::new(),
            (false, Some(false)) => all,
            (false, Some(true)) => model.reached(),
            (false, None) => return Ok(()),
        };
        views::ensure_history(&strangers, model, &open).await.context("to a stranger")?;
        views::ensure_offers(&strangers, model, &open).await.context("to a stranger")?;
        ensure!(
            !model.is_private || self.clone_of(model, "eve").await.is_err(),
            "a stranger clones it"
        );
        Ok(())
    }
}

fn prune<'a>(model: &'a Model, options: &[&'a str]) -> Vec<&'a str> {
    [&["prune", &model.name, "--keep-last=1"], options].concat()
}

async fn head(repository: &Repository, branch: &str) -> Result<String> {
    Ok(repository.info(branch).await?["sha"].as_str().context("no commit")?.to_owned())
}

async fn live(mut dice: StdRng) -> Result<()> {
    let (mut life, mut story) = (Life::start().await?, Vec::new());
    let switch_by = dice.random_range(0..STEPS / 3);
    while story.len() < STEPS {
        let at = dice.random_range(0..life.models.len());
        let step = if life.stage == Stage::Legacy && story.len() >= switch_by {
            Some(Step::Switch)
        } else {
            steps::choose(&mut dice, &life.models[at], life.stage, life.backup.is_some())
        };
        let Some(step) = step else { continue };
        story.push(format!("{}: {step:?}", life.models[at].name));
        life.take(at, &step).await.with_context(|| story.join("\n"))?;
        life.check(at).await.with_context(|| story.join("\n"))?;
    }
    let ending = async {
        if life.stage == Stage::Switched {
            life.operate(&Step::Verify).await?;
        }
        life.operate(&Step::Collect).await?;
        for at in 0..life.models.len() {
            life.check(at).await.context(life.models[at].name.clone())?;
        }
        life.node.operator.run(&["check", "--read-data"]).await.map(drop)
    };
    ending.await.with_context(|| story.join("\n") + "\nthe end")
}

#[tokio::test]
async fn every_client_sees_the_models_files_after_each_step_of_a_life() -> Result<()> {
    for_seeds(6, live).await.map(drop)
}
