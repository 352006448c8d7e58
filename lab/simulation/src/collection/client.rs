//! What the clients of the collection story do.

use std::convert::Infallible;
use std::sync::Arc;

use futures::stream;
use tessera_metadata::Transaction;
use tessera_store::{DeclaredFile, Error, RepositoryId, Result, WriteOptions};

use super::{NEVER, Plot, chunked};
use crate::Promise;
use crate::content::Content;
use crate::dice::{below, chance, one_of};
use crate::node::Node;
use crate::promises::saved::is_unavailable;
use crate::world::World;

impl Plot {
    pub(super) async fn client(&self, world: &Arc<World>, number: usize) {
        let mut node = Node::start(world, &format!("gateway-{number}"));
        for _ in 0..3 + below(6) {
            let (repository, file) = self.any_file();
            let request = async |node: &Node| match below(100) {
                0..35 => self.upload(node, repository, file).await,
                35..52 => self.copy(node, repository, file).await,
                52..86 => self.purge(node, repository, file).await,
                86..87 => self.delete_repository(node, repository).await,
                _ => self.read(node, repository, file).await,
            };
            node.attempt(request).await;
        }
    }

    fn any_file(&self) -> (RepositoryId, &Content) {
        (one_of(&self.repositories), &self.files[below(self.files.len())])
    }

    pub(super) async fn upload(&self, node: &Node, repository: RepositoryId, file: &Content) {
        let before = self.saved.upload_begins(repository, file);
        let (what, outcome) = if file.chunks.len() > 4 || chance(0.4) {
            node.note(format_args!("uploads {file} as chunks"));
            ("uploads of chunks", chunked::upload(node, repository, file).await)
        } else {
            node.note(format_args!("uploads {file} whole"));
            ("uploads of whole files", self.upload_whole(node, repository, file).await)
        };
        node.note(format_args!("upload of {file}: {outcome:?}"));
        match outcome {
            Ok(()) => {
                self.saved.acknowledged(repository, file, before);
                node.world().trace.count(what, 1);
            }
            // An attempt at a pin that lands late replaces the pin, and so ends the upload.
            Err(Error::Retired | Error::UploadEnded) => {}
            Err(Error::Gone { .. })
                if self.upload_timeout != NEVER || is_deleted(node, repository).await => {}
            Err(error) if is_unavailable(&error) => {}
            Err(error) => {
                let what = format!("an upload of {file} that nobody ended has failed: {error}");
                node.world().violate(Promise::Reachable, what);
            }
        }
    }

    async fn upload_whole(
        &self,
        node: &Node,
        repository: RepositoryId,
        file: &Content,
    ) -> Result<()> {
        let claim = DeclaredFile { size: file.size(), sha256: Some(file.sha256) };
        let like = self.files.iter().filter(|_| chance(0.6)).map(|other| other.sha256).collect();
        let body = stream::iter([Ok::<_, Infallible>(file.bytes.clone())]);
        let options = WriteOptions { like, ..WriteOptions::default() };
        node.store.write(repository, claim, options, body).await.map(drop)
    }

    pub(super) async fn copy(&self, node: &Node, from: RepositoryId, file: &Content) {
        let to = one_of(&self.repositories);
        node.note(format_args!("copies {file}"));
        let before = self.saved.upload_begins(to, file);
        if node.store.copy(from, to, &file.sha256).await.is_ok() {
            self.saved.acknowledged(to, file, before);
            node.world().trace.count("copies", 1);
        }
    }

    pub(super) async fn purge(&self, node: &Node, repository: RepositoryId, file: &Content) {
        node.note(format_args!("purges {file}"));
        self.saved.removal_begins(repository, file);
        if node.store.purge(repository, &[file.sha256]).await.is_ok() {
            self.saved.removal_ended(repository, file);
            node.world().trace.count("purges", 1);
        }
    }

    async fn delete_repository(&self, node: &Node, repository: RepositoryId) {
        node.note(format_args!("deletes repository {repository}"));
        self.files.iter().for_each(|file| self.saved.removal_begins(repository, file));
        let mut transaction = Transaction::new(repository.partition());
        node.store.retire(&mut transaction, repository);
        if node.store.metadata().commit(transaction).await.is_ok() {
            node.world().trace.count("repositories deleted", 1);
        }
    }

    async fn read(&self, node: &Node, repository: RepositoryId, file: &Content) {
        node.note(format_args!("reads {file}"));
        self.saved.read(node, repository, file).await;
    }
}

async fn is_deleted(node: &Node, repository: RepositoryId) -> bool {
    let retired = node.world().truth.get(&repository.key::<tessera_store::Retired>()).await;
    retired.is_ok_and(|retired| retired.is_some())
}
