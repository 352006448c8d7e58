//! Downloads that are sent as the chunks are stored, which is how `tessera pull` asks for them.

use std::fs;
use std::ops::Range;

use anyhow::Result;
use lab_driver::Protocol;
use lab_scenarios::files::{MIB, ensure_same, mixture, weights};
use parking_lot::Mutex;

use crate::Scene;

impl Scene {
    /// What the frames of a range decode to, even if the download fails, and the body's length.
    async fn frames(&self, path: &str, range: Range<usize>) -> Result<(Vec<u8>, Option<usize>)> {
        let (url, plain) = (self.model.resolve("main", path).await?.url, Mutex::new(Vec::new()));
        let sink = |_, bytes: &[u8]| plain.lock().extend_from_slice(bytes);
        let sent = self.ada.frames(&url, range.start as u64..range.end as u64, &sink).await;
        Ok((plain.into_inner(), sent.ok().map(|sent| sent as usize)))
    }

    async fn fetched_bytes(&self) -> Result<u64> {
        self.node.operator.counter("tessera_store_fetched_bytes_total").await
    }
}

#[tokio::test]
async fn both_kinds_of_client_share_one_fetch_whichever_comes_first() -> Result<()> {
    let (mut scene, bytes) = (Scene::start().await?, weights(1, 4 * MIB));
    scene.model.push(Protocol::WholeFile, "main", "weights", bytes.clone()).await?;
    for order in [[true, false, true], [false, true, false]] {
        scene.node.process.restart().await?;
        let mut fetched = Vec::new();
        for wants_frames in order {
            if wants_frames {
                let (plain, sent) = scene.frames("weights", 0..bytes.len()).await?;
                ensure_same(&plain, &bytes)?;
                assert!(sent.is_some_and(|sent| sent < bytes.len() * 7 / 10), "{sent:?}");
            } else {
                ensure_same(&scene.model.pull(Protocol::Xet, "main", "weights").await?, &bytes)?;
            }
            fetched.push(scene.fetched_bytes().await?);
        }
        assert!(fetched[0] > 0 && fetched[0] == fetched[2], "{fetched:?}");
    }
    Ok(())
}

#[tokio::test]
async fn the_frames_of_a_range_hold_that_range_and_nothing_else_of_its_pack() -> Result<()> {
    let (mut scene, secret) = (Scene::start().await?, mixture(1, 4 * MIB));
    scene.model.push(Protocol::WholeFile, "main", "secret", secret.clone()).await?;
    // Its chunks lie in the first file's pack, on both sides of some that it does not have.
    let bytes = [&secret[..MIB], &secret[MIB + 300_000..3 * MIB]].concat();
    scene.model.push(Protocol::WholeFile, "main", "weights", bytes.clone()).await?;
    for range in [0..bytes.len(), 5..6, 100_000..100_002, 77..2 * MIB + 1] {
        scene.node.process.restart().await?;
        let (plain, sent) = scene.frames("weights", range.clone()).await?;
        assert!(sent.is_some(), "{range:?}");
        ensure_same(&plain, &bytes[range])?;
    }
    Ok(())
}

/// The client would notice wrong bytes too, but by then it might have been sent another's.
#[tokio::test]
async fn stored_bytes_that_are_not_the_chunks_own_are_never_sent() -> Result<()> {
    let (mut scene, bytes) = (Scene::start().await?, weights(1, 2 * MIB));
    scene.model.push(Protocol::WholeFile, "main", "weights", bytes.clone()).await?;
    let (path, _) = scene.node.objects()?.into_iter().max_by_key(|(_, bytes)| *bytes).unwrap();
    let sound = fs::read(&path)?;
    for place in (1..6).map(|part| sound.len() * part / 6) {
        let mut flipped = sound.clone();
        flipped[place] ^= 1;
        scene.node.process.kill();
        fs::write(&path, flipped)?;
        scene.node.process.restart().await?;
        let (plain, sent) = scene.frames("weights", 0..bytes.len()).await?;
        assert!(sent.is_none() && bytes.starts_with(&plain), "byte {place} was sent");
    }
    Ok(())
}
