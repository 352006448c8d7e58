//! Keeps the record under a name in step with the legacy hub's repository of that name.
//!
//! Invariant (kept): nothing here retires an incarnation. One that the legacy hub denies is set
//! aside (`recover/set_aside.rs`), and gets its name back if the hub shows it again. One that was deleted
//! through a gateway is never adopted again, whatever the hub shows.
//!
//! Invariant (kept): no request is answered for a legacy repository that has no record, and a record comes
//! with a job. So the migration cannot end without one that anybody has been told of. The exception is a read
//! while there is no room for the record (`authority/full_metadata.rs`).

use std::time::Duration;

use tessera_catalog::{
    Alias, Authority, Error as CatalogError, Repository, RepositoryName, RepositoryRecord,
};
use tessera_legacy::{self as legacy, Credential};
use tessera_metadata::Transaction;
use tessera_migration::{is_legacy, is_switched};
use tessera_runtime::{Timestamp, fault};
use tessera_store::RepositoryId;
use tokio::time::timeout;

use super::NameRecords;
use crate::keys::{FIRST_EPOCH, epoch, partition_of};
use crate::names::rename::follow_rename;
use crate::purge::index::PurgeIndex;
use crate::recover::set_aside::{Former, UNSEEN};
use crate::work::Task;
use crate::{Cause, Error, MAX_ATTEMPTS, OldCopies, Result};

const NEIGHBOURS_TIMEOUT: Duration = Duration::from_secs(1);

#[tessera_runtime::boxed]
impl NameRecords {
    /// A name's record, which may be a tombstone, with its incarnation and visibility confirmed.
    /// `seen` is what a read since the request began has found.
    ///
    /// Until the start, a repository may be deleted and made again behind our back, so this costs
    /// a round trip. After it, that is paid once.
    pub(crate) async fn confirm(
        &self,
        name: &RepositoryName,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        if is_switched(&seen) {
            return Ok(seen);
        }
        if let Some(repository) = seen.as_ref().filter(|seen| is_legacy(seen)) {
            let is_current = repository.seen_since_start;
            return if is_current { Ok(seen) } else { self.reconcile_from(name, seen).await };
        }
        if self.orders.recent().await?.hub_is_released() {
            return Ok(seen);
        }
        match self.availability.unless_silent(self.reconcile(name)).await? {
            Some(record) => Ok(record),
            None => Ok(self.catalog.lookup(name).await?),
        }
    }

    /// `seen`, unless a restore has forgotten that the name has passed to another repository. A write would
    /// then be recorded for the wrong one. No node outlives a restore, so each asks the hub once.
    pub(crate) async fn recheck_after_restore(
        &self,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        let is_in_doubt = |it: &&Repository| {
            it.seen_since_start
                && is_legacy(it)
                && epoch(&self.store) != FIRST_EPOCH
                && self.rechecked.get(&it.id).is_none()
        };
        let Some(doubted) = seen.as_ref().filter(is_in_doubt) else { return Ok(seen) };
        let now = Box::pin(self.reconcile(&doubted.name)).await?;
        now.iter().filter(|it| is_legacy(it)).for_each(|it| self.rechecked.insert(it.id, ()));
        Ok(now)
    }

    /// Like [`Self::confirm`], for a request that may change the repository on the legacy hub.
    pub(crate) async fn confirm_to_write(
        &self,
        name: &RepositoryName,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        self.confirm(name, self.recheck_after_restore(seen).await?).await
    }

