//! Steps that scenarios of every area take.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lab_cluster::Gate;
use lab_driver::{Protocol, Repository};

use crate::files::ensure_same;

/// Waits until `condition` holds. The limit only ends a test that would otherwise hang.
pub async fn eventually(
    what: &str,
    mut condition: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition().await? {
        ensure!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Ok(())
}

/// Runs `held` until it reaches `gate`, then all of `meanwhile`, and then the rest of `held`.
pub async fn overtake<T, U>(
    gate: Gate,
    held: impl Future<Output = T>,
    meanwhile: impl Future<Output = Result<U>>,
) -> Result<(T, U)> {
    let meanwhile = async {
        gate.reached().await?;
        let outcome = meanwhile.await;
        gate.open();
        outcome
    };
    tokio::try_join!(async { Ok(held.await) }, meanwhile)
}

/// Insists that both protocols give these bytes.
pub async fn ensure_file(
    model: &Repository,
    revision: &str,
    path: &str,
    bytes: &[u8],
) -> Result<()> {
    for protocol in Protocol::BOTH {
        ensure_same(&model.pull(protocol, revision, path).await?, bytes).context(protocol)?;
    }
    Ok(())
}
