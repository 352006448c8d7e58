//! Names, incarnations and refs, when writes arrive late.

use futures::TryStreamExt;
use tessera_catalog::{Commit, Error, Kind, Pending, RefName, Repository};
use tessera_runtime::Timestamp;

use crate::watched::Mishap;
use crate::{World, create, proposal, put};

#[tokio::test]
async fn a_repository_made_again_inherits_nothing_even_on_a_warm_node() {
    let world = World::new().await;
    let file = world.upload("x").await;
    let old = world.catalog.commit(&world.repository, &proposal([put("a", file)])).await.unwrap();
    assert!(world.at(&old.commit.to_string()).await.is_some());

    let other = world.other_node();
    other.delete(&world.repository).await.unwrap();
    let new = create(&other, "ada/engine").await;
    assert_eq!(world.at("main").await.unwrap().head.height, 0);
    assert!(world.at(&old.commit.to_string()).await.is_none());
    assert!(world.catalog.find(world.repository.id).await.unwrap().is_none());

    // Those who opened the old incarnation reach neither it nor the new one.
    let late = world.catalog.commit(&world.repository, &proposal([put("b", file)])).await;
    assert!(matches!(late, Err(Error::RepositoryNotFound(_))));
    world.catalog.delete(&world.repository).await.unwrap();
    assert!(world.catalog.find(new.id).await.unwrap().is_some());
}

#[tokio::test]
async fn a_duplicate_whose_node_has_died_takes_no_room() {
    let (world, name) = (World::new().await, "bob/copy".parse().unwrap());
    let (file, copy) = (world.upload("text").await, world.catalog.new_id(&name));
    world.catalog.keep_pending(&name, copy).await.unwrap();
    world.store.copy(world.repository.id, copy, &file.sha256).await.unwrap();
    assert_eq!(world.store.usage("bob").await.unwrap().1, 4);
    let since = Timestamp(Timestamp::now().0 - 61_000);
    world.store.metadata().put(&copy.key(), &Pending { since, is_exempt: false }).await.unwrap();
    assert_eq!(world.store.usage("bob").await.unwrap().1, 0);
}

#[tokio::test]
async fn a_delayed_creation_does_not_bring_back_a_deleted_branch() {
    let world = World::new().await;
    let (branch, head) = (RefName::Branch("b".to_owned()), world.at("main").await.unwrap().head);
    world.engine.plan(Mishap::Delayed);
    world.catalog.create_ref(&world.repository, &branch, head).await.unwrap();
    world.catalog.delete_ref(&world.repository, &branch).await.unwrap();
    world.engine.deliver_late().await;
    assert!(world.at("b").await.is_none());
}

#[tokio::test]
async fn a_branch_comes_before_a_tag_of_the_same_name() {
    let world = World::new().await;
    let first = world.at("main").await.unwrap().head;
    world
        .catalog
        .create_ref(&world.repository, &RefName::Tag("main".to_owned()), first)
        .await
        .unwrap();
    let second = world.catalog.commit(&world.repository, &proposal([])).await.unwrap();
    for (revision, head) in
        [("main", second), ("refs/heads/main", second), ("refs/tags/main", first)]
    {
        assert_eq!(world.at(revision).await.unwrap().head, head);
    }
}

#[tokio::test]
async fn clearing_a_deleted_repository_spares_its_successor() {
    let world = World::new().await;
    let file = world.upload("x").await;
    world.catalog.commit(&world.repository, &proposal([put("a", file)])).await.unwrap();
    world.catalog.delete(&world.repository).await.unwrap();
    let new = create(&world.catalog, "ada/engine").await;
    world.catalog.clear(world.repository.id).await.unwrap();

    for (id, left) in [(world.repository.id, 0), (new.id, 1)] {
        let commits: Vec<_> =
            world.store.metadata().scan_all(id.key::<Commit>()).try_collect().await.unwrap();
        assert_eq!((commits.len(), world.catalog.refs(id).await.unwrap().len()), (left, left));
    }
}

#[tokio::test]
async fn listings_page_through_every_name_once() {
    let world = World::new().await;
    for number in 0..20 {
        for owner in ["ada", "ada-b", "datasets/ada"] {
            create(&world.catalog, &format!("{owner}/{number}")).await;
        }
    }
    for (kind, owner, count) in
        [(Kind::Model, None, 41), (Kind::Model, Some("ada"), 21), (Kind::Dataset, None, 20)]
    {
        let mut listed = Vec::<Repository>::new();
        loop {
            let after = listed.last().map(|last| &last.name);
            let page = world.catalog.list(kind, owner, after, 3).await.unwrap();
            if page.is_empty() {
                break;
            }
            listed.extend(page);
        }
        assert_eq!(listed.len(), count);
        listed.sort_by_key(|repository| repository.id);
        listed.dedup_by_key(|repository| repository.id);
        assert_eq!(listed.len(), count);
    }
}

#[tokio::test]
async fn a_name_that_was_chosen_to_match_anothers_takes_none_of_its_share_of_the_disk() {
    let world = World::new().await;
    let settings = tessera_store::Settings { upload_disk_bytes: 100, ..Default::default() };
    let store = world.store.reopen(settings);
    let (catalog, mut shelves) = (tessera_catalog::Catalog::new(store.clone()), Vec::new());
    // The SHA-256s of these begin with the same six bytes.
    for (name, bytes) in [("b8314ee91ea9/model", 50), ("2b9cc578d2b4/model", 10)] {
        let id = create(&world.catalog, name).await.id;
        let mut shelf = store.shelf(catalog.find(id).await.unwrap().unwrap().id);
        let file = (tessera_chunking::Sha256::of(name.as_bytes()), vec![0; bytes].into());
        shelf.put([file].into()).await.expect("the forger has taken its share");
        shelves.push(shelf);
    }
}

#[tokio::test]
async fn the_refs_of_a_duplicate_are_of_one_instant_however_many_there_are() {
    let world = World::new().await;
    let (id, head) = (world.repository.id, world.at("main").await.unwrap().head);
    let branch = |name: &str| tessera_catalog::RefName::Branch(name.to_owned());
    let between = Vec::from_iter((0..1200).map(|it| (branch(&format!("b{it}")), head)));
    world.catalog.seed_refs(id, &between).await.unwrap();
    // The first ref and the last are always made together, at any point of the reading.
    for polls in 0..4 {
        let ends = ["a", "z"].map(|end| (branch(&format!("{end}{polls}")), head));
        let mut reading =
            std::pin::pin!(futures::future::maybe_done(world.catalog.refs_to_copy(id)));
        for _ in 0..polls {
            let _ = futures::poll!(&mut reading);
        }
        world.catalog.seed_refs(id, &ends).await.unwrap();
        (&mut reading).await;
        let heads = reading.take_output().unwrap().unwrap().heads;
        assert_eq!(heads.contains(&ends[0]), heads.contains(&ends[1]), "after {polls} polls");
    }
}
