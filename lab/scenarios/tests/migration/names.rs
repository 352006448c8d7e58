//! The operator's commands tell the legacy hub's names from unused ones.

use anyhow::{Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Liar, Lie, Lying};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tessera_metadata::{Key, Record};

use crate::kept_tokens::metadata_of;
use crate::rights::{ensure_readable, import, is_refused, secret, through};
use crate::world::{BOB, Setup, World, ensure_refused};

#[derive(Serialize, Deserialize)]
struct SharedName;

impl Record for SharedName {
    const TABLE: &'static str = "shared-name";
}

#[derive(Serialize, Deserialize)]
struct KeptName;

impl Record for KeptName {
    const TABLE: &'static str = "kept-name";
}

/// Deletes a record that version 0.1 did not write.
async fn forget<R: Record>(world: &World, name: &str) -> Result<()> {
    let metadata = metadata_of(world).await?;
    let key = Key::<R>::new(metadata.partition_of(name.as_bytes())).with(name);
    ensure!(metadata.get(&key).await?.is_some(), "{name} is not in {}", R::TABLE);
    Ok(metadata.delete(&key).await.map(drop)?)
}

async fn ensure_taken(world: &World, name: &str) -> Result<()> {
    let issued = world.gateway.operator.run(&["token", "create", name, "--new-user"]).await;
    ensure_refused(issued, &["is the name of an account already"])
}

