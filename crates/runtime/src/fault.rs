//! Hooks for tests. A release build compiles them to nothing.

use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

use crate::simulation;

/// Whether a test has planted the named bug, to show that the checks catch it.
///
/// The names are those of `models/`. A simulation chooses one on entry; a process takes it from
/// `TESSERA_PLANT`.
#[inline]
pub fn planted(bug: &'static str) -> bool {
    static PLANTED: LazyLock<Option<String>> =
        LazyLock::new(|| std::env::var("TESSERA_PLANT").ok());
    cfg!(debug_assertions)
        && simulation::with(|world| world.planted == Some(bug))
            .unwrap_or_else(|| PLANTED.as_deref() == Some(bug))
}

/// A named place between two steps of a protocol, where a test can hold a real process.
///
/// While the folder `TESSERA_GATES` has a file called `name`, whoever arrives creates
/// `name.reached` beside it and waits. If that file says `first`, those who arrive later pass.
#[inline]
pub async fn gate(name: &'static str) {
    let Some(folder) = gates() else { return };
    let closed = folder.join(name);
    if closed.exists() {
        let is_first = std::fs::File::create_new(folder.join(format!("{name}.reached"))).is_ok();
        if !is_first && std::fs::read(&closed).is_ok_and(|text| text == b"first") {
            return;
        }
    }
    while closed.exists() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Whether a test has closed the named gate, for code that then goes another way and does not wait.
#[inline]
pub fn is_closed(name: &'static str) -> bool {
    gates().is_some_and(|folder| folder.join(name).exists())
}

#[inline]
fn gates() -> Option<&'static PathBuf> {
    static GATES: LazyLock<Option<PathBuf>> =
        LazyLock::new(|| std::env::var_os("TESSERA_GATES").map(PathBuf::from));
    if cfg!(debug_assertions) { GATES.as_ref() } else { None }
}
