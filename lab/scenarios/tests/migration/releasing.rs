//! What `verify` cannot see for itself, the operator lists or waives.

use anyhow::{Result, ensure};
use lab_cluster::Lie;
use lab_driver::{Client, Protocol};
use lab_scenarios::eventually;
use lab_scenarios::files::noise;
use tessera_chunking::Sha256;

use crate::git::rename;
use crate::verifying::inventory;
use crate::world::{BOB, Setup, WEIGHTS, World, ensure_file, ensure_refused, weights, write_note};

const ID: &str = "ada/model";

#[tokio::test]
async fn an_old_name_in_the_inventory_outlives_the_hub_or_fails_verify() -> Result<()> {
    let (mut world, liar) =
        World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    for (old, new) in [("ada/unused", ID), ("ada/denied", "ada/other")] {
        world.old_model(old).await?;
        ensure!(rename(world.direct(old).client(), old, new).await == 200);
    }
    world.model("ada/denied").refs().await.ok();
    let denial = liar.tell(Lie::no_repository("ada/denied"));
    world.switch_all().await?;
    let (_file, names) = inventory("ada/unused\nada/denied\n")?;
    ensure_refused(world.migrate(&["verify", &names]).await, &["ada/denied", "not-found: "])?;

    denial.end();
    ensure!(world.migrate(&["verify", &names]).await?["legacy_can_be_turned_off"] == true);
    world.legacy.process.kill();
    for old in ["ada/unused", "ada/denied"] {
        let url = format!("{}/{old}/resolve/main/note.txt", world.gateway.url);
        ensure!(reqwest::get(url).await?.text().await? == "first", "{old} is forgotten");
    }
    Ok(())
}

async fn import(world: &World, line: &str) -> Result<()> {
    let (file, _) = inventory(line)?;
    world.migrate(&["import-tokens", &file.path().to_string_lossy()]).await.map(drop)
}

#[tokio::test]
async fn a_token_in_the_inventory_that_no_gateway_has_kept_fails_verify() -> Result<()> {
    let mut world = World::start().await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    let (_file, list) = inventory(&format!("{ID}\ntoken hf_ada\ntoken {BOB}\n"))?;
    let refusal =
        format!("{:#}", world.migrate(&["verify", &list]).await.expect_err("Bob's is unknown"));
    let named = |token: &str| refusal.contains(&format!("sha256:{}", Sha256::of(token.as_bytes())));
    ensure!(named(BOB) && !named("hf_ada") && !refusal.contains(BOB), "{refusal}");

    import(&world, &format!("{BOB} bob")).await?;
    ensure!(world.migrate(&["verify", &list]).await?["legacy_can_be_turned_off"] == true);
    world.legacy.process.kill();
    Ok(Client::new(&world.gateway.url).token(BOB).get("/api/whoami-v2").await.map(drop)?)
}

