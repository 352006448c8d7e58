//! The project's chores. Each does its own set-up, so that it works on a fresh machine.

mod demo;
mod fuzz;
mod python;
mod setup;
mod step;
mod test;

use clap::Parser;

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Build for release, then migrate a legacy hub under live traffic.
    Demo {
        /// `--stay` leaves it running, `--cluster` uses etcd and Ceph, and `--gitea` a Gitea on MinIO.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Run every check: format, lints, documentation, models and tests.
    Test,
    /// Build the binaries that scenarios start, then run some tests.
    #[command(after_help = "Example: cargo xtask nextest -E 'binary(clients)'")]
    Nextest {
        /// Arguments for `cargo nextest run`.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        arguments: Vec<String>,
    },
    /// Run the scripts of the bugs that are still open, which are expected to fail.
    KnownIssues {
        /// Only these.
        names: Vec<String>,
    },
    /// Check the models in models/, and that each of their planted bugs is caught.
    Models,
    /// Run ruff and mypy.
    Python,
    /// Fuzz one family of parsers, guided by coverage. It needs nightly Rust and cargo-fuzz.
    Fuzz {
        /// One of the targets in lab/fuzz, such as `requests`.
        target: String,
        /// For how long.
        #[arg(long, default_value_t = 300)]
        seconds: u32,
    },
    /// Fetch the clients and daemons that the tests run.
    Setup,
}

fn main() -> anyhow::Result<()> {
    std::env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/.."))?;
    match Task::parse() {
        Task::Demo { arguments } => demo::run(&arguments),
        Task::Test => test::everything(),
        Task::Nextest { arguments } => test::nextest(&arguments),
        Task::KnownIssues { names } => test::known_issues(&names),
        Task::Models => test::models(),
        Task::Python => python::lint(),
        Task::Fuzz { target, seconds } => fuzz::run(&target, seconds),
        Task::Setup => setup::fetch_tools(),
    }
}
