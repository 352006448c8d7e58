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

/// Among the first group's URLs, this marks the address of a cell. Earlier releases pass those over.
pub(super) const CELL: &str = "cell:";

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

    /// Whether a node that uses the stored URLs has had one of these cells. `None` if there is no telling.
    pub(super) fn knows_cells(&self, addresses: &[String]) -> Option<bool> {
        let known = Vec::from_iter(self.0[0].urls.iter().filter_map(|it| it.strip_prefix(CELL)));
        (!known.is_empty() && !addresses.is_empty())
            .then(|| addresses.iter().any(|it| known.contains(&it.as_str())))
    }

    /// Lets nodes with any of these cells follow the stored URLs. Returns whether that is new.
    pub(super) fn trust_with(&mut self, addresses: &[String]) -> bool {
        let is_new = !addresses.is_empty() && self.knows_cells(addresses) != Some(true);
        self.0[0].urls.extend(addresses.iter().filter(|_| is_new).map(|it| format!("{CELL}{it}")));
        is_new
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
