//! The client never claims more than is true, whatever else is going on in the user's folder.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;

use anyhow::{Result, ensure};
use lab_driver::Edit;
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{Direction, Fault, eventually};
use memmap2::MmapOptions;

use crate::Desk;

const CONFLICT: i32 = 5;

impl Desk {
    /// A desk whose repository has these files, which were pushed from `out`.
    async fn with_files(files: &[(&str, &[u8])]) -> Result<Self> {
        let desk = Self::new().await?;
        files.iter().try_for_each(|(path, bytes)| desk.write(&format!("out/{path}"), bytes))?;
        desk.run("push out").await?;
        Ok(desk)
    }

    /// Runs a command whose transfer stalls after a mebibyte, and which goes on after `meanwhile`.
    async fn run_around(
        &self,
        line: &str,
        way: Direction,
        meanwhile: impl FnOnce() -> Result<()>,
    ) -> Result<crate::Done> {
        self.relay.plan(Fault::StallAll, way, MIB);
        let interfere = async {
            eventually("it has stalled", async || Ok(self.relay.has_struck())).await?;
            meanwhile()?;
            self.relay.heal();
            anyhow::Ok(())
        };
        let line = format!("{line} --stall-timeout 2s");
        let (done, interfered) = tokio::join!(self.run(&line), interfere);
        interfered.and(done)
    }
}

#[tokio::test]
async fn a_pull_does_not_write_through_a_link_to_a_folder() -> Result<()> {
    let (old, new) = (noise(1, 2 * MIB), noise(2, 2 * MIB));
    let desk = Desk::with_files(&[("step-1/model.bin", &old), ("latest/model.bin", &old)]).await?;
    desk.write("in/step-1/model.bin", &old)?;
    symlink("step-1", desk.path("in/latest"))?;
    assert_eq!(desk.run("pull --to in").await?.result["unchanged_files"], 2);

    desk.write("out/latest/model.bin", &new)?;
    desk.run("push out").await?;
    for line in ["pull --to in", "pull latest --to in"] {
        desk.fails(line, CONFLICT, "is a link").await?;
        desk.holds("in/step-1/model.bin", &old)?;
    }
    Ok(())
}

#[tokio::test]
async fn a_file_or_a_folder_that_is_in_the_way_is_a_conflict() -> Result<()> {
    let desk = Desk::with_files(&[("weights/1", b"part")]).await?;
    desk.write("file/weights", b"whole")?;
    desk.fails("pull --to file", CONFLICT, "weights").await?;
    desk.write("folder/weights/1/a", b"mine")?;
    desk.fails("pull --to folder", CONFLICT, "weights").await?;
    desk.holds("file/weights", b"whole")?;
    desk.holds("folder/weights/1/a", b"mine")
}

#[tokio::test]
async fn links_to_a_file_that_is_replaced_end_up_with_their_own_bytes() -> Result<()> {
    let (old, new) = (noise(1, 1000), noise(2, 4 * MIB));
    let desk =
        Desk::with_files(&[("best.bin", &old), ("hard.bin", &old), ("last.bin", &new)]).await?;
    desk.write("in/last.bin", &old)?;
    symlink("last.bin", desk.path("in/best.bin"))?;
    fs::hard_link(desk.path("in/last.bin"), desk.path("in/hard.bin"))?;
    // The stall lets both links be found right before their file is replaced.
    desk.run_around("pull --to in", Direction::Received, || Ok(())).await?;
    desk.holds("in/best.bin", &old)?;
    desk.holds("in/hard.bin", &old)?;
    desk.holds("in/last.bin", &new)
}

#[tokio::test]
async fn a_link_in_the_place_of_a_partial_file_is_not_written_to() -> Result<()> {
    let desk = Desk::with_files(&[("hard", b"new"), ("soft", b"new")]).await?;
    desk.write("in/precious", b"precious")?;
    symlink("precious", desk.path("in/.soft.tessera-partial"))?;
    fs::hard_link(desk.path("in/precious"), desk.path("in/.hard.tessera-partial"))?;
    desk.run("pull --to in").await?;
    desk.holds("in/precious", b"precious")?;
    ["in/hard", "in/soft"].iter().try_for_each(|path| desk.holds(path, b"new"))
}

