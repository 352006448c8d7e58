//! How long a switch delays the requests that meet it, and whether it fails any.
//!
//! Each repository has a reader and a writer who never pause, so every switch meets both. A switch
//! is charged with their slowest request, less their median, whatever really made that one slow.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::Result;
use futures::future::join_all;
use lab_cluster::{LegacyHub, Node};
use lab_driver::{Client, Edit, Protocol, Repository};

use super::table::Table;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many switches to time.
    #[arg(long, value_name = "N", default_value_t = 200)]
    repositories: usize,
    /// How many of them happen at once.
    #[arg(long, value_name = "N", default_value_t = 4)]
    at_once: usize,
    /// How long the legacy hub takes over each request. Each is a case of its own.
    #[arg(long, value_name = "TIMES", value_delimiter = ',', default_value = "0ms,20ms")]
    delays: Vec<String>,
}

/// What one client saw of one switch.
struct Seen {
    delay_ms: f64,
    failures: usize,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for delay in &args.delays {
        let legacy = LegacyHub::start_with(&["--user=ada:hf_ada", "--delay", delay]).await?;
        let node = Node::options().legacy(&legacy.url).start().await?;
        let ada = Client::new(&node.url).token("hf_ada");
        let models: Vec<_> =
            (0..args.repositories).map(|n| ada.model(&format!("ada/model-{n}"))).collect();
        let mut seen = Vec::new();
        for models in models.chunks(args.at_once) {
            for model in models {
                let direct = model.at(&legacy.url);
                direct.create(false).await?;
                direct.push(Protocol::WholeFile, "main", "model.bin", vec![7; 100_000]).await?;
            }
            seen.extend(switch_under_load(&node, models).await?);
        }

        let (reads, writes): (Vec<Seen>, Vec<Seen>) = seen.into_iter().unzip();
        for (kind, seen) in [("HEAD", reads), ("commit", writes)] {
            let case = format!("{kind}, with {delay} for each legacy request");
            let mut delays: Vec<_> = seen.iter().map(|seen| seen.delay_ms).collect();
            table.add(&case, "delay by a switch, median (ms)", quantile(&mut delays, 0.5));
            table
                .add(&case, "delay by a switch, p99 (ms)", quantile(&mut delays, 0.99))
                .at_most(250.0);
            table
                .add(&case, "failures", seen.iter().map(|seen| seen.failures).sum::<usize>() as f64)
                .at_most(0.0);
        }
    }
    Ok(table)
}

/// What each repository's reader and writer saw.
async fn switch_under_load(node: &Node, models: &[Repository]) -> Result<Vec<(Seen, Seen)>> {
    let done = AtomicBool::new(false);
    let clients = join_all(models.iter().map(async |model| {
        tokio::join!(
            repeat(&done, async |_| model.resolve("main", "model.bin").await.is_ok()),
            repeat(&done, async |turn| {
                model.commit("main", &[Edit::Inline("log.txt", &turn.to_le_bytes())]).await.is_ok()
            }),
        )
    }));
    let migrate = async {
        let selection: Vec<_> =
            models.iter().map(|model| format!("--repository={}", model.id())).collect();
        let selection: Vec<_> = selection.iter().map(String::as_str).collect();
        let migrate =
            async |verb| node.operator.run(&[&["migrate", verb], &selection[..]].concat()).await;
        let outcome = async { migrate("start").await.and(migrate("wait").await) }.await;
        done.store(true, Ordering::Relaxed);
        outcome
    };
    let (seen, migrated) = tokio::join!(clients, migrate);
    migrated.map(|_| seen)
}

async fn repeat(done: &AtomicBool, request: impl AsyncFn(usize) -> bool) -> Seen {
    let (mut times_ms, mut failures) = (Vec::new(), 0);
    while times_ms.is_empty() || !done.load(Ordering::Relaxed) {
        let began = Instant::now();
        failures += usize::from(!request(times_ms.len()).await);
        times_ms.push(began.elapsed().as_secs_f64() * 1e3);
    }
    Seen { delay_ms: quantile(&mut times_ms, 1.0) - quantile(&mut times_ms, 0.5), failures }
}

fn quantile(values: &mut [f64], share: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    values[((values.len() as f64 * share).ceil() as usize).saturating_sub(1)]
}
