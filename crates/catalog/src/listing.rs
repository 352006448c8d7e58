//! Listing repositories.
//!
//! Repositories are spread over all partitions, so each account keeps an index of its names. A
//! name enters the index before its first record is written, and never leaves: the index may say
//! too much, but never too little.

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Partition, Record};

use crate::{Catalog, Error, Kind, Repository, RepositoryName, RepositoryRecord, Result};

/// How many partitions a listing of everything reads ahead.
const PARTITIONS_AT_ONCE: usize = 8;

#[derive(Serialize, Deserialize)]
struct Listed;

impl Record for Listed {
    // A name enters its owner's index before its repository is made.
    const TABLE: &'static str =
        tessera_metadata::table!("listed", ByField(b'/', 1), copied_last = 20);
    const REPEATABLE: bool = true;
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Puts a name in its owner's index.
    pub async fn list_name(&self, name: &RepositoryName) -> Result<()> {
        let key = self.index(name.kind(), name.owner()).with(name.name());
        Ok(self.metadata.put(&key, &Listed).await?)
    }

    /// The next `limit` records after the name `after`, **tombstones included**. Fewer means that
    /// there are no more. One owner's come in order of name; everyone's in a fixed, arbitrary order.
    pub async fn list(
        &self,
        kind: Kind,
        owner: Option<&str>,
        after: Option<&RepositoryName>,
        limit: usize,
    ) -> Result<Vec<Repository>> {
        match owner {
            Some(owner) => self.list_owner(kind, owner, after, limit).await,
            None => self.list_everyone(kind, after, limit).await,
        }
    }

    /// The first `limit` of an owner's records that are `wanted`, **tombstones included**. It may
    /// read them all.
    pub async fn select(
        &self,
        owner: &str,
        limit: usize,
        wanted: impl Fn(&Repository) -> bool,
    ) -> Result<Vec<Repository>> {
        const PAGE_RECORDS: usize = 256;
        let first_pages = Kind::ALL.map(|kind| self.list_owner(kind, owner, None, PAGE_RECORDS));
        let mut found = Vec::new();
        for (kind, mut page) in Kind::ALL.into_iter().zip(try_join_all(first_pages).await?) {
            loop {
                let after = page.get(PAGE_RECORDS - 1).map(|last| last.name.clone());
                found.extend(page.into_iter().filter(&wanted).take(limit - found.len()));
                let Some(after) = after.filter(|_| found.len() < limit) else { break };
                page = self.list_owner(kind, owner, Some(&after), PAGE_RECORDS).await?;
            }
        }
        Ok(found)
    }

    /// The repositories of one partition, without tombstones.
    pub async fn list_partition(
        &self,
        kind: Kind,
        partition: Partition,
    ) -> Result<Vec<Repository>> {
        let prefix = Key::<RepositoryRecord>::new(partition).with(kind.plural());
        let (mut records, mut found) = (self.metadata.scan_all(prefix), Vec::new());
        while let Some((key, record)) = records.try_next().await? {
            if !record.value.deleted {
                found.push(Repository::read(&name_in(&key)?, record));
            }
        }
        Ok(found)
    }

    async fn list_owner(
        &self,
        kind: Kind,
        owner: &str,
        after: Option<&RepositoryName>,
        limit: usize,
    ) -> Result<Vec<Repository>> {
        if RepositoryName::new(kind, owner, "any").is_err() {
            return Ok(Vec::new());
        }
        let index = self.index(kind, owner);
        let mut after = after.map(|name| index.clone().with(name.name()));
        let mut found = Vec::new();
        while found.len() < limit {
            let lacking = limit - found.len();
            let page = self.metadata.scan(&index, after.as_ref(), lacking).await?;
            let Some((last, _)) = page.last() else { break };
            after = Some(last.clone());
            let names: Vec<_> = page.iter().map(|(key, _)| name_in(key)).collect::<Result<_>>()?;
            let keys: Vec<_> = names.iter().map(|name| self.name_key(name)).collect();
            let records = names.iter().zip(self.metadata.get_many(&keys).await?);
            found
                .extend(records.filter_map(|(name, record)| Some(Repository::read(name, record?))));
            if page.len() < lacking {
                break;
            }
        }
        Ok(found)
    }

    async fn list_everyone(
        &self,
        kind: Kind,
        after: Option<&RepositoryName>,
        limit: usize,
    ) -> Result<Vec<Repository>> {
        let after = after.map(|name| self.name_key(name));
        let first = after.as_ref().map_or(0, |key| usize::from(key.partition().0));
        let scans = self.metadata.partitions().skip(first).map(|partition| {
            let after = after.as_ref().filter(|key| key.partition() == partition);
            let prefix = Key::<RepositoryRecord>::new(partition).with(kind.plural());
            async move { self.metadata.scan(&prefix, after, limit).await }
        });
        let mut pages = stream::iter(scans).buffered(PARTITIONS_AT_ONCE).boxed();
        let mut found = Vec::new();
        while found.len() < limit
            && let Some(page) = pages.try_next().await?
        {
            for (key, record) in page.into_iter().take(limit - found.len()) {
                found.push(Repository::read(&name_in(&key)?, record));
            }
        }
        Ok(found)
    }

    fn index(&self, kind: Kind, owner: &str) -> Key<Listed> {
        let prefix = format!("{}/{owner}/", kind.plural());
        Key::new(self.metadata.partition_of(owner.as_bytes())).with(prefix)
    }
}

fn name_in<R: Record>(key: &Key<R>) -> Result<RepositoryName, Error> {
    String::from_utf8_lossy(key.suffix()).parse()
}
