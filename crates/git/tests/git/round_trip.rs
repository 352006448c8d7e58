//! Packs that the `git` program has made go into the table, and `git` judges what comes out.

use std::collections::BTreeSet;

use bytes::Bytes;
use tempfile::TempDir;
use tessera_catalog::{
    Catalog, Change, CommitId, File, Flaw, GitId, GitKind, GitObject, RefName, Repository,
    lfs_pointer,
};
use tessera_chunking::Sha256;
use tessera_git::wire::{PackReply, Protocol};
use tessera_git::{Differences, Error, Fetch, Objects, Pack, Spool};
use tessera_metadata::{Metadata, Transaction};
use tessera_store::{Settings, Store};

use crate::{proposal, run};

const STRICT: Differences = Differences::Refuse(usize::MAX);
const HISTORY: &str = r#"
git init -q -b main
mkdir large deep deep/er
for n in $(seq 3000); do echo $((n % 7)) > large/part-$n.txt; done
echo secret > deep/er/key; : > empty; echo '#!/bin/sh' > run.sh; chmod +x run.sh; ln -s run.sh link
printf 'version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize 5\n' $(printf large | sha256sum | cut -c-64) > usual.bin
sed 's/$/\r/' usual.bin > odd.bin
git add .; git update-index --add --cacheinfo 160000,1234567890123456789012345678901234567890,vendor
git commit -qm First
git checkout -qb side; echo more > large/part-1500a.txt; git add large; git commit -qm Side
git checkout -q main; git rm -q empty; seq 5000 | git commit -qF -
git merge -q --no-ff side -m Merge
signed=$(git cat-file commit HEAD | sed '/^committer/a gpgsig -----BEGIN PGP SIGNATURE-----\n \n c2lnbmVk\n -----END PGP SIGNATURE-----' | git hash-object -wt commit --stdin)
git reset -q $signed; git tag -am One v1 side; git tag -am Two v2; git -c advice.nestedTag=false tag -am Nested v3 v2
"#;

struct World {
    source: TempDir,
    store: Store,
    catalog: Catalog,
    repository: Repository,
}

impl World {
    async fn new() -> Self {
        let (metadata, objects) = (Metadata::in_memory(4), tessera_objects::Objects::in_memory());
        let store = Store::new(metadata, objects, Settings::default());
        let (catalog, name) = (Catalog::new(store.clone()), "ada/engine".parse().unwrap());
        let repository = catalog.create(&name, catalog.new_id(&name), false, "ada").await.unwrap();
        // After a commit without objects, later ones keep their proposals' ids, as imported ones do.
        let (id, mut first) = (repository.id, Transaction::new(repository.id.partition()));
        let head = catalog.refs(id).await.unwrap()[0].1;
        let commit = catalog.commit_by_id(id, head.commit).await.unwrap().unwrap();
        let head = commit.put(&mut first, id, CommitId::random());
        RefName::main().put(&mut first, id, Some(head));
        assert!(store.metadata().commit(first).await.unwrap().is_committed());
        let world = Self { source: TempDir::new().unwrap(), store, catalog, repository };
        world.lines(HISTORY);
        world
    }

