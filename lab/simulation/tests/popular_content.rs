//! However many gateways want one file, no disk and no keeper is asked for more than it can give.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use lab_data::{Dice, Recipe};
use lab_simulation::popular::{Cluster, Outcome, Pull};

const MB: u64 = 1_000_000;

fn cluster(gateways: usize, fronts: usize) -> Cluster {
    let (seed, cache_bytes) = (tessera_runtime::random(), gateways as u64 * 20 * MB);
    println!("seed {seed}");
    Cluster { seed, gateways, fronts, disks: 6, cache_bytes, ..Cluster::default() }
}

/// Plays so many pulls of one file, which start within a quarter of a second. Returns the longest time too.
fn play(
    cluster: Cluster,
    file_bytes: u64,
    count: u32,
    range: impl Fn(&mut Dice) -> Range<u64>,
) -> (Outcome, Duration) {
    let mut dice = Dice::new(cluster.seed, 0);
    let pulls = Vec::from_iter((0..count).map(|number| Pull {
        start: Duration::from_millis(250) * number / count,
        repository: 0,
        version: 0,
        range: range(&mut dice),
    }));
    let file = Arc::new(Recipe::new(cluster.seed, file_bytes).build());
    let outcome = cluster.play(&[vec![file]], &pulls);
    let longest = outcome.times.iter().map(|it| it.expect("it was given up")).max().unwrap();
    println!(
        "{longest:?}, disks {} MB, keeper {} MB",
        from_disks(&outcome) / MB,
        from_one_keeper(&outcome) / MB
    );
    (outcome, longest)
}

fn from_disks(outcome: &Outcome) -> u64 {
    outcome.disk_bytes.iter().sum()
}

fn from_one_keeper(outcome: &Outcome) -> u64 {
    *outcome.keeper_bytes.iter().max().unwrap()
}

#[test]
fn short_pulls_that_no_probe_sees_are_shared_once_their_disks_fall_behind() {
    let range = |dice: &mut Dice| {
        let start = dice.below(20 * MB);
        start..start + 4 * MB
    };
    let (outcome, longest) = play(cluster(120, 60), 24 * MB, 240, range);
    assert!(from_disks(&outcome) < 240 * MB && longest < Duration::from_secs(1));
}

#[test]
fn a_crowd_on_one_pack_is_served_by_many_keepers_even_while_some_are_frozen() {
    for frozen in [0, 12] {
        let cluster = Cluster { frozen: (frozen, Duration::ZERO), ..cluster(121, 1) };
        let (outcome, longest) = play(cluster, 12 * MB, 120, |_| 0..12 * MB);
        assert!(from_disks(&outcome) < 240 * MB && from_one_keeper(&outcome) < 120 * MB);
        assert!(longest < Duration::from_secs(if frozen == 0 { 1 } else { 3 }));
    }
}

#[test]
fn one_stripe_that_every_gateway_wants_is_relayed() {
    let (outcome, _) = play(cluster(330, 300), MB, 900, |_| 0..MB);
    assert!(from_disks(&outcome) < 120 * MB && from_one_keeper(&outcome) < 60 * MB);
}
