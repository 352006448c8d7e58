//! Uploads to a repository that has not switched. They go to both stores.
//!
//! Invariant (kept): an upload is acknowledged only once it has a root, so it adds nothing to the
//! migration's backlog and no switch can miss it.
//!
//! Invariant (saved): unless the repository has switched or been deleted, it is also acknowledged
//! only once the legacy hub has it whole. So the legacy hub stays complete, and the operator
//! can back out.
//!
//! While the legacy hub denies a repository it takes no files, and we cannot tell that from a
//! deletion. An upload that has its root by then is acknowledged. If the repository returns, the
//! commit that names the file sends it (`writes.rs`), so the hub has every file that was committed.

use std::pin::pin;

use bytes::Bytes;
use futures::channel::{mpsc, oneshot};
use futures::{SinkExt, Stream, StreamExt, TryStreamExt, stream};
use tessera_catalog::Repository;
use tessera_chunking::Sha256;
use tessera_hub::{Error, Object, Result, hold};
use tessera_legacy::{self as legacy, Body};
use tessera_runtime::{Holder, fault};
use tessera_store::{DeclaredFile, RepositoryId, Root, WriteOptions};

use super::early_copy::hold_last_piece;
use super::{Forwarding, not_the_users_fault};
use crate::Error as MigrationError;

/// How far the store may run ahead of the legacy hub, in pieces of a body.
const QUEUED_PIECES: usize = 16;
const COPIES_AT_ONCE: usize = 8;

#[tessera_runtime::boxed]
impl Forwarding {
    /// Uploads a file to the legacy hub, but only into this incarnation.
    ///
    /// The hub is asked for an upload URL by name, and reads the body only after that. So the last
    /// piece is held back until the name is seen to stand for this incarnation still. An id is never
    /// reused, so the name also stood for it when the URL was made.
    pub(super) async fn upload(
        &self,
        to: &Repository,
        object: Object,
        body: Body,
    ) -> legacy::Result<()> {
        let (migration, incarnation, mut left) = (self.migration.clone(), to.clone(), object.size);
        let body = body.and_then(move |piece| {
            left = left.saturating_sub(piece.len() as u64);
            let check = (left == 0).then(|| (migration.clone(), incarnation.clone()));
            async move {
                let Some((migration, to)) = check else { return Ok(piece) };
                let reason = match migration.names.has_its_name(&to).await {
                    Ok(true) => return Ok(piece),
                    Ok(false) => format!("{} has been deleted", to.name),
                    Err(error) => error.to_string(),
                };
                Err(legacy::Error::NotSent { reason })
            }
        });
        fault::gate("upload-before-legacy").await;
        self.migration.legacy().upload(&to.name, object, body.boxed()).await
    }

    /// Copies a file from the store to the legacy hub, within its account's limits. If the file has
    /// no root yet, its last piece waits for `rooted`.
    pub(super) async fn send_whole(
        &self,

        repository: &Repository,
        (object, root): (Object, Root),
        rooted: Option<oneshot::Receiver<()>>,
    ) -> Result<()> {
        let account = Holder::account(repository.name.owner());
        let distinct_bytes = self.store.distinct_bytes(&root).await?;
        let withdrawal = self.allowances.withdraw(account, root.size, distinct_bytes);
        let mut withdrawal =
            withdrawal.ok_or_else(|| Error::CopyAllowanceSpent(repository.name.clone()))?;
        let mut copy = self.copies.open(account);
        copy.grow(1).await;
        if rooted.is_none() {
            fault::gate("upload-between-stores").await;
        }
        let body = self
            .store
            .read_for_a_copy(&root)
            .inspect_ok(move |piece| withdrawal.note_sent(piece.len()))
            .map_err(|error| legacy::Error::NotSent { reason: error.to_string() });
        let body = match rooted {
            Some(rooted) => hold_last_piece(body.boxed(), root.size, rooted),
            None => body.boxed(),
        };
        Ok(self.upload(repository, object, body).await?)
    }
}

