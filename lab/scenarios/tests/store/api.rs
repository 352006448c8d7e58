//! What the API guarantees beyond what any one real client exercises.

use anyhow::Result;
use lab_driver::{Edit, Protocol};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{ensure_file, overtake};
use reqwest::Method;
use serde_json::{Value, json};

use crate::{Scene, assert_refused};

fn column<'a>(rows: &'a [Value], key: &str) -> Vec<&'a str> {
    rows.iter().filter_map(|row| row[key].as_str()).collect()
}

#[tokio::test]
async fn pages_show_the_commit_that_the_first_one_did() -> Result<()> {
    let scene = Scene::start().await?;
    for path in ["a & b/c,d;e", "a & b/é?#", "z"] {
        scene.model.commit("main", &[Edit::Inline(path, b"x")]).await?;
    }
    for route in ["commits/main?", "tree/main?recursive=true&", "tree/main?expand=true&"] {
        let whole = scene.ada.list(&scene.model.api(route)).await?;
        let first = scene
            .ada
            .request(Method::GET, &scene.model.api(&format!("{route}limit=1")))
            .send()
            .await?;
        let next = first.headers()["link"].to_str()?.split(['<', '>']).nth(1).unwrap().to_owned();
        let mut paged: Vec<Value> = first.json().await?;
        scene.model.commit("main", &[Edit::Inline(&format!("new-{}", route.len()), b"x")]).await?;
        paged.extend(scene.ada.list(&next).await?);
        assert_eq!(paged, whole);
    }
    Ok(())
}

#[tokio::test]
async fn an_accounts_repositories_come_in_pages_of_the_size_asked_for() -> Result<()> {
    let (scene, route) = (Scene::start().await?, "/api/settings/repositories?limit=1");
    scene.ada.post("/api/repos/create", &json!({ "name": "second" })).await?;
    let first: Vec<Value> = scene.ada.request(Method::GET, route).send().await?.json().await?;
    assert_eq!((first.len(), scene.ada.list(route).await?.len()), (1, 2));
    Ok(())
}

#[tokio::test]
async fn a_new_ref_needs_a_name_that_git_would_take() -> Result<()> {
    let scene = Scene::start().await?;
    for name in ["x.lock", "x.lock/y", "a@{b", "dot."] {
        assert_refused(scene.model.create_branch(name, "main").await, 400, "");
        assert_refused(scene.model.create_tag(name, "main").await, 400, "");
    }
    Ok(scene.model.create_branch("x.locked./a@b", "main").await?)
}

#[tokio::test]
async fn a_download_keeps_its_version_when_the_path_is_overwritten() -> Result<()> {
    let scene = Scene::start().await?;
    scene.model.commit("main", &[Edit::Inline("config", b"old")]).await?;
    scene.model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?;
    let (config, weights) = (
        scene.model.resolve("main", "config").await?,
        scene.model.resolve("main", "weights").await?,
    );
    scene.model.commit("main", &[Edit::Inline("config", b"new")]).await?;
    scene.model.push(Protocol::WholeFile, "main", "weights", noise(2, MIB)).await?;
    for protocol in Protocol::BOTH {
        assert_eq!(scene.model.read(protocol, &config, 0..3).await?, b"old");
        ensure_same(&scene.model.read(protocol, &weights, 0..u64::MAX).await?, &noise(1, MIB))?;
    }
    Ok(())
}

#[tokio::test]
async fn a_purged_file_is_gone_from_every_answer_at_every_revision() -> Result<()> {
    let scene = Scene::start().await?;
    let model = &scene.model;
    model.push(Protocol::WholeFile, "main", "kept", noise(1, MIB)).await?;
    let leaked = model.push(Protocol::WholeFile, "main", "leaked", noise(2, MIB)).await?;
    let url = model.resolve("main", "leaked").await?;
    model.read(Protocol::WholeFile, &url, 0..1).await?;
    model.purge(&leaked.pointer.sha256).await?;

    for revision in ["main", &leaked.commit] {
        assert_refused(model.resolve(revision, "leaked").await, 404, "EntryNotFound");
        assert_eq!(column(&model.tree(revision).await?, "path"), ["kept"]);
        assert_eq!(
            column(model.info(revision).await?["siblings"].as_array().unwrap(), "rfilename"),
            ["kept"]
        );
    }
    assert_eq!(column(&model.large_files().await?, "filename"), ["kept"]);
    assert_refused(model.read(Protocol::WholeFile, &url, 0..1).await, 404, "");
    assert_refused(model.batch_download(&leaked.pointer).await, 404, "");
    // Were its hash still given, a client would skip the upload and report success.
    assert!(model.preupload("main", "leaked", &noise(2, MIB).into()).await?["oid"].is_null());
    Ok(())
}

