//! Branches and tags.
//!
//! Invariant (fresh): a deleted ref leaves a tombstone, so that a lost attempt to create it cannot
//! land later and bring it back.

use std::collections::BTreeSet;
use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use futures::{TryFutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction, Version};
use tessera_runtime::{Timestamp, fault};
use tessera_store::{CommitPriority, Prunes, RepositoryId, Retired};

use crate::dropped::MayHaveDropped;
use crate::outdated::DeletedHead;
use crate::{
    Catalog, CommitId, Conventions, Error, File, FileAdded, MAX_ATTEMPTS, RefName, Repository,
    Result, TagMessage, TreeId,
};

/// A commit, with as much of it as a read needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Its id.
    pub commit: CommitId,
    /// How many ancestors it has.
    pub height: u64,
    /// Its files.
    pub tree: TreeId,
    /// The date that it bears, but none after its push. The legacy hub and earlier releases have passed on any.
    pub date: Timestamp,
}

impl Head {
    /// Clocks may differ by so much.
    const MOST_AHEAD: Duration = Duration::from_secs(60);

    /// Its date, unless that has yet to come.
    pub fn credible_date(&self) -> Option<Timestamp> {
        Some(self.date).filter(|it| *it <= Timestamp::now() + Self::MOST_AHEAD)
    }
}

/// The record of a branch or tag. `None` is a tombstone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ref(pub Option<Head>);

impl Record for Ref {
    const TABLE: &'static str = tessera_metadata::table!("ref", WithRepository(Rebuilt));
    const VISIBLE: bool = true;
}

impl RefName {
    /// Where its record is.
    pub fn key(&self, repository: RepositoryId) -> Key<Ref> {
        let kind = match self {
            Self::Branch(_) => "b",
            Self::Tag(_) => "t",
            Self::Other(_) => "x",
        };
        repository.key().with(kind).with(self.short())
    }

    /// Makes `transaction` move this ref, or with `None` delete it. It adds no condition.
    pub fn put(&self, transaction: &mut Transaction, repository: RepositoryId, head: Option<Head>) {
        transaction.put(&self.key(repository), &Ref(head));
    }

