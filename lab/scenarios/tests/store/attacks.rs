//! Mallory has a valid account, and has learnt every hash of Ada's private file.

use anyhow::Result;
use lab_cluster::{LegacyHub, Node};
use lab_driver::{Client, Edit, Pointer, Protocol, Repository, XetSession};
use lab_scenarios::files::{MIB, ensure_same, noise};
use reqwest::Method;
use serde_json::{Value, json};
use tessera_chunking::{Hash, TreeHasher, verification_hash};
use tessera_xet::{ListedChunk, ListedFile, Shard, Term};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::{Scene, assert_refused, ensure_both_read, file};

struct Heist {
    scene: Scene,
    mallory: Client,
    /// Her own repository.
    den: Repository,
    secret: Vec<u8>,
    pointer: Pointer,
    /// What Ada's client sent: the file's hash and terms, and its pack's chunks.
    shard: Shard,
}

impl Heist {
    async fn start() -> Result<Self> {
        Self::on(Scene::start().await?).await
    }

    /// The same, while the legacy hub has authority and the node speaks to it as its operator.
    async fn before_migration() -> Result<(Self, LegacyHub)> {
        let legacy = LegacyHub::start().await?;
        let node = Node::options().legacy(&legacy.url).start().await?;
        Ok((Self::on(Scene::on(node).await?).await?, legacy))
    }

    async fn on(scene: Scene) -> Result<Self> {
        let (secret, content, pointer) = file(1, MIB).await;
        let mut upload = scene.engine.xet_upload("main").await?;
        upload.add(&pointer, &content).await?;
        let shard = upload.shard.clone();
        upload.finish().await?;
        scene.engine.commit("main", &[Edit::Large("secret", &pointer)]).await?;
        let mallory = scene.client(&["mallory"]).await?;
        let den = mallory.model("mallory/den");
        den.create(true).await?;
        Ok(Self { scene, mallory, den, secret, pointer, shard })
    }

    fn first_chunk(&self) -> ListedChunk {
        self.shard.packs[0].chunks[0]
    }
}

/// Every route that reads a repository, and then every route that changes one.
fn routes(id: &str, Pointer { sha256, size }: &Pointer) -> [Vec<(Method, String, Value)>; 2] {
    let api = |route: &str| format!("/api/models/{id}{route}");
    let batch = |operation| {
        let body = json!({ "operation": operation, "objects": [{ "oid": sha256, "size": size }] });
        (Method::POST, format!("/{id}.git/info/lfs/objects/batch"), body)
    };
    let copy = |from: &str, to: &str| {
        let body = json!({ "target": { "name": to }, "files": [{ "sha256": sha256 }] });
        (Method::POST, format!("/api/models/{from}/lfs-files/duplicate"), body)
    };
    let gets = [
        "",
        "/revision/main",
        "/revision/absent",
        "/tree/main",
        "/commits/main",
        "/refs",
        "/lfs-files",
        "/auth-check",
        "/xet-read-token/main",
    ];
    let mut reads = Vec::from(gets.map(|route| (Method::GET, api(route), Value::Null)));
    reads.extend([
        (Method::GET, format!("/{id}/resolve/main/secret"), Value::Null),
        (Method::GET, format!("/{id}/resolve/main/absent"), Value::Null),
        (Method::POST, api("/paths-info/main"), json!({ "paths": ["secret"] })),
        (Method::POST, api("/duplicate"), json!({ "repository": "mallory/fork" })),
        copy(id, "mallory/den"),
        batch("download"),
    ]);
    let writes = vec![
        (Method::GET, api("/xet-write-token/main"), Value::Null),
        (Method::GET, api("/auth-check/write"), Value::Null),
        (Method::POST, api("/preupload/main"), json!({ "files": [] })),
        (
            Method::POST,
            api("/commit/main"),
            json!({ "key": "header", "value": { "summary": "x" } }),
        ),
        (Method::POST, api("/branch/b"), json!({})),
        (Method::DELETE, api("/branch/kept"), Value::Null),
        (Method::POST, api("/tag/main"), json!({ "tag": "t" })),
        (Method::DELETE, api("/tag/kept"), Value::Null),
        (Method::PUT, api("/settings"), json!({ "private": false })),
        (Method::POST, api("/lfs-files/batch"), json!({ "deletions": { "sha": [sha256] } })),
        (Method::DELETE, "/api/repos/delete".to_owned(), json!({ "name": id })),
        copy("mallory/den", id),
        batch("upload"),
    ];
    [reads, writes]
}

