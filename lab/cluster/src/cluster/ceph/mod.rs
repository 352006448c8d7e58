//! A cell: one Ceph cluster with three copies of everything, and one bucket.
//!
//! The daemons do not authenticate each other, so it belongs on a private network.

mod gateway;
mod monitor;
mod osd;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tessera_objects::S3Settings;

use super::{Cluster, Daemon, Role};
use crate::Launch;

/// Ceph's tools wait for ever for a quorum.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Ceph's defaults take half a minute to route around a frozen daemon, and hours to free space.
const SETTINGS: &str = "
ms_bind_msgr1 = false
ms_mon_client_mode = crc
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
keyring = /dev/null
admin_socket =
log_to_file = false
log_to_stderr = false
mon_cluster_log_to_file = false
mon_data_avail_crit = 0
mon_lease = 2
mon_election_timeout = 2
mon_tick_interval = 1
mon_client_ping_interval = 1
mon_client_ping_timeout = 3
mon_client_hunt_interval = 1
mon_osd_adjust_heartbeat_grace = false
mon_osd_adjust_down_out_interval = false
mon_osd_down_out_interval = 60
mon_osd_reporter_subtree_level = osd
paxos_propose_interval = 0.1
ms_max_backoff = 1
osd_heartbeat_interval = 1
osd_mon_heartbeat_interval = 3
osd_mon_report_interval = 1
osd_max_markdown_count = 1000
osd_memory_target = 939524096
osd_pool_default_size = 3
osd_pool_default_min_size = 2
osd_pool_default_pg_num = 4
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
osd_class_update_on_start = false
osd_recovery_sleep_hdd = 0
osd_max_backfills = 4
osd_enable_op_tracker = false
throttler_perf_counter = false
bdev_aio_max_queue_depth = 128
rgw_enable_apis = s3
rgw_dynamic_resharding = false
rgw_num_control_oids = 1
rgw_thread_pool_size = 32
rgw_init_timeout = 86400
rgw_enable_lc_threads = false
rgw_run_sync_thread = false
rgw_gc_obj_min_wait = 30
rgw_gc_processor_period = 10
rgw_gc_max_objs = 4
";

/// Unless told not to, these format messages even for a log in memory that nobody reads.
const QUIETENED: &str = "auth bdev bluefs bluestore finisher mon monc ms objclass objecter optracker osd rados rgw rocksdb";

#[derive(Clone, Copy)]
pub(super) struct Cell<'a> {
    cluster: &'a Cluster,
    number: usize,
}

impl Cluster {
    /// What a client of one of this cluster's cells needs.
    pub fn s3_config(&self, cell: usize) -> S3Settings {
        self.cell(cell).client_configuration(0)
    }

    /// Runs `ceph ARGUMENTS` against a cell, and returns its answer as JSON.
    pub async fn ceph(&self, cell: usize, arguments: &[&str]) -> Result<Value> {
        self.cell(cell).ceph(arguments).await
    }

    /// Empties the memory of this machine's storage daemons, so that the next reads come from their disks.
    pub async fn drop_ceph_caches(&self) -> Result<()> {
        for daemon in self.daemons_here() {
            if let Role::Osd { cell } = daemon.role {
                self.cell(cell).drop_cache(daemon).await?;
            }
        }
        Ok(())
    }

    /// The names of a cell's monitors, storage daemons and S3 gateways.
    pub fn daemons_of_cell(&self, cell: usize) -> Vec<String> {
        let roles = [Role::Monitor { cell }, Role::Osd { cell }, Role::S3Gateway { cell }];
        roles.into_iter().flat_map(|it| self.plan.with_role(it)).map(|it| it.name.clone()).collect()
    }

    pub(super) fn cell(&self, number: usize) -> Cell<'_> {
        Cell { cluster: self, number }
    }
}

