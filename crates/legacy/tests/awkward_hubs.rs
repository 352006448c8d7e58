//! The client against hubs that keep to the protocol, but not in the way that our stand-in does.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tessera_catalog::RepositoryName;
use tessera_chunking::Sha256;
use tessera_legacy::{
    Absent, Credential, Deadlines, Error, HttpHub, LegacyHub, Object, Role, Write, all_pages,
};
use tokio::net::TcpListener;
use tokio::sync::Barrier;

const CONTENT: &[u8] = b"0123456789abcdefghij";

fn name() -> RepositoryName {
    "ada/model".parse().unwrap()
}

fn object() -> Object {
    Object { sha256: Sha256::of(CONTENT), size: CONTENT.len() as u64 }
}

fn client(url: &str) -> HttpHub {
    let (silence, retry) = (Duration::from_secs(2), Duration::from_secs(10));
    HttpHub::new(url, "operator", Deadlines { silence, retry, write: silence }).unwrap()
}

/// A hub that gives `answer` its own URL, the request, and how many came before it.
async fn hub(answer: fn(&str, Request, usize) -> Response) -> (HttpHub, Arc<AtomicUsize>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (client, requests) = (client(&url), Arc::new(AtomicUsize::new(0)));
    let count = requests.clone();
    let serve =
        move |request| std::future::ready(answer(&url, request, count.fetch_add(1, SeqCst)));
    tokio::spawn(axum::serve(listener, Router::new().fallback(serve)).into_future());
    (client, requests)
}

fn offer(href: String, size: u64) -> Response {
    let answer = json!({ "oid": object().sha256, "size": size, "actions": { "download": { "href": href } } });
    axum::Json(json!({ "objects": [answer] })).into_response()
}

#[tokio::test]
async fn a_download_outlasts_silence_an_expired_url_and_an_ignored_range() {
    let (hub, _) = hub(|url, request, before| match (before, request.uri().path()) {
        (_, "/ada/model.git/info/lfs/objects/batch") => offer(format!("{url}/blob"), 20),
        (1, _) => {
            let start = stream::iter([Ok::<_, Error>(Bytes::from(&CONTENT[2..9]))]);
            let body = Body::from_stream(start.chain(stream::pending()));
            (StatusCode::PARTIAL_CONTENT, [("content-range", "bytes 2-17/20")], body)
                .into_response()
        }
        (3, _) => StatusCode::FORBIDDEN.into_response(),
        _ => CONTENT.into_response(),
    })
    .await;
    let pieces: Vec<Bytes> = hub.download(&name(), object(), 2..18).try_collect().await.unwrap();
    assert_eq!(pieces.concat(), CONTENT[2..18]);
}

#[tokio::test]
async fn a_download_has_the_headers_of_its_action_but_takes_our_token_to_no_stranger() {
    fn answer(url: &str, request: Request, _: usize) -> Response {
        let has = |name| request.headers().contains_key(name);
        if request.uri().path() == "/blob" {
            return match has("x-ticket") && !has("authorization") {
                true => CONTENT.into_response(),
                false => StatusCode::FORBIDDEN.into_response(),
            };
        }
        let href = url.replace("127.0.0.1", "localhost") + "/blob";
        let header = json!({ "X-Ticket": "1", "Authorization": "Bearer operator" });
        let actions = json!({ "download": { "href": href, "header": header } });
        axum::Json(json!({ "objects": [{ "oid": object().sha256, "actions": actions }] }))
            .into_response()
    }
    let (hub, _) = hub(answer).await;
    let pieces: Vec<Bytes> = hub.download(&name(), object(), 0..20).try_collect().await.unwrap();
    assert_eq!(pieces.concat(), CONTENT);
    assert_eq!(hub.sizes(&name(), &[object().sha256]).await.unwrap(), [Some(20)]);
}

#[tokio::test]
async fn a_size_is_found_whether_the_batch_echoes_ours_or_refuses_it() {
    let (echoing, _) = hub(|url, request, _| match request.uri().path() {
        "/blob" => {
            (StatusCode::PARTIAL_CONTENT, [("content-range", "bytes 0-0/20")], "0").into_response()
        }
        _ => offer(format!("{url}/blob"), 0),
    })
    .await;
    let (refusing, _) = hub(|_, request, _| match request.uri().path() {
        "/api/models/ada/model/lfs-files" => {
            axum::Json(json!([{ "fileOid": object().sha256, "size": 20 }])).into_response()
        }
        _ => StatusCode::UNPROCESSABLE_ENTITY.into_response(),
    })
    .await;
    for hub in [echoing, refusing] {
        assert_eq!(hub.sizes(&name(), &[object().sha256]).await.unwrap(), [Some(20)]);
    }
}

