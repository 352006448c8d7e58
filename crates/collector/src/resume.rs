//! Saves a long collection's progress, so that another process can resume it (`models/gc.pml`).
//!
//! Invariant (reachable): a saved run holds its note and its marks as they were at one moment, and
//! is resumed whole or not at all. So a resumed run is a collector that slept, and then repeats its
//! last few steps. In particular it notes nothing anew once its mark has begun.
//!
//! The progress is an object in the run's folder, and a record points to it. Failing to save or to
//! load it only costs work.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::checksum;
use tessera_metadata::{Key, Partition, Record, Version, Versioned};
use tessera_objects::{Cell, ObjectKey};
use tessera_runtime::Timestamp;
use tessera_store::{Garbage, RepositoryId};

use crate::marks::{Marks, Spill};
use crate::protocol::Noted;
use crate::run::{Run, RunId};
use crate::shared_mark::LEFTOVER_AGE;
use crate::steps::patiently;
use crate::{Result, Start};

/// Of [`Progress`] and all that it contains. Change it whenever their fields change.
pub(crate) const PROGRESS_FORMAT: u32 = 1;

/// A scheduled run resumes one that has saved nothing for this long.
const STALLED_AFTER: Duration = Duration::from_secs(3600);

/// The parts of a collection that are done in every partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Step {
    ClearRepositories,
    EndUploads,
    CondemnBeforeNote,
    Note,
    Sweep,
    Condemn,
    CancelIntents,
    EmptyTrash,
    TrimHints,
    DropExpired,
    TrashStrays,
    PassHintsOn,
    CheckSuspects,
}

impl Step {
    /// What `tessera gc status` calls it.
    pub(crate) fn phase(self) -> &'static str {
        match self {
            Self::ClearRepositories => "clearing deleted repositories",
            Self::EndUploads => "ending idle uploads",
            Self::CondemnBeforeNote | Self::Condemn => "condemning",
            Self::Note => "finding condemned packs",
            Self::Sweep => "sweeping",
            Self::CancelIntents => "cancelling abandoned writes",
            Self::EmptyTrash => "emptying the trash",
            Self::TrimHints => "dropping hints",
            Self::DropExpired => "dropping expired records",
            Self::TrashStrays => "finding stray objects",
            Self::PassHintsOn => "rewriting hints",
            Self::CheckSuspects => "checking damaged packs",
        }
    }
}

/// Which of a run's two marks. Only a run with no grace makes the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum WhichMark {
    BeforeNote,
    AfterNote,
}

/// How far one mark has come.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MarkProgress {
    /// Is in the keys of this mark's offers to helpers, and of no other's.
    pub(crate) id: [u8; 16],
    /// The stretches that `marks` does not cover.
    pub(crate) left: Vec<Range<u16>>,
    pub(crate) marks: Arc<Marks>,
}

/// All that a run must remember in order to go on.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub(crate) finished: BTreeSet<(Step, Partition)>,
    pub(crate) noted: Noted,
    pub(crate) marks: BTreeMap<WhichMark, MarkProgress>,
    /// How many of each cell's objects the search for strays has passed, or the greatest number if all.
    pub(crate) listed: BTreeMap<Cell, usize>,
    /// The repositories whose files were removed from hints.
    pub(crate) lost_hints: BTreeSet<RepositoryId>,
    /// Some of the packs whose records say that they are damaged.
    pub(crate) suspects: BTreeSet<Hash>,
}

impl Progress {
    /// Takes in what a helper has done.
    pub(crate) fn add(&mut self, helped: Self) {
        // A partition that this run has noted itself keeps that note.
        let is_new = |partition| !self.finished.contains(&(Step::Note, partition));
        self.noted.add(helped.noted, is_new);
        self.finished.extend(helped.finished);
        self.lost_hints.extend(helped.lost_hints);
        self.suspects.extend(helped.suspects);
    }

    pub(crate) fn partitions_done(&self, step: Step) -> usize {
        self.finished.range((step, Partition(0))..=(step, Partition(u16::MAX))).count()
    }

    /// The result of a mark, if that has ended.
    pub(crate) fn finished_mark(&self, which: WhichMark) -> Option<Arc<Marks>> {
        self.marks.get(&which).filter(|mark| mark.left.is_empty()).map(|mark| mark.marks.clone())
    }
}

/// Points to the saved progress of the latest run.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SavedRun {
    format: u32,
    run: RunId,
    /// Progress from before a restore or a takeover is of no use after it.
    epoch: u64,
    grace: Duration,
    saved_at: Timestamp,
    object: ObjectKey,
    checksum: u32,
    /// The run's counts so far, as JSON.
    report: String,
}

