//! Whole-file uploads in parts, so that a broken connection costs one part.
//! [`tessera_store::Parts`] stores, hashes and joins them, as it does for S3.
//!
//! Invariant (saved): a part acknowledges nothing. Completing does, and only once the parts have been
//! seen to have the ticket's SHA-256, they are a root, and until the switch the legacy hub has the file.

use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use serde::{Deserialize, Serialize};
use tessera_catalog::Repository;
use tessera_chunking::Sha256;
use tessera_metadata::{FormatLevel, Key, Partition, Record};
use tessera_store::{DeclaredFile, Error as StoreError, Part, Parts, UploadId};

use crate::{Error, Hub, Object, Result, UploadTicket, hold};

/// Parts grow so that a file has about this many at most.
const MOST_PARTS_OF_A_FILE: u64 = 4096;
/// The same for a batch, whose answer has a URL for each.
const MOST_PARTS_OF_A_BATCH: u64 = 32_768;

/// No store behind a hub takes shorter parts, so the upstream is not asked for the sake of shorter files.
const SHORTEST_UPSTREAM_PART_BYTES: u64 = 4 << 20;
const UPSTREAM_PATIENCE: Duration = Duration::from_secs(2);

/// The length of the parts that the upstream asked for, or zero if it took our own length whole. A proxy
/// in front of it may take no more, and may outlive it.
#[derive(Serialize, Deserialize)]
struct UpstreamParts(u64);

impl Record for UpstreamParts {
    const TABLE: &'static str = tessera_metadata::table!("upstream-parts", First);
}

impl UpstreamParts {
    fn key() -> Key<Self> {
        Key::new(Partition(0))
    }
}

impl UploadTicket {
    /// How many parts it comes in: none if it comes whole.
    pub fn parts(&self) -> u32 {
        self.part_bytes.map_or(0, |bytes| self.object.size.div_ceil(bytes) as u32)
    }

    /// The length of the part with this number, if there is one. They are numbered from 1.
    pub fn size_of_part(&self, number: u32) -> Option<u64> {
        let bytes = self.part_bytes.filter(|_| (1..=self.parts()).contains(&number))?;
        Some(bytes.min(self.object.size - u64::from(number - 1) * bytes))
    }
}

#[tessera_runtime::boxed]
impl Hub {
    /// The length of the parts in which these objects had better be sent, if any of them is long.
    pub async fn part_bytes_for(&self, objects: &[Object]) -> Option<u64> {
        let mut least = self.settings.upload_part_bytes;
        let all = objects.iter().fold(0, |all: u64, object| all.saturating_add(object.size));
        let longest = objects.iter().map(|it| it.size).max().unwrap_or(0);
        if least > 0 && longest > SHORTEST_UPSTREAM_PART_BYTES {
            let theirs = tokio::time::timeout(UPSTREAM_PATIENCE, self.upstream_part_bytes(least));
            least =
                theirs.await.ok().flatten().filter(|it| (1..least).contains(it)).unwrap_or(least);
        }
        let grown = (longest / MOST_PARTS_OF_A_FILE).max(all / MOST_PARTS_OF_A_BATCH);
        let is_long = least > 0 && longest > least;
        is_long.then(|| if grown > least { grown.next_multiple_of(1 << 20) } else { least })
    }

    /// Reads what [`Self::part_bytes_for`] will need for a file of this size, so that its batch need not.
    pub(crate) async fn learn_upstream_parts(&self, size: u64) {
        if self.upstream().is_some() && size > SHORTEST_UPSTREAM_PART_BYTES {
            tokio::time::timeout(UPSTREAM_PATIENCE, self.recorded_part_bytes()).await.ok();
        }
    }

    /// The record never changes, so a node reads it until it has found it.
    async fn recorded_part_bytes(&self) -> Result<Option<u64>, StoreError> {
        if self.upstream_parts.get().is_none()
            && let Some(known) = self.store.metadata().glance().get(&UpstreamParts::key()).await?
        {
            self.upstream_parts.get_or_init(|| known.value.0);
        }
        Ok(self.upstream_parts.get().copied())
    }

    async fn upstream_part_bytes(&self, own: u64) -> Option<u64> {
        if let Some(known) = self.recorded_part_bytes().await.ok()? {
            return Some(known);
        }
        let (metadata, key) = (self.store.metadata(), UpstreamParts::key());
        let theirs = UpstreamParts(self.upstream()?.part_bytes(own).await?);
        if metadata.has_format(FormatLevel::FIVE).await.ok()? {
            metadata.put(&key, &theirs).await.ok();
        }
        Some(theirs.0)
    }

