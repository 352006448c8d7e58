//! Errors, in the form that huggingface_hub and git-lfs both show.

use axum::Json;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};

/// The outcome of every request.
pub(crate) type Reply = Result<Response, Refusal>;

pub(crate) fn json_reply(body: Value) -> Reply {
    Ok(Json(body).into_response())
}

#[derive(Debug)]
pub(crate) struct Refusal {
    status: StatusCode,
    message: String,
    code: Option<&'static str>,
    /// Other headers, and members of the body.
    details: Vec<(&'static str, String)>,
}

impl Refusal {
    pub(crate) fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, message: message.to_string(), code: None, details: Vec::new() }
    }

    pub(crate) fn invalid(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub(crate) fn no_repository(status: StatusCode) -> Self {
        Self::new(status, "Repository not found").code("RepoNotFound")
    }

    pub(crate) fn no_revision(revision: &str) -> Self {
        Self::new(StatusCode::NOT_FOUND, format!("Invalid rev id: {revision}"))
            .code("RevisionNotFound")
    }

    pub(crate) fn no_entry(path: &str) -> Self {
        Self::new(StatusCode::NOT_FOUND, format!("{path} does not exist")).code("EntryNotFound")
    }

    pub(crate) fn code(self, code: &'static str) -> Self {
        Self { code: Some(code), ..self }
    }

    pub(crate) fn detail(mut self, name: &'static str, value: impl ToString) -> Self {
        self.details.push((name, value.to_string()));
        self
    }
}

impl From<std::io::Error> for Refusal {
    fn from(error: std::io::Error) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let mut body = json!({ "error": self.message, "message": self.message });
        for (name, value) in &self.details {
            body[name] = json!(value);
        }
        let mut response = (self.status, Json(body)).into_response();
        let mut headers = self.details;
        headers.push(("x-error-message", self.message));
        headers.extend(self.code.map(|code| ("x-error-code", code.into())));
        for (name, value) in headers {
            if let Ok(value) = HeaderValue::try_from(value) {
                response.headers_mut().insert(name, value);
            }
        }
        response
    }
}
