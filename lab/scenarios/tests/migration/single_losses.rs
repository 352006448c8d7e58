//! A member whom the hub shuts out of one switched repository loses that one, and nothing else.

use anyhow::{Result, ensure};
use lab_cluster::{Liar, Lie, Lying};
use lab_scenarios::eventually;

use crate::attachment::restart_with;
use crate::grants::show;
use crate::restores::{back_up, restore};
use crate::rights::{ensure_closed, ensure_readable, is_refused, secret, through};
use crate::withdrawn::CAT;
use crate::world::{BOB, Setup, World, write_note};

/// Cat has passed his trials in five of `lab`'s repositories, and has then made one in Tessera.
async fn with_five() -> Result<(World, Liar)> {
    let legacy =
        &["--user=cat:hf_cat:lab", "--user=dan:hf_reader:lab", "--reading-members=dan:lab"];
    let nodes = &["--legacy-token-lifetime=1s", "--legacy-token-grace=1h"];
    let (world, liar) = World::with_liar(Setup { legacy, nodes, bug: None }).await?;
    for name in 'a'..='e' {
        secret(&world, &format!("lab/{name}")).await?;
    }
    show(&world, CAT).await?;
    world.switch_all().await?;
    through(&world, CAT, "cat/here").create(true).await?;
    Ok((world, liar))
}

/// Has the hub treat Cat's token like this `other` in the repositories with these one-letter names.
fn take(liar: &Liar, names: &'static str, other: &str) -> Lying {
    let is_taken =
        move |_: &_, path: &str| names.chars().any(|it| path.contains(&format!("/lab/{it}")));
    liar.tell(Lie::demoted(CAT, other).only(is_taken))
}

async fn until_refused(world: &World, id: &str) -> Result<()> {
    let model = through(world, CAT, id);
    eventually("he is refused", async || Ok(is_refused(write_note(&model, "mine").await))).await
}

async fn until_he_writes(world: &World, ids: &[&str]) -> Result<()> {
    for id in ids {
        let model = through(world, CAT, id);
        eventually("he writes", async || Ok(write_note(&model, "mine").await.is_ok())).await?;
    }
    Ok(())
}

#[tokio::test]
async fn he_keeps_the_others_and_gets_that_one_back_if_the_hub_relents() -> Result<()> {
    for (other, may_read) in [(BOB, false), ("hf_reader", true)] {
        let (world, liar) = with_five().await?;
        let taken = take(&liar, "e", other);
        until_refused(&world, "lab/e").await?;
        until_he_writes(&world, &["lab/a", "lab/d", "cat/here"]).await?;
        through(&world, CAT, "lab/new").create(true).await?;
        let model = through(&world, CAT, "lab/e");
        ensure!(is_refused(model.delete().await), "he deletes it");
        if may_read {
            ensure_readable(&model).await?
        } else {
            ensure_closed(&model).await?
        }
        taken.end();
        until_he_writes(&world, &["lab/e"]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn what_he_has_lost_stays_lost_without_the_hub_whoever_found_that_out() -> Result<()> {
    for has_asked in [true, false] {
        let (mut world, liar) = with_five().await?;
        let _taken = take(&liar, "de", BOB);
        if has_asked {
            until_refused(&world, "lab/e").await?;
        }
        world.turn_off().await?;
        restart_with(&mut world.gateway, None).await?;
        until_he_writes(&world, &["lab/a", "lab/c", "cat/here"]).await?;
        for id in ["lab/d", "lab/e"] {
            ensure_closed(&through(&world, CAT, id)).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_restore_brings_it_back_only_if_the_hub_has_relented() -> Result<()> {
    for has_relented in [false, true] {
        let (mut world, liar) = with_five().await?;
        world.migrate(&["verify"]).await?;
        back_up(&world).await?;
        let taken = take(&liar, "e", BOB);
        world.migrate(&["verify"]).await?;
        let _lasting = (!has_relented).then_some(taken);
        if has_relented {
            until_he_writes(&world, &["lab/e"]).await?;
        }
        world.turn_off().await?;
        restore(&mut world).await?;
        ensure_readable(&world.model("lab/e")).await?;
        until_he_writes(&world, &["lab/a", "cat/here"]).await?;
        let model = through(&world, CAT, "lab/e");
        if has_relented { ensure_readable(&model).await? } else { ensure_closed(&model).await? }
    }
    Ok(())
}

#[tokio::test]
async fn a_token_that_is_narrowed_to_most_of_them_loses_what_was_made_here() -> Result<()> {
    let (world, liar) = with_five().await?;
    let model = through(&world, CAT, "lab/here");
    model.create(true).await?;
    let is_left =
        |path: &str| ["a", "b", "c", "d"].iter().any(|it| path.contains(&format!("/lab/{it}")));
    let _narrowed = liar
        .tell(Lie::demoted(CAT, BOB).only(move |_, path| path.contains("/lab/") && !is_left(path)));
    until_refused(&world, "lab/e").await?;
    for model in [model, through(&world, CAT, "cat/here")] {
        ensure!(is_refused(write_note(&model, "mine").await), "he writes in what was made here");
    }
    until_he_writes(&world, &["lab/a", "lab/d"]).await
}

#[tokio::test]
async fn a_member_who_loses_most_of_what_has_switched_keeps_the_rest() -> Result<()> {
    let (world, liar) = with_five().await?;
    for name in 'f'..='j' {
        secret(&world, &format!("lab/{name}")).await?;
    }
    let _taken = take(&liar, "cde", BOB);
    until_refused(&world, "lab/e").await?;
    until_he_writes(&world, &["cat/here", "lab/a"]).await
}

#[tokio::test]
async fn his_role_may_change_afterwards() -> Result<()> {
    let (world, liar) = with_five().await?;
    // It is one of the two that every examination tries.
    let _taken = take(&liar, "a", BOB);
    through(&world, CAT, "cat/own").at(&world.legacy.url).create(true).await?;
    until_refused(&world, "lab/a").await?;
    until_he_writes(&world, &["cat/here"]).await?;
    let demoted = take(&liar, "bcde", "hf_reader");
    until_refused(&world, "lab/b").await?;
    until_he_writes(&world, &["cat/here"]).await?;
    ensure_readable(&through(&world, CAT, "lab/b")).await?;
    demoted.end();
    until_he_writes(&world, &["lab/b", "cat/here"]).await?;
    ensure_closed(&through(&world, CAT, "lab/a")).await
}

#[tokio::test]
async fn he_keeps_the_others_if_the_hub_makes_no_stand_in() -> Result<()> {
    for status in [403, 429] {
        let (world, liar) = with_five().await?;
        let _closed = liar.tell(Lie::refuse(|_, path| path == "/api/repos/create", status, ""));
        let _taken = take(&liar, "e", BOB);
        until_refused(&world, "lab/e").await?;
        until_he_writes(&world, &["lab/a", "cat/here"]).await?;
    }
    Ok(())
}
