//! The subcommands. Each has a file here, unless a library of the laboratory offers it whole.

mod cluster;
mod generate;
mod legacy_hub;
mod legacy_seed;
mod simulate;
mod torture;

/// Tessera's laboratory.
#[derive(Debug, clap::Parser)]
#[command(name = "tessera-lab", version)]
pub(crate) enum Command {
    /// Measures the main job: the highest read load that is served on time.
    Bench(Box<lab_bench::main_job::Args>),
    /// Migrates a legacy hub under live traffic, in about a minute.
    Demo(lab_bench::demo::Args),
    /// Runs a benchmark of one thing.
    Measure(lab_bench::measure::Args),
    /// Starts and stops etcd, Ceph and nodes, on this machine or on many.
    Cluster(Box<cluster::Args>),
    /// Writes a chain of realistic checkpoints.
    Generate(generate::Args),
    /// Runs a stand-in for the legacy hub.
    LegacyHub(Box<legacy_hub::Args>),
    /// Adds many small repositories to a stopped legacy hub.
    LegacySeed(legacy_seed::Args),
    /// Runs the real code in a seeded simulation, with faults at every call.
    Simulate(simulate::Args),
    /// Checks every promise under faults and load.
    Torture(Box<torture::Args>),
}

impl Command {
    pub(crate) async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Bench(args) => lab_bench::main_job::run(*args).await,
            Self::Demo(args) => lab_bench::demo::run(args).await,
            Self::Measure(args) => lab_bench::measure::run(args).await,
            Self::Cluster(args) => cluster::run(*args).await,
            Self::Generate(args) => generate::run(args),
            Self::LegacyHub(args) => legacy_hub::run(*args).await,
            Self::LegacySeed(args) => legacy_seed::run(args),
            Self::Simulate(args) => simulate::run(args),
            Self::Torture(args) => torture::run(*args).await,
        }
    }
}
