//! A passed write that may mean a repository without naming it, as by a discussion's number.
//!
//! No switch can wait for it. So the repositories that the hub has modified last are looked at, before the
//! write and after.
//!
//! Invariant (kept): the write is not acknowledged if one of those has switched, and the hub shows a
//! ref of it that has moved meanwhile, and is not as the switch saw it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tessera_catalog::{CommitId, Kind, RefName, RepositoryName};
use tessera_legacy::{self as legacy, Listed};
use tessera_runtime::fault;
use tokio::time::timeout;

use super::ProxyRules;
use crate::authority::forwarding_rule::patiently;
use crate::{Error, Result};

const LOOKS_AT_ONCE: usize = 8;
/// One repository on which the hub fails must not keep everybody from logging in.
const PATIENCE: Duration = Duration::from_secs(5);

/// The refs that are not as the switch saw them, each with its place unless it is gone.
type LateRefs = BTreeSet<(RefName, Option<CommitId>)>;

/// The repositories that the legacy hub had modified last at some moment, with their late refs if it said.
pub struct LastModified(Vec<(legacy::Repository, Option<LateRefs>)>);

#[tessera_runtime::boxed]
impl ProxyRules {
    /// To be called before such a write is sent.
    pub async fn last_modified(&self) -> Result<LastModified> {
        if !patiently(|| self.orders.is_started().err_into()).await? {
            return Ok(LastModified(Vec::new()));
        }
        let lists = try_join_all(Kind::ALL.map(|it| self.lookups.legacy.last_modified(it))).await?;
        let listed = Vec::from_iter(lists.iter().flatten().filter_map(Listed::repository).cloned());
        let looks = stream::iter(listed).map(|theirs| async move {
            self.late_refs(&theirs.name).await.map(|late| (theirs, late))
        });
        looks.buffered(LOOKS_AT_ONCE).boxed().try_collect().await.map(LastModified)
    }

    /// The write may be acknowledged only if this succeeds.
    pub async fn conclude_unnamed(&self, LastModified(before): LastModified) -> Result<()> {
        fault::gate("passed-unnamed-after-forward").await;
        let newest = before.iter().map(|(it, _)| it.modified).max();
        for (now, late) in self.last_modified().await?.0 {
            let then = before.iter().find(|(it, _)| it.id == now.id);
            let is_modified = match then {
                Some((then, _)) => (then.commit, then.modified) != (now.commit, now.modified),
                None => Some(now.modified) >= newest,
            };
            let has_moved = match then {
                Some((_, Some(earlier))) => late.is_none_or(|late| !late.is_subset(earlier)),
                _ => is_modified && late.is_none_or(|late| !late.is_empty()),
            };
            if has_moved || is_modified && self.has_late_head(&now.name).await? {
                return Err(Error::CrossedTheSwitch);
            }
        }
        Ok(())
    }

    /// This asks by another route than the list of refs, which may be stale.
    async fn has_late_head(&self, name: &RepositoryName) -> Result<bool> {
        if let Some(ours) = patiently(|| self.seals.settled(name).err_into()).await?
            && ours.authority.is_switched()
            && let Some(head) = self.lookups.incarnation_there(name).await?.and_then(|it| it.commit)
        {
            return Ok(self.catalog.commit_by_id(ours.id, head).await?.is_none());
        }
        Ok(false)
    }

    /// There are none before the switch. `None` if the hub does not say.
    async fn late_refs(&self, name: &RepositoryName) -> Result<Option<LateRefs>> {
        let ours = patiently(|| self.seals.settled(name).err_into()).await?;
        let Some(ours) = ours.filter(|it| it.authority.is_switched()) else {
            return Ok(Some(LateRefs::new()));
        };
        let Ok(Ok(theirs)) = timeout(PATIENCE, self.lookups.legacy_refs(name)).await else {
            return Ok(None);
        };
        let (mut at_switch, tags) = tokio::try_join!(biased;
            patiently(|| self.ref_checks.ref_records.imported_refs(ours.id)),
            patiently(|| self.catalog.tag_objects(ours.id).err_into()),
        )?;
        let (tags, mut late) = (BTreeMap::from_iter(tags), LateRefs::new());
        for (name, id) in theirs {
            let commit = tags.get(&id).map_or(id, |tag| tag.commit);
            if at_switch.remove(&name).is_none_or(|head| head.commit != commit) {
                late.insert((name, Some(commit)));
            }
        }
        late.extend(at_switch.into_keys().map(|name| (name, None)));
        Ok(Some(late))
    }
}
