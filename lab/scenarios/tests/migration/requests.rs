//! How much Tessera asks of the legacy hub, which is at its limit on the day of the cut-in.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use lab_cluster::{Lie, Node};
use lab_driver::{Client, Content, Protocol, XetSession};
use lab_scenarios::eventually;
use lab_scenarios::files::ensure_same;

use crate::world::{BOB, NOTE, Setup, WEIGHTS, World, weights, write_note};

const ID: &str = "ada/model";
/// With this, no step of a pull is late enough to make a gateway ask again.
const LONG_MEMORY: Setup<'static> =
    Setup { legacy: &[], nodes: &["--legacy-token-lifetime=1h"], bug: None };

/// Insists that `work` makes exactly these requests to the legacy hub's API, apart from those with
/// which nodes watch its health.
async fn ensure_requests(
    world: &World,
    expected: &[(&str, u64)],
    work: impl Future<Output = Result<()>>,
) -> Result<()> {
    let before = world.legacy.requests().await?;
    work.await?;
    let mut made = world.legacy.requests_since(&before).await?;
    made.remove("whoami-v2");
    let expected = BTreeMap::from_iter(expected.iter().map(|(route, n)| (route.to_string(), *n)));
    ensure!(made == expected, "the hub was asked {made:?}, and not {expected:?}");
    Ok(())
}

async fn another_gateway(world: &World) -> Result<Node> {
    let options = Node::options().legacy(&world.legacy.url).beside(&world.gateway);
    options.args(&["--roles=gateway"]).args(LONG_MEMORY.nodes).start().await
}

