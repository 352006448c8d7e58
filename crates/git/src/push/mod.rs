//! Takes a push, up to the moves of its refs, which the catalog makes (`models/git_push.pml`).
//!
//! Invariant: nothing is stored until the whole pack has been checked. Then come inline files, objects and
//! commits, each after all that it names, so a push that is broken off leaves only what can be read by its id.

mod changes;
mod commands;
mod commits;
mod order;
mod store;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tessera_catalog::{
    BlobId, Error as CatalogError, File, GitId, GitKind, GitReader, GitRef, GitRefMove,
    PushedCommit, RefName, TreeId,
};
use tessera_chunking::Sha256;

pub use self::changes::MAX_INLINE_BYTES;
pub use self::commands::{Commands, Update};
use self::order::Node;
use crate::advertise::folders_of;
use crate::{Error, Objects, Pack, Refs, Result};

const FILES_AT_ONCE: usize = 1000;

/// An update that its ref allows.
#[derive(Clone)]
pub struct Allowed {
    name: RefName,
    from: Option<GitRef>,
    new: Option<GitId>,
}

impl Refs {
    /// Judges each update by the refs alone. The deletion of a ref that is not there needs nothing done.
    pub fn judge(&self, updates: &[Update]) -> Vec<Result<Option<Allowed>>> {
        let known = BTreeMap::from_iter(self.all.iter().map(|it| (it.name.to_string(), it)));
        let (mut names, mut asked) = (BTreeSet::from_iter(known.keys().cloned()), BTreeSet::new());
        let judge = |Update { name: full, old, new }: &Update| {
            let (name, from) = (RefName::in_git(full), known.get(full).copied());
            let refusal = if matches!(name, RefName::Other(_)) {
                "only branches and tags can be pushed".to_owned()
            } else if !asked.insert(full.clone()) {
                "a push may name a ref only once".to_owned()
            } else if from.map(GitRef::id) != *old {
                return Err(CatalogError::RefMoved(name).into());
            } else if from.is_some() {
                return Ok(Some(Allowed { name, from: from.cloned(), new: *new }));
            } else if new.is_none() {
                return Ok(None);
            } else {
                name.check()?;
                let inner =
                    names.range(format!("{full}/")..format!("{full}0")).next().map(String::as_str);
                match folders_of(full).find(|it| names.contains(*it)).or(inner) {
                    Some(other) => format!("git cannot keep it beside {other}"),
                    None => {
                        names.insert(full.clone());
                        return Ok(Some(Allowed { name, from: None, new: *new }));
                    }
                }
            };
            Err(Error::Declined(refusal))
        };
        updates.iter().map(judge).collect()
    }
}

/// What an update's new id stands for.
struct Target {
    commit: GitId,
    tag: Option<(GitId, String)>,
    /// How many of the push's files had been met once this had been checked.
    files: usize,
}

/// A push whose pack has been checked.
pub struct Push<'a> {
    objects: Objects<'a>,
    pack: Pack,
    reader: GitReader,
    updates: Vec<(Allowed, Option<Target>)>,
    /// The commits that have been met.
    nodes: BTreeMap<GitId, Node>,
    /// The objects to store, each after those that it names.
    new: Vec<(GitId, GitKind)>,
    listed: BTreeSet<GitId>,
    /// The commits that the catalog lacks, each after its parents.
    commits: Vec<PushedCommit>,
    /// The blobs that have been met, apart from those that the table has as files and the pack lacks.
    blobs: BTreeMap<GitId, File>,
    /// The same, each with the first path that it has.
    files: Vec<(String, File)>,
    /// The lengths of the unusual pointers among them.
    pointers: BTreeMap<BlobId, u64>,
    /// The blobs that it names and does not send.
    examined: BTreeSet<GitId>,
    /// The pointers among those whose records call them inline files.
    misjudged: BTreeMap<GitId, Bytes>,
    changes: usize,
    text_bytes: usize,
}

#[tessera_runtime::boxed]
impl<'a> Push<'a> {
    /// Checks that the pack has all that these updates need, and that the catalog can hold it. It writes nothing.
    pub async fn check(objects: Objects<'a>, updates: Vec<Allowed>, pack: Bytes) -> Result<Self> {
        let mut push = Self {
            objects,
            pack: Pack::of_push(pack, objects).await?,
            reader: objects.catalog.git_reader(objects.repository),
            updates: Vec::new(),
            nodes: BTreeMap::new(),
            new: Vec::new(),
            listed: BTreeSet::new(),
            commits: Vec::new(),
            blobs: BTreeMap::new(),
            files: Vec::new(),
            pointers: BTreeMap::new(),
            examined: BTreeSet::new(),
            misjudged: BTreeMap::new(),
            changes: 0,
            text_bytes: 0,
        };
        push.meet_stored_commits().await?;
        for update in updates {
            let target = match update.new {
                Some(id) => Some(push.check_target(&update.name, id).await?),
                None => None,
            };
            push.updates.push((update, target));
        }
        push.refuse_twinned().await?;
        let (large, inline): (Vec<_>, Vec<_>) = push.files.iter().cloned().partition(|it| it.1.lfs);
        objects.catalog.require_stored(objects.repository, &large).await?;
        for some in inline.chunks(FILES_AT_ONCE) {
            let hashes = Vec::from_iter(some.iter().map(|it| it.1.sha256));
            // Any clone that is older than a purge still has the file, and would bring it back unasked.
            let purged = objects.store.purged(objects.repository, &hashes).await?;
            if let Some(((path, _), _)) = some.iter().zip(purged).find(|it| it.1) {
                return Err(Error::Purged(path.clone()));
            }
        }
        Ok(push)
    }

