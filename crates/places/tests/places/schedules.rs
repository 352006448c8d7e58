//! Random schedules: writers, readers, sweeps and changes at once, over links that lose and delay.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tessera_objects::Bucket;
use tessera_runtime::{random, simulation};
use tokio::time::sleep;

use crate::cluster::{Cluster, State, get, members, put};

const NAMES: usize = 3;
const WRITES: usize = 40;

/// One writer's calls on one name, in order: what each left, and whether it was acknowledged.
#[derive(Default)]
struct History(Vec<(Option<String>, bool)>);

impl History {
    fn last_acknowledged(&self) -> usize {
        self.0.iter().rposition(|(_, is_acknowledged)| *is_acknowledged).unwrap()
    }

    /// A call that has failed may take effect at any time.
    fn allows(&self, since: usize, is_it: impl Fn(&Option<String>) -> bool) -> bool {
        self.0
            .iter()
            .enumerate()
            .any(|(at, (left, is_done))| (at >= since || !is_done) && is_it(left))
    }
}

async fn pause(most_ms: u64) {
    sleep(Duration::from_millis(random::<u64>() % most_ms)).await;
}

async fn write(
    cluster: &Cluster,
    name: &str,
    history: &Mutex<History>,
    wrong: &Mutex<Vec<String>>,
) {
    let mut client = cluster.client();
    for turn in 0..WRITES {
        if random::<u8>().is_multiple_of(4) {
            client = cluster.client();
        }
        let text = random::<bool>().then(|| format!("{turn:>width$}", width = turn % 2 * 20_000));
        history.lock().0.push((text.clone(), false));
        let outcome = match &text {
            Some(text) => put(&client, name, text).await,
            None => client.delete(name).await,
        };
        history.lock().0.last_mut().unwrap().1 = outcome.is_ok();
        pause(3000).await;
        read(&client, name, history, wrong).await;
    }
}

async fn read(
    client: &dyn Bucket,
    name: &str,
    history: &Mutex<History>,
    wrong: &Mutex<Vec<String>>,
) {
    let since = history.lock().last_acknowledged();
    let is_right = if random() {
        let Ok(found) = get(client, name).await else { return };
        history.lock().allows(since, |left| *left == found)
    } else {
        let Ok(found) = client.list(name).try_collect::<Vec<_>>().await else { return };
        let size = found.first().map(|(_, size)| *size as usize);
        history.lock().allows(since, |left| left.as_ref().map(String::len) == size)
    };
    if !is_right {
        wrong.lock().push(format!("{name} went back behind write {since}"));
    }
}

fn some_disks(count: usize) -> Vec<usize> {
    let mut disks = Vec::from_iter(0..7);
    disks.sort_by_cached_key(|_| random::<u64>());
    disks.split_off(7 - count)
}

/// Returns the wrong answers, how many writes were acknowledged, and how many changes were made.
async fn run(seed: u64) -> (Vec<String>, usize, usize) {
    // Two stores can be told apart only on lists of five. One directory orders changes of any size.
    let has_rival = seed.is_multiple_of(2);
    let size = move || if has_rival { 5 } else { 3 + usize::from(random::<u16>()) % 3 };
    let cluster = Cluster::new(size()).await;
    let rival = cluster.with_another_directory();
    let rival_client = rival.client();
    rival_client.ask_around(&members(0..3)).await;
    cluster.set(0..8, State::Unreliable);

    let (wrong, changes) = (Arc::new(Mutex::new(Vec::new())), Arc::new(Mutex::new(0)));
    let histories = Vec::from_iter((0..NAMES).map(|number| {
        (format!("logs/{number}"), Arc::new(Mutex::new(History(vec![(None, true)]))))
    }));
    for (name, history) in histories.clone() {
        let (client, wrong) = (cluster.client(), wrong.clone());
        tokio::spawn(async move {
            loop {
                pause(8000).await;
                read(&client, &name, &history, &wrong).await;
            }
        });
    }
    for sweeper in [cluster.client(), cluster.client()] {
        tokio::spawn(async move {
            loop {
                pause(1000).await;
                if random() { sweeper.sweep_all().await } else { sweeper.sweep_tombstones().await }
                    .ok();
            }
        });
    }
    for changer in [cluster.client(), if has_rival { rival_client } else { cluster.client() }] {
        let changes = changes.clone();
        tokio::spawn(async move {
            pause(20_000).await;
            loop {
                let is_made = changer.change(members(some_disks(size()))).await.is_ok();
                *changes.lock() += usize::from(is_made);
                pause(if is_made { 60_000 } else { 10_000 }).await;
            }
        });
    }
    let faulty = cluster.clone();
    tokio::spawn(async move {
        loop {
            faulty.set(0..8, if random() { State::Unreliable } else { State::Up });
            faulty.set(some_disks(usize::from(random::<u16>()) % 3), State::Down);
            faulty.disks[usize::from(random::<u16>()) % 7].restart();
            pause(10_000).await;
        }
    });
    join_all(histories.iter().map(|(name, history)| write(&cluster, name, history, &wrong))).await;
    let acknowledged = |history: &History| history.0.iter().filter(|it| it.1).count() - 1;
    let acknowledged = histories.iter().map(|(_, it)| acknowledged(&it.lock())).sum();
    (wrong.lock().clone(), acknowledged, *changes.lock())
}

fn simulate(seed: u64, bug: Option<&'static str>) -> (Vec<String>, usize, usize) {
    let _simulation = simulation::enter(seed, bug);
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(run(seed))
}

#[test]
fn no_read_goes_back_behind_an_acknowledged_write_or_deletion() {
    let first = std::env::var("TESSERA_FIRST_SEED").map_or(0, |it| it.parse().unwrap());
    let seeds = std::env::var("TESSERA_SEEDS").map_or(16, |it| it.parse().unwrap());
    let (mut acknowledged, mut changes) = (0, 0);
    for seed in first..first + seeds {
        let outcome = simulate(seed, None);
        assert_eq!(outcome.0, Vec::<String>::new(), "seed {seed}");
        (acknowledged, changes) = (acknowledged + outcome.1, changes + outcome.2);
    }
    println!("{acknowledged} writes were acknowledged, and {changes} changes made");
    assert!(acknowledged > seeds as usize * NAMES * WRITES / 2 && changes > seeds as usize);
}

fn is_caught(bug: &'static str) {
    let seed = (0..200).find(|&seed| !simulate(seed, Some(bug)).0.is_empty());
    println!("{bug}: {:?}", seed.expect("no schedule shows the bug"));
}

macro_rules! caught {
    ($($test:ident: $bug:literal,)*) => { $(#[test] fn $test() { is_caught($bug) })* };
}

caught! {
    a_write_at_two_places_is_caught: "BUG_TWO_ACKNOWLEDGEMENTS",
    serving_a_closed_list_is_caught: "BUG_OLD_LIST_IS_SERVED",
    a_tombstone_that_goes_early_is_caught: "BUG_TOMBSTONE_GOES_EARLY",
    old_entries_of_a_newcomer_are_caught: "BUG_NEWCOMER_KEEPS_OLD_ENTRIES",
}