async fn ask(
    client: &Client,
    (method, path, body): &(Method, String, Value),
) -> Result<(u16, String)> {
    let reply = client.request(method.clone(), path).json(body).send().await?;
    let code = format!("{:?}", reply.headers().get("x-error-code"));
    Ok((reply.status().as_u16(), code + &reply.text().await?))
}

async fn set_private(client: &Client, repository: &Repository, private: bool) -> Result<()> {
    let request = client.request(Method::PUT, &repository.api("settings"));
    request.json(&json!({ "private": private })).send().await?.error_for_status()?;
    Ok(())
}

#[tokio::test]
async fn a_private_repository_looks_exactly_like_one_that_does_not_exist() -> Result<()> {
    probe_every_route(Heist::start().await?).await?;
    let (heist, _legacy) = Heist::before_migration().await?;
    probe_every_route(heist).await
}

async fn probe_every_route(heist: Heist) -> Result<()> {
    let Heist { scene, mallory, pointer, .. } = heist;
    let before = scene.state().await?;
    let elsewhere = scene.client(&["ada", "--only", "models/ada/other"]).await?;
    let strangers = [
        (mallory, 404),
        (elsewhere, 404),
        (scene.ada.token("forged"), 401),
        (Client::new(&scene.node.url), 401),
    ];
    for (stranger, status) in strangers {
        let [private, absent] =
            ["ada/engine", "ada/nobody"].map(|id| routes(id, &pointer).concat());
        for (private, absent) in private.iter().zip(&absent) {
            let (answer, usual) = (ask(&stranger, private).await?, ask(&stranger, absent).await?);
            assert_eq!(answer, (status, usual.1.replace("nobody", "engine")), "{private:?}");
        }
        for name in ["ada/engine", "ada/nobody"] {
            assert!(matches!(
                stranger.model(name).create(false).await.unwrap_err().status(),
                Some(401 | 403)
            ));
        }
        for query in ["", "?author=ada", "?search=eng&limit=1"] {
            let reply =
                stranger.request(Method::GET, &format!("/api/models{query}")).send().await?;
            assert!(
                !format!("{:?}{}", reply.headers().clone(), reply.text().await?).contains("engine")
            );
        }
    }
    assert_eq!(scene.state().await?, before);
    Ok(())
}

#[tokio::test]
async fn the_right_to_read_is_no_right_to_write() -> Result<()> {
    try_every_write(Heist::start().await?).await?;
    let (heist, _legacy) = Heist::before_migration().await?;
    try_every_write(heist).await
}

