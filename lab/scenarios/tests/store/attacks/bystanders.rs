//! Attackers who have no account: another site in Ada's browser, and another user of the machine.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use anyhow::Result;
use lab_cluster::Node;
use serde_json::json;

use super::Heist;
use crate::Scene;

#[tokio::test]
async fn another_site_cannot_purge_with_a_token_that_the_browser_remembers() -> Result<()> {
    let Heist { scene, pointer, .. } = Heist::start().await?;
    let token = scene.node.operator.create_token("ada").await?;
    let url = format!("{}/api/models/ada/engine/lfs-files/batch", scene.node.url);
    let body = json!({"deletions": {"sha": [pointer.sha256]}}).to_string();
    let purge =
        || reqwest::Client::new().post(&url).basic_auth("ada", Some(&token)).body(body.clone());
    for (name, value) in [
        ("content-type", "Text/Plain;charset=UTF-8"),
        ("origin", "https://example.com"),
        ("sec-fetch-site", "cross-site"),
    ] {
        assert_eq!(Scene::status(purge().header(name, value)).await?, 403, "{name}");
    }
    assert_eq!(scene.model.large_files().await?.len(), 1);
    assert_eq!(Scene::status(purge()).await?, 200, "curl can still do it");
    Ok(())
}

#[tokio::test]
async fn only_its_owner_can_read_the_database_even_if_an_earlier_release_made_it() -> Result<()> {
    let mut node = Node::start().await?;
    for _ in ["new", "left readable"] {
        node.operator.create_token("ada").await?;
        node.process.kill();
        let mut files = fs::read_dir(node.data())?.collect::<Result<Vec<_>, _>>()?;
        files.retain(|file| file.file_name().to_string_lossy().contains(".sqlite"));
        assert!(files.len() >= 3, "the database, its log and its index are among {files:?}");
        for file in files {
            assert_eq!(file.metadata()?.permissions().mode() & 0o077, 0, "{file:?}");
            fs::set_permissions(file.path(), Permissions::from_mode(0o644))?;
        }
        node.process.restart().await?;
    }
    Ok(())
}
