//! A process that is not our child, known from a file that an earlier command wrote.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

/// A process id, with enough beside it that a stranger who inherits the id is never signalled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Tracked {
    pub(super) pid: u32,
    birth: String,
}

struct Status {
    state: char,
    parent: u32,
    threads: u32,
    birth: String,
}

impl Status {
    /// A process has let go of its ports and files only when its last thread has ended. It is then a
    /// zombie, and for a moment dead while its parent collects it.
    fn is_alive(&self) -> bool {
        !matches!(self.state, 'Z' | 'X') || self.threads > 1
    }
}

impl Tracked {
    pub(super) fn of(pid: u32) -> Option<Self> {
        Some(Self { pid, birth: status(pid)?.birth })
    }

    /// The process that `file` names, if it is still alive.
    pub(super) fn load(file: &Path) -> Option<Self> {
        let text = fs::read_to_string(file).ok()?;
        let (pid, birth) = text.split_once(' ')?;
        Some(Self { pid: pid.parse().ok()?, birth: birth.to_owned() }).filter(Self::is_alive)
    }

    pub(super) fn save(&self, file: &Path) -> Result<()> {
        Ok(fs::write(file, format!("{} {}", self.pid, self.birth))?)
    }

    pub(super) fn is_alive(&self) -> bool {
        self.status().is_some_and(|status| status.is_alive())
    }

    pub(super) fn is_paused(&self) -> bool {
        self.status().is_some_and(|status| status.state == 'T')
    }

    pub(super) fn is_child_of(&self, parent: &Self) -> bool {
        self.status().is_some_and(|status| status.parent == parent.pid)
    }

    pub(super) fn signal(&self, signal: Signal) -> Result<()> {
        let pid = Pid::from_raw(self.pid as i32).filter(|_| self.is_alive());
        Ok(kill_process(pid.context("the process has ended")?, signal)?)
    }

    fn status(&self) -> Option<Status> {
        status(self.pid).filter(|status| status.birth == self.birth)
    }
}

/// The fields are numbered in proc(5), where the first after the command's name is the third.
fn status(pid: u32) -> Option<Status> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3);
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    Some(Status {
        state: field(3)?.parse().ok()?,
        parent: field(4)?.parse().ok()?,
        threads: field(20)?.parse().ok()?,
        birth: format!("{} {}", field(22)?, boot.trim()),
    })
}

#[cfg(test)]
mod tests {
    use super::Status;

    #[test]
    fn a_process_that_has_ended_does_not_come_alive_while_it_is_collected() {
        let is_alive =
            |state, threads| Status { state, parent: 1, threads, birth: String::new() }.is_alive();
        assert!(is_alive('T', 1) && is_alive('Z', 2));
        assert!(!is_alive('Z', 1) && !is_alive('X', 1));
    }
}
