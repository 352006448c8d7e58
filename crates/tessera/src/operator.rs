//! How the operator's commands reach a node.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_admin::Error as AdminError;
use tessera_runtime::ErrorKind;

use crate::exit::failure;
use crate::settings::{ADMIN_TOKEN_FILE, DEFAULT_DATA, secret};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// Where the operator's commands connect, and with what token. Any node will do.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Connection")]
pub(crate) struct Operator {
    /// The admin address of any node
    #[arg(long, global = true, env = "TESSERA_ADMIN_URL", value_name = "URL")]
    #[arg(default_value = "http://127.0.0.1:8081", value_parser = crate::settings::parse_url)]
    admin_url: Url,
    /// A file with the operator's token, used unless TESSERA_ADMIN_TOKEN is set
    #[arg(long, global = true, env = "TESSERA_ADMIN_TOKEN_FILE", value_name = "FILE")]
    admin_token_file: Option<PathBuf>,
}

#[tessera_runtime::boxed]
impl Operator {
    pub(crate) async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.json(self.request(Method::GET, path)?).await
    }

    pub(crate) async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        self.json(self.request(Method::POST, path)?.json(body)).await
    }

    /// An authorised request. It has no deadline, since a collection or a check may take hours.
    pub(crate) fn request(&self, method: Method, path: &str) -> Result<RequestBuilder> {
        let client = reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT).build()?;
        let url = format!("{}{path}", self.admin_url.as_str().trim_end_matches('/'));
        Ok(client.request(method, url).bearer_auth(self.token()?))
    }

    /// Sends a request, and reads its answer.
    pub(crate) async fn json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let body =
            self.send(request).await?.bytes().await.map_err(|error| self.unreachable(error))?;
        serde_json::from_slice(&body)
            .context("the answer makes no sense; is the URL an admin address?")
    }

    /// Sends a request, and turns any answer but a success into an error of the same kind.
    pub(crate) async fn send(&self, request: RequestBuilder) -> Result<Response> {
        let response = request.send().await.map_err(|error| self.unreachable(error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let id = response.headers().get("x-request-id").and_then(|id| id.to_str().ok());
        let id = id.filter(|_| status.is_server_error()).map(|id| format!(" (request {id})"));
        let body = response.text().await.unwrap_or_default();
        Err(match (serde_json::from_str::<AdminError>(&body), status) {
            (Ok(error), _) => failure(error.kind, error.message + &id.unwrap_or_default()),
            (_, StatusCode::NOT_FOUND) => {
                let url = &self.admin_url;
                failure(
                    ErrorKind::Invalid,
                    format!("{url} is not an admin address; check TESSERA_ADMIN_URL"),
                )
            }
            _ if status.is_client_error() => {
                failure(ErrorKind::Invalid, format!("{status}: {body}"))
            }
            _ => failure(ErrorKind::Retry, format!("{status}: {body}")),
        })
    }

    fn token(&self) -> Result<String> {
        let made_here = Some([DEFAULT_DATA, ADMIN_TOKEN_FILE].iter().collect::<PathBuf>());
        let file = self.admin_token_file.clone().or(made_here.filter(|file| file.exists()));
        secret("TESSERA_ADMIN_TOKEN", file.as_deref())?.ok_or_else(|| {
            let fix = "set TESSERA_ADMIN_TOKEN, or pass --admin-token-file DATA/admin-token";
            failure(ErrorKind::Denied, format!("this command needs the operator's token; {fix}"))
        })
    }

    fn unreachable(&self, error: reqwest::Error) -> anyhow::Error {
        let (url, error) = (&self.admin_url, anyhow::Error::new(error));
        let fix = "start one with `tessera serve`, or set TESSERA_ADMIN_URL";
        failure(
            ErrorKind::Retry,
            format!("no node answers at {url} ({}); {fix}", error.root_cause()),
        )
    }
}
