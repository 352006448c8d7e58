//! Small files that a commit carries, where their bytes mean something else as well.

use anyhow::{Result, ensure};
use lab_driver::{Content, Edit, Protocol};

use crate::world::{Setup, WEIGHTS, World, ensure_file, weights};

const ID: &str = "ada/model";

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
