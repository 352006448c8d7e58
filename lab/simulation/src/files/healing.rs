//! Uploads that heal a damaged pack, while the bucket denies objects or cuts them short.
//!
//! The story of damage has that coincidence once in tens of thousands of schedules. Here nothing else
//! happens: the files share a pack, a check finds it rotten, and each file is uploaded again.

use std::sync::Arc;

use tessera_collector::Depth;
use tessera_runtime::Throttle;
use tokio::time::sleep;

use super::history::{History, Place};
use crate::collection::SETTLING;
use crate::node::Node;
use crate::world::World;
use crate::wrong_answers::Falsehood;

pub(crate) async fn tell(world: &Arc<World>) {
    world.falsehoods.allow_some_of(&[Falsehood::ObjectAbsent, Falsehood::ObjectShort]);
    let (history, name, first) =
        (&History::draw(), super::model("model"), Node::start(world, "first"));
    let created = first.hub.create_repository(&first.caller, &name, Some(false)).await;
    created.expect("faults have not begun");
    history.add_repository(&name);
    for file in &history.files {
        history.push(&first, Place { name: &name, file }).await;
    }
    world.rot.strike(world);
    first.collector().check(Depth::Data, &Throttle::default()).await.ok();

    let uploads = async {
        let mut node = first;
        for _ in 0..3 {
            let place = Place { name: &name, file: history.any_file() };
            node.attempt(async |node: &Node| history.push(node, place).await).await;
        }
    };
    world.storm(uploads).await;
    sleep(SETTLING).await;
    history.read_everything(&Node::start(world, "last")).await;
}
