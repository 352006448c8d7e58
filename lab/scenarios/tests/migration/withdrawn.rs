//! Rights that have been taken away stop working, however their holder times a request.

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use lab_cluster::{LEGACY_TOKEN, Liar, Lie};
use lab_driver::{Content, Protocol};
use lab_scenarios::{eventually, overtake};
use reqwest::Method;
use serde_json::{Value, json};
use tessera_chunking::Sha256;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::git::rename;
use crate::grants::show;
use crate::restores::{back_up, restore};
use crate::rights::{
    SHORT_MEMORY, ensure_closed, ensure_readable, import, is_refused, secret, through,
};
use crate::world::{
    ADA, BOB, Setup, WEIGHTS, World, ensure_refused, first_large_file, weights, write_note,
};

/// The token of `cat`, who belongs to `lab`.
pub(crate) const CAT: &str = "hf_cat";
const LONG_MEMORY: &[&str] = &["--legacy-token-lifetime=1h"];

/// A world in which the private `lab/one` has switched, and Cat has read it.
pub(crate) async fn with_cat(nodes: &[&str]) -> Result<(World, Liar)> {
    let setup = Setup { legacy: &["--user=cat:hf_cat:lab"], nodes, bug: None };
    let (world, liar) = World::with_liar(setup).await?;
    secret(&world, "lab/one").await?;
    ensure_readable(&through(&world, CAT, "lab/one")).await?;
    show(&world, CAT).await?;
    world.switch_all().await?;
    Ok((world, liar))
}

pub(crate) fn is_whoami(_: &Method, path: &str) -> bool {
    path == "/api/whoami-v2"
}

pub(crate) async fn is_listed_as_valid(world: &World, user: &str) -> Result<bool> {
    let tokens = world.gateway.operator.json(&["token", "list", user, "--all"]).await?;
    tokens[0]["valid"].as_bool().context("the token is not listed")
}

/// A request of Cat's whose head the gateway has read, and whose body has not ended.
struct Held {
    connection: BufReader<TcpStream>,
}

impl Held {
    async fn begin(world: &World, request: &str, start: &str) -> Result<Self> {
        let host = world.gateway.url.trim_start_matches("http://");
        let mut held = Self { connection: BufReader::new(TcpStream::connect(host).await?) };
        let head = format!(
            "{request} HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {CAT}\r\n\
             Transfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n"
        );
        held.connection.write_all(head.as_bytes()).await?;
        ensure!(held.line().await?.contains("100") && held.line().await?.trim().is_empty());
        held.send(start).await?;
        Ok(held)
    }

    /// Returns the first line of the reply.
    async fn finish(mut self, rest: &Value) -> Result<String> {
        self.send(&rest.to_string()).await?;
        self.send("").await?;
        self.line().await
    }

    async fn send(&mut self, text: &str) -> Result<()> {
        Ok(self.connection.write_all(format!("{:x}\r\n{text}\r\n", text.len()).as_bytes()).await?)
    }

    async fn line(&mut self) -> Result<String> {
        let mut line = String::new();
        self.connection.read_line(&mut line).await?;
        Ok(line)
    }
}

#[tokio::test]
async fn a_request_that_was_held_open_is_judged_when_it_ends() -> Result<()> {
    let (world, liar) = with_cat(LONG_MEMORY).await?;
    let file = Content::from(weights(0)).pointer().await;
    let batch = json!({ "operation": "download", "objects": [{ "oid": file.sha256, "size": 0 }] });
    let header = "{\"key\":\"header\",\"value\":{\"summary\":\"Late\"}}\n";
    let edit = json!({ "key": "file", "value": { "path": "setup.py", "content": "" } });
    let requests = [
        ("POST /lab/one.git/info/lfs/objects/batch", " ", batch),
        ("POST /api/models/lab/one/paths-info/main", " ", json!({ "paths": [WEIGHTS] })),
        ("POST /api/models/lab/one/duplicate", " ", json!({ "repository": "cat/loot" })),
        ("POST /api/models/lab/one/commit/main", header, edit),
        ("POST /api/models/lab/one/branch/side", " ", json!({})),
        ("PUT /api/models/lab/one/settings", " ", json!({ "private": false })),
        ("POST /api/repos/create", " ", json!({ "name": "lab/two" })),
        ("DELETE /api/repos/delete", " ", json!({ "name": "lab/one" })),
    ];
    let mut held = Vec::new();
    for (request, start, _) in &requests {
        held.push(Held::begin(&world, request, start).await?);
    }
    let _left = crate::ceilings::leave_on_the_hub(&liar, "cat");
    world.gateway.operator.run(&["org", "remove", "lab", "cat"]).await?;
    for (held, (request, _, rest)) in held.into_iter().zip(&requests) {
        let reply = held.finish(rest).await?;
        ensure!(reply.contains(" 403 ") || reply.contains(" 404 "), "{request} got {reply}");
    }
    Ok(())
}

