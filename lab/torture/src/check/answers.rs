//! Checks answers that are wrong whatever the order of operations: wrong bytes, leaks, refusals
//! that nothing justifies, and errors while nothing is broken.

use super::{Promise, Repository, UPLOAD_TIMEOUT, Violation, overlaps};
use crate::faults::Kind;
use crate::history::{Answer, Call, Fault, Operation};

/// How far the clock that timed a fault may be from the clock that timed an operation.
const CLOCK_SLACK_US: u64 = 1_000_000;

pub(super) fn check(repository: &Repository<'_>, faults: &[Fault]) -> Vec<Violation> {
    let judge = |&operation| {
        let (promise, summary) = judge(repository, faults, operation)?;
        Some(Violation::new(promise, summary, &[operation]))
    };
    repository.operations.iter().filter_map(judge).collect()
}

fn judge(
    repository: &Repository<'_>,
    faults: &[Fault],
    operation: &Operation,
) -> Option<(Promise, &'static str)> {
    let Operation { call, answer, .. } = operation;
    let span = operation.start_us..operation.end_us;
    let began = |fault: &Fault| fault.start_us <= span.end + CLOCK_SLACK_US;
    // A jump of the clock ends signed URLs, tokens and open uploads early, which is allowed.
    let expired = || {
        let jumps = faults.iter().filter(|fault| fault.kind == Kind::ClockJump.name());
        jumps.into_iter().any(|jump| began(jump) && span.start <= jump.end_us + CLOCK_SLACK_US)
    };
    // A transfer may fail in any way if its file is being deleted under it.
    let deleted = || match call {
        Call::Fetch { content, .. } | Call::Upload { content, .. } => {
            overlaps(&repository.deletions, &span) || overlaps(repository.purges(*content), &span)
        }
        _ => false,
    };
    let missing = matches!(answer, Answer::NoRepository | Answer::NoRevision | Answer::NoEntry);
    let refused = missing || matches!(answer, Answer::Refused { .. });
    let outstayed = span.end - span.start + CLOCK_SLACK_US >= UPLOAD_TIMEOUT.as_micros() as u64;
    let calm = operation.audit || !faults.first().is_some_and(began);

    match (call, answer) {
        (Call::Fetch { range: Some(_), .. }, Answer::WrongBytes(_)) => {
            Some((Promise::Exact, "a range differs from the original"))
        }
        (_, Answer::WrongBytes(_)) => Some((Promise::Saved, "a file differs from the original")),
        (Call::Probe { .. }, Answer::Done) => Some((Promise::Private, "an outsider got through")),
        (Call::Probe { .. }, _) => None,
        (Call::Fetch { .. }, _) if operation.audit && *answer != Answer::Done => {
            Some((Promise::Reachable, "a file cannot be read, although every fault is healed"))
        }
        _ if !operation.audit && deleted() => None,
        (Call::Fetch { .. }, _) if missing || refused && !expired() => {
            Some((Promise::Saved, "a download was refused, although nobody deleted the file"))
        }
        (Call::Upload { .. }, _) if refused && outstayed => None,
        (Call::Upload { .. }, _) if refused && *answer != Answer::NoRepository && !expired() => {
            Some((Promise::Reachable, "an honest upload was refused"))
        }
        (Call::Fetch { .. } | Call::Upload { .. }, _) if refused => None,
        // The registers judge whether these two refusals were due.
        (Call::Commit(commit), Answer::Refused { status: 400, .. })
            if commit.uploaded.is_some() =>
        {
            None
        }
        (Call::Commit(commit), Answer::Refused { status: 412, .. }) if commit.parent.is_some() => {
            None
        }
        (_, Answer::Refused { .. }) if !expired() => {
            Some((Promise::Served, "an honest request was refused in a way that nobody retries"))
        }
        _ if calm && operation.failed() => {
            Some((Promise::Served, "a request failed while nothing was broken"))
        }
        _ => None,
    }
}