    fn objects(&self) -> Objects<'_> {
        Objects { catalog: &self.catalog, store: &self.store, repository: self.repository.id }
    }

    fn lines(&self, script: &str) -> Vec<String> {
        let output = String::from_utf8(run(self.source.path(), script, b"")).unwrap();
        output.lines().map(str::to_owned).collect()
    }

    fn id(&self, name: &str) -> GitId {
        self.lines(&format!("git rev-parse {name}"))[0].parse().unwrap()
    }

    fn all_ids(&self) -> Vec<GitId> {
        let lines = self.lines("git rev-list --all --objects --no-object-names");
        lines.iter().map(|id| id.parse().unwrap()).collect()
    }

    /// Gives the catalog git's first commit as a hub's API would list it, less the path `without`.
    async fn list_first_commit(&self, without: &str) -> CommitId {
        let large = self.objects().import_inline(Bytes::from("large")).await.unwrap();
        let mut files = std::collections::BTreeMap::new();
        let mut changes = Vec::new();
        for line in self.lines("git ls-tree -r side~ | grep -v ^160000") {
            let (blob, path) = line[12..].split_once('\t').unwrap();
            if !files.contains_key(blob) {
                let content = run(self.source.path(), &format!("git cat-file blob {blob}"), b"");
                let file = match path.ends_with(".bin") {
                    true => File { blob: blob.parse().unwrap(), lfs: true, ..large },
                    false => self.objects().import_inline(content.into()).await.unwrap(),
                };
                files.insert(blob.to_owned(), file);
            }
            changes.extend((path != without).then(|| Change::Put(path.into(), files[blob])));
        }
        let proposal = proposal(self.id("side~").into(), changes);
        self.catalog.commit(&self.repository, &proposal).await.unwrap().commit
    }

    async fn pack(&self, protocol: Protocol, wants: &[&str], haves: &[&str]) -> (Pack, Vec<GitId>) {
        let ids = |names: &[&str]| Vec::from_iter(names.iter().map(|name| self.id(name)));
        let fetch = Fetch { wants: ids(wants), haves: ids(haves), ..Fetch::default() };
        let version = if protocol == Protocol::Two { 2 } else { 0 };
        let script = format!("GIT_PROTOCOL=version={version} git upload-pack --stateless-rpc .");
        let reply = run(self.source.path(), &script, &fetch.request(protocol));
        let (mut lines, mut spool) = (PackReply::default(), Spool::default());
        for piece in reply.chunks(999) {
            spool.write(&lines.read(piece).unwrap()).unwrap();
        }
        assert!(lines.has_ended());
        (spool.finish().await.unwrap(), fetch.wants)
    }

    async fn import(
        &self,
        protocol: Protocol,
        wants: &[&str],
        haves: &[&str],
    ) -> Result<(), Error> {
        let (pack, wants) = self.pack(protocol, wants, haves).await;
        self.objects().import(pack, &wants, STRICT).await
    }

    /// Makes a new repository of what `objects` gives for the source's refs and all that they name.
    async fn assert_rebuilds(&self, objects: Objects<'_>) {
        let copy = TempDir::new().unwrap();
        run(copy.path(), "git init -q --bare -b main", b"");
        let refs = self.lines("git for-each-ref --format='%(objectname) %(refname)'");
        let mut left = Vec::from_iter(refs.iter().map(|it| it[..40].parse::<GitId>().unwrap()));
        let mut seen = BTreeSet::new();
        while let Some(id) = left.pop() {
            if seen.insert(id) {
                let (kind, bytes) = objects.read(id).await.unwrap().unwrap();
                left.extend(kind.links(&bytes).unwrap());
                let kind = format!("{kind:?}").to_lowercase();
                let made = run(copy.path(), &format!("git hash-object -wt {kind} --stdin"), &bytes);
                assert_eq!(made, format!("{id}\n").into_bytes());
            }
        }
        let script = "while read id name; do git update-ref $name $id; done; git fsck --strict";
        run(copy.path(), script, (refs.join("\n") + "\n").as_bytes());
        assert_eq!(seen, BTreeSet::from_iter(self.all_ids()));
    }

    async fn flaws(&self) -> Vec<Flaw> {
        let flaws = self.catalog.check(self.repository.id.partition()).await.unwrap();
        flaws.into_iter().map(|(_, _, flaw)| flaw).collect()
    }
}

#[tokio::test]
async fn a_repository_is_rebuilt_from_the_table_with_the_same_ids() {
    for protocol in [Protocol::Zero, Protocol::Two] {
        let world = World::new().await;
        // More than a pack may have in memory.
        world.lines("head -c 3000000 /dev/urandom > noise; git add noise; git commit -qm Noise");
        let first = world.list_first_commit("").await;
        let plan = world.objects().plan(&[first], &[]).await.unwrap();
        assert_eq!(plan[0].wants.len(), 2, "the catalog began with a commit of its own");
        world.import(protocol, &["side"], &[]).await.unwrap();
        world.import(protocol, &["main", "v1", "v3"], &["side"]).await.unwrap();
        assert_eq!(world.objects().plan(&[first], &[]).await.unwrap(), []);
        world.assert_rebuilds(world.objects()).await;
        assert_eq!(world.flaws().await, []);
    }
}

#[tokio::test]
async fn a_purged_or_blocked_inline_file_is_withheld_and_a_pointer_is_not() {
    let world = World::new().await;
    world.list_first_commit("").await;
    world.import(Protocol::Two, &["main"], &[]).await.unwrap();
    let purged = [Sha256::of(b"secret\n"), Sha256::of(b"large")];
    world.store.purge(world.repository.id, &purged).await.unwrap();
    let blocklist = tessera_store::Blocklist(world.store.metadata());
    blocklist.set(Sha256::of(b"#!/bin/sh\n"), Some("harmful".into())).await.unwrap();
    for path in ["deep/er/key", "run.sh"] {
        let read = world.objects().read(world.id(&format!("main:{path}"))).await;
        assert!(matches!(read, Err(Error::Withheld(_))), "{path}: {read:?}");
    }
    let pointer = world.objects().read(world.id("main:usual.bin")).await.unwrap();
    assert_eq!(pointer, Some((GitKind::Blob, lfs_pointer(purged[1], 5).into())));
}

