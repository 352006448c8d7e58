//! The node's end of the wire. Connections are kept for the next call, and a call that is dropped closes its own.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_objects::Payload;
use tessera_runtime::{headway, tcp};
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::{Answer, Call, Connection, Key, buffered, greeting, message};
use crate::{
    Connector, Description, Disk, DiskId, DiskRecord, Error, Line, MAX_OBJECT_BYTES, Reply,
    Request, Result,
};

const CONNECT_TIME: Duration = Duration::from_secs(5);
/// A longer one has met a lost packet or a server that stands still, which says nothing of the next.
const LONGEST_USUAL_HANDSHAKE: Duration = Duration::from_millis(20);
/// Callers that have somewhere else to turn give up far sooner. A write has no such limit, since it may
/// wait in a long queue. Its caller sets one, and goes by the [`headway`] that is noted meanwhile.
const CALL_TIME: Duration = Duration::from_secs(300);
/// Half of what the server allows.
const IDLE_TIME: Duration = Duration::from_secs(60);
const MOST_IDLE_FOR_ONE_SERVER: usize = 64;

/// What a node needs in order to call disk servers.
#[derive(Clone, Debug)]
pub struct ClientSettings {
    /// The store's key.
    pub key: Key,
    /// The second key, without which it cannot delete.
    pub delete_key: Option<Key>,
    /// The certificates, in PEM, that vouch for servers whose addresses begin with `tls://`.
    pub authorities: Option<String>,
}

/// Reaches disks through their servers. Clones share the connections.
#[derive(Clone)]
pub struct WireConnector(Arc<Shared>);

struct Shared {
    settings: ClientSettings,
    tls: Option<TlsConnector>,
    idle: Mutex<Idle>,
}

struct Idle {
    /// By address, with the most recently used last.
    connections: HashMap<String, Vec<(Instant, Connection)>>,
    swept_at: Instant,
    /// A moving average of how long TCP has taken to connect, to any server.
    handshake: Duration,
}

struct WireLine {
    connector: WireConnector,
    address: String,
    id: DiskId,
}

/// Whether a server's address asks for TLS, and its `HOST:PORT`.
pub fn authority_of(address: &str) -> Result<(bool, &str)> {
    let (scheme, authority) = address.split_once("://").unwrap_or(("tcp", address));
    let has_port = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok();
    match scheme {
        "tcp" | "tls" if authority.rsplit_once(':').is_some_and(has_port) => {
            Ok((scheme == "tls", authority))
        }
        _ => Err(Error::invalid(format!("{address:?} is not tcp://HOST:PORT or tls://HOST:PORT"))),
    }
}

fn trusting(authorities: &str) -> Result<TlsConnector> {
    let wrong =
        |error: String| Error::invalid(format!("the disks' authority is unusable: {error}"));
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(authorities.as_bytes()) {
        let certificate = certificate.map_err(|error| wrong(error.to_string()))?;
        roots.add(certificate).map_err(|error| wrong(error.to_string()))?;
    }
    if roots.is_empty() {
        return Err(wrong("it has no certificate in PEM".into()));
    }
    let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .map_err(|error| wrong(error.to_string()))?;
    Ok(Arc::new(config.with_root_certificates(roots).with_no_client_auth()).into())
}

#[tessera_runtime::boxed]
impl WireConnector {
    /// It connects to nothing yet.
    pub fn new(settings: ClientSettings) -> Result<Self> {
        let tls = settings.authorities.as_deref().map(trusting).transpose()?;
        let (connections, handshake) = Default::default();
        let idle = Mutex::new(Idle { connections, swept_at: Instant::now(), handshake });
        Ok(Self(Arc::new(Shared { settings, tls, idle })))
    }

    /// The labelled disks of the server at `address`. That needs no metadata store.
    pub async fn disks_at(&self, address: &str) -> Result<Vec<Description>> {
        match self.exchange(address, Call::Census, Payload::new()).await? {
            (Answer::Census(disks), _) => Ok(disks),
            _ => Err(Error::unavailable("it sent the wrong kind of reply")),
        }
    }

    async fn exchange(
        &self,
        address: &str,
        call: Call,
        body: Payload,
    ) -> Result<(Answer, Payload)> {
        if body.content_length() > MAX_OBJECT_BYTES {
            return Err(Error::invalid("the object is too large for a disk"));
        }
        let failed = |error: io::Error| Error::unavailable(format!("{address}: {error}"));
        let mut kept = self.take_idle(address);
        loop {
            let was_kept = kept.is_some();
            let (mut connection, is_sent) = match kept.take() {
                Some(connection) => (connection, false),
                None => {
                    limited(CONNECT_TIME, self.open(address, &call)).await.map_err(failed)??
                }
            };
            let unsent = (!is_sent).then_some(&body);
            let limit = if call.is_write() { Duration::MAX } else { CALL_TIME };
            match limited(limit, converse(&mut connection, &call, unsent)).await {
                Ok(answer) => {
                    self.keep(address, connection);
                    return Ok(answer);
                }
                // The server may have been restarted since. Every call is safe to repeat.
                Err(error) if was_kept && error.kind() != ErrorKind::TimedOut => {}
                Err(error) => return Err(failed(error)),
            }
        }
    }

