//! Tells a commit that puts back earlier content on purpose from a second try of the one that first brought it.
//!
//! Only the first asks for a preupload again. Its client is handed a [`Prepared`], and shows that with the commit.
//! It excuses a commit that `idempotency.rs` would refuse, and says how far back a first try can lie. One that is lost or
//! replaced leaves that file's own rules.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use tessera_catalog::{CommitId, Error as CatalogError};
use tessera_chunking::Sha256;
use tessera_runtime::Timestamp;
use tessera_store::UploadedAgain;

use crate::idempotency::{LONGEST_RETRY, MOST_SEARCHED_COMMITS, Outcome};
use crate::{Announced, Draft, Hub, Placement, Result, hold};

/// So much of each file comes with a preupload.
const SAMPLE_BYTES: usize = 512;
const CLOCK_SKEW: Duration = Duration::from_secs(60);

/// Stands for some paths with their sizes, and the starts of the inline files among them, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Shape(u64);

impl Shape {
    pub(crate) fn add(&mut self, path: &str, size: u64, inline_start: &[u8]) {
        let start = &inline_start[..inline_start.len().min(SAMPLE_BYTES)];
        let hash = Sha256::of(&[format!("{path}\0{size}\0").as_bytes(), start].concat());
        self.0 =
            self.0.wrapping_add(u64::from_le_bytes(*hash.0.first_chunk().expect("it is longer")));
    }
}

/// What a preupload announced, when, and where its branch stood then.
#[derive(Clone, Copy, Debug)]
pub struct Prepared {
    shape: Shape,
    head: CommitId,
    at: Timestamp,
}

impl Prepared {
    /// `None` unless the catalog has answered it. A file without a placement is ignored, and will not be sent.
    pub fn of(files: &[Announced], placements: &[Option<Placement>]) -> Option<Self> {
        let (mut shape, mut head) = (Shape::default(), None);
        for (file, placement) in files.iter().zip(placements) {
            let Some(placement) = placement else { continue };
            shape.add(&file.path, file.size, if placement.lfs { &[] } else { &file.sample });
            head = placement.head;
        }
        Some(Self { shape, head: head?, at: Timestamp::now() })
    }
}

impl fmt::Display for Prepared {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}.{}", self.shape.0, self.head, self.at.0)
    }
}

impl FromStr for Prepared {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let [shape, head, at] = Vec::from_iter(text.splitn(3, '.'))[..] else { return Err(()) };
        let number = |text: &str| text.parse().map_err(drop);
        let (shape, at) = (Shape(number(shape)?), Timestamp(number(at)?));
        Ok(Self { shape, head: head.parse().map_err(drop)?, at })
    }
}

/// How long ago a commit's first try can have been. Its client may have slept since, but not before its preupload.
pub(crate) fn retry_window(draft: &Draft) -> Duration {
    let own = draft.prepared.filter(|it| it.shape == draft.shape);
    own.map_or(LONGEST_RETRY, |it| LONGEST_RETRY.max(it.at.age() + CLOCK_SKEW))
}

#[tessera_runtime::boxed]
impl Hub {
    /// Whether this very commit was prepared after `earlier` had been made, and had lost the files that are now
    /// `missing`. It is then no second try of that.
    pub(crate) async fn was_prepared_after(
        &self,
        draft: &Draft,
        earlier: CommitId,
        missing: &[Outcome<'_>],
    ) -> Result<bool> {
        let Some(Prepared { head, at, .. }) = draft.prepared.filter(|it| it.shape == draft.shape)
        else {
            return Ok(false);
        };
        let (catalog, id) = (&self.catalog, draft.repository.id);
        let leads_to_it = async |head| {
            let read = || {
                catalog.recent_commits((id, head), retry_window(draft), None, MOST_SEARCHED_COMMITS)
            };
            let log = hold(read).await?;
            Result::<_>::Ok(log.map(|log| log.iter().any(|it| it.id == earlier)))
        };
        let is_later = match leads_to_it(head).await? {
            None => false,
            Some(true) => true,
            // A forced push may have put the branch back to where the first preupload found it.
            Some(false) => match hold(|| catalog.last_forced(id, &draft.proposal.branch)).await? {
                Some((left, forced_at)) => forced_at < at && leads_to_it(left).await? == Some(true),
                None => false,
            },
        };
        if !is_later || self.missing_at(draft, head, missing).await?.is_empty() {
            return Ok(false);
        }
        // Checkpoints all have one shape. But only a repeat on purpose uploads the same large files again.
        let large = missing.iter().filter_map(|(_, file)| file.filter(|it| it.lfs));
        let keys = Vec::from_iter(large.map(|it| id.key::<UploadedAgain>().with(it.sha256)));
        let read =
            || async { self.store.metadata().get_many(&keys).await.map_err(CatalogError::from) };
        Ok(hold(read).await?.iter().all(Option::is_some))
    }
}
