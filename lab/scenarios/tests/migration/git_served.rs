//! Real git and git-lfs, against repositories that Tessera has authority over.

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_driver::{Client, Content, Edit, Protocol, Repository};
use lab_scenarios::{eventually, overtake};
use reqwest::Method;
use serde_json::json;
use tessera_chunking::Sha256;

use crate::git::{Checkout, ID, switch_with_the_word};
use crate::world::{
    ADA, BOB, NOTE, WEIGHTS, World, ensure_file, ensure_head, ensure_refused, status, texts,
    weights, write_note,
};

const MODEL: &str = "ada/model";
/// Git trusts an unchanged time, so it is made to look at each file's bytes.
const IS_SOUND: &str = r#"git fsck --strict; git ls-files -z | xargs -0r touch -hd 2001-01-01
    test -z "$(git status --porcelain)""#;

/// A node with no legacy hub, and a repository that was made there.
struct Native {
    node: Node,
    token: String,
    model: Repository,
}

impl Native {
    async fn start() -> Result<Self> {
        let node = Node::options().start().await?;
        let token = node.operator.run(&["token", "create", "ada"]).await?.trim().to_owned();
        let model = Client::new(&node.url).token(&token).model(MODEL);
        model.create(false).await?;
        Ok(Self { node, token, model })
    }

    async fn clone(&self, options: &str) -> Result<Checkout> {
        Checkout::with(&self.node, MODEL, &self.token, options).await
    }

    /// The same for someone who may only read.
    async fn strangers_clone(&self, options: &str) -> Result<Checkout> {
        let token = self.node.operator.run(&["token", "create", "bob"]).await?;
        Checkout::with(&self.node, MODEL, token.trim(), options).await
    }
}

/// The API shows git's history in git's order, and git's files.
async fn ensure_agree(model: &Repository, clone: &Checkout) -> Result<()> {
    let log = texts(&model.commits("main").await?.into(), "id").join(" ");
    ensure!(log == clone.run("git rev-list HEAD | xargs").await?, "the histories differ");
    let files = model.tree("main").await?.into_iter().filter(|it| it["type"] == "file");
    let mut blobs = texts(&files.filter(|it| it["path"] != ".gitattributes").collect(), "oid");
    blobs.sort();
    let theirs = "git ls-tree -r HEAD | grep -v gitattributes | cut -c13-52 | sort | xargs";
    ensure!(blobs.join(" ") == clone.run(theirs).await?, "the files differ");
    Ok(())
}

