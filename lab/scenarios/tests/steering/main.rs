//! Downloads that one gateway redirects to another. All the gateways share one embedded store.

mod datagrams;
mod holders;
mod redirects;
mod short_pulls;
mod survival;
mod targets;

use anyhow::{Context, Result, ensure};
use lab_cluster::{ADMIN_TOKEN, Gate, Node, NodeOptions};
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::files::{MIB, ensure_same, noise};
use lab_scenarios::{Kind, Relay, eventually};
use lab_tools::python::{XET_1_1_3, XET_1_1_10, XET_1_2};
use reqwest::redirect::Policy;
use reqwest::{RequestBuilder, StatusCode};

const MODEL: &str = "ada/model";
const PATH: &str = "weights";
/// `huggingface_hub` writes 10 MiB at a time, and Xet fetches 16, so this takes two of each.
const SIZE: usize = 20 * MIB;

const OLD_XET: [Kind; 3] =
    [Kind::Python(XET_1_1_3), Kind::Python(XET_1_1_10), Kind::Python(XET_1_2)];

/// Two gateways, and one file.
struct Site {
    /// The gateway that clients ask. It redirects every download that it can.
    front: Node,
    /// The gateway that they are sent to.
    target: Node,
    /// Clients reach `target` through this, which is its direct URL.
    relay: Relay,
    model: Repository,
    sha256: String,
    _steers_away: Gate,
}

impl Site {
    async fn start() -> Result<Self> {
        Self::start_with(Node::options()).await
    }

    async fn start_with(options: NodeOptions) -> Result<Self> {
        let mut front = options.clone().start().await?;
        let mut target = options.beside(&front).start().await?;
        let (relay, front_url) = (Relay::to(&target.url).await?, front.url.clone());
        restart_with(&mut target, "TESSERA_DIRECT_URL", &relay.url).await?;
        restart_with(&mut front, "TESSERA_DIRECT_URL", &front_url).await?;
        let _steers_away = front.gates.close("serving-in-place")?;

        let model = Client::new(&front.url).token(ADMIN_TOKEN).model(MODEL);
        model.create(false).await?;
        let sha256 = model.push(Protocol::WholeFile, "main", PATH, file()).await?.pointer.sha256;
        let site = Self { front, target, relay, model, sha256, _steers_away };
        site.steered_url().await.map(|_| site)
    }

    /// A new signed URL of the file, under the name of the front gateway.
    async fn public_url(&self) -> Result<String> {
        Ok(self.model.resolve("main", PATH).await?.url)
    }

    /// Where a download is redirected to now, if anywhere.
    async fn redirect(&self) -> Result<Option<String>> {
        redirect_of(get(&self.public_url().await?)?).await
    }

    /// Waits until a download is redirected, and returns where to.
    async fn steered_url(&self) -> Result<String> {
        let mut url = None;
        eventually("a download is steered", async || {
            url = self.redirect().await?;
            Ok(url.is_some())
        })
        .await?;
        url.context("it was steered")
    }

    /// Insists that the front gateway serves the file itself.
    async fn ensure_served_in_place(&self) -> Result<()> {
        let answer = get(&self.public_url().await?)?.send().await?;
        ensure!(answer.status() == StatusCode::OK, "it was answered with {}", answer.status());
        ensure_same(&answer.bytes().await?, &file())
    }
}

fn file() -> Vec<u8> {
    noise(1, SIZE)
}

async fn restart_with(node: &mut Node, variable: &str, value: &str) -> Result<()> {
    node.process.launch.environment.push((variable.into(), value.into()));
    node.process.restart().await
}

/// A GET that follows no redirect.
fn get(url: &str) -> Result<RequestBuilder> {
    Ok(reqwest::Client::builder().no_proxy().redirect(Policy::none()).build()?.get(url))
}

async fn redirect_of(request: RequestBuilder) -> Result<Option<String>> {
    let answer = request.send().await?.error_for_status()?;
    let location = answer.headers().get("location").map(|url| url.to_str());
    Ok(location.transpose()?.map(str::to_owned))
}

async fn status_of(url: &str) -> Result<u16> {
    Ok(get(url)?.send().await?.status().as_u16())
}
