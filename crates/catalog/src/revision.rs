//! The less usual ways to name a commit, which a repository keeps from a hub that was real git:
//! a default branch other than `main`, a tag that hides a branch, an annotated tag's own id, and the
//! first digits of a commit's id.
//!
//! Only the default branch changes after the import, so a read of a switched repository may take these
//! records in a later call than its refs. An ordinary branch, tag or commit id needs none of them.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_keyspace::{LastWrite, OpenEpoch};
use tessera_metadata::{Key, Record, Transaction, Version};
use tessera_runtime::phase::{Phase, timed};
use tessera_store::{Purges, RepositoryId, Retired};

use crate::{
    Authority, Catalog, Commit, CommitId, Error, Head, MAX_ATTEMPTS, RefName, Repository, Result,
};

/// The revision that means a repository's default branch, whatever that is called.
pub const DEFAULT_BRANCH: &str = "";

/// The fewest digits that name a commit, in a repository whose legacy hub took fewer than usual.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FewestDigits(pub usize);

impl FewestDigits {
    /// With fewer, a missing branch such as `4000` would often be taken for some commit.
    pub const USUAL: usize = 7;
    /// Git accepts no shorter abbreviation of an id.
    pub const IN_GIT: usize = 4;
}

impl Record for FewestDigits {
    const TABLE: &'static str = tessera_metadata::table!("fewest-digits", WithRepository(Copied));
    const REPEATABLE: bool = true;
}

/// How the legacy hub read revisions in one repository. Most have the default, and no record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conventions {
    /// The default branch, unless it is `main`.
    pub default_branch: Option<String>,
    /// Whether a name that is both a tag and a branch means the tag.
    pub tags_first: bool,
}

impl Record for Conventions {
    const TABLE: &'static str = tessera_metadata::table!("conventions", WithRepository(Copied));
}

impl Conventions {
    /// The branch that is meant where no revision is given.
    pub fn default_branch(&self) -> RefName {
        self.default_branch.clone().map_or_else(RefName::main, RefName::Branch)
    }
}

/// Another id for a commit: that of an annotated tag's object, or of the commit's twin in git.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TagObject {
    /// The commit that it stands for.
    pub commit: CommitId,
    /// The tags that the legacy hub last listed with its id.
    pub tags: Vec<RefName>,
}

impl Record for TagObject {
    const TABLE: &'static str = tessera_metadata::table!("tag-object", WithRepository(Rebuilt));
}

