//! The creation, deletion or rename of a space. No space is ever migrated, so no switch waits for it.

use axum::http::HeaderValue;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use bytes::Bytes;
use tessera_gateway::{Error, spaces_in};
use tessera_http::Incoming;

use crate::route::Action;
use crate::{Result, Visit};

const MAX_BODY_BYTES: usize = 2 << 20;

#[tessera_runtime::boxed]
impl Visit {
    /// Answers a write under `/api/repos`, which names what it is about in its body.
    pub(crate) async fn change_space_or_rename(mut self, mut body: Incoming) -> Result<Response> {
        let text =
            Bytes::from(body.whole(MAX_BODY_BYTES, "this request is limited to 2 MiB").await?);
        // Read as a form, the same body could name something else.
        self.head.headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        self.route.spaces = spaces_in(&text, self.caller.name());
        match self.route.action {
            _ if !self.route.spaces.is_empty() => self.write(Vec::new(), text, body).await,
            Action::Rename => self.rename(text, body).await,
            _ => Err(Error::invalid("this must name a space")),
        }
    }
}
