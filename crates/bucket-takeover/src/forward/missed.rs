//! Keys that a switch may have missed, and that a client names or lists before the bucket is detached.
//!
//! Invariant (kept): such a key is imported by the rule of `switch/missed.rs`, so only if it has no record.

use std::collections::BTreeSet;
use std::time::Duration;

use tessera_buckets::{Error, Layout, Result, Stage, hold};
use tessera_keyspace::{Change, Custody, Held, Listed, Selection};
use tokio::time::timeout;

use super::Gateway;
use crate::attachment::is_released;
use crate::hidden::{folders_of, id_of, markers};

/// For a server that `verify` has released, and that may be off.
const PATIENCE: Duration = Duration::from_secs(5);

/// How long a listing waits for the keys in the folders that it shows to be kept.
const LONGEST_WALK: Duration = Duration::from_secs(5);

/// What has been done for all the hidden keys under a prefix. A gateway keeps any that it writes later.
#[derive(Clone, Copy)]
pub(crate) enum Met {
    BeingTraced,
    Traced,
    Imported,
}

#[tessera_runtime::boxed]
impl Gateway {
    /// Whether the legacy bucket has a key. One that has been released and does not answer has none.
    pub(super) async fn has_there(&self, layout: &Layout, key: &str) -> Result<bool> {
        let has = self.legacy.has(&layout.bucket, key);
        Ok(match self.is_released(layout).await? {
            true => matches!(timeout(PATIENCE, has).await, Ok(Ok(true))),
            false => has.await?,
        })
    }

    /// Imports a key without a record, if another one may have hidden it. Returns whether it was there.
    pub(super) async fn fetch_if_hidden(&self, layout: &Layout, key: &str) -> Result<bool> {
        if !self.may_be_hidden(layout, key).await? {
            return Ok(false);
        }
        // Another reader may have imported it since our caller looked.
        if has_record(layout, key).await? {
            return Ok(true);
        }
        if self.hidden.is_doubtful(layout, key).await? || !self.has_there(layout, key).await? {
            return Ok(false);
        }
        // If its import outlasts the request, `verify` names it and `migrate start` fetches it.
        self.hidden.keep_unless_recorded(layout, &[key]).await?;
        let portion = hold(|| layout.make(key)).await?;
        self.importer.settle((layout, &portion), [key.to_owned()].into()).await?;
        Ok(true)
    }

    /// Keeps the hidden keys that a listing of this prefix shows there, and imports those of frozen
    /// repositories. Returns whether a listing that came before this may lack them.
    pub(super) async fn fetch_if_hidden_under(
        &self,
        layout: &Layout,
        prefix: &str,
        shown: &[Listed],
    ) -> Result<bool> {
        let folder = &prefix[..prefix.rfind('/').unwrap_or(0)];
        if !self.may_be_hidden(layout, folder).await? {
            return Ok(false);
        }
        let (id, is_early) = (id_of(layout, prefix), layout.stage().await? < Stage::Switching);
        match self.met_prefixes.get(&id) {
            Some(Met::Imported) => return Ok(true),
            Some(Met::Traced) if is_early => return Ok(false),
            _ => {}
        }
        if self.hidden.is_doubtful(layout, prefix).await? || self.is_gone(layout, prefix).await? {
            return Ok(false);
        }
        if is_early {
            self.keep_shown(layout, prefix, shown).await?;
            // The listing has then come from the legacy bucket, and the import will find the traces.
            if layout.stage().await? < Stage::Switching {
                return Ok(false);
            }
        }
        let kept = Vec::from_iter(self.hidden.keep_listed(layout, prefix).await?);
        let runs = Vec::from_iter(kept.chunk_by(|a, b| layout.prefix_of(a) == layout.prefix_of(b)));
        let mut is_whole = true;
        for keys in runs {
            let portion = hold(|| layout.make(&keys[0])).await?;
            if portion.keys.custody().await? < Custody::Frozen {
                is_whole = false;
                continue;
            }
            let keys = BTreeSet::from_iter(keys.iter().cloned());
            self.importer.settle((layout, &portion), keys).await?;
        }
        if is_whole && !kept.is_empty() {
            self.met_prefixes.insert(id, Met::Imported);
        }
        Ok(!kept.is_empty())
    }