#[tokio::test]
async fn no_commit_is_stored_without_its_history_or_with_other_files_than_the_catalogs() {
    let world = World::new().await;
    let lacking =
        async || world.catalog.lacking_git_objects(world.repository.id, &world.all_ids()).await;
    let partial = world.import(Protocol::Two, &["main"], &["side"]).await;
    assert!(matches!(partial, Err(Error::Missing(_))), "{partial:?}");
    assert_eq!(lacking().await.unwrap(), world.all_ids());

    world.list_first_commit("deep/er/key").await;
    let short = world.import(Protocol::Two, &["main"], &[]).await;
    assert!(
        matches!(&short, Err(Error::Differs { path, .. }) if path == "deep/er/key"),
        "{short:?}"
    );
    assert!(lacking().await.unwrap().contains(&world.id("side~")));

    let (pack, wants) = world.pack(Protocol::Two, &["main", "v1", "v3"], &[]).await;
    world.objects().import(pack, &wants, Differences::Accept).await.unwrap();
    assert_eq!(lacking().await.unwrap(), []);
}

#[tokio::test]
async fn objects_go_with_a_copy_and_with_a_deletion() {
    let world = World::new().await;
    world.import(Protocol::Two, &["main", "v1", "v3"], &[]).await.unwrap();
    let (catalog, from, name) = (&world.catalog, world.repository.id, "ada/copy".parse().unwrap());
    let to = catalog.create(&name, catalog.new_id(&name), false, "ada").await.unwrap().id;
    catalog.copy_history(from, to, &[]).await.unwrap();
    let ids = world.all_ids();
    let objects = catalog.git_objects(from, &ids).await.unwrap();
    assert!(objects.iter().all(Option::is_some));

    catalog.delete(&world.repository).await.unwrap();
    catalog.clear(from).await.unwrap();
    assert_eq!(catalog.lacking_git_objects(from, &ids).await.unwrap(), ids);
    assert_eq!(catalog.git_objects(to, &ids).await.unwrap(), objects);
}

#[tokio::test]
async fn check_names_what_is_damaged_or_missing() {
    let world = World::new().await;
    let (commit, tree, damaged) = (world.id("side~"), world.id("side~^{tree}"), world.id("v1"));
    let bytes = run(world.source.path(), "git cat-file commit side~", b"");
    let mut writer = world.catalog.git_writer(world.repository.id).await.unwrap();
    writer.put(commit, GitObject::Exact(GitKind::Commit, bytes.into())).await.unwrap();
    writer.put(damaged, GitObject::Exact(GitKind::Tag, "other".into())).await.unwrap();
    writer.flush().await.unwrap();
    assert_eq!(world.flaws().await, [damaged, tree].map(Flaw::BadGitObject));
    assert!(matches!(world.objects().read(damaged).await, Err(Error::Damaged(_))));
}

#[tokio::test]
async fn a_long_history_is_planned_as_packs_that_each_follow_the_last() {
    let (world, mut commits) = (World::new().await, Vec::new());
    for _ in 0..600 {
        let proposal = proposal(CommitId::random(), Vec::new());
        commits.push(world.catalog.commit(&world.repository, &proposal).await.unwrap().commit);
    }
    let plan = world.objects().plan(&commits[599..], &[]).await.unwrap();
    let [older, newer] = &plan[..] else { panic!("{} fetches", plan.len()) };
    // The catalog began with a commit of its own.
    assert_eq!((older.wants.len(), newer.wants.len()), (500, 101));
    assert_eq!((&older.haves[..], &newer.haves[..]), (&[][..], &[commits[498].into()][..]));
}

#[tokio::test]
async fn a_tree_that_has_a_name_twice_keeps_both_blobs() {
    let world = World::new().await;
    world.list_first_commit("").await;
    let blobs =
        world.lines("for it in first second; do printf $it | git hash-object -w --stdin; done");
    let blobs = Vec::from_iter(blobs.iter().map(|it| it.parse::<GitId>().unwrap()));
    let entries = blobs.iter().flat_map(|id| [b"100644 zz\0", &id.0[..]].concat());
    let script =
        "tree=$({ git cat-file tree side~; cat; } | git hash-object -wt tree --literally --stdin)
        git branch twice $(git commit-tree -p side~ -m Twice $tree)";
    run(world.source.path(), script, &Vec::from_iter(entries));
    let listed = world.objects().import_inline("second".into()).await.unwrap();
    let twice = proposal(world.id("twice").into(), vec![Change::Put("zz".into(), listed)]);
    world.catalog.commit(&world.repository, &twice).await.unwrap();
    world.import(Protocol::Two, &["twice"], &[]).await.unwrap();
    for (id, text) in blobs.into_iter().zip(["first", "second"]) {
        assert_eq!(world.objects().read(id).await.unwrap().unwrap().1, text);
    }
}
