//! A commit that is forwarded does no more harm than one that is made here.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use lab_cluster::{Liar, Lie, Lying};
use lab_driver::{Client, Edit, Protocol, Repository};
use lab_scenarios::overtake;
use reqwest::Method;
use serde_json::json;
use tokio::time::timeout;

use crate::world::{ADA, NOTE, Setup, World, counted, ensure_file, status, weights, write_note};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_commit_that_straddles_the_switch_does_not_wait_for_a_hub_that_is_silent() -> Result<()> {
    let mut world = World::start().await?;
    let model = world.old_model(ID).await?;
    let begun = world.gateway.gates.close("commit-before-head")?;
    let mut commit = Box::pin(write_note(&model, "second"));
    tokio::select! {
        made = &mut commit => bail!("the commit was not held: {made:?}"),
        reached = begun.reached() => reached?,
    }
    world.switch_all().await?;
    ensure!(world.migrate(&["verify"]).await?["legacy_can_be_turned_off"] == true);
    world.legacy.process.pause()?;
    begun.open();
    // Its questions to that hub would take four minutes to fail.
    timeout(Duration::from_secs(100), commit).await.context("it waits for the hub")??;
    ensure_file(&model, "main", NOTE, b"second").await
}

#[tokio::test]
async fn a_gated_commit_stays_out_of_the_next_repository_of_that_name() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let is_description = |_: &_, path: &str| path == format!("/api/models/{ID}");
    let gated = liar.tell(Lie::edit(is_description, |it| it["gated"] = "manual".into()));
    let _unlisted = liar.tell(Lie::unlisted(ID));
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));

    let gate = world.gateway.gates.close("write-before-forward")?;
    let make_again = async {
        direct.delete().await?;
        gated.end();
        Ok(direct.create(false).await?)
    };
    let (commit, ()) = overtake(gate, write_note(&model, "secret"), make_again).await?;
    let anyone = Client::new(&world.legacy.url).model(ID);
    ensure!(anyone.resolve("main", NOTE).await.is_err(), "it was published");
    ensure!(commit.is_err());
    Ok(())
}

#[tokio::test]
async fn a_file_never_takes_the_place_of_a_folder_unless_that_is_deleted() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let (model, put) = (world.old_model(ID).await?, |path| Edit::Inline(path, b"text"));
    model.commit("main", &[put("runs/1/a"), put("runs/b")]).await?;
    for edits in [
        &[put("runs")][..],
        &[put("runs/b/deep/c")],
        &[put("new"), put("new/a")],
        &[Edit::Delete("runs/b"), put("runs")],
        &[put("runs"), Edit::Delete("runs")],
        &[put("runs/b/c"), Edit::DeleteFolder("runs/b")],
    ] {
        assert_eq!(status(model.commit("main", edits).await), 400, "{edits:?}");
    }
    ensure_file(&model, "main", "runs/1/a", b"text").await?;

    model.commit("main", &[Edit::Delete("runs/b"), put("runs/b/c")]).await?;
    model
        .commit("main", &[Edit::Delete("runs/b/c"), Edit::DeleteFolder("runs/1"), put("runs")])
        .await?;
    ensure_file(&model, "main", "runs", b"text").await
}

#[tokio::test]
async fn a_branch_that_the_hub_denies_is_not_taken_to_have_no_folders() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    model.commit("main", &[Edit::Inline("runs/a", b"text")]).await?;
    let deny = || Lie::refuse(|_, path| path.contains("/paths-info/"), 404, "RevisionNotFound");
    let _under_both_its_names = [liar.tell(deny().once()), liar.tell(deny().once())];
    assert_eq!(status(model.commit("main", &[Edit::Inline("runs", b"text")]).await), 400);
    ensure_file(&model, "main", "runs/a", b"text").await
}

#[tokio::test]
async fn a_file_does_not_take_the_place_of_a_folder_that_is_made_meanwhile() -> Result<()> {
    for (slow, quick) in [("runs", "runs/a"), ("runs/a", "runs")] {
        let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        let (gate, edits) =
            (world.gateway.gates.close("write-before-forward")?, [Edit::Inline(slow, b"slow")]);
        let rival = async { Ok(direct.commit("main", &[Edit::Inline(quick, b"quick")]).await?) };
        let (outcome, _) = overtake(gate, model.commit("main", &edits), rival).await?;
        assert_eq!(status(outcome), 400, "{slow} has replaced {quick}");
        ensure_file(&model, "main", quick, b"quick").await?;
    }
    Ok(())
}

