//! An attempt that timed out lands after its write has been undone.

use tessera_metadata::Version;
use tessera_metadata::engine::{Change, Engine};
use tessera_store::Root;

use crate::World;
use crate::watched::Mishap;

#[tokio::test]
async fn a_quota_that_was_removed_stays_removed() {
    let World { engine, store, .. } = World::new().await;
    engine.plan(Mishap::Delayed);
    store.set_quota("ada", Some(1_000)).await.unwrap();
    store.set_quota("ada", None).await.unwrap();
    engine.deliver_late().await;
    assert!(store.quotas().await.unwrap().is_empty());
}

#[tokio::test]
async fn the_removal_of_a_damaged_root_spares_the_root_that_a_later_upload_makes() {
    let world = World::new().await;
    let (metadata, file) = (world.store.metadata(), world.upload("bytes").await);
    let key = Root::key(world.repository.id, &file.sha256);
    let roots =
        world.engine.scan(key.partition(), "root/".into().."root0".into(), 1).await.unwrap();
    let writes = vec![(roots[0].0.clone(), Some("noise".into()))];
    let damage = Change { version: Version::random(), conditions: Vec::new(), writes };
    world.engine.commit(key.partition(), damage).await.unwrap();

    world.engine.plan(Mishap::Delayed);
    metadata.delete_damaged(&key).await.unwrap();
    world.upload("bytes").await;
    world.engine.deliver_late().await;
    assert!(metadata.get(&key).await.unwrap().is_some());
}
