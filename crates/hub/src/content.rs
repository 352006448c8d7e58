//! From a ticket to bytes.
//!
//! A ticket names content, and content never changes, so no promise needs this path to read
//! metadata. It does so about once a second for each file, only to notice deletions.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use quick_cache::sync::Cache;
use tessera_chunking::Sha256;
use tessera_store::{FileId, RepositoryId, Retired, Root};
use tokio::time::{Instant, timeout};

use crate::{ContentTicket, Hub, HubError, Result, hold};

/// For how long a signed URL may go on working after another node has deleted its file.
const DELETION_DELAY: Duration = Duration::from_secs(1);
/// While metadata takes longer than this to answer, downloads go on with what they knew.
const RECHECK_PATIENCE: Duration = Duration::from_millis(100);
const SERVED_FILES: usize = 50_000;

/// The roots of files that were read lately, each with when it was last checked.
pub(crate) struct Served {
    roots: Cache<FileId, (Arc<Root>, Instant)>,
    deletions: AtomicU64,
}

impl Default for Served {
    fn default() -> Self {
        Self { roots: Cache::new(SERVED_FILES), deletions: AtomicU64::new(0) }
    }
}

impl Served {
    /// Makes a deletion through this node take effect here at once.
    pub(crate) fn forget(&self, repository: RepositoryId) {
        self.deletions.fetch_add(1, Ordering::SeqCst);
        self.roots.retain(|file, _| file.repository != repository);
    }
}

impl Hub {
    /// The bytes of a ticket's file in `range`, which must lie within it.
    pub async fn read(
        &self,
        ticket: &ContentTicket,
        range: Range<u64>,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        let Some(root) = self.served_root(ticket.repository, ticket.sha256).await? else {
            return Box::pin(self.read_rootless(ticket, range)).await;
        };
        if root.size != ticket.size {
            return Err(HubError::ObjectNotFound(ticket.sha256));
        }
        Ok(self.store.read(&root, range).err_into().boxed())
    }

    /// A file's root, unless it is known to have been deleted.
    pub(crate) async fn served_root(
        &self,
        repository: RepositoryId,
        sha256: Sha256,
    ) -> Result<Option<Arc<Root>>> {
        let file = FileId { repository, sha256 };
        match self.served.roots.get(&file) {
            Some((root, checked)) if checked.elapsed() < DELETION_DELAY => Ok(Some(root)),
            Some((root, _)) => match timeout(RECHECK_PATIENCE, self.check_root(file)).await {
                Ok(Ok(checked)) => Ok(checked),
                Ok(Err(_)) | Err(_) => Ok(Some(root)),
            },
            None => hold(|| self.check_root(file)).await,
        }
    }

    async fn check_root(&self, file: FileId) -> Result<Option<Arc<Root>>, tessera_store::Error> {
        let Served { roots, deletions } = &*self.served;
        let (before, checked) = (deletions.load(Ordering::SeqCst), Instant::now());
        let keys = (&Root::key(file.repository, &file.sha256), &file.repository.key::<Retired>());
        let (root, retired) = self.store.metadata().get_together(keys).await?;
        let root = root.filter(|_| retired.is_none()).map(|root| Arc::new(root.value));
        if let Some(root) = &root {
            roots.insert(file, (root.clone(), checked));
        }
        if root.is_none() || deletions.load(Ordering::SeqCst) != before {
            roots.remove(&file);
        }
        Ok(root)
    }
}
