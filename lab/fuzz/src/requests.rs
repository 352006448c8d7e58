//! Whole requests to a real gateway: routes, queries, ranges, signed URLs, commits and batches.
//!
//! An input is a few requests, with no protocol version or length. Each input meets a store in
//! the same seeded state, so the URLs and tokens in the seeds stay good.

use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{Request, Response, StatusCode};
use bytes::Bytes;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tessera_accounts::{Accounts, Signer};
use tessera_chunking::Sha256;
use tessera_gateway::router;
use tessera_hub::Hub;
use tessera_metadata::{MemoryEngine, Metadata};
use tessera_objects::Objects;
use tessera_runtime::{Timestamp, simulation};
use tessera_store::Store;
use tessera_xet::xorb::{self, Scheme};
use tokio::runtime::{Builder, Runtime};
use tower_service::Service;

use crate::Target;
use crate::xet::shard_of;

pub(crate) const REQUESTS: Target = Target { name: "requests", seeds, run: serve };
pub(crate) const SIGNED_URL: Target =
    Target { name: "signed-url", seeds: signed_texts, run: verify };

const SEPARATOR: &[u8] = b"\n----\n";
const MAX_REQUESTS: usize = 8;

/// In virtual time.
const LONGEST_REQUEST: Duration = Duration::from_secs(24 * 3600);

const API: &str = "/api/models/ada/model";
const AS_OPERATOR: &str = "authorization: Bearer operator";

/// A gateway with one repository, which has one large file.
struct Site {
    routes: Router,
    weights: Vec<u8>,
    /// The signed path of that file.
    content: String,
    /// Whether a request that may write has succeeded.
    is_changed: bool,
}

fn paused_runtime() -> Runtime {
    Builder::new_current_thread().enable_time().start_paused(true).build().unwrap()
}

fn simulate_on<T>(runtime: &Runtime, seed: u64, story: impl Future<Output = T>) -> T {
    let _context = runtime.enter();
    let _simulation = simulation::enter(seed, None);
    runtime.block_on(story)
}

pub(crate) fn simulate<T>(story: impl Future<Output = T>) -> T {
    simulate_on(&paused_runtime(), 0, story)
}

fn metadata() -> Metadata {
    Metadata::new(std::sync::Arc::new(MemoryEngine::default()), 1)
}

fn request(line: &str, headers: &str, body: impl AsRef<[u8]>) -> Vec<u8> {
    [format!("{line}\n{headers}\n\n").as_bytes(), body.as_ref()].concat()
}

fn commit(operations: &[(&str, Value)]) -> Vec<u8> {
    let header = [("header", json!({ "summary": "Train", "description": "More" }))];
    let line =
        |(key, value): &(&str, Value)| format!("{}\n", json!({ "key": key, "value": value }));
    let lines: String = header.iter().chain(operations).map(line).collect();
    request(&format!("POST {API}/commit/main"), AS_OPERATOR, lines)
}

fn batch(operation: &str, file: &[u8]) -> Vec<u8> {
    let objects = json!([{ "oid": Sha256::of(file), "size": file.len() }]);
    let body = json!({ "operation": operation, "transfers": ["basic"], "objects": objects });
    request("POST /ada/model.git/info/lfs/objects/batch", AS_OPERATOR, body.to_string())
}

impl Site {
    async fn open() -> Self {
        Self::with(tessera_gateway::Settings::default()).await
    }

    async fn with(gateway: tessera_gateway::Settings) -> Self {
        let settings =
            tessera_store::Settings { cache_bytes: 0, ..tessera_store::Settings::default() };
        let store = Store::new(metadata(), Objects::in_memory(), settings);
        let accounts = Accounts::new(store.metadata().clone(), ["operator"]);
        let signer = Signer::open(store.metadata()).await.unwrap();
        let hub = Hub::new(
            store,
            accounts,
            signer,
            tessera_hub::Settings { url_lifetime: LONGEST_REQUEST, ..Default::default() },
        );
        let settings = tessera_gateway::Settings { public_url: Some("/".into()), ..gateway };
        let weights: Vec<_> = (0..2_500_u32).flat_map(u32::to_le_bytes).collect();
        let routes = router(hub, settings);
        let mut site = Self { routes, weights, content: String::new(), is_changed: false };

        let name = json!({ "name": "model", "organization": "ada" }).to_string();
        site.json(&request("POST /api/repos/create", AS_OPERATOR, name)).await;
        let (weights, oid) = (site.weights.clone(), Sha256::of(&site.weights));
        let upload = site.signed_path("upload", &weights).await;
        site.json(&request(&format!("PUT {upload}"), AS_OPERATOR, &weights)).await;
        site.json(&commit(&[("lfsFile", json!({ "path": "run/weights.bin", "oid": oid }))])).await;
        site.content = site.signed_path("download", &weights).await;
        site
    }

    async fn signed_path(&mut self, operation: &str, file: &[u8]) -> String {
        let answer = self.json(&batch(operation, file)).await;
        answer["objects"][0]["actions"][operation]["href"].as_str().unwrap().to_owned()
    }