async fn try_every_write(heist: Heist) -> Result<()> {
    let Heist { scene, mallory, den, secret, pointer, shard } = heist;
    // The legacy hub cannot change a repository's visibility.
    for repository in [&scene.engine, &den] {
        repository.delete().await?;
        repository.create(false).await?;
    }
    scene.engine.push(Protocol::WholeFile, "main", "secret", secret).await?;
    scene.engine.create_branch("kept", "main").await?;
    scene.engine.create_tag("kept", "main").await?;
    let before = scene.state().await?;
    let reader = scene.client(&["ada", "--read-only"]).await?;
    for (client, status) in [(mallory, 403), (reader, 403), (Client::new(&scene.node.url), 401)] {
        let [_, writes] = routes("ada/engine", &pointer);
        for write in &writes {
            assert_eq!(ask(&client, write).await?.0, status, "{write:?}");
        }
        let pass = XetSession::open(&client, &scene.engine.api("xet-read-token/main")).await?;
        assert_refused(pass.send_shard(&shard).await, 403, "");
        assert_refused(pass.send_pack(&Hash([0; 32]), vec![0; 9]).await, 403, "");
        assert_refused(pass.query(&shard.packs[0].chunks[0].hash).await, 403, "");
    }
    assert_eq!(scene.state().await?, before);
    Ok(())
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
    let commit = scene.engine.resolve("main", "secret").await?.commit;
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
    den.purge(&pointer.sha256).await?;
    scene.engine.pull(Protocol::Xet, "main", "secret").await?;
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

    // She may build on the half that is public, and that shows her its pack to be the secret's.
    let pushed = heist.den.push(Protocol::Xet, "main", "half", second_half).await?;
    assert!(pushed.sent_bytes < MIB as u64 / 4);
    let (pack, chunk) = (heist.shard.packs[0].hash, heist.first_chunk());
    let verification = Some(verification_hash([&chunk.hash]));
    let terms = vec![Term { pack, chunks: 0..1, plain_bytes: chunk.plain_bytes, verification }];
    let hash = TreeHasher::from_iter([(chunk.hash, u64::from(chunk.plain_bytes))]).file_hash();
    let loot = Shard { files: vec![ListedFile { hash, terms, sha256: None }], packs: Vec::new() };

    let session = heist.den.xet_upload("main").await?.session;
    let answer = session.query(&chunk.hash).await?.expect("her own recent file is offered");
    let offered =
        answer.packs.iter().find(|offered| offered.hash == pack).expect("the pack is shared");
    assert_ne!(offered.chunks[0].hash, answer.listed_hash(&chunk.hash));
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
async fn whatever_was_issued_to_a_token_dies_with_it() -> Result<()> {
    let Heist { scene, shard, .. } = Heist::start().await?;
    let (_, content, pointer) = file(2, MIB).await;
    let actions = scene.engine.batch_upload(&pointer).await?.unwrap();
    let mut upload = scene.engine.xet_upload("main").await?;
    upload.add(&pointer, &content).await?;
    let reading = XetSession::open(&scene.ada, &scene.engine.api("xet-read-token/main")).await?;

    let whoami = scene.ada.get("/api/whoami-v2").await?;
    let id = whoami["auth"]["accessToken"]["displayName"].as_str().unwrap();
    assert_refused(scene.ada.token(id).get("/api/whoami-v2").await, 401, "");
    scene.node.operator.run(&["token", "revoke", id]).await?;

    assert_refused(scene.engine.refs().await, 401, "RepoNotFound");
    assert_refused(scene.ada.put(&actions, &pointer, &content).await, 403, "has ended");
    assert_refused(upload.finish().await, 403, "has ended");
    assert_refused(
        reading.reconstruction(&shard.files[0].hash.to_string(), &(0..1)).await,
        403,
        "has ended",
    );
    Ok(())
}

#[tokio::test]
async fn a_pass_ends_when_its_holder_leaves_or_the_repository_is_hidden() -> Result<()> {
    let Heist { scene, mallory, shard, .. } = Heist::start().await?;
    set_private(&scene.ada, &scene.engine, false).await?;
    let pass = XetSession::open(&mallory, &scene.engine.api("xet-read-token/main")).await?;
    let hash = shard.files[0].hash.to_string();
    pass.reconstruction(&hash, &(0..1)).await?;
    set_private(&scene.ada, &scene.engine, true).await?;
    assert_refused(pass.reconstruction(&hash, &(0..1)).await, 403, "");

    scene.node.operator.run(&["org", "add", "lab", "mallory"]).await?;
    let shared = mallory.model("lab/shared");
    shared.create(true).await?;
    let pass = shared.xet_upload("main").await?.session;
    scene.node.operator.run(&["org", "remove", "lab", "mallory"]).await?;
    assert_refused(pass.query(&Hash([0; 32])).await, 403, "");
    assert_refused(shared.refs().await, 404, "RepoNotFound");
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
async fn no_node_serves_a_signed_url_once_its_purge_is_acknowledged() -> Result<()> {
    let Heist { scene, pointer, .. } = Heist::start().await?;
    let other = Node::options().beside(&scene.node).start().await?;
    let url = scene.engine.at(&other.url).resolve("main", "secret").await?.url;
    let (stranger, path) = (Client::new(&other.url), url.replace(&other.url, ""));
    assert_eq!(Scene::status(stranger.request(Method::GET, &path)).await?, 200);
    scene.engine.purge(&pointer.sha256).await?;
    assert_eq!(Scene::status(stranger.request(Method::GET, &path)).await?, 404);
    Ok(())
}

#[tokio::test]
async fn a_signed_value_is_good_only_for_what_it_was_signed_for() -> Result<()> {
    let Heist { scene, mallory, den, pointer, .. } = Heist::start().await?;
    let last_part = |url: &str| url.rsplit('/').next().unwrap().to_owned();
    // This one names the secret's hash, and she may have it for the asking.
    let to_upload = last_part(den.batch_upload(&pointer).await?.unwrap().upload_url());
    den.push(Protocol::WholeFile, "main", "own", noise(3, 10)).await?;
    let to_download = last_part(&den.resolve("main", "own").await?.url);
    let pass = mallory.get(&den.api("xet-write-token/main")).await?;
    let (cas, pass) = (pass["casUrl"].as_str().unwrap(), pass["accessToken"].as_str().unwrap());

    let get = async |path: String| Scene::status(mallory.request(Method::GET, &path)).await;
    assert_eq!(get(format!("/content/{to_download}")).await?, 200);
    let mut altered = to_download.clone().into_bytes();
    altered[40] = if altered[40] == b'A' { b'B' } else { b'A' };
    for forged in [&to_upload, pass, str::from_utf8(&altered)?] {
        assert_eq!(get(format!("/content/{forged}")).await?, 403);
        assert_eq!(get(format!("/content/{forged}/0/0-1")).await?, 403);
    }
    assert_eq!(
        Scene::status(mallory.request(Method::PUT, &format!("/upload/{to_download}"))).await?,
        403
    );
    assert_refused(mallory.token(pass).get("/api/whoami-v2").await, 401, "");
    assert_eq!(get(format!("{cas}/v1/reconstructions/{}", pointer.sha256)).await?, 401);
    let admin = mallory.at(&scene.node.operator.admin_url);
    assert_eq!(Scene::status(admin.request(Method::GET, "/api/tokens")).await?, 401);

    let log = scene.node.process.log();
    assert!([&to_upload, &to_download, pass].iter().all(|signed| !log.contains(signed)));
    Ok(())
}

#[tokio::test]
async fn urls_do_not_outlive_their_incarnation() -> Result<()> {
    let Heist { scene, secret, .. } = Heist::start().await?;
    let old = scene.engine.resolve("main", "secret").await?;
    ensure_same(&scene.engine.read(Protocol::WholeFile, &old, 0..u64::MAX).await?, &secret)?;
    let (_, content, pointer) = file(2, MIB).await;
    let actions = scene.engine.batch_upload(&pointer).await?.unwrap();

    scene.engine.delete().await?;
    scene.engine.create(true).await?;
    scene.engine.push(Protocol::WholeFile, "main", "secret", secret).await?;
    assert_refused(scene.engine.read(Protocol::WholeFile, &old, 0..1).await, 404, "");
    assert_refused(scene.ada.put(&actions, &pointer, &content).await, 403, "");
    Ok(())
}

#[tokio::test]
async fn uploads_that_send_nothing_do_not_stop_other_accounts() -> Result<()> {
    let Heist { scene, den, .. } = Heist::start().await?;
    let huge = Pointer { sha256: "7".repeat(64), size: 1 << 40 };
    let url = den.batch_upload(&huge).await?.unwrap().upload_url().replace(&scene.node.url, "");
    let head = format!("PUT {url} HTTP/1.1\r\nHost: hub\r\nContent-Length: {}\r\n\r\n", huge.size);
    // Together they ask for several times the node's upload memory.
    let mut stalled = Vec::new();
    for _ in 0..300 {
        let mut connection = TcpStream::connect(scene.node.address).await?;
        connection.write_all(head.as_bytes()).await?;
        stalled.push(connection);
        den.refs().await?;
    }
    for (seed, protocol) in (5..).zip(Protocol::BOTH) {
        let bytes = noise(seed, 20 * MIB);
        let push = scene.engine.push(protocol, "main", "next", bytes.clone());
        // Well short of the five minutes after which the node ends silent uploads.
        tokio::time::timeout(std::time::Duration::from_secs(120), push).await??;
        ensure_both_read(&scene.engine, "next", &bytes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn no_path_or_revision_steers_the_operators_token_to_another_repository() -> Result<()> {
    let (Heist { scene, mallory, den, .. }, _legacy) = Heist::before_migration().await?;
    scene.engine.commit("main", &[Edit::Inline("notes", b"private")]).await?;
    den.commit("main", &[Edit::Inline("own", b"x")]).await?;
    // URL parsers drop tabs and line breaks, and only then look for `..`.
    for up in [".%09.", "%0A..", "..%0D", "%252E%252E", ".."] {
        for slash in ["%2F", "%5C", "%252F"] {
            let climb = |levels| format!("{up}{slash}").repeat(levels);
            let loot = |file| ["ada", "engine", "resolve", "main", file].join(slash);
            for path in [
                format!("/mallory/den/resolve/main/{}{}", climb(4), loot("secret")),
                format!("/mallory/den/resolve/main/{}{}", climb(4), loot("notes")),
                den.api(&format!("revision/{}ada{slash}engine", climb(3))),
                den.api(&format!("commits/{up}")),
            ] {
                let reply = mallory.request(Method::GET, &path).send().await?;
                assert_eq!(reply.status(), 404, "{path}: {reply:?}");
            }
        }
    }
    Ok(())
}
