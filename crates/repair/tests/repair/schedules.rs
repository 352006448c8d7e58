//! Writers with stale records, against drains and random faults. `SEEDS=0..1000` runs more schedules.

use std::sync::Arc;
use std::time::Duration;

use tessera_disk::{DiskRecord, Error};
use tessera_repair::Order;
use tessera_runtime::random;
use tokio::time::sleep;

use crate::cluster::*;

const MACHINES: usize = 7;

fn below(count: usize) -> usize {
    random::<u64>() as usize % count
}

/// Keeps to one volume until that has refused it several times.
async fn keep_writing(cluster: Cluster, writer: usize) {
    let mut number = 0;
    loop {
        let mut disks = DiskRecord::all(&cluster.metadata).await.unwrap();
        disks.retain(DiskRecord::takes_volumes);
        disks.sort_by(|a, b| a.site.machine.cmp(&b.site.machine));
        disks.dedup_by_key(|it| it.site.machine.clone());
        disks.sort_by_cached_key(|_| random::<u32>());
        if let [a, b, c, ..] = &disks[..] {
            let (volume, mut refusals) = (cluster.open([a.id, b.id, c.id]).await, 0);
            while refusals < 20 {
                number += 1;
                refusals += usize::from(
                    cluster.write(&volume, &format!("{writer}-{number}")).await.is_err(),
                );
                sleep(Duration::from_millis(below(1500) as u64)).await;
            }
        }
        sleep(Duration::from_secs(1)).await;
    }
}

/// At most two disks lose data, and at most one of them unseen. Returns how many writes were acknowledged.
async fn schedule() -> usize {
    let cluster = Cluster::of(MACHINES).await;
    *cluster.interference.lock() =
        Some(Box::new(
            |_, _| if below(50) == 0 { Err(Error::unavailable("lost")) } else { Ok(()) },
        ));
    let mut workers = [(); 2].map(|()| cluster.repairer(4 * AFTER));
    let writers = [0, 1].map(|writer| tokio::spawn(keep_writing(cluster.clone(), writer)));
    let (mut losses, mut gone) = (0, Vec::new());
    for _ in 0..14 {
        let machine = below(MACHINES);
        let (disks, earlier) = (vec![format!("m{machine}")], cluster.snapshot(machine).await);
        sleep(Duration::from_millis(below(25_000) as u64)).await;
        match below(8) {
            _ if gone.contains(&machine) => {}
            0 | 1 => drop(cluster.order(Order::Drain { disks }).await),
            2 => _ = cluster.cut.lock().insert(machine),
            3 => _ = cluster.cut.lock().pop_first(),
            4 => std::mem::replace(&mut workers[below(2)], cluster.repairer(4 * AFTER)).abort(),
            5.. if losses < 2 => {
                losses += 1;
                match below(3) {
                    0 if losses == 1 => cluster.start(machine, earlier).await,
                    1 => cluster.start(machine, Arc::default()).await,
                    _ => {
                        cluster.stop(machine).await;
                        gone.push(machine);
                    }
                }
            }
            _ => cluster.start(machine, cluster.bucket(machine)).await,
        }
    }
    writers.iter().for_each(|it| it.abort());
    *cluster.interference.lock() = None;
    cluster.cut.lock().clear();
    let disks = Vec::from_iter((0..MACHINES).map(|it| format!("m{it}")));
    cluster.order(Order::Activate { disks }).await.unwrap();
    sleep(AFTER).await;
    let silent = cluster.status().await.disks.into_iter().filter(|it| it.silent_since.is_some());
    let disks = silent.map(|it| it.id).collect();
    cluster.order(Order::GiveUp { disks, lose_data: false }).await.unwrap();
    sleep(12 * AFTER).await;
    cluster.assert_whole().await;
    cluster.acknowledged.lock().len()
}

#[test]
fn no_schedule_loses_an_acknowledged_object() {
    let seeds = std::env::var("SEEDS").unwrap_or("165..175".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (seeds, mut writes) = (first.parse().unwrap()..end.parse().unwrap(), 0);
    for seed in seeds.clone() {
        println!("seed {seed}");
        simulate(seed, None, async { writes += schedule().await });
    }
    println!("{writes} writes");
    assert!(writes > 50 * seeds.count());
}

/// No scrub runs, which would hide the gap.
fn writes_go_on_during_a_drain(planted: Option<&'static str>) {
    simulate(1, planted, async {
        let cluster = Cluster::of(4).await;
        let volume = cluster.volume([0, 1, 2], "a", 30).await;
        cluster.repairer(Duration::ZERO);
        // Nor does the first comparison, whose mends would seal the holders.
        sleep(Duration::from_secs(1)).await;
        cluster.order(Order::Drain { disks: vec!["m0".into()] }).await.unwrap();
        for number in 0.. {
            if cluster.write(&volume, &format!("b{number}")).await.is_err() {
                break;
            }
        }
        sleep(AFTER).await;
        cluster.assert_whole().await;
    });
}

#[test]
fn no_write_is_acknowledged_behind_a_copy() {
    writes_go_on_during_a_drain(None);
}

#[test]
#[should_panic = "NotFound"]
fn a_repair_that_seals_only_the_record_is_caught() {
    writes_go_on_during_a_drain(Some("BUG_SEAL_ONLY_IN_RECORD"));
}
