//! Random input and random series of steps, against a plain model or the real tool.
//!
//! `TESSERA_SERIES=FIRST..END` gives these tests other seeds.

mod crowds;
mod ignored;
mod life;
mod pointers;
mod shallow;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use lab_cluster::Node;
use lab_driver::{Client, Repository};
use lab_scenarios::GitClone;
use rand::SeedableRng;
use rand::rngs::StdRng;

/// Runs `trial` with each of the first `count` seeds, and reports every failure.
async fn for_seeds<T>(count: u64, trial: impl AsyncFn(StdRng) -> Result<T>) -> Result<Vec<T>> {
    let seeds = std::env::var("TESSERA_SERIES").unwrap_or(format!("0..{count}"));
    let (first, end) = seeds.split_once("..").context("give FIRST..END")?;
    let runs = stream::iter(first.parse()?..end.parse()?).map(async |seed: u64| {
        trial(StdRng::seed_from_u64(seed)).await.map_err(|it| format!("seed {seed}: {it:#}"))
    });
    let outcomes: Vec<_> = runs.buffer_unordered(3).collect().await;
    let failures = Vec::from_iter(outcomes.iter().filter_map(|it| it.as_ref().err().cloned()));
    ensure!(failures.is_empty(), failures.join("\n\n"));
    Ok(outcomes.into_iter().flatten().collect())
}

/// A new store, with one repository and a clone of it.
struct Fresh {
    node: Node,
    token: String,
    model: Repository,
    clone: GitClone,
}

impl Fresh {
    async fn start() -> Result<Self> {
        let node = Node::start().await?;
        let token = node.operator.create_token("ada").await?;
        let model = Client::new(&node.url).token(&token).model("ada/model");
        model.create(false).await?;
        let clone = GitClone::new(&node, model.id(), &token, "").await?;
        Ok(Self { node, token, model, clone })
    }

    fn write(&self, path: &str, bytes: impl AsRef<[u8]>) -> Result<()> {
        let path = self.clone.path(path);
        std::fs::create_dir_all(path.parent().context("no folder")?)?;
        Ok(std::fs::write(path, bytes)?)
    }
}

/// One of `items`, of which there are some.
fn any<T: Clone>(dice: &mut StdRng, items: &[T]) -> T {
    items[rand::Rng::random_range(dice, 0..items.len())].clone()
}
