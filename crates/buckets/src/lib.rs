//! Every S3 operation, authorised and free of HTTP.
//!
//! A bucket is a private repository of its owner's, which has keys in place of commits. So rights,
//! quotas, collection and the chunk API treat it as they treat any other.
//!
//! | To follow | Start at |
//! |---|---|
//! | how a bucket is found, and who may use it | `bucket.rs` |
//! | which of its repositories holds a key | `layout.rs` |
//! | a read | `read.rs` |
//! | a PUT or a deletion | `write.rs` |
//! | our copy of what is forwarded | `copies.rs` |
//! | a copy | `copy.rs` |
//! | an upload in parts | `multipart.rs` |
//! | what is asked of a legacy bucket | `upstream.rs` |
//!
//! Clients give up after a few refusals, so a failing engine is waited for. The caller bounds that wait.

mod body;
mod bucket;
mod checksum;
mod copies;
mod copy;
mod damage;
mod error;
mod layout;
mod legacy_key;
mod merge;
mod multipart;
mod read;
mod restore;
mod spelling;
mod upstream;
mod write;

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use quick_cache::sync::Cache;
use tessera_accounts::{Accounts, Caller, TokenId};
use tessera_chunking::Sha256;
use tessera_hub::Hub;
use tessera_runtime::{ErrorKind, KeyedMutex, patiently};
use tessera_store::{RepositoryId, Store};

pub use body::{Body, BodyPieces, DeclaredBody, Digests};
pub use bucket::Bucket;
pub use error::{Error, Result};
pub use layout::{Layout, Portion, Stage};
pub use multipart::{Choice, ChosenPart, Completing, MAX_PARTS, OpenUpload, PartInfo};
pub use read::{Pieces, Precondition, Reading, Source};
pub use tessera_keyspace::BucketRecord;
pub use upstream::{Forward, Found, ListingBounds, TAGGING, Upstream, Write};

/// All buckets. It holds only caches, and clones share them.
#[derive(Clone)]
pub struct Buckets(Arc<Shared>);

struct Shared {
    hub: Hub,
    store: Store,
    accounts: Accounts,
    upstream: Option<Arc<dyn Upstream>>,
    /// The repository of each prefix of a bucket, which never changes.
    prefixes: Arc<Cache<(RepositoryId, String), layout::Indexed>>,
    legacy_keys: Cache<String, (legacy_key::LegacyKey, tokio::time::Instant)>,
    /// What a name meant when last read. Only ever a guess, checked by the read that uses it.
    likely: Cache<String, BucketRecord>,
    /// A node's writers of one key, or of one file's count, would only conflict.
    key_turns: KeyedMutex<(RepositoryId, String)>,
    file_turns: KeyedMutex<(RepositoryId, Sha256)>,
}

/// The caller of one request.
#[derive(Clone, Debug)]
pub struct Requester {
    /// Who signed it.
    pub caller: Caller,
}

#[tessera_runtime::boxed]
impl Buckets {
    /// The buckets of this store, whose bytes are read through `hub`.
    pub fn new(
        hub: Hub,
        store: Store,
        accounts: Accounts,
        upstream: Option<Arc<dyn Upstream>>,
    ) -> Self {
        let hub = match upstream.clone().map(|upstream| (upstream, store.clone())) {
            Some(means) => {
                hub.mend_for_others(move |file| Box::pin(damage::mend(means.clone(), file)))
            }
            None => hub,
        };
        let (key_turns, file_turns) = Default::default();
        Self(Arc::new(Shared {
            hub,
            store,
            accounts,
            upstream,
            prefixes: Cache::new(100_000).into(),
            legacy_keys: Cache::new(100),
            likely: Cache::new(10_000),
            key_turns,
            file_turns,
        }))
    }

    /// The holder and the secret of an access key. `None` if it is unknown, revoked or expired.
    pub async fn access_key(&self, access_key_id: &str) -> Result<Option<(Caller, String)>> {
        if let Ok(id) = TokenId::of_access_key(access_key_id)
            && let Some(caller) = self.holder_of(id).await?
        {
            return Ok(Some((caller, self.0.hub.signer().secret_access_key(id))));
        }
        let Some((id, secret)) = hold(|| self.legacy_key(access_key_id)).await? else {
            return Ok(None);
        };
        Ok(self.holder_of(id).await?.map(|caller| (caller, secret)))
    }

    async fn holder_of(&self, id: TokenId) -> Result<Option<Caller>> {
        let caller = hold(|| self.0.accounts.caller(id)).await?;
        Ok(caller.filter(|it| it.token().is_some_and(|token| token.is_access_key())))
    }
}

/// Repeats `attempt` while it fails with [`ErrorKind::Retry`], on the terms of [`tessera_hub::hold`].
pub async fn hold<T, E: Into<Error>, F: Future<Output = Result<T, E>>>(
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    const LONGEST_HOLD: Duration = Duration::from_secs(120);
    let may_pass = |error: &Error| error.kind() == ErrorKind::Retry && !error.needs_bytes_again();
    patiently(LONGEST_HOLD, may_pass, move || attempt().err_into()).await
}
