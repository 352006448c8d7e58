//! Whether the legacy hub has ever been seen to speak git, for the times when it cannot be asked.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, Metadata, Record};
use tessera_migration::HOME;

use crate::Result;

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
