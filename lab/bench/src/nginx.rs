//! nginx, the yardstick for serving files.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::Result;
use lab_cluster::{Launch, Process, Ready};

/// Serves the files in `folder`. The workers share the port, and have no master that could leave
/// them running.
pub(crate) async fn start(
    folder: &Path,
    address: SocketAddr,
    workers: usize,
) -> Result<Vec<Process>> {
    let packages = lab_tools::nginx_and_wrk()?;
    let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let temporary = temporary.map(|kind| format!("{kind}_temp_path {kind};")).concat();
    let configuration = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
         http {{ access_log off; sendfile on; keepalive_requests 100000000; open_file_cache max=10;
                 {temporary} server {{ listen {address} reuseport; root .; }} }}"
    );
    std::fs::write(folder.join("nginx.conf"), configuration)?;
    let mut processes = Vec::new();
    for _ in 0..workers {
        let launch = Launch::new("nginx", packages.program("nginx"), folder.join("nginx.log"));
        let launch = launch.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(folder);
        let launch = launch.envs(packages.environment()).ready_when(Ready::Listening(address));
        processes.push(launch.start().await?);
    }
    Ok(processes)
}