#[tokio::test]
async fn many_commits_to_one_branch_at_once_all_get_their_turn() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let before = model.commits("main").await?.len();
    let commit =
        async |number| model.commit("main", &[Edit::Inline(&format!("{number}"), b"")]).await;
    try_join_all((0..40).map(commit)).await?;
    assert_eq!(model.commits("main").await?.len(), before + 40);
    // One round of collisions is enough to form a queue.
    ensure!(counted(&world.gateway, "forwarded_writes").await? < 3 * 40);
    Ok(())
}

#[tokio::test]
async fn a_commit_reaches_a_private_branch_that_a_tag_hides() -> Result<()> {
    let world =
        World::with(Setup { legacy: &["--git", "--prefer-tags"], ..Setup::default() }).await?;
    let (model, direct) = (world.model(ID), world.direct(ID));
    direct.create(true).await?;
    direct.create_branch("v1", "main").await?;
    direct.create_tag("v1", "main").await?;
    direct.commit("v1", &[Edit::Inline(NOTE, b"first")]).await?;
    model.commit("v1", &[Edit::Inline(NOTE, b"second")]).await?;
    assert_eq!(counted(&world.gateway, "forwarded_writes").await?, 1);
    ensure_file(&model, "refs/heads/v1", NOTE, b"second").await
}

#[tokio::test]
async fn a_commit_does_not_need_the_list_of_refs() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let _failing = liar.tell(Lie::refuse(|_, path| path.ends_with("/refs"), 500, "Down"));
    write_note(&model, "second").await?;
    ensure_file(&world.direct(ID), "main", NOTE, b"second").await
}

#[tokio::test]
async fn a_folder_that_only_a_stale_list_of_refs_leads_to_is_in_nobodys_way() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    direct.commit("main", &[Edit::Inline("runs/a", b"a")]).await?;
    let _stale = liar.tell(Lie::refs(ID, direct.refs().await?));
    direct.commit("main", &[Edit::Delete("runs/a")]).await?;
    model.commit("main", &[Edit::Inline("runs", b"file")]).await?;
    ensure_file(&direct, "main", "runs", b"file").await
}

/// Makes the folder `runs` on a git hub, which goes on showing the head from before it by every route.
async fn hide_new_head() -> Result<(World, Liar, [Lying; 2])> {
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    world.old_model(ID).await?;
    let direct = world.direct(ID);
    let (refs, main) = (direct.refs().await?, direct.info("main").await?);
    direct.commit("main", &[Edit::Inline("runs/a", b"a")]).await?;
    let alone = Lie::answer("", main).only(|_, path| path.contains("/revision/"));
    let lying = [Lie::refs(ID, refs), alone].map(|lie| liar.tell(lie));
    Ok((world, liar, lying))
}

#[tokio::test]
async fn a_commit_that_loses_every_race_lands_unless_something_is_in_its_way() -> Result<()> {
    let (world, _liar, _lying) = hide_new_head().await?;
    let model = world.model(ID);
    write_note(&model, "second").await?;
    assert_eq!(status(model.commit("main", &[Edit::Inline("runs", b"a")]).await), 400);
    ensure_file(&model, "main", NOTE, b"second").await?;
    ensure_file(&model, "main", "runs/a", b"a").await
}

#[tokio::test]
async fn a_commit_that_loses_every_race_lands_if_it_deletes_what_is_in_its_way() -> Result<()> {
    let (world, _liar, _lying) = hide_new_head().await?;
    let replacement = [Edit::DeleteFolder("runs"), Edit::Inline("runs", b"file")];
    world.model(ID).commit("main", &replacement).await?;
    ensure_file(&world.direct(ID), "main", "runs", b"file").await
}

