//! Records a listing of objects that the legacy hub has answered, for the purges that follow its switch.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use tessera_catalog::{Digest, RefName, Uses};
use tessera_hub::{LfsFile, Result};

use super::There;

/// Each costs a request. An object that a later ref has is purged only after another listing.
const MOST_REFS: usize = 64;
const HEADS_AT_ONCE: usize = 8;

#[tessera_runtime::boxed]
impl There<'_> {
    pub(super) async fn note_listing(&self, token: Digest, files: &[LfsFile]) -> Result<()> {
        // Hubs give a ref by its short name or by its full one.
        let refs = files.iter().map(|it| RefName::in_git(it.reached_by.as_deref().unwrap_or("")));
        let refs = Vec::from_iter(refs);
        let shown = files.iter().zip(&refs).map(|(it, name)| (it.sha256, name.short(), &*it.path));
        let shown = Vec::from_iter(shown);
        // If the hub does not say, every use counts as a new one, and the listing need not fail.
        let uses = self.uses_of(files).await.unwrap_or_default();
        Ok(self.forwarding.catalog.note_listing(self.repository.id, token, &shown, &uses).await?)
    }

    /// Only the paths that are shown are looked at, since a use at any other stops a purge anyway.
    async fn uses_of(&self, files: &[LfsFile]) -> Result<Uses> {
        let paths = files.iter().map(|it| it.path.clone()).filter(|it| !it.is_empty());
        let (paths, mut uses) = (Vec::from_iter(BTreeSet::from_iter(paths)), Uses::default());
        if paths.is_empty() {
            return Ok(uses);
        }
        let mut refs = self.clone().refs().await?;
        refs.retain(|(name, _)| !matches!(name, RefName::Other(_)));
        refs.sort();
        refs.truncate(MOST_REFS);
        let heads = Vec::from_iter(BTreeSet::from_iter(refs.iter().map(|it| it.1.to_string())));
        let (hub, mut found) = (self.legacy(), BTreeMap::new());
        for batch in heads.chunks(HEADS_AT_ONCE) {
            let looks = batch
                .iter()
                .map(|id| hub.paths(&self.credential, &self.repository.name, id, &paths));
            let entries = try_join_all(looks).await?;
            found.extend(batch.iter().zip(entries));
        }
        for (name, head) in &refs {
            for entry in &found[&head.to_string()] {
                if let Some(sha256) = entry.file.and_then(|it| it.sha256) {
                    uses.add(sha256, name, &entry.path);
                }
            }
        }
        Ok(uses)
    }
}
