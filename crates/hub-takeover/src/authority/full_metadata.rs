//! Lets the legacy hub answer reads while the metadata is too full to record what is new to us.
//!
//! A repository gets a stand-in for its record, and a token gets no rights but those that the hub
//! confirms for each repository. Whatever needs more is still refused for lack of room.
//!
//! Invariant (fresh): an answer under a stand-in counts only if the name has no record afterwards. It
//! cannot have switched then, and no write to it has been acknowledged.
//!
//! Nothing is lost by answering, since a refusal would leave no record either. Nothing is acknowledged,
//! because every write needs both records.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_accounts::{Caller, ReportedRights};
use tessera_catalog::{Repository, RepositoryName};
use tokio::time::sleep;

use crate::authority::forwarding_rule::ForwardingRule;
use crate::rights::tokens::as_stated;
use crate::{CACHED_ITEMS, OldCopies, Result};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The stand-ins that this node has made for records, which it uses until the real ones are stored.
pub(crate) type Unrecorded = Mutex<BTreeMap<RepositoryName, Repository>>;

#[tessera_runtime::boxed]
impl ForwardingRule {
    /// A stand-in for the record of the hub's repository of this name, if one will do.
    pub(crate) async fn stand_in(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        let Some(theirs) = self.lookups.incarnation_there(name).await? else { return Ok(None) };
        let mut stand_in = Repository::unrecorded(name, self.names.record_for(&theirs, false));
        // Under an earlier name it may have been purged, which only a record would inherit.
        if !OldCopies::new(&self.store, &self.catalog).names(&stand_in).await?.is_empty() {
            return Ok(None);
        }
        let mut unrecorded = self.unrecorded.lock();
        match unrecorded.get(name) {
            Some(earlier) if earlier.authority == stand_in.authority => {
                stand_in.record.id = earlier.id
            }
            None if unrecorded.len() >= CACHED_ITEMS => return Ok(None),
            None if unrecorded.is_empty() => {
                drop(tokio::spawn(self.clone().record_when_there_is_room()))
            }
            _ => {}
        }
        unrecorded.insert(name.clone(), stand_in.clone());
        Ok(Some(stand_in))
    }

    /// What the record of the hub's repository of this name would say, to judge who may know of it.
    pub(crate) async fn would_record(&self, name: &RepositoryName) -> Result<Option<Repository>> {
        let theirs = self.lookups.incarnation_there(name).await?;
        Ok(theirs.map(|theirs| Repository::unrecorded(name, self.names.record_for(&theirs, false))))
    }

    /// A record brings a job, so the repository is migrated even if the hub's listing leaves it out.
    async fn record_when_there_is_room(self) {
        let mut next = self.unrecorded.lock().keys().next().cloned();
        while let Some(name) = next {
            let is_done = self.names.reconcile(&name).await.is_ok();
            if !is_done {
                sleep(RETRY_PAUSE).await;
            }
            let mut unrecorded = self.unrecorded.lock();
            if is_done {
                unrecorded.remove(&name);
            }
            // They take turns, so that one which keeps failing holds up no other.
            let later = unrecorded.range((Excluded(&name), Unbounded));
            next = later.chain(&*unrecorded).next().map(|(name, _)| name.clone());
        }
    }

    /// Who holds a token that there is no room to adopt.
    pub(crate) async fn authenticate_unrecorded(&self, secret: &str) -> Result<Option<Caller>> {
        let Some(identity) = self.legacy.whoami(secret).await? else { return Ok(None) };
        let vouched = ReportedRights { is_limited: true, ..as_stated(&identity) };
        Ok(self.accounts.unrecorded_caller(secret, &vouched).await?)
    }
}
