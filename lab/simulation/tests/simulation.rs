//! Thousands of schedules keep every promise, replay exactly, and expose every planted bug.

use std::collections::BTreeSet;
use std::fs;

use lab_simulation::{BUGS, Findings, Promise, Schedule, Story, search};

const SCHEDULES: u64 = 3_000;

/// A search for a planted bug ends at its first catch, which is far sooner: the rarest shows
/// in about one schedule of 5,000. Any change to the product's calls deals all the schedules anew.
const MOST_TO_CATCH: u64 = 100_000;

/// `.config/nextest.toml` sets as many aside.
const THREADS: usize = 4;

const FAULTS: &[&str] = &[
    "calls stalled",
    "nodes frozen",
    "calls refused",
    "requests lost",
    "answers lost",
    "late effects",
    "crashes",
];

/// A schedule on disks makes some 7,000 calls, and the others a few hundred.
fn share_of(story: Story, schedules: u64) -> u64 {
    if story == Story::Disks { schedules / 30 } else { schedules }
}

/// A story in which one of `deeds` never happened would be safe for no good reason.
fn assert_keeps_every_promise(story: Story, deeds: &[&str]) {
    let wanted = share_of(story, SCHEDULES);
    let Findings { schedules, counts, failure } = search(story, None, 0..wanted, THREADS);
    if let Some((schedule, violation)) = failure {
        panic!("{violation}\nreplay it with: {schedule}");
    }
    assert_eq!(schedules, wanted);
    for what in FAULTS.iter().chain(deeds) {
        assert!(counts.get(what).is_some_and(|times| *times > 0), "no {what} in {counts:?}");
    }
}

#[test]
fn collection_keeps_every_promise() {
    let deeds = [
        "uploads of chunks",
        "uploads of whole files",
        "copies",
        "purges",
        "reads",
        "packs swept",
        "packs compacted",
        "strays deleted",
        "uploads ended",
        "manifests fetched",
        "spills",
    ];
    assert_keeps_every_promise(Story::Collection, &deeds);
}

#[test]
fn second_copies_survive_collection_retirement_and_a_lost_cell() {
    let deeds = [
        "packs mended",
        "packs compacted",
        "packs swept",
        "cells retired",
        "copies harmed",
        "copies destroyed",
    ];
    assert_keeps_every_promise(Story::Copies, &deeds);
}

#[test]
fn own_disks_keep_every_promise_while_they_are_killed_lost_and_repaired() {
    let deeds = [
        "uploads of chunks",
        "packs swept",
        "strays deleted",
        "entries logged",
        "nodes cut off",
        "machines killed",
        "losses of all power",
        "machines lost",
        "disks drained",
        "disks emptied",
        "disks put back",
        "disks that rotted",
        "writes lost unseen",
    ];
    assert_keeps_every_promise(Story::Disks, &deeds);
}

#[test]
fn migration_keeps_every_promise() {
    let deeds = [
        "commits",
        "reads",
        "tags",
        "uploads",
        "purges",
        "repositories deleted",
        "late arrivals noted",
    ];
    assert_keeps_every_promise(Story::Migration, &deeds);
}

#[test]
fn races_for_a_sweep_keep_every_promise() {
    let deeds = ["uploads of chunks", "copies", "purges", "packs swept", "packs compacted"];
    assert_keeps_every_promise(Story::SweepRace, &deeds);
}

#[test]
fn races_for_a_switch_keep_every_promise() {
    assert_keeps_every_promise(Story::SwitchRace, &["commits", "reads", "late arrivals noted"]);
}

const USES_OF_KEYS: &[&str] = &[
    "puts",
    "deletions",
    "copies",
    "uploads in parts",
    "reads",
    "pages listed",
    "late arrivals noted",
    "false answers of the legacy bucket",
];

#[test]
fn a_buckets_takeover_keeps_every_promise() {
    assert_keeps_every_promise(Story::Keys, USES_OF_KEYS);
}

#[test]
fn flawed_listings_of_a_bucket_lose_no_key() {
    let deeds = ["puts", "deletions", "copies", "pages listed", "listings cut short"];
    assert_keeps_every_promise(Story::Listings, &deeds);
}

#[test]
fn flawed_listings_expose_each_trust_in_them() {
    assert_catch_their_bugs(&[Story::Listings]);
}

