//! Whoever runs a real client, and the few calls that set a scenario up for them.

use anyhow::{Context, Result};
use lab_driver::{Client, Edit, Pointer};
use reqwest::Url;
use tessera_chunking::Sha256;

/// Someone who reaches a hub at one address. Their repositories are models, named `OWNER/NAME`.
#[derive(Clone, Debug)]
pub struct User {
    /// The hub's URL, with no slash at the end.
    pub endpoint: String,
    /// Their name.
    pub name: String,
    /// Their token.
    pub token: String,
}

impl User {
    /// The same user, at another gateway or behind a relay.
    pub fn through(&self, endpoint: &str) -> Self {
        Self { endpoint: endpoint.to_owned(), ..self.clone() }
    }

    /// A repository, as they reach it with the laboratory's own client.
    pub fn model(&self, repository: &str) -> lab_driver::Repository {
        Client::new(&self.endpoint).token(&self.token).model(repository)
    }

    /// Creates a private repository of theirs, and returns its full name.
    pub async fn create_repository(&self, name: &str) -> Result<String> {
        let repository = format!("{}/{name}", self.name);
        self.model(&repository).create(true).await?;
        Ok(repository)
    }

    /// The URL of a file on `main`.
    pub fn file_url(&self, repository: &str, path: &str) -> Result<Url> {
        let mut url = Url::parse(&format!("{}/{repository}/resolve/main", self.endpoint))?;
        url.path_segments_mut().ok().context("not an HTTP URL")?.extend(path.split('/'));
        Ok(url)
    }

    /// Asks where to PUT `bytes`. There is no such place if the hub has them already.
    pub async fn upload_url(&self, repository: &str, bytes: &[u8]) -> Result<Option<String>> {
        let actions = self.model(repository).batch_upload(&pointer(bytes)).await?;
        Ok(actions.map(|actions| actions.upload_url().to_owned()))
    }

    /// Gives paths on `main` to contents that have been uploaded.
    pub async fn commit(&self, repository: &str, files: &[(&str, &[u8])]) -> Result<()> {
        let files: Vec<_> = files.iter().map(|&(path, bytes)| (path, pointer(bytes))).collect();
        let edits: Vec<_> = files.iter().map(|(path, file)| Edit::Large(path, file)).collect();
        self.model(repository).commit("main", &edits).await?;
        Ok(())
    }
}

fn pointer(bytes: &[u8]) -> Pointer {
    Pointer { sha256: Sha256::of(bytes).to_string(), size: bytes.len() as u64 }
}
