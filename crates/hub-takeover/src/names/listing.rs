//! Lists the whole legacy hub, although its pages are not a snapshot.
//!
//! A hub may page by offset. Then a repository that is deleted from a page that has been read moves
//! every later one forward, and one of them is on neither page. The next pass lacks the deleted
//! repository, since ids are never reused. So a pass is trusted only if the next one is the same.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use tessera_catalog::{Kind, RepositoryName};
use tessera_chunking::Sha256;
use tessera_legacy::{Listed, Repository};
use tessera_runtime::ErrorKind;

use crate::names::lookups::Lookups;
use crate::names::seen::SeenRepository;
use crate::{Error, Result};

/// A busy hub may never give the same listing twice, so the passes are limited.
const MAX_PASSES: usize = 4;
/// A search that a client waits for, and can bring about, reads no more repositories in a pass.
pub(crate) const MAX_SEARCHED: usize = 10_000;

/// Every name that any pass showed.
#[derive(Default)]
pub(crate) struct WholeListing {
    pub(crate) repositories: BTreeSet<RepositoryName>,
    /// Models and datasets whose names Tessera cannot serve.
    pub(crate) misnamed: BTreeSet<String>,
    /// `None` if the hub has no route that lists them.
    pub(crate) spaces: Option<BTreeSet<String>>,
    /// Whether the last two passes were the same, so that no repository fell between two pages.
    pub(crate) is_steady: bool,
}

#[tessera_runtime::boxed]
impl WholeListing {
    /// Lists models, datasets and spaces until two passes agree.
    pub(crate) async fn take(lookups: &Lookups) -> Result<Self> {
        let (mut listing, mut previous) = (Self::default(), None);
        for _ in 0..MAX_PASSES {
            let mut digest = pass(lookups, |listed| match listed {
                Listed::Repository(theirs) => drop(listing.repositories.insert(theirs.name)),
                Listed::Misnamed(name) => drop(listing.misnamed.insert(name)),
            })
            .await?;
            listing.add_spaces(lookups, &mut digest).await?;
            listing.is_steady = previous.replace(digest) == Some(digest);
            if listing.is_steady {
                break;
            }
        }
        Ok(listing)
    }

    async fn add_spaces(&mut self, lookups: &Lookups, digest: &mut Digest) -> Result<()> {
        let mut cursor = None;
        while let Some(page) = lookups.legacy.spaces(cursor).await? {
            let sightings = page.items.iter().cloned().map(SeenRepository::Unservable);
            lookups.sightings.note(sightings.collect()).await?;
            page.items.iter().for_each(|name| digest.add(name));
            self.spaces.get_or_insert_default().extend(page.items);
            let Some(next) = page.next else { break };
            cursor = Some(next);
        }
        Ok(())
    }
}

/// The repositories that are not among `known`, from passes that are repeated until two agree.
pub(crate) async fn others_than(
    lookups: &Lookups,
    known: &BTreeSet<RepositoryName>,
) -> Result<Vec<Repository>> {
    let (mut others, mut previous) = (BTreeMap::new(), None);
    for _ in 0..MAX_PASSES {
        let digest = pass(lookups, |listed| {
            if let Listed::Repository(theirs) = listed
                && !known.contains(&theirs.name)
            {
                others.insert(theirs.name.clone(), theirs);
            }
        })
        .await?;
        if previous.replace(digest) == Some(digest) {
            break;
        }
    }
    Ok(others.into_values().collect())
}

/// Whether the listing of a repository's owner shows it. It costs far less than a whole listing.
pub(crate) async fn is_listed(lookups: &Lookups, name: &RepositoryName) -> Result<bool> {
    let items = lookups.list_all(name.kind(), Some(name.owner()));
    let is_it = |listed| matches!(listed, Listed::Repository(theirs) if theirs.name == *name);
    items.try_any(|listed| std::future::ready(is_it(listed))).await
}

/// What a search of the listing for an `_id` has found.
pub(crate) enum Search {
    Found(RepositoryName),
    Absent,
    /// The listing is too long or too unsteady to tell.
    Inconclusive,
}

/// The name under which the hub lists this `_id`, however long its listing is.
pub(crate) async fn listed_name(
    lookups: &Lookups,
    former: &RepositoryName,
    id: &str,
) -> Result<Option<RepositoryName>> {
    match search(lookups, former, id, usize::MAX).await? {
        Search::Found(name) => Ok(Some(name)),
        Search::Absent => Ok(None),
        Search::Inconclusive => Err(Error::UnsteadyListing),
    }
}

/// Looks for an `_id` among the repositories of its former owner, and then among the first `most` of anyone's.
pub(crate) async fn search(
    lookups: &Lookups,
    former: &RepositoryName,
    id: &str,
    most: usize,
) -> Result<Search> {
    // That owner may have left the hub.
    let is_owner_gone = |it: &Result<_>| matches!(it, Err(it) if it.kind() == ErrorKind::NotFound);
    let owners = lookups.list_all(former.kind(), Some(former.owner()));
    let mut owners = owners.take_while(|it| std::future::ready(!is_owner_gone(it)));
    while let Some(listed) = owners.try_next().await? {
        if let Listed::Repository(theirs) = listed
            && theirs.id == id
        {
            return Ok(Search::Found(theirs.name));
        }
    }
    let mut previous = None;
    for _ in 0..MAX_PASSES {
        let mut items = lookups.list_all(former.kind(), None);
        let (mut digest, mut searched) = (Digest::default(), 0);
        while let Some(listed) = items.try_next().await? {
            searched += 1;
            match listed {
                Listed::Repository(theirs) if theirs.id == id => {
                    return Ok(Search::Found(theirs.name));
                }
                _ if searched > most => return Ok(Search::Inconclusive),
                Listed::Repository(theirs) => digest.add(&theirs.id),
                Listed::Misnamed(name) => digest.add(&name),
            }
        }
        if previous.replace(digest) == Some(digest) {
            return Ok(Search::Absent);
        }
    }
    Ok(Search::Inconclusive)
}

/// Shows every model and dataset to `visit`.
async fn pass(lookups: &Lookups, mut visit: impl FnMut(Listed)) -> Result<Digest> {
    let mut digest = Digest::default();
    for kind in Kind::ALL {
        let mut items = lookups.list_all(kind, None);
        while let Some(listed) = items.try_next().await? {
            match &listed {
                Listed::Repository(theirs) => digest.add(&format!("{} {}", theirs.name, theirs.id)),
                Listed::Misnamed(name) => digest.add(name),
            }
            visit(listed);
        }
    }
    Ok(digest)
}

/// The sum of the hashes of a pass's items. Their order does not change it. An item that is listed
/// twice does, and that shows that items moved while the pages were read.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Digest(u128);

impl Digest {
    fn add(&mut self, item: &str) {
        let hash = Sha256::of(item.as_bytes());
        let half = hash.as_bytes().first_chunk().expect("a SHA-256 has 32 bytes");
        self.0 = self.0.wrapping_add(u128::from_le_bytes(*half));
    }
}