#[tokio::test]
async fn pages_may_be_empty_and_may_link_to_the_hostname_that_we_took_over() {
    let (hub, _) = hub(|_, request, _| match request.uri().query() {
        Some("cursor=a%2Fb") => {
            axum::Json(json!([{ "fileOid": object().sha256, "size": 20 }])).into_response()
        }
        _ => {
            let next =
                format!("<http://hub.invalid{}?cursor=a%2Fb>; rel=\"next\"", request.uri().path());
            ([("link", format!("<http://hub.invalid/>; rel=\"first\", {next}"))], "[]")
                .into_response()
        }
    })
    .await;
    let name = name();
    let objects: Vec<_> =
        all_pages(|cursor| hub.objects(&name, cursor)).try_collect().await.unwrap();
    assert_eq!(objects.len(), 1);
}

#[tokio::test]
async fn a_link_to_the_next_page_need_not_be_ascii() {
    let (hub, _) = hub(|_, request, _| match request.uri().query() {
        Some("after=caf%C3%A9") => {
            axum::Json(json!([{ "fileOid": object().sha256, "size": 20 }])).into_response()
        }
        _ => {
            let next = HeaderValue::from_bytes("<?after=café>; rel=next".as_bytes()).unwrap();
            ([("link", next)], "[]").into_response()
        }
    })
    .await;
    let name = name();
    let objects: Vec<_> =
        all_pages(|cursor| hub.objects(&name, cursor)).try_collect().await.unwrap();
    assert_eq!(objects.len(), 1);
}

#[tokio::test]
async fn only_a_plain_denial_means_that_a_repository_does_not_exist() {
    let (hub, _) = hub(|_, _, before| match before {
        0 => (StatusCode::UNAUTHORIZED, [("x-error-code", "RepoNotFound")]).into_response(),
        1 => StatusCode::NOT_FOUND.into_response(),
        _ => (StatusCode::NOT_FOUND, [("x-error-code", "RepoNotFound")]).into_response(),
    })
    .await;
    assert!(matches!(hub.repository(&name()).await, Err(Error::OperatorRejected)));
    assert_eq!(hub.repository(&name()).await.unwrap_err().absent(), None);
    assert_eq!(hub.repository(&name()).await.unwrap_err().absent(), Some(Absent::Repository));
}

#[tokio::test]
async fn a_refusal_is_explained_by_a_code_or_a_message_but_a_404_only_by_an_absence() {
    const CASES: [(u16, (&str, &str), bool); 7] = [
        (404, ("x-error-code", "RepoNotFound"), false),
        (403, ("x-error-code", "GatedRepo"), false),
        (403, ("x-error-message", "it is not yours"), false),
        (401, ("server", "proxy"), false),
        (403, ("server", "proxy"), true),
        (404, ("server", "proxy"), true),
        (404, ("x-error-message", "no route"), true),
    ];
    let (hub, _) = hub(|_, _, before| {
        let (status, header, _) = CASES[before];
        (StatusCode::from_u16(status).unwrap(), [header]).into_response()
    })
    .await;
    for (_, _, is_unexplained) in CASES {
        let answer = hub.refs(&Credential::Anonymous, &name()).await;
        let Err(Error::Refused(refusal)) = answer else { panic!("{answer:?}") };
        assert_eq!(refusal.is_unexplained(), is_unexplained, "{refusal:?}");
    }
}

#[tokio::test]
async fn only_a_redirect_to_the_same_route_of_another_name_is_a_rename() {
    let (hub, _) = hub(|_, request, before| {
        let to =
            |location| (StatusCode::TEMPORARY_REDIRECT, [("location", location)]).into_response();
        match (before, request.uri().path()) {
            (0, _) => to("/sso/login"),
            (1, _) => to("/api/models/ada/model/maintenance"),
            (_, "/api/models/ada/model") if before > 2 => to("/api/models/lab/new"),
            (2, _) => axum::Json(json!({ "_id": "1", "id": "ada/model", "private": false }))
                .into_response(),
            _ => {
                axum::Json(json!({ "_id": "1", "id": "lab/new", "private": false })).into_response()
            }
        }
    })
    .await;
    assert_eq!(hub.repository(&name()).await.unwrap().id, "1");
    assert_eq!(hub.repository(&name()).await.unwrap_err().absent(), Some(Absent::Repository));
    assert_eq!(hub.moved_to(&name()).await.unwrap().unwrap().name.owner_and_name(), "lab/new");
}

