//! Stores the blocks of one file's reading, at the pace that its cause allows.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{StreamExt, stream};
use tessera_catalog::RepositoryName;
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Body, LegacyHub, Object};
use tessera_metadata::Metadata;
use tessera_migration::Orders;
use tessera_reading::{File, Importer, Origin, Pace, Readings, Reserved, first_part};
use tessera_runtime::{Budget, Holder, fault};
use tessera_store::{self as store, FileId, Resumable, Store};
use tokio::time::sleep;

use super::OtherNodes;
use crate::report::metrics::Metrics;
use crate::work::Urgency;
use crate::work::demand::DemandNotes;
use crate::work::pace::Pacer;
use crate::work::queue::Queue;

const PAUSED_POLL: Duration = Duration::from_millis(100);

/// How many files one node stores at once because they are pulled. One account gets half of that.
pub(crate) const PULL_IMPORTS: u64 = 64;

/// Reads large files from the legacy hub, for jobs, pulls and pushes alike.
pub(crate) struct FileCopier {
    pub(crate) metadata: Metadata,
    pub(crate) store: Store,
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) stores_pulls_early: bool,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) orders: Arc<Orders>,
    pub(crate) readings: Readings,
    pub(crate) pull_imports: Budget,
    pub(crate) other_nodes: OnceLock<Box<dyn OtherNodes>>,
    pub(crate) queue: Arc<Queue>,
    pub(crate) pacer: Arc<Pacer>,
    pub(crate) demand: Arc<DemandNotes>,
}

/// Why a file is copied.
#[derive(Clone, Copy)]
pub(crate) enum Cause<'a> {
    /// It keeps to the rate, and waits during a pause.
    Job(&'a (dyn Fn() -> Urgency + Sync)),
    /// The same for what no pull reads, but it ends if the operator's orders no longer cover it.
    Pull,
    /// A push waits for it, or a read that has met damage, so nothing holds it back.
    Push,
}

pub(crate) struct FileCopy<'a> {
    pub(crate) copier: &'a Arc<FileCopier>,
    pub(crate) name: &'a RepositoryName,
    pub(crate) id: FileId,
    pub(crate) cause: Cause<'a>,
}

#[tessera_runtime::boxed]
impl FileCopy<'_> {
    /// Reads and stores the rest of the file. Pulls can share that reading if it is `reserved`.
    pub(crate) async fn run(
        &self,
        (resumable, size): (Resumable, u64),
        like: Vec<Sha256>,
        reserved: Option<Reserved>,
    ) -> Result<(), store::Error> {
        let (readings, from) = (&self.copier.readings, resumable.prefix());
        let mut file = self.file(resumable.size().unwrap_or(size));
        self.copier.metrics.resumed_bytes.inc_by(from.bytes());
        let (opened, reserved) = match reserved {
            Some(reserved) if from.bytes() == 0 => match size > 0 && readings.is_reading(&file) {
                true => (None, reserved),
                false => {
                    let (size, opened) = self.open(size).await;
                    file = self.file(size);
                    (Some(opened), reserved)
                }
            },
            _still_reserved => {
                let blocks = readings.import_alone(&file, from, self);
                return Box::pin(resumable.write(file.size, like, blocks)).await.map(drop);
            }
        };
        if file.size == 0 {
            let nothing = stream::empty::<legacy::Result<_>>();
            return Box::pin(resumable.write(0, like, nothing)).await.map(drop);
        }
        self.follow(reserved.attach(&file, opened), resumable, like).await
    }

    /// Stores the blocks of a reading that has begun.
    pub(crate) async fn follow(
        &self,
        importer: Importer,
        resumable: Resumable,
        like: Vec<Sha256>,
    ) -> Result<(), store::Error> {
        let blocks = importer.blocks(resumable.prefix(), self);
        Box::pin(resumable.write(importer.size(), like, blocks)).await?;
        importer.note_stored();
        Ok(())
    }

    fn file(&self, size: u64) -> File {
        let (copier, name, id) = (self.copier.clone(), self.name.clone(), self.id);
        let holder = Holder::account(name.owner());
        let origin = Arc::new(LegacyFile { copier, name, id, size });
        File { id, size, holder, failed_hash: false, origin }
    }

    /// The true size of the file, and its first part. A pointer that someone wrote by hand may have
    /// the right hash and a wrong size, and it is the hash that decides whether the bytes are good.
    async fn open(&self, size: u64) -> (u64, Body) {
        let (hub, name, sha256) = (&self.copier.legacy, self.name, self.id.sha256);
        let begin = |size| hub.download(name, Object { sha256, size }, first_part(size));
        let mut download = begin(size).fuse();
        let first = download.next().await;
        let actual = match &first {
            Some(Err(legacy::Error::WrongSize { actual, .. })) => Some(*actual),
            // No reply has stated a size: the hub refused the one that we gave, or we gave zero.
            None | Some(Err(legacy::Error::Refused(_))) => {
                hub.sizes(name, &[sha256]).await.ok().and_then(|sizes| sizes[0])
            }
            Some(_) => None,
        };
        match actual.filter(|actual| *actual != size) {
            Some(actual) => (actual, begin(actual)),
            None => (size, stream::iter(first).chain(download).boxed()),
        }
    }
}

