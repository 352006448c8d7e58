//! Commits a transaction, and settles an attempt whose outcome the engine does not know.
//!
//! Invariant (saved): `Committed` is reported only on the engine's word, or on seeing a record
//! that bears the version of one of our own attempts.
//!
//! Invariant (kept): `Conflict` is reported only if no attempt can have been applied. After an
//! unknown outcome, a conflict may be with our own earlier attempt, since overwritten.
//!
//! Invariant (saved): a write whose outcome is unknown is sent again only here, and with the same
//! conditions. If that does not settle it, the caller gets an error that no retry loop repeats,
//! unless every record that it writes is [repeatable](Record::REPEATABLE).

use std::time::Duration;

use bytes::Bytes;
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{ErrorKind, patiently};

use crate::engine::Verdict;
use crate::{
    Effect, Error, Key, MAX_OPERATIONS, Metadata, Meter, Partition, Record, Result, Transaction,
    Version,
};

/// How often a transaction is sent. An engine spends its own deadline on each attempt.
const MAX_ATTEMPTS: usize = 8;
/// How long to wait for an engine that cannot be reached, to learn the outcome of a write that the
/// caller may not repeat.
const SETTLING_PATIENCE: Duration = Duration::from_secs(60);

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

#[tessera_runtime::boxed]
impl Metadata {
    /// Applies all of a transaction or none of it.
    ///
    /// After an error it may have been applied. Whatever the result, an attempt that
    /// timed out may still be applied at any later time when its conditions hold. So a write
    /// that must not come back to life requires a version, or its undoing leaves a tombstone.
    /// On etcd, an attempt can no longer land once this process has had a later one answered by
    /// the same group. Before this call succeeds, it sees to that if the group takes any write.
    pub async fn commit(&self, transaction: Transaction) -> Result<Outcome> {
        transaction.check_limits()?;
        let partition = self.checked(transaction.partition());
        let version = Version::random();
        let change = transaction.attempt(version);
        self.calls.count("commit", change.writes.first().map_or(&[], |(key, _)| key));
        Meter::add_to_current(transaction.bytes());
        let effect = Effect::begin_in(&transaction.visible);
        let verdict = timed(Phase::Metadata, self.engine().commit(partition, change)).await;
        let is_refused = match &verdict {
            Ok(verdict) => matches!(verdict, Verdict::Conflict),
            Err(error) => error.kind() != ErrorKind::Full,
        };
        if is_refused {
            effect.withdraw();
        }
        match verdict? {
            Verdict::Committed => Ok(Outcome::Committed(version)),
            Verdict::Conflict => Ok(Outcome::Conflict),
            Verdict::Unknown => {
                match timed(Phase::Metadata, self.settle(&transaction, version)).await {
                    Ok(Some(version)) => Ok(Outcome::Committed(version)),
                    _ if transaction.is_repeatable() => Err(Error::Unsettled.repeatable()),
                    _ => Err(Error::Unsettled),
                }
            }
        }
    }

    /// After an attempt with an unknown outcome, looks for its effect and otherwise sends the same
    /// transaction again. Returns the version of the attempt that took effect, if one is known to.
    async fn settle(&self, transaction: &Transaction, first: Version) -> Result<Option<Version>> {
        let patience = if transaction.is_repeatable() { Duration::ZERO } else { SETTLING_PATIENCE };
        let may_pass = |error: &Error| error.kind() == ErrorKind::Retry;
        let (mut attempts, mut may_send) = (vec![first], true);
        loop {
            let look = || self.find_applied(transaction, &attempts);
            let applied = patiently(patience, may_pass, look).await?;
            if applied.is_some_and(|version| attempts.last() != Some(&version)) {
                self.overtake_attempts(transaction.partition()).await;
            }
            if applied.is_some() || !may_send || attempts.len() == MAX_ATTEMPTS {
                return Ok(applied);
            }
            let version = Version::random();
            let send =
                || self.engine().commit(transaction.partition(), transaction.attempt(version));
            match patiently(patience, may_pass, send).await {
                Ok(Verdict::Committed) => return Ok(Some(version)),
                Ok(Verdict::Unknown) => attempts.push(version),
                // An earlier attempt may have landed just before this one, so look once more.
                Ok(Verdict::Conflict) | Err(_) => may_send = false,
            }
        }
    }

    /// Commits nothing, so that the attempts which followed the one that landed can no longer do so.
    async fn overtake_attempts(&self, partition: Partition) {
        for _ in 0..MAX_ATTEMPTS {
            let nothing = Transaction::new(partition).attempt(Version::random());
            if !matches!(self.engine().commit(partition, nothing).await, Ok(Verdict::Unknown)) {
                return;
            }
        }
    }

    /// Deletes every record under `prefix`, unread and on no condition. Any of the deletes may land
    /// late, so this is only for keys that will never be wanted again.
    pub async fn delete_all<R: Record>(&self, prefix: Key<R>) -> Result<()> {
        let delete = |transaction: &mut Transaction, key: Bytes| {
            transaction.delete(&Key::<R>::from_bytes(transaction.partition(), key.to_vec()));
        };
        self.delete_range(&prefix, delete).await
    }

    pub(crate) async fn delete_range<R>(
        &self,
        prefix: &Key<R>,
        delete: fn(&mut Transaction, Bytes),
    ) -> Result<()> {
        let partition = self.checked(prefix.partition());
        loop {
            let page = self.engine().scan(partition, prefix.range(None), MAX_OPERATIONS).await?;
            let mut transaction = Transaction::new(partition);
            for (key, _) in &page {
                delete(&mut transaction, key.clone());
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
        let entries = self.engine().get_many(transaction.partition(), keys).await?;
        Ok(entries
            .into_iter()
            .flatten()
            .map(|entry| entry.version)
            .find(|version| attempts.contains(version)))
    }
}
