//! Tokens that may do less than they seem to.

use anyhow::{Context, Result, ensure};
use lab_cluster::{LEGACY_TOKEN, LegacyHub, Liar, Lie, Node};
use lab_driver::{Client, Protocol};

use crate::world::{
    ADA, BOB, Setup, WEIGHTS, World, ensure_file, ensure_refused, first_large_file, weights,
};

const SECRET: &str = "ada/secret";

/// A hub with a private repository of Ada's, and a node that was given Bob's token for it.
async fn misconfigured() -> Result<(LegacyHub, Node)> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada", "--user=bob:hf_bob"]).await?;
    let secret = Client::new(&legacy.url).token(ADA).model(SECRET);
    secret.create(true).await?;
    secret.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    let node = Node::options().legacy(&legacy.url).env("TESSERA_LEGACY_TOKEN", BOB).start().await?;
    Ok((legacy, node))
}

async fn ensure_token_is_blamed(node: &Node) -> Result<()> {
    let Err(error) = node.operator.migrate().await else { anyhow::bail!("verify passed") };
    ensure!(error.to_string().contains("is not an operator's"), "{error}");
    Ok(())
}

#[tokio::test]
async fn verify_fails_if_the_operators_token_may_not_write_to_a_public_repository() -> Result<()> {
    let (legacy, node) = misconfigured().await?;
    Client::new(&legacy.url).token(ADA).model("ada/public").create(false).await?;
    ensure_token_is_blamed(&node).await
}

#[tokio::test]
async fn verify_fails_if_a_user_sees_more_than_the_operator_until_that_is_put_right() -> Result<()>
{
    let (legacy, mut node) = misconfigured().await?;
    Client::new(&node.url).token(ADA).get("/api/whoami-v2").await?;
    node.process.restart().await?;
    ensure_token_is_blamed(&node).await?;

    node.process.terminate().await?;
    let options = Node::options().legacy(&legacy.url).env("TESSERA_LEGACY_FORMER_TOKEN", BOB);
    let node = options.beside(&node).start().await?;
    node.operator.migrate().await?;
    drop(legacy);
    ensure_file(&Client::new(&node.url).token(ADA).model(SECRET), "main", WEIGHTS, &weights(0))
        .await
}

/// A hub that has for a moment hidden [`SECRET`] from the operator, while a token of Ada's saw it.
async fn after_a_lost_role() -> Result<(World, Liar)> {
    let legacy = &["--user=ada:hf_second", "--git"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    world.old_model("ada/public").await?;
    world.direct(SECRET).create(true).await?;
    let demoted = liar.tell(Lie::demoted(LEGACY_TOKEN, BOB));
    Client::new(&world.gateway.url).token("hf_second").get("/api/whoami-v2").await?;
    ensure_refused(world.migrate(&["start"]).await, &[SECRET, "cannot see it"])?;
    demoted.end();
    Ok((world, liar))
}

#[tokio::test]
async fn a_role_that_came_back_is_believed_whatever_became_of_the_hidden_repository() -> Result<()>
{
    for fate in ["deleted", "made again in public", "renamed", "deleted directly"] {
        let (mut world, _liar) = after_a_lost_role().await?;
        world.direct("lab/private").create(true).await?;
        match fate {
            "renamed" => {
                let names = serde_json::json!({ "fromRepo": SECRET, "toRepo": "ada/moved" });
                world.direct(SECRET).client().post("/api/repos/move", &names).await?;
            }
            "deleted directly" => {
                world.direct(SECRET).delete().await?;
                ensure_refused(world.migrate(&["start"]).await, &["cannot see it", "not-found"])?;
                world.migrate(&["waive", SECRET, "not-found"]).await?;
            }
            _ => world.model(SECRET).delete().await?,
        }
        if fate == "made again in public" {
            world.model(SECRET).create(false).await?;
        }
        world.switch_all().await.context(fate)?;
        world.turn_off().await.context(fate)?;
    }
    Ok(())
}

#[tokio::test]
async fn a_token_that_sees_nothing_private_is_not_cleared_by_a_deletion() -> Result<()> {
    let (mut world, liar) = after_a_lost_role().await?;
    world.model(SECRET).delete().await?;
    world.direct("lab/private").create(true).await?;
    // It may write to every public repository, so only its listing gives it away.
    let blind = liar.tell(Lie::unlisted("lab/private"));
    world.switch_all().await?;
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == false);
    blind.end();
    world.switch_all().await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn a_read_only_token_gains_no_right_to_write_though_whoami_hides_its_role() -> Result<()> {
    let legacy = &["--user=ada:hf_reader", "--read-only-tokens=hf_reader"];
    let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
    world.old_model("ada/model").await?;
    let model = Client::new(&world.gateway.url).token("hf_reader").model("ada/model");
    let sha256 = first_large_file(&world.direct("ada/model")).await?;
    ensure!(model.purge(&sha256).await.is_err_and(|error| error.status() == Some(403)));
    world.switch_all().await?;
    world.turn_off().await?;
    ensure!(model.delete().await.is_err_and(|error| error.status() == Some(403)));
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_token_that_the_legacy_hub_calls_read_only_gains_no_right_to_write() -> Result<()> {
    let world = World::with(Setup { legacy: &["--readers=ada"], ..Setup::default() }).await?;
    let model = world.old_model("ada/model").await?;
    let sha256 = first_large_file(&world.direct("ada/model")).await?;
    ensure!(model.purge(&sha256).await.is_err_and(|error| error.status() == Some(403)));
    world.switch_all().await?;
    ensure!(model.delete().await.is_err_and(|error| error.status() == Some(403)));
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn importing_a_token_that_only_reads_gives_it_no_right_to_write() -> Result<()> {
    let legacy = &["--user=ada:hf_seen", "--read-only-tokens=hf_seen"];
    let mut world = World::with(Setup { legacy, ..Setup::default() }).await?;
    world.old_model("ada/model").await?;
    let gateway = Client::new(&world.gateway.url);
    gateway.token("hf_seen").get("/api/whoami-v2").await?;
    world.switch_all().await?;
    world.turn_off().await?;

    for (token, flags) in [("hf_seen", &[][..]), ("hf_unseen", &["--read-only"])] {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, format!("{token} ada"))?;
        let path = file.path().to_string_lossy();
        world.migrate(&[&["import-tokens", &path], flags].concat()).await?;
        let deletion = gateway.token(token).model("ada/model").delete().await;
        ensure!(deletion.is_err_and(|error| error.status() == Some(403)), "{token} may write");
    }
    Ok(())
}

#[tokio::test]
async fn a_revocation_ends_although_a_cell_is_frozen_and_the_operator_hangs_up() -> Result<()> {
    let cell = lab_s3::S3::start().await?;
    let config = lab_s3::Config::new("", &[&cell])?;
    let node = lab_cluster::Node::options().args(&config.arguments()).start().await?;
    let token = node.operator.create_token("ada").await?;
    cell.misbehave(|it| {
        (it.verb == lab_s3::Verb::Put && it.key.contains("revocations"))
            .then_some(lab_s3::Fault::Hold)
    });
    let command = ["token", "revoke", &crate::grants::id_of(&token)];
    tokio::select! {
        _ = node.operator.run(&command) => {}
        held = lab_scenarios::eventually("its entry is held", async || Ok(cell.faults() > 0)) => held?,
    }
    let ada = lab_driver::Client::new(&node.url).token(&token);
    let is_refused = async || Ok(crate::world::status(ada.get("/api/whoami-v2").await) == 401);
    lab_scenarios::eventually("the token is refused", is_refused).await
}
