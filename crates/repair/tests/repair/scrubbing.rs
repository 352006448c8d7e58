//! What disks lose unseen.

use std::sync::Arc;
use std::time::Duration;

use tessera_objects::Bucket;
use tessera_objects::{Objects, TEMPORARY};
use tessera_repair::{Condition, Order};
use tessera_store::Store;
use tokio::time::sleep;

use crate::cluster::*;

#[test]
fn the_scrub_mends_rot_on_any_holder_within_its_interval() {
    simulate(1, None, async {
        let cluster = Cluster::of(3).await;
        for number in 0..12 {
            cluster.volume([0, 1, 2], &format!("v{number}-"), 2).await;
            cluster.rot(number % 3, &format!("v{number}-1")).await;
            cluster.rot((number + 1) % 3, &format!("v{number}-1")).await;
        }
        cluster.repairer(10 * AFTER);
        sleep(5 * AFTER).await;
        assert!((2..24).contains(&cluster.status().await.totals.damaged_copies));
        sleep(5 * AFTER + AFTER / 2).await;
        assert_eq!(cluster.status().await.totals.damaged_copies, 24);
        cluster.assert_whole().await;
    });
}

#[test]
fn a_disk_that_restarts_without_its_last_writes_gets_them_back_without_a_scrub() {
    simulate(1, None, async {
        let cluster = Cluster::of(3).await;
        let (volume, id) = (cluster.volume([0, 1, 2], "a", 1).await, cluster.id(0));
        cluster.repairer(Duration::ZERO);
        sleep(AFTER / 4).await;
        let earlier = cluster.snapshot(0).await;
        cluster.write(&volume, "late").await.unwrap();
        cluster.start(0, earlier).await;
        assert_eq!(cluster.id(0), id);
        sleep(AFTER / 4).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn an_object_with_no_sound_copy_keeps_its_holders_until_nothing_needs_it() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        cluster.volume([0, 1, 2], "a", 3).await;
        for machine in 0..3 {
            cluster.rot(machine, "a1").await;
        }
        cluster.repairer(AFTER);
        cluster.order(Order::Drain { disks: vec!["m0".into()] }).await.unwrap();
        sleep(2 * AFTER).await;
        let status = cluster.status().await;
        assert!(
            status.survey.problem.unwrap().contains("a1") && status.totals.unmendable_copies > 0
        );
        assert_eq!((status.disks[0].state, cluster.files(0).await.len()), (Condition::Draining, 3));
        assert_eq!(cluster.files(3).await, ["a0", "a2"]);

        cluster.needed.lock().remove("a1");
        cluster.acknowledged.lock().remove("a1");
        sleep(10 * AFTER).await;
        cluster.assert_whole().await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Drained);
    });
}

#[test]
fn a_rotten_leftover_of_a_collection_raises_no_alarm_and_holds_up_no_drain() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let volume = cluster.volume([0, 1, 2], "a", 2).await;
        let [leftover, in_use] = ["1-a/b", "2-c/d"].map(|it| format!("{TEMPORARY}{it}"));
        for name in [&leftover, &in_use] {
            cluster.write(&volume, name).await.unwrap();
        }
        cluster.rot(0, &leftover).await;
        cluster.acknowledged.lock().remove(&leftover);
        for machine in [1, 2] {
            cluster.disk(cluster.id(machine)).await.delete(volume.id, &leftover).await.unwrap();
        }
        let store = Store::new(cluster.metadata.clone(), Objects::in_memory(), Default::default());
        cluster.repairer_for(Arc::new(store), AFTER);
        sleep(2 * AFTER).await;
        cluster.order(Order::Drain { disks: vec!["m0".into()] }).await.unwrap();
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
        let status = cluster.status().await;
        assert_eq!(
            (status.disks[0].state, status.totals.unmendable_copies),
            (Condition::Drained, 0)
        );
    });
}

#[test]
fn a_stray_file_neither_keeps_a_volume_short_nor_holds_its_drain_up() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let volume = cluster.volume([0, 1, 2], "0a/0a-vol.1-", 2).await;
        for stray in ["notes.txt", "old/a_b"] {
            let file = format!("volumes/{}/{stray}", volume.id);
            cluster.bucket(0).put(&file, "text".into()).await.unwrap();
        }
        let store = Store::new(cluster.metadata.clone(), Objects::in_memory(), Default::default());
        cluster.repairer_for(Arc::new(store), AFTER);
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
        cluster.order(Order::Drain { disks: vec!["m0".into()] }).await.unwrap();
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Drained);
    });
}
