//! Knowing a hash grants nothing.

use anyhow::Result;
use lab_driver::{Edit, Protocol, Repository, XetSession};
use lab_scenarios::files::MIB;
use lab_scenarios::old_purges::purge_as_of_old;
use reqwest::Method;
use tessera_chunking::{Hash, TreeHasher, verification_hash};
use tessera_xet::{ListedFile, Shard, Term};

use super::Heist;
use crate::{Scene, assert_refused, file};

/// Before the switch that is refused, so the file then gets the tombstone that a store may have.
async fn purge(scene: &Scene, repository: &Repository, sha256: &str) -> Result<()> {
    match repository.purge(sha256).await {
        Err(error) if error.code() == Some("NotYetSwitched") => {
            purge_as_of_old(&scene.node, repository, sha256).await
        }
        outcome => Ok(outcome?),
    }
}

#[tokio::test]
async fn a_sha256_or_file_hash_opens_nothing_from_another_repository() -> Result<()> {
    show_every_hash(Heist::start().await?).await?;
    let (heist, _legacy) = Heist::before_migration().await?;
    show_every_hash(heist).await
}

async fn show_every_hash(heist: Heist) -> Result<()> {
    let Heist { scene, mallory, den, pointer, shard, .. } = heist;
    assert!(den.batch_upload(&pointer).await?.is_some(), "she must send the bytes");
    assert_refused(den.batch_download(&pointer).await, 404, "not in this repository");
    assert_refused(den.commit("main", &[Edit::Large("loot", &pointer)]).await, 400, "uploaded");
    let commit = scene.model.resolve("main", "secret").await?.commit;
    assert_refused(den.resolve(&commit, "secret").await, 404, "RevisionNotFound");
    assert_refused(den.create_branch("loot", &commit).await, 404, "RevisionNotFound");

    let pass = XetSession::open(&mallory, &den.api("xet-read-token/main")).await?;
    for hash in
        [shard.files[0].hash.to_string(), pointer.sha256.clone(), shard.packs[0].hash.to_string()]
    {
        for route in
            ["v1/reconstructions", "v2/reconstructions", "v1/chunk-lists", "v1/xorbs/default"]
        {
            let status =
                Scene::status(pass.client.request(Method::GET, &format!("/{route}/{hash}")))
                    .await?;
            assert!(matches!(status, 404 | 405), "{route}: {status}");
        }
    }
    // Purging it at home does not reach Ada's either.
    purge(&scene, &den, &pointer.sha256).await?;
    scene.model.pull(Protocol::Xet, "main", "secret").await?;
    Ok(())
}

