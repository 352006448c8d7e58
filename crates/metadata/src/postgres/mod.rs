//! An engine on one PostgreSQL primary with a synchronous standby.
//!
//! Invariant (fresh): a primary that has been replaced goes on answering, so every read is followed
//! by a record in the log, which only the true primary can have a standby acknowledge.
//!
//! There is no guard, so a standby that returns with an old disk can still lose a write.

mod primary;

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, future};
use tokio::time::Instant;
use tokio_postgres::types::ToSql;
use tokio_postgres::{Row, Statement};

use self::primary::{Connection, Primary};
use crate::engine::{Change, Engine, Entry, Verdict};
use crate::etcd::lane::{Batch, Lane};
use crate::{MAX_OPERATIONS, Partition, Result, Version};

/// Calls are batched as they are for etcd.
pub struct PostgresEngine {
    primary: Arc<Primary>,
    gets: Arc<Lane<Gets>>,
    commits: Arc<Lane<Commits>>,
}

impl PostgresEngine {
    /// Takes the connection string of each server, and makes the table if there is none.
    pub async fn connect(servers: Vec<String>) -> Result<Arc<dyn Engine>> {
        let primary = Arc::new(Primary::find(servers).await?);
        Ok(Arc::new(Self {
            gets: Lane::new(primary.clone(), Default::default()),
            commits: Lane::new(primary.clone(), Default::default()),
            primary,
        }))
    }
}

#[async_trait]
impl Engine for PostgresEngine {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        self.gets.call((partition, keys)).await
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        let (start, end) = (range.start.to_vec(), range.end.to_vec());
        let (partition, limit) = (i32::from(partition.0), limit.min(i32::MAX as usize) as i64);
        let parameters: Parameters =
            vec![Arc::new(partition), Arc::new(start), Arc::new(end), Arc::new(limit)];
        let rows = read(&self.primary, |connection| &connection.scan, parameters).await?;
        let keyed = |row: &Row| Some((Bytes::copy_from_slice(row.get(2)), entry(row)?));
        Ok(rows.iter().filter_map(keyed).collect())
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        self.commits.call((partition, change)).await
    }
}

type Parameters = Vec<Arc<dyn ToSql + Send + Sync>>;

async fn read(
    primary: &Primary,
    statement: fn(&Connection) -> &Statement,
    parameters: Parameters,
) -> Result<Vec<Row>> {
    let began = Instant::now();
    loop {
        let parameters = parameters.clone();
        let attempt = primary.once(began, move |connection| {
            async move {
                let parameters: Vec<_> =
                    parameters.iter().map(|it| &**it as &(dyn ToSql + Sync)).collect();
                // Both are sent at once, in this order.
                let query = connection.client.query(statement(connection), &parameters);
                Ok(future::try_join(query, connection.confirm()).await?.0)
            }
            .boxed()
        });
        if let Some(rows) = attempt.await? {
            return Ok(rows);
        }
    }
}

fn entry(row: &Row) -> Option<Entry> {
    let version = Version(row.get::<_, Option<&[u8]>>(0)?.try_into().ok()?);
    Some(Entry { version, value: Bytes::copy_from_slice(row.get(1)) })
}

#[derive(Default)]
struct Gets {
    partitions: Vec<i32>,
    keys: Vec<Vec<u8>>,
    counts: Vec<usize>,
}

impl Batch for Gets {
    type Server = Primary;
    type Call = (Partition, Vec<Bytes>);
    type Answer = Vec<Option<Entry>>;

    fn try_add(&mut self, (partition, keys): &Self::Call) -> bool {
        let fits = self.keys.len() + keys.len() <= 2 * MAX_OPERATIONS;
        if fits {
            self.partitions.extend(keys.iter().map(|_| i32::from(partition.0)));
            self.keys.extend(keys.iter().map(|key| key.to_vec()));
            self.counts.push(keys.len());
        }
        fits
    }

    async fn send(self, primary: &Primary) -> Result<Vec<Self::Answer>> {
        let parameters: Parameters = vec![Arc::new(self.partitions), Arc::new(self.keys)];
        let rows = read(primary, |connection| &connection.get, parameters).await?;
        let mut entries = rows.iter().map(entry);
        Ok(self.counts.iter().map(|&count| entries.by_ref().take(count).collect()).collect())
    }
}

/// They run in turn, in one transaction.
#[derive(Default)]
struct Commits {
    changes: Vec<(Partition, Change)>,
    operations: usize,
}

impl Batch for Commits {
    type Server = Primary;
    type Call = (Partition, Change);
    type Answer = Verdict;

    fn try_add(&mut self, call: &Self::Call) -> bool {
        let operations = self.operations + 1 + call.1.writes.len();
        let fits = operations <= 2 * MAX_OPERATIONS;
        if fits {
            self.changes.push(call.clone());
            self.operations = operations;
        }
        fits
    }

    async fn send(self, primary: &Primary) -> Result<Vec<Verdict>> {
        let mut verdicts = vec![Verdict::Unknown; self.changes.len()];
        let mut changes: Vec<_> = self.changes.into_iter().enumerate().collect();
        // Partitions are locked in one order, so that batches cannot deadlock.
        changes.sort_by_key(|(_, (partition, _))| *partition);
        let attempt = primary.once(Instant::now(), move |connection| {
            async move {
                connection.client.batch_execute("begin").await?;
                let mut sent = futures::stream::FuturesOrdered::new();
                for (place, (partition, change)) in &changes {
                    sent.push_back(apply(connection, *place, *partition, change));
                }
                let applied: Vec<_> = futures::TryStreamExt::try_collect(sent).await?;
                // A batch of conflicts writes nothing, but they too must be the true primary's.
                future::try_join(connection.confirm(), connection.client.batch_execute("commit"))
                    .await?;
                Ok(applied)
            }
            .boxed()
        });
        for (place, verdict) in attempt.await?.into_iter().flatten() {
            verdicts[place] = verdict;
        }
        Ok(verdicts)
    }
}

async fn apply(
    connection: &Connection,
    place: usize,
    partition: Partition,
    change: &Change,
) -> Result<(usize, Verdict), tokio_postgres::Error> {
    let conditions = change
        .conditions
        .iter()
        .map(|(key, version)| (&key[..], version.as_ref().map(|version| &version.0[..])));
    let (condition_keys, versions): (Vec<_>, Vec<_>) = conditions.unzip();
    let (write_keys, values): (Vec<_>, Vec<_>) =
        change.writes.iter().map(|(key, value)| (&key[..], value.as_deref())).unzip();
    let (partition, version) = (i32::from(partition.0), &change.version.0[..]);
    let parameters: [&(dyn ToSql + Sync); 6] =
        [&partition, &version, &condition_keys, &versions, &write_keys, &values];
    let applied = connection.client.query_one(&connection.apply, &parameters).await?.get(0);
    Ok((place, if applied { Verdict::Committed } else { Verdict::Conflict }))
}
