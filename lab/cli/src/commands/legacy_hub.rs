//! `tessera-lab legacy-hub`

use lab_legacy_hub::LegacyHub;
pub(crate) use lab_legacy_hub::Options as Args;

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let hub = LegacyHub::start(args).await?;
    println!("listening on {}", hub.url());
    // Whatever was acknowledged is on disk, so any signal may end the process.
    std::future::pending().await
}
