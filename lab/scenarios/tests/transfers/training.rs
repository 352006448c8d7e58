//! What a training run asks of `push` and `pull`: patterns, deletions, branches and many ranks.

use std::fs::{self, File};
use std::os::unix::fs::symlink;
use std::process::Stdio;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{Deployment, Direction, Fault, Relay, eventually};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::Desk;

impl Desk {
    /// Writes small files, each with its own path for its content.
    fn write_all(&self, paths: &str) -> Result<()> {
        paths.split(' ').try_for_each(|path| self.write(path, path.as_bytes()))
    }

    /// The paths of the files that a pull with these arguments brings.
    async fn pulled(&self, arguments: &str) -> Result<String> {
        fs::remove_dir_all(self.path("in")).ok();
        self.run(format!("pull --to in {arguments}").trim_end()).await?;
        let (top, mut files) = (self.path("in"), Vec::new());
        let mut pending = vec![top.clone()];
        while let Some(path) = pending.pop() {
            match fs::read_dir(&path) {
                Ok(entries) => pending.extend(entries.flatten().map(|entry| entry.path())),
                Err(_) => files.push(path.strip_prefix(&top)?.display().to_string()),
            }
        }
        files.retain(|path| path != ".gitattributes");
        files.sort();
        Ok(files.join(" "))
    }

    /// Runs a push, and does something else while its large file is held up on the way.
    async fn push_around(
        &self,
        line: &str,
        meanwhile: impl Future<Output = Result<()>>,
    ) -> Result<Value> {
        let relay = Relay::to(&self.user.endpoint).await?;
        relay.plan(Fault::StallAll, Direction::Sent, MIB);
        let mut command = self.command(line)?;
        command.env("TESSERA_URL", &relay.url).stdout(Stdio::piped()).stderr(Stdio::piped());
        let push = command.args(["--stall-timeout", "10m"]).spawn()?;
        eventually("it is held up", async || Ok(relay.has_struck())).await?;
        meanwhile.await?;
        relay.heal();
        relay.cut_stalled();
        let output = push.wait_with_output().await?;
        serde_json::from_slice(&output.stdout).context(String::from_utf8(output.stderr)?)
    }
}

#[tokio::test]
async fn patterns_choose_the_files_of_a_push_and_of_a_pull() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write_all("out/a.json out/s/c.json out/s/train.log out/logs/d.json")?;
    desk.write("out/b.txt", &noise(1, 2 * MIB))?;
    symlink("nowhere", desk.path("out/latest.log"))?;
    let logger =
        async { desk.write("out/s/train.log", b"loss").and(desk.write_all("out/new.log")) };
    desk.push_around("push out . --exclude *.log --exclude logs/", logger).await?;
    assert_eq!(desk.pulled("").await?, "a.json b.txt s/c.json");
    desk.run("push out ./run --include *.json --exclude s/*").await?;
    assert_eq!(desk.pulled("run").await?, "run/a.json run/logs/d.json");

    assert_eq!(desk.pulled(". --include *.json --exclude run/").await?, "a.json s/c.json");
    assert_eq!(desk.pulled("*.txt s").await?, "b.txt s/c.json");
    desk.fails("pull *.bin", 3, "*.bin").await?;
    desk.fails("pull --include *.bin", 3, "patterns").await?;
    desk.fails("push out --include *.bin --delete *", 3, "patterns").await?;
    desk.fails("push out/a.json --delete *", 2, "not a folder").await?;
    // As when a script's variable is not set.
    desk.fails("push out  --exclude *.log --delete *", 2, "relative").await
}

