//! Where the refs stood when a token last began to list `lfs-files`, and what has named an object since.
//!
//! Invariant (saved): a purge takes no object that a commit has added, or a branch or tag has gained, since its
//! token's listing began (`models/cleanup.pml`). Commits never change, so the heads of that moment tell the later
//! ones from the earlier, and no commit or tag has to write anything for it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::{ErrorKind, Reserve};
use tessera_store::RepositoryId;

use crate::{
    Catalog, Commit, CommitId, Digest, Error, File, Head, RefName, RepositoryName, Result,
    TagObject, Twin,
};

/// So many take 112 kB.
const HEADS_IN_A_RECORD: usize = 4000;

/// Some of one token's heads, each under the digest of its ref's name.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ListedRefs(Vec<(Digest, CommitId)>);

impl Record for ListedRefs {
    const TABLE: &'static str = tessera_metadata::table!("listed-refs", WithRepository(Moved));
    const REPEATABLE: bool = true;
}

fn prefix(repository: RepositoryId, token: Digest) -> Key<ListedRefs> {
    repository.key().with(token.0)
}

/// Where the refs stood as one client began to list, which that client keeps. Another's listing with the same
/// token replaces the record, but not this.
#[derive(Clone)]
pub struct SeenRefs(Vec<(Digest, CommitId)>);

impl SeenRefs {
    /// So many take 448 bytes of a cookie.
    const MOST: usize = 8;
}

impl fmt::Display for SeenRefs {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, head)| write!(out, "{}{head}", hex::encode(name.0)))
    }
}

impl FromStr for SeenRefs {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let bytes = hex::decode(text).map_err(drop)?;
        let (refs @ [_, ..], []) = bytes.as_chunks::<28>() else { return Err(()) };
        let read = |it: &[u8; 28]| Some((Digest(*it.first_chunk()?), CommitId(*it.last_chunk()?)));
        refs.iter().map(read).collect::<Option<_>>().map(Self).ok_or(())
    }
}

/// One purge's search through what came after its token's listing. If a commit overtakes the purge, only
/// that is left to search.
#[derive(Clone)]
pub struct SinceListing {
    pub(crate) token: Digest,
    seen: Option<SeenRefs>,
    /// Where refs stood at the listing, or at a later search.
    heads: Option<BTreeMap<Digest, CommitId>>,
    /// The commits that those reach. Nothing needs them until a ref has moved.
    commits: Option<BTreeSet<CommitId>>,
}

impl SinceListing {
    /// A search that has yet to begin.
    pub fn of(token: Digest) -> Self {
        Self { token, seen: None, heads: None, commits: None }
    }

    /// The same, for a client that may show where it has `seen` the refs.
    #[must_use]
    pub fn showing(self, seen: Option<SeenRefs>) -> Self {
        Self { seen, ..self }
    }

    /// Whose listing it is.
    pub fn token(&self) -> Digest {
        self.token
    }
}

/// The heads of a repository's history. One whose branch was deleted or squashed has no name.
pub(crate) type Heads = Vec<(Option<RefName>, CommitId)>;

pub(crate) fn by_digest(heads: &[(Option<RefName>, CommitId)]) -> BTreeMap<Digest, CommitId> {
    heads.iter().map(|(name, head)| (digest(name.as_ref(), *head), *head)).collect()
}

/// Stands among the heads of a listing from before the switch.
fn from_the_hub() -> Digest {
    Digest::of("from the legacy hub")
}

fn digest(name: Option<&RefName>, head: CommitId) -> Digest {
    Digest::of(name.map_or_else(|| head.to_string(), RefName::to_string))
}

#[tessera_runtime::boxed]
impl Catalog {
    /// What a client may keep of a listing that is about to begin, unless the repository has not switched or has many refs.
    pub async fn refs_to_hand_out(&self, name: &RepositoryName) -> Result<Option<SeenRefs>> {
        let found = self.lookup(name).await?;
        let Some(found) = found.filter(|it| it.authority.is_switched()) else { return Ok(None) };
        let refs = by_digest(&with_refs(Vec::new(), &self.refs(found.id).await?));
        Ok((1..=SeenRefs::MOST).contains(&refs.len()).then(|| SeenRefs(Vec::from_iter(refs))))
    }

