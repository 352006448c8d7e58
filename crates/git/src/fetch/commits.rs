//! Works out which commits a fetch sends, and where a shallow clone's history then ends.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use tessera_catalog::{GitId, GitKind, GitObject, GitReader};
use tessera_runtime::charge;

use super::request::Request;
use crate::parse::{Ancestry, links};
use crate::{Error, Refs, Result};

/// For a commit in all the sets of one request.
const COMMIT_BYTES: usize = 512;
/// The depth by which git asks for all history.
const UNLIMITED: u64 = i32::MAX as u64;

/// The commits that one request has met.
pub(super) struct History {
    pub(super) reader: GitReader,
    commits: BTreeMap<GitId, Ancestry>,
}

/// Some objects and what their tags name, by kind.
#[derive(Default)]
pub(super) struct Wanted {
    pub(super) tags: Vec<GitId>,
    pub(super) commits: Vec<GitId>,
    pub(super) trees: Vec<GitId>,
    pub(super) blobs: Vec<GitId>,
}

/// The commits of a fetch.
pub(super) struct Extent {
    /// Those to send, each after its parents.
    pub(super) new: Vec<GitId>,
    /// Some of those that the client has, with their trees.
    pub(super) had: BTreeSet<GitId>,
    /// The lines that tell it where its history now ends.
    pub(super) news: Vec<String>,
}

#[tessera_runtime::boxed]
impl History {
    pub(super) fn new(reader: GitReader) -> Self {
        Self { reader, commits: BTreeMap::new() }
    }

    pub(super) async fn commit(&mut self, id: GitId) -> Result<Ancestry> {
        if !self.commits.contains_key(&id) {
            let Some(GitObject::Exact(GitKind::Commit, bytes)) = self.reader.get(id).await? else {
                return Err(Error::Damaged(id));
            };
            charge(COMMIT_BYTES).await;
            self.commits.insert(id, Ancestry::of(id, &bytes)?);
        }
        Ok(self.commits[&id].clone())
    }

    pub(super) async fn sort_out(&mut self, ids: &[GitId]) -> Result<Wanted> {
        self.reader.prepare(ids).await?;
        let (mut wanted, mut seen) = (Wanted::default(), BTreeSet::new());
        let mut next = VecDeque::from_iter(ids.iter().copied());
        while let Some(id) = next.pop_front() {
            if !seen.insert(id) {
                continue;
            }
            match self.reader.get(id).await?.ok_or(Error::NotOffered(id))? {
                GitObject::Exact(kind @ GitKind::Tag, bytes) => {
                    next.extend(links(kind, id, &bytes)?);
                    wanted.tags.push(id);
                }
                GitObject::Exact(GitKind::Commit, _) => wanted.commits.push(id),
                GitObject::Exact(GitKind::Tree, _) => wanted.trees.push(id),
                GitObject::Exact(GitKind::Blob, _)
                | GitObject::File(_)
                | GitObject::Amended(..) => wanted.blobs.push(id),
            }
        }
        Ok(wanted)
    }

    /// The commits that those of `ids` which are here stand for.
    pub(super) async fn known_commits(&mut self, ids: &[GitId]) -> Result<Vec<GitId>> {
        let known = ids.iter().zip(self.reader.prepare(ids).await?).filter(|it| it.1);
        Ok(self.sort_out(&Vec::from_iter(known.map(|it| *it.0))).await?.commits)
    }

    /// What a client that has `common` needs, to have `tips`. It may be given the history behind its `open_ends`,
    /// even if `tips` do not lead there.
    pub(super) async fn extent(
        &mut self,
        request: &Request<'_>,
        (tips, open_ends): (&[GitId], &[GitId]),
        common: &[GitId],
        refs: &Refs,
    ) -> Result<Extent> {
        let mut held = self.known_commits(&Vec::from_iter(request.shallow.iter().copied())).await?;
        held.extend(common);
        let (new, had, news) = if request.deepens() {
            let had = self.reach(&held, &request.shallow).await?;
            let (all, news) = self.deepen(request, (tips, open_ends), refs).await?;
            (&all - &had, had, news)
        } else {
            let (new, had) = self.difference(tips, &held, &request.shallow).await?;
            (new, had, Vec::new())
        };
        Ok(Extent { new: self.parents_first(new), had, news })
    }

    /// The history of `from`, which stops at `ends`.
    pub(super) async fn reach(
        &mut self,
        from: &[GitId],
        ends: &BTreeSet<GitId>,
    ) -> Result<BTreeSet<GitId>> {
        Ok(self.difference(from, &[], ends).await?.0)
    }

