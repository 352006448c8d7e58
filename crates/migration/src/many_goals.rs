//! Keeps goals that name many repositories out of the record that every node polls.
//!
//! They then have a record of their own, and the last order has another. Both change only in the same
//! transaction as [`Control`], which holds their revision. A node that is one order behind reads that
//! order alone, and one that is further behind reads all the goals.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_runtime::Timestamp;
use tokio::sync::Mutex;

use crate::{Control, Goal, Goals, HOME, Result, Selection};

/// The most accounts and repositories that the stored [`Control`] names.
const MOST_NAMES_POLLED: usize = 32;
/// A longer order is not stored a second time, since one transaction must hold both records.
const MOST_NAMES_IN_LAST_ORDER: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
struct ManyGoals {
    /// It rises with each order. It is a time, so that a restored store does not use one again.
    revision: Timestamp,
    goals: Arc<Goals>,
}

impl Record for ManyGoals {
    const TABLE: &'static str = tessera_metadata::table!("migration-goals", First);
}

/// What turned the goals of one revision into those of the next.
#[derive(Serialize, Deserialize)]
struct LastOrder {
    from: Timestamp,
    to: Timestamp,
    selection: Selection,
    goal: Goal,
}

impl Record for LastOrder {
    const TABLE: &'static str = tessera_metadata::table!("migration-order", First);
}

/// Moves the goals between a [`Control`] in memory and the records that hold them.
pub(crate) struct GoalRecords {
    name: &'static str,
    metadata: Metadata,
    cached: Mutex<Option<ManyGoals>>,
}

#[tessera_runtime::boxed]
impl GoalRecords {
    pub(crate) fn new(name: &'static str, metadata: Metadata) -> Self {
        Self { name, metadata, cached: Mutex::new(None) }
    }

    fn key<R: Record>(&self) -> Key<R> {
        Key::new(HOME).with(self.name)
    }

    /// Gives a stored record its goals, as they were when it was read or later. If their record
    /// has been lost there are none, so nothing switches before the next order.
    pub(crate) async fn fill(&self, mut control: Control) -> Result<Control> {
        let Some(wanted) = control.goals_revision else { return Ok(control) };
        // Callers wait for each other, so that an order costs each node one read.
        let mut cached = self.cached.lock().await;
        if let Some(known) = cached.as_mut().filter(|it| it.revision != wanted)
            && let Some(last) = self.metadata.get(&self.key::<LastOrder>()).await?
            && (last.value.from, last.value.to) == (known.revision, wanted)
        {
            Arc::make_mut(&mut known.goals).set(&last.value.selection, last.value.goal);
            known.revision = wanted;
        }
        if cached.as_ref().is_none_or(|it| it.revision != wanted) {
            *cached = self.metadata.get(&self.key::<ManyGoals>()).await?.map(|it| it.value);
        }
        control.goals = cached.as_ref().map(|it| it.goals.clone()).unwrap_or_default();
        Ok(control)
    }

    /// Gives an order. `transaction` must require the version of `control`, and go on to store it.
    pub(crate) async fn give(
        &self,
        (selection, goal): (&Selection, Goal),
        control: &mut Control,
        transaction: &mut Transaction,
    ) -> Result<()> {
        Arc::make_mut(&mut control.goals).set(selection, goal);
        let from = control.goals_revision;
        if from.is_none() && control.goals.name_count() <= MOST_NAMES_POLLED {
            return Ok(());
        }
        let to = Timestamp::now().max(Timestamp(from.map_or(0, |from| from.0 + 1)));
        control.goals_revision = Some(to);
        transaction.put(&self.key(), &ManyGoals { revision: to, goals: control.goals.clone() });
        let names = selection.accounts.len() + selection.repositories.len();
        if let Some(from) = from.filter(|_| names <= MOST_NAMES_IN_LAST_ORDER) {
            let selection = selection.clone();
            transaction.put(&self.key(), &LastOrder { from, to, selection, goal });
        }
        Ok(())
    }

    /// The record as it is stored.
    pub(crate) fn stored(control: &Control) -> Control {
        let goals = if control.goals_revision.is_some() { &Arc::default() } else { &control.goals };
        Control { goals: goals.clone(), ..control.clone() }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tessera_catalog::RepositoryName;

    use super::*;
    use crate::Orders;

    fn name(number: usize) -> RepositoryName {
        format!("ada/model-{number}").parse().unwrap()
    }

    async fn order(orders: &Orders, numbers: Range<usize>, goal: Goal) {
        let selection = Selection { repositories: numbers.map(name).collect(), accounts: vec![] };
        orders.give(&selection, goal, |_, _| {}).await.unwrap();
    }

    async fn goals(orders: &Orders) -> [Option<Goal>; 3] {
        let control = orders.current().await.unwrap();
        [0, 3999, 4000].map(|number| control.goals.of(&name(number)))
    }

    #[tokio::test]
    async fn thousands_of_names_leave_the_polled_record_and_every_node_follows_them() {
        let (convert, switch) = (Some(Goal::Convert), Some(Goal::Switch));
        let metadata = Metadata::in_memory(1);
        let [writer, prompt, slow] =
            [(); 3].map(|()| Orders::new(metadata.clone(), Arc::default()));
        let polled_names = async || {
            let stored = metadata.get(&Key::<Control>::new(HOME)).await.unwrap().unwrap();
            stored.value.goals.name_count()
        };
        order(&writer, 0..4000, Goal::Switch).await;
        order(&writer, 0..1, Goal::Convert).await;
        writer.set_paused(true).await.unwrap();
        assert_eq!(polled_names().await, 0);
        assert_eq!([goals(&prompt).await, goals(&slow).await], [[convert, switch, None]; 2]);

        order(&writer, 4000..4001, Goal::Switch).await;
        assert_eq!(goals(&prompt).await, [convert, switch, switch]);
        order(&writer, 3999..4000, Goal::Convert).await;
        assert_eq!(goals(&slow).await, [convert, convert, switch]);

        // A node that is one order behind, or none, does without the large record.
        let mut transaction = Transaction::new(HOME);
        transaction.delete(&Key::<ManyGoals>::new(HOME));
        assert!(metadata.commit(transaction).await.unwrap().is_committed());
        assert_eq!([goals(&prompt).await, goals(&slow).await], [[convert, convert, switch]; 2]);

        order(&writer, 0..0, Goal::Switch).await;
        assert_eq!(goals(&prompt).await, [switch; 3]);
    }
}
