//! Making, finding, listing and deleting buckets.
//!
//! All users share one set of names. A name's record leads to a repository, and the bucket exists for
//! as long as that does. So the repository is made first, and to delete it is to delete the bucket.
//!
//! Invariant (saved): a bucket is deleted only on condition that no key was written since it was
//! seen to have none.

use tessera_accounts::{Access, Caller, Origin};
use tessera_catalog::{Error as CatalogError, Repository, RepositoryName, RepositoryRecord};
use tessera_hub::Error as HubError;
use tessera_keyspace::{Custody, Selection};
use tessera_metadata::{Effects, Key, Version};
use tessera_runtime::{Timestamp, fault};
use tessera_store::RepositoryId;

use crate::layout::make_for_legacy;
use crate::{
    BucketRecord, Buckets, Error, Layout, Portion, Requester, Result, Stage, Upstream, hold,
};

/// A bucket for which one request has been authorised.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) buckets: Buckets,
    pub(crate) requester: Requester,
    /// The name of the repository that stands for it.
    pub name: RepositoryName,
    pub(crate) layout: Layout,
}

#[tessera_runtime::boxed]
impl Buckets {
    /// The bucket of this name, if the requester has this access to it.
    pub async fn open(&self, requester: &Requester, name: &str, access: Access) -> Result<Bucket> {
        let is_alive = |it: Bucket| async move { Ok(it.layout.root.keys.last_write().await?) };
        Ok(self.open_with(requester, (name, access), is_alive).await?.0)
    }

    /// Opens a bucket and makes a `read` of it, usually in one call. That read must notice a deletion.
    pub(crate) async fn open_with<T, F: Future<Output = Result<T>>>(
        &self,
        requester: &Requester,
        (name, access): (&str, Access),
        read: impl Fn(Bucket) -> F,
    ) -> Result<(Bucket, T)> {
        let mut guess = self.0.likely.get(name);
        loop {
            let (is_guess, record) = match guess.take() {
                Some(record) => (true, record),
                None => (false, hold(|| self.find(name)).await?.1.ok_or(Error::NoSuchBucket)?),
            };
            let layout = self.layout_of(name, record)?;
            let bucket = Bucket {
                buckets: self.clone(),
                requester: requester.clone(),
                name: layout.root.name.clone(),
                layout,
            };
            let found = match admit(&requester.caller, access, &bucket.name) {
                Ok(()) => hold(|| read(bucket.clone())).await,
                Err(refusal) => Err(refusal),
            };
            match found {
                Err(Error::NoSuchBucket | Error::AccessDenied) if is_guess => {}
                found => return Ok((bucket, found?)),
            }
        }
    }

    /// Makes a bucket, which belongs to the requester's user.
    pub async fn create(&self, requester: &Requester, name: &str) -> Result<()> {
        let (owner, metadata) = (requester.caller.name(), self.0.store.metadata());
        let repository_name = &RepositoryName::of_bucket(owner, name)?;
        admit(&requester.caller, Access::Write, repository_name)?;
        loop {
            let seen = match hold(|| self.find(name)).await? {
                (_, Some(bucket)) if bucket.owner == owner => return Err(Error::AlreadyYours),
                (_, Some(_)) => return Err(Error::NameTaken),
                (seen, None) => seen,
            };
            let repository =
                hold(|| Effects::ignoring(self.repository_for(repository_name))).await?;
            let (key, owner) = (self.key(name), owner.into());
            let record = BucketRecord { owner, repository, depth: 0, is_taken_over: false };
            if hold(|| metadata.put_if(&key, seen, &record)).await?.is_committed() {
                return Ok(());
            }
        }
    }

    /// Gives `owner` a bucket whose keys a legacy bucket answers for, unless the name is in use.
    /// Returns whichever bucket then has the name.
    pub async fn attach(&self, name: &str, owner: &str, depth: u8) -> Result<Layout> {
        let metadata = self.0.store.metadata();
        loop {
            let seen = match self.find(name).await? {
                (_, Some(record)) => return self.layout_of(name, record),
                (seen, None) => seen,
            };
            let root = RepositoryName::of_bucket(owner, name)?;
            let repository = make_for_legacy(self.0.hub.catalog(), &root).await?;
            metadata.put_if(&repository.key(), None, &Stage::Attached).await.map(drop)?;
            let record =
                BucketRecord { owner: owner.into(), repository, depth, is_taken_over: true };
            let outcome = metadata.put_if(&self.key(name), seen, &record).await;
            outcome.map(drop).map_err(tessera_metadata::Error::repeatable)?;
        }
    }

    /// The repositories of the bucket of this name, if there is one.
    pub async fn layout(&self, name: &str) -> Result<Option<Layout>> {
        self.find(name).await?.1.map(|record| self.layout_of(name, record)).transpose()
    }

    fn layout_of(&self, bucket: &str, record: BucketRecord) -> Result<Layout> {
        Layout::new((&self.0.store, self.0.hub.catalog()), bucket, record, self.0.prefixes.clone())
    }

