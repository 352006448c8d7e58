//! What stands in the way of a whole bucket: settings that Tessera lacks, uploads that it has not seen,
//! rights that its key would gain, and keys that have two spellings.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tessera_buckets::{Error as BucketsError, Layout};
use tessera_keyspace::{Custody, Listed, Selection};
use tessera_migration::{Judged, Waivers};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::trial;
use crate::forward::Notes;
use crate::legacy::{Error as LegacyError, Legacy};
use crate::{Error, Obstacle, Reason, Result};

/// One inspection serves the repositories that are sealed within this time, under the same order.
const LOOK_LASTS: Duration = Duration::from_secs(10);
const SLASHED_KEYS_NAMED: usize = 16;

pub(crate) struct Inspector {
    legacy: Legacy,
    notes: Notes,
    waivers: Arc<Waivers>,
    looks: Mutex<BTreeMap<String, Look>>,
}

struct Look {
    order: u64,
    at: Instant,
    standing: Vec<Obstacle>,
    /// Whether the key has passed its trial under this order.
    is_tried: bool,
}

#[tessera_runtime::boxed]
impl Inspector {
    pub(crate) fn new(legacy: Legacy, notes: Notes, waivers: Arc<Waivers>) -> Self {
        Self { legacy, notes, waivers, looks: Mutex::default() }
    }

    /// Fails unless nothing stands in the bucket's way, or in the way of a repository that has `own`.
    pub(super) async fn require_clear(
        &self,
        (layout, order): (&Layout, u64),
        (repository, own): (&str, Vec<Obstacle>),
    ) -> Result<()> {
        let mut looks = self.looks.lock().await;
        let is_recent = |it: &Look| it.order == order && it.at.elapsed() < LOOK_LASTS;
        if !looks.get(&layout.bucket).is_some_and(is_recent) {
            let mut standing = self.standing(layout).await?;
            let mut is_tried =
                looks.get(&layout.bucket).is_some_and(|it| it.order == order && it.is_tried);
            // It comes last, since a bucket that keeps versions or has listeners would notice it.
            if standing.is_empty() && !is_tried {
                standing.extend(self.try_the_key(layout).await?);
                is_tried = standing.is_empty();
            }
            let look = Look { order, at: Instant::now(), standing, is_tried };
            looks.insert(layout.bucket.clone(), look);
        }
        let mut standing = looks[&layout.bucket].standing.clone();
        drop(looks);
        standing.extend(self.waivers.apply(repository, own).await?.standing);
        if standing.is_empty() { Ok(()) } else { Err(Error::Blocked(standing)) }
    }

    /// The bucket's obstacles that the operator has not waived.
    pub(crate) async fn standing(&self, layout: &Layout) -> Result<Vec<Obstacle>> {
        let (server, bucket) = (&self.legacy.server, &layout.bucket);
        let mut obstacles = server.features(bucket).await?;
        if self.begins_with_a_kms_object(bucket).await? {
            let what = format!("the bucket {bucket} has objects that are encrypted with a KMS key");
            obstacles.push(Obstacle::new(Reason::Encryption, what));
        }
        match server.open_uploads(bucket).await {
            Err(LegacyError::Refused { status: 403, .. }) => {
                let what = format!("the key may not list the open uploads of the bucket {bucket}");
                obstacles.push(Obstacle::new(Reason::HiddenSettings, what));
            }
            keys => {
                for key in BTreeSet::from_iter(keys?) {
                    if !trial::is_trial(&key) && self.is_unseen(layout, &key).await? {
                        let what =
                            format!("an upload of {key:?} is open there: complete or abort it");
                        obstacles.push(Obstacle::new(Reason::OpenUpload, what));
                    }
                }
            }
        }
        Ok(self.waivers.apply(&layout.root.name.to_string(), obstacles).await?.standing)
    }

    /// The keys such as `/a` that have objects here, in a bucket whose server takes them for `a`. Only
    /// version 0.2 made those.
    pub(crate) async fn slashed_keys(&self, layout: &Layout) -> Result<Judged<Reason>> {
        let keys = layout.slashed_keys(SLASHED_KEYS_NAMED).await?;
        if keys.is_empty() || !self.legacy.drops_leading_slashes(&layout.bucket).await? {
            return Ok(Judged::default());
        }
        let name = |key| {
            let fix = "move it to the name without one, or delete it, and start again";
            Obstacle::new(Reason::LeadingSlash, format!("{key:?} begins with a slash: {fix}"))
        };
        Ok(self
            .waivers
            .apply(&layout.root.name.to_string(), keys.iter().map(name).collect())
            .await?)
    }

    async fn try_the_key(&self, layout: &Layout) -> Result<Option<Obstacle>> {
        // An obstacle's words make no difference to a waiver of this reason.
        let any = vec![Obstacle::new(Reason::KeyRights, "")];
        if self.waivers.apply(&layout.root.name.to_string(), any).await?.standing.is_empty() {
            return Ok(None);
        }
        Ok(trial::refusal(&self.legacy, &layout.bucket).await?)
    }

    /// A server can encrypt everything without a setting of the bucket. The import looks at the other keys.
    async fn begins_with_a_kms_object(&self, bucket: &str) -> Result<bool> {
        let page = self.legacy.server.list(bucket, Selection::default(), None, 16).await?;
        let has_bytes = |it: &&Listed| it.item.as_ref().is_some_and(|object| object.size > 0);
        let Some(first) = page.entries.iter().find(has_bytes) else { return Ok(false) };
        let found = self.legacy.server.head(bucket, &first.name).await;
        Ok(matches!(found, Ok(Some(it)) if it.has_kms_key))
    }

    /// Whether an upload of this key was opened past the gateways, and could still be completed.
    async fn is_unseen(&self, layout: &Layout, key: &str) -> Result<bool> {
        let keys = match layout.find(key).await {
            Ok(Some(portion)) => portion.keys,
            Ok(None) => return Ok(false),
            Err(BucketsError::NotSwitched) => return Ok(true),
            Err(error) => return Err(error.into()),
        };
        Ok(!keys.has_upload(key).await?
            && !self.notes.has(&keys, key).await?
            && keys.custody().await? < Custody::Frozen)
    }
}