    /// Records the refs of a listing that the legacy hub has answered, from its first page.
    pub async fn note_legacy_refs(
        &self,
        repository: RepositoryId,
        (token, is_first): (Digest, bool),
        refs: Vec<(RefName, CommitId)>,
    ) -> Result<()> {
        let mut heads = by_digest(&Vec::from_iter(refs.into_iter().map(|it| (Some(it.0), it.1))));
        heads.insert(from_the_hub(), CommitId([0; 20]));
        self.note_heads(repository, (token, is_first), heads).await
    }

    /// Records the heads of a listing that `token` is about to be shown. Unless that page `is_first`, an
    /// earlier record stays.
    pub(crate) async fn note_heads(
        &self,
        repository: RepositoryId,
        (token, is_first): (Digest, bool),
        heads: BTreeMap<Digest, CommitId>,
    ) -> Result<()> {
        let heads = Vec::from_iter(heads);
        let write =
            || self.write_listed_refs(prefix(repository, token), repository, &heads, is_first);
        match write().await {
            // Purges make room, and one may be refused until this is written.
            Err(error) if error.kind() == ErrorKind::Full => Reserve::open_to(write()).await,
            written => written,
        }
    }

    async fn write_listed_refs(
        &self,
        prefix: Key<ListedRefs>,
        repository: RepositoryId,
        heads: &[(Digest, CommitId)],
        is_first: bool,
    ) -> Result<()> {
        let old: Vec<_> = self.metadata.scan_all(prefix.clone()).try_collect().await?;
        if !is_first && !old.is_empty() {
            return Ok(());
        }
        let mut parts = heads.chunks(HEADS_IN_A_RECORD);
        for number in 0..parts.len().max(old.len()).max(1) {
            let key = prefix.clone().with((number as u32).to_be_bytes());
            let seen = old.iter().find(|(found, _)| *found == key).map(|(_, seen)| seen);
            let part = ListedRefs(parts.next().unwrap_or_default().to_vec());
            if seen.is_some_and(|seen| seen.value == part) {
                continue;
            }
            let mut transaction = Transaction::new(key.partition());
            self.store.require_alive(&mut transaction, repository);
            transaction.require(&key, seen.map(|seen| seen.version));
            transaction.put(&key, &part);
            if !self.metadata.commit(transaction).await?.is_committed() {
                return Err(Error::Contended);
            }
        }
        Ok(())
    }

