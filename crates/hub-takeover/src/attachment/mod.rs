//! Which legacy hub the store is attached to, and whether this node's settings agree.
//!
//! A node without the store's legacy hub would say that its repositories do not exist, and would
//! let users make new ones that hide them. A node with another hub would do worse.
//!
//! Invariant (kept): from when any node is started with a legacy hub until `verify` passes or the
//! operator detaches it, a node that has looked at this record serves only if it has that hub.

pub(crate) mod fitness;
pub(crate) mod health;
pub(crate) mod orphaned_copies;
pub(crate) mod preflight;
pub(crate) mod sample;
pub(crate) mod turned_off;

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Repository, RepositoryName, RepositoryRecord};
use tessera_jobs::Signal;
use tessera_legacy::LegacyHub;
use tessera_metadata::{Key, Metadata, Record, Transaction, Version, Versioned};
use tessera_migration::{Control, HOME, Waivers};
use tessera_store::Store;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::attachment::sample::{holds, is_behind, sample, unimported_commits};
use crate::rights::stored_tokens::StoredTokens;
use crate::switch::progress::ProgressRecords;
use crate::{Cause, Error, MAX_ATTEMPTS, Obstacle, OrphanedCopies, Reason, Result};

const POLL: Duration = Duration::from_secs(1);
/// How long a hub at a new address has to show that it is the store's.
const PROOF_TIMEOUT: Duration = Duration::from_secs(3);
/// How many repositories a refusal to detach names.
const MOST_NAMED: usize = 100;

#[derive(Default, Serialize, Deserialize)]
struct Attached {
    /// Every address that is known to lead to the hub. A store of release 0.1 has recorded none.
    addresses: Vec<String>,
    /// Whether nodes may go without the hub, whatever a later `verify` finds. It is set by the first
    /// node that does, because a failing `verify` must not stop all such nodes at once.
    is_detached: bool,
}

impl Record for Attached {
    const TABLE: &'static str = tessera_metadata::table!("migration-attached", First);
}

impl Attached {
    /// Stores or removes the record if it has the version `seen`, and has every node look at it.
    async fn change(
        metadata: &Metadata,
        seen: Option<Version>,
        new: Option<&Self>,
    ) -> Result<bool> {
        let (key, mut transaction) = (Key::new(HOME), Transaction::new(HOME));
        transaction.require(&key, seen);
        transaction.delete(&Key::<fitness::Tried>::new(HOME));
        match new {
            Some(attached) => transaction.put(&key, attached),
            None => transaction.delete(&key),
        }
        Ok(Signal::commit(metadata, transaction).await?.is_committed())
    }
}

/// What the store says of its legacy hub at one moment.
struct Seen {
    attached: Option<Attached>,
    version: Option<Version>,
    control: Control,
}

impl Seen {
    async fn read(metadata: &Metadata) -> Result<Self> {
        let keys = (&Key::<Attached>::new(HOME), &Key::<Control>::new(HOME));
        let (attached, control) = metadata.get_together(keys).await?;
        let control = control.map(|found| found.value).unwrap_or_default();
        let version = attached.as_ref().map(|found| found.version);
        // Release 0.1 wrote no record, but a store that has started to migrate has a hub.
        let implied = control.started.map(|_| Attached::default());
        Ok(Self { attached: attached.map(|found| found.value).or(implied), version, control })
    }

    fn is_needed(&self) -> bool {
        self.attached.as_ref().is_some_and(|it| !it.is_detached) && self.control.verified.is_none()
    }
}

/// One node's view of the store's legacy hub. Every node has one, with or without `--legacy`.
pub struct Attachment {
    metadata: Metadata,
    store: Store,
    catalog: Catalog,
    /// The address that this node was given, and the client for it.
    own: Option<(String, Arc<dyn LegacyHub>)>,
    objection: watch::Sender<Option<String>>,
}

#[tessera_runtime::boxed]
impl Attachment {
    /// Makes no request. The node may not serve until [`Self::check`] has succeeded.
    pub fn new(store: Store, catalog: Catalog, own: Option<(&str, Arc<dyn LegacyHub>)>) -> Self {
        let own = own.map(|(address, hub)| (canonical(address), hub));
        let unknown = "this node has not yet read which legacy hub the store has".to_owned();
        Self {
            metadata: store.metadata().clone(),
            store,
            catalog,
            own,
            objection: watch::Sender::new(Some(unknown)),
        }
    }

    /// Whether a node without a legacy hub must not serve this store, by a linearizable read.
    pub async fn is_needed(metadata: &Metadata) -> Result<bool> {
        Ok(Seen::read(metadata).await?.is_needed())
    }

    /// Makes the store need its hub again, unless that is verified. Returns whether it had been detached.
    pub(crate) async fn undo_detach(metadata: &Metadata) -> Result<bool> {
        let Seen { attached, version, .. } = Seen::read(metadata).await?;
        let Some(detached) = attached.filter(|it| it.is_detached) else { return Ok(false) };
        let attached = Attached { is_detached: false, ..detached };
        Attached::change(metadata, version, Some(&attached))
            .await?
            .then_some(true)
            .ok_or(Error::Contended)
    }