    pub(crate) fn in_key(key: &Key<Ref>) -> Self {
        let (kind, name) = key.suffix()[size_of::<RepositoryId>()..].split_at(1);
        let name = String::from_utf8_lossy(name).into_owned();
        match kind {
            b"b" => Self::Branch(name),
            b"x" => Self::Other(name),
            _ => Self::Tag(name),
        }
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// A repository's branches, then its tags and then its other refs, each by name.
    pub async fn refs(&self, repository: RepositoryId) -> Result<Vec<(RefName, Head)>> {
        let refs = self.versioned_refs(repository).await?;
        Ok(refs.into_iter().map(|(name, head, _)| (name, head)).collect())
    }

    /// The same, each with the version of its record.
    pub(crate) async fn versioned_refs(
        &self,
        repository: RepositoryId,
    ) -> Result<Vec<(RefName, Head, Version)>> {
        let records = self.metadata.scan_all(repository.key::<Ref>());
        let live = records.try_filter_map(|(key, record)| async move {
            tessera_runtime::charge(key.suffix().len() + 2 * size_of::<(RefName, Head)>()).await;
            Ok(record.value.0.map(|head| (RefName::in_key(&key), head, record.version)))
        });
        Ok(live.try_collect().await?)
    }

    /// The branches whose heads have any of these files.
    pub async fn branches_with(
        &self,
        repository: RepositoryId,
        files: &BTreeSet<Sha256>,
    ) -> Result<Vec<String>> {
        let mut branches = Vec::new();
        for (name, head) in self.refs(repository).await?.into_iter().filter(|_| !files.is_empty()) {
            let RefName::Branch(branch) = name else { continue };
            let (tree, mut has_any) = (self.tree(repository, head.tree), false);
            let look = |_: &str, file: &File| has_any |= files.contains(&file.sha256);
            tree.visit_unseen(&mut BTreeSet::new(), usize::MAX, look).await?;
            branches.extend(has_any.then_some(branch));
        }
        Ok(branches)
    }

    /// Makes a new branch or tag, even one that git cannot show.
    pub async fn create_ref(
        &self,
        repository: &Repository,
        name: &RefName,
        head: Head,
    ) -> Result<()> {
        name.check()?;
        self.toggle_ref(repository, name, Some(head), "").await
    }

    /// The same for a user, with a message for a tag.
    pub async fn create_ref_with(
        &self,
        repository: &Repository,
        name: &RefName,
        head: Head,
        message: &str,
    ) -> Result<()> {
        name.check()?;
        if let Some(other) = self.ref_in_the_way(repository.id, name).await? {
            return Err(Error::RefInTheWay(other));
        }
        fault::gate("ref-before-creation").await;
        self.toggle_ref(repository, name, Some(head), message).await
    }

    /// A ref beside which git could not keep this new one, as it cannot keep `run/1` beside `run`. One that already
    /// has such neighbours is in nobody's way, since its users have done without git.
    async fn ref_in_the_way(&self, id: RepositoryId, new: &RefName) -> Result<Option<RefName>> {
        let first_inside = async |name: &RefName| {
            let inside = self.metadata.scan_all(name.key(id).with("/"));
            let mut live = pin!(inside.try_filter(|(_, it)| ready(it.value.0.is_some())));
            Result::<_>::Ok(live.try_next().await?.map(|(key, _)| RefName::in_key(&key)))
        };
        let full_name = new.to_string();
        let folders = full_name.match_indices('/').skip(2).map(|(end, _)| &full_name[..end]);
        let names = Vec::from_iter(folders.chain([&*full_name]).map(RefName::in_git));
        let keys = Vec::from_iter(names.iter().map(|name| name.key(id)));
        let (records, inside) =
            futures::try_join!(self.metadata.get_many(&keys).err_into(), first_inside(new))?;
        let live = names
            .into_iter()
            .zip(records)
            .filter(|(_, it)| it.as_ref().is_some_and(|it| it.value.0.is_some()));
        match live.map(|(name, _)| name).next_back() {
            None => Ok(inside),
            // It is refused as one that exists.
            Some(name) if name == *new => Ok(None),
            Some(outer) => Ok(first_inside(&outer).await?.is_none().then_some(outer)),
        }
    }

    /// Deletes a branch or tag. Its commits stay, and can still be read by their ids until a squash.
    pub async fn delete_ref(&self, repository: &Repository, name: &RefName) -> Result<()> {
        if !name.fits_a_key() {
            return Err(Error::RevisionNotFound(name.short().to_owned()));
        }
        self.toggle_ref(repository, name, None, "").await
    }

    /// Creates a ref that is absent, or deletes one that is present.
    async fn toggle_ref(
        &self,
        repository: &Repository,
        name: &RefName,
        head: Option<Head>,
        message: &str,
    ) -> Result<()> {
        let (key, retired) = (name.key(repository.id), repository.id.key::<Retired>());
        let is_branch = matches!(name, RefName::Branch(_));
        let claim_key = is_branch.then(|| CommitPriority::key(repository.id, name.short()));
        let conventions_key = repository.id.key::<Conventions>();
        let (prunes_key, dropped_key) =
            (repository.id.key::<Prunes>(), repository.id.key::<MayHaveDropped>());
        let mut conflicts = 0;
        while conflicts < MAX_ATTEMPTS {
            let keys = (&key, &retired, claim_key.clone(), &conventions_key);
            let ((seen, None, claim, conventions), prunes, dropped) =
                self.metadata.get_together((keys, &prunes_key, &dropped_key)).await?
            else {
                return Err(repository.not_found());
            };
            let default =
                conventions.as_ref().map_or_else(RefName::main, |it| it.value.default_branch());
            if head.is_none() && *name == default {
                return Err(Error::MainBranch);
            }
            let at = match (seen.as_ref().and_then(|seen| seen.value.0), head) {
                (Some(_), Some(_)) => return Err(Error::RefExists(name.clone())),
                (None, None) => {
                    return Err(Error::RevisionNotFound(name.short().to_owned()));
                }
                (Some(at), None) | (None, Some(at)) => at,
            };
            if let Some((key, claim)) = claim_key.as_ref().zip(claim.flatten()) {
                self.store.give_way(key, &claim).await?;
                continue;
            }
            let mut transaction = Transaction::new(key.partition());
            claim_key.iter().for_each(|key| transaction.require(key, None));
            self.store.require_alive(&mut transaction, repository.id);
            transaction.require(&key, seen.map(|seen| seen.version));
            transaction.require(&conventions_key, conventions.map(|seen| seen.version));
            if let (RefName::Tag(_), Some(head)) = (name, head) {
                if prunes.is_some() {
                    self.require_unpruned(repository.id, head.tree).await?;
                }
                if !fault::planted("BUG_TAG_IGNORES_PRUNES") {
                    transaction.require(&prunes_key, prunes.map(|seen| seen.version));
                }
            }
            match dropped {
                Some(_) => transaction.put(&dropped_key, &MayHaveDropped),
                None => transaction.require(&dropped_key, None),
            }
            name.put(&mut transaction, repository.id, head);
            if let RefName::Tag(tag) = name {
                TagMessage::set(&mut transaction, repository.id, tag, at.commit, message);
            }
            if head.is_some() {
                FileAdded::note_any(&mut transaction, repository.id);
            } else if is_branch {
                DeletedHead::note(&mut transaction, repository.id, at);
            }
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(());
            }
            conflicts += 1;
        }
        Err(Error::Contended)
    }
}
