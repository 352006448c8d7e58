//! A node that is offered far more than it has room for makes clients wait, and fails none.

use anyhow::Result;
use futures::future::try_join_all;
use lab_cluster::{Cluster, Options};
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::files::{MIB, ensure_same, noise};

use crate::{BOTH_ENGINES, join};

const CLIENTS: u64 = 96;
const FILE_BYTES: usize = 6 * MIB;

/// The driver repeats nothing, like the oldest clients.
async fn push_and_pull(model: Repository, seed: u64) -> Result<()> {
    let [writer, reader] = [seed % 2, seed / 2 % 2].map(|which| Protocol::BOTH[which as usize]);
    let (path, bytes) = (format!("{seed}.bin"), noise(seed, FILE_BYTES));
    model.push(writer, "main", &path, bytes.clone()).await?;
    ensure_same(&model.pull(reader, "main", &path).await?, &bytes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn overload_and_a_stalled_engine_fail_no_client_on_the_cluster() -> Result<()> {
    let cluster = Cluster::temporary(BOTH_ENGINES, Options::default()).await?;
    // Nine times the uploads' memory is offered at once, and seventy times the reads'.
    let limits = ["--upload-memory=64MiB", "--read-memory=8MiB", "--cache-memory=8MiB"];
    let node = join(&cluster, 1, &limits).await?;
    let mut models = Vec::new();
    for owner in ["ada", "bob", "eve"] {
        let client = Client::new(&node.url).token(&node.operator.create_token(owner).await?);
        models.push(client.model(&format!("{owner}/model")));
        models[models.len() - 1].create(false).await?;
    }

    // While no pack can leave, the queues are sure to fill, however fast this machine is.
    let gate = node.gates.close("before-put")?;
    let model = |seed: u64| models[seed as usize % models.len()].clone();
    let clients =
        try_join_all((0..CLIENTS).map(|seed| tokio::spawn(push_and_pull(model(seed), seed))));
    gate.reached().await?;
    for _ in 0..100 {
        models[0].refs().await?;
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    gate.open();
    clients.await?.into_iter().collect::<Result<()>>()?;

    let peak_bytes = node.process.peak_memory_bytes()?;
    println!("the node's peak was {} MiB", peak_bytes / MIB);
    assert!(peak_bytes < CLIENTS as usize * FILE_BYTES, "it held all that was offered");
    node.operator.run(&["check", "--read-data"]).await.map(drop)
}
