//! What becomes of our copy of a repository when the legacy hub no longer shows it.
//!
//! The hub may be wrong, so the copy is only *set aside*: its name stops leading to it, and all its
//! records stay as they are. The collector therefore keeps its files. If the hub shows the same
//! incarnation again, `names/adopt.rs` gives the copy its name back.
//!
//! Invariant (kept): an incarnation that has not switched is retired only by [`NameRecords::give_up`],
//! once the legacy hub has confirmed a deletion that a gateway forwarded, and by
//! [`NameRecords::drop_set_aside`], which is the operator's command (`models/switch.pml`) and
//! works without a hub too (`attachment/orphaned_copies.rs`). A copy
//! under an old name also goes when the same repository is deleted under its new one (`names/old_copies.rs`).

use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_catalog::{
    Authority, Catalog, ProbablyDeleted, Repository, RepositoryName, RepositoryRecord,
};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Record, Transaction, Versioned};
use tessera_migration::is_legacy;
use tessera_runtime::{Timestamp, fault};
use tessera_store::{RepositoryId, Store};

use crate::import::Strand;
use crate::keys::by_name;
use crate::names::NameRecords;
use crate::names::rename::was_renamed;
use crate::purge::index::PurgeIndex;
use crate::recover::previous_incarnations::Deletion;
use crate::switch::obstacle::denial_of;
use crate::{Error, MAX_ATTEMPTS, Obstacle, Result};

/// Stands for the `_id` of a repository that the hub made for a gateway, and has denied ever since.
pub(crate) const UNSEEN: &str = "unseen";

/// An incarnation that a name stood for earlier, and that never switched.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "StoredFormer", into = "StoredFormer")]
pub(crate) struct Former {
    pub(crate) name: RepositoryName,
    /// The name's record as it was while it stood for this incarnation.
    pub(crate) record: RepositoryRecord,
    pub(crate) since: Timestamp,
    /// Whether it was deleted through a gateway. If not, it is set aside. A deleted one is
    /// remembered so that a stale answer from the legacy hub cannot bring it back.
    pub(crate) deleted: bool,
    /// Whether the hub has since shown it under another name, to which nothing leads (`names/search.rs`).
    pub(crate) found_elsewhere: bool,
}

/// A stored record may gain fields only at its very end, so those that [`RepositoryRecord`] has
/// gained are kept apart from its others.
#[derive(Serialize, Deserialize)]
struct StoredFormer {
    name: RepositoryName,
    record: (RepositoryId, bool, Timestamp, Authority, bool, bool, bool),
    since: Timestamp,
    deleted: bool,
    made_for_local: bool,
    found_elsewhere: bool,
}

impl From<Former> for StoredFormer {
    fn from(Former { name, record: it, since, deleted, found_elsewhere }: Former) -> Self {
        let record = (
            it.id,
            it.private,
            it.created_at,
            it.authority,
            it.deleted,
            it.seen_since_start,
            it.gated,
        );
        Self { name, record, since, deleted, made_for_local: it.made_for_local, found_elsewhere }
    }
}

impl From<StoredFormer> for Former {
    fn from(stored: StoredFormer) -> Self {
        let (id, private, created_at, authority, deleted, seen_since_start, gated) = stored.record;
        let made_for_local = stored.made_for_local;
        let record = RepositoryRecord {
            id,
            private,
            created_at,
            authority,
            deleted,
            seen_since_start,
            gated,
            made_for_local,
            is_rescued: false,
            grants: None,
            fenced_for: None,
            on_the_hub: None,
            keeps_hub_rights: false,
            awaits_trials: false,
            taken_from: None,
            was_squashed: false,
        };
        let StoredFormer { name, since, deleted, found_elsewhere, .. } = stored;
        Self { name, record, since, deleted, found_elsewhere }
    }
}

impl Record for Former {
    const TABLE: &'static str = tessera_metadata::table!("migration-former", WithHashedName);
}

#[tessera_runtime::boxed]
impl Former {
    pub(crate) fn key(catalog: &Catalog, name: &RepositoryName, legacy_id: &str) -> Key<Self> {
        by_name(catalog, name).with(Sha256::of(legacy_id.as_bytes()).as_bytes())
    }

    pub(crate) fn legacy_id(&self) -> &str {
        self.record.authority.legacy_id().unwrap_or_default()
    }

    pub(crate) fn describe(&self, cause: Cause) -> SetAside {
        let (repository, legacy_id) = (self.name.clone(), self.legacy_id().to_owned());
        SetAside { repository, legacy_id, since: self.since, cause }
    }

