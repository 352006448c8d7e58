//! The disk server's end of the wire. Each disk's limits are in `lanes.rs`.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::registry::Registry;
use tessera_objects::Payload;
use tessera_runtime::{Gate, Turn};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::caller::Caller;
use super::greeting::{self, Opened, Rights};
use super::lanes::{Lanes, Queued};
use super::message::Pending;
use super::metrics::Metrics;
use super::{Answer, Call, Connection, Key, Stream, buffered, message};
use crate::holder::Body;
use crate::{Bay, DiskId, Error, MAX_OBJECT_BYTES, Reply, Request, Result};

const GREETING_TIME: Duration = Duration::from_secs(5);
const IDLE_TIME: Duration = Duration::from_secs(120);
/// How long a call other than a write may wait for its turn at a disk.
const QUEUE_TIME: Duration = Duration::from_secs(60);
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
const MOST_REQUEST_BYTES: usize = 4096;
/// A read with no end is usually of a manifest. Only if it is longer than this is room made for any object.
const OPEN_READ_BYTES: u64 = 4 << 20;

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
    /// For the bytes of calls under way. Each disk has a share of its own, and further calls wait.
    pub memory_bytes: u64,
}

/// Serves any number of disks at one address.
pub struct Server {
    bays: Vec<(Arc<Bay>, Lanes)>,
    settings: ServerSettings,
    /// Memory for the bodies of calls that name none of its disks. They come in one at a time.
    strays: Gate,
    metrics: Metrics,
}

#[tessera_runtime::boxed]
impl Server {
    /// The most threads that the calls to one disk can block.
    pub const THREADS_FOR_ONE_DISK: usize = 218;

    /// A server of whatever disks are in these bays. Someone else must [tend](Bay::tend) them.
    pub fn new(bays: &[Arc<Bay>], settings: ServerSettings) -> Arc<Self> {
        let metrics = Metrics::default();
        let bays = bays.iter().cloned().zip(Lanes::of(bays.len(), settings.memory_bytes)).collect();
        Arc::new(Self { bays, settings, strays: Gate::new(1), metrics })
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
        let found = match &call {
            Call::Disk(disk, request) => self.find(*disk).map(|found| (*disk, request, found)),
            Call::Census | Call::IsQueued(..) => None,
        };
        let (bytes, mut queued) = (pending.bytes as u64, None);
        let _incoming = found.and_then(|(disk, it, (bay, _))| bay.expect(disk, it, pending.bytes));
        let _room_for_request = match found {
            Some((_, request @ Request::Put { name, gives_way, .. }, (_, lanes))) => {
                queued = Some(lanes.queue(name));
                if *gives_way {
                    lanes.giving_way.wait(bytes).await;
                }
                let room = lanes.behind_writes(lanes.memory_for(request).take(bytes)).await;
                // Its body stands before any answer, so only hanging up can refuse it.
                room.ok_or_else(|| io::Error::other("the disk's writes hang"))?
            }
            Some((_, request, (_, lanes))) => lanes.memory_for(request).take(bytes).await,
            None => self.strays.room_for(bytes).await,
        };
        let body = match call.is_write() {
            true => Body::Framed(message::receive_object(connection, pending).await?),
            false => Body::Plain(message::receive_body(connection, pending, is_checked).await?),
        };
        let (disk, request) = match call {
            Call::Disk(disk, request) => (disk, request),
            Call::Census => {
                let census = self.bays.iter().filter_map(|(bay, _)| bay.describe()).collect();
                let answer = Answer::Census(census);
                return message::send(connection, &answer, &Payload::new(), true).await;
            }
            Call::IsQueued(disk, name) => {
                let answer =
                    Answer::IsQueued(self.find(disk).is_some_and(|it| it.1.is_queued(&name)));
                return message::send(connection, &answer, &Payload::new(), true).await;
            }
        };
        let (name, is_read) = (request.name(), matches!(request, Request::Get { .. }));
        let mut caller = Caller { connection, unproved, rights };
        let answer = match queued {
            Some(queued) => {
                let written = self.write(disk, request, (body, bytes), queued, &mut caller).await;
                written.map(|answer| (answer, None))
            }
            None => self.answer(disk, request, body, &mut caller).await,
        };
        let (reply, body, _room_for_reply) = match answer {
            Ok(((reply, body), room)) => (Ok(reply), body, room),
            Err(error) => (Err(error), Payload::new(), None),
        };
        if is_read && let Some((_, lanes)) = self.find(disk) {
            lanes.giving_way.note_read(body.content_length(), began.elapsed());
        }
        self.metrics.called(name, &reply, began, (pending.bytes, body.content_length()));
        message::send(connection, &Answer::Disk(reply), &body, is_checked).await
    }

    fn find(&self, disk: DiskId) -> Option<&(Arc<Bay>, Lanes)> {
        self.bays.iter().find(|(bay, _)| bay.id() == Some(disk))
    }

    async fn write(
        &self,
        disk: DiskId,
        request: Request,
        (body, bytes): (Body, u64),
        queued: Queued<'_>,
        caller: &mut Caller<'_>,
    ) -> Result<(Reply, Payload)> {
        let (bay, lanes) = self.find(disk).ok_or(Error::NoSuchDisk { disk })?;
        let passage = caller.wait_for(lanes.behind_writes(lanes.writes.enter(bytes))).await?;
        let passage = passage.ok_or_else(|| Error::unavailable("its writes hang"))?;
        // It may have left while it waited for memory.
        if caller.has_left() {
            return Err(Error::Busy);
        }
        drop(queued);
        let answer = bay.pass_on(disk, request, body, caller.sender()).await;
        passage.end(answer.is_ok());
        answer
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
                let (_, lanes) = self.find(disk).ok_or(Error::NoSuchDisk { disk })?;
                let memory = lanes.memory_for(&request);
                if range.end > MAX_OBJECT_BYTES as u64 {
                    let room = caller.wait_for(memory.take(OPEN_READ_BYTES)).await?;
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
                    true => Some(memory.try_take(bytes).ok_or(Error::Busy)?),
                    false => caller.wait_for(memory.take(bytes)).await?,
                };
            }
            Request::Delete { .. } | Request::Follow { erases: Some(_), .. }
                if caller.rights != Rights::Delete =>
            {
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
        let (bay, lanes) = self.find(disk).ok_or(Error::NoSuchDisk { disk })?;
        let turns = lanes.turns_for(&request);
        if matches!(request, Request::Get { may_decline: true, .. })
            && turns.available_permits() == 0
        {
            return Err(Error::Busy);
        }
        let turn = caller.wait_for(timeout(QUEUE_TIME, turns.acquire())).await?;
        let _turn = turn.map_err(|_| Error::unavailable("it is overloaded, or hangs"))?;
        bay.pass_on(disk, request, body, caller.sender()).await
    }
}
