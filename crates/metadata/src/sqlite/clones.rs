//! Keeps two clones of one database from deleting each other's objects (`models/clones.pml`).
//!
//! A copy that is about to acknowledge an upload, or to delete an object, first posts a notice of
//! its latest commit with the [witness](ProgressWitness), and then reads all the notices. It goes on
//! only if its database includes every one of them.
//!
//! Invariant (reachable): of two copies that have each made a commit which the other lacks, at most
//! one gets through these steps, because the one that reads last finds the other's notice. A notice
//! is removed only after that of a later commit of the same database stands, and a copy that lacks
//! the earlier commit lacks the later one too.
//!
//! A copy that finds a notice which it does not include answers nothing more. Its own notice stops
//! the other copy in turn, until an operator has one of them take the cells over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future;
use parking_lot::Mutex;

use super::readers::Readers;
use super::runs;
use crate::witness::Checkpoint;
use crate::{Error, ProgressWitness, Result};

/// What one process knows of other copies of its database.
pub(super) struct Clones {
    witness: Arc<dyn ProgressWitness>,
    readers: Readers,
    /// The latest commit whose notice was posted, with no other copy's notice found afterwards.
    /// It is locked during those two steps, so that the callers who wait share the next notice.
    excluded_until: tokio::sync::Mutex<u64>,
    /// Notices that a later one has made needless.
    obsolete: Mutex<BTreeSet<String>>,
    has_diverged: AtomicBool,
}

#[tessera_runtime::boxed]
impl Clones {
    pub(super) fn new(witness: Arc<dyn ProgressWitness>, readers: Readers) -> Self {
        let (excluded_until, obsolete, has_diverged) = Default::default();
        Self { witness, readers, excluded_until, obsolete, has_diverged }
    }

    /// Fails if this process has learned of another copy. It sends no request.
    pub(super) fn check(&self) -> Result<()> {
        if self.has_diverged.load(Relaxed) { Err(Error::Diverged) } else { Ok(()) }
    }

    /// Posts a notice of every commit made so far, and then fails if there is another copy's.
    pub(super) async fn exclude(&self) -> Result<()> {
        self.check()?;
        if !self.witness.is_shared() {
            return Ok(());
        }
        let needed = self.readers.read(runs::latest).await?;
        let mut excluded_until = self.excluded_until.lock().await;
        if *excluded_until >= needed.progress {
            return Ok(());
        }
        let ours = self.readers.read(runs::latest).await?;
        let (name, found) = (ours.notice(), self.witness.post_notice(&ours.notice()).await?);
        if self.any_is_foreign(&found).await? {
            return Err(self.diverge());
        }
        if found.iter().any(|other| *other >= name) {
            *excluded_until = ours.progress;
            self.obsolete.lock().extend(found.into_iter().filter(|other| *other < name));
        }
        Ok(())
    }

    /// Whether another copy has posted a notice. It posts none.
    pub(super) async fn is_any_posted(&self) -> Result<bool> {
        self.any_is_foreign(&self.witness.notices().await?).await
    }

    /// Stops this copy, and posts a notice that stops the other. Returns the error to report.
    pub(super) async fn stop_both(&self) -> Error {
        let error = self.diverge();
        if let Ok(ours) = self.readers.read(runs::latest).await {
            self.witness.post_notice(&ours.notice()).await.ok();
        }
        error
    }

    /// A notice that is not removed now is found again by a later listing.
    pub(super) async fn remove_obsolete_notices(&self) {
        let obsolete = std::mem::take(&mut *self.obsolete.lock());
        future::join_all(obsolete.iter().map(|name| self.witness.remove_notice(name))).await;
    }

    async fn any_is_foreign(&self, names: &[String]) -> Result<bool> {
        let notices: Vec<_> = names.iter().filter_map(|name| Checkpoint::of_notice(name)).collect();
        let any = move |connection: &_| {
            let is_foreign = |notice| runs::includes(connection, notice).map(|it| !it);
            notices.into_iter().try_fold(false, |any, notice| Ok(any || is_foreign(notice)?))
        };
        self.readers.read(any).await
    }

    fn diverge(&self) -> Error {
        if !self.has_diverged.swap(true, Relaxed) {
            tracing::error!("{}", Error::Diverged);
        }
        Error::Diverged
    }
}
