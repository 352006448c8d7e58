//! Makes a process of root's act as the user whose data directory it works in.
//!
//! That user can put a link in place of any file or folder there, at any moment. No check of paths
//! can keep up with that, so root gives up its rights before it touches the directory. Whatever it
//! makes there then belongs to that user, too.

use std::ffi::c_int;
use std::fs::{self, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;

use anyhow::{Context, Result};
use rustix::fs::{Mode, getxattr};
use rustix::process::{Uid, geteuid};
use rustix::thread::set_thread_res_uid;

/// As many as Linux follows in one path.
const MOST_LINKS: usize = 40;

/// Stands in for root's group, which a directory keeps if `chown` was given only a user.
const NO_GROUP: u32 = 65534;

/// The user whom root has become, if it has.
static ASSUMED: OnceLock<User> = OnceLock::new();

struct User {
    id: u32,
    /// `None` if the system does not know that user, who may then be in any group.
    groups: Option<Vec<u32>>,
}

/// Every folder, link and file that a path leads through, as far as they can be found.
struct Way {
    entries: Vec<(PathBuf, Metadata)>,
    is_whole: bool,
}

/// If we are root and `data` is another user's, every thread becomes that user.
pub(crate) fn become_owner_of(data: &Path) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    let found =
        decisive_entry(data).with_context(|| format!("cannot look at {}", data.display()))?;
    let (user, group) = (found.uid(), if found.gid() == 0 { NO_GROUP } else { found.gid() });
    if user != 0 {
        let groups = groups_of(user).map(|groups| [groups, vec![group]].concat());
        switch_to(user, group).with_context(|| {
            format!("{} belongs to user {user}; run this as that user", data.display())
        })?;
        ASSUMED.get_or_init(|| User { id: user, groups });
    }
    Ok(())
}

/// The user whom root has become, if it has.
pub(crate) fn assumed_user() -> Option<u32> {
    ASSUMED.get().map(|user| user.id)
}

/// Does `work` on a `path` that the operator has named. It has the operator's rights, unless the
/// user whom root has become can change something on the way, and so could lead it anywhere.
pub(crate) fn at_named_path<T>(path: &Path, work: impl FnOnce() -> T) -> T {
    let is_out_of_reach =
        |user: &User| as_operator(|| way_to(path).is_ok_and(|way| !user.can_change(&way)));
    if ASSUMED.get().is_some_and(is_out_of_reach) { as_operator(work) } else { work() }
}

/// Does `work` with the rights that the process was started with.
pub(crate) fn as_operator<T>(work: impl FnOnce() -> T) -> T {
    if ASSUMED.get().is_none() {
        return work();
    }
    let user = geteuid();
    // No other thread is affected, and no other task can run on this one meanwhile.
    let act_as = |it| set_thread_res_uid(user, it, Uid::ROOT).expect("both ids are our own");
    act_as(Uid::ROOT);
    let outcome = work();
    act_as(user);
    outcome
}

impl User {
    fn can_change(&self, way: &Way) -> bool {
        way.entries.iter().enumerate().any(|(place, (path, entry))| {
            // In a sticky folder such as `/tmp`, only a name that is still free can be taken.
            let is_next_missing = !way.is_whole && place + 1 == way.entries.len();
            let is_sticky = Mode::from_raw_mode(entry.mode()).contains(Mode::SVTX);
            entry.uid() == self.id
                || entry.is_dir() && self.may_write(path, entry) && (!is_sticky || is_next_missing)
        })
    }

    /// Whether it may write to a folder that is not its own. The group's bits also limit what an
    /// access control list can grant to anyone.
    fn may_write(&self, path: &Path, folder: &Metadata) -> bool {
        let mode = Mode::from_raw_mode(folder.mode());
        let is_in_group = self.groups.as_ref().is_none_or(|groups| groups.contains(&folder.gid()));
        let has_list = || getxattr(path, "system.posix_acl_access", &mut [0_u8; 0]).is_ok();
        mode.contains(Mode::WOTH) || mode.contains(Mode::WGRP) && (is_in_group || has_list())
    }
}

/// `id` asks every source that the system is set up to use, which a static program cannot.
fn groups_of(user: u32) -> Option<Vec<u32>> {
    let output = Command::new("/usr/bin/id").args(["-G", &user.to_string()]).output();
    let groups = String::from_utf8(output.ok().filter(|it| it.status.success())?.stdout).ok()?;
    groups.split_whitespace().map(|group| group.parse().ok()).collect()
}

/// The entry whose owner decides what `data` holds: the first link on the way that is not root's,
/// or else the directory. If that is missing, it is the one in which it would be made.
fn decisive_entry(data: &Path) -> io::Result<Metadata> {
    let way: Vec<_> = way_to(data)?.entries.into_iter().map(|(_, entry)| entry).collect();
    let foreign_link = way.iter().find(|entry| entry.is_symlink() && entry.uid() != 0);
    Ok(foreign_link.or(way.last()).expect("an absolute path has a first step").clone())
}

fn way_to(path: &Path) -> io::Result<Way> {
    let (mut path, mut entries, mut links) = (path::absolute(path)?, Vec::new(), 0);
    'from_the_top: loop {
        let (mut rest, mut reached) = (path.components(), PathBuf::new());
        while let Some(step) = rest.next() {
            let next = reached.join(step);
            let found = match fs::symlink_metadata(&next) {
                Err(_) if !entries.is_empty() => return Ok(Way { entries, is_whole: false }),
                found => found?,
            };
            let is_link = found.is_symlink();
            entries.push((next.clone(), found));
            if is_link && links < MOST_LINKS {
                path = reached.join(fs::read_link(next)?).join(rest.as_path());
                links += 1;
                continue 'from_the_top;
            }
            reached = next;
        }
        return Ok(Way { entries, is_whole: true });
    }
}

/// The saved id stays root's, for [`as_operator`]. A program that we start does not inherit that.
#[allow(unsafe_code, reason = "only the C library changes the ids of every thread")]
fn switch_to(user: u32, group: u32) -> io::Result<()> {
    unsafe extern "C" {
        fn setgroups(count: usize, groups: *const u32) -> c_int;
        safe fn setresgid(real: u32, effective: u32, saved: u32) -> c_int;
        safe fn setresuid(real: u32, effective: u32, saved: u32) -> c_int;
    }
    let check = |code| if code == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
    // SAFETY: the list is one group long, and outlives the call.
    check(unsafe { setgroups(1, &group) })?;
    check(setresgid(group, group, group))?;
    check(setresuid(user, user, 0))
}
