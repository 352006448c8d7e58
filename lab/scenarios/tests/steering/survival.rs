//! A client that survives the loss of its gateway behind a load balancer also survives the loss, in
//! the middle of a body, of the node that it was steered to.

use std::fmt;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{ADMIN_TOKEN, Node, binary};
use lab_scenarios::files::{MIB, ensure_same};
use lab_scenarios::{Direction, Fault, Kind, RealClient, Relay, User, eventually};
use lab_tools::python::{HUB_0_25, RELEASES, XET_1_4};
use tempfile::TempDir;
use tokio::process::Command;

use crate::{MODEL, OLD_XET, PATH, Site, file};

/// `huggingface_hub` has kept 10 MiB by then, so it has something to resume from.
const STALL_AT: usize = 12 * MIB;

#[derive(Clone, Copy, PartialEq)]
enum Client {
    Real(Kind),
    /// `tessera pull`.
    Ours,
}

impl fmt::Display for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Real(kind) => kind.fmt(formatter),
            Self::Ours => formatter.write_str("tessera pull"),
        }
    }
}

impl Client {
    async fn download(self, endpoint: &str) -> Result<Vec<u8>> {
        let user =
            User { endpoint: endpoint.into(), name: "ada".into(), token: ADMIN_TOKEN.into() };
        if let Self::Real(kind) = self {
            return RealClient::new(kind, &user)?.download(MODEL, PATH).await;
        }
        let (folder, mut pull) = (TempDir::new()?, Command::new(binary("tessera")?));
        pull.args(["pull", MODEL, "--to", "in"]).current_dir(&folder).kill_on_drop(true);
        pull.env("TESSERA_URL", endpoint).env("XDG_CACHE_HOME", folder.path().join("cache"));
        let output = pull.output().await?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        Ok(std::fs::read(folder.path().join("in").join(PATH))?)
    }

    /// Downloads from `endpoint`, and calls `strike` once the body has stalled in `relay`. The inner
    /// error is the client's failure. Wrong bytes are an outer one.
    async fn download_through_a_fault(
        self,
        endpoint: &str,
        relay: &Relay,
        strike: impl FnOnce() -> Result<()>,
    ) -> Result<Result<()>> {
        relay.plan(Fault::StallAll, Direction::Received, STALL_AT);
        let trouble = async {
            eventually("the download stalls", async || Ok(relay.has_struck())).await?;
            strike()
        };
        match tokio::try_join!(async { Ok(self.download(endpoint).await) }, trouble)?.0 {
            Ok(bytes) => ensure_same(&bytes, &file()).map(Ok),
            Err(failure) => Ok(Err(failure)),
        }
    }

    /// The relay plays a load balancer: it breaks every open connection, and new ones work.
    async fn survives_a_killed_gateway(self, site: &Site) -> Result<bool> {
        let gateway = Node::options().beside(&site.front).start().await?;
        let balancer = Relay::to(&gateway.url).await?;
        let strike = || {
            balancer.heal();
            balancer.cut_stalled();
            Ok(())
        };
        Ok(self.download_through_a_fault(&balancer.url, &balancer, strike).await?.is_ok())
    }
}

fn without_xet() -> impl Iterator<Item = Kind> {
    RELEASES.into_iter().filter(|release| release.xet.is_some()).map(Kind::PythonWithoutXet)
}

/// wget and old releases of `hf_xet` are never steered.
fn steered_clients() -> Vec<Client> {
    let mut kinds = Kind::all();
    kinds.retain(|kind| !matches!(kind, Kind::Wget | Kind::PythonWithoutXet(_)));
    kinds.retain(|kind| !OLD_XET.contains(kind));
    kinds.extend(without_xet().chain([Kind::Aria2]));
    kinds.into_iter().map(Client::Real).chain([Client::Ours]).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whoever_survives_a_killed_gateway_survives_a_killed_target() -> Result<()> {
    let runs = steered_clients().into_iter().map(async |client| {
        let mut site = Site::start().await?;
        let survives = client.survives_a_killed_gateway(&site).await.context(client)?;
        if survives {
            site.steered_url().await?;
            let strike = || {
                site.target.process.kill();
                site.relay.heal();
                site.relay.cut_stalled();
                Ok(())
            };
            let outcome = client.download_through_a_fault(&site.front.url, &site.relay, strike);
            outcome.await.context(client)?.context(client)?;
        }
        println!(
            "{client} {}",
            if survives { "survives both" } else { "fails behind a balancer too" }
        );
        anyhow::Ok(survives.then_some(client))
    });
    let survivors: Vec<_> = stream::iter(runs).buffer_unordered(5).try_collect().await?;
    let known = [Kind::NEW, Kind::Python(XET_1_4), Kind::GitLfs, Kind::Aria2].map(Client::Real);
    for client in known.into_iter().chain([Client::Ours]) {
        ensure!(survivors.contains(&Some(client)), "{client} should have survived both");
    }
    Ok(())
}

/// These give up on a silent connection within a minute. `hf_xet` 1.4 and later do so after two to
/// five minutes, and are left out. curl, `hf_transfer` and `huggingface_hub` 0.16 do not survive a
/// frozen gateway either, even if a load balancer closes their connections.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whoever_survives_a_frozen_gateway_survives_a_frozen_target() -> Result<()> {
    let kinds =
        [Kind::Python(HUB_0_25), Kind::GitLfs, Kind::Aria2].into_iter().chain(without_xet());
    let runs = kinds.map(Client::Real).chain([Client::Ours]).map(async |client| {
        let mut site = Site::start().await?;
        let strike = || site.target.process.pause();
        let outcome = client.download_through_a_fault(&site.front.url, &site.relay, strike);
        outcome.await.context(client)?.context(client)
    });
    try_join_all(runs).await.map(drop)
}