#[tokio::test]
async fn a_replayed_shard_gains_nothing_and_says_nothing() -> Result<()> {
    let heist = Heist::start().await?;
    let session = heist.den.xet_upload("main").await?.session;
    assert!(session.query(&heist.first_chunk().hash).await?.is_none());

    let mut of_nothing = heist.shard.clone();
    of_nothing.files[0].terms[0].pack = Hash([7; 32]);
    let real = session.send_shard(&heist.shard).await.unwrap_err().to_string();
    let unreal = session.send_shard(&of_nothing).await.unwrap_err().to_string();
    assert_eq!(
        real,
        unreal.replace(&Hash([7; 32]).to_string(), &heist.shard.packs[0].hash.to_string())
    );
    assert!(heist.den.large_files().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn a_public_file_does_not_open_the_private_chunks_in_its_pack() -> Result<()> {
    let heist = Heist::start().await?;
    let public = heist.scene.ada.model("ada/public");
    public.create(false).await?;
    let second_half = heist.secret[MIB / 2..].to_vec();
    public.push(Protocol::WholeFile, "main", "half", second_half.clone()).await?;

    // She may build on the half that is public, without learning that its pack is the secret's.
    let pushed = heist.den.push(Protocol::Xet, "main", "half", second_half).await?;
    assert!(pushed.sent_bytes < MIB as u64 / 4);
    let (pack, chunk) = (heist.shard.packs[0].hash, heist.first_chunk());
    let verification = Some(verification_hash([&chunk.hash]));
    let terms = vec![Term { pack, chunks: 0..1, plain_bytes: chunk.plain_bytes, verification }];
    let hash = TreeHasher::from_iter([(chunk.hash, u64::from(chunk.plain_bytes))]).file_hash();
    let loot = Shard { files: vec![ListedFile { hash, terms, sha256: None }], packs: Vec::new() };

    let session = heist.den.xet_upload("main").await?.session;
    let answer = session.query(&chunk.hash).await?.expect("her own recent file is offered");
    for offered in &answer.packs {
        assert_ne!(offered.hash, pack);
        assert!(offered.chunks.iter().all(|it| it.hash != answer.listed_hash(&chunk.hash)));
    }
    assert_refused(session.send_shard(&loot).await, 400, "not here");
    Ok(())
}

#[tokio::test]
async fn a_limited_token_cannot_reach_its_own_users_other_files_through_deduplication() -> Result<()>
{
    let heist = Heist::start().await?;
    let robot = heist.scene.client(&["ada", "--only", "ada/builds"]).await?.model("ada/builds");
    robot.create(true).await?;
    let session = robot.xet_upload("main").await?.session;
    assert!(session.query(&heist.first_chunk().hash).await?.is_none());
    assert_refused(session.send_shard(&heist.shard).await, 400, "not here");
    Ok(())
}

#[tokio::test]
async fn whoever_leaves_an_organisation_can_no_longer_name_its_chunks() -> Result<()> {
    let Heist { scene, mallory, den, .. } = Heist::start().await?;
    scene.node.operator.run(&["org", "add", "lab", "mallory"]).await?;
    let (shared, (_, content, pointer)) = (mallory.model("lab/shared"), file(2, MIB).await);
    shared.create(true).await?;
    let mut upload = shared.xet_upload("main").await?;
    upload.add(&pointer, &content).await?;
    let shard = upload.shard.clone();
    upload.finish().await?;

    scene.node.operator.run(&["org", "remove", "lab", "mallory"]).await?;
    assert_refused(den.xet_upload("main").await?.session.send_shard(&shard).await, 400, "");
    Ok(())
}

#[tokio::test]
async fn an_offer_ends_when_its_upload_times_out() -> Result<()> {
    replay_a_committed_upload(Heist::start().await?).await
}

#[tokio::test]
async fn an_offer_ends_when_its_upload_times_out_before_the_switch_too() -> Result<()> {
    let (heist, _legacy) = Heist::before_migration().await?;
    replay_a_committed_upload(heist).await
}

async fn replay_a_committed_upload(Heist { scene, den, .. }: Heist) -> Result<()> {
    let (public, (bytes, content, pointer)) = (scene.ada.model("ada/public"), file(2, MIB).await);
    public.create(false).await?;
    public.push(Protocol::WholeFile, "main", "weights", &bytes[..]).await?;
    let mut upload = den.xet_upload("main").await?;
    upload.add(&pointer, &content).await?;
    assert_eq!(upload.sent_bytes, 0);
    // The grace keeps every chunk, so only the end of the offer can refuse a shard.
    let collect = || scene.node.operator.run(&["gc", "run"]);

    purge(&scene, &public, &pointer.sha256).await?;
    collect().await?;
    upload.session.send_shard(&upload.shard).await?;
    den.commit("main", &[Edit::Large("copy", &pointer)]).await?;
    purge(&scene, &den, &pointer.sha256).await?;
    let another = den.xet_upload("main").await?.session;
    assert_refused(another.send_shard(&upload.shard).await, 400, "not here");
    scene.node.operator.run(&["gc", "run", "--upload-timeout", "0s"]).await?;
    let replayed = upload.session.send_shard(&upload.shard).await;
    assert!(replayed.is_err(), "the offer has outlived its upload");
    assert_refused(replayed, 400, "not here");
    Ok(())
}

#[tokio::test]
async fn the_pass_that_holds_an_offer_lasts_six_hours_at_most() -> Result<()> {
    let Heist { scene: _scene, mallory, den, .. } = Heist::start().await?;
    let request = mallory.request(Method::GET, &den.api("xet-write-token/main"));
    let pass: serde_json::Value = request.send().await?.json().await?;
    let latest = std::time::UNIX_EPOCH.elapsed()?.as_secs() + 6 * 3600;
    assert!(pass["exp"].as_u64().is_some_and(|end| end <= latest), "{}", pass["exp"]);
    Ok(())
}

#[tokio::test]
async fn a_purge_takes_back_what_was_offered_but_not_what_was_sent() -> Result<()> {
    let Heist { scene, den, .. } = Heist::start().await?;
    let (public, (_, content, pointer)) = (scene.ada.model("ada/public"), file(2, MIB).await);
    public.create(false).await?;
    let mut shards = Vec::new();
    for (repository, sent_bytes) in [(&public, MIB as u64), (&den, 0)] {
        let mut upload = repository.xet_upload("main").await?;
        upload.add(&pointer, &content).await?;
        assert_eq!(upload.sent_bytes, sent_bytes);
        shards.push(upload.shard.clone());
        upload.finish().await?;
    }
    den.purge(&pointer.sha256).await?;
    public.purge(&pointer.sha256).await?;

    let session = den.xet_upload("main").await?.session;
    assert_refused(session.send_shard(&shards[1]).await, 400, "not here");
    Ok(public.xet_upload("main").await?.session.send_shard(&shards[0]).await?)
}