#[tokio::test]
async fn the_apis_commits_are_cloned_with_their_ids_and_their_large_files() -> Result<()> {
    let it = Native::start().await?;
    let odd = "data/all rows [1].txt";
    it.model.push(Protocol::Xet, "main", WEIGHTS, weights(1)).await?;
    it.model.push(Protocol::WholeFile, "main", odd, weights(2)).await?;
    let rules = Edit::Inline(".gitattributes", b"*.bin filter=lfs -text\n");
    it.model
        .commit("main", &[Edit::Inline("small.bin", b"small"), Edit::Inline("a/b/c", b"c")])
        .await?;
    it.model
        .commit("main", &[rules, Edit::Delete("a/b/c"), Edit::Inline("a", b"a file now")])
        .await?;
    for protocol in [0, 2] {
        let clone = it.clone(&format!("-c protocol.version={protocol}")).await?;
        clone.run(IS_SOUND).await?;
        ensure!(
            std::fs::read(clone.path(WEIGHTS))? == weights(1)
                && std::fs::read(clone.path(odd))? == weights(2)
        );
        ensure_agree(&it.model, &clone).await?;
    }
    ensure_file(&it.model, "main", ".gitattributes", b"*.bin filter=lfs -text\n").await?;
    ensure!(status(it.model.commit("main", &[Edit::Inline("git~1/config", b"")]).await) == 400);
    it.node.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn merges_are_listed_in_gits_order_even_if_their_dates_are_wrong() -> Result<()> {
    let it = Native::start().await?;
    let clone = it.clone("").await?;
    let script = r#"git branch b0; git branch b1; git branch b2
        for n in $(seq 30); do
            export GIT_COMMITTER_DATE="$((1500000000 + n * 7 % 11 + n)) +0000"
            git checkout -q b$((n % 3)); mkdir -p d$((n % 4)); seq $n > d$((n % 4))/$n; git add .; git commit -qm $n
            if [ $((n % 4)) = 0 ]; then git merge -q --no-edit b$(((n + 1) % 3)); fi
            if [ $((n % 10)) = 0 ]; then git push -q origin b0 b1 b2; fi
        done
        git checkout -q main; git merge -q --no-ff --no-edit b0 b1 b2; git push -q"#;
    clone.run(script).await?;
    ensure_agree(&it.model, &clone).await?;
    it.clone("").await?.run(IS_SOUND).await?;
    it.node.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn a_large_folder_is_changed_by_both_and_fetched_as_deltas() -> Result<()> {
    let it = Native::start().await?;
    let (clone, follower) = (it.clone("").await?, it.clone("").await?);
    let fill =
        "mkdir large; for n in $(seq 3000); do echo $((n % 7)) > large/$n; done; seq 9999 > long";
    clone.run(&format!("{fill}; git add .; git commit -qm Fill; git push -q")).await?;
    follower.run("git pull -q").await?;
    for n in 0..10 {
        let (early, late) = (format!("large/1{n}"), format!("large/999-{n}"));
        it.model.commit("main", &[Edit::Delete(&early), Edit::Inline(&late, b"new")]).await?;
    }
    clone.run("git pull -q; sed -i '2d;9000d' long; git commit -qam Thin; git push -q").await?;
    let fetch = "GIT_TRACE_PACKFILE=$HOME/pack git pull -q; wc -c < $HOME/pack";
    let bytes: usize = follower.run(fetch).await?.parse()?;
    ensure!(bytes < 8000, "eleven small changes took {bytes} bytes");
    follower.run(IS_SOUND).await?;
    ensure!(follower.run("git rev-parse HEAD").await? == it.model.info("main").await?["sha"]);
    it.node.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn shallow_and_partial_clones_get_only_what_they_ask_for() -> Result<()> {
    let it = Native::start().await?;
    for protocol in [0, 2] {
        for text in ["one", "two", "three"] {
            it.model
                .commit("main", &[Edit::Inline(&format!("{text}/{protocol}"), text.as_bytes())])
                .await?;
            write_note(&it.model, &format!("{text} {protocol}")).await?;
        }
        let version = format!("-c protocol.version={protocol}");
        let (shallow, count) =
            (it.clone(&format!("{version} --depth 1")).await?, "git rev-list --count HEAD");
        shallow.push_note(&format!("shallow{protocol}"), "").await?;
        ensure!(shallow.run(count).await? == "2");
        ensure!(shallow.run(&format!("git fetch -q --deepen 2; {count}")).await? == "4");
        shallow.run(&format!("git fetch -q --unshallow; {IS_SOUND}")).await?;
        ensure_agree(&it.model, &shallow).await?;
        for filter in ["blob:none", "blob:limit=4", "tree:0"] {
            let partial = it.clone(&format!("{version} --filter={filter}")).await?;
            partial.run("git rev-list --objects --all --missing=print | grep -q '^?'").await?;
            let old = partial.run(&format!("git checkout -q HEAD~3; cat {NOTE}")).await?;
            ensure!(old == format!("two {protocol}"), "{filter}: {old}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_shallow_clone_is_deepened_as_gits_own_server_does_it() -> Result<()> {
    let it = Native::start().await?;
    let script = r#"git checkout -q --orphan new; git branch -M main; n=0
        save() { for _ in $(seq $1); do
            n=$((n + 1)); export GIT_COMMITTER_DATE="$((1500000000 + n * 100)) +0000"
            git commit -q --allow-empty -m $n
        done; }
        save 3; git branch old; git branch side; save 3; git checkout -qb dev; save 4
        git checkout -q side; save 3; git checkout -q main; git merge -q --no-ff -m Merge side; save 2
        git push -qf origin main dev old; ours=$(git remote get-url origin); theirs=file://$PWD; cd ..
        for protocol in 0 2; do for steps in --unshallow --deepen=2 '--deepen=1 --deepen=3' --depth=4 \
            --shallow-since=1500000450 --shallow-since=1500000950 '--depth=3 --shallow-exclude=old'; do
            git config --global protocol.version $protocol
            for url in $ours $theirs; do
                rm -rf copy; git clone -q --depth 1 -b main $url copy; git -C copy fetch -q --depth 1 origin dev:dev
                for step in $steps; do git -C copy fetch -q $step origin main; done
                git -C copy fsck --no-dangling; before=$now
                now=$(for ref in origin/main dev; do git -C copy rev-list --count $ref; done | xargs)
            done
            test "$before" = "$now" || { echo "$steps gives $before commits, not $now" >&2; exit 1; }
        done; done"#;
    it.clone("").await?.run(script).await.map(drop)
}

#[tokio::test]
async fn a_clone_that_ends_at_a_merge_can_fetch_what_lies_behind_it() -> Result<()> {
    let it = Native::start().await?;
    let script = r#"git checkout -q --orphan new; git branch -M main
        on() { export GIT_COMMITTER_DATE="$((1500000000 + $1)) +0000"; }
        on 1; git commit -q --allow-empty -m Old; git checkout -qb side
        on 11; git commit -q --allow-empty -m Side; git checkout -q main
        on 12; git merge -q --no-ff -m Merge side
        git push -qf origin main side; url=$(git remote get-url origin); cd ..
        for step in --unshallow --deepen=1 'origin side:side'; do
            rm -rf copy; git clone -q --shallow-since=1500000010 $url copy
            git -C copy fetch -q $step; git -C copy fsck --no-dangling
        done"#;
    it.clone("").await?.run(script).await.map(drop)
}

#[tokio::test]
async fn the_text_of_a_pointer_is_saved_only_as_a_large_file() -> Result<()> {
    let it = Native::start().await?;
    it.model.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?;
    let text = tessera_catalog::lfs_pointer(Sha256::of(&weights(1)), weights(1).len() as u64);
    let refused = it.model.commit("main", &[Edit::Inline("copy", text.as_bytes())]).await;
    ensure_refused(refused.map(drop).map_err(Into::into), &["text of a Git LFS pointer"])?;
    let wide = b"\xff\xfe*\0";
    for (path, bytes, mode) in
        [("copy", text.as_bytes(), "lfs"), (".gitattributes", wide, "regular")]
    {
        let advice = it.model.preupload("main", path, &Content::from(bytes)).await?;
        ensure!(advice["uploadMode"] == mode, "{path}: {advice}");
    }
    it.model.push(Protocol::WholeFile, "main", "copy", text.clone().into_bytes()).await?;
    ensure!(std::fs::read_to_string(it.clone("").await?.path("copy"))? == text);
    Ok(())
}

#[tokio::test]
async fn the_edit_that_takes_a_secret_out_of_a_blocked_file_can_be_pushed() -> Result<()> {
    let it = Native::start().await?;
    let clone = it.clone("").await?;
    clone.run("seq 2001 > table; git add .; git commit -qm Leak; git push -q").await?;
    let sha256 = Sha256::of(&std::fs::read(clone.path("table"))?).to_string();
    it.node.operator.run(&["block", "add", &sha256]).await?;
    clone.run("seq 2000 > table; git commit -qam Mend; git push -q").await?;
    ensure_file(&it.model, "main", "table", &std::fs::read(clone.path("table"))?).await
}

#[tokio::test]
async fn tags_branches_and_forced_pushes_go_both_ways() -> Result<()> {
    let it = Native::start().await?;
    let (clone, model) = (it.clone("").await?, &it.model);
    let first = clone.push_note("first", "").await?;
    // Only a race leaves `run/1` beside `run`.
    let push = clone
        .run("git tag -am Words v1; git push -q origin v1 HEAD:refs/heads/run; git rev-parse v1");
    let gate = it.node.gates.close("ref-before-creation")?;
    let (made, tag) = overtake(gate, model.create_branch("run/1", "main"), push).await?;
    made?;
    ensure!(model.info(&tag).await?["sha"] == first && model.info("v1").await?["sha"] == first);
    model.duplicate("ada/copy").await?;
    ensure!(
        Checkout::with(&it.node, "ada/copy", &it.token, "").await?.run("git rev-parse v1").await?
            == tag
    );
    model.delete_tag("v1").await?;
    model.create_tag("v1", "main").await?;
    model.create_branch("run/2", "main").await?;
    ensure!(status(model.create_branch("run", "main").await) == 409);
    ensure!(it.clone("").await?.run("git rev-parse v1").await? == first);

    for (refs, words) in [
        (":main", "default branch"),
        ("HEAD:refs/heads/main/x", "beside refs/heads/main"),
        ("HEAD:refs/notes/x", "only branches and tags"),
        ("--atomic HEAD:refs/heads/new :main", "default branch"),
    ] {
        ensure_refused(clone.run(&format!("git push origin {refs}")).await, &[words])?;
    }
    ensure!(status(model.info("new").await) == 404);
    ensure_refused(
        clone.run("git push origin HEAD:refs/heads/new :main").await,
        &["default branch"],
    )?;
    ensure!(model.info("new").await?["sha"] == first);

    clone.run("git push -q origin :refs/heads/new :refs/tags/never").await?;
    ensure!(status(model.info("new").await) == 404);
    clone.run("git push -q origin :refs/heads/new; git reset -q --hard HEAD~").await?;
    ensure_head(model, &clone.push_note("other", "--force").await?, "other").await?;
    ensure_file(model, &first, NOTE, b"first").await?;
    ensure_refused(it.strangers_clone("").await?.push_note("bob", "").await, &["may not write"])
}

#[tokio::test]
async fn curl_resumes_no_download_of_a_file_that_a_forced_push_has_replaced() -> Result<()> {
    let it = Native::start().await?;
    let clone = it.clone("").await?;
    let resumes = async || {
        let request =
            it.model.client().request(Method::GET, &format!("/{MODEL}/resolve/main/{NOTE}"));
        let reply =
            request.header("user-agent", "curl/8.5.0").header("range", "bytes=2-").send().await?;
        anyhow::Ok(reply.status().as_u16() < 400)
    };
    clone.push_note("first", "").await?;
    ensure!(resumes().await?);
    clone.run("git reset -q --hard HEAD~").await?;
    clone.push_note("other", "--force").await?;
    ensure!(!resumes().await?, "two versions would be joined");
    Ok(())
}

#[tokio::test]
async fn a_push_that_is_overtaken_is_refused_and_can_be_merged() -> Result<()> {
    let it = Native::start().await?;
    let clone = it.clone("").await?;
    let rival = async { Ok(it.model.commit("main", &[Edit::Inline("theirs", b"theirs")]).await?) };
    let gate = it.node.gates.close("push-before-refs")?;
    let (pushed, theirs) = overtake(gate, clone.push_note("ours", ""), rival).await?;
    ensure_refused(pushed, &["fetch first"])?;
    ensure!(it.model.info("main").await?["sha"] == theirs);
    clone.run("git pull -q --no-rebase --no-edit; git push -q").await?;
    ensure_agree(&it.model, &clone).await
}

#[tokio::test]
async fn git_is_never_told_that_a_renamed_repository_is_missing() -> Result<()> {
    let it = Native::start().await?;
    let (clone, http) = (it.clone("").await?, reqwest::Client::new());
    let post = |path: &str| http.post(format!("{}/{path}", it.node.url)).bearer_auth(&it.token);
    let rename = async {
        let names = json!({ "fromRepo": MODEL, "toRepo": "ada/new", "type": "model" });
        let request = post("api/repos/move").header("content-type", "application/json");
        Ok(request.body(names.to_string()).send().await?.error_for_status()?)
    };
    let gate = it.node.gates.close("push-before-storing")?;
    let (pushed, _) = overtake(gate, clone.push_note("one", ""), rename).await?;
    ensure_refused(pushed.map(drop), &["renamed during this push"])?;
    // Git sends a POST to the name that it has been shown the refs under, and follows no redirect.
    let head = clone.run("git push -q; git rev-parse HEAD").await?;
    let fetch = post(&format!("{MODEL}/git-upload-pack"));
    let reply = fetch.body(format!("0032want {head}\n00000009done\n")).send().await?;
    ensure!(reply.url().path().contains(MODEL), "it was redirected");
    ensure!(reply.bytes().await?.starts_with(b"0008NAK\nPACK"));
    Ok(())
}

#[tokio::test]
async fn no_branch_gets_a_large_file_that_is_absent_or_is_purged_meanwhile() -> Result<()> {
    let it = Native::start().await?;
    let (clone, before) = (it.clone("").await?, it.model.info("main").await?["sha"].clone());
    std::fs::write(clone.path("a.bin"), weights(1))?;
    let commit = clone
        .run("git lfs track a.bin; git add .; git commit -qm Large; git rev-parse HEAD")
        .await?;
    ensure_refused(clone.run("git push --no-verify").await, &["a.bin", "has not been uploaded"])?;
    ensure!(status(it.model.info(&commit).await) == 404, "a refused push has stored its commit");

    let purge = async { Ok(it.model.purge(&Sha256::of(&weights(1)).to_string()).await?) };
    let (pushed, ()) =
        overtake(it.node.gates.close("push-before-refs")?, clone.run("git push"), purge).await?;
    ensure_refused(pushed, &["has been purged"])?;
    // Its commit is stored by now.
    for to in ["main", "side"] {
        let pushed = clone.run(&format!("git push --no-verify origin HEAD:refs/heads/{to}")).await;
        ensure_refused(pushed, &["has been purged"])?;
    }
    ensure!(it.model.info("main").await?["sha"] == before);
    clone.run("git push -q").await?;
    ensure_file(&it.model, "main", "a.bin", &weights(1)).await
}

#[tokio::test]
async fn small_files_that_share_a_pack_outlive_a_sweep_a_rival_and_each_others_purges() -> Result<()>
{
    let mut it = Native::start().await?;
    let (clone, collect) = (it.clone("").await?, ["gc", "run", "--grace=0s"]);
    let fill = "for n in $(seq 100 329); do seq $n 1200 > $n; done; seq 22000 > chunks; printf tiny > tiny";
    clone.run(&format!("{fill}; git add .; git commit -qm Fill")).await?;
    it.model.create_branch("rival", "main").await?;
    // The push has secured its pack. One of its files then gets a root, which fails one of its transactions.
    let rival = async {
        it.model.commit("rival", &[Edit::Inline("same", b"tiny")]).await?;
        it.node.operator.run(&collect).await
    };
    overtake(it.node.gates.close("after-check")?, clone.run("git push"), rival).await?.0?;

    let purged = Sha256::of(&std::fs::read(clone.path("150"))?).to_string();
    clone.run("git rm -q 150; git commit -qm Out; git push -q").await?;
    it.model.purge(&purged).await?;
    it.node.operator.run(&collect).await?;
    it.node.process.restart().await?;
    let (new, sum) = (it.clone("--depth 1").await?, "cat * | sha256sum");
    ensure!(new.run(sum).await? == clone.run(sum).await?);
    ensure_file(&it.model, "main", "chunks", &std::fs::read(clone.path("chunks"))?).await?;
    it.node.operator.run(&["check", "--read-data"]).await.map(drop)
}

#[tokio::test]
async fn a_pruned_history_is_cloned_and_pushed_to_but_not_tagged() -> Result<()> {
    let it = Native::start().await?;
    let clone = it.clone("").await?;
    for seed in [1, 2] {
        std::fs::write(clone.path("a.bin"), weights(seed))?;
        clone.run("git lfs track a.bin; git add .; git commit -qm Step; git push -q").await?;
    }
    it.node.operator.run(&["prune", MODEL, "--keep-last", "1", "--yes"]).await?;
    let other = it.clone("").await?;
    other.run(IS_SOUND).await?;
    other.push_note("more", "").await?;
    ensure_refused(other.run("git push origin HEAD~2:refs/tags/old").await, &["has been pruned"])?;
    ensure_refused(other.run("git push --force origin HEAD~2:main").await, &["purged or pruned"])?;
    ensure_file(&it.model, "main", "a.bin", &weights(2)).await
}

#[tokio::test]
async fn a_new_branch_is_not_pushed_without_the_weights_that_it_starts_from() -> Result<()> {
    let it = Native::start().await?;
    let clone = it.clone("").await?;
    for seed in [1, 2] {
        std::fs::write(clone.path("a.bin"), weights(seed))?;
        clone.run("git lfs track a.bin; git add .; git commit -qm Step; git push -q").await?;
    }
    clone
        .run("git checkout -qb fix HEAD~; echo mended > config; git add .; git commit -qm Fix")
        .await?;
    let prune = it.node.operator.run(&["prune", MODEL, "--keep-last", "1", "--yes"]);
    let gate = it.node.gates.close("push-before-storing")?;
    let (pushed, _) = overtake(gate, clone.run("git push origin fix"), prune).await?;
    ensure_refused(pushed, &["a.bin", "git lfs push --all"])?;
    ensure_refused(clone.run("git push origin HEAD~:refs/heads/fix").await, &["a.bin"])?;
    clone.run("git checkout -qb light; git rm -q a.bin; git commit -qm Drop; git push -q origin light").await?;
    clone.run("git lfs push --all origin fix; git push -q origin fix").await?;
    ensure_file(&it.model, "fix", "a.bin", &weights(1)).await
}

#[tokio::test]
async fn a_push_obeys_the_quota_and_a_token_that_ends_while_it_is_stored() -> Result<()> {
    let it = Native::start().await?;
    let (clone, operator) = (it.clone("").await?, &it.node.operator);
    let revoke =
        async { operator.run(&["token", "revoke", &crate::grants::id_of(&it.token)]).await };
    let gate = it.node.gates.close("push-before-storing")?;
    ensure!(overtake(gate, clone.push_note("late", ""), revoke).await?.0.is_err());
    let token = operator.create_token("ada").await?;
    let clone = Checkout::with(&it.node, MODEL, &token, "").await?;
    ensure!(clone.run("git rev-list --count HEAD").await? == "1");

    operator.run(&["quota", "set", "ada", "100KB"]).await?;
    let push = "head -c 400000 /dev/urandom > noise; git add .; git commit -qm Noise; git push";
    // A gateway learns of a quota within seconds.
    eventually("the quota refuses a push", async || {
        Ok(clone.run(push).await.is_err_and(|it| it.to_string().contains("quota")))
    })
    .await
}

#[tokio::test]
async fn pushes_that_each_fit_in_the_quota_add_up() -> Result<()> {
    let it = Native::start().await?;
    it.node.operator.run(&["quota", "set", "ada", "1MB"]).await?;
    let clone = it.clone("").await?;
    let push = "head -c 400000 /dev/urandom > noise; git add .; git commit -qm Noise; git push";
    for _ in 0..2 {
        clone.run(push).await?;
    }
    ensure_refused(clone.run(push).await, &["quota"])
}

#[tokio::test]
async fn git_neither_gives_nor_brings_back_what_is_blocked_purged_or_squashed() -> Result<()> {
    let it = Native::start().await?;
    let (secret, operator) = (Sha256::of(b"secret").to_string(), &it.node.operator);
    let leak = write_note(&it.model, "secret").await?;
    let old = it.clone("").await?;
    write_note(&it.model, "mended").await?;
    operator.run(&["block", "add", &secret]).await?;
    ensure_refused(it.clone("").await.map(drop), &[NOTE, "purged or blocked"])?;
    it.clone("--depth 1").await?;
    operator.run(&["block", "remove", &secret]).await?;

    it.model
        .client()
        .post(&it.model.api("super-squash/main"), &json!({ "message": "One" }))
        .await?;
    let stranger = it.strangers_clone("").await?;
    ensure_agree(&it.model, &stranger).await?;
    for id in [leak.clone(), old.run(&format!("git rev-parse HEAD:{NOTE}")).await?] {
        ensure_refused(stranger.run(&format!("git fetch origin {id}")).await, &["not our ref"])?;
    }
    it.strangers_clone("--filter=blob:none").await?;
    // Git shows its token for a public repository only if it is told to.
    let as_writer = format!("git -c 'http.extraHeader=Authorization: Bearer {}'", it.token);
    it.clone("").await?.run(&format!("{as_writer} fetch -q origin {leak}")).await?;

    it.model.purge(&secret).await?;
    ensure_refused(old.run("git push --force").await, &[NOTE, "purged"])?;
    ensure_refused(it.clone("").await?.push_note("secret", "").await, &["may not bring back"])?;
    ensure_file(&it.model, "main", NOTE, b"mended").await
}

#[tokio::test]
async fn a_purge_or_a_block_reaches_attributes_that_have_gained_rules() -> Result<()> {
    const PATH: &str = ".gitattributes";
    const OWN: &[u8] = b"# The password is hunter2";
    let mut it = Native::start().await?;
    it.model.commit("main", &[Edit::Inline(PATH, OWN)]).await?;
    it.model.push(Protocol::WholeFile, "main", "a.pt", weights(1)).await?;
    // The rules outgrow a branch's tip and a record, so a node that restarts must put the text together.
    let (large, long) = (Content::from(weights(1)).pointer().await, "long".repeat(50));
    for round in 0..3 {
        let paths = Vec::from_iter((0..20).map(|n| format!("{long}-{round}-{n}")));
        let copies = Vec::from_iter(paths.iter().map(|path| Edit::Large(path, &large)));
        it.model.commit("main", &copies).await?;
        it.node.process.restart().await?;
    }
    let old = it.clone("").await?;
    old.run(&format!("{IS_SOUND}; grep -q hunter2 {PATH}; grep -q a.pt {PATH}")).await?;
    // Git may bring it back, and it stays the user's file.
    old.run(&format!("git rm -q {PATH}; git commit -qm Out; git push -q")).await?;
    old.run("git revert --no-edit HEAD; git push -q").await?;
    ensure_file(&it.model, "main", PATH, OWN).await?;

    for bytes in [OWN, &std::fs::read(old.path(PATH))?] {
        let sha256 = Sha256::of(bytes).to_string();
        it.node.operator.run(&["block", "add", &sha256]).await?;
        ensure_refused(it.clone("--depth 1").await.map(drop), &[PATH, "purged or blocked"])?;
        it.node.operator.run(&["block", "remove", &sha256]).await?;
    }
    it.model.purge(&Sha256::of(OWN).to_string()).await?;
    it.model.push(Protocol::WholeFile, "main", "b.pt", weights(2)).await?;
    ensure_refused(it.clone("--depth 1").await.map(drop), &[PATH, "purged or blocked"])?;

    it.node.process.restart().await?;
    it.model.commit("main", &[Edit::Delete(PATH)]).await?;
    let new = it.clone("--depth 1").await?;
    new.run(&format!("{IS_SOUND}; test -z \"$(grep hunter2 {PATH})\"")).await?;
    ensure!(std::fs::read(new.path("a.pt"))? == weights(1), "the rules went with the file");
    std::fs::copy(old.path(PATH), new.path(PATH))?;
    ensure_refused(new.run("git commit -qam Again; git push").await, &["may not bring back"])?;
    it.node.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn a_push_that_the_catalog_cannot_hold_is_refused_in_words_and_stores_nothing() -> Result<()>
{
    let it = Native::start().await?;
    let clone = it.clone("").await?;
    let stored = async || {
        let status = it.node.operator.run(&["status", "--json"]).await?;
        anyhow::Ok(serde_json::from_str::<serde_json::Value>(&status)?["logical_bytes"].clone())
    };
    let before = stored().await?;
    let tree = |entries: &str| format!("printf '{entries}' $blob $blob | git mktree");
    let bomb = r#"tree=$(printf "100644 blob $blob\ta\n" | git mktree)
        for level in 1 2 3 4 5 6 7 8 9; do
            tree=$(for n in 0 1 2 3 4 5 6 7 8 9; do printf "40000 tree $tree\t$n\n"; done | git mktree)
        done; echo $tree"#;
    let large = |size| {
        format!(
            "blob=$(head -c {size} /dev/zero | git hash-object -w --stdin); {}",
            tree(r"100644 blob %s\ta\n100644 blob %s\tb\n")
        )
    };
    for (script, words) in [
        (tree(r"100644 blob %s\tfine\n100644 blob %s\tgit~1\n"), "one of its own files"),
        (tree(r"100644 blob %s\tfine\n100644 blob %s\t..\n"), "not a valid path"),
        (tree(r"100644 blob %s\tfine\n100644 blob %s\t\377\n"), "not UTF-8"),
        (tree(r"100644 blob %s\ttwice\n100644 blob %s\ttwice\n"), "a name twice"),
        (large("11M"), "track it with Git LFS"),
        (large("20M"), "belongs in Git LFS"),
        (bomb.to_owned(), "500,000 changed files"),
    ] {
        let commit = format!("git commit-tree -p HEAD -m Bad $({script})");
        let push = format!(
            "blob=$(echo new | git hash-object -w --stdin); git push --no-verify origin $({commit}):main"
        );
        ensure_refused(clone.run(&push).await, &[words])?;
    }
    let talk = r#"head -c 120000 /dev/zero | tr '\0' a > ../words; head=HEAD
        for n in $(seq 600); do head=$(git commit-tree -p $head -F ../words HEAD^{tree}); done
        git push --no-verify origin $head:main"#;
    ensure_refused(clone.run(talk).await, &["64 MiB of commits"])?;
    ensure!(stored().await? == before && it.model.commits("main").await?.len() == 1);
    clone.push_note("sound", "").await.map(drop)
}

#[tokio::test]
async fn a_history_from_a_hub_without_git_gets_twins_that_every_gateway_agrees_on() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    model.create_tag("v1", "main").await?;
    switch_with_the_word(&world).await?;
    let (made, other) = (write_note(&model, "second").await?, world.another_gateway().await?);
    let (clone, second) =
        tokio::try_join!(Checkout::of(&world, ID, ADA), Checkout::with(&other, ID, BOB, ""))?;
    let twin = clone.run(&format!("{IS_SOUND}; git rev-parse HEAD")).await?;
    ensure!(std::fs::read(clone.path(WEIGHTS))? == weights(0));
    ensure!(
        second.run("git rev-parse HEAD").await? == twin && model.info(&twin).await?["sha"] == made
    );

    // From now on a commit has one id.
    let by_api = write_note(&model, "third").await?;
    ensure!(clone.run("git pull -q --ff-only; git rev-parse HEAD").await? == by_api);
    let pushed = clone.push_note("fourth", "").await?;
    ensure_head(&model, &pushed, "fourth").await?;
    ensure!(
        texts(&model.commits("main").await?.into(), "id")[..3] == [pushed.clone(), by_api, made]
    );
    clone.run("git checkout -qb side v1").await?;
    let side = clone.push_note("side", "origin side").await?;
    ensure!(model.commits("side").await?[0]["id"] == side);

    ensure!(crate::git::rename(model.client(), ID, "lab/renamed").await == 200);
    ensure!(second.run("git pull -q --ff-only; git rev-parse HEAD").await? == pushed);
    world.gateway.operator.run(&["check"]).await.map(drop)
}

#[tokio::test]
async fn a_pull_writes_none_of_gits_own_files() -> Result<()> {
    // This is `.git` on a disk of Windows. A gateway refuses it in a new commit, but a hub may have let it in.
    let (world, path, folder) = (World::start().await?, "GIT~1/config", tempfile::tempdir()?);
    let model = world.old_model(ID).await?;
    world.direct(ID).commit("main", &[Edit::Inline(path, b"hostile")]).await?;
    switch_with_the_word(&world).await?;
    ensure_file(&model, "main", path, b"hostile").await?;

    std::fs::create_dir(folder.path().join("GIT~1"))?;
    std::fs::write(folder.path().join(path), b"hers")?;
    let pull = async |paths: &[&str]| {
        let mut command = tokio::process::Command::new(lab_cluster::binary("tessera")?);
        command
            .args(["pull", ID, "--url", &world.gateway.url])
            .args(paths)
            .arg("--to")
            .arg(folder.path());
        anyhow::Ok(
            command.env("TESSERA_TOKEN", ADA).env("XDG_CACHE_HOME", folder.path()).output().await?,
        )
    };
    let all = pull(&[]).await?;
    ensure!(
        all.status.code() == Some(2) && String::from_utf8(all.stderr)?.contains("Git's own files")
    );
    ensure!(pull(&[NOTE]).await?.status.success());
    ensure!(std::fs::read(folder.path().join(path))? == b"hers");

    // Git is not shown it, and it can be deleted.
    let clone = Checkout::of(&world, ID, ADA).await?;
    clone.run(&format!("{IS_SOUND}; test ! -e GIT~1")).await?;
    let deleted = model.commit("main", &[Edit::Delete(path)]).await?;
    ensure!(status(model.resolve("main", path).await) == 404);
    ensure!(clone.run("git pull -q --ff-only; git rev-parse HEAD").await? == deleted);
    Ok(())
}

#[tokio::test]
async fn a_readers_duplicate_has_the_weights_that_an_inline_pointer_names() -> Result<()> {
    let (mut world, _liar) = crate::git::world_with_git(Default::default()).await?;
    let (clone, oid) = (Checkout::of(&world, ID, ADA).await?, Sha256::of(&weights(7)).to_string());
    // The hub takes this version for an inline file, and git-lfs for a pointer.
    let (version, size) = ("https://hawser.github.com/spec/v1", weights(7).len());
    let folder = clone.path(&format!(".git/lfs/objects/{}/{}", &oid[..2], &oid[2..4]));
    std::fs::create_dir_all(&folder)?;
    std::fs::write(folder.join(&oid), weights(7))?;
    std::fs::write(
        clone.path("old.bin"),
        format!("version {version}\noid sha256:{oid}\nsize {size}\n"),
    )?;
    clone.run("git lfs track old.bin; git add .; git commit -qm Old; git push -q").await?;
    switch_with_the_word(&world).await?;
    world.turn_off().await?;

    let stranger = world.gateway.operator.create_token("eve").await?;
    Client::new(&world.gateway.url).token(&stranger).model(ID).duplicate("eve/copy").await?;
    let copy = Checkout::of(&world, "eve/copy", &stranger).await?;
    ensure!(std::fs::read(copy.path("old.bin"))? == weights(7));
    Ok(())
}

#[tokio::test]
async fn an_owner_may_be_called_like_a_route() -> Result<()> {
    let node = Node::options().start().await?;
    for owner in ["content", "upload", "v2"] {
        let (id, token) =
            (format!("{owner}/model"), node.operator.run(&["token", "create", owner]).await?);
        Client::new(&node.url).token(token.trim()).model(&id).create(false).await?;
        Checkout::with(&node, &id, token.trim(), "").await?.push_note("first", "").await?;
    }
    Ok(())
}

#[tokio::test]
async fn no_commit_makes_a_folder_that_gits_check_takes_for_its_list_of_submodules() -> Result<()> {
    let it = Native::start().await?;
    for path in [".gitmodules/x", "a/.GitModules/b/x"] {
        ensure!(status(it.model.commit("main", &[Edit::Inline(path, b"x")]).await) == 400);
    }
    it.model.commit("main", &[Edit::Inline("a/.gitmodules", b"")]).await?;
    it.clone("").await?.run(IS_SOUND).await.map(drop)
}

#[tokio::test]
async fn a_rename_between_the_admission_and_the_refs_redirects_git() -> Result<()> {
    let it = Native::start().await?;
    let clone = it.clone("").await?;
    let rename = async {
        let names = json!({ "fromRepo": MODEL, "toRepo": "ada/new", "type": "model" });
        let request = it.model.client().request(Method::POST, "/api/repos/move");
        let request = request.header("content-type", "application/json").body(names.to_string());
        Ok(request.send().await?.error_for_status()?)
    };
    let gate = it.node.gates.close("git-before-advertising")?;
    overtake(gate, clone.run("git -c protocol.version=0 ls-remote"), rename).await?.0.map(drop)
}

#[tokio::test]
async fn the_api_makes_no_ref_that_would_hide_or_be_hidden_from_git() -> Result<()> {
    let it = Native::start().await?;
    let model = &it.model;
    for name in ["runs/a/1", "runs/a/2", "runs/a-b", "runs-old"] {
        model.create_branch(name, "main").await?;
    }
    model.create_tag("runs", "main").await?;
    for name in ["runs", "runs/a", "runs/a/1/x/y", "main/x"] {
        ensure!(status(model.create_branch(name, "main").await) == 400, "{name}");
    }
    ensure!(status(model.create_tag("runs/1", "main").await) == 400);
    model.delete_branch("runs/a/1").await?;
    model.delete_branch("runs/a/2").await?;
    model.create_branch("runs/a", "main").await?;
    ensure!(it.clone("").await?.run("git ls-remote --refs | wc -l").await? == "5");
    Ok(())
}
