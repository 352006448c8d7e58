//! Git lets whoever makes a commit choose its date, so nothing may be decided by that.

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_driver::{Client, Content, Edit, Protocol, Repository};
use reqwest::Method;
use serde_json::json;

use crate::git::Checkout;
use crate::world::{WEIGHTS, ensure_file, texts, weights};

pub(crate) const MODEL: &str = "ada/model";
const LONG_AGO: &str = "export GIT_COMMITTER_DATE='@1500000000 +0000'";
const IN_2099: &str = "export GIT_COMMITTER_DATE='@4080000000 +0000'";
const EMPTY_COMMIT: &str = "git pull -q; git commit -q --allow-empty -m Nothing; git push -q";

pub(crate) async fn start() -> Result<(Node, Repository, Checkout)> {
    let node = Node::options().start().await?;
    let token = node.operator.create_token("ada").await?;
    let model = Client::new(&node.url).token(&token).model(MODEL);
    model.create(false).await?;
    let clone = Checkout::with(&node, MODEL, &token, "").await?;
    Ok((node, model, clone))
}

/// Sends what `upload_folder` sends, and may send again. Returns the status.
async fn upload_folder(model: &Repository, edit: serde_json::Value) -> Result<u16> {
    let header = json!({ "key": "header", "value": { "summary": "Step 200" } });
    let request = model.client().request(Method::POST, &model.api("commit/main"));
    let request = request.header("user-agent", "unknown/None; hf_hub/1.9.0");
    let request = request.header("content-type", "application/x-ndjson");
    Ok(request.body(format!("{header}\n{edit}\n")).send().await?.status().as_u16())
}

#[tokio::test]
async fn a_retry_undoes_no_push_that_bears_an_old_date_and_none_behind_a_squash() -> Result<()> {
    let change = "echo theirs > config; git commit -qam Theirs";
    let merge = "git checkout -qb side HEAD~; git commit -q --allow-empty -m Aside
        git checkout -q main; git merge -q --no-edit side";
    let rewrite = "git reset -q --mixed HEAD~; git add config";
    for (script, squashes) in [("true", false), (merge, false), ("true", true), (rewrite, false)] {
        let (_node, model, clone) = start().await?;
        let file = json!({ "path": "config", "encoding": "base64", "content": "bWluZQ==" });
        let send = || upload_folder(&model, json!({ "key": "file", "value": file }));
        ensure!(send().await? == 200);
        if squashes {
            model.client().post(&model.api("super-squash/main"), &json!({})).await?;
        }
        let update = "git fetch -q; git reset -q --hard origin/main";
        clone.run(&format!("{LONG_AGO}; {update}; {script}; {change}; git push -qf")).await?;
        ensure!(send().await? == 412, "after {script}");
        ensure_file(&model, "main", "config", b"theirs\n").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_file_that_returns_makes_a_commit_under_a_head_from_the_future() -> Result<()> {
    let (_node, model, clone) = start().await?;
    let file = model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?.pointer;
    clone.run(&format!("{IN_2099}; {EMPTY_COMMIT}")).await?;
    model.purge(&file.sha256).await?;
    model.upload(Protocol::WholeFile, "main", &file, &Content::from(weights(1))).await?;
    let before = model.commits("main").await?.len();
    let value = json!({ "path": WEIGHTS, "algo": "sha256", "oid": file.sha256, "size": file.size });
    ensure!(upload_folder(&model, json!({ "key": "lfsFile", "value": value })).await? == 200);
    ensure!(model.commits("main").await?.len() == before + 1);
    Ok(())
}

#[tokio::test]
async fn no_date_stops_a_sorted_list_or_stays_at_its_top() -> Result<()> {
    let (_node, model, clone) = start().await?;
    let (client, other) = (model.client(), model.client().model("ada/other"));
    other.create(false).await?;
    let newest_first = async || {
        anyhow::Ok(texts(&client.anonymous().get("/api/models?sort=lastModified").await?, "id"))
    };
    clone.run(&format!("export GIT_COMMITTER_DATE='@0 +0000'; {EMPTY_COMMIT}")).await?;
    ensure!(newest_first().await? == ["ada/other", MODEL]);
    clone.run(&format!("{IN_2099}; {EMPTY_COMMIT}")).await?;
    ensure!(newest_first().await? == [MODEL, "ada/other"]);
    other.commit("main", &[Edit::Inline("note", b"later")]).await?;
    ensure!(newest_first().await? == ["ada/other", MODEL]);
    Ok(())
}

#[tokio::test]
async fn a_prune_leaves_old_weights_that_were_uploaded_or_copied_for_a_commit() -> Result<()> {
    for source in [None, Some("ada/source"), Some(MODEL)] {
        let (node, model, clone) = start().await?;
        let file = model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?.pointer;
        model.duplicate("ada/source").await?;
        clone.run(&format!("{IN_2099}; {EMPTY_COMMIT}")).await?;
        model.push(Protocol::WholeFile, "main", WEIGHTS, weights(2)).await?;
        match source.map(|it| model.client().model(it)) {
            None => ensure!(model.batch_upload(&file).await?.is_none()),
            Some(source) => {
                let files = [json!({ "sha256": file.sha256, "filename": WEIGHTS })];
                let copy = json!({ "target": { "type": "model", "name": MODEL }, "files": files });
                model.client().post(&source.api("lfs-files/duplicate"), &copy).await?;
            }
        }
        node.operator.run(&["prune", MODEL, "--keep-last", "1"]).await?;
        model.commit("main", &[Edit::Large(WEIGHTS, &file)]).await?;
    }
    Ok(())
}
