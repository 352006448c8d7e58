//! One caller's connections to one hub.

use std::ops::Range;

use reqwest::{ClientBuilder, Method, RequestBuilder, Response, header, redirect};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::whole_file::ranged;
use crate::{Error, Repository, Result, trace};

/// A hub and a token. Clones share their connections.
#[derive(Debug, Clone)]
pub struct Client {
    pub(crate) http: reqwest::Client,
    chunk_http: reqwest::Client,
    /// Present if a load balancer sends the long fetches of this client to other gateways.
    long_fetch_http: Option<reqwest::Client>,
    pub(crate) url: String,
    token: Option<String>,
}

impl Client {
    /// An anonymous client of the hub at `url`. It has no timeouts.
    pub fn new(url: &str) -> Self {
        let http = build(own_connections());
        let url = url.trim_end_matches('/').into();
        Self { chunk_http: http.clone(), long_fetch_http: None, http, url, token: None }
    }

    /// The same caller in a new process, which has no connections yet. As in `huggingface_hub`,
    /// the chunk protocol does not share those of the Hub API.
    pub fn in_new_process(&self) -> Self {
        self.over(own_connections(), own_connections())
    }

    pub(crate) fn over(&self, for_hub: ClientBuilder, for_chunks: ClientBuilder) -> Self {
        let (http, chunk_http) = (build(for_hub), build(for_chunks));
        Self { http, chunk_http, long_fetch_http: None, ..self.clone() }
    }

    pub(crate) fn with_long_fetches_over(self, connections: ClientBuilder) -> Self {
        Self { long_fetch_http: Some(build(connections)), ..self }
    }

    /// The client of a chunk API at `url`.
    pub(crate) fn for_chunks(&self, url: &str) -> Self {
        Self { http: self.chunk_http.clone(), ..self.at(url) }
    }

    /// The client that makes a Xet fetch of `url`.
    pub(crate) fn for_fetch(&self, url: &str) -> Self {
        let diverted = self.long_fetch_http.as_ref().filter(|_| !url.contains("/short-"));
        Self { http: diverted.unwrap_or(&self.http).clone(), ..self.clone() }
    }

    /// The same client, over the connections that `other` has opened.
    pub(crate) fn over_connections_of(self, other: &Self) -> Self {
        Self { http: other.http.clone(), ..self }
    }

    /// GETs bytes at a signed URL, with no token, and follows a redirect to another node.
    pub(crate) async fn fetch(&self, url: &str, range: Option<&Range<u64>>) -> Result<Response> {
        let ask = |request| match range {
            Some(range) => ranged(request, range),
            None => request,
        };
        self.fetch_with(url, ask).await
    }

    /// The same, with the headers that `ask` adds.
    pub(crate) async fn fetch_with(
        &self,
        url: &str,
        ask: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response> {
        let get = |url: &str| send(ask(self.http.get(url)));
        let response = get(url).await?;
        match text(&response, "location").filter(|_| response.status().is_redirection()) {
            Some(node) => get(&node).await,
            None => Ok(response),
        }
    }

    /// The same client, with this token.
    pub fn token(&self, token: &str) -> Self {
        Self { token: Some(token.into()), ..self.clone() }
    }

    /// The same caller, at another gateway.
    pub fn at(&self, url: &str) -> Self {
        Self { url: url.trim_end_matches('/').into(), ..self.clone() }
    }

    /// The model repository `OWNER/NAME`, which need not exist.
    pub fn model(&self, id: &str) -> Repository {
        Repository { client: self.clone(), dataset: false, id: id.into() }
    }

    /// The dataset repository `OWNER/NAME`, which need not exist.
    pub fn dataset(&self, id: &str) -> Repository {
        Repository { dataset: true, ..self.model(id) }
    }

    /// The same client with no token.
    pub fn anonymous(&self) -> Self {
        Self { token: None, ..self.clone() }
    }

    /// Any request, with the token. `path` starts with a slash, or is a whole URL.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let base = if path.starts_with('/') { self.url.as_str() } else { "" };
        let request = self.http.request(method, format!("{base}{path}"));
        match &self.token {
            Some(token) => request.bearer_auth(token),
            None => request,
        }
    }

    /// GETs any JSON.
    pub async fn get(&self, path: &str) -> Result<Value> {
        json(send(self.request(Method::GET, path)).await?).await
    }

    /// POSTs any JSON, and returns the JSON of the answer.
    pub async fn post(&self, path: &str, body: &Value) -> Result<Value> {
        json(send(self.request(Method::POST, path).json(body)).await?).await
    }

    /// GETs every page of a listing.
    pub async fn list(&self, path: &str) -> Result<Vec<Value>> {
        let (mut items, mut next) = (Vec::new(), Some(path.to_owned()));
        while let Some(path) = next {
            let response = send(self.request(Method::GET, &path)).await?;
            next = link(&response, "next");
            items.extend(json::<Vec<Value>>(response).await?);
        }
        Ok(items)
    }
}

pub(crate) fn connections() -> ClientBuilder {
    // The laboratory's gateways speak plain HTTP, and loading the system's roots takes milliseconds.
    let builder = reqwest::Client::builder().tls_certs_only([]).no_proxy();
    builder.redirect(redirect::Policy::none()).retry(reqwest::retry::never())
}

fn own_connections() -> ClientBuilder {
    connections().user_agent("tessera-lab")
}

fn build(builder: ClientBuilder) -> reqwest::Client {
    builder.build().expect("these settings are valid")
}

/// Sends a request once. A status of 400 or more is an error.
pub(crate) async fn send(request: RequestBuilder) -> Result<Response> {
    let (http, request) = request.build_split();
    let request = request.map_err(Error::malformed)?;
    let method = request.method().clone();
    let sent = trace::Sent::now(request.url());
    let response = http.execute(request).await?;
    let status = response.status().as_u16();
    sent.answered(status, text(&response, "x-request-id"));
    if status < 400 {
        return Ok(response);
    }
    let request = format!("{method} {:.100}", response.url().path());
    let code = text(&response, "x-error-code");
    let message = match text(&response, "x-error-message") {
        Some(message) => message,
        None => response.text().await.unwrap_or_default(),
    };
    Err(Error::Refused { request, status, code, message })
}

/// Sends a request whose answer says nothing but its status.
pub(crate) async fn perform(request: RequestBuilder) -> Result<()> {
    // Reading to the end frees the connection. The status has settled the outcome already.
    send(request).await?.bytes().await.ok();
    Ok(())
}

pub(crate) async fn json<T: DeserializeOwned>(response: Response) -> Result<T> {
    serde_json::from_slice(&response.bytes().await?).map_err(Error::malformed)
}

pub(crate) fn text(response: &Response, header: &str) -> Option<String> {
    Some(response.headers().get(header)?.to_str().ok()?.into())
}

/// The URL that a `Link` header gives for this relation.
pub(crate) fn link(response: &Response, relation: &str) -> Option<String> {
    let headers = response.headers().get_all(header::LINK).iter();
    let links = headers.filter_map(|value| value.to_str().ok()).flat_map(|text| text.split('<'));
    let mut links = links.filter_map(|link| link.split_once('>'));
    let wanted = format!("rel=\"{relation}\"");
    links.find(|(_, parameters)| parameters.contains(&wanted)).map(|(url, _)| url.into())
}
