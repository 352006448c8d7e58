//! With the metadata lost, a backup and the disks restore the store, as `docs/operate/backup.md` says.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use lab_cluster::{
    ADMIN_TOKEN, Cluster, DiskServers, Objects, Options, Process, Ready, Shape, free_address,
};
use lab_driver::{Client, Protocol, Repository};
use lab_scenarios::files::{MIB, noise};
use lab_scenarios::{ensure_file, eventually};
use serde_json::Value;
use tempfile::TempDir;
use tessera_runtime::Timestamp;
use tokio::io::{AsyncBufReadExt, BufReader};

const GUIDE: &str = include_str!("../../../../docs/operate/backup.md");

struct Site {
    cluster: Cluster,
    /// The servers that were added, with their addresses.
    added: Vec<(Process, String)>,
    folder: TempDir,
}

impl Site {
    async fn start(disks: usize, environment: &[(&str, &str)]) -> Result<Self> {
        let shape =
            Shape { nodes: 1, etcd_groups: 1, disks, ..Shape::default().on(Objects::Disks) };
        let usual = [("TESSERA_REPAIR_AFTER", "2s"), ("TESSERA_CACHE_MEMORY", "0")];
        let environment =
            usual.iter().chain(environment).map(|&(name, it)| (name.into(), it.into()));
        let options = Options { environment: environment.collect(), ..Options::default() };
        let cluster = Cluster::temporary(shape, options).await?;
        let site = Self { cluster, added: Vec::new(), folder: TempDir::new()? };
        std::fs::write(site.path("FILE"), site.cluster.node_configuration(Vec::new())?)?;
        site.model().create(false).await?;
        Ok(site)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn model(&self) -> Repository {
        Client::new(&self.cluster.describe().gateways[0]).token(ADMIN_TOKEN).model("ada/engine")
    }

    /// Returns the file's SHA-256.
    async fn push(&self, seed: u64) -> Result<String> {
        let (model, path) = (self.model(), format!("{seed}.bin"));
        Ok(model.push(Protocol::WholeFile, "main", &path, noise(seed, MIB)).await?.pointer.sha256)
    }

    async fn ensure_files(&self, seeds: std::ops::Range<u64>) -> Result<()> {
        for seed in seeds {
            ensure_file(&self.model(), "main", &format!("{seed}.bin"), &noise(seed, MIB)).await?;
        }
        Ok(())
    }

    async fn add_machine(&mut self) -> Result<()> {
        let (name, address) = (format!("added-{}", self.added.len()), free_address()?);
        std::fs::create_dir(self.path(&name))?;
        let launch = self.cluster.launch_disk_server(&name, &self.path(&name), address)?;
        let server = launch.ready_when(Ready::Listening(address)).start().await?;
        self.added.push((server, format!("tcp://{address}")));
        Ok(())
    }

    /// Returns the command's output, or else all that it has said.
    async fn run(&self, line: &str) -> Result<String> {
        let mut command = self.cluster.operator().command(&Vec::from_iter(line.split(' ')))?;
        let output =
            command.current_dir(&self.folder).envs(self.cluster.disk_keys()).output().await?;
        ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    async fn refusal(&self, line: &str) -> Result<String> {
        Ok(self.run(line).await.err().context("it was not refused")?.to_string())
    }

    /// The machines that keep the logs.
    async fn places(&self) -> Result<Vec<String>> {
        let disks = self.cluster.operator().json(&["disks", "list"]).await?["disks"].take();
        let places =
            disks.as_array().context("no disks")?.iter().filter(|it| it["is_place"] == true);
        Ok(places.filter_map(|it| it["machine"].as_str().map(str::to_owned)).collect())
    }

    async fn lose_etcd(&self) -> Result<()> {
        self.cluster.stop_nodes().await?;
        self.cluster.found_etcd_group_again(0).await
    }

    async fn start_node(&self) -> Result<()> {
        // With two disk servers down, that returns without waiting for the node.
        self.cluster.start("node-0").await?;
        let probe = format!("{}/health/ready", self.cluster.operator().admin_url);
        let is_ready = async || Ok(reqwest::get(&probe).await.is_ok_and(|it| it.status() == 200));
        eventually("the node is ready", is_ready).await
    }
}

fn packs_in(disk: &Path) -> Result<Vec<String>> {
    let mut find = std::process::Command::new("find");
    let found = find.arg(disk).args(["-name", "*-vol.*", "-printf", "%f\n"]).output()?;
    let mut names = Vec::from_iter(String::from_utf8(found.stdout)?.lines().map(str::to_owned));
    names.sort();
    Ok(names)
}

fn commands_under(heading: &str) -> Result<VecDeque<&'static str>> {
    let section =
        GUIDE.split("\n#").find(|it| it.trim_start_matches(['#', ' ']).starts_with(heading));
    let blocks = section.context("no such heading")?.split("```").skip(1).step_by(2);
    Ok(blocks.flat_map(str::lines).filter_map(|it| it.trim().strip_prefix("tessera ")).collect())
}

#[tokio::test]
async fn etcd_and_two_of_four_machines_are_lost_and_restored_on_the_cluster() -> Result<()> {
    let mut site = Site::start(4, &[("TESSERA_BACKUP_INTERVAL", "1s")]).await?;
    for seed in 0..6 {
        site.push(seed).await?;
    }
    let (purged, now) = (site.push(6).await?, Some(Timestamp::now().0));
    eventually("a backup is made", async || {
        Ok(site.cluster.operator().status().await?["backups"]["newest"]["date"].as_u64() > now)
    })
    .await?;
    site.model().purge(&purged).await?;
    for name in ["disk-0", "disk-2"] {
        site.cluster.kill(name).await?;
    }
    site.lose_etcd().await?;

    for name in ["disk-1", "disk-3"] {
        site.cluster.kill(name).await?;
        site.cluster.start(name).await?;
    }
    site.add_machine().await?;
    let mut commands = commands_under("Restoring on own disks")?;
    let mut next = |address: &str| Some(commands.pop_front()?.replace("ADDRESS", address));
    ensure!(site.refusal("backup list --config FILE").await?.contains("--disk-server"));
    site.run(&next(&format!("tcp://{}", site.cluster.disk_addresses()[1])).context("fetch")?)
        .await?;
    let restore = next(&site.added[0].1).context("restore")? + " --json";
    let restored: Value = serde_json::from_str(&site.run(&restore).await?)?;
    let missing = restored["missing_disks"].as_array().context("no disks are named")?;
    let mut missing = Vec::from_iter(missing.iter().map(|it| it["machine"].to_string()));
    missing.sort();
    ensure!(missing == ["\"disk-0\"", "\"disk-2\""], "{restored}");
    site.start_node().await?;
    while let Some(command) = next("") {
        site.run(&command).await?;
    }

    site.ensure_files(0..6).await?;
    ensure!(site.ensure_files(6..7).await.is_err(), "the purged file is back");
    site.push(7).await?;
    site.ensure_files(7..8).await
}

#[tokio::test]
async fn volumes_that_moved_to_disks_which_the_backup_lacks_are_found_on_the_cluster() -> Result<()>
{
    let mut site = Site::start(3, &[]).await?;
    for seed in 0..3 {
        site.push(seed).await?;
    }
    site.run("backup create monday.backup --config FILE").await?;
    site.push(3).await?;
    for _ in 0..3 {
        site.add_machine().await?;
    }
    let drain = "disks drain disk-0 disk-1 disk-2";
    eventually("the drain is accepted", async || Ok(site.run(drain).await.is_ok())).await?;
    eventually("the first disks have neither packs nor logs", async || {
        let left =
            site.cluster.disk_servers().into_iter().map(|it| packs_in(&site.cluster.data(&it)));
        let is_empty = left.collect::<Result<Vec<_>>>()?.concat().is_empty();
        Ok(is_empty && site.places().await?.iter().all(|it| it.starts_with("added")))
    })
    .await?;
    let stored = packs_in(&site.path("added-0"))?;
    site.lose_etcd().await?;
    site.cluster.kill("disk-0").await?;

    site.run("backup restore monday.backup --config FILE").await?;
    site.start_node().await?;
    site.ensure_files(0..3).await?;
    site.run("check --read-data").await?;
    ensure!(packs_in(&site.path("added-0"))? == stored, "the packs that the backup lacks are gone");
    // No disk server has been restarted.
    site.push(4).await?;
    site.ensure_files(4..5).await
}

#[tokio::test]
async fn a_restore_names_missing_disks_before_it_calls_a_file_lost_on_the_cluster() -> Result<()> {
    let site = Site::start(9, &[]).await?;
    eventually("the logs are on five machines", async || Ok(site.places().await?.len() == 5))
        .await?;
    let (places, mut pushed) = (site.places().await?, 0);
    // The three holders of some pack, which the logs can do without.
    let holders = loop {
        ensure!(pushed < 100, "every pack lies on the logs' disks");
        site.push(pushed).await?;
        pushed += 1;
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for name in site.cluster.disk_servers() {
            for pack in packs_in(&site.cluster.data(&name))? {
                holders.entry(pack).or_default().push(name.clone());
            }
        }
        let is_spare = |it: &Vec<_>| it.len() == 3 && it.iter().any(|it| !places.contains(it));
        if let Some(holders) = holders.into_values().find(is_spare) {
            break holders;
        }
    };
    site.run("backup create monday.backup --config FILE").await?;
    site.lose_etcd().await?;
    for name in &holders {
        site.cluster.kill(name).await?;
    }

    let restore = "backup restore monday.backup --config FILE";
    let refusal = site.refusal(restore).await?;
    let (_, verdict) = refusal.split_once("on no disk that answers").context(refusal.clone())?;
    ensure!(holders.iter().all(|it| verdict.contains(&format!(" of {it}, "))), "{refusal}");
    site.cluster.start(&holders[0]).await?;
    site.run(restore).await?;
    site.start_node().await?;
    site.ensure_files(0..pushed).await
}

#[tokio::test]
async fn a_pack_that_only_one_holder_has_not_deleted_is_copied_on_the_cluster() -> Result<()> {
    let site = Site::start(4, &[("TESSERA_REPAIR_AFTER", "1h")]).await?;
    let sha256 = site.push(0).await?;
    site.run("backup create monday.backup --config FILE").await?;
    let (names, packs) = (site.cluster.disk_servers(), |it: &str| packs_in(&site.cluster.data(it)));
    let holder =
        names.iter().find(|it| packs(it).is_ok_and(|it| !it.is_empty())).context("none")?;
    let doomed = packs(holder)?;
    eventually("the logs are on four machines", async || Ok(site.places().await?.len() == 4))
        .await?;
    site.cluster.kill(holder).await?;
    site.model().purge(&sha256).await?;
    site.run("gc run --grace 0s").await?;
    site.lose_etcd().await?;
    for name in &names {
        ensure!(name == holder || packs(name)?.is_empty(), "{name} has kept the pack");
        site.cluster.kill(name).await?;
        site.cluster.start(name).await?;
    }

    site.run("backup restore monday.backup --config FILE --bring-back *").await?;
    let all = names.iter().map(|it| packs(it)).collect::<Result<Vec<_>>>()?.concat();
    ensure!(all.iter().filter(|it| !doomed.contains(it)).count() == 3, "{all:?}");
    site.start_node().await?;
    site.cluster.kill(holder).await?;
    site.ensure_files(0..1).await
}

#[tokio::test]
async fn a_takeover_stops_the_running_nodes_and_the_disks_follow_it_on_the_cluster() -> Result<()> {
    let site = Site::start(4, &[]).await?;
    site.push(0).await?;
    for round in 1..3 {
        site.run("backup take-over --config FILE").await?;
        eventually("the node has stopped", async || Ok(site.ensure_files(0..1).await.is_err()))
            .await?;
        site.cluster.stop_nodes().await?;
        site.start_node().await?;
        site.push(round).await?;
        site.ensure_files(0..round + 1).await?;
    }
    site.run("backup release --config FILE").await?;
    site.run("gc run --grace 0s").await?;
    site.run("check --read-data").await.map(drop)
}

#[tokio::test]
async fn a_restore_warns_of_the_servers_that_stay_with_the_old_store() -> Result<()> {
    let (disks, new) = (DiskServers::start(3).await?, TempDir::new()?);
    let node = disks.node().start().await?;
    let mut said = String::new();
    for (verb, data) in [("create", disks.data.path()), ("restore", new.path())] {
        let mut command = node.operator.command(&["backup", verb, "file", "--objects", "disks"])?;
        command.arg("--data").arg(data).envs(DiskServers::KEYS).current_dir(&new);
        let output = command.output().await?;
        said = String::from_utf8(output.stderr)?;
        ensure!(output.status.success(), "{said}");
    }
    ensure!(said.matches("has not joined this store").count() == 3, "{said}");
    Ok(())
}

#[tokio::test]
async fn a_wrong_key_is_named_and_does_not_pass_for_lost_disks() -> Result<()> {
    let disks = DiskServers::start(3).await?;
    let node = disks.node().start().await?;
    let run = |verb: &str| {
        let mut command = node.operator.command(&Vec::from_iter(verb.split(' ')))?;
        command.args(["--objects", "disks", "--data"]).arg(disks.data.path());
        anyhow::Ok(
            command
                .envs(DiskServers::KEYS)
                .env("TESSERA_DISK_KEY", "another-key-0123456789")
                .stderr(Stdio::piped())
                .spawn()?,
        )
    };
    for verb in ["backup take-over", "serve --listen 127.0.0.1:0 --admin-listen 127.0.0.1:0"] {
        let mut process = run(verb)?;
        let mut lines = BufReader::new(process.stderr.take().context("no pipe")?).lines();
        let (mut line, is_cause) =
            (String::new(), |it: &str| it.contains("error") || it.contains("waiting"));
        while !is_cause(&line) {
            line = lines.next_line().await?.context("it has ended")?;
        }
        ensure!(line.contains("another TESSERA_DISK_KEY"), "{line}");
    }
    Ok(())
}

#[tokio::test]
async fn logs_that_lost_three_disks_are_made_anew_on_the_cluster() -> Result<()> {
    let site = Site::start(6, &[]).await?;
    eventually("the logs are on five machines", async || Ok(site.places().await?.len() == 5))
        .await?;
    let places = site.places().await?;
    site.cluster.stop_nodes().await?;
    for name in &places[..3] {
        site.cluster.kill(name).await?;
    }
    let refusal = site.refusal("backup take-over --config FILE").await?;
    ensure!(places[..3].iter().all(|it| refusal.contains(it)), "{refusal}");
    for command in commands_under("When over two")? {
        site.run(command).await?;
    }
    site.start_node().await?;
    site.push(0).await?;
    site.ensure_files(0..1).await
}

#[tokio::test]
async fn a_refused_takeover_leaves_the_logs_where_they_were_on_the_cluster() -> Result<()> {
    let site = Site::start(6, &[("TESSERA_REPAIR_AFTER", "1h")]).await?;
    eventually("the logs are on five machines", async || Ok(site.places().await?.len() == 5))
        .await?;
    let places = site.places().await?;
    site.push(0).await?;
    site.cluster.stop_nodes().await?;
    // The file loses its copies too, so that the takeover asks for consent.
    let mut aside = Vec::new();
    for name in site.cluster.disk_servers() {
        for pack in packs_in(&site.cluster.data(&name))? {
            let mut find = std::process::Command::new("find");
            let path = lab_tools::run(find.arg(site.cluster.data(&name)).args(["-name", &pack]))?;
            aside.push((path.trim().to_owned(), std::fs::read(path.trim())?));
            std::fs::remove_file(path.trim())?;
        }
    }
    for name in &places[..3] {
        site.cluster.kill(name).await?;
    }
    let refusal = site.refusal("backup take-over --config FILE --lost-cell 0").await?;
    ensure!(refusal.contains("--give-up"), "{refusal}");

    let refusal = site.refusal("backup take-over --config FILE").await?;
    ensure!(!refusal.contains("--give-up"), "the logs have been replaced: {refusal}");
    aside.iter().try_for_each(|(path, bytes)| std::fs::write(path, bytes))?;
    for name in &places[..3] {
        site.cluster.start(name).await?;
    }
    site.start_node().await?;
    site.ensure_files(0..1).await
}

#[tokio::test]
async fn a_takeover_without_the_second_key_is_refused_before_it_claims_the_disks() -> Result<()> {
    let disks = DiskServers::start(3).await?;
    let node = disks.node().start().await?;
    let model = Client::new(&node.url).token(ADMIN_TOKEN).model("ada/engine");
    model.create(false).await?;
    model.push(Protocol::WholeFile, "main", "f", noise(1, MIB)).await?;
    let (backup, new) = (disks.data.path().join("backup"), TempDir::new()?);
    let run = async |verb: &str, data: &Path, second_key: &str| {
        let mut command = node.operator.command(&["backup", verb, &backup.to_string_lossy()])?;
        command.args(["--objects=disks", "--data"]).arg(data).envs(DiskServers::KEYS);
        command.args(disks.addresses().map(|it| format!("--disk-server={it}")));
        let output = command.env("TESSERA_DISK_DELETE_KEY", second_key).output().await?;
        anyhow::Ok((output.status.success(), String::from_utf8(output.stderr)?))
    };
    ensure!(run("create", disks.data.path(), DiskServers::KEYS[1].1).await?.0);
    let (is_restored, said) = run("restore", new.path(), "another-key-0123456789").await?;
    ensure!(!is_restored && said.contains("TESSERA_DISK_DELETE_KEY"), "{said}");
    drop(node);
    let node = disks.node().start().await?;
    ensure_file(&model.at(&node.url), "main", "f", &noise(1, MIB)).await
}
