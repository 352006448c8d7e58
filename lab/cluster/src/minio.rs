//! A real MinIO on one drive, in a temporary folder.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tempfile::TempDir;

use crate::{Launch, Process, Ready, free_address};

/// A running MinIO. It keeps its address and its data over restarts.
#[derive(Debug)]
pub struct Minio {
    /// Where clients connect, with no slash at the end.
    pub url: String,
    /// The same, as an address.
    pub address: SocketAddr,
    /// Crashes, freezes and restarts it.
    pub process: Process,
    folder: TempDir,
}

impl Minio {
    /// The id of its one key.
    pub const ACCESS_KEY_ID: &str = "laboratory-legacy-key";
    /// The secret of that key.
    pub const SECRET_ACCESS_KEY: &str = "laboratory-legacy-secret";

    /// Starts one that has these empty buckets.
    pub async fn start(buckets: &[&str]) -> Result<Self> {
        let (folder, address) = (TempDir::with_prefix("tessera-minio-")?, free_address()?);
        let (data, url) = (folder.path().join("data"), format!("http://{address}"));
        std::fs::create_dir(&data)?;
        // On one drive, a folder is a bucket.
        buckets.iter().try_for_each(|bucket| std::fs::create_dir(data.join(bucket)))?;
        let launch = Self::launch(address, folder.path(), folder.path().join("log"))?;
        let process = launch.arg(data).start().await?;
        Ok(Self { url, address, process, folder })
    }

    /// How to start one, once its drive has been added as the last argument.
    pub fn launch(address: SocketAddr, home: &Path, log: PathBuf) -> Result<Launch> {
        Ok(Launch::new("minio", lab_tools::s3::minio()?, log)
            .args(["server", "--quiet", "--address", &address.to_string()])
            .env("HOME", home)
            .env("MINIO_ROOT_USER", Self::ACCESS_KEY_ID)
            .env("MINIO_ROOT_PASSWORD", Self::SECRET_ACCESS_KEY)
            .envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")])
            .ready_when(Ready::Answering(format!("http://{address}/minio/health/cluster"))))
    }

    /// Its drive.
    pub fn data(&self) -> PathBuf {
        self.folder.path().join("data")
    }
}
