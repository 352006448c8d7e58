//! Describes paths to a client that will leave out a write if it seems to be needless.
//!
//! Invariant (saved): such a client is shown a commit only if the legacy hub has answered a write that
//! was sent since the request came, and has not said that the branch has left that commit. Any read may
//! come from a stale replica, but no replica answers a write. An error is no such answer.
//! On a hub that cannot be asked in this way, the operator must waive that.

use std::time::Duration;

use quick_cache::sync::Cache;
use tessera_catalog::{CommitId, RefName};
use tessera_hub::{Error, Result, TreeEntry};
use tessera_legacy::{self as legacy, Absent};
use tessera_runtime::{ErrorKind, KeyedMutex};
use tokio::time::{Instant, sleep, timeout};

use super::There;
use super::queue::Branch;

/// How long a read waits for the hub to refuse a write, before it asks again.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(30);
/// How long it waits for the hub's replicas to get a confirmed head. On a busy branch, another would be as new.
const LAG_PATIENCE: Duration = Duration::from_secs(110);
const LAG_POLL: Duration = Duration::from_millis(250);
const BUSY_BRANCHES: usize = 1000;

/// Lets the reads that wait for one busy branch share a turn, so that they do not crowd its commits out.
pub(super) struct BusyHeads {
    readers: KeyedMutex<Branch>,
    /// Each branch has stood at this commit since this moment, if only briefly.
    confirmed: Cache<Branch, (CommitId, Instant)>,
}

impl BusyHeads {
    pub(super) fn new() -> Self {
        Self { readers: KeyedMutex::default(), confirmed: Cache::new(BUSY_BRANCHES) }
    }
}

#[tessera_runtime::boxed]
impl There<'_> {
    pub(crate) async fn fresh_paths_info(
        self,
        revision: &str,
        paths: &[String],
    ) -> Result<Vec<TreeEntry>> {
        let Some(commit) = self.fresh_commit(revision).await? else {
            return self.paths_info(revision, paths).await;
        };
        self.saw_revision(revision, Ok(Some(commit)));
        let entries = self.paths_once_replicated(commit, paths).await?;
        let large = Vec::from_iter(entries.iter().filter_map(|entry| entry.file?.sha256));
        self.forwarding.confirm_if_purged(&self.repository, &large).await?;
        self.entries_at((revision, commit), entries).await
    }

    /// A head that a write has confirmed may be too new for the replica that answers a read.
    async fn paths_once_replicated(
        &self,
        head: CommitId,
        paths: &[String],
    ) -> Result<Vec<legacy::Entry>> {
        let began = Instant::now();
        while began.elapsed() < LAG_PATIENCE {
            match self.paths(&head.to_string(), paths).await {
                Err(Error::Legacy(error)) if error.absent() == Some(Absent::Revision) => {}
                outcome => return outcome,
            }
            // Another repository of that name would never get it.
            if began.elapsed() >= LAG_POLL * 4
                && !self.forwarding.migration.names.has_its_name(&self.repository).await?
            {
                break;
            }
            sleep(LAG_POLL.max(began.elapsed() / 16)).await;
        }
        let reason = "it denies the commit at which the branch stands".into();
        Err(legacy::Error::NotSent { reason }.into())
    }

    /// The commit that a revision means, unless it needs no looking up or means none.
    async fn fresh_commit(&self, revision: &str) -> Result<Option<CommitId>> {
        if revision.parse::<CommitId>().is_ok() {
            return Ok(None);
        }
        let Some(shown) = self.shown_for(revision).await? else { return Ok(None) };
        let branch = revision.strip_prefix("refs/heads/").unwrap_or(revision);
        let has_left = self.has_left(branch, shown).await;
        if let Ok(false) = has_left {
            return Ok(Some(shown));
        }
        let refs = self.clone().refs().await?;
        let head_of = |name| refs.iter().find(|it| it.0 == name).map(|it| it.1);
        let (tag, listed) = (
            head_of(RefName::Tag(revision.to_owned())),
            head_of(RefName::Branch(branch.to_owned())),
        );
        let means_the_branch = match (tag, listed) {
            (Some(tag), Some(listed)) if has_left.is_ok() => {
                !self.means_the_tag((revision, shown), tag, listed).await?
            }
            (Some(_), _) => false,
            // The hub's objection shows that it has a branch which a stale list lacks.
            (None, listed) => listed.is_some() || has_left.is_ok(),
        };
        // Nobody commits to anything else.
        if !means_the_branch {
            return Ok(Some(shown));
        }
        has_left?;
        self.head_in_a_turn((revision, branch), shown, listed).await.map(Some)
    }

    /// Whether a name that is both a tag and a `branch` means the tag, as the commit that was `shown` for it
    /// suggests. Fails, to be asked again, while that may only be where the branch used to stand.
    async fn means_the_tag(
        &self,
        (revision, shown): (&str, CommitId),
        tag: CommitId,
        branch: CommitId,
    ) -> Result<bool> {
        let (lookups, name) = (&self.forwarding.migration.lookups, &self.repository.name);
        // An annotated tag may be listed by its own id.
        if tag != shown && lookups.commit_there(name, &tag.to_string()).await? != Some(shown) {
            return Ok(false);
        }
        if branch != shown && self.shown_for(revision).await? == Some(shown) {
            return Ok(true);
        }
        let reason = "it shows a branch only where it stood, beside a tag of its name".into();
        Err(legacy::Error::NotSent { reason }.into())
    }

    /// A busy branch leaves every head before the hub can be asked about it, so its commits are made to wait.
    async fn head_in_a_turn(
        &self,
        (revision, branch): (&str, &str),
        left: CommitId,
        listed: Option<CommitId>,
    ) -> Result<CommitId> {
        let (busy, key) = (&self.forwarding.busy_heads, (self.repository.id, branch.to_owned()));
        let _first = busy.readers.take(key.clone()).await;
        if let Some((head, _)) = busy.confirmed.get(&key).filter(|it| it.1 > self.asked_at) {
            return Ok(head);
        }
        let turn = self.forwarding.queues.take_turn(&key, REFUSAL_PATIENCE).await;
        let (shown, mut left) = (self.shown_for(revision).await?, vec![left]);
        // Reads that lag never show the head of a busy branch, but the last turn knows it.
        for head in [shown, listed, turn.likely_head].into_iter().flatten() {
            let asked_at = Instant::now();
            if !left.contains(&head) && !self.has_left(branch, head).await? {
                busy.confirmed.insert(key, (head, asked_at));
                turn.end_at(head);
                return Ok(head);
            }
            left.push(head);
        }
        let reason = "it shows only commits that the branch has left".into();
        Err(legacy::Error::NotSent { reason }.into())
    }

    async fn shown_for(&self, revision: &str) -> Result<Option<CommitId>> {
        match self.revision(revision).await {
            Err(error) if error.kind() != ErrorKind::Retry => Ok(None),
            theirs => Ok(theirs?.commit),
        }
    }

    async fn has_left(&self, branch: &str, head: CommitId) -> Result<bool> {
        let checks = &self.forwarding.migration.ref_checks;
        let answer = async {
            checks.fitness.require_probes(&self.repository.name).await?;
            checks.has_truly_left(&self.repository.name, branch, head).await
        };
        let silent = |_| legacy::Error::unknown("it does not say where the branch stands");
        Ok(timeout(REFUSAL_PATIENCE, answer).await.map_err(silent)??)
    }
}