    async fn json(&mut self, request: &[u8]) -> Value {
        let response = self.send(request).await.unwrap();
        assert!(response.status().is_success(), "{response:?}");
        serde_json::from_slice(response.body()).unwrap_or_default()
    }

    /// Whether none was refused.
    async fn send_all(&mut self, mut input: &[u8]) -> bool {
        let mut is_accepted = true;
        for _ in 0..MAX_REQUESTS {
            let (text, rest) = split(input, SEPARATOR);
            is_accepted &= self.send(text).await.is_some_and(|it| !it.status().is_client_error());
            if rest.is_empty() {
                break;
            }
            input = rest;
        }
        is_accepted
    }

    /// `None` if no HTTP server would have passed this on.
    async fn send(&mut self, text: &[u8]) -> Option<Response<Bytes>> {
        let request = parse(text)?;
        let (is_get, path) = (request.method() == "GET", request.uri().path().to_owned());
        let exchange = async {
            let Ok(response) = self.routes.call(request).await;
            let (head, body) = response.into_parts();
            Response::from_parts(head, to_bytes(body, usize::MAX).await.expect("it was cut short"))
        };
        let response = tokio::time::timeout(LONGEST_REQUEST, exchange).await.expect("it hangs");
        assert!(!response.status().is_server_error(), "{response:?}");
        self.is_changed |= !is_get && response.status().is_success();
        if is_get && path == self.content {
            self.assert_exact(&response);
        }
        Some(response)
    }

    fn assert_exact(&self, response: &Response<Bytes>) {
        let range = response.headers().get("content-range").map(|range| range.to_str().unwrap());
        match (response.status(), range) {
            (StatusCode::OK, _) => assert!(response.body() == &self.weights),
            (StatusCode::PARTIAL_CONTENT, Some(range)) => {
                let numbers: Vec<usize> =
                    range.split([' ', '-', '/']).flat_map(str::parse).collect();
                assert!(response.body() == &self.weights[numbers[0]..=numbers[1]], "{range}");
            }
            _ => {}
        }
    }

    async fn seeds_of_whole_files(&mut self) -> Vec<Vec<u8>> {
        let (content, oid) = (self.content.clone(), Sha256::of(&self.weights));
        let get = |route: &str| request(&format!("GET {route}"), AS_OPERATOR, "");
        let post = |route: &str, body: Value| {
            request(&format!("POST {API}/{route}"), AS_OPERATOR, body.to_string())
        };
        let delete = |route: &str| request(&format!("DELETE {API}/{route}"), AS_OPERATOR, "");
        let range = |range| request(&format!("GET {content}"), &format!("range: {range}"), "");
        let upload = self.signed_path("upload", b"new").await;
        let files = json!([{ "path": "a.bin", "size": 3, "sample": "bmV3" }]);
        let edits = commit(&[
            ("file", json!({ "path": "a/b.txt", "encoding": "base64", "content": "bmV3" })),
            ("lfsFile", json!({ "path": "c.bin", "algo": "sha256", "oid": oid, "size": 10_000 })),
            ("deletedFile", json!({ "path": "run/weights.bin" })),
        ]);
        let long_title = json!({ "key": "header", "value": { "summary": "t".repeat(8000) } });
        let stories = [
            vec![range("bytes=10-9000"), range("bytes=-5,0-1,9998-")],
            vec![get("/ada/model/resolve/main/run/weights.bin")],
            vec![batch("upload", b"new"), request(&format!("PUT {upload}"), AS_OPERATOR, "new")],
            vec![post("preupload/main", json!({ "files": files }))],
            vec![edits, commit(&[("deletedFolder", json!({ "path": "a/" }))])],
            vec![get(&format!("{API}/tree/main/run?recursive=true&expand=1&limit=1"))],
            vec![get(&format!("{API}/revision/main?blobs=true")), get("/api/models?author=ada")],
            vec![get(&format!("{API}/commits/main?limit=1")), get(&format!("{API}/lfs-files"))],
            vec![post("paths-info/main", json!({ "paths": ["run"] }))],
            vec![
                request(&format!("POST {API}/commit/main"), AS_OPERATOR, long_title.to_string()),
                post("paths-info/main", json!({ "paths": vec!["run"; 500], "expand": true })),
            ],
            vec![post("branch/a%2Fb", json!({ "startingPoint": "main" })), delete("branch/a%2Fb")],
            vec![post("tag/main", json!({ "tag": "v1" })), get(&format!("{API}/refs"))],
            vec![post("duplicate", json!({ "repository": "ada/fork" }))],
            vec![post("lfs-files/batch", json!({ "deletions": { "sha": [oid] } }))],
        ];
        stories.map(|requests| requests.join(SEPARATOR)).into()
    }

