//! What the operator has taken from a legacy token, neither the hub nor an import gives back. And until the
//! hub is off, no role is lowered without it.

use anyhow::{Result, ensure};
use lab_cluster::{LEGACY_TOKEN, LegacyHub, Liar, Lie, Lying, Node};
use lab_scenarios::eventually;
use serde_json::json;
use tessera_accounts::{Access, Account, Accounts};

use crate::attachment::restart_with;
use crate::grants::show;
use crate::kept_tokens::metadata_at;
use crate::rights::{
    SHORT_MEMORY, ensure_closed, ensure_readable, import, is_refused, secret, through,
};
use crate::withdrawn::{CAT, is_listed_as_valid, is_whoami, with_cat};
use crate::world::{ADA, Setup, World, ensure_refused, write_note};

/// Uses a token until a gateway has heard the hub on it again, and has recorded that.
async fn hear_again(world: &World, liar: &Liar, token: &str) -> Result<()> {
    let asked = liar.tell(Lie::edit(is_whoami, |_| ()));
    eventually("the hub has been asked again and again", async || {
        through(world, token, "").client().get("/api/whoami-v2").await?;
        Ok(asked.times() > 16)
    })
    .await
}

/// Limits a role in `lab` as 0.3 did, without the hub's agreement. The node then starts as after an upgrade.
pub(crate) async fn limit_as_before(
    node: &mut Node,
    user: &str,
    role: Option<Access>,
) -> Result<()> {
    let accounts = Accounts::new(metadata_at(node).await?, []);
    match role {
        Some(role) => {
            accounts.create_shared("lab", Account::Organisation { is_local: false }).await?;
            accounts.create_shared(user, Account::shared_user()).await?;
            accounts.add_member("lab", user, role).await?
        }
        None => accounts.remove_member("lab", user).await?,
    }
    node.process.restart().await
}

/// Has the hub say that this user belongs to nothing.
pub(crate) fn leave_on_the_hub(liar: &Liar, user: &'static str) -> Lying {
    liar.tell(Lie::edit(is_whoami, move |answer| {
        if answer["name"] == user {
            answer["orgs"] = json!([]);
        }
    }))
}

const REMOVE_CAT: [&str; 4] = ["org", "remove", "lab", "cat"];

#[tokio::test]
async fn a_member_is_removed_only_once_the_hub_agrees_and_returns_only_by_the_hub() -> Result<()> {
    let (world, liar) = with_cat(SHORT_MEMORY).await?;
    let (operator, model) = (&world.gateway.operator, through(&world, CAT, "lab/one"));
    for word in [&[][..], &["--done-on-the-hub"]] {
        let removal = operator.run(&[&REMOVE_CAT, word].concat()).await;
        ensure_refused(removal, &["gives this one more", "remove cat from lab there"])?;
    }
    ensure_readable(&model).await?;
    let left = leave_on_the_hub(&liar, "cat");
    operator.run(&REMOVE_CAT).await?;
    ensure_closed(&model).await?;
    left.end();
    eventually("the hub's role counts", async || Ok(model.refs().await.is_ok())).await
}

