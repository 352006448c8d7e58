//! Has each group remember how far the others had come, so that none can go back alone unnoticed.
//!
//! A write to one group often rests on an earlier write to another: a repository on its name in its
//! owner's index, or the verdict of `verify` on all that it has read. So each batch says what its
//! process then knew of the other groups, in the value of the key that [counts it](super::runs).
//!
//! Invariant (fresh): those values are read before the groups that they speak of. Each is of a state
//! that a group once had, so a group that is behind one has lost writes, and is stopped.
//! `models/neighbours.pml` checks this.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use futures::future;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::batches::SCAN_GRACE;
use super::group::{Freshness, Group};
use super::pages::Cursor;
use super::runs;
use super::wire::KeyValue;
use crate::{Position, Result};

/// The other groups of a store.
#[derive(Default)]
pub(super) struct Neighbours(OnceLock<Vec<Weak<Group>>>);

/// What a process knew of one group.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sighting {
    /// The checksum of the group's label, so it no longer counts once a loss has been accepted.
    label: u32,
    progress: u64,
    run: u64,
    batches: u64,
}

impl Sighting {
    fn of(group: &Group) -> Self {
        let Position { run, commits } = group.joined.run.position();
        let label = crc32c::crc32c(group.joined.label_id().as_bytes());
        Self { label, progress: group.joined.floor(), run, batches: commits }
    }

    fn is_about_the_same_group(&self, other: &Self) -> bool {
        self.label == other.label && runs::group_of(self.run) == runs::group_of(other.run)
    }
}

/// One sighting for each label and run. Every group has its own of each, which are too many to hold.
#[derive(Default)]
struct Furthest(HashMap<(u32, u64), Sighting>);

impl Furthest {
    fn include(&mut self, sightings: Vec<Sighting>) {
        for new in sightings {
            let kept = self.0.entry((new.label, new.run)).or_insert(new);
            kept.progress = kept.progress.max(new.progress);
            kept.batches = kept.batches.max(new.batches);
        }
    }
}

impl Neighbours {
    pub(super) fn introduce(groups: &[Arc<Group>]) {
        for group in groups {
            let others = groups.iter().filter(|other| other.number() != group.number());
            group.neighbours.0.get_or_init(|| others.map(Arc::downgrade).collect());
        }
    }

    /// What this process knows of them now.
    pub(super) fn sightings(&self) -> Vec<u8> {
        let groups = self.0.get().into_iter().flatten().filter_map(Weak::upgrade);
        let sightings: Vec<_> = groups.map(|group| Sighting::of(&group)).collect();
        postcard::to_extend(&sightings, Vec::new()).expect("numbers serialize")
    }
}

/// Fails unless each group has come as far as the others say.
pub(super) async fn compare(groups: &[Arc<Group>]) -> Result<()> {
    if groups.len() == 1 {
        return Ok(());
    }
    let furthest = Mutex::new(Furthest::default());
    let note = |found: &KeyValue| {
        let sightings = runs::unseal(found).and_then(|it| postcard::from_bytes(it).ok());
        furthest.lock().include(sightings.unwrap_or_default());
    };
    future::try_join_all(groups.iter().map(|group| visit_runs(group, &note))).await?;
    let sightings = Vec::from_iter(furthest.into_inner().0.into_values());
    future::try_join_all(groups.iter().map(|group| verify(group, &sightings))).await.map(drop)
}

async fn verify(group: &Group, sightings: &[Sighting]) -> Result<()> {
    let ours = Sighting::of(group);
    let sightings = Vec::from_iter(sightings.iter().filter(|it| it.is_about_the_same_group(&ours)));
    // From now on, every request to a group that is behind this fails and stops it.
    group.joined.raise_floor(sightings.iter().map(|it| it.progress).max().unwrap_or(0));
    let mut counts = HashMap::new();
    visit_runs(group, |it| _ = counts.insert(it.key.clone(), it.version.unsigned_abs())).await?;
    let count = |run| counts.get(&runs::key(run)[..]).copied().unwrap_or(0);
    if sightings.iter().all(|it| count(it.run) >= it.batches) { Ok(()) } else { group.stop().await }
}

async fn visit_runs(group: &Group, mut visit: impl FnMut(&KeyValue)) -> Result<()> {
    let mut next = Some(Cursor::new(runs::KEYS));
    while let Some(cursor) = next {
        let answer = group.read(vec![cursor.read()], Freshness::Linearizable, SCAN_GRACE).await?;
        let page = answer.results[0].found();
        page.iter().for_each(&mut visit);
        next = cursor.after(page);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_furthest_that_a_run_was_seen_is_kept() {
        let seen = |label, progress, batches| Sighting { label, progress, run: 1, batches };
        let mut furthest = Furthest::default();
        furthest.include(vec![seen(1, 9, 2), seen(1, 7, 3), seen(1, 1, 1), seen(2, 50, 50)]);
        let kept = furthest.0[&(1, 1)];
        assert_eq!((furthest.0.len(), kept.progress, kept.batches), (2, 9, 3));
    }
}
