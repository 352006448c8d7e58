//! Small files that a commit carries, where their bytes mean something else as well.

use anyhow::{Result, ensure};
use lab_driver::{Content, Edit, Protocol};
use lab_scenarios::overtake;

use crate::world::{Setup, WEIGHTS, World, ensure_file, weights};

const ID: &str = "ada/model";

#[tokio::test]
async fn a_purged_file_is_back_by_the_time_that_the_legacy_hub_has_its_commit() -> Result<()> {
    let world = World::start().await?;
    let (model, secret) = (world.old_model(ID).await?, weights(0));
    model.purge(&Content::from(secret.clone()).pointer().await.sha256).await?;
    let (landed, edits) =
        (world.gateway.gates.close("write-after-forward")?, [Edit::Inline("copy", &secret)]);
    let read = ensure_file(&model, "main", "copy", &secret);
    overtake(landed, model.commit("main", &edits), read).await?.0?;
    Ok(())
}

#[tokio::test]
async fn a_commit_that_is_applied_anew_does_not_bring_its_file_back_a_second_time() -> Result<()> {
    let world = World::start().await?;
    let (model, secret) = (world.old_model(ID).await?, weights(0));
    let sha256 = Content::from(secret.clone()).pointer().await.sha256;
    model.purge(&sha256).await?;
    let on_its_way = world.gateway.gates.close("write-before-forward")?;
    let purge_again_and_switch = async {
        ensure_file(&model, "main", WEIGHTS, &secret).await?;
        model.purge(&sha256).await?;
        world.switch_all().await
    };
    let edits = [Edit::Inline("copy", &secret), Edit::Inline("other", b"other")];
    overtake(on_its_way, model.commit("main", &edits), purge_again_and_switch).await?.0?;
    ensure!(model.resolve("main", WEIGHTS).await.is_err(), "the second purge was undone");
    ensure_file(&model, "main", "other", b"other").await
}

#[tokio::test]
async fn a_large_commit_is_refused_if_a_file_that_it_brought_back_is_purged_again() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    let (texts, mut hashes) = (Vec::from_iter((0..70).map(|n| format!("text-{n}"))), Vec::new());
    for text in &texts {
        hashes.push(Content::from(text.as_bytes()).pointer().await.sha256);
    }
    futures::future::try_join_all(hashes.iter().map(|sha256| model.purge(sha256))).await?;
    // Those with the highest hashes do not fit in the commit's transaction, and come back first.
    hashes.sort();
    let edits = Vec::from_iter(texts.iter().map(|text| Edit::Inline(text, text.as_bytes())));
    let last_step = world.gateway.gates.close("commit-before-ref")?;
    let purge = async { Ok(model.purge(&hashes[69]).await?) };
    let (made, ()) = overtake(last_step, model.commit("main", &edits), purge).await?;
    ensure!(made.is_err(), "a commit was acknowledged without one of its files");
    Ok(())
}

#[tokio::test]
async fn purged_files_are_back_by_the_time_that_their_branch_moves() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    // The second commit has more of them than one transaction holds.
    for count in [1, 300] {
        let mut files = vec![(format!("large-{count}"), weights(0))];
        files.extend((0..count).map(|n| (format!("{count}/{n}"), format!("text {n}").into())));
        let mut hashes = Vec::new();
        for (_, bytes) in &files {
            hashes.push(Content::from(bytes.clone()).pointer().await.sha256);
        }
        futures::future::try_join_all(hashes.iter().map(|sha256| model.purge(sha256))).await?;

        let edits: Vec<_> = files.iter().map(|(path, bytes)| Edit::Inline(path, bytes)).collect();
        let last_step = world.gateway.gates.close("commit-before-ref")?;
        let stop_storing = async {
            last_step.reached().await?;
            let storing = world.gateway.gates.close("after-pin")?;
            last_step.open();
            storing.reached().await
        };
        tokio::select! {
            made = model.commit("main", &edits) => drop(made?),
            stopped = stop_storing => stopped.and_then(|()| anyhow::bail!("a file came too late"))?,
        }
        for (path, bytes) in &files {
            ensure!(model.pull(Protocol::WholeFile, "main", path).await? == *bytes);
        }
    }
    Ok(())
}

