//! Passed requests that may change a repository, such as a git push. None can be applied anew.
//!
//! Invariant (kept): one is acknowledged only if what it did to the refs has been recorded
//! (`authority/write_log.rs`), and afterwards its note still stood or the repository was unsealed. So any
//! switch has yet to list the refs, and will hold that listing against the record (`models/passed.pml`).
//!
//! A forced push is recorded as the ref's deletion and creation, and only once it is known to be one. To
//! record every push so beforehand would justify a stale listing. If the gateway dies in between, the ref
//! has gone backwards unexplained, and the switch waits for the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tessera_accounts::Access;
use tessera_catalog::{CommitId, ForwardedCommit, RefChange, RefName, Repository};
use tessera_metadata::Transaction;
use tessera_migration::{is_legacy, is_switched};
use tessera_runtime::fault;
use tessera_store::Purged;
use tokio::time::Instant;

use super::ProxyRules;
use crate::authority::forwarding_rule::patiently;
use crate::authority::lasting_log::{self, Entry, Event};
use crate::authority::pending_writes::Note;
use crate::forward::queue::{Queues, Turn, first_writes};
use crate::refs::marker::plan_marker;
use crate::{Error, Result};

const MOVES_AT_ONCE: usize = 8;
/// A commit waits for two minutes in all.
const FIRST_PUSH_TURN: Duration = Duration::from_secs(90);

/// What happened to one ref. Either id may be that of an annotated tag.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RefMove {
    /// The ref.
    pub name: RefName,
    /// Where it stood, unless it is new.
    pub old: Option<CommitId>,
    /// Where it stands, unless it was deleted.
    pub new: Option<CommitId>,
}

type Refs = BTreeMap<RefName, CommitId>;

/// A write that the switch waits for. End it with one of the methods of [`ProxyRules`] that take it.
#[must_use]
pub struct PassedWrite {
    pub(super) to: Repository,
    pub(super) note: Note,
    /// Our records from before it was sent.
    changes: Vec<RefChange>,
    is_started: bool,
    /// The hub's refs from before it was sent, if it may move them and does not say how.
    refs: Option<Refs>,
    /// A first commit has no head to name as its condition, so it must not be on its way meanwhile.
    _first: Option<Turn>,
}

#[tessera_runtime::boxed]
impl ProxyRules {
    /// To be called before a push is sent. `None` if the repository is no longer the legacy hub's.
    pub async fn begin_push(&self, to: &Repository) -> Result<Option<PassedWrite>> {
        let there = self.lookups.incarnation_there(&to.name).await;
        let mut first = None;
        if there.is_ok_and(|it| it.is_some_and(|it| it.commit.is_none())) {
            fault::gate("first-push-before-turn").await;
            let queues = Queues::new(self.metadata.clone());
            first = Some(queues.take_turn(&first_writes(to.id), FIRST_PUSH_TURN).await);
        }
        let began = Instant::now();
        loop {
            let (seen, changes, is_started) = tokio::try_join!(biased;
                patiently(|| self.pending_writes.settled_for_write(&to.name, began)),
                patiently(|| self.write_log.ref_changes(to.id, None)),
                patiently(|| self.orders.is_started().err_into()),
            )?;
            let Some(to) = seen.filter(|seen| is_legacy(seen) && seen.id == to.id) else {
                // A worker may have set it aside on an answer from before it was renamed back.
                match patiently(|| self.names.bring_back(to.id)).await?.filter(is_legacy) {
                    Some(_) => continue,
                    None => return Ok(None),
                }
            };
            let Some(note) = patiently(|| self.pending_writes.note_passed(&to)).await? else {
                continue;
            };
            let write = PassedWrite { to, note, changes, is_started, refs: None, _first: first };
            fault::gate("passed-before-forward").await;
            if let Err(error) = Box::pin(self.ref_checks.require_not_replaced()).await {
                self.call_off(write).await;
                return Err(error);
            }
            return Ok(Some(write));
        }
    }

    /// The same for a write that does not say what it changes. Only one that `may_move_refs` waits for their true heads.
    pub async fn begin_other(
        &self,
        to: &Repository,
        may_move_refs: bool,
    ) -> Result<Option<PassedWrite>> {
        loop {
            let refs = match may_move_refs {
                true => Some(self.refs_there(to).await?.0),
                false => None,
            };
            let Some(write) = self.begin_push(to).await? else { return Ok(None) };
            // A hold begins under a seal, so it is looked for only once that has been waited for.
            let hold = patiently(|| self.pending_writes.end_of_hold(to.id)).await;
            let Some(mut end) = hold.transpose() else {
                return Ok(Some(PassedWrite { refs, ..write }));
            };
            self.call_off(write).await;
            loop {
                end?.await?;
                let hold = patiently(|| self.pending_writes.end_of_hold(to.id)).await;
                let Some(renewed) = hold.transpose() else { break };
                end = renewed;
            }
        }
    }

