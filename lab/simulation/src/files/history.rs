//! All that clients have sent and been told about each file of each repository.

use std::collections::BTreeMap;
use std::fmt;

use parking_lot::Mutex;
use tessera_catalog::{CommitId, RepositoryName};
use tessera_hub::Error;
use tessera_runtime::ErrorKind;

use crate::Promise;
use crate::content::Content;
use crate::dice::{below, one_of};
use crate::promises::register::{Ending, Register, Sent, Step};
use crate::world::World;

/// A content, and the one path at which it is ever committed.
#[derive(Clone)]
pub(super) struct File {
    pub(super) path: String,
    pub(super) content: Content,
    /// Whether it travels inside its commit, and so is never uploaded or asked for by hash.
    pub(super) is_inline: bool,
}

/// One file in one repository.
#[derive(Clone, Copy)]
pub(super) struct Place<'a> {
    pub(super) name: &'a RepositoryName,
    pub(super) file: &'a File,
}

pub(super) struct History {
    pub(super) files: Vec<File>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Counts the beginnings and ends of operations, since many share an instant of virtual time.
    clock: u64,
    repositories: Vec<RepositoryName>,
    /// Each duplicate that was acknowledged, after its source.
    duplicates: Vec<(RepositoryName, RepositoryName)>,
    places: BTreeMap<(RepositoryName, String), Past>,
}

/// The past of one [`Place`].
#[derive(Default)]
pub(super) struct Past {
    pub(super) register: Register,
    /// The acknowledged commits of its path. No path is ever deleted.
    pub(super) commits: Vec<CommitId>,
    /// Whether a restore may have brought it back without its bytes, and nobody has uploaded it since.
    pub(super) is_in_doubt: bool,
}

impl History {
    pub(super) fn draw() -> Self {
        Self { files: super::draw_files(), state: Mutex::default() }
    }

    /// What is owed by a store that has just been restored from a backup that began at `backed_up_at`.
    pub(super) fn after_a_restore(&self, world: &World, backed_up_at: u64) -> Self {
        let state = State { repositories: self.repositories(), ..State::default() };
        let restored = Self { files: self.files.clone(), state: state.into() };
        for name in &self.repositories() {
            for place in self.files.iter().map(|file| Place { name, file }) {
                let is_owed = self.past(place, |Past { register, .. }| {
                    register.was_set_before(backed_up_at) && !register.was_ever_cleared()
                });
                let sent = restored.send(place, Step::Set);
                let ending = if is_owed { Ending::Applied } else { Ending::Unknown };
                restored.end(world, place, sent, ending);
                restored.past(place, |past| past.is_in_doubt = !is_owed);
            }
        }
        restored
    }

    pub(super) fn any_file(&self) -> &File {
        &self.files[below(self.files.len())]
    }

    pub(super) fn add_repository(&self, name: &RepositoryName) {
        self.state.lock().repositories.push(name.clone());
    }

    pub(super) fn repositories(&self) -> Vec<RepositoryName> {
        self.state.lock().repositories.clone()
    }

    pub(super) fn any_repository(&self) -> RepositoryName {
        one_of(&self.state.lock().repositories)
    }

    pub(super) fn add_duplicate(&self, from: &RepositoryName, to: &RepositoryName) {
        self.state.lock().duplicates.push((from.clone(), to.clone()));
    }

    pub(super) fn duplicates(&self) -> Vec<(RepositoryName, RepositoryName)> {
        self.state.lock().duplicates.clone()
    }

    /// A time later than any that was given out before.
    pub(super) fn now(&self) -> u64 {
        let mut state = self.state.lock();
        state.clock += 1;
        state.clock
    }

    pub(super) fn past<T>(&self, place: Place<'_>, visit: impl FnOnce(&mut Past) -> T) -> T {
        let key = (place.name.clone(), place.file.path.clone());
        visit(self.state.lock().places.entry(key).or_default())
    }

    pub(super) fn committed(&self, place: Place<'_>, commit: CommitId) {
        self.past(place, |past| past.commits.push(commit));
    }

    pub(super) fn send(&self, place: Place<'_>, step: Step) -> Sent {
        let now = self.now();
        self.past(place, |past| past.register.send(step, now))
    }

    /// Records the end of an operation, and checks that the history still makes sense.
    pub(super) fn end(&self, world: &World, place: Place<'_>, sent: Sent, ending: Ending) {
        let now = self.now();
        self.past(place, |Past { register, .. }| {
            register.end(sent, ending, now);
            if !register.is_linearizable() {
                let what = format!("no order explains the answers about {place}:{register}");
                world.violate(Promise::Saved, what);
            }
        });
    }

    /// Records that a request which began at `start` has just found the file there, or absent.
    pub(super) fn saw(&self, world: &World, place: Place<'_>, start: u64, is_there: bool) {
        let sent = self.past(place, |past| past.register.send(Step::Saw { is_there }, start));
        self.end(world, place, sent, Ending::Applied);
    }
}

/// Whether a client is left not knowing the outcome, as it is by a 5xx.
pub(super) fn is_failure(error: &Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::Retry | ErrorKind::OutcomeUnknown | ErrorKind::Corrupt | ErrorKind::Internal
    )
}

impl fmt::Display for Place<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} = {} in {}", self.file.path, self.file.content, self.name)
    }
}
