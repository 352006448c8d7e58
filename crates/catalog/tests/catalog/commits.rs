//! Commits under races, lost replies and purges.

use futures::FutureExt;
use futures::future::try_join_all;
use tessera_catalog::{Change, Error, File, Proposal};

use crate::watched::Mishap;
use crate::{World, proposal, put};

#[tokio::test]
async fn racing_commits_from_many_nodes_all_land() {
    let world = World::new().await;
    let file = world.upload("x").await;
    let nodes: Vec<_> = (0..4).map(|_| world.other_node()).collect();
    let proposals: Vec<_> =
        (0..60).map(|number| proposal([put(&number.to_string(), file)])).collect();
    let commits = proposals.iter().zip(nodes.iter().cycle());
    try_join_all(commits.map(|(proposal, node)| node.commit(&world.repository, proposal)))
        .await
        .unwrap();

    assert_eq!(world.paths().await.len(), 60);
    let head = world.at("main").await.unwrap().head;
    assert_eq!(
        world.catalog.history(world.repository.id, head.commit.into(), 100).await.unwrap().0.len(),
        61
    );
}

#[tokio::test]
async fn of_two_commits_with_one_parent_only_one_lands() {
    let world = World::new().await;
    let file = world.upload("x").await;
    let parent = world.at("main").await.unwrap().head.commit.to_string()[..7].to_uppercase();
    let [slow, fast] = ["slow", "fast"]
        .map(|path| Proposal { parent: Some(parent.clone()), ..proposal([put(path, file)]) });
    let (node, repository) = (world.other_node(), world.repository.clone());
    world.engine.plan(Mishap::Overtaken(
        async move { _ = node.commit(&repository, &fast).await.unwrap() }.boxed(),
    ));

    let refusal = world.catalog.commit(&world.repository, &slow).await.unwrap_err();
    assert!(matches!(refusal, Error::StaleParent(_)), "{refusal}");
    assert_eq!(world.paths().await, ["fast"]);
}

#[tokio::test]
async fn a_commit_whose_reply_was_lost_is_not_applied_again_over_a_later_one() {
    let world = World::new().await;
    let (old, new) = (world.upload("old").await, world.upload("new").await);
    let first = proposal([put("file", old)]);
    world.engine.plan(Mishap::ReplyLost);
    assert_eq!(world.catalog.commit(&world.repository, &first).await.unwrap().commit, first.id);
    let later =
        world.other_node().commit(&world.repository, &proposal([put("file", new)])).await.unwrap();

    assert_eq!(world.catalog.commit(&world.repository, &first).await.unwrap().commit, first.id);
    assert_eq!(world.at("main").await.unwrap().head, later);
}

#[tokio::test]
async fn a_purge_between_seeing_a_root_and_moving_the_branch_stops_the_commit() {
    let world = World::new().await;
    let file = world.upload("doomed").await;
    let (store, id) = (world.store.clone(), world.repository.id);
    world.engine.plan(Mishap::Overtaken(
        async move { store.purge(id, &[file.sha256]).await.unwrap() }.boxed(),
    ));

    let refusal =
        world.catalog.commit(&world.repository, &proposal([put("file", file)])).await.unwrap_err();
    assert!(matches!(refusal, Error::NotUploaded(_)), "{refusal}");
    assert!(world.paths().await.is_empty());
}

#[tokio::test]
async fn a_warm_node_hides_a_file_as_soon_as_it_is_purged() {
    let world = World::new().await;
    let file = world.upload("doomed").await;
    world.catalog.commit(&world.repository, &proposal([put("file", file)])).await.unwrap();
    let is_shown = async || {
        let snapshot = world.at("main").await.unwrap();
        world.catalog.file_hashes(&snapshot, &[file.sha256]).await.unwrap()[0].is_some()
    };
    assert!(is_shown().await);
    world.store.purge(world.repository.id, &[file.sha256]).await.unwrap();
    assert!(!is_shown().await);
    world.upload("doomed").await;
    assert!(is_shown().await);
}

#[tokio::test]
async fn a_refused_commit_writes_nothing() {
    let world = World::new().await;
    let file = world.upload("x").await;
    world
        .catalog
        .commit(&world.repository, &proposal([put("a/b", file), put("c", file)]))
        .await
        .unwrap();
    for (change, complaint) in [
        (put("a", file), "both a file and a folder"),
        (put("c/d/e", file), "both a file and a folder"),
        (put("fine/x", file), "both a file and a folder"),
        (put("a/../b", file), "not a valid path"),
        (put("d", File::inline(b"absent")), "has not been uploaded"),
        (put("d", File { size: 2, ..file }), "was uploaded with 1 bytes"),
        (Change::DeleteFile("a".to_owned()), "not found"),
        (Change::DeleteFolder("c".to_owned()), "not found"),
    ] {
        world.engine.take_cost();
        let refusal =
            world.catalog.commit(&world.repository, &proposal([put("fine", file), change])).await;
        assert!(refusal.as_ref().unwrap_err().to_string().contains(complaint), "{refusal:?}");
        assert_eq!(world.engine.take_cost().commits, 0);
    }
}

#[tokio::test]
async fn one_commit_can_turn_a_folder_into_a_file_and_a_file_into_a_folder() {
    let world = World::new().await;
    let file = world.upload("x").await;
    world
        .catalog
        .commit(&world.repository, &proposal([put("a/b", file), put("c", file)]))
        .await
        .unwrap();
    let changes = [
        put("a", file),
        Change::DeleteFolder("a".to_owned()),
        Change::DeleteFile("c".to_owned()),
        put("c/d", file),
    ];
    world.catalog.commit(&world.repository, &proposal(changes)).await.unwrap();
    assert_eq!(world.paths().await, ["a", "c/d"]);
}
