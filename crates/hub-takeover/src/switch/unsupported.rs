//! What a legacy repository may hold that Tessera cannot represent.
//!
//! Invariant (kept): a repository that holds any of it neither switches nor passes `verify`, unless
//! the operator has waived that reason.

use tessera_catalog::{CommitId, RefName, RepositoryName};
use tessera_legacy::{self as legacy, OtherRefs};

use crate::{Obstacle, Reason};

/// How many refs one obstacle names.
const REFS_NAMED: usize = 5;
const NAME_CHARACTERS_SHOWN: usize = 100;

/// All that would be lost, or exposed, if this repository switched as it is.
pub(crate) fn unsupported(
    theirs: &legacy::Repository,
    refs: &[(RefName, CommitId)],
    other_refs: &OtherRefs,
) -> Vec<Obstacle> {
    let unservable = refs.iter().map(|(name, _)| name).filter(|name| !name.is_servable());
    let unservable = unservable_refs(&Vec::from_iter(unservable.cloned()));
    let gate = theirs.gated.then(|| {
        Obstacle::new(Reason::Gated, "only approved users may read it, and Tessera has no gates")
    });
    let of_refs = [
        (Reason::PullRequests, "nobody could discuss, change or merge", &other_refs.pull_requests),
        (Reason::ConvertRefs, "nothing would refresh", &other_refs.converts),
    ];
    let of_refs = (of_refs.into_iter().filter(|(.., names)| !names.is_empty()))
        .map(|(reason, words, names)| Obstacle::new(reason, format!("{words} {}", some_of(names))));
    gate.into_iter().chain(of_refs).chain(unservable).collect()
}

/// Why Tessera cannot hold a repository that a listing has given only by its name.
pub(crate) fn unservable(name: &str) -> Obstacle {
    match name.starts_with("spaces/") {
        true => Obstacle::new(Reason::Space, "Tessera holds only models and datasets"),
        false if name.parse::<RepositoryName>().is_ok() => Obstacle::new(
            Reason::Sha256Format,
            "Tessera cannot hold git's SHA-256 format: copy its files to another repository, and then waive this",
        ),
        false => Obstacle::new(
            Reason::RepositoryName,
            "Tessera cannot serve this name: copy it to another, and then waive this",
        ),
    }
}

/// What stands in the way of a repository that has these refs, whose names mean nothing here.
pub(crate) fn unservable_refs(refs: &[RefName]) -> Vec<Obstacle> {
    naming(Reason::RefName, "Tessera cannot serve the name", refs)
}

/// What stands in the way of a repository that has these refs, for which the hub shows no commit.
pub(crate) fn broken_refs(refs: &[RefName]) -> Vec<Obstacle> {
    naming(Reason::BrokenRef, "the legacy hub shows no commit for", refs)
}

/// What stands in the way of a repository that has these refs, behind which git does not let us look.
pub(crate) fn replacing_refs(refs: &[RefName]) -> Vec<Obstacle> {
    naming(Reason::ReplacedCommit, "git does not say which commits are hidden by", refs)
}

fn naming(reason: Reason, words: &str, refs: &[RefName]) -> Vec<Obstacle> {
    let names: Vec<_> = refs.iter().map(ToString::to_string).collect();
    let detail = format!("{words} {}", some_of(&names));
    Vec::from_iter((!names.is_empty()).then(|| Obstacle::new(reason, detail)))
}

fn some_of(names: &[String]) -> String {
    let shown = names.iter().take(REFS_NAMED).map(|name| format!("{name:.NAME_CHARACTERS_SHOWN$}"));
    let shown = Vec::from_iter(shown).join(", ");
    match names.len().saturating_sub(REFS_NAMED) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}
