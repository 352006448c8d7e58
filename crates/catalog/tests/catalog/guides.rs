//! The guide under a name spares reads, and changes no answer.

use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Change, File, RefName};
use tessera_metadata::{Key, Record};
use tessera_store::{FileId, Root};

use crate::{World, create, proposal, put};

/// The file at a path of a revision, and how many reads it took to find that and its root.
async fn resolve(world: &World, node: &Catalog, place: (&str, &str)) -> (Option<File>, usize) {
    let root_of = |file: FileId| Root::key(file.repository, &file.sha256);
    world.engine.take_cost();
    let (located, guessed) =
        node.locate_with(&world.repository.name, place, root_of).await.unwrap();
    let snapshot = located.unwrap().snapshot.unwrap();
    let file = node.tree(snapshot.repository, snapshot.head.tree).get(place.1).await.unwrap();
    let lacks_root = file.is_some_and(|file| guessed.is_none_or(|it| it.0.sha256 != file.sha256));
    (file, world.engine.take_cost().reads + usize::from(lacks_root))
}

/// A guide as a later release might write it.
#[derive(Serialize, Deserialize)]
struct LaterGuide;

impl Record for LaterGuide {
    const TABLE: &'static str = "guide";
    const FORMAT: u8 = 2;

    fn upgrade(_: u8, _: &[u8]) -> Option<Self> {
        Some(Self)
    }
}

async fn guides(world: &World) -> usize {
    world.store.metadata().scan_table::<LaterGuide>().count().await
}

async fn commit(world: &World, changes: impl IntoIterator<Item = Change>) {
    world.catalog.commit(&world.repository, &proposal(changes)).await.unwrap();
}

#[tokio::test]
async fn a_node_that_has_not_met_a_repository_or_its_newest_file_needs_two_reads() {
    let world = World::new().await;
    let node = world.other_node();
    for path in ["first", "second"] {
        let file = world.upload(path).await;
        commit(&world, [put(path, file)]).await;
        assert_eq!(resolve(&world, &node, ("main", path)).await, (Some(file), 2));
        assert_eq!(resolve(&world, &node, ("main", path)).await, (Some(file), 1));
    }
}

#[tokio::test]
async fn a_tree_of_two_levels_takes_one_read_more() {
    let world = World::new().await;
    let file = world.upload("shard").await;
    commit(&world, (0..200).map(|number| put(&format!("{number}.bin"), file))).await;
    assert_eq!(resolve(&world, &world.other_node(), ("main", "77.bin")).await, (Some(file), 3));
}

#[tokio::test]
async fn a_guide_to_another_tree_changes_no_answer() {
    let world = World::new().await;
    let (old, new) = (world.upload("old").await, world.upload("new").await);
    commit(&world, [put("both", old)]).await;
    let (tag, head) = (RefName::Tag("v1".to_owned()), world.at("main").await.unwrap().head);
    world.catalog.create_ref(&world.repository, &tag, head).await.unwrap();
    commit(&world, [put("both", new), put("later", new)]).await;
    assert_eq!(resolve(&world, &world.other_node(), ("v1", "both")).await.0, Some(old));
    assert_eq!(resolve(&world, &world.other_node(), ("v1", "later")).await.0, None);
}

#[tokio::test]
async fn a_guide_goes_with_its_repository() {
    let mut world = World::new().await;
    commit(&world, [put("secret", world.upload("text").await)]).await;
    assert_eq!(guides(&world).await, 1);
    world.catalog.delete(&world.repository).await.unwrap();
    assert_eq!(guides(&world).await, 0);
    world.repository = create(&world.catalog, "ada/engine").await;
    assert_eq!(resolve(&world, &world.other_node(), ("main", "secret")).await.0, None);
}

#[tokio::test]
async fn a_guide_that_cannot_be_read_only_costs_its_gain() {
    let world = World::new().await;
    let file = world.upload("text").await;
    commit(&world, [put("file", file)]).await;
    let key = Key::new(world.repository.id.partition()).with(world.repository.name.to_string());
    world.store.metadata().put(&key, &LaterGuide).await.unwrap();
    assert_eq!(resolve(&world, &world.other_node(), ("main", "file")).await, (Some(file), 4));
}
