//! The keys of a versioned bucket that are delete markers. Each may hide others, and no import sees one.
//!
//! With these on record, a switched repository needs the legacy bucket only for the folders that have one.
//! They are listed after the freeze, when no gateway can make another.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessera_buckets::{Layout, Portion, Result, hold};
use tessera_metadata::{FormatLevel, Key, Metadata, Record};
use tessera_migration::Waivers;

use crate::import::Place;
use crate::legacy::{Error as LegacyError, Legacy, patiently};
use crate::marks::Mark;
use crate::{Obstacle, Reason};

/// A listing can end early without an error.
const LISTINGS: usize = 2;
/// So many fit in a record. A repository with more in one share has no list.
const MOST_IN_A_SHARE: usize = 1 << 15;

/// The marks that begin with the byte in its key.
#[derive(Serialize, Deserialize)]
struct Share(BTreeSet<Mark>);

impl Record for Share {
    const TABLE: &'static str =
        tessera_metadata::table!("s3-delete-markers", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

/// Says that all the shares have been written. Those of a bucket's root cover every prefix.
#[derive(Serialize, Deserialize)]
struct Listed;

impl Record for Listed {
    const TABLE: &'static str =
        tessera_metadata::table!("s3-delete-markers-listed", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

fn mark_of(key: &str) -> Mark {
    Mark::of(key, "")
}

fn share_key(portion: &Portion, first_byte: u8) -> Key<Share> {
    portion.keys.repository().key().with([first_byte])
}

/// Whether the operator has let a bucket through that has versions, or does not say.
pub(crate) async fn may_have_markers(waivers: &Waivers, layout: &Layout) -> crate::Result<bool> {
    let any = [Reason::Versioning, Reason::HiddenSettings].map(|it| Obstacle::new(it, ""));
    Ok(!waivers.apply(&layout.root.name.to_string(), any.into()).await?.waived.is_empty())
}

/// Records those of a frozen repository, if the server lists them. No switch depends on it.
pub(crate) async fn record(
    (metadata, legacy): (&Metadata, &Legacy),
    (layout, portion): Place<'_>,
) -> Result<()> {
    let done = portion.keys.repository().key::<Listed>();
    if !metadata.has_format(FormatLevel::SIX).await? || metadata.get(&done).await?.is_some() {
        return Ok(());
    }
    let shares = match list(legacy, &layout.bucket, &portion.prefix).await {
        Ok(shares) if shares.values().all(|it| it.len() <= MOST_IN_A_SHARE) => shares,
        outcome => {
            let (repository, error) = (&portion.name, outcome.err());
            tracing::warn!(%repository, ?error, "its delete markers are not on record, so it needs the legacy bucket until `verify`");
            return Ok(());
        }
    };
    for (first_byte, marks) in shares {
        let (key, share) = (share_key(portion, first_byte), Share(marks));
        hold(|| metadata.put(&key, &share)).await?;
    }
    hold(|| metadata.put(&done, &Listed)).await
}

async fn list(
    legacy: &Legacy,
    bucket: &str,
    prefix: &str,
) -> Result<BTreeMap<u8, BTreeSet<Mark>>, LegacyError> {
    let mut shares = BTreeMap::<_, BTreeSet<_>>::new();
    for _ in 0..LISTINGS {
        let mut after = None;
        loop {
            let page = patiently(|| legacy.server.delete_markers(bucket, prefix, after.as_ref()));
            let (keys, next) = page.await?;
            for mark in keys.iter().map(|key| mark_of(key)) {
                shares.entry(mark.0[0]).or_default().insert(mark);
            }
            match next {
                None => break,
                next if next == after => {
                    return Err(LegacyError::NoAnswer("its list of versions does not end".into()));
                }
                next => after = next,
            }
        }
    }
    Ok(shares)
}

/// Whether the record of a switched repository shows that this key was no delete marker.
pub(crate) async fn rules_out(metadata: &Metadata, portion: &Portion, key: &str) -> Result<bool> {
    let (mark, done) = (mark_of(key), portion.keys.repository().key::<Listed>());
    let (done, share) = metadata.get_together((done, share_key(portion, mark.0[0]))).await?;
    Ok(done.is_some() && share.is_none_or(|it| !it.value.0.contains(&mark)))
}

/// Call it once the legacy bucket has been given up.
pub(crate) async fn clear(metadata: &Metadata, portion: &Portion) -> Result<()> {
    metadata.delete_all(portion.keys.repository().key::<Listed>()).await?;
    Ok(metadata.delete_all(portion.keys.repository().key::<Share>()).await?)
}
