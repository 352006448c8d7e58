//! Thousands of downloads at once, most of them slow, from an estate far larger than the cache.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lab_cluster::Node;
use lab_data::{Checkpoint, Recipe};
use lab_driver::Protocol;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use super::new_model;
use super::table::Table;
use crate::metrics::Metrics;
use crate::processes::peak_memory_bytes;

const FILES: usize = 16;
const FILE_BYTES: u64 = 256 << 20;
const CACHE_MIB: u64 = 256;
/// The streams open evenly over this time, and are all open for as long again.
const OPENING: Duration = Duration::from_secs(10);
/// One stream in this many reads twenty times as fast as the rest.
const ONE_QUICK_IN: usize = 20;
const SIP_BYTES: usize = 32 << 10;
const SLOW_PAUSE: Duration = Duration::from_secs(1);
const MIB: f64 = (1 << 20) as f64;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How many downloads are open at once.
    #[arg(long, default_value_t = 10_000)]
    streams: usize,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let cache = format!("{CACHE_MIB}MiB");
    let mut node = Node::options().env("TESSERA_CACHE_MEMORY", &cache).start().await?;
    let (model, mut files) = (new_model(&node, "many").await?, Vec::new());
    for number in 0..FILES {
        let (file, path) =
            (Recipe::new(rand::random(), FILE_BYTES).build(), format!("{number}.bin"));
        model.push(Protocol::WholeFile, "main", &path, file.clone()).await?;
        let url = model.resolve("main", &path).await?.url;
        files.push(Arc::new((url.replacen(&node.url, "", 1), file)));
    }
    // The uploads' memory is not what is being measured.
    node.process.terminate().await?;
    node.process.restart().await?;

    let (start, mut streams) = (Instant::now(), JoinSet::new());
    let time = |share: f64| start + OPENING.mul_f64(share);
    for number in 0..args.streams {
        let (file, address) = (files[number % FILES].clone(), node.address);
        let pause = if number % ONE_QUICK_IN == 0 { SLOW_PAUSE / 20 } else { SLOW_PAUSE };
        let open = time(number as f64 / args.streams as f64)..time(2.0);
        streams.spawn(async move { sip(address, &file.0, &file.1, open, pause).await });
    }
    sleep_until(time(1.9)).await;
    let unsent_bytes = unsent_bytes(node.address)?;
    let (mut received_bytes, mut errors, mut longest_wait) = (0, 0, Duration::ZERO);
    for outcome in streams.join_all().await {
        match outcome {
            Ok((bytes, wait)) => {
                (received_bytes, longest_wait) = (received_bytes + bytes, longest_wait.max(wait))
            }
            Err(error) if error.is::<std::io::Error>() => errors += 1,
            Err(error) => return Err(error),
        }
    }

    let (mut table, case) = (Table::default(), format!("{} streams", args.streams));
    let peak_mib = peak_memory_bytes(node.process.pid())? as f64 / MIB;
    let per_stream_kib = (peak_mib - CACHE_MIB as f64) * 1024.0 / args.streams as f64;
    let fetched_bytes = Metrics::read(&[node.operator.clone()]).await?.get("store_fetched_bytes");
    table.add(&case, "errors", errors.into()).at_most(0.0);
    table.add(&case, "the longest wait for bytes, seconds", longest_wait.as_secs_f64());
    table.add(&case, "the node's peak memory, MiB", peak_mib);
    table.add(&case, "the same less the cache, KiB a stream", per_stream_kib);
    table.add(&case, "waiting in the node's sockets, MiB", unsent_bytes as f64 / MIB);
    table.add(&case, "fetched / received", fetched_bytes / received_bytes as f64);
    Ok(table)
}

/// Reads the rest of a file from some offset, a little at a time, and hangs up when time is over.
/// Says how much it read, and the longest that it waited.
///
/// It speaks HTTP itself, because only a small socket buffer makes a reader look slow to the server.
async fn sip(
    address: SocketAddr,
    path: &str,
    file: &Checkpoint,
    open: Range<Instant>,
    pause: Duration,
) -> Result<(u64, Duration)> {
    sleep_until(open.start).await;
    let start = rand::random_range(0..file.size() - (32 << 20));
    let socket = TcpSocket::new_v4()?;
    socket.set_recv_buffer_size(2 * SIP_BYTES as u32)?;
    let mut stream = BufReader::new(socket.connect(address).await?);
    let request = format!("GET {path} HTTP/1.1\r\nHost: hub\r\nRange: bytes={start}-\r\n\r\n");
    stream.write_all(request.as_bytes()).await?;
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await? > 0 {}
    if !head.starts_with("HTTP/1.1 206") {
        return Err(std::io::Error::other(head).into());
    }
    let (mut offset, mut longest_wait) = (start, open.start.elapsed());
    let mut block = vec![0; SIP_BYTES];
    while Instant::now() < open.end {
        let asked = Instant::now();
        stream.read_exact(&mut block).await?;
        longest_wait = longest_wait.max(asked.elapsed());
        ensure!(file.matches(offset, &block), "wrong bytes at {offset}");
        offset += block.len() as u64;
        sleep(pause).await;
    }
    Ok((offset - start, longest_wait))
}

/// What the kernel holds for the connections that were accepted on `address`.
fn unsent_bytes(address: SocketAddr) -> Result<u64> {
    let port = format!(":{:04X}", address.port());
    let sockets = std::fs::read_to_string("/proc/net/tcp")?;
    let queue = |line: &str| {
        let columns: Vec<_> = line.split_whitespace().collect();
        let (unsent, _) = columns.get(4)?.split_once(':')?;
        u64::from_str_radix(unsent, 16).ok().filter(|_| columns[1].ends_with(&port))
    };
    sockets.lines().filter_map(queue).reduce(u64::saturating_add).context("no socket is open")
}
