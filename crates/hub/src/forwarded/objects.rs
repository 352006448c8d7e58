//! Lists the objects of a repository that is still on the legacy hub.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_catalog::{DEFAULT_BRANCH, RefName};
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Folder, StoredObject, all_pages};

use super::There;
use crate::{LfsFile, Page, Result};

impl There<'_> {
    /// This is asked in the operator's name, so the caller must have been admitted already.
    pub(crate) async fn lfs_files(
        self,
        after: Option<Sha256>,
        limit: usize,
    ) -> Result<Page<LfsFile>> {
        // Our pages go by hash and the hub's need not, so each takes all of its list.
        let mut all = all_pages(|cursor| self.legacy().objects(&self.repository.name, cursor));
        let (mut page, mut names_refs) = (BTreeMap::new(), false);
        while let Some(stored) = all.try_next().await? {
            names_refs |= stored.reference.is_some();
            if Some(stored.object.sha256) > after {
                page.insert(stored.object.sha256, stored);
            }
            if page.len() > limit {
                page.pop_last();
            }
        }
        let next = page.keys().next_back().filter(|_| page.len() == limit).map(Sha256::to_string);
        for purged in self.purged_among(page.keys().copied()).await? {
            page.remove(&purged);
        }
        if !names_refs {
            self.name_branches(&mut page).await?;
        }
        let items = page.into_values().map(|StoredObject { object, path, reference, pushed }| {
            let legacy::Object { sha256, size } = object;
            LfsFile { sha256, size, path, reached_by: reference, pushed_at: pushed }
        });
        Ok(Page { items: items.collect(), next })
    }

    /// Gives each file that is at the head of a branch that branch, and its path there. Some hubs
    /// name no refs, and a client would take all their files for abandoned.
    async fn name_branches(&self, page: &mut BTreeMap<Sha256, StoredObject>) -> Result<()> {
        let is_done = |page: &BTreeMap<_, StoredObject>| {
            page.values().all(|stored| stored.path.is_empty() || stored.reference.is_some())
        };
        if is_done(page) {
            return Ok(());
        }
        let (default, mut refs) =
            futures::try_join!(self.revision(DEFAULT_BRANCH), self.clone().refs())?;
        refs.retain(|(name, _)| matches!(name, RefName::Branch(_)));
        refs.sort_by_key(|(name, head)| (Some(*head) != default.commit, *name != RefName::main()));
        for (name, head) in refs {
            let theirs = legacy::Repository { commit: Some(head), ..default.clone() };
            for (path, file) in self.listing(&theirs, Folder::EVERYTHING).await?.iter() {
                let stored = file.and_then(|file| page.get_mut(&file.sha256?));
                if let Some(stored) = stored.filter(|stored| stored.reference.is_none()) {
                    (stored.path, stored.reference) = (path.clone(), Some(name.short().to_owned()));
                }
            }
            if is_done(page) {
                break;
            }
        }
        Ok(())
    }
}
