//! Which 404s an S3 bucket takes to mean that there is no such object.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use futures::TryStreamExt;
use tessera_objects::{Bucket, Error, Result, S3Bucket, S3Settings};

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
