//! The slowest recent requests of all gateways, with who made them and what they waited for.

use std::collections::{BTreeMap, HashMap};
use std::io;

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Kind, RepositoryName};
use tessera_runtime::phase::Phase;
use tessera_runtime::{Holder, Timestamp};
use tessera_store::RepositoryId;

use crate::phases::{Asked, Ended};
use crate::{Admin, Error, Result};

const MOST_SHOWN: usize = 1000;
const NODES_AT_ONCE: usize = 64;

pub(super) fn routes() -> Router<Admin> {
    Router::new().route("/api/slow", get(list))
}

/// Which requests to list.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    /// Only this user's.
    pub user: Option<String>,
    /// Only those to this repository.
    pub repository: Option<String>,
    /// Only those that ended at most so many seconds ago.
    pub within_seconds: Option<u64>,
    /// How many. It is 20 unless it is given.
    pub limit: Option<usize>,
}

/// A request that took 100 ms or more.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// The `x-request-id` of its answer.
    pub id: String,
    /// The gateway that served it.
    pub node: String,
    /// When it ended.
    pub ended_at: Timestamp,
    /// Its method and route.
    pub route: String,
    /// Its answer's status, unless its client left before that.
    pub status: Option<u16>,
    /// Whose token it showed, or its URL was issued to.
    pub user: Option<String>,
    /// The repository that its path or its download URL names.
    pub repository: Option<String>,
    /// How long it took.
    pub total_seconds: f64,
    /// How long it spent in each phase.
    pub seconds: BTreeMap<Phase, f64>,
}

/// The answer to a query for the slowest recent requests.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slow {
    /// The slowest first.
    pub requests: Vec<Request>,
    /// The gateways that did not answer.
    pub silent: Vec<String>,
}

/// One gateway's slow requests. Each has the `Holder` that it was charged to, instead of its user.
pub type OfOneNode = Vec<(Request, Option<Holder>)>;

/// Asks the gateway at a URL for [`Admin::slow_here`].
pub type AskNode =
    Box<dyn Fn(&str, &Wanted) -> BoxFuture<'static, io::Result<OfOneNode>> + Send + Sync>;

async fn list(State(admin): State<Admin>, Query(wanted): Query<Wanted>) -> Result<Json<Slow>> {
    let (mut found, mut silent) = (admin.slow_here(&wanted).await?, Vec::new());
    let (this, mut calls) = (admin.this_node().name, Vec::new());
    for node in admin.nodes().await?.into_iter().filter(|it| it.name != this) {
        match node.url.as_ref().zip(admin.0.ask_node.get()) {
            _ if node.url.is_none() => {}
            Some((url, ask)) => calls.push(futures::future::join(
                std::future::ready(node.name.clone()),
                ask(url, &wanted),
            )),
            None => silent.push(node.name),
        }
    }
    let mut answers = stream::iter(calls).buffered(NODES_AT_ONCE).boxed();
    while let Some((name, answer)) = answers.next().await {
        answer.map_or_else(|_| silent.push(name), |more| found.extend(more));
        keep_slowest(&mut found, &wanted);
    }
    // A request keeps only a hash of its user's name.
    let names = match (&wanted.user, found.is_empty()) {
        (None, false) => admin.accounts.tokens().await?.into_iter().map(|it| it.user).collect(),
        (user, _) => Vec::from_iter(user.clone()),
    };
    let names = names.into_iter().chain(["operator".to_owned()]);
    let names: HashMap<_, _> = names.map(|name| (Holder::account(&name), name)).collect();
    let name = |(request, holder): (Request, Option<Holder>)| Request {
        user: holder.and_then(|holder| names.get(&holder).cloned()),
        ..request
    };
    Ok(Json(Slow { requests: found.into_iter().map(name).collect(), silent }))
}

fn keep_slowest(found: &mut OfOneNode, wanted: &Wanted) {
    found.sort_by(|one, other| other.0.total_seconds.total_cmp(&one.0.total_seconds));
    found.truncate(wanted.limit.unwrap_or(20).min(MOST_SHOWN));
}

#[tessera_runtime::boxed]
impl Admin {
    /// Lets this node list the slow requests of the others too. Only the first call counts.
    pub fn reach_other_nodes(&self, ask: AskNode) {
        self.0.ask_node.set(ask).ok();
    }

    /// This node's slowest requests.
    pub async fn slow_here(&self, wanted: &Wanted) -> Result<OfOneNode> {
        let name = wanted.repository.as_deref().map(str::parse::<RepositoryName>).transpose();
        let name = name.map_err(Error::from)?;
        let id = match &name {
            Some(name) => self.catalog.lookup(name).await?.map(|it| it.id),
            None => None,
        };
        let (user, node) = (wanted.user.as_ref().map(Holder::account), self.this_node().name);
        let (all, mut found, mut ids) =
            (self.0.traffic.phases.very_slow.lock().clone(), Vec::new(), HashMap::new());
        for Ended { id: number, at, asked, spent } in all {
            let (named, ticket) = (named_in(&asked), self.ticket_in(&asked));
            let holder = ticket.and_then(|(_, holder)| holder).or(asked.holder);
            let is_its =
                |name| named.as_ref() == Some(name) || id.is_some() && ticket.map(|it| it.0) == id;
            if user.is_some_and(|user| holder != Some(user))
                || !name.as_ref().is_none_or(is_its)
                || wanted.within_seconds.is_some_and(|most| at.age().as_secs() > most)
            {
                continue;
            }
            let seconds =
                BTreeMap::from_iter(spent.map(|(phase, time)| (phase, time.as_secs_f64())));
            let route = asked.route.as_ref().map_or("other", |it| it.as_str());
            let request = Request {
                id: format!("{number:016x}"),
                node: node.clone(),
                ended_at: at,
                route: format!("{} {route}", asked.method),
                status: asked.status.map(|it| it.as_u16()),
                user: None,
                repository: named.map(|it| it.to_string()),
                total_seconds: seconds.values().sum(),
                seconds,
            };
            ids.extend(ticket.map(|(id, _)| (request.id.clone(), id)));
            found.push((request, holder));
        }
        keep_slowest(&mut found, wanted);
        for (request, _) in &mut found {
            if let Some(id) = ids.get(&request.id) {
                request.repository = self.catalog.name_of(*id).await?.map(|it| it.to_string());
            }
        }
        Ok(found)
    }

    /// The repository and the holder in a download URL that has not expired.
    fn ticket_in(&self, asked: &Asked) -> Option<(RepositoryId, Option<Holder>)> {
        let signed = asked.uri.path().strip_prefix("/content/")?.split('/').next()?;
        self.hub.content_ticket(signed).ok().map(|ticket| (ticket.repository, ticket.holder))
    }
}

fn named_in(asked: &Asked) -> Option<RepositoryName> {
    let route = asked.route.as_ref()?.as_str();
    let mut parts =
        asked.uri.path().split('/').skip(route.split('/').position(|it| it == "{owner}")?);
    let kind = if route.contains("/datasets/") { Kind::Dataset } else { Kind::Model };
    RepositoryName::new(kind, parts.next()?, parts.next()?.trim_end_matches(".git")).ok()
}
