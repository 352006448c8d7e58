//! `tessera serve` on the embedded engines, in a temporary folder.

use std::env::consts::ARCH;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use tempfile::TempDir;

use crate::{Gates, LEGACY_TOKEN, Launch, Minio, Operator, Process, Ready, binary, free_address};

/// The operator's token of every [`Node`].
pub const ADMIN_TOKEN: &str = "laboratory-operator-token-0123456789";

/// How a [`Node`] differs from the default.
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    arguments: Vec<String>,
    environment: Vec<(String, String)>,
    data: Option<Arc<TempDir>>,
    may_be_unready: bool,
}

impl NodeOptions {
    /// Stands in front of the legacy hub at `url`, whose operator's token is [`LEGACY_TOKEN`].
    pub fn legacy(self, url: &str) -> Self {
        self.args(&["--legacy", url]).env("TESSERA_LEGACY_TOKEN", LEGACY_TOKEN)
    }

    /// Stands in front of a bucket, written `NAME[:DEPTH]`, of the [`Minio`] at `url`.
    pub fn legacy_s3(self, url: &str, bucket: &str) -> Self {
        self.args(&["--legacy-s3", url, "--legacy-bucket", bucket])
            .env("TESSERA_LEGACY_ACCESS_KEY_ID", Minio::ACCESS_KEY_ID)
            .env("TESSERA_LEGACY_SECRET_ACCESS_KEY", Minio::SECRET_ACCESS_KEY)
    }

    /// Shares the data directory of `node`, so that both serve one store.
    pub fn beside(self, node: &Node) -> Self {
        Self { data: Some(node.data.clone()), ..self }
    }

    /// Keeps its data in `folder`, which may hold a store already.
    pub fn data(self, folder: Arc<TempDir>) -> Self {
        Self { data: Some(folder), ..self }
    }

    /// Plants one of the bugs that `models/` names.
    pub fn plant(self, bug: &str) -> Self {
        self.env("TESSERA_PLANT", bug)
    }

    /// Adds arguments to `tessera serve`.
    pub fn args(mut self, arguments: &[&str]) -> Self {
        self.arguments.extend(arguments.iter().map(|&argument| argument.to_owned()));
        self
    }

    /// Sets a variable.
    pub fn env(mut self, name: &str, value: &str) -> Self {
        self.environment.push((name.to_owned(), value.to_owned()));
        self
    }

    /// Sets its wall clock off by an `offset` such as `-10m`.
    pub fn clock(self, offset: &str) -> Result<Self> {
        let library = format!("usr/lib/{ARCH}-linux-gnu/faketime/libfaketimeMT.so.1");
        let library = lab_tools::saboteurs()?.root().join(library).display().to_string();
        let options = self.env("LD_PRELOAD", &library).env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        Ok(options.env("FAKETIME", offset))
    }

    /// For a node that will never be ready. Starting it waits only until it answers.
    pub fn unready(self) -> Self {
        Self { may_be_unready: true, ..self }
    }

    /// Starts the node and waits until it is ready.
    pub async fn start(self) -> Result<Node> {
        let folder = TempDir::with_prefix("tessera-node-")?;
        let data = match self.data {
            Some(shared) => shared,
            None => Arc::new(TempDir::with_prefix("tessera-data-")?),
        };
        let gates = Gates::new(folder.path().join("gates"))?;
        let (address, admin_address) = (free_address()?, free_address()?);
        let url = format!("http://{address}");
        let health = if self.may_be_unready { "live" } else { "ready" };
        let process = Launch::new(
            &format!("node-{}", address.port()),
            binary("tessera")?,
            folder.path().join("log"),
        )
        .args(["serve", "--listen", &address.to_string()])
        .args(["--admin-listen", &admin_address.to_string(), "--data"])
        .arg(data.path())
        .args(self.arguments)
        .env("TESSERA_ADMIN_TOKEN", ADMIN_TOKEN)
        .env("TESSERA_CREATE_STORE", "true")
        .env("TESSERA_GATES", gates.folder())
        .envs(self.environment)
        .ready_when(Ready::Answering(format!("{url}/health/{health}")))
        .start()
        .await?;
        let operator = Operator {
            admin_url: format!("http://{admin_address}"),
            token: ADMIN_TOKEN.to_owned(),
        };
        Ok(Node { url, address, operator, gates, process, data, _folder: folder })
    }
}

/// A running node. It keeps its addresses and its data over restarts.
#[derive(Debug)]
pub struct Node {
    /// Where clients connect, with no slash at the end.
    pub url: String,
    /// The same, as an address.
    pub address: SocketAddr,
    /// Runs the operator's commands against it.
    pub operator: Operator,
    /// Holds it between two steps of a protocol.
    pub gates: Gates,
    /// Crashes, freezes and restarts it.
    pub process: Process,
    data: Arc<TempDir>,
    _folder: TempDir,
}

impl Node {
    /// Starts an empty store with the default settings.
    pub async fn start() -> Result<Self> {
        Self::options().start().await
    }

    /// The way to any other kind of node.
    pub fn options() -> NodeOptions {
        NodeOptions::default()
    }

    /// Its data directory.
    pub fn data(&self) -> PathBuf {
        self.data.path().to_owned()
    }

    /// The objects of packs, in order, with their sizes.
    pub fn objects(&self) -> Result<Vec<(PathBuf, u64)>> {
        let mut objects = Vec::new();
        for folder in fs::read_dir(self.data().join("objects"))? {
            let folder = folder?;
            // They lie in folders named for the first two digits of their hashes.
            if folder.file_name().len() == 2 {
                for object in fs::read_dir(folder.path())? {
                    let object = object?;
                    objects.push((object.path(), object.metadata()?.len()));
                }
            }
        }
        objects.sort();
        Ok(objects)
    }
}
