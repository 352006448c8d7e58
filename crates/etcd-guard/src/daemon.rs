//! The etcd process: its flags, and what the end of its log says about its disk.

use std::io::Write;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tessera_runtime::fault;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStderr, Command};
use tokio::time::timeout;

use crate::membership::Membership;
use crate::{Error, Guard, Quota, Result, stop_at_rename};
use tessera_metadata::MAX_BYTES;
use tessera_metadata::etcd_member::MAX_TXN_OPERATIONS;

/// `journal/engines.md` gives the reasons. etcd's own check for corruption stays off, because it
/// ends a healthy member that differs from one damaged peer.
const TUNING: &[&str] = &[
    "--pre-vote",
    "--heartbeat-interval=50",
    "--election-timeout=500",
    "--snapshot-count=10000",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=5m",
    // A member answers no read while it syncs its database, so the members do that in turn (`sync_turns.rs`).
    "--backend-batch-limit=10000",
    "--backend-batch-interval=10m",
    "--grpc-keepalive-min-time=1s",
    "--logger=zap",
    "--log-level=warn",
];

/// All three compact at once, and each syncs after this many keys.
const COMPACTION_BATCH_KEYS: u32 = 10_000;

/// etcd logs the whole text of each request that takes this long. At its own 100 ms, a busy member does that for nearly all.
const SLOW_REQUEST: &str = "2s";

const STOP_PATIENCE: Duration = Duration::from_secs(20);

/// How etcd begins its last words.
const LAST_WORDS: &[&str] =
    &["panic:", "fatal error:", "\"level\":\"panic\"", "\"level\":\"fatal\""];

/// What etcd says when it dies of something that an empty disk might cure. A bug says the same.
const SIGNS_OF_A_CRASH: &[&str] =
    &["panic:", "fatal error:", "\"level\":\"panic\"", "must be removed", "permanently removed"];

/// What its last words hold when it could not make sense of one of its files.
const SIGNS_OF_A_BAD_FILE: &[&str] = &[
    "bbolt",
    "failed to open database",
    "failed to recover v3 backend",
    "failed to unmarshal",
    "failed to read WAL",
    "failed to repair WAL",
    "failed to open WAL",
    "walpb:",
    "wal: ",
    "snap: ",
    "proto: ",
];

/// These cause panics too, and are no reason to throw a good copy away.
const SIGNS_OF_A_BAD_MACHINE: &[&str] = &[
    "no space left",
    "input/output error",
    "read-only file system",
    "permission denied",
    "too many open files",
    "out of memory",
    "cannot allocate memory",
];

pub(crate) struct Daemon {
    child: Child,
    log: BufReader<ChildStderr>,
}

pub(crate) struct Ending {
    pub(crate) status: ExitStatus,
    pub(crate) cause: Cause,
}

/// What etcd's log gives as the reason for its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    /// It could not make sense of one of its files.
    BadFile,
    /// It panicked, or the others turned it away.
    Crash,
    /// A signal, a wrong flag, or a fault of the machine.
    Other,
}

impl Daemon {
    /// A member that founds its group is given the sum of the three guards' `lots`.
    pub(crate) async fn start(
        guard: &Guard,
        membership: &Membership,
        lots: Option<u64>,
    ) -> Result<Self> {
        guard.disk.prepare()?;
        let cannot_run = || Error::io(format!("run {}", guard.etcd.display()));
        let version = Command::new(&guard.etcd).arg("--version").kill_on_drop(true).output().await;
        let release = release_in(&String::from_utf8_lossy(&version.map_err(cannot_run())?.stdout));
        let mut command = Command::new(&guard.etcd);
        command.args(flags(guard, membership, lots)?).args(TUNING);
        command.args(flags_of_release(&release)).args(&guard.flags);
        command.arg(Quota::from_flags(&guard.flags)?.etcd_flag(&release));
        command.stdin(Stdio::null()).stderr(Stdio::piped()).kill_on_drop(true);
        let before_exec = || Ok(set_parent_process_death_signal(Some(Signal::KILL))?);
        #[allow(unsafe_code, reason = "only the child can act before etcd runs")]
        // SAFETY: between fork and exec this makes system calls, and neither locks nor allocates.
        unsafe {
            command.pre_exec(before_exec);
        }
        let spawned = match fault::planted("BUG_SKIP_COMPARISON") {
            true => command.spawn(),
            false => stop_at_rename::spawn(command, guard.disk.database_folder()),
        };
        let mut child = spawned.map_err(cannot_run())?;
        let log = BufReader::new(child.stderr.take().expect("it is piped"));
        Ok(Self { child, log })
    }

    pub(crate) fn pid(&self) -> Pid {
        let pid = self.child.id().and_then(|pid| Pid::from_raw(pid as i32));
        pid.expect("it has not been waited for")
    }

