//! Real git and git-lfs through a gateway, in front of a legacy hub whose repositories are git.

use std::ops::Deref;

use anyhow::{Result, ensure};
use lab_cluster::{Liar, Lie, Node};
use lab_driver::{Client, Protocol};
use lab_scenarios::{GitClone, eventually};
use serde_json::json;
use tessera_chunking::Sha256;

use crate::world::{
    ADA, BOB, NOTE, Setup, WEIGHTS, World, catching, ensure_file, ensure_head, ensure_refused,
    status, texts, weights, write_note,
};

pub(crate) const ID: &str = "lab/code";

/// A clone in which the note can be changed.
#[derive(Clone)]
pub(crate) struct Checkout(GitClone);

impl Deref for Checkout {
    type Target = GitClone;

    fn deref(&self) -> &GitClone {
        &self.0
    }
}

impl Checkout {
    pub(crate) async fn of(world: &World, id: &str, token: &str) -> Result<Self> {
        Self::with(&world.gateway, id, token, "").await
    }

    pub(crate) async fn with(gateway: &Node, id: &str, token: &str, options: &str) -> Result<Self> {
        GitClone::new(gateway, id, token, options).await.map(Self)
    }

    /// Commits a note and pushes it. Returns the commit's id.
    pub(crate) async fn push_note(&self, text: &str, options: &str) -> Result<String> {
        self.run(&format!(
            "printf {text} > {NOTE}; git add .; git commit -qm {text}; git push -q {options}; git rev-parse HEAD"
        ))
        .await
    }
}

pub(crate) async fn world_with_git(setup: Setup<'_>) -> Result<(World, Liar)> {
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..setup }).await?;
    world.old_model(ID).await?;
    Ok((world, liar))
}

pub(crate) async fn switch_with_the_word(world: &World) -> Result<()> {
    world.migrate(&["start"]).await?;
    // `wait` would give a hub that seems to have gone backwards a minute to recover.
    eventually("everything has switched", async || {
        let status = world.migrate(&["status"]).await?;
        ensure!(!status["blocked"].to_string().contains("went-backwards"), "{status}");
        Ok(status["phase"] == "switched")
    })
    .await
}

pub(crate) async fn copy(world: &World) -> Result<()> {
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await
}

#[tokio::test]
async fn a_clone_keeps_working_through_the_switch_and_with_the_hub_off() -> Result<()> {
    let (mut world, _liar) = world_with_git(Setup::default()).await?;
    let model = world.model(ID);
    let (checkout, mut head) = (Checkout::of(&world, ID, ADA).await?, String::new());
    for stage in 1..=4 {
        let by_api = model.push(Protocol::Xet, "main", "api.bin", weights(10 + stage)).await?;
        ensure!(checkout.run("git pull -q; git rev-parse HEAD").await? == by_api.commit);
        // Over a megabyte that git itself carries, which it sends without a length.
        let work = checkout.path("");
        std::fs::write(work.join("git.bin"), weights(stage))?;
        std::fs::write(work.join("inline.dat"), weights(20 + stage))?;
        checkout.run(&format!("git lfs track git.bin api.bin; git tag -am Note v{stage}")).await?;
        head = checkout.push_note(&format!("stage{stage}"), "--follow-tags").await?;
        ensure_head(&model, &head, &format!("stage{stage}")).await?;
        let fresh = Checkout::of(&world, ID, BOB).await?;
        ensure!(std::fs::read(fresh.path("git.bin"))? == weights(stage));
        match stage {
            1 => copy(&world).await?,
            2 => {
                for command in ["plan", "status"] {
                    let by_git = &world.migrate(&[command]).await?["only_there"]["by_git"];
                    ensure!(texts(by_git, "what") == ["models/lab/code"], "{command}: {by_git}");
                    let text = world.gateway.operator.run(&["migrate", command]).await?;
                    ensure!(text.contains("Used by git   models/lab/code"), "{text}");
                }
                let refs = checkout.run("git ls-remote | sort | md5sum").await?;
                switch_with_the_word(&world).await?;
                ensure!(checkout.run("git ls-remote | sort | md5sum").await? == refs);
            }
            3 => {
                ensure_file(&world.direct(ID), "main", NOTE, b"stage2").await?;
                ensure!(world.turn_off().await?.is_empty());
            }
            _ => _ = fresh.run("git fsck --strict; test $(git cat-file -t v1) = tag").await?,
        }
    }
    ensure_head(&model, &head, "stage4").await?;
    ensure_file(&model, "main", "git.bin", &weights(4)).await?;
    ensure_file(&model, "main", "inline.dat", &weights(24)).await?;
    ensure_file(&model, "v2", "git.bin", &weights(1)).await
}

