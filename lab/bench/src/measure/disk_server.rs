//! What a byte and a call cost a disk server, against a thread that only makes the same system calls.
//!
//! The floor reads or writes past the kernel's cache and uses a loopback socket, as the server does. It has
//! no checksums, no keys and no folders to sync, and reads nothing back.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lab_cluster::{DISK_DELETE_KEY, DISK_KEY, Launch, Ready, binary, free_address};
use rustix::fs::OFlags;
use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;
use tessera_disk::{
    COPIES, ClientSettings, Connector, DiskId, DiskRecord, Key, Object, VolumeRecord, WireConnector,
};
use tessera_metadata::{Metadata, SqliteEngine};
use tokio::time::{Instant, sleep};

use super::table::Table;
use crate::processes::{DISK, Processes, cached_bytes};

const OBJECT_BYTES: usize = 8 << 20;
const READ_BYTES: [usize; 3] = [64 << 10, 1 << 20, 4 << 20];
const SECTOR_BYTES: usize = 4096;

#[derive(Debug, clap::Args)]
pub(super) struct Args {
    /// How much is written, and then read in each size.
    #[arg(long, value_name = "SIZE", default_value = "1GB", value_parser = lab_data::parse_bytes)]
    bytes: u64,
    /// Calls at once.
    #[arg(long, default_value_t = 8)]
    depth: usize,
}

pub(super) async fn run(Args { bytes, depth }: Args) -> Result<Table> {
    let (data, folder, address) = (TempDir::new()?, TempDir::new()?, free_address()?);
    let engine = Arc::new(SqliteEngine::open(data.path().join("metadata.sqlite"))?);
    let (metadata, _) = Metadata::open(engine, 16).await?;
    let launch = Launch::new(DISK, binary("tessera")?, data.path().join("log"))
        .args(["disk", "serve", "--listen", &address.to_string()])
        .args([Path::new("--disk"), folder.path(), Path::new("--data"), data.path()])
        .envs([("TESSERA_DISK_KEY", DISK_KEY), ("TESSERA_DISK_DELETE_KEY", DISK_DELETE_KEY)]);
    let server = launch.ready_when(Ready::Listening(address)).start().await?;
    let processes = Processes(vec![(DISK.into(), server.pid())]);
    let record = loop {
        sleep(Duration::from_millis(100)).await;
        if let Some(record) = DiskRecord::all(&metadata).await?.pop() {
            break record;
        }
    };
    let volume = VolumeRecord::new(0, [record.id, DiskId(1), DiskId(2)]);
    metadata.put(&VolumeRecord::key(&metadata, volume.id), &volume).await?;
    let settings = ClientSettings { key: Key::new(DISK_KEY)?, delete_key: None, authorities: None };
    let (disk, volume) = (&WireConnector::new(settings)?.connect(&record), volume.id);

    let objects = (bytes as usize).div_ceil(OBJECT_BYTES);
    let content = Bytes::from_iter((0..OBJECT_BYTES).map(|_| rand::random::<u8>()));
    let (object, mut table) = (&Object::new(content.clone().into()), Table::default());
    let gigabytes = (objects * OBJECT_BYTES) as f64 / 1e9;
    for read_bytes in [None].into_iter().chain(READ_BYTES.map(Some)) {
        let size = read_bytes.unwrap_or(OBJECT_BYTES);
        let (calls, content) = (objects * OBJECT_BYTES / size, &content);
        let call = |number: usize| async move {
            let name = (number % objects).to_string();
            let Some(length) = read_bytes else {
                // One holder of each three reads an object back.
                let (object, is_reader) = (object.clone(), number.is_multiple_of(COPIES));
                let object = if is_reader { object } else { object.without_read_back() };
                return Ok(disk.put(volume, &name, object).await.map(drop)?);
            };
            let start = rand::random_range(0..=OBJECT_BYTES - length);
            let found = disk.get(volume, &name, start as u64..(start + length) as u64).await?;
            anyhow::ensure!(found == content[start..][..length], "wrong bytes");
            Ok(())
        };
        let (all, began) =
            (stream::iter(0..calls).map(call).buffer_unordered(depth), Instant::now());
        let (outcome, used) = processes.meter(all.try_collect::<()>()).await;
        outcome?;
        let seconds = began.elapsed().as_secs_f64();
        let floor = floor(&data.path().join("floor"), size, calls, read_bytes.is_some())?;
        let case =
            format!("{} {} KiB", if read_bytes.is_some() { "read" } else { "write" }, size >> 10);
        table.add(&case, "GB/s", gigabytes / seconds);
        table.add(&case, "core seconds a GB", used[DISK] / gigabytes);
        table.add(&case, "the floor's", floor / gigabytes);
        table.add(&case, "core microseconds a call", used[DISK] * 1e6 / calls as f64);
    }
    let cached = cached_bytes(&[folder.path().join("volumes")]).await?;
    table.add("afterwards", "bytes in the kernel's cache", cached as f64).at_most(0.0);
    Ok(table)
}

/// The processor seconds in which one thread moves so many blocks between a file and a socket.
fn floor(path: &Path, size: usize, calls: usize, reads: bool) -> Result<f64> {
    let mut options = File::options();
    let direct =
        options.read(true).write(true).create(true).custom_flags(OFlags::DIRECT.bits() as i32);
    let (file, listener) = (direct.open(path)?, TcpListener::bind("127.0.0.1:0")?);
    let (mut far, mut near) = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
    let caller = std::thread::spawn(move || {
        let mut block = vec![7; size];
        (0..calls).try_for_each(|_| {
            if reads { far.read_exact(&mut block) } else { far.write_all(&block) }
        })
    });
    let mut memory = vec![1; size + SECTOR_BYTES];
    let start = memory.as_ptr().addr().wrapping_neg() % SECTOR_BYTES;
    let (block, began) = (&mut memory[start..][..size], thread_seconds());
    for offset in (0..calls).map(|number| (number * size) as u64) {
        if reads {
            file.read_exact_at(block, offset)?;
            near.write_all(block)?;
        } else {
            near.read_exact(block)?;
            file.write_all_at(block, offset)?;
            file.sync_data()?;
        }
    }
    let used = thread_seconds() - began;
    caller.join().expect("it does not panic")?;
    Ok(used)
}

fn thread_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
