//! A longer way to a daemon on this machine, so that each trip to it takes as long as between machines.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::free_address;

const BLOCK_BYTES: usize = 64 << 10;
const BLOCKS_IN_FLIGHT: usize = 1024;

/// It ends, with its connections, when it is dropped.
#[derive(Debug)]
pub(super) struct Detour {
    pub(super) address: SocketAddr,
    _task: JoinSet<()>,
}

impl Detour {
    /// Holds back all that is sent to `target` for `delay`. Answers pass at once.
    pub(super) async fn to(target: SocketAddr, delay: Duration) -> Result<Self> {
        let address = free_address()?;
        let (listener, mut task) = (TcpListener::bind(address).await?, JoinSet::new());
        task.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                while connections.try_join_next().is_some() {}
                connections.spawn(relay(client, target, delay));
            }
        });
        Ok(Self { address, _task: task })
    }
}

async fn relay(client: TcpStream, target: SocketAddr, delay: Duration) -> Result<()> {
    let server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_client, mut to_client), (mut from_server, to_server)) =
        (client.into_split(), server.into_split());
    tokio::select! {
        ended = copy_late(from_client, to_server, delay) => ended,
        ended = tokio::io::copy(&mut from_server, &mut to_client) => Ok(ended.map(drop)?),
    }
}

async fn copy_late(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Duration) -> Result<()> {
    let (sender, mut blocks) = mpsc::channel(BLOCKS_IN_FLIGHT);
    let read = async move {
        let mut buffer = vec![0; BLOCK_BYTES];
        while let length @ 1.. = from.read(&mut buffer).await? {
            sender.send((Instant::now() + delay, buffer[..length].to_vec())).await?;
        }
        anyhow::Ok(())
    };
    let write = async {
        while let Some((due, block)) = blocks.recv().await {
            sleep_until(due).await;
            to.write_all(&block).await?;
        }
        Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn bytes_arrive_late_and_are_answered() -> Result<()> {
        let (target, delay) = (free_address()?, Duration::from_millis(30));
        let (listener, detour) =
            (TcpListener::bind(target).await?, Detour::to(target, delay).await?);
        let (mut client, began) = (TcpStream::connect(detour.address).await?, Instant::now());
        client.write_u32(7).await?;
        let mut server = listener.accept().await?.0;
        assert_eq!(server.read_u32().await?, 7);
        assert!(began.elapsed() >= delay);
        server.write_u32(8).await?;
        assert_eq!(client.read_u32().await?, 8);
        Ok(())
    }
}
