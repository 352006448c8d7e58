//! Grants: which chunks of a pack someone may name in a file of their own.
//!
//! Invariant (knowing a hash grants nothing): a chunk is granted only to someone who sent its
//! bytes. Chunks that were only offered are named through [excerpts](super::excerpt).
//!
//! Xet's verification hashes are not enough. They follow from chunk hashes, and the hash of a pack
//! of one chunk is that chunk's hash.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, Pack};
use tessera_metadata::{Key, Metadata, Record, Transaction, Versioned};
use tessera_runtime::Timestamp;

use crate::{Error, Result, Store};

const RENEW_AFTER: Duration = Duration::from_secs(7 * 24 * 3600);
const WRITES_AT_ONCE: usize = 32;

/// Whoever holds grants: one for each set of rights, and for each client-side cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, std::hash::Hash, Serialize, Deserialize)]
pub struct Grantee(pub [u8; 16]);

/// Lets one grantee name some chunks of one pack. Losing it only makes a client send them again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackGrant {
    pub(super) chunks: ChunkSet,
    /// When it was last given or, give or take a week, used.
    pub renewed: Timestamp,
}

impl Record for PackGrant {
    const TABLE: &'static str = tessera_metadata::table!("grant", ByFirstBytes(32));
    const REPEATABLE: bool = true;
}

impl PackGrant {
    /// How long an unused grant must be kept. Clients trust their caches for 21 days.
    pub const LIFETIME: Duration = Duration::from_secs(35 * 24 * 3600);

    /// A grant of these chunks that is given now.
    pub fn new(chunks: ChunkSet) -> Self {
        Self { chunks, renewed: Timestamp::now() }
    }

    /// It lies beside the pack's record, and its suffix starts with the pack's hash.
    fn key(metadata: &Metadata, pack: &Hash, grantee: Grantee) -> Key<Self> {
        Key::new(metadata.partition_of(pack.as_bytes()))
            .with(pack.as_bytes())
            .with(grantee.0)
            .with("sent")
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// A write that grants a whole pack. No earlier grant can be of more, so it needs no condition.
    pub(super) fn granting(&self, grantee: Grantee, pack: &Pack) -> Transaction {
        let key = PackGrant::key(self.metadata(), &pack.hash, grantee);
        let mut transaction = Transaction::new(key.partition());
        transaction.put(&key, &PackGrant::new(pack.table.present()));
        transaction
    }

    /// Insists that every one of these chunks has been granted.
    pub(super) async fn require_grants(
        &self,
        grantee: Grantee,
        chunks: &BTreeMap<Hash, ChunkSet>,
    ) -> Result<()> {
        let held = self.grants(grantee, chunks).await?;
        for ((pack, wanted), (_, grant)) in chunks.iter().zip(&held) {
            if !grant.as_ref().is_some_and(|grant| grant.value.chunks.contains_all(wanted)) {
                return Err(Error::NotGranted { pack: *pack });
            }
        }
        self.extend_grants(chunks, held).await
    }

    /// The packs of which all of these chunks have been granted.
    pub(super) async fn granted(
        &self,
        grantee: Grantee,
        chunks: &BTreeMap<Hash, ChunkSet>,
    ) -> Result<Vec<Hash>> {
        let held = chunks.iter().zip(self.grants(grantee, chunks).await?);
        let granted = held.filter(|((_, wanted), (_, grant))| {
            grant.as_ref().is_some_and(|grant| grant.value.chunks.contains_all(wanted))
        });
        Ok(granted.map(|((pack, _), _)| *pack).collect())
    }

    async fn grants(
        &self,
        grantee: Grantee,
        chunks: &BTreeMap<Hash, ChunkSet>,
    ) -> Result<Vec<Held>> {
        let keys: Vec<_> =
            chunks.keys().map(|pack| PackGrant::key(self.metadata(), pack, grantee)).collect();
        let grants = self.patiently(|| self.metadata().get_many(&keys)).await?;
        Ok(keys.into_iter().zip(grants).collect())
    }

    async fn extend_grants(
        &self,
        chunks: &BTreeMap<Hash, ChunkSet>,
        held: Vec<Held>,
    ) -> Result<()> {
        let mut writes = Vec::new();
        for (wanted, (key, grant)) in chunks.values().zip(held) {
            if !suffices(grant.as_ref(), wanted) {
                writes.push(async move {
                    self.patiently(|| self.extend_grant(&key, grant.clone(), wanted)).await
                });
            }
        }
        stream::iter(writes).buffer_unordered(WRITES_AT_ONCE).try_collect().await
    }

    async fn extend_grant(
        &self,
        key: &Key<PackGrant>,
        mut held: Option<Versioned<PackGrant>>,
        wanted: &ChunkSet,
    ) -> Result<()> {
        while !suffices(held.as_ref(), wanted) {
            let mut transaction = Transaction::new(key.partition());
            transaction.require(key, held.as_ref().map(|held| held.version));
            let chunks =
                held.map_or_else(|| wanted.clone(), |held| held.value.chunks.union(wanted));
            transaction.put(key, &PackGrant { chunks, renewed: Timestamp::now() });
            if self.commit(transaction).await?.is_some() {
                break;
            }
            held = self.metadata().get(key).await?;
        }
        Ok(())
    }
}

type Held = (Key<PackGrant>, Option<Versioned<PackGrant>>);

fn suffices(held: Option<&Versioned<PackGrant>>, wanted: &ChunkSet) -> bool {
    held.is_some_and(|held| {
        held.value.chunks.contains_all(wanted) && held.value.renewed.age() < RENEW_AFTER
    })
}
