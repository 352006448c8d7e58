//! What the clients of the migration story do. They never retry, as old clients do not.

use std::sync::Arc;

use tessera_catalog::RefName;
use tessera_hub::{Error, Operation, Result};
use tessera_runtime::{ErrorKind, random};

use super::Plot;
use crate::Promise;
use crate::dice::{below, chance, one_of};
use crate::node::Node;
use crate::overtaking::requests::{commit, upload};
use crate::promises::kept::Ledger;
use crate::promises::{exact, fresh};
use crate::world::World;

/// The rolls below this are commits and reads.
pub(super) const COMMITS_AND_READS: usize = 15;

/// One of the rolls that create a repository.
const CREATION: usize = 29;

impl Plot {
    pub(super) async fn client(&self, world: &Arc<World>, number: usize) {
        let mut node = Node::start(world, &format!("gateway-{number}"));
        for _ in 0..3 + below(5) {
            let ledger = self.any_ledger();
            let request = async |node: &Node| {
                // Whoever is told that a repository does not exist may well try to create it.
                let roll = match world.falsehoods.told() > 0 && chance(0.1) {
                    true => CREATION,
                    false => below(if self.has_deletions { 30 } else { 20 }),
                };
                self.request(node, ledger, roll).await;
            };
            node.attempt(request).await;
        }
    }

    /// Makes the kind of request that `roll` stands for, and judges its refusal.
    pub(super) async fn request(&self, node: &Node, ledger: &Ledger, roll: usize) {
        let (world, era) = (node.world(), ledger.era());
        let (must_exist, lies_told) = (ledger.now().0.exists, world.falsehoods.told());
        let (what, outcome) = match roll {
            0..9 => ("commits", self.commit(node, ledger).await),
            9..COMMITS_AND_READS => ("reads", self.read(node, ledger).await),
            COMMITS_AND_READS..17 => ("tags", tag(node, ledger).await),
            17..19 => ("uploads", self.upload_only(node, ledger).await),
            19 => ("purges", purge(node, ledger).await),
            20..24 => ("repositories deleted", delete(node, ledger).await),
            _ => ("repositories created", create(node, ledger).await),
        };
        node.note(format_args!("{what}: {outcome:?}"));
        match outcome.as_ref().map_err(|error| (error.kind(), error)) {
            Ok(()) => world.trace.count(what, 1),
            Err((ErrorKind::Retry | ErrorKind::OutcomeUnknown | ErrorKind::Conflict, _)) => {}
            Err(_) if !must_exist || ledger.era() != era => {}
            // Until the switch, a client may hear what the legacy hub says.
            Err((ErrorKind::NotFound | ErrorKind::Denied, _))
                if world.falsehoods.told() > lies_told => {}
            Err((_, error)) => world.violate(Promise::Saved, format!("{what}: {error}")),
        }
    }

    async fn commit(&self, node: &Node, ledger: &Ledger) -> Result<()> {
        let (era, (path, content)) = (ledger.era(), self.new_file());
        node.note(format_args!("commits {path}"));
        let operation = if chance(0.6) {
            Operation::Inline(path.clone(), content.bytes.clone())
        } else {
            upload(node, &ledger.name, &content).await?;
            Operation::Lfs(path.clone(), content.sha256, Some(content.size()))
        };
        let commit = commit(node, &ledger.name, operation).await?;
        ledger.enter(era, |owed| {
            owed.exists = true;
            owed.commits.insert(commit);
            owed.paths.insert(path, content);
        });
        Ok(())
    }

    /// Lists `main`, and downloads one of its files. What a reader has seen is owed from then on.
    async fn read(&self, node: &Node, ledger: &Ledger) -> Result<()> {
        let (Node { hub, caller, .. }, (owed, era)) = (node, ledger.now());
        node.note(format_args!("reads {}", ledger.name));
        let false_trees = || node.world().falsehoods.false_trees_told();
        let told_before = false_trees();
        let was_switched =
            node.world().record_of(&ledger.name).is_some_and(|it| it.authority.is_switched());
        let info = hub.info(caller, &ledger.name, "main", true).await?;
        let paths: Vec<_> = info.files.into_iter().map(|(path, _)| path).collect();
        // Until the switch, a client may be given the list that the legacy hub has just given.
        let is_hearsay = false_trees() > told_before && !was_switched;
        if ledger.era() == era && !is_hearsay {
            fresh::check(node.world(), &owed, &paths.iter().cloned().collect());
        }
        let file = |path: &String| (path.clone(), self.written.lock()[path].clone());
        ledger.enter(era, |owed| {
            owed.exists = true;
            owed.commits.extend(info.summary.commit);
            owed.paths.extend(paths.iter().map(file));
        });
        if paths.is_empty() {
            return Ok(());
        }
        let (path, content) = file(&one_of(&paths));
        let ticket = hub.resolve(caller, &ledger.name, "main", &path).await?.ticket;
        exact::download(node, &ticket, &content).await
    }

