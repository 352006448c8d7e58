//! The operator's commands, through the real binary.

use anyhow::Result;
use lab_cluster::{Node, Operator, binary};
use lab_driver::{Client, Protocol};
use lab_scenarios::files;
use serde_json::{Value, json};
use tokio::process::Command;

/// The exit code of a command that fails, and the error that it prints.
async fn failure(mut command: Command) -> Result<(Option<i32>, Value)> {
    let output = command.arg("--json").output().await?;
    assert_eq!(output.stdout, b"");
    Ok((output.status.code(), serde_json::from_slice(&output.stderr)?))
}

#[tokio::test]
async fn tokens_follow_their_scope_their_organisations_and_their_revocation() -> Result<()> {
    let node = Node::start().await?;
    let operator = &node.operator;
    let issued = operator.json(&["token", "create", "ada"]).await?;
    let ada = Client::new(&node.url).token(issued["token"].as_str().unwrap());
    assert!(ada.model("lab/one").create(true).await.is_err());
    operator.run(&["org", "add", "lab", "ada"]).await?;
    ada.model("lab/one").create(true).await?;
    ada.model("ada/two").create(true).await?;
    assert_eq!(
        operator.json(&["org", "list"]).await?,
        json!([{"name": "lab", "members": ["ada"], "readers": []}])
    );

    let narrow = operator.run(&["token", "create", "ada", "--read-only", "--only", "lab"]).await?;
    let narrow = ada.token(narrow.trim());
    narrow.model("lab/one").refs().await?;
    assert!(narrow.model("lab/one").delete().await.is_err());
    assert!(narrow.model("ada/two").refs().await.is_err());
    operator.run(&["org", "remove", "lab", "ada"]).await?;
    assert!(narrow.model("lab/one").refs().await.is_err());

    operator.run(&["token", "revoke", issued["id"].as_str().unwrap()]).await?;
    assert!(ada.model("ada/two").refs().await.is_err());
    let listed = operator.json(&["token", "list"]).await?;
    assert_eq!((listed[0]["limits"].clone(), listed.get(1)), (json!(["lab"]), None));
    Ok(())
}

#[tokio::test]
async fn status_counts_what_was_just_written_and_the_audit_log_what_was_deleted() -> Result<()> {
    let node = Node::start().await?;
    let token = node.operator.create_token("ada").await?;
    let [one, two] =
        ["ada/one", "ada/two"].map(|id| Client::new(&node.url).token(&token).model(id));
    let mut sha256 = String::new();
    for model in [&one, &two] {
        model.create(false).await?;
        let pushed = model.push(Protocol::WholeFile, "main", "a.bin", files::noise(1, 5_000_000));
        sha256 = pushed.await?.pointer.sha256;
    }
    let status = node.operator.status().await?;
    assert_eq!(status["logical_bytes"], 10_000_000);
    assert!((5_000_000..5_010_000).contains(&status["stored_bytes"].as_u64().unwrap()), "{status}");
    assert_eq!(status["repositories"], json!({"legacy": 0, "converting": 0, "switched": 2}));

    assert!(Client::new(&node.url).model("ada/one").delete().await.is_err());
    one.purge(&sha256).await?;
    two.delete().await?;
    assert_eq!(node.operator.status().await?["logical_bytes"], 0);
    let log = node.operator.json(&["audit"]).await?;
    let entries = log.as_array().unwrap().iter();
    assert_eq!(
        entries
            .map(|entry| json!([entry["actor"], entry["action"], entry["status"]]))
            .collect::<Value>(),
        json!([
            ["ada", "DELETE /api/repos/delete", 200],
            ["ada", "POST /api/models/ada/one/lfs-files/batch", 200],
            ["operator", "POST /api/tokens", 200],
        ])
    );
    assert!(log[1]["detail"].as_str().unwrap().contains(&sha256));
    assert!(!log.to_string().contains(&token));
    Ok(())
}

