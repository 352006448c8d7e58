//! Tries the legacy access key, which may do everything here once a repository is frozen.
//!
//! A policy can be read only by an administrator, so the server is asked by writes that change nothing.

use tessera_buckets::Write;
use tessera_keyspace::{Condition, Headers, Selection};
use tessera_runtime::{ErrorKind, random};

use crate::legacy::{Error as LegacyError, Legacy, Result, is_dotted};
use crate::{Obstacle, Reason};

/// The name of each key that is tried has this, and then random digits.
const TRIAL: &str = "tessera-trial-";
/// A policy can differ by folder, so the key is also tried in the first few.
const MOST_FOLDERS: usize = 32;

/// Whether only a trial can have opened an upload of this key.
pub(super) fn is_trial(key: &str) -> bool {
    key.rsplit_once(TRIAL).is_some_and(|(_, digits)| digits.len() == 32)
}

/// The first thing that the server does not let the key do.
pub(super) async fn refusal(legacy: &Legacy, bucket: &str) -> Result<Option<Obstacle>> {
    let top = Selection { delimiter: "/", ..Selection::default() };
    let entries = legacy.server.list(bucket, top, None, 1000).await?.entries;
    let folders = entries.iter().filter(|it| it.item.is_none() && !is_dotted(&it.name));
    for folder in [""].into_iter().chain(folders.map(|it| &*it.name).take(MOST_FOLDERS)) {
        let key = format!("{folder}{TRIAL}{}", hex::encode(random::<[u8; 16]>()));
        if let Err((what, refusal)) = try_at(legacy, bucket, &key).await {
            if refusal.kind() == ErrorKind::Retry {
                return Err(refusal);
            }
            let what = format!(
                "the key may not {what} in {bucket}/{folder}, but could after the switch: {refusal}. \
                 Take what it must not have with `tessera key limit`"
            );
            return Ok(Some(Obstacle::new(Reason::KeyRights, what)));
        }
    }
    Ok(None)
}

async fn try_at(
    legacy: &Legacy,
    bucket: &str,
    key: &str,
) -> Result<(), (&'static str, LegacyError)> {
    let write = async |write| legacy.server.write(bucket, key, &write, None).await;
    match write(Write::Delete { condition: Condition::None }).await {
        Ok(_) | Err(LegacyError::Refused { status: 404, .. }) => {}
        Err(error) => return Err(("delete", error)),
    }
    let opened = write(Write::Open { headers: Headers::new() }).await;
    let upload = opened.map_err(|error| ("write", error))?;
    write(Write::Abort { upload }).await.map(drop).map_err(|error| ("abort an upload", error))
}
