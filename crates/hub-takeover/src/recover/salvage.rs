//! Makes a live repository of a copy that is set aside, when the legacy hub has really lost it.
//!
//! The copy may be incomplete, and nothing more can be fetched. So the operator is told what it
//! lacks, and must accept that. Nor can the hub say who may use it, so the operator names the legacy
//! tokens that may, and those grants are written together with the copy's name.
//!
//! Invariant (saved): every file that a salvaged repository lists can be read. A file that was never
//! copied gets a tombstone, as if it had been purged, so that uploading it again brings it back.
//!
//! Invariant (kept): those tombstones are written only once the copy has its name. Until then the hub
//! may show the repository again, and the files must then be copied after all.
//!
//! Invariant (kept): what has been purged in the copy, before its salvage or since, is left out if the
//! hub's repository is recovered later, even if the copy has been deleted by then.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_accounts::Grants;
use tessera_catalog::{
    Acknowledged, Authority, Commit, CommitId, Conventions, Error as CatalogError, RefName,
    RefsWritten, Repository, RepositoryName, RepositoryRecord, TreeId,
};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Versioned};
use tessera_runtime::{Timestamp, fault};
use tessera_store::{RepositoryId, Store};

use super::Recoverer;
use crate::import::{Strand, Wanted};
use crate::purge::index::PurgeIndex;
use crate::refs::listing_check::label;
use crate::switch::many_refs::scan_imported;
use crate::switch::missing_files::MissingFiles;
use crate::{Error, OldCopies, Result};

/// What a salvaged repository lacks, as far as Tessera knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Salvaged {
    /// Whether any history was imported. If not, it has only the uploads that passed through gateways.
    pub has_history: bool,
    /// How many commits were acknowledged by a gateway and never imported. Their large files are kept.
    pub lost_commits: u64,
    /// How many branches and tags were made, moved or deleted through a gateway since they were imported,
    /// or how many an interrupted import had yet to write, if those are more.
    #[serde(default)]
    pub stale_refs: u64,
    /// How many large files were never copied.
    pub lost_files: u64,
    /// Whether these counts may be too low, since version 0.1 kept no record of the writes that it forwarded.
    #[serde(default)]
    pub may_lack_more: bool,
}

/// Where a salvaged repository came from. Its own record no longer says, since the hub has no say over it.
#[derive(Serialize, Deserialize)]
pub(crate) struct SalvagedFrom {
    pub(crate) legacy_id: String,
    /// An incarnation without a name, which keeps the tombstones of the owner's purges.
    pub(crate) successor: RepositoryId,
}

impl Record for SalvagedFrom {
    const TABLE: &'static str =
        tessera_metadata::table!("migration-salvaged-from", WithRepository(Unmanaged));
}

impl SalvagedFrom {
    pub(crate) fn key(repository: RepositoryId) -> Key<Self> {
        repository.key()
    }
}

/// The legacy hub's id for a repository that came from it, even by a salvage. This needs no hub.
pub(crate) async fn legacy_id_of(store: &Store, repository: &Repository) -> Result<Option<String>> {
    if !repository.is_rescued {
        return Ok(repository.authority.legacy_id().map(str::to_owned));
    }
    let origin = store.metadata().get(&SalvagedFrom::key(repository.id)).await?;
    Ok(origin.map(|it| it.value.legacy_id))
}

#[tessera_runtime::boxed]
impl Recoverer {
    /// Gives a copy that is set aside its name, as a repository that the legacy hub has no say over.
    /// Unless `accept_loss` is set, it fails if the copy is, or may be, incomplete.
    pub(crate) async fn salvage(
        &self,
        name: &RepositoryName,
        legacy_id: &str,
        grants: Grants,
        accept_loss: bool,
        hub_is_gone: bool,
    ) -> Result<Salvaged> {
        if let Some(named) = self.half_salvaged(name).await? {
            let id = named.id;
            self.catalog.set_grants(&named, grants).await?;
            let salvaged = self.count_losses(id, name, legacy_id).await?;
            return self.finish_salvage(name, id).await.map(|()| salvaged);
        }
        let hub_is_gone = self.availability.confirms_hub_gone(hub_is_gone).await;
        let Versioned { value: former, version } =
            self.names.still_set_aside(name, legacy_id, hub_is_gone).await?;
        let holder = self.catalog.lookup(name).await?;
        if holder.as_ref().is_some_and(|holder| !holder.deleted) {
            return Err(CatalogError::RepositoryExists(name.clone()).into());
        }
        let id = former.record.id;
        let salvaged = self.count_losses(id, name, legacy_id).await?;
        let is_whole = salvaged.has_history
            && !salvaged.may_lack_more
            && salvaged.lost_commits + salvaged.stale_refs + salvaged.lost_files == 0;
        if !is_whole && !accept_loss {
            return Err(Error::Incomplete(salvaged));
        }

        // Grants guard only this repository, and a later holder of the name could use what is made under it.
        self.rights.note_salvage(&former).await?;
        self.rights.doubt_late_holders(&former, hub_is_gone).await?;
        let authority = Authority::Switched { legacy_id: None };
        // As in a switch, a gated repository becomes private.
        let private =
            former.record.private || former.record.gated || self.catalog.is_kept_private(legacy_id);
        let record = RepositoryRecord {
            authority,
            private,
            gated: false,
            is_rescued: true,
            grants: Some(grants),
            ..former.record.clone()
        };
        let mut transaction = self.catalog.replacing(name, holder.as_ref(), &record);
        let key = self.formers.key(name, legacy_id);
        transaction.require(&key, Some(version));
        transaction.delete(&key);
        let successor = RepositoryId::new(key.partition(), name.owner());
        PurgeIndex::of(&self.store, legacy_id).pass_on(successor, (&key, Some(version))).await?;
        let origin = SalvagedFrom { legacy_id: legacy_id.to_owned(), successor };
        transaction.put(&SalvagedFrom::key(id), &origin);
        if !salvaged.has_history {
            let head = empty_commit().put(&mut transaction, id, CommitId::random());
            RefName::main().put(&mut transaction, id, Some(head));
            transaction.delete(&id.key::<Conventions>());
        }
        fault::gate("salvage-before-naming").await;
        if !self.metadata.commit(transaction).await?.is_committed() {
            return Err(Error::Contended);
        }
        self.sightings.forget(legacy_id).await.ok();
        fault::gate("salvage-after-naming").await;
        self.finish_salvage(name, id).await.map(|()| salvaged)
    }