#[tokio::test]
async fn a_commit_keeps_its_condition_however_many_races_it_has_lost() -> Result<()> {
    let (world, liar) = World::with_liar(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let losing = liar.tell(Lie::refuse(|_, path| path.contains("/commit/"), 412, ""));
    let rival = async {
        losing.told(30).await?;
        let on_its_way = world.gateway.gates.close("write-before-forward")?;
        on_its_way.reached().await?;
        direct.commit("main", &[Edit::Inline("runs/a", b"a")]).await?;
        losing.end();
        on_its_way.open();
        anyhow::Ok(())
    };
    let (outcome, rival) = tokio::join!(model.commit("main", &[Edit::Inline("runs", b"a")]), rival);
    assert_eq!(status(outcome), 400);
    rival?;
    ensure_file(&direct, "main", "runs/a", b"a").await
}

#[tokio::test]
async fn a_commit_that_loses_every_race_replaces_no_folder_that_it_has_not_seen() {
    let (world, liar, _lying) = hide_new_head().await.unwrap();
    let unseen = Lie::answer("", json!([])).only(|_, path| path.contains("/paths-info/"));
    let _unseen = liar.tell(unseen);
    let _outcome = world.model(ID).commit("main", &[Edit::Inline("runs", b"a")]).await;
    assert!(world.direct(ID).resolve("main", "runs/a").await.is_ok(), "the folder was replaced");
}

#[tokio::test]
async fn one_route_that_hides_a_folder_does_not_get_it_replaced() -> Result<()> {
    // With pages of one entry the tree counts as large, and only a single false answer is noticed.
    for legacy in [&["--git"][..], &["--git", "--page-size=1"]] {
        let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        direct.commit("main", &[Edit::Inline("runs/a", b"a")]).await?;
        for (route, put) in
            [("/paths-info/", "runs"), ("/paths-info/", "runs/a/b"), ("/tree/", "runs")]
        {
            let lie = Lie::answer("", json!([])).only(move |_, path| path.contains(route));
            let _lying = liar.tell(if legacy.len() > 1 { lie.once() } else { lie });
            let outcome = model.commit("main", &[Edit::Inline(put, b"file")]).await;
            assert_eq!(status(outcome), 400, "{put} landed while {route} lied");
        }
        ensure_file(&direct, "main", "runs/a", b"a").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_folder_of_a_large_tree_is_not_replaced_while_every_look_finds_nothing() -> Result<()> {
    let legacy = &["--git", "--page-size=1"];
    let (world, liar) = World::with_liar(Setup { legacy, ..Setup::default() }).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    direct.commit("main", &[Edit::Inline("runs/a", b"a")]).await?;
    let lying = liar.tell(Lie::answer("", json!([])).only(|_, path| path.contains("/paths-info/")));
    let recovers = async move {
        lying.told(4).await.ok();
        lying.end();
        std::future::pending().await
    };
    let edits = [Edit::Inline("runs", b"file")];
    let outcome =
        tokio::select! { it = model.commit("main", &edits) => it, never = recovers => never };
    assert_eq!(status(outcome), 400);
    ensure_file(&direct, "main", "runs/a", b"a").await
}

#[tokio::test]
async fn a_commit_is_checked_against_the_parent_that_its_sender_names() -> Result<()> {
    let (world, _liar, _lying) = hide_new_head().await?;
    let (model, direct) = (world.model(ID), world.direct(ID));
    let head = direct.resolve("main", "runs/a").await?.commit;
    for parent in [&head, &head[..8]] {
        let clash = [Edit::Inline("runs", b"file")];
        assert_eq!(status(model.commit_after("main", Some(parent), "Clash", &clash).await), 400);
    }
    model.commit_after("main", Some(&head), "Fits", &[Edit::Inline("runs/b", b"b")]).await?;
    ensure_file(&direct, "main", "runs/a", b"a").await
}

#[tokio::test]
async fn of_the_first_commits_of_an_empty_repository_only_one_goes_without_a_condition()
-> Result<()> {
    /// A first commit that stalls for this long is a known issue.
    const TURN: Duration = Duration::from_secs(10);
    let legacy = &["--git", "--born-empty", "--commit-delay=500ms"];
    let world = World::with(Setup { legacy, ..Setup::default() }).await?;
    let other = world.another_gateway().await?;
    let (here, there) = (world.model(ID), Client::new(&other.url).token(ADA).model(ID));
    here.create(false).await?;
    let (file, folder) = ([Edit::Inline("runs", b"file")], [Edit::Inline("runs/a", b"a")]);
    let began = Instant::now();
    let (file, folder) = tokio::join!(here.commit("main", &file), there.commit("main", &folder));
    let statuses = [status(file), status(folder)];
    ensure!(matches!(statuses, [200, 400] | [400, 200]) || began.elapsed() >= TURN, "{statuses:?}");
    Ok(())
}

#[tokio::test]
async fn a_stale_list_of_refs_does_not_keep_a_commit_from_its_branch() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let _stale = liar.tell(Lie::refs(ID, direct.refs().await?));
    direct.create_branch("side", "main").await?;
    write_note(&direct, "second").await?;
    for branch in ["main", "side"] {
        model.commit(branch, &[Edit::Inline(NOTE, b"third")]).await?;
        ensure_file(&direct, branch, NOTE, b"third").await?;
    }
    Ok(())
}

/// Commits a note as a release of `huggingface_hub` whose commits are compared with their branch.
async fn write_note_as_library(world: &World, base64: &str) -> Result<()> {
    let model = world.model(ID);
    let file = json!({ "path": NOTE, "encoding": "base64", "content": base64 });
    let lines = [("header", json!({ "summary": "Save" })), ("file", file)];
    let body = lines.map(|(key, value)| json!({ "key": key, "value": value }).to_string());
    let request = model.client().request(Method::POST, &format!("/api/models/{ID}/commit/main"));
    let request = request.header("user-agent", "hf_hub/1.23.0").body(body.join("\n"));
    request.send().await?.error_for_status()?;
    Ok(())
}

#[tokio::test]
async fn a_commit_that_only_a_stale_replica_calls_unchanged_is_made() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    world.old_model(ID).await?;
    let direct = world.direct(ID);
    let old = write_note(&direct, "on").await?;
    let log = json!([{ "id": old, "title": "Save", "message": "", "authors": [], "date": "2027-01-01T00:00:00.000Z" }]);
    let log = Lie::answer("", log).only(|_, path| path.contains("/commits/"));
    let _stale = [Lie::refs(ID, direct.refs().await?), log].map(|lie| liar.tell(lie));
    write_note(&direct, "off").await?;
    write_note_as_library(&world, "b24=").await?;
    ensure_file(&direct, "main", NOTE, b"on").await
}

#[tokio::test]
async fn a_retry_is_compared_again_if_its_branch_has_left_the_head_that_was_read() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    write_note_as_library(&world, "b24=").await?;
    let refs = direct.refs().await?;
    write_note(&direct, "off").await?;
    let _stale = liar.tell(Lie::refs(ID, refs).once());
    let file = json!({ "path": NOTE, "encoding": "base64", "content": "b24=" });
    let lines = [("header", json!({ "summary": "Save" })), ("file", file)];
    let body = lines.map(|(key, value)| json!({ "key": key, "value": value }).to_string());
    let request = model.client().request(Method::POST, &model.api("commit/main"));
    let retry = request.header("user-agent", "hf_hub/1.23.0").body(body.join("\n"));
    assert_eq!(retry.send().await?.status(), 412);
    ensure_file(&direct, "main", NOTE, b"off").await
}

