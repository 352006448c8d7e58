//! Whether the legacy hub has ever been seen to speak git, for the times when it cannot be asked.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, Metadata, Record};
use tessera_migration::HOME;
use tokio::time::sleep;

use crate::attachment::sample::{holds, sample};
use crate::{Migration, Result};

const POLL: Duration = Duration::from_secs(1);
const POLL_OF_SILENT_HUB: Duration = Duration::from_secs(10);

/// That an import has found the hub with git, or without, as the key says. Neither is ever taken back.
#[derive(Serialize, Deserialize)]
struct Seen;

impl Record for Seen {
    const TABLE: &'static str = tessera_metadata::table!("migration-git-seen", First);
    const REPEATABLE: bool = true;
}

fn key(has_git: bool) -> Key<Seen> {
    Key::new(HOME).with([u8::from(has_git)])
}

/// One node's part. It writes each record once.
#[derive(Clone, Default)]
pub(crate) struct GitSeen(Arc<[AtomicBool; 2]>);

#[tessera_runtime::boxed]
impl GitSeen {
    /// For an answer about a repository that the hub has.
    pub(super) async fn note(&self, metadata: &Metadata, has_git: bool) -> Result<()> {
        let is_noted = &self.0[usize::from(has_git)];
        if !is_noted.load(Relaxed) && metadata.has_format(FormatLevel::SIX).await? {
            metadata.put(&key(has_git), &Seen).await?;
            is_noted.store(true, Relaxed);
        }
        Ok(())
    }

    /// Whether imports have asked for git, and none has found it.
    pub(super) async fn was_always_absent(metadata: &Metadata) -> Result<bool> {
        let (without, with) = metadata.get_together((key(false), key(true))).await?;
        Ok(without.is_some() && with.is_none())
    }
}

#[tessera_runtime::boxed]
impl Migration {
    /// Returns once the upgrade has ended, and it is on record whether the hub has git. An earlier release's
    /// imports have left no such record, and no other import may come.
    pub async fn learn_whether_hub_has_git(&self) {
        while !self.metadata.has_format(FormatLevel::SIX).await.unwrap_or(false) {
            sleep(POLL).await;
        }
        while self.try_to_learn_of_git().await.is_err() {
            sleep(POLL_OF_SILENT_HUB).await;
        }
    }

    async fn try_to_learn_of_git(&self) -> Result<()> {
        let (without, with) = self.metadata.get_together((key(false), key(true))).await?;
        let control = self.orders.current().await?;
        if without.is_some()
            || with.is_some()
            || control.started.is_none()
            || control.verified.is_some()
        {
            return Ok(());
        }
        for ours in sample(&self.metadata).await?.iter().filter(|it| it.authority.is_switched()) {
            let has_git = self.legacy.speaks_git(&ours.name).await?;
            if holds(&*self.legacy, ours).await? {
                self.importer.git_seen.note(&self.metadata, has_git).await?;
            }
        }
        Ok(())
    }
}
