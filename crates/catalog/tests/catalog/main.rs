//! The catalog on an engine that counts its calls, and can lose or delay them.

mod commits;
mod costs;
mod guides;
mod keys;
mod late_writes;
mod memos;
mod outdated;
mod paths;
mod repositories;
mod squashes;
mod trees;
mod watched;

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use tessera_catalog::{Catalog, Change, CommitId, File, Proposal, Repository, Snapshot};
use tessera_metadata::Metadata;
use tessera_objects::Objects;
use tessera_store::{DeclaredFile, Origin, RepositoryId, Settings, Store, WriteOptions};

use crate::watched::Watched;

struct World {
    engine: Arc<Watched>,
    store: Store,
    catalog: Catalog,
    repository: Repository,
}

impl World {
    /// A store with one repository, `ada/engine`.
    async fn new() -> Self {
        let engine = Arc::new(Watched::default());
        let store =
            Store::new(Metadata::new(engine.clone(), 4), Objects::in_memory(), Settings::default());
        let catalog = Catalog::new(store.clone());
        let repository = create(&catalog, "ada/engine").await;
        Self { engine, store, catalog, repository }
    }

    /// The same catalog, as a node with empty caches sees it.
    fn other_node(&self) -> Catalog {
        Catalog::new(self.store.clone())
    }

    async fn upload(&self, text: &str) -> File {
        upload(&self.store, self.repository.id, text).await
    }

    async fn at(&self, revision: &str) -> Option<Snapshot> {
        self.catalog.locate(&self.repository.name, revision).await.unwrap().unwrap().snapshot
    }

    async fn paths(&self) -> Vec<String> {
        let tree = self.catalog.tree(self.repository.id, self.at("main").await.unwrap().head.tree);
        tree.files("", "", usize::MAX).await.unwrap().into_iter().map(|(path, _)| path).collect()
    }
}

async fn upload(store: &Store, repository: RepositoryId, text: &str) -> File {
    let content = Bytes::from(text.to_owned());
    let file = File::inline(&content);
    let claim = DeclaredFile { size: file.size, sha256: Some(file.sha256) };
    let options = WriteOptions { like: Vec::new(), origin: Origin::User, inline: true };
    let body = futures::stream::iter([Ok::<_, Infallible>(content)]);
    store.write(repository, claim, options, body).await.unwrap();
    file
}

async fn create(catalog: &Catalog, name: &str) -> Repository {
    let name = name.parse().unwrap();
    catalog.create(&name, catalog.new_id(&name), false, "ada").await.unwrap()
}

fn put(path: &str, file: File) -> Change {
    Change::Put(path.to_owned(), file)
}

fn proposal(changes: impl IntoIterator<Item = Change>) -> Proposal {
    Proposal {
        inline: Default::default(),
        id: CommitId::random(),
        branch: "main".to_owned(),
        rebase: None,
        parent: None,
        title: "Update".to_owned(),
        message: String::new(),
        author: "ada".to_owned(),
        changes: changes.into_iter().collect(),
    }
}
