//! What processes cost, by the kernel's own accounts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{Advice, fadvise, statvfs};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The roles that surround the system. Their processor time is reported, but not held against it.
pub(crate) const LEGACY_HUB: &str = "legacy hub";
pub(crate) const LOAD: &str = "load";
pub(crate) const TESSERA: &str = "tessera";

/// Processes, each with its role.
#[derive(Debug, Clone, Default)]
pub(crate) struct Processes(pub(crate) Vec<(String, u32)>);

impl Processes {
    /// Every daemon on this machine that belongs to a Tessera cluster, whoever started it.
    pub(crate) fn on_this_machine() -> Result<Self> {
        let found = fs::read_dir("/proc")?.filter_map(|entry| {
            let pid = entry.ok()?.file_name().to_str()?.parse().ok()?;
            let command = fs::read_to_string(format!("/proc/{pid}/cmdline")).ok()?;
            let words = command.split('\0').filter_map(|word| word.rsplit('/').next());
            let role = match words.take(2).collect::<Vec<_>>()[..] {
                ["tessera", "serve"] => TESSERA,
                ["tessera-lab", "legacy-hub"] => LEGACY_HUB,
                ["tessera", "etcd"] | ["etcd", ..] => "etcd",
                ["ceph-mon", ..] => "mon",
                ["ceph-osd", ..] => "osd",
                ["radosgw", ..] => "rgw",
                _ => return None,
            };
            Some((role.to_owned(), pid))
        });
        Ok(Self(found.collect()))
    }

    pub(crate) fn this_one(role: &str) -> Self {
        Self(vec![(role.into(), std::process::id())])
    }

    /// Runs `work`, and says how many processor seconds each role used meanwhile.
    pub(crate) async fn meter<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> (T, BTreeMap<String, f64>) {
        let before: Vec<_> = self.0.iter().map(|(_, pid)| processor_seconds(*pid)).collect();
        let outcome = work.await;
        let mut used = BTreeMap::new();
        for ((role, pid), before) in self.0.iter().zip(before) {
            if let Some((before, after)) = before.zip(processor_seconds(*pid)) {
                *used.entry(role.clone()).or_default() += after - before;
            }
        }
        (outcome, used)
    }
}

/// User and system time so far, or `None` if the process has gone.
fn processor_seconds(pid: u32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: f64 = times.filter_map(|ticks| ticks.parse::<f64>().ok()).sum();
    Some(ticks / rustix::param::clock_ticks_per_second() as f64)
}

/// The most memory that a process has ever had resident.
pub(crate) fn peak_memory_bytes(pid: u32) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? << 10)
}

/// Drops the files below `path` from the kernel's page cache, so that they are next read from disk.
pub(crate) fn evict(path: &Path) {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().for_each(|entry| evict(&entry.path())),
        // A file that cannot be opened is a socket, or has just been deleted.
        Err(_) => drop(File::open(path).map(|file| fadvise(file, 0, None, Advice::DontNeed))),
    }
}

/// The room left for temporary folders.
pub(crate) fn free_disk_bytes() -> Result<u64> {
    let disk = statvfs(std::env::temp_dir())?;
    Ok(disk.f_bavail * disk.f_frsize)
}

/// An open loop holds a connection for every pull that is running, however many fall behind.
pub(crate) fn allow_many_connections() -> Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
