//! Compares a pushed commit's trees with its first parent's. That checks what is new in them, and gives the edit
//! of the catalog's files.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gix_object::TreeRef;
use gix_object::bstr::ByteSlice;
use tessera_catalog::{
    Amended, BlobId, Edit, File, GitId, GitKind, GitObject, check_git_path, check_path,
};
use tessera_runtime::charge;

use super::Push;
use crate::parse::{differing, parse_tree};
use crate::{Error, Objects, Result};

/// The largest file that a commit may carry inline, by git or by the API.
pub const MAX_INLINE_BYTES: usize = 10 << 20;

/// Files and folders. A few small trees that name each other many times can stand for billions.
const MOST_CHANGES: usize = 500_000;
/// What one takes in all the steps of a push, apart from its path.
const CHANGE_BYTES: usize = 512;
const MODES: [u16; 6] = [0o40000, 0o100644, 0o100755, 0o100664, 0o120000, 0o160000];

enum Step {
    /// The tree of the folder with this prefix, and the one that the parent has there.
    Enter(GitId, String, Option<GitId>),
    /// All that this tree names has been checked.
    Leave(GitId),
}

#[tessera_runtime::boxed]
impl Push<'_> {
    /// What `commit`, whose tree is `root`, changes in the tree `before`.
    pub(super) async fn check_trees(
        &mut self,
        commit: GitId,
        root: GitId,
        before: Option<GitId>,
    ) -> Result<Edit> {
        let (mut edit, mut steps) =
            (Edit::default(), vec![Step::Enter(root, String::new(), before)]);
        while let Some(step) = steps.pop() {
            match step {
                Step::Enter(id, _, before) if before == Some(id) => {}
                Step::Enter(id, prefix, before) => {
                    steps.push(Step::Leave(id));
                    steps
                        .extend(self.check_folder(commit, (id, before), &prefix, &mut edit).await?);
                }
                Step::Leave(id) => self.list(id, GitKind::Tree),
            }
        }
        Ok(edit)
    }

    /// Checks the changed entries of one tree, and returns the steps into its changed folders.
    async fn check_folder(
        &mut self,
        commit: GitId,
        (id, before): (GitId, Option<GitId>),
        prefix: &str,
        edit: &mut Edit,
    ) -> Result<Vec<Step>> {
        let bytes = self.bytes(id, GitKind::Tree).await?;
        let before = match before {
            Some(id) => self.bytes(id, GitKind::Tree).await?,
            None => Bytes::new(),
        };
        tokio::task::coop::consume_budget().await;
        let (tree, before) = (parse_tree(&bytes)?, parse_tree(&before)?);
        if !is_in_order(&tree) {
            return Err(Error::Declined(format!(
                "a tree of commit {commit} is out of order, or has a name twice"
            )));
        }
        let (new, old) = differing(&tree, &before);
        let mut old =
            BTreeMap::from_iter(old.iter().map(|it| ((it.filename, it.mode.is_tree()), it)));
        let (mut steps, mut blobs) = (Vec::new(), Vec::new());
        for entry in new {
            let was = old.remove(&(entry.filename, entry.mode.is_tree()));
            if was == Some(entry) {
                continue;
            }
            let name = entry.filename.to_str().ok().filter(|it| !it.contains('/'));
            let Some(name) = name.filter(|_| MODES.contains(&entry.mode.value())) else {
                let name = entry.filename.to_str_lossy();
                let reason = "its name is not UTF-8 or holds a `/`, or git has no such mode";
                return Err(Error::Declined(format!(
                    "commit {commit} cannot have \"{prefix}{name:.200}\": {reason}"
                )));
            };
            let path = format!("{prefix}{name}");
            self.count(&path).await?;
            // Whatever an import has let in may be changed.
            if was.is_none() {
                check_path(&path)?;
            }
            check_git_path(name, entry.mode.is_link())?;
            if entry.mode.is_tree() {
                steps.push(Step::Enter(entry.oid.into(), path + "/", was.map(|it| it.oid.into())));
            } else if entry.mode.is_commit() {
                edit.delete(path);
            } else {
                blobs.push((path, GitId::from(entry.oid)));
            }
        }
        for ((name, is_tree), _) in old {
            let path = format!("{prefix}{}", name.to_str_lossy());
            self.count(&path).await?;
            if is_tree { edit.delete_folder(&path) } else { edit.delete(path) }
        }
        let unsent = blobs.iter().map(|it| it.1).filter(|id| !self.pack.has(*id, GitKind::Blob));
        let unsent = Vec::from_iter(unsent.filter(|id| !self.blobs.contains_key(id)));
        self.find_pointers(&unsent).await?;
        for (path, id) in blobs {
            let file = self.check_blob(&path, id).await?;
            edit.put(path, file);
        }
        Ok(steps)
    }

    /// Reads the stored blobs that may be pointers, though their records call them inline files.
    async fn find_pointers(&mut self, ids: &[GitId]) -> Result<()> {
        self.reader.prepare(ids).await?;
        let mut short = Vec::new();
        for id in ids.iter().filter(|id| self.examined.insert(**id)) {
            if let Some(GitObject::File(file @ File { lfs: false, .. })) =
                self.reader.get(*id).await?
            {
                short.extend(File::POINTER_BYTES.contains(&file.size).then_some(file));
            }
        }
        let found = self.objects.misjudged(&short).await?.into_iter();
        let pointers = Vec::from_iter(found.filter(|it| File::pointed_to_by(&it.1).is_some()));
        charge(pointers.iter().map(|it| it.1.len()).sum()).await;
        self.misjudged.extend(pointers);
        Ok(())
    }

    async fn check_blob(&mut self, path: &str, id: GitId) -> Result<File> {
        if Amended::can_be_at(path)
            && let Some(GitObject::Amended(Amended { source: Some(file), .. }, _)) =
                self.reader.get(id).await?
        {
            // As a file of its own, it would be out of the reach of a purge of the user's.
            let Objects { store, repository, .. } = self.objects;
            return match store.purged(repository, &[file.sha256]).await?[0] {
                true => Err(Error::Purged(path.to_owned())),
                false => Ok(file),
            };
        }
        if let Some(file) = self.blobs.get(&id) {
            return Ok(*file);
        }
        let pointer = self.misjudged.get(&id).cloned();
        if pointer.is_none()
            && !self.pack.has(id, GitKind::Blob)
            && let Some(GitObject::File(file)) = self.reader.get(id).await?
        {
            return Ok(file);
        }
        let content = match pointer {
            Some(pointer) => pointer,
            None => self.bytes(id, GitKind::Blob).await?,
        };
        if content.len() > MAX_INLINE_BYTES {
            let advice = "track it with Git LFS, and rewrite the commits that have it with `git lfs migrate import`";
            return Err(Error::Declined(format!("{path:?} has over 10 MiB: {advice}")));
        }
        tokio::task::coop::consume_budget().await;
        let file = File::of_blob(BlobId(id.0), &content);
        self.pointers
            .extend(file.has_unusual_pointer().then_some((file.blob, content.len() as u64)));
        self.blobs.insert(id, file);
        self.files.push((path.to_owned(), file));
        self.list(id, GitKind::Blob);
        Ok(file)
    }

    async fn count(&mut self, path: &str) -> Result<()> {
        self.changes += 1;
        charge(CHANGE_BYTES + 4 * path.len()).await;
        if self.changes > MOST_CHANGES {
            Err(Error::TooMuch("500,000 changed files and folders"))
        } else {
            Ok(())
        }
    }
}

fn is_in_order(tree: &TreeRef<'_>) -> bool {
    // A file and a folder of one name need not be neighbours.
    let folders = BTreeSet::from_iter(
        tree.entries.iter().filter(|it| it.mode.is_tree()).map(|it| it.filename),
    );
    tree.entries.is_sorted_by(|one, other| one < other)
        && tree.entries.iter().all(|it| it.mode.is_tree() || !folders.contains(it.filename))
}
