//! A crowd that asks one gateway for far more bytes than it can send.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::content::Recipe;
use crate::history::{Answer, Id, MAIN};
use crate::wire::{File, PATIENCE, Step, Wire, http_client};

const PATH: &str = "popular.bin";
const FILE_BYTES: u64 = 48 << 20;
const DOWNLOADS: usize = 120;
const BETWEEN_DOWNLOADS: Duration = Duration::from_millis(10);

/// No download may get a wrong byte. If no other fault can interfere, all of them must finish too.
pub(super) async fn crowd(gateway: &str, token: &str, is_only_fault: bool) -> Result<()> {
    let (repository, steered_to) = Default::default();
    let (server, token) = (gateway.to_owned(), Some(token.to_owned()));
    let wire = Wire { http: http_client()?, server, token, repository, steered_to };
    let file = File::new(Recipe::unshared(1, FILE_BYTES), false);
    let url = match publish(wire.clone(), &file).await {
        Ok(url) => url,
        Err(answer) if is_only_fault => return Err(anyhow!("storing its file: {answer:?}")),
        Err(_) => return Ok(()),
    };
    // A download may take any time, if it is never silent for long.
    let http = reqwest::Client::builder().no_proxy().read_timeout(PATIENCE).build()?;
    let (wire, bytes) = (Wire { http, ..wire }, Bytes::from(file.bytes()));
    let mut downloads = JoinSet::new();
    for _ in 0..DOWNLOADS {
        let (wire, url, bytes) = (wire.clone(), url.clone(), bytes.clone());
        downloads.spawn(async move { wire.compare(&url, &bytes).await.unwrap_or_else(|it| it) });
        sleep(BETWEEN_DOWNLOADS).await;
    }
    for answer in downloads.join_all().await {
        let is_excused = !is_only_fault && matches!(answer, Answer::Lost(_) | Answer::Unsent);
        ensure!(answer == Answer::Done || is_excused, "a download ended with {answer:?}");
    }
    Ok(())
}

/// Commits the file to a repository that nobody else uses, and returns its URL.
async fn publish(wire: Wire, file: &File) -> Step<String> {
    let wire = Wire { repository: format!("models/{}/crowded", wire.user().await?), ..wire };
    if wire.resolve(MAIN, PATH).await.is_err() {
        wire.create_repository(false).await?;
        if let Some(action) = wire.batch("upload", file).await? {
            wire.put(&action, file).await?;
        }
        wire.commit(MAIN, Id(1), None, &[(PATH.into(), Some(*file))]).await?;
    }
    wire.resolve(MAIN, PATH).await?.url.ok_or(Answer::NoEntry)
}
