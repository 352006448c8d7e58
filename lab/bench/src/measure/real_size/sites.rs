//! The servers that clients are timed against: a node on each kind of storage, MinIO, and a legacy hub.

use std::time::Duration;

use anyhow::{Context, Result};
use lab_cluster::{Detour, DiskServers, LegacyHub, Minio, Node, NodeOptions, free_address};
use lab_s3::Config;

use crate::measure::new_model;
use crate::measure::s3::{create_bucket, create_key};
use crate::metrics::Metrics;
use crate::processes::{Processes, TESSERA, evict, peak_memory_bytes};

pub(super) use crate::measure::s3::BUCKET;
pub(super) const REPOSITORY: &str = "ada/model";
/// So small that no file fits in it, as no real checkpoint does.
const CACHE: &str = "128MiB";
const DISKS: usize = 4;
const LEGACY_USER_TOKEN: &str = "hf_ada";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Storage {
    /// The node's own directory.
    Directory,
    /// A MinIO that is far from the node. MinIO's own clients are as far from it.
    Far,
    /// Four disk servers of limited speed. MinIO's own clients find it as slow as one of them.
    Disks,
}

#[derive(Clone, Copy)]
pub(super) struct Conditions {
    pub(super) storage: Storage,
    pub(super) round_trip: Duration,
    pub(super) disk_speed: u64,
}

/// Where clients connect, and as whom.
#[derive(Default)]
pub(super) struct Door {
    pub(super) url: String,
    pub(super) token: String,
    pub(super) s3_url: String,
    pub(super) key: [String; 2],
}

/// Clients meet the first of its servers.
#[derive(Default)]
pub(super) struct Site {
    pub(super) door: Door,
    node: Option<Node>,
    minio: Option<Minio>,
    legacy: Option<LegacyHub>,
    disks: Option<DiskServers>,
    _detour: Option<Detour>,
    _config: Option<Config>,
}

impl Site {
    pub(super) async fn minio(conditions: Conditions) -> Result<Self> {
        let minio = Minio::start(&[BUCKET]).await?;
        let detour = match conditions.storage {
            Storage::Directory => None,
            Storage::Far => Some(Detour::far(minio.address, conditions.round_trip).await?),
            Storage::Disks => Some(Detour::limited(minio.address, conditions.disk_speed).await?),
        };
        let s3_url = format!("http://{}", detour.as_ref().map_or(minio.address, |it| it.address));
        let key = [Minio::ACCESS_KEY_ID, Minio::SECRET_ACCESS_KEY].map(String::from);
        let door = Door { s3_url, key, ..Door::default() };
        Ok(Self { door, minio: Some(minio), _detour: detour, ..Self::default() })
    }

    pub(super) async fn node(conditions: Conditions) -> Result<Self> {
        let (mut site, mut options) = (Self::default(), Node::options());
        match conditions.storage {
            Storage::Directory => {}
            Storage::Far => {
                site = Self::minio(conditions).await?;
                let Door { s3_url, key: [id, secret], .. } = &site.door;
                let cell = format!(
                    "[[cells]]\nbucket = {BUCKET:?}\nendpoint = {s3_url:?}\n\
                     access_key_id = {id:?}\nsecret_access_key = {secret:?}"
                );
                options = options.args(&site._config.insert(Config::new(&cell, &[])?).arguments());
            }
            Storage::Disks => {
                let disks = DiskServers::with_speed(DISKS, Some(conditions.disk_speed)).await?;
                options = site.disks.insert(disks).node();
            }
        }
        let address = free_address()?.to_string();
        let node = start(options.args(&["--s3-listen", &address])).await?;
        new_model(&node, "model").await?;
        let (token, key) = (node.operator.create_token("ada").await?, create_key(&node).await?);
        site.door = Door { url: node.url.clone(), token, s3_url: format!("http://{address}"), key };
        create_bucket(&site.door.s3_url, &site.door.key).await?;
        Ok(Self { node: Some(node), ..site })
    }

    pub(super) async fn legacy_hub() -> Result<Self> {
        let legacy =
            LegacyHub::start_with(&["--user", &format!("ada:{LEGACY_USER_TOKEN}")]).await?;
        let (url, token) = (legacy.url.clone(), LEGACY_USER_TOKEN.to_owned());
        lab_driver::Client::new(&url).token(&token).model(REPOSITORY).create(false).await?;
        let door = Door { url, token, ..Door::default() };
        Ok(Self { door, legacy: Some(legacy), ..Self::default() })
    }

    /// A node in front of a legacy hub, whose repository has not switched.
    pub(super) async fn gateway() -> Result<Self> {
        let mut site = Self::legacy_hub().await?;
        let node = start(Node::options().legacy(&site.door.url)).await?;
        site.door.url = node.url.clone();
        Ok(Self { node: Some(node), ..site })
    }

    /// Sends clients to the legacy hub itself.
    pub(super) fn bypass_gateway(&mut self) {
        self.door.url = self.legacy.as_ref().expect("it has one").url.clone();
    }

    /// Restarts the server that clients meet, and drops all stored files from the kernel's cache.
    pub(super) async fn make_cold(&mut self) -> Result<()> {
        let process = match (&mut self.node, &mut self.minio) {
            (Some(node), _) => &mut node.process,
            (_, minio) => &mut minio.as_mut().context("a legacy hub is never cold")?.process,
        };
        process.terminate().await?;
        process.restart().await?;
        let disks = self.disks.iter().flat_map(|disks| (0..DISKS).map(|number| disks.disk(number)));
        let others = self.node.iter().map(Node::data).chain(self.minio.iter().map(Minio::data));
        disks.chain(others).for_each(|folder| evict(&folder));
        Ok(())
    }

    /// The server that clients meet.
    pub(super) fn server(&self) -> Processes {
        let node = self.node.iter().map(|it| (TESSERA.into(), it.process.pid()));
        let minio = self.minio.iter().map(|it| ("minio".into(), it.process.pid()));
        let legacy = self.legacy.iter().map(|it| ("legacy".into(), it.process.pid()));
        Processes(node.chain(minio).chain(legacy).take(1).collect())
    }

    /// The node's peak since it was last made cold, and the chunks that its cache holds.
    pub(super) async fn memory_bytes(&self) -> Result<[u64; 2]> {
        let Node { process, operator, .. } = self.node.as_ref().context("there is no node")?;
        Ok([
            peak_memory_bytes(process.pid())?,
            operator.counter("tessera_store_cached_bytes").await?,
        ])
    }

    pub(super) async fn metrics(&self) -> Result<Metrics> {
        Metrics::read(&Vec::from_iter(self.node.iter().map(|node| node.operator.clone()))).await
    }
}

async fn start(options: NodeOptions) -> Result<Node> {
    options.env("TESSERA_CACHE_MEMORY", CACHE).start().await
}
