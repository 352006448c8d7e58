//! Clone, fetch and push by real git, against a node and against `git http-backend` in turns.
//!
//! Git's server keeps the well-packed pack that it is pushed, and syncs it, as it does by default. Each round has
//! new servers, and the node is restarted before it is cloned from, so its caches are cold.

mod backend;
mod histories;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use lab_cluster::Node;
use lab_legacy_hub::GitBackedHub;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, tcp};
use tokio::task::JoinSet;

use self::histories::History;
use super::table::Table;
use crate::quantile;

const MOST_RATIO: f64 = 2.0;
const ALL_REFS: &str = "refs/heads/*:refs/heads/* refs/tags/*:refs/tags/*";

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Which histories to try. The default is all.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    histories: Vec<History>,
    /// How often each is tried.
    #[arg(long, value_name = "N", default_value_t = 3)]
    rounds: usize,
}

/// The seconds and the bytes of each round, by the step's number and name.
type Samples = BTreeMap<(usize, &'static str), Vec<[f64; 2]>>;

pub(crate) async fn run(mut args: Args) -> Result<Table> {
    if args.histories.is_empty() {
        args.histories = clap::ValueEnum::value_variants().to_vec();
    }
    let mut table = Table::default();
    for history in args.histories {
        let source = tempfile::tempdir()?;
        history.make(source.path()).await?;
        let (mut theirs, mut ours) = (Samples::new(), Samples::new());
        for _ in 0..args.rounds {
            let server = backend::Backend::start().await?;
            work(source.path(), server.address, "", async || Ok(()), &mut theirs).await?;
            let mut node = Node::options().start().await?;
            let token = node.operator.create_token("ada").await?;
            super::new_model(&node, "model").await?;
            let (address, user) = (node.address, format!("ada:{token}@"));
            work(source.path(), address, &user, async || node.process.restart().await, &mut ours)
                .await?;
        }
        for (((_, step), theirs), ours) in theirs.iter().zip(ours.values()) {
            let case = format!("{history:?}: {step}");
            let at = |all: &[[f64; 2]], which: usize, share| {
                quantile(all.iter().map(|it| it[which]), share)
            };
            table.add(&case, "git, median (s)", at(theirs, 0, 0.5));
            table.add(&case, "Tessera, median (s)", at(ours, 0, 0.5));
            table.add(&case, "Tessera, worst (s)", at(ours, 0, 1.0));
            table
                .add(&case, "time, over git's", at(ours, 0, 0.5) / at(theirs, 0, 0.5))
                .at_most(MOST_RATIO);
            table
                .add(&case, "bytes, over git's", at(ours, 1, 0.5) / at(theirs, 1, 0.5))
                .at_most(MOST_RATIO);
        }
    }
    Ok(table)
}

/// One round against one server.
async fn work(
    source: &Path,
    server: SocketAddr,
    user: &str,
    mut restart: impl AsyncFnMut() -> Result<()>,
    samples: &mut Samples,
) -> Result<()> {
    let (home, link) = (tempfile::tempdir()?, Link::to(server).await?);
    let (home, url) = (home.path(), format!("http://{user}{}/ada/model", link.address));
    let steps = [
        ("push of all", source, format!("push --force {url} {ALL_REFS}")),
        ("clone", home, format!("clone --bare {url} whole")),
        ("clone of depth 1", home, format!("clone --bare --depth=1 {url} shallow")),
        ("push of 10 commits", source, format!("push {url} refs/later:refs/heads/main")),
        ("fetch of 10 commits", home, format!("-C whole fetch {url} {ALL_REFS}")),
    ];
    for (number, (name, folder, line)) in steps.into_iter().enumerate() {
        if name.starts_with("clone") {
            restart().await?;
        }
        let began = Instant::now();
        git(folder, &line).await?;
        let sample = [began.elapsed().as_secs_f64(), link.bytes.swap(0, Ordering::Relaxed) as f64];
        samples.entry((number, name)).or_default().push(sample);
    }
    git(home, "-C whole fsck --connectivity-only").await?;
    let head = git(home, "-C whole rev-parse main").await?;
    ensure!(head == git(source, "rev-parse refs/later").await?, "the clone has another head");
    Ok(())
}

async fn git(folder: &Path, line: &str) -> Result<String> {
    let mut command = tokio::process::Command::from(GitBackedHub::git_client(folder)?);
    let output = command.args(["-c", "gc.auto=0"]).args(line.split(' ')).output().await?;
    ensure!(output.status.success(), "git {line}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// A way to a server that counts the bytes in both directions.
struct Link {
    address: SocketAddr,
    bytes: Arc<AtomicU64>,
    _serving: JoinSet<()>,
}

impl Link {
    async fn to(server: SocketAddr) -> Result<Self> {
        let (listener, bytes) =
            (TcpListener::bind("127.0.0.1:0").await?, Arc::<AtomicU64>::default());
        let (address, counted, mut serving) =
            (listener.local_addr()?, bytes.clone(), JoinSet::new());
        serving.spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let counted = counted.clone();
                tokio::spawn(async move {
                    let mut far = TcpStream::connect(server).await?;
                    near.set_nodelay(true).and(far.set_nodelay(true))?;
                    let (near, far) = (near.split(), far.split());
                    tokio::try_join!(relay(near.0, far.1, &counted), relay(far.0, near.1, &counted))
                });
            }
        });
        Ok(Self { address, bytes, _serving: serving })
    }
}

async fn relay(
    mut from: tcp::ReadHalf<'_>,
    mut to: tcp::WriteHalf<'_>,
    bytes: &AtomicU64,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 256 << 10];
    while let length @ 1.. = from.read(&mut buffer).await? {
        bytes.fetch_add(length as u64, Ordering::Relaxed);
        to.write_all(&buffer[..length]).await?;
    }
    to.shutdown().await
}