#[tokio::test]
async fn requests_that_arrive_together_all_wait_for_the_hubs_new_word() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--guests=bob:ada/waiting", "--delay=30ms"];
    let nodes = &["--legacy-token-lifetime=500ms"];
    let (mut world, liar) = World::with_liar(Setup { legacy, nodes, bug: None }).await?;
    secret(&world, "lab/one").await?;
    world.switch_all().await?;
    // Otherwise the worker might be the first to hear of it.
    world.worker.process.kill();
    secret(&world, "ada/waiting").await?;
    let rooted = world.model("ada/waiting");
    let file = rooted.push(Protocol::WholeFile, "main", "rooted.bin", weights(1)).await?.pointer;
    let (member, guest) = (through(&world, CAT, "lab/one"), through(&world, BOB, "ada/waiting"));
    member.refs().await?;
    guest.batch_download(&file).await?;

    let _revoked = liar.tell(Lie::demoted(CAT, "hf_unknown").only(is_whoami));
    let is_batch = |_: &_, path: &str| path.ends_with("/objects/batch");
    let _dismissed = liar.tell(Lie::demoted(BOB, "hf_unknown").only(is_batch));
    // This waits for nothing but the lifetime to pass.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let downloads = join_all((0..8).map(|_| guest.batch_download(&file))).await;
    ensure!(downloads.into_iter().all(is_refused), "a former guest was let in");
    let reads = join_all((0..8).map(|_| member.refs())).await;
    ensure!(reads.into_iter().all(is_refused), "a revoked token was let in");
    Ok(())
}

#[tokio::test]
async fn what_cannot_be_undone_needs_a_fresh_yes_and_reading_does_not() -> Result<()> {
    let (world, liar) = with_cat(LONG_MEMORY).await?;
    let model = through(&world, CAT, "lab/one");
    let sha256 = first_large_file(&model).await?;
    let publish = async || {
        let request = model.client().request(Method::PUT, "/api/models/lab/one/settings");
        request.json(&json!({ "private": false })).send().await.map(|it| it.status().as_u16())
    };
    let attempts = async || {
        let (deleted, purged, published) =
            tokio::join!(model.delete(), model.purge(&sha256), publish());
        let status = |outcome: lab_driver::Result<()>| outcome.err().and_then(|it| it.status());
        [status(deleted), status(purged), published.ok()]
    };
    let outage = liar.tell(Lie::refuse(|_, _| true, 503, ""));
    ensure!(attempts().await == [Some(503); 3]);
    ensure_readable(&model).await?;
    outage.end();

    let _revoked = liar.tell(Lie::demoted(CAT, "hf_unknown"));
    ensure!(attempts().await == [Some(401); 3]);
    ensure_readable(&world.model("lab/one")).await
}

#[tokio::test]
async fn a_member_whom_the_hub_has_made_a_reader_deletes_nothing() -> Result<()> {
    for id in ["lab/one", "lab/renamed", "lab/new"] {
        let (mut world, _liar) = with_cat(LONG_MEMORY).await?;
        let model = through(&world, CAT, id);
        match id {
            "lab/renamed" => assert_eq!(rename(model.client(), "lab/one", id).await, 200),
            "lab/new" => model.create(true).await?,
            _ => {}
        }
        world.legacy.process.launch.arguments.push("--reading-members=cat:lab".into());
        world.legacy.process.restart().await?;
        ensure!(is_refused(model.delete().await), "{id} is deleted");
    }
    Ok(())
}

#[tokio::test]
async fn a_token_that_the_hub_revokes_ends_without_being_shown_again() -> Result<()> {
    let (world, liar) = with_cat(SHORT_MEMORY).await?;
    let mistake = liar.tell(Lie::demoted(CAT, "hf_unknown"));
    eventually("it has ended", async || Ok(!is_listed_as_valid(&world, "cat").await?)).await?;
    mistake.end();
    eventually("a false refusal is put right", async || is_listed_as_valid(&world, "cat").await)
        .await
}

