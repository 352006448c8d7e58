//! Which disks get a new pack, and what it costs to find them.

use std::collections::BTreeSet;
use std::time::Duration;

use prometheus_client::encoding::text::encode;
use prometheus_client::registry::Registry;
use tessera_disk::{Connector, DiskRecord, DiskState, VolumeRecord};
use tessera_objects::{Bucket, Result};
use tessera_volumes::{Settings, Volumes};
use tokio::time::Instant;

use crate::cluster::{Cluster, Fault, noise};

async fn put(node: &Volumes, number: u64) -> Result<()> {
    let name = format!("00/{number}-vol.{}-0", node.choose_volume().await?.unwrap());
    node.put(&name, noise(number, 1000).into()).await
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_busy_or_slow_to_answer_gets_few_packs_and_delays_no_other() {
    let cluster = Cluster::start(12).await;
    let packs_of_the_first = async || {
        for number in 0..200 {
            put(&cluster.node_with(Settings::default()), number).await.unwrap();
        }
        cluster.take_calls("put").into_iter().filter(|machine| *machine == 0).count()
    };
    let when_idle = packs_of_the_first().await;
    for fault in [Fault::Writing(20 << 20), Fault::Slow(Duration::from_secs(1))] {
        cluster.set(0, fault);
        let (began, packs) = (Instant::now(), packs_of_the_first().await);
        assert!(packs < when_idle / 4, "{packs} and {when_idle}");
        assert!(began.elapsed() <= Duration::from_millis(1030) * packs as u32);
    }
}

#[tokio::test(start_paused = true)]
async fn where_every_disk_is_busy_the_busiest_is_still_avoided() {
    let cluster = Cluster::start(12).await;
    (0..12).for_each(|machine| cluster.set(machine, Fault::Writing(8 << 20)));
    cluster.set(0, Fault::Writing(60 << 20));
    for number in 0..200 {
        put(&cluster.node(), number).await.unwrap();
    }
    let packs = cluster.take_calls("put").into_iter().filter(|machine| *machine == 0).count();
    assert!(packs < 200 * 3 / 12 / 4, "{packs}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_warmed_up_writes_without_reading_the_metadata() {
    let (cluster, mut registry) = (Cluster::start(3).await, Registry::default());
    put(&cluster.node(), 0).await.unwrap();
    cluster.metadata.register_metrics(&mut registry);
    let calls = || {
        let mut text = String::new();
        encode(&mut text, &registry).unwrap();
        BTreeSet::from_iter(text.lines().map(str::to_owned))
    };
    let node = cluster.node();
    node.warm_up().await.unwrap();
    let before = calls();
    put(&node, 1).await.unwrap();
    assert_eq!(calls(), before);
}

#[tokio::test(start_paused = true)]
async fn no_pack_is_sent_to_a_volume_that_a_holder_knows_to_be_sealed() {
    let cluster = Cluster::start(3).await;
    let node = cluster.node();
    put(&node, 0).await.unwrap();
    let volume = cluster.volumes().await[0].id;
    VolumeRecord::seal(&cluster.metadata, volume, 0).await.unwrap();
    let disks = DiskRecord::all(&cluster.metadata).await.unwrap();
    cluster.connect(&disks[0]).follow(volume).await.unwrap();
    put(&node, 1).await.unwrap();
    assert_eq!(cluster.volumes().await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn no_volume_is_opened_on_a_disk_that_was_drained_since_the_table_was_read() {
    let cluster = Cluster::start(4).await;
    let node = cluster.node();
    node.warm_up().await.unwrap();
    let mut drained = DiskRecord::all(&cluster.metadata).await.unwrap().remove(0);
    drained.state = DiskState::Draining;
    let key = DiskRecord::key(drained.id);
    let version = cluster.metadata.get(&key).await.unwrap().map(|it| it.version);
    assert!(cluster.metadata.put_if(&key, version, &drained).await.unwrap().is_committed());
    tokio::time::sleep(Duration::from_secs(1)).await;
    for number in 0..40 {
        put(&node, number).await.unwrap();
    }
    let volumes = cluster.volumes().await;
    assert!(volumes.iter().all(|it| it.held_since(drained.id).is_none()), "{volumes:?}");
}

#[tokio::test(start_paused = true)]
async fn short_packs_have_a_copy_on_the_writers_machine_unless_its_disk_is_busy() {
    let cluster = Cluster::start(24).await;
    let node = cluster.node();
    let holders = async || {
        for number in 0..50 {
            put(&node, number).await.unwrap();
        }
        let holders = cluster.take_calls("put");
        (holders.iter().filter(|it| **it == 0).count(), BTreeSet::from_iter(holders).len())
    };
    assert!(matches!(holders().await, (50, ..=7)));
    for fault in [Fault::Writing(20 << 20), Fault::Slow(Duration::from_secs(1))] {
        cluster.set(0, fault);
        assert!(matches!(holders().await, (..=2, 16..)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_file_is_spread_over_all_disks() {
    let cluster = Cluster::start(24).await;
    let node = cluster.node();
    let first = format!("00/a-vol.{}-0", node.choose_volume().await.unwrap().unwrap());
    node.put(&first, vec![0; 65 << 20].into()).await.unwrap();
    for number in 0..50 {
        put(&node, number).await.unwrap();
    }
    assert!(BTreeSet::from_iter(cluster.take_calls("put")).len() >= 20);
    tokio::time::sleep(Duration::from_secs(1)).await;
    put(&node, 50).await.unwrap();
    assert!(cluster.take_calls("put").contains(&0));
}

#[tokio::test(start_paused = true)]
async fn reads_stay_with_a_holder_that_has_an_open_connection() {
    let cluster = Cluster::start(3).await;
    let node = cluster.node_with(Settings::default());
    let name = format!("00/a-vol.{}-0", node.choose_volume().await.unwrap().unwrap());
    node.put(&name, noise(0, 1000).into()).await.unwrap();
    (0..3).for_each(|machine| cluster.set(machine, Fault::Distant(Duration::from_millis(8))));
    cluster.take_calls("get");
    for _ in 0..10 {
        node.get(&name, 0..1000).await.unwrap();
    }
    assert_eq!(BTreeSet::from_iter(cluster.take_calls("get")).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_write_waits_once_for_a_lost_zone_and_one_lost_disk_has_few_others_probed() {
    for step in [3, 60] {
        let cluster = Cluster::start(60).await;
        for (number, (disk, _)) in cluster.machines.iter().enumerate() {
            let place = move |it: &mut DiskRecord| it.site.zone = (number % 3).to_string();
            DiskRecord::change(&cluster.metadata, *disk, place).await.unwrap();
        }
        let node = cluster.node();
        (0..60).step_by(step).for_each(|it| cluster.set(it, Fault::Frozen));
        let mut refusals = 0;
        for number in 0..40 {
            refusals += usize::from(put(&node, number).await.is_err());
        }
        let probed = BTreeSet::from_iter(cluster.take_calls("describe"));
        assert!(refusals <= 1, "{refusals}");
        assert!(step == 3 || probed.len() < 10, "{probed:?}");
    }
}