    /// Ends a write that has changed nothing.
    pub async fn call_off(&self, write: PassedWrite) {
        self.pending_writes.drop_note(Some(write.note)).await;
    }

    /// Ends a push that has made these moves. It may be acknowledged only if this succeeds.
    pub async fn conclude_push(&self, write: PassedWrite, moves: Vec<RefMove>) -> Result<()> {
        fault::gate("passed-after-forward").await;
        let recorded = self.record(&write, moves).await;
        self.end(write, recorded).await
    }

    /// Ends a push whose answer was lost. Those of its moves that the hub shows are recorded.
    pub async fn conclude_unanswered_push(&self, write: PassedWrite, mut moves: Vec<RefMove>) {
        let recording = async {
            let (refs, _) = self.refs_there(&write.to).await?;
            moves.retain(|it| refs.get(&it.name).copied() == it.new);
            self.record(&write, self.confirmed(&write.to, moves).await?).await
        };
        if let Err(error) = recording.await {
            tracing::warn!(%error, repository = %write.to.name, "a push was not recorded");
        }
        self.call_off(write).await;
    }

    /// Ends a write from [`Self::begin_other`], by looking at what has changed. It may be acknowledged
    /// only if this succeeds.
    pub async fn conclude_other(&self, write: PassedWrite) -> Result<()> {
        fault::gate("passed-after-forward").await;
        let recorded = self.record_differences(&write).await;
        self.end(write, recorded).await
    }

    async fn record_differences(&self, write: &PassedWrite) -> Result<()> {
        let to = &write.to;
        // It may have made the repository private, renamed it or deleted it.
        let now = patiently(|| self.names.reconcile(&to.name)).await?;
        if now.as_ref().is_some_and(|now| !now.deleted && now.id == to.id) {
            let Some(before) = &write.refs else { return Ok(()) };
            let (refs, are_all) = self.refs_there(to).await?;
            if !are_all {
                patiently(|| plan_marker(&self.store, to.id)).await?;
            }
            let names = BTreeSet::from_iter(refs.keys().chain(before.keys()));
            let moves = names.into_iter().map(|name| RefMove {
                name: name.clone(),
                old: before.get(name).copied(),
                new: refs.get(name).copied(),
            });
            let moves = moves.filter(|it| it.old != it.new).collect();
            return self.record(write, self.confirmed(to, moves).await?).await;
        }
        // Only the hub's denial says so, and so our copy stays set aside.
        if !is_switched(&now) && patiently(|| self.names.learn_alias(&to.name)).await?.is_none() {
            let (key, deletion) = patiently(|| self.formers.new_deletion(to)).await?;
            patiently(|| self.metadata.put(&key, &deletion).err_into()).await?;
        }
        Ok(())
    }

    pub(super) async fn end(&self, write: PassedWrite, recorded: Result<()>) -> Result<()> {
        let PassedWrite { to, note, .. } = write;
        let nothing = Transaction::new(to.id.partition());
        let stood = self.pending_writes.commit_under_note(nothing, note).await;
        recorded?;
        if stood || fault::planted("BUG_LOST_NOTE_IGNORED") {
            return Ok(());
        }
        let now = patiently(|| self.seals.settled(&to.name).err_into()).await?;
        if is_switched(&now) { Err(Error::CrossedTheSwitch) } else { Ok(()) }
    }

    /// The hub's refs, by a route that no replica answers, since a stale list would hide what a write did.
    /// Without git that holds only for the branches that are listed, and then the flag is false.
    async fn refs_there(&self, of: &Repository) -> Result<(Refs, bool)> {
        let (listed, offered) = tokio::try_join!(biased;
            self.lookups.legacy_refs(&of.name),
            // A push must state each ref's present id, so git is told the truth before one.
            self.lookups.legacy.refs_in_git(&of.name, Access::Write).err_into(),
        )?;
        if let Some(offered) = offered {
            // Those that nobody may push to can be hidden there.
            let others = listed.into_iter().filter(|it| matches!(it.0, RefName::Other(_)));
            return Ok((others.chain(offered).collect(), true));
        }
        let heads = stream::iter(listed).map(|(name, id)| async move {
            let RefName::Branch(branch) = &name else { return Ok(Some((name, id))) };
            let head = patiently(|| self.ref_checks.true_head(&of.name, branch, id)).await?;
            Result::<_>::Ok(head.map(|head| (name, head)))
        });
        let heads = heads.buffer_unordered(MOVES_AT_ONCE).boxed();
        Ok((heads.try_filter_map(|it| std::future::ready(Ok(it))).try_collect().await?, false))
    }

