//! A purge takes from a head or a tag only the file that the listing showed.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use lab_driver::{Content, Edit, Protocol, Repository};
use lab_scenarios::overtake;

use crate::world::{WEIGHTS, World, ensure_file, status, texts, weights};

const CHECKPOINT: &str = "checkpoint-30/model.safetensors";

async fn switched() -> Result<(World, Repository)> {
    let world = World::start().await?;
    let model = world.old_model("ada/model").await?;
    world.switch_all().await?;
    Ok((world, model))
}

fn ensure_names(outcome: lab_driver::Result<()>, expected: u16, place: [&str; 2]) -> Result<()> {
    let said = format!("{outcome:?}");
    let is_named = said.contains(place[0]) && said.contains(&format!(" on {} ", place[1]));
    ensure!(status(outcome) == expected && is_named, "{said}");
    Ok(())
}

#[tokio::test]
async fn dropping_checkpoints_by_their_folder_spares_the_published_model() -> Result<()> {
    let (_world, model) = switched().await?;
    let old = model.push(Protocol::Xet, "main", "checkpoint-20/model", weights(1)).await?.pointer;
    let published = model.resolve("main", WEIGHTS).await?.commit;
    let last = model.push(Protocol::Xet, "main", CHECKPOINT, weights(0)).await?.pointer;
    let listed = texts(&model.large_files().await?.into(), "filename");
    ensure!(listed.iter().all(|path| path.starts_with("checkpoint-")), "{listed:?}");

    let (both, quoted) = ([old.sha256, last.sha256], format!("\"{WEIGHTS}"));
    ensure_names(model.purge_all(&both).await, 409, [&quoted, "main"])?;
    model.create_tag("v1", &published).await?;
    model.commit("main", &[Edit::Delete(WEIGHTS)]).await?;
    ensure_names(model.purge_all(&both).await, 409, [&quoted, "v1"])?;
    ensure_file(&model, "v1", WEIGHTS, &weights(0)).await?;
    assert_eq!(model.large_files().await?.len(), 2);

    // The tag has this one too, but at the path that was listed.
    model.purge(&both[0]).await?;
    model.delete_tag("v1").await?;
    model.purge(&both[1]).await?;
    ensure!(model.large_files().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_purge_finds_a_second_path_or_a_tag_that_comes_after_its_search() -> Result<()> {
    let (world, model) = switched().await?;
    let published = model.resolve("main", WEIGHTS).await?.commit;
    let object = model.push(Protocol::WholeFile, "main", CHECKPOINT, weights(0)).await?.pointer;
    for place in ["main", "v1"] {
        model.commit("main", &[Edit::Delete(WEIGHTS)]).await?;
        let publish = async {
            match place {
                "main" => drop(model.commit(place, &[Edit::Large(WEIGHTS, &object)]).await?),
                _ => model.create_tag(place, &published).await?,
            }
            Ok(())
        };
        let searched = world.gateway.gates.close("purge-before-tombstones")?;
        let (purged, ()) = overtake(searched, model.purge(&object.sha256), publish).await?;
        ensure_names(purged, 409, [WEIGHTS, place])?;
        ensure_file(&model, place, WEIGHTS, &weights(0)).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_purge_that_has_taken_objects_stops_at_a_new_second_path_and_says_so() -> Result<()> {
    let (world, model) = switched().await?;
    let mut objects = BTreeMap::new();
    for content in (1..=130).map(|length| Content::from(vec![0; length])) {
        let pointer = content.pointer().await;
        model.upload(Protocol::WholeFile, "main", &pointer, &content).await?;
        objects.insert(pointer.sha256.clone(), pointer);
    }
    let hashes = Vec::from_iter(objects.keys().cloned());
    // Objects go in the order of their hashes, and in several transactions.
    let (_, last) = objects.pop_last().expect("there are many");
    let edits = ["a.bin", "b.bin"].map(|path| Edit::Large(path, &last));
    let commit = async { Ok(model.commit("main", &edits).await?) };
    let searched = world.gateway.gates.close("purge-before-tombstones")?;
    let (purged, _) = overtake(searched, model.purge_all(&hashes), commit).await?;
    ensure_names(purged, 503, ["b.bin", "main"])?;
    ensure_file(&model, "main", "b.bin", &vec![0; last.size as usize]).await
}
