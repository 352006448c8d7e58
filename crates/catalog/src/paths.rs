//! Maps a file's content to a path that it has or had, for `lfs-files` and for reports of damage.
//!
//! Trees lead from paths to content, so the other direction takes a search through history. People
//! purge by these paths, so the head of every branch is searched whole, and a file that is in use is
//! never listed under a path that it has left. A short search then answers for recent files. For the
//! rest there is an index, which each commit adds its files to. It only says where to look. Where it
//! is incomplete or out of date, the search goes on to the end.
//!
//! A bucket has no commits, and its keys count as the paths of `main`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction};
use tessera_store::RepositoryId;

use crate::listed_refs::{by_digest, with_refs};
use crate::tree::is_half_full;
use crate::{Catalog, CommitId, Digest, Edit, Head, RefName, Result, SinceListing, check_path};

/// How many commits and tree nodes the short search reads.
const SHORT_SEARCH_RECORDS: usize = 128;

type Paths = BTreeMap<Sha256, (RefName, String)>;

/// Where a file was last added. It may be written before its commit, which may then fail.
#[derive(Serialize, Deserialize)]
pub(crate) struct LastAdded {
    path: String,
    commit: CommitId,
    /// The ref for which the commit was made or imported, if that is known. It is not relied on,
    /// since another ref may have that name by now.
    reference: Option<RefName>,
}

impl Record for LastAdded {
    const TABLE: &'static str = tessera_metadata::table!("added", WithRepository(Copied));
    const REPEATABLE: bool = true;
}

impl LastAdded {
    fn key(repository: RepositoryId, sha256: &Sha256) -> Key<Self> {
        repository.key().with(sha256.as_bytes())
    }
}

/// A record that a repository's files have been indexed since its first commit, so a file that the index
/// lacks was never committed. Repositories from version 0.1 do not have it, and it is not trusted in a store
/// that they share, since a node of that version may have committed to any.
#[derive(Serialize, Deserialize)]
pub struct IndexedFromStart;

impl Record for IndexedFromStart {
    const TABLE: &'static str = tessera_metadata::table!("indexed", WithRepository(Copied));
    const REPEATABLE: bool = true;
}

/// A file that has the bytes of an object, and is not what `lfs-files` shows for it, or showed.
pub struct Twin {
    /// The hash of both.
    pub sha256: Sha256,
    /// The short name of its branch or tag.
    pub reference: String,
    /// Where it is there.
    pub path: String,
    /// Whether a commit carried its bytes.
    pub is_inline: bool,
    /// Whether it would be no twin after a new listing.
    pub is_listed_now: bool,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Adds the files that a commit puts to the index. The last writes are left in `batch`, which
    /// stays less than half full, as after [`Tree::save`](crate::Tree::save).
    pub async fn index_paths(
        &self,
        batch: &mut Transaction,
        repository: RepositoryId,
        commit: CommitId,
        reference: Option<&RefName>,
        edit: &Edit,
    ) -> Result<()> {
        for (key, added) in index_entries(repository, commit, reference, edit) {
            batch.put(&key, &added);
            if is_half_full(batch) {
                let full = std::mem::replace(batch, Transaction::new(repository.partition()));
                self.commit_while_alive(repository, full).await?;
            }
        }
        Ok(())
    }

    /// Whether the index has every one of these files, as it does once a commit of them has been made.
    pub async fn may_have_added(&self, repository: RepositoryId, files: &[Sha256]) -> Result<bool> {
        let keys = Vec::from_iter(files.iter().map(|it| LastAdded::key(repository, it)));
        Ok(self.metadata.get_many(&keys).await?.iter().all(Option::is_some))
    }

    /// A path for each of these files, if any version that a ref reaches has one, with that ref.
    ///
    /// The newest versions are tried first, and the default branch before other refs. A file that is
    /// not among them gets the path at which it was last added.
    pub async fn paths_of(&self, repository: RepositoryId, files: &[Sha256]) -> Result<Paths> {
        self.paths_or_keys(repository, self.refs_default_first(repository).await?, files).await
    }

    /// The same for the histories of these commits, whether or not a ref still leads to them.
    pub async fn paths_in(
        &self,
        repository: RepositoryId,
        heads: &[Head],
        files: &[Sha256],
    ) -> Result<Paths> {
        let refs = heads.iter().map(|head| (RefName::Other(head.commit.to_string()), *head));
        self.paths_from(repository, refs.collect(), files).await
    }