    /// Whether it does nothing but move refs, and remove or move files.
    pub fn only_tidies(&self) -> bool {
        self.files.is_empty() && (self.commits.is_empty() || self.changes > 0)
    }

    /// The size and the hash of each inline file that it may store.
    pub fn inline_sizes(&self) -> Vec<(u64, Option<Sha256>)> {
        self.files
            .iter()
            .filter(|it| !it.1.lfs)
            .map(|(_, file)| (file.size, Some(file.sha256)))
            .collect()
    }

    /// What is left to do once it is stored, for each update in turn.
    pub async fn moves(&self, refs: &Refs) -> Result<Vec<GitRefMove>> {
        let Objects { catalog, repository, .. } = self.objects;
        // No commit gets a twin once its objects are stored, so this answer lasts.
        self.refuse_twinned().await?;
        let mut records = catalog.commits_of_git(repository, &self.tips()).await?.into_iter();
        let (mut moves, mut sent_from, mut starts) = (Vec::new(), 0, BTreeMap::new());
        for (Allowed { name, from, .. }, target) in &self.updates {
            let mut it = GitRefMove {
                name: name.clone(),
                from: from.clone(),
                to: None,
                is_forced: false,
                tag: None,
                files: Vec::new(),
            };
            if let Some(Target { commit, tag, files }) = target {
                let (id, record) = records.next().flatten().ok_or(Error::Missing(*commit))?;
                // The pack may only repeat what a refused push has stored, so the head's files are checked too.
                let before = match from {
                    Some(from) => from.head.tree,
                    None => self.tree_before(*commit, refs, &mut starts).await?,
                };
                if let (RefName::Branch(_), Some(from)) = (name, from) {
                    it.is_forced = !self.leads_to(*commit, from).await?;
                }
                it.files = catalog.gained_files(repository, before, record.tree).await?;
                it.files.extend_from_slice(&self.files[sent_from..*files]);
                (it.to, it.tag, sent_from) = (Some(record.head(id)), tag.clone(), *files);
            }
            moves.push(it);
        }
        Ok(moves)
    }

    fn tips(&self) -> Vec<GitId> {
        self.updates.iter().filter_map(|it| Some(it.1.as_ref()?.commit)).collect()
    }

    /// A ref at a commit that has a twin would be shown at that twin, and not where it was pushed.
    async fn refuse_twinned(&self) -> Result<()> {
        let (Objects { catalog, repository, .. }, tips) = (self.objects, self.tips());
        let shown =
            catalog.git_ids(repository, &Vec::from_iter(tips.iter().map(|&it| it.into()))).await?;
        match tips
            .into_iter()
            .zip(shown)
            .find_map(|(id, shown)| Some((id, shown.filter(|it| *it != id)?)))
        {
            Some((id, twin)) => Err(Error::Declined(format!(
                "commit {id} came here without git's objects, and git is shown {twin} in its place. To put \
                 its history back, add a commit to it with `git commit --allow-empty`, and push that"
            ))),
            None => Ok(()),
        }
    }

    /// Whether the history of `tip` has the commit of a ref. It reads none of the commits that the push has met.
    async fn leads_to(&self, tip: GitId, earlier: &GitRef) -> Result<bool> {
        let Objects { catalog, repository, .. } = self.objects;
        let height = match self.nodes.get(&earlier.commit) {
            Some(node) => node.height,
            None => self.stored(earlier.commit).await?.1.height,
        };
        let (mut next, mut seen, mut unmet) = (vec![tip], BTreeSet::from([tip]), Vec::new());
        while let Some(id) = next.pop() {
            match self.nodes.get(&id) {
                _ if id == earlier.commit => return Ok(true),
                Some(node) if node.height <= height => {}
                Some(node) => {
                    next.extend(node.ancestry.parents.iter().filter(|it| seen.insert(**it)))
                }
                None => unmet.push(id),
            }
            tokio::task::coop::consume_budget().await;
        }
        for id in unmet {
            if catalog.reaches(repository, self.stored(id).await?.0, earlier.head.commit).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The files that a new ref at `commit` starts from: those of the last commit that the client did not send.
    /// `known` has the answer for the commits that earlier calls have passed.
    async fn tree_before(
        &self,
        tip: GitId,
        refs: &Refs,
        known: &mut BTreeMap<GitId, TreeId>,
    ) -> Result<TreeId> {
        let (mut passed, mut next) = (Vec::new(), Some(tip));
        let tree = loop {
            let Some(commit) = next else {
                break refs.head().map(|it| it.head.tree).unwrap_or_default();
            };
            if let Some(tree) = known.get(&commit) {
                break *tree;
            }
            passed.push(commit);
            if !self.pack.has(commit, GitKind::Commit) {
                break self.stored(commit).await?.1.tree;
            }
            next = self.nodes.get(&commit).and_then(|it| it.ancestry.parents.first().copied());
        };
        known.extend(passed.into_iter().map(|commit| (commit, tree)));
        Ok(tree)
    }
}
