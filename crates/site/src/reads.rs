//! Requests that change no repository.
//!
//! Invariant (fresh): the hub is asked first. Its reply is sent only if the repository is unsealed after
//! that, and has no blocked file. A reply of unknown length may be made as it goes, so it ends only after
//! one more look. A fetch of git's that a switch overtakes is answered all the same.

use axum::http::header::CONTENT_LENGTH;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tessera_gateway::{Error, refuse_passed_fetch};
use tessera_http::Incoming;
use tessera_hub::{Repository, hold};
use tessera_hub_takeover::Content;
use tessera_legacy::Error as LegacyError;
use tessera_runtime::fault;

use crate::route::Action;
use crate::{Result, Visit, failed, ids};

#[tessera_runtime::boxed]
impl Visit {
    pub(crate) async fn read(
        &mut self,
        of: Option<Repository>,
        mut body: Incoming,
    ) -> Result<Response> {
        let mut start = Bytes::new();
        if of.is_some() && self.route.action == Action::Fetch && !self.head.method.is_safe() {
            (start, self.ids, self.is_older_fetch) =
                ids::in_fetch(&self.head.headers, &mut body).await?;
        }
        let request = self.onward(of.as_slice(), start.clone(), body).await?;
        let mut reply = self.send(request).await?;
        fault::gate("passed-after-read").await;
        match self.check(of.as_ref(), reply.status, &reply.headers).await {
            Err(refusal) if self.route.is_git() && !self.head.method.is_safe() => {
                return refuse_passed_fetch(refusal, start);
            }
            checked => checked?,
        }
        reply = self.tie_urls(of.as_ref(), reply).await?;
        if let Some(of) = of.filter(|_| !reply.headers.contains_key(CONTENT_LENGTH)) {
            let (passing, hub) = (self.site.passing.clone(), self.site.hub.clone());
            // A pack has what its client has named by ids, which a switch does not change.
            let is_by_ids = !start.is_empty() && !self.ids.is_empty();
            let last_look = async move {
                let mut counts = passing.still_counts(&of).await.map_err(LegacyError::unknown)?;
                if !counts && is_by_ids {
                    let now = hub.catalog().lookup(&of.name).await.map_err(LegacyError::unknown)?;
                    counts = now.is_some_and(|it| it.id == of.id && it.authority.is_switched());
                }
                counts.then(Bytes::new).ok_or(LegacyError::unknown("the repository has moved"))
            };
            reply.body = reply.body.chain(stream::once(last_look)).boxed();
        }
        self.relay(reply)
    }

    async fn check(
        &self,
        of: Option<&Repository>,
        status: StatusCode,
        headers: &HeaderMap,
    ) -> Result<()> {
        let passing = &self.site.passing;
        if of.is_none()
            && status.as_u16() < 400
            && self.follows_an_untied_url(headers)
            && hold(|| passing.may_have_switched()).await?
        {
            let message = "the old hub signed this URL, and its file may be gone: ask for a new one. If it is no \
                 repository's file, the operator can add its route to --legacy-passed-routes";
            return Err(Error::new(StatusCode::GONE, message));
        }
        for name in ["etag", "x-linked-etag"] {
            let tag = headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
            let Ok(file) = tag.trim_start_matches("W/").trim_matches('"').parse() else { continue };
            if hold(|| passing.is_blocked(&file)).await? {
                return Err(blocked("the operator has blocked this file".to_owned()));
            }
        }
        if let Some(of) = of.filter(|_| status.as_u16() < 400) {
            self.require_nothing_withheld(of).await?;
        }
        self.note_use(of, status).await?;
        match of {
            Some(of) if !passing.still_counts(of).await.map_err(failed)? => {
                Err(self.refusal_for_changed(of).await)
            }
            _ => Ok(()),
        }
    }

    /// A push shows no file, and is how an owner takes one out of the history.
    pub(crate) async fn require_nothing_withheld(&self, of: &Repository) -> Result<()> {
        let content = match self.route.action {
            Action::OfferPush | Action::Push | Action::Rename => return Ok(()),
            Action::Fetch if self.is_older_fetch => Content::InlineByOlderProtocol,
            Action::Fetch => Content::Inline,
            Action::Read if self.route.is_a_file_of_gits() => Content::Unknown,
            Action::Read if !self.head.method.is_safe() => return Ok(()),
            Action::Read | Action::Write => Content::All,
        };
        if !self.site.passing.withholds(of, content, &self.ids).await.map_err(failed)? {
            return Ok(());
        }
        let name = of.name.owner_and_name();
        let message = format!(
            "{name} has a file that the operator has blocked, and this could give it away. Its other \
             files are served: use `hf download {name}`"
        );
        Err(self.refusal(of, blocked(message)).await)
    }
}

fn blocked(message: String) -> Error {
    Error::new(StatusCode::FORBIDDEN, message).with_code("Blocked")
}
