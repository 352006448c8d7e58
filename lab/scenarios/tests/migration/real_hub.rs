//! A legacy hub whose repositories are real git, with the real Hub's redirects and short lists.
//! Each scenario checks its answers against git before the switch, and again with the hub off.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use lab_cluster::{LEGACY_TOKEN, Liar, Lie, Node};
use lab_driver::{Client, Content, Edit, Protocol, Repository, XetSession};
use lab_legacy_hub::{GitBackedHub, GitRepository, Options, Quirks};
use lab_scenarios::old_purges::purge_as_of_old;
use lab_scenarios::{Kind, RealClient, User, eventually};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use reqwest::{Method, StatusCode};
use serde_json::{Value, json};

use crate::world::{ADA, BOB, WEIGHTS, ensure_file, first_large_file, texts, weights};

pub(crate) const ID: &str = "ada/model";

pub(crate) struct Site {
    pub(crate) hub: GitBackedHub,
    pub(crate) node: Node,
    pub(crate) ada: Client,
    pub(crate) model: Repository,
}

impl Site {
    pub(crate) async fn start(quirks: Quirks) -> Result<(Self, GitRepository)> {
        let hub = GitBackedHub::start(LEGACY_TOKEN, quirks)?;
        let (url, git) = (hub.url.clone(), hub.create(ID)?);
        Ok((Self::through(&url, hub).await?, git))
    }

    pub(crate) async fn through(url: &str, hub: GitBackedHub) -> Result<Self> {
        let node = Node::options().legacy(url).start().await?;
        let ada = Client::new(&node.url).token(ADA);
        ada.get("/api/whoami-v2").await?;
        Ok(Self { hub, node, model: ada.model(ID), ada })
    }

    pub(crate) async fn migrate(&self, arguments: &[&str]) -> Result<Value> {
        self.node.operator.json(&[&["migrate"], arguments].concat()).await
    }

    pub(crate) async fn finish_migrating(&mut self) -> Result<()> {
        self.migrate(&["start"]).await?;
        self.migrate(&["wait", "--timeout=3m"]).await?;
        let report = self.migrate(&["verify"]).await?;
        ensure!(report["legacy_can_be_turned_off"] == true, "{report}");
        self.hub.turn_off();
        Ok(())
    }

    pub(crate) async fn before_and_after(
        &mut self,
        check: impl AsyncFn(&Self) -> Result<()>,
    ) -> Result<()> {
        check(self).await.context("before the switch")?;
        self.finish_migrating().await?;
        check(self).await.context("after the switch")
    }

    pub(crate) async fn log(&self, revision: &str, page_items: usize) -> Result<Vec<String>> {
        let path = format!("/api/models/{ID}/commits/{revision}?limit={page_items}");
        Ok(texts(&self.ada.list(&path).await?.into(), "id"))
    }
}

/// Where the gateway redirects a request for another name, if it does.
pub(crate) async fn redirect(
    client: &Client,
    method: Method,
    path: &str,
) -> Result<Option<String>> {
    let reply = client.request(method, path).json(&json!({})).send().await?;
    Ok(match reply.status() {
        StatusCode::TEMPORARY_REDIRECT => Some(reply.headers()["location"].to_str()?.to_owned()),
        StatusCode::NOT_FOUND | StatusCode::UNAUTHORIZED => None,
        status => anyhow::bail!("{path} gave {status}"),
    })
}

#[tokio::test]
async fn files_that_siblings_leave_out_are_listed_and_imported() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    let paths: Vec<_> = (10..30).map(|number| format!("data/{number}.txt")).collect();
    paths.iter().fold(git.commit("main"), |commit, path| commit.text(path, path)).make()?;
    site.before_and_after(async |Site { model, ada, .. }| {
        ensure!(texts(&model.info("main").await?["siblings"], "rfilename") == paths);
        let folder = ada.list(&format!("/api/models/{ID}/tree/main/data?limit=3")).await?;
        ensure!(texts(&folder.into(), "path") == paths);
        ensure_file(model, "main", &paths[19], paths[19].as_bytes()).await
    })
    .await
}