    /// The name's record, if the repository should be made on the legacy hub. If not, it is to be
    /// born switched, and the legacy hub has no more say over the name.
    pub(crate) async fn prepare_to_create(
        &self,
        creator: &Credential,
        name: &RepositoryName,
    ) -> Result<Option<Repository>> {
        let started = self.orders.current().await?.started.is_some();
        let mut seen = self.catalog.lookup(name).await?;
        if is_switched(&seen) {
            return Ok(None);
        }
        if started {
            if seen.as_ref().is_some_and(is_legacy) {
                // A gateway may have died between deleting it there and noting that here.
                seen = self.reconcile_from(name, seen).await?;
            }
            if seen.as_ref().is_some_and(|seen| seen.deleted) {
                self.pending_writes.await_noted_writes(name).await?;
            }
            let now = match self.confirm(name, seen.clone()).await {
                Err(Error::OtherIncarnation(name)) => return Err(Error::NameSetAside(name)),
                now => now?,
            };
            if is_switched(&now) {
                return Ok(None);
            }
            // The caller must not be left to collide with it, since it may be set aside meanwhile.
            if now.as_ref().is_some_and(is_legacy) {
                return Err(CatalogError::RepositoryExists(name.clone()).into());
            }
            self.require_free_name(creator, name).await?;
            // The name is claimed on condition that nothing has been adopted, set aside or noted since.
            let claim = self.tombstone(name, Authority::Switched { legacy_id: None });
            return self
                .replace(name, seen.as_ref(), claim)
                .await?
                .map(|_| None)
                .ok_or(Error::Contended);
        }
        self.or_tombstone(name, seen).await
    }

    /// The record of a name that a write is about to give to a repository on the legacy hub.
    pub(crate) async fn record_or_tombstone(
        &self,
        name: &RepositoryName,
    ) -> Result<Option<Repository>> {
        self.or_tombstone(name, self.reconcile(name).await?).await
    }

    async fn or_tombstone(
        &self,
        name: &RepositoryName,
        mut seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        if seen.is_none() {
            // The record goes first. It is a tombstone until the legacy hub has the repository.
            let authority = Authority::Legacy { legacy_id: String::new(), breaks: 0 };
            let record = self.tombstone(name, authority);
            seen = match self.replace(name, None, record).await? {
                None => self.catalog.lookup(name).await?,
                written => written,
            };
        }
        Ok(seen)
    }

    /// Whether an incarnation has switched or been deleted, if only on the legacy hub until now.
    pub(crate) async fn has_left(&self, repository: &Repository) -> Result<bool> {
        let now = self.reconcile(&repository.name).await?;
        Ok(now.is_none_or(|now| !is_legacy(&now) || now.id != repository.id))
    }

    /// Whether an incarnation's name has switched. The legacy hub is not asked.
    pub(crate) async fn has_switched(&self, repository: &Repository) -> Result<bool> {
        Ok(is_switched(&self.catalog.lookup(&repository.name).await?))
    }

    /// Gives an incarnation its name back, if it is set aside and the legacy hub shows it again.
    /// Whoever finds an incarnation gone calls this first, so that no request is refused because
    /// of a false answer that somebody else was given.
    pub(crate) async fn bring_back(&self, id: RepositoryId) -> Result<Option<Repository>> {
        let Some(name) = self.catalog.name_of(id).await? else { return Ok(None) };
        let (mut now, aside) = self.copies_named(&name).await?;
        if aside.iter().any(|former| former.record.id == id) {
            now = self.confirm_afresh(&name, now).await?;
        }
        Ok(now.filter(|now| now.id == id && !now.deleted))
    }

    /// Whether an incarnation still has its name, on whichever side has authority.
    pub(crate) async fn has_its_name(&self, repository: &Repository) -> Result<bool> {
        let seen = self.catalog.lookup(&repository.name).await?;
        let now = self.confirm(&repository.name, seen).await?;
        Ok(now.is_some_and(|now| now.id == repository.id && !now.deleted))
    }

    /// Like [`Self::confirm`], but the hub is asked even about a record that it has confirmed.
    pub(crate) async fn confirm_afresh(
        &self,
        name: &RepositoryName,
        seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        match seen.as_ref().is_some_and(is_legacy) {
            true => self.reconcile_from(name, seen).await,
            false => self.confirm(name, seen).await,
        }
    }

