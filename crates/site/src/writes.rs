//! A git push, and any other request that may change its repository.
//!
//! Invariant (kept): the client sees nothing of the hub's reply until [`ProxyRules`](tessera_hub_takeover::ProxyRules)
//! has let the write be acknowledged. That is found out even if the client hangs up.

use axum::body::Body;
use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING};
use axum::http::{Method, StatusCode};
use axum::response::Response;
use bytes::{Bytes, BytesMut};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_gateway::{Error, PushStart, refuse_request, refuse_unless_overtaken};
use tessera_git::Commands;
use tessera_http::Incoming;
use tessera_hub::{Repository, hold};
use tessera_hub_takeover::Error as TakeoverError;
use tessera_legacy::{self as legacy, PassedReply, PassedRequest};
use tessera_runtime::{ErrorKind, fault};
use tracing::Instrument;

use crate::{Result, Visit, failed, git};

/// The reply to a push has a line for each ref, and whatever the hub's hooks print.
const MAX_REPORT_BYTES: usize = 8 << 20;

/// What is known of a write that has been sent.
pub(crate) enum Outcome {
    /// It has changed nothing.
    Refused(Result<PassedReply>),
    Made(PassedReply),
    Unknown(Result<PassedReply>),
}

#[tessera_runtime::boxed]
impl Visit {
    pub(crate) async fn push(self, to: Repository, mut body: Incoming) -> Result<Response> {
        if self.head.headers.contains_key(CONTENT_ENCODING) {
            let refusal = "send a push without compressing it again";
            return Err(Error::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, refusal));
        }
        let PushStart { commands: push, start, .. } = PushStart::read(&mut body).await?;
        let has_bands = push.has_bands;
        let mut request = self.onward(std::slice::from_ref(&to), start, body).await?;
        request.headers.remove(ACCEPT_ENCODING);
        // Before a large push, git tries its credentials with one that asks for nothing.
        if push.updates.is_empty() {
            return self.relay(self.send(request).await?);
        }
        let pushed = to_the_end(async move { self.send_push(to, push, request).await }).await;
        pushed.or_else(|refusal| refuse_request(refusal, has_bands))
    }

    /// Refuses a push whose body has not been read.
    pub(crate) async fn refuse_push(&self, refusal: Error, mut body: Incoming) -> Result<Response> {
        let Ok(PushStart { commands, start, .. }) = PushStart::read(&mut body).await else {
            return Err(refusal);
        };
        let body = Body::from_stream(self.within_quota(None, start, body));
        refuse_unless_overtaken(refusal, commands.has_bands, body)
    }

    async fn send_push(
        self,
        to: Repository,
        push: Commands,
        request: PassedRequest,
    ) -> Result<Response> {
        let passing = &self.site.passing;
        fault::gate("passed-push-before-beginning").await;
        let Some(write) = passing.begin_push(&to).await.map_err(failed)? else {
            let body = request.body.map(Body::from_stream).unwrap_or_default();
            return refuse_unless_overtaken(
                self.refusal_for_changed(&to).await,
                push.has_bands,
                body,
            );
        };
        let reply = match self.send_write(request).await {
            // Git's own transport makes no write with a redirect.
            Outcome::Made(reply) if reply.status.is_redirection() => {
                passing.call_off(write).await;
                return self.relay(reply);
            }
            Outcome::Refused(reply) => {
                passing.call_off(write).await;
                return self.relay(reply?);
            }
            Outcome::Made(reply) => whole(reply).await,
            Outcome::Unknown(_) => None,
        };
        let Some((moves, reply)) =
            reply.and_then(|(report, reply)| Some((git::made(&push, &report)?, reply)))
        else {
            passing.conclude_unanswered_push(write, git::asked(&push)).await;
            return Err(unknown("the old hub did not say what became of it"));
        };
        let noted = self.note_use(Some(&to), reply.status).await;
        passing.conclude_push(write, moves).await.map_err(unacknowledged)?;
        noted.map_err(|_| unknown("it could not be recorded"))?;
        self.relay(reply)
    }

    /// Passes on a request that may change any of these repositories. Its body begins with `start`.
    pub(crate) async fn write(
        self,
        to: Vec<Repository>,
        start: Bytes,
        body: Incoming,
    ) -> Result<Response> {
        for each in &to {
            if is_a_purge(self.head.uri.path()) {
                let advice = "this would leave the file in the new storage: purge it with `POST lfs-files/batch`";
                return Err(self.refusal(each, Error::new(StatusCode::CONFLICT, advice)).await);
            }
            if let Err(refusal) = self.require_nothing_withheld(each).await {
                return self.refuse(refusal, body).await;
            }
        }
        let may_move_refs =
            !(self.head.method == Method::PUT && is_of_settings(self.head.uri.path()));
        let request = self.onward(&to, start, body).await?;
        to_the_end(async move {
            let (passing, mut writes) = (&self.site.passing, Vec::new());
            let call_off =
                |writes: Vec<_>| join_all(writes.into_iter().map(|it| passing.call_off(it)));
            for each in &to {
                let refusal = match passing.begin_other(each, may_move_refs).await {
                    Ok(Some(write)) => {
                        writes.push(write);
                        continue;
                    }
                    Ok(None) => self.refusal_for_changed(each).await,
                    Err(error) => failed(error),
                };
                call_off(writes).await;
                return Err(refusal);
            }
            let reply = match self.send_write(request).await {
                Outcome::Refused(reply) => {
                    call_off(writes).await;
                    return self.relay(reply?);
                }
                Outcome::Made(reply) => Ok(reply),
                Outcome::Unknown(reply) => reply,
            };
            for ended in join_all(writes.into_iter().map(|it| passing.conclude_other(it))).await {
                ended.map_err(unacknowledged)?;
            }
            self.await_hiding(&to).await.map_err(|_| unknown("it could not be recorded"))?;
            let reply = reply?;
            self.note_use(to.first(), reply.status).await?;
            self.relay(reply)
        })
        .await
    }

    /// Unless these repositories are still public, waits until no gateway trusts that they are.
    async fn await_hiding(&self, written: &[Repository]) -> Result<()> {
        let hub = &self.site.hub;
        for each in written {
            if hold(|| hub.catalog().find(each.id)).await?.is_none_or(|it| it.private || it.gated) {
                hub.await_gateways().await;
                break;
            }
        }
        Ok(())
    }

    pub(crate) async fn send_write(&self, request: PassedRequest) -> Outcome {
        match self.site.legacy.pass(request, &self.base).await {
            Ok(reply) if reply.status.is_client_error() => Outcome::Refused(Ok(reply)),
            Ok(reply) if reply.status.is_server_error() => Outcome::Unknown(Ok(reply)),
            Ok(reply) => Outcome::Made(reply),
            Err(error @ legacy::Error::NotSent { .. }) => Outcome::Refused(Err(failed(error))),
            Err(error) => Outcome::Unknown(Err(unknown(error))),
        }
    }
}

