//! A prune and a write, of which each overtakes the other at every call in turn.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::time::Duration;

use tessera_catalog::{RefName, Retention};
use tessera_hub::{Object, Operation, hold};
use tessera_pruning::{Pruner, Request};
use tokio::time::sleep;

use super::history::{History, PATH, Plan, at_every_call};
use super::requests::{commit, upload};
use super::simulated;
use crate::collection::collect;
use crate::content::Content;
use crate::node::Node;

const LAST_TWO: Retention = Retention { keep_last: NonZeroU32::new(2), keep_days: None };
const DAY: Duration = Duration::from_hours(24);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Write {
    TagTheOldest,
    BranchAtTheSecond,
    CommitTheOldest,
    CommitTheOldestInline,
    UploadAndCommitANewFile,
    SkipTheOldest,
    Squash,
    RemoveTheRule,
}

impl Write {
    const ALL: [Self; 8] = [
        Self::TagTheOldest,
        Self::BranchAtTheSecond,
        Self::CommitTheOldest,
        Self::CommitTheOldestInline,
        Self::UploadAndCommitANewFile,
        Self::SkipTheOldest,
        Self::Squash,
        Self::RemoveTheRule,
    ];

    /// Returns whether it was acknowledged.
    async fn send(self, history: &History, node: &Node) -> bool {
        let (Node { hub, caller, .. }, History { name, versions, .. }) = (node, history);
        let make = async |new, at: usize| {
            hub.create_ref(caller, name, &new, &versions[at].0.to_string()).await.is_ok()
        };
        let file = &self.file_at_the_head();
        match self {
            Self::TagTheOldest => make(RefName::Tag("v1".into()), 0).await,
            Self::BranchAtTheSecond => make(RefName::Branch("side".into()), 1).await,
            Self::CommitTheOldest => history.commit(node, file).await.is_ok(),
            Self::CommitTheOldestInline => {
                commit(node, name, Operation::Inline(PATH.into(), file.bytes.clone())).await.is_ok()
            }
            Self::UploadAndCommitANewFile => {
                upload(node, name, file).await.is_ok() && history.commit(node, file).await.is_ok()
            }
            Self::SkipTheOldest => {
                let oldest = &versions[0].1;
                let objects = [Object { sha256: oldest.sha256, size: oldest.size() }];
                let offers = hold(|| hub.offer_uploads(caller, name, &objects)).await;
                offers.is_ok_and(|offers| matches!(offers[..], [Ok(None)]))
            }
            Self::Squash => hub.squash(caller, name, "main", "squashed").await.is_ok(),
            Self::RemoveTheRule => pruner(node).set_rule(caller, name, None).await.is_ok(),
        }
    }

    fn needs_the_oldest(self) -> bool {
        matches!(self, Self::TagTheOldest | Self::CommitTheOldest | Self::SkipTheOldest)
    }

    fn file_at_the_head(self) -> Content {
        Content::of_block(match self {
            Self::CommitTheOldest | Self::CommitTheOldestInline => 0,
            Self::UploadAndCommitANewFile => 4,
            _ => 3,
        })
    }

    /// The versions that no prune may take once it has been acknowledged.
    fn protects(self) -> &'static [usize] {
        match self {
            Self::TagTheOldest | Self::SkipTheOldest => &[0, 2, 3],
            Self::BranchAtTheSecond | Self::RemoveTheRule => &[0, 1, 2, 3],
            Self::CommitTheOldest | Self::CommitTheOldestInline => &[0, 3],
            Self::UploadAndCommitANewFile | Self::Squash => &[3],
        }
    }
}

fn pruner(node: &Node) -> Pruner {
    Pruner::new(node.hub.clone(), None)
}

/// Every race in which a prune takes too much or too little.
pub fn wrong_prunes(planted: Option<&'static str>) -> Vec<String> {
    let races = Write::ALL.into_iter().flat_map(|write| [(write, false), (write, true)]);
    let run = |(write, halts)| at_every_call(planted, async |plan| race(write, halts, plan).await);
    races.flat_map(run).collect()
}

