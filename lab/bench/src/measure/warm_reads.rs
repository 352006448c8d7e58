//! Range reads of a file that is in memory, by how many bytes each server sends for a second of
//! its processor time. nginx with `sendfile` is about the least that the kernel allows.
//!
//! The client matters. Our own checks every byte, and is slow enough to make nginx wait for it in
//! small steps, which flatters us. So the target is judged with `wrk`, which checks nothing.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use lab_cluster::{LEGACY_TOKEN, Launch, LegacyHub, Node, Process, Ready, free_address};
use lab_data::{Checkpoint, Recipe, format_bytes};
use lab_driver::{Client, Content, Protocol, Repository};
use reqwest::Method;
use reqwest::header::RANGE;

use super::new_model;
use super::table::Table;
use crate::processes::Processes;

const PATH: &str = "model.safetensors";
/// Shardline takes no whole file above 64 MiB.
const FILE_BYTES: u64 = 60 << 20;
/// Each length of range, with its target as a share of nginx's figure.
const RANGES: [(u64, f64); 2] = [(10 << 20, 0.7), (64 << 10, 0.5)];

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// How long each server is read, for each length of range.
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// How many requests are open at once.
    #[arg(long, default_value_t = 16)]
    connections: usize,
    /// Also measures this program, from `cargo install shardline --locked --version 1.13.0`.
    #[arg(long, value_name = "PATH")]
    shardline: Option<PathBuf>,
}

/// A server that holds the file.
struct Server {
    name: &'static str,
    pid: u32,
    client: Client,
    url: String,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let file = Recipe::new(rand::random(), FILE_BYTES).build();
    let folder = tempfile::tempdir()?;
    let (_nginx, nginx) = nginx(folder.path(), &file).await?;
    let node = Node::start().await?;
    let ours = fill("Tessera", &node.process, &new_model(&node, "warm").await?, &file).await?;
    let hub = LegacyHub::start().await?;
    let model = Client::new(&hub.url).token(LEGACY_TOKEN).model("ada/warm");
    model.create(false).await?;
    let mut servers =
        vec![nginx, ours, fill("legacy stand-in", &hub.process, &model, &file).await?];
    let mut shardline_process = None;
    if let Some(program) = &args.shardline {
        let (process, model) = shardline(program, folder.path()).await?;
        servers.push(fill("Shardline", shardline_process.insert(process), &model, &file).await?);
    }

    let mut table = Table::default();
    for (length, target) in RANGES {
        let mut yardstick = None;
        for server in &servers {
            let case = format!("{}, ranges of {}", server.name, format_bytes(length));
            let checked = server.with_checks(&file, length, &args).await?;
            table.add(&case, "checked, GB per processor second", checked);
            let efficiency = server.with_wrk(folder.path(), length, &args).await?;
            table.add(&case, "wrk, GB per processor second", efficiency);
            let share = efficiency / *yardstick.get_or_insert(efficiency);
            let figure = table.add(&case, "the same, over nginx's", share);
            if server.pid == node.process.pid() {
                figure.at_least(target);
            }
        }
    }
    Ok(table)
}

impl Server {
    /// Gigabytes for each processor second of the server, when every byte is checked.
    async fn with_checks(&self, file: &Checkpoint, length: u64, args: &Args) -> Result<f64> {
        read(self.client.clone(), self.url.clone(), file.clone(), file.size(), Instant::now())
            .await?;
        let end = Instant::now() + Duration::from_secs(args.seconds);
        let reader = |_| {
            tokio::spawn(read(self.client.clone(), self.url.clone(), file.clone(), length, end))
        };
        self.efficiency(async {
            try_join_all((0..args.connections).map(reader)).await?.into_iter().sum()
        })
        .await
    }

