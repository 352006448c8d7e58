//! The untrue answers of the legacy hub. Each is the true answer of a hub that holds less.

use tessera_legacy::Result;

use super::{Estate, PAGE_ITEMS};
use crate::dice::{below, one_of};
use crate::link::Kind;
use crate::wrong_answers::Falsehood;

/// The lies that a call of this kind can be told.
pub(super) fn possible_for(kind: Kind<'_>) -> &'static [Falsehood] {
    use Falsehood::{
        Denial, EmptyHub, EmptyRefs, LostRole, ShiftedPage, ShiftedTree, ShortTree, StaleRefs,
        StaleTree,
    };
    match kind {
        Kind::Read("repositories", _) => &[ShiftedPage, EmptyHub, LostRole],
        Kind::Read("refs", _) => &[Denial, StaleRefs, EmptyRefs, EmptyHub, LostRole],
        Kind::Read("tree", _) => &[Denial, EmptyHub, LostRole, ShortTree, StaleTree, ShiftedTree],
        _ => &[Denial, EmptyHub, LostRole],
    }
}

/// Answers a question, with a lie if there is one. A write that the lie does not make the hub refuse
/// goes to what the hub really holds, so the hub itself never loses what it has acknowledged.
pub(super) fn answer<T>(
    estate: &mut Estate,
    lie: Option<Falsehood>,
    is_write: bool,
    question: impl FnOnce(&mut Estate) -> Result<T> + Clone,
) -> Result<T> {
    let Some(lie) = lie else { return question(estate) };
    let answer = question.clone()(&mut as_told(estate.clone(), lie))?;
    if is_write { question(estate) } else { Ok(answer) }
}

fn as_told(mut estate: Estate, lie: Falsehood) -> Estate {
    let repositories = &mut estate.repositories;
    match lie {
        Falsehood::Denial | Falsehood::EmptyHub => repositories.clear(),
        Falsehood::LostRole => repositories.retain(|_, repository| !repository.private),
        Falsehood::ShiftedPage => {
            let skipped = repositories.keys().nth(below(repositories.len().max(1))).cloned();
            repositories.retain(|name, _| Some(name) != skipped.as_ref());
        }
        Falsehood::EmptyRefs => repositories.values_mut().for_each(|it| it.refs.clear()),
        Falsehood::StaleRefs => {
            for repository in repositories.values_mut().filter(|it| !it.earlier_refs.is_empty()) {
                repository.refs = one_of(&repository.earlier_refs);
            }
        }
        Falsehood::ShortTree | Falsehood::StaleTree | Falsehood::ShiftedTree => {
            for repository in repositories.values_mut() {
                let truth = repository.versions.clone();
                for version in repository.versions.values_mut() {
                    let files = std::mem::take(&mut version.files).into_iter();
                    version.files = match lie {
                        Falsehood::ShortTree => files.rev().skip(1).collect(),
                        Falsehood::StaleTree => {
                            version.parent.map(|it| truth[&it].files.clone()).unwrap_or_default()
                        }
                        _ => (files.enumerate())
                            .filter_map(|(at, file)| (at % (PAGE_ITEMS + 1) != 0).then_some(file))
                            .collect(),
                    };
                }
            }
        }
        other => unreachable!("{other:?} is not the legacy hub's"),
    }
    estate
}
