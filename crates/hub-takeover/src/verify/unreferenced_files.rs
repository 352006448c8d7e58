//! Finds the inline files that only commits outside the legacy refs have, so that they are read back too.
//!
//! Such a commit was imported because a gateway had acknowledged or served it, or before its branch
//! was deleted. It is served by its id. Its large files are in the hub's list of objects anyway.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tessera_catalog::{Commit, CommitId, Repository};

use super::Verifier;
use super::read_back::{Content, Contents};
use crate::Result;

#[tessera_runtime::boxed]
impl Verifier {
    /// Adds the inline files of each stored commit that the hub has, and that is not among the `compared`.
    pub(super) async fn add_unreached(
        &self,
        ours: &Repository,
        compared: &BTreeSet<CommitId>,
        contents: &mut Contents,
    ) -> Result<()> {
        let (mut stored, mut others) =
            (self.metadata.scan_all(ours.id.key::<Commit>()), Vec::new());
        while let Some((key, found)) = stored.try_next().await? {
            let (id, Commit { height, parent, tree, .. }) = (Commit::id_in(&key), found.value);
            others.extend((!compared.contains(&id)).then_some((height, id, parent, tree)));
        }
        // Parents come first, so the hub is asked about only the first of a line that was made here.
        others.sort_by_key(|(height, ..)| *height);
        let mut only_here = BTreeSet::new();
        for (_, id, parent, tree) in others {
            if parent.is_some_and(|parent| only_here.contains(&parent))
                || self.lookups.commit_there(&ours.name, &id.to_string()).await? != Some(id)
            {
                only_here.insert(id);
                continue;
            }
            let files = self.catalog.tree(ours.id, tree).files("", "", usize::MAX).await?;
            for (path, file) in files.into_iter().filter(|(_, file)| !file.lfs) {
                contents.entry(file.sha256).or_insert(Content { path, commit: Some(id), file });
            }
        }
        Ok(())
    }
}
