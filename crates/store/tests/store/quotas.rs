//! What a quota costs, and how nodes share one.

use tessera_store::{Error, Quota, WriteOptions};

use crate::fixture::{claim, cold, noise, records, repository, store, write, write_as};

#[tokio::test]
async fn the_record_is_written_only_when_a_ten_thousandth_of_the_quota_has_been_stored() {
    let store = store();
    store.set_quota("ada", Some(10_000 * 25_000)).await.unwrap();
    for (seed, reported) in [0, 0, 30_000, 30_000].into_iter().enumerate() {
        write(&store, repository("ada"), &noise(seed as u64, 10_000)).await;
        assert_eq!(records::<Quota>(&store).await[0].used_bytes, reported);
    }
}

#[tokio::test]
async fn files_that_arrive_together_at_another_node_get_only_the_room_that_is_left() {
    let store = store();
    store.set_quota("ada", Some(45_000)).await.unwrap();
    write(&store, repository("ada"), &noise(0, 10_000)).await;
    let (other, files) = (cold(&store), Vec::from_iter((1..9).map(|seed| noise(seed, 10_000))));
    let writes = files.iter().map(|file| {
        write_as(&other, repository("ada"), claim(file), WriteOptions::default(), file)
    });
    let outcomes = futures::future::join_all(writes).await;
    let refused = outcomes.iter().filter(|it| matches!(it, Err(Error::OverQuota { .. })));
    assert_eq!(refused.count(), 5);
    assert_eq!(store.usage("ada").await.unwrap(), (Some(45_000), 40_000));
}
