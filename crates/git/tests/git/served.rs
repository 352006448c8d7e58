//! A repository that is changed as the API does it, and a clone that fetches from it and pushes to it.

use std::collections::BTreeMap;

use bytes::Bytes;
use tempfile::TempDir;
use tessera_catalog::{Catalog, Change, CommitId, File, GitId, Repository, Tree};
use tessera_git::wire::{PackReply, Protocol};
use tessera_git::{Command, Error, Fetch, Objects, Push, Refs, Update};
use tessera_metadata::Metadata;
use tessera_store::{Settings, Store};

use crate::{proposal, run};

pub(crate) const RULES: &str = ".gitattributes";

pub(crate) struct Served {
    pub(crate) store: Store,
    pub(crate) catalog: Catalog,
    pub(crate) repository: Repository,
    clone: TempDir,
}

impl Served {
    pub(crate) async fn new() -> Self {
        let (metadata, objects) = (Metadata::in_memory(4), tessera_objects::Objects::in_memory());
        let store = Store::new(metadata, objects, Settings::default());
        let (catalog, name) = (Catalog::new(store.clone()), "ada/engine".parse().unwrap());
        let repository = catalog.create(&name, catalog.new_id(&name), false, "ada").await.unwrap();
        let served = Self { store, catalog, repository, clone: TempDir::new().unwrap() };
        served.git("git init -q -b main");
        served
    }

    pub(crate) fn objects(&self) -> Objects<'_> {
        Objects { catalog: &self.catalog, store: &self.store, repository: self.repository.id }
    }

    pub(crate) fn git_with(&self, script: &str, input: &[u8]) -> Vec<u8> {
        run(self.clone.path(), script, input)
    }

    pub(crate) fn git(&self, script: &str) -> String {
        String::from_utf8(self.git_with(script, b"")).unwrap()
    }

    pub(crate) async fn inline(&self, content: impl AsRef<[u8]>) -> File {
        self.objects().import_inline(Bytes::copy_from_slice(content.as_ref())).await.unwrap()
    }

    pub(crate) async fn large(&self, content: &str) -> File {
        let file = self.inline(content).await;
        File::lfs(file.sha256, file.size)
    }

    /// A node that has nothing in memory makes it.
    pub(crate) async fn commit(&self, changes: Vec<Change>) -> tessera_catalog::Result<()> {
        let (node, proposal) =
            (Catalog::new(self.store.clone()), proposal(CommitId::random(), changes));
        node.commit(&self.repository, &proposal).await.map(drop)
    }

    pub(crate) async fn put(&self, files: &[(&str, File)]) {
        let changes = files.iter().map(|(path, file)| Change::Put((*path).into(), *file));
        self.commit(changes.collect()).await.unwrap();
    }

    async fn refs(&self) -> (Refs, GitId) {
        let refs = self.catalog.git_refs(self.repository.id).await.unwrap().0;
        let head = refs[0].commit;
        (Refs::new(refs, tessera_catalog::RefName::main()), head)
    }

    pub(crate) async fn tree(&self) -> Tree<'_> {
        let head = self.catalog.refs(self.repository.id).await.unwrap()[0].1;
        self.catalog.tree(self.repository.id, head.tree)
    }

    /// Fetches all history, and makes the clone's branch and index those of the head.
    pub(crate) async fn fetch(&self) -> Result<(), Error> {
        let (refs, head) = self.refs().await;
        let request = Fetch { wants: vec![head], ..Fetch::default() }.request(Protocol::Two);
        let reply = self.objects().answer(&Command::parse(&request)?, &refs, false).await?;
        let (mut lines, mut sender) = (PackReply::default(), reply.pack.unwrap());
        let mut pack = lines.read(&reply.start)?.to_vec();
        while let Some(bytes) = sender.next().await? {
            pack.extend(lines.read(&bytes)?);
        }
        let script =
            format!("git index-pack --stdin; git update-ref HEAD {head}; git read-tree HEAD");
        self.git_with(&script, &pack);
        Ok(())
    }

    /// Checks a push of the clone's branch, as a thin pack.
    pub(crate) async fn check_push(&self) -> Result<Push<'_>, Error> {
        let ((refs, old), new) = (self.refs().await, self.git("git rev-parse HEAD"));
        let pack = "git pack-objects -q --revs --thin --stdout --delta-base-offset";
        let pack = self.git_with(pack, format!("HEAD\n^{old}\n").as_bytes());
        let update =
            Update { name: "refs/heads/main".into(), old: Some(old), new: new.trim().parse().ok() };
        let allowed = refs.judge(&[update]).remove(0)?.unwrap();
        Push::check(self.objects(), vec![allowed], pack.into()).await
    }

    pub(crate) async fn push(&self) -> Result<(), Error> {
        let mut push = self.check_push().await?;
        push.store().await?;
        let moves = push.moves(&self.refs().await.0).await?;
        Ok(self.catalog.move_git_refs(&self.repository, &moves).await.map(drop)?)
    }

    /// The files that a checkout gives to git-lfs although they are inline, or the other way round.
    pub(crate) async fn misread(&self) -> BTreeMap<String, File> {
        self.fetch().await.unwrap();
        let files = self.tree().await.files("", "", usize::MAX).await.unwrap();
        let paths = String::from_iter(files.iter().map(|it| format!("{}\0", it.0)));
        let script = "git check-attr --cached -z --stdin filter 2>/dev/null";
        let answers = String::from_utf8(self.git_with(script, paths.as_bytes())).unwrap();
        let filters = Vec::from_iter(answers.split('\0').skip(2).step_by(3));
        assert_eq!(filters.len(), files.len());
        let files = files.into_iter().zip(filters);
        files.filter(|((_, file), filter)| file.lfs != (*filter == "lfs")).map(|it| it.0).collect()
    }

    pub(crate) async fn assert_read_rightly(&self) {
        let misread = Vec::from_iter(self.misread().await.into_keys().take(9));
        let rules = "git ls-files -s '*.gitattributes' | while read _ id _ path; do
            echo \"== $path\"; git cat-file blob $id | head -40 | cat -v; done";
        assert!(misread.is_empty(), "{misread:?}\n{}", self.git(rules));
    }
}
