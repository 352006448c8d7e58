//! What the legacy hub sends for the import, and for the verification, of a history in which each
//! commit adds a folder.

use anyhow::Result;
use lab_cluster::{LEGACY_TOKEN, Node};
use lab_legacy_hub::{GitBackedHub, Options};

use super::table::Table;

#[derive(Debug, clap::Args)]
pub(crate) struct Args {
    /// Lengths of the history.
    #[arg(long, value_name = "COUNTS", value_delimiter = ',', default_value = "500,1000,2000")]
    commits: Vec<u64>,
    /// How many files each folder has.
    #[arg(long, value_name = "N", default_value_t = 20)]
    files: u64,
}

pub(crate) async fn run(args: Args) -> Result<Table> {
    let mut table = Table::default();
    for commits in args.commits {
        let (case, folder) = (format!("{commits} commits"), tempfile::tempdir()?);
        let hub = GitBackedHub::start_with(Options::new(folder.path(), LEGACY_TOKEN))?;
        let git = hub.create("ada/growing")?;
        for step in 0..commits {
            let paths = (0..args.files).map(|file| format!("step-{step}/{file}.txt"));
            paths.fold(git.commit("main"), |commit, path| commit.text(&path, "the same")).make()?;
        }
        let node = Node::options().legacy(&hub.url).start().await?;
        node.operator.run(&["migrate", "start"]).await?;
        node.operator.run(&["migrate", "wait"]).await?;
        let imported = hub.api_bytes();
        node.operator.run(&["migrate", "verify"]).await?;
        let verified = hub.api_bytes() - imported;
        table.add(&case, "from the hub, to import (MB)", imported as f64 / 1e6);
        table.add(&case, "from the hub, to verify (MB)", verified as f64 / 1e6);
        table.add(
            &case,
            "both, for each commit (kB)",
            (imported + verified) as f64 / 1e3 / commits as f64,
        );
    }
    Ok(table)
}
