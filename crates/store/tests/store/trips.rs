//! How many trips to the metadata an upload waits for, one after another. The clock is paused, so times are counts.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use tessera_chunking::{Hash, Sha256};
use tessera_runtime::simulation;
use tessera_store::{FileId, Hint, Origin, RepositoryId, Store, WriteOptions};
use tokio::time::{Instant, sleep, timeout};

use crate::chunked::{chunks, upload};
use crate::fixture::{MIB, assert_reads, claim, edited, noise, records, repository, store, write};
use crate::looking_ahead::{TRIP, far_store};
use crate::resuming::body;

async fn trips_of<T>(work: impl Future<Output = T>) -> (u128, T) {
    let began = Instant::now();
    let outcome = work.await;
    (began.elapsed().as_millis() / TRIP.as_millis(), outcome)
}

async fn import(store: &Store, owner: RepositoryId, file: &[u8], like: Vec<Sha256>) {
    let id = FileId { repository: owner, sha256: Sha256::of(file) };
    let import = store.resume(id, file.len() as u64).await.unwrap();
    let body = body(import.prefix(), file);
    import.write(file.len() as u64, like, body).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_file_arrives_while_its_predecessor_is_pinned_and_then_waits_for_four_trips() {
    let _simulation = simulation::enter(0, None);
    let ((_, store), owner, first) = (far_store(), repository("ada"), noise(1, 6 * MIB));
    write(&store, owner, &first).await;
    let next = edited(&first, 0..MIB, 2);
    let like = vec![Sha256::of(&first)];
    let options = WriteOptions { like, origin: Origin::User, inline: false };
    // The sender is held up until the body is first asked for.
    let arrival = stream::once(async { sleep(3 * TRIP).await });
    let body = arrival.map(|()| Ok::<_, Infallible>(Bytes::from(next.clone())));
    let (trips, written) = trips_of(store.write(owner, claim(&next), options, body)).await;
    assert_reads(&store, &written.unwrap().1, &next).await;
    // The hints, the intent, the pack's record beside the last check, and the root.
    assert_eq!(trips, 3 + 4);
}

#[tokio::test(start_paused = true)]
async fn the_import_of_a_short_version_writes_its_hints_beside_its_pack() {
    let _simulation = simulation::enter(0, None);
    let ((_, store), owner, first) = (far_store(), repository("ada"), noise(1, 6 * MIB));
    import(&store, owner, &first, Vec::new()).await;
    let (hints, next) = (records::<Hint>(&store).await.len(), edited(&first, 0..MIB, 2));
    let (trips, ()) = trips_of(import(&store, owner, &next, vec![Sha256::of(&first)])).await;
    assert_eq!(trips, 3 + 4);
    assert!(records::<Hint>(&store).await.len() > hints);
}

#[tokio::test(start_paused = true)]
async fn an_import_writes_no_more_hints_than_a_push() {
    let (imported, pushed, file) = (store(), store(), noise(1, 40 * MIB));
    import(&imported, repository("ada"), &file, Vec::new()).await;
    write(&pushed, repository("ada"), &file).await;
    assert_eq!(records::<Hint>(&imported).await.len(), records::<Hint>(&pushed).await.len());
}

#[tokio::test(start_paused = true)]
async fn an_announced_upload_is_offered_its_predecessor_after_three_trips() {
    let _simulation = simulation::enter(0, None);
    let ((_, store), owner, first) = (far_store(), repository("ada"), noise(1, 2 * MIB));
    write(&store, owner, &first).await;
    store.expect(owner, &[(first.len() as u64, None)]).await;
    let (upload, new) = (upload(owner, 1), Hash::of_chunk(b"new"));
    let (trips, offered) = trips_of(store.offer(&upload, &new, async |_| false)).await;
    assert_eq!((trips, offered.unwrap()[0].chunks.len()), (3, chunks(&first).len()));
}

#[tokio::test(start_paused = true)]
async fn a_file_is_saved_while_its_hints_stand_still_and_gets_them_later() {
    let _simulation = simulation::enter(0, None);
    let ((far, store), file) = (far_store(), noise(1, 2 * MIB));
    let frost = far.frost.write().await;
    let saved = timeout(Duration::from_secs(2), write(&store, repository("ada"), &file)).await;
    assert_reads(&store, &saved.unwrap(), &file).await;
    assert!(records::<Hint>(&store).await.is_empty());
    drop(frost);
    sleep(10 * TRIP).await;
    let first = Hint::key(store.metadata(), &Hash::of_chunk(&chunks(&file)[0]));
    assert!(store.metadata().get(&first).await.unwrap().is_some());
}