#[tokio::test]
async fn a_push_deletes_in_its_commit_only_what_matches_below_its_path() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write_all(
        "v1/top.bin v1/mm/a.bin v1/m/same.bin v1/m/notes v1/m/s/a.bin v1/m/.gitattributes",
    )?;
    desk.write("v1/m/whole.bin", &noise(1, MIB))?;
    desk.run("push v1").await?;
    desk.write("v2/same.bin", b"v1/m/same.bin")?;
    desk.write("v2/shard.bin", &noise(2, MIB))?;
    // A file takes the place of a folder.
    desk.write_all("v2/s")?;
    let first = desk.run("push v2 m --delete *.bin").await?.result;
    assert_eq!(first["deleted"], json!(["m/s/a.bin", "m/whole.bin"]));
    assert_eq!(first["unchanged_files"], 1);
    let rest = "m/s m/same.bin m/shard.bin mm/a.bin top.bin";
    assert_eq!(desk.pulled("").await?, format!("m/.gitattributes m/notes {rest}"));
    assert_eq!(desk.run("push v2 m --delete *.bin").await?.result["commit"], first["commit"]);

    assert_eq!(desk.run("push v2 m/ --delete *").await?.result["deleted"], json!(["m/notes"]));
    assert_eq!(desk.pulled("").await?, format!("m/.gitattributes {rest}"));
    assert_eq!(desk.run("push v2 new --delete *").await?.result["deleted"], Value::Null);
    Ok(())
}

#[tokio::test]
async fn a_push_makes_a_branch_and_deletes_there_before_the_switch() -> Result<()> {
    let desk = Desk::at(Deployment::before_migration().await?).await?;
    desk.write_all("v1/old.bin v1/notes v2/new.bin")?;
    desk.run("push v1").await?;
    let pushed = desk.run("push v2 --branch next --delete *.bin").await?.result;
    assert_eq!(pushed["deleted"], json!(["old.bin"]));
    assert_eq!(desk.pulled("--revision next").await?, "new.bin notes");
    assert_eq!(desk.pulled("").await?, "notes old.bin");
    Ok(())
}

#[tokio::test]
async fn a_push_makes_a_branch_called_main_beside_another_default() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write_all("v1/notes v2/new.bin")?;
    desk.run("push v1 --branch master").await?;
    desk.run("default-branch master").await?;
    let client = lab_driver::Client::new(&desk.user.endpoint).token(&desk.user.token);
    client.model(&desk.repository).delete_branch("main").await?;
    desk.run("push v2 --branch main").await?;
    assert_eq!(desk.pulled("--revision main").await?, "new.bin notes");
    assert_eq!(desk.pulled("").await?, "notes");
    Ok(())
}

#[tokio::test]
async fn a_push_does_not_delete_what_is_committed_while_it_runs() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write_all("v1/old v1/edited theirs/edited theirs/added")?;
    desk.write("ours/model", &noise(1, 2 * MIB))?;
    desk.run("push v1").await?;
    let another = async { desk.run("push theirs").await.map(drop) };
    let pushed = desk.push_around("push ours --delete *", another).await?;
    assert_eq!(pushed["unchanged_files"], 0);
    assert_eq!(pushed["deleted"], json!(["old"]));
    assert_eq!(desk.pulled("").await?, "added edited model");
    desk.holds("in/edited", b"theirs/edited")
}

#[tokio::test]
async fn a_deletion_whose_answer_is_lost_is_not_made_again() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write_all("v1/old v2/new")?;
    desk.run("push v1").await?;
    let relay = Relay::to(&desk.user.endpoint).await?;
    relay.delay("commitOid");
    let mut command = desk.command("push v2 --delete * --stall-timeout 3s")?;
    let push = command.env("TESSERA_URL", &relay.url).stdout(Stdio::piped()).spawn()?;
    eventually("it has committed", async || Ok(relay.has_struck())).await?;
    relay.plan(Fault::StallAll, Direction::Sent, 0);
    desk.run("push v1").await?;
    relay.heal();
    assert!(push.wait_with_output().await?.status.success());
    assert_eq!(desk.pulled("").await?, "new old");
    Ok(())
}

#[tokio::test]
async fn a_push_makes_its_branch_from_the_default_one() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write_all("a b c")?;
    assert_eq!(desk.run("push a --branch first").await?.result["new_branch"], "first");
    desk.run("push b").await?;
    assert_eq!(desk.run("push c --branch try/2").await?.result["new_branch"], "try/2");
    assert_eq!(desk.run("push c --branch first").await?.result["new_branch"], Value::Null);
    assert_eq!(desk.pulled("").await?, "b");
    assert_eq!(desk.pulled("--revision first").await?, "a c");
    assert_eq!(desk.pulled("--revision try/2").await?, "b c");
    Ok(())
}

