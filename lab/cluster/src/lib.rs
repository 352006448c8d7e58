//! Real processes for tests and benchmarks: nodes, the legacy hub and whole clusters.
//!
//! Everything listens on loopback, and dies with the process that started it, unless it is part
//! of a [`Cluster`] that was asked to do otherwise.

mod binaries;
mod cluster;
mod detour;
mod disk_servers;
mod gates;
mod gitea;
mod launch;
mod legacy_hub;
mod liar;
mod log;
mod minio;
mod node;
mod operator;
mod ports;
mod process;

pub use binaries::{binary, choose_tessera};
pub use cluster::{
    Cluster, DISK_DELETE_KEY, DISK_KEY, Description, Lifetime, Machines, Objects, Options, Plan,
    ProcessEntry, Shape,
};
pub use detour::Detour;
pub use disk_servers::DiskServers;
pub use gates::{Gate, Gates};
pub use gitea::Gitea;
pub use launch::{Launch, Ready};
pub use legacy_hub::{LEGACY_TOKEN, LegacyHub};
pub use liar::{Liar, Lie, Lying};
pub use minio::Minio;
pub use node::{ADMIN_TOKEN, Node, NodeOptions};
pub use operator::Operator;
pub use ports::free_address;
pub use process::Process;
