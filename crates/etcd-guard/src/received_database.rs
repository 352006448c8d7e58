//! Keeps a member from taking a damaged database in place of its own.
//!
//! etcd checks nothing that its leader sends, and does not wait for any guard. But it renames the
//! file once it has all of it, and before it uses it. So [the kernel](crate::stop_at_rename) stops etcd at every
//! rename in that folder. It goes on only when its guard has read the file, however late that is.
//!
//! A member that was sent a damaged database is ended where it stands. It then starts like any
//! other that is far behind, after its guard has made the sounder of the other two the leader. If
//! neither is sound, it stays out, since it may hold the last good copy.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::DirEntryExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tessera_runtime::{compute, fault};
use tokio::time::sleep;

use crate::bolt;

const LOOK_INTERVAL: Duration = Duration::from_millis(50);

/// How the name of a database ends between its arrival and its use.
const ARRIVED: &str = ".snap.db";

/// How the names end that etcd gives in that folder. As it starts, it may set a broken file aside.
const RENAMED: [&str; 2] = ["db", ".broken"];

/// Paths, each with its inode.
pub(crate) type Files = BTreeSet<(PathBuf, u64)>;

/// Call this before etcd starts, since nothing that it lists is read. If it fails, all is.
pub(crate) fn already_there(folder: &Path) -> Files {
    renamed(folder).unwrap_or_default()
}

/// Returns, with `etcd` stopped, once it has been sent a database that is not shown to be sound,
/// and that it may not take all the same.
pub(crate) async fn until_unsound(
    folder: &Path,
    mut known: Files,
    etcd: Pid,
    may_take: impl AsyncFn() -> bool,
) {
    fault::gate("guard.watch").await;
    loop {
        sleep(LOOK_INTERVAL).await;
        if !renamed(folder).is_ok_and(|present| !present.is_subset(&known)) {
            continue;
        }
        fault::gate("guard.read_sent").await;
        stop(etcd).await;
        // If the folder cannot be listed, the next check tries again.
        let Ok(present) = renamed(folder) else { continue };
        for (path, _) in present.difference(&known) {
            let has_arrived = path.to_string_lossy().ends_with(ARRIVED);
            if has_arrived && !is_sound(path.clone()).await && !may_take().await {
                return;
            }
        }
        known = present;
        // It fails only if etcd has ended.
        let _ = kill_process(etcd, Signal::CONT);
    }
}

/// Whatever etcd renames in that folder becomes one of these.
fn renamed(folder: &Path) -> io::Result<Files> {
    let mut found = Files::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if RENAMED.iter().any(|end| entry.file_name().to_string_lossy().ends_with(end)) {
            found.insert((entry.path(), entry.ino()));
        }
    }
    Ok(found)
}

/// Waits until every thread has stopped. None is then in a rename whose signal has yet to come.
async fn stop(etcd: Pid) {
    let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    while kill_process(etcd, Signal::STOP).is_ok()
        && matches!(waitid(WaitId::Pid(etcd), options), Ok(None))
    {
        sleep(LOOK_INTERVAL / 10).await;
    }
}

/// It may take its time, since the leader keeps its log until the member has answered for the file.
async fn is_sound(path: PathBuf) -> bool {
    compute(|| bolt::count_failures(&File::open(path).ok()?)).await == Some(0)
}