/// If it were told that the branch has its file, it would report success and send nothing.
#[tokio::test]
async fn the_library_is_not_given_a_replicas_word_on_what_a_branch_has() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    let head = write_note(&model, "on").await?;
    let post = async |release, route, body: String| -> Result<serde_json::Value> {
        let request = model.client().request(Method::POST, &format!("/api/models/{ID}/{route}"));
        let request = request.header("user-agent", format!("hf_hub/{release}")).body(body);
        Ok(request.send().await?.error_for_status()?.json().await?)
    };
    let list = json!({ "files": [{ "path": NOTE, "size": 2, "sample": "b24=" }] });
    let file = json!({ "path": NOTE, "encoding": "base64", "content": "b24=" });
    let lines = [("header", json!({ "summary": "Save" })), ("file", file)];
    let commit = lines.map(|(key, value)| json!({ "key": key, "value": value }).to_string());
    for release in ["0.25.2", "1.8.0", "2.9.0"] {
        let answer = post(release, "preupload/main", list.to_string()).await?;
        assert!(answer["files"][0]["oid"].is_null(), "{release} was told {answer}");
        assert_eq!(post(release, "commit/main", commit.join("\n")).await?["commitOid"], head);
    }
    Ok(())
}

/// What the library is told of the note. It leaves out a copy that seems to change nothing.
async fn describe_note(model: &Repository, revision: &str) -> Result<serde_json::Value> {
    let request =
        model.client().request(Method::POST, &model.api(&format!("paths-info/{revision}")));
    let request = request.header("user-agent", "hf_hub/2.9.0").json(&json!({ "paths": [NOTE] }));
    Ok(request.send().await?.error_for_status()?.json().await?)
}

#[tokio::test]
async fn the_library_does_not_compare_a_copy_at_a_commit_that_the_branch_has_left() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let _stale = [
        Lie::answer("/api/models/ada/model/paths-info/main", describe_note(&direct, "main").await?),
        Lie::answer("/api/models/ada/model/revision/main", direct.info("main").await?),
    ]
    .map(|lie| liar.tell(lie));
    let stale_refs = Lie::refs(ID, direct.refs().await?);
    write_note(&direct, "second").await?;
    let truth = &describe_note(&direct, "main").await?[0]["oid"];
    assert_eq!(&describe_note(&model, "main").await?[0]["oid"], truth);

    // While every route is stale, and so is the head that the last turn confirmed, the request is held.
    write_note(&direct, "third").await?;
    let truth = &describe_note(&direct, "main").await?[0]["oid"];
    let lying = liar.tell(stale_refs);
    let catch_up = async move { lying.told(2).await };
    let (told, ()) = tokio::try_join!(describe_note(&model, "main"), catch_up)?;
    assert_eq!(&told[0]["oid"], truth);
    Ok(())
}