    /// [`Self::paths_of`], for a listing by which `token` may purge. It records what [`Self::find_twins`] will go by.
    pub async fn paths_to_show(
        &self,
        repository: RepositoryId,
        files: &[Sha256],
        (token, is_first_page): (Digest, bool),
    ) -> Result<Paths> {
        // Before the refs, or a branch that gets a commit and is deleted in between would count as seen.
        let unnamed = self.unnamed_heads(repository).await?;
        let refs = self.refs_default_first(repository).await?;
        let heads = with_refs(unnamed, &refs);
        let paths = self.paths_or_keys(repository, refs, files).await?;
        let shown = Vec::from_iter(files.iter().map(|sha256| match paths.get(sha256) {
            Some((name, path)) => (*sha256, name.short(), path.as_str()),
            None => (*sha256, "", ""),
        }));
        self.note_listing(repository, token, &shown).await?;
        self.note_heads(repository, (token, is_first_page), by_digest(&heads)).await?;
        Ok(paths)
    }

    async fn paths_or_keys(
        &self,
        repository: RepositoryId,
        refs: Vec<(RefName, Head)>,
        files: &[Sha256],
    ) -> Result<Paths> {
        let mut paths = Paths::new();
        for (key, sha256) in
            self.keys_of(repository, &refs, &files.iter().copied().collect()).await?
        {
            paths.entry(sha256).or_insert((branch_of_keys(), key));
        }
        paths.extend(self.paths_from(repository, refs, files).await?);
        Ok(paths)
    }

    /// The keys that name these files, valid paths first. A repository with `refs` has none.
    async fn keys_of(
        &self,
        repository: RepositoryId,
        refs: &[(RefName, Head)],
        files: &BTreeSet<Sha256>,
    ) -> Result<Vec<(String, Sha256)>> {
        if !refs.is_empty() {
            return Ok(Vec::new());
        }
        let mut keys = self.keys(repository).keys_of(files).await?;
        keys.sort_by_cached_key(|(key, _)| check_path(key).is_err());
        Ok(keys)
    }

    async fn paths_from(
        &self,
        repository: RepositoryId,
        refs: Vec<(RefName, Head)>,
        files: &[Sha256],
    ) -> Result<Paths> {
        let wanted = files.iter().copied().collect();
        let mut search = Search { catalog: self, repository, refs, wanted, paths: Paths::new() };
        if !search.walk(SHORT_SEARCH_RECORDS).await? {
            search.ask_index().await?;
            search.walk(usize::MAX).await?;
        }
        Ok(search.paths)
    }

    /// The twins of these objects: files at another path than [`Self::paths_of`] gives, inline files of a branch, and every
    /// place at which an object has been named `since` a token was shown it. A key that is no valid path is always one, since no
    /// listing of files shows it. An inline file whose text is a pointer counts as the object that it names.
    pub async fn find_twins(
        &self,
        repository: RepositoryId,
        objects: &BTreeSet<Sha256>,
        since: &mut SinceListing,
    ) -> Result<Vec<Twin>> {
        let refs = self.refs_default_first(repository).await?;
        let (keys, mut shown) = (self.keys_of(repository, &refs, objects).await?, BTreeSet::new());
        let keys = keys.into_iter().map(|(path, sha256)| {
            let is_listed_now = shown.insert(sha256) && check_path(&path).is_ok();
            let reference = branch_of_keys().short().to_owned();
            Twin { sha256, reference, path, is_inline: false, is_listed_now }
        });
        let keys = Vec::from_iter(keys);
        let (mut seen, mut held, mut short) = (BTreeSet::new(), BTreeMap::new(), Vec::new());
        for (name, head) in refs.iter().filter(|(name, _)| !matches!(name, RefName::Other(_))) {
            let (tree, mut bytes) = (self.tree(repository, head.tree), 0);
            tree.visit_unseen(&mut seen, usize::MAX, |path, file| {
                if file.may_be_a_pointer() {
                    bytes += 4 * size_of::<Sha256>() + path.len();
                    short.push((file.sha256, path.to_owned(), name));
                }
                if objects.contains(&file.sha256) {
                    held.entry((file.sha256, path.to_owned(), !file.lfs)).or_insert(name.clone());
                }
            })
            .await?;
            tessera_runtime::charge(bytes).await;
        }
        let pointers =
            self.inline_pointers(repository, short.iter().map(|it| it.0).collect()).await?;
        for (pointer, path, name) in short {
            if let Some(&sha256) = pointers.get(&pointer).filter(|it| objects.contains(it)) {
                held.entry((sha256, path, false)).or_insert(name.clone());
            }
        }
        let in_use = Vec::from_iter(held.keys().map(|(sha256, ..)| *sha256));
        let listed = self.paths_from(repository, refs.clone(), &in_use).await?;
        let files = held.into_iter().map(|((sha256, path, is_inline), reference)| {
            let is_listed_now = listed.get(&sha256).is_some_and(|(_, listed)| *listed == path)
                && !(is_inline && matches!(reference, RefName::Branch(_)));
            let reference = if is_listed_now { &listed[&sha256].0 } else { &reference };
            let reference = reference.short().to_owned();
            Twin { sha256, reference, path, is_inline, is_listed_now }
        });
        let (listed, mut twins): (Vec<_>, _) = files.chain(keys).partition(|it| it.is_listed_now);
        let earlier = Vec::from_iter(objects.iter().copied());
        let earlier = self.listed_paths(repository, since.token, earlier).await?;
        twins.extend(listed.into_iter().filter(|it| {
            let place = Digest::of_place(&it.reference, &it.path);
            earlier.get(&it.sha256).is_some_and(|shown| !shown.places.contains(&place))
        }));
        let shown = earlier.into_iter().map(|(sha256, shown)| (sha256, shown.is_own)).collect();
        twins.extend(self.named_since(repository, &refs, &shown, since).await?);
        Ok(twins)
    }

