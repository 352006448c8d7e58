//! Which content a client was told that a path has, for a later request of its own that cannot say so.
//!
//! Invariant (fresh): that there is no memo never stands for "it was told nothing" if a memo could not be
//! shared. The path then gets a record of the content, which all its clients have in common. So a flood
//! of requests makes the answer coarser, and never wrong.

use std::time::Duration;

use tessera_chunking::Sha256;
use tessera_runtime::phase::{Phase, timed};
use tessera_runtime::{ErrorKind, patiently};
use tokio::time::timeout;

use crate::{BlobId, Catalog, Error, RepositoryName, Result, Subject, Topic};

/// A read must not stand still because writes do. They go on behind it.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(60);

/// One client's request for a path on a branch or tag.
#[derive(Clone, Debug)]
pub struct Naming {
    /// A hash of the client, and of the path as it spelled it.
    pub subject: Sha256,
    /// The repository.
    pub name: RepositoryName,
    /// The branch or tag, by a name that no reader can vary at will.
    pub revision: String,
    /// The file's path.
    pub path: String,
    /// What the path holds now.
    pub content: BlobId,
    /// The same in a memo.
    pub number: u64,
}

impl Naming {
    fn place(&self) -> String {
        format!("{}\0{}\0{}\0named without a memo", self.name, self.revision, self.path)
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Notes that the client is about to be told of this content.
    pub async fn note_named(&self, naming: Naming) {
        let note = async |catalog: Self, it: Naming| {
            let is_shared = catalog
                .leave_memo(catalog.subject_of(&it, Topic::Requests), Some(it.number))
                .await?;
            if !is_shared && catalog.record_content(&it.name, &it.place(), it.content).await? {
                catalog.vouch_for(&it).await?;
            }
            Ok(())
        };
        self.in_passing(naming, note).await;
    }

    /// Whether the client may have been told of other content in the last minutes.
    pub async fn may_have_named_other(&self, it: &Naming) -> Result<bool> {
        if let Some(number) = self.memo(self.subject_of(it, Topic::Requests)).await? {
            return Ok(number != it.number);
        }
        Ok(self.has_other_content(&it.name, &it.place(), it.content).await?
            && self.memo(self.subject_of(it, Topic::Exceptions)).await? != Some(it.number))
    }

    /// Lets the client's next request pass, once this one has been refused.
    pub async fn forget_named(&self, naming: Naming) {
        let forget = async |catalog: Self, it: Naming| {
            catalog.leave_memo(catalog.subject_of(&it, Topic::Requests), None).await?;
            if catalog.has_other_content(&it.name, &it.place(), it.content).await? {
                catalog.vouch_for(&it).await?;
            }
            Ok(())
        };
        self.in_passing(naming, forget).await;
    }

    /// Excepts one client from the doubt that its path's record casts. To lose this memo costs only a refusal.
    async fn vouch_for(&self, it: &Naming) -> Result<()> {
        self.leave_memo(self.subject_of(it, Topic::Exceptions), Some(it.number)).await.map(drop)
    }

    fn subject_of(&self, naming: &Naming, topic: Topic) -> Subject {
        Subject { topic, partition: self.name_key(&naming.name).partition(), name: naming.subject }
    }

    async fn in_passing<F: Future<Output = Result<()>> + Send + 'static>(
        &self,
        naming: Naming,
        write: impl Fn(Self, Naming) -> F + Send + Sync + 'static,
    ) {
        let (catalog, may_pass) = (self.clone(), |error: &Error| error.kind() == ErrorKind::Retry);
        let write = tokio::spawn(async move {
            patiently(PATIENCE, may_pass, || write(catalog.clone(), naming.clone())).await
        });
        timed(Phase::Memo, timeout(LONGEST_WAIT, write)).await.ok();
    }
}
