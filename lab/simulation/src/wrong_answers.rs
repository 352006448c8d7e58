//! Answers that arrive in time and are untrue.
//!
//! `weather.rs` decides whether a call is answered. This file decides whether the answer is true.
//! A story names the falsehoods that it allows, and each schedule draws some of them. Most strike
//! one call. Some last for a while, and then every node gets the same untrue answer.

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::dice::{chance, one_of};
use crate::link::{Kind, Link};

/// A way in which an answer can be untrue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Falsehood {
    /// The bucket says that an object is not there, or lists nothing.
    ObjectAbsent,
    /// The bucket sends only the start of an object or of a listing, and reports success.
    ObjectShort,
    /// A bit of an object flips on its way from the bucket.
    ObjectDamaged,
    /// A bit of a record flips on its way from the metadata store.
    RecordDamaged,
    /// The legacy hub says that a repository does not exist.
    Denial,
    /// It lists a repository's refs as they were some writes ago.
    StaleRefs,
    /// It lists no refs.
    EmptyRefs,
    /// Its listing skips a repository, as one paged by offset does after a deletion.
    ShiftedPage,
    /// It has restarted on an empty directory. This always lasts a while.
    EmptyHub,
    /// The operator's token has become an ordinary user's. This always lasts a while.
    LostRole,
    /// Its list of a commit's files ends early, as if that were all.
    ShortTree,
    /// It lists the files of the commit's parent.
    StaleTree,
    /// Each page of that list lacks its first file.
    ShiftedTree,
}

impl Falsehood {
    pub(crate) const OF_BUCKETS: &[Self] =
        &[Self::ObjectAbsent, Self::ObjectShort, Self::ObjectDamaged];

    pub(crate) const OF_METADATA: &[Self] = &[Self::RecordDamaged];

    pub(crate) const OF_THE_LEGACY_HUB: &[Self] = &[
        Self::Denial,
        Self::StaleRefs,
        Self::EmptyRefs,
        Self::ShiftedPage,
        Self::EmptyHub,
        Self::LostRole,
    ];

    pub(crate) const OF_TREES: &[Self] = &[Self::ShortTree, Self::StaleTree, Self::ShiftedTree];

    fn name(self) -> &'static str {
        match self {
            Self::ObjectAbsent => "objects falsely absent",
            Self::ObjectShort => "objects cut short",
            Self::ObjectDamaged => "objects damaged in transit",
            Self::RecordDamaged => "records damaged in transit",
            Self::Denial => "repositories denied",
            Self::StaleRefs => "stale refs",
            Self::EmptyRefs => "empty refs",
            Self::ShiftedPage => "shifted pages",
            Self::EmptyHub => "answers of an empty hub",
            Self::LostRole => "answers to a token without its role",
            Self::ShortTree => "short trees",
            Self::StaleTree => "stale trees",
            Self::ShiftedTree => "shifted pages of trees",
        }
    }
}

/// The falsehoods of one schedule.
#[derive(Default)]
pub(crate) struct Falsehoods(Mutex<State>);

#[derive(Default)]
struct State {
    allowed: Vec<Falsehood>,
    /// One that is told to everyone until the given time.
    lasting: Option<(Falsehood, Instant)>,
    told: u64,
    false_trees_told: u64,
}

impl Falsehoods {
    /// Lets this schedule tell some of `kinds`.
    pub(crate) fn allow_some_of(&self, kinds: &[Falsehood]) {
        self.0.lock().allowed.extend(kinds.iter().filter(|_| chance(0.6)));
    }

    /// Whether everyone is being told `falsehood` at this moment.
    pub(crate) fn is_lasting(&self, falsehood: Falsehood) -> bool {
        self.0.lock().lasting.is_some_and(|(it, end)| it == falsehood && Instant::now() < end)
    }

    pub(crate) fn are_possible(&self) -> bool {
        !self.0.lock().allowed.is_empty()
    }

    /// How many have been told so far.
    pub(crate) fn told(&self) -> u64 {
        self.0.lock().told
    }

    /// How many of those were lists of files.
    pub(crate) fn false_trees_told(&self) -> u64 {
        self.0.lock().false_trees_told
    }
}

impl Link {
    /// Decides whether a call gets one of the untrue answers that are `possible` for it.
    pub(crate) fn falsehood(&self, kind: Kind<'_>, possible: &[Falsehood]) -> Option<Falsehood> {
        let (world, mut state) = (&self.world, self.world.falsehoods.0.lock());
        let choices: Vec<_> =
            possible.iter().copied().filter(|it| state.allowed.contains(it)).collect();
        if choices.is_empty() || world.is_calm() {
            return None;
        }
        let falsehood = match state.lasting {
            Some((lasting, end)) if Instant::now() < end && choices.contains(&lasting) => lasting,
            _ if self.weather.lock().strikes(kind) => {
                let falsehood = one_of(&choices);
                if matches!(falsehood, Falsehood::EmptyHub | Falsehood::LostRole) || chance(0.2) {
                    state.lasting = Some((falsehood, Instant::now() + world.climate.outage()));
                }
                falsehood
            }
            _ => return None,
        };
        state.told += 1;
        state.false_trees_told += u64::from(Falsehood::OF_TREES.contains(&falsehood));
        world.trace.count(falsehood.name(), 1);
        world.trace.note(&self.name, format_args!("its next call is lied to: {falsehood:?}"));
        Some(falsehood)
    }
}
