//! Partitions between processes that share one loopback address.
//!
//! Each process has a group of its own, which the packet filter sees on what it sends. So each
//! connection can be marked with both its ends, and a cut silently drops what arrives on it.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::Result;
use lab_tools::Debian;

use crate::stage::{Member, Stage, sandbox};

const FIRST_GROUP: u32 = 50_000;

pub(super) struct Network {
    tools: Debian,
    folder: PathBuf,
    /// A member's number in a mark is its place here, from 1. Clients are 0, and are never cut off.
    names: Vec<String>,
}

impl Network {
    /// Gives each member its group. None may have started yet.
    pub(super) async fn start(stage: &Stage, tools: &Debian) -> Result<Self> {
        let mut rules =
            String::from("table ip marks { chain sent { type filter hook output priority 0\n");
        for (member, number) in stage.members.iter().zip(1u32..) {
            let group = FIRST_GROUP + number;
            std::fs::write(stage.control_file(member, "group"), group.to_string())?;
            let from = format!("meta skgid {group} ct direction");
            writeln!(rules, "{from} original ct mark set ct mark and 0xff00 or {number}")?;
            writeln!(rules, "{from} reply ct mark set ct mark and 0x00ff or {}", number << 8)?;
        }
        let names = stage.members.iter().map(|member| member.name.clone()).collect();
        let network = Self { tools: tools.clone(), folder: stage.folder.join("control"), names };
        network.apply("marks", rules + "}\n}\n").await?;
        Ok(network)
    }

    /// Drops every packet from the first of a pair to the second, until `owner`'s cut is healed.
    pub(super) async fn cut(&self, owner: &Member, pairs: &[(&Member, &Member)]) -> Result<()> {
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

    pub(super) async fn heal(&self, owner: &Member) -> Result<()> {
        let table = self.table(owner);
        self.apply(&table, format!("delete table ip {table}\n")).await
    }

    fn number(&self, member: &Member) -> usize {
        1 + self.names.iter().position(|name| *name == member.name).expect("it is on the stage")
    }

    fn table(&self, owner: &Member) -> String {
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
