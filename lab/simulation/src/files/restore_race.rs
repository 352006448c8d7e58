//! A restore against the deletions of the store that it replaces.
//!
//! In `mistakes.rs` a `DELETE` outlasts a whole restore once in tens of thousands of schedules. Here
//! nothing else happens: every file is purged after the backup, and swept while the backup is restored.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tokio::time::sleep;

use super::history::{History, Place};
use super::mistakes::{collect_if_allowed, restore_in_the_end, take_backup};
use crate::collection::SETTLING;
use crate::fault_profile::FaultInjector;
use crate::node::Node;
use crate::site::Site;
use crate::world::World;

pub(crate) async fn tell(world: &Arc<World>) {
    let (old, history, name) = (&Site::original(world), &History::draw(), super::model("model"));
    let forgotten = Node::join(world, "forgotten", old).await.expect("faults have not begun");
    let created = forgotten.hub.create_repository(&forgotten.caller, &name, Some(false)).await;
    created.expect("faults have not begun");
    history.add_repository(&name);
    let places = || history.files.iter().map(|file| Place { name: &name, file });
    for place in places() {
        history.push(&forgotten, place).await;
    }
    let backup = take_backup(world, old, history).await;
    let (file, backed_up_at) = backup.expect("faults have not begun");
    for place in places() {
        history.purge(&forgotten, place).await;
    }

    world.stop_auditing();
    let sweep = async {
        *forgotten.link.weather.lock() = FaultInjector::draw();
        forgotten.link.life.run_until_cancelled(collect_if_allowed(&forgotten)).await;
    };
    let restored = async {
        // Faults last from here to the end of the restore, and the sweep has a head start.
        world.storm(sleep(Duration::from_millis(500))).await;
        let new = &old.with_empty_metadata();
        if !restore_in_the_end(world, new, &file).await {
            return;
        }
        // The restored store now acknowledges each file, on the chunks that it has found.
        let owed = &history.after_a_restore(world, backed_up_at);
        let node = Node::join(world, "restored", new).await.expect("faults have stopped");
        for place in places() {
            owed.push(&node, place).await;
        }
        sleep(SETTLING).await;
        let last = Node::join(world, "last", new).await.expect("faults have stopped");
        owed.read_everything(&last).await;
    };
    join(restored, sweep).await;
}
