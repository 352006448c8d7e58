//! Which legacy buckets the store has, whether a node's settings agree, and when they may be given up.
//!
//! A node that lacks a bucket's settings refuses whatever only that bucket could answer. One with
//! another server would import the wrong keys.
//!
//! Invariant (kept): a node serves a legacy bucket only at the depth that it was attached with, and only
//! from an address that the store knows, or that shows a key which the first one had.

use std::str::FromStr;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_buckets::{Buckets, Layout, Stage, hold};
use tessera_catalog::{Catalog, RepositoryName};
use tessera_keyspace::Selection;
use tessera_metadata::{FormatLevel, Key, Metadata, Record};
use tessera_migration::{HOME, Waivers};
use tessera_runtime::Reserve;
use tessera_store::Store;
use tokio::time::sleep;

use crate::forward::Notes;
use crate::legacy::{Legacy, patiently};
use crate::marks::Marks;
use crate::work::Job;
use crate::{Error, Obstacle, Reason, Result, Settings};

const SAMPLED_KEYS: usize = 32;
const DEEPEST: u8 = 16;
const POLL: Duration = Duration::from_secs(1);
const POLL_OF_SILENT_SERVER: Duration = Duration::from_secs(10);

/// A legacy bucket to take over, written `NAME` or `NAME:DEPTH`.
#[derive(Clone, Debug)]
pub struct LegacyBucketSpec {
    /// Its name, there and here.
    pub name: String,
    /// How many parts of a key name its repository.
    pub depth: u8,
}

impl FromStr for LegacyBucketSpec {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, depth) = text.trim().split_once(':').unwrap_or((text.trim(), "0"));
        let is_plain =
            |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || b".-".contains(&it);
        if !(3..=63).contains(&name.len()) || !name.bytes().all(is_plain) || name == "health" {
            return Err("a bucket's name has 3 to 63 small letters, digits, dots and dashes".into());
        }
        let depth = depth.parse().ok().filter(|depth| *depth <= DEEPEST);
        let depth =
            depth.ok_or(format!("write NAME, or NAME:DEPTH with a depth from 0 to {DEEPEST}"))?;
        Ok(Self { name: name.to_owned(), depth })
    }
}

/// It is stored under its bucket's name.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Attached {
    /// Every address that is known to lead to the bucket.
    addresses: Vec<String>,
    /// A few keys that it had at the first of them, each with its ETag.
    sample: Vec<(String, String)>,
    /// Whether the last `verify` said that it can be turned off.
    is_released: bool,
    /// Whether [`detach_released`] has run to its end.
    is_tidied: bool,
    /// The format level at which `is_released` was set. Earlier releases wrote none, and a restore may clear it.
    verdict_level: FormatLevel,
}

impl Record for Attached {
    const TABLE: &'static str = tessera_metadata::table!("s3-attached", First);
    const REPEATABLE: bool = true;
}

fn key(bucket: &str) -> Key<Attached> {
    Key::new(HOME).with(bucket)
}