#[tokio::test]
async fn eight_pulls_into_one_folder_all_succeed_and_fetch_each_file_once() -> Result<()> {
    let desk = Desk::new().await?;
    let files = Vec::from_iter((0..24).map(|n| noise(n, if n < 3 { 4 * MIB } else { 5000 })));
    for (number, bytes) in files.iter().enumerate() {
        desk.write(&format!("out/{}/{number}.bin", number % 2), bytes)?;
    }
    let total = desk.run("push out").await?.result["total_bytes"].as_u64().context("a size")?;
    let pulls = try_join_all((0..8).map(|_| desk.run("pull --to in"))).await?;
    let moved: u64 = pulls.iter().filter_map(|pull| pull.result["moved_bytes"].as_u64()).sum();
    assert!((total..total + MIB as u64).contains(&moved), "{moved} of {total}");
    for (number, bytes) in files.iter().enumerate() {
        desk.holds(&format!("in/{}/{number}.bin", number % 2), bytes)?;
    }
    assert_eq!(
        fs::read_dir(desk.path("in/0"))?.chain(fs::read_dir(desk.path("in/1"))?).count(),
        24
    );
    Ok(())
}

#[tokio::test]
async fn a_pull_says_that_it_waits_for_another_and_takes_over_if_that_dies() -> Result<()> {
    let (desk, bytes) = (Desk::new().await?, noise(1, 2 * MIB));
    desk.write("model.bin", &bytes)?;
    desk.run("push model.bin").await?;
    desk.write("in/.model.bin.tessera-partial", &bytes[..MIB])?;
    let other = File::open(desk.path("in/.model.bin.tessera-partial"))?;
    other.lock()?;
    let mut pull =
        desk.command("pull --to in")?.stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    let mut lines = BufReader::new(pull.stderr.take().context("it is piped")?).lines();
    while !lines.next_line().await?.context("it has ended")?.contains("waiting for a file") {}
    assert!(!desk.path("in/model.bin").exists());
    other.unlock()?;
    assert!(pull.wait().await?.success());
    desk.holds("in/model.bin", &bytes)
}

#[tokio::test]
async fn a_push_of_shards_names_the_single_file_that_would_be_loaded_instead() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write_all("one/vae/model.bin two/vae/model-1.bin two/vae/model.bin.index.json")?;
    assert_eq!(desk.run("push one").await?.result["shadowing"], Value::Null);
    assert_eq!(desk.run("push two").await?.result["shadowing"], json!(["vae/model.bin"]));
    assert_eq!(desk.run("push two --delete *.bin").await?.result["shadowing"], Value::Null);
    Ok(())
}

#[tokio::test]
async fn a_new_branch_starts_where_the_default_one_stands_after_the_upload() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write_all("v1/old.bin v2/newer.bin v2/notes")?;
    desk.write("ours/model", &noise(1, 2 * MIB))?;
    desk.run("push v1").await?;
    let another = async { desk.run("push v2 --delete *").await.map(drop) };
    desk.push_around("push ours --branch next --delete *.bin", another).await?;
    assert_eq!(desk.pulled("--revision next").await?, "model notes");
    Ok(())
}

#[tokio::test]
async fn a_push_leaves_out_its_own_notes() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("model.bin", &noise(1, 2 * MIB))?;
    // This folder holds the user's cache.
    assert_eq!(desk.run("push .").await?.result["files"], 1);

    let (desk, elsewhere) = (Desk::new().await?, tempfile::tempdir()?);
    desk.write("model.bin", &noise(1, 2 * MIB))?;
    std::os::unix::fs::symlink(elsewhere.path(), desk.path(".cache"))?;
    assert_eq!(desk.run("push .").await?.result["files"], 1);
    Ok(())
}