    pub(crate) async fn cause_besides_a_rename(
        &self,
        metadata: &Metadata,
        catalog: &Catalog,
    ) -> Result<Cause> {
        Ok(if Deletion::is_on_record(metadata, catalog, &self.name).await? {
            Cause::UnconfirmedDeletion
        } else if self.record.seen_since_start {
            Cause::Unexplained
        } else {
            Cause::BeforeTheStart
        })
    }

    fn obstacle(&self) -> Obstacle {
        denial(&self.name, self.legacy_id())
    }
}

/// What the operator is told of a repository that is set aside.
pub(crate) fn denial(name: &RepositoryName, id: &str) -> Obstacle {
    let detail = format!(
        "the legacy hub no longer shows this repository ({id}), and nobody deleted it through \
             a gateway. Our copy is set aside, and returns when the hub shows it again. If it is \
             really gone, run `tessera migrate drop {name} {id}`, or `salvage` to keep our copy"
    );
    denial_of(id, detail)
}

impl Deletion {
    async fn is_on_record(
        metadata: &Metadata,
        catalog: &Catalog,
        name: &RepositoryName,
    ) -> Result<bool> {
        Ok(!metadata.scan(&by_name::<Self>(catalog, name), None, 1).await?.is_empty())
    }
}

/// A repository that is set aside, as the operator is told of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetAside {
    /// The name that it had, written as `drop` and `salvage` take it.
    #[serde(serialize_with = "write_name", deserialize_with = "read_name")]
    pub repository: RepositoryName,
    /// Its `_id` on the legacy hub.
    pub legacy_id: String,
    /// When the legacy hub was found to deny it.
    pub since: Timestamp,
    /// What may explain that.
    pub cause: Cause,
}

fn write_name<S: serde::Serializer>(name: &RepositoryName, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(name)
}

fn read_name<'a, D: serde::Deserializer<'a>>(from: D) -> Result<RepositoryName, D::Error> {
    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
}

/// Why the legacy hub may have stopped showing a repository.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The hub shows the same repository under another name, and it is migrated under that one.
    Renamed,
    /// A gateway forwarded its deletion, and never learned the outcome.
    UnconfirmedDeletion,
    /// It was last seen before `migrate start`, when anyone could delete it on the hub directly.
    BeforeTheStart,
    /// Nothing explains it: the hub showed it after the start, and no gateway has deleted it.
    Unexplained,
}

#[tessera_runtime::boxed]
impl NameRecords {
    /// Every repository that is set aside.
    pub(crate) async fn set_aside(&self) -> Result<Vec<SetAside>> {
        let formers = self.metadata.scan_table::<Former>().map_ok(|(_, former)| former.value);
        let kept = formers.err_into().try_filter(|former| std::future::ready(!former.deleted));
        let described = kept.map_ok(|former| async move {
            Ok::<_, Error>(former.describe(self.cause(&former).await?))
        });
        let mut all: Vec<_> =
            described.try_buffered(self.queue.partitions_at_once()).boxed().try_collect().await?;
        all.sort_by(|one, other| {
            (&one.repository, one.since).cmp(&(&other.repository, other.since))
        });
        Ok(all)
    }

    /// Gives up our copy of a repository that is set aside, so that the collector frees it.
    ///
    /// The legacy hub is asked once more first, and a repository that it shows again is not dropped.
    pub(crate) async fn drop_set_aside(
        &self,
        name: &RepositoryName,
        legacy_id: &str,
        hub_is_gone: bool,
    ) -> Result<()> {
        let hub_is_gone = self.availability.confirms_hub_gone(hub_is_gone).await;
        let former = self.still_set_aside(name, legacy_id, hub_is_gone).await?;
        // A read of the name's next holder may have been noted under this copy's record.
        if let Some(holder) = self.catalog.lookup(name).await?.filter(|it| !it.deleted) {
            self.pinned_commits.inherit_pins(former.value.record.id, holder.id).await?;
        }
        self.carry_over_before_drop(&former.value, hub_is_gone).await?;
        drop_former(&self.store, &self.catalog, &former).await?;
        self.forget_former(&former.value).await;
        self.queue.look_again(name).await
    }

