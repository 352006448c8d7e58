//! A TCP relay that counts a client's bytes, and can fail at a chosen byte.
//!
//! A gateway builds its URLs from the request's `Host`, so a client that starts here stays here.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;

/// Which way bytes flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the client.
    Sent,
    /// To the client.
    Received,
}

/// What can go wrong on the way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// One byte arrives changed.
    Corrupt,
    /// One connection closes.
    Cut,
    /// One connection stays open and carries nothing more.
    Stall,
    /// So does every connection, until [`Relay::heal`].
    StallAll,
}

#[derive(Debug, Default)]
struct State {
    counts: [u64; 2],
    planned: Option<(Fault, Direction, u64)>,
    has_struck: bool,
    longest_request: Option<usize>,
    cuts: Arc<Notify>,
    text_to_delay: Option<&'static str>,
    deliveries: Arc<Notify>,
}

impl State {
    /// Counts `length` more bytes, and gives the fault that strikes them and the offset at which.
    fn pass(&mut self, direction: Direction, length: usize) -> Option<(Fault, usize)> {
        let before = self.counts[direction as usize];
        let is_due = |&(_, way, at): &(_, _, u64)| way == direction && at < before + length as u64;
        let due = self.planned.filter(is_due);
        if let Some((Fault::StallAll, ..)) = due {
            self.has_struck = true;
            return Some((Fault::StallAll, 0));
        }
        self.counts[direction as usize] += length as u64;
        let (fault, _, at) = due?;
        (self.planned, self.has_struck) = (None, true);
        Some((fault, (at - before) as usize))
    }

    fn delays(&mut self, bytes: &[u8]) -> bool {
        let is_here = |text: &mut &str| bytes.windows(text.len()).any(|it| it == text.as_bytes());
        let is_due = self.text_to_delay.take_if(is_here).is_some();
        self.has_struck |= is_due;
        is_due
    }
}

/// A running relay. Dropping it closes its connections.
#[derive(Debug)]
pub struct Relay {
    /// Where clients connect, with no slash at the end.
    pub url: String,
    state: Arc<Mutex<State>>,
    _listener: JoinSet<()>,
}

impl Relay {
    /// Starts a relay to the server at `url`.
    pub async fn to(url: &str) -> Result<Self> {
        let target: SocketAddr = url.trim_start_matches("http://").parse()?;
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?);
        let state = Arc::new(Mutex::new(State::default()));
        let (mut task, shared) = (JoinSet::new(), state.clone());
        task.spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(connect(client, target, shared.clone()));
            }
        });
        Ok(Self { url, state, _listener: task })
    }

    /// How many bytes have passed, headers included.
    pub fn count(&self, direction: Direction) -> u64 {
        self.state.lock().counts[direction as usize]
    }

    /// Makes `fault` strike once `after_bytes` more have passed.
    pub fn plan(&self, fault: Fault, direction: Direction, after_bytes: usize) {
        let mut state = self.state.lock();
        let at = state.counts[direction as usize] + after_bytes as u64;
        (state.planned, state.has_struck) = (Some((fault, direction, at)), false);
    }

    /// Closes each connection on which so many bytes are sent with no answer between them.
    pub fn cut_requests_over(&self, bytes: usize) {
        self.state.lock().longest_request = Some(bytes);
    }

    /// Holds the next bytes that contain `text` until [`Self::deliver`]. Their connection carries
    /// nothing after them.
    pub fn delay(&self, text: &'static str) {
        self.state.lock().text_to_delay = Some(text);
    }

    /// Lets the delayed bytes arrive.
    pub fn deliver(&self) {
        self.state.lock().deliveries.notify_one();
    }

    /// Whether the planned fault has struck.
    pub fn has_struck(&self) -> bool {
        self.state.lock().has_struck
    }

    /// Cancels the planned fault. Connections that have stalled stay so.
    pub fn heal(&self) {
        self.state.lock().planned = None;
    }

    /// Closes the connections that have stalled.
    pub fn cut_stalled(&self) {
        self.state.lock().cuts.notify_waiters();
    }
}

async fn connect(
    mut client: TcpStream,
    target: SocketAddr,
    state: Arc<Mutex<State>>,
) -> Result<()> {
    let mut server = TcpStream::connect(target).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    let unanswered = AtomicUsize::new(0);
    tokio::try_join!(
        forward(from_client, to_server, Direction::Sent, (&state, &unanswered)),
        forward(from_server, to_client, Direction::Received, (&state, &unanswered)),
    )?;
    Ok(())
}

async fn forward(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    direction: Direction,
    (state, unanswered): (&Mutex<State>, &AtomicUsize),
) -> Result<()> {
    let (mut buffer, cuts) = (vec![0; 128 * 1024], state.lock().cuts.clone());
    loop {
        let length = from.read(&mut buffer).await?;
        if length == 0 {
            return Ok(to.shutdown().await?);
        }
        if state.lock().delays(&buffer[..length]) {
            let deliveries = state.lock().deliveries.clone();
            deliveries.notified().await;
            to.write_all(&buffer[..length]).await?;
            return std::future::pending().await;
        }
        let sent = if direction == Direction::Sent { unanswered.load(Relaxed) + length } else { 0 };
        unanswered.store(sent, Relaxed);
        anyhow::ensure!(state.lock().longest_request.is_none_or(|most| sent <= most), "too long");
        let cut = cuts.notified();
        let fault = state.lock().pass(direction, length);
        match fault {
            None => {}
            Some((Fault::Corrupt, offset)) => buffer[offset] ^= 0x10,
            Some((Fault::Cut, _)) => anyhow::bail!("cut as planned"),
            Some((Fault::Stall | Fault::StallAll, _)) => {
                cut.await;
                anyhow::bail!("cut after a stall")
            }
        }
        to.write_all(&buffer[..length]).await?;
    }
}
