//! One reading of a file on the legacy hub serves its pulls on every gateway, and stores it.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::Node;
use lab_driver::{Protocol, Repository};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{Kind, RealClient, User, eventually};
use lab_tools::python::{XET_1_1_3, XET_1_2, XET_1_4, XET_1_9};
use reqwest::Response;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::world::{ADA, Setup, WEIGHTS, World, counted, ensure_file};

const ID: &str = "ada/model";
const SIZE: usize = 80 * MIB + 17;
const STORING: Setup = Setup { legacy: &[], nodes: &["--legacy-store-pulls"], bug: None };
const LIBRARIES: [Kind; 2] = [Kind::Python(XET_1_9), Kind::PythonWithoutXet(XET_1_9)];

struct Site {
    world: World,
    other: Node,
    bytes: Vec<u8>,
    sha256: String,
}

impl Site {
    async fn with(setup: Setup<'_>) -> Result<Self> {
        let (world, bytes) = (World::with(setup).await?, noise(1, SIZE));
        let (direct, other) = (world.direct(ID), world.another_gateway().await?);
        direct.create(false).await?;
        let pushed = direct.push(Protocol::WholeFile, "main", WEIGHTS, bytes.clone()).await?;
        Ok(Self { world, other, bytes, sha256: pushed.pointer.sha256 })
    }

    fn at(&self, gateway: &Node) -> Repository {
        self.world.model(ID).at(&gateway.url)
    }

    async fn pull(&self, gateway: &Node, protocol: Protocol) -> Result<()> {
        ensure_same(&self.at(gateway).pull(protocol, "main", WEIGHTS).await?, &self.bytes)
    }

    /// A pull of the whole file that has taken its first MiB, and takes no more until it is told to.
    async fn stalled_pull(&self, gateway: &Node) -> Result<(Response, Vec<u8>)> {
        let url = format!("{}/{ID}/resolve/main/{WEIGHTS}", gateway.url);
        let (mut response, mut taken) = (reqwest::get(url).await?.error_for_status()?, Vec::new());
        while taken.len() < MIB {
            taken.extend(response.chunk().await?.context("it ended early")?);
        }
        Ok((response, taken))
    }

    /// A second call mends the file.
    fn flip_a_bit(&self) -> Result<()> {
        let path = self.world.legacy.file(&self.sha256);
        let mut stored = std::fs::read(&path)?;
        stored[1000] ^= 1;
        Ok(std::fs::write(path, stored)?)
    }

    async fn crossings(&self) -> Result<f64> {
        Ok(self.world.legacy.sent_bytes().await? as f64 / SIZE as f64)
    }

    async fn ensure_crossed_once(&self) -> Result<()> {
        let crossings = self.crossings().await?;
        ensure!(crossings <= 1.05, "the file has crossed the link {crossings:.2} times");
        Ok(())
    }

    /// Only a file that has a root is offered under another hash than its SHA-256.
    async fn is_stored(&self) -> Result<bool> {
        let resolved = self.at(&self.other).resolve("main", WEIGHTS).await?;
        let (hash, _) = resolved.xet.context("no chunks")?;
        Ok(hash != self.sha256)
    }
}

fn library(kind: Kind, gateway: &Node) -> Result<RealClient> {
    RealClient::new(
        kind,
        &User { endpoint: gateway.url.clone(), name: "ada".into(), token: ADA.into() },
    )
}

#[tokio::test]
async fn a_file_that_is_pulled_on_two_gateways_and_then_migrated_crosses_the_link_once()
-> Result<()> {
    let mut site = Site::with(STORING).await?;
    let (first, second) = (&site.world.gateway, &site.other);
    tokio::try_join!(
        site.pull(first, Protocol::Xet),
        site.pull(second, Protocol::Xet),
        site.pull(first, Protocol::WholeFile),
        site.pull(second, Protocol::WholeFile),
    )?;
    site.world.switch_all().await?;
    site.ensure_crossed_once().await?;
    site.world.turn_off().await?;
    ensure_file(&site.at(&site.other), "main", WEIGHTS, &site.bytes).await
}

