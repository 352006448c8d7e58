//! Sees a repository as many registers, and checks that each is linearizable.
//!
//! There is one for each path of each branch, each uploaded file, each ref, each commit of `main`,
//! and the repository itself. An operation reads or writes several of them; deleting a branch or
//! the repository empties all that lie within it.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use super::register::{Access, Action, Value, first_impossible};
use super::{Promise, Repository, Violation};
use crate::history::{Answer, Call, Commit, Id, MAIN, Operation, Revision, Survivals};

/// The value of a register that only says whether something exists.
const PRESENT: Value = Some(Id(1));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Key<'a> {
    /// Whether a ref exists. For `main`, that is whether the repository does.
    Exists(&'a str),
    /// The commit that a ref names.
    Head(&'a str),
    /// The file at a branch's path. Side branches use paths that `main` never has, so they start
    /// empty wherever they start.
    Path(&'a str, &'a str),
    /// Whether the repository has a file.
    File(Id),
    /// Whether the repository has a commit.
    Commit(Id),
}

#[derive(Default)]
struct Registers<'a>(BTreeMap<Key<'a>, Vec<(Access, &'a Operation)>>);

pub(super) fn check(repository: &Repository<'_>, survivals: &Survivals) -> Vec<Violation> {
    let mut registers = Registers::default();
    // A commit whose answer was lost has an id only if a log shows it.
    let logged = repository.operations.iter().flat_map(|operation| match &operation.answer {
        Answer::Log(log) => log.as_slice(),
        _ => &[],
    });
    let ids: HashMap<Id, Id> = logged.filter_map(|&(id, title)| Some((title?, id))).collect();
    for operation in &repository.operations {
        registers.add_writes(operation, &ids);
    }
    // These go second, because a listing or a deletion concerns every register that was written.
    for operation in &repository.operations {
        registers.add_reads(operation);
    }
    for operation in &repository.operations {
        registers.add_deletion(operation, survivals);
    }
    let judge = |(key, entries)| judge(repository, key, entries);
    registers.0.into_iter().filter_map(judge).collect()
}

fn judge(
    repository: &Repository<'_>,
    key: Key<'_>,
    mut entries: Vec<(Access, &Operation)>,
) -> Option<Violation> {
    // Each value that is written, with the start of its first write.
    let mut written: HashMap<Id, u64> = HashMap::new();
    for (access, _) in entries.iter().filter(|(access, _)| access.action != Action::Read) {
        if let Some(id) = access.value {
            written.entry(id).or_insert(access.start_us);
        }
    }
    let mut hidden_from_us = HashMap::new();
    match key {
        // A repository's first commit, and a lost one that no log shows, have ids we never learn.
        Key::Head(_) => {
            entries.retain(|(access, _)| access.value.is_none_or(|id| written.contains_key(&id)));
        }
        Key::Path(..) => {
            for (&id, &written_us) in &written {
                let purges = repository.purges(id).iter().filter(|purge| purge.end >= written_us);
                hidden_from_us.extend(purges.map(|purge| purge.start).min().map(|from| (id, from)));
            }
        }
        Key::Exists(_) | Key::File(_) | Key::Commit(_) => {}
    }

    let accesses: Vec<Access> = entries.iter().map(|(access, _)| *access).collect();
    let (read, operation) = entries[first_impossible(&accesses, &hidden_from_us)?];
    let promise = match (key, read.value) {
        (Key::File(_), None) => Promise::Saved,
        (Key::File(_) | Key::Commit(_), Some(_)) => Promise::Deleted,
        (Key::Commit(_), None) => Promise::Kept,
        _ if operation.audit => Promise::Kept,
        _ => Promise::Fresh,
    };
    entries.retain(|(access, _)| access.start_us <= read.end_us);
    entries.sort_by_key(|(access, _)| access.start_us);
    let latest = |wanted: &dyn Fn(&Access) -> bool, count| {
        let matching = entries.iter().rev().filter(|(access, _)| wanted(access));
        matching.take(count).map(|&(_, operation)| operation).collect::<Vec<_>>()
    };
    let evidence = [
        vec![operation],
        latest(&|access| access.action != Action::Read, 4),
        latest(&|access| access.action != Action::Read && access.value == read.value, 1),
        latest(&|access| access.action == Action::Read && access.end_us < read.start_us, 2),
    ];
    let summary = format!("no order of operations lets {key:?} be read as {:?}", read.value);
    Some(Violation::new(promise, summary, &evidence.concat()))
}

impl<'a> Registers<'a> {
    fn push(&mut self, operation: &'a Operation, action: Action, key: Key<'a>, value: Value) {
        let access =
            Access { action, value, start_us: operation.start_us, end_us: operation.end_us };
        self.0.entry(key).or_default().push((access, operation));
    }

    fn write(&mut self, operation: &'a Operation, key: Key<'a>, value: Value) {
        if operation.acknowledged() {
            self.push(operation, Action::Write, key, value);
        } else if let Some(span_us) = operation.effect_us() {
            self.write_perhaps(operation, key, value, &span_us);
        }
    }

    fn write_perhaps(
        &mut self,
        operation: &'a Operation,
        key: Key<'a>,
        value: Value,
        span_us: &Range<u64>,
    ) {
        let access = Access {
            action: Action::LostWrite,
            value,
            start_us: span_us.start,
            end_us: span_us.end,
        };
        self.0.entry(key).or_default().push((access, operation));
    }

    fn add_writes(&mut self, operation: &'a Operation, ids: &HashMap<Id, Id>) {
        match &operation.call {
            Call::CreateRepository => self.write(operation, Key::Exists(MAIN), PRESENT),
            Call::CreateRef { name, target } => {
                self.write(operation, Key::Exists(name), PRESENT);
                self.write(operation, Key::Head(name), Some(*target));
            }
            Call::Upload { content, .. } | Call::Copy { content } => {
                self.write(operation, Key::File(*content), PRESENT);
            }
            Call::Purge { content } => self.write(operation, Key::File(*content), None),
            Call::Commit(Commit { title, branch, changes, .. }) => {
                for (path, content) in changes {
                    self.write(operation, Key::Path(branch, path), *content);
                }
                let id = match operation.answer {
                    Answer::Committed(id) => id,
                    _ if ids.contains_key(title) => ids[title],
                    _ => return,
                };
                self.write(operation, Key::Head(branch), Some(id));
                if branch == MAIN {
                    self.write(operation, Key::Commit(id), PRESENT);
                }
            }
            _ => {}
        }
    }

    fn add_deletion(&mut self, operation: &'a Operation, survivals: &Survivals) {
        let within: Vec<Key<'a>> = match &operation.call {
            Call::DeleteRepository if !operation.acknowledged() => {
                let keys: Vec<_> = self.0.keys().copied().collect();
                for span_us in survivals.deletion_us(operation) {
                    keys.iter().for_each(|&key| self.write_perhaps(operation, key, None, &span_us));
                }
                return;
            }
            Call::DeleteRepository => self.0.keys().copied().collect(),
            Call::DeleteRef { name } => {
                let mut keys = vec![Key::Exists(name), Key::Head(name)];
                keys.extend(self.paths(name).map(|path| Key::Path(name, path)));
                keys
            }
            _ => return,
        };
        within.into_iter().for_each(|key| self.write(operation, key, None));
    }

    fn add_reads(&mut self, operation: &'a Operation) {
        for (key, value) in self.reads(operation) {
            self.push(operation, Action::Read, key, value);
        }
    }

    fn paths(&self, branch: &'a str) -> impl Iterator<Item = &'a str> {
        self.0.range(Key::Path(branch, "")..).map_while(move |(key, _)| match *key {
            Key::Path(other, path) if other == branch => Some(path),
            _ => None,
        })
    }

    /// What an answer says about each register.
    fn reads(&self, operation: &'a Operation) -> Vec<(Key<'a>, Value)> {
        let mut reads = Vec::new();
        let answer = &operation.answer;
        let gone = matches!(answer, Answer::NoRepository | Answer::NoRevision);
        let missing = gone || *answer == Answer::NoEntry;
        let listed = |list: &[(String, Id)], name: &str| {
            list.iter().find(|(other, _)| other == name).map(|&(_, id)| id)
        };
        if *answer == Answer::NoRepository && !matches!(operation.call, Call::Probe { .. }) {
            reads.push((Key::Exists(MAIN), None));
        }
        match (&operation.call, answer) {
            (Call::CreateRepository, Answer::Done) => reads.push((Key::Exists(MAIN), None)),
            (Call::CreateRepository, Answer::Exists) => reads.push((Key::Exists(MAIN), PRESENT)),
            (Call::CreateRef { name, .. }, Answer::Done) => reads.push((Key::Exists(name), None)),
            (Call::CreateRef { name, .. }, Answer::Exists) => {
                reads.push((Key::Exists(name), PRESENT));
            }
            (Call::CreateRef { target, .. }, _) if gone => reads.push((Key::Commit(*target), None)),
            (Call::DeleteRef { name }, _) if gone => reads.push((Key::Exists(name), None)),
            (Call::Locate { content }, Answer::Done) => {
                reads.push((Key::File(*content), PRESENT));
            }
            (Call::Locate { content } | Call::Purge { content }, _) if missing => {
                reads.push((Key::File(*content), None));
            }
            (Call::Commit(commit), _) => {
                let Commit { branch, parent, changes, uploaded, .. } = commit;
                let file = |value| uploaded.map(|content| (Key::File(content), value));
                match answer {
                    Answer::Committed(_) => {
                        reads.push((Key::Exists(branch), PRESENT));
                        reads.extend(file(PRESENT));
                        reads.extend(parent.map(|parent| (Key::Head(branch), Some(parent))));
                    }
                    Answer::Refused { status: 400, .. } => reads.extend(file(None)),
                    Answer::NoRevision => reads.push((Key::Exists(branch), None)),
                    Answer::NoEntry => {
                        let deleted = changes.iter().find(|(_, content)| content.is_none());
                        reads.extend(deleted.map(|(path, _)| (Key::Path(branch, path), None)));
                    }
                    _ => {}
                }
            }
            (Call::Resolve { revision, path }, _) => {
                let (commit, content) = match *answer {
                    Answer::File { commit, content } => (commit, Some(content)),
                    _ if missing => (None, None),
                    _ => return reads,
                };
                let exists = if gone { None } else { PRESENT };
                match revision {
                    Revision::Pinned(id) => reads.push((Key::Commit(*id), exists)),
                    Revision::Branch(name) | Revision::Tag(name) => {
                        reads.push((Key::Exists(name), exists));
                        reads.extend(commit.map(|commit| (Key::Head(name), Some(commit))));
                    }
                }
                if let Revision::Branch(branch) = revision {
                    reads.push((Key::Path(branch, path), content));
                }
                let file = content.map(Key::File).filter(|file| self.0.contains_key(file));
                reads.extend(file.map(|file| (file, PRESENT)));
            }
            (Call::Preupload { branch, path }, Answer::File { content, .. }) => {
                reads.push((Key::Path(branch, path), Some(*content)));
                let file = Some(Key::File(*content)).filter(|file| self.0.contains_key(file));
                reads.extend(file.map(|file| (file, PRESENT)));
            }
            (Call::Tree { branch }, Answer::Tree { commit, files }) => {
                reads.push((Key::Head(branch), Some(*commit)));
                let read = |path| (Key::Path(branch, path), listed(files, path));
                reads.extend(self.paths(branch).map(read));
            }
            (Call::Tree { branch }, _) if gone => reads.push((Key::Exists(branch), None)),
            (Call::Refs, Answer::Refs(refs)) => {
                for key in self.0.keys() {
                    let Key::Exists(name) = *key else { break };
                    let head = listed(refs, name);
                    reads.push((Key::Exists(name), head.and(PRESENT)));
                    reads.extend(head.map(|head| (Key::Head(name), Some(head))));
                }
            }
            _ => {}
        }
        reads
    }
}
