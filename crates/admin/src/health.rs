//! Probes for load balancers and for whoever restarts nodes. Each answers 200 or 503, in text.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use futures::future;
use serde::Serialize;
use tessera_metadata::{Key, Partition};
use tokio::time::{Instant, timeout};

use crate::{Admin, Node, Role};

const PATIENCE: Duration = Duration::from_secs(3);
/// For a question that a probe can do without.
const SHORT_PATIENCE: Duration = Duration::from_millis(250);

/// How many partitions the readiness probe tries.
const TRIED_PARTITIONS: usize = 3;

type Verdict = Result<&'static str, (StatusCode, String)>;

/// Both engines and the legacy hub, as this node has just found them.
#[derive(Serialize)]
pub(crate) struct Health {
    groups: Vec<GroupHealth>,
    cells: Vec<CellHealth>,
    problems: Vec<String>,
}

#[derive(Serialize)]
struct GroupHealth {
    #[serde(flatten)]
    answer: Answer,
    partitions: usize,
}

#[derive(Serialize)]
struct CellHealth {
    #[serde(flatten)]
    answer: Answer,
    is_writable: bool,
}

#[derive(Serialize)]
struct Answer {
    /// As in [`Node::unreached`].
    name: String,
    seconds: f64,
    problem: Option<String>,
}

impl Answer {
    async fn to(name: String, question: impl Future<Output = Result<(), String>>) -> Self {
        let began = Instant::now();
        let problem = question.await.err();
        Self { name, seconds: began.elapsed().as_secs_f64(), problem }
    }
}

/// The probes that are cheap enough to be open to anyone, on both addresses.
pub(crate) fn probes() -> Router<Admin> {
    Router::new().route("/health/live", get(async || "live\n")).route("/health/ready", get(ready))
}

/// The same on the clients' address, without the reasons. Those name engines and the legacy hub.
pub(crate) fn probes_for_clients() -> Router<Admin> {
    probes().layer(map_response(async |answer: Response| match answer.status() {
        StatusCode::SERVICE_UNAVAILABLE => {
            refusal("not ready: the same probe on the admin address says why").into_response()
        }
        _ => answer,
    }))
}

/// The probes that look at the whole store, on the admin address only.
pub(crate) fn cluster_probes() -> Router<Admin> {
    Router::new().route("/health/cluster", get(cluster)).route("/health/removable", get(removable))
}

async fn ready(State(admin): State<Admin>) -> Verdict {
    admin.watch.check().await.map_err(refusal)?;
    // Only a node without a legacy hub can become wrong because another node has started.
    if admin.migration.is_none() {
        let _last_result_stands = timeout(SHORT_PATIENCE, admin.attachment.check()).await;
    }
    if let Some(objection) = admin.objection() {
        return Err(refusal(objection));
    }
    admin.reach_metadata().await.map(|()| "ready\n").map_err(refusal)
}

async fn cluster(State(admin): State<Admin>) -> Verdict {
    match &admin.problems().await[..] {
        [] => Ok("healthy\n"),
        problems => Err(refusal(problems.join("\n"))),
    }
}

async fn removable(State(admin): State<Admin>) -> Verdict {
    let (this, nodes) = (admin.this_node(), admin.nodes().await.map_err(refusal)?);
    let is_covered = |role| nodes.iter().any(|node| node.name != this.name && node.is_live(role));
    match this.roles.iter().find(|&&role| !is_covered(role)) {
        None => Ok("removable\n"),
        Some(Role::Gateway) => Err(refusal("no other gateway is ready")),
        Some(Role::Worker) => Err(refusal("no other worker is ready")),
    }
}

fn refusal(reason: impl std::fmt::Display) -> (StatusCode, String) {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{reason}\n"))
}

#[tessera_runtime::boxed]
impl Admin {
    /// Why clients should not be sent to this node, as far as it knows without asking an engine.
    pub fn objection(&self) -> Option<String> {
        let draining = self.is_draining().then(|| "this node is draining".to_owned());
        draining
            .or_else(|| self.watch.check_confirmed().err().map(|error| error.to_string()))
            .or_else(|| self.cell_left_out())
            .or_else(|| self.name_problem())
            .or_else(|| self.attachment.objection())
    }

