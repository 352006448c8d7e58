//! Counts the calls that a push, a resolve and a migrated file make, and times the chain that they form.
//!
//! There are no faults here, and every call of one kind takes the same virtual time, which is about
//! what it takes on the reference cluster. Bytes and computing take none. So the counts are exact,
//! and an operation lasts as long as the calls that it must make one after another.
//!
//! The store has as many partitions as a real cluster, so records rarely share a call by luck. Each
//! push goes to a node that has just started, because among many nodes one seldom meets the same
//! repository twice.

mod log;
mod pull;
mod push;
mod tail;
mod tokens;
mod workers;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lab_data::Recipe;
use tessera_catalog::{Kind, RepositoryName};
use tessera_chunking::Sha256;
use tessera_hub::Result;
use tessera_hub_takeover::{Goal, Selection, Settings};
use tessera_legacy::{Change, NewCommit, Write};
use tokio::time::sleep;

pub(crate) use self::log::CallLog;
pub use self::log::{Call, Cost, Service};
pub use self::pull::{Pull, Trips, count_trips};
pub use self::push::Protocol;
use self::push::push;
pub use self::tail::{copy_one_chain, trips_of_the_last_look};
pub use self::tokens::{
    TokenCosts, count_reads_for_new_tokens, count_trials_of_a_new_token, count_with_tokens,
};
pub use self::workers::{
    Sharing, Throughput, sharing, throughput, time_to_full_speed, time_with_the_last_worker,
};
use crate::node::Node;
use crate::schedule::enter;
use crate::world::World;

/// What one chain of checkpoints cost.
pub struct Costs {
    /// The migration of a repository that has [`MIGRATED_FILES`] checkpoints, up to its switch.
    pub migration: Cost,
    /// The next checkpoints, which were pushed to it afterwards.
    pub after_the_switch: Vec<(Protocol, Cost)>,
    /// The same ones, pushed to a repository that has been copied but has not switched.
    pub before_the_switch: Vec<(Protocol, Cost)>,
    /// A resolve of a file that its node has resolved before: after the switch, and before it.
    pub resolves: [Cost; 2],
}

/// The main job's repositories have between three and ten.
pub const MIGRATED_FILES: u32 = 6;

/// Migrates the start of `chain`, and pushes the next checkpoint by each protocol.
pub fn count_calls(chain: Recipe) -> Costs {
    let run = |goal| {
        let (runtime, _simulation) = enter(chain.seed, None);
        runtime.block_on(migrate_and_push(chain, goal)).expect("there are no faults")
    };
    let (migration, after_the_switch, switched) = run(Goal::Switch);
    let (_, before_the_switch, forwarded) = run(Goal::Convert);
    Costs { migration, after_the_switch, before_the_switch, resolves: [switched, forwarded] }
}

async fn migrate_and_push(
    chain: Recipe,
    goal: Goal,
) -> Result<(Cost, Vec<(Protocol, Cost)>, Cost)> {
    let (log, name) =
        (Arc::new(CallLog::default()), RepositoryName::new(Kind::Model, "ada", "model")?);
    let world = World::counting_calls(log.clone());
    world.put_in_front_of_legacy_hub(Settings::default());
    let checkpoint = |version| {
        let path = format!("checkpoint-{version}/model.safetensors");
        (path, Bytes::from(chain.version(version).build().to_vec()))
    };
    seed(&world, &name, (0..MIGRATED_FILES).map(checkpoint))?;

    let worker = Node::start(&world, "worker");
    worker.migration().start(&Selection::default(), goal).await?;
    let is_done = async {
        while log.has_recent_work() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    log.take();
    tokio::select! {
        biased;
        () = worker.migration().work() => {}
        () = async { sleep(Duration::from_secs(1)).await; is_done.await } => {}
    }
    let migration = log.take();
    let is_switched = world.record_of(&name).is_some_and(|it| it.authority.is_switched());
    assert_eq!(is_switched, goal == Goal::Switch, "the migration should have ended");

    let mut pushes = Vec::new();
    for (version, protocol) in (MIGRATED_FILES..).zip([Protocol::WholeFile, Protocol::Xet]) {
        let (path, bytes) = checkpoint(version);
        push(&Node::start(&world, "gateway"), &log, protocol, (&name, &path), bytes).await?;
        log.begin_request("afterwards");
        sleep(Duration::from_secs(60)).await;
        pushes.push((protocol, log.take()));
    }
    let (gateway, path) = (Node::start(&world, "gateway"), checkpoint(0).0);
    for _ in 0..2 {
        sleep(Duration::from_secs(60)).await;
        log.take();
        log.begin_request("resolve");
        gateway.hub.resolve(&gateway.caller, &name, "main", &path).await?;
    }
    Ok((migration, pushes, log.take()))
}

/// Gives the legacy hub a repository with a commit for each of these files.
fn seed(
    world: &World,
    name: &RepositoryName,
    files: impl Iterator<Item = (String, Bytes)>,
) -> Result<()> {
    seed_hashed(world, name, files.map(|(path, bytes)| (path, Sha256::of(&bytes), bytes)))
}

fn seed_hashed(
    world: &World,
    name: &RepositoryName,
    files: impl IntoIterator<Item = (String, Sha256, Bytes)>,
) -> Result<()> {
    let mut legacy = world.legacy.lock();
    legacy.write(
        name,
        Write::Create(tessera_hub::upstream::Creation {
            private: Some(false),
            ..Default::default()
        }),
    )?;
    for (path, sha256, bytes) in files {
        legacy.open(name)?.objects.insert(sha256, bytes);
        let (branch, title, message) = ("main".into(), path.clone(), String::new());
        let changes = vec![Change::Large { path, sha256, size: None }];
        let commit = NewCommit { branch, title, message, parent: None, changes };
        legacy.write(name, Write::Commit(commit))?;
    }
    Ok(())
}