    /// Also says whether the `first` call has gone with the greeting.
    async fn open(&self, address: &str, first: &Call) -> io::Result<Result<(Connection, bool)>> {
        let (wants_tls, authority) = authority_of(address).map_err(io::Error::other)?;
        let began = Instant::now();
        let stream = tcp::connect(authority).await?;
        self.note_handshake(began.elapsed());
        let mut connection = match (wants_tls, &self.0.tls) {
            (false, _) => buffered(stream),
            (true, None) => {
                return Ok(Err(Error::misconfigured(format!("{address} uses TLS; set `disk_ca`"))));
            }
            (true, Some(tls)) => {
                let host = authority.rsplit_once(':').map_or(authority, |(host, _)| host);
                let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
                buffered(tls.connect(name.map_err(io::Error::other)?, stream).await?)
            }
        };
        let ClientSettings { key, delete_key, .. } = &self.0.settings;
        let greeted =
            greeting::as_client(&mut connection, (key, delete_key.as_ref()), first).await?;
        Ok(greeted.map(|is_sent| (connection, is_sent)))
    }

    fn note_handshake(&self, took: Duration) {
        let usual = &mut self.0.idle.lock().handshake;
        *usual = (*usual * 3 + took.min(LONGEST_USUAL_HANDSHAKE)) / 4;
    }

    fn take_idle(&self, address: &str) -> Option<Connection> {
        let (used_at, connection) = self.0.idle.lock().connections.get_mut(address)?.pop()?;
        (used_at.elapsed() < IDLE_TIME).then_some(connection)
    }

    fn keep(&self, address: &str, connection: Connection) {
        let (now, mut idle) = (Instant::now(), self.0.idle.lock());
        if now - idle.swept_at > IDLE_TIME {
            idle.swept_at = now;
            idle.connections.retain(|_, kept| {
                kept.retain(|(used_at, _)| now - *used_at < IDLE_TIME);
                !kept.is_empty()
            });
        }
        let kept = idle.connections.entry(address.to_owned()).or_default();
        if kept.len() < MOST_IDLE_FOR_ONE_SERVER {
            kept.push((now, connection));
        }
    }
}

async fn limited<T>(limit: Duration, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(limit, work).await?
}

async fn converse(
    connection: &mut Connection,
    call: &Call,
    unsent_body: Option<&Payload>,
) -> io::Result<(Answer, Payload)> {
    match unsent_body {
        // The server reads it only once it has the memory.
        Some(body) if call.is_write() => {
            message::send_within(Duration::MAX, connection, call, body, call.is_checked()).await?;
        }
        Some(body) => message::send(connection, call, body, call.is_checked()).await?,
        None => {}
    }
    let (answer, pending) = message::receive_head(connection, MAX_OBJECT_BYTES).await?;
    Ok((answer, message::receive_body(connection, pending, call.is_checked()).await?))
}

impl Connector for WireConnector {
    fn connect(&self, record: &DiskRecord) -> Arc<dyn Disk> {
        let (connector, address) = (self.clone(), record.site.address.clone());
        Arc::new(WireLine { connector, address, id: record.id })
    }

    /// A new connection loses one round trip to its handshake, and about another to its slow start.
    fn time_to_connect(&self, record: &DiskRecord) -> Duration {
        let idle = self.0.idle.lock();
        match idle.connections.get(&record.site.address).and_then(|kept| kept.last()) {
            Some((used_at, _)) if used_at.elapsed() < IDLE_TIME => Duration::ZERO,
            _ => idle.handshake * 2,
        }
    }
}

#[tessera_runtime::boxed]
impl Line for WireLine {
    async fn call(&self, request: Request, body: Payload) -> Result<(Reply, Payload)> {
        let written = match &request {
            Request::Put { name, .. } if headway::is_watched() => Some(name.clone()),
            _ => None,
        };
        let exchange = self.connector.exchange(&self.address, Call::Disk(self.id, request), body);
        let answer = tokio::select! {
            biased;
            answer = exchange => answer?,
            () = self.note_headway(written.as_deref().unwrap_or_default()), if written.is_some() => {
                unreachable!("it never returns")
            }
        };
        match answer {
            (Answer::Disk(reply), body) => Ok((reply?, body)),
            _ => Err(Error::unavailable("it sent the wrong kind of reply")),
        }
    }
}

impl WireLine {
    /// Notes headway for as long as a write waits in a queue that moves. An older server hangs up on the question.
    async fn note_headway(&self, name: &str) {
        loop {
            sleep(headway::INTERVAL).await;
            let question = Call::IsQueued(self.id, name.to_owned());
            let answer = self.connector.exchange(&self.address, question, Payload::new());
            if let Ok((Answer::IsQueued(true), _)) = answer.await {
                headway::note();
            }
        }
    }
}
