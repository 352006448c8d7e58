//! Makes each group remember how far the others had come, so that none can go back alone unnoticed.
//!
//! A write to one group often rests on an earlier write to another: a repository on its name in its owner's
//! index, or the verdict of `verify` on all that it has read. So each batch stores what its process then knew
//! of the other groups: its watermarks (`watermarks.rs`).
//!
//! Invariant (fresh): watermarks are read before the groups that they describe. Each is of a state that a
//! group once had, so a group that is behind one has lost writes, and is stopped. `models/neighbours.pml`
//! checks this.
//!
//! Invariant (fresh): a summary leaves a watermark out only if it keeps one of a later batch in the same log,
//! since a group cannot lose the first without the second. `models/summary.pml` checks this.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use futures::future;
use parking_lot::Mutex;

use super::congestion::Round;
use super::group::Group;
use super::runs::{self, Count};
use super::watermarks::{self, Reading, Watermark};
use crate::{Position, Result};

/// The other groups of a store.
#[derive(Default)]
pub(super) struct Neighbours(Mutex<Vec<Weak<Group>>>);

/// One watermark for each label and run. Every group has its own of each, which are too many to hold.
#[derive(Default)]
struct Furthest(HashMap<(u32, u64), Watermark>);

impl Furthest {
    fn include(&mut self, sightings: Vec<Watermark>) {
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
            *group.neighbours.0.lock() = others.map(Arc::downgrade).collect();
        }
    }

    /// How their latest reads have gone.
    pub(super) fn latest_rounds(&self) -> Vec<Round> {
        self.0.lock().iter().filter_map(|group| group.upgrade()?.congestion.latest()).collect()
    }

    /// What this process knows of them now, encoded. `None` if there are none.
    pub(super) fn sightings(&self) -> Option<Vec<u8>> {
        let groups = self.0.lock();
        let groups = groups.iter().filter_map(Weak::upgrade);
        let sightings: Vec<_> = groups.map(|group| Watermark::of(&group)).collect();
        (!sightings.is_empty()).then(|| watermarks::encode(&sightings))
    }
}

/// Fails unless each group has come as far as the others say.
pub(super) async fn compare(groups: &[Arc<Group>]) -> Result<()> {
    if groups.len() == 1 {
        return Ok(());
    }
    let furthest = Mutex::new(Furthest::default());
    let note = |sightings| furthest.lock().include(sightings);
    let readings = future::try_join_all(groups.iter().map(|it| Reading::of(it, &note))).await?;
    let sightings = Vec::from_iter(furthest.into_inner().0.into_values());
    let kept = future::try_join_all(groups.iter().map(|group| verify(group, &sightings))).await?;
    let summary = watermarks::encode(&kept.concat());
    future::join_all(readings.iter().map(|reading| reading.fold(&summary))).await;
    Ok(())
}

/// Checks those `sightings` that are of this group, and returns their summary.
async fn verify(group: &Group, sightings: &[Watermark]) -> Result<Vec<Watermark>> {
    let ours = Watermark::of(group);
    let mut sightings = sightings.to_vec();
    sightings.retain(|it| it.is_about_the_same_group(&ours));
    let progress = sightings.iter().map(|it| it.progress).max().unwrap_or(0);
    // From now on, every request to a group that is behind this fails and stops it.
    group.joined.raise_floor(progress);
    sightings.retain(|it| it.batches > 0);
    // This keeps the progress, and has the group read even if no batch was sighted.
    sightings.push(Watermark { progress, batches: 0, ..ours });
    let seen = sightings.iter().map(|it| Position { run: it.run, commits: it.batches });
    let counts = runs::counts_of(group, &Vec::from_iter(seen)).await?;
    if sightings.iter().zip(&counts).any(|(sighting, count)| count.batches < sighting.batches) {
        group.stop().await?;
    }
    Ok(summarize(&sightings, &counts))
}

/// Leaves out the runs whose last batches came before the latest batch that was sighted.
fn summarize(sightings: &[Watermark], counts: &[Count]) -> Vec<Watermark> {
    let runs = || sightings.iter().zip(counts);
    // A later batch than the sighted one will not do: after a loss, its process may write it anew.
    let sighted_last = runs().filter(|(sighting, count)| sighting.batches == count.batches);
    let latest = sighted_last.map(|(_, count)| count.revision).max().unwrap_or(0);
    let kept = runs().filter(|(sighting, count)| sighting.batches == 0 || count.revision >= latest);
    kept.map(|(sighting, _)| *sighting).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_furthest_that_a_run_was_seen_is_kept() {
        let seen = |label, progress, batches| Watermark { label, progress, run: 1, batches };
        let mut furthest = Furthest::default();
        furthest.include(vec![seen(1, 9, 2), seen(1, 7, 3), seen(1, 1, 1), seen(2, 50, 50)]);
        let kept = furthest.0[&(1, 1)];
        assert_eq!((furthest.0.len(), kept.progress, kept.batches), (2, 9, 3));
    }

    #[test]
    fn a_summary_has_the_latest_sighted_batch_and_the_runs_that_have_written_since() {
        let sightings =
            [1, 2, 3, 4].map(|run| Watermark { label: 0, progress: 0, run, batches: 5 });
        let counts = [(5, 10), (6, 11), (5, 12), (6, 13)];
        let counts = counts.map(|(batches, revision)| Count { batches, revision });
        assert_eq!(summarize(&sightings, &counts), sightings[2..]);
    }
}
