//! Several gateways' block caches, joined over real sockets.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::Router;
use axum::body::Body;
use bytes::Bytes;
use futures::future::join_all;
use futures::stream;
use tessera_accounts::Signer;
use tessera_cache::{BlockCache, Span};
use tessera_metadata::Metadata;
use tessera_objects::{Cell, ObjectKey, Objects};
use tessera_peers::{Content, Direct, Gateway, Peers, Steering, routes};
use tokio::net::TcpListener;

const OBJECT_BYTES: u64 = 300_000;
const OBJECTS: u8 = 12;

fn content(object: u8) -> Bytes {
    (0..OBJECT_BYTES).map(|at| (at % 251) as u8 ^ object).collect()
}

fn span(object: u8, range: Range<u64>) -> Span {
    Span {
        object: ObjectKey { cell: Cell(0), name: format!("ab/{object}") },
        object_bytes: OBJECT_BYTES,
        range,
    }
}

/// Three gateways that know of each other, and of the given strangers.
async fn gateways(strangers: &[String]) -> (Objects, Vec<BlockCache>) {
    let objects = Objects::in_memory();
    for object in 0..OBJECTS {
        objects.put(&span(object, 0..0).object, content(object).into()).await.unwrap();
    }
    let signer = Signer::open(&Metadata::in_memory(1)).await.unwrap();
    let (mut caches, mut urls) = (Vec::new(), strangers.to_vec());
    for _ in 0..3 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        let cache = BlockCache::new(objects.without_deleting(), 64 << 20, None);
        tokio::spawn(axum::serve(listener, routes(cache.clone(), signer.clone())).into_future());
        caches.push(cache);
    }
    for (cache, number) in caches.iter().zip(strangers.len()..) {
        let peers = Peers::new(&number.to_string(), signer.clone()).unwrap();
        peers.update(urls.iter().enumerate().map(|(number, url)| Gateway {
            name: number.to_string(),
            url: url.clone(),
            direct: None,
        }));
        cache.share_with(peers);
    }
    (objects, caches)
}

async fn assert_reads_everything(cache: &BlockCache) {
    let reads =
        (0..OBJECTS).flat_map(|object| [(object, 0..OBJECT_BYTES), (object, 65_535..131_073)]);
    join_all(reads.map(|(object, range)| async move {
        let bytes = cache.get(&span(object, range.clone()), false).await.unwrap().concat();
        assert!(bytes == content(object)[range.start as usize..range.end as usize]);
    }))
    .await;
}

#[tokio::test]
async fn what_one_gateway_read_the_others_need_not_fetch() {
    let (objects, caches) = gateways(&[]).await;
    assert_reads_everything(&caches[0]).await;
    for object in 0..OBJECTS {
        objects.delete(&span(object, 0..0).object).await.unwrap();
    }
    assert_reads_everything(&caches[1]).await;
    assert_reads_everything(&caches[2]).await;
}

#[tokio::test]
async fn dead_frozen_and_foreign_keepers_fail_no_read() {
    let url = |listener: &TcpListener| format!("http://{}", listener.local_addr().unwrap());
    let [dead, frozen, foreign] =
        [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let [dead, frozen, foreign] = [dead, frozen, foreign].map(|listener| {
        listener.set_nonblocking(true).unwrap();
        TcpListener::from_std(listener).unwrap()
    });
    let strangers = [url(&dead), url(&frozen), url(&foreign)];
    drop(dead);
    let other_store = Signer::open(&Metadata::in_memory(1)).await.unwrap();
    let nothing = BlockCache::new(Objects::in_memory().without_deleting(), 0, None);
    tokio::spawn(axum::serve(foreign, routes(nothing, other_store)).into_future());
    for cache in gateways(&strangers).await.1 {
        assert_reads_everything(&cache).await;
    }
}

#[tokio::test]
async fn a_keeper_that_sends_only_headers_is_waited_for_once() {
    static ASKED: AtomicUsize = AtomicUsize::new(0);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let cut_off = Router::new().fallback(async || {
        ASKED.fetch_add(1, Ordering::Relaxed);
        Body::from_stream(stream::pending::<std::io::Result<Bytes>>())
    });
    tokio::spawn(axum::serve(listener, cut_off).into_future());
    let (_, caches) = gateways(&[url]).await;
    assert_reads_everything(&caches[0]).await;
    assert_ne!(ASKED.swap(0, Ordering::Relaxed), 0);
    assert_reads_everything(&caches[0]).await;
    assert_eq!(ASKED.load(Ordering::Relaxed), 0);
}

#[tokio::test]
async fn a_keeper_that_freezes_within_an_answer_is_asked_whether_it_is_there() {
    static PROBES: AtomicUsize = AtomicUsize::new(0);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let frozen = Router::new().fallback(async |method: axum::http::Method| {
        if method == axum::http::Method::HEAD {
            PROBES.fetch_add(1, Ordering::Relaxed);
            std::future::pending::<()>().await;
        }
        Body::from_stream(stream::pending::<std::io::Result<Bytes>>())
    });
    tokio::spawn(axum::serve(listener, frozen).into_future());
    // On a busy machine the headers can come too late, and the keeper is then left at once.
    let probed = async {
        while PROBES.load(Ordering::Relaxed) == 0 {
            assert_reads_everything(&gateways(std::slice::from_ref(&url)).await.1[0]).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(50), probed).await.unwrap();
}

#[tokio::test]
async fn a_download_that_must_stay_uses_keepers_only_once_others_want_the_same_bytes() {
    let signer = Signer::open(&Metadata::in_memory(1)).await.unwrap();
    let all = [0, 1, 2, 3].map(|number| {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let (name, probes) = (format!("http://{number}"), socket.local_addr().unwrap());
        let peers = Peers::new(&name, signer.clone()).unwrap();
        let steering = Steering::new(peers.clone(), name.clone(), None, |_| false);
        steering.answer_probes(socket, || true, |(), _, _| {}).unwrap();
        let direct = Some(Direct { url: name.clone(), probes, machine: None });
        (Gateway { url: name.clone(), name, direct }, peers, steering)
    });
    all[0].1.update(all.iter().map(|it| it.0.clone()));
    let (here, content) =
        (&all[0].2, Content { similar: 1, file: 2, stretch: 0, start: 0, bytes: 16 << 20 });
    let begin_elsewhere =
        |content| Vec::from_iter(all[1..].iter().map(|it| it.2.begin(content, false)));

    let _of_another_file = begin_elsewhere(Content { file: 3, ..content });
    assert!(!here.keep_here(content).await.is_crowded);
    let _crowd = begin_elsewhere(content);
    // On a busy machine, answers can be too late for their round.
    let seen = async {
        loop {
            let choice = here.keep_here(content).await;
            assert_eq!(choice.elsewhere, None);
            if choice.is_crowded {
                break;
            }
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), seen).await.unwrap();
}
