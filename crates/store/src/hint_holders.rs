//! Which files a hint keeps, when more files hold its chunk than it has room for.
//!
//! A hint keeps the newest few, because the older ones may have been purged. But a popular base has
//! thousands of newer fine-tunes, which are mostly private or short-lived. So when a file has to make
//! room, it may stay on as the hint's *oldest* holder, as its *oldest public* holder, or as both.
//!
//! Invariant (knowing a hash grants nothing): what a client is offered does not depend on whether a
//! stranger's private file held the same bytes before. Such a file takes no room from a newer one, and
//! is never the oldest public holder. It may be the oldest holder, so only the server uses that one.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use futures::future::BoxFuture;
use tessera_metadata::Metadata;
use tessera_runtime::Timestamp;
use tokio::sync::Mutex;

use crate::hint::Addition;
use crate::{FileId, Hint, RepositoryId, Result, Store};

/// Says whether anyone may read a repository. The catalog provides it, and it guides only
/// deduplication, so a wrong answer costs space and opens nothing.
pub type IsPublic = for<'a> fn(&'a Metadata, RepositoryId) -> BoxFuture<'a, Result<bool>>;

/// A file that holds a chunk, and the chunk's offset in it.
pub type Holder = (FileId, u64);

const NEWEST_HOLDERS: usize = 4;

impl Hint {
    /// Every holder, from the oldest to the newest. One may appear twice.
    pub fn oldest_first(&self) -> impl DoubleEndedIterator<Item = Holder> + '_ {
        self.oldest.into_iter().chain(self.offerable())
    }

    /// The holders that an answer to a client may be chosen from, oldest first.
    pub(crate) fn offerable(&self) -> impl DoubleEndedIterator<Item = Holder> + '_ {
        self.oldest_public.into_iter().chain(self.places.iter().rev().copied())
    }

    /// Keeps the holders that `keep` is true of. It may also change them.
    pub fn retain(&mut self, mut keep: impl FnMut(&mut Holder) -> bool) {
        self.places.retain_mut(&mut keep);
        self.oldest.take_if(|holder| !keep(holder));
        self.oldest_public.take_if(|holder| !keep(holder));
    }

    /// Makes a file the newest holder, in place of any other of its repository. Returns the file of
    /// another repository that had to make room.
    pub(crate) fn push(&mut self, holder @ (file, _): Holder) -> Option<Holder> {
        self.places.retain(|(other, _)| other.repository != file.repository);
        self.places.insert(0, holder);
        self.places.split_off(self.places.len().min(NEWEST_HOLDERS)).pop()
    }

    /// The holders in the order in which a whole file of `repository` tries them, a few at a time.
    ///
    /// Its own repository's come first. Then come the oldest, which is probably the base of a
    /// fine-tune, together with the newest, which may be a nearer ancestor.
    pub(crate) fn in_turn(&self, repository: RepositoryId) -> Vec<Vec<Holder>> {
        let (own, mut others): (Vec<_>, Vec<_>) =
            self.oldest_first().partition(|(file, _)| file.repository == repository);
        others.dedup();
        let ends = [others.first(), self.oldest_public.as_ref(), others.last()];
        let (ends, rest) = others.iter().partition(|holder| ends.contains(&Some(holder)));
        let singly = |holders: Vec<Holder>| holders.into_iter().map(|holder| vec![holder]);
        singly(own).rev().chain([ends]).chain(singly(rest)).collect()
    }
}

/// What one write has found out about the files in its hints, which mostly name the same few.
pub(crate) struct Holders<'a> {
    store: &'a Store,
    /// `None` for a file that has gone. Each lock is held during a lookup, so that it is made once.
    created: Mutex<BTreeMap<FileId, Option<Timestamp>>>,
    is_public: Mutex<BTreeMap<RepositoryId, bool>>,
}

#[tessera_runtime::boxed]
impl<'a> Holders<'a> {
    pub(crate) fn new(store: &'a Store) -> Self {
        Self { store, created: Mutex::default(), is_public: Mutex::default() }
    }

    /// Adds a holder to a hint, and returns whether that changed it. Metadata is read only if the
    /// hint is full and names no file of the holder's repository.
    pub(crate) async fn add(&self, hint: &mut Hint, holder: Holder) -> bool {
        if hint.places.contains(&holder) {
            return false;
        }
        if let Some(leaving) = hint.push(holder) {
            self.keep_if_oldest(hint, leaving).await.ok();
        }
        true
    }

    async fn keep_if_oldest(&self, hint: &mut Hint, leaving: Holder) -> Result<()> {
        let Some(created) = self.created(leaving.0).await? else { return Ok(()) };
        let is_outranked = match hint.oldest_public {
            Some((other, _)) => {
                self.is_older(other, created).await? && self.is_public(other.repository).await?
            }
            None => false,
        };
        if !is_outranked && self.is_public(leaving.0.repository).await? {
            hint.oldest_public = Some(leaving);
        }
        match hint.oldest {
            Some((other, _)) if self.is_older(other, created).await? => {}
            _ => hint.oldest = Some(leaving),
        }
        Ok(())
    }

    /// The public file of another repository that the most of a file's hints name, and of those the
    /// oldest. It must be named by a quarter of them.
    ///
    /// A private file has none. Otherwise anyone could publish some bytes, and learn from the offers
    /// that they get whether a stranger has since uploaded those bytes in private.
    pub(crate) async fn base(&self, file: FileId, hints: &[Addition]) -> Result<Option<FileId>> {
        let mut named = Vec::<(FileId, usize)>::new();
        for (other, _) in hints.iter().filter_map(Addition::earlier).flat_map(Hint::offerable) {
            match named.iter_mut().find(|(known, _)| *known == other) {
                Some((_, times)) => *times += 1,
                None => named.push((other, 1)),
            }
        }
        named.retain(|(it, times)| it.repository != file.repository && 4 * times >= hints.len());
        if named.is_empty() || !self.is_public(file.repository).await? {
            return Ok(None);
        }
        named.sort_by_key(|(_, times)| std::cmp::Reverse(*times));
        for (other, _) in named {
            if self.is_public(other.repository).await? {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }

    /// Whether a file still exists, and is no newer than `time`.
    async fn is_older(&self, file: FileId, time: Timestamp) -> Result<bool> {
        Ok(self.created(file).await?.is_some_and(|created| created <= time))
    }

    async fn created(&self, file: FileId) -> Result<Option<Timestamp>> {
        match self.created.lock().await.entry(file) {
            Entry::Occupied(known) => Ok(*known.get()),
            Entry::Vacant(unknown) => {
                let root = self.store.live_root(file).await?;
                Ok(*unknown.insert(root.map(|root| root.value.created)))
            }
        }
    }

    async fn is_public(&self, repository: RepositoryId) -> Result<bool> {
        let Some(ask) = self.store.0.is_public.get() else { return Ok(false) };
        match self.is_public.lock().await.entry(repository) {
            Entry::Occupied(known) => Ok(*known.get()),
            Entry::Vacant(unknown) => {
                Ok(*unknown.insert(ask(self.store.metadata(), repository).await?))
            }
        }
    }
}

impl Store {
    /// Tells this handle how to find out which repositories are public. Until then none is.
    pub fn learn_visibility(&self, is_public: IsPublic) {
        self.0.is_public.get_or_init(|| is_public);
    }
}