/// The hub would delete its own copy of the file, and ours would go on being served.
fn is_a_purge(path: &str) -> bool {
    let segments = legacy::plain_segments(path).unwrap_or_default();
    let is =
        |at: usize, word: &str| segments.get(at).is_some_and(|it| it.eq_ignore_ascii_case(word));
    // The repository's name may lack an owner.
    is(0, "api") && (is(4, "lfs-files") || is(3, "lfs-files") && segments.len() == 5)
}

/// Whether it is the API's route by which a repository is hidden. That must not wait for a hub that holds commits.
fn is_of_settings(path: &str) -> bool {
    matches!(
        Vec::from_iter(path.split('/'))[..],
        ["", "api", "models" | "datasets", _, _, "settings"]
    )
}

/// Runs `work` in a task of its own, so that it goes on if the request is dropped.
pub(crate) async fn to_the_end(
    work: impl Future<Output = Result<Response>> + Send + 'static,
) -> Result<Response> {
    tokio::spawn(work.in_current_span()).await.map_err(unknown)?
}

/// Reads a reply's body, and leaves it in the reply too. `None` if it breaks off or is too long.
pub(crate) async fn whole(mut reply: PassedReply) -> Option<(Bytes, PassedReply)> {
    let mut text = BytesMut::new();
    while let Some(piece) = reply.body.try_next().await.ok()? {
        (text.len() + piece.len() <= MAX_REPORT_BYTES).then(|| text.extend_from_slice(&piece))?;
    }
    let text = text.freeze();
    Some((text.clone(), PassedReply { body: stream::iter([Ok(text)]).boxed(), ..reply }))
}

pub(crate) fn unacknowledged(error: TakeoverError) -> Error {
    match error {
        TakeoverError::CrossedTheSwitch => failed(error),
        error => {
            tracing::warn!(%error, "a passed write was not recorded");
            unknown("it could not be recorded")
        }
    }
}

pub(crate) fn unknown(reason: impl std::fmt::Display) -> Error {
    let message =
        format!("this write may or may not have happened ({reason}): look before sending it again");
    Error::of_kind(ErrorKind::OutcomeUnknown, message)
}
