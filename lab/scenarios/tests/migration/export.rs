//! `tessera export`, and the way back to the legacy hub.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, LEGACY_TOKEN, Lie, Node};
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::overtake;
use reqwest::Method;
use serde_json::json;
use tessera_chunking::Sha256;
use tokio::process::Command;

use crate::git::{Checkout, ID, switch_with_the_word, world_with_git};
use crate::world::{
    ADA, BOB, NOTE, Setup, World, ensure_file, ensure_head, ensure_refused, status, texts, weights,
    write_note,
};

async fn export(from: &Node, arguments: &[&str]) -> Result<String> {
    export_with((ADA, ADA), from, arguments).await
}

async fn export_with(
    (ours, theirs): (&str, &str),
    from: &Node,
    arguments: &[&str],
) -> Result<String> {
    let mut command = Command::new(lab_cluster::binary("tessera")?);
    let has_attempts = arguments.iter().any(|it| it.starts_with("--attempts"));
    command.arg("export").args((!has_attempts).then_some("--attempts=1"));
    command.args(arguments).env("TESSERA_URL", &from.url);
    let output =
        command.env("TESSERA_TOKEN", ours).env("TESSERA_EXPORT_TOKEN", theirs).output().await?;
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

pub(crate) async fn squash(model: &Repository) -> Result<()> {
    model.client().post(&model.api("super-squash/main"), &json!({ "message": "One" })).await?;
    Ok(())
}

#[tokio::test]
async fn an_export_leaves_alone_a_repository_that_has_not_switched() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    let by_git = liar.tell(Lie::refuse(|_, path| path.contains(".git/"), 500, ""));
    let said = export(&world.gateway, &["--all", "--to", &liar.url]).await?;
    ensure!(said.contains("lab/code: it has not switched") && by_git.times() == 0, "{said}");
    let elsewhere = format!("{}/ada/other", liar.url);
    ensure_refused(export(&world.gateway, &[ID, "--to", &elsewhere]).await, &["has not switched"])
}

#[tokio::test]
async fn an_export_names_a_branch_that_git_cannot_hold_and_does_not_delete_it() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let (model, direct, all) = (world.model(ID), world.direct(ID), ["--all", "--to", &liar.url]);
    // Only a race leaves `run` beside `run/1`.
    let (gate, clone) =
        (world.gateway.gates.close("ref-before-creation")?, Checkout::of(&world, ID, ADA).await?);
    let first = async {
        clone.run("git push -q origin HEAD:refs/heads/run/1").await?;
        export(&world.gateway, &all).await
    };
    lab_scenarios::overtake(gate, model.create_branch("run", "main"), first).await?.0?;
    let head = write_note(&model, "sent").await?;
    ensure_refused(export(&world.gateway, &all).await, &["but refs/heads/run, refs/heads/run/1"])?;
    ensure_file(&direct, "run/1", NOTE, b"first").await?;
    ensure_head(&direct, &head, "sent").await
}

#[tokio::test]
async fn an_export_sends_the_files_of_its_commits_although_a_squash_overtakes_it() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let (model, all) = (world.model(ID), ["--all", "--to", &liar.url]);
    model.push(Protocol::Xet, "main", "later.pt", weights(1)).await?;
    let replace = async {
        model.push(Protocol::Xet, "main", "later.pt", weights(2)).await?;
        squash(&model).await
    };
    let gate = world.gateway.gates.close("export-before-files")?;
    overtake(gate, export(&world.gateway, &all), replace).await?.0?;
    ensure_file(&world.direct(ID), "main", "later.pt", &weights(1)).await
}

#[tokio::test]
async fn an_export_gives_no_private_repository_to_a_namesake_of_its_owner() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    // The hub's Bob has never come to a gateway, and the operator takes the name for a free one.
    let token = world.gateway.operator.run(&["token", "create", "bob", "--new-user"]).await?;
    let secret = Client::new(&world.gateway.url).token(token.trim()).model("bob/secret");
    secret.create(true).await?;
    write_note(&secret, "secret").await?;
    world.model("ada/own").create(true).await?;

    let (operators, all) = ((ADMIN_TOKEN, LEGACY_TOKEN), ["--all", "--to", &liar.url]);
    let refused = export_with(operators, &world.gateway, &all).await;
    ensure_refused(refused, &["2 were exported", "bob/secret", "somebody else"])?;
    let there = Client::new(&world.legacy.url).token(BOB).model("bob/secret");
    ensure!(status(there.info("main").await) == 404);

    let to = format!("{}/bob/secret", liar.url);
    export_with((token.trim(), BOB), &world.gateway, &["bob/secret", "--to", &to]).await?;
    ensure_file(&there, "main", NOTE, b"secret").await?;
    world.gateway.operator.run(&["token", "create", "bob", "--same-accounts"]).await?;
    export_with(operators, &world.gateway, &all).await.map(drop)
}

