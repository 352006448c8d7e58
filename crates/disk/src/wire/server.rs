//! The disk server's end of the wire, with its limits.
//!
//! Each disk has its own turns for each kind of call. So a disk that hangs takes no thread from the
//! others, and a pull never waits for a turn behind a write or a repair.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use tessera_objects::Payload;
use tessera_places::Sender;
use tessera_runtime::{Gate, Turn};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::caller::Caller;
use super::greeting::{self, Opened, Rights};
use super::message::Pending;
use super::metrics::Metrics;
use super::{Answer, Call, Connection, Key, Stream, buffered, message};
use crate::holder::Body;
use crate::{Bay, DiskId, Error, MAX_OBJECT_BYTES, Reply, Request, Result};

const GREETING_TIME: Duration = Duration::from_secs(5);
const IDLE_TIME: Duration = Duration::from_secs(120);
/// How long a call may wait for its turn at a disk.
const QUEUE_TIME: Duration = Duration::from_secs(60);
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
const MOST_REQUEST_BYTES: usize = 4096;
/// A read with no end is usually of a manifest. Only if it is longer than this is room made for any object.
const OPEN_READ_BYTES: u64 = 4 << 20;
/// Calls at once on one disk: reads, writes, checks of whole objects, repairs, all others, the logs, inspections,
/// and questions about its load, which take no thread. The logs get many, since every node asks there who owns
/// the cell. Those calls share one read of the label, and the shelf limits the threads of all others.
const TURNS: [usize; 8] = [32, 16, 8, 2, 16, 1024, 16, 64];

/// Gives the certificate in use, which may be renewed.
pub type Acceptor = Arc<dyn Fn() -> TlsAcceptor + Send + Sync>;

/// What a disk server asks of its callers, and how much it takes on.
#[derive(Clone)]
pub struct ServerSettings {
    /// Every call needs it.
    pub key: Key,
    /// A deletion needs it too.
    pub delete_key: Key,
    /// With it, every connection uses TLS.
    pub tls: Option<Acceptor>,
    /// Further connections are closed at once.
    pub max_connections: usize,
    /// For the bytes of calls under way. Half is for reads and half for writes, and further calls wait.
    pub memory_bytes: u64,
}

/// Serves any number of disks at one address.
pub struct Server {
    bays: Vec<(Arc<Bay>, [Semaphore; TURNS.len()])>,
    settings: ServerSettings,
    incoming: Gate,
    outgoing: Gate,
    metrics: Metrics,
}

fn kind_of(request: &Request) -> usize {
    match request {
        Request::Get { .. } | Request::Stamp { .. } => 0,
        Request::Put { .. } => 1,
        Request::Verify { .. } => 2,
        Request::Mend { .. } => 3,
        // No listing or sealing of volumes may hold up the logs.
        Request::AskPlace => 5,
        Request::Inspect { .. } => 6,
        Request::Load { .. } => 7,
        _ => 4,
    }
}

/// A short call passes long ones that came a little before it.
async fn room_in(gate: &Gate, bytes: u64) -> Option<Turn> {
    match (bytes, gate.try_enter(bytes)) {
        (0, _) => None,
        (_, Some(turn)) => Some(turn),
        _ => Some(gate.enter(bytes, Instant::now() + Duration::from_nanos(bytes)).await),
    }
}

#[tessera_runtime::boxed]
impl Server {
    /// The most threads that the calls to one disk can block.
    pub const THREADS_FOR_ONE_DISK: usize = 218;

    /// A server of whatever disks are in these bays. Someone else must [tend](Bay::tend) them.
    pub fn new(bays: &[Arc<Bay>], settings: ServerSettings) -> Arc<Self> {
        let metrics = Metrics::default();
        let bays = bays.iter().map(|bay| (bay.clone(), TURNS.map(Semaphore::new))).collect();
        let [incoming, outgoing] = [(); 2].map(|()| Gate::new(settings.memory_bytes / 2));
        Arc::new(Self { bays, settings, incoming, outgoing, metrics })
    }

