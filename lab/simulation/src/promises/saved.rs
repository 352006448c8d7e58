//! **saved**: once an upload is acknowledged, it can be read until someone asks for its removal.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tessera_chunking::Sha256;
use tessera_runtime::ErrorKind;
use tessera_store::{Error, RepositoryId};

use super::exact;
use crate::Promise;
use crate::content::Content;
use crate::node::Node;

/// What clients have been told of each file of each repository.
#[derive(Default)]
pub(crate) struct Saved(Mutex<BTreeMap<(RepositoryId, Sha256), Standing>>);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Standing {
    is_owed: bool,
    removals: Removals,
}

/// A removal that never ended may still take effect, at any time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Removals {
    begun: u32,
    ended: u32,
}

impl Saved {
    fn with<T>(
        &self,
        repository: RepositoryId,
        file: &Content,
        change: impl FnOnce(&mut Standing) -> T,
    ) -> T {
        change(self.0.lock().entry((repository, file.sha256)).or_default())
    }

    pub(crate) fn upload_begins(&self, repository: RepositoryId, file: &Content) -> Removals {
        self.with(repository, file, |standing| standing.removals)
    }

    /// The file is owed from now on, unless a removal overlapped its upload.
    pub(crate) fn acknowledged(&self, repository: RepositoryId, file: &Content, before: Removals) {
        self.with(repository, file, |standing| {
            standing.is_owed |= standing.removals == before && before.begun == before.ended;
        });
    }

    pub(crate) fn removal_begins(&self, repository: RepositoryId, file: &Content) {
        self.with(repository, file, |standing| {
            standing.is_owed = false;
            standing.removals.begun += 1;
        });
    }

    pub(crate) fn removal_ended(&self, repository: RepositoryId, file: &Content) {
        self.with(repository, file, |standing| standing.removals.ended += 1);
    }

    /// Reads part of a file. If it was owed throughout, only an engine's failure is an excuse.
    pub(crate) async fn read(&self, node: &Node, repository: RepositoryId, file: &Content) {
        let before = self.with(repository, file, |standing| *standing);
        let read = async {
            let root = node.store.root(repository, &file.sha256).await?;
            let root = root.ok_or(Error::NoRoot { sha256: file.sha256 })?;
            let range = exact::some_range(node.world(), file);
            exact::compare(node.world(), node.store.read(&root, range.clone()), file, range).await
        };
        match read.await {
            Ok(()) => node.world().trace.count("reads", 1),
            Err(error) if is_unavailable(&error) && !node.world().is_calm() => {}
            Err(error) => {
                if before.is_owed && self.with(repository, file, |standing| *standing) == before {
                    node.world().violate(Promise::Saved, format!("{file} cannot be read: {error}"));
                }
            }
        }
    }
}

pub(crate) fn is_unavailable(error: &Error) -> bool {
    matches!(error, Error::Metadata(_) | Error::Objects(_))
        && matches!(error.kind(), ErrorKind::Retry | ErrorKind::OutcomeUnknown)
}
