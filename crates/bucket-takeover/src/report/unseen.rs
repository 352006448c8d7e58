//! What MinIO holds and shows to no request that lacks its key. Only the operator can speak of that.
//!
//! Invariant (kept): a MinIO is released only once the operator has listed its hidden keys or given them
//! up, and has given up its hidden uploads. Each listed key has a trace before that list is on record, so
//! `verify` fails until it has been imported.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessera_buckets::{Error as BucketsError, Layout, Stage, hold};
use tessera_keyspace::{Change, Held};
use tessera_metadata::{Metadata, Record};
use tessera_migration::{Judged, Waivers};

use crate::hidden::HiddenKeys;
use crate::legacy::Legacy;
use crate::{Error, Obstacle, Reason, Result};

const KEYS: &str = "MinIO lists no key such as `run/model.bin` while it has a key `run`, or versions \
    of a deleted one. Find them on its disk, as docs/migrate/bucket.md shows, and give them to \
    `tessera migrate verify --inventory`";
const UPLOADS: &str = "MinIO lists no upload that was opened before its last restart, or on another \
    of its nodes. Complete there any that was opened directly, and run `tessera migrate start`";

/// Says that the operator has listed a bucket's hidden keys, after its way back had ended.
#[derive(Serialize, Deserialize)]
struct Inventoried;

impl Record for Inventoried {
    const TABLE: &'static str =
        tessera_metadata::table!("s3-inventoried", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

pub(crate) struct Unseen {
    pub(crate) metadata: Metadata,
    pub(crate) legacy: Legacy,
    pub(crate) hidden: Arc<HiddenKeys>,
    pub(crate) waivers: Arc<Waivers>,
}

#[tessera_runtime::boxed]
impl Unseen {
    /// What a bucket may hold of which nobody has told us.
    pub(super) async fn of(&self, layout: &Layout) -> Result<Judged<Reason>> {
        let mut obstacles = Vec::new();
        // A server that does not say what it is may be one.
        if self.legacy.drops_leading_slashes(&layout.bucket).await.unwrap_or(true) {
            let listed = self.metadata.get(&layout.record.repository.key::<Inventoried>()).await?;
            obstacles.extend(listed.is_none().then(|| Obstacle::new(Reason::HiddenKeys, KEYS)));
            obstacles.push(Obstacle::new(Reason::HiddenOpenUploads, UPLOADS));
        }
        Ok(self.waivers.apply(&layout.root.name.to_string(), obstacles).await?)
    }

    /// Takes lines of `BUCKET/KEY`. The line `BUCKET/` says that they include all its hidden keys. An
    /// empty list could be the output of a search that failed.
    pub(super) async fn take_inventory(&self, layouts: &[Layout], lines: &[String]) -> Result<()> {
        let mut lists = Vec::from_iter(layouts.iter().map(|it| (it, BTreeSet::new())));
        for line in lines {
            let (bucket, key) = line.trim_start_matches("./").split_once('/').unwrap_or_default();
            let Some((_, keys)) = lists.iter_mut().find(|it| it.0.bucket == bucket) else {
                return Err(Error::Refused(format!(
                    "the inventory has {line:?}, which is not BUCKET/KEY for a bucket of this node's"
                )));
            };
            // So MinIO's disk spells a key that ends in a slash.
            keys.insert(key.strip_suffix("__XLDIR__").map_or(key.into(), |it| format!("{it}/")));
        }
        for (layout, mut keys) in lists {
            let is_whole = keys.remove("") && layout.stage().await? >= Stage::Switching;
            for some in Vec::from_iter(keys.iter().map(String::as_str)).chunks(Change::AT_ONCE) {
                let lacking = Vec::from_iter(some.iter().map(|key| self.lacking(layout, key)));
                let lacking = Vec::from_iter(try_join_all(lacking).await?.into_iter().flatten());
                if !lacking.is_empty() {
                    self.hidden.keep(layout, &lacking).await?;
                }
            }
            if is_whole {
                self.metadata.put(&layout.record.repository.key(), &Inventoried).await?;
            }
        }
        Ok(())
    }

    /// The key, unless it has a record. A name that was spoilt on its way would hide the real one.
    async fn lacking<'k>(&self, layout: &Layout, key: &'k str) -> Result<Option<&'k str>> {
        let is_recorded = || async {
            match layout.find(key).await {
                Ok(Some(it)) => {
                    Ok(matches!(it.keys.look_for_import(&[key]).await?[0], Held::Known(_)))
                }
                Ok(None) | Err(BucketsError::NotSwitched) => Ok(false),
                Err(error) => Err(error),
            }
        };
        if hold(is_recorded).await? {
            return Ok(None);
        }
        match self.legacy.has(&layout.bucket, key).await? {
            true => Ok(Some(key)),
            // The disk also shows a key that has been deleted in a bucket that keeps versions.
            false if self.legacy.has_versions(&layout.bucket, key).await? => Ok(None),
            false => Err(Error::Refused(format!(
                "the legacy bucket {} has no key {key:?}. If the inventory spells it wrongly, read it \
                 through a gateway. Then remove its line",
                layout.bucket
            ))),
        }
    }
}
