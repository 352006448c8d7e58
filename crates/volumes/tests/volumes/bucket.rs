//! What the cell promises of single objects.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tessera_disk::{Compared, DiskRecord, DiskState, Doubt, Holding, Scope, VolumeRecord};
use tessera_objects::{Bucket, Error, Payload, Result, check_name, conformance};
use tessera_volumes::{Settings, SilentDisks, Volumes};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Fault, noise, volume_of};

async fn new_name(node: &Volumes, number: u64) -> Result<String> {
    Ok(format!("00/{number}-vol.{}-0", node.choose_volume().await?.unwrap()))
}

async fn put(node: &Volumes, number: u64) -> Result<String> {
    let name = new_name(node, number).await?;
    node.put(&name, noise(number, 1000).into()).await.map(|()| name)
}

async fn get(node: &Volumes, name: &str) -> Result<Bytes> {
    node.get(name, 0..1000).await
}

async fn listed(node: &Volumes) -> Result<Vec<String>> {
    node.list("").map_ok(|(name, _)| name).try_collect().await
}

/// Puts every name of the suite in one volume.
struct InVolume(Volumes, String);

impl InVolume {
    fn name(&self, name: &str) -> Result<String> {
        check_name(name).map(|()| format!("{}{name}", self.1))
    }
}

#[tessera_runtime::boxed]
impl Bucket for InVolume {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        self.0.put(&self.name(name)?, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.0.get(&self.name(name)?, range).await
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        self.0.stamp(&self.name(name)?).await
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.0.delete(&self.name(name)?).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        let (listing, length) = (self.0.list(&format!("{}{prefix}", self.1)), self.1.len());
        listing.map_ok(move |(name, bytes)| (name[length..].to_owned(), bytes)).boxed()
    }
}

