//! The store's own list of its etcd groups, which exists once one has been added or retired.
//!
//! It lies in the first partition, which never leaves the first group. So a node that knows only that
//! group finds all the others. These records describe the engine, and are left out of backups.

use serde::{Deserialize, Serialize};

use super::member::Member;
use super::settings::urls_of;
use crate::{Key, Partition, Record};

/// What is happening to an etcd group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GroupState {
    /// It has its share of the partitions.
    Active,
    /// It is being given its share.
    Joining,
    /// It is being emptied, for good.
    Retiring,
    /// Nothing needs it any more.
    Retired,
}

/// Every group that the store has ever had, in the order of their numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GroupList(pub(super) Vec<Listed>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Listed {
    /// The first group's go on with any others that it had when a group was added.
    pub(super) urls: Vec<String>,
    /// How its [label](super::label) begins.
    pub(super) place: String,
    pub(super) state: GroupState,
}

impl Record for GroupList {
    const TABLE: &'static str = crate::table!("etcd-groups", Dropped);
    const REPEATABLE: bool = true;
}

impl GroupList {
    pub(super) fn key() -> Key<Self> {
        Key::new(Partition(0))
    }

    /// The numbers of the groups that are in any of these states.
    pub(super) fn numbers(&self, states: &[GroupState]) -> Vec<usize> {
        let groups = (1..).zip(&self.0).filter(|(_, group)| states.contains(&group.state));
        groups.map(|(number, _)| number).collect()
    }

    /// Lets nodes that find the first group where these members are follow the others' stored URLs.
    pub(super) fn trust_from(&mut self, first: &[Member]) {
        for url in urls_of(first) {
            if !self.0[0].urls.contains(&url) {
                self.0[0].urls.push(url);
            }
        }
    }

    pub(super) fn is_changing(&self) -> bool {
        !self.numbers(&[GroupState::Joining, GroupState::Retiring]).is_empty()
    }
}

/// How many batches of one [run](super::runs) a retired group had. Objects' names refer to that for ever.
#[derive(Serialize, Deserialize)]
pub(crate) struct RetiredRun(pub(super) u64);

impl Record for RetiredRun {
    const TABLE: &'static str = crate::table!("etcd-retired-run", Dropped);
    const REPEATABLE: bool = true;
}

impl RetiredRun {
    pub(super) fn key(run: u64) -> Key<Self> {
        Key::new(Partition(0)).with(run.to_be_bytes())
    }
}
