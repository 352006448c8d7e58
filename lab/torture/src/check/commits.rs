//! Checks the log of `main` against the commits that were sent, and every tree against the log.
//!
//! Registers cannot see a commit that was lost and then overwritten, or half applied. The log can:
//! replaying it gives what each commit id must hold.

use std::collections::{BTreeMap, HashMap};

use super::{Promise, Repository, Violation, overlaps};
use crate::history::{Answer, Call, Commit, Id, MAIN, Operation, Revision};

/// The commits sent to `main`, by title.
type Sent<'a> = BTreeMap<Id, (&'a Operation, &'a Commit)>;

pub(super) fn check(repository: &Repository<'_>) -> Vec<Violation> {
    let commits = repository.operations.iter().filter_map(|&operation| match &operation.call {
        Call::Commit(commit) if commit.branch == MAIN => Some((commit.title, (operation, commit))),
        _ => None,
    });
    let sent: Sent<'_> = commits.collect();
    let mut violations = Vec::from_iter(shared_parent(repository, &sent));
    let mut last = None;
    for &operation in &repository.operations {
        if let Answer::Log(log) = &operation.answer {
            violations.extend(check_log(repository, &sent, operation, log).err());
            last = Some(log);
        }
    }
    violations.extend(last.and_then(|log| check_trees(repository, &sent, log).err()));
    violations
}

/// Finds two acknowledged commits that were both conditional on one parent.
fn shared_parent(repository: &Repository<'_>, sent: &Sent<'_>) -> Option<Violation> {
    let mut children = HashMap::new();
    sent.values().filter(|(operation, _)| operation.acknowledged()).find_map(|&(second, commit)| {
        let first: &Operation = children.insert(commit.parent?, second)?;
        // Two incarnations of a repository may begin with the same commit.
        let span = first.start_us.min(second.start_us)..first.end_us.max(second.end_us);
        let summary = "two commits were accepted on the same parentCommit";
        (!overlaps(&repository.deletions, &span))
            .then(|| Violation::new(Promise::Atomic, summary, &[first, second]))
    })
}

fn check_log(
    repository: &Repository<'_>,
    sent: &Sent<'_>,
    listing: &Operation,
    log: &[(Id, Option<Id>)],
) -> Result<(), Violation> {
    let mut logged = HashMap::new();
    let mut started_last: Option<&Operation> = None;
    for (position, &(id, title)) in log.iter().enumerate() {
        let Some(title) = title else { continue };
        let Some(&(operation, commit)) = sent.get(&title) else {
            let summary = format!("commit {id:?} is on main, where nobody sent it");
            return Err(Violation::new(Promise::Atomic, summary, &[listing]));
        };
        let broken =
            |promise, summary: &str| Err(Violation::new(promise, summary, &[operation, listing]));
        let parent = position.checked_sub(1).map(|position| log[position].0);
        let Some(effect_us) = operation.effect_us() else {
            return broken(Promise::Atomic, "a refused commit is in the log");
        };
        if logged.insert(title, id).is_some() {
            return broken(Promise::Atomic, "a commit is in the log twice");
        } else if commit.parent.is_some() && commit.parent != parent {
            return broken(Promise::Atomic, "a commit does not follow its parentCommit");
        } else if operation.acknowledged() && operation.answer != Answer::Committed(id) {
            return broken(Promise::Kept, "a commit's id has changed");
        }
        match started_last {
            Some(parent) if parent.start_us > effect_us.end => {
                let summary = "a commit follows one that was sent after its acknowledgement";
                return Err(Violation::new(Promise::Fresh, summary, &[operation, parent]));
            }
            Some(parent) if parent.start_us > operation.start_us => {}
            _ => started_last = Some(operation),
        }
    }
    // No deletion came between a commit that the log shows and the log.
    let shown = logged.keys().map(|title| sent[title].0).filter(|it| it.acknowledged());
    let stood_since_us = shown.map(|operation| operation.end_us).min().unwrap_or(u64::MAX);
    let owed = |operation: &Operation| {
        operation.acknowledged()
            && operation.end_us < listing.start_us
            && (stood_since_us < operation.start_us
                || !overlaps(&repository.deletions, &(operation.start_us..listing.end_us)))
    };
    match sent.iter().find(|(title, (sent, _))| owed(sent) && !logged.contains_key(title)) {
        Some((_, (lost, _))) => {
            let summary = "an acknowledged commit is missing from the log";
            Err(Violation::new(Promise::Kept, summary, &[lost, listing]))
        }
        None => Ok(()),
    }
}

/// Compares each answer that names a commit of the log with what that commit must hold.
fn check_trees(
    repository: &Repository<'_>,
    sent: &Sent<'_>,
    log: &[(Id, Option<Id>)],
) -> Result<(), Violation> {
    let mut positions = HashMap::new();
    let mut versions: BTreeMap<&str, Vec<(usize, Option<Id>)>> = BTreeMap::new();
    for (position, &(id, title)) in log.iter().enumerate() {
        positions.insert(id, position);
        let Some((_, commit)) = title.and_then(|title| sent.get(&title)) else { continue };
        for (path, content) in &commit.changes {
            versions.entry(path).or_default().push((position, *content));
        }
    }
    let compare = |operation: &Operation, commit: Id, path: &str, seen: Option<Id>| {
        let Some(&position) = positions.get(&commit) else { return Ok(()) };
        let versions = versions.get(path).map_or(&[][..], Vec::as_slice);
        let earlier = &versions[..versions.partition_point(|&(made, _)| made <= position)];
        let owed = earlier.last().and_then(|&(_, content)| content);
        let purged = |content| overlaps(repository.purges(content), &(0..operation.end_us));
        if seen == owed || seen.is_none() && owed.is_some_and(purged) {
            return Ok(());
        }
        let summary = format!("{path} at commit {commit:?} is {owed:?}, but was read as {seen:?}");
        Err(Violation::new(Promise::Atomic, summary, &[operation]))
    };
    for operation in &repository.operations {
        match (&operation.call, &operation.answer) {
            (Call::Resolve { revision, path }, &Answer::File { commit, content }) => {
                let pinned = if let Revision::Pinned(id) = *revision { Some(id) } else { None };
                for commit in commit.into_iter().chain(pinned) {
                    compare(operation, commit, path, Some(content))?;
                }
            }
            (Call::Resolve { revision: Revision::Pinned(commit), path }, Answer::NoEntry) => {
                compare(operation, *commit, path, None)?;
            }
            (_, Answer::Tree { commit, files }) => {
                for &path in versions.keys() {
                    let seen = files.iter().find(|(other, _)| other == path);
                    compare(operation, *commit, path, seen.map(|&(_, content)| content))?;
                }
            }
            _ => {}
        }
    }
    Ok(())
}