#[tokio::test]
async fn a_token_that_is_known_only_by_its_hash_is_shown_revoked_or_waived() -> Result<()> {
    let id = crate::grants::id_of(BOB);
    let ways_out =
        [&[][..], &["token", "revoke", &id], &["migrate", "waive", "tokens", "unknown-rights"]];
    for way_out in ways_out {
        let mut world = World::start().await?;
        world.old_model(ID).await?;
        world.switch_all().await?;
        import(&world, &format!("sha256:{} bob", Sha256::of(BOB.as_bytes()))).await?;
        ensure_refused(world.migrate(&["verify"]).await, &["only their hashes", &id])?;
        match way_out {
            [] => import(&world, &format!("{BOB} bob")).await?,
            command => drop(world.gateway.operator.run(command).await?),
        }
        world.turn_off().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_late_commit_that_adds_a_purged_file_fails_verify() -> Result<()> {
    for is_uploaded in [true, false] {
        let mut world = World::start().await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        world.switch_all().await?;
        model.push(Protocol::WholeFile, "main", "draft.bin", weights(1)).await?;
        model.large_files().await?;
        model.purge_all(&[0, 1].map(|seed| Sha256::of(&weights(seed)).to_string())).await?;
        // This one only inherits a purged file.
        write_note(&direct, "late").await?;
        world.migrate(&["verify"]).await?;

        direct.push(Protocol::WholeFile, "main", "final.bin", weights(1)).await?;
        ensure_refused(world.migrate(&["verify"]).await, &["pushed-after-purge: ", "final.bin"])?;
        match is_uploaded {
            true => drop(model.push(Protocol::WholeFile, "main", "again.bin", weights(1)).await?),
            false => drop(world.migrate(&["waive", ID, "pushed-after-purge"]).await?),
        }
        world.turn_off().await?;
    }
    Ok(())
}

async fn waive_what_is_named(world: &World) -> Result<()> {
    let waive = async || Ok(world.migrate(&["waive", ID, "missing-file"]).await.is_ok());
    eventually("a file is named, and then waived", waive).await
}

#[tokio::test]
async fn a_file_that_was_given_up_while_the_storage_was_unmounted_is_not_lost() -> Result<()> {
    let (mut world, liar) = World::with_liar(Setup::default()).await?;
    let (model, other) = (world.old_model(ID).await?, world.direct("ada/other"));
    other.create(false).await?;
    other.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    world.migrate(&["start", "--repository=ada/other"]).await?;
    world.wait().await?;
    let unmounted = liar.tell(Lie::refuse(|_, path| path.starts_with("/storage/"), 404, ""));
    world.migrate(&["start"]).await?;
    waive_what_is_named(&world).await?;
    world.wait().await?;
    ensure_refused(world.migrate(&["verify"]).await, &["missing-file: ", "is mounted"])?;

    unmounted.end();
    ensure_refused(world.migrate(&["verify"]).await, &["missing-file: ", "serves it again"])?;
    world.migrate(&["waive", ID, "missing-file", "--withdraw"]).await?;
    world.turn_off().await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn a_hub_that_has_lost_every_file_is_released_by_a_second_waiver() -> Result<()> {
    let mut world = World::start().await?;
    let direct = world.direct(ID);
    direct.create(false).await?;
    for seed in 0..30 {
        let path = format!("{seed}.bin");
        let pushed = direct.push(Protocol::WholeFile, "main", &path, noise(seed, 2000)).await?;
        std::fs::remove_file(world.legacy.file(&pushed.pointer.sha256))?;
    }
    world.migrate(&["start"]).await?;
    world.blocked_by("missing-file").await?;
    let status = world.migrate(&["status", ID]).await?.to_string();
    ensure!(status.contains("up to 10 more files"), "{status}");
    eventually("all are waived", async || {
        world.migrate(&["waive", ID, "missing-file"]).await.ok();
        Ok(world.stage(ID).await? == "switched")
    })
    .await?;
    world.wait().await?;
    ensure_refused(world.migrate(&["verify"]).await, &["30 files were given up"])?;
    world.migrate(&["waive", ID, "missing-file"]).await?;
    world.turn_off().await.map(drop)
}

#[tokio::test]
async fn a_round_goes_on_with_the_tokens_where_its_worker_died() -> Result<()> {
    let users = Vec::from_iter((0..300).map(|number| format!("--user=user{number}:hf_{number}")));
    let legacy = Vec::from_iter(users.iter().map(String::as_str));
    let nodes = &["--legacy-token-lifetime=1h", "--migration-lease=2s"];
    let mut world = World::with(Setup { legacy: &legacy, nodes, bug: None }).await?;
    world.old_model(ID).await?;
    world.switch_all().await?;
    import(&world, &String::from_iter((0..300).map(|it| format!("hf_{it} user{it}\n")))).await?;

    let saved = world.worker.gates.close("verify-between-tokens")?;
    let verify = world.gateway.operator.command(&["migrate", "verify"])?.spawn()?;
    saved.reached().await?;
    world.worker.process.kill();
    // A second pass would stop at this gate again.
    world.worker.process.restart().await?;
    ensure!(verify.wait_with_output().await?.status.success());
    Ok(())
}

#[tokio::test]
async fn an_undelete_withdraws_a_verdict_that_has_not_compared_its_repository() -> Result<()> {
    let world = World::start().await?;
    let (early, late) = (world.old_model("ada/early").await?, world.old_model("ada/late").await?);
    world.switch_all().await?;
    early.delete().await?;
    let direct = crate::world::write_note(&world.direct("ada/early"), "direct").await?;
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    late.delete().await?;
    for (id, phase) in [("ada/late", "verified"), ("ada/early", "switched")] {
        world.gateway.operator.run(&["undelete", id]).await?;
        assert_eq!(world.migrate(&["status"]).await?["phase"], phase);
    }
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    crate::world::ensure_file(&early, &direct, crate::world::NOTE, b"direct").await
}

#[tokio::test]
async fn a_verdict_stands_while_the_hub_refuses_the_operator() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    model.delete().await?;
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    let _revoked = liar.tell(Lie::refuse(|_, _| true, 401, ""));
    world.gateway.operator.run(&["undelete", ID]).await?;
    assert_eq!(world.migrate(&["status"]).await?["phase"], "verified");
    Ok(())
}
