//! Commits under races, lost replies and purges.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use tessera_catalog::{
    Change, Commit, CommitId, Error, File, FileAdded, Flaw, Merge, Proposal, RefName, Run,
};
use tessera_chunking::Sha256;
use tessera_store::Queue;

use crate::watched::Mishap;
use crate::{World, proposal, put, upload};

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
    let made = world.catalog.commit(&world.repository, &first).await.unwrap();
    assert_eq!((made, made.height), (world.at("main").await.unwrap().head, 1));
    let later =
        world.other_node().commit(&world.repository, &proposal([put("file", new)])).await.unwrap();

    assert_eq!(world.catalog.commit(&world.repository, &first).await.unwrap(), made);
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
async fn a_branch_is_read_again_only_if_a_file_that_it_had_was_purged_meanwhile() {
    let world = World::new().await;
    let (file, id) = (world.upload("doomed").await, world.repository.id);
    world.catalog.commit(&world.repository, &proposal([put("file", file)])).await.unwrap();
    let list_around_purge_of = async |purged, moves: bool| {
        let snapshot = world.at("main").await.unwrap();
        if moves {
            world.catalog.commit(&world.repository, &proposal([])).await.unwrap();
        }
        world.store.purge(id, &[purged]).await.unwrap();
        world.catalog.file_hashes(&snapshot, &[file.sha256]).await
    };
    assert_eq!(list_around_purge_of(file.sha256, false).await.unwrap(), [None]);
    assert!(matches!(list_around_purge_of(file.sha256, true).await, Err(Error::Contended)));
    assert_eq!(
        list_around_purge_of(world.upload("other").await.sha256, true).await.unwrap(),
        [None]
    );
}

#[tokio::test]
async fn a_branch_is_read_again_only_if_a_file_that_it_had_came_back_meanwhile() {
    let world = World::new().await;
    let (file, id) = (world.upload("doomed").await, world.repository.id);
    world.catalog.commit(&world.repository, &proposal([put("file", file)])).await.unwrap();
    let list_around_return_of = async |text: &str, moves: bool| {
        world.store.purge(id, &[world.upload(text).await.sha256]).await.unwrap();
        let snapshot = world.at("main").await.unwrap();
        if moves {
            // A file that is new on each try must not hold a listing up.
            let new = world.upload(&snapshot.head.commit.to_string()).await;
            world.catalog.commit(&world.repository, &proposal([put("new", new)])).await.unwrap();
        }
        world.upload(text).await;
        let tree = world.catalog.tree(id, snapshot.head.tree).files("", "", 10).await.unwrap();
        let files = Vec::from_iter(tree.iter().map(|(_, file)| file.sha256));
        world.catalog.file_hashes(&snapshot, &files).await.map(|hashes| hashes[0].is_some())
    };
    assert!(list_around_return_of("doomed", false).await.unwrap());
    assert!(matches!(list_around_return_of("doomed", true).await, Err(Error::Contended)));
    assert!(list_around_return_of("other", true).await.unwrap());
}

#[tokio::test]
async fn a_cached_file_is_not_listed_beside_one_that_came_back_after_its_purge() {
    let world = World::new().await;
    let (cached, returning) = (world.upload("cached").await, world.upload("returning").await);
    let both = proposal([put("cached", cached), put("returning", returning)]);
    world.catalog.commit(&world.repository, &both).await.unwrap();
    world.store.purge(world.repository.id, &[returning.sha256]).await.unwrap();
    let snapshot = world.at("main").await.unwrap();
    let shown = async || {
        let hashes = world.catalog.file_hashes(&snapshot, &[cached.sha256, returning.sha256]).await;
        Vec::from_iter(hashes.unwrap().iter().map(Option::is_some))
    };
    assert_eq!(shown().await, [true, false]);
    world.store.purge(world.repository.id, &[cached.sha256]).await.unwrap();
    world.upload("returning").await;
    assert_eq!(shown().await, [false, true]);
}

