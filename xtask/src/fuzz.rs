//! `cargo xtask fuzz`: one target of `lab/fuzz`, under libFuzzer and AddressSanitizer.

use anyhow::Result;

use crate::step::{cargo, step};

/// The corpus grows from run to run. An input that fails is kept in `lab/fuzz/artifacts`.
pub(crate) fn run(target: &str, seconds: u32) -> Result<()> {
    let corpus = format!("target/fuzz/corpus/{target}");
    std::fs::create_dir_all(&corpus)?;
    let mut fuzz = cargo(&["+nightly", "fuzz", "run", "--fuzz-dir=lab/fuzz", "--codegen-units=16"]);
    fuzz.args(["--target-dir=target/fuzz", "--features=libfuzzer-sys", "guided", &corpus, "--"]);
    fuzz.args([&format!("-max_total_time={seconds}"), "-timeout=30", "-print_final_stats=1"]);
    // Looking for leaks after each input would take most of the time.
    fuzz.arg("-detect_leaks=0");
    fuzz.env("TESSERA_FUZZ_TARGET", target).env("TESSERA_FUZZ_CORPUS", &corpus);
    step("fuzz", &mut fuzz)
}