#[tokio::test]
async fn a_duplicate_has_the_whole_history_and_outlives_its_source() -> Result<()> {
    let scene = Scene::start().await?;
    let model = &scene.model;
    let first = model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?.commit;
    model.create_tag("v1", "main").await?;
    model.push(Protocol::Xet, "main", "weights", noise(2, MIB)).await?;
    model.commit("main", &[Edit::Inline("README.md", b"hello")]).await?;
    let leaked = model.push(Protocol::Xet, "main", "leaked", noise(3, MIB)).await?.pointer;
    model.purge(&leaked.sha256).await?;

    let request = scene.ada.request(Method::POST, &model.api("duplicate"));
    assert_eq!(Scene::status(request.json(&json!({ "repository": "ada/copy" }))).await?, 200);
    let copy = scene.ada.model("ada/copy");
    assert_eq!(copy.refs().await?, model.refs().await?);
    assert_eq!(copy.commits("main").await?, model.commits("main").await?);
    let (info, source_info) = (copy.info("main").await?, model.info("main").await?);
    assert_eq!((&info["siblings"], &info["private"]), (&source_info["siblings"], &json!(true)));

    model.delete().await?;
    ensure_file(&copy, "main", "weights", &noise(2, MIB)).await?;
    ensure_file(&copy, "main", "README.md", b"hello").await?;
    ensure_same(&copy.pull(Protocol::Xet, &first, "weights").await?, &noise(1, MIB))
}

#[tokio::test]
async fn a_commit_may_carry_more_inline_bytes_than_it_holds_in_memory() -> Result<()> {
    commit_50_mib_inline(Scene::start().await?).await
}

#[tokio::test]
async fn a_commit_may_carry_more_inline_bytes_than_may_wait_on_disk() -> Result<()> {
    let options = lab_cluster::Node::options().env("TESSERA_UPLOAD_DISK", "50MiB");
    commit_50_mib_inline(Scene::on(options.start().await?).await?).await
}

async fn commit_50_mib_inline(scene: Scene) -> Result<()> {
    let large = (0..5).map(|seed| (format!("large/{seed}"), noise(seed, 10 * MIB)));
    let files: Vec<_> =
        large.chain((5..2000).map(|seed| (format!("small/{seed}"), noise(seed, 50)))).collect();
    let edits: Vec<_> = files.iter().map(|(path, bytes)| Edit::Inline(path, bytes)).collect();
    scene.model.commit("main", &edits).await?;
    assert_eq!(scene.model.tree("main").await?.len(), files.len() + 2);
    assert!(scene.model.large_files().await?.is_empty());
    for (path, bytes) in files.iter().take(5).chain(files.iter().step_by(100)) {
        ensure_file(&scene.model, "main", path, bytes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_commit_overtaken_by_deletion_says_that_the_repository_is_gone() -> Result<()> {
    for step in ["before-put", "commit-before-ref"] {
        let scene = Scene::start().await?;
        let (gate, bytes) = (scene.node.gates.close(step)?, noise(1, MIB));
        let edits = [Edit::Inline("a", &bytes)];
        let deletion = async { Ok(scene.model.delete().await?) };
        let (commit, ()) = overtake(gate, scene.model.commit("main", &edits), deletion).await?;
        assert_refused(commit, 404, "RepoNotFound");
    }
    Ok(())
}

#[tokio::test]
async fn a_tag_is_not_said_to_have_what_it_was_not_given() -> Result<()> {
    let scene = Scene::start().await?;
    let tag =
        |body: Value| scene.ada.request(Method::POST, &scene.model.api("tag/main")).json(&body);
    assert_eq!(Scene::status(tag(json!({ "tag": "v1", "sign": true }))).await?, 400);
    assert_eq!(Scene::status(tag(json!({ "tag": "v1" }))).await?, 200, "the refused tag was made");
    Ok(())
}

#[tokio::test]
async fn a_repository_is_said_to_have_no_tags_only_while_it_has_no_card() -> Result<()> {
    let scene = Scene::start().await?;
    assert_eq!(scene.model.info("main").await?["tags"], json!([]));
    scene.model.commit("main", &[Edit::Inline("README.md", b"---\ntags: [keep]\n---\n")]).await?;
    assert_eq!(scene.model.info("main").await?["tags"], json!(["keep"]));
    Ok(())
}

#[tokio::test]
async fn a_card_that_can_never_be_read_leaves_only_its_repository_out_of_a_list() -> Result<()> {
    let node = lab_cluster::Node::options().start().await?;
    let client =
        lab_driver::Client::new(&node.url).token(&node.operator.create_token("ada").await?);
    let (sound, blocked) = ("---\ntags: [llama]\n---\n", "---\ntags: [llama]\n---\nhunter2");
    let endless = format!("---\n{}", "| step | loss |\n".repeat(70_000));
    for (name, card) in [("ada/sound", sound), ("ada/blocked", blocked), ("ada/endless", &endless)]
    {
        let model = client.model(name);
        model.create(false).await?;
        model.commit("main", &[lab_driver::Edit::Inline("README.md", card.as_bytes())]).await?;
    }
    let sha256 = tessera_chunking::Sha256::of(blocked.as_bytes()).to_string();
    node.operator.run(&["block", "add", &sha256]).await?;
    let listed = client.anonymous().list("/api/models?filter=llama").await?;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &it["id"])), ["ada/sound"]);
    Ok(())
}
