//! What a gateway does for a short pull before its bytes are asked for.

use anyhow::{Context, Result};
use lab_cluster::{ADMIN_TOKEN, Node};
use lab_driver::{Client, Program, Protocol, XetSession};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{RealClient, User, eventually};
use serde_json::json;
use tessera_chunking::Sha256;

use crate::{MODEL, OLD_XET, PATH, SIZE, file, get, restart_with};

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

const SNAPSHOT_WITHOUT_XET: &str = "\
import hashlib, huggingface_hub.file_download as downloads
del downloads.xet_get
folder = hub.snapshot_download(arguments['id'], allow_patterns='small')
assert hashlib.sha256(open(f'{folder}/small', 'rb').read()).hexdigest() == arguments['sha256']
";

#[tokio::test]
async fn the_library_pulls_a_file_of_one_fetch_without_xet() -> Result<()> {
    let node = Node::options().plain_small_files().start().await?;
    let client = Client::new(&node.url).token(ADMIN_TOKEN);
    let (model, small) = (client.model(MODEL), noise(2, 16 * MIB));
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "small", small.clone()).await?;
    let commit =
        model.push(Protocol::WholeFile, "main", PATH, noise(3, 16 * MIB + 1)).await?.commit;
    for (hub, xet) in [((0, 36), (1, 2)), ((1, 8), (1, 4)), ((2, 9), (1, 8))] {
        let program = Program::Library { hub, xet: Some(xet) };
        let model = client.in_process_of(program).model(MODEL);
        for (path, has_xet) in [("small", program.asks_for_xet()), (PATH, true)] {
            let resolved = model.resolve_as(program, &commit, path, None).await?;
            assert_eq!(resolved.xet.is_some(), has_xet, "{program:?} {path}");
        }
    }
    assert!(model.resolve("main", "small").await?.xet.is_some(), "other clients are still told");

    let user = User { endpoint: node.url.clone(), name: "ada".into(), token: ADMIN_TOKEN.into() };
    let sha256 = Sha256::of(&small).to_string();
    for kind in OLD_XET {
        let arguments = json!({ "id": MODEL, "sha256": sha256 });
        RealClient::new(kind, &user)?.python(SNAPSHOT_WITHOUT_XET, arguments).await?;
    }
    Ok(())
}
