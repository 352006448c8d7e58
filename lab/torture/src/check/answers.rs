//! Checks answers that are wrong whatever the order of operations: wrong bytes, leaks, refusals
//! that nothing justifies, and errors that no fault excuses.

use std::collections::BTreeSet;

use super::allowed_failures::{CLOCK_SLACK_US, Circumstances};
use super::{Promise, Repository, UPLOAD_TIMEOUT, Violation, overlaps};
use crate::history::{Answer, Call, Fault, Id, Operation, Protocol};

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
    let was_switched = repository.was_switched_for(operation);
    let circumstances = Circumstances::of(operation, faults, was_switched);
    let expired = || circumstances.allow_an_expiry();
    // A transfer may be refused, and a download cut short, if its file is being deleted under it.
    let deleted = || match call {
        Call::Fetch { content, .. }
        | Call::Upload { content, .. }
        | Call::Revisit { content }
        | Call::Stall { content } => {
            overlaps(&repository.deletions, &span) || overlaps(repository.purges(*content), &span)
        }
        _ => false,
    };
    let missing = matches!(answer, Answer::NoRepository | Answer::NoRevision | Answer::NoEntry);
    let refused = missing || matches!(answer, Answer::Refused { .. });
    let outstayed = span.end - span.start + CLOCK_SLACK_US >= UPLOAD_TIMEOUT.as_micros() as u64;
    let failed_unexcused = operation.failed() && !circumstances.allow_a_failure();

    match (call, answer) {
        (Call::Fetch { range: Some(_), .. }, Answer::WrongBytes(_)) => {
            Some((Promise::Exact, "a range differs from the original"))
        }
        (_, Answer::WrongBytes(_)) => Some((Promise::Saved, "a file differs from the original")),
        (_, &Answer::FellBack { silence }) if !silence || !circumstances.allow_no_answer() => {
            Some((Promise::Fresh, "a gateway that ran left huggingface_hub to its older file"))
        }
        (Call::Probe { .. }, Answer::Done) => Some((Promise::Private, "an outsider got through")),
        (Call::Probe { .. }, _) => None,
        (Call::Revisit { .. }, _) if refused => None,
        (&Call::Revisit { content }, Answer::Done) => {
            outlived_a_purge(repository, operation, content)
                .then_some((Promise::Deleted, "a download URL still serves a purged file"))
        }
        (Call::Fetch { .. }, _) if operation.audit && *answer != Answer::Done => {
            Some((Promise::Reachable, "a file cannot be read, although every fault is healed"))
        }
        (Call::Upload { .. }, _) if failed_unexcused => {
            Some((Promise::Served, "an upload failed, and no fault excuses it"))
        }
        _ if !operation.audit && deleted() => None,
        (Call::Fetch { .. } | Call::Stall { .. }, _) if missing || refused && !expired() => {
            Some((Promise::Saved, "a download was refused, although nobody deleted the file"))
        }
        (Call::Upload { .. }, _) if refused && outstayed => None,
        (Call::Upload { .. }, Answer::Refused { status: 400, .. })
            if met_damage(faults, operation) =>
        {
            repeats_a_refusal(repository, operation).then_some((
                Promise::Served,
                "an upload was run again, and refused for the same reason",
            ))
        }
        (Call::Upload { .. }, _) if refused && *answer != Answer::NoRepository && !expired() => {
            Some((Promise::Reachable, "an honest upload was refused"))
        }
        (Call::Fetch { .. } | Call::Stall { .. } | Call::Upload { .. }, _) if refused => None,
        // The registers judge whether these two refusals were due.
        (Call::Commit(commit), Answer::Refused { status: 400, .. })
            if commit.uploaded.is_some() =>
        {
            None
        }
        (Call::Commit(commit), Answer::Refused { status: 412, .. }) if commit.parent.is_some() => {
            None
        }
        // The registers then owe the file as if nobody had asked.
        (Call::Purge { content }, Answer::Refused { status: 409, message })
            if !was_switched && message.contains("has been migrated")
                || names_a_twin(repository, operation, *content, message) =>
        {
            None
        }
        (_, Answer::Refused { .. }) if !expired() => {
            Some((Promise::Served, "an honest request was refused in a way that nobody retries"))
        }
        _ if failed_unexcused => {
            Some((Promise::Served, "a request failed, and no fault excuses it"))
        }
        _ => None,
    }
}

/// Whether a purge's refusal names a path to which its file had been committed, as one of several.
fn names_a_twin(
    repository: &Repository<'_>,
    purge: &Operation,
    content: Id,
    message: &str,
) -> bool {
    let mut paths = BTreeSet::new();
    for operation in &repository.operations {
        if let Call::Commit(commit) = &operation.call
            && operation.effect_us().is_some_and(|span| span.start <= purge.end_us)
        {
            let puts = commit.changes.iter().filter(|(_, put)| *put == Some(content));
            paths.extend(puts.map(|(path, _)| path));
        }
    }
    let names = |path: &&String| message.contains(&format!("deleted, because {path:?} on "));
    paths.len() > 1 && paths.iter().any(names)
}

/// Whether an upload may have named chunks whose only copy was damaged, and which it had not sent
/// since. No server could accept that.
fn met_damage(faults: &[Fault], upload: &Operation) -> bool {
    let Call::Upload { protocol: Protocol::Chunks, offered, .. } = upload.call else {
        return false;
    };
    faults.iter().any(|fault| {
        let until_us =
            fault.damaged_us.map(|damaged_us| if offered { fault.end_us } else { damaged_us });
        until_us
            .is_some_and(|until_us| upload.start_us <= until_us && fault.start_us <= upload.end_us)
    })
}

/// A refusal names the pack that is to blame, so an equal one means that it was offered again.
fn repeats_a_refusal(repository: &Repository<'_>, upload: &Operation) -> bool {
    let mut earlier = repository.operations.iter().filter(|other| other.end_us < upload.start_us);
    earlier.any(|other| other.answer == upload.answer && other.call == upload.call)
}

/// Whether the node that served an old URL had to know that its file was purged.
fn outlived_a_purge(repository: &Repository<'_>, revisit: &Operation, content: Id) -> bool {
    let writes = repository.operations.iter().filter_map(|write| match write.call {
        Call::Upload { content: other, .. } | Call::Copy { content: other } if other == content => {
            write.effect_us()
        }
        _ => None,
    });
    let writes: Vec<_> = writes.collect();
    let binds = |purge: &&Operation| {
        purge.call == Call::Purge { content }
            && purge.acknowledged()
            && purge.end_us <= revisit.start_us
            && !overlaps(&writes, &(purge.start_us..revisit.end_us))
    };
    repository.operations.iter().any(binds)
}
