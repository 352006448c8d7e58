//! What a front gateway does for a short pull before its bytes are asked for.

use anyhow::{Context, Result};
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Client, Program, Protocol, XetSession};
use lab_scenarios::eventually;
use lab_scenarios::files::ensure_same;

use crate::{MODEL, PATH, SIZE, file, get, restart_with};

#[tokio::test]
async fn a_front_prefetches_only_short_pulls_and_marks_their_fetches() -> Result<()> {
    let mut front = Node::options().start().await?;
    let client = Client::new(&front.url).token(ADMIN_TOKEN);
    let model = client.in_new_process().model(MODEL);
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", PATH, file()).await?;
    restart_with(&mut front, "TESSERA_FRONT", "true").await?;
    let model = client.model(MODEL);
    let missed = || front.operator.counter("tessera_store_missed_bytes_total");
    let has_missed =
        |bytes| eventually("it prefetches", async move || Ok(missed().await? >= bytes));

    let resolved = model.resolve("main", PATH).await?;
    let (hash, token_url) = resolved.xet.context("Xet is offered")?;
    let session = XetSession::open(&client, &token_url).await?;
    for (range, is_short) in [(0..SIZE as u64, false), (1_000_000..4_000_000, true)] {
        let fetches = session.reconstruction(&hash, &range).await?.fetches;
        let urls = Vec::from_iter(fetches.values().flatten().map(|fetch| &fetch.url));
        assert!(!urls.is_empty() && urls.iter().all(|url| url.contains("/short-") == is_short));
    }
    has_missed(3_000_000).await?;
    model.resolve_as(Program::Curl, "main", PATH, None).await?;
    model.resolve_as(Program::Curl, "main", PATH, Some(&(9_000_000..10_000_000))).await?;
    has_missed(4_000_000).await?;

    let answer = get(&resolved.url)?.header("range", "bytes=1000000-3999999").send().await?;
    ensure_same(&answer.bytes().await?, &file()[1_000_000..4_000_000])?;
    assert!(missed().await? < 5_000_000, "a long pull was prefetched, or a short one read twice");
    Ok(())
}