#[tokio::test]
async fn each_kind_of_failure_has_its_exit_code() -> Result<()> {
    let mut node = Node::start().await?;
    let operator = node.operator.clone();
    let user = Operator { token: operator.create_token("ada").await?, ..operator.clone() };
    for (who, arguments, code, kind) in [
        (&operator, &["token", "create", "no spaces"][..], 2, "invalid"),
        (&operator, &["token", "revoke", "0123456789abcdef"], 3, "not_found"),
        (&user, &["status"], 4, "denied"),
        (&operator, &["org", "create", "ada"], 5, "conflict"),
    ] {
        let (exit, error) = failure(who.command(arguments)?).await?;
        assert_eq!((exit, &error["kind"]), (Some(code), &json!(kind)), "{arguments:?}");
    }
    node.process.kill();
    assert_eq!(failure(operator.command(&["status"])?).await?.0, Some(8));
    Ok(())
}

#[tokio::test]
async fn a_flag_beats_a_variable_beats_the_file_and_unknown_keys_are_refused() -> Result<()> {
    let file = tempfile::NamedTempFile::new()?;
    let config = |text: &str| {
        std::fs::write(&file, text)?;
        let mut command = Command::new(binary("tessera")?);
        command.env_clear().args(["config", "--config"]).arg(file.path());
        anyhow::Ok(command)
    };
    let mut command = config("name = 'file'\nlog = 'file'\nroles = ['worker']")?;
    command.envs([("TESSERA_NAME", "variable"), ("TESSERA_LOG", "variable")]);
    let output = command.args(["--name", "flag", "--json"]).output().await?;
    let settings: Vec<Value> = serde_json::from_slice(&output.stdout)?;
    for (key, value, origin) in
        [("name", "flag", "flag"), ("log", "variable", "environment"), ("roles", "worker", "file")]
    {
        assert!(settings.contains(&json!({"key": key, "value": value, "origin": origin})), "{key}");
    }

    for (text, named) in [
        ("cache_memroy = '1GiB'", "cache_memroy"),
        ("cache_memory = 1024", "with its unit"),
        ("[[cells]]\nbuckett = 'a'", "buckett"),
    ] {
        let mut command = config(text)?;
        let output = command.output().await?;
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8(output.stderr)?.contains(named), "{text}");
    }
    Ok(())
}

#[tokio::test]
async fn the_containers_defaults_give_way_to_a_configuration_file() -> Result<()> {
    let image = include_str!("../../../../deploy/Containerfile");
    let variables = image.lines().filter_map(|line| line.strip_prefix("ENV "));
    let variables = variables.flat_map(str::split_whitespace).filter_map(|it| it.split_once('='));
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, "data = '/mnt/store'\nadmin_listen = '127.0.0.1:9'")?;
    let mut command = Command::new(binary("tessera")?);
    command.env_clear().envs(variables).args(["config", "--json", "--config"]).arg(file.path());
    let settings: Vec<Value> = serde_json::from_slice(&command.output().await?.stdout)?;
    for (key, value) in
        [("data", "/mnt/store"), ("admin_listen", "127.0.0.1:9"), ("listen", "0.0.0.0:8080")]
    {
        assert!(settings.iter().any(|it| it["key"] == key && it["value"] == value), "{key}");
    }
    Ok(())
}

#[tokio::test]
async fn a_removal_that_names_nothing_fails_as_not_found() -> Result<()> {
    let node = Node::start().await?;
    let (operator, file) = (&node.operator, "1".repeat(64));
    operator.run(&["org", "add", "acme", "bob"]).await?;
    for words in [
        &["org", "remove", "acme", "bbo"][..],
        &["org", "remove", "amce", "bob"],
        &["quota", "remove", "bbo"],
        &["block", "remove", &file],
    ] {
        assert_eq!(failure(operator.command(words)?).await?.0, Some(3), "{words:?}");
    }
    for _ in 0..2 {
        operator.run(&["org", "remove", "acme", "bob"]).await?;
        operator.run(&["quota", "remove", "bob"]).await?;
    }
    let empty = failure(operator.command(&["migrate", "import-tokens", "/dev/null"])?).await?;
    assert!(empty.1.to_string().contains("names no token"), "{empty:?}");
    Ok(())
}