    fn cell_left_out(&self) -> Option<String> {
        self.store.objects().check_none_left_out().err().map(|error| error.to_string())
    }

    /// Fails unless the metadata store answers. One partition is enough: if an etcd group is down,
    /// no other node would do any better.
    async fn reach_metadata(&self) -> Result<(), String> {
        if self.has_metadata_answered() && self.store.metadata().silent_groups().is_empty() {
            return Ok(());
        }
        let partitions = self.store.metadata().partitions().take(TRIED_PARTITIONS);
        let reads = partitions.map(|partition| Box::pin(self.read_from(partition)));
        future::select_ok(reads).await.map(drop)
    }

    /// What is wrong with either engine or with the legacy hub, as seen from this node.
    pub(crate) async fn problems(&self) -> Vec<String> {
        self.health().await.problems
    }

    pub(crate) async fn health(&self) -> Health {
        let (mut health, legacy) = tokio::join!(self.health_of_engines(), self.legacy_problems());
        health.problems.extend(legacy);
        health
    }

    /// Readiness ignores the legacy hub's health, since every node would fail it at once.
    async fn legacy_problems(&self) -> Vec<String> {
        match (self.attachment.objection(), &self.migration) {
            (Some(objection), _) => vec![objection],
            (None, None) => match &self.bucket_takeover {
                Some(takeover) => Vec::from_iter(takeover.unreachable().await),
                None => Vec::new(),
            },
            (None, Some(migration)) => {
                let health = migration.legacy_health(true).await;
                health.unreachable.into_iter().chain(health.denies).collect()
            }
        }
    }

    async fn health_of_engines(&self) -> Health {
        let (metadata, objects) = (self.store.metadata(), self.store.objects());
        // The partitions of a group fail together.
        let mut held = BTreeMap::new();
        for partition in metadata.partitions() {
            held.entry(metadata.group_of(partition)).or_insert((partition, 0)).1 += 1;
        }
        let groups =
            future::join_all(held.into_iter().map(async |(number, (first, partitions))| {
                GroupHealth {
                    answer: Answer::to(format!("etcd group {number}"), self.read_from(first)).await,
                    partitions,
                }
            }));
        let cells = future::join_all(objects.cells().map(async |cell| {
            let name = format!("cell {}", cell.0);
            let question = async {
                match timeout(PATIENCE, objects.recheck_cell(cell)).await {
                    Ok(answer) => answer.map_err(|error| format!("{name}: {error}")),
                    Err(_) => Err(format!("{name} of the object store does not answer")),
                }
            };
            CellHealth {
                answer: Answer::to(name.clone(), question).await,
                is_writable: objects.is_writable(cell),
            }
        }));
        // What this finds is remembered, and `groups` report a metadata store that fails it.
        let left_out = timeout(PATIENCE, self.watch.check_none_left_out());
        let (groups, cells, of_engine, _) =
            tokio::join!(groups, cells, metadata.problems(), left_out);

        let mut problems = Vec::from_iter(self.name_problem());
        problems.extend(self.cell_left_out());
        problems.extend(of_engine);
        if let Some(first) = groups.iter().find_map(|it| it.answer.problem.as_ref()) {
            let failing = groups.iter().filter(|it| it.answer.problem.is_some());
            let failing: usize = failing.map(|it| it.partitions).sum();
            problems
                .push(format!("{failing} of {} partitions: {first}", metadata.partitions().len()));
        }
        problems.extend(cells.iter().filter_map(|it| it.answer.problem.clone()));
        Health { groups, cells, problems }
    }

    /// Fails unless this partition answers in a few seconds.
    pub(crate) async fn read_from(&self, partition: Partition) -> Result<(), String> {
        match timeout(PATIENCE, self.store.metadata().get(&Key::<Node>::new(partition))).await {
            Ok(read) => read.map(drop).map_err(|error| error.to_string()),
            Err(_) => Err("the metadata store does not answer".to_owned()),
        }
    }
}