#[tokio::test]
async fn an_export_does_not_take_a_repository_that_refuses_git_for_a_private_one() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let model = world.model(ID);
    let hiding = model.client().request(reqwest::Method::PUT, &model.api("settings"));
    hiding.json(&json!({ "private": true })).send().await?.error_for_status()?;
    write_note(&model, "secret").await?;
    // The export's own request for the refs comes first, and a stranger's follows.
    let is_listing = |_: &_, path: &str| path.ends_with("/info/refs");
    let _first = liar.tell(Lie::late(std::time::Duration::ZERO).only(is_listing).once());
    let _gated = liar.tell(Lie::refuse(is_listing, 401, "GatedRepo").once());
    ensure_refused(export(&world.gateway, &["--all", "--to", &liar.url]).await, &["private here"])?;
    ensure_file(&world.direct(ID), "main", NOTE, b"first").await
}

#[tokio::test]
async fn an_export_is_resumed_sends_parts_and_leaves_out_a_blocked_file() -> Result<()> {
    let legacy = &["--git", "--multipart-threshold=1MB", "--part-size=500KB"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    world.old_model(ID).await?;
    switch_with_the_word(&world).await?;
    let (model, to) = (world.model("ada/new"), format!("{}/ada/new", liar.url));
    model.create(false).await?;
    model.push(Protocol::Xet, "main", "leaked.pt", weights(1)).await?;
    model.push(Protocol::Xet, "main", "large.pt", weights(2)).await?;
    world.gateway.operator.run(&["block", "add", &Sha256::of(&weights(1)).to_string()]).await?;

    let outage = liar.tell(Lie::refuse(|_, path| path.ends_with("/objects/batch"), 503, ""));
    ensure!(export(&world.gateway, &["ada/new", "--to", &to]).await.is_err());
    outage.end();
    let said = export(&world.gateway, &["ada/new", "--to", &to]).await?;
    ensure!(said.contains("left out, as blocked or purged: leaked.pt"), "{said}");
    ensure_file(&world.direct("ada/new"), "main", "large.pt", &weights(2)).await
}

#[tokio::test]
async fn verify_brings_back_nothing_that_was_squashed_or_deleted_after_an_export() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let (model, all) = (world.model(ID), ["--all", "--to", &liar.url]);
    let leak = write_note(&model, "secret").await?;
    model.create_branch("ended", "main").await?;
    export(&world.gateway, &all).await?;
    model.delete_branch("ended").await?;
    write_note(&model, "clean").await?;
    squash(&model).await?;
    let verify = async || {
        let report = world.migrate(&["verify"]).await?;
        ensure!(report["legacy_can_be_turned_off"] == true, "{report}");
        ensure!(texts(&model.refs().await?["branches"], "name") == ["main"], "{report}");
        let strangers = Client::new(&world.gateway.url).model(ID);
        ensure!(status(strangers.resolve(&leak, NOTE).await) == 404);
        Ok(report["notes"].to_string())
    };
    verify().await?;
    // Nor by way of a commit that has bypassed the gateways, which writers can still read.
    let late = write_note(&world.direct(ID), "late").await?;
    for _ in 0..2 {
        ensure!(verify().await?.contains("would publish what a squash has dropped"));
    }
    ensure_file(&model, &late, NOTE, b"late").await
}

#[tokio::test]
async fn an_exported_repository_shadows_nothing_until_the_hub_has_more_in_it() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let model = world.model("ada/new");
    model.create(false).await?;
    model.push(Protocol::Xet, "main", "new.pt", weights(1)).await?;
    export(&world.gateway, &["--all", "--to", &liar.url]).await?;
    ensure!(crate::git::rename(model.client(), "ada/new", "ada/newer").await == 200);
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    write_note(&world.direct("ada/new"), "only there").await?;
    ensure_refused(world.migrate(&["verify"]).await, &["shadowed"])
}

