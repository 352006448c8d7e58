//! Imports for which a client waits.
//!
//! A node makes one for a key, however many ask, and it goes on when they have gone. It is not
//! blocked by what it leaves behind, such as tags, so the switch is.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tessera_keyspace::Held;
use tessera_runtime::phase::inherit;
use tessera_runtime::{KeyedMutex, headway};
use tessera_store::RepositoryId;

use super::fetch::losses_of;
use super::{Importer, KEYS_LOOKED_AT_ONCE, Place, Purpose, hold};
use crate::work::Progress;
use crate::{Error, Result};

#[derive(Default)]
pub(super) struct AwaitedImports {
    turns: KeyedMutex<(RepositoryId, String)>,
    pub(super) fetched_bytes: Arc<AtomicU64>,
}

#[tessera_runtime::boxed]
impl Importer {
    /// Imports noted keys of a frozen repository for a client.
    pub(crate) async fn settle(
        self: &Arc<Self>,
        place: Place<'_>,
        noted: BTreeSet<String>,
    ) -> Result<()> {
        let (noted, mut imports) = (Vec::from_iter(noted.iter().map(String::as_str)), Vec::new());
        for page in noted.chunks(KEYS_LOOKED_AT_ONCE) {
            let held = hold(|| place.1.keys.look_for_import(page)).await?;
            for (key, held) in page.iter().zip(held) {
                if let Held::Unknown(_) = held {
                    imports.push(self.settle_one(place, key).boxed());
                }
            }
        }
        stream::iter(imports).buffer_unordered(self.at_once).try_collect().boxed().await
    }

    /// Fails with what was left behind of those `noted` keys that we hold as the legacy bucket does.
    pub(crate) async fn require_no_losses(
        &self,
        place: Place<'_>,
        noted: BTreeSet<String>,
    ) -> Result<()> {
        let mut losses = Vec::new();
        for key in noted {
            let keys = [&*key];
            if let Held::Known(Some(ours)) = hold(|| place.1.keys.look(&keys)).await?.1.remove(0)
                && let Some(theirs) = self.legacy.server.head(&place.0.bucket, &key).await?
                && (&ours.etag, ours.modified) == (&theirs.object.etag, theirs.object.modified)
            {
                losses.extend(losses_of(&key, &theirs));
            }
        }
        let standing = self.unwaived(place, losses).await?;
        if standing.is_empty() { Ok(()) } else { Err(Error::Blocked(standing)) }
    }

    async fn settle_one(self: &Arc<Self>, (layout, portion): Place<'_>, key: &str) -> Result<()> {
        let turn = self.awaited.turns.take((portion.keys.repository(), key.to_owned()));
        let turn = headway::behind(|| self.awaited.fetched_bytes.load(Relaxed), turn).await;
        let (importer, layout, portion) = (self.clone(), layout.clone(), portion.clone());
        let keys = BTreeSet::from([key.to_owned()]);
        let import = async move {
            let _turn = turn;
            importer.run_on((&layout, &portion), Purpose::Awaited, keys, &Progress::default()).await
        };
        tokio::spawn(inherit(import.boxed())).await.expect("an import does not panic")
    }
}
