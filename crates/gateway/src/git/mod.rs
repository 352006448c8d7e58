//! Git's smart HTTP. Until a repository has switched, its requests are passed on to the legacy hub.
//!
//! These are not among the router's routes, so that a request which is passed on meets none of their layers.

pub(crate) mod bodies;
pub(crate) mod refusals;

use std::io;

use axum::body::Body;
use axum::extract::Request;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::http::{Method, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tessera_git::wire::in_error_band;
use tessera_git::{Command, Refs, Reply, Sender, Service, Spool};
use tessera_http::{Incoming, paced_body, try_charge};
use tessera_hub::{
    Access, Caller, Error as HubError, Kind, Repository, RepositoryName, git_access, git_words,
    hold,
};
use tessera_runtime::{Meter, fault};

use self::bodies::{FetchBody, PushStart};
use self::refusals::{Overtaken, refuse_advertisement, refuse_request};
use crate::csrf::refuse_forgery;
use crate::error::{Error, Result};
use crate::fallback::Elsewhere;
use crate::request::{count_against, shown_token};
use crate::{Shared, renamed};

/// Large files come by Git LFS, and the pack waits on disk.
const MAX_PACK_BYTES: u64 = 2 << 30;
const SPOOL_BYTES: usize = 2 << 20;

/// One of git's three routes.
pub(crate) struct Route {
    name: RepositoryName,
    /// Which segment of the path is the owner.
    owner_at: usize,
    service: Service,
    is_advertisement: bool,
}

impl Route {
    pub(crate) fn of(request: &Request) -> Option<Self> {
        let named = |text| [Service::Fetch, Service::Push].into_iter().find(|it| it.name() == text);
        let segments = Vec::from_iter(request.uri().path().split('/'));
        let (name, service, is_advertisement) = match (request.method(), &segments[..]) {
            (&Method::GET, [name @ .., "info", "refs"]) => {
                (name, named(request.uri().query()?.strip_prefix("service=")?)?, true)
            }
            (&Method::POST, [name @ .., last]) => (name, named(last)?, false),
            _ => return None,
        };
        let (kind, owner_at, owner, name) = match *name {
            ["", "datasets", owner, name] => (Kind::Dataset, 2, owner, name),
            ["", owner, name] => (Kind::Model, 1, owner, name),
            _ => return None,
        };
        let name =
            RepositoryName::new(kind, owner, name.strip_suffix(".git").unwrap_or(name)).ok()?;
        Some(Self { name, owner_at, service, is_advertisement })
    }

    async fn caller(&self, gateway: &Shared, head: &Parts, access: Access) -> Result<Caller> {
        let token = shown_token(&head.headers);
        let caller =
            gateway.hub.authenticate_for(token.as_deref(), Some((&self.name, access))).await?;
        count_against(&caller);
        Ok(caller)
    }

    async fn new_name(&self, gateway: &Shared, head: &Parts) -> Result<Option<RepositoryName>> {
        let caller = gateway.hub.authenticate(shown_token(&head.headers).as_deref()).await?;
        Ok(gateway.hub.new_name(&caller, &self.name).await?)
    }

    async fn redirect_if_renamed(
        &self,
        gateway: &Shared,
        head: &mut Parts,
        refusal: HubError,
    ) -> Result<Response> {
        let new = self.new_name(gateway, head).await?.ok_or(refusal)?;
        renamed::redirect_to(gateway, head, self.owner_at..self.owner_at + 2, &new).await
    }

    /// The repository that its name has led to since a rename. Git follows no redirect of a POST.
    async fn open_renamed(
        &self,
        gateway: &Shared,
        head: &Parts,
    ) -> Result<Option<(Caller, Repository)>> {
        let Some(name) = self.new_name(gateway, head).await? else { return Ok(None) };
        let renamed = Self { name, ..*self };
        let caller = renamed.caller(gateway, head, git_access(self.service)).await?;
        let opened = gateway.hub.open_for_git(&caller, &renamed.name, self.service).await?;
        Ok(Some((caller, opened)))
    }

    fn reply(&self, body: impl Into<Body>) -> Response {
        let part = if self.is_advertisement { "advertisement" } else { "result" };
        let kind = format!("application/x-{}-{part}", self.service.name());
        ([(CONTENT_TYPE, &*kind), (CACHE_CONTROL, "no-cache")], body.into()).into_response()
    }
}

pub(crate) async fn answer(gateway: &Shared, route: Route, request: Request) -> Result<Response> {
    let (mut head, body) = request.into_parts();
    if let Some(redirect) = renamed::redirect_ownerless(gateway, &mut head).await? {
        return Ok(redirect);
    }
    let Some(elsewhere) = Elsewhere::if_open(gateway).await? else {
        return serve(gateway, &route, head, body).await;
    };
    if is_ours_to_show(gateway, &route, &head).await? {
        return serve(gateway, &route, head, body).await;
    }
    if !route.is_advertisement {
        fault::gate("git-before-passing").await;
    }
    let mut passed = elsewhere.pass(Request::from_parts(head.clone(), body)).await;
    if let Some(Overtaken(body)) = passed.as_mut().ok().and_then(|it| it.extensions_mut().remove())
        && is_ours_to_show(gateway, &route, &head).await?
    {
        let body = std::mem::take(&mut *body.lock());
        return serve(gateway, &route, head, body).await;
    }
    let status = passed.as_ref().map_or_else(Error::status, Response::status);
    // It may have switched meanwhile, or this may be an old name of one that has.
    if route.is_advertisement
        && (status == StatusCode::GONE
            || matches!(status.as_u16(), 401 | 404)
                && route.new_name(gateway, &head).await?.is_some())
    {
        return serve(gateway, &route, head, Body::empty()).await;
    }
    passed
}

/// Someone who may not see a repository is told what the legacy hub's site says of a missing one.
async fn is_ours_to_show(gateway: &Shared, route: &Route, head: &Parts) -> Result<bool> {
    let hub = &gateway.hub;
    let Some(found) =
        hold(|| hub.catalog().lookup(&route.name)).await?.filter(|it| it.authority.is_switched())
    else {
        return Ok(false);
    };
    if !found.private && !found.deleted {
        return Ok(true);
    }
    if found.deleted {
        return Ok(route.new_name(gateway, head).await?.is_some());
    }
    let caller = route.caller(gateway, head, Access::Read).await?;
    match hub.admit(&caller, &route.name, Some(found), Access::Read).await {
        Err(error) if error.is_refusal() => Ok(false),
        admitted => Ok(admitted.map(|_| true)?),
    }
}

async fn serve(gateway: &Shared, route: &Route, mut head: Parts, body: Body) -> Result<Response> {
    let work = Box::pin(async {
        refuse_forgery(&head)?;
        let caller = route.caller(gateway, &head, git_access(route.service)).await?;
        let mut body = Incoming::new(body).of_stranger(caller.is_anonymous());
        let opened = gateway.hub.open_for_git(&caller, &route.name, route.service).await;
        let (caller, repository) = match opened {
            Err(error) if error.is_refusal() && !route.is_advertisement => {
                route.open_renamed(gateway, &head).await?.ok_or(error)?
            }
            Err(error) if error.is_refusal() => {
                return route.redirect_if_renamed(gateway, &mut head, error).await;
            }
            opened => (caller, opened?),
        };
        let version = head.headers.get("git-protocol").and_then(|it| it.to_str().ok());
        let is_version_two = version.is_some_and(|it| it.split(':').any(|it| it == "version=2"));
        Ok(route.reply(match (route.is_advertisement, route.service) {
            (true, Service::Fetch) if is_version_two => Refs::capabilities().into(),
            (true, service) => {
                fault::gate("git-before-advertising").await;
                let start = match gateway.hub.git_refs(&repository).await {
                    Err(error) if error.is_refusal() => {
                        return route.redirect_if_renamed(gateway, &mut head, error).await;
                    }
                    refs => refs?.advertisement(service),
                };
                body_of(Reply { start, pack: None }).await?
            }
            (false, Service::Push) => {
                push(gateway, (route, &head), (caller, repository), &mut body).await?.into()
            }
            (false, Service::Fetch) => {
                let text = FetchBody::read(&head.headers, &mut body).await?.text;
                try_charge(8 * text.len()).await?;
                let command = Command::parse(&text).map_err(HubError::from)?;
                let reply = match gateway.hub.git_fetch(&caller, &repository, &command).await {
                    Err(error) if error.is_refusal() => {
                        let (caller, renamed) =
                            route.open_renamed(gateway, &head).await?.ok_or(error)?;
                        gateway.hub.git_fetch(&caller, &renamed, &command).await?
                    }
                    reply => reply?,
                };
                body_of(reply).await?
            }
        }))
    });
    let meter = Meter::current().expect("every request without a route is metered");
    match gateway.limits.in_turns(&meter, work).await {
        Err(refusal) if route.is_advertisement => Ok(refuse_advertisement(refusal)),
        Err(refusal) if route.service == Service::Fetch => refuse_request(refusal, false),
        answer => answer,
    }
}

/// A reply stays within its request's limits while it is sent.
async fn body_of(Reply { start, pack }: Reply) -> Result<Body> {
    if pack.is_none() && start.len() as u64 <= Meter::FREE_BYTES {
        return Ok(start.into());
    }
    try_charge(start.len()).await?;
    let meter = Meter::current().expect("every request without a route is metered");
    let of_the_pack = meter.clone();
    let next = move |pack: Option<Sender>| {
        let meter = of_the_pack.clone();
        async move {
            let mut pack = pack?;
            let words = match meter.run(pack.next()).await {
                Ok(Ok(bytes)) => return Some((Ok(bytes?), Some(pack))),
                Ok(Err(error)) => git_words(error),
                Err(refusal) => Error::from(refusal).message,
            };
            tracing::info!(reason = words, "a pack was broken off");
            let last = pack.has_bands().then(|| in_error_band(&words).into());
            Some((last.ok_or_else(|| io::Error::other(words)), None))
        }
    };
    Ok(paced_body(meter, stream::iter([Ok(Bytes::from(start))]).chain(stream::unfold(pack, next))))
}

async fn push(
    gateway: &Shared,
    (route, head): (&Route, &Parts),
    (caller, to): (Caller, Repository),
    body: &mut Incoming,
) -> Result<Vec<u8>> {
    let PushStart { commands, start, length } = PushStart::read(body).await?;
    if commands.updates.is_empty() {
        return Ok(Vec::new());
    }
    // For the report, which must not be refused once refs have moved.
    try_charge(commands.updates.len() * 2048).await?;
    let mut pack = Ok(Spool::of_push(gateway.hub.store(), to.id));
    let (mut piece, mut is_charged) = (Some(start.slice(length..)), false);
    // A client that is still sending would not see its refusal, so a little too much is read to the end.
    while let Some(bytes) = piece.filter(|_| body.received_bytes < 2 * MAX_PACK_BYTES) {
        if body.received_bytes > MAX_PACK_BYTES {
            pack = Err(tessera_git::Error::TooMuch("2 GiB apart from its large files"));
        }
        if body.received_bytes > Meter::FREE_BYTES && !std::mem::replace(&mut is_charged, true) {
            try_charge(SPOOL_BYTES).await?;
        }
        pack = pack.and_then(|mut pack| pack.write(&bytes).map(|()| pack));
        piece = body.next_to_keep().await?;
    }
    // Its client has decided how long it took to arrive.
    let (caller, to) =
        route.open_renamed(gateway, head).await.ok().flatten().unwrap_or((caller, to));
    let refusals = match pack {
        Ok(pack) => gateway.hub.git_push(&caller, &to, &commands, pack).await.map_err(git_words),
        Err(refusal) => Err(git_words(refusal)),
    };
    let for_all = |words: String| vec![Some(words); commands.updates.len()];
    let mut refusals = refusals.unwrap_or_else(for_all);
    if refusals.iter().any(Option::is_some)
        && route.new_name(gateway, head).await.is_ok_and(|it| it.is_some_and(|it| it != to.name))
    {
        let words = "the repository was renamed during this push: run it again";
        refusals.iter_mut().flatten().for_each(|it| words.clone_into(it));
    }
    Ok(commands.report(&refusals))
}
