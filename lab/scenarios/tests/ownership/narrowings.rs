//! Rights that are taken away after a backup stay so in its restore.

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, LEGACY_TOKEN, LegacyHub, Minio, Node};
use lab_driver::{Client, Edit, Protocol};
use lab_s3::{Fault, Verb};
use lab_scenarios::eventually;
use lab_scenarios::files::{MIB, noise};
use reqwest::Method;
use serde_json::json;
use tessera_accounts::TokenId;
use tessera_chunking::Sha256;
use tessera_metadata::Partition;
use tessera_store::RepositoryId;

use crate::guide::code_in;
use crate::{Site, model_at, refused};

#[tokio::test]
async fn a_restore_repeats_the_narrowings_that_its_backup_lacks_and_no_others() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let run = async |line: &str| node.operator.run(&Vec::from_iter(line.split(' '))).await;
    let mut tokens = Vec::new();
    for user in ["removed", "lowered", "returned", "joined"] {
        tokens.push(node.operator.create_token(user).await?);
    }
    for line in ["add lab removed", "add lab lowered", "remove lab returned", "add lab returned"] {
        run(&format!("org {line}")).await?;
    }
    Client::new(&node.url).token(&tokens[0]).model("lab/secret").create(true).await?;
    model_at(&node).create(false).await?;
    let backup = old.back_up().await?;

    cell.misbehave(|it| it.key.contains("narrowings").then_some(Fault::Full));
    refused(run("org remove lab removed").await, "has taken effect, but could not be logged")?;
    cell.behave();
    for line in ["remove lab removed", "add lab lowered --role=read", "add lab joined --role=read"]
    {
        run(&format!("org {line}")).await?;
    }
    let hide = model_at(&node).client().request(Method::PUT, "/api/models/ada/engine/settings");
    hide.json(&json!({ "private": true })).send().await?.error_for_status()?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    let mut rights = Vec::new();
    for token in &tokens {
        let client = Client::new(&node.url).token(token);
        let reads = client.model("lab/secret").info("main").await.is_ok();
        rights.push((reads, client.model("lab/new").create(true).await.is_ok()));
    }
    assert_eq!(rights, [(false, false), (true, false), (true, true), (false, false)]);
    let hidden = Client::new(&node.url).model("ada/engine").info("main").await;
    assert_eq!(hidden.err().and_then(|error| error.status()), Some(401));
    Ok(())
}

/// The way back from an upgrade is a restore by 0.2, which reads every name of four fields.
#[tokio::test]
async fn a_hiding_is_logged_as_the_last_release_can_read_it() -> Result<()> {
    let (cell, site, _) = Site::two_on_one_cell().await?;
    let node = site.start().await?;
    model_at(&node).create(false).await?;
    set_private(&node, ADMIN_TOKEN, true).await?;
    let mut entries = cell.edit(|objects| objects.clone());
    entries.retain(|name, _| name.contains("narrowings/") && name.split('-').count() >= 4);
    let texts = Vec::from_iter(entries.into_values());
    ensure!(matches!(&texts[..], [only] if only.starts_with(b"{\"Hidden\":")), "{texts:?}");
    Ok(())
}

async fn set_private(node: &Node, token: &str, private: bool) -> Result<()> {
    let client = Client::new(&node.url).token(token);
    let request = client.request(Method::PUT, "/api/models/ada/engine/settings");
    Ok(request.json(&json!({ "private": private })).send().await?.error_for_status().map(drop)?)
}

async fn start_before(legacy: &LegacyHub, site: &Site) -> Result<Node> {
    let options = Node::options().data(site.data.clone()).args(&site.config.arguments());
    options.legacy(&legacy.url).start().await
}

