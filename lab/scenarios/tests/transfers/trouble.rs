//! Interruptions, refusals, damage and silence.

use std::process::{Output, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use lab_cluster::{LEGACY_TOKEN, Liar, Lie, Node};
use lab_driver::{Content, Edit, Repository};
use lab_legacy_hub::{GitBackedHub, Quirks};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{Deployment, Direction, Fault, Kind, RealClient, eventually};

use crate::Desk;

const PACK_BYTES: usize = 64 * MIB;

impl Desk {
    /// A desk whose repository has `model.bin`.
    async fn with_model(bytes: &[u8]) -> Result<Self> {
        let desk = Self::new().await?;
        desk.write("model.bin", bytes)?;
        desk.run("push model.bin").await?;
        Ok(desk)
    }

    /// A desk whose `model.bin` is on the legacy hub only, and so has no chunk list.
    async fn with_unconverted_model(bytes: &[u8]) -> Result<Self> {
        let desk = Self::at(Deployment::before_migration().await?).await?;
        let direct = desk.user.through(&desk.deployment.legacy.as_ref().context("it has one")?.url);
        direct.create_repository("model").await?;
        RealClient::new(Kind::Curl, &direct)?
            .upload(&desk.repository, &[("model.bin", bytes)])
            .await?;
        Ok(desk)
    }

    /// Lets a command move `bytes`, and kills it once `is_far_enough`.
    async fn interrupt(
        &self,
        line: &str,
        way: Direction,
        bytes: usize,
        is_far_enough: impl Fn() -> bool,
    ) -> Result<()> {
        self.relay.plan(Fault::StallAll, way, bytes);
        let mut child = self.command(&format!("{line} --streams 1"))?.spawn()?;
        eventually("it has stalled", async || Ok(self.relay.has_struck() && is_far_enough()))
            .await?;
        child.kill().await?;
        self.relay.heal();
        Ok(())
    }

    async fn interrupt_push_after_one_pack(&self) -> Result<()> {
        let has_noted_a_pack = || {
            let journals = std::fs::read_dir(self.path(".cache/tessera/pushes"))
                .into_iter()
                .flatten()
                .flatten();
            let mut notes =
                journals.flat_map(|journal| std::fs::read_dir(journal.path())).flatten().flatten();
            notes.any(|note| note.metadata().is_ok_and(|found| found.len() > 0))
        };
        self.interrupt("push model.bin", Direction::Sent, PACK_BYTES + 4 * MIB, has_noted_a_pack)
            .await
    }
}

#[tokio::test]
async fn an_interrupted_push_resumes_after_its_last_pack() -> Result<()> {
    let (desk, bytes) = (Desk::new().await?, noise(1, PACK_BYTES + 16 * MIB));
    desk.write("model.bin", &bytes)?;
    desk.interrupt_push_after_one_pack().await?;
    desk.fails("ls model.bin", 3, "model.bin").await?;

    let resumed = desk.run("push model.bin").await?;
    assert!(resumed.sent < 17 * MIB, "{}", resumed.sent);
    assert_eq!(std::fs::read_dir(desk.path(".cache/tessera/pushes"))?.count(), 0);
    desk.run("pull --to in").await?;
    desk.holds("in/model.bin", &bytes)
}

#[tokio::test]
async fn a_push_that_names_a_collected_pack_recovers_by_itself() -> Result<()> {
    let (desk, bytes) = (Desk::new().await?, noise(2, PACK_BYTES + 16 * MIB));
    desk.write("model.bin", &bytes)?;
    desk.interrupt_push_after_one_pack().await?;
    // Once its pins have expired, nothing keeps the pack that the journal names.
    desk.deployment.operator.run(&["gc", "run", "--grace", "0s", "--upload-timeout", "0s"]).await?;

    let recovered = desk.run("push model.bin").await?;
    assert!(recovered.retries.contains("refused"), "{}", recovered.retries);
    desk.run("pull --to in").await?;
    desk.holds("in/model.bin", &bytes)
}

#[tokio::test]
async fn an_interrupted_pull_resumes_and_leaves_the_old_file_until_it_is_done() -> Result<()> {
    let bytes = noise(3, 48 * MIB);
    for desk in [Desk::with_model(&bytes).await?, Desk::with_unconverted_model(&bytes).await?] {
        desk.write("in/model.bin", b"old")?;
        let partial = desk.path("in/.model.bin.tessera-partial");
        let has_half =
            || std::fs::read(&partial).is_ok_and(|part| part.starts_with(&bytes[..24 * MIB]));
        desk.interrupt("pull --to in", Direction::Received, 28 * MIB, has_half).await?;
        desk.holds("in/model.bin", b"old")?;

        let resumed = desk.run("pull --to in").await?;
        assert!(resumed.received < 25 * MIB, "{}", resumed.received);
        desk.holds("in/model.bin", &bytes)?;
        assert!(!partial.exists());
    }
    Ok(())
}

#[tokio::test]
async fn a_pull_gets_past_a_changed_byte_a_cut_and_a_stall() -> Result<()> {
    let bytes = noise(4, 12 * MIB);
    for desk in [Desk::with_model(&bytes).await?, Desk::with_unconverted_model(&bytes).await?] {
        for (fault, phrase) in
            [(Fault::Corrupt, "its hash"), (Fault::Cut, "connection"), (Fault::Stall, "silent")]
        {
            desk.relay.plan(fault, Direction::Received, 5 * MIB);
            let pulled =
                desk.run(&format!("pull --to {fault:?} --stall-timeout 3s --streams 1")).await?;
            assert!(pulled.retries.contains(phrase), "{fault:?}: {}", pulled.retries);
            desk.holds(&format!("{fault:?}/model.bin"), &bytes)?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_push_gets_past_a_changed_byte_a_cut_and_a_stall() -> Result<()> {
    let desk = Desk::new().await?;
    let faults =
        [(Fault::Corrupt, "its hash"), (Fault::Cut, "connection"), (Fault::Stall, "silent")];
    for (seed, (fault, phrase)) in (5..).zip(faults) {
        let bytes = noise(seed, 12 * MIB);
        desk.write("model.bin", &bytes)?;
        desk.relay.plan(fault, Direction::Sent, 5 * MIB);
        let pushed = desk.run("push model.bin --stall-timeout 3s").await?;
        assert!(pushed.retries.contains(phrase), "{fault:?}: {}", pushed.retries);
        desk.run("pull --to in").await?;
        desk.holds("in/model.bin", &bytes)?;
    }
    Ok(())
}

#[tokio::test]
async fn a_hub_that_stays_silent_ends_the_pull_with_an_error() -> Result<()> {
    let desk = Desk::with_model(&noise(8, 12 * MIB)).await?;
    desk.relay.plan(Fault::StallAll, Direction::Received, 5 * MIB);
    desk.fails("pull --to in --stall-timeout 2s --attempts 2", 8, "silent").await?;
    assert!(!desk.path("in/model.bin").exists());
    Ok(())
}

#[tokio::test]
async fn damage_to_a_local_file_is_found_and_mended_chunk_by_chunk() -> Result<()> {
    let bytes = noise(9, 12 * MIB);
    let (desk, mut damaged) = (Desk::with_model(&bytes).await?, bytes.clone());
    damaged[7 * MIB] ^= 1;
    desk.write("in/model.bin", &damaged)?;
    assert!(desk.run("pull --to in").await?.received < MIB / 2);
    desk.holds("in/model.bin", &bytes)
}

#[tokio::test]
async fn a_push_is_not_up_to_date_because_a_tag_of_its_branchs_name_is() -> Result<()> {
    let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks { prefer_tags: true, ..Quirks::default() })?;
    let git = hub.create("ada/model")?;
    git.set_ref("refs/tags/main", &git.commit("main").text("notes", "old").make()?)?;
    git.commit("main").text("notes", "new").make()?;
    let (node, folder) = (Node::options().legacy(&hub.url).start().await?, tempfile::tempdir()?);
    std::fs::write(folder.path().join("notes"), "old")?;

    let mut push = node.operator.command(&["push", "ada/model", "--url", &node.url])?;
    let output = push.arg(folder.path()).env("TESSERA_TOKEN", "hf_ada").output().await?;
    assert_eq!(git.git(&["show", "refs/heads/main:notes"])?, "old", "{output:?}");
    Ok(())
}

#[tokio::test]
async fn a_pull_takes_the_default_branch_and_not_a_tag_of_its_name() -> Result<()> {
    let hub = GitBackedHub::start(LEGACY_TOKEN, Quirks { prefer_tags: true, ..Quirks::default() })?;
    let git = hub.create("ada/model")?;
    git.set_ref("refs/tags/main", &git.commit("main").text("notes", "old").make()?)?;
    git.commit("main").text("notes", "new").make()?;
    let (node, folder) = (Node::options().legacy(&hub.url).start().await?, tempfile::tempdir()?);

    let mut pull = node.operator.command(&["pull", "ada/model", "--url", &node.url, "--to"])?;
    let output = pull.arg(folder.path()).env("TESSERA_TOKEN", "hf_ada").output().await?;
    assert_eq!(std::fs::read(folder.path().join("notes"))?, b"new", "{output:?}");
    Ok(())
}

#[tokio::test]
async fn a_push_does_not_take_a_tag_for_its_branch() -> Result<()> {
    let desk = Desk::with_model(b"weights").await?;
    let model = desk.user.model(&desk.repository);
    model.create_tag("v1", "main").await?;
    desk.fails("push model.bin --branch v1", 3, "is a tag").await?;
    assert!(!model.refs().await?["branches"].to_string().contains("refs/heads/v1"));
    Ok(())
}

#[tokio::test]
async fn a_full_quota_refuses_a_push_once_and_as_what_it_is() -> Result<()> {
    let first = noise(1, 20 * MIB);
    let desk = Desk::with_model(&first).await?;
    desk.deployment.operator.run(&["quota", "set", &desk.user.name, "30MiB"]).await?;
    desk.write("next.bin", &[&first[..19 * MIB], &noise(2, MIB)].concat())?;
    let before = desk.relay.count(Direction::Sent);
    desk.fails("push next.bin", 4, "quota").await?;
    assert!(desk.relay.count(Direction::Sent) - before < 5 * MIB as u64);
    Ok(())
}

#[tokio::test]
async fn a_commit_whose_answer_was_lost_is_not_made_again_on_a_branch_that_was_put_back()
-> Result<()> {
    let desk = Desk::with_model(b"good").await?;
    let model = desk.user.model(&desk.repository);
    model.create_branch("prod", "main").await?;
    desk.write("model.bin", b"bad")?;
    let put_back = async {
        model.delete_branch("prod").await?;
        Ok(model.create_branch("prod", "main").await?)
    };
    let output = lose_answer(&desk, "push model.bin --branch prod", put_back).await?;
    assert!(output.status.success(), "{output:?}");
    desk.run("pull --revision prod --to in").await?;
    desk.holds("in/model.bin", b"good")?;

    desk.run("push model.bin --branch prod").await?;
    desk.run("pull --revision prod --to in").await?;
    desk.holds("in/model.bin", b"bad")
}

/// Lets the hub make the commit of a push, and loses the answer until `meanwhile` is done.
async fn push_unanswered(
    desk: &Desk,
    meanwhile: impl AsyncFnOnce(Repository) -> Result<()>,
) -> Result<Output> {
    let model = desk.user.model(&desk.user.create_repository("model").await?);
    desk.write("notes", b"mine")?;
    lose_answer(desk, "push notes", meanwhile(model)).await
}

async fn lose_answer(
    desk: &Desk,
    push: &str,
    meanwhile: impl Future<Output = Result<()>>,
) -> Result<Output> {
    let gate =
        desk.deployment.node().context("it is one node")?.gates.close("commit-before-ref")?;
    let push = desk.command(push)?.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    gate.reached().await?;
    desk.relay.plan(Fault::StallAll, Direction::Received, 0);
    gate.open();
    eventually("the answer is held", async || Ok(desk.relay.has_struck())).await?;
    meanwhile.await?;
    desk.relay.heal();
    desk.relay.cut_stalled();
    Ok(push.wait_with_output().await?)
}

#[tokio::test]
async fn a_commit_whose_answer_was_lost_is_not_made_again_over_a_later_one() -> Result<()> {
    let desk = Desk::new().await?;
    let overwrite = async |model: Repository| {
        Ok(model.commit("main", &[Edit::Inline("notes", b"later")]).await.map(drop)?)
    };
    let output = push_unanswered(&desk, overwrite).await?;
    assert!(output.status.success(), "{output:?}");
    desk.run("pull --to in").await?;
    desk.holds("in/notes", b"later")
}

#[tokio::test]
async fn a_commit_whose_answer_was_lost_does_not_bring_back_a_purged_file() -> Result<()> {
    let desk = Desk::new().await?;
    let purge = async |model: Repository| {
        Ok(model.purge(&Content::from(b"mine".to_vec()).pointer().await.sha256).await?)
    };
    let output = push_unanswered(&desk, purge).await?;
    desk.fails("ls notes", 3, "notes").await?;
    assert!(String::from_utf8_lossy(&output.stderr).contains("may or may not"), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn a_purged_file_that_is_pushed_again_gets_one_new_commit() -> Result<()> {
    let (desk, bytes) = (Desk::new().await?, noise(1, MIB));
    desk.write("model.bin", &bytes)?;
    let push = async || anyhow::Ok(desk.run("push model.bin").await?.result["commit"].take());
    let first = push().await?;
    desk.user.model(&desk.repository).purge(&Content::from(bytes).pointer().await.sha256).await?;
    let second = push().await?;
    assert_ne!(first, second);
    assert_eq!(second, push().await?);
    Ok(())
}

#[tokio::test]
async fn a_purged_file_is_not_pushed_over_a_later_one_although_the_answer_was_lost() -> Result<()> {
    let bytes = noise(1, MIB);
    let desk = Desk::with_model(&bytes).await?;
    let model = desk.user.model(&desk.repository);
    model.purge(&Content::from(bytes).pointer().await.sha256).await?;
    let overwrite =
        async { Ok(model.commit("main", &[Edit::Inline("model.bin", b"later")]).await.map(drop)?) };
    let output = lose_answer(&desk, "push model.bin", overwrite).await?;
    assert!(output.status.success(), "{output:?}");
    desk.run("pull --to in").await?;
    desk.holds("in/model.bin", b"later")
}

#[tokio::test]
async fn a_proxy_that_gives_a_commit_up_has_not_refused_it() -> Result<()> {
    let desk = Desk::new().await?;
    let proxy = Liar::in_front_of(&desk.relay.url).await?;
    for status in [499, 520, 524] {
        desk.write("notes", status.to_string().as_bytes())?;
        let giving_up =
            proxy.tell(Lie::refuse(|_, path| path.contains("/commit/"), status, "").once());
        let output = desk.command("push notes")?.env("TESSERA_URL", &proxy.url).output().await?;
        assert!(output.status.success() && giving_up.times() == 1, "{output:?}");
    }
    desk.run("pull --to in").await?;
    desk.holds("in/notes", b"524")
}

#[tokio::test]
async fn a_commit_of_many_files_may_take_longer_than_the_stall_timeout() -> Result<()> {
    let desk = Desk::new().await?;
    desk.user.create_repository("model").await?;
    (0..10_000).try_for_each(|number| desk.write(&format!("many/{number}"), b"{}"))?;
    let gate =
        desk.deployment.node().context("it is one node")?.gates.close("commit-before-ref")?;
    let mut push = desk.command("push many --stall-timeout 10s")?;
    let push = push.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    gate.reached().await?;
    tokio::time::sleep(Duration::from_secs(11)).await;
    gate.open();
    let output = push.wait_with_output().await?;
    assert!(output.status.success(), "{output:?}");
    assert!(!String::from_utf8_lossy(&output.stderr).contains("committing"), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn a_push_outlasts_a_rename_but_follows_no_deletion_to_a_namesake() -> Result<()> {
    for is_renamed in [true, false] {
        let (desk, bytes) = (Desk::with_model(b"old").await?, noise(1, 3 * MIB));
        let client = lab_driver::Client::new(&desk.user.endpoint).token(&desk.user.token);
        let (model, new) = (client.model(&desk.repository), format!("{}-new", desk.repository));
        desk.write("model.bin", &bytes)?;
        desk.relay.plan(Fault::StallAll, Direction::Sent, MIB);
        let meanwhile = async {
            eventually("it has stalled", async || Ok(desk.relay.has_struck())).await?;
            if is_renamed {
                let names = serde_json::json!({ "fromRepo": desk.repository, "toRepo": new, "type": "model" });
                let request = client.request(reqwest::Method::POST, "/api/repos/move");
                let request = request.header("content-type", "application/json");
                request.body(names.to_string()).send().await?.error_for_status()?;
            } else {
                model.delete().await?;
                model.create(false).await?;
            }
            desk.relay.heal();
            anyhow::Ok(())
        };
        let (pushed, changed) =
            tokio::join!(desk.run("push model.bin --stall-timeout 2s"), meanwhile);
        changed?;
        assert_eq!(pushed.is_ok(), is_renamed, "{:?}", pushed.err());
        let now = if is_renamed { client.model(&new) } else { model };
        let pulled = now.pull(lab_driver::Protocol::WholeFile, "main", "model.bin").await;
        assert_eq!(pulled.is_ok_and(|it| it == bytes), is_renamed);
    }
    Ok(())
}
