//! Parts that must be fetched back from a far bucket to be hashed, in virtual time.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use tessera_chunking::Sha256;
use tessera_store::{Error, Parts, Settings, UploadId};
use tokio::time::{Instant, sleep};

use crate::faulty::on_one_cell;
use crate::fixture::{MIB, cold, noise, repository};

const ROUND_TRIP: Duration = Duration::from_millis(30);
const PARTS: usize = 32;

/// Sends parts by their numbers, the last through a node that has nothing in its caches. Returns how
/// many round trips that one and the hash took, and how many bytes were fetched meanwhile.
async fn hash_after(sent: Vec<(u32, u64)>) -> (u32, usize) {
    let (cell, store) = on_one_cell(Settings::default());
    *cell.each_get_takes.lock() = ROUND_TRIP;
    let (repository, upload) = (repository("ada"), UploadId::random());
    let (mut parts, mut start) = (Parts::new(&store, repository, upload), Instant::now());
    parts.open().await.unwrap();
    let mut file = std::collections::BTreeMap::new();
    for (index, &(number, seed)) in sent.iter().enumerate() {
        if index + 1 == sent.len() {
            sleep(Duration::from_secs(10)).await;
            (parts, start) = (Parts::new(&cold(&store), repository, upload), Instant::now());
            cell.sent_bytes.store(0, Relaxed);
        }
        let bytes = Bytes::from(noise(seed, MIB));
        file.insert(number, bytes.clone());
        let body = stream::iter([Ok::<_, Infallible>(bytes)]);
        parts.write((number, MIB as u64), None, body, Vec::new).await.unwrap();
    }
    let all = parts.choose::<Error>(|all| Ok(all.iter().map(|part| part.number).collect()));
    let hashed = parts.hash(all.await.unwrap()).await.unwrap();
    let cost = (start.elapsed().div_duration_f64(ROUND_TRIP) as u32, cell.sent_bytes.load(Relaxed));
    let expected = Sha256::of(&Vec::from_iter(file.into_values()).concat());
    assert_eq!(parts.join(hashed).await.unwrap().sha256(), expected);
    cost
}

#[tokio::test(start_paused = true)]
async fn parts_are_fetched_back_side_by_side_and_each_once() {
    // Otherwise the clock would run on while other threads hash.
    let _simulation = tessera_runtime::simulation::enter(1, None);
    let from = |first: u32| (first..first + PARTS as u32).map(|number| (number, number.into()));
    let cases = [
        ("the first comes last", Vec::from_iter(from(2).chain([(1, 1)]))),
        ("the first comes again", Vec::from_iter(from(1).chain([(1, 0)]))),
        ("the first never comes", Vec::from_iter(from(2))),
    ];
    let mut costs = Vec::new();
    for (case, sent) in cases {
        costs.push((case, hash_after(sent).await));
    }
    println!("{costs:?}");
    for (_, (round_trips, bytes)) in &costs {
        assert!(*round_trips < PARTS as u32 / 2 && *bytes < (PARTS + 2) * MIB, "{costs:?}");
    }
}
