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

/// Four machines, as folders and ports of this one. They share `/etc/tessera`, which the page copies.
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
        std::fs::create_dir(folder.path().join("etc"))?;
        for machine in MACHINES {
            for path in ["lib", "disk1", "disk2"] {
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
        let text = text.replace("/etc/tessera", &self.path("etc").to_string_lossy());
        self.addresses.iter().fold(text, |text, (from, to)| text.replace(from, to))
    }

    fn shell(&self, machine: &str, script: &str) -> Result<Launch> {
        let folders = [binary("tessera")?, lab_tools::etcd()?.program("etcd")];
        let folders = folders.iter().filter_map(|it| it.parent()).map(|it| it.display());
        let path = String::from_iter(folders.map(|it| format!("{it}:"))) + &std::env::var("PATH")?;
        let own = |port: u16| self.fill(&format!("$NAME.internal:{port}"), machine);
        let script = format!("cd {:?}\n{}", self.path(machine), self.fill(script, machine));
        let log = self.path(&format!("{machine}-{}.log", self.daemons.len()));
        Ok(Launch::new(machine, "/bin/bash", log).args(["-ec", &script]).envs([
            ("PATH", path),
            ("TESSERA_MACHINE", machine.into()),
            ("TESSERA_DISK_LISTEN", own(7070)),
            ("TESSERA_LISTEN", own(8080)),
            ("TESSERA_ADMIN_LISTEN", own(8081)),
            ("TESSERA_ADMIN_URL", format!("http://{}", own(8081))),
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
            std::fs::write(machines.path("etc/tessera.toml"), machines.fill(settings, ""))?;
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
