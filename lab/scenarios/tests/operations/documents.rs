//! Holds the operator's documents to the real binary.

use std::collections::BTreeSet;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, LegacyHub, Node, binary};
use lab_driver::{Client, Protocol};
use lab_scenarios::files;
use serde_json::{Map, Value, json};

use crate::{in_repository, read};

fn tessera(arguments: &[&str]) -> Result<String> {
    let output = Command::new(binary("tessera")?).env_clear().args(arguments).output()?;
    ensure!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn subcommands(help: &str) -> impl Iterator<Item = &str> {
    let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let names = lines.map_while(|line| line.strip_prefix("  ")?.split(' ').next());
    names.filter(|name| !["", "help"].contains(name))
}

#[test]
fn every_command_is_listed_and_has_examples() -> Result<()> {
    let (help, page) = (tessera(&["--help"])?, read("docs/reference/commands.md")?);
    assert!(subcommands(&help).any(|command| command == "serve"));
    for command in subcommands(&help) {
        assert!(
            page.contains(&format!("`tessera {command}")),
            "add {command} to docs/reference/commands.md"
        );
        assert!(tessera(&[command, "--help"])?.contains("Examples:"), "{command} has no examples");
    }
    assert!(tessera(&["completions", "bash"])?.contains("--admin-listen"));
    Ok(())
}

#[test]
fn no_command_takes_a_token_as_a_flag() -> Result<()> {
    for command in subcommands(&tessera(&["--help"])?) {
        assert!(!tessera(&[command, "--help"])?.contains("--token <"), "{command} does");
    }
    Ok(())
}

#[test]
fn the_help_of_a_restore_has_its_own_flags_and_not_a_nodes() -> Result<()> {
    for verb in ["restore", "take-over"] {
        let help = tessera(&["backup", verb, "--help"])?;
        for flag in ["--give-up <", "--lost-cell <", "--copy-objects-from <", "--config <"] {
            assert!(help.contains(flag), "{verb} hides {flag}");
        }
        assert!(!help.contains("--admin-listen"));
    }
    Ok(())
}

#[test]
fn the_help_of_serve_is_short_and_that_of_config_has_every_setting() -> Result<()> {
    let (usual, all) = (tessera(&["serve", "--help"])?, tessera(&["config", "--help"])?);
    assert!(usual.contains("--listen <") && usual.contains("tessera config --help"));
    assert!(usual.matches("[env: ").count() <= 15, "{usual}");
    let settings: Vec<Value> = serde_json::from_str(&tessera(&["config", "--json"])?)?;
    for setting in settings {
        let flag = setting["key"].as_str().context("no key")?.replace('_', "-");
        assert!(all.contains(&format!("--{flag} ")), "{flag} is described nowhere");
    }
    Ok(())
}

#[test]
fn reused_chunks_are_read_back_whatever_an_older_file_says() -> Result<()> {
    check_configuration("inspect_reused = true")?;
    let refusal = check_configuration("inspect_reused = false").unwrap_err().to_string();
    assert!(refusal.contains("remove this setting"), "{refusal}");
    Ok(())
}

/// Runs `tessera config` on a machine that has the files which `text` names in `/etc/tessera`.
fn check_configuration(text: &str) -> Result<String> {
    let folder = tempfile::tempdir()?;
    let made = rcgen::generate_simple_self_signed(["hub.example.com".to_owned()])?;
    for name in text.split("\"/etc/tessera/").skip(1).filter_map(|rest| rest.split('"').next()) {
        let content = match name {
            _ if name.contains("key") => made.signing_key.serialize_pem(),
            _ if name.ends_with(".pem") => made.cert.pem(),
            _ => ADMIN_TOKEN.to_owned(),
        };
        std::fs::write(folder.path().join(name), content)?;
        std::fs::set_permissions(folder.path().join(name), Permissions::from_mode(0o600))?;
    }
    let file = folder.path().join("tessera.toml");
    std::fs::write(&file, text.replace("/etc/tessera", &folder.path().to_string_lossy()))?;
    tessera(&["config", "--config", &file.to_string_lossy()])
}

#[test]
fn the_example_configuration_is_accepted() -> Result<()> {
    let page = read("docs/reference/settings.md")?;
    let example = page.split("```").find_map(|block| block.strip_prefix("toml")).context("none")?;
    assert!(check_configuration(example)?.contains("48GiB"));
    Ok(())
}

#[test]
fn the_production_guides_configuration_is_accepted() -> Result<()> {
    check_configuration(&read("deploy/tessera.toml")?).map(drop)
}

#[test]
fn a_configuration_with_which_no_node_would_start_is_refused() -> Result<()> {
    const CELL: &str = "[[cells]]\nbucket = 'a'\n";
    for (text, named) in [
        ("tls_certificate = 'missing.pem'\ntls_key = 'missing.key'", "missing.pem"),
        ("tls_certificate = 'missing.pem'", "set both"),
        ("admin_token_file = '/etc/passwd'", "every user can read"),
        ("metrics_token_file = 'missing'", "missing"),
        ("legacy = 'http://127.0.0.1:9'", "operator token"),
        ("write_cells = [1]", "names cell 1"),
        ("front = true\ndirect_url = 'http://127.0.0.1:9'", "not both"),
        ("log = 'tessera=loud'", "log filter"),
        ("listen = '8080'", "HOST:PORT"),
        ("listen = '0.0.0.0:8081'", "different ports"),
        ("data = '/etc/passwd/store'", "no directory"),
        (&format!("{CELL}access_key_id = 'k'"), "its secret"),
        (&format!("{CELL}{CELL}"), "its own bucket"),
        (&format!("{CELL}[etcd]\ngroups = [[]]"), "a member of each"),
        (&format!("{CELL}[etcd]\ngroups = [['https://etcd:2379']]"), "with `tls`"),
    ] {
        let refusal = check_configuration(text).err().with_context(|| format!("{text} passed"))?;
        ensure!(refusal.to_string().contains(named), "{refusal}");
    }
    Ok(())
}

fn specification() -> Result<Value> {
    Ok(serde_norway::from_str(&read("docs/openapi.yaml")?)?)
}

fn members(object: &Value) -> &Map<String, Value> {
    object.as_object().expect("the specification has an object here")
}

#[test]
fn the_specification_has_exactly_the_routes_of_the_source() -> Result<()> {
    let mut source = read("crates/admin/src/health.rs")?;
    for file in std::fs::read_dir(in_repository("crates/admin/src/routes"))? {
        source += &std::fs::read_to_string(file?.path())?;
    }
    let routes = source.split(".route(").skip(1).filter_map(|call| call.split('"').nth(1));
    let routes: BTreeSet<_> = routes.map(|route| route.replace('*', "")).collect();
    assert_eq!(routes, members(&specification()?["paths"]).keys().cloned().collect());
    Ok(())
}

/// Whether `value` has the types of `schema`, and exactly its fields.
fn conforms(value: &Value, schema: &Value, specification: &Value) -> bool {
    let conforms = |value, schema| conforms(value, schema, specification);
    if let Some(target) = schema["$ref"].as_str() {
        return specification.pointer(&target[1..]).is_some_and(|schema| conforms(value, schema));
    }
    if let Some(choices) = schema["oneOf"].as_array() {
        return choices.iter().any(|schema| conforms(value, schema));
    }
    let is = |name: &str| {
        schema["type"] == name || schema["type"][0] == name || schema["type"][1] == name
    };
    match value {
        Value::Null => schema.is_null() || is("null"),
        Value::Bool(_) => is("boolean"),
        Value::Number(number) => is("number") || is("integer") && number.is_u64(),
        Value::String(_) => {
            is("string") && schema["enum"].as_array().is_none_or(|all| all.contains(value))
        }
        Value::Array(items) => {
            is("array") && items.iter().all(|item| conforms(item, &schema["items"]))
        }
        Value::Object(fields) => {
            let properties = &schema["properties"];
            properties.as_object().is_some_and(|all| all.len() == fields.len())
                && fields.iter().all(|(name, field)| {
                    properties.get(name).is_some_and(|schema| conforms(field, schema))
                })
        }
    }
}

#[tokio::test]
async fn every_route_needs_the_token_and_answers_as_specified() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let model = Client::new(&legacy.url).token("hf_ada").model("ada/model");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "a.bin", files::noise(1, 300_000)).await?;
    let node = Node::options().legacy(&legacy.url).start().await?;
    let operator = &node.operator;
    operator.migrate().await?;
    operator.run(&["gc", "run"]).await?;
    operator.run(&["org", "add", "lab", "ada", "--same-accounts"]).await?;
    operator.run(&["org", "add", "lab", "bob", "--role", "read", "--same-accounts"]).await?;
    let token = operator.json(&["token", "create", "ada"]).await?;
    let key = operator.json(&["key", "create", "ada"]).await?;
    // Each removal needs something to remove.
    operator.run(&["block", "add", &"1".repeat(64)]).await?;
    operator.run(&["quota", "set", "ada", "1TB"]).await?;
    operator.status().await?;

    let specification = specification()?;
    let paths = members(&specification["paths"]).iter().filter(|path| path.0.starts_with("/api/"));
    // Backwards, so that the first verification is read before a second replaces it.
    for (path, operations) in paths.rev() {
        let name = if path.contains("organisations") { "lab" } else { "models/ada/model" };
        let id = token["id"].as_str().context("no id")?;
        let url = [
            ("{name}", name),
            ("{user}", "ada"),
            ("{account}", "ada"),
            ("{job}", "scrub"),
            ("{round}", "1"),
            ("{number}", "2"),
            ("{sha256}", &"1".repeat(64)),
            ("{id}", id),
            ("{key}", key["access_key_id"].as_str().context("no key")?),
        ]
        .iter()
        .fold(format!("{}{path}", operator.admin_url), |url, (from, to)| url.replace(from, to));
        let body = match path.as_str() {
            "/api/quotas/{account}" => json!({"limit_bytes": 1}),
            "/api/prune/{name}" => json!({"rule": {"keep_last": 1}, "dry_run": true}),
            "/api/prune-rule/{name}" => json!({"keep_last": 1}),
            "/api/undelete/{name}" => json!({"files": []}),
            "/api/cells" => json!({"order": "weight", "cell": 0, "weight": 50}),
            "/api/disks" => json!({"order": "activate", "disks": []}),
            "/api/etcd/groups" => json!({"urls": []}),
            "/api/tokens" | "/api/keys" => json!({"user": "ada"}),
            "/api/migration/start" => json!({"goal": "switch"}),
            "/api/migration/tokens" => json!({"tokens": []}),
            "/api/migration/waivers" => json!({"repository": "*", "reason": "space"}),
            "/api/migration/attach" => json!({"address": legacy.url}),
            "/api/migration/drop" | "/api/migration/salvage" => {
                json!({"repository": name, "legacy_id": "none"})
            }
            "/api/migration/recover" => json!({"repository": name, "new_name": "ada/recovered"}),
            "/api/migration/grants/{name}" => json!({"grants": []}),
            _ => json!({}),
        };
        for (method, operation) in members(operations).iter().filter(|each| each.0 != "parameters")
        {
            let method: reqwest::Method = method.to_uppercase().parse()?;
            let request = || reqwest::Client::new().request(method.clone(), &url).json(&body);
            assert_eq!(
                request().bearer_auth("hf_ada").send().await?.status(),
                401,
                "{method} {path}"
            );
            let response = request().bearer_auth(ADMIN_TOKEN).send().await?;
            if matches!(
                &**path,
                "/api/migration/drop"
                    | "/api/migration/salvage"
                    | "/api/migration/recover"
                    | "/api/migration/grants/{name}"
            ) {
                assert_eq!(response.status(), 404, "nothing is set aside or shadowed");
                continue;
            }
            if path.starts_with("/api/etcd/") && method != reqwest::Method::GET {
                assert_eq!(response.status(), 400, "an embedded store has no groups");
                continue;
            }
            let answer: Value = response.error_for_status()?.json().await?;
            let schema = &operation["responses"]["200"]["content"]["application/json"]["schema"];
            assert!(conforms(&answer, schema, &specification), "{method} {path}: {answer:#}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn the_routes_for_a_repository_that_is_set_aside_answer_as_specified() -> Result<()> {
    let legacy = LegacyHub::start_with(&["--user=ada:hf_ada"]).await?;
    let mut bodies = Vec::new();
    let models =
        ["ada/drop", "ada/salvage"].map(|id| Client::new(&legacy.url).token("hf_ada").model(id));
    for model in &models {
        model.create(false).await?;
        model.push(Protocol::WholeFile, "main", "a.bin", files::noise(1, 300_000)).await?;
        let id = model.info("main").await?["_id"].clone();
        bodies.push(json!({"repository": model.id(), "legacy_id": id}));
    }
    let node = Node::options().legacy(&legacy.url).start().await?;
    node.operator.run(&["migrate", "start", "--no-switch"]).await?;
    node.operator.run(&["migrate", "wait"]).await?;
    for model in &models {
        model.delete().await?;
        let denial = Client::new(&node.url).token("hf_ada").model(model.id()).refs().await;
        ensure!(denial.is_err(), "the gateway still shows {}", model.id());
    }

    let (specification, http) = (specification()?, reqwest::Client::new());
    let call = async |method: &str, path: &str, body: &Value| {
        let url = format!("{}{path}", node.operator.admin_url).replace("{name}", "ada/salvage");
        let request = http.request(method.to_uppercase().parse()?, url).bearer_auth(ADMIN_TOKEN);
        let answer: Value = request.json(body).send().await?.error_for_status()?.json().await?;
        let responses = &specification["paths"][path][method]["responses"];
        let schema = &responses["200"]["content"]["application/json"]["schema"];
        ensure!(conforms(&answer, schema, &specification), "{method} {path}: {answer:#}");
        Ok(answer)
    };
    for (left, (path, body)) in [2, 1]
        .into_iter()
        .zip(["/api/migration/drop", "/api/migration/salvage"].iter().zip(&bodies))
    {
        let set_aside = call("get", "/api/migration/set-aside", &Value::Null).await?;
        assert_eq!(set_aside.as_array().map(Vec::len), Some(left));
        call("post", path, body).await?;
    }
    assert_eq!(call("get", "/api/migration/set-aside", &Value::Null).await?, json!([]));
    let grants = "/api/migration/grants/{name}";
    Client::new(&node.url).token("hf_ada").get("/api/whoami-v2").await?;
    let candidates = call("get", grants, &Value::Null).await?;
    call("post", grants, &json!({"grants": [candidates[0]["id"]]})).await?;
    assert_eq!(call("get", grants, &Value::Null).await?[0]["granted"], "write");
    Ok(())
}
