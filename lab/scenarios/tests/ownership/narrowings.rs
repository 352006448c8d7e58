//! Rights that are taken away after a backup stay so in its restore.

use anyhow::Result;
use lab_driver::Client;
use lab_s3::Fault;
use reqwest::Method;
use serde_json::json;

use crate::{Site, model_at, refused};

#[tokio::test]
async fn a_restore_repeats_the_narrowings_that_its_backup_lacks_and_no_others() -> Result<()> {
    let (cell, old, new) = Site::two_on_one_cell().await?;
    let node = old.start().await?;
    let run = async |line: &str| node.operator.run(&Vec::from_iter(line.split(' '))).await;
    let mut tokens = Vec::new();
    for user in ["removed", "lowered", "returned", "joined"] {
        tokens.push(node.operator.create_token(user).await?);
    }
    for line in ["add lab removed", "add lab lowered", "remove lab returned", "add lab returned"] {
        run(&format!("org {line}")).await?;
    }
    Client::new(&node.url).token(&tokens[0]).model("lab/secret").create(true).await?;
    model_at(&node).create(false).await?;
    let backup = old.back_up().await?;

    cell.misbehave(|it| it.key.contains("narrowings").then_some(Fault::Full));
    refused(run("org remove lab removed").await, "has taken effect, but could not be logged")?;
    cell.behave();
    for line in ["remove lab removed", "add lab lowered --role=read", "add lab joined --role=read"]
    {
        run(&format!("org {line}")).await?;
    }
    let hide = model_at(&node).client().request(Method::PUT, "/api/models/ada/engine/settings");
    hide.json(&json!({ "private": true })).send().await?.error_for_status()?;
    drop(node);

    new.run(&["restore", &backup]).await?;
    let node = new.start().await?;
    let mut rights = Vec::new();
    for token in &tokens {
        let client = Client::new(&node.url).token(token);
        let reads = client.model("lab/secret").info("main").await.is_ok();
        rights.push((reads, client.model("lab/new").create(true).await.is_ok()));
    }
    assert_eq!(rights, [(false, false), (true, false), (true, true), (false, false)]);
    let hidden = Client::new(&node.url).model("ada/engine").info("main").await;
    assert_eq!(hidden.err().and_then(|error| error.status()), Some(401));
    Ok(())
}
