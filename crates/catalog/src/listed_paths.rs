//! The path and the ref under which `lfs-files` last showed an object to each token.
//!
//! People choose what to purge by a listing, but a purge names only hashes. These records let it be refused if
//! the bytes have moved since, or have been named again (`listed_refs.rs`).

use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, MAX_OPERATIONS, Record, Transaction};
use tessera_runtime::{ErrorKind, Reserve};
use tessera_store::{RepositoryId, Retired};

use crate::listed_refs::ListedRefs;
use crate::tree::is_half_full;
use crate::{Catalog, Error, MAX_ATTEMPTS, Result};

const MOST_TOKENS: usize = 8;
const NOTED_AT_ONCE: usize = MAX_OPERATIONS / 2;

/// Stands for a token's id, or for a ref and a path.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(pub(crate) [u8; 8]);

impl Digest {
    /// That of this text.
    pub fn of(text: impl AsRef<[u8]>) -> Self {
        Self(*Sha256::of(text.as_ref()).0.first_chunk().expect("a hash is longer"))
    }

    /// That of a path on the ref with this short name.
    pub(crate) fn of_place(reference: &str, path: &str) -> Self {
        Self::of(format!("{reference}\0{path}"))
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ListedPaths {
    /// Tokens and their places, with the oldest first. A record from before format level five has several for each.
    tokens: Vec<(Digest, Digest)>,
    /// The places that all the tokens had that were pushed out. It is empty only if none was.
    of_others: Vec<Digest>,
}

/// What a token was shown of an object.
pub(crate) struct Shown {
    pub(crate) places: Vec<Digest>,
    /// If not, the token may be one that was pushed out.
    pub(crate) is_own: bool,
}

impl ListedPaths {
    fn shown_to(&self, token: Digest) -> Option<Shown> {
        let own = Vec::from_iter(self.tokens.iter().filter(|it| it.0 == token).map(|it| it.1));
        let is_own = !own.is_empty();
        let places = if is_own { own } else { self.of_others.clone() };
        (!places.is_empty()).then_some(Shown { places, is_own })
    }

    /// Adds what an earlier record says of other tokens.
    fn inherit(&mut self, mut earlier: Self) {
        earlier.of_others.retain(|it| self.of_others.is_empty() || self.of_others.contains(it));
        if earlier.of_others.is_empty() && !self.of_others.is_empty() {
            earlier.of_others.push(Digest::of(""));
        }
        for own in self.tokens.chunk_by(|a, b| a.0 == b.0) {
            earlier.show(own[0].0, &Vec::from_iter(own.iter().map(|it| it.1)));
        }
        *self = earlier;
    }

    fn show(&mut self, token: Digest, places: &[Digest]) {
        self.tokens.retain(|it| it.0 != token);
        self.tokens.extend(places.iter().map(|place| (token, *place)));
        let counts = Vec::from_iter(self.tokens.chunk_by(|a, b| a.0 == b.0).map(<[_]>::len));
        if counts.len() > MOST_TOKENS {
            let mut common = Vec::from_iter(self.tokens.drain(..counts[0]).map(|it| it.1));
            common.retain(|it| self.of_others.is_empty() || self.of_others.contains(it));
            self.of_others = if common.is_empty() { vec![Digest::of("")] } else { common };
        }
    }
}

impl Record for ListedPaths {
    const TABLE: &'static str = tessera_metadata::table!("listed-paths", WithRepository(Moved));
    const REPEATABLE: bool = true;
}

fn key(repository: RepositoryId, sha256: &Sha256) -> Key<ListedPaths> {
    repository.key().with(sha256.as_bytes())
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Call it before `token` is `shown` these objects, each with a ref's short name and a path, which may be
    /// empty. It writes only what has changed.
    pub async fn note_listing(
        &self,
        repository: RepositoryId,
        token: Digest,
        shown: &[(Sha256, &str, &str)],
    ) -> Result<()> {
        let listed =
            shown.iter().map(|(sha256, name, path)| (*sha256, Digest::of_place(name, path)));
        let listed = Vec::from_iter(listed);
        for batch in listed.chunks(NOTED_AT_ONCE) {
            match self.note_batch(repository, token, batch, true).await {
                // Purges make room. Without a record nothing is refused, but an old one must not stay.
                Err(error) if error.kind() == ErrorKind::Full => {
                    Reserve::open_to(self.note_batch(repository, token, batch, false)).await?
                }
                noted => noted?,
            }
        }
        Ok(())
    }

    async fn note_batch(
        &self,
        repository: RepositoryId,
        token: Digest,
        listed: &[(Sha256, Digest)],
        has_room: bool,
    ) -> Result<()> {
        let keys = Vec::from_iter(listed.iter().map(|(sha256, _)| key(repository, sha256)));
        for _ in 0..MAX_ATTEMPTS {
            let read = (keys.clone(), repository.key::<Retired>());
            let (records, None) = self.metadata.get_together(read).await? else {
                return Err(tessera_store::Error::Retired.into());
            };
            let (mut transaction, mut is_news) = (Transaction::new(repository.partition()), false);
            for ((key, (_, place)), record) in keys.iter().zip(listed).zip(records) {
                let (paths, version) = record.map(|it| (it.value, it.version)).unzip();
                let mut paths: ListedPaths = paths.unwrap_or_default();
                if paths.shown_to(token).map_or(has_room, |before| before.places != [*place]) {
                    paths.show(token, &[*place]);
                    transaction.require(key, version);
                    transaction.put(key, &paths);
                    is_news = true;
                }
            }
            self.store.require_alive(&mut transaction, repository);
            if !is_news || self.metadata.commit(transaction).await?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Makes the listings of a copy that was left under an old name count in its `successor`. Safe to repeat.
    pub async fn inherit_listings(&self, old: RepositoryId, successor: RepositoryId) -> Result<()> {
        self.merge_table(old, successor, ListedPaths::inherit).await?;
        self.merge_table(old, successor, |_newer: &mut ListedRefs, _| {}).await
    }

    async fn merge_table<R: Record + Clone + PartialEq + Send + 'static>(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        merge: fn(&mut R, R),
    ) -> Result<()> {
        let mut batches = self.metadata.scan_all(from.key::<R>()).try_chunks(NOTED_AT_ONCE);
        while let Some(batch) = batches.try_next().await.map_err(|failed| failed.1)? {
            let moved = |key: &Key<R>| to.key().with(&key.suffix()[size_of::<RepositoryId>()..]);
            let keys = Vec::from_iter(batch.iter().map(|(key, _)| moved(key)));
            let (records, mut writes) = (self.metadata.get_many(&keys).await?, Vec::new());
            for ((key, (_, earlier)), record) in keys.iter().zip(batch).zip(records) {
                let (before, version) = record.map(|it| (it.value, it.version)).unzip();
                let mut merged = before.clone().unwrap_or_else(|| earlier.value.clone());
                merge(&mut merged, earlier.value);
                if before.as_ref() != Some(&merged) {
                    if writes.last().is_none_or(is_half_full) {
                        writes.push(Transaction::new(to.partition()));
                    }
                    let transaction = writes.last_mut().expect("there is one");
                    self.store.require_alive(transaction, to);
                    transaction.require(key, version);
                    transaction.put(key, &merged);
                }
            }
            for transaction in writes {
                if !self.metadata.commit(transaction).await?.is_committed() {
                    return Err(Error::Contended);
                }
            }
        }
        Ok(())
    }

    /// The places of those objects that `token` has been shown.
    pub(crate) async fn listed_paths(
        &self,
        repository: RepositoryId,
        token: Digest,
        objects: Vec<Sha256>,
    ) -> Result<BTreeMap<Sha256, Shown>> {
        let keys = Vec::from_iter(objects.iter().map(|sha256| key(repository, sha256)));
        let records = objects.into_iter().zip(self.metadata.get_many(&keys).await?);
        let paths =
            records.filter_map(|(sha256, record)| Some((sha256, record?.value.shown_to(token)?)));
        Ok(paths.collect())
    }
}
