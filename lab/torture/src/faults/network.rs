//! Partitions between processes that share one loopback address.
//!
//! Each process has a group of its own, which the packet filter sees on what it sends. So each
//! connection can be marked with both its ends, and a cut silently drops what arrives on it.

use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::Result;
use lab_tools::Debian;

use crate::stage::sandbox;

const FIRST_GROUP: u32 = 50_000;

pub(crate) struct Network {
    tools: Debian,
    folder: PathBuf,
    /// A member's number in a mark is its place here, from 1. All others, such as clients, are 0 and have no name.
    names: Vec<String>,
}

impl Network {
    /// Gives each member its group. None may have started yet.
    pub(crate) async fn start(names: Vec<String>, stage: &Path, tools: &Debian) -> Result<Self> {
        let folder = stage.join("control");
        let mut rules =
            String::from("table ip marks { chain sent { type filter hook output priority 0\n");
        for (name, number) in names.iter().zip(1u32..) {
            let group = FIRST_GROUP + number;
            std::fs::write(folder.join(format!("{name}.group")), group.to_string())?;
            let from = format!("meta skgid {group} ct direction");
            writeln!(rules, "{from} original ct mark set ct mark and 0xff00 or {number}")?;
            writeln!(rules, "{from} reply ct mark set ct mark and 0x00ff or {}", number << 8)?;
        }
        let network = Self { tools: tools.clone(), folder, names };
        network.apply("marks", rules + "}\n}\n").await?;
        Ok(network)
    }

    /// Drops every packet from the first of a pair to the second, until `owner`'s cut is healed.
    pub(crate) async fn cut(&self, owner: &str, pairs: &[(&str, &str)]) -> Result<()> {
        let table = self.table(owner);
        let mut rules =
            format!("table ip {table} {{ chain arrived {{ type filter hook input priority 0\n");
        for (from, to) in pairs {
            let (from, to) = (self.number(from), self.number(to));
            writeln!(rules, "ct direction original ct mark {} drop", to << 8 | from)?;
            writeln!(rules, "ct direction reply ct mark {} drop", from << 8 | to)?;
        }
        self.apply(&table, rules + "}\n}\n").await
    }

    pub(crate) async fn heal(&self, owner: &str) -> Result<()> {
        let table = self.table(owner);
        self.apply(&table, format!("delete table ip {table}\n")).await
    }

    fn number(&self, member: &str) -> usize {
        self.names.iter().position(|name| name == member).map_or(0, |place| place + 1)
    }

    fn table(&self, owner: &str) -> String {
        format!("cut{}", self.number(owner))
    }

    async fn apply(&self, table: &str, rules: String) -> Result<()> {
        let path = self.folder.join(format!("{table}.nft"));
        std::fs::write(&path, rules)?;
        let mut nft = self.tools.command("nft");
        nft.arg("-f").arg(path);
        sandbox::run(nft).await.map(drop)
    }
}
