//! Counts the round trips that each request of a pull makes one after another.
//!
//! The requests go through a gateway's real routes. Every call takes one unit of time, so a request's
//! time is its count. The gateway reads as it does where downloads are steered, but serves them all.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{HeaderMap, Method, Request};
use bytes::Bytes;
use futures::future::BoxFuture;
use lab_data::Recipe;
use serde_json::Value;
use tessera_cache::{Keepers, Span};
use tessera_catalog::{Kind, RepositoryName};
use tessera_hub::Result;
use tessera_hub_takeover::{Goal, Selection, Settings};
use tokio::time::{Instant, sleep, timeout};
use tower_service::Service;

use super::{CallLog, Cost, Protocol, seed};
use crate::legacy::USER_TOKEN;
use crate::node::Node;
use crate::schedule::enter;
use crate::world::World;

const TRIP: Duration = Duration::from_millis(10);
const FILES: u32 = 2;
/// After this a node has forgotten all that it may only trust for a while, and a token is due again.
const REST: Duration = Duration::from_secs(100);

/// One kind of pull, by a user of the legacy hub.
#[derive(Clone, Copy, Debug)]
pub struct Pull {
    /// Otherwise the repository has been copied, and the legacy hub still has authority.
    pub is_switched: bool,
    /// Whether it needs the user's token.
    pub is_private: bool,
    /// Whether no node has seen that token before the first pull.
    pub has_new_token: bool,
    /// Whether it asks for the revision first, and then names its commit.
    pub is_snapshot: bool,
    /// How it gets the bytes.
    pub protocol: Protocol,
    /// Whether the chunk API and the bytes are asked of a gateway that has just started.
    pub ends_elsewhere: bool,
    /// How many it wants, from the middle of a file.
    pub bytes: u64,
}

/// What one pull waited for.
pub struct Trips {
    /// The round trips in a row of each request.
    pub by_request: Vec<u32>,
    /// All its calls.
    pub cost: Cost,
}

/// Makes a pull at a new gateway, and much later another there, of the next checkpoint.
pub fn count_trips(chain: Recipe, pull: Pull) -> Vec<Trips> {
    let (runtime, _simulation) = enter(chain.seed, None);
    runtime.block_on(migrate_and_pull(chain, pull)).expect("there are no faults")
}

async fn migrate_and_pull(chain: Recipe, pull: Pull) -> Result<Vec<Trips>> {
    let log = Arc::new(CallLog::with_every_call_taking(TRIP));
    let (world, name) =
        (World::counting_calls(log.clone()), RepositoryName::new(Kind::Model, "ada", "model")?);
    world.put_in_front_of_legacy_hub(Settings::default());
    let file =
        |version| (format!("{version}.bin"), Bytes::from(chain.version(version).build().to_vec()));
    let files = Vec::from_iter((0..FILES).map(file));
    seed(&world, &name, files.iter().cloned())?;
    world.legacy.lock().open(&name)?.private = pull.is_private;

    let worker = Node::start(&world, "worker");
    if !pull.has_new_token {
        worker.hub.authenticate(Some(USER_TOKEN)).await?;
    }
    let goal = if pull.is_switched { Goal::Switch } else { Goal::Convert };
    worker.migration().start(&Selection::default(), goal).await?;
    timeout(REST, worker.migration().work()).await.ok();
    assert_eq!(
        world.record_of(&name).is_some_and(|it| it.authority.is_switched()),
        pull.is_switched
    );

    let start_gateway = || {
        let node = Node::start(&world, "gateway");
        node.store.blocks().share_with(Steered);
        tessera_gateway::router(node.hub, Default::default())
    };
    let (first, mut all) = (start_gateway(), Vec::new());
    for (path, bytes) in &files {
        sleep(REST).await;
        log.take();
        let mut client = Client { routes: first.clone(), log: log.clone(), trips: Vec::new() };
        let last = if pull.ends_elsewhere { start_gateway() } else { first.clone() };
        client.pull(pull, (path, bytes), last).await;
        all.push(Trips { by_request: client.trips, cost: log.take() });
    }
    Ok(all)
}

struct Steered;

impl Keepers for Steered {
    fn are_downloads_steered(&self) -> bool {
        true
    }

    fn ask<'a>(&'a self, _: &'a Span) -> BoxFuture<'a, Option<Vec<Bytes>>> {
        Box::pin(async { None })
    }
}

struct Client {
    routes: Router,
    log: Arc<CallLog>,
    trips: Vec<u32>,
}

impl Client {
    async fn pull(&mut self, pull: Pull, (path, file): (&str, &Bytes), last: Router) {
        let text = |value: &Value| value.as_str().expect("it is text").to_owned();
        let json =
            |(_, body): (_, Bytes)| serde_json::from_slice::<Value>(&body).expect("it is JSON");
        let start = file.len() / 2;
        let wanted = start..start + pull.bytes as usize;
        let range = format!("bytes={start}-{}", wanted.end - 1);
        let user = [("authorization", format!("Bearer {USER_TOKEN}"))];

        let revision = match pull.is_snapshot {
            true => text(
                &json(self.send("revision", "/api/models/ada/model/revision/main", &user).await)["sha"],
            ),
            false => "main".to_owned(),
        };
        let (head, _) =
            self.send("resolve", &format!("/ada/model/resolve/{revision}/{path}"), &user).await;
        let header = |name: &str| head[name].to_str().expect("it is text");
        if pull.protocol == Protocol::WholeFile {
            self.routes = last;
            let (_, bytes) = self.send("bytes", header("location"), &[("range", range)]).await;
            return assert!(bytes == file[wanted]);
        }
        let token_url = header("link").split(['<', '>']).nth(1).expect("it has a URL");
        let pass = json(self.send("token", token_url, &user).await);
        self.routes = last;
        let url = format!("{}/v1/reconstructions/{}", text(&pass["casUrl"]), header("x-xet-hash"));
        let headers =
            [("authorization", format!("Bearer {}", text(&pass["accessToken"]))), ("range", range)];
        let answer = json(self.send("terms", &url, &headers).await);
        let fetch = &answer["fetch_info"][text(&answer["terms"][0]["hash"])][0];
        let range = format!("bytes={}-{}", fetch["url_range"]["start"], fetch["url_range"]["end"]);
        let (_, bytes) = self.send("bytes", &text(&fetch["url"]), &[("range", range)]).await;
        assert!(bytes.len() >= wanted.len());
    }

    async fn send(
        &mut self,
        step: &'static str,
        url: &str,
        headers: &[(&str, String)],
    ) -> (HeaderMap, Bytes) {
        let method = if step == "resolve" { Method::HEAD } else { Method::GET };
        let request = Request::builder().method(method).uri(url).header("host", "hub");
        let request =
            headers.iter().fold(request, |request, (name, value)| request.header(*name, value));
        self.log.begin_request(step);
        let began = Instant::now();
        let Ok(response) =
            self.routes.call(request.body(Body::empty()).expect("it is valid")).await;
        let (head, body) = response.into_parts();
        let body = to_bytes(body, usize::MAX).await.expect("there are no faults");
        assert!(head.status.as_u16() < 400, "{step}: {head:?} {body:?}");
        self.trips.push(began.elapsed().div_duration_f64(TRIP).round() as u32);
        (head.headers, body)
    }
}
