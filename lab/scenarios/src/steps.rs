//! Steps that scenarios of every area take.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use lab_cluster::Gate;
use lab_driver::{Edit, Pointer, Protocol, Repository};

use crate::files::{ensure_same, noise};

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

/// Pushes a short `weights.bin` whose manifest is a pack of its own, and returns its bytes.
pub async fn push_scattered(model: &Repository, seed: u64) -> Result<(Pointer, Vec<u8>)> {
    let tiny: Vec<_> = (0..64).map(|number| Bytes::from(noise(seed << 8 | number, 32))).collect();
    let order = noise(seed, 2_000).into_iter().map(usize::from);
    let chunks: Vec<_> = order.map(|at| tiny[at % tiny.len()].clone()).collect();
    let mut upload = model.xet_upload("main").await?;
    let pointer = upload.add_chunks(&chunks).await?;
    upload.finish().await?;
    model.commit("main", &[Edit::Large("weights.bin", &pointer)]).await?;
    Ok((pointer, chunks.concat()))
}