    /// Keeps the keys of one page. If it shows folders, a walk that may outlast the request keeps theirs.
    async fn keep_shown(&self, layout: &Layout, prefix: &str, shown: &[Listed]) -> Result<()> {
        let keys = Vec::from_iter(shown.iter().filter(|it| it.item.is_some()).map(|it| &*it.name));
        for some in keys.chunks(Change::AT_ONCE) {
            self.hidden.keep_unless_recorded(layout, some).await?;
        }
        let id = id_of(layout, prefix);
        if keys.len() == shown.len() || self.met_prefixes.get(&id).is_some() {
            return Ok(());
        }
        self.met_prefixes.insert(id, Met::BeingTraced);
        let (hidden, met) = (self.hidden.clone(), self.met_prefixes.clone());
        let (layout, prefix) = (layout.clone(), prefix.to_owned());
        let walk = tokio::spawn(async move {
            let kept = hidden.keep_listed(&layout, &prefix).await;
            if kept.is_ok() {
                met.insert(id, Met::Traced);
            } else {
                met.remove(&id);
            }
            kept.map(drop)
        });
        timeout(LONGEST_WALK, walk).await.map_or(Ok(()), |it| it.expect("a walk does not panic"))
    }

    /// Whether a read of a key without a record would ask the legacy bucket for it.
    pub(super) async fn may_be_hidden(&self, layout: &Layout, key: &str) -> Result<bool> {
        let folders = folders_of(key);
        if folders.is_empty() {
            return Ok(false);
        }
        match layout.stage().await? {
            Stage::Detached => return Ok(false),
            stage if stage < Stage::Switching => {
                return self.hidden.any_hides(layout, folders).await;
            }
            _ => {}
        }
        // Once the bucket is released, the operator has spoken of what delete markers hide.
        let may_have_markers = markers::may_have_markers(&self.waivers, layout).await?
            && !self.is_released(layout).await?;
        let mut unknown = Vec::new();
        for folder in folders {
            // A deletion here leaves the key there, so its tombstone counts.
            if has_record(layout, folder).await? {
                return Ok(true);
            }
            let lister = match layout.find(folder).await {
                Ok(Some(it)) if it.keys.custody().await? < Custody::Switched => None,
                Ok(found) => {
                    Some(found.filter(|it| !it.is_born_here).unwrap_or(layout.root.clone()))
                }
                Err(Error::NotSwitched) => None,
                Err(error) => return Err(error),
            };
            let is_plain = match lister {
                Some(it) if may_have_markers => {
                    markers::rules_out(&self.notes.metadata, &it, folder).await?
                }
                switched => switched.is_some(),
            };
            unknown.extend((!is_plain).then_some(folder));
        }
        self.hidden.any_hides(layout, unknown).await
    }

    /// Whether the bucket has been released, and does not answer.
    async fn is_gone(&self, layout: &Layout, prefix: &str) -> Result<bool> {
        let selection = Selection { prefix, ..Selection::default() };
        let page = self.legacy.server.list(&layout.bucket, selection, None, 2);
        Ok(self.is_released(layout).await? && !matches!(timeout(PATIENCE, page).await, Ok(Ok(_))))
    }

    async fn is_released(&self, layout: &Layout) -> Result<bool> {
        Ok(is_released(&self.notes.metadata, std::slice::from_ref(layout)).await?)
    }
}

async fn has_record(layout: &Layout, key: &str) -> Result<bool> {
    match layout.find(key).await {
        Ok(Some(it)) => Ok(matches!(it.keys.look_for_import(&[key]).await?[0], Held::Known(_))),
        Ok(None) | Err(Error::NotSwitched) => Ok(false),
        Err(error) => Err(error),
    }
}
