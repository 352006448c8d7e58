//! Starts an etcd member without letting a disk that has lost data outvote those that have not.
//!
//! Raft assumes that a member never forgets. One that returns with an old or empty disk votes at
//! once, and together with a member that missed a write it elects a leader without that write.
//! A disk cannot show that it was rolled back, so every start is distrusted.
//!
//! Invariant (saved): while at most one disk in a group of three is bad, any two running members
//! hold every acknowledged write between them. So a member starts only on one of these grounds:
//!
//! 1. **Barrier.** While it was stopped, the other two committed a write. Each of them then holds
//!    everything, and its own disk no longer matters. If that disk is empty or damaged, it leaves
//!    the group and joins again as a learner, which has no vote until it has caught up.
//! 2. **Ahead.** Another member is stopped, and its log ends no later than ours. Whatever we have
//!    forgotten, that member does not have either: only the third does. The member that is
//!    furthest behind never has this ground, so it waits for the barrier, and the other two
//!    cannot be the two that lack a write. This is how a group returns from a loss of power.
//! 3. **Founding.** An operator has marked all three disks as new, and none has run since.
//! 4. **An operator's word**, given for one start, that this disk is good.

mod comparison;
mod daemon;
mod disk;
mod error;
mod founding;
mod membership;
mod peer;
mod report;
mod wal;

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use futures::future;
use tessera_runtime::fault;
use tracing::{info, warn};

use self::daemon::{Daemon, Ending};
pub use self::disk::Disk;
pub use self::error::Error;
use self::error::Result;
use self::membership::Membership;
pub use self::peer::Peer;
use self::peer::Url;
use self::report::{Report, Reporter, Stage};
use crate::EtcdTls;

/// How often a member is started in one run before the fault is taken to lie elsewhere.
const MAX_STARTS: usize = 5;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);

/// Everything needed to run one member.
#[derive(Clone, Debug)]
pub struct Guard {
    /// The group's name, which no other group shares.
    pub group: String,
    /// All three members, this one included.
    pub members: Vec<Peer>,
    /// The name of this member.
    pub name: String,
    /// Where it keeps its data.
    pub disk: Disk,
    /// The etcd program.
    pub etcd: PathBuf,
    /// Flags for etcd, which override the guard's own.
    pub flags: Vec<String>,
    /// With it, clients and peers alike must show a certificate of this authority.
    pub tls: Option<EtcdTls>,
    /// A file to hold etcd's process id, from the moment when it votes and answers.
    pub pid_file: Option<PathBuf>,
}

/// Why a member may start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ground {
    Barrier,
    Ahead,
    Founding,
    Vouched,
}

impl Guard {
    /// Runs the member until `stop` is ready or etcd ends. Nothing else may ever start it. Call
    /// this on the main thread: etcd dies with the thread that started it.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let membership = Membership::new(self)?;
        let (mut stop, mut damaged, mut starts) = (pin!(stop), false, 0);
        loop {
            let mut daemon = tokio::select! {
                daemon = self.start(&membership, damaged) => daemon?,
                () = &mut stop => return Ok(()),
            };
            starts += 1;
            let pid = daemon.pid();
            let ending = tokio::select! {
                ending = daemon.ending() => ending?,
                outvoted = self.attend(&membership, pid) => {
                    outvoted?;
                    warn!("this member's records differ from the other two's; it will be replaced");
                    daemon.stop().await?;
                    damaged = true;
                    continue;
                }
                () = &mut stop => return daemon.stop().await,
            };
            match ending {
                Ending { blames_disk: true, .. } if starts < MAX_STARTS => {
                    warn!("this disk is damaged or out of date; the member will be replaced");
                    damaged = true;
                }
                // A newcomer is turned away by a member that has not yet heard of it.
                Ending { status, .. }
                    if starts < MAX_STARTS && status.code().is_some() && self.disk.is_joining() => {
                }
                Ending { status, .. } => return Err(Error::Ended { status }),
            }
        }
    }

    async fn start(&self, membership: &Membership, damaged: bool) -> Result<Daemon> {
        // Holding the member's own port also proves that it is stopped.
        let reporter = Reporter::bind(&membership.me.peer).await?;
        let log_end = if damaged { None } else { self.disk.log_end()? };
        let is_marked = self.disk.is_marked_new() && !self.disk.holds_a_member();
        let stage = if is_marked { Stage::Marked } else { Stage::Unmarked };
        let mut report =
            Report { group: self.group.clone(), log_end, name: self.name.clone(), stage };
        let ground = tokio::select! {
            ground = self.wait_for_ground(membership, &report) => ground?,
            never = reporter.serve(&report) => match never {},
        };
        if ground == Ground::Founding {
            report.stage = Stage::Founding;
            tokio::select! {
                () = founding::wait_until_seen(&self.group, &membership.others) => {}
                never = reporter.serve(&report) => match never {},
            }
        }
        self.disk.unmark_new()?;
        if ground == Ground::Barrier && log_end.is_none() {
            self.disk.begin_joining()?;
            tokio::select! {
                () = membership.rejoin_as_learner() => {}
                never = reporter.serve(&report) => match never {},
            }
        }
        drop(reporter);
        info!(?ground, ?log_end, "starting etcd");
        Daemon::start(self, &membership.me, ground == Ground::Founding)
    }

    async fn wait_for_ground(&self, membership: &Membership, ours: &Report) -> Result<Ground> {
        info!(log_end = ?ours.log_end, "waiting for the other members, or for an operator's word");
        let barrier = async {
            membership.barrier().await;
            Ok(Ground::Barrier)
        };
        let otherwise = async {
            loop {
                let skips_guard = fault::planted("BUG_SKIP_GUARD") && ours.stage == Stage::Unmarked;
                if self.disk.take_vouching(ours.log_end)? || skips_guard {
                    return Ok(Ground::Vouched);
                }
                let reports =
                    membership.others.iter().map(|other| Report::fetch(&self.group, other));
                let reports = future::join_all(reports).await;
                if reports.iter().flatten().any(|theirs| ours.is_ahead_of(theirs)) {
                    return Ok(Ground::Ahead);
                }
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = founding::wait_for_marks(&self.group, &membership.others),
                if ours.stage == Stage::Marked => Ok(Ground::Founding),
            ground = otherwise => ground,
            ground = barrier => ground,
        }
    }

    /// Sees a started member into service. It returns only if the member proves to be damaged.
    async fn attend(&self, membership: &Membership, pid: u32) -> Result<()> {
        if self.disk.is_joining() {
            membership.promote().await;
            self.disk.end_joining()?;
        }
        membership.wait_until_serving().await;
        let compare = async || match fault::planted("BUG_SKIP_COMPARISON") {
            true => Some(false),
            false => membership.is_outvoted().await,
        };
        let mut is_outvoted = compare().await;
        if is_outvoted != Some(true) {
            info!(pid, "the member votes and answers");
            if let Some(file) = &self.pid_file {
                let written = std::fs::write(file, format!("{pid}\n"));
                written.map_err(Error::io("write the pid file"))?;
            }
        }
        loop {
            match is_outvoted {
                Some(true) => return Ok(()),
                Some(false) => future::pending().await,
                None => tokio::time::sleep(COMPARISON_INTERVAL).await,
            }
            is_outvoted = compare().await;
        }
    }
}