#[tokio::test]
async fn a_committed_file_may_have_the_name_of_a_partial_file() -> Result<()> {
    let (desk, leftover) =
        (Desk::with_files(&[("notes", b"whole")]).await?, ".notes.tessera-partial");
    desk.user.model(&desk.repository).commit("main", &[Edit::Inline(leftover, b"wh")]).await?;
    for lines in [&["pull"][..], &[&format!("pull {leftover}"), "pull notes"]] {
        for line in lines {
            desk.run(&format!("{line} --to in")).await?;
        }
        desk.holds("in/notes", b"whole")?;
        desk.holds(&format!("in/{leftover}"), b"wh")?;
        fs::remove_dir_all(desk.path("in"))?;
    }
    Ok(())
}

#[tokio::test]
async fn long_names_that_begin_alike_are_pulled() -> Result<()> {
    let [first, second] = ["1", "2"].map(|last| "n".repeat(254) + last);
    let desk = Desk::with_files(&[(&first, b"first"), (&second, b"second")]).await?;
    desk.run("pull --to in").await?;
    desk.holds(&format!("in/{first}"), b"first")?;
    desk.holds(&format!("in/{second}"), b"second")
}

#[tokio::test]
async fn a_file_that_is_overwritten_while_others_are_pulled_is_pulled_again() -> Result<()> {
    let desk = Desk::with_files(&[("config", b"right"), ("model.bin", &noise(1, 4 * MIB))]).await?;
    // It comes first, so that the stall can strike only the large file.
    desk.run("pull config --to in").await?;
    let overwrite = || desk.write("in/config", b"not right");
    desk.run_around("pull --to in", Direction::Received, overwrite).await?;
    desk.holds("in/config", b"right")
}

#[tokio::test]
async fn a_push_commits_nothing_if_a_checkpoint_changes_after_it_was_read() -> Result<()> {
    let desk = Desk::with_files(&[("README.md", b"hello")]).await?;
    let model = desk.path("out/step-1/model-1.bin");
    let grow = || Ok(fs::File::options().append(true).open(&model)?.write_all(b"the rest")?);
    let rewrite_with_the_old_time = || {
        let modified = model.metadata()?.modified()?;
        let mut file = fs::File::options().write(true).open(&model)?;
        file.write_all(b"a new header")?;
        Ok(file.set_modified(modified)?)
    };
    let add_a_shard = || desk.write("out/step-1/model-2.bin", b"the next shard");
    let add_a_part = || desk.write("out/unet/model.bin", b"the next part");
    let changes: [&dyn Fn() -> Result<()>; 4] =
        [&grow, &rewrite_with_the_old_time, &add_a_shard, &add_a_part];
    for (seed, change) in (1..).zip(changes) {
        desk.write("out/step-1/model-1.bin", &noise(seed, 4 * MIB))?;
        // A file of one pack has been read to its end before any of it is sent.
        let outcome = desk.run_around("push out", Direction::Sent, change).await;
        let error = outcome.err().map(|error| error.to_string()).unwrap_or_default();
        ensure!(error.contains("changed during the transfer"), "change {seed}: {error}");
        desk.fails("ls step-1", 3, "step-1").await?;
    }
    let write_what_is_left_out = || {
        desk.write("out/logs/now", b"ignored")?;
        desk.write("out/step-2/model-1.bin", b"the next checkpoint")
    };
    desk.write("out/.gitignore", b"logs/")?;
    desk.write("out/step-1/model-1.bin", &noise(5, 4 * MIB))?;
    let push = "push out --exclude step-2/";
    desk.run_around(push, Direction::Sent, write_what_is_left_out).await.map(drop)
}

#[tokio::test]
async fn a_push_commits_nothing_while_a_writer_has_paused() -> Result<()> {
    let desk = Desk::new().await?;
    let mut writer = fs::File::create(desk.path("model.bin"))?;
    writer.write_all(&noise(1, MIB))?;
    desk.fails("push model.bin", CONFLICT, "open for writing").await?;
    desk.fails("ls model.bin", 3, "model.bin").await?;
    desk.run("push model.bin --allow-open").await.map(drop)
}

