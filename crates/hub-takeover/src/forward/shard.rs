//! Copies the files of one shard, which arrived as chunks, to the legacy hub.

use std::sync::OnceLock;

use futures::future::BoxFuture;
use tessera_accounts::TokenId;
use tessera_catalog::Repository;
use tessera_chunking::Sha256;
use tessera_hub::upstream::ShardCopy;
use tessera_hub::{Error, Result};
use tessera_store::{Root, StatedFile};

use super::Forwarding;
use super::detached_copy::DetachedCopy;
use super::early_copy::EarlyCopy;

pub(super) struct Shard {
    forwarding: Forwarding,
    repository: Repository,
    turn: DetachedCopy,
    /// In a shard of several files, the first would have to wait until all had been checked.
    may_begin_early: bool,
    early_copy: OnceLock<Option<EarlyCopy>>,
}

#[tessera_runtime::boxed]
impl Shard {
    /// Waits until no earlier attempt is busy with this shard.
    pub(super) async fn take_turn(
        forwarding: &Forwarding,
        sender: TokenId,
        repository: &Repository,
        files: &[StatedFile],
    ) -> Self {
        Self {
            turn: forwarding.detached_copies.turn((sender, repository), files).await,
            forwarding: forwarding.clone(),
            repository: repository.clone(),
            may_begin_early: files.len() == 1,
            early_copy: OnceLock::new(),
        }
    }
}

#[tessera_runtime::boxed]
impl ShardCopy for Shard {
    fn begin_early(&self, sha256: Sha256, unverified: &Root) {
        if self.may_begin_early {
            self.early_copy.get_or_init(|| {
                EarlyCopy::begin(&self.forwarding, &self.repository, sha256, unverified)
            });
        }
    }

    async fn finish(
        self: Box<Self>,
        rooted: Vec<Sha256>,
        revoked: BoxFuture<'static, ()>,
    ) -> Result<()> {
        let Self { forwarding, repository, turn, early_copy, .. } = *self;
        let early_copy = early_copy.into_inner().flatten().filter(|_| !rooted.is_empty());
        let mirror = async move {
            if let Some(copy) = early_copy
                && copy.finish().await
            {
                return Ok(());
            }
            forwarding.mirror(repository.id, &rooted).await
        };
        turn.run(async {
            tokio::select! {
                biased;
                mirrored = mirror => mirrored,
                () = revoked => Err(Error::RightsEnded),
            }
        })
        .await
    }
}
