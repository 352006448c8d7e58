//! Decides which of the legacy hub's answers may be used although their repository is sealed.
//!
//! Invariant (fresh): such an answer shows no write that the switch drops (`models/sealed_reads.pml`).
//! - A [quiet](needs_quiet) seal switches only to the refs that were imported before it. So any answer that
//!   agrees with those passes, and readers neither wait for a slow hub's switch nor call it off.
//! - A first seal imports what is new. Only the imported head of `main` passes, and only if that branch
//!   cannot have gone back to it.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_catalog::{Catalog, CommitId, DEFAULT_BRANCH, Head, RefName, Repository};
use tessera_legacy::{Entry, is_marker};
use tessera_metadata::{FormatLevel, Metadata};
use tessera_migration::needs_quiet;
use tessera_store::RepositoryId;

use crate::Result;
use crate::authority::write_log::WriteLog;
use crate::import::refs::RefRecords;
use crate::passed::Uses;

/// Something that an answer of the legacy hub tells its reader about a repository.
#[derive(Clone, Debug)]
pub enum Shown {
    /// The commit that a revision means, if any.
    Revision(String, Option<CommitId>),
    /// Every branch and tag whose full name starts with one of these texts, each with its commit or its own id.
    Refs(Vec<String>, Vec<(RefName, CommitId)>),
    /// What a revision has at those of these paths that exist.
    Paths(String, Vec<String>, Vec<Entry>),
    /// The branch that git calls the default.
    DefaultBranch(RefName),
    /// Only what no write can change, such as the bytes that have a hash.
    Nothing,
    /// Anything at all.
    Unknown,
}

impl Shown {
    /// A whole list of branches and tags.
    pub fn all_refs(refs: Vec<(RefName, CommitId)>) -> Self {
        Self::Refs(vec![String::new()], refs)
    }
}

pub(crate) struct SealedReads {
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
    pub(crate) ref_records: Arc<RefRecords>,
    pub(crate) write_log: Arc<WriteLog>,
    pub(crate) uses: Arc<Uses>,
}

#[tessera_runtime::boxed]
impl SealedReads {
    /// Whether an answer that has shown all this, and nothing else, cannot have seen a write which the switch drops.
    pub(crate) async fn switch_keeps(&self, sealed: &Repository, shown: &[Shown]) -> Result<bool> {
        if shown.is_empty() {
            return Ok(false);
        }
        // A worker of an earlier release imports under every seal.
        if !needs_quiet(sealed) || !self.metadata.has_format(FormatLevel::SIX).await? {
            return self.is_head_of_main(sealed, shown).await;
        }
        for each in shown {
            if !self.is_as_imported(sealed.id, each).await? {
                return Ok(false);
            }
        }
        // Once this seal has ended, later refs may have been imported.
        let now = self.catalog.lookup(&sealed.name).await?;
        Ok(now.is_some_and(|now| now.version == sealed.version))
    }

    /// Only a forced push or a deletion could have taken `main` back to its imported head, and either is
    /// on record before it is sent.
    async fn is_head_of_main(&self, sealed: &Repository, shown: &[Shown]) -> Result<bool> {
        let main = RefName::main();
        let (imported, changes, git) = tokio::try_join!(biased;
            self.ref_records.imported_ref(sealed.id, &main),
            self.write_log.ref_changes(sealed.id, Some(&main)),
            self.uses.is_used_by_git(sealed),
        )?;
        let only_advances = !git && changes.iter().all(|change| change.creates);
        let is_head = |it: &Shown| {
            matches!(it, Shown::Revision(revision, Some(commit))
                if imported.is_some_and(|head| head.commit == *commit)
                    && (revision == main.short() || *revision == commit.to_string()))
        };
        Ok(only_advances && shown.iter().all(is_head))
    }

    async fn is_as_imported(&self, id: RepositoryId, shown: &Shown) -> Result<bool> {
        match shown {
            Shown::Revision(revision, commit) => {
                Ok(match (self.head_by_name(id, revision).await?, commit) {
                    (Some(head), _) => Some(head.commit) == *commit,
                    (None, Some(commit)) => {
                        !revision.is_empty()
                            && commit.to_string().starts_with(&revision.to_ascii_lowercase())
                            && self.catalog.commit_by_id(id, *commit).await?.is_some()
                    }
                    (None, None) => true,
                })
            }
            Shown::Refs(prefixes, refs) => self.has_refs(id, prefixes, refs).await,
            Shown::Paths(revision, asked, entries) => {
                self.has_paths(id, revision, asked, entries).await
            }
            Shown::DefaultBranch(name) => {
                Ok(self.catalog.conventions(id).await?.default_branch() == *name)
            }
            Shown::Nothing => Ok(true),
            Shown::Unknown => Ok(false),
        }
    }

    async fn head_by_name(&self, id: RepositoryId, revision: &str) -> Result<Option<Head>> {
        let conventions = self.catalog.conventions(id).await?;
        let mut names = [RefName::Branch, RefName::Tag].map(|it| it(revision.to_owned())).to_vec();
        if conventions.tags_first {
            names.reverse();
        }
        if revision.starts_with("refs/") {
            names.insert(0, RefName::in_git(revision));
        } else if [DEFAULT_BRANCH, "HEAD"].contains(&revision) {
            names.push(conventions.default_branch());
        }
        for name in names.iter().filter(|it| !it.short().is_empty() && it.is_servable()) {
            if let Some(head) = self.ref_records.imported_ref(id, name).await? {
                return Ok(Some(head));
            }
        }
        Ok(None)
    }

    async fn has_refs(
        &self,
        id: RepositoryId,
        prefixes: &[String],
        shown: &[(RefName, CommitId)],
    ) -> Result<bool> {
        let counts = |name: &RefName| {
            !matches!(name, RefName::Other(_))
                && !is_marker(name)
                && prefixes.iter().any(|prefix| name.to_string().starts_with(prefix))
        };
        let (imported, tag_objects, git_tags) = tokio::try_join!(biased;
            self.ref_records.imported_refs(id),
            async { Ok(BTreeMap::from_iter(self.catalog.tag_objects(id).await?)) },
            async { Ok(self.catalog.git_tags(id).await?) },
        )?;
        let peeled = |id: &CommitId| {
            let in_git = git_tags.get(&(*id).into()).copied();
            tag_objects.get(id).map(|object| object.commit).or(in_git).unwrap_or(*id)
        };
        let shown = shown.iter().filter(|it| counts(&it.0)).map(|(name, id)| (name, peeled(id)));
        let imported = imported.iter().filter(|it| counts(it.0));
        Ok(BTreeMap::from_iter(shown).into_iter().eq(imported.map(|(name, it)| (name, it.commit))))
    }

    async fn has_paths(
        &self,
        id: RepositoryId,
        revision: &str,
        asked: &[String],
        shown: &[Entry],
    ) -> Result<bool> {
        if let Ok(commit) = revision.parse() {
            return Ok(self.catalog.commit_by_id(id, commit).await?.is_some());
        }
        let Some(head) = self.head_by_name(id, revision).await? else { return Ok(false) };
        let tree = self.catalog.tree(id, head.tree);
        let shown = BTreeMap::from_iter(shown.iter().map(|it| (&it.path, it.file)));
        for path in asked {
            let ours = match tree.get(path).await? {
                Some(file) => Some(Some(file.blob)),
                None => tree.is_folder(path).await?.then_some(None),
            };
            if ours != shown.get(path).map(|file| file.map(|file| file.blob)) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
