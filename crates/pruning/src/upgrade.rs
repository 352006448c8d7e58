//! Makes the tombstones from before format level five say what took their files, by the audit log.
//!
//! Until then a pruned commit looks whole without its weights. A file that was last named in a purge stays hidden.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_accounts::AuditEntry;
use tessera_chunking::Sha256;
use tessera_hub::Error as HubError;
use tessera_metadata::{Key, Partition, Record};
use tessera_runtime::Timestamp;
use tessera_store::{PurgeKind, Purged, RepositoryId};

use crate::{Pruner, Result};

/// Says that this has been done. A backup from before lacks it, so it is done again after a restore.
#[derive(Serialize, Deserialize)]
struct Restated;

impl Record for Restated {
    const TABLE: &'static str = tessera_metadata::table!("tombstones-restated", First);
    const REPEATABLE: bool = true;
}

/// The detail of a purge's or a prune's entry.
#[derive(Deserialize)]
struct Subject {
    repository: String,
    files: Vec<Sha256>,
}

/// For each file, the names under which it was removed, how and when.
type Removals = BTreeMap<Sha256, Vec<(String, PurgeKind, Timestamp)>>;

#[tessera_runtime::boxed]
impl Pruner {
    /// Every node calls it once the store has level six, and all but the first only read.
    pub async fn finish_upgrade(&self) -> Result<()> {
        let (metadata, key) = (self.hub.store().metadata(), Key::new(Partition(0)));
        if metadata.get(&key).await?.is_none() {
            // A rename or a duplicate may have copied a tombstone just before it changed.
            while self.restate_all().await? {}
            metadata.put(&key, &Restated).await?;
        }
        Ok(())
    }

    /// Returns whether it found any to change.
    async fn restate_all(&self) -> Result<bool> {
        let (store, mut unstated) = (self.hub.store(), BTreeMap::<_, Vec<_>>::new());
        let mut tombstones = store.metadata().scan_table::<Purged>();
        while let Some((key, tombstone)) = tombstones.try_next().await? {
            if tombstone.value.kind == PurgeKind::Unstated {
                let id = RepositoryId::leading(key.suffix()).expect("the key begins with it");
                unstated.entry(id).or_default().push(Purged::file_in(&key));
            }
        }
        if unstated.is_empty() {
            return Ok(false);
        }
        let mut removals = Removals::from_iter(unstated.values().flatten().map(|it| (*it, vec![])));
        self.read_audit_log(&mut removals).await?;
        let mut has_changed = false;
        for (id, files) in unstated {
            let name = self.hub.catalog().name_of(id).await.map_err(HubError::from)?;
            let name = name.map(|it| it.to_string()).unwrap_or_default();
            for kind in [PurgeKind::ByHash, PurgeKind::Prune] {
                let is_of_kind = |it: &Sha256| kind_of(&removals[it], &name) == Some(kind);
                let some = Vec::from_iter(files.iter().copied().filter(is_of_kind));
                store.restate(id, &some, kind).await.map_err(HubError::from)?;
                has_changed |= !some.is_empty();
            }
        }
        Ok(has_changed)
    }

    async fn read_audit_log(&self, removals: &mut Removals) -> Result<()> {
        let mut entries = self.hub.store().metadata().scan_table::<AuditEntry>();
        while let Some((_, entry)) = entries.try_next().await? {
            let AuditEntry { at, action, detail, status, .. } = entry.value;
            let kind = match &*action {
                _ if status.is_some_and(|it| (400..500).contains(&it)) => continue,
                it if it.starts_with("prune") => PurgeKind::Prune,
                it if it == "purge" || it.contains("/lfs-files/batch") => PurgeKind::ByHash,
                _ => continue,
            };
            let Ok(Subject { repository, files }) = serde_json::from_str(&detail) else { continue };
            for file in files {
                removals.entry(file).and_modify(|it| it.push((repository.clone(), kind, at)));
            }
        }
        Ok(())
    }
}

/// The last removal under the repository's own name decides. Without one it may have been renamed or duplicated
/// from any other, so all must agree.
fn kind_of(removals: &[(String, PurgeKind, Timestamp)], name: &str) -> Option<PurgeKind> {
    let own = removals.iter().filter(|it| it.0 == name).max_by_key(|it| it.2);
    let agreed = removals.first().filter(|first| removals.iter().all(|it| it.1 == first.1));
    own.or(agreed).map(|it| it.1)
}

#[cfg(test)]
mod tests {
    use PurgeKind::{ByHash, Prune};

    use super::*;

    #[test]
    fn the_last_removal_decides_and_those_of_others_only_if_they_agree() {
        let all = [("a", Prune, 2), ("a", ByHash, 1), ("b", ByHash, 3), ("b", Prune, 2)];
        let all = all.map(|(name, kind, at)| (name.to_owned(), kind, Timestamp(at)));
        assert_eq!(["a", "b", "c"].map(|it| kind_of(&all, it)), [Some(Prune), Some(ByHash), None]);
        assert_eq!(kind_of(&all[1..3], "c"), Some(ByHash));
    }
}