    /// The places at which these objects have been named since the listing, or since the last call.
    ///
    /// Each object says whether the token is known to have been shown it. If it was, and its heads were not
    /// recorded, then everything counts as new.
    pub(crate) async fn named_since(
        &self,
        repository: RepositoryId,
        refs: &[(RefName, Head)],
        objects: &BTreeMap<Sha256, bool>,
        since: &mut SinceListing,
    ) -> Result<Vec<Twin>> {
        if objects.is_empty() {
            return Ok(Vec::new());
        }
        let (then, has_listed) = match since.heads.take() {
            Some(heads) => (heads, true),
            None => {
                let (mut heads, has_listed) = self.listed_heads(repository, since.token).await?;
                if let Some(SeenRefs(own)) = since.seen.as_ref().filter(|_| has_listed) {
                    heads.retain(|name, head| *name == digest(None, *head));
                    heads.extend(own.iter().copied());
                }
                (heads, has_listed)
            }
        };
        if !has_listed && !objects.values().any(|is_own| *is_own) {
            return Ok(Vec::new());
        }
        let is_judged =
            |file: &File| objects.get(&file.sha256).is_some_and(|is_own| has_listed || *is_own);
        // After the refs, so that a branch which is deleted meanwhile is met as one or the other.
        let mut now = with_refs(self.unnamed_heads(repository).await?, refs);
        // Nothing records the head of a branch that was deleted on the legacy hub, so any commit may be one.
        if then.contains_key(&from_the_hub()) {
            let commits = self.list_commits(repository).await?;
            now.extend(commits.iter().map(|key| (None, Commit::id_in(key))));
        }
        let (mut twins, mut seen_nodes) = (Vec::new(), BTreeSet::new());
        for (name, head) in &now {
            let before = then.get(&digest(name.as_ref(), *head)).copied();
            if before == Some(*head) || matches!(name, Some(RefName::Other(_))) {
                continue;
            }
            let place = name.as_ref().map_or("a deleted branch", RefName::short);
            let mut found = |path: &str, file: &File| {
                twins.extend(is_judged(file).then(|| Twin {
                    sha256: file.sha256,
                    reference: place.to_owned(),
                    path: path.to_owned(),
                    is_inline: !file.lfs,
                    is_listed_now: true,
                }));
            };
            if name.is_some() {
                let tree = self.tree(repository, self.stored_commit(repository, *head).await?.tree);
                let before = match before {
                    Some(before) => self.commit_by_id(repository, before).await?,
                    None => None,
                };
                match before {
                    Some(before) => tree.visit_gained(before.tree, &mut found).await?,
                    None => tree.visit_unseen(&mut seen_nodes, usize::MAX, &mut found).await?,
                }
            }
            if since.commits.is_none() {
                let starts = Vec::from_iter(then.values().map(|head| ((), *head)));
                since.commits =
                    Some(self.reached_from(repository, starts).await?.into_keys().collect());
            }
            let known = since.commits.get_or_insert_default();
            self.visit_added(repository, *head, known, &mut found).await?;
        }
        since.heads = has_listed.then(|| by_digest(&now));
        Ok(twins)
    }

    /// Visits the files that the ancestors of `head` have added, but for the `known` ones, which they then join.
    async fn visit_added(
        &self,
        repository: RepositoryId,
        head: CommitId,
        known: &mut BTreeSet<CommitId>,
        mut visit: impl FnMut(&str, &File),
    ) -> Result<()> {
        let mut to_visit = vec![head];
        while let Some(id) = to_visit.pop() {
            if !known.insert(id) {
                continue;
            }
            let commit = self.stored_commit(repository, id).await?;
            let before = match commit.parent {
                Some(parent) => self.stored_commit(repository, parent).await?.tree,
                None if self.is_squash(repository, id).await? => commit.tree,
                None => Default::default(),
            };
            self.tree(repository, commit.tree).visit_gained(before, &mut visit).await?;
            to_visit.extend(commit.ancestors());
        }
        Ok(())
    }

    /// Also returns whether there is any record of them.
    async fn listed_heads(
        &self,
        repository: RepositoryId,
        token: Digest,
    ) -> Result<(BTreeMap<Digest, CommitId>, bool)> {
        let parts: Vec<_> = self.metadata.scan_all(prefix(repository, token)).try_collect().await?;
        let mut heads = BTreeMap::from_iter(parts.iter().flat_map(|(_, it)| it.value.0.clone()));
        // The legacy hub lists an annotated tag with the id of its own object.
        let keys = Vec::from_iter(heads.values().map(|id| TagObject::key(repository, *id)));
        for (head, object) in heads.values_mut().zip(self.metadata.get_many(&keys).await?) {
            *head = object.map_or(*head, |object| object.value.commit);
        }
        Ok((heads, !parts.is_empty()))
    }

    pub(crate) async fn unnamed_heads(&self, repository: RepositoryId) -> Result<Heads> {
        Ok(self.deleted_heads(repository).await?.into_iter().map(|head| (None, head)).collect())
    }
}

pub(crate) fn with_refs(unnamed: Heads, refs: &[(RefName, Head)]) -> Heads {
    refs.iter().map(|(name, head)| (Some(name.clone()), head.commit)).chain(unnamed).collect()
}
