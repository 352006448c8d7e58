//! The benchmark of many machines on one, with a network namespace for each machine of a layout.
//!
//! Links are limited and can be delayed, so a design that moves bytes twice pays for it. The
//! machines still share processors and a disk, so this does not replace a run on separate ones.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::process::Command;

use super::layout::Layout;

/// They all get addresses in one network of 256.
const MOST_MACHINES: usize = 250;

#[derive(Debug, clap::Args)]
#[command(after_help = "Example, as root:\n  tessera-lab bench namespaces \
    --layout lab/bench/small-cluster.toml --dir /tmp/bench -- --seed 1 --run 1")]
pub(crate) struct Args {
    /// The layout file. lab/bench/small-cluster.toml suits one machine.
    #[arg(long, value_name = "FILE")]
    layout: PathBuf,
    /// An empty folder for each machine's disks and logs.
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// What each machine can send and receive, in both directions together.
    #[arg(long, value_name = "MBIT/S", default_value_t = 1600)]
    link_mbit: u32,
    /// Added to each packet on its way to or from a machine, so a round trip takes four times this.
    /// A program outside the kernel does it, which costs processor time and limits the link further.
    #[arg(long, value_name = "TIME", default_value = "0ms", value_parser = humantime::parse_duration)]
    delay: Duration,
    /// The other arguments of `bench machine`.
    #[arg(last = true, required = true)]
    arguments: Vec<String>,
}

pub(crate) async fn run(args: Args) -> Result<()> {
    let layout = Layout::read(&args.layout)?;
    let machines = Vec::from_iter(layout.machines());
    ensure!(machines.len() <= MOST_MACHINES, "the layout has over {MOST_MACHINES} machines");
    std::fs::create_dir_all(&args.dir)?;
    ensure!(args.dir.read_dir()?.next().is_none(), "{} is not empty", args.dir.display());
    // Nothing can be fetched from inside the namespaces.
    lab_tools::etcd()?;
    lab_tools::nginx_and_wrk()?;
    if layout.cells > 0 {
        lab_tools::ceph()?;
    }
    let tools = lab_tools::virtual_networks()?;

    let mut command = Command::new("setpriv");
    command.args(["--pdeathsig", "KILL", "unshare", "--net", "--mount", "--pid", "--kill-child"]);
    command.args(["--mount-proc", "sh", "-ec", include_str!("namespaces.sh"), "namespaces"]);
    command.arg(std::env::current_exe()?).args(["bench", "machine", "--layout"]).arg(&args.layout);
    command.args(&args.arguments).env("DIR", std::path::absolute(&args.dir)?);
    command.env("MACHINES", machines.join(" ")).env("OPERATOR", &layout.operator);
    command.env("LINK_MBIT", args.link_mbit.to_string());
    command.env("DELAY_MS", (args.delay.as_secs_f64() * 1e3).to_string());
    command.env("TOOLS_PATH", tools.path()).env("TOOLS_LIBRARIES", tools.library_path());
    ensure!(command.status().await?.success(), "it failed; the logs are in {}", args.dir.display());
    Ok(())
}
