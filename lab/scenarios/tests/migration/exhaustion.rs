//! What clients can make a gateway hold while it relays files from the legacy hub.

use anyhow::{Result, ensure};
use lab_driver::Protocol;
use lab_scenarios::files::{MIB, noise};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::world::{Setup, WEIGHTS, World};

#[tokio::test]
async fn stalled_ranges_of_a_small_legacy_file_are_counted_for_what_they_hold() -> Result<()> {
    let nodes = &["--connection-memory=32MiB"];
    let world = World::with(Setup { nodes, ..Setup::default() }).await?;
    let (direct, file) = (world.direct("ada/model"), noise(1, 10 * MIB));
    direct.create(false).await?;
    direct.push(Protocol::WholeFile, "main", WEIGHTS, file.clone()).await?;
    let url = world.model("ada/model").resolve("main", WEIGHTS).await?.url;
    let path = url.replace(&world.gateway.url, "");
    let head = format!("GET {path} HTTP/1.1\r\nConnection: close\r\nRange: bytes=1-\r\n\r\n");
    let mut stalled = Vec::new();
    for _ in 0..10 {
        let connection = stalled.push_mut(TcpStream::connect(world.gateway.address).await?);
        connection.write_all(head.as_bytes()).await?;
        connection.read_exact(&mut [0; 4096]).await.ok();
    }
    let mut whole = 0;
    for mut connection in stalled {
        let mut rest = Vec::new();
        connection.read_to_end(&mut rest).await.ok();
        whole += usize::from(rest.ends_with(&file[4097..]));
    }
    ensure!((1..10).contains(&whole), "{whole} were kept");
    Ok(())
}