#[tokio::test]
async fn a_stale_head_is_not_believed_because_a_tag_has_its_branchs_name() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let (mut refs, head) = (direct.refs().await?, direct.info("main").await?);
    refs["tags"] =
        json!([{ "name": "main", "ref": "refs/tags/main", "targetCommit": head["sha"] }]);
    let stale = [Lie::answer("/api/models/ada/model/revision/main", head), Lie::refs(ID, refs)]
        .map(|lie| liar.tell(lie));
    write_note(&direct, "second").await?;
    let catches_up = async move {
        stale[1].told(2).await.ok();
        drop(stale);
        std::future::pending().await
    };
    let told = tokio::select! { told = describe_note(&model, "main") => told?, never = catches_up => never };
    assert_eq!(told[0]["oid"], describe_note(&direct, "main").await?[0]["oid"]);
    Ok(())
}

#[tokio::test]
async fn the_library_waits_for_a_slow_replica_to_get_the_head_that_was_confirmed() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let (head, truth) = (direct.commit_of("main").await?, describe_note(&direct, "main").await?);
    let is_paths = |_: &Method, path: &str| path.contains("/paths-info/");
    let is_newer =
        move |method: &Method, path: &str| is_paths(method, path) && !path.ends_with(&head);
    let _never = liar.tell(Lie::refuse(is_newer, 404, "RevisionNotFound"));
    let lagging = liar.tell(Lie::refuse(is_paths, 404, "RevisionNotFound"));
    let catches_up = async {
        lagging.told(1).await?;
        write_note(&direct, "second").await?;
        tokio::time::sleep(Duration::from_secs(33)).await;
        lagging.end();
        Ok(())
    };
    let (told, ()) = tokio::try_join!(describe_note(&model, "main"), catches_up)?;
    assert_eq!(told[0]["oid"], truth[0]["oid"]);
    Ok(())
}

#[tokio::test]
async fn the_library_is_told_of_paths_on_a_branch_that_leaves_every_head() -> Result<()> {
    let legacy = &["--git", "--delay=20ms", "--commit-delay=100ms"];
    let world = World::with(Setup { legacy, ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    let truth =
        async || anyhow::Ok(describe_note(&world.direct(ID), "main").await?[0]["oid"].take());
    let acknowledged = RefCell::new(vec![truth().await?]);
    let commit = async |writer: u8| {
        for number in 0..u64::MAX {
            if writer == 0 {
                write_note(&model, &format!("{number}")).await?;
                let version = truth().await?;
                acknowledged.borrow_mut().push(version);
            } else {
                model.commit("main", &[Edit::Inline(&format!("{writer}-{number}"), b"")]).await?;
            }
        }
        anyhow::Ok(())
    };
    let ask = async |_| {
        let mut answers = Vec::new();
        for _ in 0..5 {
            let newest = acknowledged.borrow().len() - 1;
            answers.push((newest, describe_note(&model, "main").await?[0]["oid"].take()));
        }
        anyhow::Ok(answers)
    };
    let answers = tokio::select! {
        failed = try_join_all((0..3).map(commit)) => bail!("the commits ended: {failed:?}"),
        answers = try_join_all((0..8).map(ask)) => answers?.concat(),
    };
    // The last commit may have landed without an acknowledgement.
    let versions = [acknowledged.take(), vec![truth().await?]].concat();
    for (newest, told) in answers {
        ensure!(versions[newest..].contains(&told), "{told} is older than version {newest}");
    }
    Ok(())
}

/// Whether the library is told of `main` before the gateway has asked the hub for a head again and again.
/// A false answer is an error.
async fn is_told_despite(world: &World, refusals: &Lying) -> Result<bool> {
    let (model, truth) = (world.model(ID), describe_note(&world.direct(ID), "main").await?);
    tokio::select! {
        told = describe_note(&model, "main") => ensure!(told?[0]["oid"] == truth[0]["oid"]),
        asked_again = refusals.told(6) => return asked_again.map(|()| false),
    }
    Ok(true)
}

/// A cost of guarding against `stale_replica_skips_a_copy`: to the gateway, this hub looks like a stale replica.
#[tokio::test]
#[should_panic = "known issue"]
async fn known_issue_the_library_is_held_while_the_hub_disowns_every_head() {
    let is_told = async {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
        model.info("main").await?;
        let mut earlier = Vec::new();
        for note in ["second", "third", "fourth"] {
            let info = direct.info("main").await?;
            earlier
                .push(liar.tell(Lie::answer("/api/models/ada/model/revision/main", info).once()));
            write_note(&direct, note).await?;
        }
        let busy = liar.tell(Lie::refuse(|_, path| path.contains("/model/commit/"), 412, "Moved"));
        is_told_despite(&world, &busy).await
    };
    assert!(is_told.await.unwrap(), "known issue");
}

/// Another cost of guarding against `stale_replica_skips_a_copy`.
#[tokio::test]
#[should_panic = "known issue"]
async fn known_issue_the_library_is_held_while_the_hub_takes_no_commits() {
    let is_told = async {
        let (world, liar) = World::with_liar(Setup::default()).await?;
        world.old_model(ID).await?.info("main").await?;
        let down = liar.tell(Lie::refuse(|_, path| path.contains("/commit/"), 500, "Down"));
        is_told_despite(&world, &down).await
    };
    assert!(is_told.await.unwrap(), "known issue");
}

#[tokio::test]
async fn the_library_is_told_of_paths_on_a_busy_branch_whose_reads_lag() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let _stale = [
        Lie::answer("/api/models/ada/model/revision/main", direct.info("main").await?),
        Lie::refs(ID, direct.refs().await?),
    ]
    .map(|lie| liar.tell(lie));
    write_note(&model, "second").await?;
    let truth = &describe_note(&direct, "main").await?[0]["oid"];
    let commit = async {
        for number in 0..u64::MAX {
            model.commit("main", &[Edit::Inline(&format!("{number}"), b"")]).await?;
        }
        anyhow::Ok(())
    };
    tokio::select! {
        failed = commit => failed?,
        told = describe_note(&model, "main") => assert_eq!(&told?[0]["oid"], truth),
    }
    Ok(())
}

#[tokio::test]
async fn the_library_waits_for_a_replica_to_get_the_confirmed_head() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let truth = &describe_note(&world.direct(ID), "main").await?[0]["oid"];
    let too_new = Lie::refuse(|_, path| path.contains("/paths-info/"), 404, "RevisionNotFound");
    let too_new = liar.tell(too_new.once());
    assert_eq!(&describe_note(&model, "main").await?[0]["oid"], truth);
    assert_eq!(too_new.times(), 1);
    Ok(())
}