    /// The default branch, then the other branches, then the rest.
    async fn refs_default_first(&self, repository: RepositoryId) -> Result<Vec<(RefName, Head)>> {
        let (mut refs, conventions) =
            tokio::try_join!(biased; self.refs(repository), self.conventions(repository))?;
        let default = conventions.default_branch();
        refs.sort_by_key(|(name, _)| (*name != default, !matches!(name, RefName::Branch(_))));
        Ok(refs)
    }
}

fn branch_of_keys() -> RefName {
    RefName::Branch("main".into())
}

struct Search<'a> {
    catalog: &'a Catalog,
    repository: RepositoryId,
    refs: Vec<(RefName, Head)>,
    wanted: BTreeSet<Sha256>,
    paths: Paths,
}

impl Search<'_> {
    /// Walks history from the refs, and gives up after about `most_records`, but not before it has
    /// searched the head of each branch. Returns whether it finished. Trees share most of their
    /// nodes, and each is visited once.
    async fn walk(&mut self, most_records: usize) -> Result<bool> {
        let Self { catalog, repository, refs, wanted, paths } = self;
        let mut to_visit: VecDeque<_> =
            refs.iter().map(|(name, head)| (name, head.commit)).collect();
        let (mut seen_commits, mut seen_nodes) = (BTreeSet::new(), BTreeSet::new());
        let mut branches = refs.iter().filter(|(name, _)| matches!(name, RefName::Branch(_)));
        while !wanted.is_empty()
            && let Some((name, id)) = to_visit.pop_front()
        {
            // The branches are the first to be visited.
            let is_a_branchs_head = branches.next().is_some();
            if !seen_commits.insert(id) {
                continue;
            }
            let commit = catalog.stored_commit(*repository, id).await?;
            let most_nodes = match is_a_branchs_head {
                true => usize::MAX,
                false => most_records.saturating_sub(seen_commits.len()),
            };
            let tree = catalog.tree(*repository, commit.tree);
            tree.visit_unseen(&mut seen_nodes, most_nodes, |path, file| {
                if wanted.remove(&file.sha256) {
                    paths.insert(file.sha256, (name.clone(), path.to_owned()));
                }
            })
            .await?;
            if seen_nodes.len() >= most_nodes {
                return Ok(false);
            }
            to_visit.extend(commit.ancestors().map(|ancestor| (name, ancestor)));
        }
        Ok(true)
    }

    /// Settles the wanted files for which the index can be trusted.
    async fn ask_index(&mut self) -> Result<()> {
        let (metadata, repository) = (&self.catalog.metadata, self.repository);
        let is_complete = metadata.get(&repository.key::<IndexedFromStart>()).await?.is_some()
            && !self.catalog.was_served_by_first_release().await?;
        let files: Vec<_> = self.wanted.iter().copied().collect();
        let keys: Vec<_> = files.iter().map(|file| LastAdded::key(repository, file)).collect();
        let mut entries = Vec::new();
        for (file, entry) in files.into_iter().zip(metadata.get_many(&keys).await?) {
            match entry {
                Some(entry) => entries.push((file, entry.value)),
                None if is_complete => _ = self.wanted.remove(&file),
                None => {}
            }
        }
        if entries.is_empty() {
            return Ok(());
        }
        // The commit may have failed, lost its branch, or had its tree corrected.
        let reached = self.catalog.reached_commits(repository, &self.refs).await?;
        for (file, LastAdded { path, commit, .. }) in entries {
            if let Some(&(name, tree)) = reached.get(&commit)
                && let Some(found) = self.catalog.tree(repository, tree).get(&path).await?
                && found.sha256 == file
            {
                self.wanted.remove(&file);
                self.paths.insert(file, (name.clone(), path));
            }
        }
        Ok(())
    }
}

/// What the index gains by a commit.
pub(crate) fn index_entries<'a>(
    repository: RepositoryId,
    commit: CommitId,
    reference: Option<&'a RefName>,
    edit: &'a Edit,
) -> impl Iterator<Item = (Key<LastAdded>, LastAdded)> + 'a {
    edit.puts("").map(move |(path, file)| {
        let added = LastAdded { path: path.into(), commit, reference: reference.cloned() };
        (LastAdded::key(repository, &file.sha256), added)
    })
}