#[tessera_runtime::boxed]
impl Forwarding {
    /// Streams a body to the store and to the legacy hub at once, since git-lfs allows only 30 s
    /// after its last byte. The legacy hub gets the last piece only once there is a root.
    pub(crate) async fn receive_in_both<E>(
        &self,

        repository: &Repository,
        object: Object,
        body: impl Stream<Item = Result<Bytes, E>> + Send,
    ) -> Result<()>
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>> + Send,
    {
        let (sender, receiver) = mpsc::channel(QUEUED_PIECES);
        let Object { sha256, size } = object;
        let there = self.upload(repository, object, receiver.map(Ok).boxed());
        let here = async {
            let mut tee = Tee { sender, held: None };
            let body = pin!(body);
            let body = stream::unfold((body, &mut tee), |(mut body, tee)| async move {
                let piece = body.next().await?;
                if let Ok(piece) = &piece {
                    tee.pass(Some(piece.clone())).await;
                }
                Some((piece, (body, tee)))
            });
            let claim = DeclaredFile { size, sha256: Some(sha256) };
            self.store.write(repository.id, claim, WriteOptions::default(), body).await?;
            self.note_received(repository.id, size);
            fault::gate("upload-between-stores").await;
            tee.pass(None).await;
            Ok::<_, Error>(())
        };
        let ((), there) = futures::try_join!(here, async { Ok(there.await) })?;
        match there {
            Ok(()) => Ok(()),
            Err(error) => {
                tracing::debug!(%error, "an upload is sent to the legacy hub again, from the store");
                self.mirror(repository.id, &[sha256]).await
            }
        }
    }

    /// Notes that so many bytes of files have arrived for a repository, which earns its owner copies.
    pub(crate) fn note_received(&self, repository: RepositoryId, bytes: u64) {
        self.allowances.earn(self.store.payer(repository), bytes);
    }

    /// Sees to it that the legacy hub has those of these files that have roots, unless the
    /// repository has switched or been deleted. It fails if the repository may live on without its
    /// name, since only what the hub has follows it through a rename.
    pub(crate) async fn mirror(&self, repository: RepositoryId, files: &[Sha256]) -> Result<()> {
        let is_sent = self.send_while_named(repository, files).await?;
        match is_sent || hold(|| self.migration.names.has_ended_there(repository)).await? {
            true => Ok(()),
            false => Err(MigrationError::NotShown.into()),
        }
    }

    /// False if the name does not stand for this incarnation on the legacy hub.
    async fn send_while_named(&self, repository: RepositoryId, files: &[Sha256]) -> Result<bool> {
        hold(|| async {
            let repository = match self.catalog.find(repository).await? {
                None => self.migration.names.bring_back(repository).await?,
                found => found,
            };
            let Some(repository) = repository.filter(|it| self.migration.rule.must_ask(Some(it)))
            else {
                return Ok(false);
            };
            match self.send_lacking(&repository, files).await {
                Err(_) if self.migration.names.has_left(&repository).await? => Ok(false),
                // The name still stands for it, so the hub has contradicted itself.
                Err(Error::Legacy(denial)) if denial.absent().is_some() => {
                    Err(legacy::Error::NotSent { reason: denial.to_string() }.into())
                }
                sent => sent.map(|()| true).map_err(not_the_users_fault),
            }
        })
        .await
    }

    async fn send_lacking(&self, repository: &Repository, files: &[Sha256]) -> Result<()> {
        let copies = stream::iter(self.lacking(repository, files).await?)
            .map(|(object, root)| self.send_whole(repository, (object, root), None));
        copies.buffered(COPIES_AT_ONCE).boxed().try_collect::<()>().await
    }

    /// Those of these files that have roots, and that the legacy hub does not have.
    pub(super) async fn lacking(
        &self,

        repository: &Repository,
        files: &[Sha256],
    ) -> Result<Vec<(Object, Root)>> {
        let roots = files.iter().copied().zip(self.store.roots(repository.id, files).await?);
        let rooted = roots.filter_map(|(sha256, root)| Some((sha256, root?)));
        let rooted: Vec<_> =
            rooted.map(|(sha256, root)| (Object { sha256, size: root.size }, root)).collect();
        let objects: Vec<_> = rooted.iter().map(|(object, _)| *object).collect();
        let held = self.migration.legacy().has(&repository.name, &objects).await?;
        Ok(rooted
            .into_iter()
            .zip(held)
            .filter_map(|(file, held)| (!held).then_some(file))
            .collect())
    }
}

/// Passes pieces on, one behind.
struct Tee {
    sender: mpsc::Sender<Bytes>,
    held: Option<Bytes>,
}

impl Tee {
    async fn pass(&mut self, next: Option<Bytes>) {
        if let Some(piece) = std::mem::replace(&mut self.held, next) {
            // The legacy hub may have the file already, or have failed. The store goes on either way.
            self.sender.send(piece).await.ok();
        }
    }
}
