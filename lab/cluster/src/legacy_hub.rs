//! The stand-in for the legacy hub, as a process in a temporary folder.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use tempfile::TempDir;

use crate::{Launch, Process, Ready, binary, free_address};

/// The operator's token of every [`LegacyHub`].
pub const LEGACY_TOKEN: &str = "laboratory-legacy-token-0123456789";

/// A running legacy hub. It keeps its address and its data over restarts.
#[derive(Debug)]
pub struct LegacyHub {
    /// Where clients connect, with no slash at the end.
    pub url: String,
    /// The same, as an address.
    pub address: SocketAddr,
    /// Crashes, freezes and restarts it.
    pub process: Process,
    folder: TempDir,
}

impl LegacyHub {
    /// Starts an empty hub with the default settings.
    pub async fn start() -> Result<Self> {
        Self::start_with(&[]).await
    }

    /// Starts an empty hub, with more arguments for `tessera-lab legacy-hub`.
    pub async fn start_with(arguments: &[&str]) -> Result<Self> {
        let folder = TempDir::with_prefix("tessera-legacy-")?;
        let address = free_address()?;
        let process = Launch::new("legacy-hub", binary("tessera-lab")?, folder.path().join("log"))
            .args(["legacy-hub", "--listen", &address.to_string(), "--data"])
            .arg(folder.path().join("data"))
            .args(arguments)
            .env("TESSERA_LEGACY_TOKEN", LEGACY_TOKEN)
            .ready_when(Ready::Listening(address))
            .start()
            .await?;
        Ok(Self { url: format!("http://{address}"), address, process, folder })
    }

    /// How many requests each route of its API has had since it started.
    pub async fn requests(&self) -> Result<BTreeMap<String, u64>> {
        self.counts("requests").await
    }

    /// The same, since [`Self::requests`] gave `earlier`. Routes that had none are left out.
    pub async fn requests_since(
        &self,
        earlier: &BTreeMap<String, u64>,
    ) -> Result<BTreeMap<String, u64>> {
        let mut requests = self.requests().await?;
        requests.retain(|route, count| {
            *count -= earlier.get(route).unwrap_or(&0);
            *count > 0
        });
        Ok(requests)
    }

    /// How many bytes of large files it has sent since it started.
    pub async fn sent_bytes(&self) -> Result<u64> {
        self.counts("sent-bytes").await
    }

    /// How many bytes its API has answered with since it started.
    pub async fn api_bytes(&self) -> Result<u64> {
        self.counts("api-bytes").await
    }

    async fn counts<T: serde::de::DeserializeOwned>(&self, name: &str) -> Result<T> {
        let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build()?;
        Ok(http.get(format!("{}/laboratory/{name}", self.url)).send().await?.json().await?)
    }

    /// Its data directory.
    pub fn data(&self) -> PathBuf {
        self.folder.path().join("data")
    }

    /// Where it keeps the bytes of a large file.
    pub fn file(&self, sha256: &str) -> PathBuf {
        self.data().join("objects").join(sha256)
    }
}
