//! Git's smart HTTP, by which clients clone, fetch and push. `git http-backend` does the work.

use std::path::PathBuf;

use axum::http::{StatusCode, header};
use axum::response::Response;
use bytes::Bytes;

use super::bare::{git, run};
use crate::estate::Name;
use crate::objects::blocking;
use crate::refusal::{Refusal, Reply};
use crate::routes::{Call, no_route};

/// Answers `info/refs`, `git-upload-pack` or `git-receive-pack`.
pub(crate) async fn serve(call: &Call, name: &Name, route: &str, body: Bytes) -> Reply {
    let (method, service) = match route {
        "info/refs" => ("GET", call.parameter("service").ok_or_else(no_route)?),
        service => ("POST", service),
    };
    let directory = authorise(call, name, service).map_err(|refusal| {
        // Git sends its credentials only after it has been asked for them.
        refusal.detail("www-authenticate", "Basic realm=\"hub\"")
    })?;
    let mut command = git()?;
    command.arg("http-backend").env("GIT_PROJECT_ROOT", directory).env("GIT_HTTP_EXPORT_ALL", "1");
    command.env("REQUEST_METHOD", method).env("PATH_INFO", format!("/{route}"));
    command.env("QUERY_STRING", format!("service={service}"));
    command.env("CONTENT_LENGTH", body.len().to_string());
    for (variable, name) in [
        ("CONTENT_TYPE", header::CONTENT_TYPE.as_str()),
        ("HTTP_CONTENT_ENCODING", header::CONTENT_ENCODING.as_str()),
        ("GIT_PROTOCOL", "git-protocol"),
    ] {
        if let Some(value) = call.headers.get(name).and_then(|value| value.to_str().ok()) {
            command.env(variable, value);
        }
    }
    from_cgi(blocking(move || run(&mut command, &body)).await?.into())
}

/// The file in which git names the default branch. A hub without real git has it too, since no other
/// route says which that is.
pub(crate) fn head(call: &Call, name: &Name) -> Reply {
    if call.hub.options.quirks.no_git_transport {
        return Err(no_route());
    }
    let branch = call.caller.readable(&call.hub.estate.read(), name)?.history.default_branch()?;
    Ok(Response::new(format!("ref: refs/heads/{branch}\n").into()))
}

fn authorise(call: &Call, name: &Name, service: &str) -> Result<PathBuf, Refusal> {
    let estate = call.hub.estate.read();
    let repository = match service {
        _ if call.hub.options.quirks.no_git_transport => return Err(no_route()),
        "git-upload-pack" => call.caller.readable(&estate, name)?,
        "git-receive-pack" => call.caller.writable(&estate, name)?,
        _ => return Err(no_route()),
    };
    Ok(repository.history.git().ok_or_else(no_route)?.directory().to_owned())
}

/// A CGI program writes header lines, among them perhaps its status, an empty line, and the body.
fn from_cgi(output: Bytes) -> Reply {
    let broken = || Refusal::new(StatusCode::BAD_GATEWAY, "git http-backend sent no headers");
    let end = output.windows(4).position(|window| window == b"\r\n\r\n").ok_or_else(broken)?;
    let mut response = Response::builder();
    let headers = String::from_utf8_lossy(&output[..end]);
    for (name, value) in headers.lines().filter_map(|line| line.split_once(": ")) {
        response = match name {
            "Status" => response.status(value.split(' ').next().unwrap_or(value)),
            _ => response.header(name, value),
        };
    }
    response.body(output.slice(end + 4..).into()).map_err(Refusal::invalid)
}
