//! Finds out which sites' pages the hub lets read from it (CORS), by asking as such a page would.

use std::time::Duration;

use reqwest::RequestBuilder;
use reqwest::header::{ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue, ORIGIN};
use serde::Deserialize;
use tessera_catalog::{Kind, RepositoryName};

use super::{HttpHub, transport};

/// A browser waits meanwhile.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
struct Listed {
    id: String,
}

#[tessera_runtime::boxed]
impl HttpHub {
    /// Whether a page of `origin` may read both the list of public models and a file of the first.
    /// `None` if the hub fails.
    pub async fn lets_pages_read(&self, origin: &HeaderValue) -> Option<bool> {
        let ask = async |request: RequestBuilder| {
            let reply = request.header(ORIGIN, origin).timeout(PATIENCE).send().await.ok()?;
            let allowed = reply.headers().get(ACCESS_CONTROL_ALLOW_ORIGIN);
            let may_read = allowed.is_some_and(|it| it == "*" || it == origin);
            (!reply.status().is_server_error() && reply.status() != 429)
                .then_some((may_read, reply))
        };
        let list = self.clients.reads.get(self.url(&["api", "models"])).query(&[("limit", "1")]);
        let (true, reply) = ask(list).await? else { return Some(false) };
        let models: Vec<Listed> = transport::json(reply, PATIENCE).await.ok()?;
        let Some(first) = models.first() else { return Some(true) };
        let name = RepositoryName::within(Kind::Model, &first.id).ok()?;
        let file = self.web(&name, "", &["resolve", "main", ".gitattributes"]);
        Some(ask(self.clients.reads.head(file)).await?.0)
    }
}
