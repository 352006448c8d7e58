//! Which node is importing a file, so that other nodes' pulls follow its reading and workers wait.
//!
//! A claim only spares work (`models/reading.pml`). It has no heartbeat: whoever finds one calls its
//! node, and removes it if that does not answer or is not importing. Two nodes that both import a
//! file make the same root.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_catalog::RepositoryName;
use tessera_metadata::{Key, Record, Transaction, Version};
use tessera_reading::{Answer, Ask, Stop, wire};
use tessera_store::{FileId, RepositoryId, Root};
use tokio::time::timeout;

use super::FileCopier;
use crate::Result;

/// A smaller file is read sooner than it could be claimed.
const CLAIMED_BYTES: u64 = 10 << 20;
/// A pull does without a claim that takes longer, since it does not need the metadata otherwise.
pub(crate) const CLAIMING: Duration = Duration::from_secs(1);

/// How this node reaches the others.
pub trait OtherNodes: Send + Sync {
    /// Where they reach this one.
    fn own_url(&self) -> &str;

    /// False if this node is both a worker and the only gateway.
    fn has_other_roles(&self) -> bool;

    /// Makes the node at `url` give `call` to [`answer_call`](crate::answer_call).
    fn call(&self, url: &str, call: &Call) -> BoxStream<'static, io::Result<Bytes>>;
}

/// What one node wants of another that has claimed a file.
#[derive(Serialize, Deserialize)]
pub struct Call {
    pub(crate) name: RepositoryName,
    pub(crate) file: FileId,
    pub(crate) size: u64,
    pub(crate) failed_hash: bool,
    /// `None` asks for an answer that has no bytes, and ends when the import does.
    pub(crate) ask: Option<Ask>,
}

impl Call {
    /// Whether its caller only waits for the import to end, which takes as long as the rate limit says.
    pub fn awaits_import(&self) -> bool {
        self.ask.is_none()
    }
}

#[derive(Serialize, Deserialize)]
struct ImportLease {
    url: String,
}

impl Record for ImportLease {
    const TABLE: &'static str =
        tessera_metadata::table!("migration-reading", WithRepository(Unmanaged));
}

/// Whether a file is stored already, and otherwise which node, if any, has claimed its import.
pub(crate) enum Owner {
    /// It has a root.
    Store,
    Other(OtherOwner),
    /// This node has claimed it, and must [release](Claims::release) it.
    Us,
    Nobody,
}

pub(crate) struct OtherOwner {
    url: String,
    version: Version,
}

/// The nodes' claims to import one file.
pub(crate) struct Claims<'a> {
    pub(crate) copier: &'a Arc<FileCopier>,
    pub(crate) file: FileId,
}

#[tessera_runtime::boxed]
impl Claims<'_> {
    /// Whether a file of this size is claimed by whoever imports it.
    pub(crate) fn are_used(&self, size: u64) -> bool {
        let copier = self.copier;
        let has_company = copier
            .other_nodes
            .get()
            .is_some_and(|others| others.has_other_roles() || copier.queue.worker_count() > 1);
        has_company && size > CLAIMED_BYTES
    }

    /// Finds the owner. If there is none and it `takes`, this node becomes that, unless the file has a
    /// root that `counts`.
    pub(crate) async fn owner(&self, takes: bool, counts: impl Fn(&Root) -> bool) -> Result<Owner> {
        let (metadata, key) = (&self.copier.metadata, self.key());
        let root_key = Root::key(self.file.repository, &self.file.sha256);
        let own_url = self.copier.other_nodes.get().map(|others| others.own_url());
        // The second turn finds whoever got in between.
        for _ in 0..2 {
            let (root, claim) = metadata.get_together((&root_key, &key)).await?;
            let url = match (&root, claim, own_url) {
                (Some(root), ..) if counts(&root.value) => return Ok(Owner::Store),
                (_, Some(claim), Some(url)) if claim.value.url == url => return Ok(Owner::Us),
                (_, Some(claim), Some(_)) => {
                    let (url, version) = (claim.value.url, claim.version);
                    return Ok(Owner::Other(OtherOwner { url, version }));
                }
                (_, None, Some(url)) if takes => url.to_owned(),
                _ => break,
            };
            let mut transaction = Transaction::new(key.partition());
            self.copier.store.require_alive(&mut transaction, self.file.repository);
            transaction.require(&root_key, root.map(|root| root.version));
            transaction.require(&key, None);
            transaction.put(&key, &ImportLease { url });
            if metadata.commit(transaction).await?.is_committed() {
                return Ok(Owner::Us);
            }
        }
        Ok(Owner::Nobody)
    }

    /// Calls the owner. If that ends in [`Stop::Lost`], its claim has been removed first.
    pub(crate) fn call(&self, owner: OtherOwner, call: &Call) -> Answer {
        let others = self.copier.other_nodes.get().expect("only then is there another owner");
        let (copier, file, version) = (self.copier.clone(), self.file, owner.version);
        let unclaim_if_lost = move |stop| {
            let copier = copier.clone();
            async move {
                if matches!(stop, Stop::Lost) {
                    Claims { copier: &copier, file }.remove(Some(version)).await;
                }
                Err(stop)
            }
        };
        wire::receive(others.call(&owner.url, call), !call.awaits_import())
            .or_else(unclaim_if_lost)
            .boxed()
    }

    /// Returns once the owner's import has ended in any way, and its claim has gone.
    pub(crate) async fn outwait(&self, owner: OtherOwner, name: &RepositoryName, size: u64) {
        let (file, version) = (self.file, owner.version);
        let call = Call { name: name.clone(), file, size, failed_hash: false, ask: None };
        if self.call(owner, &call).try_next().await.is_ok() {
            self.remove(Some(version)).await;
        }
    }

    pub(crate) async fn release(&self) {
        self.remove(None).await;
    }

    /// One that is left costs its next finder a call.
    async fn remove(&self, version: Option<Version>) {
        let mut transaction = Transaction::new(self.key().partition());
        version.into_iter().for_each(|version| transaction.require(&self.key(), Some(version)));
        transaction.delete(&self.key());
        timeout(CLAIMING, self.copier.metadata.commit(transaction)).await.ok();
    }

    /// Drops the claims that dead nodes have left in a repository which has switched or gone.
    pub(crate) async fn forget_all(copier: &FileCopier, repository: RepositoryId) {
        copier.metadata.delete_all(repository.key::<ImportLease>()).await.ok();
    }

    fn key(&self) -> Key<ImportLease> {
        self.file.repository.key().with(self.file.sha256.as_bytes())
    }
}