    /// Where a name leads that stands for nothing here, by the legacy hub's word. Once `verify` has
    /// passed the hub may have been turned off, and is no longer waited for.
    pub(crate) async fn learn_alias(&self, name: &RepositoryName) -> Result<Option<Alias>> {
        let stored = async || Ok(self.catalog.aliases(name).await?.current().cloned());
        if !self.orders.is_verified().await? {
            let started = self.orders.recent().await?.started.is_some();
            self.aliases.learn_noting_start(name, started).await?;
        } else if let Some(alias) = stored().await? {
            return Ok(Some(alias));
        } else {
            self.aliases.learn_unless_silent(name).await?;
        }
        stored().await
    }

    /// Records a repository that the legacy hub has just made. `before` is what its name stood for.
    ///
    /// If the hub denies it already, an empty copy is set aside in its place. That keeps the name
    /// from a repository that is born here, and keeps `verify` from passing without it.
    pub(crate) async fn adopt_created(&self, before: &Repository) -> Result<Option<Repository>> {
        let name = &before.name;
        let now = self.reconcile(name).await?;
        let is_unseen =
            |now: &&Repository| now.deleted && !now.authority.is_switched() && now.id == before.id;
        let Some(unseen) = now.as_ref().filter(is_unseen) else { return Ok(now) };
        let authority = Authority::Legacy { legacy_id: UNSEEN.to_owned(), breaks: 0 };
        let tombstone = self.tombstone(name, authority);
        let record = RepositoryRecord { deleted: false, ..tombstone.clone() };
        let former = Former {
            name: name.clone(),
            record,
            since: Timestamp::now(),
            deleted: false,
            found_elsewhere: false,
        };
        let mut transaction = self.catalog.replacing(name, Some(unseen), &tombstone);
        transaction.put(&self.formers.key(name, UNSEEN), &former);
        self.commit_record(name, transaction, tombstone).await?.ok_or(Error::Contended).map(Some)
    }

    /// Asks the legacy hub about a name that is not switched, and makes the record agree.
    pub(crate) async fn reconcile(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        self.reconcile_from(name, self.catalog.lookup(name).await?).await
    }

    async fn reconcile_from(
        &self,
        name: &RepositoryName,
        mut seen: Option<Repository>,
    ) -> Result<Option<Repository>> {
        let started = self.orders.recent().await?.started.is_some();
        for _ in 0..MAX_ATTEMPTS {
            if is_switched(&seen) {
                return Ok(seen);
            }
            let ours = seen.as_ref().filter(|seen| !seen.deleted);
            let version = seen.as_ref().map(|seen| seen.version);
            let theirs = self.lookups.incarnation_there(name).await?;
            if let Some(tombstone) = seen.as_ref().filter(|seen| seen.deleted)
                && Box::pin(self.search_for_denied(tombstone, theirs.as_ref())).await?
            {
                seen = self.catalog.lookup(name).await?;
                continue;
            }
            let agreed = match (ours, theirs) {
                (None, None) => return Ok(seen),
                (None, Some(theirs)) => {
                    let adoption = self.adopt(seen.as_ref(), &theirs, started);
                    tokio::join!(biased; adoption, self.note_neighbours(&theirs, started)).0?
                }
                (Some(ours), Some(theirs)) if ours.authority.legacy_id() == Some(&theirs.id) => {
                    self.refresh(ours, &theirs, started).await?
                }
                // The next round asks the hub again, so one false answer is put right at once.
                (Some(ours), _) => {
                    follow_rename(self, ours).await?;
                    self.put_aside(ours).await.map(|_| None)?
                }
            };
            if let Some(agreed) = agreed {
                if !agreed.deleted && Some(agreed.version) != version {
                    self.queue.announce([partition_of(&self.catalog, name)].into()).await?;
                }
                return Ok(Some(agreed));
            }
            seen = self.catalog.lookup(name).await?;
        }
        Err(Error::Contended)
    }

