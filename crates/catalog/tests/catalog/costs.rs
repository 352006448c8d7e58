//! What operations cost, counted in calls and bytes.

use std::time::Duration;

use tessera_catalog::{Catalog, Change, RefName};

use crate::watched::Cost;
use crate::{World, proposal, put};

async fn world_with(files: usize) -> World {
    let world = World::new().await;
    let file = world.upload("old").await;
    let paths = (0..files).map(|number| format!("data/train/part-{number:07}-of-9999999.parquet"));
    let changes = paths.map(|path| put(&path, file)).chain([put("README.md", file)]);
    world.catalog.commit(&world.repository, &proposal(changes)).await.unwrap();
    world
}

async fn cold_commit(world: &World, change: Change) -> Cost {
    world.engine.take_cost();
    world.other_node().commit(&world.repository, &proposal([change])).await.unwrap();
    world.engine.take_cost()
}

#[tokio::test]
async fn a_commit_costs_what_it_changes() {
    let mut costs = Vec::new();
    for files in [1_000, 100_000] {
        let world = world_with(files).await;
        let path = "data/train/part-0000500-of-9999999.parquet";
        let cold = cold_commit(&world, put(path, world.upload("new").await)).await;
        // This node has seen the folder before, but not since the other changed it.
        let next = proposal([put(path, world.upload("newer").await)]);
        world.engine.take_cost();
        world.catalog.commit(&world.repository, &next).await.unwrap();
        costs.push([cold, world.engine.take_cost()]);
    }
    println!("{costs:?}");
    let [[cold_small, small], [cold_large, large]] = costs[..] else { unreachable!() };
    for (small, large) in [(cold_small, cold_large), (small, large)] {
        assert_eq!((small.commits, large.commits), (1, 1));
        assert!(large.written_bytes < 15_000 && large.written_bytes < 2 * small.written_bytes);
    }
    assert!(large.reads < 2 * small.reads);
    // A node's first commit to a folder reads git's tree of it whole, in calls that it makes together.
    assert!(cold_large.reads < 3 * cold_small.reads);
}

#[tokio::test]
async fn deleting_a_folder_reads_only_its_edges() {
    let world = world_with(100_000).await;
    let cost = cold_commit(&world, Change::DeleteFolder("data".to_owned())).await;
    assert!(cost.reads < 16 && cost.written_bytes < 1_500, "{cost:?}");
    assert_eq!(world.paths().await, ["README.md"]);
}

#[tokio::test]
async fn a_branch_costs_one_record() {
    let world = world_with(10_000).await;
    let head = world.at("main").await.unwrap().head;
    world.engine.take_cost();
    world
        .catalog
        .create_ref(&world.repository, &RefName::Branch("b".to_owned()), head)
        .await
        .unwrap();
    assert!(world.engine.take_cost().written_bytes < 128);
}

#[tokio::test]
async fn a_warm_node_resolves_a_path_with_one_read() {
    let world = world_with(10_000).await;
    let resolve = async |catalog: &Catalog, revision: &str| {
        let located = catalog.locate(&world.repository.name, revision).await.unwrap().unwrap();
        let snapshot = located.snapshot.unwrap();
        let file =
            catalog.tree(snapshot.repository, snapshot.head.tree).get("README.md").await.unwrap();
        assert!(
            catalog.file_hashes(&snapshot, &[file.unwrap().sha256]).await.unwrap()[0].is_some()
        );
    };
    let pinned = world.at("main").await.unwrap().head.commit.to_string();
    for revision in ["main", &pinned] {
        let node = world.other_node();
        resolve(&node, revision).await;
        world.engine.take_cost();
        resolve(&node, revision).await;
        assert_eq!(world.engine.take_cost(), Cost { reads: 1, ..Cost::default() });
    }
}

#[tokio::test]
async fn a_node_reads_each_recent_commit_once_and_a_short_history_in_two_calls() {
    const HOUR: Duration = Duration::from_secs(3600);
    let (world, mut made) = (World::new().await, Vec::new());
    let (file, node) = (world.upload("text").await, world.other_node());
    let recent = async |node: &Catalog, head, age, known, limit| {
        world.engine.take_cost();
        let log = node.recent_commits((world.repository.id, head), age, known, limit).await;
        let ids = Vec::from_iter(log.unwrap().unwrap().iter().map(|it| it.id));
        (ids, world.engine.take_cost().reads)
    };
    made.push(world.at("main").await.unwrap().head.commit);
    for number in 0..50 {
        let proposal = proposal([put(&number.to_string(), file)]);
        made.insert(0, world.catalog.commit(&world.repository, &proposal).await.unwrap().commit);
        if number >= 10 {
            let reads = if number == 10 { 2 } else { 1 };
            assert_eq!(recent(&node, made[0], HOUR, None, 200).await, (made.clone(), reads));
        }
    }
    assert_eq!(recent(&node, made[0], HOUR, Some(made[3]), 200).await, (made[..3].to_vec(), 0));
    assert_eq!(recent(&node, made[0], HOUR, None, 5).await, (made[..5].to_vec(), 0));
    assert_eq!(recent(&world.other_node(), made[0], Duration::ZERO, None, 200).await, (vec![], 1));
}

#[tokio::test]
async fn a_short_history_whose_head_is_at_hand_is_read_in_one_call() {
    let world = world_with(1).await;
    let (id, file) = (world.repository.id, world.upload("text").await);
    let head = world.catalog.commit(&world.repository, &proposal([put("a", file)])).await.unwrap();
    let node = world.other_node();
    world.engine.take_cost();
    node.learn_short_history(id, head).await.unwrap();
    let log = node.recent_commits((id, head.commit), Duration::from_secs(3600), None, 200).await;
    assert_eq!((log.unwrap().unwrap().len(), world.engine.take_cost().reads), (3, 1));
}
