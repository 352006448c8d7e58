//! The end of a migration, when there are more workers than jobs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lab_data::Recipe;
use tessera_catalog::{Kind, RepositoryName};
use tessera_hub::Result;
use tessera_hub_takeover::{Goal, Remaining, Selection, Settings};
use tessera_store::PackRecord;
use tokio::time::{Instant, sleep};

use super::{CallLog, seed};
use crate::node::Node;
use crate::promises::reachable::all;
use crate::schedule::enter;
use crate::world::World;

/// What each request for a part of a file takes.
const DOWNLOAD_TIME: Duration = Duration::from_secs(2);

/// How long workers take over one repository with so many `versions` of a checkpoint, and how many chunks they
/// store. Each runs so many `jobs` at once.
pub fn copy_one_chain(
    workers: usize,
    jobs: usize,
    chain: Recipe,
    versions: u32,
) -> (Duration, usize) {
    let run = async {
        let world = World::counting_calls(CallLog::default().and_downloads(DOWNLOAD_TIME).into());
        world.put_in_front_of_legacy_hub(Settings { jobs, ..Settings::default() });
        let checkpoint = |it| ("model.bin".into(), Bytes::from(chain.version(it).build().to_vec()));
        let name = RepositoryName::new(Kind::Model, "ada", "model")?;
        seed(&world, &name, (0..versions).map(checkpoint))?;
        let began = Instant::now();
        migrate(&world, workers, &Selection::default()).await?;
        let packs = all::<PackRecord>(&world).into_iter();
        Result::<_>::Ok((
            began.elapsed(),
            packs.map(|(_, it)| it.value.present.iter().count()).sum(),
        ))
    };
    let (runtime, _simulation) = enter(1, None);
    runtime.block_on(run).expect("there are no faults")
}

/// How many trips in a row it takes to learn that nothing is left of so many repositories, which are given by name.
pub fn trips_of_the_last_look(repositories: usize) -> u128 {
    const TRIP: Duration = Duration::from_millis(10);
    let run = async {
        let world = World::counting_calls(CallLog::with_every_call_taking(TRIP).into());
        world.put_in_front_of_legacy_hub(Settings::default());
        let mut selection = Selection::default();
        for number in 0..repositories {
            let name = RepositoryName::new(Kind::Model, "ada", &format!("model-{number}"))?;
            seed(
                &world,
                &name,
                [("model.bin".into(), Bytes::from_static(b"weights"))].into_iter(),
            )?;
            selection.repositories.push(name);
        }
        let operator = migrate(&world, 1, &selection).await?;
        let began = Instant::now();
        operator.migration().remaining(&selection).await?;
        Result::<_>::Ok(began.elapsed().as_millis() / TRIP.as_millis())
    };
    let (runtime, _simulation) = enter(1, None);
    runtime.block_on(run).expect("there are no faults")
}

/// Returns the operator's node, once nothing is left.
async fn migrate(world: &Arc<World>, workers: usize, selection: &Selection) -> Result<Node> {
    let operator = Node::start(world, "operator");
    operator.migration().set_workers(workers);
    operator.migration().start(selection, Goal::Switch).await?;
    for _ in 0..workers {
        let worker = Node::start(world, "worker");
        worker.migration().set_workers(workers);
        tokio::spawn(async move { worker.migration().work().await });
    }
    while operator.migration().remaining(selection).await? != Remaining::Nothing {
        sleep(Duration::from_millis(500)).await;
    }
    Ok(operator)
}
