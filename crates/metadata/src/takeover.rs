//! The metadata's side of a takeover: closing the store to nodes, giving it a new epoch, and
//! opening it again with collection on hold.
//!
//! Invariant (reachable): a store whose records may be older than its cells is opened only at a new
//! epoch, and [held](Metadata::hold). The types carry the order: only [`TakingOver`] can open it.

use std::sync::Arc;

use futures::future;
use tessera_runtime::Timestamp;

use crate::engine::Engine;
use crate::identity::{Origin, Phase, Stamp};
use crate::{Error, Identity, Key, Metadata, Partition, Result, Transaction, Versioned};

/// A store that has all its records, and is about to take the cells over.
#[must_use]
pub struct Candidate {
    /// The store.
    pub metadata: Metadata,
    pub(crate) origin: Versioned<Origin>,
}

/// A store at a new epoch, which no node will open before [`Self::finish`].
#[must_use]
pub struct TakingOver {
    /// The epoch of the attempt before this one, if that never opened the store. Whoever finds that
    /// the cells have changed hands since must clear it.
    pub interrupted_epoch: Option<u64>,
    metadata: Metadata,
    origin: Versioned<Origin>,
}

#[tessera_runtime::boxed]
impl Candidate {
    /// The store that `engine` already holds. Nothing in it is changed yet.
    pub async fn existing(engine: Arc<dyn Engine>) -> Result<Self> {
        let refuse = |cause: &str| Err(Error::Misconfigured { cause: cause.into() });
        let Some(origin) = Metadata::new(engine.clone(), 1).get(&Origin::key()).await? else {
            return refuse("it is empty");
        };
        let metadata = Metadata::new(engine, origin.value.identity.partitions);
        match origin.value.phase {
            Phase::Creating => return refuse("it is empty"),
            Phase::Restoring(_) => return refuse("a restore into it has not finished"),
            Phase::Open | Phase::Held(_) | Phase::TakingOver(_) => {}
        }
        metadata.check_stamps(Some(origin.value)).await?;
        Ok(Self { metadata: metadata.with_unmoved_names().await?, origin })
    }

    /// Its identity before the takeover.
    pub fn identity(&self) -> Identity {
        self.origin.value.identity
    }

    /// Whether an earlier attempt has given it its epoch, and never opened it.
    pub fn was_interrupted(&self) -> bool {
        matches!(self.origin.value.phase, Phase::TakingOver(_))
    }

    /// The same candidate, reached through the engine that `wrap` makes of its own.
    pub async fn through(
        &self,
        wrap: impl FnOnce(Arc<dyn Engine>) -> Arc<dyn Engine>,
    ) -> Result<Self> {
        let engine = wrap(self.metadata.clone().into_engine());
        let metadata = Metadata::new(engine, self.identity().partitions);
        Ok(Self { metadata: metadata.with_unmoved_names().await?, origin: self.origin.clone() })
    }

    /// Closes the store to nodes that start from now on, and stamps it with `epoch`. Since no node
    /// survives a takeover, it also raises the format level, as the records of a backup may need.
    pub async fn enter_epoch(self, epoch: u64) -> Result<TakingOver> {
        assert!(epoch > self.identity().epoch, "epochs only rise");
        self.metadata.raise_format_level().await?;
        let date = match self.origin.value.phase {
            Phase::Restoring(date) | Phase::TakingOver(date) | Phase::Held(date) => date,
            Phase::Creating | Phase::Open => Timestamp::now(),
        };
        let was_interrupted = self.was_interrupted();
        let interrupted_epoch = was_interrupted.then_some(self.identity().epoch);
        if was_interrupted {
            // Finishing that attempt's stamps leaves just one earlier stamp to remember.
            raise_stamps(&self.metadata, self.identity()).await?;
        }
        let earlier_stamp = Some(match self.origin.value.phase {
            Phase::Restoring(_) => self.origin.value.stamp_of_restore(),
            _ => self.identity().into(),
        });
        let identity = Identity { epoch, ..self.identity() };
        let (metadata, value) =
            (self.metadata, Origin { identity, phase: Phase::TakingOver(date), earlier_stamp });
        let outcome = metadata.put_if(&Origin::key(), Some(self.origin.version), &value).await?;
        let version = outcome.version().ok_or_else(overtaken)?;
        raise_stamps(&metadata, identity).await?;
        Ok(TakingOver { interrupted_epoch, metadata, origin: Versioned { value, version } })
    }
}

#[tessera_runtime::boxed]
impl TakingOver {
    /// Opens the store to nodes, with collection on hold.
    pub async fn finish(self) -> Result<()> {
        self.finish_with(Transaction::new(Partition(0))).await
    }

    /// The same, in one transaction with `opening`, which is for the first partition.
    pub async fn finish_with(self, mut opening: Transaction) -> Result<()> {
        let Versioned { value, version } = self.origin;
        let Phase::TakingOver(date) = value.phase else { unreachable!("set by enter_epoch") };
        let held = Origin { phase: Phase::Held(date), earlier_stamp: None, ..value };
        opening.require(&Origin::key(), Some(version));
        opening.put(&Origin::key(), &held);
        self.metadata.commit(opening).await?.version().map(drop).ok_or_else(overtaken)
    }
}

#[tessera_runtime::boxed]
impl Metadata {
    /// During a takeover, the date up to which the records are assumed to have every write.
    pub async fn date_of_records(&self) -> Result<Option<Timestamp>> {
        Ok(match self.get(&Origin::key()).await?.map(|origin| origin.value.phase) {
            Some(Phase::TakingOver(date)) => Some(date),
            _ => None,
        })
    }
}

async fn raise_stamps(metadata: &Metadata, identity: Identity) -> Result<()> {
    let stamps = metadata.partitions().map(|each| raise_stamp(metadata, each, identity));
    future::try_join_all(stamps).await.map(drop)
}

async fn raise_stamp(metadata: &Metadata, partition: Partition, identity: Identity) -> Result<()> {
    let key = Key::<Stamp>::new(partition);
    loop {
        let seen =
            metadata.get(&key).await?.filter(|seen| seen.value.identity.store == identity.store);
        let seen = seen.ok_or(Error::ForeignPartition { partition: partition.0 })?;
        if seen.value.identity.epoch > identity.epoch {
            return Err(overtaken());
        }
        if metadata.put_if(&key, Some(seen.version), &identity.into()).await?.is_committed() {
            return Ok(());
        }
    }
}

fn overtaken() -> Error {
    Error::Misconfigured { cause: "another command is changing its epoch or its hold".into() }
}