async fn race(write: Write, halts_the_prune: bool, plan: Plan) -> (usize, Option<String>) {
    let history = &History::make().await;
    let owner = &history.node("owner");
    let rule = pruner(owner).set_rule(&owner.caller, &history.name, Some(LAST_TWO)).await;
    rule.expect("nothing overtakes this");
    let prune = async |node: &Node| pruner(node).apply_rules().await.ok();
    let send = async |node: &Node| (write.send(history, node).await, history.served().await);
    let ((is_acknowledged, then), calls) = if halts_the_prune {
        let (_, sent, calls) = history.race(plan, prune, send).await;
        (sent, calls)
    } else {
        let (sent, _, calls) = history.race(plan, send, prune).await;
        (sent, calls)
    };
    collect(owner, Duration::ZERO, Duration::ZERO).await;

    let (now, is_lost) = (history.served().await, plan.is_some_and(|(_, is_lost)| is_lost));
    let protected = BTreeSet::from_iter(write.protects().iter().copied());
    let fault = if let Some(violation) = history.world.violation() {
        Some(violation.to_string())
    } else if !is_acknowledged {
        let has_cause = is_lost || write.needs_the_oldest() && !then.contains(&0);
        (!has_cause).then(|| "the write was refused".to_owned())
    } else if write.needs_the_oldest() && !now.contains(&0) {
        Some("it was acknowledged, and its file has gone".to_owned())
    } else if !history.serves("main", &write.file_at_the_head()).await {
        Some("the head has lost its file".to_owned())
    } else if !now.is_superset(&(&then & &protected)) {
        Some(format!("versions {then:?} were there after the write, and only {now:?} are left"))
    } else {
        let stays = now.difference(&protected).find(|number| **number < 2 && !is_lost);
        stays.map(|number| format!("version {number} was not pruned"))
    };
    (
        calls,
        fault.map(|fault| format!("{write:?}, with the prune halted {halts_the_prune}: {fault}")),
    )
}

/// The versions that `--keep-days 7` leaves when all four are 6 days old; when they are 8 days old
/// and the last has just been replaced; and 8 days after that.
pub fn versions_kept_for_a_week() -> [Vec<usize>; 3] {
    simulated(async {
        let history = &History::make().await;
        let node = &history.node("owner");
        let prune = || keep_a_week(history, node);
        sleep(6 * DAY).await;
        let young = prune().await;
        sleep(2 * DAY).await;
        assert!(Write::UploadAndCommitANewFile.send(history, node).await);
        let replaced = prune().await;
        sleep(8 * DAY).await;
        [young, replaced, prune().await]
    })
}

/// The versions that `--keep-days 7` leaves when a branch that held the second for 8 days has just
/// been deleted, and 8 days after that.
pub fn versions_kept_for_a_deleted_branch() -> [Vec<usize>; 2] {
    simulated(async {
        let history = &History::make().await;
        let (node, side) = (&history.node("owner"), RefName::Branch("side".into()));
        assert!(Write::BranchAtTheSecond.send(history, node).await);
        sleep(8 * DAY).await;
        node.hub.delete_ref(&node.caller, &history.name, &side).await.expect("all is calm");
        let deleted = keep_a_week(history, node).await;
        sleep(8 * DAY).await;
        [deleted, keep_a_week(history, node).await]
    })
}

/// Prunes, and returns the versions that are left.
async fn keep_a_week(history: &History, node: &Node) -> Vec<usize> {
    let rule = Retention { keep_last: None, keep_days: NonZeroU32::new(7) };
    let request = Request { rule, uncommitted_seconds: None, dry_run: false };
    pruner(node).prune(&node.caller, &history.name, request).await.expect("all is calm");
    Vec::from_iter(history.served().await)
}
