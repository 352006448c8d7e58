//! What buckets need of a legacy bucket that is being taken over. Once a repository has switched,
//! they ask only about damage to one of its files, a key that the switch may have missed, or an older upload.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use tessera_keyspace::{
    Algorithm, Condition, Headers, Keyspace, Listed, Object, Selection, Upload,
};
use tessera_metadata::Transaction;

use crate::{BodyPieces, Digests, Layout, Pieces, Portion, Result};

/// The header by which a write takes tags to the legacy bucket. No object of ours has it.
pub const TAGGING: &str = "x-amz-tagging";

/// The takeover of some legacy buckets. The caller has been admitted already.
#[tessera_runtime::boxed]
pub trait Upstream: Send + Sync {
    /// Whether it takes the bucket of this name over.
    fn has(&self, bucket: &str) -> bool;

    /// What a key names, whoever has authority by now.
    async fn find(&self, layout: &Layout, key: &str) -> Result<Option<Found>>;

    /// Whether it takes `/a` for the key `a`.
    async fn drops_leading_slashes(&self, layout: &Layout) -> Result<bool>;

    /// Whether a key of a bucket that has switched might yet be fetched from there.
    async fn may_have(&self, layout: &Layout, key: &str) -> Result<bool>;

    /// Imports a key that the switch has missed since no listing shows it. `false` if it is no such key.
    async fn fetch_hidden(&self, layout: &Layout, key: &str) -> Result<bool>;

    /// Keeps the keys that only a listing of this prefix shows there, which has just `shown` a page. Returns
    /// whether that must be made again, since the switch had missed them.
    async fn fetch_hidden_under(
        &self,
        layout: &Layout,
        prefix: &str,
        shown: &[Listed],
    ) -> Result<bool>;

    /// The tags of an object that was found there, as the header [`TAGGING`] spells them. `None` if it
    /// has none, or the operator has given them up.
    async fn tags(&self, layout: &Layout, key: &str) -> Result<Option<String>>;

    /// Whether the operator has given up the tags of this key's repository.
    async fn waives_tags(&self, layout: &Layout, key: &str) -> Result<bool>;

    /// Bytes of an object that was found there. It is `Contended` if the key has changed since.
    async fn read(
        &self,
        layout: &Layout,
        key: &str,
        object: &Object,
        range: Range<u64>,
    ) -> Result<Pieces>;

    /// Whether a key is seen to name the very object there that `ours` was taken from.
    async fn has_original(&self, layout: &Layout, key: &str, ours: &Object) -> bool;

    /// Begins to fetch the damaged file of any bucket's key again. The result, which need not be
    /// awaited, says whether it has been.
    fn mend(&self, keys: &Keyspace, key: &str, ours: &Object) -> BoxFuture<'static, bool>;

    /// The first `limit` entries of a whole bucket, unless some repository may have been frozen.
    async fn list_whole(
        &self,
        layout: &Layout,
        selection: Selection<'_>,
        limit: usize,
    ) -> Result<Option<Vec<Listed>>>;

    /// The first entries of one repository, whoever has authority by now.
    async fn list(
        &self,
        layout: &Layout,
        portion: &Portion,
        selection: Selection<'_>,
        extent: &ListingBounds,
    ) -> Result<Vec<Listed>>;

    /// Whether a frozen key has the object with this `etag` already, since its `upload` was completed there.
    /// After `false` that can be completed here. It is `NoSuchUpload` if it may have taken effect and been replaced.
    async fn has_completed(
        &self,
        place: (&Layout, &Portion, &str),
        upload: &Upload,
        etag: &str,
    ) -> Result<bool>;

    /// Prepares a write. A `body` is replaced by one that also sends all but its end there.
    fn forward(
        &self,
        place: (&Layout, &Portion, &str),
        write: Write,
        body: Option<(u64, &mut BodyPieces)>,
    ) -> Box<dyn Forward>;
}

/// A write that has not yet changed anything. To drop it is to give it up.
#[tessera_runtime::boxed]
pub trait Forward: Send {
    /// Makes it, once its body has ended well, and commits `also` with its acknowledgement. Returns
    /// the ETag or the upload's id. After `None` nothing has changed, and the repository is frozen.
    async fn finish(self: Box<Self>, also: Option<Transaction>) -> Result<Option<String>>;
}

/// An object, and where its bytes are.
#[derive(Clone)]
pub struct Found {
    /// Its hash means nothing unless it has a `home`.
    pub object: Object,
    /// The repository that has its file, unless only the legacy bucket has.
    pub home: Option<Portion>,
    /// Whether our own record says so, and not the legacy bucket.
    pub is_recorded: bool,
    /// Whether the legacy bucket says that it has tags.
    pub has_tags: bool,
}

/// How much of a listing is wanted.
#[derive(Clone, Debug)]
pub struct ListingBounds {
    /// So many entries. Fewer means that there are no more.
    pub limit: usize,
    /// Those that sort after this may be left out.
    pub until: Option<String>,
    /// Common prefixes that are listed anyway, and so may be left out too.
    pub folded: Arc<BTreeSet<String>>,
}

impl ListingBounds {
    /// So many entries, with none left out.
    pub fn first(limit: usize) -> Self {
        Self { limit, until: None, folded: Arc::default() }
    }
}

/// A write to one key of the legacy bucket. An `upload` is that bucket's id for one.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each is S3's operation of that name")]
pub enum Write {
    Put {
        headers: Headers,
        condition: Condition,
        digests: Arc<OnceLock<Digests>>,
    },
    Copy {
        bucket: String,
        key: String,
        etag: String,
        headers: Option<Headers>,
        algorithm: Option<Algorithm>,
    },
    Delete {
        condition: Condition,
    },
    Open {
        headers: Headers,
    },
    Part {
        upload: String,
        number: u32,
        digests: Arc<OnceLock<Digests>>,
    },
    Complete {
        upload: String,
        parts: Vec<(u32, [u8; 16])>,
        etag: String,
        /// Those that the upload was opened with.
        headers: Headers,
        condition: Condition,
    },
    Abort {
        upload: String,
    },
}
