//! A client is told to leave out what its `.gitignore` names.

use anyhow::Result;
use lab_driver::{Edit, Repository};
use serde_json::json;

use crate::world::{World, texts};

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
