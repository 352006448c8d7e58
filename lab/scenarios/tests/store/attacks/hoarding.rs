//! One account cannot take all of a node's memory.

use anyhow::Result;
use lab_driver::{Pointer, Protocol};
use lab_scenarios::ensure_file;
use lab_scenarios::files::{MIB, noise};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::Heist;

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
        let push = scene.model.push(protocol, "main", "next", bytes.clone());
        // Well short of the five minutes after which the node ends silent uploads.
        tokio::time::timeout(std::time::Duration::from_secs(120), push).await??;
        ensure_file(&scene.model, "main", "next", &bytes).await?;
    }
    Ok(())
}
