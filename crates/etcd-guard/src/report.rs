//! How stopped members compare their logs.
//!
//! While etcd is stopped its peer port is free, so the guard answers there with one line. A group
//! thus needs no further port, and an answer proves that the member is not running.

use std::convert::Infallible;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

use crate::wal::LogEnd;
use crate::{Error, Peer, RETRY_INTERVAL, Result, Url};

const TIMEOUT: Duration = Duration::from_secs(1);

/// How long the ports of an etcd that was just killed may take to close.
const PORT_PATIENCE: Duration = Duration::from_secs(10);

const MAX_CONNECTIONS: usize = 64;
const MAX_LINE_BYTES: u64 = 1024;

/// A running etcd answers this at once, where it would wait in silence for anything less.
const QUESTION: &[u8] = b"GET /tessera-guard HTTP/1.0\r\n\r\n";

/// What a stopped member says of itself.
pub(crate) struct Report {
    pub(crate) group: String,
    pub(crate) name: String,
    pub(crate) log_end: Option<LogEnd>,
    pub(crate) stage: Stage,
}

/// How far a member is in [founding](crate::founding) its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// It has no mark that says that the group is new.
    Unmarked,
    /// It has such a mark, and no log.
    Marked,
    /// It has also seen the marks of both others, and is about to start.
    Founding,
}

impl Report {
    /// Names break ties, so that one member is always behind both others.
    pub(crate) fn is_ahead_of(&self, other: &Self) -> bool {
        self.log_end.is_some() && (self.log_end, &self.name) > (other.log_end, &other.name)
    }

    /// `None` unless `peer` is stopped and its guard is waiting.
    pub(crate) async fn fetch(group: &str, peer: &Peer) -> Option<Self> {
        Self::fetch_in_time(group, peer).await.ok()?
    }

    /// The same, but an error if `peer` neither answers nor refuses in time.
    pub(crate) async fn fetch_in_time(
        group: &str,
        peer: &Peer,
    ) -> std::result::Result<Option<Self>, Elapsed> {
        timeout(TIMEOUT, Self::ask(group, peer)).await
    }

    async fn ask(group: &str, peer: &Peer) -> Option<Self> {
        let mut line = String::new();
        let ask = async {
            let mut stream = TcpStream::connect(peer.peer.address()).await?;
            stream.write_all(QUESTION).await?;
            stream.take(MAX_LINE_BYTES).read_to_string(&mut line).await
        };
        ask.await.ok()?;
        let (group, name) = (group.into(), peer.name.clone());
        let mut report = Self { group, name, log_end: None, stage: Stage::Unmarked };
        match line.strip_prefix(&report.heading())?.strip_suffix('\n')? {
            "empty" => {}
            "new" => report.stage = Stage::Marked,
            "founding" => report.stage = Stage::Founding,
            end => {
                let (term, index) = end.split_once(' ')?;
                let (term, index) = (term.parse().ok()?, index.parse().ok()?);
                report.log_end = Some(LogEnd { term, index });
            }
        }
        Some(report)
    }

    fn heading(&self) -> String {
        format!("stopped {} {} ", self.group, self.name)
    }

    fn line(&self) -> String {
        let end = match (self.log_end, self.stage) {
            (Some(end), _) => format!("{} {}", end.term, end.index),
            (None, Stage::Unmarked) => "empty".into(),
            (None, Stage::Marked) => "new".into(),
            (None, Stage::Founding) => "founding".into(),
        };
        format!("{}{end}\n", self.heading())
    }
}

pub(crate) struct Reporter(TcpListener);

impl Reporter {
    pub(crate) async fn bind(peer_url: &Url) -> Result<Self> {
        let (address, began) = (peer_url.listening().address(), Instant::now());
        loop {
            match TcpListener::bind(&address).await {
                Err(_) if began.elapsed() < PORT_PATIENCE => sleep(RETRY_INTERVAL).await,
                bound => {
                    let action = format!("listen on {address} (is this member already running?)");
                    return bound.map(Self).map_err(Error::io(action));
                }
            }
        }
    }

    pub(crate) async fn serve(&self, report: &Report) -> Infallible {
        let mut connections = JoinSet::new();
        loop {
            if connections.len() == MAX_CONNECTIONS {
                connections.join_next().await;
            }
            let Ok((mut stream, _)) = self.0.accept().await else {
                sleep(RETRY_INTERVAL).await;
                continue;
            };
            let line = report.line();
            connections.spawn(timeout(TIMEOUT, async move {
                // Running members call here too, and are simply hung up on.
                let mut question = [0; QUESTION.len()];
                stream.read_exact(&mut question).await?;
                stream.write_all(if question == QUESTION { line.as_bytes() } else { &[] }).await
            }));
        }
    }
}