async fn forced_pushes_and_deletions_explain_themselves(setup: Setup<'_>) -> Result<()> {
    let (mut world, _liar) = world_with_git(setup).await?;
    let (model, checkout) = (world.model(ID), Checkout::of(&world, ID, ADA).await?);
    checkout
        .run("git tag -am Old moved; git tag gone; git push -q --tags origin HEAD:refs/heads/side")
        .await?;
    let dropped = checkout.push_note("dropped", "origin HEAD HEAD:refs/heads/back").await?;
    copy(&world).await?;
    checkout.run("git push -q origin :side :gone :back; git reset -q --hard HEAD~").await?;
    let head = checkout.push_note("kept", "--force").await?;
    checkout.run("git tag -fam New moved; git push -qf origin moved HEAD:refs/heads/back").await?;
    switch_with_the_word(&world).await?;
    world.turn_off().await?;
    for revision in ["main", "moved", "back"] {
        ensure!(model.info(revision).await?["sha"] == head, "{revision} is wrong");
    }
    ensure!([status(model.info("side").await), status(model.info("gone").await)] == [404; 2]);
    ensure_file(&model, &dropped, NOTE, b"dropped").await
}
catching!(forced_pushes_and_deletions_explain_themselves,
    an_unrecorded_rewrite: "BUG_REWRITE_UNRECORDED" => "went-backwards");

#[tokio::test]
async fn forced_pushes_explain_themselves_across_renames() -> Result<()> {
    // Each is a list of pushes, with a rename at each bar.
    for story in [
        "HEAD~:refs/tags/v HEAD:refs/tags/v :v | HEAD~2:refs/tags/v",
        "HEAD~:refs/tags/v | HEAD:refs/tags/v |",
        "HEAD~:refs/tags/v | HEAD:refs/tags/v HEAD~:refs/tags/v |",
        "HEAD~:main |",
    ] {
        let (world, _liar) = world_with_git(Setup::default()).await?;
        let (checkout, mut name) = (Checkout::of(&world, ID, ADA).await?, ID.to_owned());
        checkout.push_note("one", "").await?;
        checkout.push_note("two", "").await?;
        let url = checkout.run("git remote get-url origin").await?;
        for (renames, pushes) in story.split('|').enumerate() {
            if renames > 0 {
                let old = std::mem::replace(&mut name, format!("ada/name-{renames}"));
                let names = serde_json::json!({ "fromRepo": old, "toRepo": name });
                world.model(&old).client().post("/api/repos/move", &names).await?;
            }
            for push in pushes.split_whitespace() {
                checkout.run(&format!("git push -qf {} {push}", url.replace(ID, &name))).await?;
            }
        }
        world.switch_all().await.map_err(|error| error.context(story))?;
        ensure!(world.model(&name).refs().await? == world.direct(&name).refs().await?, "{story}");
    }
    Ok(())
}

async fn a_stale_listing_does_not_lose_a_push(setup: Setup<'_>) -> Result<()> {
    let (world, liar) = world_with_git(setup).await?;
    let (direct, checkout) = (world.direct(ID), Checkout::of(&world, ID, ADA).await?);
    checkout.run("git checkout -qb side; git push -qu origin side").await?;
    copy(&world).await?;
    let stale = Lie::refs(ID, direct.refs().await?);
    let pushed = checkout.push_note("pushed", "").await?;
    let stale = liar.tell(stale);
    ensure!(switch_with_the_word(&world).await.is_err(), "the stale listing was believed");
    world.blocked_by("went-backwards").await?;
    stale.end();
    world.switch_all().await?;
    ensure!(world.model(ID).info("side").await?["sha"] == pushed);
    Ok(())
}
catching!(a_stale_listing_does_not_lose_a_push,
    an_unrecorded_push: "BUG_PUSH_UNRECORDED" => "was believed");

