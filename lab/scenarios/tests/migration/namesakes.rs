//! A repository stays with its owner, whoever else comes to have that owner's name.

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Liar, Lie, Lying};
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::eventually;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tessera_metadata::{Key, Record};

use crate::git::rename;
use crate::grants::grant;
use crate::kept_tokens::metadata_of;
use crate::rights::{
    SHORT_MEMORY, ensure_closed, ensure_readable, import, is_refused, secret, through,
};
use crate::salvage::legacy_id;
use crate::withdrawn::is_whoami;
use crate::world::{BOB, Setup, WEIGHTS, World, weights, write_note};

/// Nothing can be made while the hub lists none of the repositories that it had, so it keeps this one.
const BYSTANDER: &str = "lab/bystander";

/// Makes a local `bob`, before any gateway has seen the hub's. Returns his token.
async fn our_bob(world: &World) -> Result<String> {
    let token = world.gateway.operator.run(&["token", "create", "bob", "--new-user"]).await?;
    Ok(token.trim().to_owned())
}

/// Makes a private repository of Bob's on the legacy hub, with `weights(0)`.
async fn bobs_secret(world: &World, id: &str) -> Result<Repository> {
    let direct = through(world, BOB, id).at(&world.legacy.url);
    fill(&direct).await.map(|()| direct)
}

async fn fill(model: &Repository) -> Result<()> {
    model.create(true).await?;
    Ok(model.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await.map(drop)?)
}

/// Copies a private repository of Bob's, with no gateway seeing his token. Returns the hub's id for it.
async fn copy_diary(world: &World) -> Result<String> {
    secret(world, BYSTANDER).await?;
    let info = bobs_secret(world, "bob/diary").await?.info("main").await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    Ok(info["_id"].as_str().context("no id")?.to_owned())
}

async fn lose_diary(world: &World) -> Result<()> {
    Ok(through(world, BOB, "bob/diary").at(&world.legacy.url).delete().await?)
}

async fn salvage_diary(world: &World, id: &str) -> Result<()> {
    world.migrate(&["start", "--repository=bob/diary"]).await?;
    world.blocked_by("denied").await?;
    world.migrate(&["salvage", "bob/diary", id]).await.map(drop)
}

/// Insists that a token gets neither into a salvaged repository, nor into one made under its owner since.
async fn ensure_no_heir(world: &World, salvaged: &Repository) -> Result<()> {
    ensure_closed(salvaged).await?;
    let copy = format!("{}-copy", salvaged.id());
    if through(world, ADMIN_TOKEN, &copy).refs().await.is_err() {
        through(world, ADMIN_TOKEN, salvaged.id()).duplicate(&copy).await?;
    }
    ensure_closed(&salvaged.client().model(&copy)).await
}

#[tokio::test]
async fn a_salvaged_repository_stays_with_the_hubs_account() -> Result<()> {
    let world = World::start().await?;
    secret(&world, "lab/other").await?;
    let ours = our_bob(&world).await?;
    let id = copy_diary(&world).await?;
    ensure_readable(&through(&world, BOB, "bob/diary")).await?;
    lose_diary(&world).await?;
    salvage_diary(&world, &id).await?;
    ensure_closed(&through(&world, BOB, "bob/diary")).await?;
    grant(&world, "bob/diary", BOB).await?;
    ensure_closed(&through(&world, &ours, "bob/diary")).await?;
    ensure_readable(&through(&world, BOB, "bob/diary")).await
}

#[tokio::test]
async fn a_holder_who_is_first_seen_after_the_loss_gets_it_only_on_the_operators_word() -> Result<()>
{
    for has_ids in [false, true] {
        let (world, liar) = with_bobs_tokens().await?;
        let _ids = has_ids.then(|| with_id(&liar, "second"));
        let id = copy_diary(&world).await?;
        lose_diary(&world).await?;
        // The hub's dates are whole seconds, and the newcomer's repository must be the younger.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        // One token comes before anything has noticed the loss, and the other after the salvage.
        bobs_secret(&world, "bob/bait").await?;
        ensure_readable(&through(&world, "hf_first", "bob/bait")).await?;
        salvage_diary(&world, &id).await?;
        for token in ["hf_first", "hf_second"] {
            ensure_no_heir(&world, &through(&world, token, "bob/diary")).await?;
        }
        grant(&world, "bob/diary", "hf_second").await?;
        ensure_closed(&through(&world, "hf_first", "bob/diary")).await?;
        ensure_readable(&through(&world, "hf_second", "bob/diary")).await?;
    }
    Ok(())
}