#[tokio::test]
async fn a_role_reaches_a_user_of_the_hub_whom_no_gateway_has_seen() -> Result<()> {
    let world =
        World::with(Setup { legacy: &["--user=cat:hf_cat:lab"], ..Setup::default() }).await?;
    secret(&world, "lab/one").await?;
    world.switch_all().await?;
    for (user, token) in [("cat", "hf_cat"), ("bob", BOB)] {
        let add =
            ["org", "add", "lab", user, "--role=read", "--same-accounts", "--done-on-the-hub"];
        world.gateway.operator.run(&add).await?;
        let model = through(&world, token, "lab/one");
        ensure_readable(&model).await?;
        ensure!(is_refused(model.delete().await), "{user} may write");
        through(&world, token, &format!("{user}/own")).create(true).await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_hubs_owners_keep_their_names_when_nodes_run_without_it() -> Result<()> {
    let mut world =
        World::with(Setup { legacy: &["--user=dan:hf_dan:acme"], ..Setup::default() }).await?;
    let ids = ["acme/one", "dan/one"];
    for id in ids {
        through(&world, "hf_dan", id).at(&world.legacy.url).create(true).await?;
    }
    world.switch_all().await?;
    world.turn_off().await?;
    world.worker.process.kill();
    world.gateway.process.kill();
    let options = lab_cluster::Node::options().beside(&world.gateway);
    let node = options.start().await?;

    let issued = node.operator.run(&["token", "create", "dan", "--new-user"]).await;
    ensure_refused(issued, &["is the name of an account already"])?;
    node.operator.run(&["org", "add", "acme", "dan", "--same-accounts"]).await?;
    let token = node.operator.create_token("dan").await?;
    for id in ids {
        through(&world, &token, id).at(&node.url).refs().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_new_user_does_not_get_a_name_under_which_the_operator_has_a_repository() -> Result<()> {
    let world = World::start().await?;
    world.switch_all().await?;
    through(&world, ADMIN_TOKEN, "acme/secret").create(true).await?;
    ensure_taken(&world, "acme").await
}

#[tokio::test]
async fn the_names_of_a_token_that_version_0_1_adopted_are_the_hubs() -> Result<()> {
    let mut world = World::start().await?;
    through(&world, BOB, "bob/old").at(&world.legacy.url).create(true).await?;
    world.switch_all().await?;
    world.turn_off().await?;
    let model = world.model("lab/one");
    model.create(true).await?;
    for name in ["ada", "lab"] {
        forget::<SharedName>(&world, name).await?;
    }
    ensure_taken(&world, "ada").await?;
    let operator = &world.gateway.operator;
    ensure_refused(operator.run(&["org", "create", "lab"]).await, &["the legacy hub has"])?;
    operator.run(&["org", "add", "lab", "eve", "--same-accounts"]).await?;
    operator.run(&["org", "remove", "lab", "ada"]).await?;
    ensure!(is_refused(model.refs().await), "the member who was removed still reads");
    Ok(())
}

#[tokio::test]
async fn what_the_operator_made_under_version_0_1_goes_only_to_an_earlier_holder_of_the_name()
-> Result<()> {
    let world = World::with(Setup { legacy: &["--user=acme:hf_acme"], ..Setup::default() }).await?;
    through(&world, BOB, "bob/old").at(&world.legacy.url).create(true).await?;
    world.switch_all().await?;
    for id in ["acme/secret", "bob/secret"] {
        through(&world, ADMIN_TOKEN, id).create(true).await?;
    }
    forget::<KeptName>(&world, "acme").await?;
    let theirs = through(&world, "hf_acme", "acme/secret");
    ensure!(is_refused(theirs.refs().await) && is_refused(theirs.delete().await));
    Ok(through(&world, BOB, "bob/secret").refs().await.map(drop)?)
}

/// The operator has made `acme/secret` as version 0.1 would, and somebody has registered `acme` on the hub.
async fn with_unkept_name() -> Result<(World, Liar)> {
    let setup = Setup { legacy: &["--user=acme:hf_acme"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "lab/one").await?;
    world.switch_all().await?;
    through(&world, ADMIN_TOKEN, "acme/secret").create(true).await?;
    forget::<KeptName>(&world, "acme").await?;
    Ok((world, liar))
}

/// Has the hub list `acme/bait` with this date.
fn date_bait(liar: &Liar, date: &'static str) -> Lying {
    liar.tell(Lie::edit(
        |_, path| path == "/api/models",
        move |page| {
            let listed = page.as_array_mut().into_iter().flatten();
            listed
                .filter(|it| it["id"] == "acme/bait")
                .for_each(|it| it["createdAt"] = json!(date));
        },
    ))
}

#[tokio::test]
async fn nor_to_one_who_moves_an_older_repository_there_once_a_node_has_started() -> Result<()> {
    let (mut world, liar) = with_unkept_name().await?;
    crate::first_release::as_if_copied_by_first_release(&world.worker).await?;
    world.worker.process.restart().await?;
    let _moved = date_bait(&liar, "2020-01-01T00:00:00.000Z");
    through(&world, "hf_acme", "acme/bait").at(&world.legacy.url).create(false).await?;
    ensure!(is_refused(through(&world, "hf_acme", "acme/secret").refs().await));
    Ok(())
}

#[tokio::test]
async fn nor_to_one_who_has_made_a_repository_there_when_the_name_gets_a_token() -> Result<()> {
    let (world, liar) = with_unkept_name().await?;
    // The hub's dates are whole seconds, and this one must be the younger.
    let _younger = date_bait(&liar, "2100-01-01T00:00:00.000Z");
    through(&world, "hf_acme", "acme/bait").at(&world.legacy.url).create(false).await?;
    let ours = world.gateway.operator.create_token("acme").await?;
    through(&world, &ours, "acme/secret").refs().await?;
    ensure!(is_refused(through(&world, "hf_acme", "acme/secret").refs().await));
    Ok(())
}

/// The operator has repositories under `acme` and `cat`, which the hub knows too.
async fn with_kept_names() -> Result<World> {
    let world =
        World::with(Setup { legacy: &["--user=cat:hf_cat:acme"], ..Setup::default() }).await?;
    secret(&world, "lab/one").await?;
    world.switch_all().await?;
    for id in ["acme/one", "cat/one"] {
        through(&world, ADMIN_TOKEN, id).create(true).await?;
    }
    Ok(world)
}

#[tokio::test]
async fn a_node_without_the_hub_gives_no_role_under_a_kept_name() -> Result<()> {
    let mut world = with_kept_names().await?;
    world.turn_off().await?;
    world.worker.process.kill();
    world.gateway.process.kill();
    let node = lab_cluster::Node::options().beside(&world.gateway).start().await?;
    let added = node.operator.run(&["org", "add", "acme", "cat", "--same-accounts"]).await;
    ensure_refused(added, &["acme owns repositories"])
}

#[tokio::test]
async fn a_role_under_a_kept_name_waits_for_the_operators_word_and_then_binds() -> Result<()> {
    let world = with_kept_names().await?;
    let operator = &world.gateway.operator;
    let add = ["org", "add", "acme", "cat", "--role=read", "--same-accounts", "--done-on-the-hub"];
    for (kind, name) in [("org", "acme"), ("token", "cat")] {
        ensure_refused(operator.run(&add).await, &[&format!("{name} owns repositories")])?;
        operator.run(&[kind, "create", name, "--same-accounts"]).await?;
    }
    operator.run(&add).await?;
    let model = through(&world, "hf_cat", "acme/one");
    model.refs().await?;
    ensure!(is_refused(model.delete().await), "the reader may write");
    Ok(())
}

#[tokio::test]
async fn verify_lists_the_owners_whose_known_tokens_cannot_write() -> Result<()> {
    let legacy =
        &["--user=dan:hf_dan:acme", "--user=dan:hf_reader:acme", "--read-only-tokens=hf_reader"];
    let world = World::with(Setup { legacy, ..Setup::default() }).await?;
    for id in ["acme/one", "dan/one"] {
        through(&world, "hf_dan", id).at(&world.legacy.url).create(true).await?;
    }
    through(&world, "hf_reader", "dan/one").refs().await?;
    world.switch_all().await?;
    let listed =
        async || anyhow::Ok(world.migrate(&["verify"]).await?["owners_without_tokens"].take());
    ensure!(listed().await? == json!(["acme", "dan"]));
    import(&world, "hf_dan dan acme", &["--only=dan"]).await?;
    ensure!(listed().await? == json!(["acme"]));
    Ok(())
}

#[tokio::test]
async fn verify_does_not_take_a_local_token_for_that_of_its_namesake_on_the_hub() -> Result<()> {
    let world = World::start().await?;
    secret(&world, "lab/one").await?;
    world.switch_all().await?;
    for user in ["bob", "dora"] {
        let token = world.gateway.operator.run(&["token", "create", user, "--new-user"]).await?;
        through(&world, token.trim(), &format!("{user}/ours")).create(true).await?;
    }
    through(&world, BOB, "bob/theirs").at(&world.legacy.url).create(true).await?;
    world.switch_all().await?;
    let listed = world.migrate(&["verify"]).await?["owners_without_tokens"].take();
    ensure!(listed == json!(["bob"]), "it lists {listed}");
    Ok(())
}

#[tokio::test]
async fn verify_names_the_members_who_were_away_during_the_migration() -> Result<()> {
    let (world, liar) =
        World::with_liar(Setup { legacy: &["--user=cy:hf_cy:lab"], ..Setup::default() }).await?;
    secret(&world, "lab/one").await?;
    world.switch_all().await?;
    let verify = async || world.gateway.operator.run(&["migrate", "verify"]).await;
    let said = verify().await?;
    ensure!(said.contains("No token yet  the members lab/cy;"), "{said}");

    let unlisted =
        liar.tell(lab_cluster::Lie::refuse(|_, path| path.ends_with("/members"), 404, ""));
    let said = verify().await?;
    ensure!(said.contains("NOT CHECKED   who lacks a token in lab:"), "{said}");
    unlisted.end();
    through(&world, "hf_cy", "lab/one").refs().await?;
    let report = world.migrate(&["verify"]).await?;
    ensure!(
        report["members_without_tokens"] == json!([]) && report["members_unknown"] == json!([])
    );
    Ok(())
}