#[test]
fn races_for_a_freeze_keep_every_promise() {
    assert_keeps_every_promise(Story::FreezeRace, USES_OF_KEYS);
}

#[test]
fn requests_that_sleep_through_a_buckets_takeover_keep_every_promise() {
    let Findings { counts, failure, .. } = search(Story::Sleepers, None, 0..SCHEDULES, THREADS);
    if let Some((schedule, violation)) = failure {
        panic!("{violation}\nreplay it with: {schedule}");
    }
    assert!(counts["sleepers woken"] > SCHEDULES && counts["puts"] > 0, "{counts:?}");
}

const USES_OF_FILES: &[&str] = &[
    "nodes cut off",
    "uploads of chunks",
    "uploads of whole files",
    "uploads of absent files",
    "inline commits",
    "copies",
    "duplicates",
    "purges",
    "reads",
    "reads of chunks",
    "packs swept",
];

#[test]
fn no_write_is_made_twice_or_lost_when_nodes_are_cut_off() {
    assert_keeps_every_promise(Story::Outages, &[USES_OF_FILES, &["packs compacted"]].concat());
}

#[test]
fn a_switch_changes_no_answer_about_a_file() {
    assert_keeps_every_promise(Story::FilesAtSwitch, USES_OF_FILES);
}

#[test]
fn false_answers_and_repairs_destroy_nothing() {
    let damage = [
        "objects falsely absent",
        "objects cut short",
        "objects damaged in transit",
        "records damaged in transit",
        "chunks rotted",
        "packs compacted",
    ];
    assert_keeps_every_promise(Story::Damage, &[USES_OF_FILES, &damage].concat());
}

#[test]
fn the_operators_mistakes_and_a_restore_lose_nothing() {
    let deeds = [
        "empty buckets tried",
        "copies of the store tried",
        "restores amid faults",
        "collections refused",
        "objects falsely absent",
        "purges",
        "packs swept",
    ];
    assert_keeps_every_promise(Story::Mistakes, &deeds);
}

#[test]
fn healing_amid_false_answers_loses_no_sound_chunk() {
    assert_keeps_every_promise(Story::Healing, &["chunks rotted", "objects cut short", "reads"]);
}

#[test]
fn a_sweep_that_races_with_a_restore_takes_nothing_from_it() {
    assert_keeps_every_promise(Story::RestoreRace, &["restores amid faults", "purges", "reads"]);
}

#[test]
fn a_legacy_hub_that_lies_loses_nothing_and_never_gets_verify_to_pass_wrongly() {
    let deeds = [
        "repositories denied",
        "stale refs",
        "empty refs",
        "shifted pages",
        "answers of an empty hub",
        "answers to a token without its role",
        "verifications passed amid lies",
        "verifications failed amid lies",
        "commits",
        "tags",
    ];
    assert_keeps_every_promise(Story::Lies, &deeds);
}

#[test]
fn false_lists_of_files_do_not_get_past_a_switch() {
    let deeds = ["short trees", "stale trees", "shifted pages of trees", "commits", "reads"];
    assert_keeps_every_promise(Story::FalseTrees, &deeds);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
fn an_import_that_believes_one_list_of_files_is_caught() {
    let found = search(Story::FalseTrees, Some("BUG_TREES_BELIEVED"), 0..MOST_TO_CATCH, THREADS);
    let (schedule, violation) = found.failure.expect("the bug went unnoticed");
    assert_ne!(violation.promise, Promise::Progress, "{schedule}");
}

/// The first run is on a thread that has run other seeds, as in a search. The replay is not.
fn assert_replays_exactly(story: Story) {
    let mut traces = BTreeSet::new();
    for seed in 0..share_of(story, 200) {
        let schedule = Schedule { story, seed, planted: None };
        let (searched, first, second) = (schedule.run(), schedule.replay(), schedule.replay());
        let parting = first.lines.iter().zip(&second.lines).find(|(one, other)| one != other);
        assert!(first == second, "two runs part at {parting:?}: {schedule}");
        assert_eq!(searched.counts, first.counts, "{schedule}");
        assert!(traces.insert(first.lines), "another seed tells the same story: {schedule}");
    }
}

/// On one thread of a busy machine, this takes half the time after which a test is ended as hung.
#[test]
fn a_seed_decides_every_call_and_its_time() {
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            let share = Story::ALL.iter().skip(first).step_by(THREADS);
            scope.spawn(|| share.copied().for_each(assert_replays_exactly));
        }
    });
}

