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

    pub(super) fn needs_own_network(self) -> bool {
        matches!(self, Self::Partition | Self::OneWayPartition)
    }

    /// Whether the system claims to survive this fault on this role.
    pub(super) fn applies(self, role: Role, embedded: bool) -> bool {
        match (self, role) {
            (Self::Kill | Self::Pause | Self::Partition | Self::OneWayPartition, _) => true,
            (Self::Restart | Self::FlippedBits | Self::Blackout, Role::Node) => true,
            // etcd does not get its time from the C library, where the jumps are made.
            (Self::ClockJump, Role::Node | Role::Legacy) => true,
            (Self::FullDisk | Self::PowerLoss, Role::Node | Role::Legacy | Role::Etcd) => true,
            // The embedded store and the legacy hub have one copy of everything, and Ceph does not
            // claim to notice a disk that has gone back in time.
            (Self::OldDisk | Self::EmptyDisk, Role::Node) => !embedded,
            (Self::OldDisk | Self::EmptyDisk, Role::Etcd) => true,
            (Self::EmptyDisk, Role::Osd | Role::Monitor) => true,
            _ => false,
        }
    }
}

/// Roles that are struck one fault at a time. The lanes run side by side, so faults overlap, but
/// no engine ever loses two members.
pub(super) const LANES: [&[Role]; 3] =
    [&[Role::Node], &[Role::Legacy, Role::Etcd], &[Role::Osd, Role::Monitor, Role::S3Gateway]];
