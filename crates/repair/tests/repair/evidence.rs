//! A copy counts only on evidence, and whatever fails to give it shows.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_disk::{Compared, DiskRecord, Doubt, Error, Request, Scope, VolumeRecord};
use tessera_metadata::{Key, Record};
use tessera_objects::Error as MediumError;
use tessera_repair::{Condition, Order, Settings, older_disk_servers};
use tessera_runtime::Timestamp;
use tokio::time::sleep;

use crate::cluster::*;

const NEVER: Duration = Duration::ZERO;

impl Cluster {
    async fn short(&self) -> u64 {
        self.status().await.survey.short_of_copies
    }

    fn fail(&self, failing: usize, is_failed: fn(&Request) -> bool) {
        *self.interference.lock() = Some(Box::new(move |machine, request| {
            match machine == failing && is_failed(request) {
                true => Err(Error::unavailable("bad sector")),
                false => Ok(()),
            }
        }));
    }
}

#[test]
fn a_new_leader_compares_a_disk_that_restarted_while_nobody_led() {
    simulate(1, None, async {
        let cluster = Cluster::of(3).await;
        let volume = cluster.volume([0, 1, 2], "a", 1).await;
        let leader = cluster.repairer(NEVER);
        sleep(AFTER / 4).await;
        let (earlier, id) = (cluster.snapshot(0).await, cluster.id(0));
        cluster.write(&volume, "late").await.unwrap();
        VolumeRecord::seal(&cluster.metadata, volume.id, 0).await.unwrap();
        leader.abort();
        assert_eq!(cluster.short().await, 0);
        cluster.start(0, earlier).await;
        assert_eq!((cluster.id(0), cluster.short().await), (id, 1));
        cluster.repairer(NEVER);
        sleep(AFTER).await;
        cluster.assert_whole().await;
    });
}

fn two_disks_lose_a_write_while_the_third_is_away(planted: Option<&'static str>) {
    simulate(1, planted, async {
        let cluster = Cluster::of(3).await;
        let volume = cluster.volume([0, 1, 2], "a", 1).await;
        cluster.repairer(NEVER);
        sleep(AFTER / 4).await;
        let earlier = [cluster.snapshot(0).await, cluster.snapshot(1).await];
        cluster.write(&volume, "late").await.unwrap();
        cluster.cut.lock().insert(2);
        for (machine, earlier) in earlier.into_iter().enumerate() {
            cluster.start(machine, earlier).await;
        }
        sleep(AFTER / 2).await;
        cluster.cut.lock().clear();
        sleep(AFTER / 2).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn two_disks_that_have_restarted_do_not_vouch_for_each_other() {
    two_disks_lose_a_write_while_the_third_is_away(None);
}

#[test]
#[should_panic = "late on"]
fn a_comparison_that_trusts_any_witness_is_caught() {
    two_disks_lose_a_write_while_the_third_is_away(Some("BUG_ANY_WITNESS"));
}

#[test]
fn a_loss_of_power_everywhere_that_one_disk_does_not_survive_needs_no_operator() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        cluster.volume([0, 1, 2], "a", 3).await;
        cluster.repairer(NEVER);
        sleep(AFTER / 4).await;
        cluster.stop(0).await;
        for machine in 1..4 {
            cluster.start(machine, cluster.bucket(machine)).await;
        }
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn a_copy_that_cannot_be_listed_read_or_mended_is_short_until_another_disk_has_taken_over() {
    let faults: [fn(&Request) -> bool; 3] = [
        |it| matches!(it, Request::List { .. }),
        |it| matches!(it, Request::Verify { name, .. } if name == "a0"),
        |it| matches!(it, Request::Mend { .. }),
    ];
    for fault in faults {
        simulate(1, None, async {
            let cluster = Cluster::of(3).await;
            let volume = cluster.volume([0, 1, 2], "a", 2).await;
            cluster.rot(0, "a0").await;
            cluster.fail(0, fault);
            cluster.repairer(AFTER);
            sleep(3 * AFTER).await;
            let survey = cluster.status().await.survey;
            assert_eq!(survey.short_of_copies, 1);
            assert!(survey.problem.unwrap().contains(&format!("disk {}", cluster.id(0))));

            cluster.start(3, Arc::default()).await;
            sleep(AFTER).await;
            assert!(cluster.record(volume.id).await.holding(cluster.id(0)).is_none());
            cluster.assert_whole().await;
            assert_eq!(cluster.status().await.survey.problem, None);
        });
    }
}

fn one_read_fails_for_a_while(planted: Option<&'static str>) {
    simulate(1, planted, async {
        let cluster = Cluster::of(3).await;
        cluster.volume([0, 1, 2], "a", 9).await;
        for machine in [0, 1] {
            cluster.rot(machine, "a8").await;
        }
        cluster.fail(0, |it| matches!(it, Request::Verify { name, .. } if name == "a0"));
        let leader = cluster.repairer(AFTER);
        sleep(AFTER + AFTER / 4).await;
        assert_eq!(cluster.status().await.totals.damaged_copies, 2);
        // The next leader knows of the doubt, and ends it with no scrub.
        leader.abort();
        cluster.repairer(NEVER);
        sleep(AFTER).await;
        assert_eq!(cluster.short().await, 1, "the doubt is lost");
        *cluster.interference.lock() = None;
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn a_read_that_fails_stops_the_scrub_of_no_other_object_or_holder() {
    one_read_fails_for_a_while(None);
}

#[test]
#[should_panic = "the doubt is lost"]
fn a_scrub_that_only_logs_a_failure_is_caught() {
    one_read_fails_for_a_while(Some("BUG_FAILED_CHECK_COUNTS"));
}

#[test]
fn a_full_disk_mends_its_copy_from_the_reserve_and_takes_no_new_volume_there() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let volume = cluster.volume([0, 1, 2], "a", 2).await;
        cluster.rot(0, "a1").await;
        cluster.down_to_reserve.lock().extend([0, 3]);
        cluster.repairer(AFTER);
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
        cluster.stop(1).await;
        sleep(2 * AFTER).await;
        assert!(cluster.files(3).await.is_empty());
        assert!(!cluster.record(volume.id).await.is_complete_on(cluster.id(3)));
    });
}

#[test]
fn a_second_drain_does_not_go_by_the_count_of_the_first() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let (leader, disks) = (cluster.repairer(NEVER), || vec!["m0".to_owned()]);
        let state = async || cluster.status().await.disks[0].state;
        for _ in 0..2 {
            cluster.order(Order::Drain { disks: disks() }).await.unwrap();
            sleep(AFTER / 4).await;
            assert_eq!(state().await, Condition::Drained);
        }
        leader.abort();
        cluster.order(Order::Activate { disks: disks() }).await.unwrap();
        cluster.volume([0, 1, 2], "a", 1).await;
        cluster.order(Order::Drain { disks: disks() }).await.unwrap();
        assert_eq!(state().await, Condition::Draining);
        cluster.repairer(NEVER);
        sleep(AFTER).await;
        assert_eq!((state().await, cluster.files(0).await.len()), (Condition::Drained, 0));
    });
}

