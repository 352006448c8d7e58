//! The takeover of a MinIO behind a proxy, which gives the answers of one that is set up otherwise.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use anyhow::{Result, ensure};
use lab_cluster::{Minio, Node};
use tessera_catalog::RepositoryName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::Site;

/// What becomes of a request.
enum Treatment {
    Passed,
    /// The proxy answers with this status and code.
    Refused(u16, &'static str),
    /// Its answer says that the object is encrypted.
    Encrypted,
    /// Its answer has an ETag that is no MD5, as under a KMS key.
    OpaqueEtag,
    /// It takes effect, and its answer is lost.
    Unanswered,
}

/// It is given the start of each request.
type Rule = Arc<dyn Fn(&str) -> Treatment + Send + Sync>;

/// A site whose node, unlike its scripts, reaches MinIO through the proxy.
async fn start(rule: Rule) -> Result<(Minio, Site)> {
    let (minio, site) = start_empty(rule, "weights:1").await?;
    site.call("legacy_answers", "put_three_keys").await?;
    Ok((minio, site))
}

async fn start_empty(rule: Rule, bucket: &str) -> Result<(Minio, Site)> {
    let (mut minio, listener) =
        (Minio::start(&["weights"]).await?, TcpListener::bind("127.0.0.1:0").await?);
    let direct = std::mem::replace(&mut minio.url, format!("http://{}", listener.local_addr()?));
    let address = direct.trim_start_matches("http://").to_owned();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(serve(client, address.clone(), rule.clone()));
        }
    });
    let site = Site::in_front_of(&minio, bucket, Node::options()).await?;
    Ok((minio, Site { legacy_url: Some(direct), ..site }))
}

async fn read_head(stream: &mut (impl AsyncReadExt + Unpin)) -> Result<String> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await?);
    }
    Ok(String::from_utf8(head)?)
}

/// Serves one request.
async fn serve(mut client: TcpStream, address: String, rule: Rule) -> Result<()> {
    let with = |head: &str, line: &str| head.replacen("\r\n", &format!("\r\n{line}\r\n"), 1);
    let request = read_head(&mut client).await?;
    let treatment = rule(&request);
    if let Treatment::Refused(status, code) = treatment {
        let head = format!("HTTP/1.1 {status} No\r\nconnection: close\r\n\r\n");
        client.write_all(format!("{head}<Error><Code>{code}</Code></Error>").as_bytes()).await?;
        client.shutdown().await?;
        return Ok(client.read_to_end(&mut Vec::new()).await.map(drop)?);
    }
    let (mut from_server, mut to_server) = TcpStream::connect(address).await?.into_split();
    let (mut from_client, mut to_client) = client.into_split();
    to_server.write_all(with(&request, "connection: close").as_bytes()).await?;
    tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
    let mut answer = read_head(&mut from_server).await?;
    if let Treatment::Unanswered = treatment {
        return Ok(());
    }
    if let Treatment::Encrypted = treatment {
        answer = with(&answer, "x-amz-server-side-encryption: aws:kms");
    }
    if let Treatment::OpaqueEtag = treatment {
        answer = answer.replacen("ETag: \"", "ETag: \"kms", 1);
    }
    to_client.write_all(answer.as_bytes()).await?;
    Ok(tokio::io::copy(&mut from_server, &mut to_client).await.map(drop)?)
}

/// So answers a MinIO that has lost half of its servers.
#[tokio::test]
async fn a_key_that_is_denied_after_a_failed_put_is_not_taken_for_deleted() -> Result<()> {
    let is_degraded = Arc::new(AtomicBool::new(true));
    let is_still = is_degraded.clone();
    let rule = move |request: &str| match request.split_once(" /weights/b/doubted ") {
        Some(("PUT", _)) => Treatment::Refused(503, "SlowDownWrite"),
        Some(_) if is_still.load(SeqCst) => Treatment::Refused(404, "NoSuchKey"),
        _ => Treatment::Passed,
    };
    let (_minio, site) = start(Arc::new(rule)).await?;
    site.call("legacy_answers", "a_key_that_is_listed_and_denied_blocks").await?;
    is_degraded.store(false, SeqCst);
    site.call("legacy_answers", "find_three_keys_kept").await
}

async fn after_a_failed_put(function: &str) -> Result<()> {
    let rule = |request: &str| match request.starts_with("PUT /weights/b/doubted ") {
        true => Treatment::Refused(503, "SlowDownWrite"),
        false => Treatment::Passed,
    };
    let (minio, site) = start(Arc::new(rule)).await?;
    std::os::unix::fs::symlink(minio.data(), site.home.path().join("drive"))?;
    site.call("troubled_keys", function).await?;
    site.call("legacy_answers", "find_three_keys_kept").await
}

#[tokio::test]
async fn verify_fails_for_a_key_that_was_denied_and_unlisted_after_a_failed_put() -> Result<()> {
    after_a_failed_put("verify_fails_for_a_key_that_was_denied").await
}