impl Cell<'_> {
    pub(super) fn write_configuration(self) -> Result<()> {
        let (plan, ceph) = (&self.cluster.plan, lab_tools::ceph()?);
        let libraries = ceph.root().join(format!("usr/lib/{}-linux-gnu", std::env::consts::ARCH));
        let (libraries, run) = (libraries.display(), self.cluster.run_file(""));
        let monitors = self.monitors().into_iter().map(monitor::address);
        let configuration = [
            "[global]".to_owned(),
            format!("fsid = {}", self.fsid()),
            format!("mon_host = {}", monitors.collect::<Vec<_>>().join(",")),
            format!("ms_bind_port_min = {}", plan.osd_ports.start),
            format!("ms_bind_port_max = {}", plan.osd_ports.end - 1),
            format!("run_dir = {}", run.display()),
            format!("crash_dir = {}", run.display()),
            format!("plugin_dir = {libraries}/ceph"),
            format!("erasure_code_dir = {libraries}/ceph/erasure-code"),
            format!("osd_class_dir = {libraries}/rados-classes"),
            format!("bluestore_block_size = {}G", plan.options.osd_gib),
            format!("osd_heartbeat_grace = {}", plan.options.osd_grace_seconds),
            // Every PUT writes its shard of the bucket's index twice.
            format!("rgw_override_bucket_index_max_shards = {}", 3 * self.osd_count() - 1),
            QUIETENED.split(' ').map(|part| format!("debug_{part} = 0/0\n")).collect(),
            SETTINGS.to_owned(),
            // A storage daemon hears `ceph tell` only if it has this socket.
            "[osd]\nadmin_socket = $run_dir/$name.socket\n[global]".to_owned(),
            plan.options.ceph_settings.clone() + "\n",
        ];
        Ok(fs::write(self.configuration_file(), configuration.join("\n"))?)
    }

    fn configuration_file(self) -> PathBuf {
        self.cluster.run_file(&format!("cell-{}.conf", self.number))
    }

    fn fsid(self) -> String {
        format!("{:08x}-0000-4000-8000-{:012x}", self.cluster.plan.id, self.number + 1)
    }

    fn monitors(&self) -> Vec<&Daemon> {
        self.cluster.plan.with_role(Role::Monitor { cell: self.number })
    }

    fn osd_count(self) -> usize {
        self.cluster.plan.with_role(Role::Osd { cell: self.number }).len()
    }

    async fn osds_up(self) -> usize {
        let status = self.ceph(&["osd", "stat"]).await.unwrap_or_default();
        status["num_up_osds"].as_u64().unwrap_or(0) as usize
    }

    /// A daemon in the foreground, which logs where all others do.
    fn launch(self, daemon: &Daemon, program: &str) -> Result<Launch> {
        let (ceph, log) = (lab_tools::ceph()?, self.cluster.log_file(&daemon.name));
        Ok(Launch::new(&daemon.name, ceph.program(program), log)
            .args(["--foreground", "--log-to-stderr=true", "--no-mon-config"])
            .envs(ceph.environment())
            .env("CEPH_CONF", self.configuration_file()))
    }

    async fn tool(self, program: &str, arguments: &[&str]) -> Result<String> {
        let mut command = tokio::process::Command::from(lab_tools::ceph()?.command(program));
        command.args(arguments).env("CEPH_CONF", self.configuration_file());
        let output = command.stdin(Stdio::null()).kill_on_drop(true).output();
        let output = tokio::time::timeout(COMMAND_TIMEOUT, output).await.context("no answer")??;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{program} {}: {complaint}", arguments.join(" "));
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    /// The `ceph` command is a script, which must run on the Python that was unpacked beside it.
    async fn ceph(self, arguments: &[&str]) -> Result<Value> {
        let root = lab_tools::ceph()?.root().to_owned();
        let script = root.join("usr/bin/ceph").display().to_string();
        let arguments = [&["-I", &script, "--format=json"], arguments].concat();
        let answer = tokio::time::timeout(QUERY_TIMEOUT, self.tool("python3", &arguments)).await;
        Ok(serde_json::from_str(&answer.context("the monitors do not answer")??)
            .unwrap_or_default())
    }

    /// A note that the monitors keep for us: `Ok(Null)` if there is none.
    async fn recall(self, key: &str) -> Result<Value> {
        let key = format!("laboratory/{key}");
        let notes = self.ceph(&["config-key", "dump", &key]).await?;
        Ok(notes[key].as_str().map(serde_json::from_str).transpose()?.unwrap_or_default())
    }

    async fn note(self, key: &str, value: &Value) -> Result<()> {
        self.ceph(&["config-key", "set", &format!("laboratory/{key}"), &value.to_string()])
            .await
            .map(drop)
    }
}

/// Writes a file that will be whole after a loss of power, once all that lies beside it is durable.
fn write_durably(file: &Path, text: &str) -> Result<()> {
    let (folder, draft) = (file.parent().context("no folder")?, file.with_extension("draft"));
    fs::write(&draft, text)?;
    for entry in fs::read_dir(folder)? {
        File::open(entry?.path())?.sync_all()?;
    }
    fs::rename(draft, file)?;
    folder.ancestors().take(3).try_for_each(|folder| Ok(File::open(folder)?.sync_all()?))
}
