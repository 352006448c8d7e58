//! Readers cause memos, so those must neither hold them up nor let them fill the metadata.

use std::time::Duration;

use futures::FutureExt;
use tessera_catalog::{Subject, Topic};
use tessera_chunking::Sha256;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::World;
use crate::watched::Mishap;

const MINUTE: Duration = Duration::from_secs(60);

fn subject(world: &World, number: usize) -> Subject {
    Subject {
        topic: Topic::Requests,
        partition: world.repository.id.partition(),
        name: Sha256::of(&number.to_le_bytes()),
    }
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

#[tokio::test(start_paused = true)]
async fn a_flood_of_requests_neither_silences_a_memo_of_damage_nor_pushes_it_out() {
    let world = World::new().await;
    let on_the_first_board = |topic, number| {
        let mut subject = Subject { topic, ..subject(&world, number) };
        subject.name.0[0] = 0;
        subject
    };
    let [before, after] = [7000, 7001].map(|number| on_the_first_board(Topic::Damage, number));
    world.catalog.leave_memo(before, Some(1)).await.unwrap();
    for number in 0..7000 {
        let request = on_the_first_board(Topic::Requests, number);
        world.catalog.leave_memo(request, Some(7)).await.unwrap();
    }
    world.catalog.leave_memo(after, Some(1)).await.unwrap();
    for damage in [before, after] {
        assert_eq!(world.other_node().memo(damage).await.unwrap(), Some(1));
    }
}