#[tokio::test]
async fn a_page_deep_in_a_history_takes_three_requests() {
    let (hub, requests) = hub(|url, request, _| {
        let page = request.uri().query().and_then(|query| query.strip_prefix("p="));
        let page: usize = page.map_or(0, |page| page.parse().unwrap());
        let commits = (page * 50..page * 50 + 50).map(|at| json!({ "id": format!("{at:040}") }));
        let next = format!("<{url}{}?p={}>; rel=\"next\"", request.uri().path(), page + 1);
        ([("link", next)], axum::Json(Vec::from_iter(commits))).into_response()
    })
    .await;
    let page = hub.commits_from(&Credential::Operator, &name(), "main", 49_998, 2).await.unwrap();
    assert_eq!(page.items[0].id.to_string(), format!("{:040}", 49_998));
    assert_eq!(requests.load(SeqCst), 3);
}

#[tokio::test]
async fn a_write_is_sent_once_and_its_error_says_what_is_known() {
    let delete =
        async |hub: &HttpHub| hub.write(&Credential::Operator, &name(), &Write::Delete).await;
    let (hub, requests) = hub(|_, _, before| {
        StatusCode::from_u16([503, 307, 429, 409][before]).unwrap().into_response()
    })
    .await;
    assert!(matches!(delete(&hub).await, Err(Error::Unknown { .. })));
    assert!(matches!(delete(&hub).await, Err(Error::Unknown { .. })));
    assert!(matches!(delete(&hub).await, Err(Error::NotSent { .. })));
    assert!(matches!(delete(&hub).await, Err(Error::Refused(_))));
    assert_eq!(requests.load(SeqCst), 4);

    // It takes the connection, and says nothing.
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    assert!(matches!(delete(&client(&url)).await, Err(Error::Unknown { .. })));
    assert!(matches!(delete(&client("http://127.0.0.1:1")).await, Err(Error::NotSent { .. })));
}

#[tokio::test]
async fn no_revision_or_path_that_a_proxy_could_normalise_is_sent() {
    let (hub, requests) = hub(|_, _, _| StatusCode::NOT_FOUND.into_response()).await;
    let (operator, name) = (&Credential::Operator, &name());
    let commit = "0".repeat(40).parse().unwrap();
    let plain =
        ["../../../bob/secret/resolve/main", "a/..", "..\\x", "..%2Fx", "%252e%252e/x", "..;/x"];
    let disguised = [".\t./x", ".%0a./x", "%u002e%u002e/x", "..%c0%afx", "\u{ff0e}\u{ff0e}/x"];
    for text in plain.into_iter().chain(disguised) {
        let delete = Write::DeleteRef(tessera_catalog::RefName::Branch(text.to_owned()));
        let folder = tessera_legacy::Folder { path: text, recursive: false };
        assert!(hub.resolve(operator, name, text, "a").await.is_err());
        assert!(hub.resolve(operator, name, "main", text).await.is_err());
        assert!(hub.revision(operator, name, text).await.is_err());
        assert!(hub.commits(operator, name, text, None).await.is_err());
        assert!(hub.paths(operator, name, text, &[]).await.is_err());
        assert!(hub.tree(operator, name, commit, folder, None).await.is_err());
        assert!(hub.write(operator, name, &delete).await.is_err());
        assert_eq!(requests.load(SeqCst), 0, "{text} was sent");
    }
    assert!(hub.resolve(operator, name, "refs/pr/1", "a..b/100%/.c").await.is_err());
    assert_eq!(requests.load(SeqCst), 1);
}

#[tokio::test]
async fn the_operators_token_goes_to_no_other_server_that_the_hub_names() {
    /// The same server under another hostname stands for a stranger. It fails if it gets the token.
    fn answer(url: &str, request: Request, before: usize) -> Response {
        let stranger = url.replace("127.0.0.1", "localhost");
        if request.headers()["host"].as_bytes().starts_with(b"localhost") {
            return match request.headers().contains_key("authorization") {
                true => StatusCode::IM_A_TEAPOT.into_response(),
                false => "[]".into_response(),
            };
        }
        if request.uri().path().ends_with("/lfs-files") {
            let next = format!("<{url}/{}/more?page=2>; rel=next", &stranger["http:/".len()..]);
            return ([("link", next)], "[]").into_response();
        }
        if request.uri().path().ends_with("/more") {
            return "[]".into_response();
        }
        let echo =
            if before == 0 { json!({}) } else { json!({ "Authorization": "Bearer operator" }) };
        let action = json!({ "href": format!("{stranger}/elsewhere"), "header": echo });
        let actions = json!({ "upload": action, "verify": action });
        let answer = json!({ "oid": object().sha256, "size": 20, "actions": actions });
        axum::Json(json!({ "objects": [answer] })).into_response()
    }
    let ((hub, _), name) = (hub(answer).await, name());
    for _ in ["with no headers", "with the token echoed"] {
        hub.upload(&name, object(), stream::iter([Ok(CONTENT.into())]).boxed()).await.unwrap();
    }
    all_pages(|cursor| hub.objects(&name, cursor)).try_collect::<Vec<_>>().await.unwrap();
}