    /// A repeated upload has the same id, so its parts replace the earlier ones and take no more room.
    fn parts_of(
        &self,
        UploadTicket { repository, token, object, part_bytes, .. }: &UploadTicket,
    ) -> Parts {
        let sizes = [object.size, part_bytes.unwrap_or(0)].map(u64::to_be_bytes);
        let hash = Sha256::of(&[&token.0[..], &object.sha256.0, sizes.as_flattened()].concat());
        Parts::new(&self.store, *repository, UploadId(*hash.0.first_chunk().expect("it is longer")))
            .cut_as_if_whole()
    }

    /// Stores one part of the ticket's file, which is `size` bytes long, as it streams in.
    pub async fn receive_part<E>(
        &self,
        ticket: &UploadTicket,
        (number, size): (u32, u64),
        body: impl Stream<Item = Result<Bytes, E>> + Send,
    ) -> Result<()>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        let repository = self.reopen_for_parts(ticket).await?;
        let parts = self.parts_of(ticket);
        let write = async {
            parts.open().await?;
            parts.write((number, size), None, body, Vec::new).await
        };
        let written = match Box::pin(write).await {
            // A twin of this upload has completed.
            Err(StoreError::UploadEnded) if self.has_whole(&repository, ticket.object).await? => {
                Ok(())
            }
            Ok(part) => {
                if let Ok(Some(upstream)) = self.upstream_for(Some(&repository)) {
                    let file = (ticket.object, ticket.parts());
                    upstream.note_part((&repository, parts.id()), file, part);
                }
                Ok(())
            }
            Err(error) => Err(error.into()),
        };
        self.explain_upload(&repository, written).await?;
        self.upstream().inspect(|upstream| upstream.note_received(repository.id, size));
        Ok(())
    }

    /// Makes the ticket's file of its parts. Success is the acknowledgement, also when it is repeated.
    pub async fn complete_parts(&self, ticket: &UploadTicket) -> Result<()> {
        let repository = self.reopen_for_parts(ticket).await?;
        let (parts, Object { sha256, size }) = (self.parts_of(ticket), ticket.object);
        let all = |stored: &[&Part]| {
            let is_stored = |number: &u32| {
                stored.get(*number as usize - 1).is_some_and(|it| it.number == *number)
            };
            match (1..=ticket.parts()).find(|number| !is_stored(number)) {
                Some(number) => Err(Error::MissingPart(number)),
                None => Ok(Vec::from_iter(1..=ticket.parts())),
            }
        };
        let join = async {
            let hashed = parts.hash(parts.choose(all).await?).await?;
            // Hashing can take long.
            self.reopen_to_store(ticket.holder(), ticket.repository).await?;
            let ids = hashed.ids();
            let made = parts.make_root(hashed, DeclaredFile { size, sha256: Some(sha256) }).await;
            if matches!(made, Ok(_) | Err(StoreError::WrongSha256 { .. })) {
                // The collector removes whatever this leaves.
                parts.clear().await.ok();
            }
            made?;
            if let Ok(Some(upstream)) = self.upstream_for(Some(&repository)) {
                upstream.note_joined((repository.id, parts.id()), &ids).await;
            }
            Ok(())
        };
        let joined = match Box::pin(join).await {
            Err(Error::MissingPart(_)) if self.has_whole(&repository, ticket.object).await? => {
                Ok(())
            }
            joined => joined,
        };
        self.explain_upload(&repository, joined).await?;
        self.mirror(repository.id, &[sha256]).await
    }

    /// A rename leaves behind the parts that have been stored.
    async fn reopen_for_parts(&self, ticket: &UploadTicket) -> Result<Repository> {
        let reopened = self.reopen_to_store(ticket.holder(), ticket.repository).await;
        self.unless_renamed(ticket.repository, reopened).await
    }

    /// Whether the repository has this file in a way that a batch would call "already exists".
    async fn has_whole(&self, repository: &Repository, object: Object) -> Result<bool> {
        hold(|| async {
            let root = self.store.root(repository.id, &object.sha256).await?;
            let Some(root) = root.filter(|it| it.size == object.size && !it.inline) else {
                return Ok::<_, Error>(false);
            };
            let is_kept = !self.catalog.has_keys(&repository.name, repository.id).await?
                && self.store.is_whole(&root).await?;
            self.store.exclude_clones().await?;
            Ok(is_kept)
        })
        .await
    }
}
