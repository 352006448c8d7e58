//! Commits a transaction, and settles an attempt whose outcome the engine does not know.
//!
//! Invariant (saved): `Committed` is reported only on the engine's word, or on seeing a record
//! that bears the version of one of our own attempts.
//!
//! Invariant (kept): `Conflict` is reported only if no attempt can have been applied. After an
//! unknown outcome, a conflict may be with our own earlier attempt, since overwritten.

use crate::engine::Verdict;
use crate::{Error, Key, MAX_OPERATIONS, Metadata, Record, Result, Transaction, Version};

/// How often a transaction is sent. An engine spends its own deadline on each attempt.
const MAX_ATTEMPTS: usize = 8;

/// What became of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use = "a conflict wrote nothing"]
pub enum Outcome {
    /// It is durable, and the records that it put were given this version.
    Committed(Version),
    /// A condition failed, and nothing was written.
    Conflict,
}

impl Outcome {
    /// Whether the transaction took effect.
    pub fn is_committed(self) -> bool {
        matches!(self, Self::Committed(_))
    }

    /// The version of the records that it put, or `None` after a conflict.
    pub fn version(self) -> Option<Version> {
        match self {
            Self::Committed(version) => Some(version),
            Self::Conflict => None,
        }
    }
}

impl Metadata {
    /// Applies all of a transaction or none of it.
    ///
    /// After an error it may have been applied. Whatever the result, an attempt
    /// that timed out may still be applied at any later time when its conditions hold. So a write
    /// that must not come back to life requires a version, or its undoing leaves a tombstone.
    pub async fn commit(&self, transaction: Transaction) -> Result<Outcome> {
        transaction.check_limits()?;
        let partition = self.checked(transaction.partition());
        let mut in_doubt = Vec::new();
        for _ in 0..MAX_ATTEMPTS {
            let version = Version::random();
            let verdict = self.engine().commit(partition, transaction.attempt(version)).await;
            match verdict {
                Ok(Verdict::Committed) => return Ok(Outcome::Committed(version)),
                Ok(Verdict::Unknown) => in_doubt.push(version),
                Ok(Verdict::Conflict) if in_doubt.is_empty() => return Ok(Outcome::Conflict),
                Err(error) if in_doubt.is_empty() => return Err(error),
                Ok(Verdict::Conflict) | Err(_) => {}
            }
            if let Some(version) = self.find_applied(&transaction, &in_doubt).await? {
                return Ok(Outcome::Committed(version));
            }
            if !matches!(verdict, Ok(Verdict::Unknown)) {
                break;
            }
        }
        Err(Error::Unsettled)
    }

    /// Deletes every record under `prefix`, unread and on no condition. Any of the deletes may land
    /// late, so this is only for keys that will never be wanted again.
    pub async fn delete_all<R: Record>(&self, prefix: Key<R>) -> Result<()> {
        let partition = self.checked(prefix.partition());
        loop {
            let page = self.engine().scan(partition, prefix.range(None), MAX_OPERATIONS).await?;
            let mut transaction = Transaction::new(partition);
            for (key, _) in &page {
                transaction.delete(&Key::<R>::from_bytes(partition, key.to_vec()));
            }
            if !page.is_empty() {
                self.commit(transaction).await.map(drop)?;
            }
            if page.len() < MAX_OPERATIONS {
                return Ok(());
            }
        }
    }

    async fn find_applied(
        &self,
        transaction: &Transaction,
        attempts: &[Version],
    ) -> Result<Option<Version>> {
        let keys = transaction.keys_put();
        if keys.is_empty() {
            return Ok(None);
        }
        let entries = self.engine().get_many(transaction.partition(), keys).await;
        let entries = entries.map_err(|_| Error::Unsettled)?.into_iter().flatten();
        Ok(entries.map(|entry| entry.version).find(|version| attempts.contains(version)))
    }
}
