//! The priority of a server that goes first. It changes the whole process's background work, so it has its own.
#![cfg(target_os = "linux")]

use std::thread;

use rustix::process::{getpriority_process, setpriority_process};
use tessera_runtime::{background, compute, go_first};

fn niceness() -> i32 {
    getpriority_process(None).unwrap()
}

#[tokio::test]
async fn a_thread_that_goes_first_takes_its_helpers_along_but_not_its_background_work() {
    let usual = niceness();
    let may_rise = thread::spawn(|| setpriority_process(None, -10).is_ok()).join().unwrap();
    go_first();
    let first = if usual == 0 && may_rise { -10 } else { usual };
    assert_eq!([niceness(), compute(niceness).await], [first; 2]);
    assert_eq!(background(niceness).await, first.max(0));

    setpriority_process(None, 19).unwrap();
    go_first();
    assert_eq!(niceness(), 19);
}