#[tessera_runtime::boxed]
impl Pace for FileCopy<'_> {
    async fn may_lead(&self) -> bool {
        !matches!(self.cause, Cause::Pull)
            || self.copier.orders.recent().await.is_ok_and(|it| it.is_working())
    }

    async fn pay(&self, bytes: u64) {
        match self.cause {
            Cause::Job(haste) => self.copier.pacer.pace(bytes, haste()).await,
            Cause::Pull => self.copier.pacer.pace(bytes, Urgency::Ordinary).await,
            Cause::Push => {}
        }
    }

    async fn take(&self, bytes: u64, was_pulled: bool) -> legacy::Result<()> {
        let copier = self.copier;
        match self.cause {
            Cause::Job(_) => {
                while was_pulled && copier.orders.recent().await.is_ok_and(|it| it.paused) {
                    sleep(PAUSED_POLL).await;
                }
                fault::gate("worker-mid-copy").await;
            }
            // A hiccup of the metadata store is no order to stop.
            Cause::Pull if !stores_pulls(copier, self.name).await.unwrap_or(true) => {
                return Err(legacy::Error::NotSent { reason: "it is not to be copied now".into() });
            }
            Cause::Pull => fault::gate("pull-mid-copy").await,
            Cause::Push => return Ok(()),
        }
        copier.metrics.copied_bytes.inc_by(bytes);
        if was_pulled {
            copier.pacer.owe(bytes).await;
        }
        Ok(())
    }
}

/// Whether the operator's orders let a pull of this repository's files store them.
pub(crate) async fn stores_pulls(
    copier: &FileCopier,
    name: &RepositoryName,
) -> crate::Result<bool> {
    let control = copier.orders.recent().await?;
    Ok(match control.started {
        _ if control.paused => false,
        Some(_) => control.goals.of(name).is_some(),
        None => copier.stores_pulls_early,
    })
}

/// A large file on the legacy hub.
pub(crate) struct LegacyFile {
    pub(crate) copier: Arc<FileCopier>,
    pub(crate) name: RepositoryName,
    pub(crate) id: FileId,
    /// What its pointer states.
    pub(crate) size: u64,
}

#[tessera_runtime::boxed]
impl Origin for LegacyFile {
    fn download(&self, range: Range<u64>, is_imported: bool) -> Body {
        let object = Object { sha256: self.id.sha256, size: self.size };
        match is_imported {
            true => self.copier.legacy.download(&self.name, object, range),
            false => self.copier.demand.relay(&self.name, object, range),
        }
    }

    fn serves_ranges(&self) -> bool {
        self.copier.legacy.serves_ranges()
    }

    async fn note_hash(&self, was_right: bool) {
        self.copier.note_hash(self.id, was_right).await.ok();
    }
}