    /// Passes etcd's log on until it ends.
    pub(crate) async fn ending(&mut self) -> Result<Ending> {
        let (mut line, mut is_dying) = (Vec::new(), false);
        let (mut crash, mut bad_file, mut bad_machine) = (false, false, false);
        while self.log.read_until(b'\n', &mut line).await.is_ok_and(|bytes| bytes > 0) {
            // A full disk under the log must not take the member down.
            let _ = std::io::stderr().write_all(&line);
            let text = String::from_utf8_lossy(&line);
            let shows = |signs: &[&str]| signs.iter().any(|sign| text.contains(sign));
            is_dying |= shows(LAST_WORDS);
            crash |= shows(SIGNS_OF_A_CRASH);
            bad_file |= is_dying && shows(SIGNS_OF_A_BAD_FILE);
            bad_machine |= shows(SIGNS_OF_A_BAD_MACHINE);
            line.clear();
        }
        let status = self.child.wait().await.map_err(Error::io("wait for etcd"))?;
        let cause = match (bad_machine || status.code().is_none(), bad_file, crash) {
            (false, true, _) => Cause::BadFile,
            (false, false, true) => Cause::Crash,
            _ => Cause::Other,
        };
        Ok(Ending { status, cause })
    }

    /// Lets a leader hand over before it ends, but does not wait for ever for one that is stuck.
    pub(crate) async fn stop(mut self) -> Result<()> {
        if let Some(pid) = self.child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            // It fails only if etcd has just ended.
            let _ = kill_process(pid, Signal::TERM);
        }
        match timeout(STOP_PATIENCE, self.ending()).await {
            Ok(ending) => ending.map(drop),
            Err(_) => self.kill().await,
        }
    }

    pub(crate) async fn kill(mut self) -> Result<()> {
        self.child.kill().await.map_err(Error::io("end etcd"))
    }
}

/// The numbers of the release of an etcd that says this of its `version`.
fn release_in(version: &str) -> Vec<u32> {
    let words = version.split(|it: char| !it.is_ascii_digit());
    words.filter_map(|it| it.parse().ok()).take(3).collect()
}

/// From 3.7 on, etcd has no experimental flags.
fn flags_of_release(release: &[u32]) -> Vec<String> {
    let prefix = if release >= [3, 7].as_slice() { "" } else { "experimental-" };
    let mut flags = vec![format!("--{prefix}compaction-batch-limit={COMPACTION_BATCH_KEYS}")];
    if release >= [3, 4, 16].as_slice() {
        flags.push(format!("--{prefix}warning-apply-duration={SLOW_REQUEST}"));
    }
    flags
}

fn flags(guard: &Guard, membership: &Membership, lots: Option<u64>) -> Result<Vec<String>> {
    let (me, others) = (&membership.me, membership.others());
    let members =
        others.iter().chain([me]).map(|member| format!("{}={}", member.name, member.peer));
    let mut flags = vec![
        format!("--name={}", me.name),
        format!("--data-dir={}", guard.disk.etcd_data().display()),
        format!("--listen-client-urls={}", me.client.listening()),
        format!("--advertise-client-urls={}", me.client),
        format!("--listen-peer-urls={}", me.peer.listening()),
        format!("--initial-advertise-peer-urls={}", me.peer),
        format!("--initial-cluster={}", members.collect::<Vec<_>>().join(",")),
        format!("--initial-cluster-token={}-{:x}", guard.group, lots.unwrap_or(0)),
        format!("--initial-cluster-state={}", if lots.is_some() { "new" } else { "existing" }),
        format!("--max-txn-ops={MAX_TXN_OPERATIONS}"),
        // A condition names its key twice.
        format!("--max-request-bytes={}", 3 * MAX_BYTES),
    ];
    if let Some(tls) = &guard.tls {
        let (Some(certificate), Some(key)) = (&tls.certificate, &tls.key) else {
            return Err(Error::invalid("a member needs a certificate and its key"));
        };
        for side in ["--", "--peer-"] {
            flags.extend([
                format!("{side}cert-file={}", certificate.display()),
                format!("{side}key-file={}", key.display()),
                format!("{side}trusted-ca-file={}", tls.ca.display()),
                format!("{side}client-cert-auth"),
            ]);
        }
    }
    Ok(flags)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_release_gets_the_flags_by_names_that_it_knows() {
        let flags = |number| {
            flags_of_release(&release_in(&format!("etcd Version: {number}\nGit SHA: 9f3\n")))
        };
        let limit = "--experimental-compaction-batch-limit=10000";
        assert_eq!(flags("3.4.15"), [limit]);
        for number in ["3.4.23", "3.5.0", "3.6.14"] {
            assert_eq!(flags(number), [limit, "--experimental-warning-apply-duration=2s"]);
        }
        for number in ["3.7.0-rc.0", "3.10.1", "4.0.0"] {
            assert_eq!(
                flags(number),
                ["--compaction-batch-limit=10000", "--warning-apply-duration=2s"]
            );
        }
    }
}
