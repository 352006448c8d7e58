//! Carries calls to disks and to keepers over their machines' links. A machine's address is its number.

use std::future::pending;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::body::Body;
use axum::http::{Request as HttpRequest, Response};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use tessera_disk::{Connector, Disk, DiskRecord, Line, MemoryDisks, Reply, Request, Result};
use tessera_objects::Payload;
use tokio::time::sleep;
use tower_service::Service;

use super::hardware::{Link, ROUND_TRIP};

pub(super) struct Machine {
    pub(super) link: Arc<Link>,
    /// Its gateway's routes for peers.
    pub(super) routes: OnceLock<Router>,
    pub(super) is_gateway_frozen: AtomicBool,
    pub(super) sent_to_peers: AtomicU64,
}

#[derive(Clone)]
pub(super) struct Network {
    pub(super) machines: Arc<[Arc<Machine>]>,
    pub(super) disks: MemoryDisks,
}

impl Network {
    pub(super) fn new(machines: usize) -> Self {
        let machine = |_| {
            let (routes, is_gateway_frozen, sent_to_peers) = Default::default();
            Arc::new(Machine { link: Link::new(), routes, is_gateway_frozen, sent_to_peers })
        };
        Self { machines: (0..machines).map(machine).collect(), disks: MemoryDisks::default() }
    }

    pub(super) fn url_of(machine: usize) -> String {
        format!("http://machine-{machine}")
    }

    async fn carry(&self, request: reqwest::Request) -> Option<reqwest::Response> {
        let number = request.url().host_str()?.strip_prefix("machine-")?;
        let machine = self.machines[number.parse::<usize>().ok()?].clone();
        sleep(ROUND_TRIP).await;
        machine.send(0).await;
        let head = HttpRequest::builder().method(request.method()).uri(request.url().as_str());
        let answer = machine.routes.get()?.clone().call(head.body(Body::empty()).ok()?);
        let (head, body) = answer.await.ok()?.into_parts();
        let body = body.into_data_stream().then(move |piece| {
            let machine = machine.clone();
            async move {
                machine.send(piece.as_ref().map_or(0, |it| it.len())).await;
                piece
            }
        });
        Some(Response::from_parts(head, reqwest::Body::wrap_stream(body)).into())
    }
}

impl Machine {
    async fn send(&self, bytes: usize) {
        if self.is_gateway_frozen.load(Relaxed) {
            return pending().await;
        }
        self.link.send(bytes).await;
        self.sent_to_peers.fetch_add(bytes as u64, Relaxed);
    }
}

impl tessera_peers::Network for Network {
    fn send(&self, request: reqwest::Request) -> BoxFuture<'_, Option<reqwest::Response>> {
        self.carry(request).boxed()
    }
}

impl Connector for Network {
    fn connect(&self, record: &DiskRecord) -> Arc<dyn Disk> {
        Arc::new(DiskLine(self.clone(), record.clone()))
    }
}

struct DiskLine(Network, DiskRecord);

#[tessera_runtime::boxed]
impl Line for DiskLine {
    async fn call(&self, request: Request, body: Payload) -> Result<(Reply, Payload)> {
        let Self(network, record) = self;
        let number: usize = record.site.address.parse().expect("it is its machine's number");
        sleep(ROUND_TRIP).await;
        // A read that has begun goes on without its caller.
        let line = network.disks.line(record);
        let call = tokio::spawn(async move { line.call(request, body).await });
        let answer = call.await.expect("a disk does not panic");
        let bytes = answer.as_ref().map_or(0, |(_, body)| body.content_length());
        network.machines[number].link.send(bytes).await;
        answer
    }
}
