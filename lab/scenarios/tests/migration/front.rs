//! A server in front of the legacy hub, by which a scenario gives that hub routes and habits that it lacks.

use anyhow::Result;
use axum::body::{Body, Bytes};
use axum::http::request::Parts;
use axum::response::Response;
use lab_driver::Client;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::world::{Setup, World};

/// It serves until it is dropped.
pub(crate) type Front = JoinSet<std::io::Result<()>>;

/// A request that a node has sent to the legacy hub.
pub(crate) struct Asked {
    pub(crate) head: Parts,
    pub(crate) body: Bytes,
    /// The hub itself, without a token.
    pub(crate) hub: Client,
}

impl Asked {
    pub(crate) fn path(&self) -> String {
        self.head.uri.path().to_owned()
    }

    pub(crate) fn has(&self, header: &str, value: &str) -> bool {
        self.head.headers.get(header).is_some_and(|it| it == value)
    }

    pub(crate) async fn forward(self) -> Result<Response> {
        let request = self.hub.request(self.head.method, &self.head.uri.to_string());
        let reply = request.headers(self.head.headers).body(self.body).send().await?;
        Ok(axum::http::Response::from(reply).map(Body::new))
    }
}

impl World {
    /// A world whose nodes take `answer` for the legacy hub.
    pub(crate) async fn with_front<F: Future<Output = Result<Response>> + Send + 'static>(
        setup: Setup<'_>,
        answer: impl Fn(Asked) -> F + Clone + Send + Sync + 'static,
    ) -> Result<(Self, Front)> {
        let legacy = Self::legacy_hub(setup).await?;
        let (url, front) = in_front_of(&legacy.url, answer).await?;
        Ok((Self::around(&url, legacy, setup).await?, front))
    }
}

/// Serves `answer` in front of the hub at this URL, and returns its own.
pub(crate) async fn in_front_of<F: Future<Output = Result<Response>> + Send + 'static>(
    hub: &str,
    answer: impl Fn(Asked) -> F + Clone + Send + Sync + 'static,
) -> Result<(String, Front)> {
    let listener = TcpListener::bind(lab_cluster::free_address()?).await?;
    let (url, hub) = (format!("http://{}", listener.local_addr()?), Client::new(hub));
    let route = move |head: Parts, body: Bytes| {
        let answer = answer(Asked { head, body, hub: hub.clone() });
        async { answer.await.map_err(|it| (reqwest::StatusCode::BAD_GATEWAY, it.to_string())) }
    };
    let router =
        axum::Router::new().fallback(route).layer(axum::extract::DefaultBodyLimit::disable());
    let mut front = Front::new();
    front.spawn(axum::serve(listener, router).into_future());
    Ok((url, front))
}
