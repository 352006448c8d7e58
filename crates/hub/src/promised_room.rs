//! The room that strangers' large files take in a quota, while only the legacy hub has them.
//!
//! A pull request's files go to that hub's own URLs, and count only once they are copied. So they are
//! recorded before their URLs are given out, and must all fit together.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_catalog::{Error as CatalogError, Repository};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_runtime::{ErrorKind, Timestamp};
use tessera_store::RepositoryId;

use crate::upstream::Whereabouts;
use crate::{Hub, Object, Result, hold};

/// So long a file is waited for. It is longer than hubs' URLs usually work.
const UPLOAD_TIME: Duration = Duration::from_secs(2 * 24 * 3600);
/// They must fit in one record.
const MOST_FILES: usize = 8192;

/// One account's files, each with its size and when it was last offered a URL.
#[derive(Default, Serialize, Deserialize)]
struct Promised(BTreeMap<RepositoryId, BTreeMap<Sha256, (u64, Timestamp)>>);

impl Record for Promised {
    const TABLE: &'static str = tessera_metadata::table!("promised-room", ByKey);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Hub {
    /// Takes room for files that a stranger is to send to the legacy hub. Returns false if they do not fit.
    pub async fn promise_room(&self, repository: &Repository, objects: &[Object]) -> Result<bool> {
        let (metadata, owner) = (self.store.metadata(), repository.name.owner());
        if hold(|| self.store.quota_bytes(owner)).await?.is_none() {
            return Ok(true);
        }
        let key = Key::<Promised>::new(metadata.partition_of(owner.as_bytes())).with(owner);
        hold(|| async {
            let found = metadata.get(&key).await.map_err(CatalogError::from)?;
            let (promised, version) = found.map(|it| (it.value, it.version)).unzip();
            let mut promised = self.under_present_ids(promised.unwrap_or_default(), owner).await?;
            for object in objects {
                let entry =
                    promised.0.entry(repository.id).or_default().entry(object.sha256).or_default();
                *entry = (entry.0.max(object.size), Timestamp::now());
            }
            self.keep_uncounted(&mut promised).await?;
            let sizes =
                Vec::from_iter(promised.0.values().flat_map(|it| it.values()).map(|it| it.0));
            let all = sizes.iter().fold(0, |all: u64, size| all.saturating_add(*size));
            match self.store.require_room(repository.id, &[(all, Some(Sha256::default()))]).await {
                Err(refusal) if refusal.kind() == ErrorKind::Denied => return Ok(false),
                _ if sizes.len() > MOST_FILES => return Ok(false),
                outcome => outcome?,
            }
            let stored =
                metadata.put_if(&key, version, &promised).await.map_err(CatalogError::from)?;
            stored.is_committed().then_some(true).ok_or(crate::Error::from(CatalogError::Contended))
        })
        .await
    }

    /// Follows each repository through its renames, and leaves out those that `owner` no longer has.
    async fn under_present_ids(
        &self,
        Promised(earlier): Promised,
        owner: &str,
    ) -> Result<Promised> {
        let mut promised = Promised::default();
        for (id, files) in earlier {
            let mut present = self.catalog.follow(id).await?;
            if let (None, Some(records)) = (&present, &self.takeover_records)
                && let Some(Whereabouts::At(renamed)) = records.whereabouts(id).await?
            {
                present = Some(*renamed);
            }
            if let Some(present) = present.filter(|it| it.name.owner() == owner) {
                promised.0.entry(present.id).or_default().extend(files);
            }
        }
        Ok(promised)
    }

    /// Leaves out the files that have been copied, and those that never came.
    async fn keep_uncounted(&self, Promised(promised): &mut Promised) -> Result<()> {
        for (&id, files) in promised.iter_mut() {
            let hashes = Vec::from_iter(files.keys().copied());
            for (sha256, root) in hashes.iter().zip(self.store.roots(id, &hashes).await?) {
                if root.is_some() {
                    files.remove(sha256);
                }
            }
            let due = Vec::from_iter(
                files.iter().filter(|(_, it)| it.1.age() > UPLOAD_TIME).map(|it| *it.0),
            );
            let sizes = match self.catalog.find(id).await? {
                Some(repository) => self.rootless_sizes(&repository, &due).await?,
                None => vec![None; due.len()],
            };
            for (sha256, _) in due.iter().zip(sizes).filter(|(_, size)| size.is_none()) {
                files.remove(sha256);
            }
        }
        promised.retain(|_, files| !files.is_empty());
        Ok(())
    }
}