    /// Why this node may not serve, as of its last check.
    pub fn objection(&self) -> Option<String> {
        self.objection.borrow().clone()
    }

    /// Checks after each `signal` until it is dropped, and every second while this node may not
    /// serve. While the store cannot be read, the last result stands.
    pub async fn keep_checking(&self, mut signal: Signal) -> ! {
        let (mut has_tidied, mut is_settled) = (self.own.is_some(), false);
        loop {
            if is_settled {
                signal.wait(POLL).await
            } else {
                sleep(POLL).await
            }
            has_tidied = has_tidied || self.destroy_kept_tokens().await.unwrap_or(false);
            let checked = self.check().await.inspect_err(|error| {
                tracing::debug!(%error, "cannot read which legacy hub the store has");
            });
            is_settled = checked.is_ok() && self.objection().is_none();
        }
    }

    /// Whether the tokens that were kept for the hub are gone. Each node that starts without the hub
    /// sees to that, so the last to be restarted leaves none.
    async fn destroy_kept_tokens(&self) -> Result<bool> {
        let attached = Seen::read(&self.metadata).await?.attached;
        if attached.as_ref().is_some_and(|it| !it.is_detached) {
            return Ok(false);
        }
        StoredTokens::destroy(&self.metadata).await.map(|()| true)
    }

    /// Runs `work` whenever this node may serve, and drops it whenever it may not.
    pub async fn while_admitted<F: Future<Output = ()>>(&self, work: impl Fn() -> F) -> ! {
        let mut objection = self.objection.subscribe();
        loop {
            drop(objection.wait_for(Option::is_none).await);
            tokio::select! {
                biased;
                _ = async { objection.wait_for(Option::is_some).await.map(drop) } => {}
                () = work() => {}
            }
        }
    }

    /// Compares this node's setting with the store's. The first node that has a hub attaches it.
    pub async fn check(&self) -> Result<()> {
        let found = self.find_objection().await?;
        self.objection.send_if_modified(|objection| {
            let is_news = *objection != found;
            if let Some(reason) = found.as_ref().filter(|_| is_news) {
                tracing::error!("not serving: {reason}");
            }
            *objection = found;
            is_news
        });
        Ok(())
    }

    async fn find_objection(&self) -> Result<Option<String>> {
        for _ in 0..MAX_ATTEMPTS {
            let seen = Seen::read(&self.metadata).await?;
            let (is_needed, version) = (seen.is_needed(), seen.version);
            let changed = match (seen.attached, &self.own) {
                (None | Some(Attached { is_detached: true, .. }), None) => return Ok(None),
                (Some(Attached { addresses, .. }), None) if is_needed => {
                    return Ok(Some(format!(
                        "the store has a legacy hub{}, and this node has none: restart it with \
                         --legacy, or see `tessera migrate detach --help`",
                        addresses.last().map_or(String::new(), |it| format!(" at {it}"))
                    )));
                }
                (Some(verified), None) => Attached { is_detached: true, ..verified },
                (attached, Some((address, hub))) => {
                    let mut attached = attached.unwrap_or_default();
                    if attached.addresses.contains(address) {
                        return Ok(None);
                    }
                    if let Some(known) = attached.addresses.last()
                        && !self.is_same_hub(&**hub).await?
                    {
                        return Ok(Some(format!(
                            "the store's legacy hub is at {known}, and nothing shows that this \
                             node's, at {address}, is the same: correct --legacy, or see \
                             `tessera migrate attach --help`"
                        )));
                    }
                    attached.addresses.push(address.clone());
                    attached
                }
            };
            if Attached::change(&self.metadata, version, Some(&changed)).await? {
                return Ok(None);
            }
        }
        Err(Error::Contended)
    }

    /// Whether `hub` holds a repository that the store has from its own, with the same id, and lacks none of a
    /// few acknowledged commits.
    async fn is_same_hub(&self, hub: &dyn LegacyHub) -> Result<bool> {
        let commits = unimported_commits(&self.metadata, &self.catalog).await?;
        let doubts =
            commits.iter().map(|(ours, it)| timeout(PROOF_TIMEOUT, is_behind(hub, ours, *it)));
        // A hub that is slow or busy has shown nothing against itself.
        let doubts = futures::future::join_all(Vec::from_iter(doubts)).await;
        if doubts.iter().any(|it| matches!(it, Ok(Ok(true)))) {
            return Ok(false);
        }
        for ours in sample(&self.metadata).await? {
            match timeout(PROOF_TIMEOUT, holds(hub, &ours)).await {
                Ok(Ok(true)) => return Ok(true),
                Ok(Ok(false)) => {}
                Ok(Err(_)) | Err(_) => break,
            }
        }
        Ok(false)
    }

    /// Takes the operator's word that the store's legacy hub is at this address, and at no other.
    pub async fn attach(&self, address: &str) -> Result<()> {
        let Seen { attached, version, .. } = Seen::read(&self.metadata).await?;
        let addresses = vec![canonical(address)];
        self.replace(version, Attached { addresses, ..attached.unwrap_or_default() }).await
    }