    /// Leaves out the moves that only a listing shows, since a stale one must not justify a later one.
    /// A branch is asked about in a way that no replica answers, and a tag by a second route.
    async fn confirmed(&self, of: &Repository, moves: Vec<RefMove>) -> Result<Vec<RefMove>> {
        let (checks, mut confirmed) = (&self.ref_checks, Vec::new());
        for it in moves {
            let is_true = match (&it.name, it.old, it.new) {
                (_, None, _) | (RefName::Other(_), ..) => true,
                (RefName::Branch(name), _, None) => checks.truly_lacks(&of.name, name).await?,
                (RefName::Branch(name), Some(old), Some(new)) => {
                    self.follows(of, new, old).await?
                        || checks.truly_stands_at(&of.name, name, new).await?
                }
                (name, Some(_), _) => {
                    let there = self.lookups.commit_there(&of.name, name.short()).await?;
                    there == self.commit_behind(of, name, it.new).await?
                }
            };
            confirmed.extend(is_true.then_some(it));
        }
        Ok(confirmed)
    }

    async fn record(&self, write: &PassedWrite, moves: Vec<RefMove>) -> Result<()> {
        let records = stream::iter(moves).map(|it| self.record_move(write, it));
        let logged = records.buffer_unordered(MOVES_AT_ONCE).boxed().try_concat().await?;
        lasting_log::add(&self.store, &write.to, logged).await
    }

    async fn record_move(&self, write: &PassedWrite, moved: RefMove) -> Result<Vec<Entry>> {
        let (to, RefMove { name, old, new }) = (&write.to, &moved);
        let (old_commit, new_commit) = tokio::try_join!(biased;
            self.commit_behind(to, name, *old),
            self.commit_behind(to, name, *new),
        )?;
        let deletes = match (name, *old, *new) {
            (RefName::Branch(_), Some(old), Some(new)) => !self.follows(to, new, old).await?,
            _ => old.is_some(),
        };
        let (mut records, mut changes) = (Transaction::new(to.id.partition()), Vec::new());
        self.store.require_alive(&mut records, to.id);
        let log = self.write_log.of_ref(to.id, name, &write.changes, write.is_started);
        let mut left = Vec::new();
        if matches!(name, RefName::Other(_)) {
            // The hub itself rewrites and deletes some of these refs, and its API lists no others.
            left.extend(old_commit);
            // The history may have been imported without these, and no ref will be left to tell of them.
            if new.is_none() {
                left.extend(self.lookups.hidden_by(&to.name, name).await?.into_iter().flatten());
            }
            left.iter().chain(&new_commit).for_each(|it| log.touched(&mut records, *it));
        } else {
            if deletes && !fault::planted("BUG_REWRITE_UNRECORDED") {
                changes.push(log.deleted(&mut records, old_commit));
            }
            if new.is_some() && !fault::planted("BUG_PUSH_UNRECORDED") {
                let is_new = deletes || old.is_none();
                changes.push(log.reached(&mut records, new_commit, deletes, is_new));
            }
        }
        // A commit with this mark is taken not to bring a purged file back (`purge/tombstones.rs`).
        let purged = to.id.key::<Purged>();
        if let Some(commit) = new_commit
            && patiently(|| self.metadata.scan(&purged, None, 1).err_into()).await?.is_empty()
        {
            records.put(&ForwardedCommit::key(to.id, commit), &ForwardedCommit);
        }
        let _deleted_if_it_conflicts =
            patiently(|| self.metadata.commit(records.clone()).err_into()).await?;
        let left =
            left.iter().map(|it| Entry::new(&self.store, Event::Left, &[], (name, Some(*it))));
        Ok(changes.iter().filter_map(|it| it.lasting(&self.store)).chain(left).collect())
    }

    /// Any ref but a branch may be given by a tag's own id, or lead to no commit.
    async fn commit_behind(
        &self,
        of: &Repository,
        name: &RefName,
        id: Option<CommitId>,
    ) -> Result<Option<CommitId>> {
        match (name, id) {
            (RefName::Tag(_), Some(id)) => {
                self.lookups.commit_there(&of.name, &id.to_string()).await
            }
            // Two routes are asked, so that one false denial does not lose the commit.
            (RefName::Other(_), Some(id)) => {
                let (lookups, revision) = (&self.lookups, id.to_string());
                match lookups.commit_there(&of.name, &revision).await? {
                    None => {
                        Ok(lookups.log_down_to(&of.name, &revision, id).await?.get(&id).copied())
                    }
                    commit => Ok(commit),
                }
            }
            _ => Ok(id),
        }
    }

    /// Whether `new` has `old` in its history. A replica that has yet to hear of `new` is waited for.
    async fn follows(&self, of: &Repository, new: CommitId, old: CommitId) -> Result<bool> {
        let revision = new.to_string();
        patiently(|| async {
            let log = self.lookups.log_down_to(&of.name, &revision, old).await?;
            if log.is_empty() { Err(Error::Contended) } else { Ok(log.contains(&old)) }
        })
        .await
    }
}
