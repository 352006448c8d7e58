//! Mallory has a valid account, and has learnt every hash of Ada's private file.

mod audit;
mod bystanders;
mod exhaustion;
mod hashes;
mod hoarding;
mod insides;
mod routes;
mod signed;

use anyhow::Result;
use lab_cluster::{LegacyHub, Node};
use lab_driver::{Client, Edit, Pointer, Repository};
use lab_scenarios::files::MIB;
use tessera_xet::{ListedChunk, Shard};

use crate::{Scene, file};

struct Heist {
    scene: Scene,
    mallory: Client,
    /// Her own repository.
    den: Repository,
    secret: Vec<u8>,
    pointer: Pointer,
    /// What Ada's client sent: the file's hash and terms, and its pack's chunks.
    shard: Shard,
}

impl Heist {
    async fn start() -> Result<Self> {
        Self::on(Scene::start().await?).await
    }

    /// The same, while the legacy hub has authority and the node speaks to it as its operator.
    async fn before_migration() -> Result<(Self, LegacyHub)> {
        let legacy = LegacyHub::start().await?;
        let node = Node::options().legacy(&legacy.url).start().await?;
        Ok((Self::on(Scene::on(node).await?).await?, legacy))
    }

    async fn on(scene: Scene) -> Result<Self> {
        let (secret, content, pointer) = file(1, MIB).await;
        let mut upload = scene.model.xet_upload("main").await?;
        upload.add(&pointer, &content).await?;
        let shard = upload.shard.clone();
        upload.finish().await?;
        scene.model.commit("main", &[Edit::Large("secret", &pointer)]).await?;
        let mallory = scene.client(&["mallory"]).await?;
        let den = mallory.model("mallory/den");
        den.create(true).await?;
        Ok(Self { scene, mallory, den, secret, pointer, shard })
    }

    fn first_chunk(&self) -> ListedChunk {
        self.shard.packs[0].chunks[0]
    }
}
