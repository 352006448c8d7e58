//! Some proxies turn the `%2F` in a revision such as `run/7` into a slash. The path's first parts then
//! belong to the revision.

use tessera_catalog::Error as CatalogError;
use tessera_hub::upstream::Absent;
use tessera_hub::{Caller, Error as HubError, Hub};

use crate::request::Target;

/// `refs/heads/` and three more.
const MOST_SLASHES: usize = 5;

pub(crate) fn lacks_revision(error: &HubError) -> bool {
    match error {
        HubError::Legacy(error) => error.absent() == Some(Absent::Revision),
        error => matches!(error, HubError::Catalog(CatalogError::RevisionNotFound(_))),
    }
}

/// The same target, split after the shortest revision that exists. `None` if it is that already, or if
/// there is none.
pub(crate) async fn rejoin(
    hub: &Hub,
    caller: &Caller,
    target: &Target,
) -> Result<Option<Target>, HubError> {
    let mut tried = target.clone();
    for slashes in 0..=MOST_SLASHES {
        match hub.info(caller, &tried.name, &tried.revision, false).await {
            Err(error) if lacks_revision(&error) => {}
            found => return found.map(|_| (slashes > 0).then_some(tried)),
        }
        let (part, rest) = tried.path.split_once('/').unwrap_or((&tried.path, ""));
        if part.is_empty() {
            break;
        }
        (tried.revision, tried.path) = (format!("{}/{part}", tried.revision), rest.to_owned());
    }
    Ok(None)
}
