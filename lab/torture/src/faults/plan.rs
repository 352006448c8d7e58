//! Which faults may strike which roles: all that the engines are documented to survive.

use clap::ValueEnum;

use crate::stage::Role;

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// SIGKILL, and a restart.
    Kill,
    /// SIGTERM, and a restart.
    Restart,
    /// SIGSTOP, often for longer than every lease.
    Pause,
    /// Cut off from all other processes, or from some. Clients still reach it.
    Partition,
    /// What it sends is lost, or what is sent to it.
    OneWayPartition,
    /// It returns with its disk as that was some seconds before.
    OldDisk,
    /// It returns with nothing on its disk.
    EmptyDisk,
    /// An etcd member returns with nothing on its disk, and at a new address.
    NewAddress,
    /// Its disk is full for a while.
    FullDisk,
    /// Bits flip in its files.
    FlippedBits,
    /// Its clock is wrong by up to 40 days, either way, for a while.
    ClockJump,
    /// It is killed, and loses all that it had not synced.
    PowerLoss,
    /// The same, for every process at once.
    Blackout,
    /// A second disk server runs for a while on a copy of its disk.
    ClonedDisk,
    /// Two disk servers run for a while with each other's disks.
    SwappedDisks,
    /// A disk server runs for a while with keys that no node has.
    WrongKeys,
    /// Two disk servers lose their disks at once, and the operator gives those up.
    TwoDisksLost,
    /// The same, but the second is lost as the repair of the first begins.
    LossDuringRepair,
    /// Beside the other faults, the operator keeps retiring an etcd group, and adding an empty one.
    Regroup,
    /// A crowd asks it for far more bytes than it can send.
    Overload,
    /// The legacy hub answers some requests with a false `RepoNotFound`.
    FalseDenial,
    /// It lists refs as they were some seconds ago.
    StaleRefs,
    /// It lists no refs.
    EmptyRefs,
    /// Each page of its list of repositories lacks one.
    ShiftedPages,
    /// It lists and finds no repository at all.
    EmptyHub,
    /// It takes the operator's token for an ordinary user's.
    LostRole,
    /// Each page of its list of a commit's files lacks the last file.
    ShortTrees,
    /// Each such page lacks the first file.
    ShiftedTrees,
    /// It lists the files that `main` had some seconds ago, whichever commit is asked for.
    StaleTrees,
    /// The operator starts another node of an embedded store, with an empty bucket.
    EmptyBucket,
    /// The operator starts a node on an old copy of its metadata, and collects there.
    CopiedStore,
    /// The operator restores a backup of it, and one node is frozen instead of stopped.
    FrozenThroughRestore,
    /// The operator stops a cluster's nodes, and moves it to new etcd groups by a backup and a restore.
    Restore,
    /// Every S3 gateway of one cell is dead for a while, often until the cell is taken for lost.
    CellOutage,
    /// The operator drains a cell, and makes it active again. It needs a cell to spare.
    CellDrain,
    /// Once in a run with two copies and three cells, the last cell is destroyed, and then retired.
    LostCell,
}

impl Kind {
    /// What histories and the command line call it.
    pub fn name(self) -> String {
        self.to_possible_value().expect("no kind is hidden").get_name().to_owned()
    }

    /// The kinds that a run has unless it names some: those in which a process or a disk fails.
    pub(crate) fn failures() -> Vec<Self> {
        let all = Self::value_variants().iter().copied();
        all.filter(|kind| {
            !kind.is_lie() && !kind.is_mistake() && !kind.is_of_a_cell() && *kind != Self::Overload
        })
        .collect()
    }

    /// Whether the legacy hub answers falsely. It then stands behind a proxy, which no partition cuts.
    pub(crate) fn is_lie(self) -> bool {
        matches!(
            self,
            Self::FalseDenial
                | Self::StaleRefs
                | Self::EmptyRefs
                | Self::ShiftedPages
                | Self::EmptyHub
                | Self::LostRole
                | Self::ShortTrees
                | Self::ShiftedTrees
                | Self::StaleTrees
        )
    }

