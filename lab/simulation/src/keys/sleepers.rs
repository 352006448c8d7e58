//! A writer, a worker and a reader, each of whom falls asleep before one of their calls.
//!
//! Each begins once the one before sleeps, and they wake in any order. Random stalls seldom hold three
//! nodes at once, and never hold a request while a whole takeover passes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join3;
use tessera_keyspace::Condition;
use tessera_migration::Goal;
use tokio::time::sleep;

use super::{Gateway, POLL, Plot, finish};
use crate::Promise;
use crate::dice::{below, chance, one_of};
use crate::node::Node;
use crate::overtaking::Halt;
use crate::world::World;

/// Time for any of them to finish. Six turns are less than a request is held for.
const TURN: Duration = Duration::from_secs(3);
/// About how many calls each makes.
const CALLS: [usize; 3] = [24, 120, 8];

pub(crate) async fn tell(world: &Arc<World>) {
    let plot = &Plot::draw(world, &["a/1"]).await;
    let (key, operator) = (plot.keys[0], plot.gateway(&Node::start(world, "operator")));
    if chance(0.3) {
        operator.start(Goal::Convert).await.expect("no call fails");
        operator.work(5 * POLL).await;
    }
    let (writer, worker, reader) = one_of(&[(3, 5, 4), (3, 5, 4), (3, 4, 5), (4, 5, 3), (4, 3, 5)]);
    let write = async |it: &Gateway| match chance(0.7) {
        true => plot.put(it, (key, Condition::None), one_of(&plot.contents)).await,
        false => plot.delete(it, key).await,
    };
    let work = async |it: &Gateway| {
        let takeover = operator.takeover().await.expect("no call fails");
        tokio::select! {
            biased;
            Ok(report) = finish(&takeover) => {
                world.legacy_bucket.lock().is_off = true;
                if !report.legacy_can_be_turned_off {
                    world.violate(Promise::Kept, format!("verify says {:?}", report.problems));
                }
            }
            () = it.work(20 * TURN) => {}
        }
    };
    let read = async |it: &Gateway| drop(plot.read(it, key).await);
    join3(
        sleeper((world, plot), (0, writer), write),
        sleeper((world, plot), (1, worker), work),
        sleeper((world, plot), (2, reader), read),
    )
    .await;
    let is_off = world.legacy_bucket.lock().is_off;
    match is_off {
        true => plot.check_keys(&operator).await,
        false => world.violate(
            Promise::Progress,
            "no call has failed, and yet it does not finish".to_owned(),
        ),
    }
}

async fn sleeper(
    (world, plot): (&Arc<World>, &Plot),
    (begins, wakes): (u32, u32),
    act: impl AsyncFnOnce(&Gateway),
) {
    let call = if chance(0.2) { usize::MAX } else { below(CALLS[begins as usize]) };
    let halt = Arc::new(Halt::before(call));
    let gateway = plot.gateway(&Node::start_with(world, &format!("node-{begins}"), halt.clone()));
    let acting = async {
        sleep(begins * TURN).await;
        Box::pin(act(&gateway)).await;
    };
    let waking = async {
        sleep(wakes * TURN).await;
        world.trace.count("sleepers woken", halt.end().into());
    };
    futures::join!(acting, waking);
}
