//! Tells a large file on which the legacy hub keeps failing from an outage of the hub's storage.

use futures::future::select_ok;
use futures::{FutureExt, TryStreamExt};
use tessera_catalog::RepositoryName;
use tessera_chunking::Sha256;
use tessera_legacy::{Error, Object};

use crate::names::lookups::Lookups;
use crate::verify::trial_order;

/// A lost disk may have taken several files, so one is not enough.
const FILES_TRIED: usize = 16;
const FILES_PER_REPOSITORY: usize = 8;

/// False if the hub offers no download, or fails on each of some files other than the one that `failed`.
pub(crate) async fn serves_other_files(
    lookups: &Lookups,
    name: &RepositoryName,
    failed: Sha256,
) -> bool {
    let (hub, nothing) = (&lookups.legacy, Object { sha256: Sha256([0; 32]), size: 1 });
    if !matches!(hub.has(name, &[nothing]).await, Ok(_) | Err(Error::Refused(_))) {
        return false;
    }
    let listed = lookups.first_names().await.unwrap_or_default();
    let names = [vec![name], trial_order(listed.iter().filter(|it| *it != name))].concat();
    let mut downloads = Vec::new();
    for name in names {
        let Ok(page) = hub.objects(name, None).await else { continue };
        let others =
            page.items.iter().map(|it| it.object).filter(|it| it.sha256 != failed && it.size > 0);
        for object in others.step_by(page.items.len().div_ceil(FILES_PER_REPOSITORY).max(1)) {
            let mut first_byte = hub.download(name, object, 0..1);
            downloads.push(async move { first_byte.try_next().await }.boxed());
        }
        if downloads.len() >= FILES_TRIED {
            break;
        }
    }
    downloads.is_empty() || select_ok(downloads).await.is_ok()
}