    /// The buckets of the requester's user that the key may read, by name, and when each was made.
    pub async fn list(
        &self,
        Requester { caller, .. }: &Requester,
    ) -> Result<Vec<(String, Timestamp)>> {
        let is_wanted = |it: &Repository| {
            !it.deleted
                && it.name.bucket().is_some()
                && !it.name.name().contains("._")
                && admit(caller, Access::Read, &it.name).is_ok()
        };
        let catalog = self.0.hub.catalog();
        let found = hold(|| catalog.select(caller.name(), usize::MAX, is_wanted)).await?;
        let names = Vec::from_iter(found.iter().filter_map(|it| it.name.bucket()));
        let keys = Vec::from_iter(names.iter().map(|name| self.key(name)));
        let records = hold(|| self.0.store.metadata().get_many(&keys)).await?;
        let mut buckets = Vec::new();
        for ((name, repository), record) in names.into_iter().zip(found).zip(records) {
            if record.is_some_and(|record| record.value.repository == repository.id) {
                buckets.push((name, repository.created_at));
            }
        }
        buckets.sort();
        Ok(buckets)
    }

    /// Makes a bucket's repository, unless an earlier request did, and then failed to take the name.
    async fn repository_for(&self, name: &RepositoryName) -> Result<RepositoryId> {
        let catalog = self.0.hub.catalog();
        match catalog.lookup(name).await?.filter(|found| !found.deleted) {
            Some(found)
                if catalog.has_keys(&found.name, found.id).await?
                    && !catalog.keys(found.id).is_taken_over().await? =>
            {
                Ok(found.id)
            }
            Some(_) => Err(Error::NameOfRepository(name.owner_and_name())),
            None => match Box::pin(self.0.hub.create_for_keys(name)).await {
                Err(HubError::Catalog(CatalogError::RepositoryExists(other))) => {
                    match other == *name {
                        true => Err(Error::Contended),
                        false => Err(Error::NameOfRepository(other.owner_and_name())),
                    }
                }
                made => Ok(made?.id),
            },
        }
    }

    /// The version of a name's record, and that record unless its repository has gone.
    async fn find(&self, name: &str) -> Result<(Option<Version>, Option<BucketRecord>)> {
        let Some(found) = self.0.store.metadata().get(&self.key(name)).await? else {
            return Ok((None, None));
        };
        let record = found.value;
        let repository = RepositoryName::of_bucket(&record.owner, name)?;
        let repository = self.0.hub.catalog().lookup(&repository).await?;
        let is_alive = repository.is_some_and(|it| it.id == record.repository && !it.deleted);
        let record = is_alive.then_some(record);
        record.iter().for_each(|record| self.0.likely.insert(name.into(), record.clone()));
        Ok((Some(found.version), record))
    }

    fn key(&self, name: &str) -> Key<BucketRecord> {
        BucketRecord::key(self.0.store.metadata(), name)
    }
}

#[tessera_runtime::boxed]
impl Bucket {
    /// Deletes it, and with it any open uploads, unless it has a key.
    pub async fn delete(&self) -> Result<()> {
        let (catalog, metadata) = (self.buckets.0.hub.catalog(), self.buckets.0.store.metadata());
        let keys = &self.layout.root.keys;
        hold(|| async {
            catalog.require_deletable(&self.name, keys.repository()).await?;
            let last = keys.last_write().await?;
            if !keys.list(Selection::default(), 1).await?.is_empty() {
                return Err(Error::NotEmpty);
            }
            let seen = catalog.find(keys.repository()).await?.ok_or(Error::NoSuchBucket)?;
            let tombstone = RepositoryRecord { deleted: true, ..seen.record.clone() };
            let mut transaction = catalog.replacing(&self.name, Some(&seen), &tombstone);
            transaction.require(&seen.id.key::<tessera_keyspace::LastWrite>(), Some(last.version));
            fault::gate("bucket-before-deleting").await;
            self.require_writer().await?;
            metadata.commit(transaction).await?.is_committed().then_some(()).ok_or(Error::Contended)
        })
        .await
    }

    pub(crate) fn upstream(&self) -> Result<&dyn Upstream> {
        let upstream = self.buckets.0.upstream.as_deref();
        upstream.filter(|it| it.has(&self.layout.bucket)).ok_or(Error::NoLegacyBucket)
    }

    /// Whether writes to this repository must be offered to the legacy bucket.
    pub(crate) async fn is_legacy(&self, portion: &Portion) -> Result<bool> {
        let is_taken_over = self.layout.record.is_taken_over;
        Ok(is_taken_over && hold(|| portion.keys.custody()).await? < Custody::Frozen)
    }

    /// Refuses unless the key may still write here. A client decides how long its request takes.
    pub(crate) async fn require_writer(&self) -> Result<()> {
        let caller = self.buckets.0.accounts.caller(self.requester.caller.token_id()).await?;
        admit(&caller.ok_or(Error::AccessDenied)?, Access::Write, &self.name)
    }
}

fn admit(caller: &Caller, access: Access, repository: &RepositoryName) -> Result<()> {
    let may = caller.may(access, &repository.to_string(), Origin::Here);
    may.then_some(()).ok_or(Error::AccessDenied)
}
