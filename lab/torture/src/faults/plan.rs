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
}

impl Kind {
    /// What histories and the command line call it.
    pub fn name(self) -> String {
        self.to_possible_value().expect("no kind is hidden").get_name().to_owned()
    }

    pub(super) fn needs_own_disks(self) -> bool {
        matches!(self, Self::FullDisk | Self::PowerLoss | Self::Blackout)
    }

    pub(super) fn damages_a_disk(self) -> bool {
        matches!(self, Self::OldDisk | Self::EmptyDisk | Self::FlippedBits)
    }

    pub(super) fn needs_own_network(self) -> bool {
        matches!(self, Self::Partition | Self::OneWayPartition)
    }

    /// Whether the system claims to survive this fault on this role.
    pub(super) fn applies(self, role: Role, embedded: bool) -> bool {
        match (self, role) {
            (Self::Kill | Self::Restart | Self::Pause, _) => true,
            (Self::Partition | Self::OneWayPartition, _) => true,
            (Self::Blackout, _) => role == Role::Node,
            // etcd does not get its time from the C library, where the jumps are made.
            (Self::ClockJump, _) => role != Role::Etcd,
            // The other faults need a disk.
            (_, Role::S3Gateway) => false,
            (Self::FullDisk | Self::PowerLoss, _) => true,
            // The legacy hub and the embedded store have one copy of everything.
            (_, Role::Legacy) => false,
            (Self::OldDisk | Self::EmptyDisk, _) => !embedded,
            (Self::FlippedBits, _) => true,
        }
    }
}

/// Roles that are struck one fault at a time. The lanes run side by side, so faults overlap, but
/// no engine ever loses two members.
pub(super) const LANES: [&[Role]; 3] =
    [&[Role::Node], &[Role::Legacy, Role::Etcd], &[Role::Osd, Role::Monitor, Role::S3Gateway]];
