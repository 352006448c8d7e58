//! Disks that are lost, alone and together, and that come back in the wrong state.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_disk::{Error, Request};
use tessera_objects::Bucket;
use tessera_repair::{Condition, Order};
use tokio::time::sleep;

use crate::cluster::*;

const NEVER: Duration = Duration::ZERO;

fn give_up(machines: &[&str], lose_data: bool) -> Order {
    Order::GiveUp { disks: machines.iter().map(|it| it.to_string()).collect(), lose_data }
}

#[test]
fn a_silent_disk_is_counted_at_once_and_repaired_only_after_the_wait() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let volume = cluster.volume([0, 1, 2], "a", 5).await;
        cluster.repairer(NEVER);
        cluster.stop(0).await;
        sleep(AFTER / 2).await;
        let status = cluster.status().await;
        assert_eq!((status.survey.short_of_copies, status.disks[0].state), (1, Condition::Silent));
        assert_eq!(cluster.record(volume.id).await, volume);
        sleep(AFTER).await;
        cluster.assert_whole().await;
        assert_eq!(cluster.status().await.totals.copied_bytes, 5 * 40);

        // Its copy is compared, and then erased by an order.
        cluster.start(0, cluster.bucket(0)).await;
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
        assert!(cluster.files(0).await.is_empty());
    });
}

#[test]
fn losing_any_two_disks_loses_nothing() {
    for (one, other) in (0..5).flat_map(|one| (0..one).map(move |other| (one, other))) {
        simulate(1, None, async {
            let cluster = Cluster::of(5).await;
            for first in 0..5 {
                cluster
                    .volume([first, (first + 1) % 5, (first + 3) % 5], &format!("v{first}-"), 3)
                    .await;
            }
            cluster.repairer(NEVER);
            cluster.cut.lock().extend([one, other]);
            sleep(3 * AFTER).await;
            for machine in (0..5).filter(|it| ![one, other].contains(it)) {
                assert_eq!(cluster.files(machine).await.len(), 15);
            }
            // One listing is not enough to call a copy complete.
            let survey = cluster.status().await.survey;
            assert!(survey.one_copy > 0 && survey.problem.unwrap().contains("give-up"));
            cluster
                .order(give_up(&[&format!("m{one}"), &format!("m{other}")], false))
                .await
                .unwrap();
            sleep(AFTER).await;
            cluster.assert_whole().await;
        });
    }
}

#[test]
fn a_second_loss_during_a_repair_loses_nothing_whether_of_a_source_or_the_spare() {
    for is_spare in [false, true] {
        simulate(1, None, async {
            let cluster = Cluster::of(6).await;
            cluster.volume([0, 1, 2], "a", 20).await;
            let (harmed, mends) = (cluster.clone(), Mutex::new(0));
            *cluster.interference.lock() = Some(Box::new(move |machine, request| {
                *mends.lock() += usize::from(matches!(request, Request::Mend { .. }));
                if matches!(request, Request::Mend { .. }) && *mends.lock() == 10 {
                    harmed.cut.lock().insert(if is_spare { machine } else { 1 });
                }
                Ok(())
            }));
            cluster.repairer(NEVER);
            cluster.stop(0).await;
            sleep(5 * AFTER).await;
            assert_eq!(cluster.cut.lock().len(), 1);
            cluster.assert_whole().await;
        });
    }
}

#[test]
fn an_empty_old_or_swapped_disk_is_refilled_without_a_wait_or_an_order() {
    for fault in ["empty", "old", "swapped"] {
        simulate(1, None, async {
            let cluster = Cluster::of(3).await;
            let volume = cluster.volume([0, 1, 2], "early", 3).await;
            cluster.repairer(NEVER);
            let old = cluster.snapshot(0).await;
            cluster.write(&volume, "late").await.unwrap();
            sleep(2 * AFTER).await;
            match fault {
                "empty" => cluster.start(0, Arc::default()).await,
                "old" => cluster.start(0, old).await,
                _ => {
                    cluster.stop(1).await;
                    let (one, other) = (cluster.bucket(0), cluster.bucket(1));
                    cluster.start(0, other).await;
                    cluster.start(1, one).await;
                }
            }
            sleep(AFTER / 2).await;
            cluster.assert_whole().await;
            let copied = cluster.status().await.totals.copied_bytes;
            assert_eq!(
                copied,
                [("empty", 440), ("old", 80), ("swapped", 0)]
                    .into_iter()
                    .find(|it| it.0 == fault)
                    .unwrap()
                    .1
            );
        });
    }
}

