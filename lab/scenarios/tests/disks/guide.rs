//! Follows `docs/start/cluster.md` from four bare machines, with the commands that the page itself gives.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use lab_cluster::{Launch, Process, binary, free_address};
use lab_scenarios::eventually;
use tempfile::TempDir;

const GUIDE: &str = include_str!("../../../../docs/start/cluster.md");
const MACHINES: [&str; 4] = ["a", "b", "c", "d"];
const PORTS: [u16; 5] = [2379, 2380, 7070, 8080, 8081];

/// Four machines, as folders and ports of this one.
struct Machines {
    /// With the machine of each.
    daemons: Vec<(String, Process)>,
    /// What stands for each `HOST:PORT` of the page.
    addresses: BTreeMap<String, String>,
    folder: TempDir,
}

impl Machines {
    fn new() -> Result<Self> {
        let (folder, mut addresses) = (TempDir::new()?, BTreeMap::new());
        for machine in MACHINES {
            for path in ["etc", "lib", "disk1", "disk2"] {
                std::fs::create_dir_all(folder.path().join(machine).join(path))?;
            }
            for port in PORTS {
                addresses.insert(format!("{machine}.internal:{port}"), free_address()?.to_string());
            }
        }
        Ok(Self { daemons: Vec::new(), addresses, folder })
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Each command runs in its machine's folder.
    fn fill(&self, text: &str, machine: &str) -> String {
        let text = text.replace("$NAME", machine).replace("/mnt/", "").replace("/var/lib", "lib");
        let text = text.replace("/etc/tessera", "etc").replace("127.0.0.1:8081", "a.internal:8081");
        self.addresses.iter().fold(text, |text, (from, to)| text.replace(from, to))
    }

    fn shell(&self, machine: &str, script: &str) -> Result<Launch> {
        let folders = [binary("tessera")?, lab_tools::etcd()?.program("etcd")];
        let folders = folders.iter().filter_map(|it| it.parent()).map(|it| it.display());
        let path = String::from_iter(folders.map(|it| format!("{it}:"))) + &std::env::var("PATH")?;
        let own = |port: u16| self.fill(&format!("$NAME.internal:{port}"), machine);
        let variables = "if [ -e etc/tessera.env ]; then set -a; . etc/tessera.env; set +a; fi";
        let script =
            format!("cd {:?}\n{variables}\n{}", self.path(machine), self.fill(script, machine));
        let log = self.path(&format!("{machine}-{}.log", self.daemons.len()));
        Ok(Launch::new(machine, "/bin/bash", log).args(["-ec", &script]).envs([
            ("PATH", path),
            ("TESSERA_MACHINE", machine.into()),
            ("TESSERA_DISK_LISTEN", own(7070)),
            ("TESSERA_LISTEN", own(8080)),
            ("TESSERA_ADMIN_LISTEN", own(8081)),
        ]))
    }

    /// A last command that ends with `&` goes on running.
    async fn run(&mut self, machine: &str, script: &str) -> Result<()> {
        let (script, daemon) = match script.trim_end().strip_suffix(" &") {
            Some(script) => script.split_at(script.rfind("\ntessera ").context("no daemon")? + 1),
            None => (script, ""),
        };
        let mut shell = self.shell(machine, script)?.spawn()?;
        eventually(script, async || Ok(!shell.is_running())).await.with_context(|| self.logs())?;
        ensure!(shell.wait().await?.success(), "{script}\n{}\n{}", shell.log(), self.logs());
        if !daemon.is_empty() {
            let daemon = self.shell(machine, &format!("exec {daemon}"))?.spawn()?;
            self.daemons.push((machine.into(), daemon));
        }
        Ok(())
    }

    fn logs(&self) -> String {
        self.daemons.iter().map(|(machine, it)| format!("--- {machine}\n{}\n", it.log())).collect()
    }
}

#[tokio::test]
async fn a_newcomer_gets_from_four_bare_machines_to_a_push_on_the_cluster() -> Result<()> {
    let section = GUIDE.split("\n## ").find(|it| it.starts_with("From four machines"));
    let (mut machines, mut last) = (Machines::new()?, "");
    for block in section.context("no such heading")?.split("```").skip(1).step_by(2) {
        if let Some(settings) = block.strip_prefix("toml") {
            std::fs::write(machines.path("a/etc/tessera.toml"), machines.fill(settings, ""))?;
            machines.run("a", "for other in b c d; do cp -p etc/* ../$other/etc; done").await?;
            continue;
        }
        let named = block.lines().find_map(|it| it.strip_prefix("# On ")).context("on which?")?;
        for machine in named.split([' ', ',']).filter(|it| MACHINES.contains(it)) {
            machines.run(machine, block).await?;
        }
        last = block;
    }
    ensure!(machines.path("a/copy/step-1.bin").exists());

    // "With four, one can be away." This one has a member of etcd too.
    machines.daemons.retain(|(machine, _)| machine != "b");
    machines.run("a", &last.replace("step-1", "step-2")).await?;
    ensure!(machines.path("a/copy/step-2.bin").exists());
    Ok(())
}

#[tokio::test]
async fn plain_text_off_loopback_takes_a_setting() -> Result<()> {
    let machines = Machines::new()?;
    let settings = "objects = 'disks'\n[etcd]\ngroups = [['http://etcd.invalid:2379']]";
    std::fs::write(machines.path("a/plain.toml"), settings)?;
    let keys = "export TESSERA_DISK_KEY=0123456789abcdef TESSERA_DISK_DELETE_KEY=fedcba9876543210";
    let members =
        MACHINES.map(|it| format!("--member {it}=http://{it}.invalid:1,http://{it}.invalid:2"));
    // Where the setting lets it pass, each ends at its next step.
    for (command, next) in [
        ("config --config plain.toml".to_owned(), "plain_text"),
        ("disk serve --listen 0.0.0.0:0 --disk missing".to_owned(), "mount the disk"),
        (format!("etcd run --data e --group g --name a {}", members.join(" ")), "three members"),
    ] {
        for (setting, expected) in [("", "has no TLS"), ("TESSERA_PLAIN_TEXT=true", next)] {
            let script = format!("{keys}\n{setting} tessera {command}");
            std::fs::write(machines.path("a-0.log"), "")?;
            let mut shell = machines.shell("a", &script)?.spawn()?;
            eventually(&script, async || Ok(!shell.is_running())).await?;
            ensure!(shell.log().contains(expected), "{script}\n{}", shell.log());
        }
    }
    Ok(())
}

/// The units start a server again unless it has exited with 2.
#[tokio::test]
async fn a_disk_server_whose_disk_is_mounted_late_is_started_again() -> Result<()> {
    let machines = Machines::new()?;
    let keys = "TESSERA_DISK_KEY=0123456789abcdef TESSERA_DISK_DELETE_KEY=fedcba9876543210";
    let script = format!("{keys} tessera disk serve --disk /mnt/disk1/tessera");
    ensure!(machines.shell("a", &script)?.spawn()?.wait().await?.code() == Some(3));
    let unit = include_str!("../../../../deploy/systemd/tessera-disk.service");
    ensure!(unit.contains("\nRestartPreventExitStatus=2\n"));
    ensure!(unit.contains("\nStartLimitIntervalSec=0\n"));
    Ok(())
}
