//! Reads a repository's files back for `verify`, and has the damaged ones fetched again
//! (`models/key_read_back.pml`).
//!
//! Invariant (kept): a copy gives a file another key without reading it, and nothing records where a
//! file came from. So files are found by their roots, which stay put while their keys change.

use std::collections::BTreeSet;
use std::future::ready;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tessera_buckets::{Body, DeclaredBody, hold};
use tessera_chunking::{Sha256, Sha256Hasher};
use tessera_keyspace::{Held, Keyspace, Object};
use tessera_store::{ColdReader, Root};

use super::Verifier;
use super::compare::Outcome;
use crate::{Error, Result};

const FILES_AT_ONCE: usize = 8;

pub(super) struct ReadBack<'a> {
    verifier: &'a Verifier,
    keys: Keyspace,
    cold: ColdReader,
    /// The files that have been read, or found damaged.
    judged: Mutex<BTreeSet<Sha256>>,
}

/// What became of the reading of one file.
pub(super) enum Read {
    Sound { md5: [u8; 16] },
    Deleted,
    Failed(String),
}

#[tessera_runtime::boxed]
impl<'a> ReadBack<'a> {
    pub(super) fn new(verifier: &'a Verifier, keys: Keyspace) -> Self {
        Self { verifier, keys, cold: ColdReader::new(&verifier.store), judged: Mutex::default() }
    }

    /// Reads the file that a key named.
    pub(super) async fn of_key(&self, key: &str, ours: &Object) -> Result<Read> {
        match self.read(&self.cold, ours.sha256).await? {
            Read::Failed(cause) => self.mend(key, ours, cause).await,
            read => Ok(read),
        }
    }

    /// Reads every file that has not been read yet.
    pub(super) fn of_the_rest(&self) -> BoxStream<'_, Result<Outcome>> {
        let roots = self.verifier.store.all_roots(self.keys.repository()).err_into::<Error>();
        let unread = roots.try_filter(|(sha256, _)| ready(!self.judged.lock().contains(sha256)));
        let outcomes = unread.map_ok(|(sha256, root)| self.of_root(sha256, root).boxed());
        outcomes.try_buffered(FILES_AT_ONCE).boxed()
    }

    async fn of_root(&self, sha256: Sha256, root: Root) -> Result<Outcome> {
        let mut read = self.read(&self.cold, sha256).await?;
        let mut name = format!("SHA-256 {sha256}");
        if let Read::Failed(cause) = &read {
            let (catalog, files) = (&self.verifier.catalog, [sha256]);
            let mut paths = hold(|| catalog.paths_of(self.keys.repository(), &files)).await?;
            if let Some((_, path)) = paths.remove(&sha256) {
                name = format!("{path:?}");
                // A repository that has commits has no keys to look at.
                if let Ok((_, held)) = self.keys.look(&[&path]).await
                    && let Held::Known(Some(ours)) = &held[0]
                    && ours.sha256 == sha256
                {
                    read = self.mend(&path, ours, cause.clone()).await?;
                }
            }
        }
        Ok(match read {
            Read::Sound { .. } => Outcome::ReadBack(root.size),
            Read::Deleted => Outcome::Fine,
            Read::Failed(cause) => unreadable(&name, &cause),
        })
    }

    async fn mend(&self, key: &str, ours: &Object, cause: String) -> Result<Read> {
        match self.verifier.mender.mend(&self.keys, key, ours).boxed().await {
            // Even if it was not found there, the mending of another file may have healed its packs.
            Ok(_) => self.read(&ColdReader::new(&self.verifier.store), ours.sha256).await,
            Err(error) => Ok(Read::Failed(format!("{cause}; nor was it fetched again: {error}"))),
        }
    }

    async fn read(&self, cold: &ColdReader, sha256: Sha256) -> Result<Read> {
        let root = || self.verifier.store.root(self.keys.repository(), &sha256);
        let Some(found) = hold(root).await? else { return Ok(Read::Deleted) };
        let (size, pieces) = (found.size, cold.read(&found, 0..found.size).err_into().boxed());
        let (pieces, seen) = Body { size, claims: DeclaredBody::default(), pieces }.checked();
        let read = match hash(pieces).await {
            Ok(hash) if hash == sha256 => {
                Read::Sound { md5: seen.get().expect("it has ended").md5 }
            }
            _ if hold(root).await?.is_none() => return Ok(Read::Deleted),
            Ok(_) => Read::Failed("it has another hash".into()),
            Err(error) => Read::Failed(error.to_string()),
        };
        self.judged.lock().insert(sha256);
        Ok(read)
    }
}

pub(super) fn unreadable(name: &str, cause: &str) -> Outcome {
    Outcome::Problem(format!(
        "our file of {name} does not read back: {cause}. Write it again, or delete it"
    ))
}

pub(crate) async fn hash<E>(mut pieces: BoxStream<'static, Result<Bytes, E>>) -> Result<Sha256, E> {
    let mut hasher = Sha256Hasher::new();
    while let Some(piece) = pieces.try_next().await? {
        hasher.update(&piece);
    }
    Ok(hasher.finish())
}
