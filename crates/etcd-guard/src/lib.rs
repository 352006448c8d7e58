//! Starts an etcd member without letting a disk that has lost data outvote those that have not.
//!
//! Raft assumes that a member never forgets. One that returns with an old or empty disk votes at
//! once, and together with a member that missed a write it elects a leader without that write.
//! A disk cannot show that it was rolled back, so every start is distrusted.
//!
//! Invariant (saved): while at most one disk in a group of three is bad, any two running members
//! hold every acknowledged write between them. So a member starts only on one of these grounds:
//!
//! 1. **Barrier.** While it was stopped, a write passed through each of the other two. Each then holds
//!    everything, and its own disk no longer matters.
//! 2. **Ahead.** Another member is stopped, and its log ends no later than ours. Whatever we have
//!    forgotten, that member does not have either: only the third does. The member that is
//!    furthest behind never has this ground, so it waits for the barrier, and the other two
//!    cannot be the two that lack a write. This is how a group returns from a loss of power.
//! 3. **Founding.** An operator has marked all three disks as new, and none has run since.
//! 4. **An operator's approval**, given for one start, that this disk is good.
//!
//! The first two hold only for a disk that is this member's, which `origin.rs` sees to.
//! A member that has moved, or whose disk is empty or fails again and again, is replaced after a barrier:
//! it leaves the group and joins as a learner, which has no vote until it has caught up.
//! While a member runs, `monitor.rs` keeps it from passing on damage, and `received_database.rs` from taking any.
//!
//! Invariant (saved): a member's data is set aside only once the other two are
//! shown to be sound, and is deleted only once its successor has the same records as
//! one of them. `models/guard.pml` checks both invariants.

mod addresses;
mod approval;
mod bolt;
mod channel;
mod comparison;
mod crashes;
mod daemon;
mod disk;
mod error;
mod founding;
mod membership;
mod monitor;
mod origin;
mod peer;
mod quota;
mod received_database;
mod rename_filter;
mod report;
mod stop_at_rename;
mod sync_turns;
mod wal;

use std::cell::Cell;
use std::mem;
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use futures::future;
use rustix::process::Pid;
use tessera_runtime::fault;
use tokio::time::sleep;
use tracing::{error, info, warn};

use self::channel::Channel;
use self::comparison::Standing;
use self::crashes::CrashHistory;
use self::daemon::{Cause, Daemon, Ending};
pub use self::disk::Disk;
pub use self::error::Error;
use self::error::Result;
use self::membership::Membership;
use self::origin::{Origin, Verdict};
pub use self::peer::Peer;
use self::peer::Url;
use self::quota::Quota;
use self::received_database::Files;
use self::rename_filter::RenameFilter;
use self::report::{Report, Reporter, Stage};
use self::wal::Log;
use tessera_metadata::EtcdTls;

/// How many starts in a row may fail before the fault is taken to lie elsewhere.
const MAX_FAILED_STARTS: usize = 8;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// How often the guard of a member that is not in service yet looks whether another is waiting for it.
const LOOKOUT_INTERVAL: Duration = Duration::from_secs(1);

const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);

/// A comparison fails by chance when etcd compacts in the middle of it.
const TRIES_TO_COMPARE: usize = 2;

/// After each refusal in a row, a member waits this much longer, since every try is a burden to the others.
const REFUSAL_PAUSE: Duration = Duration::from_secs(5);
const MAX_REFUSAL_PAUSE: Duration = Duration::from_secs(300);

const IF_IT_LASTS: &str =
    "if this lasts while all three guards run, check their flags, and empty the disk that is wrong";

const SEE_THE_RUNBOOK: &str = "see \"Members hold different records\" in the runbooks";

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
    /// Whether it hears and answers other guards without TLS even so, as those of 0.4 need.
    pub allows_plain_text: bool,
    /// A file to hold etcd's process id, from the moment when it votes and answers.
    pub pid_file: Option<PathBuf>,
}

/// Why a member may start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Ground {
    Barrier,
    /// A barrier, after which it starts as a new member with an empty disk.
    Replacement,
    Ahead,
    /// With the sum of the three guards' lots.
    Founding(u64),
    Vouched,
}

/// Why the guard ends a member that is running.
enum Trouble {
    /// Its records differ from the other two's, or it applies no writes.
    Broken,
    /// It is still a learner, and one of the two voters has stopped. That one has no barrier to wait
    /// for, and can start only when it hears that we are stopped too, and have no log.
    InTheWay,
    /// It is not in service yet, and a stopped member's disk conflicts with ours. That one can
    /// learn which is foreign only from our report.
    Disputed,
    /// It and another are damaged, or may be, and the third is falling so far behind that they would
    /// soon send it their database.
    Outrunning,
    /// It is about to take a database that is damaged, or may be.
    SentDamage,
    /// It has moved while the group was down, and the other two can now do without it.
    Moved,
}