#[tokio::test]
async fn a_long_listing_shows_the_purges_of_one_instant() {
    let (world, mut files) = (World::new().await, Vec::new());
    for number in 0..=1000 {
        files.push(world.upload(&number.to_string()).await);
    }
    let all = proposal(files.iter().map(|file| put(&file.sha256.to_string(), *file)));
    world.catalog.commit(&world.repository, &all).await.unwrap();
    let (id, files) = (world.repository.id, Vec::from_iter(files.iter().map(|it| it.sha256)));
    for steps in 0.. {
        world.upload("1000").await;
        world.store.purge(id, &files[..1]).await.unwrap();
        let (node, snapshot) = (world.other_node(), world.at("main").await.unwrap());
        let mut listing = Box::pin(node.file_hashes(&snapshot, &files));
        for _ in 0..steps {
            if futures::poll!(&mut listing).is_ready() {
                return assert!(steps > 2, "it was never overtaken between two reads");
            }
        }
        world.upload("0").await;
        world.store.purge(id, &files[1000..]).await.unwrap();
        let shown = listing.await.unwrap();
        assert!(shown[0].or(shown[1000]).is_some(), "neither is shown after {steps} steps");
    }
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

#[tokio::test]
async fn the_check_misses_no_commit_on_the_other_side_of_a_merge() {
    let world = World::new().await;
    let (metadata, id) = (world.store.metadata(), world.repository.id);
    let first = proposal([put("a", world.upload("a").await)]);
    let first = world.catalog.commit(&world.repository, &first).await.unwrap();
    let (key, lost) = (Commit::key(id, first.commit), CommitId::random());
    let mut commit = metadata.get(&key).await.unwrap().unwrap().value;
    commit.merge = Some(Merge { runs: vec![Run { newest: lost, length: 1 }], rest: None });
    metadata.put(&key, &commit).await.unwrap();

    let flaws = world.catalog.check(id.partition()).await.unwrap();
    assert!(matches!(flaws[..], [(_, _, Flaw::NoCommit(missing))] if missing == lost), "{flaws:?}");
}

#[tokio::test(start_paused = true)]
async fn a_slow_commit_lands_although_another_node_keeps_making_quick_ones() {
    let world = World::new().await;
    let file = world.upload("x").await;
    let (node, repository) = (world.other_node(), world.repository.clone());
    let quick = tokio::spawn(async move {
        for number in 0.. {
            let small = proposal([put(&format!("logs/{}", number % 2), file)]);
            node.commit(&repository, &small).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    world.engine.slow_down_large_commits();
    let large = proposal((0..200).map(|number| put(&format!("data/{number}"), file)));
    world.catalog.commit(&world.repository, &large).await.unwrap();

    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(!quick.is_finished());
    assert_ne!(world.at("main").await.unwrap().head.commit, large.id);
    assert_eq!(world.paths().await.len(), 202);
}

#[tokio::test(start_paused = true)]
async fn a_slow_commit_lands_although_other_files_keep_being_purged() {
    let world = World::new().await;
    let (file, other) = (world.upload("x").await, world.upload("y").await);
    let (store, id) = (world.store.clone(), world.repository.id);
    let purges = tokio::spawn(async move {
        loop {
            store.purge(id, &[other.sha256]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
    world.engine.slow_down_large_commits();
    let large = proposal((0..200).map(|number| put(&format!("data/{number}"), file)));
    world.catalog.commit(&world.repository, &large).await.unwrap();

    let before = world.store.purges_version(id).await.unwrap();
    tokio::time::sleep(Duration::from_millis(300)).await;
    assert!(!purges.is_finished());
    assert_ne!(world.store.purges_version(id).await.unwrap(), before);
}

/// Returns the hash of the file that is the first to get its root.
async fn add_new_inline_files(world: &World, proposal: &mut Proposal, count: usize) -> Sha256 {
    let mut files = BTreeMap::new();
    for number in 0..count {
        let content = Bytes::from(format!("{}{number:0160}", proposal.id));
        let file = File::inline(&content);
        proposal.changes.push(put(&number.to_string(), file));
        files.insert(file.sha256, content);
    }
    let first = *files.keys().next().unwrap();
    world.store.write_unrooted(world.repository.id, &mut proposal.inline, files).await.unwrap();
    first
}

/// Runs `purge` while large commits to two branches leave no moment without a claim.
async fn among_claims(world: &World, purge: impl Future<Output = ()>) {
    let repository = &world.repository;
    let start = world.catalog.commit(repository, &proposal([])).await.unwrap();
    world.engine.slow_down_large_commits();
    let keep_committing = async |branch: &str, first_count| {
        let name = RefName::Branch(branch.to_owned());
        world.catalog.create_ref(repository, &name, start).await.unwrap();
        for count in std::iter::once(first_count).chain(std::iter::repeat(620)) {
            let mut large = Proposal { branch: branch.to_owned(), ..proposal([]) };
            add_new_inline_files(world, &mut large, count).await;
            world.catalog.commit(repository, &large).await.unwrap();
        }
    };
    let purge = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        purge.await;
    };
    // The branches are out of step, so neither is between two commits when the other is.
    tokio::select! {
        _ = futures::future::join(keep_committing("a", 620), keep_committing("b", 310)) => {}
        purged = tokio::time::timeout(Duration::from_secs(60), purge) => purged.expect("it starves"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_ends_although_some_branch_always_has_a_claim() {
    let world = World::new().await;
    let files = [world.upload("x").await.sha256];
    among_claims(&world, async { world.store.purge(world.repository.id, &files).await.unwrap() })
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_purge_ends_although_each_commit_that_it_waits_for_breaks_its_fence() {
    let world = World::new().await;
    let (id, files) = (world.repository.id, [world.upload("x").await.sha256]);
    let (fence, queue) = (FileAdded::key(id, Some(200)), Queue::default());
    let purge = async {
        loop {
            let seen = world.store.metadata().get(&fence).await.unwrap().map(|seen| seen.version);
            let fences = [(fence.clone(), seen)];
            if world
                .store
                .purge_behind(id, (&files, tessera_store::PurgeKind::ByHash), &fences, &queue)
                .await
                .unwrap()
            {
                break;
            }
        }
    };
    among_claims(&world, purge).await;
}

#[tokio::test(start_paused = true)]
async fn two_commits_that_outlast_each_others_claims_both_land() {
    let world = World::new().await;
    let (repository, mut puts) = (&world.repository, Vec::new());
    for number in 0..15_700 {
        puts.push((number.to_string(), world.upload(&number.to_string()).await));
    }
    world.engine.slow_down_large_commits();
    let large = async |count: usize, delay_s| {
        tokio::time::sleep(Duration::from_secs(delay_s)).await;
        let puts = puts[..count].iter().map(|(name, file)| put(&format!("{count}/{name}"), *file));
        world.other_node().commit(repository, &proposal(puts)).await.map(drop)
    };
    // These make both lose, and so claim.
    let quick = async {
        for _ in 0..12 {
            world.catalog.commit(repository, &proposal([])).await?;
            tokio::time::sleep(Duration::from_secs(10)).await;
        }
        Ok(())
    };
    // An attempt of the second takes as long as one of the first, and the wait for a claim.
    tokio::try_join!(large(11_000, 0), large(15_700, 5), quick).unwrap();
}

#[tokio::test(start_paused = true)]
async fn nothing_refuses_a_commit_that_has_begun_to_give_its_files_their_roots() {
    for rival in ["commit", "deletion", "purge"] {
        let world = World::new().await;
        let (repository, id) = (&world.repository, world.repository.id);
        let (uploaded, side) = (world.upload("x").await, RefName::Branch("side".to_owned()));
        let start = world.catalog.commit(repository, &proposal([])).await.unwrap();
        world.catalog.create_ref(repository, &side, start).await.unwrap();
        let on_side = |changes| Proposal { branch: "side".to_owned(), ..proposal(changes) };
        let mut large = on_side(vec![put("uploaded", uploaded)]);
        large.parent = Some(start.commit.to_string());
        let first = add_new_inline_files(&world, &mut large, 200).await;

        world.engine.slow_down_large_commits();
        let interfere = async {
            while world.store.root(id, &first).await.unwrap().is_none() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            let node = world.other_node();
            match rival {
                "commit" => drop(node.commit(repository, &on_side(Vec::new())).await.unwrap()),
                "deletion" => node.delete_ref(repository, &side).await.unwrap(),
                _ => world.store.purge(id, &[uploaded.sha256]).await.unwrap(),
            }
        };
        let (made, ()) = tokio::join!(world.catalog.commit(repository, &large), interfere);
        assert!(made.is_ok(), "a {rival} refused it: {made:?}");
    }
}

#[tokio::test]
async fn purged_files_are_in_the_way_of_no_file_or_folder() {
    let world = World::new().await;
    let (gone, kept) = (world.upload("gone").await, world.upload("kept").await);
    let first =
        [put("file", gone), put("folder/a", gone), put("half/a", gone), put("half/b", kept)];
    world.catalog.commit(&world.repository, &proposal(first)).await.unwrap();
    world.store.purge(world.repository.id, &[gone.sha256]).await.unwrap();

    let refusal = world.catalog.commit(&world.repository, &proposal([put("half", kept)])).await;
    assert!(matches!(refusal, Err(Error::FileAndFolder(_))), "{refusal:?}");
    let swap = proposal([put("file/a", kept), put("folder", kept)]);
    world.catalog.commit(&world.repository, &swap).await.unwrap();
    assert_eq!(world.paths().await, ["file/a", "folder", "half/a", "half/b"]);
}

#[tokio::test]
async fn a_purged_file_that_comes_back_in_time_is_not_pushed_aside() {
    let world = World::new().await;
    let (gone, kept) = (world.upload("gone").await, world.upload("kept").await);
    world.catalog.commit(&world.repository, &proposal([put("file", gone)])).await.unwrap();
    let (store, id) = (world.store.clone(), world.repository.id);
    store.purge(id, &[gone.sha256]).await.unwrap();
    let comes_back = async move { _ = upload(&store, id, "gone").await };
    world.engine.plan(Mishap::Overtaken(comes_back.boxed()));

    let refusal = world.catalog.commit(&world.repository, &proposal([put("file/a", kept)])).await;
    assert!(matches!(refusal, Err(Error::FileAndFolder(_))), "{refusal:?}");
}
