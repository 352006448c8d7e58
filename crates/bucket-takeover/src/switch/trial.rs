//! Tries the legacy access key, which may do everything here once a repository is frozen.
//!
//! A policy can be read only by an administrator, so the server is asked by writes that change nothing.

use futures::future::join_all;
use tessera_buckets::Write;
use tessera_keyspace::{Condition, Headers, Selection};
use tessera_runtime::{ErrorKind, random};

use crate::legacy::{Error as LegacyError, Legacy, Result, is_dotted};
use crate::{Obstacle, Reason};

/// The name of each key that is tried has this, and then random digits.
const TRIAL: &str = "tessera-trial-";
/// A policy can differ by folder. So the key is tried in every one at the top, and in so many below, the highest first.
const MOST_INNER_FOLDERS: usize = 256;
/// With more at the top than this, the operator is asked.
const MOST_TOP_FOLDERS: usize = 4096;
const FOLDERS_AT_ONCE: usize = 8;

/// Whether only a trial can have opened an upload of this key.
pub(super) fn is_trial(key: &str) -> bool {
    key.rsplit_once(TRIAL).is_some_and(|(_, digits)| digits.len() == 32)
}

/// The first thing that the server does not let the key do.
pub(super) async fn refusal(legacy: &Legacy, bucket: &str) -> Result<Option<Obstacle>> {
    let mut folders = folders_in(legacy, bucket, "", usize::MAX).await?;
    if folders.len() > MOST_TOP_FOLDERS {
        let what = format!(
            "{bucket} has too many folders to try the key in each, and it could write and delete in all \
             after the switch. Take what it must not have with `tessera key limit`"
        );
        return Ok(Some(Obstacle::new(Reason::KeyRights, what)));
    }
    let most = folders.len() + MOST_INNER_FOLDERS;
    let mut opened = 0;
    while opened < folders.len().min(MOST_INNER_FOLDERS) && folders.len() < most {
        // A folder that cannot be listed is an obstacle of the import's.
        let inner = folders_in(legacy, bucket, &folders[opened], 1).await.unwrap_or_default();
        folders.extend(inner.into_iter().take(most - folders.len()));
        opened += 1;
    }
    folders.insert(0, String::new());
    let mut found = None;
    // Each trial runs to its end, or it would leave its upload open.
    for some in folders.chunks(FOLDERS_AT_ONCE) {
        let trials = some.iter().map(|folder| async move {
            let key = format!("{folder}{TRIAL}{}", hex::encode(random::<[u8; 16]>()));
            try_at(legacy, bucket, &key).await.err().map(|refusal| (folder, refusal))
        });
        found = join_all(trials).await.into_iter().flatten().next();
        if found.is_some() {
            break;
        }
    }
    let Some((folder, (what, refusal))) = found else { return Ok(None) };
    if refusal.kind() == ErrorKind::Retry {
        return Err(refusal);
    }
    let what = format!(
        "the key may not {what} in {bucket}/{folder}, but could after the switch: {refusal}. \
         Take what it must not have with `tessera key limit`"
    );
    Ok(Some(Obstacle::new(Reason::KeyRights, what)))
}

/// The folders directly in this one, on so many pages of its listing.
async fn folders_in(
    legacy: &Legacy,
    bucket: &str,
    prefix: &str,
    pages: usize,
) -> Result<Vec<String>> {
    let (mut folders, mut token) = (Vec::new(), None);
    for _ in 0..pages {
        let selection = Selection { prefix, delimiter: "/", ..Selection::default() };
        let page = legacy.server.list(bucket, selection, token.as_deref(), 1000).await?;
        // Not every server can hold a key whose folder has no name.
        let is_plain = |name: &str| !is_dotted(name) && (prefix.is_empty() || !name.contains("//"));
        let found = page.entries.into_iter().filter(|it| it.item.is_none() && is_plain(&it.name));
        folders.extend(found.map(|it| it.name));
        token = page.next;
        if token.is_none() || folders.len() > MOST_TOP_FOLDERS {
            break;
        }
    }
    Ok(folders)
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
