//! Checks the tags and commits of a push, and makes the catalog's records of them.

use bytes::Bytes;
use gix_object::bstr::ByteSlice;
use tessera_catalog::{Commit, CommitId, GitId, GitKind, GitObject, PushedCommit, RefName, TreeId};
use tessera_runtime::{Timestamp, charge};

use super::order::Node;
use super::{MAX_INLINE_BYTES, Push, Target};
use crate::parse::{Ancestry, links, message, person};
use crate::{Error, Objects, Result};

/// As long as the API lets a message be.
const MOST_TEXT_BYTES: usize = 128 << 10;
/// Of all new commits and tags. They lie in the metadata, where no quota counts them.
const MOST_PUSHED_TEXT_BYTES: usize = 64 << 20;
const MOST_AUTHOR_CHARACTERS: usize = 255;
const MOST_NESTED_TAGS: usize = 16;
/// The end of the year 9999. No client of the API reads a later date.
const LAST_SECOND: u64 = 253_402_300_799;
const COMMIT_BYTES: usize = 1024;
const READ_AT_ONCE: usize = 200;

#[tessera_runtime::boxed]
impl Push<'_> {
    /// A client that has seen none of the present refs sends commits that are here already.
    pub(super) async fn meet_stored_commits(&mut self) -> Result<()> {
        let Objects { catalog, repository, .. } = self.objects;
        let sent = self.pack.ids(GitKind::Commit);
        let lacking = catalog.lacking_git_objects(repository, &sent).await?;
        let stored =
            Vec::from_iter(sent.into_iter().filter(|id| lacking.binary_search(id).is_err()));
        for some in stored.chunks(READ_AT_ONCE) {
            for (&id, found) in some.iter().zip(catalog.commits_of_git(repository, some).await?) {
                if let Some((ours, commit)) = found {
                    self.meet(id, ours, &commit).await?;
                }
            }
        }
        Ok(())
    }

    /// Checks all that the new id of a ref leads to.
    pub(super) async fn check_target(&mut self, name: &RefName, id: GitId) -> Result<Target> {
        let (mut commit, mut tags) = (id, Vec::new());
        while !self.pack.has(commit, GitKind::Commit) {
            let tag = match self.pack.has(commit, GitKind::Tag) {
                true => self.pack.get(commit, GitKind::Tag)?,
                false => match self.reader.get(commit).await? {
                    Some(GitObject::Exact(GitKind::Commit, _)) => break,
                    Some(GitObject::Exact(GitKind::Tag, bytes)) => bytes,
                    _ => {
                        return Err(Error::Declined(format!(
                            "{name} must lead to a commit that is sent, or is here"
                        )));
                    }
                },
            };
            if !matches!(name, RefName::Tag(_)) || tags.len() == MOST_NESTED_TAGS {
                return Err(Error::Declined(format!("{name} cannot stand at the tag {id}")));
            }
            self.count_text(commit, &tag)?;
            charge(2 * tag.len()).await;
            tags.push((commit, message(&tag)));
            commit = links(GitKind::Tag, commit, &tag)?[0];
        }
        self.check_history(commit).await?;
        tags.iter().rev().for_each(|tag| self.list(tag.0, GitKind::Tag));
        Ok(Target { commit, tag: tags.into_iter().next(), files: self.files.len() })
    }

    /// Checks the new commits that `tip` leads to, each after its parents.
    async fn check_history(&mut self, tip: GitId) -> Result<()> {
        let mut stack = vec![(tip, false)];
        while let Some((id, follows_its_parents)) = stack.pop() {
            if self.nodes.contains_key(&id) || !self.pack.has(id, GitKind::Commit) {
                self.node(id).await?;
                continue;
            }
            let bytes = self.pack.get(id, GitKind::Commit)?;
            if !follows_its_parents {
                self.count_text(id, &bytes)?;
            }
            let ancestry = Ancestry::of(id, &bytes)?;
            if follows_its_parents {
                self.check_commit(id, &bytes, ancestry).await?;
            } else {
                charge(COMMIT_BYTES + 64 * ancestry.parents.len()).await;
                stack.push((id, true));
                stack.extend(ancestry.parents.iter().map(|parent| (*parent, false)));
            }
        }
        Ok(())
    }

    async fn check_commit(&mut self, id: GitId, bytes: &[u8], ancestry: Ancestry) -> Result<()> {
        let (Some((author, _)), Some(_)) = (person(bytes, "author "), person(bytes, "committer "))
        else {
            return Err(Error::Declined(format!(
                "commit {id} lacks its author, its committer or their dates"
            )));
        };
        let first = ancestry.parents.first().map(|it| &self.nodes[it]);
        let (base, before) = first.map(|it| (it.id, it.ancestry.tree)).unzip();
        let edit = self.check_trees(id, ancestry.tree, before).await?;
        let (parent, height, merge) = self.order(&ancestry.parents).await?;
        let text = message(bytes);
        let (title, message) = text.split_once("\n\n").unwrap_or((&text, ""));
        charge(text.len() + merge.as_ref().map_or(0, |it| size_of_val(&it.runs[..]))).await;
        let commit = Commit {
            parent,
            height,
            tree: TreeId::default(),
            title: Vec::from_iter(title.lines().map(str::trim)).join(" "),
            message: message.trim().to_owned(),
            authors: vec![format!("{:.MOST_AUTHOR_CHARACTERS$}", author.to_str_lossy())],
            date: Timestamp(ancestry.seconds.min(LAST_SECOND) * 1000),
            merge,
            arrival: Default::default(),
        };
        self.list(id, GitKind::Commit);
        self.nodes.insert(id, Node { id: id.into(), height, next: parent, ancestry });
        self.commits.push(PushedCommit { id: id.into(), commit, base, edit });
        Ok(())
    }

    /// A commit that has been checked, or is stored.
    pub(super) async fn node(&mut self, id: GitId) -> Result<&Node> {
        if !self.nodes.contains_key(&id) {
            let (ours, commit) = self.stored(id).await?;
            self.meet(id, ours, &commit).await?;
        }
        Ok(&self.nodes[&id])
    }

    async fn meet(&mut self, id: GitId, ours: CommitId, commit: &Commit) -> Result<()> {
        let ancestry = Ancestry::of(id, &self.bytes(id, GitKind::Commit).await?)?;
        charge(COMMIT_BYTES).await;
        self.nodes
            .insert(id, Node { id: ours, height: commit.height, next: commit.parent, ancestry });
        Ok(())
    }

    pub(super) async fn stored(&self, id: GitId) -> Result<(CommitId, Commit)> {
        let found = self.objects.catalog.commits_of_git(self.objects.repository, &[id]).await?;
        found.into_iter().flatten().next().ok_or(Error::Missing(id))
    }

    /// An object that the pack has, or the table has other than as a file.
    pub(super) async fn bytes(&mut self, id: GitId, kind: GitKind) -> Result<Bytes> {
        if self.pack.has(id, kind) {
            return self.pack.get(id, kind);
        }
        match self.reader.get(id).await? {
            Some(GitObject::Exact(found, bytes)) if found == kind => {
                self.pack.spend(bytes.len() as u64).map(|()| bytes)
            }
            Some(GitObject::Amended(..)) if kind == GitKind::Blob => {
                Ok(self.objects.read_base(id, MAX_INLINE_BYTES).await?.1)
            }
            _ => Err(Error::Missing(id)),
        }
    }

    /// Notes that an object is to be stored, if it came in the pack. All that it names has been checked.
    pub(super) fn list(&mut self, id: GitId, kind: GitKind) {
        if self.pack.has(id, kind) && self.listed.insert(id) {
            self.new.push((id, kind));
        }
    }

    fn count_text(&mut self, id: GitId, bytes: &[u8]) -> Result<()> {
        self.text_bytes += bytes.len();
        if bytes.len() > MOST_TEXT_BYTES {
            let advice = "put the rest in a file";
            return Err(Error::Declined(format!(
                "the commit or tag {id} has over 128 KiB: {advice}"
            )));
        }
        (self.text_bytes <= MOST_PUSHED_TEXT_BYTES)
            .then_some(())
            .ok_or(Error::TooMuch("64 MiB of commits and tags"))
    }
}
