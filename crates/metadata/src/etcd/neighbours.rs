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
#[derive(Serialize, Deserialize)]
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
    let keys = future::try_join_all(groups.iter().map(|group| keys_of_runs(group))).await?;
    let decode = |found| postcard::from_bytes::<Vec<Sighting>>(runs::unseal(found)?).ok();
    let sightings: Vec<_> = keys.iter().flatten().filter_map(decode).flatten().collect();
    future::try_join_all(groups.iter().map(|group| verify(group, &sightings))).await.map(drop)
}

async fn verify(group: &Group, sightings: &[Sighting]) -> Result<()> {
    let ours = Sighting::of(group);
    let sightings = Vec::from_iter(sightings.iter().filter(|it| it.is_about_the_same_group(&ours)));
    // From now on, every request to a group that is behind this fails and stops it.
    group.joined.raise_floor(sightings.iter().map(|it| it.progress).max().unwrap_or(0));
    let keys = keys_of_runs(group).await?.into_iter();
    let counts: HashMap<_, _> = keys.map(|it| (it.key, it.version.unsigned_abs())).collect();
    let count = |run| counts.get(&runs::key(run)[..]).copied().unwrap_or(0);
    if sightings.iter().all(|it| count(it.run) >= it.batches) { Ok(()) } else { group.stop().await }
}

async fn keys_of_runs(group: &Group) -> Result<Vec<KeyValue>> {
    let (mut next, mut keys) = (Some(Cursor::new(runs::KEYS)), Vec::new());
    while let Some(cursor) = next {
        let answer = group.read(vec![cursor.read()], Freshness::Linearizable, SCAN_GRACE).await?;
        let page = answer.results[0].found();
        keys.extend_from_slice(page);
        next = cursor.after(page);
    }
    Ok(keys)
}