/// Gives the store a legacy bucket, or checks the settings against the one that it has. The server is
/// asked only if its address is new, so that nodes start while it is down.
pub(crate) async fn attach(
    metadata: &Metadata,
    (buckets, legacy): (&Buckets, &Legacy),
    Settings { address, owner, .. }: &Settings,
    LegacyBucketSpec { name, depth }: &LegacyBucketSpec,
) -> Result<Layout> {
    let refuse = |why: String| Error::Refused(format!("--legacy-bucket {name}: {why}"));
    let require_same = |Layout { record, .. }: &Layout| match record.is_taken_over {
        false => Err(refuse("the store has a bucket of its own by this name".into())),
        true if record.depth != *depth => {
            Err(refuse(format!("its depth is {} for good", record.depth)))
        }
        true if record.owner != *owner => {
            Err(refuse(format!("its owner is {} for good", record.owner)))
        }
        true => Ok(()),
    };
    let layout = buckets.layout(name).await?;
    layout.iter().try_for_each(require_same)?;
    loop {
        let (version, attached) =
            metadata.get(&key(name)).await?.map(|it| (it.version, it.value)).unzip();
        let mut attached = attached.unwrap_or_default();
        if attached.addresses.contains(address) {
            break;
        }
        let unusable = |error| refuse(format!("check --legacy-s3, the name and the key: {error}"));
        let first =
            patiently(|| legacy.server.list(name, Selection::default(), None, SAMPLED_KEYS));
        let first = first.await.map_err(unusable)?.entries;
        let mut is_same = attached.sample.is_empty();
        for (key, etag) in &attached.sample {
            is_same = is_same
                || legacy
                    .server
                    .head(name, key)
                    .await
                    .map_err(unusable)?
                    .is_some_and(|it| it.object.etag == *etag);
        }
        if let Some(known) = attached.addresses.last().filter(|_| !is_same) {
            return Err(refuse(format!(
                "it is at {known}, and nothing shows that {address} is the same"
            )));
        }
        attached.addresses.push(address.clone());
        attached.sample =
            first.into_iter().filter_map(|it| Some((it.name, it.item?.etag))).collect();
        metadata.put_if(&key(name), version, &attached).await.map(drop)?;
    }
    let layout = match layout {
        Some(layout) => layout,
        None => buckets.attach(name, owner, *depth).await?,
    };
    require_same(&layout).map(|()| layout)
}

/// Whether the last `verify` said of each that it can be turned off.
pub(crate) async fn is_released(metadata: &Metadata, layouts: &[Layout]) -> Result<bool> {
    let keys = Vec::from_iter(layouts.iter().map(|it| key(&it.bucket)));
    Ok(metadata
        .get_many(&keys)
        .await?
        .into_iter()
        .all(|it| it.is_some_and(|it| it.value.is_released)))
}

/// The store's other legacy buckets that still need their server, each as an obstacle to these. It is
/// waived under the name that is returned with it.
pub(crate) async fn other_buckets(
    (metadata, waivers): (&Metadata, &Waivers),
    given: &[Layout],
) -> Result<Vec<(RepositoryName, Obstacle)>> {
    let Some(root) = given.iter().map(|it| &it.root.name).min() else { return Ok(Vec::new()) };
    let (mut all, mut obstacles) = (metadata.scan_all(key("")), Vec::new());
    while let Some((place, attached)) = all.try_next().await? {
        let name = String::from_utf8_lossy(place.suffix());
        if !attached.value.is_released && given.iter().all(|it| it.bucket != name) {
            let what =
                format!("the store needs the bucket {name} too, which this node was not given");
            obstacles.push(Obstacle::new(Reason::OtherBucket, what));
        }
    }
    let standing = waivers.apply(&root.to_string(), obstacles).await?.standing;
    Ok(standing.into_iter().map(|it| (root.clone(), it)).collect())
}

pub(crate) async fn set_released(
    metadata: &Metadata,
    layouts: &[Layout],
    is_released: bool,
) -> Result<()> {
    for place in Vec::from_iter(layouts.iter().map(|it| key(&it.bucket))) {
        let verdict_level = FormatLevel::NEWEST;
        let differs = |it: &Attached| {
            it.is_released != is_released || is_released && it.verdict_level != verdict_level
        };
        while let Some(seen) = metadata.get(&place).await?.filter(|it| differs(&it.value)) {
            let attached = Attached { is_released, is_tidied: false, verdict_level, ..seen.value };
            metadata.put_if(&place, Some(seen.version), &attached).await.map(drop)?;
        }
    }
    Ok(())
}

