//! Lists the objects of a repository that is still on the legacy hub.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use futures::future::try_join_all;
use tessera_catalog::{CommitId, DEFAULT_BRANCH, Digest, RefName};
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Folder, Object, StoredObject, all_commits, all_pages};

use super::There;
use crate::authority::sealed_reads::Shown;
use tessera_hub::{LfsFile, Page, Result};

const COMMITS_PER_PAGE: usize = 1000;
const COMMITS_AT_ONCE: usize = 8;
const ROOTS_AT_ONCE: usize = 1000;

type Objects = BTreeMap<Sha256, StoredObject>;

#[tessera_runtime::boxed]
impl There<'_> {
    /// This is asked in the operator's name, so the caller must have been admitted already.
    pub(crate) async fn lfs_files(
        self,
        after: Option<Sha256>,
        limit: usize,
        shown_to: Option<Digest>,
    ) -> Result<Page<LfsFile>> {
        self.saw(Shown::Unknown);
        let shown_to = shown_to.filter(|_| self.repository.is_recorded());
        // They are read first, so that a commit which the hub's list has missed counts as a later one.
        let heads = if shown_to.is_some() { self.clone().refs().await? } else { Vec::new() };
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
        let only_here = self.only_here(&page, after, limit).await?;
        let mut unnamed = BTreeSet::from_iter(only_here.keys().copied());
        page.extend(only_here);
        while page.len() > limit {
            page.pop_last();
        }
        let next = page.keys().next_back().filter(|_| page.len() == limit).map(Sha256::to_string);
        for purged in self.purged_among(page.keys().copied()).await? {
            page.remove(&purged);
        }
        if !names_refs {
            unnamed.extend(
                page.iter().filter(|(_, it)| !it.path.is_empty()).map(|(sha256, _)| *sha256),
            );
        }
        let refs = self.name_refs(&mut page, &unnamed).await?;
        if !names_refs {
            self.search_history(&mut page, &refs).await?;
        }
        let items = page.into_values().map(|StoredObject { object, path, reference, pushed }| {
            let Object { sha256, size } = object;
            LfsFile { sha256, size, path, reached_by: reference, pushed_at: pushed }
        });
        let items = Vec::from_iter(items);
        if let Some(token) = shown_to {
            let (catalog, id) = (&self.forwarding.catalog, self.repository.id);
            // Hubs give a ref by its short name or by its full one.
            let names = items.iter().map(|it| it.reached_by.as_deref().unwrap_or_default());
            let names = Vec::from_iter(names.map(RefName::in_git));
            let shown =
                items.iter().zip(&names).map(|(it, name)| (it.sha256, name.short(), &*it.path));
            catalog.note_listing(id, token, &Vec::from_iter(shown)).await?;
            catalog.note_legacy_refs(id, (token, after.is_none()), heads).await?;
        }
        Ok(Page { items, next })
    }

    /// The objects in a page's range that we serve and the hub does not have, as when a gateway has
    /// died between the two stores.
    async fn only_here(
        &self,
        page: &Objects,
        after: Option<Sha256>,
        limit: usize,
    ) -> Result<Objects> {
        let (mut found, mut after) = (Objects::new(), after);
        let last = page.keys().next_back().filter(|_| page.len() == limit);
        while found.len() < limit {
            let roots =
                self.forwarding.store.list_roots(self.repository.id, after.as_ref(), ROOTS_AT_ONCE);
            let mut roots = roots.await?;
            roots.retain(|(sha256, _)| last.is_none_or(|last| sha256 < last));
            after =
                roots.last().filter(|_| roots.len() == ROOTS_AT_ONCE).map(|(sha256, _)| *sha256);
            roots.retain(|(sha256, root)| !root.inline && !page.contains_key(sha256));
            let objects =
                roots.iter().map(|(sha256, root)| Object { sha256: *sha256, size: root.size });
            let objects: Vec<_> = objects.collect();
            let held = self.legacy().has(&self.repository.name, &objects).await?;
            for ((object, (_, root)), _) in
                objects.into_iter().zip(roots).zip(held).filter(|it| !it.1)
            {
                let (path, pushed) = (String::new(), root.created);
                found.insert(object.sha256, StoredObject { object, path, reference: None, pushed });
            }
            if after.is_none() {
                break;
            }
        }
        Ok(found)
    }

    /// Gives these files a ref whose head has them, and their paths there. Some hubs name no refs,
    /// and a client would take all their files for abandoned. Returns the refs, if any file has none yet.
    async fn name_refs(
        &self,
        page: &mut Objects,
        files: &BTreeSet<Sha256>,
    ) -> Result<Vec<(RefName, CommitId)>> {
        let are_named = |page: &Objects| {
            files.iter().filter_map(|file| page.get(file)).all(|it| it.reference.is_some())
        };
        if are_named(page) {
            return Ok(Vec::new());
        }
        let (default, mut refs) =
            futures::try_join!(self.revision(DEFAULT_BRANCH), self.clone().refs())?;
        refs.sort_by_key(|(name, head)| {
            let is_branch = matches!(name, RefName::Branch(_));
            (!is_branch, Some(*head) != default.commit, *name != RefName::main())
        });
        for (name, head) in &refs {
            let theirs = legacy::Repository { commit: Some(*head), ..default.clone() };
            for (path, file) in self.listing(&theirs, Folder::EVERYTHING).await?.iter() {
                place(page, name, path, *file);
            }
            if are_named(page) {
                return Ok(Vec::new());
            }
        }
        Ok(refs)
    }

    /// Looks in every older version at the paths which the hub gives for the files that have no ref.
    async fn search_history(&self, page: &mut Objects, refs: &[(RefName, CommitId)]) -> Result<()> {
        let (hub, credential, repository) =
            (self.legacy(), &self.credential, &self.repository.name);
        let mut seen: BTreeSet<_> = refs.iter().map(|(_, head)| *head).collect();
        for (name, head) in refs {
            let mut history = all_commits(hub, credential, repository, *head, 0, COMMITS_PER_PAGE)
                .try_chunks(COMMITS_AT_ONCE);
            while let Some(commits) = history.try_next().await.map_err(|failed| failed.1)? {
                let paths = unplaced(page);
                if paths.is_empty() {
                    return Ok(());
                }
                let new = commits.iter().filter(|commit| seen.insert(commit.id));
                let ids: Vec<_> = new.map(|commit| commit.id.to_string()).collect();
                let looks = ids.iter().map(|id| hub.paths(credential, repository, id, &paths));
                for entry in try_join_all(looks).await?.into_iter().flatten() {
                    place(page, name, &entry.path, entry.file);
                }
            }
        }
        Ok(())
    }
}

/// The paths of the files that some commit names, and that have no ref yet.
fn unplaced(page: &Objects) -> Vec<String> {
    let files = page.values().filter(|it| !it.path.is_empty() && it.reference.is_none());
    BTreeSet::from_iter(files.map(|it| &it.path)).into_iter().cloned().collect()
}

fn place(page: &mut Objects, name: &RefName, path: &str, file: Option<legacy::File>) {
    let stored = file.and_then(|file| page.get_mut(&file.sha256?));
    if let Some(stored) = stored.filter(|stored| stored.reference.is_none()) {
        (stored.path, stored.reference) = (path.to_owned(), Some(name.short().to_owned()));
    }
}
