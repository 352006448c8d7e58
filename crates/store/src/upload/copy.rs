//! Gives a repository a file that another has, by the same three steps as an upload.

use tessera_chunking::Sha256;
use tessera_runtime::{Timestamp, fault};

use super::{Ending, Origin, Secured};
use crate::manifest::Draft;
use crate::{Error, RepositoryId, Result, Root, Store};

#[tessera_runtime::boxed]
impl Store {
    /// Gives `to` a file of `from`, sharing its chunks. The caller has checked the right to read it,
    /// and has called [`Self::inspect_before_copying`].
    pub async fn copy(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        sha256: &Sha256,
    ) -> Result<Root> {
        let missing = Error::NoRoot { sha256: *sha256 };
        let source = self.patiently(|| self.root(from, sha256)).await?.ok_or(missing)?;
        fault::gate("copy-after-source").await;
        // To write the root again would undo a purge that has come since it was read.
        if from == to {
            return self.exclude_clones().await.map(|()| source);
        }
        let root = Root { created: Timestamp::now(), ..source };
        let draft = Draft { is_a_copy: true, ..Draft::of(root) };
        // The source's root protects nothing: it may be purged at any moment.
        let secured = if fault::planted("BUG_COPY_UNCHECKED") {
            Secured::unpinned(self.new_upload(to), &draft)
        } else {
            self.new_upload(to).secure(draft).await?
        };
        secured.make_root((sha256, Origin::User), Ending::default()).await
    }

    /// Like [`Self::copy`], for a repository that takes the place of `from`. A damaged file stays as it is.
    pub async fn carry_over(
        &self,
        from: RepositoryId,
        to: RepositoryId,
        sha256: &Sha256,
    ) -> Result<Root> {
        let source = || async {
            let root = self.patiently(|| self.root(from, sha256)).await?;
            root.ok_or(Error::NoRoot { sha256: *sha256 })
        };
        loop {
            match self.copy(from, to, sha256).await {
                Err(Error::Damaged { .. } | Error::Gone { .. }) => {}
                copied => return copied,
            }
            let root = Root { created: Timestamp::now(), ..source().await? };
            let draft = Draft { is_a_copy: true, keeps_damage: true, ..Draft::of(root) };
            let secured = self.new_upload(to).secure(draft).await?;
            // Chunks that a file still needs are missing only by damage. Others may have been swept.
            if source().await.is_ok_and(|now| now.manifest == secured.root.manifest) {
                let rooting = secured.make_root((sha256, Origin::User), Ending::default());
                return rooting.await;
            }
            secured.abandon().await;
        }
    }
}
