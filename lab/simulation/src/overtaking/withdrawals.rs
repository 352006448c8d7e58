//! A deletion that the legacy hub falsely refuses, with each of its gateway's calls failing in turn.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tessera_runtime::ErrorKind;

use super::Halt;
use super::scene::{Beginning, Scene};
use crate::node::Node;
use crate::schedule::enter;
use crate::world::World;

/// The calls whose failure lets a creation take the name, after the deletion has got a 404.
pub fn failures_that_free_a_name(planted: Option<&'static str>) -> Vec<usize> {
    let run = |refused| {
        let (runtime, _simulation) = enter(0, planted);
        runtime.block_on(delete_and_create(refused))
    };
    let (calls, _) = run(None);
    (0..calls).filter(|call| run(Some(*call)).1).collect()
}

/// The number of calls that the deletion made, and whether the name was taken.
async fn delete_and_create(refused: Option<usize>) -> (usize, bool) {
    let Scene { world, name, .. } = Scene::set(World::new(false), Beginning::Converted).await;
    let halt = Arc::new(Halt { refused, ..Halt::default() });
    let deleter = Node::start_with(&world, "deleter", halt.clone());
    world.legacy.lock().repositories.remove(&name);

    let answer = deleter.hub.delete_repository(&deleter.caller, &name).await;
    let Node { hub, caller, .. } = Node::start(&world, "creator");
    let is_taken = answer.is_err_and(|error| error.kind() == ErrorKind::NotFound)
        && hub.create_repository(&caller, &name, Some(false)).await.is_ok();
    (halt.calls.load(Ordering::Relaxed), is_taken)
}