    /// Like [`Self::confirm`] for a name that has no record, but the record may be out of date: it
    /// is made from the hub's listing if that is at hand. It will do for a read that the hub answers.
    pub(crate) async fn first_record(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        if let Some(theirs) = self.neighbours.first_pages.find(name)
            && self.orders.recent().await?.started.is_none()
        {
            let adoption = self.adopt(None, &theirs, false);
            let adopted = tokio::join!(biased; adoption, self.note_neighbours(&theirs, false)).0?;
            // `migrate start` may have come meanwhile, and the workers must then hear of its job.
            self.queue.announce([partition_of(&self.catalog, name)].into()).await?;
            let now = match adopted {
                Some(adopted) => Some(adopted),
                None => self.catalog.lookup(name).await?,
            };
            return match now.as_ref().is_some_and(is_legacy) {
                true => Ok(now),
                false => self.confirm(name, now).await,
            };
        }
        self.confirm(name, None).await
    }

    /// No request fails or waits long for this. Without it, `verify` can only be needlessly strict.
    async fn note_neighbours(&self, theirs: &legacy::Repository, started: bool) {
        if !started {
            timeout(NEIGHBOURS_TIMEOUT, Box::pin(self.neighbours.note(theirs))).await.ok();
        }
    }

    /// Brings the record of the incarnation that the hub shows up to date. `None` if it had changed.
    /// `started` says whether the migration had started before the hub was asked.
    pub(crate) async fn refresh(
        &self,
        ours: &Repository,
        theirs: &legacy::Repository,
        started: bool,
    ) -> Result<Option<Repository>> {
        let started = started || ours.seen_since_start;
        if self.has_settings_of(ours, theirs) && ours.seen_since_start == started {
            return Ok(Some(ours.clone()));
        }
        let record = RepositoryRecord {
            id: ours.id,
            made_for_local: ours.made_for_local,
            ..self.record_for(theirs, started)
        };
        if ours.private != record.private {
            return self.replace(&ours.name, Some(ours), record).await;
        }
        // The job is not queued afresh, which would take it from the worker that may be asking.
        let transaction = self.catalog.replacing(&ours.name, Some(ours), &record);
        let version = self.metadata.commit(transaction).await?.version();
        Ok(version.map(|version| Repository { name: ours.name.clone(), record, version }))
    }

    /// Gives a name that has a tombstone, or no record, to the incarnation that the hub shows.
    /// Returns the name's record afterwards, or `None` if it had changed.
    pub(crate) async fn adopt(
        &self,
        tombstone: Option<&Repository>,
        theirs: &legacy::Repository,
        started: bool,
    ) -> Result<Option<Repository>> {
        let (name, mut record) = (&theirs.name, self.record_for(theirs, started));
        let purges = PurgeIndex::of(&self.store, &theirs.id);
        let (name_key, copies) =
            (self.catalog.name_key(name), OldCopies::new(&self.store, &self.catalog));
        let (purges, copies, name_key) = (&purges, &copies, &name_key);
        let follow_purges = |successor| async move {
            let unnamed = (name_key, tombstone.map(|tombstone| tombstone.version));
            tokio::try_join!(biased; copies.add_name(&theirs.id, name), purges.pass_on(successor, unnamed))
        };
        let Some(tombstone) = tombstone else {
            self.carry_orders(theirs, &[]).await?;
            follow_purges(record.id).await?;
            return self.replace(name, None, record).await;
        };
        let mut formers = self.formers.of(name).await?;
        if fault::planted("BUG_DELETED_ADOPTED_AGAIN") {
            self.metadata.delete(&self.formers.key(name, &theirs.id)).await?;
            formers.clear();
        }
        let same = formers.iter().find(|former| former.value.legacy_id() == theirs.id);
        if same.is_some_and(|same| same.value.deleted) {
            return Ok(Some(tombstone.clone()));
        }
        // A repository that vanished after the start keeps its name reserved. Otherwise another
        // could switch under that name, and it could never return.
        if !same.is_some_and(|same| same.value.record.seen_since_start)
            && !self.denials(name, &[Cause::Unexplained]).await?.is_empty()
        {
            return Err(Error::OtherIncarnation(name.clone()));
        }
        if let Some(same) = same {
            record.id = same.value.record.id;
            record.made_for_local = same.value.record.made_for_local;
            record.seen_since_start |= same.value.record.seen_since_start;
        }
        self.carry_orders(theirs, &Vec::from_iter(formers.iter().map(|it| &it.value))).await?;
        follow_purges(record.id).await?;
        let mut transaction = self.catalog.replacing(name, Some(tombstone), &record);
        let key = self.formers.key(name, &theirs.id);
        transaction.require(&key, same.map(|same| same.version));
        transaction.delete(&key);
        if let Some(unseen) = formers.iter().find(|former| former.value.legacy_id() == UNSEEN)
            && same.is_none()
        {
            transaction.delete(&self.formers.key(name, UNSEEN));
            self.store.retire(&mut transaction, unseen.value.record.id);
        }
        let newest =
            formers.iter().map(|it| &it.value).max_by_key(|it| it.record.id == tombstone.id);
        if let Some(aside) = newest.filter(|newest| same.is_none() && !newest.deleted) {
            self.tombstones.inherit_purges(aside, &record, &mut transaction).await?;
        }
        self.commit_record(name, transaction, record).await
    }