async fn a_push_that_misses_the_switch_is_not_acknowledged(setup: Setup<'_>) -> Result<()> {
    let (mut world, _liar) = world_with_git(setup).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    let gate = world.gateway.gates.close("passed-before-forward")?;
    let pushing = checkout.clone();
    let pushing = tokio::spawn(async move { pushing.push_note("late", "").await });
    gate.reached().await?;
    switch_with_the_word(&world).await?;
    gate.open();
    ensure_refused(pushing.await?, &["moved to new storage while this write was on its way"])?;
    ensure_file(&world.model(ID), "main", NOTE, b"first").await?;
    let late = checkout.run("git rev-parse HEAD").await?;
    world.turn_off().await?;
    ensure_file(&world.model(ID), &format!("legacy-main-{late:.12}"), NOTE, b"late").await
}
catching!(a_push_that_misses_the_switch_is_not_acknowledged,
    a_lost_note_ignored: "BUG_LOST_NOTE_IGNORED" => "it succeeded");

#[tokio::test]
async fn a_forced_push_whose_answer_is_lost_is_recorded_all_the_same() -> Result<()> {
    let (world, liar) = world_with_git(Setup::default()).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    copy(&world).await?;
    let _lost = liar.tell(Lie::disown(|_, path| path.ends_with("/git-receive-pack"), 502));
    checkout.run("git reset -q --hard HEAD~").await?;
    ensure_refused(
        checkout.push_note("forced", "--force").await,
        &["may or may not have happened"],
    )?;
    switch_with_the_word(&world).await?;
    ensure_head(&world.model(ID), &checkout.run("git rev-parse HEAD").await?, "forced").await
}

#[tokio::test]
async fn refs_that_were_fetched_before_the_switch_are_not_sent_after_it() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let checkout = Checkout::of(&world, ID, ADA).await?;
    let gate = world.gateway.gates.close("passed-after-read")?;
    let list = "git -c protocol.version=0 ls-remote origin main";
    let fetching = tokio::spawn(async move { checkout.run(list).await });
    gate.reached().await?;
    switch_with_the_word(&world).await?;
    let newer = write_note(&world.model(ID), "newer").await?;
    gate.open();
    ensure!(fetching.await??.starts_with(&newer));
    Ok(())
}

#[tokio::test]
async fn a_fetch_that_the_switch_overtakes_is_served_all_the_same() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let head = write_note(&world.model(ID), "last").await?;
    let url = format!("{}/{ID}.git/git-upload-pack", world.gateway.url);
    let request = reqwest::Client::new().post(url).bearer_auth(ADA);
    let request = request.header("content-type", "application/x-git-upload-pack-request");
    let fetch = request.body(format!("0032want {head}\n00000009done\n")).send();
    let gate = world.gateway.gates.close("passed-after-read")?;
    let (reply, ()) = lab_scenarios::overtake(gate, fetch, switch_with_the_word(&world)).await?;
    let reply = reply?.bytes().await?;
    ensure!(reply.starts_with(b"0008NAK\nPACK"), "{}", reply.escape_ascii());
    Ok(())
}

#[tokio::test]
async fn so_is_a_push_that_it_overtakes_before_the_hub_has_been_sent_anything() -> Result<()> {
    for gate in ["git-before-passing", "passed-push-before-beginning"] {
        let (world, _liar) = world_with_git(Setup::default()).await?;
        let checkout = Checkout::of(&world, ID, ADA).await?;
        // Its pack takes many pieces, and is too short for git to ask before it sends that.
        std::fs::write(checkout.path("noise.txt"), lab_scenarios::files::noise(1, 800_000))?;
        checkout.run("git add noise.txt").await?;
        let (gate, push) = (world.gateway.gates.close(gate)?, checkout.push_note("late", ""));
        let (head, ()) = lab_scenarios::overtake(gate, push, switch_with_the_word(&world)).await?;
        ensure_head(&world.model(ID), &head?, "late").await?;
    }
    Ok(())
}

#[tokio::test]
async fn git_gives_away_no_blocked_file_of_any_commit() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let (direct, operator) = (world.direct(ID), &world.gateway.operator);
    let checkout = Checkout::of(&world, ID, ADA).await?;
    world.old_model("lab/other").await?;
    write_note(&direct, "secret").await?;
    write_note(&direct, "mended").await?;
    let (secret, large) = (Sha256::of(b"secret").to_string(), Sha256::of(&weights(0)).to_string());
    operator.run(&["block", "add", &secret]).await?;
    ensure_refused(checkout.run("git fetch").await, &["a file that the operator has blocked"])?;
    Checkout::of(&world, "lab/other", ADA).await?;

    // Its owner takes it out of the history. Of a large file, git has only the pointer.
    checkout.push_note("clean", "--force").await?;
    operator.run(&["block", "add", &large]).await?;
    checkout.run("git fetch").await.map(drop)
}