impl Guard {
    /// Runs the member until `stop` is ready or etcd ends. Nothing else may ever start it. Call
    /// this on the main thread: etcd dies with the thread that started it.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<()> {
        let (membership, quota) = (Membership::new(self)?, Quota::from_flags(&self.flags)?);
        self.disk.check_writable()?;
        RenameFilter::check_allowed().map_err(|cause| {
            Error::invalid(format!(
                "the kernel refuses the seccomp filter that keeps a damaged database out of etcd \
                 ({cause}); use Linux 5.7 or later, and let the sandbox allow `seccomp`"
            ))
        })?;
        tokio::select! {
            ended = self.keep_running(&membership, quota, stop) => ended,
            never = addresses::keep_updating(self, &membership) => match never {},
        }
    }

    async fn keep_running(
        &self,
        membership: &Membership,
        quota: Quota,
        stop: impl Future<Output = ()>,
    ) -> Result<()> {
        let (mut stop, mut history, mut failed_starts) = (pin!(stop), CrashHistory::default(), 0);
        let mut refusals = 0;
        loop {
            let (mut daemon, ground, origin, known) = tokio::select! {
                started = self.start(membership, &mut history, refusals) => started?,
                () = &mut stop => return Ok(()),
            };
            let (pid, is_sound) = (daemon.pid(), Cell::new(false));
            // An operator who has not been told of the damage has not agreed to it.
            let may_take_damage = ground == Ground::Vouched && refusals > 0;
            let earlier_refusals = mem::take(&mut refusals);
            let Ending { status, cause } = tokio::select! {
                ending = daemon.ending() => ending?,
                trouble = self.supervise(membership, pid, origin, known, &is_sound, may_take_damage) => {
                    match trouble? {
                        Trouble::Broken => {
                            warn!("this member has other records than its group; it is stopped");
                            history = CrashHistory::broken();
                        }
                        Trouble::InTheWay => {
                            warn!("another member has stopped; this one will join again after it");
                        }
                        Trouble::Moved => info!("this member has moved, and will join anew"),
                        Trouble::Disputed => {
                            warn!("another member's disk conflicts with this one's; it starts again");
                            daemon.kill().await?;
                            continue;
                        }
                        Trouble::Outrunning => {
                            error!("what may be the only sound member is behind; this one waits for it");
                        }
                        Trouble::SentDamage => {
                            refusals = if is_sound.get() { 1 } else { earlier_refusals + 1 };
                            warn!(refusals, "this member was sent a database that did not pass; it starts again");
                            daemon.kill().await?;
                            continue;
                        }
                    }
                    daemon.stop().await?;
                    continue;
                }
                never = quota.enforce(&membership.own_client) => match never {},
                never = sync_turns::keep_giving(membership) => match never {},
                () = &mut stop => return daemon.stop().await,
            };
            failed_starts = if is_sound.get() { 0 } else { failed_starts + 1 };
            // A newcomer is turned away by a member that has not yet heard of it.
            let is_turned_away = status.code().is_some() && self.disk.is_joining();
            if failed_starts == MAX_FAILED_STARTS || (cause == Cause::Other && !is_turned_away) {
                return Err(Error::Ended { status });
            }
            warn!(?cause, "etcd has ended, and will be started again");
            history.note(cause, is_sound.get());
        }
    }

    async fn start(
        &self,
        membership: &Membership,
        history: &mut CrashHistory,
        refusals: u32,
    ) -> Result<(Daemon, Ground, Option<Origin>, Files)> {
        // Holding the member's own port also proves that it is stopped.
        let reporter = Reporter::bind(Channel::of(self), &membership.me.peer).await?;
        let is_marked = self.disk.is_marked_new() && !self.disk.holds_a_member();
        let lot = if is_marked { self.disk.lot()? } else { 0 };
        let stage = if is_marked { Stage::Marked(lot) } else { Stage::Unmarked };
        let (ground, mut report) = loop {
            let Log { origin, end } = self.disk.log()?;
            let log_end = end.filter(|_| !history.is_disk_unreadable());
            let is_useless = log_end.is_none() || history.calls_for_replacement();
            let (group, name) = (self.group.clone(), self.name.clone());
            let report = Report { group, name, log_end, origin, stage };
            let ground = tokio::select! {
                ground = self.wait_for_ground(membership, &report, is_useless, refusals) => ground?,
                never = reporter.serve(&report) => match never {},
            };
            if let Some(ground) = ground {
                break (ground, report);
            }
            let folder = self.disk.set_aside_as_foreign()?;
            error!(
                ?folder,
                "the data on this disk is not this member's, and was set aside; delete it unless you need it"
            );
            *history = CrashHistory::default();
        };
        let Report { log_end, origin, .. } = report;
        let lots = if let Ground::Founding(lots) = ground { Some(lots) } else { None };
        if lots.is_some() {
            report.stage = Stage::Founding(lot);
            let (channel, others) = (Channel::of(self), membership.others());
            tokio::select! {
                () = founding::wait_until_seen(&channel, &others) => {}
                never = reporter.serve(&report) => match never {},
            }
        }
        self.disk.unmark_new()?;
        self.disk.end_vouching()?;
        if ground == Ground::Replacement {
            self.disk.begin_joining()?;
            (report.log_end, *history) = (None, CrashHistory::default());
            tokio::select! {
                () = membership.rejoin_as_learner() => {}
                never = reporter.serve(&report) => match never {},
            }
        }
        drop(reporter);
        fault::gate("guard.start").await;
        info!(?ground, ?log_end, "starting etcd");
        let known = received_database::already_there(&self.disk.database_folder());
        Ok((Daemon::start(self, membership, lots).await?, ground, origin, known))
    }

    /// `None` if the disk is foreign.
    async fn wait_for_ground(
        &self,
        membership: &Membership,
        ours: &Report,
        is_useless: bool,
        refusals: u32,
    ) -> Result<Option<Ground>> {
        info!(log_end = ?ours.log_end, "waiting for the other members, or for an operator's approval");
        let has_complained = Cell::new(false);
        let complain = || {
            if !has_complained.replace(true) {
                error!(origin = ?ours.origin, "this member's disk or another's is foreign; {IF_IT_LASTS}");
            }
        };
        let barrier = async {
            if refusals > 1 {
                error!("this member is sent no sound database; {SEE_THE_RUNBOOK}");
                sleep(MAX_REFUSAL_PAUSE.min(REFUSAL_PAUSE * (refusals - 1))).await;
            }
            loop {
                membership.barrier().await;
                match origin::judge_after_barrier(membership, ours).await {
                    Some(Verdict::Foreign) => return Ok(None),
                    Some(Verdict::Disputed) => complain(),
                    Some(Verdict::Unopposed)
                        if !is_useless && !self.has_moved(membership).await =>
                    {
                        Self::prepare_to_catch_up(membership, ours, refusals > 0).await;
                        return Ok(Some(Ground::Barrier));
                    }
                    Some(Verdict::Unopposed) => {
                        if let Some(ground) =
                            self.consider_replacement(membership, refusals > 0).await
                        {
                            return Ok(Some(ground));
                        }
                    }
                    None => {}
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        let otherwise = async {
            loop {
                let skips_guard = fault::planted("BUG_SKIP_GUARD") && ours.stage == Stage::Unmarked;
                if self.disk.take_vouching(ours.log_end)? || skips_guard {
                    return Ok(Some(Ground::Vouched));
                }
                let reports = self.reports(membership).await;
                match origin::judge_by_reports(membership, ours.origin, &reports).await {
                    Verdict::Foreign => return Ok(None),
                    Verdict::Disputed => complain(),
                    Verdict::Unopposed if reports.iter().any(|it| ours.is_ahead_of(it)) => {
                        return Ok(Some(Ground::Ahead));
                    }
                    Verdict::Unopposed => {}
                }
                sleep(RETRY_INTERVAL).await;
            }
        };
        let founding = async {
            let Stage::Marked(lot) = ours.stage else { return future::pending().await };
            lot.wrapping_add(
                founding::wait_for_marks(&Channel::of(self), &membership.others()).await,
            )
        };
        tokio::select! {
            biased;
            lots = founding => Ok(Some(Ground::Founding(lots))),
            ground = otherwise => ground,
            ground = barrier => ground,
        }
    }

    /// Whether the group knows this member by another peer URL, which only joining anew changes.
    async fn has_moved(&self, membership: &Membership) -> bool {
        let is_overridden = self.flags.iter().any(|it| it.contains("initial-advertise-peer-urls"));
        !is_overridden && membership.is_listed_elsewhere().await
    }

    /// Keeps a damaged leader from sending its database over our good one. It does not insist,
    /// because the other two may be unable to answer until this member is back.
    async fn prepare_to_catch_up(membership: &Membership, ours: &Report, just_refused: bool) {
        if fault::planted("BUG_SKIP_COMPARISON") || !membership.is_far_behind(ours.log_end).await {
            return;
        }
        for _ in 0..TRIES_TO_COMPARE {
            if membership.let_the_sounder_lead(just_refused).await.is_some() {
                return;
            }
        }
        warn!("the other two members could not be compared; this one starts all the same");
    }

    /// What the other members that are stopped say of themselves.
    async fn reports(&self, membership: &Membership) -> Vec<Report> {
        let (channel, others) = (Channel::of(self), membership.others());
        let reports = others.iter().map(|other| Report::fetch(&channel, other));
        future::join_all(reports).await.into_iter().flatten().collect()
    }

    /// `None` if the other two could not be compared yet.
    async fn consider_replacement(
        &self,
        membership: &Membership,
        just_refused: bool,
    ) -> Option<Ground> {
        if !self.disk.holds_a_voter() {
            membership.let_the_sounder_lead(just_refused).await?;
        } else if !membership.are_others_sound().await? {
            error!("another member is damaged, so this disk is kept; {SEE_THE_RUNBOOK}");
            return Some(Ground::Barrier);
        }
        Some(Ground::Replacement)
    }

    /// Watches a member from its start. If it `may_take_damage`, it may take one damaged database.
    async fn supervise(
        &self,
        members: &Membership,
        pid: Pid,
        origin: Option<Origin>,
        known: Files,
        is_sound: &Cell<bool>,
        may_take_damage: bool,
    ) -> Result<Trouble> {
        let may_take_damage = may_take_damage || fault::planted("BUG_A_START_IS_UNCHECKED");
        let (folder, allowance) = (self.disk.database_folder(), Cell::new(may_take_damage));
        let may_take = async || {
            // A learner has nothing to lose, and takes the best that there is.
            (allowance.take() && !is_sound.get())
                || (self.disk.is_joining() && members.are_both_others_damaged().await)
        };
        let is_checked = !fault::planted("BUG_SKIP_COMPARISON");
        tokio::select! {
            biased;
            () = received_database::until_unsound(&folder, known, pid, may_take), if is_checked => Ok(Trouble::SentDamage),
            trouble = self.see_into_service(members, pid, origin, is_sound) => trouble,
        }
    }

    /// Sees a started member into service, and says when it has been found sound.
    async fn see_into_service(
        &self,
        members: &Membership,
        pid: Pid,
        origin: Option<Origin>,
        is_sound: &Cell<bool>,
    ) -> Result<Trouble> {
        let is_new = self.disk.is_joining();
        if is_new {
            let another_stops = async {
                while self.reports(members).await.is_empty() {
                    sleep(LOOKOUT_INTERVAL).await;
                }
            };
            tokio::select! {
                () = members.promote() => self.disk.end_joining()?,
                () = another_stops => return Ok(Trouble::InTheWay),
            }
        }
        let is_disputed = async {
            let judge = async || {
                origin::judge_by_reports(members, origin, &self.reports(members).await).await
            };
            while judge().await == Verdict::Unopposed {
                sleep(LOOKOUT_INTERVAL).await;
            }
        };
        tokio::select! {
            () = members.wait_until_serving() => {}
            () = is_disputed => return Ok(Trouble::Disputed),
            () = members.wait_until_long_caught_up() => return Ok(Trouble::Broken),
        }
        if is_new {
            members.join_roster().await;
        }
        self.disk.keep_database()?;
        self.compare_and_watch(members, pid, is_sound).await
    }

    async fn compare_and_watch(
        &self,
        members: &Membership,
        pid: Pid,
        is_sound: &Cell<bool>,
    ) -> Result<Trouble> {
        let compare = async || match fault::planted("BUG_SKIP_COMPARISON") {
            true => Some(Standing::Seconded),
            false => members.standing().await,
        };
        let mut standing = compare().await;
        if standing != Some(Standing::Outvoted) {
            let pid = pid.as_raw_pid();
            info!(pid, "the member votes and answers");
            if let Some(file) = &self.pid_file {
                let written = std::fs::write(file, format!("{pid}\n"));
                written.map_err(Error::io("write the pid file"))?;
            }
        }
        while standing.is_none() {
            sleep(COMPARISON_INTERVAL).await;
            standing = compare().await;
        }
        match standing {
            Some(Standing::Outvoted) => return Ok(Trouble::Broken),
            Some(Standing::Seconded) => self.disk.discard_replaced()?,
            _ => error!("the other two members have the same damage; {SEE_THE_RUNBOOK}"),
        }
        is_sound.set(true);
        if fault::planted("BUG_SKIP_COMPARISON") {
            return future::pending().await;
        }
        tokio::select! {
            trouble = monitor::watch(members, &self.disk) => trouble,
            () = self.until_free_to_join_anew(members) => Ok(Trouble::Moved),
        }
    }

    /// It never returns unless the member has moved.
    async fn until_free_to_join_anew(&self, members: &Membership) {
        if !self.has_moved(members).await {
            return future::pending().await;
        }
        while members.are_others_sound().await != Some(true) {
            sleep(COMPARISON_INTERVAL).await;
        }
    }
}
