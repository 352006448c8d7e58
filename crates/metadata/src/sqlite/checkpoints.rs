//! Gives the latest commit to the [witness](ProgressWitness), and compares the database with it
//! (`models/clones.pml`).
//!
//! The [tally](super::tally) lies beside the database, so an old image or a clone of the disk has
//! both. A checkpoint is a commit's number and the [run](super::runs) that made it, so it shows a
//! database that is behind, and also one that has made other commits.
//!
//! Invariant (reachable): the witness is read before the database is. So a checkpoint that the
//! database lacks was made by another copy of it, or has been lost.
//!
//! A process replaces only a checkpoint that its database includes. If it finds another while it
//! runs, two copies are in use, and each takes the other's objects for garbage. It then leaves a
//! mark with the witness, and neither copy deletes anything until one of them takes the cells over.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future;
use tokio::sync::watch;
use tokio::time::sleep;

use super::runs::Run;
use super::{commits, connect, sqlite_error};
use crate::witness::Checkpoint;
use crate::{Error, ProgressWitness, Result};

const NAME: &str = "sqlite";

/// The mark that two copies have been in use. Only its presence matters.
const DIVERGED: &str = "diverged";

/// The least time between two checkpoints. No commit waits for one.
const INTERVAL: Duration = Duration::from_millis(500);

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// One process's dealings with the witness.
pub(super) struct Checkpoints {
    witness: Arc<dyn ProgressWitness>,
    database: PathBuf,
    run: Run,
    /// The number of this process's latest commit.
    latest: watch::Receiver<i64>,
    has_diverged: AtomicBool,
}

impl Checkpoints {
    /// Fails unless the database includes the witness's checkpoint. A process that is refused here
    /// has served nobody, so it leaves no mark, and the right database goes on undisturbed.
    pub(super) async fn open(
        witness: Arc<dyn ProgressWitness>,
        database: PathBuf,
        run: Run,
        latest: watch::Receiver<i64>,
    ) -> Result<Self> {
        let this = Self { witness, database, run, latest, has_diverged: AtomicBool::new(false) };
        let (witnessed, ()) = future::try_join(this.witnessed(), this.look_for_mark()).await?;
        this.compare(witnessed).await.map(|()| this)
    }

    /// Fails if another copy of the database is known to have been used with the same objects.
    pub(super) async fn confirm(&self) -> Result<()> {
        if !self.has_diverged() {
            let (witnessed, ()) = future::try_join(self.witnessed(), self.look_for_mark()).await?;
            self.includes_or_mark(witnessed).await?;
        }
        if self.has_diverged() { Err(Error::Diverged) } else { Ok(()) }
    }

    /// Whether this process has learned of another copy. It sends no request.
    pub(super) fn has_diverged(&self) -> bool {
        self.has_diverged.load(Relaxed)
    }

    /// Follows the number of this process's latest commit.
    pub(super) async fn keep_publishing(self: Arc<Self>) -> Infallible {
        let (mut latest, mut published) = (self.latest.clone(), 0);
        loop {
            let Ok(commit) = latest.wait_for(|commit| *commit > published).await.map(|it| *it)
            else {
                return std::future::pending().await;
            };
            let mut outcome = self.publish(commit).await;
            sleep(INTERVAL).await;
            if outcome.is_ok() && *latest.borrow() == commit {
                // Another copy may have read the witness when we did, and overwritten our checkpoint.
                outcome = self.publish(commit).await;
            }
            match outcome {
                Ok(()) => published = commit,
                Err(error) => {
                    tracing::warn!(%error, "the count of commits was not witnessed");
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }

    async fn publish(&self, commit: i64) -> Result<()> {
        // A damaged checkpoint is replaced, because it would stop collection for as long as it stayed.
        let witnessed = Checkpoint::latest(&self.witness.read(NAME).await?).unwrap_or_default();
        let ours = Checkpoint { progress: commit.unsigned_abs(), token: self.run.0 };
        if self.includes_or_mark(witnessed).await? && ours.progress > witnessed.progress {
            self.witness.write(NAME, ours.encode()).await?;
        }
        Ok(())
    }

    async fn includes_or_mark(&self, witnessed: Checkpoint) -> Result<bool> {
        match self.compare(witnessed).await {
            Err(Error::OldDisk { .. } | Error::Diverged) => {
                self.note_divergence();
                let text = Bytes::from_static(b"two copies of the metadata have used this cell\n");
                self.witness.write(DIVERGED, text).await.map(|()| false)
            }
            compared => compared.map(|()| true),
        }
    }

    async fn compare(&self, witnessed: Checkpoint) -> Result<()> {
        let (progress, run) = (witnessed.progress as i64, Run(witnessed.token));
        if run == self.run && progress <= *self.latest.borrow() {
            return Ok(());
        }
        // A connection that outlived the engine would keep the log from being emptied.
        let database = self.database.clone();
        let read = move || {
            let connection = connect(&database)?;
            Ok((commits(&connection)?, run.last_commit(&connection)?))
        };
        let (all, of_run) = tessera_runtime::compute(read).await.map_err(sqlite_error)?;
        if all < progress {
            Err(Error::OldDisk { lost: progress - all })
        } else if witnessed.token != 0 && of_run < progress {
            Err(Error::Diverged)
        } else {
            Ok(())
        }
    }

    async fn witnessed(&self) -> Result<Checkpoint> {
        Checkpoint::witnessed(&*self.witness, NAME).await
    }

    async fn look_for_mark(&self) -> Result<()> {
        if !self.witness.read(DIVERGED).await?.is_empty() {
            self.note_divergence();
        }
        Ok(())
    }

    fn note_divergence(&self) {
        if !self.has_diverged.swap(true, Relaxed) {
            tracing::error!("{}", Error::Diverged);
        }
    }
}
