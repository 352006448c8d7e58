//! What an S3 bucket makes of its endpoints' answers, and how its calls take turns.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use futures::{TryStreamExt, poll};
use tessera_objects::{Bucket, Error, Result, S3Bucket, S3Settings};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::timeout;

const NO_ROUTE: &str = "no route";
const NO_SUCH_KEY: &str = "<Error><Code>NoSuchKey</Code></Error>";

/// An endpoint that answers every request with a 404 and this body.
fn endpoint(body: &'static str) -> Option<String> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut connection in listener.incoming().flatten() {
            BufReader::new(&connection).lines().map_while(Result::ok).find(String::is_empty);
            let _gone =
                write!(connection, "HTTP/1.1 404 Not Found\r\nconnection: close\r\n\r\n{body}");
        }
    });
    Some(url)
}

fn bucket(endpoint: Option<String>, standby_endpoint: Option<String>) -> S3Bucket {
    let settings = S3Settings {
        bucket: "cell".into(),
        endpoint,
        standby_endpoint,
        access_key_id: Some("id".into()),
        secret_access_key: Some("secret".into()),
        ..S3Settings::default()
    };
    S3Bucket::new(settings).unwrap()
}

#[tokio::test]
async fn a_proxys_plain_404_is_an_outage_and_no_absence() {
    let alone = bucket(endpoint(NO_ROUTE), None);
    for outcome in [
        alone.get("a", 0..1).await.map(drop),
        alone.stamp("a").await.map(drop),
        alone.delete("a").await,
        alone.list("").try_collect::<Vec<_>>().await.map(drop),
    ] {
        assert!(matches!(outcome, Err(Error::Unavailable { .. })), "{outcome:?}");
    }
    let with_standby = bucket(endpoint(NO_ROUTE), endpoint(NO_SUCH_KEY));
    assert!(matches!(with_standby.get("a", 0..1).await, Err(Error::NotFound { .. })));
    with_standby.delete("a").await.unwrap();
}

#[tokio::test]
async fn reads_that_nobody_polls_give_their_turns_back() {
    let bucket = bucket(endpoint(NO_SUCH_KEY), None);
    let reads = (0..S3Settings::default().max_reads).map(|_| bucket.get("a", 0..1));
    let mut still = pin!(tokio::task::unconstrained(join_all(reads)));
    assert!(poll!(&mut still).is_pending());
    let other = timeout(Duration::from_secs(60), bucket.get("a", 0..1)).await;
    assert!(matches!(other, Ok(Err(Error::NotFound { .. }))), "{other:?}");
}

/// An endpoint that takes the entries of logs, and leaves every other write unanswered.
fn endpoint_behind_with_packs(arrivals: UnboundedSender<()>) -> Option<String> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let mut unanswered = Vec::new();
        for mut connection in listener.incoming().flatten() {
            let head = BufReader::new(&connection).lines().map_while(Result::ok);
            let head: String = head.take_while(|line| !line.is_empty()).collect();
            if head.contains("/markers/") {
                let _gone =
                    write!(connection, "HTTP/1.1 200 OK\r\netag: a\r\nconnection: close\r\n\r\n");
            } else {
                unanswered.push(connection);
                arrivals.send(()).ok();
            }
        }
    });
    Some(url)
}

#[tokio::test]
async fn an_entry_of_a_log_waits_behind_no_pack() {
    let (arrivals, mut arrived) = unbounded_channel();
    let (bucket, turns) =
        (bucket(endpoint_behind_with_packs(arrivals), None), S3Settings::default().max_writes);
    let entry = async {
        for _ in 0..turns {
            arrived.recv().await;
        }
        bucket.put("markers/files/1", Default::default()).await
    };
    tokio::select! {
        outcome = timeout(Duration::from_secs(50), entry) => outcome.unwrap().unwrap(),
        _ = join_all((0..2 * turns).map(|_| bucket.put("ab/pack", "bytes".into()))) => unreachable!(),
    }
}

/// A bucket whose endpoint takes every request and adds this header to its reply, and each request's head.
fn taking_all(header: &'static str) -> (S3Bucket, std::sync::mpsc::Receiver<String>) {
    let (listener, (heads, heard)) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), std::sync::mpsc::channel());
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    std::thread::spawn(move || {
        for mut connection in listener.incoming().flatten() {
            let lines = BufReader::new(&connection).lines().map_while(Result::ok);
            heads.send(lines.take_while(|it| !it.is_empty()).collect()).ok();
            let _gone = write!(
                connection,
                "HTTP/1.1 200 OK\r\netag: x\r\nconnection: close\r\n{header}\r\n\r\n"
            );
        }
    });
    let (access_key_id, secret_access_key) = (Some("key".into()), Some("secret".into()));
    let (bucket, checksum) = ("cell".into(), tessera_objects::Checksum::Crc64Nvme);
    let settings = S3Settings {
        bucket,
        endpoint,
        access_key_id,
        secret_access_key,
        checksum,
        ..Default::default()
    };
    (S3Bucket::new(settings).unwrap(), heard)
}

#[tokio::test]
async fn a_server_gets_md5_too_until_it_has_shown_that_it_knows_the_cheaper_checksum() {
    for (header, needs_md5) in [("server: old", true), ("x-amz-checksum-crc64nvme: A=", false)] {
        let (bucket, heard) = taking_all(header);
        for expected in [true, needs_md5] {
            bucket.put("0a/pack", "".into()).await.unwrap();
            assert_eq!(heard.recv().unwrap().contains("content-md5:"), expected, "{header}");
        }
    }
}

#[tokio::test]
async fn a_pack_that_a_lifecycle_rule_would_delete_is_not_taken_for_stored() {
    let (bucket, _heard) = taking_all("x-amz-expiration: expiry-date=\"soon\", rule-id=\"tidy\"");
    let refusal = bucket.put("0a/pack", "".into()).await;
    assert!(
        matches!(&refusal, Err(Error::Misconfigured { cause }) if cause.contains("tidy")),
        "{refusal:?}"
    );
    bucket.put("markers/progress/1", "".into()).await.unwrap();
}

#[tokio::test]
async fn an_expiry_that_ceph_states_for_old_versions_refuses_no_pack() {
    let (bucket, _heard) = taking_all("x-amz-version-id: 7\r\nx-amz-expiration: rule-id=\"old\"");
    bucket.put("0a/pack", "".into()).await.unwrap();
}
