//! The pools belong to the whole process, so this test has one to itself.

#![cfg(target_os = "linux")]

use futures::future::join_all;
use tessera_runtime::{
    background, background_threads, compute, look_up, serving_runtime, start_threads,
};

#[test]
fn no_burst_of_work_starts_a_thread_once_all_have_been_started() {
    let threads = || std::fs::read_dir("/proc/self/task").unwrap().count();
    serving_runtime().block_on(async {
        let (before, cores) = (threads(), background_threads());
        start_threads();
        let started = threads();
        assert_eq!(started - before, 64.min(2 * cores) + 16.min(2 * cores) + cores);
        // With 32 cores or more, this is what has been started.
        let most = before + 64 + 16 + cores;
        let on_each_pool =
            async || tokio::join!(compute(threads), background(threads), look_up(threads));
        for seen in join_all((0..200).map(|_| on_each_pool())).await {
            assert!(<[_; 3]>::from(seen).iter().all(|it| (started..=most).contains(it)));
        }
    });
}