#[tokio::test]
async fn even_if_the_hub_still_has_an_older_repository_of_theirs() -> Result<()> {
    let (world, liar) = with_bobs_tokens().await?;
    bobs_secret(&world, "bob/older").await?;
    let id = copy_diary(&world).await?;
    lose_diary(&world).await?;
    salvage_diary(&world, &id).await?;
    // The hub's dates are whole seconds.
    let _aged = liar.tell(Lie::edit(
        |_, path| path == "/api/models",
        |page| {
            let listed = page.as_array_mut().into_iter().flatten();
            listed.for_each(|it| it["createdAt"] = json!("2020-01-01T00:00:00.000Z"));
        },
    ));
    ensure_closed(&through(&world, "hf_first", "bob/diary")).await?;
    grant(&world, "bob/diary", "hf_first").await?;
    ensure_readable(&through(&world, "hf_first", "bob/diary")).await
}

/// Has the hub give this date for the making of each repository that `is_meant`.
fn with_date(liar: &Liar, date: &'static str, is_meant: fn(&Value) -> bool) -> Lying {
    liar.tell(Lie::edit(
        |_, path| path.starts_with("/api/models"),
        move |answer| {
            let all = match answer {
                Value::Array(page) => page.as_mut_slice(),
                one => std::slice::from_mut(one),
            };
            let meant = all.iter_mut().filter(|it| is_meant(&it["id"]));
            meant.filter_map(|it| it.get_mut("createdAt")).for_each(|it| *it = json!(date));
        },
    ))
}

const LONG_AGO: &str = "2020-01-01T00:00:00.000Z";

/// Shows a token to the gateway, and waits for the end of its trials, which hold up a listing.
async fn show(world: &World, token: &str) -> Result<()> {
    let client = Client::new(&world.gateway.url).token(token);
    client.get("/api/whoami-v2").await?;
    Ok(client.get("/api/models?author=bob").await.map(drop)?)
}