impl Record for SavedRun {
    const TABLE: &'static str = tessera_metadata::table!("saved-collection", First);
    const REPEATABLE: bool = true;
}

/// Whether a run saves its progress, and where it last did.
pub(crate) enum Saving {
    /// It is a dry run or a helper, or another run has replaced its record.
    Off,
    NotYet,
    At(Version, ObjectKey),
}

fn key() -> Key<SavedRun> {
    Key::new(Partition(0))
}

#[tessera_runtime::boxed]
impl Run<'_> {
    /// Takes up the saved run if the options ask for that and it fits them, and otherwise discards it.
    pub(crate) async fn resume_or_discard(&mut self) -> Result<()> {
        let read = || async { Ok(self.metadata().get(&key()).await?) };
        let saving = match patiently(self.settings, read).await? {
            None => Saving::NotYet,
            Some(Versioned { value: saved, version }) => match self.load(&saved).await {
                Some(progress) => {
                    *self.report.get_mut() =
                        serde_json::from_str(&saved.report).unwrap_or_default();
                    self.report.get_mut().resumed = true;
                    (self.id, *self.progress.get_mut()) = (saved.run, progress);
                    Saving::At(version, saved.object)
                }
                None => {
                    self.discard(version, saved.object).await.ok();
                    Saving::NotYet
                }
            },
        };
        *self.saving.get_mut() = saving;
        Ok(())
    }

    async fn load(&self, saved: &SavedRun) -> Option<Progress> {
        let is_wanted = match self.options.start {
            Start::Afresh => false,
            Start::Resume => true,
            Start::ResumeIfStalled => saved.saved_at.age() >= STALLED_AFTER,
        };
        let fits = (saved.format, saved.epoch, saved.grace)
            == (PROGRESS_FORMAT, self.store.objects().owner().epoch, self.options.grace);
        if !is_wanted || !fits || saved.run.began.age() >= LEFTOVER_AGE {
            return None;
        }
        let bytes = self.store.objects().get_whole(&saved.object).await.ok()?;
        (checksum(&bytes) == saved.checksum).then(|| postcard::from_bytes(&bytes).ok())?
    }

    /// Saves the progress if enough has been read since the last time. `update` first adds what
    /// is too large to be kept up to date there.
    pub(crate) async fn save_if_due(&self, update: impl FnOnce(&mut Progress)) {
        let Ok(mut saving) = self.saving.try_lock() else { return };
        // A resumed run would not know that work had been skipped in a cell.
        let may_save = !matches!(*saving, Saving::Off) && self.failed_cells.lock().is_empty();
        if may_save && self.effort.take_due() {
            update(&mut self.progress.lock());
            if let Err(error) = Box::pin(self.save(&mut saving)).await {
                tracing::warn!(%error, "a collection goes on without having saved its progress");
            }
        }
    }

    async fn save(&self, saving: &mut Saving) -> Result<()> {
        let bytes = postcard::to_stdvec(&*self.progress.lock()).expect("it can be serialised");
        let report = serde_json::to_string(&*self.report.lock()).expect("it can be serialised");
        // The process that resumes cannot vouch for what this one has read.
        self.metadata().confirm_current().await?;

        let objects = self.store.objects();
        let saved = SavedRun {
            format: PROGRESS_FORMAT,
            run: self.id,
            epoch: objects.owner().epoch,
            grace: self.options.grace,
            saved_at: Timestamp::now(),
            checksum: checksum(&bytes),
            object: objects.put_anywhere(&Spill::folder(self.id), bytes.into()).await?,
            report,
        };
        let (seen, earlier) = match saving {
            Saving::At(version, object) => (Some(*version), Some(object.clone())),
            Saving::Off | Saving::NotYet => (None, None),
        };
        let written = self.metadata().put_if(&key(), seen, &saved).await?.version();
        *saving = written.map_or(Saving::Off, |version| Saving::At(version, saved.object));
        self.store.delete(earlier.into_iter().map(Garbage::Temporary).collect()).await?;
        Ok(())
    }

    pub(crate) async fn has_saved(&self) -> bool {
        matches!(*self.saving.lock().await, Saving::At(..))
    }

    pub(crate) async fn discard_own_progress(&self) -> Result<()> {
        match std::mem::replace(&mut *self.saving.lock().await, Saving::Off) {
            Saving::At(version, object) => self.discard(version, object).await,
            Saving::Off | Saving::NotYet => Ok(()),
        }
    }

    /// The run that saved this may still be going. It needs neither the record nor the object.
    async fn discard(&self, version: Version, object: ObjectKey) -> Result<()> {
        self.metadata().delete_if(&key(), version).await.map(drop)?;
        Ok(self.store.delete(vec![Garbage::Temporary(object)]).await.map(drop)?)
    }
}
