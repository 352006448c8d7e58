//! One story, told from one seed.

use std::collections::BTreeMap;
use std::fmt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tessera_runtime::simulation::{self, Simulation};
use tokio::runtime::Runtime;

use crate::files::{self, Trouble};
use crate::world::World;
use crate::wrong_answers::Falsehood;
use crate::{Promise, Violation, collection, keys, migration};

/// In virtual time. A story that is still going by then is waiting for something that never comes.
const LONGEST_STORY: Duration = Duration::from_secs(60 * 24 * 3600);

/// Every bug of the models of collection and migration, and some of healing, restores, buckets, second copies and own disks, with the story that exposes it soonest.
pub const BUGS: &[(&str, Story)] = &[
    ("BUG_CHECK_BEFORE_PIN", Story::Collection),
    ("BUG_COMMIT_UNFENCED", Story::Collection),
    ("BUG_COPY_UNCHECKED", Story::Collection),
    ("BUG_KEY_IS_HASH", Story::Collection),
    ("BUG_MARK_BEFORE_CONDEMN", Story::Collection),
    ("BUG_NO_INTENT", Story::Collection),
    ("BUG_NO_RESCUE", Story::Collection),
    ("BUG_ROOTS_BEFORE_PINS", Story::SweepRace),
    ("BUG_SWEEP_ALL_UNMARKED", Story::SweepRace),
    ("BUG_SWEEP_ON_FLAG", Story::SweepRace),
    ("BUG_ACK_UNCHECKED", Story::Migration),
    ("BUG_ACK_WHILE_SEALED", Story::Migration),
    ("BUG_CACHED_AUTHORITY", Story::Migration),
    ("BUG_LIST_BEFORE_SEAL", Story::Migration),
    ("BUG_NOTES_IGNORED", Story::Migration),
    ("BUG_READ_UNCHECKED", Story::SwitchRace),
    ("BUG_REFS_UNFENCED", Story::SwitchRace),
    ("BUG_STORED_MEANS_IMPORTED", Story::SwitchRace),
    ("BUG_SWITCH_ON_STATE", Story::SwitchRace),
    ("BUG_ACK_AFTER_THE_FREEZE", Story::FreezeRace),
    ("BUG_CONDITION_IGNORES_THE_BUCKET", Story::FreezeRace),
    ("BUG_COPY_OVERWRITES", Story::FreezeRace),
    ("BUG_DELETE_LEAVES_NO_TOMBSTONE", Story::FreezeRace),
    ("BUG_ETAG_IS_A_VERSION", Story::FreezeRace),
    ("BUG_DOUBT_SERVED_FROM_THE_BUCKET", Story::FreezeRace),
    ("BUG_NOTE_DROPPED_ON_TIMEOUT", Story::FreezeRace),
    ("BUG_KEY_READ_UNCHECKED", Story::FreezeRace),
    ("BUG_TOMBSTONES_IGNORED", Story::FreezeRace),
    ("BUG_INDEXED_THOUGH_CLOSED", Story::Sleepers),
    ("BUG_NOTE_UNCONDITIONAL", Story::Sleepers),
    ("BUG_EARLIER_INDEX_TRUSTED", Story::Listings),
    ("BUG_LAST_PAGE_BELIEVED", Story::Listings),
    ("BUG_ONE_LISTING_IS_PROOF", Story::Listings),
    ("BUG_VERIFY_LISTS_ONCE", Story::Listings),
    ("BUG_WRITE_LEAVES_NO_TRACE", Story::Listings),
    ("BUG_UNREAD_IS_LOST", Story::Healing),
    ("BUG_DELETE_UNANNOUNCED", Story::RestoreRace),
    ("BUG_COMPACT_ONE_COPY", Story::Copies),
    ("BUG_OLD_COLLECTOR", Story::Copies),
    ("BUG_PUBLISH_IN_CLOSED_CELL", Story::Copies),
    ("BUG_SAME_CELL", Story::Copies),
    ("BUG_SECOND_UNCONDITIONAL", Story::Copies),
    ("BUG_SOURCE_UNVERIFIED", Story::Copies),
    ("BUG_AGE_UNCHECKED", Story::Disks),
    ("BUG_SEAL_ONLY_IN_RECORD", Story::Disks),
    ("BUG_ONE_LISTING", Story::Disks),
    ("BUG_TRUST_OWN_SEAL", Story::Disks),
    ("BUG_TWO_ACKNOWLEDGEMENTS", Story::Disks),
];

