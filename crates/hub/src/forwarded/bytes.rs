//! The bytes of a file that has no root yet.
//!
//! Content never changes and the legacy hub never loses any, so none of this depends on authority,
//! and a download that began before the switch ends after it.
//!
//! Invariant (exact): a read of a whole file releases its last bytes only once their hash has been
//! seen to be right. A range of a large file cannot be checked: it is as good as the legacy hub's,
//! and is refused once a worker has seen that file fail its hash.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use tessera_catalog::{BlobId, CommitId, Repository};
use tessera_chunking::{Sha256, Sha256Hasher};
use tessera_legacy::Object;
use tessera_migration::FailedHash;
use tessera_store::{FileId, Purged, RepositoryId};

use super::Forwarding;
use crate::{ContentTicket, Hub, HubError, Result, hold};

type Body = BoxStream<'static, Result<Bytes>>;

impl Hub {
    /// What [`Self::read`] does for a ticket whose SHA-256 has no root.
    pub(crate) async fn read_rootless(
        &self,
        ticket: &ContentTicket,
        range: Range<u64>,
    ) -> Result<Body> {
        let missing = || HubError::ObjectNotFound(ticket.sha256);
        let repository = hold(|| self.catalog.find(ticket.repository)).await?;
        let repository =
            repository.filter(|it| it.authority.legacy_id().is_some()).ok_or_else(missing)?;
        let forwarding = self.forwarding.as_ref().ok_or_else(missing)?;
        if let (Some(path), Some(commit), Some(blob)) =
            (&ticket.unhashed_path, ticket.commit, ticket.blob)
        {
            return hold(|| {
                self.read_inline(forwarding, &repository, (commit, path), blob, range.clone())
            })
            .await;
        }
        let object = Object { sha256: ticket.sha256, size: ticket.size };
        let is_whole = range == (0..object.size);
        let keys = (
            &Purged::key(repository.id, &object.sha256),
            &FailedHash::key(repository.id, object.sha256),
        );
        let read = || self.store.metadata().get_together(keys).err_into::<tessera_store::Error>();
        match hold(read).await? {
            (Some(_), _) => return Err(missing()),
            (_, Some(_)) if !is_whole && !range.is_empty() => {
                return Err(HubError::DamagedOnLegacy(object.sha256.to_string()));
            }
            _ => {}
        }
        let mut relay = Relay {
            hub: self.clone(),
            file: FileId { repository: repository.id, sha256: object.sha256 },
            source: forwarding
                .migration
                .legacy()
                .download(&repository.name, object, range.clone())
                .err_into()
                .boxed(),
            hasher: is_whole.then(Sha256Hasher::new),
            left: range,
        };
        // A failure to begin can still be given a status.
        let first = relay.next().await?;
        let rest = stream::try_unfold(relay, |mut relay| async move {
            Ok(relay.next().await?.map(|piece| (piece, relay)))
        });
        Ok(stream::iter(first.map(Ok)).chain(rest).boxed())
    }

    async fn read_inline(
        &self,
        forwarding: &Forwarding,
        repository: &Repository,
        (commit, path): (CommitId, &str),
        blob: BlobId,
        range: Range<u64>,
    ) -> Result<Body> {
        if range.is_empty() {
            return Ok(stream::empty().boxed());
        }
        if let Some(imported) = self.catalog.commit_by_id(repository.id, commit).await?
            && let Some(file) = self.catalog.tree(repository.id, imported.tree).get(path).await?
        {
            let root = self.served_root(repository.id, file.sha256).await?;
            let root = root.filter(|root| file.blob == blob && range.end <= root.size);
            let root = root.ok_or(HubError::ObjectNotFound(file.sha256))?;
            return Ok(self.store.read(&root, range).err_into().boxed());
        }
        let content =
            forwarding.migration.legacy().read_inline(&repository.name, commit, path).await?;
        if BlobId::of(&content) != blob || range.end > content.len() as u64 {
            return Err(HubError::DamagedOnLegacy(path.to_owned()));
        }
        let sha256 = Sha256::of(&content);
        if self.is_purged(repository.id, sha256).await? {
            return Err(HubError::ObjectNotFound(sha256));
        }
        Ok(stream::iter([Ok(content.slice(range.start as usize..range.end as usize))]).boxed())
    }

    /// The size of each of these files, if the legacy hub has it for this very incarnation and it
    /// has not been purged. The caller must have been admitted already.
    pub(crate) async fn rootless_sizes(
        &self,
        repository: &Repository,
        files: &[Sha256],
    ) -> Result<Vec<Option<u64>>> {
        let mut sizes = vec![None; files.len()];
        let forwarding = self.forwarding_for(Some(repository))?.filter(|_| !files.is_empty());
        let Some(forwarding) = forwarding else { return Ok(sizes) };
        // They were admitted to this incarnation, and not to one that has taken its name.
        if forwarding
            .migration
            .confirm(&repository.name)
            .await?
            .is_none_or(|now| now.id != repository.id)
        {
            return Ok(sizes);
        }
        let id_of = |index: usize| FileId { repository: repository.id, sha256: files[index] };
        let mut unknown = Vec::new();
        for (index, purged) in
            self.store.purged(repository.id, files).await?.into_iter().enumerate()
        {
            sizes[index] = forwarding.sizes.get(&id_of(index)).filter(|_| !purged);
            unknown.extend((sizes[index].is_none() && !purged).then_some(index));
        }
        let hashes: Vec<_> = unknown.iter().map(|index| files[*index]).collect();
        let found = forwarding.migration.legacy().sizes(&repository.name, &hashes).await?;
        for (index, size) in unknown.into_iter().zip(found) {
            sizes[index] = size.inspect(|size| forwarding.sizes.insert(id_of(index), *size));
        }
        Ok(sizes)
    }

    async fn is_purged(&self, repository: RepositoryId, file: Sha256) -> Result<bool> {
        let files = [file];
        Ok(hold(|| self.store.purged(repository, &files)).await?[0])
    }
}

/// Passes on a download from the legacy hub.
struct Relay {
    hub: Hub,
    file: FileId,
    source: Body,
    left: Range<u64>,
    /// Present if the whole file is being read.
    hasher: Option<Sha256Hasher>,
}

impl Relay {
    async fn next(&mut self) -> Result<Option<Bytes>> {
        let piece = match self.source.try_next().await {
            // The legacy hub may have been turned off by now, in which case the store has the rest.
            Err(error @ HubError::Legacy(_)) => {
                let root = self.hub.served_root(self.file.repository, self.file.sha256).await?;
                let root = root.filter(|root| self.left.end <= root.size).ok_or(error)?;
                self.source = self.hub.store.read(&root, self.left.clone()).err_into().boxed();
                self.source.try_next().await?
            }
            piece => piece?,
        };
        let Some(piece) = piece else { return Ok(None) };
        self.left.start += piece.len() as u64;
        if let Some(hasher) = &mut self.hasher {
            hasher.update(&piece);
        }
        let whole = self.hasher.take_if(|_| self.left.is_empty());
        if whole.is_some_and(|hasher| hasher.finish() != self.file.sha256) {
            tracing::error!(sha256 = %self.file.sha256, "a file on the legacy hub fails its hash");
            return Err(HubError::DamagedOnLegacy(self.file.sha256.to_string()));
        }
        Ok(Some(piece))
    }
}
