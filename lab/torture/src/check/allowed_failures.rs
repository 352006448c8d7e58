//! Which fault excuses which failure.
//!
//! A fault excuses nothing before it struck or after its repair. A struck node excuses only the
//! requests that were sent or steered to it. A struck member of an engine excuses only those that need that
//! engine in a way that cannot be waited out. No fault excuses wrong bytes or a lost write.

use clap::ValueEnum;

use crate::faults::Kind;
use crate::history::{Answer, Call, Fault, Operation};
use crate::wire::PATIENCE;

/// How far the clock that timed a fault may be from the clock that timed an operation.
pub(super) const CLOCK_SLACK_US: u64 = 1_000_000;

/// The faults that were in progress at some time during one operation.
pub(super) struct Circumstances<'a> {
    operation: &'a Operation,
    faults: Vec<&'a Fault>,
    /// Whether the repository was seen to be switched before the operation began.
    was_switched: bool,
}

impl<'a> Circumstances<'a> {
    pub(super) fn of(operation: &'a Operation, faults: &'a [Fault], was_switched: bool) -> Self {
        let overlaps = |fault: &&Fault| {
            fault.start_us <= operation.end_us + CLOCK_SLACK_US
                && operation.start_us <= fault.end_us + CLOCK_SLACK_US
        };
        // The audit comes after every repair, however soon.
        let faults = faults.iter().filter(|_| !operation.audit).filter(overlaps).collect();
        Self { operation, faults, was_switched }
    }

    /// Whether the operation may have been left without an answer.
    pub(super) fn allow_a_failure(&self) -> bool {
        let Operation { call, start_us, end_us, .. } = self.operation;
        let ran_out_of_patience = end_us - start_us >= PATIENCE.as_micros() as u64;
        self.faults.iter().any(|fault| match &*fault.role {
            "all" => true,
            "node" => self.depended_on_the_victim_of(fault) || self.may_have_been_ended_by(fault),
            "legacy-hub" => self.may_need_the_legacy_hub() || self.lacked_a_fresh_yes(),
            // A write may lose its reply with the member. A read must be asked of another.
            "etcd" => is_write(call) || ran_out_of_patience,
            // Every volume has another holder, and a write can go to another volume.
            "disk" => false,
            "two-disks" => is_write(call),
            role => role.starts_with("ceph") && needs_objects(call),
        })
    }

    /// Whether the answer may be a lie of the legacy hub that a gateway has passed on, as it must
    /// while that hub has authority. Any later answer must be right again.
    pub(super) fn allow_a_relayed_error(&self) -> bool {
        let Operation { call, answer, .. } = self.operation;
        let is_denial = matches!(
            answer,
            Answer::NoRepository | Answer::Refused { status: 401 | 403 | 404, .. }
        );
        let could_be_told = |fault: &&Fault| match Kind::from_str(&fault.kind, false) {
            Ok(Kind::FalseDenial | Kind::EmptyHub | Kind::LostRole) => is_denial,
            Ok(Kind::StaleRefs | Kind::EmptyRefs) => *call == Call::Refs,
            Ok(Kind::ShortTrees | Kind::ShiftedTrees | Kind::StaleTrees) => {
                matches!(answer, Answer::Tree { .. })
            }
            _ => false,
        };
        self.may_need_the_legacy_hub() && self.faults.iter().any(could_be_told)
    }

    /// Whether a wrong clock may have ended a signed URL, a token or an open upload early.
    pub(super) fn allow_an_expiry(&self) -> bool {
        self.faults.iter().filter(|fault| is_clock_jump(fault)).any(|fault| match &*fault.role {
            // One node signs a URL, and the node that it steers to reads it.
            "node" => {
                self.was_sent_to_the_victim_of(fault)
                    || self.was_steered_to_the_victim_of(fault)
                    || self.may_have_been_ended_by(fault)
            }
            "legacy-hub" => self.may_need_the_legacy_hub(),
            role => role == "all",
        })
    }

    /// Whether the gateway may have been unable to send anything. Partitions spare the clients.
    pub(super) fn allow_no_answer(&self) -> bool {
        self.faults.iter().any(|fault| {
            (fault.role == "all" || self.was_sent_to_the_victim_of(fault))
                && !fault.kind.ends_with("partition")
        })
    }

    /// Once a download has been steered, it depends on the node that it was steered to, and no
    /// longer on the gateway. But nothing may be steered to a node that is already dead or frozen.
    fn depended_on_the_victim_of(&self, fault: &Fault) -> bool {
        if self.operation.steered_to.is_none() {
            return self.was_sent_to_the_victim_of(fault);
        }
        let is_silenced = [Kind::Kill, Kind::Pause].iter().any(|kind| fault.kind == kind.name());
        let was_silent_before =
            is_silenced && fault.start_us + CLOCK_SLACK_US < self.operation.start_us;
        self.was_steered_to_the_victim_of(fault) && !was_silent_before
    }

    fn was_steered_to_the_victim_of(&self, fault: &Fault) -> bool {
        self.operation.steered_to.as_ref().is_some_and(|node| fault.servers.contains(node))
    }

    fn was_sent_to_the_victim_of(&self, fault: &Fault) -> bool {
        let Operation { server, second_server, .. } = self.operation;
        fault
            .servers
            .iter()
            .any(|struck| struck == server || Some(struck) == second_server.as_ref())
    }

    /// A collector whose clock has jumped ends the open uploads of every node.
    fn may_have_been_ended_by(&self, fault: &Fault) -> bool {
        is_clock_jump(fault)
            && matches!(self.operation.call, Call::Upload { .. } | Call::Copy { .. })
    }

    /// Whether a deletion or a purge got the one 503 which says that the legacy hub has not confirmed
    /// its token. That is needed after the switch too.
    fn lacked_a_fresh_yes(&self) -> bool {
        let Operation { call, answer, .. } = self.operation;
        let says_so =
            |it: &str| it.starts_with("503") && it.contains("must first confirm the token");
        matches!(call, Call::DeleteRepository | Call::Purge { .. })
            && matches!(answer, Answer::Lost(message) if says_so(message))
    }

    /// A copy also needs its source, which is another repository.
    fn may_need_the_legacy_hub(&self) -> bool {
        !self.was_switched || matches!(self.operation.call, Call::Copy { .. })
    }
}

fn is_clock_jump(fault: &Fault) -> bool {
    fault.kind == Kind::ClockJump.name()
}

fn is_write(call: &Call) -> bool {
    matches!(
        call,
        Call::CreateRepository
            | Call::DeleteRepository
            | Call::CreateRef { .. }
            | Call::DeleteRef { .. }
            | Call::Upload { .. }
            | Call::Copy { .. }
            | Call::Purge { .. }
            | Call::Commit(_)
    )
}

/// A commit may carry files of its own, and a copy reads its file's manifest.
fn needs_objects(call: &Call) -> bool {
    matches!(
        call,
        Call::Upload { .. }
            | Call::Copy { .. }
            | Call::Commit(_)
            | Call::Fetch { .. }
            | Call::Stall { .. }
            | Call::Revisit { .. }
    )
}