/// Withdraws each verdict that an upgrade or a restore has outdated, once its server is seen to be on. While that is silent
/// the verdict stands, because the operator may have acted on it, and no `verify` could pass again.
pub(crate) async fn withdraw_outdated_verdicts(
    metadata: &Metadata,
    legacy: &Legacy,
    layouts: &[Layout],
) {
    let attempt = async |layout: &Layout| -> Result<bool> {
        metadata.require_format(FormatLevel::NEWEST).await?;
        let (name, place) = (&layout.bucket, key(&layout.bucket));
        let is_outdated = |it: &Attached| it.is_released && it.verdict_level < FormatLevel::NEWEST;
        let Some(seen) = metadata.get(&place).await?.filter(|it| is_outdated(&it.value)) else {
            return Ok(true);
        };
        if layout.stage().await? == Stage::Detached {
            return Ok(true);
        }
        if legacy.server.list(name, Selection::default(), None, 1).await.is_err() {
            sleep(POLL_OF_SILENT_SERVER).await;
            return Ok(false);
        }
        tracing::warn!(
            bucket = name,
            "this bucket was verified by an earlier release or before a restore, and its server is still on: \
             run `tessera migrate verify` again before you turn it off"
        );
        let withdrawn = Attached { is_released: false, ..seen.value };
        Ok(metadata.put_if(&place, Some(seen.version), &withdrawn).await?.is_committed())
    };
    for layout in layouts {
        while !attempt(layout).await.unwrap_or(false) {
            sleep(POLL).await;
        }
    }
}

/// Call it after a restore or a loss of writes, while no node runs. `files_are_lost` if any were given
/// up. `have_absent_keys` are the repositories that have lost keys to a later overwrite or deletion. Returns the
/// legacy buckets that the store needs, or that may have those files.
#[tessera_runtime::boxed]
pub async fn mend_after_restore(
    store: &Store,
    catalog: &Catalog,
    files_are_lost: bool,
    have_absent_keys: &[RepositoryName],
) -> Result<Vec<String>> {
    let (metadata, mut needed) = (store.metadata(), Vec::new());
    for layout in Layout::taken_over(store, catalog).await? {
        let is_switched = layout.mend().await?;
        let lacks_keys = layout.stage().await? < Stage::Detached
            && crate::hidden::replay(store, &layout).await?;
        if !is_switched || lacks_keys || files_are_lost {
            // A job's record may be from after a switch that has been undone.
            metadata.delete_all(layout.record.repository.key::<Job>()).await?;
            set_released(metadata, std::slice::from_ref(&layout), false).await?;
            needed.push(layout.bucket);
        } else if have_absent_keys.iter().any(|it| it.without_prefix() == layout.root.name)
            && layout.stage().await? < Stage::Detached
        {
            // Its server is often off by now, so the verdict only becomes outdated.
            let place = key(&layout.bucket);
            if let Some(seen) = metadata.get(&place).await? {
                metadata
                    .put(&place, &Attached { verdict_level: Default::default(), ..seen.value })
                    .await?;
            }
            needed.push(layout.bucket);
        }
    }
    Ok(needed)
}

/// Ends the takeover of each verified bucket that is not among those that this node was `given`, and
/// removes the tombstones and copies that only the takeover needed.
#[tessera_runtime::boxed]
pub async fn detach_released(
    metadata: &Metadata,
    buckets: &Buckets,
    given: &[LegacyBucketSpec],
) -> Result<()> {
    let all: Vec<_> = metadata.scan_all(key("")).try_collect().await?;
    for (place, attached) in all.into_iter().filter(|(_, it)| !it.value.is_tidied) {
        let name = String::from_utf8_lossy(place.suffix()).into_owned();
        let layout = buckets.layout(&name).await?;
        let Some(layout) = layout.filter(|_| given.iter().all(|it| it.name != name)) else {
            continue;
        };
        if !attached.value.is_released {
            tracing::warn!(
                bucket = name,
                "this node lacks the --legacy-bucket of an unverified bucket"
            );
            continue;
        }
        layout.advance(Stage::Detached).await?;
        let notes = Notes { metadata: metadata.clone(), patience: Default::default() };
        let mut portions = layout.portions();
        while let Some(portion) = portions.try_next().await? {
            Reserve::open_to(hold(|| notes.end_doubtful_uploads(&portion.keys))).await?;
            Reserve::open_to(hold(|| portion.keys.detach())).await?;
            Reserve::open_to(hold(|| Marks(metadata, &portion.keys).clear())).await?;
            Reserve::open_to(hold(|| crate::hidden::markers::clear(metadata, &portion))).await?;
        }
        let tidied = Attached { is_tidied: true, ..attached.value };
        metadata.put_if(&place, Some(attached.version), &tidied).await.map(drop)?;
    }
    Ok(())
}
