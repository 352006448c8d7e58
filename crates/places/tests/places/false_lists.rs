//! What a disk refuses to believe, and what it keeps from a caller who has only the first key.

use tessera_objects::{Bucket, Error};
use tessera_places::{ListNumber, Member, PlaceList, PlacesBucket, Sender};

use crate::cluster::{Cluster, State, get, members, put};

/// Tells every disk of a list that outbids all others, and demands that none has believed it.
async fn ensure_ignored(sender: Sender, false_members: Vec<Member>) {
    let cluster = Cluster::new(5).await;
    let (node, liar) = (cluster.client(), cluster.with_another_directory().client());
    put(&node, "entry", "text").await.unwrap();
    cluster.take_callers_for(sender);
    let number = ListNumber { epoch: u64::MAX, ..ListNumber::default() };
    liar.known_list(Some(PlaceList { number, members: false_members }));
    liar.ask_around(&members(0..8)).await;

    cluster.take_callers_for(Sender::Deleter);
    let restore = PlacesBucket::for_restore(cluster.with_another_directory().directory);
    restore.ask_around(&members(0..8)).await;
    for reader in [node, restore] {
        assert_eq!(get(&reader, "entry").await.unwrap().unwrap(), "text");
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_takes_no_list_that_is_too_short_too_long_or_on_too_few_machines() {
    for disks in [&[][..], &[5], &[5, 6], &[5, 6, 6], &[2, 3, 4, 5, 6, 7]] {
        ensure_ignored(Sender::Deleter, members(disks.iter().copied())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_key_alone_gives_the_disks_no_false_list() {
    ensure_ignored(Sender::Writer, members(5..8)).await;
}

#[tokio::test(start_paused = true)]
async fn the_first_key_makes_the_first_list_and_writes_past_a_place_that_has_missed_a_change() {
    let cluster = Cluster::new(5).await;
    cluster.set([1], State::Down);
    cluster.client().change(members(1..6)).await.unwrap();
    cluster.set([1], State::Up);
    cluster.take_callers_for(Sender::Writer);
    put(&cluster.client(), "entry", "text").await.unwrap();

    let cluster = Cluster::without_a_list();
    cluster.take_callers_for(Sender::Writer);
    cluster.client().change(members(0..3)).await.unwrap();
    put(&cluster.client(), "entry", "text").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_first_key_alone_removes_no_claim() {
    let (cluster, claim) = (Cluster::new(5).await, "owner/7-cell-0-generation-0");
    cluster.take_callers_for(Sender::Writer);
    let node = cluster.client();
    put(&node, claim, "").await.unwrap();
    assert!(matches!(node.delete(claim).await, Err(Error::Misconfigured { .. })));
    assert_eq!(get(&node, claim).await.unwrap().unwrap(), "");
}
