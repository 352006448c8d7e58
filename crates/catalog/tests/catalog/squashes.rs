//! What earlier releases have squashed.

use serde::{Deserialize, Serialize};
use tessera_catalog::{CommitId, Error, RefName, RepositoryRecord};
use tessera_metadata::Record;
use tessera_store::PurgeKind;

use crate::{World, proposal, put};

#[derive(Serialize, Deserialize)]
struct MayHaveDropped;

impl Record for MayHaveDropped {
    const TABLE: &'static str = "may-have-dropped";
}

#[tokio::test]
async fn the_upgrade_hides_what_a_squash_that_left_no_marks_has_dropped() {
    let world = World::new().await;
    let (catalog, repository, metadata) =
        (&world.catalog, &world.repository, world.store.metadata());
    let (secret, kept) = (world.upload("secret").await, world.upload("kept").await);
    let leak = catalog.commit(repository, &proposal([put(".env", secret)])).await.unwrap().commit;
    catalog.commit(repository, &proposal([put(".env", kept)])).await.unwrap();
    catalog.squash(repository, ("main", CommitId::random()), "One", "ada").await.unwrap();
    metadata.delete_all(repository.id.key::<MayHaveDropped>()).await.unwrap();
    let record = RepositoryRecord { was_squashed: false, ..repository.record.clone() };
    metadata.put(&catalog.name_key(&repository.name), &record).await.unwrap();
    let dropped = async || {
        let snapshot = world.at(&leak.to_string()).await.unwrap();
        let now = catalog.lookup(&repository.name).await.unwrap().unwrap();
        let files = catalog.dropped_among(&now, &[secret.sha256, kept.sha256]).await.unwrap();
        (catalog.is_dropped(&snapshot, leak).await.unwrap(), files)
    };
    assert_eq!(dropped().await, (false, vec![]));
    world.other_node().finish_upgrade().await.unwrap();
    assert_eq!(dropped().await, (true, vec![secret.sha256]));
}

#[tokio::test]
async fn a_squash_does_not_drop_the_file_that_an_inline_pointer_names() {
    let world = World::new().await;
    let (catalog, repository) = (&world.catalog, &world.repository);
    let [weights, other] = [b"weights", b"another"].map(|it| tessera_chunking::Sha256::of(it));
    let text = world.upload(&format!("\n{}", tessera_catalog::lfs_pointer(weights, 7))).await;
    catalog.commit(repository, &proposal([put("pointer", text)])).await.unwrap();
    catalog.squash(repository, ("main", CommitId::random()), "One", "ada").await.unwrap();
    let now = catalog.lookup(&repository.name).await.unwrap().unwrap();
    assert_eq!(catalog.dropped_among(&now, &[weights, other]).await.unwrap(), [other]);
    // An export asks the same of its heads.
    let head = world.at("main").await.unwrap().head;
    assert_eq!(catalog.pointed_to_from(repository.id, &[head]).await.unwrap(), [weights].into());
}

#[tokio::test]
async fn an_inline_pointers_weights_count_as_a_file_of_its_tree() {
    let world = World::new().await;
    let (catalog, repository) = (&world.catalog, &world.repository);
    let weights = tessera_chunking::Sha256::of(b"weights");
    let text = world.upload(&format!("\n{}", tessera_catalog::lfs_pointer(weights, 7))).await;
    catalog.commit(repository, &proposal([put("pointer", text)])).await.unwrap();
    let head = world.at("main").await.unwrap().head;
    // A restore asks this before it repeats a prune.
    let large = catalog.large_files_in(repository.id, vec![head.tree]).await.unwrap();
    assert_eq!(large, [(weights, "pointer".to_owned())].into());
    world.store.purge_as(repository.id, &[weights], PurgeKind::Prune).await.unwrap();
    let tagged = catalog.create_ref(repository, &RefName::Tag("v1".into()), head).await;
    assert!(matches!(tagged, Err(Error::TagOfPruned { .. })), "{tagged:?}");
}

#[tokio::test]
async fn a_head_without_git_objects_is_squashed_again_only_with_its_twin() {
    let world = World::new().await;
    let (catalog, repository) = (&world.catalog, &world.repository);
    let first = world.push(None, 1, Default::default()).await;
    let second = world.push(Some(first), 2, Default::default()).await;
    catalog.create_ref(repository, &RefName::Branch("side".into()), second).await.unwrap();
    for may_make_twins in [false, true] {
        let is_made = catalog.squash_again(repository, ("side", "ada"), may_make_twins).await;
        assert_eq!(is_made.unwrap(), may_make_twins);
        let head = world.at("side").await.unwrap().head;
        let in_git = catalog.git_ids(repository.id, &[head.commit]).await.unwrap();
        assert_eq!([head.height == 0, in_git[0].is_some()], [may_make_twins; 2]);
    }
}
