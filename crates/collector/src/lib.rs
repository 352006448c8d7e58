//! Reclaims space while uploads go on, and checks that what remains is whole.
//!
//! | To follow | Start at |
//! |---|---|
//! | why nothing reachable is ever swept | `protocol.rs`, with `upload/` in the store |
//! | all that one collection does, in order | `run.rs` |
//! | how many partitions it takes at once | `partitions.rs` |
//! | what `tessera gc status` shows of it | `running.rs` |
//! | how a mark outgrows one machine | `marks.rs` and `shared_mark.rs` |
//! | how its other steps do | `shared_steps.rs` |
//! | how a run that was killed is resumed | `resume.rs` |
//! | `tessera check`, and the scrub | `check/mod.rs` |
//! | scheduled backups of the metadata | `backups/mod.rs` |
//!
//! The collector takes no lock and holds no lease. Any number may run at once, and one may stop or
//! sleep for a week at any `await`.

mod backups;
mod check;
mod checkpoint_policy;
mod compact;
mod error;
mod file_log_replay;
mod forecast;
mod forgotten_removals;
mod hints;
mod manifest;
mod marks;
mod metrics;
mod partitions;
mod protocol;
mod references;
mod relink;
mod removals;
mod report;
mod resume;
mod run;
mod running;
mod savings;
mod schedule;
mod settings;
mod shared_mark;
mod shared_steps;
mod steps;
mod strays;
mod takeover_progress;
mod tidy;
mod trash;
mod undeletable;
mod undone_purges;
mod unreadable;
mod unrepeated;
mod worker;

use std::sync::Arc;

use tessera_catalog::Catalog;
use tessera_store::Store;

pub use backups::{Backup, BackupArchive, BackupId, BackupSettings, BackupStatus, Backups};
pub use check::{CheckReport, Damage, DamagedFile, Depth, LostWrites};
pub use error::{Error, Result};
pub use forgotten_removals::Forgotten;
pub use relink::{Relinked, relink};
pub use report::{MarkCost, Report};
pub use running::{PhaseProgress, Running};
pub use savings::Unshared;
pub use schedule::LastRun;
pub use settings::{DeletionCap, Options, Settings, Start};
pub use takeover_progress::TakeoverProgress;
pub use tessera_jobs::Pace;
pub use unreadable::Unreadable;
pub use worker::{Job, JobSchedule};

/// A handle to collection and checking. It holds nothing but metrics and estimates.
#[derive(Clone)]
pub struct Collector {
    store: Store,
    catalog: Catalog,
    settings: Settings,
    metrics: Arc<metrics::Metrics>,
    scrub_load: Arc<check::rate::ScrubLoad>,
    local_runs: running::LocalRuns,
}

impl Collector {
    /// The collector of this store, and of its catalog.
    pub fn new(store: Store, catalog: Catalog, settings: Settings) -> Self {
        Self {
            store,
            catalog,
            settings,
            metrics: Arc::default(),
            scrub_load: Arc::default(),
            local_runs: Default::default(),
        }
    }
}