/// What the nodes of a schedule are doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Story {
    /// Uploads of both kinds, copies, purges and reads, against collectors with no grace.
    Collection,
    /// Forwarded reads and writes, against workers who import, seal and switch.
    Migration,
    /// One file, a few operations on it and a few collectors, with stalls at every turn.
    SweepRace,
    /// The same for one repository, a few commits and reads, and a few workers.
    SwitchRace,
    /// Pushes, purges, duplicates and reads through the hub, while nodes are also cut off for so
    /// long that they cannot learn what became of a write.
    Outages,
    /// The same, while both engines answer falsely and stored chunks rot.
    Damage,
    /// The same as `Outages`, while the repositories are switched.
    FilesAtSwitch,
    /// The same as `Migration`, while the legacy hub answers falsely, and `verify` runs amid its lies.
    Lies,
    /// Pushes and purges beside an empty bucket and a copied store, and then a restore that one node
    /// of the old store lives through.
    Mistakes,
    /// Only a restore, and a sweep of the old store that goes on meanwhile.
    RestoreRace,
    /// Only uploads that heal a rotten pack, while the bucket answers falsely.
    Healing,
    /// The same as `Lies`, where the false answers are lists of a commit's files.
    FalseTrees,
    /// S3's writes, reads and listings, against workers who take a legacy bucket over.
    Keys,
    /// The same for one key and its freeze, with stalls at every turn.
    FreezeRace,
    /// The same, where a writer, a worker and a reader each sleep through the others' work.
    Sleepers,
    /// The same as `Keys`, where listings end early and leave keys out, and the operator starts again.
    Listings,
    /// The same as `Collection`, with two copies of each pack, while cells are drained, retired and lost.
    Copies,
    /// The same as `Collection`, on own disks that are killed, drained, lost and repaired.
    Disks,
}

impl Story {
    /// Every story.
    pub const ALL: &[Self] = &[
        Self::Collection,
        Self::Migration,
        Self::SweepRace,
        Self::SwitchRace,
        Self::Outages,
        Self::Damage,
        Self::FilesAtSwitch,
        Self::Lies,
        Self::Mistakes,
        Self::RestoreRace,
        Self::Healing,
        Self::FalseTrees,
        Self::Keys,
        Self::FreezeRace,
        Self::Sleepers,
        Self::Listings,
        Self::Copies,
        Self::Disks,
    ];

