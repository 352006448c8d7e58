//! Disk servers beside a node whose metadata is embedded, for tests that need disks but no etcd.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::Result;
use tempfile::TempDir;

use crate::{
    DISK_DELETE_KEY, DISK_KEY, Detour, Launch, Node, NodeOptions, Process, Ready, binary,
    free_address,
};

/// Servers of one disk each. Each counts as a machine.
#[derive(Debug)]
pub struct DiskServers {
    /// Crashes, freezes and restarts them.
    pub servers: Vec<Process>,
    /// The directory of their store's nodes.
    pub data: Arc<TempDir>,
    folder: TempDir,
    /// The bytes a second that each server is limited to.
    speed: Option<u64>,
    detours: Vec<Detour>,
}

impl DiskServers {
    /// The variables that a process needs to use these disks.
    pub const KEYS: [(&str, &str); 2] =
        [("TESSERA_DISK_KEY", DISK_KEY), ("TESSERA_DISK_DELETE_KEY", DISK_DELETE_KEY)];

    /// They wait for a node to make their store.
    pub async fn start(count: usize) -> Result<Self> {
        Self::with_speed(count, None).await
    }

    /// The same, but each moves only so many bytes a second, as a disk of its own would.
    pub async fn with_speed(count: usize, speed: Option<u64>) -> Result<Self> {
        let (data, folder) = (Arc::new(TempDir::new()?), TempDir::new()?);
        let mut disks = Self { servers: Vec::new(), data, folder, speed, detours: Vec::new() };
        for _ in 0..count {
            disks.add().await?;
        }
        Ok(disks)
    }

    /// Starts one more, whose machine is called `disk-NUMBER`.
    pub async fn add(&mut self) -> Result<()> {
        let number = self.servers.len();
        std::fs::create_dir(self.disk(number))?;
        let mut launch = self.launch(number, self.data.path())?;
        if let (Some(speed), Ready::Listening(address)) = (self.speed, &launch.ready) {
            let detour = self.detours.push_mut(Detour::limited(*address, speed).await?);
            launch = launch.args(["--advertise", &detour.address.to_string()]);
        }
        self.servers.push(launch.start().await?);
        Ok(())
    }

    /// A server of that machine's disk, for the store in `data`.
    pub fn launch(&self, number: usize, data: &Path) -> Result<Launch> {
        let (name, disk, address) = (format!("disk-{number}"), self.disk(number), free_address()?);
        let launch = Launch::new(&name, binary("tessera")?, disk.with_extension("log"))
            .args(["disk", "serve", "--machine", &name, "--listen", &address.to_string()])
            .args([Path::new("--disk"), &disk, Path::new("--data"), data])
            .envs(Self::KEYS);
        Ok(launch.ready_when(Ready::Listening(address)))
    }

    /// Each disk becomes a small tmpfs, in a mount namespace of its server's own. No store may have used it yet.
    pub async fn make_small(&mut self, bytes: usize) -> Result<()> {
        for number in 0..self.servers.len() {
            let (disk, launch) = (self.disk(number), &mut self.servers[number].launch);
            let script =
                format!("mount -t tmpfs -o size={bytes} tmpfs {disk:?} && exec \"$0\" \"$@\"");
            let program = std::mem::replace(&mut launch.program, "unshare".into());
            let wrapper = ["--map-root-user", "--mount", "sh", "-c", &script].map(OsString::from);
            launch.arguments.splice(..0, wrapper.into_iter().chain([program.into()]));
            self.servers[number].restart().await?;
        }
        Ok(())
    }

    /// Where the servers listen.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.servers.iter().filter_map(|server| match server.launch.ready {
            Ready::Listening(address) => Some(address),
            _ => None,
        })
    }

    /// The folder of one server's disk.
    pub fn disk(&self, number: usize) -> PathBuf {
        self.folder.path().join(format!("disk-{number}"))
    }

    /// A node whose first cell is on these disks.
    pub fn node(&self) -> NodeOptions {
        self.node_with_keys().args(&["--objects", "disks"])
    }

    /// A node that could use them, if they were added as a cell.
    pub fn node_with_keys(&self) -> NodeOptions {
        let options = Node::options().data(self.data.clone());
        Self::KEYS.iter().fold(options, |options, (name, value)| options.env(name, value))
    }

    /// How many files of packs all the disks have.
    pub fn pack_files(&self) -> Result<usize> {
        let found =
            Command::new("find").arg(self.folder.path()).args(["-name", "*-vol.*"]).output()?;
        Ok(String::from_utf8(found.stdout)?.lines().count())
    }
}
