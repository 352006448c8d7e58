//! In a repository that was salvaged or recovered, a legacy token has only what the operator grants.

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, LEGACY_TOKEN, Lie};
use lab_driver::Client;
use serde_json::json;
use tessera_accounts::TokenId;
use tessera_chunking::Sha256;

use crate::attachment::restart_with;
use crate::restores::{back_up, restore};
use crate::rights::{ensure_closed, ensure_readable, import, is_refused, through};
use crate::salvage::legacy_id;
use crate::trials::{copy_all, lose_and_salvage, with_three};
use crate::withdrawn::CAT;
use crate::world::{ADA, BOB, World, ensure_refused, write_note};

/// Lets Ada's token into what is salvaged or recovered.
pub(crate) const GRANT_ADA: &str = "--grant=5b1ffd1744699ece";

pub(crate) fn id_of(token: &str) -> String {
    TokenId::of(Sha256::of(token.as_bytes())).to_string()
}

/// Shows a token to the gateway, and grants it a repository.
pub(crate) async fn grant(world: &World, repository: &str, token: &str) -> Result<()> {
    show(world, token).await?;
    world.migrate(&["grant", repository, &id_of(token)]).await.map(drop)
}

/// Returns once a token has been examined, which its first read or write does not wait for.
pub(crate) async fn show(world: &World, token: &str) -> Result<()> {
    Ok(Client::new(&world.gateway.url).token(token).get("/api/whoami-v2").await.map(drop)?)
}

async fn lists(world: &World, token: &str, repository: &str) -> Result<bool> {
    let client = Client::new(&world.gateway.url).token(token);
    Ok(client.list("/api/models?author=lab").await?.iter().any(|it| it["id"] == repository))
}

#[tokio::test]
async fn a_token_has_what_was_last_granted_to_it_with_the_hub_or_without() -> Result<()> {
    let (mut world, _liar) = with_three().await?;
    ensure_readable(&through(&world, CAT, "lab/c")).await?;
    // A read does not wait for the examination, and one that ends after the loss is a newcomer's.
    show(&world, CAT).await?;
    copy_all(&world).await?;
    lose_and_salvage(&world, "lab/c").await?;
    let model = through(&world, CAT, "lab/c");
    for has_hub in [true, false] {
        ensure_closed(&model).await?;
        ensure!(!lists(&world, CAT, "lab/c").await? && lists(&world, ADA, "lab/c").await?);
        ensure!(is_refused(model.duplicate("cat/copy").await), "Cat may copy it");

        world.migrate(&["grant", "lab/c", &format!("{}:read", id_of(CAT))]).await?;
        ensure_readable(&model).await?;
        ensure!(lists(&world, CAT, "lab/c").await?);
        ensure!(is_refused(write_note(&model, "mine").await), "Cat may write");
        grant(&world, "lab/c", CAT).await?;
        write_note(&model, &format!("mine, {has_hub}")).await?;
        world.migrate(&["grant", "lab/c", &format!("{}:none", id_of(CAT))]).await?;
        if has_hub {
            world.switch_all().await?;
            world.turn_off().await?;
            restart_with(&mut world.gateway, None).await?;
        }
    }
    ensure_readable(&through(&world, ADMIN_TOKEN, "lab/c")).await
}

#[tokio::test]
async fn the_owners_tokens_are_listed_and_a_grant_gives_no_more_than_a_role() -> Result<()> {
    let (world, liar) = with_three().await?;
    for token in [ADA, BOB, CAT, "hf_reader"] {
        show(&world, token).await?;
    }
    copy_all(&world).await?;
    let id = legacy_id(&world.direct("lab/c")).await?;
    world.direct("lab/c").delete().await?;
    let salvage =
        async |grants: &str| world.migrate(&["salvage", "lab/c", &id, "--grant", grants]).await;
    ensure_refused(salvage(&id_of("hf_unseen")).await, &["there is no token"])?;
    ensure_refused(salvage(&id_of(BOB)).await, &["acts for lab"])?;
    ensure_refused(salvage(&format!("{}:reed", id_of(CAT))).await, &["ID:read"])?;
    salvage(&[CAT, "hf_reader"].map(id_of).join(",")).await?;

    let listed = world.migrate(&["grant", "lab/c"]).await?;
    let rows = listed.as_array().context("no list")?.iter();
    let rows = Vec::from_iter(rows.map(|it| json!([it["user"], it["granted"], it["at_most"]])));
    let expected =
        json!([["ada", null, "write"], ["cat", "write", "write"], ["dan", "write", "read"]]);
    ensure!(json!(rows) == expected, "{listed}");
    let reader = through(&world, "hf_reader", "lab/c");
    ensure_readable(&reader).await?;
    ensure!(is_refused(write_note(&reader, "mine").await), "a reader may write");
    let _left = crate::ceilings::leave_on_the_hub(&liar, "cat");
    world.gateway.operator.run(&["org", "remove", "lab", "cat"]).await?;
    ensure_closed(&through(&world, CAT, "lab/c")).await
}

#[tokio::test]
async fn a_limit_that_no_trial_could_find_outlasts_a_salvage() -> Result<()> {
    for has_only_a_hash in [false, true] {
        let (mut world, liar) = with_three().await?;
        match has_only_a_hash {
            true => {
                let line = format!("sha256:{} cat lab", Sha256::of(CAT.as_bytes()));
                import(&world, &line, &[]).await?;
            }
            false => ensure_readable(&through(&world, CAT, "lab/a")).await?,
        }
        copy_all(&world).await?;
        world.legacy.process.launch.arguments.push("--narrow-tokens=hf_cat:lab/a".into());
        world.legacy.process.restart().await?;
        // With another operator token, a kept token cannot be decrypted.
        let _renewed = liar.tell(Lie::demoted("hf_renewed", LEGACY_TOKEN));
        for node in [&mut world.gateway, &mut world.worker] {
            node.process
                .launch
                .environment
                .push(("TESSERA_LEGACY_TOKEN".into(), "hf_renewed".into()));
            node.process.restart().await?;
        }
        lose_and_salvage(&world, "lab/c").await?;
        ensure!(
            is_refused(write_note(&through(&world, CAT, "lab/c"), "mine").await),
            "Cat may write"
        );
        write_note(&world.model("lab/c"), "Ada may").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_gives_back_no_grant_and_no_right_that_an_import_has_taken() -> Result<()> {
    let (mut world, _liar) = with_three().await?;
    copy_all(&world).await?;
    lose_and_salvage(&world, "lab/c").await?;
    grant(&world, "lab/c", CAT).await?;
    ensure_readable(&through(&world, CAT, "lab/c")).await?;
    write_note(&through(&world, ADA, "lab/c"), "before").await?;
    back_up(&world).await?;
    world.migrate(&["grant", "lab/c", &format!("{}:none", id_of(CAT))]).await?;
    import(&world, &format!("{ADA} ada lab:read"), &[]).await?;
    restore(&mut world).await?;
    ensure_closed(&through(&world, CAT, "lab/c")).await?;
    ensure_readable(&through(&world, ADA, "lab/c")).await?;
    ensure!(is_refused(write_note(&through(&world, ADA, "lab/c"), "after").await), "Ada may write");
    Ok(())
}
