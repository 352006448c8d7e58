//! Draining, adding machines, and which worker leads.

use std::sync::Arc;
use std::time::Duration;

use tessera_disk::VolumeRecord;
use tessera_repair::{Condition, Order};
use tokio::time::sleep;

use crate::cluster::*;

#[test]
fn a_drained_disk_is_empty_and_a_drain_that_would_stop_writes_is_refused() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        for number in 0..5 {
            cluster.volume([0, 1, 2], &format!("v{number}-"), 3).await;
        }
        cluster.repairer(Duration::ZERO);
        let drain = |name: &str| cluster.order(Order::Drain { disks: vec![name.into()] });
        assert_eq!(drain(&format!(" {} ", cluster.id(0))).await.unwrap(), [cluster.id(0)]);
        assert_eq!(cluster.status().await.disks[0].state, Condition::Draining);
        assert!(drain("m1").await.unwrap_err().to_string().contains("add the new disk"));
        assert!(drain("m9").await.unwrap_err().to_string().contains("no disk or machine"));
        sleep(AFTER / 2).await;
        cluster.assert_whole().await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Drained);
        assert!(cluster.files(0).await.is_empty());

        cluster.order(Order::Activate { disks: vec!["m0".into()] }).await.unwrap();
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
        assert!(!cluster.files(0).await.is_empty());
    });
}

#[test]
fn data_evens_out_onto_new_machines_and_then_rests() {
    simulate(1, None, async {
        let cluster = Cluster::of(3).await;
        for number in 0..20 {
            let volume = cluster.volume([0, 1, 2], &format!("v{number}-"), 1).await;
            VolumeRecord::seal(&cluster.metadata, volume.id, 0).await.unwrap();
        }
        cluster.repairer(Duration::ZERO);
        for machine in 3..6 {
            cluster.start(machine, Arc::default()).await;
        }
        sleep(3 * AFTER).await;
        cluster.assert_whole().await;
        let status = cluster.status().await;
        for machine in 0..6 {
            assert!((9..=11).contains(&cluster.files(machine).await.len()), "{status:#?}");
        }
        sleep(10 * AFTER).await;
        assert_eq!(cluster.status().await.totals, status.totals);
    });
}

#[test]
fn another_worker_goes_on_when_the_leader_dies_in_a_repair() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        cluster.volume([0, 1, 2], "a", 40).await;
        let first = cluster.repairer(Duration::ZERO);
        cluster.stop(0).await;
        sleep(AFTER / 2).await;
        cluster.repairer(Duration::ZERO);
        while cluster.files(3).await.is_empty() {
            sleep(Duration::from_millis(10)).await;
        }
        first.abort();
        sleep(AFTER).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn a_worker_that_hears_no_disk_stops_no_writes_and_a_restart_ends_a_silence_without_a_worker() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let states =
            async || Vec::from_iter(cluster.status().await.disks.iter().map(|it| it.state));
        cluster.cut.lock().extend(0..4);
        let worker = cluster.repairer(Duration::ZERO);
        sleep(10 * AFTER).await;
        assert_eq!(states().await, [Condition::Up; 4]);
        cluster.cut.lock().retain(|it| *it == 0);
        sleep(AFTER).await;
        assert_eq!(states().await[0], Condition::Silent);
        worker.abort();
        cluster.start(0, cluster.bucket(0)).await;
        assert_eq!(states().await, [Condition::Up; 4]);
    });
}
