//! Keeps an order that names one repository with that repository, when names change hands.
//!
//! Orders are stored by name, since every node looks them up for each job. So they are amended
//! before a name gets its record. Only a switch cannot be undone, so an amendment only ever holds one back.
//!
//! Invariant (kept): a repository that was held back by name does not switch because it is renamed,
//! and none switches on an order that was given for an earlier holder of its name.

use tessera_legacy as legacy;

use super::NameRecords;
use crate::recover::set_aside::Former;
use crate::{Goal, OldCopies, Result, Selection};

#[tessera_runtime::boxed]
impl NameRecords {
    /// Call it before `theirs` is given its name's record. `formers` have had that name.
    pub(super) async fn carry_orders(
        &self,
        theirs: &legacy::Repository,
        formers: &[&Former],
    ) -> Result<()> {
        let (name, goals) = (&theirs.name, self.orders.recent().await?.goals.clone());
        if goals.of(name) != Some(Goal::Switch) || !goals.names_any() {
            return Ok(());
        }
        let is_predecessor =
            |it: &&Former| it.record.seen_since_start && it.legacy_id() != theirs.id;
        let is_returning = formers.iter().any(|it| it.legacy_id() == theirs.id);
        let is_inherited = formers.iter().any(is_predecessor) && !is_returning;
        if goals.names(name) && !is_inherited {
            return Ok(());
        }
        let earlier =
            OldCopies::new(&self.store, &self.catalog).other_names(&theirs.id, name).await?;
        let was_held =
            earlier.iter().any(|it| goals.names(it) && goals.of(it) == Some(Goal::Convert));
        if was_held || goals.of_account(name.owner()) != Some(Goal::Switch) {
            let only = Selection { accounts: Vec::new(), repositories: vec![name.clone()] };
            self.orders.give(&only, Goal::Convert, |_, _| {}).await?;
            tracing::warn!(repository = %name, "its name has changed hands, so it waits for its own order to switch");
        }
        Ok(())
    }
}