#[tokio::test]
async fn so_does_one_that_the_library_pulls() -> Result<()> {
    for kind in LIBRARIES {
        let site = Site::with(STORING).await?;
        ensure_same(&library(kind, &site.other)?.download(ID, WEIGHTS).await?, &site.bytes)?;
        site.world.switch_all().await?;
        site.ensure_crossed_once().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_pull_stores_nothing_before_the_start_nor_beyond_the_order_nor_in_a_pause() -> Result<()>
{
    let mut site = Site::with(Setup::default()).await?;
    site.world.worker.process.kill();
    site.world.direct("ada/other").create(false).await?;
    let all_orders: [&[&[&str]]; 3] =
        [&[], &[&["start", "--repository=ada/other"]], &[&["pause"], &["start", "--account=ada"]]];
    for orders in all_orders {
        for order in orders {
            site.world.migrate(order).await?;
        }
        site.pull(&site.world.gateway, Protocol::WholeFile).await?;
        ensure!(counted(&site.world.gateway, "copied_bytes").await? == 0, "after {orders:?}");
    }
    site.world.migrate(&["resume"]).await?;
    site.pull(&site.world.gateway, Protocol::WholeFile).await?;
    eventually("the pull has stored the file", async || site.is_stored().await).await
}

#[tokio::test]
async fn a_worker_keeps_to_the_rate_until_a_pull_takes_its_reading_to_the_end() -> Result<()> {
    let site = Site::with(Setup::default()).await?;
    let copied = async || counted(&site.world.worker, "copied_bytes").await;
    site.world.migrate(&["start", "--rate=100kB/s"]).await?;
    eventually("the worker has begun", async || Ok(copied().await? > 0)).await?;
    // Its first bytes may be those of a small file.
    eventually("it reads the large one", async || Ok(site.crossings().await? > 0.001)).await?;
    ensure!(!site.is_stored().await?);
    timeout(Duration::from_secs(60), site.pull(&site.other, Protocol::Xet)).await??;
    site.world.wait().await?;
    ensure!(copied().await? >= SIZE as u64);
    site.ensure_crossed_once().await
}

#[tokio::test]
async fn what_a_vanished_client_has_not_read_is_copied_only_at_the_rate() -> Result<()> {
    let mut site = Site::with(Setup::default()).await?;
    site.world.worker.process.kill();
    site.world.migrate(&["start", "--rate=100kB/s"]).await?;
    drop(site.stalled_pull(&site.world.gateway).await?);
    tokio::time::sleep(Duration::from_secs(3)).await;
    ensure!(site.crossings().await? < 0.9 && !site.is_stored().await?);
    site.world.migrate(&["rate", "unlimited"]).await?;
    eventually("the gateway has stored the file", async || site.is_stored().await).await?;
    site.ensure_crossed_once().await
}

#[tokio::test]
async fn a_stalled_client_holds_up_neither_another_nor_the_switch_and_ends_well() -> Result<()> {
    let mut site = Site::with(STORING).await?;
    let (response, start) = site.stalled_pull(&site.world.gateway).await?;
    timeout(Duration::from_secs(20), site.pull(&site.other, Protocol::WholeFile)).await??;
    site.world.switch_all().await?;
    site.world.turn_off().await?;
    ensure_same(&[start, response.bytes().await?.into()].concat(), &site.bytes)
}

#[tokio::test]
async fn the_library_outlasts_the_death_of_the_node_whose_reading_it_follows() -> Result<()> {
    for kind in LIBRARIES {
        let mut site = Site::with(STORING).await?;
        let owner = &site.world.gateway;
        let (verdict, called) =
            (owner.gates.close("reading-before-verdict")?, owner.gates.close("reading-called")?);
        let _first = site.stalled_pull(owner).await?;
        let library = library(kind, &site.other)?;
        let kill = async {
            called.reached().await?;
            called.open();
            verdict.reached().await?;
            site.world.gateway.process.kill();
            Ok(())
        };
        let (pulled, ()) = tokio::try_join!(library.download(ID, WEIGHTS), kill)?;
        ensure_same(&pulled, &site.bytes)?;
        site.other.operator.run(&["migrate", "start"]).await?;
        site.other.operator.run(&["migrate", "wait", "--timeout=2m"]).await?;
    }
    Ok(())
}

#[tokio::test]
async fn pulls_and_workers_go_on_without_an_owner_that_has_frozen() -> Result<()> {
    for has_pull in [true, false] {
        let mut site = Site::with(STORING).await?;
        let _first = site.stalled_pull(&site.other).await?;
        crate::world::freeze(&mut site.other)?;
        if has_pull {
            timeout(Duration::from_secs(30), site.pull(&site.world.gateway, Protocol::Xet))
                .await??;
        }
        site.world.switch_all().await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_worker_that_waits_for_a_gateways_import_does_not_keep_it_from_stopping() -> Result<()> {
    let mut site = Site::with(STORING).await?;
    let _stalled = site.other.gates.close("pull-mid-copy")?;
    site.pull(&site.other, Protocol::WholeFile).await?;
    let called = site.other.gates.close("reading-called")?;
    site.world.migrate(&["start"]).await?;
    called.reached().await?;
    called.open();
    ensure!(site.other.process.terminate().await?.success());
    ensure!(!site.other.process.log().contains("outlasted drain_timeout"));
    site.world.wait().await
}

#[tokio::test]
async fn wrong_bytes_from_an_owner_that_then_dies_fail_their_download() -> Result<()> {
    let mut site = Site::with(STORING).await?;
    site.flip_a_bit()?;
    let _verdict = site.world.gateway.gates.close("reading-before-verdict")?;
    let _first = site.stalled_pull(&site.world.gateway).await?;
    let (follower, start) = site.stalled_pull(&site.other).await?;
    ensure!(start[..MIB] != site.bytes[..MIB] && counted(&site.other, "relayed_bytes").await? == 0);
    site.world.gateway.process.kill();
    // The fault was on the way, and the next reading is sound and makes the root.
    site.flip_a_bit()?;
    site.pull(&site.other, Protocol::Xet).await?;
    eventually("the file is stored", async || site.is_stored().await).await?;
    ensure!(follower.bytes().await.is_err(), "it ended well on wrong bytes");
    Ok(())
}

#[tokio::test]
async fn a_xet_pull_begins_before_the_verdict_and_outlasts_its_owner_only_if_it_began_right()
-> Result<()> {
    for is_damaged in [false, true] {
        let mut site = Site::with(STORING).await?;
        if is_damaged {
            site.flip_a_bit()?;
        }
        let _verdict = site.world.gateway.gates.close("reading-before-verdict")?;
        let _first = site.stalled_pull(&site.world.gateway).await?;
        let (model, got, begun) = (site.at(&site.other), Mutex::new(vec![0; SIZE]), Notify::new());
        let keep = |offset: u64, bytes: &[u8]| {
            got.lock().unwrap()[offset as usize..][..bytes.len()].copy_from_slice(bytes);
            if offset == 0 {
                begun.notify_one();
            }
        };
        let file = model.resolve("main", WEIGHTS).await?;
        let kill = async {
            timeout(Duration::from_secs(60), begun.notified()).await?;
            // The fault was on the way, and the next reading is sound.
            if is_damaged {
                site.flip_a_bit()?;
            }
            site.world.gateway.process.kill();
            anyhow::Ok(())
        };
        let (pulled, killed) =
            tokio::join!(model.stream(Protocol::Xet, &file, 0..file.size, &keep), kill);
        killed?;
        ensure!(pulled.is_err() == is_damaged, "the pull ended with {pulled:?}");
        if !is_damaged {
            ensure_same(&got.lock().unwrap(), &site.bytes)?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_flipped_bit_fails_the_library_on_a_following_gateway_and_is_not_stored() -> Result<()> {
    let fails = async |kind| {
        let site = Site::with(STORING).await?;
        site.flip_a_bit()?;
        let _first = site.stalled_pull(&site.world.gateway).await?;
        let pulled = library(kind, &site.other)?.download(ID, WEIGHTS).await;
        ensure!(pulled.is_err(), "{kind:?} was given damaged bytes");
        ensure!(!site.is_stored().await?);
        Ok(())
    };
    futures::future::try_join_all(LIBRARIES.map(fails)).await.map(drop)
}

#[tokio::test]
async fn hf_xet_keeps_nothing_of_the_fetches_that_a_failed_check_breaks_off() -> Result<()> {
    const HASH: &str = "import hashlib
commit = api.model_info(arguments[0]).sha
path = hub.hf_hub_download(*arguments, revision=commit)
print(hashlib.sha256(open(path, 'rb').read()).hexdigest())";
    let check = async |release| {
        let site = Site::with(STORING).await?;
        let library = library(Kind::Python(release), &site.other)?;
        let download = || library.python(HASH, serde_json::json!([ID, WEIGHTS]));
        site.flip_a_bit()?;
        // The client's own retry finds the file mended.
        let verdict = site.other.gates.close("reading-before-verdict")?;
        let mend = async {
            verdict.reached().await?;
            site.flip_a_bit().map(|()| verdict.open())
        };
        let (first, mended) = tokio::join!(download(), mend);
        mended?;
        for output in first.into_iter().chain([download().await?]) {
            // Old releases print their warnings there too.
            ensure!(output.lines().any(|it| it == site.sha256), "{release:?} has kept {output}");
        }
        Ok(())
    };
    let releases = [XET_1_1_3, XET_1_2, XET_1_4, XET_1_9];
    futures::future::try_join_all(releases.map(check)).await.map(drop)
}

#[tokio::test]
async fn a_file_that_is_purged_while_a_pull_stores_it_does_not_come_back() -> Result<()> {
    let mut site = Site::with(Setup::default()).await?;
    site.world.worker.process.kill();
    site.world.migrate(&["start"]).await?;
    let storing = site.world.gateway.gates.close("pull-mid-copy")?;
    site.pull(&site.world.gateway, Protocol::WholeFile).await?;
    storing.reached().await?;
    crate::world::freeze(&mut site.world.gateway)?;
    site.world.worker.process.restart().await?;
    site.other.operator.run(&["migrate", "wait", "--timeout=2m"]).await?;
    site.at(&site.other).purge(&site.sha256).await?;
    site.world.gateway.process.resume()?;
    storing.open();
    let copied = async || Ok(counted(&site.world.gateway, "copied_bytes").await? == SIZE as u64);
    eventually("the pull's import has had every byte", copied).await?;
    // Nothing shows the refusal of its root.
    tokio::time::sleep(Duration::from_secs(2)).await;
    for gateway in [&site.world.gateway, &site.other] {
        ensure!(site.pull(gateway, Protocol::WholeFile).await.is_err(), "it came back");
    }
    Ok(())
}