#[tokio::test]
async fn a_push_commits_no_checkpoint_whose_unseen_writer_has_paused() -> Result<()> {
    let desk = Desk::new().await?;
    let header = br#"{"w":{"dtype":"U8","shape":[2097152],"data_offsets":[0,2097152]}}"#;
    let whole = [&(header.len() as u64).to_le_bytes(), &header[..], &noise(1, 2 * MIB)].concat();
    desk.write("model.safetensors", &whole[..MIB])?;
    desk.fails("push model.safetensors", CONFLICT, "ends too early").await?;
    desk.run("push model.safetensors --allow-open").await?;
    desk.write("model.safetensors", &whole)?;
    desk.run("push model.safetensors").await.map(drop)
}

#[tokio::test]
async fn a_push_commits_no_checkpoint_that_has_just_been_opened_but_does_an_empty_log() -> Result<()>
{
    let desk = Desk::with_files(&[("weights", &noise(1, MIB))]).await?;
    for path in ["weights", "new.safetensors"] {
        let _writer = fs::File::create(desk.path(path))?;
        desk.fails(&format!("push {path}"), CONFLICT, "open for writing").await?;
    }
    let _logger = fs::File::create(desk.path("errors.log"))?;
    desk.run("push errors.log").await.map(drop)
}

#[tokio::test]
#[allow(unsafe_code, reason = "no safe call maps a file")]
async fn a_push_commits_nothing_while_a_writer_has_only_a_mapping() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("model.bin", &noise(1, MIB))?;
    let file = fs::File::options().read(true).write(true).open(desk.path("model.bin"))?;
    // SAFETY: nothing changes the file, and nobody looks at the mapped memory.
    let (writer, _reader) =
        unsafe { (MmapOptions::new().map_mut(&file)?, MmapOptions::new().map_copy(&file)?) };
    drop(file);
    desk.fails("push model.bin", CONFLICT, "open for writing").await?;
    drop(writer);
    desk.run("push model.bin").await.map(drop)
}

#[tokio::test]
async fn a_push_commits_nothing_while_a_file_is_written_under_another_name() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("running.bin", &noise(1, MIB))?;
    let writer = fs::File::options().append(true).open(desk.path("running.bin"))?;
    fs::hard_link(desk.path("running.bin"), desk.path("model.bin"))?;
    desk.fails("push model.bin", CONFLICT, "open for writing").await?;
    drop(writer);
    desk.run("push model.bin").await.map(drop)
}

#[tokio::test]
async fn a_push_sees_a_writer_whose_own_path_for_the_file_leads_nowhere() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("running.bin", &noise(1, MIB))?;
    let _writer = fs::File::options().append(true).open(desk.path("running.bin"))?;
    fs::hard_link(desk.path("running.bin"), desk.path("model.bin"))?;
    // To others, the path of a writer in a container is as useless as this one.
    fs::remove_file(desk.path("running.bin"))?;
    desk.fails("push model.bin", CONFLICT, "open for writing").await
}

/// It may be in the middle of one long write, which stamps the file only as it begins.
#[tokio::test]
async fn a_push_sees_a_writer_that_would_be_gone_by_the_commit() -> Result<()> {
    let desk = Desk::new().await?;
    desk.write("model.bin", &noise(1, 4 * MIB))?;
    let writer = fs::File::options().append(true).open(desk.path("model.bin"))?;
    desk.relay.plan(Fault::StallAll, Direction::Sent, MIB);
    let close_in_mid_transfer = async {
        eventually("it has stalled", async || Ok(desk.relay.has_struck())).await?;
        drop(writer);
        desk.relay.heal();
        std::future::pending().await
    };
    tokio::select! {
        outcome = desk.fails("push model.bin --stall-timeout 2s", CONFLICT, "open for writing") => outcome,
        outcome = close_in_mid_transfer => outcome,
    }
}

#[tokio::test]
async fn a_refused_push_makes_no_branch() -> Result<()> {
    let desk = Desk::with_files(&[("model.bin", &noise(1, 2 * MIB))]).await?;
    let mut trainer = fs::File::create(desk.path("out/model.bin"))?;
    trainer.write_all(&noise(2, 2 * MIB))?;
    desk.fails("push out --branch step-2", CONFLICT, "open for writing").await?;
    desk.fails("ls --revision step-2", 3, "step-2").await
}