#[tokio::test]
async fn a_role_that_no_token_shows_is_lowered_only_on_the_operators_word() -> Result<()> {
    let setup = Setup { legacy: &["--user=cat:hf_cat:lab"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "lab/one").await?;
    let operator = &world.gateway.operator;
    let lower = ["org", "add", "lab", "cat", "--role=read", "--same-accounts"];
    for command in [&REMOVE_CAT[..], &lower] {
        ensure_refused(operator.run(command).await, &["--done-on-the-hub"])?;
    }
    show(&world, CAT).await?;
    let _down = liar.tell(Lie::refuse(|_, _| true, 503, ""));
    ensure_refused(operator.run(&REMOVE_CAT).await, &["--done-on-the-hub"])?;
    operator.run(&[&REMOVE_CAT[..], &["--done-on-the-hub"]].concat()).await.map(drop)
}

#[tokio::test]
async fn a_member_becomes_a_reader_only_once_a_token_that_writes_is_refused_there() -> Result<()> {
    let legacy = &[
        "--user=cat:hf_cat:lab",
        "--user=dan:hf_dan:lab",
        "--user=eve:hf_eve:lab",
        "--reading-members=dan:lab",
        "--read-only-tokens=hf_eve",
    ];
    let world = World::with(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "lab/one").await?;
    for (user, refusal) in
        [("cat", Some("gives this one more")), ("dan", None), ("eve", Some("--done-on-the-hub"))]
    {
        let token = format!("hf_{user}");
        if user == "dan" {
            through(&world, &token, "dan/own").at(&world.legacy.url).create(true).await?;
        }
        show(&world, &token).await?;
        let lower = ["org", "add", "lab", user, "--role=read", "--same-accounts"];
        match (world.gateway.operator.run(&lower).await, refusal) {
            (outcome, Some(refusal)) => ensure_refused(outcome, &[refusal])?,
            (outcome, None) => _ = outcome?,
        }
    }
    Ok(())
}

#[tokio::test]
async fn once_the_hub_is_off_the_operator_lowers_its_users_roles() -> Result<()> {
    let (mut world, _liar) = with_cat(&[]).await?;
    world.turn_off().await?;
    let (operator, model) = (&world.gateway.operator, through(&world, CAT, "lab/one"));
    operator.run(&["org", "add", "lab", "cat", "--role=read", "--same-accounts"]).await?;
    ensure!(is_refused(write_note(&model, "mine").await) && is_refused(model.delete().await));
    ensure_readable(&model).await?;
    operator.run(&REMOVE_CAT).await?;
    ensure_closed(&model).await
}

#[tokio::test]
async fn a_member_whom_an_earlier_release_removed_stays_out_until_added_again() -> Result<()> {
    let (mut world, liar) = with_cat(SHORT_MEMORY).await?;
    secret(&world, "lab/waiting").await?;
    limit_as_before(&mut world.gateway, "cat", None).await?;
    let models = ["lab/one", "lab/waiting"].map(|id| through(&world, CAT, id));
    hear_again(&world, &liar, CAT).await?;
    for model in &models {
        ensure_closed(model).await?;
    }
    world.gateway.operator.run(&["org", "add", "lab", "cat", "--same-accounts"]).await?;
    for model in &models {
        ensure_readable(model).await?;
    }
    Ok(())
}

/// A gateway has seen Cat's token, and neither Kitty's nor Ada's other one. None of them falls due.
async fn with_known_cat() -> Result<(World, Liar)> {
    let legacy = &["--user=cat:hf_cat:lab", "--user=ada:hf_other:lab", "--user=kitty:hf_kitty:lab"];
    let setup = Setup { legacy, nodes: &["--legacy-token-lifetime=1h"], bug: None };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "lab/one").await?;
    world.switch_all().await?;
    show(&world, CAT).await?;
    Ok((world, liar))
}

#[tokio::test]
async fn a_role_does_not_pass_to_the_next_holder_of_its_users_name() -> Result<()> {
    let legacy = &["--user=dan:hf_first", "--user=dan:hf_second"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "lab/one").await?;
    world.switch_all().await?;
    world.gateway.operator.run(&["org", "add", "lab", "dan", "--same-accounts"]).await?;
    show(&world, "hf_first").await?;
    ensure_readable(&through(&world, "hf_first", "lab/one")).await?;
    let _closed = liar.tell(Lie::demoted("hf_first", "hf_unknown"));
    let model = through(&world, "hf_second", "lab/one");
    ensure_closed(&model).await?;
    import(&world, "hf_second dan", &["--same-accounts"]).await?;
    ensure_readable(&model).await
}

#[tokio::test]
async fn an_unsettled_limit_follows_its_users_id_into_what_has_not_switched() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--user=kitty:hf_kitty:lab"];
    let (mut world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    secret(&world, "lab/one").await?;
    let _ids = liar.tell(Lie::edit(is_whoami, |answer| {
        if answer["name"] == "cat" || answer["name"] == "kitty" {
            answer["id"] = json!("7");
        }
    }));
    show(&world, CAT).await?;
    limit_as_before(&mut world.gateway, "cat", None).await?;
    let model = through(&world, "hf_kitty", "lab/one");
    ensure_closed(&model).await?;
    world.gateway.operator.run(&["org", "add", "lab", "kitty", "--same-accounts"]).await?;
    ensure_readable(&model).await
}

