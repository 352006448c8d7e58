//! Bad input gets a clear error, and changes nothing.

use anyhow::Result;
use lab_driver::{Content, Edit, Pointer, Protocol};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};
use reqwest::Method;
use serde_json::{Value, json};
use tessera_chunking::{Hash, MAX_CHUNK_BYTES};
use tessera_xet::xorb::{self, Scheme};
use tessera_xet::{ListedFile, Shard};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{Scene, assert_refused, file};

/// Sends a request that announces `declared` bytes but has only `body`, then stops sending.
async fn send_raw(scene: &Scene, head: &str, declared: usize, body: &[u8]) -> Result<TcpStream> {
    let mut connection = TcpStream::connect(scene.node.address).await?;
    let head = head.replace(&scene.node.url, "");
    let head =
        format!("{head}\r\nHost: {}\r\nContent-Length: {declared}\r\n\r\n", scene.node.address);
    connection.write_all(&[head.as_bytes(), body].concat()).await?;
    Ok(connection)
}

/// Ends the sending side, and waits until the node has dealt with that.
async fn hang_up(mut connection: TcpStream) -> Result<String> {
    connection.shutdown().await?;
    let mut reply = String::new();
    connection.read_to_string(&mut reply).await?;
    Ok(reply)
}

#[tokio::test]
async fn bytes_that_miss_their_sha256_or_size_are_refused() -> Result<()> {
    let scene = Scene::start().await?;
    let before = scene.state().await?;
    // Small files are kept in their root, and large ones in packs.
    for length in [100, 20 * MIB] {
        let (bytes, _, pointer) = file(1, length).await;
        let actions = scene.model.batch_upload(&pointer).await?.unwrap();
        for (wrong, complaint) in [
            (noise(2, length), "SHA-256"),
            (bytes[1..].to_vec(), "arrived"),
            ([&bytes[..], b"!"].concat(), "arrived"),
        ] {
            assert_refused(scene.ada.put(&actions, &pointer, &wrong.into()).await, 400, complaint);
        }
        // With chunked encoding, the length is known only at the end.
        for wrong in [bytes[1..].to_vec(), [&bytes[..], b"!"].concat()] {
            let body =
                reqwest::Body::wrap_stream(futures::stream::iter([std::io::Result::Ok(wrong)]));
            assert_eq!(
                Scene::status(scene.ada.request(Method::PUT, actions.upload_url()).body(body))
                    .await?,
                400
            );
        }
        assert_refused(scene.ada.verify(&actions, &pointer).await, 404, "not in this repository");
        let commit = scene.model.commit("main", &[Edit::Large("weights", &pointer)]).await;
        assert_refused(commit, 400, "has not been uploaded");
    }
    assert_eq!(scene.state().await?, before);
    Ok(())
}

#[tokio::test]
async fn a_stored_object_is_not_acknowledged_under_another_size() -> Result<()> {
    let scene = Scene::start().await?;
    let true_pointer =
        scene.model.push(Protocol::WholeFile, "main", "a", noise(1, MIB)).await?.pointer;
    let (before, pointer) = (scene.state().await?, Pointer { size: 7, ..true_pointer });
    assert_refused(scene.model.batch_upload(&pointer).await, 422, "not 7");
    assert_refused(scene.model.commit("main", &[Edit::Large("b", &pointer)]).await, 400, "says 7");
    assert_eq!(scene.state().await?, before);
    Ok(())
}

#[tokio::test]
async fn a_truncated_upload_or_commit_leaves_nothing() -> Result<()> {
    let scene = Scene::start().await?;
    let before = scene.state().await?;
    let (bytes, _, pointer) = file(1, 3 * MIB).await;
    let actions = scene.model.batch_upload(&pointer).await?.unwrap();
    let put = format!("PUT {} HTTP/1.1", actions.upload_url());
    let reply =
        hang_up(send_raw(&scene, &put, bytes.len(), &bytes[..bytes.len() - 1]).await?).await?;
    assert!(!reply.starts_with("HTTP/1.1 2"), "{reply}");

    // It breaks off between two lines, where what has arrived is a sound commit.
    let header = json!({ "key": "header", "value": { "summary": "half" } });
    let line =
        json!({ "key": "file", "value": { "path": "a", "encoding": "base64", "content": "YQ==" } });
    let lines = format!("{header}\n{line}\n");
    let token = scene.node.operator.create_token("ada").await?;
    let post = format!(
        "POST {} HTTP/1.1\r\nAuthorization: Bearer {token}",
        scene.model.api("commit/main")
    );
    let reply = hang_up(send_raw(&scene, &post, lines.len() + 50, lines.as_bytes()).await?).await?;
    assert!(!reply.starts_with("HTTP/1.1 2"), "{reply}");
    assert_eq!(scene.state().await?, before);
    Ok(())
}