    /// Lets nodes serve without a legacy hub. `unverified` does so although `verify` has not passed.
    pub async fn detach(&self, unverified: bool) -> Result<()> {
        let seen = Seen::read(&self.metadata).await?;
        let refuse = |reason: &str| Err(Error::StillNeeded(reason.to_owned()));
        if seen.control.started.is_none() {
            // The record is removed, so any node that still has the hub attaches it again.
            if self.own.is_some() {
                return refuse("restart every node without --legacy first");
            }
            OrphanedCopies { store: &self.store, catalog: &self.catalog }.set_all_aside().await?;
            if seen.version.is_some()
                && !Attached::change(&self.metadata, seen.version, None).await?
            {
                return Err(Error::Contended);
            }
            return self.check().await;
        }
        if seen.is_needed() && !unverified {
            return refuse("run `tessera migrate verify` until it passes");
        }
        if seen.is_needed() {
            if !seen.control.estate_is_known() {
                return refuse("some repositories have not switched");
            }
            let unswitched = self.some_unswitched().await?;
            if !unswitched.is_empty() {
                return refuse(&format!(
                    "some repositories have not switched. If the hub has gone for good, give each to \
                     `tessera migrate salvage --hub-is-gone` or `drop --hub-is-gone`, beginning with: {}",
                    unswitched.join(", ")
                ));
            }
            let unswept = self.some_unswept().await?;
            if !unswept.is_empty() {
                return refuse(&format!(
                    "legacy tokens have not been tried on some repositories, and would be refused there for \
                     good. If the hub has gone for good, give those users new tokens, or state the old ones' \
                     scope with `tessera migrate import-tokens --only`. Then run `tessera migrate waive NAME \
                     {}` for each, beginning with: {}",
                    Reason::Denied,
                    unswept.join(", ")
                ));
            }
            if let Some(name) = self.find_sole_copy().await? {
                return refuse(&format!(
                    "our copy of {name} is set aside, and nothing could reach it afterwards: salvage \
                     or drop it, with --hub-is-gone if the hub has gone for good"
                ));
            }
        }
        let detached = Attached { is_detached: true, ..seen.attached.unwrap_or_default() };
        self.replace(seen.version, detached).await
    }

    /// What is left of a hub that has been given up. `None` if this node has one, or needs one.
    pub async fn leftovers(&self) -> Result<Option<OrphanedCopies<'_>>> {
        let has_no_hub = self.own.is_none()
            && Seen::read(&self.metadata).await?.attached.is_none_or(|it| it.is_detached);
        Ok(has_no_hub.then_some(OrphanedCopies { store: &self.store, catalog: &self.catalog }))
    }

    async fn replace(&self, seen: Option<Version>, attached: Attached) -> Result<()> {
        if !Attached::change(&self.metadata, seen, Some(&attached)).await? {
            return Err(Error::Contended);
        }
        self.check().await
    }

    /// The name of a copy that is set aside, and may hold the only bytes of its files.
    async fn find_sole_copy(&self) -> Result<Option<RepositoryName>> {
        let copies = OrphanedCopies { store: &self.store, catalog: &self.catalog }.list().await?;
        Ok(copies.into_iter().find(|it| it.cause != Cause::Renamed).map(|it| it.repository))
    }

    /// Some repositories that await their sweep, and for which the operator has not accepted that.
    async fn some_unswept(&self) -> Result<Vec<String>> {
        let (metadata, catalog) = (self.metadata.clone(), self.catalog.clone());
        let waivers = Waivers::by_identity(metadata.clone(), ProgressRecords { metadata, catalog });
        let mut found = Vec::new();
        let mut records = self.metadata.scan_table::<RepositoryRecord>();
        while found.len() < MOST_NAMED
            && let Some((key, Versioned { value: record, version })) = records.try_next().await?
        {
            if record.awaits_trials && !record.deleted && record.grants.is_none() {
                let name = String::from_utf8_lossy(key.suffix()).parse()?;
                let name = Repository { name, record, version }.for_trials().name.to_string();
                let doubt = vec![Obstacle::new(Reason::Denied, "")];
                if !waivers.apply(&name, doubt).await?.standing.is_empty() {
                    found.push(name);
                }
            }
        }
        Ok(found)
    }

    /// Some repositories that have not switched, each as its name and its id on the hub.
    async fn some_unswitched(&self) -> Result<Vec<String>> {
        let mut found = Vec::new();
        let mut records = self.metadata.scan_table::<RepositoryRecord>();
        while found.len() < MOST_NAMED
            && let Some((key, Versioned { value: record, .. })) = records.try_next().await?
        {
            if !record.deleted && !record.authority.is_switched() {
                let name = String::from_utf8_lossy(key.suffix());
                found.push(format!("{name} {}", record.authority.legacy_id().unwrap_or_default()));
            }
        }
        Ok(found)
    }
}

/// An address as it is stored. A password in it is left out.
fn canonical(address: &str) -> String {
    let address = address.trim_end_matches('/');
    match (address.split_once("://"), address.rsplit_once('@')) {
        (Some((scheme, _)), Some((_, rest))) => format!("{scheme}://{rest}"),
        _ => address.to_owned(),
    }
}