    /// The same, for a client that only counts bytes.
    async fn with_wrk(&self, folder: &Path, length: u64, args: &Args) -> Result<f64> {
        let script = format!(
            "function request()
               local start = math.random(0, {FILE_BYTES} - {length})
               wrk.headers.Range = 'bytes=' .. start .. '-' .. (start + {length} - 1)
               return wrk.format()
             end
             function done(all) io.write(all.errors.status == 0 and all.bytes or 'refused') end"
        );
        std::fs::write(folder.join("ranges.lua"), script)?;
        let request = self.client.request(Method::GET, &self.url).build()?;
        let mut wrk = lab_tools::nginx_and_wrk()?.command("wrk");
        for (name, value) in request.headers() {
            wrk.arg("--header").arg(format!("{name}: {}", value.to_str()?));
        }
        wrk.args([format!("-c{}", args.connections), format!("-d{}s", args.seconds)]);
        wrk.args(["-t2", "-s", "ranges.lua", request.url().as_str()]).current_dir(folder);
        self.efficiency(async {
            let report = lab_tools::run(&mut wrk)?;
            report.lines().last().unwrap_or_default().parse().context(report)
        })
        .await
    }

    async fn efficiency(&self, reading: impl Future<Output = Result<u64>>) -> Result<f64> {
        let (bytes, used) = Processes(vec![(self.name.into(), self.pid)]).meter(reading).await;
        Ok(bytes? as f64 / 1e9 / used[self.name])
    }
}

/// Reads ranges at any offset, once at least and until `end`, and says how many bytes that was.
async fn read(
    client: Client,
    url: String,
    file: Checkpoint,
    length: u64,
    end: Instant,
) -> Result<u64> {
    let mut total = 0;
    while total == 0 || Instant::now() < end {
        let mut offset = rand::random_range(0..=file.size() - length);
        let last = offset + length - 1;
        let request = client.request(Method::GET, &url);
        let request = request.header(RANGE, format!("bytes={offset}-{last}"));
        let mut response = request.send().await?.error_for_status()?;
        while let Some(block) = response.chunk().await? {
            ensure!(file.matches(offset, &block), "{url} gave wrong bytes at {offset}");
            offset += block.len() as u64;
        }
        ensure!(offset == last + 1, "{url} gave a range of the wrong length");
        total += length;
    }
    Ok(total)
}

/// Pushes the file to a hub as an old client would.
async fn fill(
    name: &'static str,
    process: &Process,
    model: &Repository,
    file: &Checkpoint,
) -> Result<Server> {
    let content = Content::from(file.clone());
    let pointer = content.pointer().await;
    model.upload(Protocol::WholeFile, "main", &pointer, &content).await?;
    let url = model.batch_download(&pointer).await?.url;
    Ok(Server { name, pid: process.pid(), client: model.client().clone(), url })
}

async fn nginx(folder: &Path, file: &Checkpoint) -> Result<(Process, Server)> {
    let address = free_address()?;
    file.write_to(std::fs::File::create(folder.join(PATH))?)?;
    let process = crate::nginx::start(folder, address, 1).await?.remove(0);
    let (client, url) = (Client::new(&format!("http://{address}")), format!("/{PATH}"));
    let server = Server { name: "nginx", pid: process.pid(), client, url };
    Ok((process, server))
}

/// Shardline with its defaults, and a repository in it.
async fn shardline(program: &Path, folder: &Path) -> Result<(Process, Repository)> {
    let (address, key) = (free_address()?, folder.join("shardline.key"));
    let secret = format!("{:032x}", rand::random::<u128>());
    std::fs::write(&key, &secret)?;
    std::fs::set_permissions(&key, Permissions::from_mode(0o600))?;
    let token = "admin token --issuer local --subject ada --scope write --provider generic \
                 --owner ada --repo warm --key-file";
    let token =
        lab_tools::run(std::process::Command::new(program).args(token.split(' ')).arg(&key))?;
    let url = format!("http://{address}");
    let process = Launch::new("shardline", program, folder.join("shardline.log"))
        .args(["serve", "--frontend", "xet,lfs,hub"])
        .env("SHARDLINE_BIND_ADDR", address.to_string())
        .env("SHARDLINE_PUBLIC_BASE_URL", &url)
        .env("SHARDLINE_ROOT_DIR", folder.join("shardline"))
        .env("SHARDLINE_TOKEN_SIGNING_KEY_FILE", key)
        .env("SHARDLINE_HUB_WEBHOOK_SECRET_KEY", secret)
        .ready_when(Ready::Listening(address))
        .start()
        .await?;
    let model = Client::new(&url).token(token.trim()).model("ada/warm");
    model.create(false).await?;
    Ok((process, model))
}