    async fn upload_only(&self, node: &Node, ledger: &Ledger) -> Result<()> {
        let (era, (_, content)) = (ledger.era(), self.new_file());
        upload(node, &ledger.name, &content).await?;
        ledger.enter(era, |owed| {
            owed.exists = true;
            owed.objects.insert(content.sha256, Some(content));
        });
        Ok(())
    }
}

/// Deletes a tag that is owed, or else makes a new one.
async fn tag(node: &Node, ledger: &Ledger) -> Result<()> {
    let (Node { hub, caller, .. }, (owed, era)) = (node, ledger.now());
    let standing = owed.tags.into_iter().find(|(_, commit)| commit.is_some());
    let (name, commit) = match (standing, owed.commits.first()) {
        (Some((name, _)), _) => {
            node.note(format_args!("deletes tag {}", name.short()));
            ledger.enter(era, |owed| owed.tags.remove(&name));
            hub.delete_ref(caller, &ledger.name, &name).await?;
            (name, None)
        }
        (None, Some(commit)) => {
            let name = RefName::Tag(format!("v{}", random::<u32>()));
            node.note(format_args!("makes tag {}", name.short()));
            hub.create_ref(caller, &ledger.name, &name, &commit.to_string()).await?;
            (name, Some(*commit))
        }
        (None, None) => return Ok(()),
    };
    ledger.enter(era, |owed| owed.tags.insert(name, commit));
    Ok(())
}

async fn purge(node: &Node, ledger: &Ledger) -> Result<()> {
    let (owed, era) = ledger.now();
    let Some(content) = owed.objects.into_values().flatten().next() else { return Ok(()) };
    node.note(format_args!("purges {content}"));
    ledger.enter(era, |owed| owed.objects.remove(&content.sha256));
    let was_switched =
        node.world().record_of(&ledger.name).is_some_and(|it| it.authority.is_switched());
    let outcome = node.hub.purge(&node.caller, &ledger.name, &[content.sha256]).await;
    if let Err(refusal @ Error::NotYetSwitched(_)) = &outcome {
        if was_switched {
            node.world().violate(Promise::Saved, format!("after the switch, {refusal}"));
        }
        ledger.enter(era, |owed| owed.objects.insert(content.sha256, Some(content.clone())));
    }
    outcome?;
    ledger.enter(era, |owed| owed.objects.insert(content.sha256, None));
    Ok(())
}

async fn create(node: &Node, ledger: &Ledger) -> Result<()> {
    let (world, era) = (node.world(), ledger.era());
    // If the hub denies a name that it has never shown, nobody can tell that from a new name.
    let is_unseen = world.record_of(&ledger.name).is_none()
        && world.legacy.lock().repositories.contains_key(&ledger.name);
    if is_unseen && world.falsehoods.are_possible() {
        return Ok(());
    }
    node.note(format_args!("creates {}", ledger.name));
    node.hub.create_repository(&node.caller, &ledger.name, Some(false)).await?;
    ledger.enter(era, |owed| owed.exists = true);
    Ok(())
}

async fn delete(node: &Node, ledger: &Ledger) -> Result<()> {
    node.note(format_args!("deletes {}", ledger.name));
    let paths = ledger.deletion_begins();
    let outcome = node.hub.delete_repository(&node.caller, &ledger.name).await;
    match outcome.as_ref().map_err(|error| error.kind()) {
        Ok(()) => ledger.deletion_ended(paths),
        Err(ErrorKind::NotFound) => ledger.deletion_ended(Vec::new()),
        Err(_) => {}
    }
    outcome
}
