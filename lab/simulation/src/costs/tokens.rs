//! Counts the calls of a switch, a pull and a new token, in a store that has many legacy tokens.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessera_accounts::{Access, Accounts, ReportedRights};
use tessera_catalog::{Kind, RepositoryName};
use tessera_chunking::Sha256;
use tessera_hub::Result;
use tessera_hub_takeover::{Goal, Selection, Settings};
use tokio::time::{sleep, timeout};

use super::workers::is_switch;
use super::{CallLog, Cost, seed};
use crate::legacy::USER_TOKEN;
use crate::node::Node;
use crate::schedule::enter;
use crate::world::World;

/// The repository's owner has one in so many of the tokens.
const OWNERS_SHARE: usize = 10;
/// Longer than anything that a request leaves to the background.
const REST: Duration = Duration::from_secs(100);
const PATH: &str = "model.bin";

/// What one private repository cost.
pub struct TokenCosts {
    /// Its migration, up to its switch.
    pub switch: Cost,
    /// The trials of its owner's tokens, which follow.
    pub sweep: Cost,
    /// A resolve at a gateway that has just started, with a known token.
    pub pull: Cost,
    /// The same with a token that no gateway has seen, and its examination.
    pub new_token: Cost,
}

/// Counts them beside so many `tokens`.
pub fn count_with_tokens(tokens: usize) -> TokenCosts {
    let (runtime, _simulation) = enter(1, None);
    runtime.block_on(migrate_and_pull(tokens)).expect("there are no faults")
}

async fn migrate_and_pull(tokens: usize) -> Result<TokenCosts> {
    let log = Arc::new(CallLog::default());
    let (world, name) =
        (World::counting_calls(log.clone()), RepositoryName::new(Kind::Model, "ada", "model")?);
    world.put_in_front_of_legacy_hub(Settings::default());

    let (importer, accounts) =
        (Node::start(&world, "gateway"), Accounts::new(world.truth.clone(), []));
    for number in 0..tokens {
        let user = if number % OWNERS_SHARE == 0 { "ada".into() } else { format!("user{number}") };
        let secret = format!("hf_{user}_{number}");
        let stated = ReportedRights { user, ..ReportedRights::default() };
        importer.migration().keep_imported(&secret, &stated).await?;
        accounts.import(Sha256::of(secret.as_bytes()), &stated).await?;
        log.take();
    }
    importer.hub.authenticate(Some(USER_TOKEN)).await?;

    let worker = Node::start(&world, "worker");
    // The first start lists the whole hub.
    worker.migration().start(&Selection::default(), Goal::Switch).await?;
    timeout(REST, worker.migration().work()).await.ok();
    seed(&world, &name, [(PATH.to_owned(), Bytes::from_static(b"weights"))].into_iter())?;
    world.legacy.lock().open(&name)?.private = true;
    let selection = Selection { repositories: vec![name.clone()], ..Selection::default() };
    worker.migration().start(&selection, Goal::Switch).await?;
    log.take();
    while world.record_of(&name).is_none_or(|it| !it.authority.is_switched() || it.awaits_trials) {
        timeout(REST * (1 + tokens as u32 / 20_000), worker.migration().work()).await.ok();
    }
    let Cost(mut calls) = log.take();
    let mut sweep = calls.split_off(calls.iter().position(is_switch).expect("it has switched"));
    // The worker has idled for most of the time.
    sweep.retain(|call| call.what.contains("token") || call.what.starts_with("legacy allows"));

    let pull = async |secret: &str| {
        let gateway = Node::start(&world, "gateway");
        let caller =
            gateway.hub.authenticate_for(Some(secret), Some((&name, Access::Read))).await?;
        gateway.hub.resolve(&caller, &name, "main", PATH).await?;
        sleep(REST).await;
        Result::<_>::Ok(log.take())
    };
    Ok(TokenCosts {
        switch: Cost(calls),
        sweep: Cost(sweep),
        pull: pull(USER_TOKEN).await?,
        new_token: pull(&format!("{USER_TOKEN}_new")).await?,
    })
}

/// How many trials a new token gets in its first ten seconds and in all, if its owner has so many switched
/// `repositories`. Its gateway sees users' reads of the legacy hub become slow meanwhile, if the hub `is_slow`.
pub fn count_trials_of_a_new_token(repositories: usize, is_slow: bool) -> [usize; 2] {
    let (runtime, _simulation) = enter(1, None);
    runtime.block_on(show_a_new_token(repositories, is_slow)).expect("there are no faults")
}

/// A gateway that takes the cluster to have 70 workers, and the first of so many private repositories that have switched.
async fn gateway_of_a_large_cluster(
    repositories: usize,
) -> Result<(Node, RepositoryName, Arc<CallLog>)> {
    let name = |number| RepositoryName::new(Kind::Model, "ada", &format!("model-{number}"));
    let log = Arc::new(CallLog::default());
    let world = World::counting_calls(log.clone());
    world.put_in_front_of_legacy_hub(Settings::default());
    for number in 0..repositories {
        seed(&world, &name(number)?, std::iter::empty())?;
        world.legacy.lock().open(&name(number)?)?.private = true;
    }
    let worker = Node::start(&world, "worker");
    worker.migration().start(&Selection::default(), Goal::Switch).await?;
    timeout(REST, worker.migration().work()).await.ok();

    let gateway = Node::start(&world, "gateway");
    gateway.migration().set_workers(70);
    log.take();
    Ok((gateway, name(0)?, log))
}

async fn show_a_new_token(repositories: usize, is_slow: bool) -> Result<[usize; 2]> {
    let (gateway, _, log) = gateway_of_a_large_cluster(repositories).await?;
    let read_for = async |time: Duration, milliseconds| {
        let reading = async {
            loop {
                gateway.migration().note_round_trip(Duration::from_millis(milliseconds));
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(time, reading).await.ok();
    };
    read_for(Duration::from_secs(1), 10).await;
    log.take();
    let secret = format!("{USER_TOKEN}_new");
    let (shown, ()) = tokio::join!(
        gateway.hub.authenticate(Some(&secret)),
        read_for(Duration::from_secs(10), if is_slow { 1000 } else { 10 })
    );
    shown?;
    let trials = || log.take().count(|call| call.what.starts_with("legacy allows"));
    let at_first = trials();
    sleep(REST).await;
    Ok([at_first, at_first + trials()])
}

/// Shows a gateway a new token each second for twenty seconds. Returns how many records of repositories it
/// reads meanwhile, and how many trials the tokens have had in the end.
pub fn count_reads_for_new_tokens(repositories: usize) -> (usize, usize) {
    let (runtime, _simulation) = enter(1, None);
    let show = async {
        let (gateway, name, log) = gateway_of_a_large_cluster(repositories).await?;
        for number in 0..20 {
            let secret = format!("{USER_TOKEN}_new_{number}");
            gateway.hub.authenticate_for(Some(&secret), Some((&name, Access::Read))).await?;
            sleep(Duration::from_secs(1)).await;
        }
        let meanwhile = log.take();
        sleep(3 * REST).await;
        let trials = [&meanwhile, &log.take()]
            .map(|cost| cost.count(|call| call.what.starts_with("legacy allows")));
        let reads = meanwhile.count(|call| call.what.starts_with("get repository/"));
        Result::<_>::Ok((reads, trials.iter().sum()))
    };
    runtime.block_on(show).expect("there are no faults")
}