/// Kitty may be Cat under a new name.
#[tokio::test]
async fn a_limit_that_the_hub_lacks_keeps_new_members_out_until_it_is_settled() -> Result<()> {
    let (mut world, liar) = with_known_cat().await?;
    limit_as_before(&mut world.gateway, "cat", None).await?;
    let kittys = through(&world, "hf_kitty", "lab/one");
    ensure_closed(&kittys).await?;
    ensure_readable(&through(&world, "hf_other", "lab/one")).await?;
    world.worker.process.restart().await?;
    ensure!(world.turn_off().await.is_err(), "nobody is told");
    let _left = leave_on_the_hub(&liar, "cat");
    world.gateway.operator.run(&REMOVE_CAT).await?;
    world.turn_off().await?;
    eventually("Kitty is in", async || Ok(kittys.refs().await.is_ok())).await?;
    ensure_closed(&through(&world, CAT, "lab/one")).await
}

#[tokio::test]
async fn a_removal_shows_no_users_token_to_a_hub_that_is_not_the_stores() -> Result<()> {
    let (mut world, _liar) = with_known_cat().await?;
    let other = LegacyHub::start_with(&["--user=cat:hf_cat:lab"]).await?;
    let stranger = Liar::in_front_of(&other.url).await?;
    let shown = stranger.tell(Lie::edit(is_whoami, |_| {}).sparing(LEGACY_TOKEN));
    restart_with(&mut world.gateway, Some(&stranger.url)).await?;
    ensure!(world.gateway.operator.run(&REMOVE_CAT).await.is_err());
    assert_eq!(shown.times(), 0);
    Ok(())
}

#[tokio::test]
async fn a_token_that_was_imported_to_read_stays_so_whatever_the_hub_says() -> Result<()> {
    let (world, liar) = with_cat(SHORT_MEMORY).await?;
    import(&world, "hf_cat cat lab", &["--read-only"]).await?;
    import(&world, "hf_ada ada lab:read", &[]).await?;
    for token in [CAT, ADA] {
        hear_again(&world, &liar, token).await?;
        let model = through(&world, token, "lab/one");
        ensure!(is_refused(write_note(&model, "mine").await), "{token} may write");
        ensure_readable(&model).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_token_that_was_imported_for_one_repository_reads_no_other_before_the_switch()
-> Result<()> {
    let world = World::start().await?;
    secret(&world, "ada/one").await?;
    secret(&world, "ada/two").await?;
    import(&world, "hf_ada ada", &["--only=ada/one"]).await?;
    ensure_readable(&world.model("ada/one")).await?;
    ensure_closed(&world.model("ada/two")).await
}

#[tokio::test]
async fn an_import_neither_revives_a_token_nor_strips_its_roles() -> Result<()> {
    let (mut world, liar) = with_cat(SHORT_MEMORY).await?;
    let model = through(&world, CAT, "lab/one");
    let _revoked = liar.tell(Lie::demoted(CAT, "hf_unknown"));
    eventually("the token has ended", async || {
        Ok(is_refused(model.refs().await) && !is_listed_as_valid(&world, "cat").await?)
    })
    .await?;
    world.turn_off().await?;
    import(&world, "hf_ada ada\nhf_cat cat lab", &[]).await?;
    ensure!(is_refused(model.refs().await), "the token works again");
    ensure_readable(&world.model("lab/one")).await
}

#[tokio::test]
async fn an_import_does_not_give_back_a_role_that_the_hub_took_away() -> Result<()> {
    let (mut world, liar) = with_cat(SHORT_MEMORY).await?;
    let model = through(&world, CAT, "lab/one");
    let _left = liar.tell(Lie::edit(is_whoami, |it| it["orgs"] = json!([])));
    eventually("the role has ended", async || Ok(is_refused(model.refs().await))).await?;
    world.turn_off().await?;
    import(&world, "hf_cat cat lab", &[]).await?;
    ensure_closed(&model).await
}

#[tokio::test]
async fn an_unsettled_limit_keeps_new_members_out_of_what_has_not_switched() -> Result<()> {
    let (mut world, liar) = with_known_cat().await?;
    secret(&world, "lab/unswitched").await?;
    limit_as_before(&mut world.gateway, "cat", None).await?;
    let kittys = through(&world, "hf_kitty", "lab/unswitched");
    ensure_closed(&kittys).await?;
    ensure_readable(&through(&world, "hf_other", "lab/unswitched")).await?;
    let _left = leave_on_the_hub(&liar, "cat");
    world.gateway.operator.run(&REMOVE_CAT).await?;
    eventually("Kitty is in", async || Ok(kittys.refs().await.is_ok())).await
}
