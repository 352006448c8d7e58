//! How much is copied at once, and what the nodes are told meanwhile.

use std::sync::Arc;
use std::time::Duration;

use tessera_metadata::{Key, Partition};
use tessera_volumes::SilentDisks;
use tokio::time::sleep;

use crate::cluster::*;

/// The most volumes that are copied at once, when so many triples lose a disk each.
async fn most_at_once(triples: usize) -> u64 {
    let cluster = Cluster::of(20).await;
    for (triple, number) in (0..triples).flat_map(|it| (0..8).map(move |number| (it, number))) {
        cluster
            .volume([0, 1, 2].map(|it| 3 * triple + it), &format!("v{triple}-{number}-"), 1)
            .await;
    }
    // Each copy then outlasts a few rounds.
    let settings = tessera_repair::Settings {
        repair_after: AFTER,
        repair_bytes_per_second: 5,
        ..Default::default()
    };
    cluster.repairer_with(Arc::new(cluster.clone()), settings);
    cluster.cut.lock().extend((0..triples).map(|it| 3 * it));
    let mut most = 0;
    for _ in 0..100 {
        sleep(Duration::from_secs(5)).await;
        let survey = cluster.status().await.survey;
        // Afterwards the volumes even out over the empty disks, which does not count.
        most = most.max(survey.moving.min(survey.short_of_copies));
    }
    cluster.assert_whole().await;
    most
}

#[test]
fn two_disks_send_two_volumes_at_once_and_more_disks_send_more() {
    simulate(1, None, async { assert_eq!([most_at_once(1).await, most_at_once(4).await], [2, 8]) });
}

#[test]
fn a_silent_disk_is_announced_until_it_answers_again() {
    simulate(1, None, async {
        let cluster = Cluster::of(4).await;
        let announced = async || {
            sleep(AFTER / 2).await;
            let found = cluster.metadata.get(&Key::<SilentDisks>::new(Partition(0))).await.unwrap();
            Vec::from_iter(found.into_iter().flat_map(|it| it.value.0))
        };
        cluster.repairer(Duration::ZERO);
        assert_eq!(announced().await, []);
        cluster.cut.lock().insert(2);
        assert_eq!(announced().await, [cluster.id(2)]);
        cluster.cut.lock().clear();
        assert_eq!(announced().await, []);
    });
}
