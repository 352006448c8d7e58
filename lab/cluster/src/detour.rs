//! A longer or narrower way to a daemon on this machine.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::free_address;

const BLOCK_BYTES: usize = 128 << 10;
/// What each direction of a connection has on its way at most, as TCP's window would allow.
const WINDOW_BYTES: usize = 2 << 20;

/// It ends, with its connections, when it is dropped.
#[derive(Debug)]
pub struct Detour {
    /// Where to connect in place of the target.
    pub address: SocketAddr,
    _task: JoinSet<()>,
}

#[derive(Default)]
struct Way {
    handshake: Duration,
    /// To the target, and back.
    delays: [Duration; 2],
    /// Bytes a second for all connections together, and until when they have been spent.
    speed: Option<(u64, Mutex<Instant>)>,
}

impl Detour {
    /// Holds back all that is sent to `target` for `delay`. Answers pass at once.
    pub async fn to(target: SocketAddr, delay: Duration) -> Result<Self> {
        Self::lay(target, Way { delays: [delay, Duration::ZERO], ..Way::default() }).await
    }

    /// A link with this `round_trip`. At 30 ms, each connection carries up to 140 MB/s.
    pub async fn far(target: SocketAddr, round_trip: Duration) -> Result<Self> {
        let way = Way { handshake: round_trip, delays: [round_trip / 2; 2], speed: None };
        Self::lay(target, way).await
    }

    /// Carries so many bytes a second in all, whichever way they go.
    pub async fn limited(target: SocketAddr, bytes_per_second: u64) -> Result<Self> {
        let speed = Some((bytes_per_second, Instant::now().into()));
        Self::lay(target, Way { speed, ..Way::default() }).await
    }

    async fn lay(target: SocketAddr, way: Way) -> Result<Self> {
        let (address, way) = (free_address()?, Arc::new(way));
        let (listener, mut task) = (TcpListener::bind(address).await?, JoinSet::new());
        task.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                while connections.try_join_next().is_some() {}
                connections.spawn(way.clone().relay(client, target));
            }
        });
        Ok(Self { address, _task: task })
    }
}

impl Way {
    async fn relay(self: Arc<Self>, client: TcpStream, target: SocketAddr) -> Result<()> {
        sleep(self.handshake).await;
        let server = TcpStream::connect(target).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((from_client, to_client), (from_server, to_server)) =
            (client.into_split(), server.into_split());
        tokio::select! {
            ended = self.copy(from_client, to_server, self.delays[0]) => ended,
            ended = self.copy(from_server, to_client, self.delays[1]) => ended,
        }
    }

    async fn copy(
        &self,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
        delay: Duration,
    ) -> Result<()> {
        let (window, (sender, mut blocks)) =
            (&Semaphore::new(WINDOW_BYTES), mpsc::unbounded_channel());
        let read = async move {
            let mut buffer = vec![0; BLOCK_BYTES];
            while let length @ 1.. = from.read(&mut buffer).await? {
                window.acquire_many(length as u32).await?.forget();
                sender.send((self.passed_at(length) + delay, buffer[..length].to_vec()))?;
            }
            anyhow::Ok(())
        };
        let write = async {
            while let Some((due, block)) = blocks.recv().await {
                // Even a timer that is due waits for the clock's next millisecond.
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                to.write_all(&block).await?;
                window.add_permits(block.len());
            }
            Ok(())
        };
        tokio::try_join!(read, write).map(drop)
    }

    /// When the limit on speed lets so many more `bytes` pass.
    fn passed_at(&self, bytes: usize) -> Instant {
        let Some((speed, spent_until)) = &self.speed else { return Instant::now() };
        let mut spent_until = spent_until.lock().expect("no holder panics");
        *spent_until = Instant::now().max(*spent_until)
            + Duration::from_secs_f64(bytes as f64 / *speed as f64);
        *spent_until
    }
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

    #[tokio::test]
    async fn connections_share_a_limited_speed_and_lose_no_last_bytes() -> Result<()> {
        let target = free_address()?;
        let listener = TcpListener::bind(target).await?;
        let (detour, began) = (Detour::limited(target, 10_000_000).await?, Instant::now());
        let fetch = async || {
            let (mut client, mut bytes) = (TcpStream::connect(detour.address).await?, Vec::new());
            let send = async { listener.accept().await?.0.write_all(&vec![7; 500_000]).await };
            tokio::try_join!(send, client.read_to_end(&mut bytes))?;
            anyhow::Ok(bytes == vec![7; 500_000])
        };
        assert_eq!(tokio::try_join!(fetch(), fetch())?, (true, true));
        assert!(began.elapsed() >= Duration::from_millis(100));
        Ok(())
    }
}