    /// Its name on the command line.
    pub fn name(self) -> &'static str {
        match self {
            Self::Collection => "collection",
            Self::Migration => "migration",
            Self::SweepRace => "sweep-race",
            Self::SwitchRace => "switch-race",
            Self::Outages => "outages",
            Self::Damage => "damage",
            Self::FilesAtSwitch => "files-at-switch",
            Self::Lies => "lies",
            Self::Mistakes => "mistakes",
            Self::RestoreRace => "restore-race",
            Self::Healing => "healing",
            Self::FalseTrees => "false-trees",
            Self::Keys => "keys",
            Self::FreezeRace => "freeze-race",
            Self::Sleepers => "sleepers",
            Self::Listings => "listings",
            Self::Copies => "copies",
            Self::Disks => "disks",
        }
    }

    /// The future is boxed, because it is hundreds of kilobytes and each caller would copy it on its stack.
    fn tell(self, world: &Arc<World>) -> LocalBoxFuture<'_, ()> {
        match self {
            Self::Collection => collection::tell(world).boxed_local(),
            Self::Migration => migration::tell(world).boxed_local(),
            Self::SweepRace => collection::race::tell(world).boxed_local(),
            Self::SwitchRace => migration::race::tell(world).boxed_local(),
            Self::Outages => files::tell(world, Trouble::Outages).boxed_local(),
            Self::Damage => files::tell(world, Trouble::Damage).boxed_local(),
            Self::FilesAtSwitch => files::tell(world, Trouble::Switch).boxed_local(),
            Self::Lies => migration::lies::tell(world, Falsehood::OF_THE_LEGACY_HUB).boxed_local(),
            Self::FalseTrees => migration::lies::tell(world, Falsehood::OF_TREES).boxed_local(),
            Self::Keys => keys::tell(world).boxed_local(),
            Self::Sleepers => keys::sleepers::tell(world).boxed_local(),
            Self::Listings => keys::listings::tell(world).boxed_local(),
            Self::FreezeRace => keys::tell_race(world).boxed_local(),
            Self::Copies => collection::copies::tell(world).boxed_local(),
            Self::Disks => collection::disks::tell(world).boxed_local(),
            Self::Mistakes => files::mistakes::tell(world).boxed_local(),
            Self::RestoreRace => files::restore_race::tell(world).boxed_local(),
            Self::Healing => files::healing::tell(world).boxed_local(),
        }
    }
}

/// All that decides what happens. It displays as the command that replays it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    /// What the nodes do.
    pub story: Story,
    /// The source of every choice.
    pub seed: u64,
    /// One of [`BUGS`], which only a debug build can plant.
    pub planted: Option<&'static str>,
}

/// What came of a schedule.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The first broken promise, which ended it.
    pub violation: Option<Violation>,
    /// How often each kind of fault struck, and each kind of operation succeeded.
    pub counts: BTreeMap<&'static str, u64>,
    /// Every call and operation in order, if it was [replayed](Schedule::replay).
    pub lines: Vec<String>,
}

impl Schedule {
    /// Runs it on this thread, which must not be one of Tokio's.
    pub fn run(self) -> Outcome {
        self.simulate(false)
    }

    /// Runs it on a thread of its own, and keeps its trace.
    pub fn replay(self) -> Outcome {
        std::thread::spawn(move || self.simulate(true)).join().expect("panics are caught")
    }

    fn simulate(self, keep_lines: bool) -> Outcome {
        let (runtime, _simulation) = enter(self.seed, self.planted);
        let _context = runtime.enter();
        let world = World::new(keep_lines);
        let story = async {
            tokio::select! {
                biased;
                () = world.broken.cancelled() => {}
                () = self.story.tell(&world) => {}
                () = tokio::time::sleep(LONGEST_STORY) => {
                    world.violate(Promise::Progress, "the story never ended");
                }
            }
        };
        if catch_unwind(AssertUnwindSafe(|| runtime.block_on(story))).is_err() {
            world.violate(Promise::Progress, "something panicked");
        }
        let (counts, lines) = (world.trace.counts(), world.trace.lines());
        Outcome { violation: world.violation(), counts, lines }
    }
}

/// Makes this thread deterministic, and gives it a runtime whose time is virtual.
pub(crate) fn enter(seed: u64, planted: Option<&'static str>) -> (Runtime, Simulation) {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().expect("it needs no I/O");
    let simulation = runtime.block_on(async { simulation::enter(seed, planted) });
    (runtime, simulation)
}

impl fmt::Display for Schedule {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (story, seed) = (self.story.name(), self.seed);
        write!(out, "cargo run -p lab-cli -- simulate --story {story} --replay {seed}")?;
        self.planted.map_or(Ok(()), |bug| write!(out, " --plant {bug}"))
    }
}
