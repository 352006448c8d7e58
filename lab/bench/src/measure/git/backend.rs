//! `git http-backend` behind a server that streams both ways. The legacy stand-in gathers each reply, and would
//! make git look slower.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result};
use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::Response;
use axum::serve::ListenerExt;
use futures::TryStreamExt;
use lab_legacy_hub::GitBackedHub;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio_util::io::{ReaderStream, StreamReader};

/// A server with the empty repository `ada/model`, to which anybody may push.
pub(super) struct Backend {
    pub(super) address: SocketAddr,
    _serving: JoinSet<std::io::Result<()>>,
    _folder: TempDir,
}

impl Backend {
    pub(super) async fn start() -> Result<Self> {
        let (folder, listener) = (TempDir::new()?, TcpListener::bind("127.0.0.1:0").await?);
        super::git(folder.path(), "init --bare -b main ada/model").await?;
        let (root, address) = (folder.path().to_owned(), listener.local_addr()?);
        let router = axum::Router::new().fallback(async move |request| {
            answer(root, request)
                .await
                .map_err(|error| (StatusCode::BAD_GATEWAY, error.to_string()))
        });
        let (listener, mut serving) =
            (listener.tap_io(|it| _ = it.set_nodelay(true)), JoinSet::new());
        serving.spawn(axum::serve(listener, router).into_future());
        Ok(Self { address, _serving: serving, _folder: folder })
    }
}

async fn answer(root: PathBuf, request: Request) -> Result<Response> {
    let mut command = tokio::process::Command::from(GitBackedHub::git_client(&root)?);
    command.args(["-c", "receive.autogc=false", "http-backend"]);
    command.env("GIT_PROJECT_ROOT", root).env("GIT_HTTP_EXPORT_ALL", "1").env("REMOTE_USER", "ada");
    command.env("REQUEST_METHOD", request.method().as_str()).env("PATH_INFO", request.uri().path());
    command.env("QUERY_STRING", request.uri().query().unwrap_or_default());
    for (variable, header) in [
        ("CONTENT_TYPE", "content-type"),
        ("HTTP_CONTENT_ENCODING", "content-encoding"),
        ("GIT_PROTOCOL", "git-protocol"),
    ] {
        command
            .envs(request.headers().get(header).and_then(|it| Some((variable, it.to_str().ok()?))));
    }
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let (mut input, output) = child.stdin.take().zip(child.stdout.take()).context("no pipes")?;
    let mut body =
        StreamReader::new(request.into_body().into_data_stream().map_err(std::io::Error::other));
    tokio::spawn(async move { tokio::io::copy_buf(&mut body, &mut input).await });
    let (mut lines, mut response) = (BufReader::new(output).lines(), Response::builder());
    while let Some((name, value)) =
        lines.next_line().await?.as_ref().and_then(|it| it.split_once(": "))
    {
        response = response.header(name, value);
    }
    Ok(response
        .body(Body::from_stream(ReaderStream::with_capacity(lines.into_inner(), 64 << 10)))?)
}
