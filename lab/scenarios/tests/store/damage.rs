//! A flipped bit on disk gives an error, never wrong bytes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Edit, Protocol};
use lab_scenarios::files::{MIB, ensure_same, mixture, noise};
use lab_scenarios::{ensure_file, overtake};

use crate::Scene;

fn files_under(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_under(&path)? } else { vec![path] });
    }
    Ok(files)
}

/// The largest object, which is the pack of the only large file.
fn pack(scene: &Scene) -> Result<(PathBuf, Vec<u8>)> {
    let (path, _) = scene.node.objects()?.into_iter().max_by_key(|(_, bytes)| *bytes).unwrap();
    Ok((path.clone(), fs::read(path)?))
}

#[tokio::test]
async fn a_pull_of_a_damaged_file_exits_with_the_code_for_damage() -> Result<()> {
    let mut scene = Scene::start().await?;
    scene.model.push(Protocol::WholeFile, "main", "weights", noise(1, MIB)).await?;
    let (path, mut object) = pack(&scene)?;
    object[MIB / 2] ^= 1;
    scene.node.process.kill();
    fs::write(path, object)?;
    scene.node.process.restart().await?;

    let folder = tempfile::tempdir()?;
    let mut pull = tokio::process::Command::new(lab_cluster::binary("tessera")?);
    pull.args(["pull", scene.model.id(), "--url", &scene.node.url])
        .env("TESSERA_TOKEN", ADMIN_TOKEN);
    let output = pull.current_dir(&folder).output().await?;
    assert_eq!(output.status.code(), Some(6), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn pushing_a_damaged_file_again_heals_it_though_there_is_nothing_to_commit() -> Result<()> {
    let mut scene = Scene::start().await?;
    // The file has half of the pack, so sending it again does not make the same pack.
    let longer = noise(1, 2 * MIB);
    scene.model.push(Protocol::WholeFile, "main", "longer", longer.clone()).await?;
    scene.model.push(Protocol::WholeFile, "main", "weights", longer[..MIB].to_vec()).await?;
    scene.node.process.kill();
    fs::remove_file(pack(&scene)?.0)?;
    scene.node.process.restart().await?;
    assert!(scene.node.operator.run(&["check"]).await.is_err());

    let folder = tempfile::tempdir()?;
    fs::write(folder.path().join("weights"), &longer[..MIB])?;
    let mut push = tokio::process::Command::new(lab_cluster::binary("tessera")?);
    push.args(["push", scene.model.id(), "weights", "--url", &scene.node.url]);
    push.env("TESSERA_TOKEN", ADMIN_TOKEN).env("XDG_CACHE_HOME", folder.path());
    assert!(push.current_dir(&folder).status().await?.success());
    ensure_same(&scene.model.pull(Protocol::WholeFile, "main", "weights").await?, &longer[..MIB])
}

#[tokio::test]
async fn no_flipped_bit_in_a_pack_reaches_a_reader() -> Result<()> {
    let mut scene = Scene::start().await?;
    let bytes = mixture(1, 3 * MIB);
    scene.model.push(Protocol::WholeFile, "main", "weights", bytes.clone()).await?;
    let (path, sound) = pack(&scene)?;
    // The table is at one end, and every codec lies between.
    let (ends, last) = ([0, 9, 60, 500], sound.len() - 1);
    let places = ends
        .into_iter()
        .chain(ends.map(|back| last - back))
        .chain((1..12).map(|part| last * part / 12));
    for place in places {
        let mut flipped = sound.clone();
        flipped[place] ^= 1 << (place % 8);
        scene.node.process.kill();
        fs::write(&path, flipped)?;
        scene.node.process.restart().await?;
        for protocol in Protocol::BOTH {
            let outcome = scene.model.pull(protocol, "main", "weights").await;
            assert!(outcome.is_err(), "{protocol:?} did not notice byte {place} of {last}");
            let middle = 700_000..1_400_000;
            if let Ok(part) = scene.model.pull_range(protocol, "main", "weights", middle).await {
                ensure_same(&part, &bytes[700_000..1_400_000])?;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_file_found_damaged_is_asked_for_again_and_healed() -> Result<()> {
    for protocol in Protocol::BOTH {
        let mut scene = Scene::start().await?;
        let bytes = noise(1, 3 * MIB);
        scene.model.push(protocol, "main", "weights", bytes.clone()).await?;
        let (path, mut stored) = pack(&scene)?;
        stored[MIB] ^= 1;
        fs::write(path, stored)?;
        scene.node.process.restart().await?;
        assert!(scene.model.pull(protocol, "main", "weights").await.is_err());

        assert!(scene.model.push(protocol, "main", "weights", bytes.clone()).await?.sent_bytes > 0);
        scene.node.process.restart().await?;
        ensure_file(&scene.model, "main", "weights", &bytes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn no_upload_is_acknowledged_on_the_strength_of_damage_that_a_cache_hides() -> Result<()> {
    let first = noise(1, 3 * MIB);
    for protocol in Protocol::BOTH {
        for second in [first.clone(), [&first[..], &noise(2, MIB)].concat()] {
            let mut scene = Scene::start().await?;
            scene.model.push(Protocol::WholeFile, "main", "weights", first.clone()).await?;
            ensure_file(&scene.model, "main", "weights", &first).await?;
            let (path, mut stored) = pack(&scene)?;
            stored[MIB] ^= 1;
            fs::write(path, stored)?;

            let push = || scene.model.push(protocol, "main", "second", second.clone());
            if let Err(refusal) = push().await {
                assert!(protocol != Protocol::WholeFile, "the bytes were there: {refusal}");
                push().await?;
            }
            scene.node.process.restart().await?;
            ensure_file(&scene.model, "main", "second", &second).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn uploads_that_meet_damage_in_different_packs_are_refused_in_different_words() -> Result<()>
{
    let mut refusals = Vec::new();
    for seed in [1, 2] {
        let scene = Scene::start().await?;
        let first = noise(seed, 3 * MIB);
        scene.model.push(Protocol::WholeFile, "main", "weights", first.clone()).await?;
        let (path, mut stored) = pack(&scene)?;
        stored[MIB] ^= 1;
        fs::write(path, stored)?;

        let second = [first, noise(3, MIB)].concat();
        let pushed = scene.model.push(Protocol::Xet, "main", "second", second).await;
        let refusal = pushed.expect_err("it names a damaged chunk").to_string();
        assert!(refusal.contains("run it again, and they will be sent"), "{refusal}");
        refusals.push(refusal.split_once("run it again").map(|(_, cause)| cause.to_owned()));
    }
    assert_ne!(refusals[0], refusals[1]);
    Ok(())
}

#[tokio::test]
async fn a_flipped_bit_in_the_metadata_is_not_believed() -> Result<()> {
    const TEXT: &[u8] = b"a small file lives in its root";
    // A bit of a file's content, and then a bit of its path in the tree.
    for victim in [TEXT, b"notes.txt"] {
        let mut scene = Scene::start().await?;
        scene.model.commit("main", &[Edit::Inline("notes.txt", TEXT)]).await?;
        scene.node.process.terminate().await?;
        let mut flips = 0;
        for path in files_under(&scene.node.data())? {
            let mut stored = fs::read(&path)?;
            while let Some(place) = stored.windows(victim.len()).position(|window| window == victim)
            {
                stored[place] ^= 1;
                flips += 1;
                fs::write(&path, &stored)?;
            }
        }
        assert!(flips > 0);
        scene.node.process.restart().await?;
        let error = scene.model.pull(Protocol::WholeFile, "main", "notes.txt").await.unwrap_err();
        assert_eq!(error.status(), Some(500), "{error}");
    }
    Ok(())
}

/// Some releases of hf_xet sleep for hours after a second error that they would retry.
#[tokio::test]
async fn a_second_xet_fetch_of_damaged_bytes_waits_for_them_and_is_then_refused_for_good()
-> Result<()> {
    let fetch_twice = async |place: usize, is_mended: bool| {
        let (mut scene, bytes) = (Scene::start().await?, noise(1, 8 * MIB));
        scene.model.push(Protocol::WholeFile, "main", "weights", bytes.clone()).await?;
        let (path, sound) = pack(&scene)?;
        let mut damaged = sound.clone();
        damaged[place] ^= 1;
        fs::write(&path, damaged)?;
        scene.node.process.restart().await?;
        let pull = || scene.model.pull(Protocol::Xet, "main", "weights");
        assert_ne!(pull().await.unwrap_err().status(), Some(422), "at byte {place}");
        if !is_mended {
            assert_eq!(pull().await.unwrap_err().status(), Some(422), "at byte {place}");
            return Ok(());
        }
        let gate = scene.node.gates.close("between-tries-of-damage")?;
        let mend = async { Ok(fs::write(&path, sound)?) };
        ensure_same(&overtake(gate, pull(), mend).await?.0?, &bytes)
    };
    let (early, late) = (20_000, 7 * MIB);
    tokio::try_join!(fetch_twice(early, false), fetch_twice(late, false), fetch_twice(late, true))
        .map(drop)
}

#[tokio::test]
async fn a_second_xet_fetch_of_damaged_bytes_is_refused_for_good_by_another_gateway() -> Result<()>
{
    let fetch_at_both = async |place: usize| {
        let mut scene = Scene::start().await?;
        scene.model.push(Protocol::WholeFile, "main", "weights", noise(1, 8 * MIB)).await?;
        let (path, mut stored) = pack(&scene)?;
        stored[place] ^= 1;
        fs::write(&path, &stored)?;
        scene.node.process.restart().await?;
        let other = Node::options().beside(&scene.node).start().await?;
        scene.model.pull(Protocol::Xet, "main", "weights").await.unwrap_err();
        let again = scene.model.at(&other.url).pull(Protocol::Xet, "main", "weights").await;
        assert_eq!(again.unwrap_err().status(), Some(422), "it would be retried");
        // The memo outlasts the damage, and must keep nobody from the mended file.
        stored[place] ^= 1;
        fs::write(path, stored)?;
        for url in [&scene.node.url, &other.url] {
            let bytes = scene.model.at(url).pull(Protocol::Xet, "main", "weights").await?;
            ensure_same(&bytes, &noise(1, 8 * MIB))?;
        }
        Ok(())
    };
    tokio::try_join!(fetch_at_both(20_000), fetch_at_both(7 * MIB)).map(drop)
}
