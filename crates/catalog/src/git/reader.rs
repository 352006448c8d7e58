//! Reads many of a repository's objects for one request.
//!
//! Each commit names the next, so a walk through history would wait for one call after another. Once a walk has
//! proved long, each call therefore brings a page of the table too.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tessera_metadata::{Error as MetadataError, Key, Metadata, Record};
use tessera_runtime::{ErrorKind, charge, patiently};
use tessera_store::RepositoryId;

use super::pieces::Piece;
use super::recent::PieceCache;
use super::{GitObject, READ_AT_ONCE, Stored};
use crate::{Catalog, GitId, Result};

const CALLS_BEFORE_PAGES: usize = 16;
const PAGE_RECORDS: usize = 1000;
/// For each of the two tables.
const MOST_HELD_BYTES: usize = 64 << 20;
const RECORD_BYTES: usize = 192;
/// A pack that has begun cannot be sent again.
const LONGEST_OUTAGE: Duration = Duration::from_secs(120);

/// A record that a reader may hold.
pub(super) trait Holdable: Record + Clone + Send + Sync + 'static {
    fn bytes(&self) -> usize;
}

/// The records of one table that a reader holds, each under the end of its key.
pub(super) struct Held<R: Holdable> {
    metadata: Metadata,
    prefix: Key<R>,
    records: HashMap<Box<[u8]>, R>,
    bytes: usize,
    charged_bytes: usize,
    calls: usize,
    /// Where the next page starts, unless there is to be none.
    pages: Option<Option<Key<R>>>,
}

impl<R: Holdable> Held<R> {
    pub(super) fn new(metadata: &Metadata, repository: RepositoryId) -> Self {
        Self {
            metadata: metadata.clone(),
            prefix: repository.key(),
            records: HashMap::new(),
            bytes: 0,
            charged_bytes: 0,
            calls: 0,
            pages: Some(None),
        }
    }
}

#[tessera_runtime::boxed]
impl<R: Holdable> Held<R> {
    pub(super) async fn get(&mut self, names: &[&[u8]]) -> Result<Vec<Option<R>>> {
        let mut found = Vec::from_iter(names.iter().map(|it| self.records.get(*it).cloned()));
        let cold = Vec::from_iter((0..names.len()).filter(|at| found[*at].is_none()));
        if cold.is_empty() {
            tokio::task::coop::consume_budget().await;
            return Ok(found);
        }
        self.calls += 1;
        let keys = Vec::from_iter(cold.iter().map(|at| self.prefix.clone().with(names[*at])));
        let (metadata, prefix) = (&self.metadata, &self.prefix);
        let after = self.pages.as_ref().filter(|_| self.calls > CALLS_BEFORE_PAGES);
        let read = || async {
            let page = async {
                let Some(after) = after else { return Ok(None) };
                metadata.scan(prefix, after.as_ref(), PAGE_RECORDS).await.map(Some)
            };
            tokio::try_join!(biased; metadata.get_many(&keys), page)
        };
        let may_pass = |error: &MetadataError| error.kind() == ErrorKind::Retry;
        let (records, page) = patiently(LONGEST_OUTAGE, may_pass, read).await?;
        if self.bytes > MOST_HELD_BYTES {
            (self.records, self.bytes) = Default::default();
        }
        if let Some(page) = page {
            let next = page.get(PAGE_RECORDS - 1).map(|(key, _)| Some(key.clone()));
            for (key, record) in page {
                self.hold(&key.suffix()[size_of::<RepositoryId>()..], record.value);
            }
            self.pages = next.filter(|_| self.bytes < MOST_HELD_BYTES * 3 / 4);
        }
        for (at, record) in cold.into_iter().zip(records) {
            found[at] = record.map(|it| it.value).inspect(|it| self.hold(names[at], it.clone()));
        }
        charge(self.bytes.saturating_sub(self.charged_bytes)).await;
        self.charged_bytes = self.charged_bytes.max(self.bytes);
        Ok(found)
    }

    fn hold(&mut self, name: &[u8], record: R) {
        let bytes = record.bytes() + RECORD_BYTES;
        self.bytes += if self.records.insert(name.into(), record).is_none() { bytes } else { 0 };
    }
}

/// Reads one repository's objects, and holds a bounded number of them.
pub struct GitReader {
    objects: Held<Stored>,
    pieces: Held<Piece>,
    pub(super) cache: Option<Arc<PieceCache>>,
}

impl Catalog {
    /// Makes no call.
    pub fn git_reader(&self, repository: RepositoryId) -> GitReader {
        let metadata = &self.metadata;
        GitReader {
            objects: Held::new(metadata, repository),
            pieces: Held::new(metadata, repository),
            cache: None,
        }
    }
}

#[tessera_runtime::boxed]
impl GitReader {
    /// Reads together the objects that are about to be asked for one by one. Returns which of them there are.
    pub async fn prepare(&mut self, ids: &[GitId]) -> Result<Vec<bool>> {
        let mut present = Vec::with_capacity(ids.len());
        for some in ids.chunks(READ_AT_ONCE) {
            let names = Vec::from_iter(some.iter().map(|id| &id.0[..]));
            present.extend(self.objects.get(&names).await?.iter().map(Option::is_some));
        }
        Ok(present)
    }

    pub(super) async fn get_all(&mut self, ids: &[GitId]) -> Result<Vec<Option<GitObject>>> {
        let mut objects = Vec::with_capacity(ids.len());
        for (id, is_there) in ids.iter().zip(self.prepare(ids).await?) {
            objects.push(if is_there { self.get(*id).await? } else { None });
        }
        Ok(objects)
    }

    /// What the table has for an id.
    pub async fn get(&mut self, id: GitId) -> Result<Option<GitObject>> {
        Ok(match self.objects.get(&[&id.0]).await?.pop().flatten() {
            Some(Stored::Exact(kind, cut)) => Some(GitObject::Exact(
                kind,
                cut.join(&mut self.pieces, self.cache.as_deref()).await?,
            )),
            Some(Stored::Amended(amended, cut)) => Some(GitObject::Amended(
                amended,
                cut.join(&mut self.pieces, self.cache.as_deref()).await?,
            )),
            Some(Stored::File(file)) => Some(GitObject::File(file)),
            None => None,
        })
    }
}
