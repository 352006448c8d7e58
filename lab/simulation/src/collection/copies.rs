//! The story of `models/copies.pml`: collection as ever, in four cells and with two copies of each pack.
//!
//! Meanwhile workers mend packs, one copy rots or vanishes, and the operator drains or retires a cell,
//! of which running nodes do not hear. After the storm a cell is destroyed. No file may be lost, and each
//! pack must get its two copies back.

use std::sync::Arc;

use futures::future::{join, join_all, join4};
use tessera_copies::{Copies, Order};
use tessera_objects::{Cell, Layout};
use tessera_runtime::Throttle;
use tessera_store::{Intent, PackRecord, StoredLayout};
use tokio::time::sleep;

use super::{Plot, SETTLING, check};
use crate::Promise;
use crate::dice::{below, chance, one_of};
use crate::node::Node;
use crate::promises::reachable::all;
use crate::world::{World, at_once};

const CELLS: u16 = 4;

pub(crate) async fn tell(world: &Arc<World>) {
    world.more_cells.get_or_init(|| (1..CELLS).map(|_| Arc::default()).collect());
    let (plot, first) = (&Plot::draw(world), Node::start(world, "first"));
    let two = Order::Copies { count: 2, lost_after_seconds: None };
    Copies::new(first.store.clone()).obey(two).await.expect("faults have not begun");
    plot.prologue(&first).await;
    if chance(0.7) {
        walk(&first).await;
    }

    let clients = join_all((0..1 + below(2)).map(|number| plot.client(world, number)));
    let collectors = join_all((0..1 + below(2)).map(|number| plot.worker(world, number)));
    let menders = join_all((0..1 + below(2)).map(|number| mender(world, number)));
    world.storm(join4(clients, collectors, menders, join(operator(world), rot(world)))).await;

    sleep(SETTLING).await;
    let last = Node::start(world, "last");
    restore_two_copies(&last).await;
    let cell = one_of(&last.store.objects().writable_cells());
    destroy(world, cell);
    plot.read_back(&last).await;
    let copies = Copies::new(last.store.clone());
    for other in last.store.objects().cells() {
        copies.obey(Order::Activate { cell: other }).await.expect("faults have stopped");
    }
    copies.obey(Order::Retire { cell, give_up: false }).await.expect("two cells are left");
    restore_two_copies(&last).await;
    plot.read_back(&last).await;
    plot.reclaim_everything(&last).await;
}

fn layout(world: &World) -> Layout {
    at_once(StoredLayout::read(&world.truth)).0
}

async fn mender(world: &Arc<World>, number: usize) {
    let mut node = Node::start(world, &format!("mender-{number}"));
    for _ in 0..3 + below(6) {
        node.attempt(
            async |node: &Node| if chance(0.3) { walk(node).await } else { mend_all(node).await },
        )
        .await;
    }
}

async fn mend_all(node: &Node) {
    for (_, record) in all::<PackRecord>(node.world()) {
        let pack = Intent::pack_of(&record.value.object).expect("it is a pack's object");
        let mended = node.store.mend(&pack).await;
        node.note(format_args!("mends {pack}: {mended:?}"));
        let has_copied = mended.is_ok_and(|mended| mended.copied_bytes > 0);
        node.world().trace.count("packs mended", has_copied.into());
    }
}

async fn walk(node: &Node) {
    if StoredLayout::follow(node.store.metadata(), node.store.objects()).await.is_ok() {
        let (copies, layout) = (Copies::new(node.store.clone()), node.store.objects().layout());
        let is_over = copies.walk(&layout, &Throttle::default()).await;
        node.note(format_args!("walks: {is_over:?}"));
    }
}

async fn operator(world: &Arc<World>) {
    let (mut node, cell) = (Node::start(world, "operator"), Cell(below(CELLS.into()) as u16));
    for _ in 0..below(3) {
        let retire = Order::Retire { cell, give_up: false };
        let order =
            one_of(&[Order::Drain { cell }, Order::Activate { cell }, retire.clone(), retire]);
        let give = async |node: &Node| {
            let outcome = Copies::new(node.store.clone()).obey(order.clone()).await;
            node.note(format_args!("{order:?}: {outcome:?}"));
            walk(node).await;
            node.world().trace.count("cells retired", node.store.objects().is_retired(cell).into());
        };
        node.attempt(give).await;
    }
}

async fn rot(world: &Arc<World>) {
    sleep(world.climate.rest() + world.climate.rest()).await;
    let records = all::<PackRecord>(world).into_iter().map(|(_, record)| record.value);
    let doubles = records.filter(|record| record.has_spare_copy());
    let copies = Vec::from_iter(doubles.flat_map(|it| Vec::from_iter(it.copies().cloned())));
    if !copies.is_empty() && chance(0.6) {
        world.rot.strike_copy(world, &one_of(&copies), chance(0.3));
        world.trace.count("copies harmed", 1);
    }
}

/// Takes every copy in a cell.
fn destroy(world: &World, cell: Cell) {
    for (_, record) in all::<PackRecord>(world) {
        for copy in record.value.copies().filter(|copy| copy.cell == cell) {
            world.rot.strike_copy(world, copy, true);
            world.trace.count("copies destroyed", 1);
        }
    }
}

/// What the scrub and the workers do by themselves.
async fn restore_two_copies(node: &Node) {
    let world = node.world();
    let report = node.collector().check(tessera_collector::Depth::Data, &Throttle::default()).await;
    node.note(format_args!("scrubs: {report:?}"));
    walk(node).await;
    mend_all(node).await;
    check(node).await;
    let layout = layout(world);
    for (_, record) in all::<PackRecord>(world) {
        let is_harmed = record.value.copies().any(|copy| world.rot.has_struck_copy(copy));
        if is_harmed || record.value.is_misplaced(&layout) {
            let promise = if is_harmed { Promise::Reachable } else { Promise::Progress };
            world.violate(promise, format!("{record:?} is left as it is by {layout:?}"));
        }
    }
}