    /// The record of a copy that is set aside, after the legacy hub has denied it once more.
    /// A hub that is gone denies everything, so a copy that still has its name is then set aside.
    pub(crate) async fn still_set_aside(
        &self,
        name: &RepositoryName,
        legacy_id: &str,
        hub_is_gone: bool,
    ) -> Result<Versioned<Former>> {
        let is_meant =
            |it: &Repository| is_legacy(it) && it.authority.legacy_id() == Some(legacy_id);
        if !hub_is_gone {
            match self.reconcile(name).await {
                Ok(_) | Err(Error::OtherIncarnation(_)) => {}
                Err(error) => return Err(error),
            }
        } else if let Some(ours) = self.catalog.lookup(name).await?.filter(is_meant) {
            self.put_aside(&ours).await?.ok_or(Error::Contended)?;
        }
        let found = self.metadata.get(&self.formers.key(name, legacy_id)).await?;
        let missing = || Error::NotSetAside { name: name.clone(), legacy_id: legacy_id.to_owned() };
        found.filter(|found| !found.value.deleted).ok_or_else(missing)
    }

    /// Makes the name's record a tombstone, and retires nothing. `None` if it had changed.
    pub(crate) async fn put_aside(&self, ours: &Repository) -> Result<Option<Repository>> {
        let (tombstone, former) = ended(ours, false);
        let mut transaction = self.catalog.setting_aside(ours, &tombstone);
        match fault::planted("BUG_DENIAL_RETIRES") {
            true => self.store.retire(&mut transaction, ours.id),
            false => transaction.put(&self.formers.key(&ours.name, former.legacy_id()), &former),
        }
        if self.has_unconfirmed_deletion(&ours.name).await? {
            transaction.put(&ours.id.key(), &ProbablyDeleted);
        }
        let replaced = self.commit_record(&ours.name, transaction, tombstone).await?;
        if replaced.is_some() {
            let (repository, id) = (&ours.name, former.legacy_id());
            tracing::warn!(%repository, id, "the legacy hub denies a repository, so it is set aside");
            self.metrics.set_aside.inc();
        }
        Ok(replaced)
    }

    /// Retires an incarnation, after the legacy hub has confirmed a forwarded deletion of its name.
    /// One that has switched meanwhile is left alone. Returns whether it had been deleted already.
    pub(crate) async fn give_up(&self, sent_to: &Repository) -> Result<bool> {
        let name = &sent_to.name;
        let (tombstone, former) = ended(sent_to, true);
        let key = self.formers.key(name, former.legacy_id());
        for _ in 0..MAX_ATTEMPTS {
            // A return from being set aside moves it from the second record to the first.
            let keys = (&self.catalog.name_key(name), &key);
            let (record, aside) = self.metadata.get_together(keys).await?;
            let ours = record.map(|it| Repository::read(name, it)).filter(|it| it.id == sent_to.id);
            let is_retired = match (ours, aside) {
                (Some(ours), _) if ours.authority.is_switched() => return Ok(false),
                (Some(ours), _) if is_legacy(&ours) => {
                    let mut transaction = self.catalog.replacing(name, Some(&ours), &tombstone);
                    transaction.put(&key, &former);
                    self.commit_record(name, transaction, tombstone.clone()).await?.is_some()
                }
                (_, Some(aside)) if !aside.value.deleted => {
                    let mut transaction = Transaction::new(key.partition());
                    transaction.require(&key, Some(aside.version));
                    transaction.put(&key, &former);
                    self.store.retire(&mut transaction, aside.value.record.id);
                    self.metadata.commit(transaction).await?.is_committed()
                }
                _ => return Ok(true),
            };
            if is_retired {
                self.forget_former(&former).await;
                return Ok(false);
            }
        }
        Err(Error::Contended)
    }

