//! Transactions of one record, which most are. [`Metadata::commit`] says what an error means, and
//! how late a write may land.

use crate::{Key, Metadata, Outcome, Record, Result, Transaction, Version};

impl Metadata {
    /// Stores a record, on no condition.
    pub async fn put<R: Record>(&self, key: &Key<R>, record: &R) -> Result<()> {
        let mut transaction = Transaction::new(key.partition());
        transaction.put(key, record);
        self.commit(transaction).await.map(drop)
    }

    /// Stores a record if the one that is there has the version `seen`, or with `None` if none is.
    pub async fn put_if<R: Record>(
        &self,
        key: &Key<R>,
        seen: Option<Version>,
        record: &R,
    ) -> Result<Outcome> {
        let mut transaction = Transaction::new(key.partition());
        transaction.require(key, seen);
        transaction.put(key, record);
        self.commit(transaction).await
    }

    /// Removes a record, if there is one, on no condition.
    pub async fn delete<R: Record>(&self, key: &Key<R>) -> Result<()> {
        let mut transaction = Transaction::new(key.partition());
        transaction.delete(key);
        self.commit(transaction).await.map(drop)
    }

    /// Removes a record if it has the version `seen`.
    pub async fn delete_if<R: Record>(&self, key: &Key<R>, seen: Version) -> Result<Outcome> {
        let mut transaction = Transaction::new(key.partition());
        transaction.require(key, Some(seen));
        transaction.delete(key);
        self.commit(transaction).await
    }
}