/// Pushes as the owner, and sees that only the owner finds the repository or its new files.
async fn ensure_private(node: &Node, seed: u64) -> Result<()> {
    let (anybody, large) = (Client::new(&node.url), noise(seed, MIB));
    let own = anybody.clone().token("hf_ada").model("ada/engine");
    own.push(Protocol::WholeFile, "main", "large.bin", large.clone()).await?;
    own.commit("main", &[Edit::Inline("small.txt", b"secret")]).await?;
    for (token, may_read) in [(Some("hf_ada"), true), (Some("hf_bob"), false), (None, false)] {
        let client = token.map_or(anybody.clone(), |it| anybody.clone().token(it));
        let model = client.model("ada/engine");
        let sees = [
            lab_scenarios::ensure_file(&model, "main", "large.bin", &large).await.is_ok(),
            lab_scenarios::ensure_file(&model, "main", "small.txt", b"secret").await.is_ok(),
            model.info("main").await.is_ok(),
            model.tree("main").await.is_ok(),
            !client.list("/api/models").await?.is_empty(),
        ];
        assert_eq!(sees, [may_read; 5], "{token:?}");
        let git = client.request(Method::GET, "/ada/engine/info/refs?service=git-upload-pack");
        let refs = git.send().await?.text().await?;
        assert_eq!(refs.contains("refs/heads/main"), may_read, "{token:?}: {refs}");
    }
    Ok(())
}

async fn restore_from_before_the_switch(is_in_the_backup: bool) -> Result<()> {
    let legacy =
        LegacyHub::start_with(&["--git", "--user=ada:hf_ada", "--user=bob:hf_bob"]).await?;
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = start_before(&legacy, &old).await?;
    let backup = old.back_up().await?;
    Client::new(&legacy.url).token(LEGACY_TOKEN).model("ada/engine").create(false).await?;
    if is_in_the_backup {
        node.operator.run(&["migrate", "start", "--no-switch"]).await?;
        node.operator.run(&["migrate", "wait"]).await?;
        old.back_up().await?;
    }
    node.operator.migrate().await?;
    set_private(&node, "hf_ada", true).await?;
    drop(node);

    let restore = new.command(&["restore", &backup, "--quiet"])?.output().await?;
    let said = String::from_utf8(restore.stderr)?;
    ensure!(restore.status.success(), "{said}");
    let node = start_before(&legacy, &new).await?;
    ensure_private(&node, 1).await?;
    node.operator.migrate().await?;
    ensure_private(&node, 2).await?;
    ensure!(said.contains("ada/engine"), "the legacy hub still shows it, but: {said}");
    node.operator.run(&["migrate", "verify"]).await?;
    set_private(&node, "hf_ada", false).await?;
    Ok(Client::new(&node.url).model("ada/engine").info("main").await.map(drop)?)
}

#[tokio::test]
async fn a_repository_stays_private_although_the_backup_has_it_unswitched() -> Result<()> {
    restore_from_before_the_switch(true).await
}

#[tokio::test]
async fn a_repository_stays_private_although_the_backup_does_not_know_it() -> Result<()> {
    restore_from_before_the_switch(false).await
}

