//! Tries a takeover on drafts of the metadata and the buckets, whose writes stay in memory.
//!
//! The files can be judged for good only after the cells are claimed, and a claim shuts their owner
//! out. With a rehearsal first, a takeover that is refused has changed nothing. No promise rests on it.

mod bucket;
mod engine;

use std::sync::Arc;

use tessera_metadata::{Candidate, Metadata};
use tessera_objects::{Bucket, Objects};
use tokio::sync::watch::Sender;

pub(crate) use self::bucket::DraftBucket;
use self::engine::DraftEngine;
use crate::{Error, Takeover};

/// A rehearsal that has written this much is broken off.
const MOST_BYTES: usize = 2 << 30;

/// How a rehearsal ended, unless it found a reason to refuse.
#[derive(Debug, PartialEq, Eq)]
pub enum Rehearsal {
    /// It found none.
    Passed,
    /// An unfinished attempt of this store holds the cells already, so there is no owner to spare.
    Needless,
    /// Its changes did not fit in memory.
    TooLarge,
}

impl Takeover {
    /// Makes the checks of [`Self::run`], and lets `settle` do on drafts what would follow it.
    pub async fn rehearse<E: From<Error>>(
        &self,
        candidate: &Candidate,
        settle: impl AsyncFnOnce(Metadata, Objects) -> Result<(), E>,
    ) -> Result<Rehearsal, E> {
        let survey = self.survey(candidate.identity().store).await?;
        let highest = survey.found.iter().filter_map(|claims| claims.epoch).max();
        if candidate.was_interrupted() && highest == Some(candidate.identity().epoch) {
            return Ok(Rehearsal::Needless);
        }
        let (mut buckets, mut copy_from) = (self.buckets.clone(), self.copy_from.clone());
        // The source stands for its copy.
        if let Some(source) = survey.source {
            (buckets[0], copy_from) = (source.bucket, None);
        }
        let written = Sender::new(0);
        let draft = |bucket| Arc::new(DraftBucket::new(bucket, written.clone())) as Arc<dyn Bucket>;
        let buckets = buckets.into_iter().map(draft).collect();
        let takeover = Self { buckets, copy_from, ..self.clone() };
        let rehearse = async {
            let draft = |engine| Arc::new(DraftEngine::new(engine, written.clone())) as _;
            let candidate = candidate.through(draft).await.map_err(Error::from)?;
            let metadata = candidate.metadata.clone();
            let (_never_finished, objects) = takeover.claim(candidate, Default::default()).await?;
            settle(metadata, objects).await
        };
        let mut so_far = written.subscribe();
        tokio::select! {
            outcome = rehearse => outcome.map(|()| Rehearsal::Passed),
            _ = so_far.wait_for(|bytes| *bytes > MOST_BYTES) => Ok(Rehearsal::TooLarge),
        }
    }
}
