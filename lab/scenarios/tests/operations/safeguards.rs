//! What keeps an operator from doing harm by a slip.

use std::process::{Output, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::{LEGACY_TOKEN, LegacyHub, Node, binary};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::typed::hub_and_node;

/// Runs `tessera ARGUMENTS` on a terminal, and types `answer`.
async fn on_a_terminal(node: &Node, arguments: &str, answer: &str) -> Result<(bool, String)> {
    let line = format!("'{}' {arguments}", binary("tessera")?.display());
    let mut script = Command::new("script");
    script.args(["--quiet", "--return", "--command", &line, "/dev/null"]);
    script.env("TESSERA_ADMIN_URL", &node.operator.admin_url);
    script.env("TESSERA_ADMIN_TOKEN", &node.operator.token);
    let mut child = script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let mut keyboard = child.stdin.take().context("no standard input")?;
    keyboard.write_all(answer.as_bytes()).await?;
    let Output { status, stdout, .. } = child.wait_with_output().await?;
    Ok((status.success(), String::from_utf8(stdout)?))
}

#[tokio::test]
async fn switching_everything_shows_the_plan_and_asks_on_a_terminal() -> Result<()> {
    let (_legacy, node) = hub_and_node().await?;
    let (is_done, shown) = on_a_terminal(&node, "migrate start --rate 1GB/s", "\n").await?;
    ensure!(!is_done && shown.contains("Repositories  3") && shown.contains("[y/N]"), "{shown}");
    let status = node.operator.json(&["migrate", "status"]).await?;
    assert_eq!(status["phase"], "not_started");
    assert!(status["limit_bytes_per_second"].is_null());

    let (is_done, shown) = on_a_terminal(&node, "migrate start", "y\n").await?;
    ensure!(is_done, "{shown}");
    node.operator.run(&["migrate", "wait"]).await?;
    assert_eq!(node.operator.status().await?["repositories"]["switched"], 3);
    Ok(())
}

#[tokio::test]
async fn a_first_token_for_a_name_of_the_legacy_hub_asks_on_a_terminal() -> Result<()> {
    let (_legacy, node) = hub_and_node().await?;
    let (is_done, shown) = on_a_terminal(&node, "token create ada", "\n").await?;
    ensure!(!is_done && shown.contains("[y/N]"), "{shown}");
    ensure!(node.operator.json(&["token", "list"]).await?[0].is_null(), "a token was made");
    for (words, answer) in
        [("ada", "y\n"), ("ada", "\n"), ("bob --same-accounts", "\n"), ("dan", "\n")]
    {
        let (is_done, shown) =
            on_a_terminal(&node, &format!("token create {words}"), answer).await?;
        ensure!(is_done && shown.contains("hf_tsr"), "{words}: {shown}");
    }
    node.operator.create_token("cyd").await.map(drop)
}

#[tokio::test]
async fn collecting_without_grace_asks_on_a_terminal() -> Result<()> {
    let node = Node::start().await?;
    let (is_done, shown) = on_a_terminal(&node, "gc run --grace 0s", "no\n").await?;
    ensure!(!is_done && shown.contains("[y/N]"), "{shown}");
    assert!(node.operator.json(&["gc", "status"]).await?["last_run"].is_null());
    for unasked in ["gc run --grace 0s --yes", "gc run --grace 0s --dry-run", "gc run"] {
        let (is_done, shown) = on_a_terminal(&node, unasked, "no\n").await?;
        ensure!(is_done, "{shown}");
    }
    Ok(())
}

#[tokio::test]
async fn a_node_with_a_legacy_store_or_a_file_serves_only_a_store_that_init_has_made() -> Result<()>
{
    let (legacy, file) = (LegacyHub::start_with(&[]).await?, tempfile::NamedTempFile::new()?);
    let (bucket, file) =
        (["--legacy-s3", &legacy.url, "--legacy-bucket=old"], file.path().to_str());
    for settings in [&["--legacy", &legacy.url][..], &bucket, &["--config", file.unwrap()]] {
        let disk = Arc::new(tempfile::tempdir()?);
        let run = async |words: &[&str]| {
            let mut command = Command::new(binary("tessera")?);
            command.env_clear().args(words).args(settings).arg("--data").arg(disk.path());
            for secret in ["TOKEN", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY"] {
                command.env(format!("TESSERA_LEGACY_{secret}"), LEGACY_TOKEN);
            }
            let ending = command.kill_on_drop(true).output();
            let output = tokio::time::timeout(Duration::from_secs(60), ending).await??;
            anyhow::Ok((output.status.code(), String::from_utf8(output.stderr)?))
        };
        let (code, said) =
            run(&["serve", "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0"]).await?;
        ensure!(code == Some(3) && said.contains("`tessera init`"), "{said}");
        assert_eq!(disk.path().read_dir()?.count(), 0);

        assert_eq!(run(&["init", "--expect-store"]).await?.0, Some(0));
        let (code, said) = run(&["init"]).await?;
        ensure!(code != Some(0) && said.contains("already"), "{said}");
        let options = Node::options().data(disk).legacy(&legacy.url);
        options.env("TESSERA_CREATE_STORE", "false").start().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_node_that_expects_a_store_makes_none_on_an_empty_disk() -> Result<()> {
    let mount_point = tempfile::tempdir()?;
    for flag in ["--expect-store", "--data=."] {
        let mut serve = Command::new(binary("tessera")?);
        serve.args(["serve", flag, "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0"]);
        let ending = serve.current_dir(mount_point.path()).kill_on_drop(true).output();
        let output = tokio::time::timeout(Duration::from_secs(60), ending).await??;
        let said = String::from_utf8(output.stderr)?;
        ensure!(output.status.code() == Some(3) && said.contains("there is no store"), "{said}");
        assert_eq!(mount_point.path().read_dir()?.count(), 0);
    }

    let first = Node::start().await?;
    Node::options().beside(&first).args(&["--expect-store"]).start().await.map(drop)
}
