//! What an S3 bucket makes of a listing that breaks off.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use futures::TryStreamExt;
use tessera_objects::{Bucket, Checksum, Error, Result, S3Bucket, S3Settings};

/// Lists a bucket whose every page has one object, and then this ending.
async fn list(checksum: Checksum, ending: &'static str) -> Result<Vec<(String, u64)>> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = Some(format!("http://{}", listener.local_addr().unwrap()));
    std::thread::spawn(move || {
        for mut connection in listener.incoming().flatten() {
            BufReader::new(&connection).lines().map_while(Result::ok).find(String::is_empty);
            let _gone = write!(
                connection,
                "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n<ListBucketResult><Contents><Key>a</Key>\
                 <Size>1</Size><LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents>\
                 {ending}</ListBucketResult>"
            );
        }
    });
    let bucket = S3Bucket::new(S3Settings {
        bucket: "cell".into(),
        endpoint,
        access_key_id: Some("id".into()),
        secret_access_key: Some("secret".into()),
        checksum,
        ..S3Settings::default()
    })?;
    bucket.list("").try_collect().await
}

#[tokio::test]
async fn a_listing_that_is_cut_and_cannot_be_continued_fails() {
    for checksum in [Checksum::Md5, Checksum::Crc64Nvme] {
        let whole = list(checksum, "<IsTruncated>false</IsTruncated>").await;
        assert_eq!(whole.unwrap(), [("a".into(), 1)]);
        for ending in [
            "<IsTruncated>true</IsTruncated>",
            "<IsTruncated>true</IsTruncated><NextContinuationToken></NextContinuationToken>",
        ] {
            let cut = list(checksum, ending).await;
            assert!(matches!(cut, Err(Error::Unavailable { .. })), "{cut:?}");
        }
    }
}
