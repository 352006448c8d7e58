//! Refusals, as each client shows them.

use anyhow::{Context, Result, ensure};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{Deployment, Kind, RealClient};
use serde_json::json;

use crate::matrix::for_each;
use crate::operations::PYTHONS;

/// Expects a failure whose message has one of `phrases`.
fn ensure_refused<T>(outcome: Result<T>, phrases: &[&str]) -> Result<()> {
    let shown = format!("{:#}", outcome.err().context("it was not refused")?);
    ensure!(phrases.iter().any(|phrase| shown.contains(phrase)), "{phrases:?} is not in: {shown}");
    Ok(())
}

pub(crate) async fn python_raises_the_exception_that_fits(on: &Deployment) -> Result<()> {
    for_each(PYTHONS, async |index, kind| {
        let user = on.user().await?.through(on.gateway(index));
        let program = concat!(include_str!("expect.py"), include_str!("errors.py"));
        RealClient::new(kind, &user)?.python(program, json!({ "user": user.name })).await.map(drop)
    })
    .await
}

pub(crate) async fn a_stranger_can_neither_read_nor_write(on: &Deployment) -> Result<()> {
    let (owner, stranger) = (on.user().await?, on.user().await?);
    let (repository, secret) = (owner.create_repository("secret").await?, noise(20, MIB));
    let file = [("model.bin", &secret[..])];
    RealClient::new(Kind::Curl, &owner)?.upload(&repository, &file).await?;

    for_each(Kind::all(), async |_, kind| {
        let client = RealClient::new(kind, &stranger)?;
        let phrases = ["RepositoryNotFoundError", "404", "not found"];
        ensure_refused(client.download(&repository, "model.bin").await, &phrases)?;
        ensure_refused(client.upload(&repository, &[("model.bin", b"\0mine")]).await, &phrases)
    })
    .await?;

    // Knowing the hash gives nothing in a repository of one's own, either.
    let own = stranger.create_repository("own").await?;
    ensure!(stranger.upload_url(&own, &secret).await?.is_some(), "the hub let on that it has them");
    ensure_refused(stranger.commit(&own, &file).await, &["400"])?;
    ensure_same(
        &RealClient::new(Kind::Curl, &owner)?.download(&repository, "model.bin").await?,
        &secret,
    )
}

pub(crate) async fn wrong_bytes_are_refused_and_change_nothing(on: &Deployment) -> Result<()> {
    let user = on.user().await?;
    let (repository, bytes) = (user.create_repository("model").await?, noise(21, MIB));
    let (curl, file) = (RealClient::new(Kind::Curl, &user)?, tempfile::NamedTempFile::new()?);
    for wrong in [noise(22, MIB), bytes[1..].to_vec(), [&bytes[..], b"+"].concat()] {
        let url = user.upload_url(&repository, &bytes).await?.context("it counts as stored")?;
        std::fs::write(&file, wrong)?;
        ensure_refused(curl.put(file.path(), &url).await, &["400"])?;
        ensure_refused(user.commit(&repository, &[("model.bin", &bytes)]).await, &["400"])?;
    }
    curl.upload(&repository, &[("model.bin", &bytes)]).await?;
    ensure_same(&curl.download(&repository, "model.bin").await?, &bytes)?;
    ensure_refused(curl.read_ranges(&repository, &[("model.bin", MIB..MIB + 1)]).await, &["416"])
}

pub(crate) async fn a_full_quota_is_explained_and_loses_nothing(on: &Deployment) -> Result<()> {
    let bytes = noise(23, MIB);
    for_each(Kind::all(), async |_, kind| {
        let user = on.user().await?;
        let (client, file) = (RealClient::new(kind, &user)?, [("model.bin", &bytes[..])]);
        let repository = user.create_repository("model").await?;
        on.operator.run(&["quota", "set", &user.name, "1MB"]).await?;
        ensure_refused(client.upload(&repository, &file).await, &["storage quota exceeded"])?;
        on.operator.run(&["quota", "set", &user.name, "2MB"]).await?;
        client.upload(&repository, &file).await
    })
    .await
}
