//! `tessera-lab`: everything that surrounds Tessera when it is tried, tested or measured.

mod commands;

use clap::Parser;

/// The system's allocator returns large buffers to the kernel, and the page faults that follow
/// would be much of what generating load costs.
#[global_allocator]
static ALLOCATOR: tessera_allocator::Allocator = tessera_allocator::Allocator;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    commands::Command::parse().run().await
}
