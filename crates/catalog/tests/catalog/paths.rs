//! Finding a file's path in a history that is too long for the short search.

use serde::{Deserialize, Serialize};
use tessera_catalog::{Change, File, IndexedFromStart, Proposal, RefName};
use tessera_metadata::{Key, Partition, Record};
use tessera_store::RepositoryId;

use crate::{World, proposal, put};

/// Commits a file to a branch, and then replaces it a hundred times.
async fn bury(world: &World, branch: &str, path: &str) -> File {
    let mut files = Vec::new();
    for number in 0..=100 {
        files.push(world.upload(&format!("{path} {number}")).await);
        let change = Proposal { branch: branch.into(), ..proposal([put(path, files[number])]) };
        world.catalog.commit(&world.repository, &change).await.unwrap();
    }
    files[0]
}

async fn path_of(world: &World, repository: RepositoryId, file: File) -> Option<String> {
    let mut paths = world.other_node().paths_of(repository, &[file.sha256]).await.unwrap();
    paths.remove(&file.sha256).map(|(name, path)| format!("{}:{path}", name.short()))
}

#[tokio::test]
async fn a_file_has_a_path_for_as_long_as_some_ref_reaches_it() {
    let world = World::new().await;
    let (catalog, repository) = (&world.catalog, &world.repository);
    let [first, second] = ["first", "second"].map(|name| RefName::Branch(name.into()));
    bury(&world, "main", "other").await;
    catalog.create_ref(repository, &first, world.at("main").await.unwrap().head).await.unwrap();
    let file = bury(&world, "first", "a").await;
    assert_eq!(path_of(&world, repository.id, file).await.as_deref(), Some("first:a"));

    catalog.create_ref(repository, &second, world.at("first").await.unwrap().head).await.unwrap();
    catalog.delete_ref(repository, &first).await.unwrap();
    assert_eq!(path_of(&world, repository.id, file).await.as_deref(), Some("second:a"));
    catalog.delete_ref(repository, &second).await.unwrap();
    assert_eq!(path_of(&world, repository.id, file).await, None);
}

#[tokio::test]
async fn a_branch_that_is_made_again_does_not_inherit_the_old_ones_paths() {
    let world = World::new().await;
    let (catalog, repository) = (&world.catalog, &world.repository);
    let (side, file) = (RefName::Branch("side".into()), bury(&world, "main", "a").await);
    let head = world.at("main").await.unwrap().head;
    catalog.create_ref(repository, &side, head).await.unwrap();
    let copy = Proposal { branch: "side".into(), ..proposal([put("scratch", file)]) };
    catalog.commit(repository, &copy).await.unwrap();
    catalog.delete_ref(repository, &side).await.unwrap();
    catalog.create_ref(repository, &side, head).await.unwrap();
    bury(&world, "side", "other").await;
    assert!(path_of(&world, repository.id, file).await.unwrap().ends_with(":a"));
}

#[tokio::test]
async fn a_file_that_is_in_use_is_listed_where_it_is_however_large_the_tree() {
    let world = World::new().await;
    let (file, filler) = (world.upload("weights").await, world.upload("filler").await);
    let data = (0..6000).map(|number| put(&format!("data/{number}"), filler));
    for change in [
        proposal(data.chain([put("weights", file)])),
        proposal([put("scratch", file)]),
        proposal([Change::DeleteFile("scratch".into())]),
    ] {
        world.catalog.commit(&world.repository, &change).await.unwrap();
    }
    assert_eq!(path_of(&world, world.repository.id, file).await.as_deref(), Some("main:weights"));
}

#[derive(Serialize, Deserialize)]
struct IndexEntry;

impl Record for IndexEntry {
    const TABLE: &'static str = "added";
}

#[tokio::test]
async fn a_duplicate_and_a_repository_with_no_index_have_their_paths() {
    let world = World::new().await;
    let (catalog, id, file) =
        (&world.catalog, world.repository.id, bury(&world, "main", "a").await);
    let copy = catalog.new_id(&"ada/copy".parse().unwrap());
    catalog.copy_history(id, copy, &catalog.list_commits(id).await.unwrap()).await.unwrap();
    catalog.seed_refs(copy, &catalog.refs(id).await.unwrap()).await.unwrap();
    assert_eq!(path_of(&world, copy, file).await.as_deref(), Some("main:a"));

    world.store.metadata().delete_all(id.key::<IndexEntry>()).await.unwrap();
    world.store.metadata().delete_all(id.key::<IndexedFromStart>()).await.unwrap();
    assert_eq!(path_of(&world, id, file).await.as_deref(), Some("main:a"));
}

/// As version 0.1 writes it.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Gateways {
    Only(String),
    Several,
}

impl Record for Gateways {
    const TABLE: &'static str = "gateways";
}

#[tokio::test]
async fn a_file_that_version_0_1_committed_to_a_newer_repository_has_its_path() {
    let world = World::new().await;
    let (id, file) = (world.repository.id, bury(&world, "main", "a").await);
    world.store.metadata().put(&Key::new(Partition(0)), &Gateways::Several).await.unwrap();
    world.store.metadata().delete_all(id.key::<IndexEntry>()).await.unwrap();
    assert_eq!(path_of(&world, id, file).await.as_deref(), Some("main:a"));
}

#[tokio::test]
async fn an_inline_pointer_is_a_twin_of_the_object_that_it_names() {
    let world = World::new().await;
    let (catalog, repository) = (&world.catalog, &world.repository);
    let objects = [b"weights", b"another"].map(|it| tessera_chunking::Sha256::of(it));
    let text = world.upload(&format!("\n{}", tessera_catalog::lfs_pointer(objects[0], 7))).await;
    catalog.commit(repository, &proposal([put("pointer", text)])).await.unwrap();
    let mut since = tessera_catalog::SinceListing::of(tessera_catalog::Digest::of("token"));
    let twins = catalog.find_twins(repository.id, &objects.into(), &mut since).await.unwrap();
    let twins = Vec::from_iter(twins.iter().map(|it| (it.sha256, &*it.path)));
    assert_eq!(twins, [(objects[0], "pointer")]);
}
