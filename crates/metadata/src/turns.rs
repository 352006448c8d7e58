//! Writes that take effect in the order in which they were asked for, such as an operator's settings.
//!
//! No condition on a record itself can do that. An attempt to create it may outlive its process, and
//! land after the operator has removed the record through another node, when it is absent again.
//!
//! Invariant (kept): once one of these writes has been made, no attempt that was sent before it began
//! can land. Each requires the version of one more record in its partition, and rewrites that record.

use serde::{Deserialize, Serialize};

use crate::{Key, Metadata, Record, Result, Transaction};

#[derive(Serialize, Deserialize)]
struct LastTurn;

impl Record for LastTurn {
    const TABLE: &'static str = crate::table!("last-turn", Anywhere);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Metadata {
    /// Makes `transaction` one of these writes. In one partition they go one at a time, and the
    /// others conflict, so this is only for rare ones.
    pub async fn take_turn(&self, transaction: &mut Transaction) -> Result<()> {
        let turn = Key::<LastTurn>::new(transaction.partition());
        transaction.require(&turn, self.get(&turn).await?.map(|seen| seen.version));
        transaction.put(&turn, &LastTurn);
        Ok(())
    }

    /// Stores a record or, given none, removes it, [in turn](Self::take_turn).
    pub async fn set_in_turn<R: Record>(&self, key: &Key<R>, record: Option<&R>) -> Result<()> {
        loop {
            let mut transaction = Transaction::new(key.partition());
            self.take_turn(&mut transaction).await?;
            match record {
                Some(record) => transaction.put(key, record),
                None => transaction.delete(key),
            }
            if self.commit(transaction).await?.is_committed() {
                return Ok(());
            }
        }
    }
}
