//! Connections to whichever server is the primary.

use std::time::Duration;

use futures::{FutureExt, future};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::{Client, NoTls, Statement};

use crate::{Error, Result};

/// A failover, with room to spare.
const DEADLINE: Duration = Duration::from_secs(60);
/// A server that is silent for this long may be frozen, so the primary is looked for again.
const PATIENCE: Duration = Duration::from_secs(2);
const CONNECT_PATIENCE: Duration = Duration::from_millis(250);
const PAUSE: Duration = Duration::from_millis(50);

const GET: &str = "select r.version, r.value
    from unnest($1::integer[], $2::bytea[]) with ordinality wanted (partition, key, place)
    left join lateral (
        select version, value from records
        where partition = wanted.partition and key = wanted.key limit 1
    ) r on true order by place";
const SCAN: &str = "select version, value, key from records
    where partition = $1 and key >= $2 and key < $3 order by key limit $4";
const APPLY: &str = "select apply($1, $2, $3, $4, $5, $6)";

pub(super) struct Connection {
    pub(super) client: Client,
    pub(super) get: Statement,
    pub(super) scan: Statement,
    pub(super) apply: Statement,
}

impl Connection {
    /// Returns once a standby has confirmed that this server is still the primary.
    pub(super) async fn confirm(&self) -> Result<(), tokio_postgres::Error> {
        self.client.batch_execute("select pg_logical_emit_message(true, '', '')").await
    }
}

pub(super) struct Primary {
    servers: Vec<String>,
    idle: Mutex<Vec<Connection>>,
}

impl Primary {
    pub(super) async fn find(servers: Vec<String>) -> Result<Self> {
        let attempts = servers.iter().map(|server| connect(server).boxed());
        let (client, _) = future::select_ok(attempts).await.map_err(unavailable)?;
        client.batch_execute(include_str!("schema.sql")).await.map_err(unavailable)?;
        Ok(Self { servers, idle: Mutex::default() })
    }

    /// Runs `work` at most once. `None` means that it failed, or may yet take effect.
    pub(super) async fn once<T>(
        &self,
        began: Instant,
        work: impl for<'a> FnOnce(
            &'a Connection,
        ) -> future::BoxFuture<'a, Result<T, tokio_postgres::Error>>,
    ) -> Result<Option<T>> {
        let connection = self.connection(began).await?;
        match timeout(PATIENCE, work(&connection)).await {
            Ok(Ok(answer)) => {
                self.idle.lock().push(connection);
                Ok(Some(answer))
            }
            _ => {
                self.idle.lock().clear();
                sleep(PAUSE).await;
                Ok(None)
            }
        }
    }

    async fn connection(&self, began: Instant) -> Result<Connection> {
        while began.elapsed() < DEADLINE {
            if let Some(idle) = self.idle.lock().pop() {
                return Ok(idle);
            }
            let attempts = self.servers.iter().map(|server| open(server).boxed());
            match timeout(CONNECT_PATIENCE, future::select_ok(attempts)).await {
                Ok(Ok((connection, _))) => return Ok(connection),
                _ => sleep(PAUSE).await,
            }
        }
        Err(unavailable("PostgreSQL has no primary"))
    }
}

async fn connect(server: &str) -> Result<Client, tokio_postgres::Error> {
    let settings = format!("{server} target_session_attrs=read-write");
    let (client, connection) = tokio_postgres::connect(&settings, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn open(server: &str) -> Result<Connection, tokio_postgres::Error> {
    let client = connect(server).await?;
    let (get, scan, apply) =
        tokio::try_join!(client.prepare(GET), client.prepare(SCAN), client.prepare(APPLY))?;
    Ok(Connection { client, get, scan, apply })
}

fn unavailable(cause: impl std::fmt::Debug) -> Error {
    Error::Unavailable { cause: format!("{cause:?}") }
}
