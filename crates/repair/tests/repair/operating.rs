//! Draining, adding machines, and which worker leads.

use std::sync::Arc;
use std::time::Duration;

use tessera_disk::{DiskRecord, Tenure, VolumeRecord};
use tessera_objects::Error as MediumError;
use tessera_ownership::DiskPlaces;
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

#[test]
fn a_drained_disk_takes_nothing_from_those_who_have_not_heard_of_the_drain() {
    simulate(1, None, async {
        let cluster = Cluster::of(5).await;
        let other = cluster.volume([1, 2, 3], "a", 1).await;
        cluster.repairer(Duration::ZERO);
        cluster.order(Order::Drain { disks: vec!["m0".into()] }).await.unwrap();
        sleep(AFTER / 2).await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Drained);

        let late = cluster.open([1, 2, 0].map(|it| cluster.id(it))).await;
        assert!(cluster.write(&late, "b").await.unwrap_err().to_string().contains("drained"));
        let mut record = other.next(0);
        record.spares.push(Tenure { disk: cluster.id(0), since: record.generation });
        cluster
            .metadata
            .put(&VolumeRecord::key(&cluster.metadata, other.id), &record)
            .await
            .unwrap();
        assert!(cluster.disk(cluster.id(0)).await.mend(other.id, "a0").await.is_err());
        sleep(3 * AFTER).await;
        cluster.assert_whole().await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Drained);
        assert!(cluster.files(0).await.is_empty());
    });
}

#[test]
fn a_disk_that_has_turned_read_only_is_replaced() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let volume = cluster.volume([0, 1, 2], "a", 2).await;
        cluster.repairer(Duration::ZERO);
        cluster
            .refusals
            .lock()
            .insert(0, || MediumError::Misconfigured { cause: "read-only".into() });
        sleep(4 * AFTER).await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Silent);
        assert!(cluster.record(volume.id).await.holding(cluster.id(0)).is_none());
        cluster.assert_whole().await;
    });
}

#[test]
fn a_disk_that_refuses_a_write_for_lack_of_room_reports_at_once_and_stays_up() {
    simulate(1, None, async {
        let cluster = Cluster::of(3).await;
        let volume = cluster.volume([0, 1, 2], "a", 1).await;
        cluster.repairer(Duration::ZERO);
        let marks = async || {
            let record = cluster.metadata.get(&DiskRecord::key(cluster.id(0))).await;
            record.unwrap().unwrap().value.proof.count
        };
        sleep(Duration::from_millis(100)).await;
        let before = marks().await;
        for name in ["b", "c", "d"] {
            cluster.refusals.lock().insert(0, || MediumError::Full);
            cluster.write(&volume, name).await.unwrap_err();
            cluster.refusals.lock().clear();
            sleep(Duration::from_secs(2)).await;
            assert_eq!(marks().await, before + 1);
        }
        cluster.refusals.lock().insert(0, || MediumError::Full);
        sleep(4 * AFTER).await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Up);
    });
}

#[test]
fn a_disk_that_the_logs_cannot_spare_is_given_up_only_on_a_further_word() {
    simulate(1, None, async {
        let cluster = Cluster::of(5).await;
        DiskPlaces::new(cluster.metadata.clone(), 0, Arc::new(cluster.clone()))
            .open()
            .await
            .unwrap();
        cluster.repairer(Duration::ZERO);
        cluster.cut.lock().extend(0..3);
        sleep(AFTER).await;
        let give_up =
            |lose_data| cluster.order(Order::GiveUp { disks: vec!["m0".into()], lose_data });
        assert!(give_up(false).await.unwrap_err().to_string().contains("3 of the logs' disks"));
        cluster.cut.lock().remove(&2);
        sleep(AFTER).await;
        give_up(false).await.unwrap();
    });
}
