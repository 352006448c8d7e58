//! Readers cause memos, so those must neither hold them up nor let them fill the metadata.

use std::time::Duration;

use futures::FutureExt;
use tessera_catalog::{BlobId, Catalog, Naming, Subject, Topic};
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

/// A client's request for a path, while that holds this version.
fn naming(world: &World, client: usize, path: &str, version: u8) -> Naming {
    Naming {
        subject: Sha256::of(format!("{client} {path}").as_bytes()),
        name: world.repository.name.clone(),
        revision: "main".into(),
        path: path.into(),
        content: BlobId::of(&[version]),
        number: version.into(),
    }
}

async fn flood(world: &World, node: &Catalog, clients: std::ops::Range<usize>) {
    for client in clients {
        node.note_named(naming(world, client, "popular", 0)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn what_a_busy_node_has_named_is_known_to_the_others_and_honest_clients_pass() {
    let world = World::new().await;
    let (busy, other, at) =
        (&world.catalog, world.other_node(), |it, version| naming(&world, it, "w", version));
    flood(&world, busy, 0..7000).await;
    busy.note_named(at(1, 1)).await;
    assert!(!other.may_have_named_other(&at(1, 1)).await.unwrap());
    assert!(other.may_have_named_other(&at(1, 2)).await.unwrap());

    busy.note_named(at(2, 2)).await;
    assert!(!other.may_have_named_other(&at(2, 2)).await.unwrap());
    assert!(other.may_have_named_other(&at(1, 2)).await.unwrap());
    other.forget_named(at(1, 2)).await;
    assert!(!world.other_node().may_have_named_other(&at(1, 2)).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn no_flood_pushes_out_what_was_named_before_it() {
    let world = World::new().await;
    world.catalog.note_named(naming(&world, 1, "w", 1)).await;
    for node in 0..3 {
        flood(&world, &world.other_node(), node * 5000..(node + 1) * 5000).await;
    }
    assert!(world.other_node().may_have_named_other(&naming(&world, 1, "w", 2)).await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_memo_whose_write_stalls_holds_nobody_up_and_is_shared_later() {
    let (world, (resume, stall)) = (World::new().await, oneshot::channel());
    let (older, newer) = (naming(&world, 0, "w", 1), naming(&world, 0, "w", 2));
    world.engine.plan(Mishap::Overtaken(stall.map(Result::unwrap).boxed()));
    timeout(Duration::from_secs(3), world.catalog.note_named(older)).await.unwrap();
    assert!(world.catalog.may_have_named_other(&newer).await.unwrap());
    resume.send(()).unwrap();
    sleep(MINUTE).await;
    assert!(world.other_node().may_have_named_other(&newer).await.unwrap());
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
