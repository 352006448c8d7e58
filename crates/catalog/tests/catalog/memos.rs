//! Readers cause memos, so those must neither hold them up nor let them fill the metadata.

use std::time::Duration;

use futures::FutureExt;
use tessera_catalog::Subject;
use tessera_chunking::Sha256;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::World;
use crate::watched::Mishap;

const MINUTE: Duration = Duration::from_secs(60);

fn subject(world: &World, number: usize) -> Subject {
    Subject { partition: world.repository.id.partition(), name: Sha256::of(&number.to_le_bytes()) }
}

#[tokio::test(start_paused = true)]
async fn a_memo_whose_write_stalls_holds_nobody_up_and_is_shared_later() {
    let (world, (resume, stall)) = (World::new().await, oneshot::channel());
    let subject = subject(&world, 0);
    world.engine.plan(Mishap::Overtaken(stall.map(Result::unwrap).boxed()));
    let leave = world.catalog.leave_memo_in_passing(subject, Some(7));
    timeout(Duration::from_secs(3), leave).await.unwrap();
    assert_eq!(world.catalog.memo(subject).await.unwrap(), Some(7));
    resume.send(()).unwrap();
    sleep(MINUTE).await;
    assert_eq!(world.other_node().memo(subject).await.unwrap(), Some(7));
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_memos_is_kept_by_its_node_alone() {
    let world = World::new().await;
    world.engine.take_cost();
    for number in 0..7000 {
        world.catalog.leave_memo(subject(&world, number), Some(7)).await.unwrap();
    }
    assert_eq!(world.engine.take_cost().commits, 6000);
    let last = subject(&world, 6999);
    assert_eq!(world.catalog.memo(last).await.unwrap(), Some(7));
    sleep(MINUTE).await;
    world.catalog.leave_memo(last, Some(7)).await.unwrap();
    assert_eq!(world.other_node().memo(last).await.unwrap(), Some(7));
}