#[tokio::test]
async fn a_copied_key_that_is_denied_and_unlisted_after_a_failed_put_blocks() -> Result<()> {
    after_a_failed_put("a_copied_key_that_vanishes_blocks").await
}

#[tokio::test]
async fn a_key_that_may_not_delete_blocks_until_its_rights_are_stated() -> Result<()> {
    let rule = |request: &str| match request.starts_with("DELETE /weights/b/") {
        true => Treatment::Refused(403, "AccessDenied"),
        false => Treatment::Passed,
    };
    let (_minio, site) = start(Arc::new(rule)).await?;
    site.call("legacy_answers", "a_key_that_may_not_delete_blocks").await
}

#[tokio::test]
async fn the_key_is_tried_in_every_top_folder_and_in_inner_ones() -> Result<()> {
    let rule = |request: &str| match request.starts_with("DELETE /weights/z39/inner/") {
        true => Treatment::Refused(403, "AccessDenied"),
        false => Treatment::Passed,
    };
    let (_minio, site) = start(Arc::new(rule)).await?;
    site.call("legacy_answers", "a_policy_for_a_late_inner_folder_blocks").await
}

#[tokio::test]
async fn a_forwarded_write_whose_outcome_is_unknown_is_counted() -> Result<()> {
    let rule = |request: &str| match request.starts_with("PUT /weights/d/doubted ") {
        true => Treatment::Refused(503, "SlowDownWrite"),
        false => Treatment::Passed,
    };
    let (_minio, site) = start(Arc::new(rule)).await?;
    site.call("legacy_answers", "a_write_that_gets_a_503_is_counted").await
}

#[tokio::test]
async fn an_object_with_a_kms_key_blocks_until_that_is_waived() -> Result<()> {
    let root = "models/legacy/weights.s3";
    for (path, authority) in [(" /weights/a/first ", "legacy"), (" /weights/c/last ", "tessera")] {
        let rule = move |request: &str| match request.contains(path) {
            true => Treatment::Encrypted,
            false => Treatment::Passed,
        };
        let (_minio, site) = start(Arc::new(rule)).await?;
        site.call("legacy_answers", "encryption_blocks").await?;
        let operator = &site.node.operator;
        ensure!(operator.json(&["migrate", "status", root]).await?["authority"] == authority);
        operator.run(&["migrate", "waive", root, "encryption"]).await?;
        site.call("legacy_answers", "find_three_keys_kept").await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_forwarded_write_is_counted_whatever_its_etag() -> Result<()> {
    let rule = |request: &str| match request.contains(" /weights/a/opaque ") {
        true => Treatment::OpaqueEtag,
        false => Treatment::Passed,
    };
    let (_minio, site) = start(Arc::new(rule)).await?;
    site.call("legacy_answers", "a_write_with_an_opaque_etag_is_counted").await
}

#[tokio::test]
async fn a_page_of_a_hidden_folder_needs_no_walk_of_it() -> Result<()> {
    let rule = |request: &str| match request.contains("max-keys=1000")
        && request.contains("prefix=run%2Fstep%2F")
    {
        true => Treatment::Refused(403, "AccessDenied"),
        false => Treatment::Passed,
    };
    let (_minio, site) = start_empty(Arc::new(rule), "weights:0").await?;
    site.call("missed_keys", "a_page_of_a_hidden_folder_is_listed").await
}

#[tokio::test]
async fn a_conditional_completion_whose_answer_was_lost_can_be_repeated() -> Result<()> {
    let is_first = AtomicBool::new(true);
    let rule = move |request: &str| match request.starts_with("POST /weights/d/won?uploadId")
        && is_first.swap(false, SeqCst)
    {
        true => Treatment::Unanswered,
        false => Treatment::Passed,
    };
    let (_minio, site) = start(Arc::new(rule)).await?;
    site.call("before_the_freeze", "a_conditional_completion_is_repeated").await
}

#[tokio::test]
async fn a_listing_looks_into_no_top_folder_that_it_shows_already() -> Result<()> {
    let is_staged = Arc::new(AtomicBool::new(false));
    let is_now = is_staged.clone();
    let rule = move |request: &str| match request.contains("prefix=owner19%2F&") {
        true if is_now.load(SeqCst) => Treatment::Refused(403, "AccessDenied"),
        _ => Treatment::Passed,
    };
    let (_minio, site) = start_empty(Arc::new(rule), "weights:2").await?;
    site.call("before_the_freeze", "fill_many_top_folders").await?;
    let first = RepositoryName::of_bucket("legacy", "weights")?.of_prefix("owner00/model/");
    for verb in ["start", "wait"] {
        site.node.operator.run(&["migrate", verb, "--repository", &first.to_string()]).await?;
    }
    is_staged.store(true, SeqCst);
    site.call("before_the_freeze", "list_the_top_folders").await
}
