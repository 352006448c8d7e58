//! A push and a migrated file keep to a number of calls, with a little to spare.
//! `tessera-lab measure metadata-calls --list` shows where a new one comes from.

use std::time::Duration;

use lab_data::{Overlap, Recipe};
use lab_simulation::costs::{
    Call, Cost, MIGRATED_FILES, Protocol, Pull, Service, Trips, copy_one_chain, count_calls,
    count_reads_for_new_tokens, count_trials_of_a_new_token, count_trips, count_with_tokens,
    sharing, throughput, time_to_full_speed, time_with_the_last_worker, trips_of_the_last_look,
};

#[test]
fn pushes_and_migrated_files_keep_to_their_calls() {
    let chain =
        Recipe { overlap: Overlap::Scattered, shared_percent: 75, ..Recipe::new(1, 5 << 20) };
    let costs = count_calls(chain);
    let is_commit = |call: &Call| call.service == Service::Commit;

    for (pushes, is_switched) in
        [(&costs.after_the_switch, true), (&costs.before_the_switch, false)]
    {
        for (protocol, cost) in pushes {
            let (calls, commits, waited_ms) = match (protocol, is_switched) {
                (Protocol::WholeFile, true) => (25, 9, 205),
                (Protocol::Xet, true) => (35, 9, 215),
                (Protocol::WholeFile, false) => (37, 11, 305),
                (Protocol::Xet, false) => (43, 11, 300),
            };
            assert!(cost.count(Call::is_of_metadata) <= calls, "too many calls:\n{cost}");
            assert!(cost.count(is_commit) <= commits, "too many commits:\n{cost}");
            assert!(cost.waited().as_millis() <= waited_ms, "too long a chain:\n{cost}");
        }
    }
    // Before the switch its two reads leave together, and so travel as one request to etcd.
    for (cost, (reads, waited_ms)) in costs.resolves.iter().zip([(1, 4), (2, 14)]) {
        let counts = (cost.count(Call::is_of_metadata), cost.count(is_commit));
        assert_eq!((counts, cost.waited().as_millis()), ((reads, 0), waited_ms), "{cost}");
    }
    let (files, cost) = (MIGRATED_FILES as usize, &costs.migration);
    assert!(cost.count(Call::is_of_files) <= 20 * files, "{cost}");
    // The repository's and its strand's. The worker that ends the strand goes on to the switch.
    let posts = |call: &Call| call.what.starts_with("commit +migration-notice/");
    assert!(cost.count(posts) <= 2, "{cost}");
}