#[tokio::test]
async fn an_upload_that_arrived_whole_is_finished_although_its_sender_has_gone() -> Result<()> {
    let scene = Scene::start().await?;
    let (bytes, _, pointer) = file(1, 3 * MIB).await;
    let actions = scene.model.batch_upload(&pointer).await?.unwrap();
    let gate = scene.node.gates.close("before-put")?;
    let connection =
        send_raw(&scene, &format!("PUT {} HTTP/1.1", actions.upload_url()), bytes.len(), &bytes)
            .await?;
    gate.reached().await?;
    drop(connection);
    scene.model.refs().await?;
    gate.open();
    eventually("the object exists", async || {
        Ok(scene.model.batch_upload(&pointer).await?.is_none())
    })
    .await
}

#[tokio::test]
async fn a_refused_commit_stores_not_even_its_inline_files() -> Result<()> {
    let scene = Scene::start().await?;
    let first = scene.model.info("main").await?["sha"].as_str().unwrap().to_owned();
    scene.model.commit("main", &[Edit::Inline("docs/a", b"a")]).await?;
    let (before, (fine, _, absent)) = (scene.state().await?, file(1, 100_000).await);
    let too_large = vec![0; 10 * MIB + 1];
    for (edit, status, complaint) in [
        (Edit::Inline("../escape", b"x"), 400, "not a valid path"),
        (Edit::Inline("docs/../../escape", b"x"), 400, "not a valid path"),
        (Edit::Inline("/etc/passwd", b"x"), 400, "not a valid path"),
        (Edit::Inline(".git/hooks/post-checkout", b"x"), 400, "not a valid path"),
        (Edit::Inline("line\r\nbreak", b"x"), 400, "not a valid path"),
        (Edit::Large("..", &absent), 400, "not a valid path"),
        (Edit::Inline("docs", b"x"), 400, "both a file and a folder"),
        (Edit::Inline("large", &too_large), 413, "10 MiB"),
        (Edit::Large("absent", &absent), 400, "has not been uploaded"),
        (Edit::Delete("absent"), 404, "EntryNotFound"),
        (Edit::DeleteFolder("absent/"), 404, "EntryNotFound"),
    ] {
        assert_refused(
            scene.model.commit("main", &[Edit::Inline("fine", &fine), edit]).await,
            status,
            complaint,
        );
    }
    let edits = [Edit::Inline("fine", &fine)];
    assert_refused(scene.model.commit("absent", &edits).await, 404, "RevisionNotFound");
    assert_refused(
        scene.model.commit_after("main", Some(&first), "x", &edits).await,
        412,
        "moved on",
    );
    assert_refused(
        scene.model.commit_after("main", Some(""), "x", &edits).await,
        400,
        "parentCommit",
    );
    assert_refused(
        scene.model.preupload("main", "a/../b", &Content::from(fine)).await,
        400,
        "not a valid path",
    );
    assert_eq!(scene.state().await?, before);
    Ok(())
}

#[tokio::test]
async fn a_pack_that_is_misnamed_truncated_or_a_bomb_is_refused() -> Result<()> {
    let scene = Scene::start().await?;
    let (before, session) = (scene.state().await?, scene.model.xet_upload("main").await?.session);
    let chunk = noise(1, 50_000);
    let (name, body) = (Hash::of_chunk(&chunk), xorb::encode([&chunk], Scheme::Raw));

    // One chunk that says it has 50,000 bytes and has 15 MiB, and then a pack of honest chunks.
    let mut frame = lz4_flex::frame::FrameEncoder::new(Vec::new());
    std::io::Write::write_all(&mut frame, &vec![0; 15 * MIB])?;
    let frame = frame.finish()?;
    let header = [(frame.len() as u32) << 8, 50_000 << 8 | Scheme::Lz4 as u32];
    let swelling = [header.map(u32::to_le_bytes).concat(), frame].concat();
    let gibibyte = xorb::encode([[0; MAX_CHUNK_BYTES]], Scheme::Lz4).repeat(xorb::MAX_CHUNKS);
    for wrong in [
        xorb::encode([noise(2, 50_000)], Scheme::Raw),
        body[..body.len() - 1].to_vec(),
        swelling,
        gibibyte,
        Vec::new(),
    ] {
        assert_refused(session.send_pack(&name, wrong).await, 400, "");
    }
    assert_eq!(scene.state().await?, before);
    assert_eq!(scene.node.operator.status().await?["stored_bytes"], 0);
    Ok(session.send_pack(&name, body).await?)
}