    /// The commits that `tips` reach and `held` do not, and some that `held` reach.
    ///
    /// As git does, it goes by dates, and stops once only the client's commits are left. So it reads about as many
    /// as it sends. A wrong date only makes it send some that the client has.
    async fn difference(
        &mut self,
        tips: &[GitId],
        held: &[GitId],
        ends: &BTreeSet<GitId>,
    ) -> Result<(BTreeSet<GitId>, BTreeSet<GitId>)> {
        let (mut new, mut had, mut waiting) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        let mut queue = BinaryHeap::new();
        let held = held.iter().map(|id| (*id, true));
        let mut met = Vec::from_iter(held.chain(tips.iter().map(|id| (*id, false))));
        loop {
            for (id, is_had) in std::mem::take(&mut met) {
                let is_news =
                    if is_had { had.insert(id) } else { !had.contains(&id) && new.insert(id) };
                if is_news {
                    _ = if is_had { waiting.remove(&id) } else { waiting.insert(id) };
                    queue.push((self.commit(id).await?.seconds, is_had, id));
                }
            }
            let Some((_, is_had, id)) = queue.pop().filter(|_| !waiting.is_empty()) else {
                return Ok((&new - &had, had));
            };
            if (is_had || waiting.remove(&id)) && !ends.contains(&id) {
                met.extend(self.commits[&id].parents.iter().map(|parent| (*parent, is_had)));
            }
        }
    }

    /// All the commits that the client is to have of `tips`, and what it must be told of its new ends.
    async fn deepen(
        &mut self,
        request: &Request<'_>,
        (tips, open_ends): (&[GitId], &[GitId]),
        refs: &Refs,
    ) -> Result<(BTreeSet<GitId>, Vec<String>)> {
        let mut excluded = Vec::new();
        for name in BTreeSet::from_iter(&request.not) {
            let found =
                refs.all.iter().find(|it| it.name.short() == *name || it.name.to_string() == *name);
            excluded.push(
                found
                    .ok_or_else(|| Error::Declined(format!("there is no ref {name:.200}")))?
                    .commit,
            );
        }
        let excluded = self.reach(&excluded, &BTreeSet::new()).await?;
        let (mut from, mut limit) = (tips.to_vec(), request.depth);
        if request.has("deepen-relative") || limit == Some(UNLIMITED) {
            (from, limit) = (open_ends.to_vec(), limit.map(|depth| depth.saturating_add(1)));
        }
        // As in git, a ref that is left out altogether does not end, unless they all are.
        let mut within = Vec::new();
        for id in &from {
            within.extend((!self.is_left_out(*id, request, &excluded).await?).then_some(*id));
        }
        let mut seen = BTreeSet::from_iter(if within.is_empty() { from } else { within });
        let mut queue = VecDeque::from_iter(seen.iter().map(|id| (*id, 1)));
        let (mut ends, mut news, mut starts) = (request.shallow.clone(), Vec::new(), tips.to_vec());
        let mut new_ends = Vec::new();
        while let Some((id, depth)) = queue.pop_front() {
            let (parents, mut is_an_end) = (self.commit(id).await?.parents, false);
            for parent in parents {
                if limit.is_some_and(|limit| depth >= limit)
                    || self.is_left_out(parent, request, &excluded).await?
                {
                    is_an_end = true;
                } else if seen.insert(parent) {
                    queue.push_back((parent, depth + 1));
                }
            }
            if is_an_end && ends.insert(id) {
                new_ends.push(id);
            } else if !is_an_end && ends.remove(&id) {
                news.push(format!("unshallow {id}"));
                starts.push(id);
            }
        }
        // An end may lie behind a merge that is one too. A client that was told of it would later claim to have it.
        let all = self.reach(&starts, &ends).await?;
        let new_ends = new_ends.iter().filter(|id| all.contains(id));
        let news = new_ends.map(|id| format!("shallow {id}")).chain(news).collect();
        Ok((all, news))
    }

    async fn is_left_out(
        &mut self,
        id: GitId,
        request: &Request<'_>,
        excluded: &BTreeSet<GitId>,
    ) -> Result<bool> {
        Ok(excluded.contains(&id) || Some(self.commit(id).await?.seconds) < request.since)
    }

    fn parents_first(&self, mut left: BTreeSet<GitId>) -> Vec<GitId> {
        let mut by_date = Vec::from_iter(left.iter().map(|id| (self.commits[id].seconds, *id)));
        by_date.sort_unstable();
        let mut stack = Vec::from_iter(by_date.into_iter().rev().map(|(_, id)| (id, false)));
        let mut ordered = Vec::with_capacity(left.len());
        while let Some((id, follows_its_parents)) = stack.pop() {
            if follows_its_parents {
                ordered.push(id);
            } else if left.remove(&id) {
                stack.push((id, true));
                stack.extend(self.commits[&id].parents.iter().map(|parent| (*parent, false)));
            }
        }
        ordered
    }
}