#[tokio::test]
async fn a_private_repository_is_the_hubs_to_guard_and_stays_hidden_after_its_switch() -> Result<()>
{
    let (world, _liar) = world_with_git(Setup::default()).await?;
    let id = "lab/private";
    world.direct(id).create(true).await?;
    let clone = async |id, token| Checkout::of(&world, id, token).await.map(drop);
    Checkout::of(&world, id, ADA).await?.push_note("own", "").await?;
    ensure_refused(clone(id, BOB).await, &["not found"])?;
    let ours = world.gateway.operator.run(&["token", "create", "ada", "--same-accounts"]).await?;
    ensure_refused(clone(id, ours.trim()).await, &["knows only its own tokens"])?;
    ensure_refused(Checkout::of(&world, ID, BOB).await?.push_note("bob", "").await, &["403"])?;

    switch_with_the_word(&world).await?;
    clone(id, ADA).await?;
    let told = format!("{:#}", clone(id, BOB).await.unwrap_err());
    ensure!(told.contains("not found") && !told.contains("moved"), "{told}");
    // The hub still has what is deleted here.
    world.model(id).delete().await?;
    ensure_refused(clone(id, ADA).await, &["not found"])
}

pub(crate) async fn rename(client: &Client, from: &str, to: &str) -> u16 {
    status(client.post("/api/repos/move", &json!({ "fromRepo": from, "toRepo": to })).await)
}

#[tokio::test]
async fn a_switch_does_not_outwait_a_rename_that_the_hub_is_slow_to_make() -> Result<()> {
    let (mut world, liar) = world_with_git(Setup::default()).await?;
    copy(&world).await?;
    let is_rename = |_: &_, path: &str| path == "/api/repos/move";
    let slow = liar.tell(Lie::late(std::time::Duration::from_secs(13)).only(is_rename));
    let (model, renamed) = (world.model(ID), world.model("ada/renamed"));
    let (answer, switched) = tokio::join!(rename(model.client(), ID, renamed.id()), async {
        slow.told(1).await?;
        world.switch_all().await
    });
    switched?;
    assert_eq!(answer, 200);
    world.switch_all().await?;
    world.turn_off().await?;
    ensure_head(&renamed, &write_note(&renamed, "second").await?, "second").await
}

#[tokio::test]
async fn a_rename_is_passed_on_and_takes_git_and_the_history_with_it() -> Result<()> {
    let (mut world, _liar) = world_with_git(Setup::default()).await?;
    let (ada, checkout) = (world.model(ID).client().clone(), Checkout::of(&world, ID, ADA).await?);
    ensure!(rename(&ada.token(BOB), ID, "bob/code").await == 403);
    ensure!(rename(&ada, ID, "lab/second").await == 200);
    copy(&world).await?;
    world.model("lab/taken").create(false).await?;
    ensure!(rename(&ada, "lab/second", "lab/taken").await == 409);
    ensure!(rename(&ada, "lab/second", "lab/third").await == 200);
    checkout.push_note("passed", "").await?;
    switch_with_the_word(&world).await?;
    checkout.push_note("switched", "").await?;
    ensure!(rename(&ada, "lab/third", "lab/fourth").await == 200);
    checkout.push_note("again", "").await?;
    world.turn_off().await?;
    let head = checkout.push_note("renamed", "").await?;
    let first = ada.request(reqwest::Method::GET, &format!("/api/models/{ID}")).send().await?;
    ensure!(first.headers()["location"] == "/api/models/lab/fourth");
    ensure_head(&world.model("lab/fourth"), &head, "renamed").await
}

#[tokio::test]
async fn a_creation_waits_for_a_rename_that_is_taking_its_name() -> Result<()> {
    let (world, _liar) = world_with_git(Setup::default()).await?;
    copy(&world).await?;
    let (ada, new) = (world.model(ID).client().clone(), world.model("lab/new"));
    let renamed = world.gateway.gates.close("passed-rename-noted")?;
    let waiting = world.gateway.gates.close("noted-write-before-wait")?;
    let renaming = tokio::spawn(async move { rename(&ada, ID, "lab/new").await });
    renamed.reached().await?;
    let creating = tokio::spawn(async move { status(new.create(false).await) });
    waiting.reached().await?;
    renamed.open();
    ensure!(renaming.await? == 200);
    waiting.open();
    ensure!(creating.await? == 409);
    ensure_file(&world.model("lab/new"), "main", WEIGHTS, &weights(0)).await
}
