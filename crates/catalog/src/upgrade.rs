//! What the catalog does once, when its store has reached level six.

use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, Partition, Record, Transaction};
use tessera_runtime::Timestamp;

use crate::{Catalog, Result};

/// When that was done. A backup from before lacks it, so it is done again after a restore.
#[derive(Serialize, Deserialize)]
struct Upgraded(Timestamp);

impl Record for Upgraded {
    const TABLE: &'static str = tessera_metadata::table!("catalog-upgraded", First);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Hides what earlier releases have squashed, and notes the time. Every node calls it, and all but the first only read.
    pub async fn finish_upgrade(&self) -> Result<()> {
        self.metadata.require_format(FormatLevel::SIX).await?;
        if self.recorded_upgrade().await?.is_some() {
            return Ok(());
        }
        self.mark_earlier_squashes().await?;
        let key = Key::new(Partition(0));
        let mut transaction = Transaction::new(key.partition());
        transaction.require(&key, None);
        transaction.put(&key, &Upgraded(Timestamp::now()));
        let _done_by_another_if_it_conflicts = self.metadata.commit(transaction).await?;
        Ok(())
    }

    /// The time since which every arrival of a commit and every move of a branch has been recorded.
    pub async fn upgraded_at(&self) -> Result<Timestamp> {
        Ok(self.recorded_upgrade().await?.unwrap_or_else(Timestamp::now))
    }

    async fn recorded_upgrade(&self) -> Result<Option<Timestamp>> {
        if let Some(at) = self.memory.upgraded_at.get() {
            return Ok(Some(*at));
        }
        let found = self.metadata.get(&Key::<Upgraded>::new(Partition(0))).await?;
        Ok(found.map(|it| *self.memory.upgraded_at.get_or_init(|| it.value.0)))
    }
}