#[tokio::test]
async fn it_conforms_with_names_in_a_volume_and_with_others() {
    let cluster = Cluster::start(4).await;
    let start = new_name(&cluster.node(), 0).await.unwrap();
    let [one, other] = [(); 2].map(|()| Arc::new(InVolume(cluster.node(), start.clone())));
    conformance::run(one, other).await;
    let cluster = Cluster::start(4).await;
    conformance::run(Arc::new(cluster.node()), Arc::new(cluster.node())).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_succeeds_only_on_all_three_holders_and_a_silent_one_is_soon_given_up() {
    for fault in [Fault::Killed, Fault::Frozen, Fault::Full] {
        let cluster = Cluster::start(3).await;
        let (node, began) = (cluster.node(), Instant::now());
        let name = put(&node, 0).await.unwrap();
        for machine in 0..3 {
            assert_eq!(cluster.files(machine).await.len(), 1);
        }
        cluster.set(2, fault);
        let refused = node.put(&format!("{name}1"), noise(1, 10).into()).await;
        assert!(matches!(refused, Err(Error::NeedsNewKey { .. })), "{refused:?}");
        assert!(began.elapsed() < Duration::from_secs(2));
        match (fault, node.choose_volume().await) {
            (Fault::Full, Err(Error::Full)) => {}
            (Fault::Killed | Fault::Frozen, Err(Error::Unavailable { .. })) => {}
            (_, other) => panic!("{other:?}"),
        }
        cluster.heal();
        sleep(Duration::from_secs(5)).await;
        node.choose_volume().await.ok();
        sleep(Duration::from_millis(10)).await;
        assert_eq!(volume_of(&put(&node, 2).await.unwrap()), volume_of(&name));
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_is_only_busy_is_waited_for() {
    let cluster = Cluster::start(3).await;
    cluster.set(1, Fault::Slow(Duration::from_secs(6)));
    put(&cluster.node(), 0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_writes_deadline_starts_when_it_gets_its_turn() {
    let (cluster, seconds) = (Cluster::start(3).await, Duration::from_secs);
    cluster.set(1, Fault::Queue(seconds(600), seconds(9)));
    put(&cluster.node(), 0).await.unwrap();
    cluster.set(1, Fault::Queue(seconds(600), seconds(13)));
    assert!(matches!(put(&cluster.node(), 1).await, Err(Error::NeedsNewKey { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_read_takes_under_a_second_with_two_holders_killed_or_frozen_and_the_next_no_time() {
    for (fault, broken) in [(Fault::Killed, 2), (Fault::Frozen, 2), (Fault::Stalled, 1)] {
        let cluster = Cluster::start(3).await;
        let name = put(&cluster.node(), 0).await.unwrap();
        (0..broken).for_each(|machine| cluster.set(machine, fault));
        let (node, mut times) = (cluster.node(), Vec::new());
        for _ in 0..20 {
            let began = Instant::now();
            assert_eq!(get(&node, &name).await.unwrap(), noise(0, 1000));
            times.push(began.elapsed());
        }
        assert!(times.iter().sum::<Duration>() < Duration::from_secs(1), "{times:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn reads_go_to_the_own_disk_alone_unless_it_is_slow_and_an_idle_node_asks_nothing() {
    let cluster = Cluster::start(3).await;
    let (name, node) = (put(&cluster.node(), 0).await.unwrap(), cluster.node());
    let readers = async || {
        for _ in 0..10 {
            get(&node, &name).await.unwrap();
        }
        cluster.take_calls("get")
    };
    assert_eq!(readers().await, [0; 10]);
    cluster.set(0, Fault::Slow(Duration::from_millis(90)));
    assert_eq!(readers().await.iter().filter(|machine| **machine == 0).count(), 1);
    sleep(Duration::from_secs(3600)).await;
    assert!(cluster.take_calls("describe").is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_warm_node_reads_without_asking_the_metadata() {
    let (cluster, mut registry, mut names) =
        (Cluster::start(6).await, Registry::default(), Vec::new());
    for number in 0..20 {
        names.push(put(&cluster.node(), number).await.unwrap());
    }
    cluster.metadata.register_metrics(&mut registry);
    let calls = || {
        let mut text = String::new();
        encode(&mut text, &registry).unwrap();
        BTreeSet::from_iter(text.lines().map(str::to_owned))
    };
    let (cold, warm) = (cluster.node(), cluster.node());
    warm.warm_up().await.unwrap();
    for (node, asks) in [(&warm, false), (&cold, true), (&cold, false)] {
        let before = calls();
        sleep(Duration::from_secs(3600)).await;
        for name in &names {
            get(node, name).await.unwrap();
        }
        assert_eq!(calls() != before, asks);
    }
}

#[tokio::test(start_paused = true)]
async fn an_absence_needs_two_holders_and_any_copy_is_served() {
    let cluster = Cluster::start(3).await;
    let name = put(&cluster.node(), 0).await.unwrap();
    cluster.lose_files(0).await;
    (1..3).for_each(|machine| cluster.set(machine, Fault::Killed));
    assert!(matches!(get(&cluster.node(), &name).await, Err(Error::Unavailable { .. })));
    assert!(matches!(cluster.node().stamp(&name).await, Err(Error::Unavailable { .. })));
    assert!(matches!(listed(&cluster.node()).await, Err(Error::Unavailable { .. })));

    cluster.heal();
    cluster.lose_files(1).await;
    assert_eq!(get(&cluster.node(), &name).await.unwrap(), noise(0, 1000));
    assert_eq!(listed(&cluster.node()).await.unwrap(), [name.as_str()]);
    cluster.set(2, Fault::Frozen);
    assert!(matches!(get(&cluster.node(), &name).await, Err(Error::NotFound { .. })));

    let unknown = "00/0-vol.00123456789abcdef-0";
    assert!(matches!(get(&cluster.node(), unknown).await, Err(Error::Unavailable { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_read_passes_over_rot_and_has_it_mended_and_only_the_last_copy_makes_it_unreadable() {
    let cluster = Cluster::start(3).await;
    let name = put(&cluster.node(), 0).await.unwrap();
    cluster.rot_files(0).await;
    assert_eq!(get(&cluster.node(), &name).await.unwrap(), noise(0, 1000));
    sleep(Duration::from_secs(1)).await;
    (1..3).for_each(|machine| cluster.set(machine, Fault::Killed));
    assert_eq!(get(&cluster.node(), &name).await.unwrap(), noise(0, 1000));

    cluster.heal();
    cluster.set(2, Fault::Killed);
    for machine in 0..3 {
        cluster.rot_files(machine).await;
    }
    assert!(matches!(get(&cluster.node(), &name).await, Err(Error::Unavailable { .. })));
    let give_up = |disk: &mut DiskRecord| disk.state = DiskState::GivenUp;
    DiskRecord::change(&cluster.metadata, cluster.machines[2].0, give_up).await.unwrap();
    assert!(matches!(get(&cluster.node(), &name).await, Err(Error::Unreadable { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_node_follows_a_volume_that_has_left_every_disk_that_it_knew() {
    let cluster = Cluster::start(4).await;
    let node = cluster.node();
    let name = put(&node, 0).await.unwrap();
    let mut record = cluster.volumes().await.remove(0).next(0);
    let (old, new): (Vec<_>, Vec<_>) =
        (0..4).partition(|it| record.holding(cluster.machines[*it].0).is_some());
    let (from, (disk, to)) = (&cluster.machines[old[0]].1, &cluster.machines[new[0]]);
    let file = cluster.files(old[0]).await.remove(0);
    to.put(&file, from.get(&file, 0..u64::MAX).await.unwrap().into()).await.unwrap();
    record.holders = vec![Holding { disk: *disk, since: record.generation, is_complete: true }];
    cluster.metadata.put(&VolumeRecord::key(&cluster.metadata, record.id), &record).await.unwrap();
    old.into_iter().for_each(|machine| cluster.set(machine, Fault::Killed));
    assert_eq!(get(&node, &name).await.unwrap(), noise(0, 1000));
}

#[tokio::test(start_paused = true)]
async fn a_deletion_that_one_holder_misses_leaves_a_stray_and_two_may_not_miss_it() {
    let cluster = Cluster::start(3).await;
    let node = cluster.node();
    let name = put(&node, 0).await.unwrap();
    cluster.set(2, Fault::Frozen);
    node.delete(&name).await.unwrap();
    cluster.set(1, Fault::Killed);
    assert!(matches!(node.delete(&name).await, Err(Error::Unavailable { .. })));
    cluster.heal();
    assert_eq!(listed(&node).await.unwrap(), [name.as_str()]);
    node.delete(&name).await.unwrap();
    assert_eq!(listed(&node).await.unwrap(), [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn one_server_with_a_wrong_key_counts_as_down_and_two_are_named_as_the_cause() {
    let cluster = Cluster::start(3).await;
    let node = cluster.node();
    let name = put(&node, 0).await.unwrap();
    cluster.set(0, Fault::WrongKey);
    get(&node, &name).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    assert!(matches!(node.choose_volume().await, Err(Error::Unavailable { .. })));
    assert_eq!(listed(&node).await.unwrap(), [name.as_str()]);
    node.delete(&name).await.unwrap();
    cluster.set(1, Fault::WrongKey);
    assert!(matches!(node.delete(&name).await, Err(Error::Misconfigured { .. })));
}

#[tokio::test(start_paused = true)]
async fn nodes_share_the_open_volume_and_close_it_when_it_is_filled() {
    let cluster = Cluster::start(3).await;
    let settings = Settings { volume_bytes: 10_000, ..Settings::default() };
    let nodes = [(); 3].map(|()| cluster.node_with(settings.clone()));
    futures::future::try_join_all(nodes.iter().map(Volumes::choose_volume)).await.unwrap();
    assert_eq!(cluster.volumes().await.len(), 1);
    for number in 0..45 {
        put(&nodes[number as usize % 3], number).await.unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    let volumes = cluster.volumes().await;
    assert_eq!((volumes.len(), volumes.iter().filter(|it| !it.is_sealed).count()), (4, 1));
    let by_partition = futures::stream::iter(0..4).flat_map(|it| nodes[0].list_volumes(it));
    assert_eq!((listed(&nodes[0]).await.unwrap().len(), by_partition.count().await), (45, 45));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_been_told_of_a_silent_disk_uses_it_only_if_there_is_no_other() {
    let cluster = Cluster::start(4).await;
    let (node, mut names) = (cluster.node(), Vec::new());
    SilentDisks([cluster.machines[0].0].into()).announce(&cluster.metadata).await.unwrap();
    for number in 0..10 {
        names.push(put(&cluster.node(), number).await.unwrap());
    }
    tokio::spawn(node.clone().keep_avoiding_silent_disks(Default::default()));
    sleep(Duration::from_secs(1)).await;
    let stored = cluster.files(0).await;
    for (number, name) in (10..).zip(&names) {
        put(&node, number).await.unwrap();
        get(&node, name).await.unwrap();
    }
    assert!(!stored.is_empty() && cluster.files(0).await == stored);
    assert!(!cluster.take_calls("get").contains(&0));

    cluster.set(1, Fault::Killed);
    put(&node, 20).await.ok();
    put(&node, 21).await.unwrap();
    assert!(cluster.files(0).await.len() > stored.len());
}

#[tokio::test(start_paused = true)]
async fn the_first_read_of_a_frozen_stalled_or_slow_holder_is_in_time_for_a_short_pull() {
    for fault in [Fault::Frozen, Fault::Stalled, Fault::Slow(Duration::from_millis(400))] {
        let cluster = Cluster::start(3).await;
        let (name, node) = (put(&cluster.node(), 0).await.unwrap(), cluster.node());
        cluster.set(0, fault);
        for _ in 0..20 {
            let began = Instant::now();
            assert_eq!(get(&node, &name).await.unwrap(), noise(0, 1000));
            assert!(began.elapsed() < Duration::from_millis(60), "{:?}", began.elapsed());
        }
        assert!(cluster.take_calls("get").len() <= 22);
    }
}

#[tokio::test(start_paused = true)]
async fn few_reads_are_sent_twice_when_every_holder_is_slow() {
    let cluster = Cluster::start(3).await;
    let (name, node) = (put(&cluster.node(), 0).await.unwrap(), cluster.node());
    (0..3).for_each(|machine| cluster.set(machine, Fault::Slow(Duration::from_millis(300))));
    for _ in 0..20 {
        futures::future::try_join_all((0..100).map(|_| get(&node, &name))).await.unwrap();
    }
    assert!(cluster.take_calls("get").len() < 2200);
}

#[tokio::test(start_paused = true)]
async fn a_read_passes_over_holders_that_are_behind_and_waits_only_if_it_must() {
    let (behind, killed) = (Some(Fault::Behind(Duration::from_millis(40))), Some(Fault::Killed));
    let cases = [
        ([behind, behind, None], 0),
        ([behind, behind, behind], 40),
        ([behind, killed, killed], 40),
    ];
    for (faults, milliseconds) in cases {
        let cluster = Cluster::start(3).await;
        let (name, node) = (put(&cluster.node(), 0).await.unwrap(), cluster.node());
        for (machine, fault) in faults.into_iter().enumerate() {
            fault.inspect(|fault| cluster.set(machine, *fault));
        }
        for _ in 0..5 {
            let began = Instant::now();
            assert_eq!(get(&node, &name).await.unwrap(), noise(0, 1000));
            assert_eq!(began.elapsed().as_millis(), milliseconds);
        }
        let absent = get(&node, &name.replace("00/0", "00/1")).await;
        assert_eq!(matches!(absent, Err(Error::NotFound { .. })), faults[1] != killed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_that_can_be_shared_never_waits_in_line() {
    let behind = Fault::Behind(Duration::from_secs(8));
    for third in [None, Some(behind), Some(Fault::Killed), Some(Fault::Frozen)] {
        let cluster = Cluster::start(3).await;
        let (name, node) = (put(&cluster.node(), 0).await.unwrap(), cluster.node());
        (0..2).for_each(|machine| cluster.set(machine, behind));
        third.inspect(|fault| cluster.set(2, *fault));
        let began = Instant::now();
        match node.get_unless_busy(&name, 0..1000).await {
            Ok(bytes) => assert!(third.is_none() && bytes == noise(0, 1000)),
            Err(error) => assert!(third.is_some() && matches!(error, Error::Busy), "{error}"),
        }
        assert!(began.elapsed() < Duration::from_secs(1));
        assert!(cluster.take_calls("waited in line").is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_waits_in_line_at_one_holder_and_leaves_it_when_another_has_caught_up() {
    let cluster = Cluster::start(3).await;
    let (name, node) = (put(&cluster.node(), 0).await.unwrap(), cluster.node());
    (0..3).for_each(|machine| cluster.set(machine, Fault::Behind(Duration::from_secs(8))));
    futures::future::try_join_all((0..20).map(|_| get(&node, &name))).await.unwrap();
    assert_eq!(cluster.take_calls("waited in line").len(), 20);

    let (began, node) = (Instant::now(), cluster.node());
    let catch_up = async {
        sleep(Duration::from_secs(2)).await;
        cluster.heal();
    };
    assert_eq!(tokio::join!(get(&node, &name), catch_up).0.unwrap(), noise(0, 1000));
    assert!(began.elapsed() < Duration::from_secs(3), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn two_disks_that_have_restarted_prove_no_absence_while_the_third_is_away() {
    let cluster = Cluster::start(3).await;
    let (node, metadata) = (cluster.node(), &cluster.metadata);
    let name = put(&node, 0).await.unwrap();
    for machine in [0, 1] {
        cluster.lose_files(machine).await;
    }
    cluster.set(2, Fault::Killed);
    let mut compared = Compared(cluster.machines.iter().map(|it| (it.0, Some(0))).collect());
    compared.write(metadata).await.unwrap();
    assert!(matches!(get(&node, &name).await, Err(Error::Unavailable { .. })));

    let disks = DiskRecord::all(metadata).await.unwrap();
    compared.0.extend(disks.iter().map(|it| (it.id, it.start)));
    compared.write(metadata).await.unwrap();
    assert!(matches!(get(&node, &name).await, Err(Error::NotFound { .. })));
    for (disk, _) in &cluster.machines[..2] {
        Doubt::new(volume_of(&name), *disk, Scope::Listing).raise(metadata).await.unwrap();
    }
    assert!(matches!(get(&node, &name).await, Err(Error::Unavailable { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_copy_that_a_read_cannot_have_mended_is_left_in_doubt() {
    let cluster = Cluster::start(3).await;
    let node = cluster.node();
    let name = put(&node, 0).await.unwrap();
    cluster.rot_files(0).await;
    cluster.set(0, Fault::Full);
    assert_eq!(get(&node, &name).await.unwrap(), noise(0, 1000));
    sleep(Duration::from_secs(1)).await;
    let [doubt] = &Doubt::all(&cluster.metadata).await.unwrap()[..] else { panic!("not one") };
    assert_eq!((doubt.value.disk, &doubt.value.scope), (cluster.machines[0].0, &Scope::of(&name)));
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_what_another_holder_sends_is_left_in_doubt() {
    let cluster = Cluster::start(3).await;
    let (node, name) = (cluster.node(), put(&cluster.node(), 0).await.unwrap());
    let deleted = put(&node, 1).await.unwrap();
    node.delete(&deleted).await.unwrap();
    assert!(matches!(get(&node, &deleted).await, Err(Error::NotFound { .. })));
    sleep(Duration::from_secs(1)).await;
    assert!(Doubt::all(&cluster.metadata).await.unwrap().is_empty());

    cluster.lose_files(0).await;
    // The second gap is met just after a worker has ended the first one's doubt.
    for _ in 0..2 {
        assert_eq!(get(&node, &name).await.unwrap(), noise(0, 1000));
        sleep(Duration::from_secs(6)).await;
        let [doubt] = &Doubt::all(&cluster.metadata).await.unwrap()[..] else { panic!("not one") };
        assert_eq!(
            doubt.value,
            Doubt::new(volume_of(&name), cluster.machines[0].0, Scope::Listing)
        );
        Doubt::end(&cluster.metadata, doubt).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn every_damaged_copy_that_reads_meet_at_once_is_mended_or_left_in_doubt() {
    let cluster = Cluster::start(3).await;
    let (node, mut names) = (cluster.node(), Vec::new());
    for number in 0..12 {
        names.push(put(&node, number).await.unwrap());
    }
    cluster.rot_files(0).await;
    cluster.set(0, Fault::Slow(Duration::from_millis(1)));
    (1..3).for_each(|machine| cluster.set(machine, Fault::Killed));
    futures::future::join_all(names.iter().map(|name| get(&node, name))).await;
    sleep(Duration::from_secs(11)).await;
    let doubts = Doubt::all(&cluster.metadata).await.unwrap();
    assert!(!doubts.is_empty());
    for name in names {
        let is_doubted = doubts.iter().any(|it| it.value.scope.reads(&name));
        assert!(is_doubted || get(&node, &name).await.is_ok(), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_a_full_disk_goes_on_refusing_leave_nothing_on_the_others() {
    let cluster = Cluster::start(3).await;
    let node = cluster.node();
    cluster.set(1, Fault::Full);
    put(&node, 0).await.unwrap_err();
    cluster.take_calls("put");
    for number in 1..5 {
        sleep(Duration::from_secs(2)).await;
        put(&node, number).await.unwrap_err();
    }
    assert_eq!(cluster.take_calls("put"), [1; 4]);
    cluster.heal();
    sleep(Duration::from_secs(2)).await;
    put(&node, 5).await.unwrap();
}
