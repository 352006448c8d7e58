//! The migration story again, with a legacy hub that sometimes answers falsely.
//!
//! After the clients have gone, the operator verifies while the lies go on. If `verify` says that the
//! hub can be turned off, it is, and all that is owed must be there. Then the lies end, and the
//! migration must finish and verify with no help from the operator.

use std::sync::Arc;

use futures::future::{join_all, join3};
use tessera_hub_takeover::Settings;
use tokio::time::{sleep, timeout};

use super::{FINISHING, Plot, epilogue, operator, verify};
use crate::Promise;
use crate::collection::SETTLING;
use crate::dice::{below, chance};
use crate::node::Node;
use crate::world::World;
use crate::wrong_answers::Falsehood;

pub(crate) async fn tell(world: &Arc<World>, falsehoods: &[Falsehood]) {
    world.put_in_front_of_legacy_hub(Settings::default());
    world.falsehoods.allow_some_of(falsehoods);
    let plot = &Plot::draw(world);
    world.legacy.lock().prepare_for_lies();
    let clients = (0..1 + below(3)).map(|number| plot.client(world, number));
    let workers = (0..1 + below(3)).map(|number| plot.worker(world, number));
    world.storm(join3(operator(world), join_all(clients), join_all(workers))).await;

    let mut node = Node::start(world, "verifier");
    for _ in 0..1 + below(2) {
        sleep(SETTLING).await;
        let names = world.legacy.lock().repositories.keys().map(ToString::to_string).collect();
        let (inventory, mut lies_told): (Option<Vec<_>>, _) = (chance(0.5).then_some(names), 0);
        let work_and_verify = async |node: &Node| {
            timeout(world.climate.stall().min(FINISHING), node.migration().work()).await.ok();
            node.note(format_args!("verifies"));
            let told_before = world.falsehoods.told();
            let verdict = timeout(FINISHING, verify(node, inventory.as_deref())).await;
            node.note(format_args!("verification: {verdict:?}"));
            lies_told = world.falsehoods.told() - told_before;
            verdict.is_ok_and(|found| found.is_ok_and(|found| found.legacy_can_be_turned_off))
        };
        if world.storm(node.attempt(work_and_verify)).await == Some(true) {
            world.trace.count("verifications passed amid lies", (lies_told > 0).into());
            check_verdict(world, plot, inventory.is_none() && lies_told > 1).await;
        } else {
            world.trace.count("verifications failed amid lies", (lies_told > 0).into());
        }
    }
    epilogue(world, plot).await;
}

/// Turns the legacy hub off, as `verify` has allowed, and looks for all that is owed.
async fn check_verdict(world: &Arc<World>, plot: &Plot, may_have_been_hidden: bool) {
    let node = Node::start(world, "onlooker");
    world.legacy.lock().is_off = true;
    for ledger in plot.ledgers.iter().filter(|ledger| ledger.now().0.exists) {
        match node.catalog.lookup(&ledger.name).await.expect("faults have stopped") {
            Some(record) if record.authority.is_switched() => ledger.settle(&node).await,
            // Only an inventory can tell of a repository that the hub has hidden every time.
            None if may_have_been_hidden => {}
            _ => {
                let what = format!("verify passed, although {} is not switched", ledger.name);
                world.violate(Promise::Kept, what);
            }
        }
    }
    world.legacy.lock().is_off = false;
}
