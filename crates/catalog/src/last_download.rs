//! Which content was last handed out for a path on a branch, to clients that resume carelessly.
//!
//! Some clients resume a broken download by asking for the path again with a `Range`, and do not
//! say which version they have the start of. If the path was overwritten in between, they join two
//! versions and report success (`journal/resumed-downloads.md`).
//!
//! Invariant (fresh): such a client may resume only if every download of that path which any of them
//! began in the last [`LONGEST_DOWNLOAD`] was of the content that the path has now.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_runtime::Timestamp;

use crate::{BlobId, Catalog, Error, MAX_ATTEMPTS, RepositoryName, Result};

/// One response is assumed to last no longer than this. It allows 200 GB at 330 kB/s.
const LONGEST_DOWNLOAD: Duration = Duration::from_secs(7 * 24 * 3600);

/// The record for one path at one branch or tag. It is filed under the repository's name, so it
/// also covers a repository that is deleted and made again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastDownload {
    content: BlobId,
    /// When `content` was first handed out in place of another.
    changed_at: Option<Timestamp>,
    /// No more than `LONGEST_DOWNLOAD` before `content` was last handed out.
    pub renewed: Timestamp,
}

impl Record for LastDownload {
    const TABLE: &'static str = "last-download";
    const REPEATABLE: bool = true;
}

impl LastDownload {
    /// After this long without being renewed, the record can be deleted.
    pub const LIFETIME: Duration = LONGEST_DOWNLOAD.saturating_mul(2);
}

impl Catalog {
    /// Records that `content` is about to be handed out for a path. Returns whether other content
    /// was handed out for it so lately that such a download may still be running.
    pub async fn record_download(
        &self,
        (name, revision, path): (&RepositoryName, &str, &str),
        content: BlobId,
    ) -> Result<bool> {
        let place = Sha256::of(format!("{name}\0{revision}\0{path}").as_bytes());
        let key = Key::<LastDownload>::new(self.name_key(name).partition()).with(place.as_bytes());
        for _ in 0..MAX_ATTEMPTS {
            let seen = self.metadata.get(&key).await?;
            let (last, version) = seen.map(|seen| (seen.value, seen.version)).unzip();
            let (changed_at, is_current) = match last {
                None => (None, false),
                Some(last) if last.content != content => (Some(Timestamp::now()), false),
                Some(last) => (last.changed_at, last.renewed.age() < LONGEST_DOWNLOAD),
            };
            let record = LastDownload { content, changed_at, renewed: Timestamp::now() };
            if is_current || self.metadata.put_if(&key, version, &record).await?.is_committed() {
                return Ok(changed_at.is_some_and(|at| at.age() < LONGEST_DOWNLOAD));
            }
        }
        Err(Error::Contended)
    }
}