#[tokio::test]
async fn a_read_costs_the_hub_what_it_would_have_without_a_gateway() -> Result<()> {
    let world = World::with(LONG_MEMORY).await?;
    let (model, pointer) = (world.old_model(ID).await?, Content::from(weights(0)).pointer().await);
    model.pull(Protocol::WholeFile, "main", NOTE).await?;

    for model in [model.clone(), model.client().anonymous().model(ID)] {
        for protocol in Protocol::BOTH {
            ensure_requests(&world, &[("resolve", 1)], async {
                ensure_same(&model.pull(protocol, "main", WEIGHTS).await?, &weights(0))
            })
            .await?;
        }
        ensure_requests(&world, &[("batch", 1)], async {
            let file = model.batch_download(&pointer).await?;
            ensure_same(&model.read(Protocol::WholeFile, &file, 0..file.size).await?, &weights(0))
        })
        .await?;
        ensure_requests(&world, &[("resolve", 1)], async {
            ensure_same(&model.pull(Protocol::WholeFile, "main", NOTE).await?, b"first")
        })
        .await?;
        ensure_requests(&world, &[("refs", 1)], async { Ok(model.refs().await.map(drop)?) })
            .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_pull_that_moves_to_another_gateway_costs_no_more() -> Result<()> {
    let world = World::with(LONG_MEMORY).await?;
    let (direct, model) = (world.direct(ID), world.model(ID));
    direct.create(true).await?;
    direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(0)).await?;
    model.resolve("main", WEIGHTS).await?;

    for protocol in Protocol::BOTH {
        let other = another_gateway(&world).await?;
        ensure_requests(&world, &[("resolve", 1)], async {
            let mut file = model.resolve("main", WEIGHTS).await?;
            let moved = |url: &str| url.replace(&world.gateway.url, &other.url);
            file.url = moved(&file.url);
            file.xet = file.xet.map(|(hash, token_url)| (hash, moved(&token_url)));
            ensure_same(&model.read(protocol, &file, 0..file.size).await?, &weights(0))
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_receipt_opens_nothing_to_anyone_else_and_no_other_file() -> Result<()> {
    let world = World::with(LONG_MEMORY).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let anonymous = model.client().anonymous();
    let (_, public_url) = anonymous.model(ID).resolve("main", WEIGHTS).await?.xet.expect("chunks");

    direct.delete().await?;
    direct.create(true).await?;
    let secret = direct.push(Protocol::WholeFile, "main", WEIGHTS, weights(1)).await?.pointer;
    let session = XetSession::open(&anonymous, &public_url).await?;
    ensure!(session.download(&secret.sha256, 0..secret.size, &|_, _| {}).await.is_err());

    let (_, adas_url) = model.resolve("main", WEIGHTS).await?.xet.expect("chunks");
    ensure!(adas_url.contains("receipt="));
    for stranger in [anonymous.clone(), anonymous.token(BOB)] {
        for url in [&adas_url, &public_url] {
            ensure!(XetSession::open(&stranger, url).await.is_err(), "{url} gave a pass");
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_resolve_of_a_moment_ago_gives_no_pass_to_a_repository_that_has_gone() -> Result<()> {
    let world = World::with(LONG_MEMORY).await?;
    let (model, direct) = (world.old_model(ID).await?, world.direct(ID));
    let anonymous = model.client().anonymous();
    let (_, url) = anonymous.model(ID).resolve("main", WEIGHTS).await?.xet.expect("chunks");
    direct.delete().await?;
    direct.create(true).await?;
    model.create_branch("side", "main").await?;
    ensure!(XetSession::open(&anonymous, &url).await.is_err(), "it gave a pass");
    Ok(())
}

#[tokio::test]
async fn a_repository_that_the_listing_shows_gets_its_record_for_nothing() -> Result<()> {
    let world = World::with(LONG_MEMORY).await?;
    let ids: Vec<_> = (0..40).map(|number| format!("ada/model-{number}")).collect();
    for id in &ids {
        world.direct(id).create(false).await?;
    }
    // The listing is read in the background, and a request waits for it only briefly.
    let mut ids = ids.iter();
    loop {
        let (id, before) = (ids.next().expect("one was free"), world.legacy.requests().await?);
        world.model(id).refs().await?;
        if !world.legacy.requests_since(&before).await?.contains_key("repository") {
            return Ok(());
        }
    }
}

#[tokio::test]
async fn a_public_read_does_not_wait_for_a_new_token_to_be_examined() -> Result<()> {
    let (world, liar) = World::with_liar(LONG_MEMORY).await?;
    world.old_model(ID).await?;
    let bob = Client::new(&world.gateway.url).token(BOB);
    let outage = liar.tell(Lie::refuse(|_, path| path == "/api/whoami-v2", 503, ""));
    for protocol in Protocol::BOTH {
        ensure_same(&bob.model(ID).pull(protocol, "main", WEIGHTS).await?, &weights(0))?;
    }
    outage.end();
    eventually("the token is adopted", async || {
        bob.model(ID).resolve("main", NOTE).await?;
        Ok(world.gateway.operator.run(&["token", "list"]).await?.contains("bob"))
    })
    .await
}

#[tokio::test]
async fn requests_that_need_a_new_token_share_one_examination() -> Result<()> {
    let setup = Setup { legacy: &["--delay=100ms"], ..LONG_MEMORY };
    let world = World::with(setup).await?;
    let bob = Client::new(&world.gateway.url).token(BOB);
    // Each of two tokens lists each kind of Bob's repositories.
    ensure_requests(&world, &[("listing", 4)], async {
        Ok(try_join_all((0..16).map(|_| bob.get("/api/whoami-v2"))).await.map(drop)?)
    })
    .await
}

#[tokio::test]
async fn a_push_before_the_start_costs_twelve_requests() -> Result<()> {
    let world = World::with(LONG_MEMORY).await?;
    let (model, content) = (world.old_model(ID).await?, Content::from(weights(1)));
    for _ in 0..8 {
        model.preupload("main", WEIGHTS, &content).await?;
    }
    // The client would have made four: the preupload, a batch, a verification and the commit.
    let expected = [
        ("paths-info", 2),
        ("repository", 4),
        ("batch", 2),
        ("verify", 1),
        ("refs", 1),
        ("tree", 1),
        ("commit", 1),
    ];
    ensure_requests(&world, &expected, async {
        Ok(model.push(Protocol::WholeFile, "main", WEIGHTS, content).await.map(drop)?)
    })
    .await
}

#[tokio::test]
async fn workers_together_keep_to_the_operators_limit_on_requests() -> Result<()> {
    const PER_SECOND: f64 = 10.0;
    let world = World::start().await?;
    let _second_worker = world.another_worker().await?;
    for number in 0..40 {
        world.direct(&format!("ada/model-{number}")).create(false).await?;
    }
    let began = std::time::Instant::now();
    world.migrate(&["start", "--request-rate=10"]).await?;
    ensure!(world.migrate(&["status"]).await?["limit_requests_per_second"] == 10);

    // A busy machine only makes the time longer, and so the bound easier to keep.
    let is_a_workers = |route: &str| matches!(route, "refs" | "commits" | "tree" | "lfs-files");
    let mut made = 0;
    eventually("workers have made some requests", async || {
        let requests = world.legacy.requests().await?.into_iter();
        made = requests.filter(|(route, _)| is_a_workers(route)).map(|(_, count)| count).sum();
        Ok(made >= 20)
    })
    .await?;
    let allowed = PER_SECOND * (began.elapsed().as_secs_f64() + 1.0);
    ensure!(made as f64 <= allowed, "{made} requests, where {allowed} were allowed");

    world.migrate(&["request-rate", "unlimited"]).await?;
    world.wait().await
}

#[tokio::test]
async fn a_range_costs_the_hub_the_whole_file_only_up_to_the_check_size() -> Result<()> {
    let size = weights(0).len() as u64;
    for (check_size, expected) in [(size, size), (size - 1, 100)] {
        let setting = format!("--legacy-check-size={check_size}B");
        let world = World::with(Setup { nodes: &[&setting], ..Setup::default() }).await?;
        let model = world.old_model(ID).await?;
        let range = model.pull_range(Protocol::WholeFile, "main", WEIGHTS, 100..200).await?;
        ensure_same(&range, &weights(0)[100..200])?;
        let relayed =
            world.gateway.operator.counter("tessera_migration_relayed_bytes_total").await?;
        assert_eq!(relayed, expected);
    }
    Ok(())
}

#[tokio::test]
async fn workers_go_on_beside_a_hub_that_is_slow_however_little_they_ask() -> Result<()> {
    // A busy machine adds to every read's time.
    let setup = Setup { nodes: &["--legacy-tolerated-latency=5s"], ..Setup::default() };
    let (world, liar) = World::with_liar(setup).await?;
    let popular = world.model("bob/popular").client().token(BOB).model("bob/popular");
    popular.at(&world.legacy.url).create(false).await?;
    write_note(&popular.at(&world.legacy.url), "popular").await?;
    for number in 0..12 {
        let model = world.direct(&format!("ada/model-{number}"));
        model.create(false).await?;
        for commit in 0..20 {
            write_note(&model, &format!("{number} {commit}")).await?;
        }
    }
    for _ in 0..100 {
        popular.resolve("main", NOTE).await?;
    }
    let _slow = liar.tell(Lie::late(Duration::from_millis(100)));
    let keep_reading = async |_| -> Result<()> {
        loop {
            popular.resolve("main", NOTE).await?;
        }
    };
    // With half a request at a time, this would take over four minutes.
    let migrate = async {
        world.migrate(&["start", "--account=ada"]).await?;
        world.migrate(&["wait", "--account=ada", "--timeout=2m"]).await
    };
    tokio::select! {
        failed = try_join_all((0..8).map(keep_reading)) => failed.map(drop),
        migrated = migrate => migrated.map(drop),
    }
}
