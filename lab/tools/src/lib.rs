//! Fetches the real clients and daemons that tests run, without installing anything.
//!
//! Each tool is fetched on first use into `target/tools`, or `$TESSERA_TOOLS`. Any number of
//! processes may ask for the same tool at once: one fetches it while the others wait.

mod cache;
mod conda;
mod debian;

pub mod python;
pub mod s3;

pub use cache::{directory, provide, run};
pub use conda::conda_forge;
pub use debian::{Debian, debian};

/// Git with its large-file extension.
pub fn git_lfs() -> anyhow::Result<Debian> {
    debian("git-lfs", &["git", "git-lfs"])
}

/// The program `node`.
pub fn node() -> anyhow::Result<std::path::PathBuf> {
    Ok(conda_forge("nodejs", "22.22.3")?.with_file_name("node"))
}

/// A folder whose `node_modules` has `@huggingface/hub`.
pub fn npm_client() -> anyhow::Result<std::path::PathBuf> {
    const PACKAGE: &str = "@huggingface/hub@2.17.11";
    provide("npm-client", PACKAGE, |folder| {
        let install = ["install", "--ignore-scripts", "--no-audit", PACKAGE, "--prefix"];
        let (node, npm) = (node()?, node()?.with_file_name("npm"));
        run(std::process::Command::new(node).arg(npm).args(install).arg(folder)).map(drop)
    })
}

/// `curl` and `wget`.
pub fn downloaders() -> anyhow::Result<Debian> {
    debian("downloaders", &["curl", "wget"])
}

/// The downloader `aria2c`.
pub fn aria2() -> anyhow::Result<Debian> {
    debian("aria2", &["aria2"])
}

/// The deduplicating archivers that stored bytes are compared with.
pub fn archivers() -> anyhow::Result<Debian> {
    debian("archivers", &["restic", "borgbackup"])
}

/// The model checker that `models/check` runs.
pub fn spin() -> anyhow::Result<Debian> {
    debian("spin", &["spin"])
}

/// The metadata engine of a cluster.
pub fn etcd() -> anyhow::Result<Debian> {
    debian("etcd", &["etcd-server", "etcd-client"])
}

/// The object store of a cluster, with its S3 gateway.
pub fn ceph() -> anyhow::Result<Debian> {
    debian("ceph", &["ceph-mon", "ceph-osd", "radosgw", "curl"])
}

/// What partitions, power losses and clock jumps are made with.
pub fn saboteurs() -> anyhow::Result<Debian> {
    debian("saboteurs", &["nftables", "libfaketime", "e2fsprogs", "iproute2"])
}

/// What links between network namespaces are made, limited and delayed with.
pub fn virtual_networks() -> anyhow::Result<Debian> {
    debian("virtual-networks", &["iproute2", "vde-switch", "vde-wirefilter"])
}

/// Chromium with its WebDriver, and the dashboard's preferred font.
pub fn chromium() -> anyhow::Result<Debian> {
    debian("chromium", &["chromium", "chromium-driver", "fonts-inter"])
}

/// The yardstick for serving files, and a client fast enough for it.
pub fn nginx_and_wrk() -> anyhow::Result<Debian> {
    debian("nginx-and-wrk", &["nginx", "wrk"])
}

/// The proxy `traefik`.
pub fn traefik() -> anyhow::Result<std::path::PathBuf> {
    conda_forge("traefik", "3.7.1")
}

/// The model runner `ollama`, built without support for graphics cards.
pub fn ollama() -> anyhow::Result<std::path::PathBuf> {
    conda_forge("ollama", "0.24.0=cpu*")
}

/// Prometheus, for the `promtool` that checks our metrics and alerts.
pub fn prometheus() -> anyhow::Result<Debian> {
    debian("prometheus", &["prometheus"])
}
