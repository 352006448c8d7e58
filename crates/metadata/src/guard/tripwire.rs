//! Has the kernel stop a process whenever a file is renamed in a folder, with no further help from us.
//!
//! A signal to a process wakes one thread, and the others run on until that one has had its turn. So
//! each thread is sent its own, and the one that has renamed the file stops before its next step.
//! Until we have seen a new process's threads, the one request that it has [made itself](inherit) stands for all.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Pid, Signal, getpid};

pub(super) struct Tripwire<'a> {
    folder: &'a Path,
    process: Pid,
    /// The request for each thread stands for as long as its file is open.
    requests: BTreeMap<c_int, File>,
}

impl<'a> Tripwire<'a> {
    /// It stops nothing until it is [renewed](Self::renew).
    pub(super) fn new(folder: &'a Path, process: Pid) -> Self {
        Self { folder, process, requests: BTreeMap::new() }
    }

    /// Covers the threads that the process has now.
    pub(super) fn renew(&mut self) -> io::Result<()> {
        let entries = fs::read_dir(format!("/proc/{}/task", self.process.as_raw_pid()))?.flatten();
        let threads: BTreeSet<c_int> =
            entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect();
        self.requests.retain(|thread, _| threads.contains(thread));
        for thread in &threads - &self.requests.keys().copied().collect() {
            let folder = File::open(self.folder)?;
            stop_at_renames(&folder, thread)?;
            self.requests.insert(thread, folder);
        }
        Ok(())
    }
}

/// Covers the first thread of the program that this process is about to become, for all its life.
/// It makes only system calls, so it may run between fork and exec.
pub(super) fn inherit(folder: &File) -> io::Result<()> {
    fcntl_setfd(folder, FdFlags::empty())?;
    stop_at_renames(folder, getpid().as_raw_pid())
}

#[allow(unsafe_code, reason = "no other call has the kernel signal another process of a rename")]
fn stop_at_renames(folder: &File, thread: c_int) -> io::Result<()> {
    unsafe extern "C" {
        fn fcntl(file: c_int, command: c_int, ...) -> c_int;
    }
    const F_SETSIG: c_int = 10;
    const F_SETOWN_EX: c_int = 15;
    const F_NOTIFY: c_int = 1026;
    const F_OWNER_TID: c_int = 0;
    const DN_RENAME: c_int = 0x10;
    const DN_MULTISHOT: c_int = c_int::MIN;

    let owner = [F_OWNER_TID, thread];
    let check = |code| if code == -1 { Err(io::Error::last_os_error()) } else { Ok(()) };
    // SAFETY: the file is open. The first command reads two integers, and the others take one.
    unsafe {
        // Without an owner, the last command would have the signal sent to ourselves.
        check(fcntl(folder.as_raw_fd(), F_SETOWN_EX, owner.as_ptr()))?;
        check(fcntl(folder.as_raw_fd(), F_SETSIG, Signal::STOP.as_raw()))?;
        check(fcntl(folder.as_raw_fd(), F_NOTIFY, DN_RENAME | DN_MULTISHOT))
    }
}
