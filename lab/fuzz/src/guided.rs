//! The entry point for libFuzzer. `cargo xtask fuzz` sets its variables.

#![no_main]

use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs};

use lab_fuzz::Target;

static TARGET: LazyLock<Target> =
    LazyLock::new(|| Target::named(&env::var("TESSERA_FUZZ_TARGET").unwrap_or_default()));

libfuzzer_sys::fuzz_target!(init: sow(), |input: &[u8]| {
    TARGET.check(input);
});

/// Seeds are made by today's encoders, so none has to be kept in the repository.
fn sow() {
    let Some(corpus) = env::var_os("TESSERA_FUZZ_CORPUS") else { return };
    for (number, seed) in (TARGET.seeds)().into_iter().enumerate() {
        fs::write(Path::new(&corpus).join(format!("seed-{number}")), seed).expect("it is writable");
    }
}
