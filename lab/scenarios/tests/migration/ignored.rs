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

#[tokio::test]
async fn no_rule_applies_to_a_file_that_the_branch_has() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    let rules = Edit::Inline(".gitignore", b".env\n*.py\n");
    model.commit("main", &[rules, Edit::Inline("train.py", b"pass")]).await?;
    for _ in ["before the switch", "after it"] {
        assert_eq!(ignored(&model, "main", None).await?, [".env"]);
        assert!(ignored(&model, "main", Some("*.py")).await?.is_empty());
        world.switch_all().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_stale_replica_does_not_exempt_a_deleted_file_from_the_rules() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model("ada/model").await?, world.direct("ada/model"));
    model.commit("main", &[Edit::Inline(".env", b"leaked")]).await?;
    let paths = json!({ "paths": [".env"] });
    let earlier = direct.client().post(&direct.api("paths-info/main"), &paths).await?;
    model.commit("main", &[Edit::Delete(".env")]).await?;
    let by_name = |_: &_, path: &str| path.contains("/paths-info/") && path.ends_with("main");
    let _stale = liar.tell(Lie::edit(by_name, move |answer| *answer = earlier.clone()));
    assert_eq!(ignored(&model, "main", Some(".env")).await?, [".env"]);
    Ok(())
}

#[tokio::test]
async fn nor_does_it_subject_a_committed_file_to_them() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model("ada/model").await?;
    model.commit("main", &[Edit::Inline("train.py", b"pass")]).await?;
    let by_name = |_: &_, path: &str| path.contains("/paths-info/") && path.ends_with("main");
    let _stale = liar.tell(Lie::edit(by_name, |answer| *answer = json!([])));
    assert!(ignored(&model, "main", Some("*.py")).await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_tag_with_the_branchs_name_does_not_subject_its_file_to_the_rules() -> Result<()> {
    let world =
        World::with(Setup { legacy: &["--git", "--prefer-tags"], ..Setup::default() }).await?;
    let (model, direct) = (world.old_model("ada/model").await?, world.direct("ada/model"));
    direct.create_branch("both", "main").await?;
    direct.commit("both", &[Edit::Inline("train.py", b"pass")]).await?;
    direct.create_tag("both", "main").await?;
    assert!(ignored(&model, "both", Some("*.py")).await?.is_empty());
    Ok(())
}
