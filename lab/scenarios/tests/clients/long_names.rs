//! A branch of 64 hex digits, which only a legacy hub or an earlier release can have let in.

use anyhow::{Context, Result};
use lab_cluster::{LEGACY_TOKEN, Node};
use lab_legacy_hub::{GitBackedHub, Quirks};
use lab_scenarios::{Kind, RealClient, User};
use lab_tools::python::{XET_1_7, XET_1_9};
use serde_json::json;

#[tokio::test]
async fn a_release_that_takes_a_branch_for_a_commit_is_told_how_to_name_it() -> Result<()> {
    const PROGRAM: &str = "\
name, is_misled = arguments
snapshot = lambda revision: hub.snapshot_download('ada/model', revision=revision) + '/notes'
single = lambda revision: hub.hf_hub_download('ada/model', 'notes', revision=revision)
for download in (snapshot, single):
    try:
        assert open(download(name)).read() == 'text' and not is_misled, 'it is cached as a commit'
    except OSError as error:
        assert is_misled and f'refs/heads/{name}' in f'{error} {error.__cause__}', error
for download in (snapshot, single):
    assert open(download(f'refs/heads/{name}')).read() == 'text'
";
    let (hub, name) = (GitBackedHub::start(LEGACY_TOKEN, Quirks::default())?, "ab".repeat(32));
    let git = hub.create("ada/model")?;
    git.set_ref(&format!("refs/heads/{name}"), &git.commit("main").text("notes", "text").make()?)?;
    let node = Node::options().legacy(&hub.url).start().await?;
    node.operator.run(&["migrate", "start"]).await?;
    node.operator.run(&["migrate", "wait", "--timeout=2m"]).await?;
    let user = User { endpoint: node.url.clone(), name: "ada".into(), token: "hf_ada".into() };
    for (release, is_misled) in [(XET_1_7, false), (XET_1_9, true)] {
        let client = RealClient::new(Kind::Python(release), &user)?;
        client.python(PROGRAM, json!([name, is_misled])).await.context(release.hub)?;
    }
    Ok(())
}