#[tokio::test]
async fn an_export_gives_nothing_private_to_a_name_that_its_owner_has_left() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let (secret, to) = (world.model("lab/secret"), format!("{}/lab/secret", liar.url));
    secret.create(true).await?;
    let run = async || {
        export_with((ADMIN_TOKEN, LEGACY_TOKEN), &world.gateway, &["lab/secret", "--to", &to]).await
    };
    run().await?;
    // A hub deletes an account's repositories with it.
    for id in [ID, "lab/secret"] {
        world.direct(id).delete().await?;
    }
    ensure_refused(run().await, &["somebody else"])?;
    ensure!(status(world.direct("lab/secret").info("main").await) == 404);
    Ok(())
}

#[tokio::test]
async fn a_late_annotated_tag_brings_back_nothing_that_was_squashed() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git", "--tag-object-ids"], ..Setup::default() });
    let world = world.await?;
    let model = world.old_model(ID).await?;
    switch_with_the_word(&world).await?;
    write_note(&model, "secret").await?;
    export(&world.gateway, &["--all", "--to", &world.legacy.url]).await?;
    let hub = world.legacy.url.replace("//", &format!("//ada:{ADA}@"));
    let tag = format!("git tag -am One v1; git push -q --no-verify {hub}/{ID} v1");
    Checkout::of(&world, ID, ADA).await?.run(&tag).await?;
    write_note(&model, "clean").await?;
    squash(&model).await?;
    let report = world.migrate(&["verify"]).await?;
    ensure!(texts(&model.refs().await?["branches"], "name") == ["main"], "{report}");
    Ok(())
}

#[tokio::test]
async fn the_rules_that_git_is_shown_are_no_difference_below_a_late_commit() -> Result<()> {
    let (mut world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let model = world.model(ID);
    let own = model.push(Protocol::Xet, "main", "weights.odd", weights(1)).await?.commit;
    export(&world.gateway, &["--all", "--to", &liar.url]).await?;
    write_note(&world.direct(ID), "late").await?;
    let notes = world.turn_off().await?;
    ensure!(!notes.iter().any(|it| it.contains(&own)), "{notes:?}");
    Ok(())
}

#[tokio::test]
async fn an_export_shadows_nothing_once_its_name_is_used_again_or_if_it_broke_off() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    for id in ["ada/deleted", "ada/renamed", "ada/broken"] {
        world.model(id).create(false).await?;
        world.model(id).push(Protocol::Xet, "main", "new.pt", weights(1)).await?;
    }
    let is_push = |_: &_, path: &str| path.ends_with("broken.git/git-receive-pack");
    let outage = liar.tell(Lie::refuse(is_push, 503, ""));
    ensure_refused(export(&world.gateway, &["--all", "--to", &liar.url]).await, &["ada/broken"])?;
    outage.end();
    world.model("ada/deleted").delete().await?;
    ensure!(crate::git::rename(world.model(ID).client(), "ada/renamed", "ada/v1").await == 200);
    for id in ["ada/deleted", "ada/renamed"] {
        world.model(id).create(false).await?;
    }
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    for id in ["ada/deleted", "ada/broken"] {
        write_note(&world.direct(id), "only there").await?;
    }
    ensure_refused(
        world.migrate(&["verify"]).await,
        &["recover models/ada/deleted", "recover models/ada/broken"],
    )
}

#[tokio::test]
async fn an_export_names_a_file_that_is_pruned_or_purged_before_it_is_listed() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let (model, all) = (world.model(ID), ["--all", "--to", &liar.url]);
    model.push(Protocol::Xet, "main", "later.pt", weights(1)).await?;
    let file = Sha256::of(&weights(1)).to_string();
    let replace = async {
        model.push(Protocol::Xet, "main", "later.pt", weights(2)).await?;
        model.large_files().await?;
        Ok(model.purge(&file).await?)
    };
    let gate = world.gateway.gates.close("export-before-files")?;
    let said = overtake(gate, export(&world.gateway, &all), replace).await?.0?;
    ensure!(said.contains(&format!("nor removed there: later.pt ({file})")), "{said}");
    Ok(())
}

#[tokio::test]
async fn an_export_leaves_a_late_commit_that_verify_has_not_yet_given_a_branch() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let late = write_note(&world.direct(ID), "late").await?;
    let all = ["--all", "--to", &liar.url];
    let gate = world.worker.gates.close("verify-before-late-refs")?;
    let exporting = async { Ok(export(&world.gateway, &all).await) };
    let (verified, exported) = overtake(gate, world.migrate(&["verify"]), exporting).await?;
    ensure_refused(exported, &["no branch has here yet"])?;
    verified?;
    export(&world.gateway, &all).await?;
    ensure_file(&world.direct(ID), &format!("legacy-main-{late:.12}"), NOTE, b"late").await
}