impl TagObject {
    /// Where the record of the object with this id is.
    pub fn key(repository: RepositoryId, id: CommitId) -> Key<Self> {
        repository.key().with(id.0)
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// How revisions are read in this repository.
    pub async fn conventions(&self, repository: RepositoryId) -> Result<Conventions> {
        let found = self.metadata.get(&repository.key::<Conventions>()).await?;
        Ok(found.map(|found| found.value).unwrap_or_default())
    }

    /// The same, for a repository whose record has just been read. Once it has switched, they
    /// change only with the version of its `purges`, and so can be cached.
    pub(crate) async fn conventions_of(
        &self,
        repository: &Repository,
        purges: Option<Version>,
    ) -> Result<Conventions> {
        match repository.authority {
            Authority::Switched { legacy_id: Some(_) } => {
                let key = (repository.id, purges);
                let read = || {
                    let catalog = self.clone();
                    async move { catalog.conventions(key.0).await }
                };
                timed(Phase::Metadata, self.memory.conventions.get_or_load(&key, read)).await
            }
            // A duplicate is given its source's conventions after it has been made.
            _ => self.conventions(repository.id).await,
        }
    }

    /// Makes a branch of a switched repository its default. Safe to repeat.
    pub async fn set_default_branch(&self, repository: &Repository, branch: &str) -> Result<()> {
        let (id, name) = (repository.id, RefName::Branch(branch.to_owned()));
        let missing = || Error::RevisionNotFound(branch.to_owned());
        let ref_key = name.fits_a_key().then(|| name.key(id)).ok_or_else(missing)?;
        let key = id.key::<Conventions>();
        for _ in 0..MAX_ATTEMPTS {
            let keys = (&ref_key, &key, id.key::<Retired>());
            let (found, seen, None) = self.metadata.get_together(keys).await? else {
                return Err(repository.not_found());
            };
            let found = found.filter(|found| found.value.0.is_some()).ok_or_else(missing)?;
            let mut transaction = Transaction::new(id.partition());
            self.store.require_alive(&mut transaction, id);
            transaction.require(&ref_key, Some(found.version));
            transaction.require(&key, seen.as_ref().map(|seen| seen.version));
            let seen = seen.map(|seen| seen.value).unwrap_or_default();
            if seen.default_branch() == name {
                return Ok(());
            }
            let default_branch = (name != RefName::main()).then(|| branch.to_owned());
            transaction.put(&key, &Conventions { default_branch, ..seen });
            self.note_list_change(&mut transaction, &repository.name);
            // Nodes cache the conventions for as long as this record keeps its version.
            transaction.put(&id.key(), &Purges);
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Where the default branch stands in each of these repositories.
    pub async fn default_heads(&self, repositories: &[RepositoryId]) -> Result<Vec<Option<Head>>> {
        let conventions: Vec<_> = repositories.iter().map(|id| id.key::<Conventions>()).collect();
        let mains: Vec<_> = repositories.iter().map(|id| RefName::main().key(*id)).collect();
        let (conventions, mut refs) = tokio::try_join!(
            biased;
            self.metadata.get_many(&conventions),
            self.metadata.get_many(&mains)
        )?;
        let (places, keys): (Vec<_>, Vec<_>) = (conventions.into_iter().enumerate())
            .filter_map(|(at, found)| {
                Some((at, found?.value.default_branch().key(repositories[at])))
            })
            .unzip();
        for (at, found) in places.into_iter().zip(self.metadata.get_many(&keys).await?) {
            refs[at] = found;
        }
        Ok(refs.into_iter().map(|found| found?.value.0).collect())
    }

    /// Every tag object that was imported into a repository, with its id.
    pub async fn tag_objects(&self, id: RepositoryId) -> Result<Vec<(CommitId, TagObject)>> {
        let objects = self.metadata.scan_all(id.key::<TagObject>());
        Ok(objects.map_ok(|(key, object)| (id_in(&key), object.value)).try_collect().await?)
    }

    /// A repository's refs as clients are shown them: an annotated tag has its own object's id.
    pub async fn listed_refs(&self, repository: RepositoryId) -> Result<Vec<(RefName, CommitId)>> {
        let of_bucket = (repository.key::<LastWrite>(), repository.key::<OpenEpoch>());
        if let (Some(last), Some(open)) = self.metadata.get_together(of_bucket).await? {
            self.keys(repository).close_epoch_of(last.value, &open).await?;
            return Ok(vec![(RefName::main(), CommitId(last.value.0))]);
        }
        let mut annotated = BTreeMap::new();
        for (id, TagObject { commit, tags }) in self.tag_objects(repository).await? {
            annotated.extend(tags.into_iter().map(|tag| ((tag, commit), id)));
        }
        if !annotated.is_empty() {
            let changed = self.tags_changed_here(repository).await?;
            annotated.retain(|(tag, _), _| !changed.contains(tag));
        }
        // The refs come last, or a tag that is deleted meanwhile would be shown without its object.
        let listed = self.refs(repository).await?.into_iter().map(|(name, head)| {
            let id = annotated.get(&(name.clone(), head.commit)).copied();
            (name, id.unwrap_or(head.commit))
        });
        Ok(listed.collect())
    }

    /// The commit that these hex digits stand for, if they begin the id of exactly one commit or
    /// tag object.
    pub(crate) async fn commit_by_digits(
        &self,
        repository: RepositoryId,
        digits: &str,
    ) -> Result<Option<CommitId>> {
        let digits = digits.to_ascii_lowercase();
        if !(FewestDigits::IN_GIT..=2 * size_of::<CommitId>()).contains(&digits.len())
            || !digits.bytes().all(|digit| digit.is_ascii_hexdigit())
        {
            return Ok(None);
        }
        if digits.len() < FewestDigits::USUAL {
            let fewest = self.metadata.get(&repository.key::<FewestDigits>()).await?;
            if fewest.is_none_or(|fewest| digits.len() < fewest.value.0) {
                return Ok(None);
            }
        }
        let bytes = hex::decode(&digits[..digits.len() / 2 * 2]).expect("they are hex digits");
        let commits = self.metadata.scan_all(repository.key::<Commit>().with(&bytes));
        let commits = commits.map_ok(|(key, _)| (id_in(&key), id_in(&key)));
        let objects = self.metadata.scan_all(repository.key::<TagObject>().with(&bytes));
        let objects = objects.map_ok(|(key, object)| (id_in(&key), object.value.commit));
        let (mut found, objects): (Vec<_>, Vec<_>) =
            tokio::try_join!(biased; commits.try_collect(), objects.try_collect())?;
        found.extend(objects);
        found.retain(|(id, _)| id.to_string().starts_with(&digits));
        Ok(if let [(_, commit)] = found[..] { Some(commit) } else { None })
    }
}

fn id_in<R: Record>(key: &Key<R>) -> CommitId {
    CommitId(*key.suffix().last_chunk().expect("the key ends in an id"))
}