/// How a hub answers a trial of Ada's token. It has no listings, always admits the operator, and
/// describes the repository with this id.
fn trial(refusal: Option<StatusCode>, id: usize, url: &str, request: &Request) -> Response {
    if request.uri().path() == "/api/models/ada/model" {
        let described = json!({ "_id": id.to_string(), "id": "ada/model", "private": true });
        return axum::Json(described).into_response();
    }
    if request.method() == "GET" {
        return axum::Json(json!([])).into_response();
    }
    if let Some(status) = refusal.filter(|_| request.headers()["authorization"] == "Bearer hf_ada")
    {
        return (status, [("x-error-code", "RepoNotFound")]).into_response();
    }
    let answer =
        json!({ "oid": Sha256::of(b"?"), "size": 1, "actions": { "download": { "href": url } } });
    axum::Json(json!({ "objects": [answer] })).into_response()
}

async fn role_shown_by(answer: fn(&str, Request, usize) -> Response) -> Option<Role> {
    hub(answer).await.0.probe("hf_ada", "ada", Some(&name())).await.unwrap().role
}

#[tokio::test]
async fn a_few_false_denials_do_not_make_a_token_limited() {
    let strict =
        role_shown_by(|url, request, _| trial(Some(StatusCode::NOT_FOUND), 0, url, &request));
    assert_eq!(strict.await, Some(Role::Limited));

    static BATCHES: AtomicUsize = AtomicUsize::new(0);
    let flaky = role_shown_by(|url, request, _| {
        let is_denied = request.method() == "POST" && BATCHES.fetch_add(1, SeqCst) < 20;
        trial(is_denied.then_some(StatusCode::NOT_FOUND), 0, url, &request)
    });
    assert_eq!(flaky.await, None);
}

#[tokio::test]
async fn a_token_that_is_refused_with_a_401_is_limited() {
    let role =
        role_shown_by(|url, request, _| trial(Some(StatusCode::UNAUTHORIZED), 0, url, &request));
    assert_eq!(role.await, Some(Role::Limited));
}

#[tokio::test]
async fn a_repository_that_is_made_again_during_a_trial_does_not_make_a_token_limited() {
    let role = role_shown_by(|url, request, before| {
        trial(Some(StatusCode::NOT_FOUND), before, url, &request)
    });
    assert_eq!(role.await, None);
}

#[tokio::test]
async fn a_resolve_that_is_sent_twice_takes_whichever_answer_comes() {
    for answered in [0, 1] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (both, requests) = (Arc::new(Barrier::new(2)), Arc::new(AtomicUsize::new(0)));
        let serve = async move || {
            let number = requests.fetch_add(1, SeqCst);
            both.wait().await;
            if number != answered {
                std::future::pending::<()>().await;
            }
            let absent =
                [("x-error-code", "EntryNotFound".into()), ("x-repo-commit", "a".repeat(40))];
            (StatusCode::NOT_FOUND, absent)
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(serve)).into_future());
        let silence = Duration::from_secs(30);
        let deadlines = Deadlines { silence, retry: silence, write: silence };
        let hub = HttpHub::new(&url, "operator", deadlines).unwrap();
        let resolved = hub.resolve(&Credential::Operator, &name(), "main", "file").await;
        assert!(resolved.unwrap().content.is_none());
    }
}

#[tokio::test]
async fn a_tokens_end_is_read_in_every_usual_form() {
    // Each token is the JSON of its own end.
    let (hub, _) = hub(|_, request, _| {
        let token =
            request.headers()["authorization"].to_str().unwrap().trim_start_matches("Bearer ");
        let end: serde_json::Value = serde_json::from_str(token).unwrap();
        axum::Json(json!({ "name": "ada", "auth": { "expiresAt": end } })).into_response()
    })
    .await;
    let read = async |end: &str| {
        let identity = hub.whoami(end).await.unwrap().unwrap();
        (identity.expires, identity.is_limited)
    };
    let date = tessera_runtime::Timestamp(0) + Duration::from_secs(4_102_444_800);
    for end in [
        "4102444800",
        "4102444800000",
        "4102444800.0",
        r#""4102444800""#,
        r#""2100-01-01T00:00:00.000Z""#,
        r#""2100-01-01T02:00:00+02:00""#,
        r#""2100-01-01T00:00:00""#,
    ] {
        assert_eq!(read(end).await, (Some(date), false), "{end}");
    }
    for never in
        ["null", "0", "-1", r#""""#, r#""0001-01-01T00:00:00Z""#, r#""1970-01-01T00:00:00Z""#]
    {
        assert_eq!(read(never).await, (None, false), "{never}");
    }
    assert_eq!(read(r#""soon""#).await, (None, true));
}
