//! What a user may do in each of their organisations.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Access;

/// One user's roles. Version 0.1 stored only the first set, so a node of that version treats a reader as a
/// non-member, and never as a writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    pub(crate) writes: BTreeSet<String>,
    pub(crate) reads: BTreeSet<String>,
}

impl Roles {
    /// The role in one organisation, or `None` for someone who is not a member.
    pub fn get(&self, organisation: &str) -> Option<Access> {
        let writes = self.writes.contains(organisation).then_some(Access::Write);
        writes.or(self.reads.contains(organisation).then_some(Access::Read))
    }

    /// Every organisation, with the role in it.
    pub fn iter(&self) -> impl Iterator<Item = (&str, Access)> {
        let writes = self.writes.iter().map(|name| (name.as_str(), Access::Write));
        writes.chain(self.reads.iter().map(|name| (name.as_str(), Access::Read)))
    }

    pub(crate) fn set(&mut self, organisation: &str, role: Option<Access>) {
        self.writes.remove(organisation);
        self.reads.remove(organisation);
        match role {
            Some(Access::Write) => _ = self.writes.insert(organisation.to_owned()),
            Some(Access::Read) => _ = self.reads.insert(organisation.to_owned()),
            None => {}
        }
    }
}
