//! Why a repository may not switch, or pass `verify`, until something changes or the operator agrees.
//!
//! An obstacle is never stored. A worker that finds one fails its job with it, so `migrate status`
//! shows it and the job is tried again later. The obstacle clears by itself when a later attempt no
//! longer finds it. Only the operator's waivers are stored (`waiver.rs`).

use std::fmt;

use crate::record_limits::{PHRASE_BYTES, fingerprint, shortened};

/// More obstacles of one reason than this are shown, and waived, as one.
const MANY_OBSTACLES: usize = 32;

/// The kinds of obstacle that one takeover knows.
pub trait Waivable: Copy + Eq {
    /// How commands and reports spell it. Waivers are stored under this, so it never changes.
    fn name(self) -> &'static str;
    /// What the operator agrees to by waiving it.
    fn consequence(self) -> &'static str;
    /// How much one waiver of it covers.
    fn extent(self) -> Extent;
}

/// How much one waiver can cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// The obstacles that were being shown when it was given, and no later ones.
    AsShown,
    /// Every obstacle of its reason in one repository.
    OneRepository,
    /// The same in one repository, or in all of them.
    AnyRepositories,
}

/// One thing that stands in a repository's way.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Obstacle<R> {
    /// Its kind.
    pub reason: R,
    /// What was found. The same cause must always give the same words.
    pub detail: String,
    /// The legacy store's id for a denied repository that may not be the one which has the name now.
    pub legacy_id: Option<String>,
}

impl<R: Waivable> Obstacle<R> {
    /// One whose `detail` is shortened to fit in a record.
    pub fn new(reason: R, detail: impl Into<String>) -> Self {
        Self { reason, detail: shortened(&detail.into(), PHRASE_BYTES), legacy_id: None }
    }

    /// One that stands for all of these, which have the same reason, if they are too many to list.
    /// Its words change if any of theirs do, so a waiver of it covers no other.
    pub(crate) fn for_many(all: &[Self]) -> Option<Self> {
        let first @ Self { detail, .. } = all.first().filter(|_| all.len() > MANY_OBSTACLES)?;
        let mark = fingerprint(&Vec::from_iter(all.iter().map(|it| &*it.detail)).join("\n"));
        let detail =
            format!("there are {} of these ({mark}), and in the first, {detail}", all.len());
        Some(Self { detail, ..first.clone() })
    }
}

impl<R: Waivable> fmt::Display for Obstacle<R> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { reason, detail, .. } = self;
        write!(formatter, "{}: {detail} (with `tessera migrate waive`, ", reason.name())?;
        write!(formatter, "{})", reason.consequence())
    }
}