#[tokio::test]
async fn a_shard_that_lies_is_refused_and_poisons_nothing() -> Result<()> {
    let scene = Scene::start().await?;
    let (others_bytes, _, other) = file(1, MIB).await;
    let (_, content, pointer) = file(2, MIB).await;
    let before = scene.state().await?;
    let others_sha256 = other.sha256.parse()?;
    type Lie<'a> = &'a dyn Fn(&mut ListedFile);
    let lies: [(Lie, &str); 7] = [
        (&|file| file.sha256 = Some(others_sha256), "SHA-256"),
        (&|file| file.hash = Hash([7; 32]), "file hash"),
        (&|file| file.terms[0].pack = Hash([7; 32]), "not here"),
        (&|file| file.terms[0].chunks.end += 1, "not here"),
        (&|file| file.terms[0].plain_bytes -= 1, "does not match"),
        (&|file| file.terms[0].verification = Some(Hash([7; 32])), "does not match"),
        (&|file| file.terms[0].verification = None, "does not match"),
    ];
    for (lie, complaint) in lies {
        let mut upload = scene.model.xet_upload("main").await?;
        upload.add(&pointer, &content).await?;
        // The true file beside it must not be saved either.
        let mut files = vec![upload.shard.files[0].clone(); 2];
        lie(&mut files[1]);
        assert_refused(
            upload.session.send_shard(&Shard { files, packs: Vec::new() }).await,
            400,
            complaint,
        );
    }
    assert_eq!(scene.state().await?, before);

    let pushed =
        scene.model.push(Protocol::WholeFile, "main", "other", others_bytes.clone()).await?;
    assert_eq!(pushed.sent_bytes, MIB as u64);
    ensure_file(&scene.model, "main", "other", &others_bytes).await
}

#[tokio::test]
async fn an_impossible_range_gets_416_and_the_true_size() -> Result<()> {
    let scene = Scene::start().await?;
    scene.model.push(Protocol::WholeFile, "main", "a", noise(1, 100_000)).await?;
    let url = scene.model.resolve("main", "a").await?.url;
    for range in
        ["bytes=100000-", "bytes=9-8", "bytes=-0", "bytes=99999999999999999999999-", "bytes=x"]
    {
        let reply = scene.ada.request(Method::GET, &url).header("range", range).send().await?;
        assert_eq!(reply.status(), 416, "{range}");
        assert_eq!(reply.headers()["content-range"], "bytes */100000");
    }
    Ok(())
}

#[tokio::test]
async fn every_route_refuses_nonsense_in_the_form_that_clients_show() -> Result<()> {
    let scene = Scene::start().await?;
    let (before, api) = (scene.state().await?, |route| scene.model.api(route));
    let batch = format!("{}.git/info/lfs/objects/batch", scene.model.web());
    let mut requests = Vec::new();
    let posts = [
        "preupload/main",
        "commit/main",
        "paths-info/main",
        "branch/b",
        "tag/main",
        "lfs-files/batch",
        "lfs-files/duplicate",
        "duplicate",
    ];
    for path in posts.map(api).into_iter().chain([batch, "/api/repos/create".to_owned()]) {
        for body in [
            "{\"",
            "{\"files\":7,\"paths\":7,\"startingPoint\":7,\"name\":\"é\"}",
            &"{\"a\":".repeat(MIB),
        ] {
            requests.push(scene.ada.request(Method::POST, &path).body(body.to_owned()));
        }
    }
    let long = format!("revision/{}", "x".repeat(5000));
    let gets = [
        "tree/main?cursor=x",
        "commits/main?cursor=x",
        "lfs-files?cursor=x",
        "revision/%FF",
        "tree/main/%00",
        &long,
        "nothing",
    ];
    let elsewhere = [
        "/api/models?cursor=%0A",
        "/api/models/ada/%C3%A9",
        "/ada/engine/resolve/main/%2E%2E%2Fa",
        "/content/x",
        "/content/%FF",
    ];
    for path in gets.map(api).into_iter().chain(elsewhere.map(String::from)) {
        requests.push(scene.ada.request(Method::GET, &path));
    }
    requests.push(scene.ada.request(Method::PATCH, &api("refs")));
    for request in requests {
        let reply = request.send().await?;
        let (url, status, headers) = (reply.url().clone(), reply.status(), reply.headers().clone());
        assert!(status.is_client_error(), "{url}: {status}");
        assert!(
            headers.contains_key("x-error-message") && headers.contains_key("x-request-id"),
            "{url}"
        );
        let body: Value = reply.json().await?;
        assert!(body["error"].is_string() && body["message"].is_string(), "{url}: {body}");
    }
    assert_eq!(scene.state().await?, before);
    Ok(())
}
