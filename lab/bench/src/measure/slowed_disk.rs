//! Stands before a disk server, and makes each of its calls take so many times as long.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use lab_cluster::free_address;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const BLOCK_BYTES: usize = 256 << 10;

/// It ends, with its connections, when it is dropped.
pub(super) struct SlowedDisk {
    /// What the server must advertise.
    pub(super) address: SocketAddr,
    shared: Arc<Shared>,
    _task: JoinSet<()>,
}

#[derive(Default)]
struct Shared {
    server: OnceLock<SocketAddr>,
    extra_times: AtomicU32,
}

impl SlowedDisk {
    /// At first it slows nothing.
    pub(super) async fn start() -> Result<Self> {
        let (address, shared) = (free_address()?, Arc::<Shared>::default());
        let (listener, mut task, ours) =
            (TcpListener::bind(address).await?, JoinSet::new(), shared.clone());
        task.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                while connections.try_join_next().is_some() {}
                connections.spawn(relay(client, ours.clone()));
            }
        });
        Ok(Self { address, shared, _task: task })
    }

    /// Until now it has closed every connection.
    pub(super) fn stand_before(&self, server: SocketAddr) {
        self.shared.server.get_or_init(|| server);
    }

    pub(super) fn slow_down(&self, times: u32) {
        self.shared.extra_times.store(times.saturating_sub(1), Relaxed);
    }
}

/// A connection has one call at a time, which the server works on from its last byte to the answer's first.
async fn relay(mut client: TcpStream, shared: Arc<Shared>) -> Result<()> {
    let mut server = TcpStream::connect(shared.server.get().context("no server yet")?).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (mut call, mut answer) = (Vec::with_capacity(BLOCK_BYTES), Vec::with_capacity(BLOCK_BYTES));
    let mut asked_at = None;
    loop {
        let length = tokio::select! {
            read = client.read_buf(&mut call) => read?,
            read = server.read_buf(&mut answer) => read?,
        };
        if length == 0 {
            return Ok(());
        } else if answer.is_empty() {
            server.write_all(&call).await?;
            asked_at = Some(Instant::now());
        } else {
            let took = asked_at.take().map_or(Duration::ZERO, |at| at.elapsed());
            let extra = took * shared.extra_times.load(Relaxed);
            if !extra.is_zero() {
                sleep(extra).await;
            }
            client.write_all(&answer).await?;
        }
        call.clear();
        answer.clear();
    }
}