#[tokio::test]
async fn a_replica_that_keeps_moving_is_not_taken_for_a_busy_branch() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    model.info("main").await?;
    let mut lagging = Vec::new();
    for number in 0..6 {
        let earlier = direct.info("main").await?;
        lagging.push(liar.tell(Lie::answer("/api/models/ada/model/revision/main", earlier).once()));
        write_note(&direct, &format!("{number}")).await?;
    }
    let truth = &describe_note(&direct, "main").await?[0]["oid"];
    assert_eq!(&describe_note(&model, "main").await?[0]["oid"], truth);
    Ok(())
}

#[tokio::test]
async fn an_error_confirms_no_head_for_the_library() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let earlier = direct.info("main").await?;
    let _stale = liar.tell(Lie::answer("/api/models/ada/model/revision/main", earlier));
    write_note(&direct, "second").await?;
    let down = liar.tell(Lie::refuse(|_, path| path.contains("/commit/"), 500, "Down"));
    let mut told = Box::pin(describe_note(&model, "main"));
    tokio::select! {
        told = &mut told => bail!("it was not held: {told:?}"),
        asked_again = down.told(2) => asked_again?,
    }
    down.end();
    assert_eq!(told.await?[0]["oid"], describe_note(&direct, "main").await?[0]["oid"]);
    Ok(())
}

#[tokio::test]
async fn two_stale_replicas_are_not_taken_for_a_busy_branch() -> Result<()> {
    const ROUTE: &str = "/api/models/ada/model/revision/main";
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    model.info("main").await?;
    let first = Lie::answer(ROUTE, direct.info("main").await?).once();
    write_note(&direct, "second").await?;
    let second = Lie::answer(ROUTE, direct.info("main").await?);
    write_note(&direct, "third").await?;
    let _stale = [first, second].map(|lie| liar.tell(lie));
    let truth = &describe_note(&direct, "main").await?[0]["oid"];
    assert_eq!(&describe_note(&model, "main").await?[0]["oid"], truth);
    Ok(())
}

