//! Generated chains overlap as much as their recipes say, and no more.

use lab_data::{Checkpoint, DedupCounter, Dice, Overlap, Precision, Recipe};

#[test]
fn any_range_equals_the_same_range_of_the_whole_file() {
    let recipe = Recipe { overlap: Overlap::Shifted, zero_percent: 10, ..Recipe::new(1, 20 << 20) };
    let checkpoint = recipe.version(5).build();
    let whole = checkpoint.to_vec();
    let mut dice = Dice::new(0, 0);
    for _ in 0..1_000 {
        let start = dice.log_uniform(1, checkpoint.size()) - 1;
        let end = checkpoint.size().min(start + dice.log_uniform(1, 1 << 20));
        let mut bytes = whole[start as usize..end as usize].to_vec();
        assert!(checkpoint.matches(start, &bytes), "{start}..{end}");
        let flipped = dice.below(end - start) as usize;
        bytes[flipped] ^= 1;
        assert!(!checkpoint.matches(start, &bytes), "{start}..{end}");
    }
}

#[test]
fn each_version_shares_what_its_recipe_says() {
    for (overlap, shared_percent) in Overlap::ALL.into_iter().zip([60, 75, 90]) {
        let chain = Recipe { overlap, shared_percent, ..Recipe::new(2, 64 << 20) };
        let versions = [0, 1, 2].map(|version| chain.version(version).build());
        let counter = DedupCounter::default();
        assert_eq!(counter.add(&versions[0]), versions[0].size());
        for version in &versions[1..] {
            let shared = 100.0 - 100.0 * counter.add(version) as f64 / version.size() as f64;
            let lost_at_edges = f64::from(shared_percent) - shared;
            assert!((0.0..4.0).contains(&lost_at_edges), "{overlap:?} shares {shared}%");
        }
        let ratio = counter.unique_bytes() as f64 / Checkpoint::distinct_bytes(&versions) as f64;
        assert!((1.0..1.05).contains(&ratio), "{overlap:?}: {ratio}");
    }
}

#[test]
fn a_fork_shares_its_past_and_not_its_future() {
    let origin = Recipe::new(3, 8 << 20).version(2);
    let fork = origin.fork(1);
    assert_eq!(fork.build().sha256(), origin.build().sha256());
    let counter = DedupCounter::default();
    counter.add(&origin.build());
    counter.add(&origin.version(3).build());
    assert!((2 << 20..3 << 20).contains(&counter.add(&fork.version(3).build())));
}

#[test]
fn no_chunk_repeats_by_accident() {
    let counter = DedupCounter::default();
    for (seed, precision) in (0..8).zip([Precision::Bf16, Precision::Fp32].repeat(4)) {
        counter.add(&Recipe { precision, ..Recipe::new(seed, 64 << 20) }.build());
    }
    assert_eq!(counter.unique_bytes(), counter.logical_bytes());
}

#[test]
fn a_flipped_bit_is_noticed_at_every_offset() {
    let recipe = Recipe { zero_percent: 30, least_edit_bytes: 512, ..Recipe::new(3, 20_000) };
    let checkpoint = recipe.version(2).build();
    let mut bytes = checkpoint.to_vec();
    for offset in 0..bytes.len() {
        let start = offset.saturating_sub(5000);
        assert!(checkpoint.matches(start as u64, &bytes[start..]));
        bytes[offset] ^= 1 << (offset % 8);
        assert!(!checkpoint.matches(start as u64, &bytes[start..]), "{offset}");
        bytes[offset] ^= 1 << (offset % 8);
    }
    assert!(!checkpoint.matches(checkpoint.size(), &[0]));
}

#[test]
fn padded_files_of_unrelated_chains_share_a_chunk() {
    let counter = DedupCounter::default();
    for seed in 0..20 {
        let recipe = Recipe { padding_bytes: 256 << 10, ..Recipe::new(seed, 1 << 20) };
        let checkpoint = recipe.version(2).build();
        let shared = checkpoint.size() - counter.add(&checkpoint);
        assert!(seed == 0 || shared >= 128 << 10, "{seed}: {shared}");
    }
}
