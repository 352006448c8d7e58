//! A short, unguided run of every target, on random changes to its seeds.

use lab_fuzz::{TARGETS, Target};
use proptest::collection::vec;
use proptest::prelude::{Strategy, any, prop_oneof};
use proptest::sample::{Index, select};
use proptest::test_runner::{Config, TestRunner};

const CASES: u32 = 3_000;

/// What lengths, ranges and paths tend to go wrong on.
const AWKWARD: &[&[u8]] = &[
    b"\xff\xff\xff\xff",
    b"\0\0\0\0",
    b"18446744073709551615",
    b"-",
    b"/..",
    b"%00",
    "é".as_bytes(),
];

/// Seeds with a few stretches replaced, often near the front where lengths are.
fn changed(seeds: Vec<Vec<u8>>) -> impl Strategy<Value = Vec<u8>> {
    let new = prop_oneof![vec(any::<u8>(), 0..3), select(AWKWARD).prop_map(<[u8]>::to_vec)];
    let change = (any::<Index>(), select(&[0, 0, 0, 4, 8][..]), new, any::<bool>());
    (select(seeds), vec(change, 1..4)).prop_map(|(mut input, changes)| {
        for (place, shift, new, overwrites) in changes {
            let start = place.index(input.len()) >> shift;
            let end = start + if overwrites { new.len().max(1) } else { 0 };
            input.splice(start..end.min(input.len()), new);
        }
        input
    })
}

fn search(target: &Target) {
    let seeds = (target.seeds)();
    for seed in &seeds {
        assert!(target.check(seed), "{} refuses its seed {}", target.name, seed.escape_ascii());
    }
    let config = Config { cases: CASES, failure_persistence: None, ..Config::default() };
    let outcome = TestRunner::new(config).run(&changed(seeds), |input| {
        target.check(&input);
        Ok(())
    });
    outcome.unwrap_or_else(|failure| panic!("{}: {failure}", target.name));
}

#[test]
#[should_panic = "of memory"]
fn an_input_that_costs_far_more_than_its_size_fails() {
    let run = |input: &[u8]| std::hint::black_box(input.repeat(1 << 20)).is_empty();
    Target { name: "greedy", seeds: Vec::new, run }.check(b"small");
}

#[test]
fn no_parser_panics_hangs_or_gives_a_wrong_answer() {
    TARGETS.iter().for_each(search);
}

#[test]
fn a_listing_that_waits_for_memory_holds_little_meanwhile() {
    let (clients, budget, each) = (200, 32 << 20, 128 << 10);
    let peak = lab_fuzz::memory_of_unread_listings(clients, budget as u64);
    assert!(peak < budget + clients * each, "{} MiB were held", peak >> 20);
}