    /// Learns what only the hub can tell about a copy that must wait for its switch. The switch asks
    /// again, so a failure holds nothing up.
    pub(crate) async fn prepare_for_salvage(&self, ours: &Repository) {
        let keeping = async {
            let heads = Vec::from_iter(self.ref_records.imported_refs(ours.id).await?);
            self.importer.keep_conventions_so_far(ours, &heads).await
        };
        if let Err(error) = Box::pin(keeping).await {
            tracing::warn!(%error, repository = %ours.name, "its default branch is not yet known");
        }
    }

    /// The same for the other spellings of its name and of its commits' ids.
    pub(crate) async fn keep_spellings_for_salvage(&self, ours: &Repository) {
        let keeping = async {
            self.aliases.keep_any_case(ours).await?;
            self.importer.keep_short_ids(ours).await
        };
        if let Err(error) = Box::pin(keeping).await {
            tracing::warn!(%error, repository = %ours.name, "its other spellings are not yet known");
        }
    }

    /// The repository of this name, if a salvage has named it and was then interrupted. No other
    /// repository that has switched has strands.
    async fn half_salvaged(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        let holder = self.catalog.lookup(name).await?.filter(|it| it.is_rescued && !it.deleted);
        let Some(holder) = holder else { return Ok(None) };
        Ok(self.importer.has_strands(holder.id).await?.then_some(holder))
    }

    async fn finish_salvage(&self, name: &RepositoryName, id: RepositoryId) -> Result<()> {
        self.store.purge_unless_stored(id, &Vec::from_iter(self.lost_files(id).await?)).await?;
        self.names.clear_work_of(name, id).await;
        self.queue.look_again(name).await
    }

    async fn count_losses(
        &self,
        repository: RepositoryId,
        name: &RepositoryName,
        legacy_id: &str,
    ) -> Result<Salvaged> {
        // After a rename on the hub, writes are recorded in the new name's copy alone.
        let others = self.copies_under_other_names(name, legacy_id).await?;
        let mut stale_refs = self.stale_refs(repository).await?;
        for other in &others {
            stale_refs.extend(self.refs_changed_in(*other, repository).await?);
        }
        let written = self.metadata.get(&repository.key::<RefsWritten>()).await?;
        let unwritten = written.map_or(0, |it| it.value.to_come);
        Ok(Salvaged {
            has_history: !self.catalog.refs(repository).await?.is_empty(),
            lost_commits: self.count_unimported(repository, &others).await?,
            stale_refs: unwritten.max(stale_refs.len() as u64),
            lost_files: self.lost_files(repository).await?.len() as u64,
            may_lack_more: self.catalog.was_served_by_first_release().await?,
        })
    }

    async fn copies_under_other_names(
        &self,
        than: &RepositoryName,
        legacy_id: &str,
    ) -> Result<Vec<RepositoryId>> {
        let mut copies = Vec::new();
        for name in OldCopies::new(&self.store, &self.catalog).other_names(legacy_id, than).await? {
            let (holder, aside) = self.names.copies_named(&name).await?;
            let holder = holder.filter(|it| !it.deleted).map(|it| it.record);
            let records = aside.into_iter().map(|it| it.record).chain(holder);
            let same = records.filter(|it| it.authority.legacy_id() == Some(legacy_id));
            copies.extend(same.map(|it| it.id));
        }
        Ok(copies)
    }

    /// The large files that are still to be copied, and those that the operator has given up.
    async fn lost_files(&self, repository: RepositoryId) -> Result<BTreeSet<Sha256>> {
        let given_up = MissingFiles::of(&self.importer, repository).all().await?;
        let uncopied = self.uncopied_files(repository).await?;
        Ok(uncopied.iter().map(|it| it.object.sha256).chain(given_up).collect())
    }