    /// A record that says who answers for a name, while it stands for no repository.
    fn tombstone(&self, name: &RepositoryName, authority: Authority) -> RepositoryRecord {
        RepositoryRecord::tombstone(self.catalog.new_id(name), authority)
    }

    pub(crate) fn has_settings_of(&self, ours: &Repository, theirs: &legacy::Repository) -> bool {
        (ours.private, ours.gated) == (self.is_private(theirs), theirs.gated)
    }

    fn is_private(&self, theirs: &legacy::Repository) -> bool {
        theirs.private || self.catalog.is_kept_private(&theirs.id)
    }

    pub(crate) fn record_for(
        &self,
        theirs: &legacy::Repository,
        started: bool,
    ) -> RepositoryRecord {
        RepositoryRecord {
            id: self.catalog.new_id(&theirs.name),
            private: self.is_private(theirs),
            created_at: theirs.created,
            authority: Authority::Legacy { legacy_id: theirs.id.clone(), breaks: 0 },
            deleted: false,
            seen_since_start: started,
            gated: theirs.gated,
            made_for_local: false,
            is_rescued: false,
            grants: None,
            fenced_for: None,
            on_the_hub: None,
            keeps_hub_rights: false,
            awaits_trials: false,
            taken_from: None,
            was_squashed: false,
        }
    }

    /// Writes a name's first record, one in a tombstone's place, or a new one for the same incarnation.
    async fn replace(
        &self,
        name: &RepositoryName,
        seen: Option<&Repository>,
        record: RepositoryRecord,
    ) -> Result<Option<Repository>> {
        match seen {
            None => self.catalog.list_name(name).await?,
            Some(seen) => assert!(
                seen.deleted || seen.id == record.id && !record.deleted,
                "this would retire it"
            ),
        }
        self.commit_record(name, self.catalog.replacing(name, seen, &record), record).await
    }

    /// Commits a transaction that gives a name this record, and queues a job unless that is a
    /// tombstone. The job lists the repository's objects again. `None` if the transaction conflicts.
    pub(crate) async fn commit_record(
        &self,
        name: &RepositoryName,
        mut transaction: Transaction,
        record: RepositoryRecord,
    ) -> Result<Option<Repository>> {
        transaction.delete(&self.progress.key(name));
        if !record.deleted {
            self.queue.enqueue(&mut transaction, Task::Repository(name.clone()));
        }
        let version = self.metadata.commit(transaction).await?.version();
        Ok(version.map(|version| Repository { name: name.clone(), record, version }))
    }
}