#[tokio::test]
async fn a_lap_asks_about_more_tokens_than_it_reads_ahead() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--user=dan:hf_dan:lab"];
    let (world, liar) = World::with_liar(Setup { legacy, nodes: SHORT_MEMORY, bug: None }).await?;
    let _few = world.worker.gates.close("lap-reads-one-text-ahead")?;
    show(&world, CAT).await?;
    show(&world, "hf_dan").await?;
    for (user, token) in [("cat", CAT), ("dan", "hf_dan")] {
        let _revoked = liar.tell(Lie::demoted(token, "hf_unknown"));
        eventually("it has ended", async || Ok(!is_listed_as_valid(&world, user).await?)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_token_is_tried_again_at_a_switch_and_in_verify() -> Result<()> {
    let legacy = &["--user=cat:hf_cat:lab", "--user=dan:hf_dan:lab"];
    let setup = Setup { legacy, nodes: LONG_MEMORY, bug: None };
    let (mut world, liar) = World::with_liar(setup).await?;
    secret(&world, "lab/one").await?;
    let models = [CAT, "hf_dan"].map(|token| through(&world, token, "lab/one"));
    for (model, token) in models.iter().zip([CAT, "hf_dan"]) {
        ensure_readable(model).await?;
        show(&world, token).await?;
    }
    let first = liar.tell(Lie::demoted(CAT, "hf_unknown"));
    world.switch_all().await?;
    ensure!(!is_listed_as_valid(&world, "cat").await?, "it outlived the switch");
    // Only one lie is told to a request, so the hub itself must now forget both.
    first.end();
    world.legacy.process.launch.arguments.retain(|it| legacy.iter().all(|user| it != user));
    world.legacy.process.restart().await?;
    world.turn_off().await?;
    ensure!(!is_listed_as_valid(&world, "dan").await?, "it outlived the hub");
    world.gateway.process.restart().await?;
    for model in &models {
        ensure_closed(model).await?;
    }
    ensure_readable(&world.model("lab/one")).await
}

#[tokio::test]
async fn a_revocation_counts_although_it_cannot_be_recorded() -> Result<()> {
    let (mut world, liar) = with_cat(SHORT_MEMORY).await?;
    world.worker.process.kill();
    let _stuck = world.gateway.gates.close("token-before-storing")?;
    let left = Lie::edit(is_whoami, |it| it["orgs"] = json!([]));
    for (token, lie) in [(CAT, Lie::demoted(CAT, "hf_unknown")), (ADA, left)] {
        let (model, _told) = (through(&world, token, "lab/one"), liar.tell(lie));
        eventually("it is refused", async || Ok(is_refused(model.refs().await))).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_wait_for_the_metadata_is_not_taken_for_the_hubs_silence() -> Result<()> {
    // Every wait for a record that cannot be stored outlasts this grace.
    let (mut world, _liar) = with_cat(&[SHORT_MEMORY[0], "--legacy-token-grace=100ms"]).await?;
    world.worker.process.kill();
    let stuck = world.gateway.gates.close("token-before-storing")?;
    let asking = async {
        loop {
            show(&world, CAT).await?;
        }
    };
    tokio::select! {
        failed = asking => return failed,
        reached = stuck.reached() => reached?,
    }
    show(&world, CAT).await
}

#[tokio::test]
async fn a_slow_yes_does_not_undo_a_later_no() -> Result<()> {
    let (world, liar) = with_cat(LONG_MEMORY).await?;
    let storing = world.worker.gates.close("token-before-storing")?;
    // This leaves Cat's as the only token that the worker can be storing.
    let tokens = world.gateway.operator.json(&["token", "list", "ada"]).await?;
    let ada = tokens[0]["id"].as_str().context("no token")?;
    world.gateway.operator.run(&["token", "revoke", ada]).await?;
    let revoke = async {
        let revoked = liar.tell(Lie::demoted(CAT, "hf_unknown"));
        ensure!(is_refused(through(&world, CAT, "lab/one").delete().await));
        Ok(revoked)
    };
    let (verified, _revoked) = overtake(storing, world.migrate(&["verify"]), revoke).await?;
    verified?;
    ensure!(!is_listed_as_valid(&world, "cat").await?, "the token works again");
    Ok(())
}

#[tokio::test]
async fn a_gateways_old_trial_does_not_undo_a_demotion_that_verify_found() -> Result<()> {
    let (mut world, liar) = with_cat(&["--legacy-token-lifetime=2s"]).await?;
    world.legacy.process.launch.arguments.push("--reading-members=cat:lab".into());
    world.legacy.process.restart().await?;
    world.migrate(&["verify"]).await?;
    world.worker.process.kill();
    let (model, asked) = (through(&world, CAT, "lab/one"), liar.tell(Lie::edit(is_whoami, |_| ())));
    eventually("the gateway has asked twice", async || {
        model.refs().await?;
        Ok(asked.times() > 1)
    })
    .await?;
    ensure!(is_refused(write_note(&model, "mine").await), "Cat may write again");
    Ok(())
}

#[tokio::test]
async fn verify_does_not_pass_while_whoami_is_down_for_users() -> Result<()> {
    let (world, liar) = with_cat(LONG_MEMORY).await?;
    let _down = liar.tell(Lie::refuse(is_whoami, 503, "").sparing(LEGACY_TOKEN));
    ensure_refused(world.migrate(&["verify"]).await, &["does not say whether token"])
}

#[tokio::test]
async fn one_false_refusal_in_the_last_verify_locks_nobody_out() -> Result<()> {
    let (mut world, liar) = with_cat(LONG_MEMORY).await?;
    let mistake = liar.tell(Lie::refuse(is_whoami, 401, "").sparing(LEGACY_TOKEN).once());
    world.turn_off().await?;
    ensure!(mistake.times() == 1);
    for user in ["ada", "cat"] {
        ensure!(is_listed_as_valid(&world, user).await?, "{user} is locked out");
    }
    Ok(())
}

#[tokio::test]
async fn a_hub_that_is_retired_behind_a_403_ends_no_token_though_it_never_named_the_operator()
-> Result<()> {
    let (world, liar) = World::with_liar(Setup { nodes: SHORT_MEMORY, ..Setup::default() }).await?;
    let retired = liar.tell(Lie::refuse(|_, _| true, 403, ""));
    retired.told(16).await?;
    ensure!(is_listed_as_valid(&world, "ada").await?, "Ada is locked out");
    Ok(())
}

#[tokio::test]
async fn an_imported_token_ends_when_the_hub_revokes_it_or_else_verify_names_it() -> Result<()> {
    let (mut world, liar) = with_cat(LONG_MEMORY).await?;
    let hash = Sha256::of(b"hf_dan").to_string();
    import(&world, &format!("{BOB} bob\nsha256:{hash} dan"), &[]).await?;
    let _revoked = liar.tell(Lie::demoted(BOB, "hf_unknown"));
    let named = ["about 1 of them", &format!(": {} of dan", &hash[..16])];
    crate::world::ensure_refused(world.migrate(&["verify"]).await, &named)?;
    world.migrate(&["waive", "tokens", "unknown-rights"]).await?;
    world.turn_off().await?;
    ensure!(!is_listed_as_valid(&world, "bob").await?, "it outlived the hub");
    Ok(())
}

#[tokio::test]
async fn a_restore_without_the_hub_keeps_what_the_hub_last_said_of_a_token() -> Result<()> {
    let leaves_lab = || {
        Lie::edit(is_whoami, |it| {
            if it["name"] == "cat" {
                it["orgs"] = json!([])
            }
        })
    };
    let is_revoked = || Lie::demoted(CAT, "hf_unknown");
    for (loss, is_taken_back) in
        [(is_revoked(), false), (leaves_lab(), false), (is_revoked(), true)]
    {
        let (mut world, liar) = with_cat(LONG_MEMORY).await?;
        world.migrate(&["verify"]).await?;
        back_up(&world).await?;
        let loss = liar.tell(loss);
        world.migrate(&["verify"]).await?;
        let _lasting = (!is_taken_back).then_some(loss);
        world.turn_off().await?;
        restore(&mut world).await?;
        let may_read = ensure_readable(&through(&world, CAT, "lab/one")).await.is_ok();
        ensure!(may_read == is_taken_back, "Cat may read: {may_read}");
        ensure_readable(&world.model("lab/one")).await?;
    }
    Ok(())
}