#[tokio::test]
async fn a_small_file_behind_a_redirect_is_served_whole_whatever_its_path_holds() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    let long = "a line of code\n".repeat(500);
    let files = [("long.py", &*long), ("tiny", "hi"), ("a\tb/c\nd\r", "odd"), ("ab/cd", "plain")];
    files.iter().fold(git.commit("main"), |commit, (path, text)| commit.text(path, text)).make()?;
    site.before_and_after(async |site| {
        for (path, text) in files {
            ensure_file(&site.model, "main", path, text.as_bytes()).await.context(path)?;
        }
        Ok(())
    })
    .await
}

#[tokio::test]
async fn every_commit_of_a_tangled_history_keeps_the_log_that_git_gives() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    let (mut random, mut commits) = (StdRng::seed_from_u64(1), Vec::<String>::new());
    for number in 0..36 {
        // Dates tie and run backwards, some commits are roots, and some merges have three parents.
        let date = 1000 + number / 3 * 10 - 40 * u64::from(random.random_ratio(1, 5));
        let mut commit =
            git.commit(&format!("b{number}")).date(date).text("n", format!("{number}"));
        let recent = &commits[commits.len().saturating_sub(7)..];
        let parents = *[0, 1, 1, 1, 1, 1, 2, 2, 2, 3].choose(&mut random).context("a count")?;
        for parent in recent.choose_multiple(&mut random, parents) {
            commit = commit.merge(parent);
        }
        commits.push(commit.make()?);
    }
    // Only the commits that no other reaches keep their branches.
    let tips = git.git(
        &[vec!["merge-base", "--independent"], commits.iter().map(|id| &**id).collect()].concat(),
    )?;
    for (number, _) in commits.iter().enumerate().filter(|(_, id)| !tips.contains(*id)) {
        git.delete_ref(&format!("refs/heads/b{number}"))?;
    }
    site.before_and_after(async |site| {
        for (number, id) in commits.iter().enumerate() {
            ensure!(
                site.log(id, 2 + number % 5).await? == git.log(id)?,
                "the log of commit {number}"
            );
            ensure_file(&site.model, id, "n", number.to_string().as_bytes()).await?;
        }
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_listing_of_history_that_spans_the_switch_neither_skips_nor_repeats() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    let base = git.commit("main").date(100).make()?;
    git.set_ref("refs/heads/work", &base)?;
    for step in 1..6 {
        git.commit("work").date(100 + 10 * step).make()?;
        git.commit("main").date(105 + 10 * step).make()?;
    }
    git.commit("main").merge("work").make()?;
    git.delete_ref("refs/heads/work")?;
    let first = site.ada.request(Method::GET, &format!("/api/models/{ID}/commits/main?limit=4"));
    let first = first.send().await?;
    let link =
        first.headers()["link"].to_str()?.split(['<', '>']).nth(1).context("a link")?.to_owned();
    let mut listed: Vec<Value> = first.json().await?;
    ensure!(site.log("main", 4).await? == git.log("main")?);

    site.finish_migrating().await?;
    listed.extend(site.ada.list(&link).await?);
    ensure!(texts(&listed.into(), "id") == git.log("main")?);
    Ok(())
}

#[tokio::test]
async fn an_old_commit_merged_into_a_long_history_is_found_without_listing_it_all() -> Result<()> {
    const COMMITS: u64 = 320;
    let folder = tempfile::tempdir()?;
    let (users, quirks) = (vec!["ada:hf_ada".parse()?], Quirks::real_hub());
    let options =
        Options { users, quirks, page_size: 20, ..Options::new(folder.path(), LEGACY_TOKEN) };
    let hub = GitBackedHub::start_with(options)?;
    let git = hub.create(ID)?;
    let base = git.commit("main").make()?;
    for _ in 1..COMMITS {
        git.commit("main").make()?;
    }
    let liar = Liar::in_front_of(&hub.url).await?;
    let mut site = Site::through(&liar.url, hub).await?;
    let listings = liar.tell(Lie::edit(|_, path| path.contains("/commits/"), |_| {}));
    site.migrate(&["start", "--no-switch"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    // One for each commit and for each page, and one that confirms the newest commit's history.
    ensure!(listings.times() <= COMMITS + COMMITS / 20 + 1, "{} listings", listings.times());

    // The hub lists this commit last but one, far below the first commit that is known.
    let old = git.commit("work").parent(&base).text("mine", "old").make()?;
    git.commit("main").merge("work").make()?;
    git.delete_ref("refs/heads/work")?;
    site.finish_migrating().await?;
    ensure!(site.log("main", 50).await? == git.log("main")?);
    ensure_file(&site.model, &old, "mine", b"old").await
}

#[tokio::test]
async fn the_unchanged_folders_of_a_large_tree_are_not_listed_again() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let options =
        Options { users: vec!["ada:hf_ada".parse()?], ..Options::new(folder.path(), LEGACY_TOKEN) };
    let hub = GitBackedHub::start_with(options)?;
    let git = hub.create(ID)?;
    let paths = (0..1200).map(|number| format!("data/{}/{number}", number % 12));
    let first = paths.fold(git.commit("main"), |commit, path| commit.text(&path, "same"));
    first
        .text("data/1.txt", "sorts before its neighbour")
        .link("links/latest", "../data")
        .make()?;
    let liar = Liar::in_front_of(&hub.url).await?;
    let mut site = Site::through(&liar.url, hub).await?;
    site.migrate(&["start", "--no-switch"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;

    git.commit("main").text("data/12/new", "new").make()?;
    git.commit("main").text("data/3/3", "changed").delete("data/4/4").make()?;
    let entries = Arc::new(AtomicUsize::new(0));
    let count = entries.clone();
    let _counting = liar.tell(Lie::edit(
        |_, path| path.contains("/tree/"),
        move |page| _ = count.fetch_add(page.as_array().map_or(0, Vec::len), Ordering::SeqCst),
    ));
    site.finish_migrating().await?;
    ensure!(entries.load(Ordering::SeqCst) < 600, "{entries:?} entries were listed");
    ensure!(texts(&site.model.info("main").await?["siblings"], "rfilename") == git.paths("main")?);
    ensure_file(&site.model, "main", "data/3/3", b"changed").await
}

#[tokio::test]
async fn unchanged_folders_are_skipped_again_after_commits_that_changed_everything() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let options =
        Options { users: vec!["ada:hf_ada".parse()?], ..Options::new(folder.path(), LEGACY_TOKEN) };
    // With git, these commits would not be listed at all.
    let quirks = Quirks { no_git_transport: true, ..Quirks::default() };
    let hub = GitBackedHub::start_with(Options { quirks, ..options })?;
    let git = hub.create(ID)?;
    for version in 0..11 {
        let paths = (0..1100).map(|number| format!("data/{}/{number}", number % 11));
        paths.fold(git.commit("main"), |it, path| it.text(&path, version.to_string())).make()?;
    }
    let mut late = Vec::new();
    for step in 0..30 {
        late.push(git.commit("main").text(&format!("step-{step}/log"), "the same").make()?);
    }
    // `start` itself lists the newest commit, to try the route.
    let late = late[26..29].to_vec();
    let liar = Liar::in_front_of(&hub.url).await?;
    let site = Site::through(&liar.url, hub).await?;
    let longest = Arc::new(AtomicUsize::new(0));
    let note = longest.clone();
    let _counting = liar.tell(Lie::edit(
        move |_, path| late.iter().any(|commit| path.contains(&format!("/tree/{commit}"))),
        move |page| _ = note.fetch_max(page.as_array().map_or(0, Vec::len), Ordering::SeqCst),
    ));
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    ensure!((1..100).contains(&longest.load(Ordering::SeqCst)), "a page had {longest:?} entries");
    Ok(())
}

#[tokio::test]
async fn every_way_of_naming_a_commit_means_the_same_commit() -> Result<()> {
    let (mut site, git) = Site::start(Quirks { prefer_tags: true, ..Quirks::real_hub() }).await?;
    git.set_default_branch("trunk")?;
    let first = git.commit("trunk").text("a", "first").make()?;
    let newest = git.commit("trunk").text("a", "newest").make()?;
    let side = git.commit("v1").parent(&first).text("a", "side").make()?;
    git.set_ref("refs/heads/main", &side)?;
    let object = git.annotated_tag("v1", &first)?;
    site.before_and_after(async |Site { model, ada, .. }| {
        let meanings = [
            ("HEAD", &newest),
            ("main", &side),
            ("v1", &first),
            ("refs/heads/v1", &side),
            (&object, &first),
            (&first[..7], &first),
            (&side[..12], &side),
        ];
        for (revision, commit) in meanings {
            ensure!(model.resolve(revision, "a").await?.commit == *commit, "{revision}");
        }
        ensure!(model.refs().await?["tags"][0]["targetCommit"] == object);
        let default = ada.get(&format!("/api/models/{ID}")).await?;
        ensure!(default["sha"] == newest && texts(&default["siblings"], "rfilename") == ["a"]);
        ensure!(ada.get("/api/models").await?[0]["sha"] == newest);
        Ok(())
    })
    .await?;
    ensure!(site.model.delete_branch("trunk").await.is_err());
    Ok(())
}

#[tokio::test]
async fn a_repository_with_no_main_shows_its_default_branch_and_denies_main() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    git.set_default_branch("master")?;
    let commit = git.commit("master").text("a", "hi").make()?;
    site.before_and_after(async |Site { model, ada, .. }| {
        ensure!(ada.get(&format!("/api/models/{ID}")).await?["sha"] == commit);
        ensure!(
            model.info("main").await.is_err_and(|error| error.code() == Some("RevisionNotFound"))
        );
        let commit = model.commit("main", &[Edit::Inline("a", b"stray")]).await;
        ensure!(
            commit.is_err_and(|error| error.code() == Some("RevisionNotFound")),
            "main is made"
        );
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_tag_that_names_no_commit_blocks_the_switch_by_name_until_it_is_deleted() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").text("key.asc", "a public key").make()?;
    git.set_ref("refs/tags/signing-key", "main:key.asc")?;
    site.migrate(&["start"]).await?;
    eventually("the tag is named", async || {
        Ok(site.migrate(&["status", ID]).await?["waiting_for"].to_string().contains("signing-key"))
    })
    .await?;
    git.delete_ref("refs/tags/signing-key")?;
    site.migrate(&["start", "--repository", ID]).await?;
    site.finish_migrating().await
}

#[tokio::test]
async fn a_pointer_with_a_wrong_size_harms_neither_its_file_nor_the_migration() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    let (bytes, sha256) = (weights(0), git.upload(&weights(0))?);
    let size = bytes.len() as u64;
    let mut wrong = Vec::new();
    for stated in [size - 1, size + 1, 0] {
        wrong.push(git.commit("main").pointer(WEIGHTS, &sha256, stated).make()?);
    }
    git.commit("main").large(WEIGHTS, &bytes).make()?;
    site.before_and_after(async |Site { model, ada, .. }| {
        for commit in &wrong {
            let url = model.resolve(commit, WEIGHTS).await?.url;
            ensure!(ada.request(Method::GET, &url).send().await?.bytes().await? == bytes);
        }
        ensure_file(model, "main", WEIGHTS, &bytes).await
    })
    .await
}

#[tokio::test]
async fn a_pointer_with_too_small_a_size_gives_no_truncated_file() -> Result<()> {
    const DOWNLOADS: &str = "\
import tempfile
for download in (
    lambda **cache: hub.hf_hub_download('ada/model', 'short.bin', **cache),
    lambda **cache: hub.snapshot_download('ada/model', **cache) + '/short.bin',
):
    try:
        path = download(cache_dir=tempfile.mkdtemp(dir='.'))
    except Exception:
        continue
    assert len(open(path, 'rb').read()) == arguments
";
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    let (bytes, sha256) = (weights(0), git.upload(&weights(0))?);
    let size = bytes.len() as u64;
    git.commit("main").large(WEIGHTS, &bytes).pointer("short.bin", &sha256, size / 2).make()?;
    let user = User { endpoint: site.node.url.clone(), name: "ada".into(), token: ADA.into() };
    let client = RealClient::new(Kind::NEW, &user)?;
    site.before_and_after(async |Site { model, .. }| {
        ensure!(model.pull(Protocol::Xet, "main", WEIGHTS).await? == bytes);
        client.python(DOWNLOADS, json!(size)).await.map(drop)
    })
    .await
}

#[tokio::test]
async fn a_wrong_size_that_was_told_before_the_copy_gives_no_truncated_file_after() -> Result<()> {
    let (site, git) = Site::start(Quirks::real_hub()).await?;
    let (bytes, sha256) = (weights(0), git.upload(&weights(0))?);
    let size = bytes.len() as u64 / 2;
    git.commit("main").large(WEIGHTS, &bytes).pointer("short.bin", &sha256, size).make()?;
    let (hash, token_url) = site.model.resolve("main", "short.bin").await?.xet.context("chunks")?;
    let session = XetSession::open(&site.ada, &token_url).await?;
    site.node.operator.run(&["migrate", "start"]).await?;
    site.node.operator.run(&["migrate", "wait"]).await?;
    ensure!(session.download(&hash, 0..size, &|_, _| {}).await.is_err(), "it was cut short");
    Ok(())
}

#[tokio::test]
async fn old_names_and_names_in_the_wrong_case_outlive_the_hub() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").text("a", "hi").make()?;
    site.hub.rename(ID, "ada/second")?;
    site.hub.rename("ada/second", "lab/Third")?;
    site.hub.create_private("ada/secret")?.commit("main").make()?;
    site.hub.rename("ada/secret", "ada/renamed-secret")?;
    let bob = site.ada.token(BOB);
    bob.get("/api/whoami-v2").await?;
    site.before_and_after(async |Site { ada, .. }| {
        for (method, route) in [
            (Method::HEAD, "/{}/resolve/main/a"),
            (Method::GET, "/api/models/{}/tree/main?recursive=true"),
            (Method::POST, "/api/models/{}/branch/new"),
        ] {
            let found = redirect(ada, method, &route.replace("{}", ID)).await?;
            ensure!(found == Some(route.replace("{}", "lab/Third")), "{route}: {found:?}");
        }
        ensure!(redirect(ada, Method::GET, "/api/models/ada/secret").await?.is_some());
        ensure!(redirect(&bob, Method::GET, "/api/models/ada/secret").await?.is_none());
        Ok(())
    })
    .await?;

    // Nobody used these spellings while the hub was on.
    for (asked, name) in [("LAB/third", "lab/Third"), ("Ada/Renamed-Secret", "ada/renamed-secret")]
    {
        let found = redirect(&site.ada, Method::GET, &format!("/api/models/{asked}")).await?;
        ensure!(found == Some(format!("/api/models/{name}")), "{asked}: {found:?}");
    }
    let refusal = site.ada.model("lab/third").create(false).await;
    ensure!(refusal.is_err_and(|error| error.status() == Some(409)));
    site.model.create(false).await?;
    site.model.commit("main", &[Edit::Inline("a", b"anew")]).await?;
    ensure_file(&site.model, "main", "a", b"anew").await
}

#[tokio::test]
async fn real_clients_read_and_write_by_an_old_name_that_is_first_used_after_verification()
-> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").large(WEIGHTS, &weights(0)).make()?;
    site.hub.rename(ID, "ada/new")?;
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    site.migrate(&["verify"]).await?;
    ensure!(redirect(&site.ada, Method::GET, &format!("/api/models/{ID}")).await?.is_some());
    site.hub.turn_off();

    let user = User { endpoint: site.node.url.clone(), name: "ada".into(), token: ADA.into() };
    for (seed, kind) in [(1, Kind::OLD), (2, Kind::NEW)] {
        let client = RealClient::new(kind, &user)?;
        ensure!(client.download(ID, WEIGHTS).await.context(kind)? == weights(0));
        client.upload(ID, &[("more.bin", &weights(seed))]).await.context(kind)?;
        ensure_file(&site.ada.model("ada/new"), "main", "more.bin", &weights(seed)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_hub_that_tells_cases_apart_gets_no_other_spellings() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::default()).await?;
    git.commit("main").make()?;
    site.before_and_after(async |site| {
        ensure!(redirect(&site.ada, Method::GET, "/api/models/ada/MODEL").await?.is_none());
        Ok(())
    })
    .await?;
    Ok(site.ada.model("ada/MODEL").create(false).await?)
}

pub(crate) async fn ensure_purged(model: &Repository) -> Result<()> {
    let read = model.pull(Protocol::WholeFile, "main", WEIGHTS).await;
    ensure!(read.is_err_and(|error| error.code() == Some("EntryNotFound")), "it is back");
    Ok(())
}

#[tokio::test]
async fn a_rename_does_not_undo_a_purge() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").large(WEIGHTS, &weights(0)).make()?;
    purge_as_of_old(&site.node, &site.model, &first_large_file(&site.model).await?).await?;
    site.hub.rename(ID, "ada/new")?;
    site.before_and_after(async |site| ensure_purged(&site.ada.model("ada/new")).await).await?;
    let found = redirect(&site.ada, Method::GET, &format!("/api/models/{ID}")).await?;
    ensure!(found.is_some_and(|path| path.ends_with("ada/new")));
    Ok(())
}

#[tokio::test]
async fn a_purge_under_a_name_that_has_just_become_old_is_sent_on_to_the_new_one() -> Result<()> {
    let (site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").large(WEIGHTS, &weights(0)).make()?;
    // From now on the gateway takes the name for granted.
    site.migrate(&["start", "--no-switch"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    let sha256 = first_large_file(&site.model).await?;
    site.hub.rename(ID, "ada/new")?;
    let new = site.ada.model("ada/new");
    ensure_file(&new, "main", WEIGHTS, &weights(0)).await?;

    let purge = site.ada.request(Method::POST, &format!("/api/models/{ID}/lfs-files/batch"));
    let reply = purge.json(&json!({ "deletions": { "sha": [sha256] } })).send().await?;
    ensure!(reply.status() == StatusCode::TEMPORARY_REDIRECT, "{reply:?}");
    site.migrate(&["start"]).await?;
    new.purge(&sha256).await?;
    ensure_purged(&new).await
}

#[tokio::test]
async fn a_file_that_was_uploaded_again_is_not_purged_by_the_next_rename() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").large(WEIGHTS, &weights(0)).make()?;
    purge_as_of_old(&site.node, &site.model, &first_large_file(&site.model).await?).await?;
    site.hub.rename(ID, "ada/second")?;
    site.ada.model("ada/second").push(Protocol::WholeFile, "main", "again", weights(0)).await?;
    site.hub.rename("ada/second", "ada/third")?;
    site.before_and_after(async |site| {
        ensure_file(&site.ada.model("ada/third"), "main", "again", &weights(0)).await
    })
    .await
}

#[tokio::test]
async fn an_acknowledged_commit_whose_branch_is_gone_survives_a_rename() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").make()?;
    site.model.create_branch("brief", "main").await?;
    let commit = site.model.commit("brief", &[Edit::Inline("a", b"pinned")]).await?;
    site.model.delete_branch("brief").await?;
    site.hub.rename(ID, "ada/new")?;
    ensure!(redirect(&site.ada, Method::GET, &format!("/api/models/{ID}")).await?.is_some());
    site.before_and_after(async |site| {
        ensure_file(&site.ada.model("ada/new"), &commit, "a", b"pinned").await
    })
    .await
}

#[tokio::test]
async fn preupload_describes_the_branch_and_not_a_tag_that_hides_it() -> Result<()> {
    let (mut site, git) = Site::start(Quirks { prefer_tags: true, ..Quirks::real_hub() }).await?;
    git.set_ref("refs/tags/main", &git.commit("main").text("notes", "old").make()?)?;
    git.commit("main").text("notes", "new").make()?;
    let on_the_branch = git.git(&["rev-parse", "refs/heads/main:notes"])?;
    site.before_and_after(async |site| {
        let placed = site.model.preupload("main", "notes", &Content::from(b"old".to_vec())).await?;
        ensure!(placed.to_string().contains(on_the_branch.trim()), "{placed}");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_merge_that_only_reorders_a_long_history_is_put_right_by_verify() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let users = vec!["ada:hf_ada".parse()?];
    let hub =
        GitBackedHub::start_with(Options { users, ..Options::new(folder.path(), LEGACY_TOKEN) })?;
    let git = hub.create(ID)?;
    git.commit("main").date(1000).make()?;
    // Its clock ran ahead, so git lists it before its children once a merge names it.
    let early = git.commit("main").date(1010).make()?;
    for step in 2..310 {
        git.commit("main").date(1000 + step).make()?;
    }
    let mut site = Site::through(&hub.url.clone(), hub).await?;
    site.migrate(&["start", "--no-switch"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;

    let before = git.log("main")?;
    let merge = git.commit("main").date(2000).merge(&early).make()?;
    git.commit("main").date(2001).make()?;
    ensure!(git.log(&merge)?[1..] != before, "the merge changes no order");
    site.finish_migrating().await?;
    for revision in ["main", &merge, &before[0]] {
        ensure!(site.log(revision, 50).await? == git.log(revision)?, "{revision}");
    }
    Ok(())
}

#[tokio::test]
async fn a_pull_request_whose_commit_the_hub_has_lost_can_be_left_behind() -> Result<()> {
    let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks::real_hub())?;
    let git = hub.create(ID)?;
    let base = git.commit("main").make()?;
    let [lost, kept] = [1, 2].map(|number| -> Result<String> {
        let commit = git.commit("work").parent(&base).text("a", number.to_string()).make()?;
        git.set_ref(&format!("refs/pr/{number}"), &commit)?;
        git.delete_ref("refs/heads/work")?;
        Ok(commit)
    });
    let (lost, kept, liar) = (lost?, kept?, Liar::in_front_of(&hub.url).await?);
    let _lost =
        liar.tell(Lie::refuse(move |_, path| path.contains(&lost), 404, "RevisionNotFound"));
    let mut site = Site::through(&liar.url, hub).await?;
    site.migrate(&["waive", "*", "pull-requests"]).await?;
    site.migrate(&["start"]).await?;
    eventually("the ref is named", async || {
        let waiting_for = site.migrate(&["status", ID]).await?["waiting_for"].to_string();
        Ok(waiting_for.contains("broken-ref") && waiting_for.contains("refs/pr/1"))
    })
    .await?;
    site.migrate(&["waive", ID, "broken-ref"]).await?;
    site.finish_migrating().await?;
    ensure!(site.model.resolve("refs/pr/2", "a").await?.commit == kept);
    Ok(())
}

#[tokio::test]
async fn verify_says_that_old_names_which_nobody_used_are_lost() -> Result<()> {
    let (site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").make()?;
    site.migrate(&["start"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    let report = site.node.operator.run(&["migrate", "verify"]).await?;
    ensure!(
        report.contains("only the repositories that the hub has shown, and the old names"),
        "{report}"
    );
    Ok(())
}

#[tokio::test]
async fn a_purge_or_deletion_under_the_new_name_reaches_the_copy_under_the_old_one() -> Result<()> {
    for (deletes, is_switched) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut site, git) = Site::start(Quirks::real_hub()).await?;
        git.commit("main").large(WEIGHTS, &weights(0)).make()?;
        site.migrate(&["start", "--no-switch"]).await?;
        site.migrate(&["wait", "--timeout=3m"]).await?;
        let file = site.model.resolve("main", WEIGHTS).await?;
        site.hub.rename(ID, "ada/new")?;
        let new = site.ada.model("ada/new");
        if is_switched {
            site.finish_migrating().await?;
        }
        site.model.read(Protocol::WholeFile, &file, 0..1).await?;

        if deletes {
            new.delete().await?
        } else {
            if !is_switched {
                site.migrate(&["start"]).await?;
            }
            new.purge(&file.etag).await?
        }
        let read = site.model.read(Protocol::WholeFile, &file, 0..1).await;
        ensure!(read.is_err_and(|error| error.status() == Some(404)), "the old URL still serves");
        site.node.operator.run(&["gc", "run", "--grace=0s", "--upload-timeout=0s"]).await?;
        ensure!(!is_switched || site.node.objects()?.is_empty(), "the bytes are still stored");
    }
    Ok(())
}

#[tokio::test]
async fn a_file_that_was_uploaded_again_is_not_lost_when_a_rename_is_undone() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").large(WEIGHTS, &weights(0)).make()?;
    purge_as_of_old(&site.node, &site.model, &first_large_file(&site.model).await?).await?;
    site.hub.rename(ID, "ada/second")?;
    ensure!(redirect(&site.ada, Method::GET, &format!("/api/models/{ID}")).await?.is_some());
    site.ada.model("ada/second").push(Protocol::WholeFile, "main", "again", weights(0)).await?;
    site.hub.rename("ada/second", ID)?;
    site.before_and_after(async |site| ensure_file(&site.model, "main", "again", &weights(0)).await)
        .await
}

#[tokio::test]
async fn a_rename_does_not_hide_that_a_purged_file_was_pushed_again_directly() -> Result<()> {
    let (site, git) = Site::start(Quirks::real_hub()).await?;
    git.commit("main").large(WEIGHTS, &weights(0)).make()?;
    purge_as_of_old(&site.node, &site.model, &first_large_file(&site.model).await?).await?;
    git.commit("main").large("again", &weights(0)).make()?;
    site.hub.rename(ID, "ada/new")?;
    site.migrate(&["start"]).await?;
    eventually("the switch is blocked", async || {
        let status = site.migrate(&["status"]).await?;
        ensure!(status["phase"] == "running", "the file was dropped silently");
        Ok(status["blocked"].to_string().contains("pushed-after-purge"))
    })
    .await
}

#[tokio::test]
async fn a_rename_of_a_copied_repository_is_noticed_although_nobody_uses_the_old_name() -> Result<()>
{
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    let base = git.commit("main").make()?;
    let commit = git.commit("brief").parent(&base).text("a", "pinned").make()?;
    site.migrate(&["start", "--no-switch"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    site.model.delete_branch("brief").await?;
    site.hub.rename(ID, "ada/new")?;
    site.finish_migrating().await?;
    ensure_file(&site.ada.model("ada/new"), &commit, "a", b"pinned").await?;
    ensure!(redirect(&site.ada, Method::GET, &format!("/api/models/{ID}")).await?.is_some());
    Ok(())
}

#[tokio::test]
async fn as_many_digits_name_a_commit_after_the_switch_as_before_it() -> Result<()> {
    for shortest_id in [4, 6, 7] {
        let (mut site, git) = Site::start(Quirks { shortest_id, ..Quirks::default() }).await?;
        let id = git.commit("main").text("a", "text").make()?;
        site.before_and_after(async |site| {
            for digits in 4..8 {
                let is_found = site.model.resolve(&id[..digits], "a").await.is_ok();
                ensure!(is_found == (digits >= shortest_id), "{digits} of {shortest_id} digits");
            }
            Ok(())
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn an_annotated_tag_can_be_deleted_through_a_gateway_before_the_switch() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    let base = git.commit("main").make()?;
    let tagged = git.commit("work").parent(&base).text("a", "tagged").make()?;
    git.annotated_tag("v1", &tagged)?;
    git.delete_ref("refs/heads/work")?;
    site.model.delete_tag("v1").await?;
    site.finish_migrating().await?;
    ensure_file(&site.model, &tagged, "a", b"tagged").await
}

#[tokio::test]
async fn a_tag_that_is_made_again_is_not_listed_with_the_deleted_tags_object() -> Result<()> {
    let (mut site, git) = Site::start(Quirks::real_hub()).await?;
    let commit = git.commit("main").text("a", "text").make()?;
    git.annotated_tag("early", &commit)?;
    git.annotated_tag("late", &commit)?;
    let untouched = git.annotated_tag("untouched", &commit)?;
    let remake = async |model: &Repository, tag: &str, message: &str| {
        model.delete_tag(tag).await?;
        let request = model.client().request(Method::POST, &model.api("tag/main"));
        let body = json!({ "tag": tag, "message": message });
        anyhow::Ok(request.json(&body).send().await?.error_for_status()?)
    };
    site.migrate(&["start", "--no-switch"]).await?;
    site.migrate(&["wait", "--timeout=3m"]).await?;
    remake(&site.model, "early", "Corrected").await?;
    site.finish_migrating().await?;

    site.model.duplicate("ada/copy").await?;
    let copy = site.ada.model("ada/copy");
    for (model, message) in [(&site.model, "Corrected"), (&copy, "")] {
        remake(model, "late", message).await?;
        let tags = &site.ada.get(&model.api("refs?include_messages=1")).await?["tags"];
        ensure!(texts(tags, "targetCommit") == [&*commit, &*commit, &*untouched], "{tags}");
        ensure!(tags[0]["message"] == "Corrected", "{tags}");
        ensure!(tags[1]["message"].as_str().unwrap_or("") == message, "{tags}");
    }
    copy.duplicate("ada/third").await?;
    ensure!(site.ada.model("ada/third").refs().await?["tags"] == copy.refs().await?["tags"]);
    Ok(())
}
