//! A record's word alone erases nothing, whoever has written it.

use std::sync::Arc;
use std::time::Duration;

use tessera_disk::{Error, Result, Tenure, VolumeRecord};
use tessera_repair::{Condition, Need, Needs, Order};
use tokio::time::sleep;

use crate::cluster::*;

#[test]
fn orders_to_erase_that_no_repair_gave_are_not_obeyed() {
    for ordered in [1, 3] {
        simulate(1, None, async {
            let cluster = Cluster::of(4).await;
            let mut forged = cluster.volume([0, 1, 2], "a", 2).await.next(0);
            let (id, leaving) = (forged.id, forged.holders.drain(..ordered));
            forged.erasures = leaving.map(|it| Tenure { disk: it.disk, since: it.since }).collect();
            cluster.metadata.put(&VolumeRecord::key(&cluster.metadata, id), &forged).await.unwrap();
            for machine in 0..3 {
                cluster.disk(cluster.id(machine)).await.follow(id).await.unwrap();
                assert_eq!(cluster.files(machine).await, ["a0", "a1"]);
            }
            cluster.repairer(Duration::ZERO);
            sleep(AFTER).await;
            let record = cluster.record(id).await;
            assert!(record.erasures.is_empty() && record.holders.len() >= 3, "{record:?}");
            for holder in record.holders {
                let found = cluster.disk(holder.disk).await.get(id, "a1", 0..u64::MAX).await;
                assert_eq!(found, Ok(content("a1")));
            }
            if ordered == 1 {
                cluster.assert_whole().await;
            }
        });
    }
}

/// A store that has been shown to be behind its cells' checkpoints, as a clone is.
struct Outdated;

#[tessera_runtime::boxed]
impl Needs for Outdated {
    async fn need_of(&self, _: &str) -> Result<Need> {
        Ok(Need::Live)
    }

    async fn confirm_may_erase(&self) -> Result<()> {
        Err(Error::unavailable("it has lost writes"))
    }
}

#[test]
fn a_worker_whose_store_may_be_a_clone_has_nothing_erased() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        cluster.volume([0, 1, 2], "a", 2).await;
        let outdated = cluster.repairer_for(Arc::new(Outdated), Duration::ZERO);
        cluster.order(Order::Drain { disks: vec!["m0".into()] }).await.unwrap();
        sleep(AFTER).await;
        assert_eq!(cluster.files(3).await, ["a0", "a1"]);
        assert_eq!(cluster.files(0).await, ["a0", "a1"]);

        outdated.abort();
        cluster.repairer(Duration::ZERO);
        sleep(AFTER).await;
        cluster.assert_whole().await;
        assert_eq!(cluster.status().await.disks[0].state, Condition::Drained);
        assert!(cluster.files(0).await.is_empty());
    });
}
