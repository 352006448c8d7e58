//! A new user's fine-tune finds its base, whatever else has been pushed since.

use anyhow::{Context, Result, ensure};
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};
use tempfile::TempDir;

use crate::{PATH, Site};

const BASE_BYTES: usize = 8 * MIB;
/// More than a hint has room for.
const CROWD: u64 = 6;
/// A fine-tune has a new header and half a mebibyte of new weights. The rest allows for their edges.
const NEW_BYTES_ALLOWED: u64 = MIB as u64;

fn base() -> Vec<u8> {
    noise(1, BASE_BYTES)
}

fn fine_tune(number: u64) -> Vec<u8> {
    let (mut file, start) = (base(), 4 * MIB + number as usize % 7 * MIB / 2);
    file[..100].copy_from_slice(&noise(100 + number, 100));
    file[start..start + MIB / 2].copy_from_slice(&noise(200 + number, MIB / 2));
    file
}

impl Site {
    /// A new user's repository.
    async fn model_of(&self, user: &str, private: bool) -> Result<Repository> {
        let token = self.node.operator.create_token(user).await?;
        let model = Client::new(&self.node.url).token(&token).model(&format!("{user}/model"));
        model.create(private).await?;
        Ok(model)
    }

    async fn push_as(&self, user: &str, private: bool, file: Vec<u8>) -> Result<Repository> {
        let model = self.model_of(user, private).await?;
        model.push(Protocol::WholeFile, "main", PATH, file).await?;
        Ok(model)
    }

    /// Pushes one more fine-tune, which must send and store little more than what is new in it.
    async fn ensure_base_is_found(&self, protocol: Protocol, number: u64) -> Result<()> {
        let (model, file) =
            (self.model_of(&format!("new-{number}"), true).await?, fine_tune(number));
        let before = self.bytes_on_disk()?;
        let sent = model.push(protocol, "main", PATH, &file[..]).await?.sent_bytes;
        let stored = self.bytes_on_disk()? - before;
        ensure!(
            protocol == Protocol::WholeFile || sent < NEW_BYTES_ALLOWED,
            "it sent {sent} bytes"
        );
        ensure!(stored < NEW_BYTES_ALLOWED, "{stored} bytes were stored for {protocol:?}");
        ensure_file(&model, "main", PATH, &file).await
    }
}

#[tokio::test]
async fn a_public_base_is_found_after_private_fine_tunes_both_older_and_newer() -> Result<()> {
    let site = Site::start().await?;
    for number in 0..2 * CROWD {
        if number == CROWD {
            site.push_as("lab", false, base()).await?;
        }
        site.push_as(&format!("user-{number}"), true, fine_tune(number)).await?;
    }
    site.ensure_base_is_found(Protocol::Xet, 20).await
}

#[tokio::test]
async fn a_private_base_is_found_for_a_whole_file_after_deleted_fine_tunes() -> Result<()> {
    let site = Site::start().await?;
    site.push_as("lab", true, base()).await?;
    for number in 0..CROWD {
        site.push_as(&format!("user-{number}"), true, fine_tune(number)).await?.delete().await?;
    }
    site.collect().await?;
    site.ensure_base_is_found(Protocol::WholeFile, 20).await
}

#[tokio::test]
async fn a_base_is_guessed_by_its_length_among_files_of_about_its_size() -> Result<()> {
    let site = Site::start().await?;
    for number in 0..2 * CROWD {
        if number == CROWD {
            site.push_as("lab", false, base()).await?;
        }
        let unrelated = noise(300 + number, BASE_BYTES + 20_000);
        site.push_as(&format!("user-{number}"), false, unrelated).await?;
    }
    site.ensure_base_is_found(Protocol::Xet, 20).await
}

/// A store in which nothing but the bytes tells the base from its neighbours.
async fn base_among_files_of_its_length() -> Result<Site> {
    let site = Site::start().await?;
    for number in 0..2 * CROWD {
        if number == CROWD {
            site.push_as("lab", false, base()).await?;
        }
        site.push_as(&format!("user-{number}"), false, noise(300 + number, BASE_BYTES)).await?;
    }
    Ok(site)
}

#[tokio::test]
async fn a_base_is_guessed_among_files_of_its_length_once_it_has_a_public_fine_tune() -> Result<()>
{
    let site = base_among_files_of_its_length().await?;
    site.push_as("tuner", false, fine_tune(20)).await?;
    // These take the fine-tune's place among the newest files of its length.
    for number in 0..CROWD {
        site.push_as(&format!("later-{number}"), false, noise(400 + number, BASE_BYTES)).await?;
    }
    site.ensure_base_is_found(Protocol::Xet, 21).await
}

#[tokio::test]
async fn our_own_client_finds_a_base_that_cannot_be_guessed() -> Result<()> {
    let (site, folder) = (base_among_files_of_its_length().await?, TempDir::new()?);
    let (file, token) = (folder.path().join(PATH), site.node.operator.create_token("new").await?);
    std::fs::write(&file, fine_tune(20))?;
    let file = file.to_str().context("the path is not text")?;
    let push = ["push", "new/model", file, "--json", "--url", &site.node.url];
    let mut push = site.node.operator.command(&push)?;
    let output =
        push.env("TESSERA_TOKEN", token).env("XDG_CACHE_HOME", folder.path()).output().await?;
    let summary: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    let sent = summary["moved_bytes"].as_u64().context("it reports no moved_bytes")?;
    ensure!(sent < NEW_BYTES_ALLOWED, "it sent {sent} bytes");
    Ok(())
}