/// The counts are for a gateway that has not met the repository, and then for one that has, but has
/// forgotten the token and has not met the file. The token is due, so a private pull asks the legacy hub.
#[test]
fn each_request_of_a_cold_pull_keeps_to_its_round_trips() {
    let chain =
        Recipe { overlap: Overlap::Scattered, shared_percent: 60, ..Recipe::new(1, 4 << 20) };
    // Resolve, bytes.
    let plain = Pull {
        is_switched: true,
        is_private: false,
        has_new_token: false,
        is_snapshot: false,
        protocol: Protocol::WholeFile,
        ends_elsewhere: false,
        bytes: 1 << 20,
    };
    // Revision, resolve, token, reconstruction, bytes.
    let snapshot = Pull { is_snapshot: true, protocol: Protocol::Xet, bytes: 1 << 16, ..plain };
    // Resolve, token; and at a gateway that knows nothing, reconstruction, bytes.
    let divided = Pull { is_snapshot: false, ends_elsewhere: true, ..snapshot };
    let private = |pull| Pull { is_private: true, ..pull };
    let unswitched = |pull| Pull { is_switched: false, ..pull };
    let new = |pull| Pull { has_new_token: true, ..pull };
    let expected: [(_, [&[u32]; 2]); _] = [
        (plain, [&[2, 1], &[1, 1]]),
        (snapshot, [&[2, 1, 0, 0, 1], &[1, 1, 0, 0, 1]]),
        (divided, [&[2, 0, 1, 1], &[1, 0, 1, 1]]),
        (private(plain), [&[2, 1], &[2, 1]]),
        (private(snapshot), [&[2, 1, 0, 0, 1], &[2, 1, 0, 0, 1]]),
        (private(divided), [&[2, 0, 2, 1], &[2, 0, 2, 1]]),
        (private(Pull { ends_elsewhere: true, ..plain }), [&[2, 2], &[2, 2]]),
        (unswitched(plain), [&[3, 1], &[2, 1]]),
        (unswitched(snapshot), [&[4, 3, 1, 0, 1], &[4, 2, 1, 0, 1]]),
        (unswitched(private(divided)), [&[4, 1, 2, 1], &[4, 1, 2, 1]]),
        (new(plain), [&[4, 1], &[1, 1]]),
        (new(private(snapshot)), [&[4, 1, 0, 0, 1], &[2, 1, 0, 0, 1]]),
        (new(unswitched(private(snapshot))), [&[7, 3, 1, 0, 1], &[6, 2, 1, 0, 1]]),
    ];
    let mut wrong = String::new();
    for (pull, counts) in expected {
        for (Trips { by_request, cost }, expected) in count_trips(chain, pull).iter().zip(counts) {
            if by_request != expected {
                wrong += &format!("{pull:?} takes {by_request:?}, not {expected:?}:\n{cost}");
            }
            // A new token's examination reads repositories meanwhile.
            let has_decided =
                !pull.has_new_token && (pull.protocol == Protocol::Xet || !pull.ends_elsewhere);
            let decides_again = |call: &Call| {
                let tables = ["get root/", "get memos/", "get repository/"];
                call.request == "bytes" && tables.iter().any(|it| call.what.starts_with(it))
            };
            if has_decided && cost.count(decides_again) > 0 {
                wrong += &format!("{pull:?} reads again before its bytes:\n{cost}");
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong}");
}

/// `tessera-lab measure many-tokens` compares ten thousand with a million.
#[test]
fn a_switch_a_pull_and_a_new_token_cost_the_same_beside_many_tokens() {
    let (few, many) = (count_with_tokens(10), count_with_tokens(6000));
    let calls = |cost: &Cost| cost.0.len();
    for (few, many) in
        [(&few.switch, &many.switch), (&few.pull, &many.pull), (&few.new_token, &many.new_token)]
    {
        assert_eq!(calls(few), calls(many), "{few}\n{many}");
    }
    assert_eq!(many.switch.count(|call| call.what.contains("token")), 0, "{}", many.switch);
    // Each of the owner's 601 tokens is tried once. They are read a page at a time, and their records not at all.
    let trials = many.sweep.count(|call| call.service == Service::Legacy);
    let pages = many.sweep.count(|call| call.what.starts_with("scan migration-untried-token/"));
    assert_eq!((trials, pages, calls(&many.sweep)), (601, 4, 605), "{}", many.sweep);
}

#[test]
fn a_new_tokens_trials_give_way_to_the_users_of_a_slow_hub() {
    assert_eq!(count_trials_of_a_new_token(200, false), [200, 200]);
    let [at_first, in_all] = count_trials_of_a_new_token(200, true);
    assert!(at_first <= 60 && in_all == 200, "{at_first} and {in_all}");
}

/// With no budget they would be 8,000 and 32,000.
#[test]
fn a_gateways_reads_for_new_tokens_do_not_grow_with_their_owners_repositories() {
    for repositories in [200, 800] {
        let (reads, trials) = count_reads_for_new_tokens(repositories);
        println!("{repositories} repositories: {reads} reads, {trials} trials");
        assert!(reads <= 6400, "{reads} reads with {repositories} repositories");
        assert!(trials >= 20 * repositories, "{trials} trials with {repositories} repositories");
    }
}

#[test]
fn a_hundred_workers_reach_full_speed_in_ten_seconds() {
    let took = time_to_full_speed(100);
    assert!(took <= Duration::from_secs(10), "{took:?}");
}

#[test]
fn five_times_the_workers_switch_nearly_five_times_as_much() {
    let (few, many) = (throughput(10), throughput(50));
    assert!(many.switched_each_second >= 0.85 * 5.0 * few.switched_each_second, "{few:?} {many:?}");
    assert!(many.commits <= 15.0, "{many:?}");
}

#[test]
fn workers_seldom_race_for_jobs_and_notices_however_slow_the_metadata_is() {
    for (latency, most_conflicts) in [(8, 1.2), (200, 3.0)] {
        let shared = sharing(275, Duration::from_millis(latency));
        println!("{latency} ms: {shared:?}");
        let conflicts = shared.conflicts_of_notices + shared.conflicts_of_jobs;
        assert!(conflicts <= most_conflicts, "{shared:?}");
    }
}

#[test]
fn hardly_a_worker_is_idle_while_others_copy_several_files() {
    let shared = sharing(100, Duration::from_millis(8));
    assert!(shared.workers_by_files[0] <= 2, "{shared:?}");
}

#[test]
fn workers_share_a_chain_of_versions_and_store_no_more() {
    let chain =
        Recipe { overlap: Overlap::Scattered, shared_percent: 75, ..Recipe::new(1, 4 << 20) };
    let ((alone, least), (shared, chunks)) =
        (copy_one_chain(1, 1, chain, 16), copy_one_chain(24, 16, chain, 16));
    assert_eq!(chunks, least);
    // The newest, and then one, two, four and eight at once.
    assert!(shared < alone * 7 / 16, "{alone:?} {shared:?}");
}

#[test]
fn the_end_is_seen_in_a_few_trips_however_many_repositories_are_named() {
    let trips = trips_of_the_last_look(300);
    assert!(trips <= 15, "{trips}");
}

#[test]
fn jobs_are_found_soon_after_most_workers_have_gone() {
    let took = time_with_the_last_worker();
    assert!(took <= Duration::from_secs(15), "{took:?}");
}