    async fn seeds_of_chunks(&mut self) -> Vec<Vec<u8>> {
        let pass = request(&format!("GET {API}/xet-write-token/main"), AS_OPERATOR, "");
        let pass = self.json(&pass).await;
        let [base, token] = ["casUrl", "accessToken"].map(|field| pass[field].as_str().unwrap());
        let call = |method: &str, route: String, body: &[u8]| {
            let headers = format!("authorization: Bearer {token}\nrange: bytes=3-9000");
            request(&format!("{method} {base}/{route}"), &headers, body)
        };
        let chunks = [b"one chunk".to_vec(), vec![7; 300]];
        let (new, old) = (shard_of(&chunks), shard_of(std::slice::from_ref(&self.weights)));
        let upload = [
            call("GET", format!("v1/chunks/default/{}", old.packs[0].chunks[0].hash), b""),
            call(
                "POST",
                format!("v1/xorbs/default/{}", new.packs[0].hash),
                &xorb::encode(&chunks, Scheme::Lz4),
            ),
            call("POST", "v1/shards".into(), &new.encode()),
            call("GET", format!("v2/reconstructions/{}", new.files[0].hash), b""),
        ];
        let reconstruction = call("GET", format!("v1/reconstructions/{}", old.files[0].hash), b"");
        let answer = self.json(&reconstruction).await;
        let fetch = &answer["fetch_info"].as_object().unwrap().values().next().unwrap()[0];
        let (url, bytes) = (fetch["url"].as_str().unwrap(), &fetch["url_range"]);
        let range = format!("range: bytes={}-{}", bytes["start"], bytes["end"]);
        let download = [reconstruction, request(&format!("GET {url}"), &range, "")];
        vec![upload.join(SEPARATOR), download.join(SEPARATOR)]
    }
}

fn parse(text: &[u8]) -> Option<Request<Body>> {
    let (line, rest) = split(text, b"\n");
    let (method, uri) = split(line, b" ");
    let mut headers = [httparse::EMPTY_HEADER; 16];
    let httparse::Status::Complete((length, headers)) =
        httparse::parse_headers(rest, &mut headers).ok()?
    else {
        return None;
    };
    let head = Request::builder().method(method).uri(uri);
    let head = headers.iter().fold(head, |head, header| head.header(header.name, header.value));
    head.body(rest[length..].to_vec().into()).ok()
}

/// What is before the first `separator`, and what is after it.
fn split<'a>(text: &'a [u8], separator: &[u8]) -> (&'a [u8], &'a [u8]) {
    let found = text.windows(separator.len()).position(|window| window == separator);
    found.map_or((text, &[]), |at| (&text[..at], &text[at + separator.len()..]))
}

fn seeds() -> Vec<Vec<u8>> {
    simulate(async {
        let mut site = Site::open().await;
        [site.seeds_of_whole_files().await, site.seeds_of_chunks().await].concat()
    })
}

fn serve(input: &[u8]) -> bool {
    // To open a site costs far more than to refuse a request.
    static UNCHANGED: Mutex<Option<(Site, Runtime)>> = Mutex::new(None);
    let (mut site, runtime) = UNCHANGED.lock().take().unwrap_or_else(|| {
        let runtime = paused_runtime();
        (simulate_on(&runtime, 0, Site::open()), runtime)
    });
    site.is_changed = false;
    crate::memory::begin();
    let is_accepted = simulate_on(&runtime, 1, site.send_all(input));
    if !site.is_changed {
        *UNCHANGED.lock() = Some((site, runtime));
    }
    is_accepted
}

async fn signer_and_text() -> (Signer, String) {
    let signer = Signer::open(&metadata()).await.unwrap();
    let text = signer.sign("content", &"weights.bin", Timestamp::now() + LONGEST_REQUEST);
    (signer, text)
}

fn signed_texts() -> Vec<Vec<u8>> {
    vec![simulate(signer_and_text()).1.into()]
}

/// The one text that was signed is the only one that is good.
fn verify(input: &[u8]) -> bool {
    simulate(async {
        let ((signer, signed), text) = (signer_and_text().await, String::from_utf8_lossy(input));
        assert_eq!(signer.verify::<String>("content", &text).is_ok(), text == signed);
        assert!(signer.verify::<String>("upload", &text).is_err());
        text == signed
    })
}

/// The most memory that a gateway holds while so many clients ask for a long list of files and
/// read none of it.
pub fn memory_of_unread_listings(clients: usize, request_memory_bytes: u64) -> usize {
    simulate(async {
        let settings = tessera_gateway::Settings { request_memory_bytes, ..Default::default() };
        let mut site = Site::with(settings).await;
        let oid = Sha256::of(&site.weights);
        let folder = vec!["d".repeat(200); 4].join("/");
        let file =
            |number| ("lfsFile", json!({ "path": format!("{folder}/{number}"), "oid": oid }));
        site.json(&commit(&Vec::from_iter((0..2500).map(file)))).await;
        let whole = site.json(&request(&format!("GET {API}"), AS_OPERATOR, "")).await;
        assert_eq!(whole["siblings"].as_array().unwrap().len(), 2501);

        crate::memory::begin();
        let ask = |_| site.routes.clone().call(Request::get(API).body(Body::empty()).unwrap());
        let replies = futures::future::join_all((0..clients).map(ask));
        tokio::time::timeout(Duration::from_secs(1), replies).await.ok();
        crate::memory::peak_bytes()
    })
}
