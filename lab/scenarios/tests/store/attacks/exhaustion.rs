//! No request costs a node much more than it cost to send, and none keeps others waiting.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use lab_cluster::{LegacyHub, Node};
use lab_driver::{Costly, Edit, Pointer, Protocol, Repository};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};
use reqwest::Method;
use tessera_chunking::Sha256;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::{Scene, assert_refused, file};

/// Well short of the five minutes after which the node ends a silent request.
const PATIENCE: Duration = Duration::from_secs(120);

/// A node with these settings, and Mallory's public repository on it.
async fn start(settings: &[(&str, &str)]) -> Result<(Scene, Repository)> {
    let options = settings.iter().fold(Node::options(), |it, (name, value)| it.env(name, value));
    let scene = Scene::on(options.start().await?).await?;
    let den = scene.client(&["mallory"]).await?.model("mallory/den");
    den.create(false).await?;
    Ok((scene, den))
}

async fn push_and_pull(scene: &Scene) -> Result<()> {
    for (seed, protocol) in (5..).zip(Protocol::BOTH) {
        let bytes = noise(seed, 2 * MIB);
        timeout(PATIENCE, scene.model.push(protocol, "main", "next", bytes.clone())).await??;
        timeout(PATIENCE, ensure_file(&scene.model, "main", "next", &bytes)).await??;
    }
    Ok(())
}

#[tokio::test]
async fn a_listing_does_not_repeat_a_long_title() -> Result<()> {
    let (_scene, den) = start(&[]).await?;
    assert!(Costly::repeated_title(&den).await?.send().await?.len() < 4 * MIB);
    Ok(())
}

#[tokio::test]
async fn a_page_of_long_messages_is_short_and_loses_no_commit() -> Result<()> {
    let (_scene, den) = start(&[]).await?;
    let before = den.commits("main").await?.len();
    assert!(Costly::long_messages(&den, 50).await?.send().await?.len() < 32 * MIB);
    assert_eq!(den.commits("main").await?.len(), before + 50);
    Ok(())
}

#[tokio::test]
async fn a_file_of_one_byte_chunks_is_listed_in_pages_and_reads_whole() -> Result<()> {
    let (_scene, den) = start(&[]).await?;
    let (bytes, chunk_list) = Costly::tiny_chunks(&den, 20).await?;
    assert_eq!(chunk_list.send().await?.len(), 8 + 36 * 65_536);
    ensure_file(&den, "main", "tiny", &bytes).await
}

#[tokio::test]
async fn what_would_not_fit_in_memory_once_parsed_is_refused_with_the_reason() -> Result<()> {
    let (scene, den) = start(&[("TESSERA_REQUEST_MEMORY", "64MiB")]).await?;
    for request in [Costly::nested_json(&den), Costly::empty_files(&den, 100_000).await?] {
        assert_refused(request.send().await, 413, "--request-memory");
    }
    push_and_pull(&scene).await
}

#[tokio::test]
async fn the_manifest_that_a_small_shard_makes_of_excerpts_is_charged() -> Result<()> {
    let (_scene, den) = start(&[("TESSERA_REQUEST_MEMORY", "16MiB")]).await?;
    let shard = Costly::scattered_excerpts(&den, 1, 128).await?;
    assert_refused(shard.send().await, 413, "--request-memory");
    Ok(())
}

#[tokio::test]
async fn the_purged_files_that_a_commit_brings_back_are_charged_once() -> Result<()> {
    let files = Vec::from_iter((0..60).map(|seed| (format!("{seed}"), noise(seed, MIB / 4))));
    let edits = Vec::from_iter(files.iter().map(|(path, bytes)| Edit::Inline(path, bytes)));
    let bring_back = async |memory| {
        let (_scene, den) = start(&[("TESSERA_REQUEST_MEMORY", memory)]).await?;
        for (_, bytes) in &files {
            den.purge(&Sha256::of(bytes).to_string()).await?;
        }
        anyhow::Ok(den.commit("main", &edits).await)
    };
    // One request may take half of that memory: first room for no copy of these, and then for one.
    assert_refused(bring_back("24MiB").await?, 413, "--request-memory");
    Ok(bring_back("48MiB").await?.map(drop)?)
}