#[test]
fn disks_that_were_never_compared_take_turns_and_no_later_leader_repeats_that() {
    simulate(1, None, async {
        let cluster = Cluster::of(12).await;
        for first in 0..12 {
            let machines = [0, 1, 2].map(|it| (first + it) % 12);
            cluster.volume(machines, &format!("v{first}-"), 1).await;
        }
        let listings = Arc::new(Mutex::new(0));
        let counted = listings.clone();
        *cluster.interference.lock() = Some(Box::new(move |_, request| {
            *counted.lock() += usize::from(matches!(request, Request::List { .. }));
            Ok(())
        }));
        let leader = cluster.repairer(NEVER);
        let compared = async || Compared::read(&cluster.metadata).await.unwrap().0.len();
        while compared().await == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        assert!(compared().await <= 4 && cluster.short().await > 0);
        sleep(AFTER / 4).await;
        assert_eq!((compared().await, cluster.short().await), (12, 0));
        let before = *listings.lock();
        leader.abort();
        cluster.repairer(NEVER);
        sleep(AFTER).await;
        assert_eq!(*listings.lock(), before);
    });
}

#[test]
fn what_is_in_the_trash_is_not_erased_with_the_last_disks_that_have_it() {
    simulate(1, None, async {
        let cluster = Cluster::of(6).await;
        cluster.volume([0, 1, 2], "a", 2).await;
        cluster.trashed.lock().insert("a1".into());
        cluster.repairer(NEVER);
        for machine in 0..3 {
            cluster.stop(machine).await;
        }
        sleep(AFTER / 2).await;
        let disks = ["m0", "m1", "m2"].map(String::from).into();
        cluster.order(Order::GiveUp { disks, lose_data: true }).await.unwrap();
        sleep(AFTER).await;
        cluster.start(0, cluster.bucket(0)).await;
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn an_object_with_no_sound_copy_shows_until_it_has_gone_to_the_trash() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        cluster.volume([0, 1, 2], "a", 2).await;
        for machine in 0..3 {
            cluster.rot(machine, "a1").await;
        }
        cluster.repairer(AFTER);
        sleep(3 * AFTER).await;
        assert_eq!((cluster.short().await, cluster.files(3).await.len()), (1, 0));
        cluster.order(Order::Drain { disks: vec!["m0".into()] }).await.unwrap();
        sleep(AFTER / 2).await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Draining);
        cluster.trashed.lock().insert("a1".into());
        cluster.acknowledged.lock().remove("a1");
        sleep(2 * AFTER).await;
        cluster.assert_whole().await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Drained);
    });
}