#[tokio::test]
async fn nothing_of_a_namesake_reaches_a_renamed_repository_through_its_original() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let (model, renamed) = (world.model(ID), world.model("ada/renamed"));
    ensure!(crate::git::rename(model.client(), ID, renamed.id()).await == 200);
    renamed.duplicate(ID).await?;
    let secret = write_note(&model, "secret").await?;
    let to = format!("{}/{ID}", liar.url);
    ensure_refused(export(&world.gateway, &[ID, "--to", &to]).await, &["is the original of"])?;

    // As an earlier release would have exported it.
    let to = to.replace("://", &format!("://ada:{ADA}@"));
    Checkout::of(&world, ID, ADA).await?.run(&format!("git push -q --no-verify {to} main")).await?;
    ensure_refused(world.migrate(&["verify"]).await, &["exported into its original"])?;
    ensure!(renamed.resolve(&secret, NOTE).await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_repository_without_a_main_is_exported_again_and_again() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    switch_with_the_word(&world).await?;
    let (model, all) = (world.model("ada/new"), ["--all", "--to", &liar.url]);
    model.create(false).await?;
    model.create_branch("master", "main").await?;
    let mut command = Command::new(lab_cluster::binary("tessera")?);
    command.args(["default-branch", "ada/new", "master"]).env("TESSERA_URL", &world.gateway.url);
    ensure!(command.env("TESSERA_TOKEN", ADA).output().await?.status.success());
    model.delete_branch("main").await?;
    for seed in 1..3 {
        model.push(Protocol::Xet, "master", "later.pt", weights(seed)).await?;
        export(&world.gateway, &all).await?;
        ensure_file(&world.direct("ada/new"), "master", "later.pt", &weights(seed)).await?;
    }
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    Ok(())
}

#[tokio::test]
async fn an_export_does_not_follow_an_old_name_into_anothers_repository() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    world.old_model("ada/given").await?;
    let operator = Client::new(&world.legacy.url).token(LEGACY_TOKEN);
    ensure!(crate::git::rename(&operator, "ada/given", "bob/given").await == 200);
    switch_with_the_word(&world).await?;
    let model = world.model("ada/given");
    model.create(true).await?;
    model.push(Protocol::Xet, "main", "secret.pt", weights(1)).await?;
    let to = format!("{}/ada/given", liar.url);
    export_with((ADA, LEGACY_TOKEN), &world.gateway, &["ada/given", "--to", &to, "--force"])
        .await?;
    ensure!(operator.model("bob/given").large_files().await?.len() == 1);
    ensure_file(&world.direct("ada/given"), "main", "secret.pt", &weights(1)).await
}

#[tokio::test]
async fn a_refusal_to_join_the_parts_does_not_make_an_export_send_them_again() -> Result<()> {
    let legacy = &["--git", "--multipart-threshold=1MB", "--part-size=500KB"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    switch_with_the_word(&world).await?;
    model.push(Protocol::Xet, "main", "large.pt", weights(1)).await?;
    let (parts, has_refused) = (Arc::new(AtomicU64::new(0)), AtomicBool::new(false));
    let counted = parts.clone();
    let is_first_joining = move |method: &Method, _: &str| {
        let sent = counted.fetch_add(u64::from(method == Method::PUT), SeqCst);
        method == Method::POST && sent > 0 && !has_refused.swap(true, SeqCst)
    };
    let _busy = liar.tell(Lie::refuse(is_first_joining, 503, ""));
    export(&world.gateway, &["--all", "--to", &liar.url, "--attempts=3"]).await?;
    assert_eq!(parts.load(SeqCst), weights(1).len().div_ceil(500_000) as u64);
    ensure_file(&world.direct(ID), "main", "large.pt", &weights(1)).await
}

#[tokio::test]
async fn one_export_replaces_a_branch_by_one_that_git_could_not_hold_beside_it() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    let (model, all) = (world.model(ID), ["--all", "--to", &liar.url]);
    model.create_branch("run/1", "main").await?;
    switch_with_the_word(&world).await?;
    model.delete_branch("run/1").await?;
    model.create_branch("run", "main").await?;
    export(&world.gateway, &all).await?;
    assert_eq!(texts(&world.direct(ID).refs().await?["branches"], "name"), ["main", "run"]);
    Ok(())
}