#[tokio::test]
async fn the_request_that_a_commit_becomes_for_the_legacy_hub_is_charged() -> Result<()> {
    let legacy = LegacyHub::start().await?;
    let options = Node::options().legacy(&legacy.url).env("TESSERA_REQUEST_MEMORY", "64MiB");
    let Scene { node: _node, model, .. } = Scene::on(options.start().await?).await?;
    let (paths, bytes) = (Vec::from_iter((0..40).map(|it| format!("{it}"))), noise(1, MIB));
    let edits = Vec::from_iter(paths.iter().map(|path| Edit::Inline(path, &bytes)));
    assert_refused(model.commit("main", &edits).await, 413, "--request-memory");
    Ok(model.commit("main", &edits[..4]).await.map(drop)?)
}

#[tokio::test]
async fn silent_shards_stall_nobody() -> Result<()> {
    let (scene, _) = start(&[]).await?;
    let mut silent = Vec::new();
    for name in ["trudy", "oscar", "eve"] {
        let model = scene.client(&[name]).await?.model(&format!("{name}/den"));
        model.create(false).await?;
        let shard = Costly::empty_files(&model, 1).await?;
        for _ in 0..2 {
            silent.push(shard.leave_open(scene.node.address, 255 * MIB).await?);
            model.refs().await?;
        }
    }
    push_and_pull(&scene).await
}

#[tokio::test]
async fn unfinished_bodies_give_way_and_are_told_why() -> Result<()> {
    let (scene, den) = start(&[("TESSERA_REQUEST_MEMORY", "16MiB")]).await?;
    let unfinished = (0..20).map(|_| {
        let (request, node) = (Costly::nested_json(&den), scene.node.address);
        tokio::spawn(async move {
            let mut status = [0; 12];
            request.leave_open(node, 1).await?.read_exact(&mut status).await?;
            anyhow::Ok(status)
        })
    });
    let first_to_end = futures::future::select_all(unfinished);
    push_and_pull(&scene).await?;
    assert_eq!(&timeout(PATIENCE, first_to_end).await?.0??, b"HTTP/1.1 503");
    Ok(())
}

/// Sends the head of a request without a token, whose long body is to follow once it is asked for.
async fn offer_long_body(node: SocketAddr, request: &str) -> Result<TcpStream> {
    let mut connection = TcpStream::connect(node).await?;
    let fields = "Host: hub\r\nExpect: 100-continue\r\nContent-Length: 2000000";
    connection.write_all(format!("{request} HTTP/1.1\r\n{fields}\r\n\r\n").as_bytes()).await?;
    Ok(connection)
}

async fn first_status(connection: &mut TcpStream) -> Result<String> {
    let mut start = [0; 12];
    timeout(PATIENCE, connection.read_exact(&mut start)).await??;
    Ok(str::from_utf8(&start[9..])?.to_owned())
}

#[tokio::test]
async fn a_long_write_without_a_token_is_refused_unread() -> Result<()> {
    const WRITES: &str = "POST preupload/main,POST commit/main,POST branch/new,POST tag/main,\
        POST prune,PUT prune-rule,POST lfs-files/batch,\
        POST lfs-files/duplicate,PUT settings,POST duplicate";
    let legacy = LegacyHub::start().await?;
    for options in [Node::options(), Node::options().legacy(&legacy.url)] {
        let s3 = lab_cluster::free_address()?;
        let scene =
            Scene::on(options.env("TESSERA_S3_LISTEN", &s3.to_string()).start().await?).await?;
        let (hub, admin) = (scene.node.address, &scene.node.operator.admin_url["http://".len()..]);
        let writes =
            WRITES.split(',').map(|it| it.replace(' ', &format!(" {}", scene.model.api(""))));
        let others = [
            (hub, "POST /api/repos/create"),
            (hub, "POST /api/repos/move"),
            (hub, "DELETE /api/repos/delete"),
            (hub, "POST /upload/forged/verify"),
            (hub, "PUT /upload/forged"),
            (hub, "POST /-/cas/v1/shards"),
            (s3, "PUT /bucket/key"),
            (s3, "POST /bucket?delete"),
            (admin.parse()?, "POST /api/tokens"),
        ];
        for (address, request) in
            writes.map(|it| (hub, it)).chain(others.map(|it| (it.0, it.1.into())))
        {
            let status = first_status(&mut offer_long_body(address, &request).await?).await?;
            assert!(["401", "403"].contains(&&*status), "{request} got {status}");
        }
    }
    Ok(())
}

