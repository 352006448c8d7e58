//! The engine for clusters: partitions dealt out over independent etcd groups.
//!
//! A call waits in a [`lane`], travels in one of the [`batches`], and is steered by its [`group`]
//! to a [`member`] that answers; most reads are [`unanimous`] instead. All of this is safe only if
//! every start of a member passes the [guard](crate::guard).

pub(crate) mod batches;
mod group;
mod lane;
pub(crate) mod member;
mod metrics;
mod unanimous;
mod wire;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use self::batches::{Commits, Gets, Scans};
use self::group::{Freshness, Group};
use self::lane::Lane;
pub use self::member::EtcdTls;
use self::member::Member;
use self::metrics::Metrics;
use crate::engine::{Change, Engine, Entry, Verdict};
use crate::{BucketedEngine, Error, Partition, Result};

/// How long a group may take: many elections, or a restart of all its members.
const DEADLINE: Duration = Duration::from_secs(20);

/// The same with the wait in a lane. It is longer, so that the group's own error is reported.
const CALL_DEADLINE: Duration = Duration::from_secs(22);

/// Where the etcd groups are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdSettings {
    /// The client URLs of each group's members. The number and order of groups never change.
    pub groups: Vec<Vec<String>>,
    /// Tables to keep [several records to a key](BucketedEngine). The list never changes.
    #[serde(default)]
    pub bucketed_tables: Vec<String>,
    /// Needed for `https://` URLs.
    pub tls: Option<EtcdTls>,
}

/// An [`Engine`] on etcd. Partition `p` lives in group `p` modulo the number of groups.
#[derive(Clone)]
pub struct EtcdEngine {
    groups: Arc<[Lanes]>,
    freshness: Freshness,
    metrics: Metrics,
}

/// Reads do not queue behind commits, nor gets behind scans.
struct Lanes {
    gets: Arc<Lane<Gets>>,
    scans: Arc<Lane<Scans>>,
    commits: Arc<Lane<Commits>>,
}

impl EtcdEngine {
    /// Reaches every group, and checks that each has the place and the format that it had at first.
    pub async fn connect(settings: EtcdSettings) -> Result<Arc<dyn Engine>> {
        if settings.groups.is_empty() || settings.groups.iter().any(Vec::is_empty) {
            let cause = "name at least one etcd group, and a member of each".into();
            return Err(Error::Misconfigured { cause });
        }
        let metrics = Metrics::default();
        let bucketing: String =
            settings.bucketed_tables.iter().map(|table| format!(" bucketing {table}")).collect();
        let join = async |number: usize| {
            let members =
                settings.groups[number].iter().map(|url| Member::new(url, settings.tls.as_ref()));
            let members = members.collect::<Result<_>>()?;
            let place =
                format!("etcd group {} of {}{bucketing}", number + 1, settings.groups.len());
            let group = Arc::new(Group::join(members, place, DEADLINE, metrics.clone()).await?);
            Result::Ok(Lanes {
                gets: Lane::new(group.clone(), metrics.gets.clone()),
                scans: Lane::new(group.clone(), metrics.scans.clone()),
                commits: Lane::new(group, metrics.commits.clone()),
            })
        };
        let groups = future::try_join_all((0..settings.groups.len()).map(join)).await?;
        Ok(Arc::new(BucketedEngine::new(
            Arc::new(Self { groups: groups.into(), freshness: Freshness::Linearizable, metrics }),
            &settings.bucketed_tables,
        )))
    }

    fn lanes(&self, partition: Partition) -> &Lanes {
        &self.groups[usize::from(partition.0) % self.groups.len()]
    }
}

#[async_trait]
impl Engine for EtcdEngine {
    async fn get_many(&self, partition: Partition, keys: Vec<Bytes>) -> Result<Vec<Option<Entry>>> {
        let call = self.lanes(partition).gets.call((partition, keys, self.freshness));
        timeout(CALL_DEADLINE, call).await.map_err(|_| too_slow())??
    }

    async fn scan(
        &self,
        partition: Partition,
        range: Range<Bytes>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Entry)>> {
        // To etcd, a limit of zero is no limit.
        if limit == 0 {
            return Ok(Vec::new());
        }
        let call = self.lanes(partition).scans.call((partition, range, limit, self.freshness));
        timeout(CALL_DEADLINE, call).await.map_err(|_| too_slow())??
    }

    async fn commit(&self, partition: Partition, change: Change) -> Result<Verdict> {
        let call = self.lanes(partition).commits.call((partition, change));
        timeout(CALL_DEADLINE, call).await.unwrap_or(Ok(Verdict::Unknown))
    }

    fn glancing(&self) -> Option<Arc<dyn Engine>> {
        Some(Arc::new(Self { freshness: Freshness::Glance, ..self.clone() }))
    }

    fn register_metrics(&self, registry: &mut Registry) {
        self.metrics.register(registry);
    }
}

fn too_slow() -> Error {
    Error::Unavailable { cause: "etcd did not answer in time".into() }
}
