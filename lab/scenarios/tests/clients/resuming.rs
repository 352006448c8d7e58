//! A download stalls, and its path is overwritten with other bytes of the same size.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use lab_driver::Protocol;
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{Deployment, Direction, Fault, Kind, RealClient, Relay, eventually};
use lab_tools::python::{RELEASES, XET_1_2};
use serde_json::json;

/// The library writes its partial file 10 MiB at a time, so the stall comes after that.
const SIZE: usize = 24 * MIB;
const STALL_AT: usize = 14 * MIB;

fn clients() -> Vec<Kind> {
    let mut all = Kind::all();
    all.retain(|kind| !matches!(kind, Kind::PythonWithoutXet(_)));
    all.extend(without_xet());
    all.push(Kind::Aria2);
    all
}

fn without_xet() -> impl Iterator<Item = Kind> {
    RELEASES.into_iter().filter(|release| release.xet.is_some()).map(Kind::PythonWithoutXet)
}

/// A client behind a relay of its own, with a repository that holds version 1 of `weights`.
struct Stalling {
    client: RealClient,
    relay: Relay,
    model: lab_driver::Repository,
}

impl Stalling {
    async fn start(on: &Deployment, kind: Kind) -> Result<Self> {
        let user = on.user().await?;
        let model = user.model(&user.create_repository("model").await?);
        model.push(Protocol::WholeFile, "main", "weights", noise(1, SIZE)).await?;
        let relay = Relay::to(&user.endpoint).await?;
        Ok(Self { client: RealClient::new(kind, &user.through(&relay.url))?, relay, model })
    }

    /// Stalls `download` until `meanwhile` is done, and then breaks its connections.
    async fn stall<T>(
        &self,
        download: impl Future<Output = T>,
        meanwhile: impl Future<Output = Result<()>>,
    ) -> Result<T> {
        self.relay.plan(Fault::StallAll, Direction::Received, STALL_AT);
        let trouble = async {
            eventually("the download stalls", async || Ok(self.relay.has_struck())).await?;
            meanwhile.await?;
            self.relay.heal();
            // The library resumes only after a timeout. The other clients would wait for minutes.
            if !matches!(self.client.kind, Kind::PythonWithoutXet(_)) {
                self.relay.cut_stalled();
            }
            anyhow::Ok(())
        };
        Ok(tokio::try_join!(async { Ok(download.await) }, trouble)?.0)
    }

    async fn overwrite(&self) -> Result<()> {
        self.model.push(Protocol::WholeFile, "main", "weights", noise(2, SIZE)).await?;
        Ok(())
    }

    async fn download(&self) -> Result<Vec<u8>> {
        self.client.download(self.model.id(), "weights").await
    }
}

async fn no_client_mixes_two_versions(on: &Deployment, kinds: Vec<Kind>) -> Result<()> {
    let runs = kinds.into_iter().map(async |kind| {
        let it = Stalling::start(on, kind).await?;
        if let Ok(bytes) = it.stall(it.download(), it.overwrite()).await.context(kind)? {
            ensure!(bytes == noise(1, SIZE) || bytes == noise(2, SIZE), "{kind} mixed them");
        }
        ensure_same(&it.download().await?, &noise(2, SIZE)).context(kind)
    });
    try_join_all(runs).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_client_ends_whole_or_fails() -> Result<()> {
    no_client_mixes_two_versions(&Deployment::embedded().await?, clients()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_same_holds_before_the_switch() -> Result<()> {
    let kinds = without_xet().chain([Kind::Aria2]).collect();
    no_client_mixes_two_versions(&Deployment::before_migration().await?, kinds).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_download_whose_path_is_left_alone_resumes() -> Result<()> {
    let on = Deployment::embedded().await?;
    let runs = without_xet().chain([Kind::Aria2]).map(async |kind| {
        let it = Stalling::start(&on, kind).await?;
        let bytes = it.stall(it.download(), async { Ok(()) }).await?.context(kind)?;
        ensure_same(&bytes, &noise(1, SIZE)).context(kind)
    });
    try_join_all(runs).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_resume_that_was_refused_goes_on_from_its_partial_file_when_run_again() -> Result<()> {
    const DOWNLOAD: &str = "import hashlib; path = hub.hf_hub_download(arguments['id'], 'weights')\n\
        print(hashlib.sha256(open(path, 'rb').read()).hexdigest())";
    let on = Deployment::embedded().await?;
    let it = Stalling::start(&on, Kind::PythonWithoutXet(XET_1_2)).await?;
    it.download().await?;
    it.overwrite().await?;
    let download = || it.client.python(DOWNLOAD, json!({ "id": it.model.id() }));
    let refusal = it.stall(download(), async { Ok(()) }).await?.unwrap_err().to_string();
    ensure!(refusal.contains("run the download again"), "{refusal}");

    let before = it.relay.count(Direction::Received);
    assert_eq!(download().await?.trim(), it.model.resolve("main", "weights").await?.etag);
    assert!(it.relay.count(Direction::Received) - before < SIZE as u64);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn curl_and_wget_cannot_continue_a_file_of_an_earlier_version() -> Result<()> {
    let on = Deployment::embedded().await?;
    for kind in [Kind::Curl, Kind::Wget] {
        let it = Stalling::start(&on, kind).await?;
        let start = it.download().await?[..STALL_AT].to_vec();
        let resume = || it.client.resume(it.model.id(), "weights", &start);
        ensure_same(&resume().await?, &noise(1, SIZE)).context(kind)?;
        it.overwrite().await?;
        ensure!(resume().await.is_err(), "{kind} joined two versions");
        // A download of the new version does not make the old partial file any safer.
        ensure_same(&it.download().await?, &noise(2, SIZE)).context(kind)?;
        ensure!(resume().await.is_err(), "{kind} joined two versions");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_range_that_cannot_be_a_careless_resume_is_served_after_an_overwrite() -> Result<()> {
    let on = Deployment::embedded().await?;
    let it = Stalling::start(&on, Kind::Curl).await?;
    it.download().await?;
    let old = it.model.resolve("main", "weights").await?;
    it.overwrite().await?;
    let (new, user) = (it.model.resolve("main", "weights").await?, &it.client.user);

    let http = reqwest::Client::builder().no_proxy().build()?;
    let get = async |agent: &str, revision: &str, range: &str, etag: Option<&str>| {
        let url = format!("{}/{}/resolve/{revision}/weights", user.endpoint, it.model.id());
        let mut request = http.get(url).bearer_auth(&user.token).header("user-agent", agent);
        if let Some(etag) = etag {
            request = request.header("if-range", format!("\"{etag}\""));
        }
        let response = request.header("range", format!("bytes={range}")).send().await?;
        anyhow::Ok((response.status().as_u16(), response.bytes().await?.to_vec()))
    };
    let (curl, rest, bytes) = ("curl/8.5.0", &*format!("{}-", SIZE - 9), noise(2, SIZE));
    let end = (206, bytes[SIZE - 9..].to_vec());
    assert_eq!(get(curl, "main", rest, None).await?.0, 412);
    assert_eq!(get(curl, "main", &format!("{rest}{SIZE}"), None).await?, end);
    assert_eq!(get(curl, "main", "-9", None).await?, end);
    assert_eq!(get(curl, "main", rest, Some(&new.etag)).await?, end);
    assert_eq!(get(curl, &new.commit, rest, None).await?, end);
    assert_eq!(get("duckdb/1.1", "main", rest, None).await?, end);
    ensure!(get(curl, "main", rest, Some(&old.etag)).await? == (200, bytes));
    Ok(())
}