#[tokio::test]
async fn an_owner_whose_token_comes_between_the_loss_and_the_salvage_needs_a_grant_too()
-> Result<()> {
    for has_ids in [false, true] {
        let (world, liar) = with_bobs_tokens().await?;
        // Either an id or an older repository shows that he is the same Bob.
        let _proof = match has_ids {
            true => with_id(&liar, "first"),
            false => with_date(&liar, LONG_AGO, |id| id == "bob/other"),
        };
        bobs_secret(&world, "bob/other").await?;
        if has_ids {
            show(&world, "hf_second").await?;
        }
        let id = copy_diary(&world).await?;
        lose_diary(&world).await?;
        show(&world, "hf_first").await?;
        world.migrate(&["salvage", "bob/diary", &id]).await?;
        let model = through(&world, "hf_first", "bob/diary");
        ensure_closed(&model).await?;
        grant(&world, "bob/diary", "hf_first").await?;
        write_note(&model, "mine").await?;
        ensure_readable(&model).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_salvage_keeps_the_id_of_an_organisation_whose_members_have_all_left() -> Result<()> {
    let setup = Setup { legacy: BOBS_TOKENS, nodes: SHORT_MEMORY, bug: None };
    let (world, liar) = World::with_liar(setup).await?;
    let first_era = with_id(&liar, "first");
    let direct = through(&world, "hf_first", "acme/secret").at(&world.legacy.url);
    fill(&direct).await?;
    secret(&world, BYSTANDER).await?;
    let id = direct.info("main").await?["_id"].as_str().context("no id")?.to_owned();
    show(&world, "hf_first").await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    direct.delete().await?;
    first_era.end();

    let closure = liar.tell(Lie::edit(is_whoami, |answer| answer["orgs"] = json!([])));
    for _ in 0..10 {
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        show(&world, "hf_first").await?;
    }
    world.migrate(&["salvage", "acme/secret", &id]).await?;
    closure.end();

    let _second_era = with_id(&liar, "second");
    let _moved_in = with_date(&liar, LONG_AGO, |id| id == "acme/old");
    fill(&through(&world, "hf_second", "acme/old").at(&world.legacy.url)).await?;
    ensure_no_heir(&world, &through(&world, "hf_second", "acme/secret")).await
}

#[tokio::test]
async fn an_id_that_an_earlier_release_recorded_is_not_taken_for_older_than_a_loss() -> Result<()> {
    #[derive(Serialize, Deserialize)]
    struct UndatedHolder(String);

    impl Record for UndatedHolder {
        const TABLE: &'static str = "name-holder";
    }

    let (world, liar) = with_bobs_tokens().await?;
    let _ids = with_id(&liar, "second");
    let id = copy_diary(&world).await?;
    lose_diary(&world).await?;
    show(&world, "hf_first").await?;
    let metadata = metadata_of(&world).await?;
    let key = Key::<UndatedHolder>::new(metadata.partition_of(b"bob")).with("bob");
    let recorded = metadata.get(&key).await?.context("no id was recorded")?;
    metadata.put(&key, &recorded.value).await?;
    world.migrate(&["salvage", "bob/diary", &id]).await?;
    show(&world, "hf_first").await?;
    ensure_no_heir(&world, &through(&world, "hf_first", "bob/diary")).await
}

#[tokio::test]
async fn a_repository_of_the_same_date_is_not_an_older_one() -> Result<()> {
    // The catalog has one of them first, whatever its order is.
    for (lost, kept) in [("bob/one", "bob/two"), ("bob/two", "bob/one")] {
        let (world, liar) = with_bobs_tokens().await?;
        let _tie = with_date(&liar, LONG_AGO, |_| true);
        bobs_secret(&world, kept).await?;
        let direct = bobs_secret(&world, lost).await?;
        let id = legacy_id(&direct).await?;
        world.migrate(&["start", "--no-switch"]).await?;
        world.wait().await?;
        direct.delete().await?;
        show(&world, "hf_first").await?;
        world.migrate(&["salvage", lost, &id]).await?;
        let model = through(&world, "hf_first", lost);
        ensure!(is_refused(write_note(&model, "mine").await), "{lost} is not closed");
        grant(&world, lost, "hf_first").await?;
        ensure_readable(&model).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_newcomer_who_is_examined_while_a_salvage_ends_does_not_get_it() -> Result<()> {
    for has_ids in [false, true] {
        let setup = Setup { legacy: BOBS_TOKENS, nodes: SHORT_MEMORY, bug: None };
        let (world, liar) = World::with_liar(setup).await?;
        let _ids = has_ids.then(|| with_id(&liar, "second"));
        let id = copy_diary(&world).await?;
        lose_diary(&world).await?;
        show(&world, "hf_first").await?;
        let naming = world.gateway.gates.close("salvage-before-naming")?;
        let meanwhile = async {
            naming.reached().await?;
            // The first is examined again, and the second is new.
            show(&world, "hf_first").await?;
            show(&world, "hf_second").await?;
            naming.open();
            Ok(())
        };
        let command = ["salvage", "bob/diary", &id];
        tokio::try_join!(world.migrate(&command), meanwhile)?;
        for token in ["hf_first", "hf_second"] {
            ensure_no_heir(&world, &through(&world, token, "bob/diary")).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn nor_does_one_who_is_judged_before_the_salvage_and_recorded_after_it() -> Result<()> {
    let (world, _liar) = with_bobs_tokens().await?;
    let id = copy_diary(&world).await?;
    lose_diary(&world).await?;
    let recording = world.gateway.gates.close("token-before-adoption")?;
    let meanwhile = async {
        recording.reached().await?;
        world.migrate(&["salvage", "bob/diary", &id]).await?;
        recording.open();
        Ok(())
    };
    tokio::try_join!(show(&world, "hf_first"), meanwhile)?;
    ensure_no_heir(&world, &through(&world, "hf_first", "bob/diary")).await
}

#[tokio::test]
async fn nor_does_one_whose_gateway_dies_just_before_or_after_recording_him() -> Result<()> {
    for (has_ids, is_recorded) in [(true, false), (true, true), (false, true)] {
        let (mut world, liar) = with_bobs_tokens().await?;
        let _ids = has_ids.then(|| with_id(&liar, "second"));
        let id = copy_diary(&world).await?;
        lose_diary(&world).await?;
        let recording = world.gateway.gates.close("token-before-adoption")?;
        let meanwhile = async {
            recording.reached().await?;
            world.migrate(&["salvage", "bob/diary", &id]).await?;
            if !is_recorded {
                return Ok(recording);
            }
            let recorded = world.gateway.gates.close("token-after-adoption")?;
            recording.open();
            recorded.reached().await.map(|()| recorded)
        };
        let last = tokio::select! {
            shown = show(&world, "hf_first") => anyhow::bail!("it passed its gate: {shown:?}"),
            last = meanwhile => last?,
        };
        world.gateway.process.kill();
        last.open();
        world.gateway.process.restart().await?;
        let model = through(&world, "hf_first", "bob/diary");
        ensure_no_heir(&world, &model).await?;
        grant(&world, "bob/diary", "hf_first").await?;
        ensure_readable(&model).await?;
    }
    Ok(())
}

#[tokio::test]
async fn nor_does_a_known_token_that_comes_by_the_owners_name_after_the_loss() -> Result<()> {
    let setup = Setup { legacy: BOBS_TOKENS, nodes: SHORT_MEMORY, bug: None };
    let (world, liar) = World::with_liar(setup).await?;
    let outsider = liar.tell(Lie::demoted("hf_first", BOB));
    let direct = through(&world, "hf_second", "acme/plans").at(&world.legacy.url);
    fill(&direct).await?;
    secret(&world, BYSTANDER).await?;
    let id = legacy_id(&direct).await?;
    show(&world, "hf_first").await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    direct.delete().await?;
    outsider.end();
    let model = through(&world, "hf_first", "acme/plans");
    let whoami = || model.client().get("/api/whoami-v2");
    eventually("he has acme", async || Ok(whoami().await?.to_string().contains("acme"))).await?;
    world.migrate(&["salvage", "acme/plans", &id]).await?;
    ensure_no_heir(&world, &model).await
}

#[tokio::test]
async fn the_id_of_a_token_that_is_imported_after_a_salvage_speaks_for_the_next() -> Result<()> {
    let (world, liar) = with_bobs_tokens().await?;
    let _ids = with_id(&liar, "first");
    secret(&world, "lab/other").await?;
    let id = copy_diary(&world).await?;
    lose_diary(&world).await?;
    world.migrate(&["salvage", "bob/diary", &id]).await?;
    import(&world, "hf_first bob", &["--same-accounts"]).await?;
    // This has the hub asked about every token, and waits for the answers.
    world.switch_all().await?;
    world.migrate(&["verify"]).await.ok();
    fill(&through(&world, "hf_second", "bob/new")).await?;
    ensure_closed(&through(&world, "hf_second", "bob/diary")).await
}

#[tokio::test]
async fn a_recovered_repository_stays_with_the_hubs_account() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    secret(&world, "lab/other").await?;
    let ours = our_bob(&world).await?;
    bobs_secret(&world, "bob/diary").await?;
    let lies =
        [Lie::no_repository("bob/diary"), Lie::unlisted("bob/diary")].map(|it| liar.tell(it));
    world.switch_all().await?;
    through(&world, &ours, "bob/diary").create(true).await?;
    drop(lies);
    world.migrate(&["recover", "bob/diary", "bob/old"]).await?;
    ensure_closed(&through(&world, BOB, "bob/old")).await?;
    grant(&world, "bob/old", BOB).await?;
    ensure_closed(&through(&world, &ours, "bob/old")).await?;
    ensure_readable(&through(&world, BOB, "bob/old")).await
}

#[tokio::test]
async fn registering_a_name_gives_nothing_that_the_operator_has_made_under_it() -> Result<()> {
    let world = World::start().await?;
    secret(&world, "lab/other").await?;
    world.switch_all().await?;
    for id in ["bob/weights", "lab/weights"] {
        fill(&through(&world, ADMIN_TOKEN, id)).await?;
    }
    // Neither a repository on the hub nor a plain token for the name makes it the hub's.
    bobs_secret(&world, "bob/bait").await?;
    let ours = world.gateway.operator.create_token("bob").await?;
    ensure_closed(&through(&world, BOB, "bob/weights")).await?;
    ensure_readable(&through(&world, &ours, "bob/weights")).await?;
    ensure_readable(&world.model("lab/weights")).await
}

#[tokio::test]
async fn the_operator_must_say_whose_name_it_is_to_remake_its_only_repository() -> Result<()> {
    let world = World::start().await?;
    secret(&world, "lab/other").await?;
    copy_diary(&world).await?;
    let model = through(&world, ADMIN_TOKEN, "bob/diary");
    model.delete().await?;
    for id in ["bob/diary", "bob/diary", "bob/other"] {
        let refusal = through(&world, ADMIN_TOKEN, id).create(true).await.err();
        ensure!(
            refusal.is_some_and(|it| it.to_string().contains("--same-accounts")),
            "{id} was made"
        );
    }
    world.gateway.operator.run(&["token", "create", "bob", "--same-accounts"]).await?;
    fill(&model).await?;
    ensure_readable(&through(&world, BOB, "bob/diary")).await?;
    fill(&through(&world, BOB, "bob/new")).await
}

#[tokio::test]
async fn a_repository_is_said_to_exist_although_its_owners_name_is_unsettled() -> Result<()> {
    let world = World::start().await?;
    bobs_secret(&world, "bob/notes").await?;
    copy_diary(&world).await?;
    let [diary, notes] = ["bob/diary", "bob/notes"].map(|id| through(&world, ADMIN_TOKEN, id));
    diary.delete().await?;
    fill(&diary).await?;
    notes.delete().await?;
    for (model, status) in [(&notes, 400), (&diary, 409)] {
        let refusal = model.create(true).await.err().context("it was made")?;
        ensure!(refusal.status() == Some(status), "{refusal}");
    }
    Ok(())
}

/// Bob has two tokens that no gateway has seen, and they make him a member of `acme`.
const BOBS_TOKENS: &[&str] =
    &["--user=bob:hf_first:acme", "--user=bob:hf_second:acme", "--user=eve:hf_eve:acme"];

/// Has `whoami` give this id for every account.
fn with_id(liar: &Liar, id: &'static str) -> Lying {
    liar.tell(Lie::edit(is_whoami, move |answer| {
        answer["id"] = json!(id);
        answer["orgs"].as_array_mut().into_iter().flatten().for_each(|it| it["id"] = json!(id));
    }))
}

async fn with_bobs_tokens() -> Result<(World, Liar)> {
    let nodes = &["--legacy-token-lifetime=1h"];
    World::with_liar(Setup { legacy: BOBS_TOKENS, nodes, bug: None }).await
}

#[tokio::test]
async fn a_name_that_is_registered_again_brings_none_of_its_repositories() -> Result<()> {
    let (world, liar) = with_bobs_tokens().await?;
    let first_era = with_id(&liar, "first");
    let ids = ["bob/old", "acme/old"];
    for id in ids {
        fill(&through(&world, "hf_first", id)).await?;
    }
    world.switch_all().await?;
    fill(&through(&world, "hf_first", "bob/new")).await?;
    ensure_readable(&through(&world, BOB, "bob/new")).await?;

    first_era.end();
    let _second_era = with_id(&liar, "second");
    for id in ids.into_iter().chain(["bob/new"]) {
        let model = through(&world, "hf_second", id);
        ensure_closed(&model).await?;
        ensure!(is_refused(model.delete().await));
    }
    import(&world, "hf_second bob", &["--same-accounts"]).await?;
    ensure_readable(&through(&world, "hf_second", "bob/new")).await?;
    ensure_closed(&through(&world, "hf_second", "acme/old")).await
}

#[tokio::test]
async fn nor_does_it_if_its_first_holder_never_showed_a_token() -> Result<()> {
    let (world, liar) = with_bobs_tokens().await?;
    let direct = bobs_secret(&world, "bob/old").await?;
    world.switch_all().await?;
    direct.delete().await?;
    let _second_era = with_id(&liar, "second");
    ensure_closed(&through(&world, "hf_second", "bob/old")).await
}

#[tokio::test]
async fn nor_does_it_on_a_hub_that_gives_no_ids() -> Result<()> {
    let (world, _liar) = with_bobs_tokens().await?;
    let direct = bobs_secret(&world, "bob/old").await?;
    ensure_readable(&through(&world, "hf_first", "bob/old")).await?;
    world.switch_all().await?;
    direct.delete().await?;
    bobs_secret(&world, "bob/old").await?;
    ensure_closed(&through(&world, "hf_second", "bob/old")).await
}

#[tokio::test]
async fn nor_does_it_once_a_repository_of_the_newcomers_has_switched() -> Result<()> {
    let (world, liar) = with_bobs_tokens().await?;
    let direct = bobs_secret(&world, "bob/old").await?;
    world.switch_all().await?;
    direct.delete().await?;
    // The hub's dates are whole seconds.
    let later = json!("2100-01-01T00:00:00.000Z");
    let _young = liar.tell(Lie::edit(
        |_, path| path.starts_with("/api/models"),
        move |answer| {
            let all = match answer {
                Value::Array(page) => page.as_mut_slice(),
                one => std::slice::from_mut(one),
            };
            let dates = all.iter_mut().filter_map(|it| it.get_mut("createdAt"));
            dates.for_each(|date| *date = later.clone());
        },
    ));
    bobs_secret(&world, "bob/bait").await?;
    ensure_readable(&through(&world, ADMIN_TOKEN, "bob/bait")).await?;
    world.switch_all().await?;
    world.migrate(&["waive", "bob/old", "denied"]).await?;
    ensure_closed(&through(&world, "hf_second", "bob/old")).await
}

#[tokio::test]
async fn a_renamed_repository_still_shows_whether_its_owners_name_has_changed_hands() -> Result<()>
{
    for is_the_same_bob in [true, false] {
        let (world, liar) = with_bobs_tokens().await?;
        secret(&world, BYSTANDER).await?;
        let (direct, first) =
            (bobs_secret(&world, "bob/old").await?, through(&world, "hf_first", "bob/old"));
        show(&world, "hf_first").await?;
        world.switch_all().await?;
        assert_eq!(rename(first.client(), "bob/old", "bob/renamed").await, 200);
        let second = through(&world, "hf_second", "bob/renamed");
        if is_the_same_bob {
            let _rotated = liar.tell(Lie::demoted("hf_first", "hf_unknown"));
            show(&world, "hf_second").await?;
            ensure_readable(&second).await?;
        } else {
            direct.delete().await?;
            bobs_secret(&world, "bob/old").await?;
            ensure_closed(&second).await?;
        }
    }
    Ok(())
}

/// Bob and his organisation have a repository each in Tessera, and have never had one on the hub.
async fn with_nothing_on_the_hub() -> Result<(World, Liar, [Repository; 2])> {
    let (world, liar) = with_bobs_tokens().await?;
    secret(&world, BYSTANDER).await?;
    world.switch_all().await?;
    let ids = ["bob/new", "acme/new"];
    for id in ids {
        fill(&through(&world, "hf_first", id)).await?;
    }
    let models = ids.map(|id| through(&world, "hf_second", id));
    Ok((world, liar, models))
}

#[tokio::test]
async fn nor_does_it_there_if_the_hub_never_had_one_of_them() -> Result<()> {
    let (world, liar, models) = with_nothing_on_the_hub().await?;
    let _closed = liar.tell(Lie::demoted("hf_first", "hf_unknown"));
    for model in &models {
        ensure_closed(model).await?;
    }
    import(&world, "hf_second bob", &["--same-accounts"]).await?;
    ensure_readable(&models[0]).await?;
    ensure_closed(&models[1]).await
}

#[tokio::test]
async fn verify_fails_until_the_operator_has_decided_on_an_owners_next_token() -> Result<()> {
    for is_the_same_bob in [true, false] {
        let (mut world, liar, models) = with_nothing_on_the_hub().await?;
        let _rotated = liar.tell(Lie::demoted("hf_first", "hf_unknown"));
        show(&world, "hf_second").await?;
        ensure!(world.turn_off().await.is_err(), "nobody is told");
        if is_the_same_bob {
            import(&world, "hf_second bob acme", &["--same-accounts"]).await?;
            world.turn_off().await?;
            ensure_readable(&models[0]).await?;
        } else {
            world.migrate(&["waive", "tokens", "unknown-rights"]).await?;
            let notes = world.turn_off().await?;
            ensure!(notes.iter().any(|it| it.contains("of bob in bob")), "{notes:?}");
            ensure_closed(&models[0]).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn an_earlier_token_that_still_stands_shows_that_a_name_has_not_changed_hands() -> Result<()>
{
    let (_world, _liar, models) = with_nothing_on_the_hub().await?;
    for model in &models {
        ensure_readable(model).await?;
    }
    Ok(())
}

/// Eve may have registered the organisation anew, and have let Bob in.
#[tokio::test]
async fn one_members_token_does_not_show_that_of_an_organisation_for_another() -> Result<()> {
    let (world, _liar, _) = with_nothing_on_the_hub().await?;
    let model = through(&world, "hf_eve", "acme/new");
    ensure_closed(&model).await?;
    world.gateway.operator.run(&["org", "add", "acme", "eve", "--same-accounts"]).await?;
    ensure_readable(&model).await
}

#[tokio::test]
async fn a_name_that_nothing_is_left_under_passes_to_its_new_holder() -> Result<()> {
    let (world, liar) = with_bobs_tokens().await?;
    let first_era = with_id(&liar, "first");
    through(&world, "hf_first", "bob/any").client().get("/api/whoami-v2").await?;
    first_era.end();
    let _second_era = with_id(&liar, "second");
    bobs_secret(&world, "bob/mine").await?;
    ensure_readable(&through(&world, "hf_second", "bob/mine")).await?;
    world.switch_all().await?;
    ensure_readable(&through(&world, "hf_second", "bob/mine")).await
}