    pub(crate) async fn uncopied_files(&self, repository: RepositoryId) -> Result<Vec<Wanted>> {
        let strands = self.metadata.scan_all(repository.key::<Strand>());
        self.importer
            .lacking(repository, strands.map_ok(|(_, it)| it.value.files).try_concat().await?)
            .await
    }

    async fn count_unimported(
        &self,
        repository: RepositoryId,
        others: &[RepositoryId],
    ) -> Result<u64> {
        let mut commits = BTreeSet::new();
        for copy in others.iter().chain([&repository]) {
            commits.extend(self.acknowledged_in(*copy).await?.into_iter().map(|it| it.commit));
        }
        // An acknowledged commit's record is deleted once the commit is stored, so these come second.
        for copy in others {
            let stored = self.metadata.scan_all(copy.key::<Commit>());
            let stored = stored.map_ok(|(key, _)| Commit::id_in(&key));
            commits.extend(stored.try_collect::<Vec<_>>().await?);
        }
        let keys: Vec<_> = commits.into_iter().map(|id| Commit::key(repository, id)).collect();
        Ok(self.metadata.get_many(&keys).await?.iter().filter(|it| it.is_none()).count() as u64)
    }

    /// A ref that was made and deleted again counts too, since the order of those writes may be unknown.
    async fn stale_refs(&self, repository: RepositoryId) -> Result<BTreeSet<RefName>> {
        let imported = scan_imported(&self.metadata, repository).await?;
        let mut stale = BTreeSet::new();
        for Acknowledged { name, commit, .. } in self.acknowledged_in(repository).await? {
            let is_reached = match imported.get(&name) {
                Some(it) => self.catalog.reaches(repository, it.value.1.commit, commit).await?,
                None => name == label(commit),
            };
            stale.extend((!is_reached).then_some(name));
        }
        let mut deletions = BTreeMap::<RefName, u64>::new();
        for change in self.write_log.ref_changes(repository, None).await? {
            *deletions.entry(change.name).or_default() +=
                u64::from(change.ended && !change.creates);
        }
        deletions.retain(|name, ended| imported.get(name).is_some_and(|it| it.value.2 < *ended));
        stale.extend(deletions.into_keys());
        Ok(stale)
    }

    /// The refs that `other` has ahead of this copy, or has deleted. Which of the two had the later
    /// name may be unknown, so this can name too many.
    async fn refs_changed_in(
        &self,
        other: RepositoryId,
        repository: RepositoryId,
    ) -> Result<BTreeSet<RefName>> {
        let acknowledged = self.acknowledged_in(other).await?.into_iter();
        let mut theirs = Vec::from_iter(acknowledged.map(|it| (it.name, it.commit)));
        theirs.extend(
            self.ref_records.imported_refs(other).await?.into_iter().map(|it| (it.0, it.1.commit)),
        );
        let (ours, mut changed) =
            (self.ref_records.imported_refs(repository).await?, BTreeSet::new());
        for (name, commit) in theirs {
            let is_accounted_for = match ours.get(&name) {
                Some(head) => self.catalog.reaches(repository, head.commit, commit).await?,
                // A deletion in this copy explains nothing, since it may have been the earlier write.
                None => name == label(commit),
            };
            changed.extend((!is_accounted_for).then_some(name));
        }
        let deleted_there = self.deleted_refs(other).await?;
        changed.extend(deleted_there.into_iter().filter(|name| ours.contains_key(name)));
        Ok(changed)
    }

    async fn deleted_refs(&self, copy: RepositoryId) -> Result<BTreeSet<RefName>> {
        let changes = self.write_log.ref_changes(copy, None).await?.into_iter();
        Ok(changes.filter(|it| it.ended && !it.creates).map(|it| it.name).collect())
    }

    async fn acknowledged_in(&self, copy: RepositoryId) -> Result<Vec<Acknowledged>> {
        let records = self.metadata.scan_all(copy.key::<Acknowledged>());
        Ok(records.map_ok(|(_, it)| it.value).try_collect().await?)
    }
}

impl std::fmt::Display for Salvaged {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { has_history, lost_commits, stale_refs, lost_files, may_lack_more } = self;
        let history = if *has_history { "" } else { "its whole history, " };
        write!(
            formatter,
            "{history}{lost_commits} acknowledged commits, the latest writes to {stale_refs} branches or tags, and {lost_files} large files"
        )?;
        if *may_lack_more {
            write!(formatter, ", and perhaps writes of which version 0.1 kept no record")?;
        }
        Ok(())
    }
}

fn empty_commit() -> Commit {
    Commit {
        parent: None,
        height: 0,
        tree: TreeId::default(),
        title: "initial commit".to_owned(),
        message: String::new(),
        authors: Vec::new(),
        date: Timestamp::now(),
        merge: None,
        arrival: tessera_catalog::Arrival::Made,
    }
}
