//! A client is told to leave out what its `.gitignore` names.

use anyhow::Result;
use lab_cluster::Lie;
use lab_driver::{Edit, Repository};
use serde_json::json;

use crate::world::{Setup, World, texts};

async fn ignored(model: &Repository, branch: &str, rules: Option<&str>) -> Result<Vec<String>> {
    let files = [".env", "keys/id.pem", "train.py"].map(|path| json!({ "path": path, "size": 9 }));
    let request = json!({ "files": files, "gitIgnore": rules });
    let mut answer =
        model.client().post(&model.api(&format!("preupload/{branch}")), &request).await?;
    answer["files"].as_array_mut().expect("a list").retain(|file| file["shouldIgnore"] == true);
    Ok(texts(&answer["files"], "path"))
}

#[tokio::test]
async fn the_rules_that_are_sent_apply_or_else_those_of_the_branch() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    model.create_branch("bare", "main").await?;
    model.commit("main", &[Edit::Inline(".gitignore", b".env\n*.pem\n")]).await?;
    for _ in ["before the switch", "after it"] {
        assert_eq!(ignored(&model, "main", None).await?, [".env", "keys/id.pem"]);
        assert_eq!(ignored(&model, "main", Some("keys/")).await?, ["keys/id.pem"]);
        assert_eq!(ignored(&model, "bare", Some(".env")).await?, [".env"]);
        assert!(ignored(&model, "bare", None).await?.is_empty());
        world.switch_all().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_branch_that_the_hub_denies_is_not_taken_to_have_no_rules() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model("ada/model").await?;
    model.commit("main", &[Edit::Inline(".gitignore", b".env\n")]).await?;
    for route in ["/paths-info/", "/resolve/"] {
        let deny = || Lie::refuse(move |_, path| path.contains(route), 404, "RevisionNotFound");
        // The branch is asked for by its full name, and then by its bare one.
        let _twice = [liar.tell(deny().once()), liar.tell(deny().once())];
        assert_eq!(ignored(&model, "main", None).await?, [".env"], "{route}");
    }
    Ok(())
}

#[tokio::test]
async fn a_client_that_ignores_nothing_is_still_told_how_to_send_a_large_file() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    let request =
        json!({ "files": [{ "path": "a.ckpt", "size": 1 << 30 }], "gitIgnore": "*.ckpt" });
    let answer = model.client().post(&model.api("preupload/main"), &request).await?;
    assert_eq!(texts(&answer["files"], "uploadMode"), ["lfs"]);
    Ok(())
}
