//! A commit that the library sends again undoes nothing, even if its first try lands late.

use anyhow::{Result, ensure};
use lab_scenarios::overtake;
use reqwest::Method;
use serde_json::json;

use crate::world::{NOTE, World, ensure_file, write_note};

const ID: &str = "ada/model";

/// Commits the note "draft" as the library does, under the title that [`write_note`] gives.
async fn send_draft(world: &World) -> Result<u16> {
    let header = json!({ "key": "header", "value": { "summary": "Update" } });
    let file = json!({ "path": NOTE, "encoding": "base64", "content": "ZHJhZnQ=" });
    let body = format!("{header}\n{}\n", json!({ "key": "file", "value": file }));
    let model = world.model(ID);
    let request = model.client().request(Method::POST, &model.api("commit/main"));
    let request = request.header("user-agent", "hf_hub/2.9.0");
    Ok(request
        .header("content-type", "application/x-ndjson")
        .body(body)
        .send()
        .await?
        .status()
        .as_u16())
}

/// Has these `notes` overtake a draft that has been compared with its branch, on each side of the switch.
async fn ensure_outcome(notes: &[&str], status: u16, last_note: &str) -> Result<()> {
    for (is_switched, gate) in [(false, "write-before-forward"), (true, "commit-before-ref")] {
        let world = World::start().await?;
        let (model, other) = (world.old_model(ID).await?, world.another_gateway().await?);
        if is_switched {
            world.switch_all().await?;
        }
        let meanwhile = async {
            for note in notes {
                write_note(&model.at(&other.url), note).await?;
            }
            Ok(())
        };
        let told =
            overtake(world.gateway.gates.close(gate)?, send_draft(&world), meanwhile).await?.0?;
        ensure!(told == status, "it got {told} after {gate}");
        ensure_file(&model, "main", NOTE, last_note.as_bytes()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_second_try_that_its_first_and_a_correction_overtake_is_refused() -> Result<()> {
    ensure_outcome(&["draft", "corrected"], 412, "corrected").await
}

#[tokio::test]
async fn so_is_one_whose_first_was_reverted_many_commits_later() -> Result<()> {
    let notes = ["draft", "1", "2", "3", "4", "5", "6", "7", "8", "first"];
    ensure_outcome(&notes, 412, "first").await
}

#[tokio::test]
async fn a_commit_that_others_of_its_title_overtake_is_made() -> Result<()> {
    ensure_outcome(&["one", "two"], 200, "draft").await
}

#[tokio::test]
async fn a_second_try_undoes_no_correction_after_200_commits() -> Result<()> {
    let world = World::start().await?;
    let model = world.old_model(ID).await?;
    world.switch_all().await?;
    for status in [200, 412] {
        for number in 0..200 {
            write_note(&model, &format!("correction {number} before {status}")).await?;
        }
        assert_eq!(send_draft(&world).await?, status);
    }
    ensure_file(&model, "main", NOTE, b"correction 199 before 412").await
}
