//! A short race for one file: a few nodes do one thing each, all at once.
//!
//! The long story seldom brings three operations together on the same chunks, and the deepest races
//! need that. Either the file is garbage that an upload brings back, or it shares its pack with
//! garbage and is copied while it is purged.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use tessera_metadata::Transaction;
use tessera_runtime::Timestamp;
use tessera_store::PackRecord;
use tokio::time::sleep;

use super::{NEVER, Plot, collect};
use crate::content::Content;
use crate::dice::{below, chance, one_of};
use crate::fault_profile::racing_stall;
use crate::node::Node;
use crate::promises::reachable::all;
use crate::world::{World, at_once};

pub(crate) async fn tell(world: &Arc<World>) {
    let plot = &Plot { files: Content::nested(), upload_timeout: NEVER, ..Plot::draw(world) };
    let (home, whole, part) = (plot.repositories[0], &plot.files[0], &plot.files[1]);
    let (first, is_rooted) = (Node::start(world, "first"), chance(0.5));
    if is_rooted {
        plot.upload(&first, home, whole).await;
    }
    plot.upload(&first, home, part).await;
    plot.purge(&first, home, if is_rooted { whole } else { part }).await;
    if chance(0.7) {
        collect(&first, NEVER, NEVER).await;
    }

    let client = async |number| {
        let request = async |node: &Node| match (is_rooted, number) {
            (true, 0) => plot.purge(node, home, part).await,
            (true, _) if chance(0.8) => plot.copy(node, home, part).await,
            _ => plot.upload(node, one_of(&plot.repositories), part).await,
        };
        Node::race(world, &format!("gateway-{number}"), request).await;
    };
    let worker = async |number| {
        let grace = one_of(&[Duration::ZERO, Duration::from_millis(1)]);
        let work = async |node: &Node| collect(node, grace, NEVER).await;
        Node::race(world, &format!("worker-{number}"), work).await;
    };
    let clients = (0..usize::from(is_rooted) + one_of(&[1, 1, 2])).map(client);
    let workers = (0..1 + below(3)).map(worker);
    let stale = (0..below(4)).map(|_| condemn_at_random(world));
    world.storm(join3(join_all(clients), join_all(workers), join_all(stale))).await;
    plot.epilogue(world).await;
}

/// Stands for a collector whose mark is of any age, and which may therefore condemn anything.
async fn condemn_at_random(world: &World) {
    sleep(racing_stall() + racing_stall()).await;
    for (key, mut record) in all::<PackRecord>(world) {
        let share = one_of(&[0.5, 1.0]);
        record.value.condemned = record.value.present.iter().filter(|_| chance(share)).collect();
        record.value.condemned_at = Timestamp::default();
        world.trace.note("stale", format_args!("condemns {:?}", record.value.condemned));
        let mut transaction = Transaction::new(key.partition());
        transaction.put(&key, &record.value);
        assert!(at_once(world.truth.commit(transaction)).is_committed());
    }
}
