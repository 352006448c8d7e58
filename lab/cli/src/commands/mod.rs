//! One file for each subcommand.

mod generate;
mod legacy_hub;
mod legacy_seed;
mod torture;

/// Tessera's laboratory.
#[derive(Debug, clap::Parser)]
#[command(name = "tessera-lab", version)]
pub(crate) enum Command {
    /// Writes a chain of realistic checkpoints.
    Generate(generate::Args),
    /// Runs a stand-in for the legacy hub.
    LegacyHub(legacy_hub::Args),
    /// Adds many small repositories to a stopped legacy hub.
    LegacySeed(legacy_seed::Args),
    /// Checks every promise under faults and load.
    Torture(Box<torture::Args>),
}

impl Command {
    pub(crate) async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Generate(args) => generate::run(args),
            Self::LegacyHub(args) => legacy_hub::run(args).await,
            Self::LegacySeed(args) => legacy_seed::run(args),
            Self::Torture(args) => torture::run(*args).await,
        }
    }
}
