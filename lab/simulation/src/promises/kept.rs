//! **kept**: migration never loses or rolls back what was acknowledged.
//!
//! The ledger holds only what clients were told. Once the legacy hub is off, all of it must be true.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tessera_catalog::{CommitId, RefName, RepositoryName};
use tessera_chunking::Sha256;
use tessera_hub::Result;
use tessera_runtime::ErrorKind;

use super::exact;
use crate::Promise;
use crate::content::{Content, by_hash};
use crate::node::Node;

/// What clients are owed under one repository's name.
#[derive(Clone, Default)]
pub(crate) struct Owed {
    /// Whether the repository must exist.
    pub(crate) exists: bool,
    /// Files on `main`.
    pub(crate) paths: BTreeMap<String, Content>,
    /// Commits in the history of `main`.
    pub(crate) commits: BTreeSet<CommitId>,
    /// Where each tag stands, or that it is gone.
    pub(crate) tags: BTreeMap<RefName, Option<CommitId>>,
    /// Objects that no commit names, or that they were purged.
    pub(crate) objects: BTreeMap<Sha256, Option<Content>>,
    /// Paths of incarnations whose deletion was acknowledged.
    pub(crate) buried: BTreeSet<String>,
}

/// The account of one name. A deletion that has no known outcome may take effect at any time, so
/// nothing is owed after one.
pub(crate) struct Ledger {
    pub(crate) name: RepositoryName,
    account: Mutex<(Owed, Era)>,
}

/// Changes whenever the name's deletion begins or ends.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Era {
    begun: u32,
    ended: u32,
}

impl Ledger {
    pub(crate) fn new(name: RepositoryName) -> Self {
        Self { name, account: Mutex::default() }
    }

    pub(crate) fn now(&self) -> (Owed, Era) {
        self.account.lock().clone()
    }

    pub(crate) fn era(&self) -> Era {
        self.account.lock().1
    }

    /// Enters the result of an operation that began in `era`, unless a deletion overlapped it.
    pub(crate) fn enter<T>(&self, era: Era, entry: impl FnOnce(&mut Owed) -> T) {
        let (owed, now) = &mut *self.account.lock();
        if *now == era && era.begun == era.ended {
            entry(owed);
        }
    }

    /// Cancels all debts, and returns the paths that success will bury.
    pub(crate) fn deletion_begins(&self) -> Vec<String> {
        let (owed, era) = &mut *self.account.lock();
        era.begun += 1;
        let Owed { paths, buried, .. } = std::mem::take(owed);
        owed.buried = buried;
        paths.into_keys().collect()
    }

    pub(crate) fn deletion_ended(&self, buried: Vec<String>) {
        let (owed, era) = &mut *self.account.lock();
        era.ended += 1;
        owed.buried.extend(buried);
    }

    /// Checks every debt, on a healthy node.
    pub(crate) async fn settle(&self, node: &Node) {
        let problem = match self.first_unpaid(node).await {
            Ok(None) => return,
            Ok(Some(problem)) => problem,
            Err(error) => error.to_string(),
        };
        node.world().violate(Promise::Kept, format!("in {}, {problem}", self.name));
    }

    async fn first_unpaid(&self, node: &Node) -> Result<Option<String>> {
        let (Node { hub, caller, .. }, name, (owed, _)) = (node, &self.name, self.now());
        let info = match hub.info(caller, name, "main", true).await {
            Err(error) if error.kind() == ErrorKind::NotFound && !owed.exists => {
                return Ok(None);
            }
            info => info?,
        };
        if let Some((path, _)) = info.files.iter().find(|(path, _)| owed.buried.contains(path)) {
            return Ok(Some(format!("{path} is back from a deleted incarnation")));
        }
        for (path, content) in &owed.paths {
            let ticket = hub.resolve(caller, name, "main", path).await?.ticket;
            exact::download(node, &ticket, content).await?;
        }

        let history = hub.history(caller, name, "main", None, 1_000).await?.items;
        if let Some(id) = owed.commits.iter().find(|id| history.iter().all(|it| it.id != **id)) {
            return Ok(Some(format!("commit {id} is not on main")));
        }
        if history.iter().map(|commit| &commit.title).collect::<BTreeSet<_>>().len() < history.len()
        {
            return Ok(Some("a commit was made twice".into()));
        }

        let refs: BTreeMap<_, _> = hub.refs(caller, name).await?.into_iter().collect();
        if let Some((tag, at)) = owed.tags.iter().find(|(tag, at)| refs.get(*tag) != at.as_ref()) {
            return Ok(Some(format!("tag {} is not at {at:?}", tag.short())));
        }
        for (sha256, content) in &owed.objects {
            match (hub.offer_downloads(caller, name, &[by_hash(*sha256)]).await?.remove(0), content)
            {
                (Some((_, ticket)), Some(content)) => {
                    exact::download(node, &ticket, content).await?
                }
                (None, None) => {}
                (None, Some(content)) => return Ok(Some(format!("object {content} is missing"))),
                (Some(_), None) => return Ok(Some(format!("purged object {sha256} is back"))),
            }
        }
        Ok(None)
    }
}
