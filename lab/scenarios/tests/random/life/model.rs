//! What a repository must hold, kept in the plainest way.

use std::collections::{BTreeMap, BTreeSet};

use lab_scenarios::files::noise;
use tessera_chunking::Sha256;

/// A large file is known by the seed of its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Weights(pub(super) u64);

impl Weights {
    pub(super) fn bytes(self) -> Vec<u8> {
        noise(self.0, 20_000 + self.0 as usize % 200_000)
    }

    pub(super) fn sha256(self) -> String {
        Sha256::of(&self.bytes()).to_string()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum File {
    Large(Weights),
    Text(String),
    Program(String),
    Link(String),
}

impl File {
    /// What the API serves.
    pub(super) fn bytes(&self) -> Vec<u8> {
        match self {
            Self::Large(weights) => weights.bytes(),
            Self::Text(text) | Self::Program(text) | Self::Link(text) => text.clone().into(),
        }
    }

    pub(super) fn weights(&self) -> Option<Weights> {
        if let Self::Large(weights) = self { Some(*weights) } else { None }
    }
}

/// The files by path, without `.gitattributes`, to which Tessera adds rules.
pub(super) type Tree = BTreeMap<String, File>;

#[derive(Clone, Debug, Default)]
pub(super) struct Commit {
    pub(super) parents: Vec<String>,
    pub(super) tree: Tree,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Model {
    pub(super) name: String,
    pub(super) is_private: bool,
    /// Whether readers get only what a ref reaches. A reader's duplicate makes no promise.
    pub(super) hides_dropped: Option<bool>,
    pub(super) commits: BTreeMap<String, Commit>,
    /// Commits that not even the owner may get.
    pub(super) withheld: BTreeSet<String>,
    /// The branches, and the tags, whose names begin with a `v`.
    pub(super) refs: BTreeMap<&'static str, String>,
    /// Purged or pruned.
    pub(super) gone: BTreeSet<Weights>,
    /// Those that are gone and can be undeleted.
    pub(super) in_grace: BTreeSet<Weights>,
}

impl Model {
    pub(super) fn owner(&self) -> &str {
        self.name.split_once('/').expect("a name has an owner").0
    }

    pub(super) fn tree(&self, name: &str) -> &Tree {
        &self.commits[&self.refs[name]].tree
    }

    pub(super) fn branches(&self) -> Vec<&'static str> {
        self.refs.keys().copied().filter(|name| !is_tag(name)).collect()
    }

    /// The commits that some ref reaches.
    pub(super) fn reached(&self) -> BTreeSet<String> {
        let (mut next, mut reached) = (Vec::from_iter(self.refs.values()), BTreeSet::new());
        while let Some(id) = next.pop() {
            if reached.insert(id.clone()) {
                next.extend(&self.commits[id].parents);
            }
        }
        reached
    }

    /// Those of them that have all their files.
    pub(super) fn whole_commits(&self) -> Vec<String> {
        let is_whole = |id: &String| self.weights_of([id]).is_disjoint(&self.gone);
        self.reached().into_iter().filter(is_whole).collect()
    }

    pub(super) fn weights_of<'a>(
        &self,
        commits: impl IntoIterator<Item = &'a String>,
    ) -> BTreeSet<Weights> {
        let files = commits.into_iter().flat_map(|id| self.commits[id].tree.values());
        files.filter_map(File::weights).collect()
    }

    /// The large files that are there, and that only old commits have.
    pub(super) fn old_weights(&self) -> BTreeSet<Weights> {
        let old = &self.weights_of(self.commits.keys()) - &self.weights_of(self.refs.values());
        &old - &self.gone
    }

    pub(super) fn add(&mut self, branch: &'static str, id: String, commit: Commit) {
        for weights in commit.tree.values().filter_map(File::weights) {
            self.bring_back(weights);
        }
        self.commits.insert(id.clone(), commit);
        self.refs.insert(branch, id);
    }

    pub(super) fn take(&mut self, weights: Weights) {
        self.gone.insert(weights);
        self.in_grace.insert(weights);
    }

    pub(super) fn bring_back(&mut self, weights: Weights) {
        self.gone.remove(&weights);
        self.in_grace.remove(&weights);
    }

    /// Forgets the commits that no ref reaches, and returns their ids.
    pub(super) fn forget_dropped(&mut self) -> BTreeSet<String> {
        let reached = self.reached();
        self.commits.extract_if(.., |id, _| !reached.contains(id)).map(|it| it.0).collect()
    }
}

pub(super) fn is_tag(name: &str) -> bool {
    name.starts_with('v')
}