    /// Whether the legacy hub has had a repository of this owner's that ended before its switch.
    pub(crate) async fn has_formers_of(&self, owner: &str) -> Result<bool> {
        for record in self.catalog.select(owner, usize::MAX, |_| true).await? {
            if !self.formers.of(&record.name).await?.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A name's record, and the copies that were set aside under that name at the same moment.
    pub(crate) async fn copies_named(
        &self,
        name: &RepositoryName,
    ) -> Result<(Option<Repository>, Vec<Former>)> {
        // A copy that is set aside or returns changes the name's record, so both are read until still.
        let mut before = self.catalog.lookup(name).await?;
        fault::gate("copies-between-reads").await;
        for _ in 0..MAX_ATTEMPTS {
            let formers = self.formers.of(name).await?.into_iter().map(|it| it.value);
            let now = self.catalog.lookup(name).await?;
            if now.as_ref().map(|it| it.version) == before.map(|it| it.version) {
                return Ok((now, formers.filter(|it| !it.deleted).collect()));
            }
            before = now;
        }
        Err(Error::Contended)
    }

    /// An obstacle for each repository of this name that is set aside for one of these causes,
    /// unless the operator has waived it.
    pub(crate) async fn denials(
        &self,
        name: &RepositoryName,
        causes: &[Cause],
    ) -> Result<Vec<Obstacle>> {
        let mut obstacles = Vec::new();
        for Versioned { value: former, .. } in self.formers.of(name).await? {
            if !former.deleted && causes.contains(&self.cause(&former).await?) {
                obstacles.push(former.obstacle());
            }
        }
        Ok(self.waivers.apply(&name.to_string(), obstacles).await?.standing)
    }

    pub(crate) async fn cause(&self, former: &Former) -> Result<Cause> {
        match was_renamed(self, former).await? {
            true => Ok(Cause::Renamed),
            false => former.cause_besides_a_rename(&self.metadata, &self.catalog).await,
        }
    }

    pub(crate) async fn has_unconfirmed_deletion(&self, name: &RepositoryName) -> Result<bool> {
        Deletion::is_on_record(&self.metadata, &self.catalog, name).await
    }

    /// Whether a copy that is set aside under this name has taken a commit since every deletion that
    /// is on record. Its owner has then gone on using it, and only the hub says that it is gone.
    pub(crate) async fn has_outlived_deletions(&self, name: &RepositoryName) -> Result<bool> {
        let deletions = self.metadata.scan_all(by_name::<Deletion>(&self.catalog, name));
        let deletions: Vec<_> = deletions.map_ok(|(_, it)| it.value).try_collect().await?;
        if deletions.is_empty() {
            return Ok(false);
        }
        for former in self.formers.of(name).await?.iter().filter(|it| !it.value.deleted) {
            let copy = former.value.record.id;
            let counts = deletions.iter().filter_map(|it| it.follows).filter(|it| it.0 == copy);
            let before = counts.map(|(_, commits)| commits).max().unwrap_or(0);
            if self.formers.count_forwarded_commits(copy).await? > before {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Clears what is kept for an incarnation that is retired. A failure leaves garbage, or has
    /// `verify` ask for a waiver.
    async fn forget_former(&self, former: &Former) {
        self.sightings.forget(former.legacy_id()).await.ok();
        self.clear_work_of(&former.name, former.record.id).await;
    }

    /// Clears what workers kept for an incarnation that is retired or salvaged.
    pub(crate) async fn clear_work_of(&self, name: &RepositoryName, id: RepositoryId) {
        self.importer.copier.forget_failed_hashes(id).await;
        self.metadata.delete_all(id.key::<Strand>()).await.ok();
        // Its blocked jobs would otherwise take minutes to notice.
        self.queue.retry_strands(name).await.ok();
    }
}

/// Retires a copy that is set aside, and keeps its purges.
pub(crate) async fn drop_former(
    store: &Store,
    catalog: &Catalog,
    Versioned { value: former, version }: &Versioned<Former>,
) -> Result<()> {
    let key = Former::key(catalog, &former.name, former.legacy_id());
    // The legacy hub may still have the repository, under a name that nobody has asked for yet.
    let successor = RepositoryId::new(key.partition(), former.name.owner());
    PurgeIndex::of(store, former.legacy_id()).pass_on(successor, (&key, Some(*version))).await?;
    let mut transaction = Transaction::new(key.partition());
    transaction.require(&key, Some(*version));
    transaction.delete(&key);
    store.retire_copy(&mut transaction, former.record.id);
    let is_committed = store.metadata().commit(transaction).await?.is_committed();
    is_committed.then_some(()).ok_or(Error::Contended)
}

/// The tombstone that takes an incarnation's place under its name, and what is remembered of it.
pub(crate) fn ended(ours: &Repository, deleted: bool) -> (RepositoryRecord, Former) {
    let legacy_id = ours.authority.legacy_id().unwrap_or_default().to_owned();
    let authority = Authority::Legacy { legacy_id, breaks: 0 };
    let record = RepositoryRecord { authority, ..ours.record.clone() };
    let tombstone = RepositoryRecord { deleted: true, ..record.clone() };
    let (name, since) = (ours.name.clone(), Timestamp::now());
    (tombstone, Former { name, record, since, deleted, found_elsewhere: false })
}
