//! After a squash, a reader gets only what a ref reaches, whatever git has done before.

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_driver::{Client, Edit, Protocol};
use serde_json::json;

use crate::git::Checkout;
use crate::git_dates::{MODEL, start};
use crate::world::{WEIGHTS, ensure_refused, status, weights};

async fn stranger(node: &Node) -> Result<(Client, String)> {
    let token = node.operator.create_token("bob").await?;
    Ok((Client::new(&node.url).token(&token), token))
}

#[tokio::test]
async fn a_squash_hides_what_forced_pushes_have_dropped() -> Result<()> {
    for mend in ["git reset -q --hard v1", "git checkout -q --orphan clean; git rm -qf .env"] {
        let (_node, model, clone) = start().await?;
        let leak = "git tag v1; echo KEY > .env; git add .env; git commit -qm Leak
            git push -q origin main v1; git rev-parse HEAD";
        let (leak, anybody) = (clone.run(leak).await?, model.client().anonymous().model(MODEL));
        let push = "git commit -q --allow-empty -m Mend; git push -q --force origin HEAD:main";
        clone.run(&format!("{mend}; {push}")).await?;
        anybody.resolve(&leak, ".env").await?;
        model.client().post(&model.api("super-squash/main"), &json!({})).await?;
        ensure!(status(anybody.resolve(&leak, ".env").await) == 404, "after {mend}");
        model.resolve(&leak, ".env").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_readers_duplicate_has_no_object_that_a_squash_has_dropped() -> Result<()> {
    let (node, model, clone) = start().await?;
    model.push(Protocol::WholeFile, "main", "patients.bin", weights(1)).await?;
    let dropped = "git pull -q; git rev-parse HEAD HEAD^{tree} HEAD:patients.bin";
    let dropped = clone.run(dropped).await?;
    model.commit("main", &[Edit::Delete("patients.bin"), Edit::Inline("a/b", b"kept")]).await?;
    model.push(Protocol::WholeFile, "main", WEIGHTS, weights(2)).await?;
    model.client().post(&model.api("super-squash/main"), &json!({})).await?;
    clone.run("git fetch -q; git tag -am Release v1 origin/main; git push -q origin v1").await?;

    let (bob, token) = stranger(&node).await?;
    bob.model(MODEL).duplicate("bob/copy").await?;
    let copy = Checkout::with(&node, "bob/copy", &token, "").await?;
    ensure!(copy.run("git fsck --strict; git cat-file -t v1").await? == "tag");
    ensure!(std::fs::read(copy.path(WEIGHTS))? == weights(2));
    let as_writer = format!("git -c 'http.extraHeader=Authorization: Bearer {token}'");
    for id in dropped.lines() {
        ensure_refused(copy.run(&format!("{as_writer} fetch origin {id}")).await, &[id])?;
    }
    bob.model("bob/copy").commit("main", &[Edit::Inline("a/c", b"new")]).await?;
    copy.run("git pull -q; git fsck --strict").await?;
    node.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn a_push_may_still_delete_a_branch_once_the_history_has_used_up_its_allowance() -> Result<()>
{
    let node = Node::options().args(&["--history-allowance=100kB"]).start().await?;
    let token = node.operator.create_token("ada").await?;
    Client::new(&node.url).token(&token).model(MODEL).create(false).await?;
    node.operator.run(&["quota", "set", "ada", "1MB"]).await?;
    let clone = Checkout::with(&node, MODEL, &token, "").await?;
    let push = "head -c 90000 /dev/urandom | base64 | git commit -q --allow-empty -F -
        git push origin HEAD:refs/heads/side";
    clone.run(push).await?;
    ensure_refused(clone.run(push).await, &["commits, trees and tags"])?;
    clone.run("git push origin :side").await.map(drop)
}
