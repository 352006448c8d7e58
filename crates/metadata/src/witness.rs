//! A place outside the metadata store where the store notes how far it has come.
//!
//! A store that returns from old disks is consistent in itself, so nothing in it can show that it
//! has lost writes. A count that was kept somewhere else can.

use std::path::Path;

use bytes::Bytes;

use crate::{Error, Result};

/// Keeps a few small named values, apart from the disks of the metadata store.
///
/// A write may land late and put an older value back. The newer one still has its [imprint](Self::imprints).
#[tessera_runtime::boxed]
pub trait ProgressWitness: Send + Sync + 'static {
    /// The copies of a value, of which there are none if it was never written. It is an error, and
    /// not an absence, if no place that keeps copies can be reached.
    async fn read(&self, name: &str) -> Result<Vec<Bytes>>;

    /// Replaces a value, with no retries. After a failure, read the value before trying again.
    async fn write(&self, name: &str, value: Bytes) -> Result<()>;

    /// Some values that were written under a name, among them the greatest. It costs a listing.
    async fn imprints(&self, name: &str) -> Result<Vec<Bytes>> {
        self.read(name).await
    }

    /// Whether the values are in local files. A damaged one then reads the same however often it
    /// is asked for, so the store goes on without it instead of waiting.
    fn is_local(&self) -> bool {
        false
    }

    /// Whether a clone of this node's disk would reach the same witness, and so the same objects.
    fn is_shared(&self) -> bool;

    /// The names of all notices. A notice is an empty value whose name is never used for another.
    async fn notices(&self) -> Result<Vec<String>>;

    /// Adds a notice, and then returns the names of all that are in the same place. A place that is
    /// full or refuses writes is only read, so that a store can still make room there.
    async fn post_notice(&self, name: &str) -> Result<Vec<String>>;

    /// Removes a notice, if it is there.
    async fn remove_notice(&self, name: &str) -> Result<()>;

    /// A folder on this node's own disk, for evidence that has not reached the witness yet.
    fn own_folder(&self) -> &Path;
}

const DAMAGED: &str = "the record of its progress is damaged";

impl Error {
    /// Whether every copy of the witness's record was damaged. That passes only if the answers were false.
    pub fn is_damaged_progress(&self) -> bool {
        matches!(self, Self::Unavailable { cause } if cause.contains(DAMAGED))
    }
}

/// A point in the history of a store, or of one etcd group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Checkpoint {
    /// How many batches of writes it had applied.
    pub(crate) progress: u64,
    /// Drawn at random, and stored in the metadata before it is given to the witness. It tells
    /// apart two copies of a store that have each made as many writes. Zero if there is none.
    pub(crate) token: u64,
}

#[tessera_runtime::boxed]
impl Checkpoint {
    /// The latest checkpoint that the witness has under `name`. If every copy is damaged, it cannot
    /// tell, and that is an error unless the witness is local.
    pub(crate) async fn witnessed(witness: &dyn ProgressWitness, name: &str) -> Result<Self> {
        let copies = witness.read(name).await?;
        match Self::latest(&copies) {
            None if !copies.is_empty() && !witness.is_local() => Err(Error::Unavailable {
                cause: format!(
                    "{DAMAGED}; if that lasts, remove the objects markers/progress/*/{name}"
                ),
            }),
            latest => Ok(latest.unwrap_or_default()),
        }
    }

    /// Like [`Self::witnessed`], even if a late write has put an older checkpoint back.
    pub(crate) async fn ever_witnessed(witness: &dyn ProgressWitness, name: &str) -> Result<Self> {
        let current = Self::witnessed(witness, name).await?;
        // No write removes a checkpoint, so there has been none, or the operator has removed it.
        if current == Self::default() {
            return Ok(current);
        }
        Ok(current.max(Self::latest(&witness.imprints(name).await?).unwrap_or_default()))
    }

    /// The latest of the copies that are not damaged.
    pub(crate) fn latest(copies: &[Bytes]) -> Option<Self> {
        copies.iter().filter_map(|copy| Self::decode(copy)).max()
    }

    /// The name of the notice of this checkpoint. Names sort by their progress.
    pub(crate) fn notice(self) -> String {
        format!("{:020}-{:016x}", self.progress, self.token)
    }

    pub(crate) fn of_notice(name: &str) -> Option<Self> {
        let (progress, token) = name.split_once('-')?;
        Some(Self { progress: progress.parse().ok()?, token: u64::from_str_radix(token, 16).ok()? })
    }

    /// Encoded checkpoints sort by their progress.
    pub(crate) fn encode(self) -> Bytes {
        let body = [self.progress.to_be_bytes(), self.token.to_be_bytes()].concat();
        [&body[..], &crc32c::crc32c(&body).to_be_bytes()].concat().into()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (progress, rest) = bytes.split_first_chunk()?;
        let token = u64::from_be_bytes(*rest.first_chunk()?);
        let decoded = Self { progress: u64::from_be_bytes(*progress), token };
        (decoded.encode() == bytes).then_some(decoded)
    }
}