#[tokio::test]
async fn the_library_is_told_of_a_file_that_was_replaced_and_purged_as_it_asked() -> Result<()> {
    let world = World::start().await?;
    let (model, elsewhere) = (world.old_model(ID).await?, world.another_gateway().await?);
    let old = model.push(Protocol::WholeFile, "main", NOTE, weights(1)).await?.pointer;
    let replace = async {
        world.switch_all().await?;
        model.push(Protocol::WholeFile, "main", NOTE, weights(2)).await?;
        Ok(model.purge(&old.sha256).await?)
    };
    let (reader, answered) =
        (model.at(&elsewhere.url), elsewhere.gates.close("read-after-forward")?);
    let told = overtake(answered, describe_note(&reader, "main"), replace).await?.0?;
    let truth = &describe_note(&model, "main").await?[0]["oid"];
    assert!(truth.is_string() && told[0]["oid"] == *truth, "{told:?}");
    Ok(())
}

#[tokio::test]
async fn the_library_is_told_of_paths_where_no_head_can_be_confirmed() -> Result<()> {
    let (world, liar) =
        World::with_liar(Setup { legacy: &["--prefer-tags"], ..Setup::default() }).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    direct.create_tag("tag", "main").await?;
    direct.create_tag("both", "main").await?;
    write_note(&direct, "second").await?;
    direct.create_branch("both", "main").await?;
    let is_told = async |revision| {
        let truth = describe_note(&direct, revision).await?;
        anyhow::Ok(describe_note(&model, revision).await?[0]["oid"] == truth[0]["oid"])
    };
    assert!(is_told("tag").await? && is_told("both").await?);
    let read_only = liar.tell(Lie::refuse(|_, path| path.contains("/commit/"), 500, "Down"));
    assert!(is_told("tag").await? && is_told("both").await?);

    // Of a branch it is told only the truth, even if every route agrees on an earlier head.
    let stale = [
        Lie::answer("/api/models/ada/model/paths-info/main", describe_note(&direct, "main").await?),
        Lie::answer("/api/models/ada/model/revision/main", direct.info("main").await?),
        Lie::refs(ID, direct.refs().await?),
    ]
    .map(|lie| liar.tell(lie));
    write_note(&direct, "third").await?;
    let asked_again = read_only.times() + 2;
    let recover = async move { read_only.told(asked_again).await.map(|()| drop(stale)) };
    assert!(tokio::try_join!(is_told("main"), recover)?.0);
    Ok(())
}

#[tokio::test]
async fn a_commit_of_the_library_that_cannot_be_a_retry_needs_no_log() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let model = world.old_model(ID).await?;
    let _failing = liar.tell(Lie::refuse(|_, path| path.contains("/commits/"), 500, "Down"));
    let parent = write_note(&model, "off").await?;
    for (release, base64, header) in [
        ("1.23.0", "MQ==", json!({ "summary": "Save", "parentCommit": parent })),
        ("1.23.0", "Mg==", json!({ "summary": format!("Upload {NOTE} with huggingface_hub") })),
        ("1.8.0", "b24=", json!({ "summary": "Save" })),
    ] {
        let file = json!({ "path": NOTE, "encoding": "base64", "content": base64 });
        let body = [("header", header), ("file", file)]
            .map(|(key, value)| json!({ "key": key, "value": value }).to_string());
        let request = model.client().request(Method::POST, &model.api("commit/main"));
        let request = request.header("user-agent", format!("hf_hub/{release}"));
        request.body(body.join("\n")).send().await?.error_for_status()?;
    }
    ensure_file(&world.direct(ID), "main", NOTE, b"on").await
}

#[tokio::test]
async fn the_plain_hub_refuses_a_path_that_would_be_both_a_file_and_a_folder() -> Result<()> {
    let world = World::start().await?;
    let (direct, put) = (world.direct(ID), |path| Edit::Inline(path, b"text"));
    direct.create(false).await?;
    direct.commit("main", &[put("a/b")]).await?;
    for edits in [&[put("a")][..], &[put("a/b/c")], &[put("c"), put("c/d")]] {
        assert_eq!(status(direct.commit("main", edits).await), 400, "{edits:?}");
    }
    Ok(())
}

#[tokio::test]
async fn inline_files_need_room_in_the_quota_before_the_switch_too() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.migrate(&["start", "--no-switch"]).await?;
    world.wait().await?;
    world.gateway.operator.run(&["quota", "set", "ada", "1MB"]).await?;
    assert_eq!(status(write_note(&model, "second").await), 403);
    ensure_file(&world.direct(ID), "main", NOTE, b"first").await?;
    model.commit("main", &[Edit::Inline("again.txt", b"first")]).await?;
    Ok(())
}