    fn is_mistake(self) -> bool {
        matches!(
            self,
            Self::EmptyBucket | Self::CopiedStore | Self::FrozenThroughRestore | Self::Restore
        )
    }

    fn is_of_a_cell(self) -> bool {
        matches!(self, Self::CellOutage | Self::CellDrain | Self::LostCell)
    }

    /// Whether the store claims that clients notice nothing, so that it excuses no failure.
    pub(super) fn is_hidden(self) -> bool {
        matches!(self, Self::CellDrain | Self::LostCell)
    }

    /// No other fault is in progress beside one of these.
    pub(super) fn strikes_everything(self) -> bool {
        matches!(self, Self::Blackout | Self::Restore | Self::LostCell)
    }

    pub(super) fn needs_own_disks(self) -> bool {
        matches!(self, Self::FullDisk | Self::PowerLoss | Self::Blackout)
    }

    pub(super) fn damages_a_disk(self) -> bool {
        matches!(self, Self::OldDisk | Self::EmptyDisk | Self::FlippedBits)
    }

    pub(super) fn strikes_two_disks(self) -> bool {
        matches!(self, Self::SwappedDisks | Self::TwoDisksLost | Self::LossDuringRepair)
    }

    /// Whether it must strike the one disk of this role that may have damage which nobody has noticed.
    pub(super) fn needs_the_bad_disk(self, role: Role) -> bool {
        match self {
            Self::ClonedDisk | Self::TwoDisksLost | Self::LossDuringRepair => true,
            // The store says when it has repaired this.
            Self::EmptyDisk if role == Role::Disk => false,
            _ => self.damages_a_disk(),
        }
    }

    pub(super) fn needs_own_network(self) -> bool {
        matches!(self, Self::Partition | Self::OneWayPartition)
    }

    /// Whether the system claims to survive this fault on this role.
    pub(super) fn applies(self, role: Role, embedded: bool) -> bool {
        match (self, role) {
            (Self::Kill | Self::Restart | Self::Pause, _) => true,
            (Self::Partition | Self::OneWayPartition, _) => true,
            // It has one drive, and gets its time as etcd does.
            (_, Role::Minio) => false,
            _ if self.is_lie() => role == Role::Legacy,
            _ if self.is_of_a_cell() => role == Role::S3Gateway,
            (Self::ClonedDisk | Self::WrongKeys, _) => role == Role::Disk,
            _ if self.strikes_two_disks() => role == Role::Disk,
            (Self::NewAddress, _) => role == Role::Etcd,
            // It has a lane of its own.
            (Self::Regroup, _) => false,
            (Self::Restore, _) => role == Role::Node && !embedded,
            _ if self.is_mistake() => role == Role::Node && embedded,
            (Self::Blackout | Self::Overload, _) => role == Role::Node,
            // etcd does not get its time from the C library, where the jumps are made.
            (Self::ClockJump, _) => role != Role::Etcd,
            // The other faults need a disk.
            (_, Role::S3Gateway) => false,
            (Self::FullDisk | Self::PowerLoss, _) => true,
            // The legacy hub and the embedded store have one copy of everything.
            (_, Role::Legacy) => false,
            (Self::OldDisk | Self::EmptyDisk, _) => !embedded,
            (kind, _) => kind == Self::FlippedBits,
        }
    }
}

/// Roles that are struck one fault at a time. The lanes run side by side, so faults overlap, but
/// no engine loses two members, unless one fault strikes both.
pub(super) const LANES: [&[Role]; 3] = [
    &[Role::Node],
    &[Role::Legacy, Role::Minio, Role::Etcd],
    &[Role::Osd, Role::Monitor, Role::S3Gateway, Role::Disk],
];
