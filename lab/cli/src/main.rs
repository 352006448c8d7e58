//! `tessera-lab`: everything that surrounds Tessera when it is tried, tested or measured.

mod commands;

use clap::Parser;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    commands::Command::parse().run().await
}
