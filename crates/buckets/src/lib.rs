//! Every S3 operation, authorised and free of HTTP.
//!
//! A bucket is a private repository of its owner's, which has keys in place of commits. So rights,
//! quotas, collection and the chunk API treat it as they treat any other.
//!
//! | To follow | Start at |
//! |---|---|
//! | how a bucket is found, and who may use it | `bucket.rs` |
//! | a read | `read.rs` |
//! | a PUT, a copy or a deletion | `write.rs` |
//! | an upload in parts | `multipart.rs` |
//!
//! Clients give up after a few refusals, so a failing engine is waited for. The caller bounds that wait.

mod body;
mod bucket;
mod checksum;
mod error;
mod multipart;
mod read;
mod write;

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use quick_cache::sync::Cache;
use tessera_accounts::{Accounts, Caller, TokenId};
use tessera_chunking::Sha256;
use tessera_hub::Hub;
use tessera_keyspace::MayHaveWritten;
use tessera_runtime::{ErrorKind, Turns, patiently};
use tessera_store::{RepositoryId, Store};

pub use body::{Body, Claims, Digests};
pub use bucket::{Bucket, BucketRecord};
pub use error::{Error, Result};
pub use multipart::{Choice, ChosenPart, Completing, MAX_PARTS, OpenUpload, PartInfo};
pub use read::{Pieces, Precondition, Source};

/// All buckets. It holds only caches, and clones share them.
#[derive(Clone)]
pub struct Buckets(Arc<Shared>);

struct Shared {
    hub: Hub,
    store: Store,
    accounts: Accounts,
    /// What a name meant when last read. Only ever a guess, checked by the read that uses it.
    likely: Cache<String, BucketRecord>,
    /// A node's writers of one key, or of one file's count, would only conflict.
    key_turns: Turns<(RepositoryId, String)>,
    file_turns: Turns<(RepositoryId, Sha256)>,
}

/// One request.
#[derive(Clone, Debug)]
pub struct Requester {
    /// Who signed it.
    pub caller: Caller,
    /// Whether it may have changed anything so far.
    pub may_have_written: MayHaveWritten,
}

impl Buckets {
    /// The buckets of this store, whose bytes are read through `hub`.
    pub fn new(hub: Hub, store: Store, accounts: Accounts) -> Self {
        let (key_turns, file_turns) = Default::default();
        Self(Arc::new(Shared {
            hub,
            store,
            accounts,
            likely: Cache::new(10_000),
            key_turns,
            file_turns,
        }))
    }

    /// The holder and the secret of an access key. `None` if it is unknown, revoked or expired.
    pub async fn access_key(&self, access_key_id: &str) -> Result<Option<(Caller, String)>> {
        let Ok(id) = TokenId::of_access_key(access_key_id) else { return Ok(None) };
        let caller = hold(|| self.0.accounts.caller(id)).await?;
        let caller = caller.filter(|it| it.token().is_some_and(|token| token.is_access_key()));
        Ok(caller.map(|caller| (caller, self.0.hub.signer().secret_access_key(id))))
    }
}

/// Repeats `attempt` while it fails with [`ErrorKind::Retry`], on the terms of [`tessera_hub::hold`].
async fn hold<T, E: Into<Error>, F: Future<Output = Result<T, E>>>(
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    const LONGEST_HOLD: Duration = Duration::from_secs(120);
    let may_pass = |error: &Error| error.kind() == ErrorKind::Retry && !error.needs_bytes_again();
    patiently(LONGEST_HOLD, may_pass, move || attempt().err_into()).await
}