#[tokio::test]
async fn a_repository_stays_private_although_the_backup_has_it_deleted() -> Result<()> {
    let (_cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    model_at(&node).create(false).await?;
    model_at(&node).delete().await?;
    let backup = old.back_up().await?;
    node.operator.run(&["undelete", "ada/engine"]).await?;
    set_private(&node, ADMIN_TOKEN, true).await?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    node.operator.run(&["undelete", "ada/engine"]).await?;
    model_at(&node).info("main").await?;
    let hidden = Client::new(&node.url).model("ada/engine").info("main").await;
    assert_eq!(hidden.err().and_then(|error| error.status()), Some(401));
    Ok(())
}

#[tokio::test]
async fn a_restore_in_a_migration_stops_at_an_old_entry_that_does_not_say_what_was_hidden()
-> Result<()> {
    let (legacy, (cell, old, new)) =
        (LegacyHub::start_with(&[]).await?, Site::two_on_one_cell().await?);
    drop(old.start().await?);
    let before_the_hub = old.path("sunday.backup").display().to_string();
    old.run(&["create", &before_the_hub]).await?;
    drop(start_before(&legacy, &old).await?);
    let backup = old.back_up().await?;
    let entry = json!({ "Hidden": RepositoryId::new(Partition(3), "ada") }).to_string();
    let name = format!("markers/narrowings/0-1-3-{}", Sha256::of(entry.as_bytes()));
    cell.edit(|all| all.insert(name, entry.into()));

    let refusal = refused(new.run(&["restore", &backup]).await, "were made private")?;
    new.run(&["restore", &backup, "--give-up", code_in(&refusal)]).await?;
    new.run(&["take-over"]).await?;

    let early = Site::new(&[&cell])?;
    let refusal = refused(early.run(&["restore", &before_the_hub]).await, "were made private")?;
    early.run(&["restore", &before_the_hub, "--give-up", code_in(&refusal)]).await
}

#[tokio::test]
async fn the_legacy_buckets_key_keeps_its_limits_although_the_backup_lacks_it() -> Result<()> {
    let (legacy, (_cell, old, new)) =
        (Minio::start(&["app"]).await?, Site::two_on_one_cell().await?);
    let start = |site: &Site| {
        let options = Node::options().data(site.data.clone()).args(&site.config.arguments());
        options.args(&["--s3-listen=127.0.0.1:0"]).legacy_s3(&legacy.url, "app").start()
    };
    drop(old.start().await?);
    let (backup, node) = (old.back_up().await?, start(&old).await?);
    let keys = node.operator.json(&["key", "list"]).await?;
    let id = keys[0]["access_key_id"].as_str().unwrap_or_default();
    for limit in ["--read-only", "--bucket=app"] {
        node.operator.run(&["key", "limit", id, limit]).await?;
    }
    drop(node);

    new.run(&["restore", &backup]).await?;
    let key = &start(&new).await?.operator.json(&["key", "list"]).await?[0];
    assert_eq!((&key["read_only"], &key["buckets"]), (&json!(true), &json!(["app"])));
    Ok(())
}

#[tokio::test]
async fn no_right_is_lost_before_its_entry_can_have_reached_a_cell() -> Result<()> {
    let (cell, old, _) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let run = async |line: &str| node.operator.run(&Vec::from_iter(line.split(' '))).await;
    let list = tempfile::NamedTempFile::new()?;
    std::fs::write(&list, "hf_cat cat lab")?;
    let import = format!("migrate import-tokens {}", list.path().display());
    run(&import).await?;
    let cat = Client::new(&node.url).token("hf_cat");
    for id in ["cat/own", "lab/secret"] {
        cat.model(id).create(true).await?;
    }
    cat.model("cat/own").commit("main", &[Edit::Inline("key", b"leaked")]).await?;
    for (line, route) in [
        (format!("block add {}", Sha256::of(b"leaked")), "/cat/own/resolve/main/key"),
        (format!("{import} --read-only"), "/api/models/cat/own/auth-check/write"),
        ("org remove lab cat".to_owned(), "/api/models/lab/secret"),
        (format!("token revoke {}", TokenId::of(Sha256::of(b"hf_cat"))), "/api/models/cat/own"),
    ] {
        let is_allowed = async || {
            anyhow::Ok(cat.request(Method::GET, route).send().await?.status().as_u16() < 400)
        };
        let held = cell.faults();
        cell.misbehave(|it| {
            let is_entry =
                ["narrowings", "revocations", "block"].iter().any(|log| it.key.contains(log));
            (is_entry && it.verb == Verb::Put).then_some(Fault::Hold)
        });
        let meanwhile = async {
            eventually("the entry is on its way", async || Ok(cell.faults() > held)).await?;
            let was_allowed = is_allowed().await;
            cell.behave();
            was_allowed
        };
        let (_, was_allowed) = tokio::try_join!(run(&line), meanwhile)?;
        assert!(was_allowed, "`{line}` took effect before it was logged");
        assert!(!is_allowed().await?, "`{line}` had no effect");
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_brings_back_no_rule_for_pruning_that_was_ended() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let (node, names) = (old.start().await?, ["ada/removed", "ada/replaced", "ada/kept"]);
    for name in names {
        Client::new(&node.url).token(ADMIN_TOKEN).model(name).create(false).await?;
        node.operator.run(&["prune", name, "--keep-last", "1", "--standing"]).await?;
    }
    let backup = old.back_up().await?;
    node.operator.run(&["prune", names[0], "--remove-rule"]).await?;
    node.operator.run(&["prune", names[1], "--keep-last", "9", "--standing"]).await?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    for (name, kept) in names.into_iter().zip([None, None, Some(1)]) {
        let shown = node.operator.json(&["prune", name, "--show-rule"]).await?;
        assert_eq!(shown["rule"]["keep_last"].as_u64(), kept, "{name}");
    }
    let backup = new.back_up().await?;
    drop(node);
    let split = Site::new(&[&cell])?;
    split.configure("partitions = 256", &[&cell])?;
    split.run(&["restore", &backup, "--split"]).await
}