#[tokio::test]
async fn refused_bodies_that_never_end_hold_little_memory() -> Result<()> {
    let (scene, _) = start(&[]).await?;
    let peak_mebibytes = || anyhow::Ok(scene.node.process.peak_memory_bytes()? / MIB);
    let head = "DELETE /api/repos/delete HTTP/1.1\r\nHost: hub\r\nContent-Length: 2000000\r\n\r\n";
    let (request, before) = ([head.as_bytes(), &[b' '; 1_999_000]].concat(), peak_mebibytes()?);
    let park = async |_| {
        let mut connection = TcpStream::connect(scene.node.address).await?;
        connection.write_all(&request).await?;
        assert_eq!(first_status(&mut connection).await?, "401");
        anyhow::Ok(connection)
    };
    let _parked = futures::future::try_join_all((0..300).map(park)).await?;
    let growth = peak_mebibytes()? - before;
    assert!(growth < 100, "they hold {growth} MiB");
    Ok(())
}

#[tokio::test]
async fn only_a_few_long_questions_without_a_token_are_read_at_once() -> Result<()> {
    let (scene, den) = start(&[]).await?;
    let batch = format!("{}.git/info/lfs/objects/batch", den.web());
    for route in [den.api("paths-info/main"), batch] {
        let mut stalled = Vec::new();
        for _ in 0..17 {
            let request = format!("POST {route}");
            let connection = stalled.push_mut(offer_long_body(scene.node.address, &request).await?);
            assert_eq!(first_status(connection).await?, "100");
        }
        // The last was asked for its body only once another had been given up as too slow.
        let ends = stalled.iter_mut().map(|connection| {
            Box::pin(async {
                connection.read_exact(&mut [0; " Continue\r\n\r\n".len()]).await?;
                first_status(connection).await
            })
        });
        assert_eq!(futures::future::select_all(ends).await.0?, "503");
    }
    push_and_pull(&scene).await
}

#[tokio::test]
async fn large_commits_that_each_fit_in_memory_all_end() -> Result<()> {
    let (_scene, den) = start(&[("TESSERA_REQUEST_MEMORY", "16MiB")]).await?;
    let pointer = den.push(Protocol::WholeFile, "main", "first", noise(1, 3000)).await?.pointer;
    let paths = Vec::from_iter((0..7000).map(|it| format!("d{}/{it}.bin", it / 1000)));
    let edits = Vec::from_iter(paths.iter().map(|path| Edit::Large(path, &pointer)));
    let commits = (0..8).map(async |number| {
        let branch = format!("b{number}");
        den.create_branch(&branch, "main").await?;
        den.commit(&branch, &edits).await
    });
    timeout(PATIENCE, futures::future::try_join_all(commits)).await??;
    Ok(())
}