#[test]
fn a_disk_whose_writes_hang_turns_silent_until_they_go_on() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        cluster.repairer(NEVER);
        cluster.frozen.lock().insert(0);
        sleep(2 * AFTER).await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Silent);
        cluster.frozen.lock().clear();
        sleep(AFTER / 4).await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Up);
    });
}

#[test]
fn a_disk_server_of_an_earlier_release_is_named_until_it_is_restarted_or_silent() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let older = async || Vec::from_iter(older_disk_servers(&cluster.metadata).await.unwrap());
        assert!(older().await.is_empty());
        for machine in [0, 1] {
            cluster.refusals.lock().insert(machine, || MediumError::Full);
            let forget = |it: &mut DiskRecord| (it.start, it.format_level) = (None, None);
            DiskRecord::change(&cluster.metadata, cluster.id(machine), forget).await.unwrap();
        }
        assert_eq!(older().await, ["m0", "m1"]);
        cluster.stop(0).await;
        cluster.refusals.lock().clear();
        cluster.start(1, cluster.bucket(1)).await;
        assert_eq!(older().await, ["m0"]);
        cluster.repairer(NEVER);
        sleep(AFTER / 2).await;
        assert!(older().await.is_empty());
    });
}

#[test]
fn a_disk_server_that_the_format_level_has_shut_out_is_silent_until_it_is_upgraded() {
    simulate(1, None, async {
        let cluster = Cluster::of(3).await;
        cluster.volume([0, 1, 2], "a", 1).await;
        sleep(AFTER / 60).await;
        // It goes on answering, and makes no more marks.
        cluster.refusals.lock().insert(0, || MediumError::Full);
        let forget = |it: &mut DiskRecord| (it.start, it.format_level) = (None, None);
        DiskRecord::change(&cluster.metadata, cluster.id(0), forget).await.unwrap();
        cluster.repairer(NEVER);
        sleep(AFTER / 2).await;
        let record = cluster.metadata.get(&DiskRecord::key(cluster.id(0))).await.unwrap().unwrap();
        assert!(record.value.silent_since.is_some());
        assert_eq!(cluster.short().await, 1);

        cluster.refusals.lock().clear();
        cluster.start(0, cluster.bucket(0)).await;
        sleep(AFTER).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn a_failure_moves_nothing_while_the_check_that_follows_it_is_still_running() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let volume = cluster.volume([0, 1, 2], "a", 5).await;
        let (now, cause) = (Timestamp::now(), Some("it has restarted".into()));
        let doubt = Doubt::new(volume.id, cluster.id(0), Scope::Bytes);
        Doubt { cause, failures: Some((now, now)), ..doubt }
            .raise(&cluster.metadata)
            .await
            .unwrap();
        let settings =
            Settings { repair_after: AFTER, scrub_bytes_per_second: 1, ..Settings::default() };
        cluster.repairer_with(Arc::new(cluster.clone()), settings);
        sleep(2 * AFTER).await;
        assert_eq!(cluster.short().await, 1);
        sleep(2 * AFTER).await;
        assert_eq!((cluster.short().await, cluster.record(volume.id).await), (0, volume));
    });
}

#[test]
fn a_volume_that_a_stalled_node_opens_on_a_drained_disk_waits_for_no_lost_holder() {
    simulate(1, None, async {
        let cluster = Cluster::of(5).await;
        let leader = cluster.repairer(NEVER);
        cluster.order(Order::Drain { disks: vec!["m0".into()] }).await.unwrap();
        sleep(AFTER / 4).await;
        leader.abort();
        cluster.open([0, 1, 2].map(|it| cluster.id(it))).await;
        cluster.cut.lock().extend([0, 1]);
        cluster.repairer(NEVER);
        sleep(4 * AFTER).await;
        cluster.assert_whole().await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Drained);
    });
}

#[test]
fn a_damaged_record_shows_and_holds_up_the_end_of_a_drain_but_no_other_volume() {
    /// Its fields are not those of a volume.
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Garbage([u8; 20]);

    impl Record for Garbage {
        const TABLE: &'static str = VolumeRecord::TABLE;
    }

    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let volume = cluster.volume([0, 1, 2], "a", 2).await;
        let partition = VolumeRecord::key(&cluster.metadata, volume.id).partition();
        cluster.metadata.put(&Key::new(partition).with("x"), &Garbage([255; 20])).await.unwrap();
        cluster.repairer(NEVER);
        cluster.order(Order::Drain { disks: vec!["m0".into()] }).await.unwrap();
        sleep(AFTER).await;
        let status = cluster.status().await;
        assert_eq!((cluster.files(3).await.len(), status.disks[0].state), (2, Condition::Draining));
        assert!(status.survey.problem.unwrap().contains("damaged"));
    });
}
