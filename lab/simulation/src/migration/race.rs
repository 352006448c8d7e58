//! A short race for one switch: a few workers and requests, one to a node, all at once.
//!
//! In the long story most requests come well before the switch or after it. Here the repository has
//! usually been imported already, so that the seal comes while they are all on their way.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use parking_lot::Mutex;
use tessera_catalog::{Kind, RepositoryName};
use tessera_hub_takeover::{Goal, Selection, Settings};

use super::client::COMMITS_AND_READS;
use super::{Plot, epilogue};
use crate::dice::{below, chance, one_of};
use crate::node::Node;
use crate::promises::kept::Ledger;
use crate::world::World;

pub(crate) async fn tell(world: &Arc<World>) {
    let seal_patience = Duration::from_millis(one_of(&[10, 3_000, 10_000]));
    world.put_in_front_of_legacy_hub(Settings { seal_patience, ..Settings::default() });
    let name = RepositoryName::new(Kind::Model, "ada", "model").expect("it is a valid name");
    let ledgers = vec![Ledger::new(name)];
    let plot = &Plot { ledgers, has_deletions: false, written: Mutex::default() };
    let (ledger, first) = (&plot.ledgers[0], Node::start(world, "first"));
    plot.seed(world, ledger).expect("the legacy hub takes what it is seeded with");
    let (migration, all) = (first.migration(), Selection::default());
    if chance(0.9) {
        migration.start(&all, Goal::Convert).await.expect("faults have not begun");
        migration.advance(&ledger.name).await.expect("faults have not begun");
    }
    migration.start(&all, Goal::Switch).await.expect("faults have not begun");

    let client = async |number| {
        let request =
            async |node: &Node| plot.request(node, ledger, below(COMMITS_AND_READS)).await;
        Node::race(world, &format!("gateway-{number}"), request).await;
    };
    let worker = async |number| {
        let work = async |node: &Node| drop(node.migration().advance(&ledger.name).await);
        Node::race(world, &format!("worker-{number}"), work).await;
    };
    let (clients, workers) = ((0..2 + below(7)).map(client), (0..2 + below(3)).map(worker));
    world.storm(join(join_all(clients), join_all(workers))).await;
    epilogue(world, plot).await;
}
