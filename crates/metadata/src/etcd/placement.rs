//! Reads every group's [assignments](super::assignments), to find where the partitions are and whether the groups
//! agree on that (`models/move_rollback.pml`).
//!
//! A group that returns from old disks may answer for a partition that it has since given away. Its
//! records are sound, and the witness may not have heard of the move. But the group that received the
//! partition has a later generation of it.
//!
//! Invariant (reachable): nothing is deleted, and no node starts, while a group answers for a partition
//! at a generation that another group had already passed. Such a group is stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{TryStreamExt, future};

use super::assignments::{self, Assignment, Phase};
use super::lanes::Lanes;
use super::pages;
use super::router::Router;
use crate::{Error, Partition, Result};

/// Each group's assignment for each partition that has ever begun to move. They are not of one instant.
pub(super) struct Placement(BTreeMap<Partition, Vec<(Arc<Lanes>, Assignment)>>);

#[tessera_runtime::boxed]
impl Placement {
    /// It also brings the router's routes up to date.
    pub(super) async fn read(router: &Router) -> Result<Self> {
        let groups = router.groups.live();
        let reads =
            groups.iter().map(|it| pages::latest(&it.group, None, assignments::KEYS).try_concat());
        let stored = future::try_join_all(Vec::from_iter(reads)).await?;
        let mut placement = BTreeMap::<_, Vec<_>>::new();
        for partition in BTreeSet::from_iter(
            stored.iter().flatten().filter_map(|it| assignments::partition_of(&it.key)),
        ) {
            for (lanes, found) in groups.iter().zip(&stored) {
                let assignment = Assignment::among(found, &lanes.group, partition)?;
                if assignment.answers_reads() {
                    router.learn(partition, lanes.number(), assignment);
                }
                if assignment.answers_reads() || assignment.version.is_some() {
                    placement.entry(partition).or_default().push((lanes.clone(), assignment));
                }
            }
        }
        Ok(Self(placement))
    }

    pub(super) fn assignments(&self) -> impl Iterator<Item = (Partition, &Arc<Lanes>, Assignment)> {
        self.0.iter().flat_map(|(partition, all)| {
            all.iter().map(|(at, assignment)| (*partition, at, *assignment))
        })
    }

    /// Fails if a group answers for a partition that it has given away, and stops that group.
    pub(super) async fn confirm(router: &Router) -> Result<()> {
        let earlier = Self::read(router).await?;
        if earlier.outdated_by(&earlier).is_none() {
            return Ok(());
        }
        // A move between two of the reads looks the same, but not in reads that began after them.
        match Self::read(router).await?.outdated_by(&earlier) {
            Some(lanes) => lanes.group.stop().await,
            None => Ok(()),
        }
    }

    fn outdated_by(&self, earlier: &Self) -> Option<Arc<Lanes>> {
        let mut answering =
            self.assignments().filter(|(.., assignment)| assignment.answers_reads());
        let outdated = answering.find(|(partition, lanes, assignment)| {
            earlier.0.get(partition).into_iter().flatten().any(|(other, its)| {
                let is_rival = its.answers_reads() && other.number() != lanes.number();
                its.generation > assignment.generation
                    || (is_rival && its.generation == assignment.generation)
            })
        });
        outdated.map(|(_, lanes, _)| lanes.clone())
    }

    /// After a loss has been accepted, leaves each partition with the latest copy that still answers.
    /// If any of the store's `partitions` has none, it changes nothing.
    pub(super) async fn reconcile(router: &Router, partitions: u16) -> Result<()> {
        let (Self(mut placement), mut changes) = (Self::read(router).await?, Vec::new());
        // A partition whose first group is retired has moved, although no group may remember that.
        for partition in (0..partitions).map(Partition) {
            let first =
                assignments::first_group(partition, router.groups.first.group.joined.founders);
            if router.groups.get(first).is_none() {
                placement.entry(partition).or_default();
            }
        }
        for (partition, all) in placement {
            let rank = |(lanes, assignment): &(Arc<Lanes>, Assignment)| {
                let handed_over = Phase::Gone { to: lanes.number(), copy: assignment.version };
                let giver = all.iter().map(|(_, it)| it).find(|it| it.state == handed_over);
                giver
                    .or(Some(assignment).filter(|it| it.answers_reads()))
                    .map(|it| (it.generation, lanes.number()))
            };
            let Some((_, keeper)) = all.iter().filter_map(rank).max() else {
                let cause = format!("partition {} was lost after it had moved", partition.0);
                return Err(Error::DamagedStore { cause });
            };
            let generation =
                all.iter().map(|(_, assignment)| assignment.generation).max().unwrap_or(0);
            for (lanes, assignment) in &all {
                let state = match lanes.number() == keeper {
                    true if assignment.generation < generation => Phase::Serving,
                    false if assignment.answers_reads() => Phase::Filling,
                    _ => continue,
                };
                let mended = Assignment { generation, ..assignment.next(state) };
                changes.push((lanes.clone(), partition, [*assignment, mended]));
            }
        }
        for (lanes, partition, change) in changes {
            if !lanes.change_assignment(partition, change, Vec::new()).await? {
                return Err(Error::Unavailable { cause: "a node is still running".into() });
            }
        }
        Ok(())
    }
}