/// `reads.pml` is about etcd's members, which the simulation does not have.
#[test]
fn every_bug_of_the_models_has_a_counterpart() {
    let mut named = BTreeSet::new();
    for model in ["gc", "compaction", "switch", "import"] {
        let path = format!("{}/../../models/{model}.pml", env!("CARGO_MANIFEST_DIR"));
        let text = fs::read_to_string(path).unwrap();
        let conditions = text.lines().filter(|line| line.starts_with("#if"));
        named.extend(conditions.filter_map(|line| line.split(' ').nth(1)).map(str::to_owned));
    }
    assert!(
        named.remove("BUG_LINK_IN_PLACE"),
        "it is a rejected design, with no code to plant it in"
    );
    // Repairs, branches that are deleted, and lies about one repository are scripted in scenarios.
    let mut scripted = BTreeSet::new();
    for scenarios in [
        "collection/cells",
        "collection/trash",
        "migration/backwards",
        "migration/denials",
        "migration/restores",
    ] {
        let path = format!("{}/../scenarios/tests/{scenarios}.rs", env!("CARGO_MANIFEST_DIR"));
        let text = fs::read_to_string(path).unwrap();
        scripted
            .extend(text.split(['"', ',']).filter(|it| it.starts_with("BUG_")).map(String::from));
    }
    // The stories' stores are too small for a collection to save its progress.
    let resuming = include_str!("../src/scale/tests.rs");
    scripted.extend(resuming.split('"').filter(|it| it.starts_with("BUG_")).map(String::from));
    for bug in scripted {
        assert!(named.remove(&bug), "{bug} is in no model");
    }
    let others = [
        Story::Healing,
        Story::RestoreRace,
        Story::Keys,
        Story::FreezeRace,
        Story::Sleepers,
        Story::Listings,
        Story::Copies,
        Story::Disks,
    ];
    let of_these_models = BUGS
        .iter()
        .filter(|(bug, story)| !others.contains(story) || *bug == "BUG_SECOND_UNCONDITIONAL");
    assert_eq!(named, of_these_models.map(|(bug, _)| (*bug).to_owned()).collect());
}

fn assert_catch_their_bugs(stories: &[Story]) {
    for &(bug, story) in BUGS.iter().filter(|(_, story)| stories.contains(story)) {
        let (mut first, mut is_caught) = (0, false);
        // In some schedules a bug only blocks the work, which does not count as catching it.
        while !is_caught {
            let seeds = first..share_of(story, MOST_TO_CATCH);
            let failure = search(story, Some(bug), seeds, THREADS).failure;
            let (schedule, violation) = failure.unwrap_or_else(|| panic!("{bug} went unnoticed"));
            println!("{schedule}\n    {violation}");
            (first, is_caught) = (schedule.seed + 1, violation.promise != Promise::Progress);
            assert_eq!(schedule.replay().violation, Some(violation), "{schedule}");
            assert_eq!(Schedule { planted: None, ..schedule }.run().violation, None, "{schedule}");
        }
    }
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
fn every_bug_planted_in_collection_is_caught() {
    assert_catch_their_bugs(&[Story::Collection, Story::SweepRace]);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
fn every_bug_planted_in_migration_is_caught() {
    assert_catch_their_bugs(&[Story::Migration, Story::SwitchRace]);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
fn every_bug_planted_in_healing_or_a_restore_is_caught() {
    assert_catch_their_bugs(&[Story::Healing, Story::RestoreRace]);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
fn every_bug_planted_in_second_copies_is_caught() {
    assert_catch_their_bugs(&[Story::Copies]);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
fn every_bug_planted_in_own_disks_is_caught() {
    assert_catch_their_bugs(&[Story::Disks]);
}

#[test]
#[cfg_attr(not(debug_assertions), ignore = "bugs can be planted only in debug builds")]
fn every_bug_planted_in_a_buckets_takeover_is_caught() {
    assert_catch_their_bugs(&[Story::Keys, Story::FreezeRace, Story::Sleepers]);
}