    /// Adds its calls, bytes, connections and disks, under `disk_server_`.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register(registry, self.bays.iter().map(|(bay, _)| bay.clone()).collect());
    }

    /// Never returns. Dropping it closes every connection.
    pub async fn serve(self: Arc<Self>, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            let Ok((stream, peer)) = listener.accept().await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            while connections.try_join_next().is_some() {}
            if connections.len() >= self.settings.max_connections {
                self.metrics.refused("too_many");
                continue;
            }
            let server = self.clone();
            connections.spawn(async move {
                server.metrics.connections.inc();
                let talk = async {
                    stream.set_nodelay(true)?;
                    server.converse(stream).await
                };
                if let Err(error) = talk.await {
                    tracing::debug!(%peer, %error, "a connection has ended");
                }
                server.metrics.connections.dec();
            });
        }
    }

    async fn greet(
        &self,
        stream: impl Stream + 'static,
    ) -> io::Result<(Connection, Option<Opened>)> {
        let ServerSettings { key, tls, .. } = &self.settings;
        let mut connection = match tls {
            Some(acceptor) => buffered(acceptor().accept(stream).await?),
            None => buffered(stream),
        };
        let opened = greeting::as_server(&mut connection, key).await?;
        Ok((connection, opened))
    }

    /// Serves one connection until it ends.
    pub async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> io::Result<()> {
        let (mut connection, opened) = timeout(GREETING_TIME, self.greet(stream)).await??;
        let mut rights = Rights::Nothing;
        if let Some(mut opened) = opened {
            if let Some(read) = opened.read.take() {
                let head = (read, Pending::default());
                self.take(&mut connection, Some(&mut opened), head, Rights::ReadAndWrite).await?;
            }
            let keys = (&self.settings.key, &self.settings.delete_key);
            rights = timeout(GREETING_TIME, greeting::rights(&mut connection, &mut opened, keys))
                .await??;
        }
        if rights == Rights::Nothing {
            self.metrics.refused("wrong_key");
            return Ok(());
        }
        loop {
            let head = message::receive_head(&mut connection, MOST_REQUEST_BYTES);
            let head = timeout(IDLE_TIME, head).await??;
            self.take(&mut connection, None, head, rights).await?;
        }
    }

    /// Receives the rest of one call, and sends its answer.
    async fn take(
        &self,
        connection: &mut Connection,
        unproved: Option<&mut Opened>,
        (call, pending): (Call, Pending),
        rights: Rights,
    ) -> io::Result<()> {
        let (began, is_checked) = (Instant::now(), Call::is_checked(&call));
        let _incoming = self.bays.iter().find_map(|(bay, _)| match &call {
            Call::Disk(disk, request) => bay.expect(*disk, request, pending.bytes),
            Call::Census => None,
        });
        let _room_for_request = room_in(&self.incoming, pending.bytes as u64).await;
        let body = match call {
            Call::Disk(_, Request::Put { .. }) => {
                Body::Framed(message::receive_object(connection, pending).await?)
            }
            _ => Body::Plain(message::receive_body(connection, pending, is_checked).await?),
        };
        let Call::Disk(disk, request) = call else {
            let census = self.bays.iter().filter_map(|(bay, _)| bay.describe()).collect();
            return message::send(connection, &Answer::Census(census), &Payload::new(), true).await;
        };
        let name = request.name();
        let mut caller = Caller { connection, unproved, rights };
        let answer = self.answer(disk, request, body, &mut caller).await;
        let (reply, body, _room_for_reply) = match answer {
            Ok(((reply, body), room)) => (Ok(reply), body, room),
            Err(error) => (Err(error), Payload::new(), None),
        };
        self.metrics.called(name, &reply, began, (pending.bytes, body.content_length()));
        message::send(connection, &Answer::Disk(reply), &body, is_checked).await
    }

    /// The reply holds its room until it has been sent.
    async fn answer(
        &self,
        disk: DiskId,
        request: Request,
        body: Body,
        caller: &mut Caller<'_>,
    ) -> Result<((Reply, Payload), Option<Turn>)> {
        let mut room = None;
        match &request {
            Request::Get { volume, name, range, may_decline } => {
                if range.end > MAX_OBJECT_BYTES as u64 {
                    let room = room_in(&self.outgoing, OPEN_READ_BYTES).await;
                    let range = range.start..range.start.saturating_add(OPEN_READ_BYTES);
                    let first = Request::Get {
                        volume: *volume,
                        name: name.clone(),
                        range,
                        may_decline: *may_decline,
                    };
                    let answer =
                        self.call(disk, first, Body::Plain(Payload::new()), caller).await?;
                    if (answer.1.content_length() as u64) < OPEN_READ_BYTES {
                        return Ok((answer, room));
                    }
                }
                let bytes = range.end.min(MAX_OBJECT_BYTES as u64).saturating_sub(range.start);
                room = match may_decline {
                    true => Some(self.outgoing.try_enter(bytes).ok_or(Error::Busy)?),
                    false => caller.wait_for(room_in(&self.outgoing, bytes)).await?,
                };
            }
            Request::Delete { .. } if caller.rights != Rights::Delete => {
                return Err(Error::needs_delete_key());
            }
            _ => {}
        }
        Ok((self.call(disk, request, body, caller).await?, room))
    }

    async fn call(
        &self,
        disk: DiskId,
        request: Request,
        body: Body,
        caller: &mut Caller<'_>,
    ) -> Result<(Reply, Payload)> {
        let found = self.bays.iter().find(|(bay, _)| bay.id() == Some(disk));
        let (bay, turns) = found.ok_or(Error::NoSuchDisk { disk })?;
        let turns = &turns[kind_of(&request)];
        if matches!(request, Request::Get { may_decline: true, .. })
            && turns.available_permits() == 0
        {
            return Err(Error::Busy);
        }
        let turn = timeout(QUEUE_TIME, turns.acquire());
        let turn = match request {
            Request::Get { .. } => caller.wait_for(turn).await?,
            _ => turn.await,
        };
        let _turn = turn.map_err(|_| Error::unavailable("it is overloaded, or hangs"))?;
        let sender = if caller.rights == Rights::Delete { Sender::Deleter } else { Sender::Writer };
        bay.pass_on(disk, request, body, sender).await
    }
}
