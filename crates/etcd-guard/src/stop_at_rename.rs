//! Makes the kernel stop a process whenever a file is renamed in a folder, with no further help from us.
//!
//! A signal to a process wakes one thread, and the others run on until that one has had its turn. So
//! each thread is sent its own, and the one that has renamed the file stops before its next step.
//! A thread may be too new for us to have seen, so [its rename is held](crate::rename_filter) until it is covered.

use std::collections::BTreeMap;
use std::ffi::c_int;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::{io, thread};

use rustix::process::Signal;
use tokio::process::{Child, Command};

use crate::rename_filter::RenameFilter;

/// Starts a program that stops at every rename in `folder`.
pub(crate) fn spawn(mut command: Command, folder: PathBuf) -> io::Result<Child> {
    let (to_child, to_parent) = UnixDatagram::pair()?;
    let before_exec = move || RenameFilter::send_own(&to_parent);
    #[allow(unsafe_code, reason = "only the child can act before its program runs")]
    // SAFETY: between fork and exec this makes system calls, and neither locks nor allocates.
    unsafe {
        command.pre_exec(before_exec);
    }
    let child = command.spawn()?;
    let renames =
        RenameFilter::receive(&to_child).ok_or(io::Error::other("its filter did not arrive"))?;
    // The request for each thread stands for as long as its file is open.
    let mut requests = BTreeMap::new();
    let cover =
        move |thread| request(&folder, thread).map(|file| drop(requests.insert(thread, file)));
    // etcd also renames each new file of its log, which must not wait for the guard's other work.
    thread::Builder::new().name("renames".into()).spawn(|| renames.serve(cover))?;
    Ok(child)
}

fn request(folder: &Path, thread: c_int) -> io::Result<File> {
    let folder = File::open(folder)?;
    stop_at_renames(&folder, thread)?;
    Ok(folder)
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

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Stdio;
    use std::time::Duration;

    use rustix::process::{Pid, kill_process};
    use tokio::io::{AsyncBufReadExt, BufReader};

    use super::*;

    /// A second process stands for a new thread whose program's first one never gets its turn.
    #[tokio::test]
    async fn a_thread_that_nobody_has_seen_stops_at_its_own_rename() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("sent"), "").unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", "sh -c 'echo $$; exec mv sent arrived'; exit"]);
        command.current_dir(&folder).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = spawn(command, folder.path().into()).unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let renamer = lines.next_line().await.unwrap().unwrap();
        loop {
            let status = fs::read_to_string(format!("/proc/{renamer}/status")).unwrap_or_default();
            assert!(!status.is_empty() && !status.contains("(zombie)"), "it ran to its end");
            if status.contains("(stopped)") {
                break;
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        kill_process(Pid::from_raw(renamer.parse().unwrap()).unwrap(), Signal::KILL).unwrap();
        assert!(folder.path().join("arrived").exists());
    }
}
