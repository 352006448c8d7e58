//! `@huggingface/hub`, the client for JavaScript.

use anyhow::{Result, ensure};
use lab_scenarios::Deployment;
use tokio::process::Command;

pub(crate) async fn the_javascript_client_gets_right_answers(on: &Deployment) -> Result<()> {
    let user = on.user().await?;
    let repository = user.create_repository("model").await?;
    let mut node = Command::new(lab_tools::node()?);
    node.args(["--input-type=module", "--eval", include_str!("npm.mjs")]);
    node.args([&user.endpoint, &repository, &user.token]).current_dir(lab_tools::npm_client()?);
    let output = node.kill_on_drop(true).output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