/// Disk 0 lacks an object unseen, and is the only holder that answers.
fn one_listing_is_all_there_is(planted: Option<&'static str>) {
    simulate(1, planted, async {
        let cluster = Cluster::of(5).await;
        let volume = cluster.volume([0, 1, 2], "a", 2).await;
        cluster.bucket(0).delete(&format!("volumes/{}/a1", volume.id)).await.unwrap();
        cluster.cut.lock().extend([1, 2]);
        cluster.repairer(NEVER);
        sleep(3 * AFTER).await;
        let record = cluster.record(volume.id).await;
        assert!(
            record.holders.len() == 5
                && record.holders.iter().filter(|it| it.is_complete).count() == 3
        );
        cluster.cut.lock().remove(&1);
        sleep(3 * AFTER).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn one_listing_makes_copies_but_drops_no_holder() {
    one_listing_is_all_there_is(None);
}

#[test]
#[should_panic = "record.holders"]
fn a_repair_that_trusts_one_listing_is_caught() {
    one_listing_is_all_there_is(Some("BUG_ONE_LISTING"));
}

#[test]
fn a_holder_that_was_cut_off_does_not_bring_back_what_was_deleted() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let volume = cluster.volume([0, 1, 2], "a", 2).await;
        cluster.repairer(AFTER);
        cluster.cut.lock().insert(0);
        cluster.needed.lock().remove("a0");
        cluster.acknowledged.lock().remove("a0");
        for machine in [1, 2] {
            cluster.disk(cluster.id(machine)).await.delete(volume.id, "a0").await.unwrap();
        }
        sleep(AFTER / 2).await;
        cluster.cut.lock().clear();
        sleep(2 * AFTER).await;
        cluster.order(Order::Drain { disks: vec!["m0".into()] }).await.unwrap();
        sleep(AFTER).await;
        cluster.assert_whole().await;
        for machine in 1..4 {
            assert_eq!(cluster.files(machine).await, ["a1"]);
        }
    });
}

#[test]
fn a_spare_that_is_full_is_passed_over() {
    simulate(1, None, async {
        let cluster = Cluster::of(5).await;
        cluster.volume([0, 1, 2], "a", 3).await;
        let full = Mutex::new(None);
        *cluster.interference.lock() = Some(Box::new(move |machine, request| match request {
            Request::Mend { .. } if *full.lock().get_or_insert(machine) == machine => {
                Err(Error::Full)
            }
            _ => Ok(()),
        }));
        cluster.repairer(NEVER);
        cluster.stop(0).await;
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn the_volume_with_fewest_copies_goes_first() {
    simulate(1, None, async {
        let cluster = Cluster::of(6).await;
        for number in 0..12 {
            cluster.volume([0, 3, 4], &format!("two{number}-"), 3).await;
        }
        cluster.volume([0, 1, 2], "one", 30).await;
        let order = Arc::new(Mutex::new(Vec::new()));
        let noted = order.clone();
        *cluster.interference.lock() = Some(Box::new(move |_, request| {
            if let Request::Mend { name, .. } = request {
                noted.lock().push(name.clone());
            }
            Ok(())
        }));
        cluster.cut.lock().extend([0, 1]);
        cluster.repairer(NEVER);
        sleep(2 * AFTER).await;
        assert!(order.lock()[..8].iter().any(|name| name.starts_with("one")), "{order:?}");
    });
}

#[test]
fn giving_up_the_last_holder_takes_a_further_word_and_its_return_still_helps() {
    simulate(1, None, async {
        let cluster = Cluster::of(6).await;
        cluster.volume([0, 1, 2], "a", 3).await;
        cluster.repairer(NEVER);
        assert!(
            cluster
                .order(give_up(&["m0"], true))
                .await
                .unwrap_err()
                .to_string()
                .contains("still answers")
        );
        for machine in 0..3 {
            cluster.stop(machine).await;
        }
        sleep(2 * AFTER).await;
        assert_eq!(cluster.status().await.survey.no_copy, 1);
        let refusal = cluster.order(give_up(&["m0", "m1", "m2"], false)).await.unwrap_err();
        assert!(refusal.to_string().contains("--lose-data"));
        let given_up = cluster.order(give_up(&["m0", "m1", "m2"], true)).await.unwrap();
        // Its answer may be lost, so it can be repeated.
        assert_eq!(
            cluster.order(give_up(&["m0", &given_up[1].to_string()], false)).await,
            Ok(vec![])
        );
        assert!(cluster.order(Order::Activate { disks: vec!["m0".into()] }).await.is_err());
        sleep(AFTER).await;
        assert_eq!(cluster.status().await.survey.short_of_copies, 0);
        cluster.start(0, cluster.bucket(0)).await;
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn a_server_that_keeps_crashing_loses_its_volumes_and_one_that_restarts_twice_does_not() {
    for (restarts, stays) in [(2, true), (8, false)] {
        simulate(1, None, async {
            let cluster = Cluster::of(4).await;
            let volume = cluster.volume([0, 1, 2], "a", 2).await;
            cluster.repairer(Duration::ZERO);
            for _ in 0..restarts {
                cluster.stop(0).await;
                sleep(AFTER / 2).await;
                cluster.start(0, cluster.bucket(0)).await;
                sleep(Duration::from_secs(1)).await;
            }
            sleep(AFTER / 4).await;
            cluster.assert_whole().await;
            assert_eq!(cluster.record(volume.id).await.is_complete_on(cluster.id(0)), stays);
        });
    }
}
