//! Gives the latest commit to the [witness](ProgressWitness), and compares the database with it.
//!
//! The tally (`commit_counter.rs`) lies beside the database, so an old image or a clone of the disk has both.
//! A checkpoint is a commit's number and the [run](super::runs) that made it, so it shows a database that is
//! behind, and also one that has made other commits.
//!
//! Invariant (reachable): the witness is read before the database is. So a checkpoint that the
//! database lacks was made by another copy of it, or has been lost.
//!
//! No commit waits for a checkpoint, so the latest commits may have none. Checkpoints make a wrong
//! database refuse to start, and stop two running copies soon after both have made any commit.
//! What keeps the objects safe until then is in [`clones`](super::clones).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use tokio::sync::watch;
use tokio::time::sleep;

use super::clones::Clones;
use super::commits;
use super::readers::Readers;
use super::runs::{self, Run};
use crate::witness::Checkpoint;
use crate::{Error, ProgressWitness, Result};

const NAME: &str = "sqlite";

/// The least time between two checkpoints.
const INTERVAL: Duration = Duration::from_millis(500);

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Gives one process's checkpoints to the witness, and compares the database with those that are there.
pub(super) struct Checkpoints {
    witness: Arc<dyn ProgressWitness>,
    readers: Readers,
    run: Run,
    /// The number of this process's latest commit.
    latest: watch::Receiver<i64>,
    pub(super) clones: Clones,
}

#[tessera_runtime::boxed]
impl Checkpoints {
    /// Fails unless the database includes all that the witness has seen. A process that is refused
    /// here has served nobody, so it posts no notice, and the right database goes on undisturbed.
    pub(super) async fn open(
        witness: Arc<dyn ProgressWitness>,
        readers: Readers,
        run: Run,
        latest: watch::Receiver<i64>,
    ) -> Result<Self> {
        let clones = Clones::new(witness.clone(), readers.clone());
        let this = Self { witness, readers, run, latest, clones };
        this.look(this.witnessed().await?).await.map(|()| this)
    }

    /// Fails if another copy of the database has been used with the same objects. Otherwise no copy
    /// that lacks the commits made so far can acknowledge an upload from now on.
    pub(super) async fn confirm(&self) -> Result<()> {
        let (witnessed, ()) = future::try_join(self.witnessed(), self.clones.exclude()).await?;
        // A collection comes here, and should leave none behind however long a checkpoint takes.
        self.clones.remove_obsolete_notices().await;
        self.look_or_stop(witnessed).await
    }

    /// Follows the number of this process's latest commit.
    pub(super) async fn keep_publishing(self: Arc<Self>) -> Infallible {
        let (mut latest, mut published) = (self.latest.clone(), 0);
        loop {
            let Ok(commit) = latest.wait_for(|commit| *commit > published).await.map(|it| *it)
            else {
                return std::future::pending().await;
            };
            match self.publish(commit).await {
                Ok(()) => published = commit,
                Err(error) => {
                    tracing::warn!(%error, "the count of commits was not witnessed");
                    sleep(RETRY_INTERVAL).await;
                }
            }
            sleep(INTERVAL).await;
            self.clones.remove_obsolete_notices().await;
        }
    }

    async fn publish(&self, commit: i64) -> Result<()> {
        // A damaged checkpoint is replaced, because it would stop collection for as long as it stayed.
        let witnessed = Checkpoint::latest(&self.witness.read(NAME).await?).unwrap_or_default();
        self.look_or_stop(witnessed).await?;
        let ours = Checkpoint { progress: commit.unsigned_abs(), token: self.run.0 };
        if ours.progress > witnessed.progress {
            self.witness.write(NAME, ours.encode()).await?;
        }
        Ok(())
    }

    async fn look_or_stop(&self, witnessed: Checkpoint) -> Result<()> {
        match self.look(witnessed).await {
            Err(Error::OldDisk { .. } | Error::Diverged) => Err(self.clones.stop_both().await),
            looked => looked,
        }
    }

    /// Fails unless the database includes this checkpoint, and every notice.
    async fn look(&self, witnessed: Checkpoint) -> Result<()> {
        let read = move |it: &_| Ok((commits(it)?, runs::includes(it, witnessed)?));
        let ((all, is_included), progress) =
            (self.readers.read(read).await?, witnessed.progress as i64);
        if all < progress {
            Err(Error::OldDisk { lost: progress - all })
        } else if (witnessed.token != 0 && !is_included) || self.clones.is_any_posted().await? {
            Err(Error::Diverged)
        } else {
            Ok(())
        }
    }

    async fn witnessed(&self) -> Result<Checkpoint> {
        Checkpoint::ever_witnessed(&*self.witness, NAME).await
    }
}
