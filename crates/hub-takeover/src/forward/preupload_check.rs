//! Describes paths to a client that will leave out a write if it seems to be needless.
//!
//! Invariant (saved): such a client is not shown a commit that the legacy hub, asked by a write, says
//! its branch has left, unless the hub's reads move on each time that it is asked. Any read may
//! come from a stale replica, but no replica answers a write.

use std::time::Duration;

use tessera_catalog::{CommitId, RefName};
use tessera_hub::{Result, TreeEntry};
use tessera_legacy as legacy;
use tessera_runtime::ErrorKind;
use tokio::time::timeout;

use super::There;

/// How long a read waits for the hub to refuse a write.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(5);

/// How many heads a branch must leave in a row to count as busy.
const BUSY_HEADS: usize = 3;

impl There<'_> {
    pub(crate) async fn fresh_paths_info(
        self,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<TreeEntry>> {
        let Some(commit) = self.fresh_commit(revision).await? else {
            return self.paths_info(revision, paths).await;
        };
        let entries = self.paths(&commit.to_string(), paths).await?;
        let large = Vec::from_iter(entries.iter().filter_map(|entry| entry.file?.sha256));
        self.forwarding.confirm_if_purged(&self.repository, &large).await?;
        self.entries_at((revision, commit), entries).await
    }

    /// The commit that a revision means, unless it needs no looking up or means none.
    async fn fresh_commit(&self, revision: &str) -> Result<Option<CommitId>> {
        if revision.parse::<CommitId>().is_ok() {
            return Ok(None);
        }
        let Some(mut shown) = self.shown_for(revision).await? else { return Ok(None) };
        let branch = revision.strip_prefix("refs/heads/").unwrap_or(revision);
        // A busy branch leaves every head before the hub can be asked about it. But it never shows
        // one of them again, as replicas do that stand still.
        let mut left = Vec::new();
        while !left.contains(&shown) {
            if left.len() == BUSY_HEADS || !self.has_left(branch, shown).await {
                return Ok(Some(shown));
            }
            left.push(shown);
            shown = self.shown_for(revision).await?.unwrap_or(shown);
        }
        let refs = self.clone().refs().await?;
        let head_of = |name| refs.iter().find(|it| it.0 == name).map(|it| it.1);
        let tag = head_of(RefName::Tag(revision.to_owned()));
        // The name may mean something else than a branch, to which nobody commits.
        let (None, Some(listed)) = (tag, head_of(RefName::Branch(branch.to_owned()))) else {
            return Ok(Some(shown));
        };
        if left.contains(&listed) || self.has_left(branch, listed).await {
            let reason = "it shows only commits that the branch has left".into();
            return Err(legacy::Error::NotSent { reason }.into());
        }
        Ok(Some(listed))
    }

    async fn shown_for(&self, revision: &str) -> Result<Option<CommitId>> {
        match self.revision(revision).await {
            Err(error) if error.kind() != ErrorKind::Retry => Ok(None),
            theirs => Ok(theirs?.commit),
        }
    }

    /// A hub that takes no writes just now does not stop this read.
    async fn has_left(&self, branch: &str, head: CommitId) -> bool {
        let answer = self.forwarding.migration.ref_checks.has_truly_left(
            &self.repository.name,
            branch,
            head,
        );
        matches!(timeout(REFUSAL_PATIENCE, answer).await, Ok(Ok(true)))
    }
}
