//! `tessera export`, and the way back to the legacy hub.

use anyhow::{Result, ensure};
use lab_cluster::{Lie, Node};
use lab_driver::Protocol;
use tokio::process::Command;

use crate::git::{Checkout, ID, switch_with_the_word, world_with_git};
use crate::world::{
    ADA, NOTE, Setup, ensure_file, ensure_head, ensure_refused, status, weights, write_note,
};

async fn export(from: &Node, arguments: &[&str]) -> Result<String> {
    let mut command = Command::new(lab_cluster::binary("tessera")?);
    command.args(["export", "--attempts=1"]).args(arguments).env("TESSERA_URL", &from.url);
    let output =
        command.env("TESSERA_TOKEN", ADA).env("TESSERA_EXPORT_TOKEN", ADA).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

#[tokio::test]
async fn an_export_brings_the_legacy_hub_up_to_date_and_is_no_late_write() -> Result<()> {
    let (mut world, liar) = world_with_git(Setup::default()).await?;
    let (model, direct, clone) =
        (world.model(ID), world.direct(ID), Checkout::of(&world, ID, ADA).await?);
    direct.create_branch("ended", "main").await?;
    switch_with_the_word(&world).await?;
    model.delete_branch("ended").await?;
    model.push(Protocol::Xet, "main", "later.pt", weights(1)).await?;
    clone.run("git pull -q; git tag -am One v1").await?;
    let head = clone.push_note("exported", "--follow-tags").await?;
    let born_here = world.model("ada/new");
    born_here.create(false).await?;
    let first = write_note(&born_here, "new").await?;

    let arguments = ["--all", "--to", &liar.url];
    let outage =
        liar.tell(Lie::refuse(|_, path| path.ends_with("code.git/git-receive-pack"), 503, ""));
    ensure_refused(export(&world.gateway, &arguments).await, &["1 were exported", ID])?;
    outage.end();
    let said = export(&world.gateway, &arguments).await?;
    ensure!(
        said.contains("lab/code: both servers have 2 refs (3 changed) and 2 large files (0 sent)"),
        "{said}"
    );
    ensure_head(&direct, &head, "exported").await?;
    ensure_file(&direct, "v1", "later.pt", &weights(1)).await?;
    ensure!(status(direct.info("ended").await) == 404);
    ensure_head(&world.direct("ada/new"), &first, "new").await?;
    ensure!(world.direct("ada/new").info("main").await?["private"] == true);
    clone.run(&format!("git pull -q --ff-only {}/{ID} main", world.legacy.url)).await?;

    write_note(&model, "newer").await?;
    let refs = model.refs().await?;
    world.migrate(&["waive", "ada/new", "shadowed"]).await?;
    let notes = world.turn_off().await?;
    ensure!(
        model.refs().await? == refs && !notes.iter().any(|it| it.contains("bypassed")),
        "{notes:?}"
    );
    Ok(())
}

#[tokio::test]
async fn an_export_drops_no_commit_that_only_the_other_server_has_unless_it_is_forced() -> Result<()>
{
    let (world, _liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let (ours, direct) = (write_note(&world.model(ID), "ours").await?, world.direct(ID));
    let (theirs, to) = (write_note(&direct, "theirs").await?, format!("{}/{ID}", world.legacy.url));
    ensure_refused(export(&world.gateway, &[ID, "--to", &to]).await, &[&theirs, "--force"])?;
    ensure_file(&direct, "main", NOTE, b"theirs").await?;
    export(&world.gateway, &[ID, "--to", &to, "--force"]).await?;
    ensure_head(&direct, &ours, "ours").await
}

#[tokio::test]
async fn an_export_does_not_publish_a_repository_that_was_hidden_since_its_switch() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let (model, to) = (world.model(ID), format!("{}/{ID}", world.legacy.url));
    let hiding = model.client().request(reqwest::Method::PUT, &model.api("settings"));
    hiding.json(&serde_json::json!({ "private": true })).send().await?.error_for_status()?;
    write_note(&model, "secret").await?;
    ensure_refused(export(&world.gateway, &[ID, "--to", &to, "--force"]).await, &["private here"])?;
    ensure_file(&world.direct(ID), "main", NOTE, b"first").await
}
