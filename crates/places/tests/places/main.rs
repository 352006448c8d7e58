//! The places' bucket, on shelves in memory and in folders.

mod cluster;
mod false_lists;
mod schedules;

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use cluster::{Cluster, State, get, members, put};
use tessera_objects::{Bucket, DirectoryBucket, Error, conformance};
use tessera_places::{Member, PlacesBucket, choose};
use tokio::time::{Instant, sleep};

/// Lets the calls end that a write has left under way.
async fn settle() {
    sleep(Duration::from_millis(10)).await;
}

#[tokio::test]
async fn the_conformance_suite_passes_in_folders() {
    let folders = [(); 5].map(|()| tempfile::tempdir().unwrap());
    let buckets = folders.iter().map(|it| Arc::new(DirectoryBucket::open(it).unwrap()) as _);
    let cluster = Cluster::on(buckets, 5).await;
    conformance::run(Arc::new(cluster.client()), Arc::new(cluster.client())).await;
}

#[tokio::test]
async fn the_conformance_suite_passes_with_only_three_places_up() {
    for places in [3, 5] {
        let cluster = Cluster::new(places).await;
        cluster.set([3, 4], State::Down);
        conformance::run(Arc::new(cluster.client()), Arc::new(cluster.client())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn any_two_machines_can_be_lost_and_replaced() {
    for places in 3..=5 {
        for (one, other) in (0..places).flat_map(|one| (0..one).map(move |other| (one, other))) {
            let cluster = Cluster::new(places).await;
            let client = cluster.client();
            put(&client, "deleted", "old").await.unwrap();
            settle().await;
            // The writes reach only three places, and two of those are then lost.
            let kept = Vec::from_iter((0..places).filter(|it| ![one, other].contains(it)));
            cluster.set(kept[1..].to_vec(), State::Down);
            put(&client, "entry", "text").await.unwrap();
            client.delete("deleted").await.unwrap();
            settle().await;
            cluster.set(0..8, State::Up);
            cluster.set([one, other], State::Down);

            assert_eq!(get(&cluster.client(), "deleted").await.unwrap(), None);
            client.change(members(kept.iter().copied().chain([5, 6]))).await.unwrap();
            cluster.set(kept.iter().copied().take(2), State::Down);
            assert_eq!(get(&client, "entry").await.unwrap().unwrap(), "text");
            assert_eq!(get(&client, "deleted").await.unwrap(), None);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn with_two_places_up_nothing_is_acknowledged() {
    for places in 3..=5 {
        let cluster = Cluster::new(places).await;
        cluster.set(2..8, State::Down);
        let refusal = put(&cluster.client(), "entry", "text").await.unwrap_err();
        assert!(matches!(refusal, Error::Unavailable { .. }), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn frozen_places_delay_nothing() {
    let cluster = Cluster::new(5).await;
    cluster.set([0, 3], State::Frozen);
    let (client, began, large) = (cluster.client(), Instant::now(), "x".repeat(100_000));
    // More than may be under way to one place.
    for _ in 0..300 {
        put(&client, "entry", &large).await.unwrap();
        assert_eq!(get(&client, "entry").await.unwrap().unwrap(), large);
        client.delete("entry").await.unwrap();
    }
    assert_eq!(began.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn tombstones_go_once_every_place_has_them() {
    let cluster = Cluster::new(5).await;
    let client = cluster.client();
    for number in 0..1200 {
        put(&client, &format!("imprints/{number}"), "").await.unwrap();
    }
    cluster.set([4], State::Down);
    for number in 1..1200 {
        client.delete(&format!("imprints/{number}")).await.unwrap();
    }
    assert_eq!(client.sweep_tombstones().await.unwrap().forgotten, 0);
    cluster.set([4], State::Up);
    assert_eq!(client.sweep_tombstones().await.unwrap().forgotten, 1199);
    for disk in &cluster.disks[..5] {
        assert_eq!(disk.entries().await.len(), 1);
    }
    put(&cluster.client(), "imprints/7", "again").await.unwrap();
    assert_eq!(get(&client, "imprints/7").await.unwrap().unwrap(), "again");
}

#[tokio::test(start_paused = true)]
async fn a_write_that_arrives_after_its_tombstone_has_gone_is_refused() {
    let cluster = Cluster::new(5).await;
    let client = cluster.client();
    cluster.set([4], State::Slow);
    put(&client, "entry", "text").await.unwrap();
    settle().await;
    cluster.set([4], State::Up);
    client.delete("entry").await.unwrap();
    assert_eq!(client.sweep_tombstones().await.unwrap().forgotten, 1);
    sleep(Duration::from_secs(11)).await;
    cluster.set([0, 1], State::Down);
    assert_eq!(get(&client, "entry").await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn a_write_outranks_a_tombstone_that_only_some_places_have_forgotten() {
    let cluster = Cluster::new(5).await;
    let (client, sweeper) = (cluster.client(), cluster.client());
    put(&client, "entry", "old").await.unwrap();
    client.delete("entry").await.unwrap();
    settle().await;
    cluster.set([4], State::Slow);
    tokio::spawn(async move { sweeper.sweep_tombstones().await });
    sleep(Duration::from_secs(11)).await;
    cluster.set([4], State::Down);
    put(&client, "entry", "new").await.unwrap();
    cluster.set([4], State::Up);
    cluster.set([0, 1], State::Down);
    assert_eq!(get(&client, "entry").await.unwrap().unwrap(), "new");
}

#[tokio::test(start_paused = true)]
async fn a_read_that_a_sweep_overtakes_does_not_find_what_was_deleted() {
    let cluster = Cluster::new(4).await;
    let (client, reader) = (cluster.client(), cluster.client());
    put(&client, "entry", "text").await.unwrap();
    settle().await;
    cluster.set([0], State::Down);
    client.delete("entry").await.unwrap();
    cluster.set([0], State::Up);
    cluster.set([1], State::Slow);
    cluster.set([2, 3], State::Down);
    let read = tokio::spawn(async move { get(&reader, "entry").await });
    settle().await;
    cluster.set(1..4, State::Up);
    assert_eq!(client.sweep_tombstones().await.unwrap().forgotten, 1);
    assert_eq!(read.await.unwrap().unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn a_deletions_first_attempt_cannot_hide_a_later_write() {
    let cluster = Cluster::new(5).await;
    let (client, deleter) = (cluster.client(), cluster.client());
    for _ in 0..10 {
        put(&client, "entry", "old").await.unwrap();
    }
    settle().await;
    // As if each of those writes had broken off after one place.
    for disk in &cluster.disks[1..5] {
        disk.files.delete(&disk.entries().await[0]).await.unwrap();
        disk.restart();
    }
    // The first tombstone reaches that place, and finds the others on a new list.
    cluster.set([1, 2], State::Slow);
    cluster.set([3, 4], State::Down);
    let deletion = tokio::spawn(async move { deleter.delete("entry").await });
    sleep(Duration::from_secs(15)).await;
    cluster.set(1..5, State::Up);
    cluster.set([0], State::Down);
    client.change(members(0..5)).await.unwrap();
    deletion.await.unwrap().unwrap();

    put(&client, "entry", "new").await.unwrap();
    cluster.set([0], State::Up);
    cluster.set([3, 4], State::Down);
    assert_eq!(get(&client, "entry").await.unwrap().unwrap(), "new");
}

#[tokio::test(start_paused = true)]
async fn a_place_that_is_old_or_has_lost_its_shelf_is_not_believed() {
    for has_lost_its_shelf in [false, true] {
        let cluster = Cluster::new(5).await;
        let (client, disk) = (cluster.client(), &cluster.disks[2]);
        cluster.set([3, 4], State::Down);
        put(&client, "entry", "text").await.unwrap();
        disk.files.delete(&disk.entries().await[0]).await.unwrap();
        match has_lost_its_shelf {
            true => disk.files.delete("places/disk/standing").await.unwrap(),
            false => disk.is_proved.store(false, SeqCst),
        }
        disk.restart();
        cluster.set([3, 4], State::Up);
        cluster.set([0, 1], State::Down);
        assert!(matches!(get(&client, "entry").await, Err(Error::Unavailable { .. })));

        cluster.set([0, 1], State::Up);
        disk.is_proved.store(true, SeqCst);
        client.change(members(0..5)).await.unwrap();
        cluster.set([0, 1], State::Down);
        assert_eq!(get(&client, "entry").await.unwrap().unwrap(), "text");
    }
}

#[tokio::test(start_paused = true)]
async fn what_one_read_has_seen_no_later_read_misses() {
    let cluster = Cluster::new(5).await;
    let client = cluster.client();
    put(&client, "entry", "text").await.unwrap();
    settle().await;
    // As if the write had broken off after one place.
    for disk in &cluster.disks[1..5] {
        disk.files.delete(&disk.entries().await[0]).await.unwrap();
        disk.restart();
    }
    for down in [[3, 4], [0, 1]] {
        cluster.set(0..5, State::Up);
        cluster.set(down, State::Down);
        assert_eq!(get(&client, "entry").await.unwrap().unwrap(), "text");
    }
}

#[tokio::test(start_paused = true)]
async fn rot_is_never_returned_and_a_scrub_mends_it() {
    let cluster = Cluster::new(5).await;
    // A short one would be answered from memory.
    let (client, text) = (cluster.client(), "text".repeat(100));
    put(&client, "entry", &text).await.unwrap();
    settle().await;
    let rot = async |disks: std::ops::Range<usize>| {
        for disk in &cluster.disks[disks] {
            put(&*disk.files, &disk.entries().await[0], &"test".repeat(100)).await.unwrap();
        }
    };
    rot(0..4).await;
    assert_eq!(get(&client, "entry").await.unwrap().unwrap(), text);
    assert_eq!(client.scrub().await.unwrap().copied, 1);
    rot(1..5).await;
    assert_eq!(get(&client, "entry").await.unwrap().unwrap(), text);

    rot(0..5).await;
    client.change(members(3..8)).await.unwrap();
    cluster.set([3, 4], State::Down);
    assert!(matches!(get(&client, "entry").await, Err(Error::Unreadable { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_short_entry_is_read_from_memory_and_a_scrub_still_finds_its_rot() {
    let cluster = Cluster::new(5).await;
    let client = cluster.client();
    let rot = async |disks: std::ops::Range<usize>| {
        settle().await;
        for disk in &cluster.disks[disks] {
            put(&*disk.files, &disk.entries().await[0], "rot").await.unwrap();
        }
    };
    for text in ["one", "two"] {
        put(&client, "entry", text).await.unwrap();
        rot(0..5).await;
        assert_eq!(get(&client, "entry").await.unwrap().unwrap(), text);
    }
    cluster.disks.iter().for_each(|disk| disk.restart());
    assert!(matches!(get(&client, "entry").await, Err(Error::Unreadable { .. })));

    put(&client, "entry", "new").await.unwrap();
    rot(0..4).await;
    assert_eq!(client.scrub().await.unwrap().copied, 1);
    cluster.disks.iter().for_each(|disk| disk.restart());
    cluster.set([3, 4], State::Down);
    assert_eq!(get(&client, "entry").await.unwrap().unwrap(), "new");
}

#[tokio::test(start_paused = true)]
async fn a_dropped_place_that_was_cut_off_cannot_answer_for_the_list() {
    let cluster = Cluster::new(3).await;
    let (sleeper, client) = (cluster.client(), cluster.client());
    put(&sleeper, "entry", "old").await.unwrap();
    cluster.set([0], State::Down);
    client.change(members(1..4)).await.unwrap();
    put(&client, "entry", "new").await.unwrap();
    cluster.set([0], State::Up);
    cluster.set([1, 2], State::Down);
    assert_eq!(get(&sleeper, "entry").await.unwrap().unwrap(), "new");
}

#[tokio::test(start_paused = true)]
async fn a_restore_finds_the_list_from_any_disk_that_was_ever_on_it() {
    let cluster = Cluster::new(3).await;
    let client = cluster.client();
    put(&client, "entry", "text").await.unwrap();
    for list in [1..6, 3..8] {
        client.change(members(list)).await.unwrap();
    }
    assert_eq!(cluster.disks[0].entries().await, Vec::<String>::new());
    cluster.disks.iter().for_each(|it| it.is_proved.store(false, SeqCst));
    cluster.set([3], State::Frozen);
    let restore = PlacesBucket::for_restore(cluster.with_another_directory().directory);
    restore.ask_around(&members([0])).await;
    assert_eq!(restore.list_of_places().await.unwrap().unwrap().members, members(3..8));
    assert_eq!(get(&restore, "entry").await.unwrap().unwrap(), "text");
    let began = Instant::now();
    get(&restore, "entry").await.unwrap();
    assert_eq!(began.elapsed(), Duration::ZERO, "it waits for a silent place only once");
}

#[tokio::test(start_paused = true)]
#[should_panic = "known issue"]
async fn known_issue_a_place_that_has_lost_a_write_unseen_hides_it_from_a_node() {
    let cluster = Cluster::new(5).await;
    cluster.set([3, 4], State::Down);
    put(&cluster.client(), "entry", "text").await.unwrap();
    for name in cluster.disks[0].entries().await {
        cluster.disks[0].files.delete(&name).await.unwrap();
    }
    cluster.disks[0].restart();
    cluster.set([3, 4], State::Up);
    cluster.set([1, 2], State::Slow);
    assert!(get(&cluster.client(), "entry").await.unwrap().is_some(), "known issue");
}

#[test]
fn places_are_on_different_machines_and_spread_over_the_zones() {
    let disk = |number: usize| Member {
        disk: format!("{number:02}"),
        machine: (number / 2).to_string(),
        zone: (number / 12).to_string(),
        url: String::new(),
    };
    let numbers =
        |list: Vec<Member>| Vec::from_iter(list.iter().map(|it| it.disk.clone())).join(" ");
    let all = Vec::from_iter((0..36).map(disk));
    assert_eq!(numbers(choose(&all[..6], &[])), "00 02 04");
    assert_eq!(numbers(choose(&all, &[])), "00 02 12 14 24");
    let present = [5, 13, 17, 25, 35].map(disk);
    assert_eq!(choose(&all, &present), present);
    assert_eq!(numbers(choose(&all[..34], &present)), "00 05 13 17 25");
}

#[tokio::test(start_paused = true)]
async fn a_place_that_has_restarted_without_its_last_write_hides_no_entry() {
    let cluster = Cluster::new(5).await;
    cluster.set([3, 4], State::Down);
    put(&cluster.client(), "entry", "kept").await.unwrap();
    settle().await;
    for file in cluster.disks[0].entries().await {
        cluster.disks[0].files.delete(&file).await.unwrap();
    }
    cluster.disks[0].restart();
    cluster.set([3, 4], State::Up);
    cluster.set([1, 2], State::Far);
    assert_eq!(get(&cluster.client(), "entry").await.unwrap().as_deref(), Some("kept"));

    sleep(Duration::from_secs(60)).await;
    let began = Instant::now();
    get(&cluster.client(), "absent").await.unwrap();
    assert_eq!(began.elapsed(), Duration::ZERO);
}