#[tokio::test]
async fn no_parameter_of_a_long_query_is_ignored() -> Result<()> {
    let (_scene, den) = start(&[]).await?;
    let route = den.api(&format!("preupload/main?{}create_pr=1", "a=1&".repeat(256)));
    let request = den.client().request(Method::POST, &route).body(r#"{"files":[]}"#);
    assert_eq!(Scene::status(request).await?, 400);
    Ok(())
}

#[tokio::test]
async fn a_reply_that_is_not_read_gives_way() -> Result<()> {
    let (scene, den) = start(&[("TESSERA_REQUEST_MEMORY", "128MiB")]).await?;
    let history = Costly::long_messages(&den, 32).await?;
    let mut unread = Vec::new();
    // Each reply has 24 MiB, so the later ones can begin only once earlier ones are cut off.
    for _ in 0..5 {
        let mut connection = history.leave_open(scene.node.address, 0).await?;
        timeout(PATIENCE, connection.read_u8()).await??;
        unread.push(connection);
    }
    let mut rest = Vec::new();
    timeout(PATIENCE, unread[0].read_to_end(&mut rest)).await??;
    assert!(rest.len() < 24 * MIB);
    Ok(())
}

#[tokio::test]
async fn a_git_fetch_that_is_not_read_gives_way() -> Result<()> {
    let (scene, den) = start(&[("TESSERA_REQUEST_MEMORY", "128MiB")]).await?;
    let files = [1, 2, 3, 4].map(|seed| (seed.to_string(), noise(seed, 6 * MIB)));
    let edits = Vec::from_iter(files.iter().map(|(path, bytes)| Edit::Inline(path, bytes)));
    let body = format!("0032want {}\n00000009done\n", den.commit("main", &edits).await?);
    let head = "POST /mallory/den/git-upload-pack HTTP/1.1\r\nHost: hub\r\nConnection: close";
    let mut unread = Vec::new();
    // Each is charged over 30 MiB, so the later ones get their packs only once earlier ones are cut off.
    for _ in 0..3 {
        let connection = unread.push_mut(TcpStream::connect(scene.node.address).await?);
        let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        connection.write_all(request.as_bytes()).await?;
        timeout(PATIENCE, connection.read_exact(&mut [0; 4096])).await??;
    }
    let mut rest = Vec::new();
    timeout(PATIENCE, unread[0].read_to_end(&mut rest)).await??;
    assert!(rest.len() < 23 * MIB);
    Ok(())
}

#[tokio::test]
async fn an_address_that_hoards_connections_loses_only_its_own() -> Result<()> {
    let settings = [("TESSERA_MAX_CONNECTIONS", "50"), ("TESSERA_TRUSTED_PROXIES", "127.0.0.0/8")];
    let (scene, _) = start(&settings).await?;
    let ask = async |connection: &mut TcpStream, client: &str| {
        let head = format!("HEAD / HTTP/1.1\r\nHost: hub\r\nX-Forwarded-For: {client}\r\n\r\n");
        connection.write_all(head.as_bytes()).await?;
        anyhow::Ok(timeout(PATIENCE, connection.read(&mut [0; 4096])).await?? > 0)
    };
    let mut modest = TcpStream::connect(scene.node.address).await?;
    assert!(ask(&mut modest, "192.0.2.1").await?);
    let mut hoard = Vec::new();
    for _ in 0..200 {
        let connection = hoard.push_mut(TcpStream::connect(scene.node.address).await?);
        assert!(ask(connection, "192.0.2.2").await?);
    }
    assert!(ask(&mut modest, "192.0.2.1").await?);
    assert_eq!(hoard[0].read(&mut [0]).await?, 0);
    push_and_pull(&scene).await
}

#[tokio::test]
async fn connections_to_all_of_a_nodes_addresses_count_together() -> Result<()> {
    let s3 = lab_cluster::free_address()?;
    let settings = [("TESSERA_MAX_CONNECTIONS", "50"), ("TESSERA_S3_LISTEN", &s3.to_string())];
    let (scene, _) = start(&settings).await?;
    let mut hoard = Vec::new();
    for address in [[s3; 40], [scene.node.address; 40]].concat() {
        let connection = hoard.push_mut(TcpStream::connect(address).await?);
        connection.write_all(b"HEAD / HTTP/1.1\r\nHost: hub\r\n\r\n").await?;
        assert!(connection.read(&mut [0; 4096]).await? > 0);
    }
    // It would answer if it were open.
    hoard[0].write_all(b"HEAD / HTTP/1.1\r\nHost: hub\r\n\r\n").await?;
    assert_eq!(hoard[0].read(&mut [0]).await.unwrap_or(0), 0);
    push_and_pull(&scene).await
}

#[tokio::test]
async fn stalled_downloads_are_cut_off_when_they_could_hold_too_much_memory() -> Result<()> {
    let settings =
        [("TESSERA_CONNECTION_MEMORY", "32MiB"), ("TESSERA_TRUSTED_PROXIES", "127.0.0.0/8")];
    let (scene, den) = start(&settings).await?;
    // This is more than the kernel buffers, so no download ends by itself.
    let size = 24 * MIB;
    den.push(Protocol::WholeFile, "main", "large", noise(1, size)).await?;
    let url = den.resolve("main", "large").await?.url.replace(&scene.node.url, "");
    let stall = async |client: &str| {
        let head =
            format!("GET {url} HTTP/1.1\r\nConnection: close\r\nX-Forwarded-For: {client}\r\n\r\n");
        let mut connection = TcpStream::connect(scene.node.address).await?;
        connection.write_all(head.as_bytes()).await?;
        timeout(PATIENCE, connection.read_u8()).await??;
        anyhow::Ok(connection)
    };
    let (modest, mut hoard) = (stall("192.0.2.1").await?, Vec::new());
    for _ in 0..60 {
        hoard.push(stall("192.0.2.2").await?);
    }
    push_and_pull(&scene).await?;
    let is_whole = async |mut connection: TcpStream| {
        let copied = tokio::io::copy(&mut connection, &mut tokio::io::sink()).await;
        copied.is_ok_and(|bytes| bytes > size as u64)
    };
    assert!(is_whole(modest).await);
    let outcomes = futures::future::join_all(hoard.into_iter().map(is_whole)).await;
    let kept = outcomes.into_iter().filter(|is_whole| *is_whole).count();
    assert!((1..32).contains(&kept), "{kept} were kept");
    Ok(())
}

#[tokio::test]
async fn stalled_downloads_do_not_close_another_accounts_upload_from_their_address() -> Result<()> {
    let (scene, den) = start(&[("TESSERA_CONNECTION_MEMORY", "32MiB")]).await?;
    den.push(Protocol::WholeFile, "main", "large", noise(1, 24 * MIB)).await?;
    let download = den.resolve("main", "large").await?.url.replace(&scene.node.url, "");
    let (bytes, _, pointer) = file(2, MIB).await;
    let offer = scene.model.batch_upload(&pointer).await?.unwrap();
    let url = offer.upload_url().replace(&scene.node.url, "");
    let head =
        format!("PUT {url} HTTP/1.1\r\nContent-Length: {MIB}\r\nExpect: 100-continue\r\n\r\n");
    let mut upload = TcpStream::connect(scene.node.address).await?;
    upload.write_all(head.as_bytes()).await?;
    // The node says this once it waits for the body.
    let mut go_on = *b"HTTP/1.1 100 Continue\r\n\r\n";
    timeout(PATIENCE, upload.read_exact(&mut go_on)).await??;
    let mut hoard = Vec::new();
    for _ in 0..60 {
        let connection = hoard.push_mut(TcpStream::connect(scene.node.address).await?);
        connection.write_all(format!("GET {download} HTTP/1.1\r\n\r\n").as_bytes()).await?;
        timeout(PATIENCE, connection.read_u8()).await??;
    }
    upload.write_all(&bytes).await?;
    let mut status = [0; 12];
    timeout(PATIENCE, upload.read_exact(&mut status)).await??;
    assert_eq!(&status, b"HTTP/1.1 200");
    Ok(())
}

#[tokio::test]
async fn a_huge_head_is_refused() -> Result<()> {
    let (scene, _) = start(&[]).await?;
    let request = scene.ada.request(Method::GET, "/api/models").header("x-a", "a".repeat(40_000));
    assert_eq!(Scene::status(request).await?, 431);
    Ok(())
}

#[tokio::test]
async fn a_shard_whose_sender_has_gone_makes_no_file() -> Result<()> {
    let (scene, den) = start(&[]).await?;
    let gate = scene.node.gates.close("after-pin")?;
    let vast = Costly::vast_file(&den, 1).await?;
    let connection = vast.leave_open(scene.node.address, 0).await?;
    gate.reached().await?;
    drop(connection);
    let open_requests = || scene.node.operator.counter("tessera_http_open_requests");
    eventually("the node has noticed", async || Ok(open_requests().await? == 0)).await?;
    gate.open();
    // This takes as many turns as the first would, and twice as many steps.
    Costly::vast_file(&den, 2).await?.send().await?;
    assert_eq!(den.large_files().await?.len(), 1);
    Ok(())
}

#[tokio::test]
async fn an_unfinished_upload_stops_when_its_token_is_revoked() -> Result<()> {
    let (scene, den) = start(&[]).await?;
    let whoami = den.client().get("/api/whoami-v2").await?;
    let id = whoami["auth"]["accessToken"]["displayName"].as_str().unwrap();
    let pointer = Pointer { sha256: "7".repeat(64), size: 1 << 40 };
    let url = den.batch_upload(&pointer).await?.unwrap().upload_url().replace(&scene.node.url, "");
    let head =
        format!("PUT {url} HTTP/1.1\r\nHost: hub\r\nContent-Length: {}\r\n\r\n", pointer.size);
    let mut connection = TcpStream::connect(scene.node.address).await?;
    // This is more than the kernel buffers, so the node has begun to store it.
    connection.write_all(&[head.into_bytes(), noise(1, 16 * MIB)].concat()).await?;
    scene.node.operator.run(&["token", "revoke", id]).await?;
    let mut status = [0; 12];
    timeout(PATIENCE, connection.read_exact(&mut status)).await??;
    assert_eq!(&status, b"HTTP/1.1 403");
    Ok(())
}

#[tokio::test]
async fn a_shard_stops_when_its_token_is_revoked() -> Result<()> {
    let (scene, den) = start(&[]).await?;
    let whoami = den.client().get("/api/whoami-v2").await?;
    let id = whoami["auth"]["accessToken"]["displayName"].as_str().unwrap();
    let vast = Costly::vast_file(&den, 1).await?;
    let gate = scene.node.gates.close("after-pin")?;
    let revoke = async {
        gate.reached().await?;
        scene.node.operator.run(&["token", "revoke", id]).await
    };
    let (outcome, revoked) = tokio::join!(timeout(PATIENCE, vast.send()), revoke);
    revoked?;
    assert_refused(outcome?, 403, "has ended");
    Ok(())
}