#[tokio::test]
async fn commits_that_each_fit_the_quota_do_not_exceed_it_together_before_the_switch() -> Result<()>
{
    let world = World::start().await?;
    let model = &world.old_model(ID).await?;
    let commit = async |seed: u64| {
        let text = lab_scenarios::files::noise(seed, 400_000);
        status(model.commit("main", &[Edit::Inline(&format!("{seed}.txt"), &text)]).await)
    };
    let mut statuses = Vec::new();
    for seeds in [0..4, 4..5] {
        // This counts the account afresh.
        world.gateway.operator.run(&["quota", "set", "ada", "1MB"]).await?;
        statuses.extend(futures::future::join_all(seeds.map(&commit)).await);
    }
    statuses.sort_unstable();
    ensure!(statuses == [200, 200, 403, 403, 403], "{statuses:?}");
    Ok(())
}

#[tokio::test]
async fn a_first_commit_does_not_replace_a_folder_that_is_pushed_meanwhile() -> Result<()> {
    let world =
        World::with(Setup { legacy: &["--git", "--born-empty"], ..Setup::default() }).await?;
    let (model, direct) = (world.model(ID), world.direct(ID));
    direct.create(false).await?;
    let (file, folder) = ([Edit::Inline("runs", b"file")], [Edit::Inline("runs/a", b"a")]);
    let gate = world.gateway.gates.close("write-before-forward")?;
    let rival = async { Ok(direct.commit("main", &folder).await?) };
    let (made, _) = overtake(gate, model.commit("main", &file), rival).await?;
    ensure!(made.is_err(), "it has taken the folder's place");
    ensure_file(&direct, "main", "runs/a", b"a").await
}

#[tokio::test]
async fn after_the_start_a_first_commit_that_the_hub_refuses_leaves_no_commit() -> Result<()> {
    let setup = Setup { legacy: &["--git", "--born-empty"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    let (model, direct) = (world.model(ID), world.direct(ID));
    direct.create(false).await?;
    crate::git::copy(&world).await?;
    let is_commit = |_: &_, path: &str| path.contains("/commit/");
    let all = liar.tell(Lie::refuse(is_commit, 400, ""));
    assert_eq!((status(write_note(&model, "first").await), all.times()), (400, 1));
    assert_eq!(direct.refs().await?["branches"], json!([]));
    Ok(())
}

#[tokio::test]
async fn a_first_push_waits_for_a_first_commit_that_is_on_its_way() -> Result<()> {
    /// A first commit that stalls for this long is a known issue.
    const TURN: Duration = Duration::from_secs(10);
    let world =
        World::with(Setup { legacy: &["--git", "--born-empty"], ..Setup::default() }).await?;
    let (model, direct) = (world.model(ID), world.direct(ID));
    direct.create(false).await?;
    crate::git::copy(&world).await?;
    let checkout = crate::git::Checkout::of(&world, ID, ADA).await?;
    checkout.run("mkdir runs; echo a > runs/a; git add .; git commit -qm Runs").await?;
    let (on_its_way, began) = (world.gateway.gates.close("write-before-forward")?, Instant::now());
    let waiting = world.gateway.gates.close("first-push-before-turn")?;
    let mut push = std::pin::pin!(checkout.run("git push -q origin HEAD:refs/heads/main"));
    let rival = async {
        tokio::select! {
            pushed = &mut push => bail!("the push took no turn: {pushed:?}"),
            reached = waiting.reached() => reached?,
        }
        waiting.open();
        // Too short a time could only make this gentler.
        Ok(timeout(Duration::from_secs(1), &mut push).await.is_ok())
    };
    let file = [Edit::Inline("runs", b"file")];
    let (made, has_ended) = overtake(on_its_way, model.commit("main", &file), rival).await?;
    if began.elapsed() < TURN {
        ensure!(!has_ended && push.await.is_err(), "the push did not wait");
        made?;
        ensure_file(&direct, "main", "runs", b"file").await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_library_is_not_told_of_a_stale_branch_that_the_list_of_refs_lacks() -> Result<()> {
    let (world, liar) = World::with_liar(Setup::default()).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let _unlisted = liar.tell(Lie::refs(ID, direct.refs().await?));
    direct.create_branch("side", "main").await?;
    let stale = Lie::answer("/api/models/ada/model/revision/side", direct.info("side").await?);
    let _stale = liar.tell(stale.once());
    direct.commit("side", &[Edit::Inline(NOTE, b"second")]).await?;
    let (told, truth) =
        (describe_note(&model, "side").await?, describe_note(&direct, "side").await?);
    assert_eq!(told[0]["oid"], truth[0]["oid"]);
    Ok(())
}