#[tokio::test]
async fn text_that_git_would_take_for_a_pointer_is_saved_as_it_was_sent() -> Result<()> {
    let world = World::with(Setup { legacy: &["--git"], ..Setup::default() }).await?;
    let model = world.old_model(ID).await?;
    let object = Content::from(weights(0)).pointer().await;
    let text = format!(
        "version https://git-lfs.github.com/spec/v1\noid sha256:{}\nsize {}\n",
        object.sha256, object.size
    );
    let refused = model.commit("main", &[Edit::Inline("data.csv", text.as_bytes())]).await;
    ensure!(refused.is_err_and(|error| error.status() == Some(400)), "it went inline");

    let content = Content::from(text.clone().into_bytes());
    ensure!(model.preupload("main", "data.csv", &content).await?["uploadMode"] == "lfs");
    model.push(Protocol::WholeFile, "main", "data.csv", content).await?;
    ensure_file(&model, "main", "data.csv", text.as_bytes()).await?;
    world.switch_all().await?;
    ensure_file(&model, "main", "data.csv", text.as_bytes()).await?;
    ensure_file(&model, "main", WEIGHTS, &weights(0)).await
}

#[tokio::test]
async fn short_text_that_is_kept_as_a_large_file_stays_one() -> Result<()> {
    let world = World::start().await?;
    let (model, text) = (world.old_model(ID).await?, Content::from(b"{}\n".repeat(500)));
    model.push(Protocol::WholeFile, "main", "tokenizer.json", text.clone()).await?;
    for is_switched in [false, true] {
        if is_switched {
            world.switch_all().await?;
        }
        ensure!(model.preupload("main", "tokenizer.json", &text).await?["uploadMode"] == "lfs");
        ensure!(model.preupload("main", "other.json", &text).await?["uploadMode"] == "regular");
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_finds_an_inline_twin_in_a_part_of_the_tree_that_branches_share() -> Result<()> {
    let world = World::start().await?;
    let (model, text) = (world.old_model(ID).await?, b"{}\n".repeat(500));
    world.switch_all().await?;
    let others = Vec::from_iter((0..900).map(|number| format!("m/{number}.txt")));
    let mut edits = Vec::from_iter(others.iter().map(|path| Edit::Inline(path, b"other")));
    edits.push(Edit::Inline("a.json", &text));
    model.create_branch("side", &model.commit("main", &edits).await?).await?;
    let object = model.push(Protocol::WholeFile, "main", "z.json", &text[..]).await?.pointer;
    ensure!(model.purge(&object.sha256).await.is_err_and(|error| error.status() == Some(409)));
    ensure_file(&model, "side", "a.json", &text).await
}

#[tokio::test]
async fn an_object_that_looks_unused_is_not_purged_while_a_branch_has_it_inline() -> Result<()> {
    let world = World::start().await?;
    let (model, text) = (world.old_model(ID).await?, b"{}\n".repeat(500));
    let object = model.push(Protocol::WholeFile, "main", "old.json", &text[..]).await?.pointer;
    world.switch_all().await?;
    model.commit("main", &[Edit::Inline("new.json", &text), Edit::Delete("old.json")]).await?;
    ensure!(model.purge(&object.sha256).await.is_err_and(|error| error.status() == Some(409)));
    ensure_file(&model, "main", "new.json", &text).await?;

    // Whoever purges an object that the branch does use means its bytes to go.
    model.push(Protocol::WholeFile, "main", "old.json", &text[..]).await?;
    model.purge(&object.sha256).await?;
    ensure!(model.resolve("main", "new.json").await.is_err());
    Ok(())
}
