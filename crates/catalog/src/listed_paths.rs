//! The places of an object when `lfs-files` last showed it to each token: the path and ref that were shown,
//! and every use that it had (`uses.rs`).
//!
//! People choose what to purge by a listing, but a purge names only hashes. These records let it be
//! refused if the bytes have since gained a place.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, MAX_BYTES, MAX_OPERATIONS, Record, Transaction};
use tessera_runtime::{ErrorKind, Reserve};
use tessera_store::{RepositoryId, Retired};

use crate::uses::{MOST_USES, Uses};
use crate::{Catalog, Error, MAX_ATTEMPTS, Result};

const MOST_TOKENS: usize = 8;
const NOTED_AT_ONCE: usize = MAX_OPERATIONS / 2;
const MOST_RECORD_BYTES: usize = (MOST_TOKENS + 1) * (MOST_USES + 1) * size_of::<[Digest; 2]>();
const _: () = assert!(NOTED_AT_ONCE * MOST_RECORD_BYTES < MAX_BYTES);

/// Stands for a token's id, or for a ref and a path.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 8]);

impl Digest {
    /// That of this text.
    pub fn of(text: impl AsRef<[u8]>) -> Self {
        Self(*Sha256::of(text.as_ref()).0.first_chunk().expect("a hash is longer"))
    }

    /// That of a path on the ref with this short name.
    pub(crate) fn of_place(reference: &str, path: &str) -> Self {
        Self::of(format!("{reference}\0{path}"))
    }

    /// One that stands for both.
    pub(crate) fn and(self, other: Self) -> Self {
        Self::of([self.0, other.0].as_flattened())
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ListedPaths {
    /// Tokens, once for each of their places, with the oldest first.
    tokens: Vec<(Digest, Digest)>,
    /// The places that all the tokens had that were pushed out. It is empty only if none was.
    of_others: Vec<Digest>,
}

impl ListedPaths {
    /// A token that is not here may be one that was pushed out.
    fn shown_to(&self, token: Digest) -> Option<Vec<Digest>> {
        let own = self.tokens.iter().filter(|it| it.0 == token).map(|it| it.1).collect();
        [own, self.of_others.clone()].into_iter().find(|it: &Vec<_>| !it.is_empty())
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
    const TABLE: &'static str = tessera_metadata::table!("listed-paths", WithRepository);
    const REPEATABLE: bool = true;
}

fn key(repository: RepositoryId, sha256: &Sha256) -> Key<ListedPaths> {
    repository.key().with(sha256.as_bytes())
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Call it before `token` is `shown` these objects, each with a ref's short name and a path, which may be
    /// empty. A use that is left out will count as a new one. It writes only what has changed.
    pub async fn note_listing(
        &self,
        repository: RepositoryId,
        token: Digest,
        shown: &[(Sha256, &str, &str)],
        uses: &Uses,
    ) -> Result<()> {
        let listed = Vec::from_iter(shown.iter().map(|(sha256, reference, path)| {
            let uses = uses.0.get(sha256).into_iter().flatten().map(|it| it.digest);
            (*sha256, uses.chain([Digest::of_place(reference, path)]).collect())
        }));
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
        listed: &[(Sha256, Vec<Digest>)],
        has_room: bool,
    ) -> Result<()> {
        let keys = Vec::from_iter(listed.iter().map(|(sha256, _)| key(repository, sha256)));
        for _ in 0..MAX_ATTEMPTS {
            let read = (keys.clone(), repository.key::<Retired>());
            let (records, None) = self.metadata.get_together(read).await? else {
                return Err(tessera_store::Error::Retired.into());
            };
            let (mut transaction, mut is_news) = (Transaction::new(repository.partition()), false);
            for ((key, (_, places)), record) in keys.iter().zip(listed).zip(records) {
                let (paths, version) = record.map(|it| (it.value, it.version)).unzip();
                let mut paths: ListedPaths = paths.unwrap_or_default();
                if paths.shown_to(token).map_or(has_room, |before| before != *places) {
                    paths.show(token, places);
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

    /// The places of those objects that `token` has been shown.
    pub(crate) async fn listed_paths(
        &self,
        repository: RepositoryId,
        token: Digest,
        objects: Vec<Sha256>,
    ) -> Result<BTreeMap<Sha256, Vec<Digest>>> {
        let keys = Vec::from_iter(objects.iter().map(|sha256| key(repository, sha256)));
        let records = objects.into_iter().zip(self.metadata.get_many(&keys).await?);
        let paths =
            records.filter_map(|(sha256, record)| Some((sha256, record?.value.shown_to(token)?)));
        Ok(paths.collect())
    }
}
