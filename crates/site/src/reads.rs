//! Requests that change no repository.
//!
//! Invariant (fresh): the hub is asked first. Its reply is sent only if the repository is unsealed after
//! that or the switch must keep all that it shows, and has no blocked file. A reply of unknown length may be made as it goes, so it ends only after
//! one more look. A fetch of git's that a switch overtakes is answered all the same.

use std::future::ready;

use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use tessera_gateway::{Error, refuse_passed_fetch};
use tessera_http::Incoming;
use tessera_hub::{Repository, hold};
use tessera_hub_takeover::{Content, Shown};
use tessera_legacy::{Error as LegacyError, PassedReply};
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
        let is_judged_whole = match self.check(of.as_ref(), &start, &mut reply).await {
            Err(refusal) if self.route.is_git() && !self.head.method.is_safe() => {
                return refuse_passed_fetch(refusal, start);
            }
            checked => checked?,
        };
        reply = self.tie_urls(of.as_ref(), reply).await?;
        if let Some(of) =
            of.filter(|_| !is_judged_whole && !reply.headers.contains_key(CONTENT_LENGTH))
        {
            let (passing, hub) = (self.site.passing.clone(), self.site.hub.clone());
            // A pack has what its client has named by ids, which a switch does not change.
            let is_by_ids = !start.is_empty() && !self.ids.is_empty();
            let shown = if is_by_ids { Shown::Nothing } else { Shown::Unknown };
            let shown = self.route.is_git().then(|| ready(shown).boxed());
            let last_look = async move {
                let counts = passing.still_counts(&of, shown).await;
                let mut counts = counts.map_err(LegacyError::unknown)?;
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

    /// Returns whether it has judged all of the reply, so that its end needs no other look.
    async fn check(
        &self,
        of: Option<&Repository>,
        request: &Bytes,
        reply: &mut PassedReply,
    ) -> Result<bool> {
        let (passing, status, headers) = (&self.site.passing, reply.status, &reply.headers);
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
        let Some(of) = of else { return Ok(false) };
        let mut is_read = false;
        let shown = async {
            let shown = self.shown_by_git(of, request, reply).await;
            is_read = !matches!(shown, Shown::Unknown)
                && (self.ids.is_empty() || status != StatusCode::OK);
            shown
        };
        let shown = self.route.is_git().then(|| shown.boxed());
        match passing.still_counts(of, shown).await.map_err(failed)? {
            true => Ok(is_read),
            false => Err(self.refusal_for_changed(of).await),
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
