//! Cuts some daemons off from all else, for a measurement that starts its own cluster.

use anyhow::{Context, Result, ensure};

use crate::faults::network::Network;
use crate::stage::sandbox;

/// The daemons of one machine, which can still reach each other when it is cut off.
pub struct Isolation {
    network: Network,
    names: Vec<String>,
}

/// Runs this program again with a network of its own, and says whether it succeeded. Within that run
/// it returns `None`. Nothing can be fetched from there.
pub fn run_again_in_sandbox() -> Result<Option<bool>> {
    if sandbox::folder().is_some() {
        ensure!(sandbox::inside(), "cutting a machine off needs network namespaces; run as root");
        return Ok(None);
    }
    let (folder, arguments) = (tempfile::tempdir()?, Vec::from_iter(std::env::args().skip(1)));
    sandbox::enter(&arguments, folder.path(), &lab_tools::saboteurs()?).map(Some)
}

impl Isolation {
    /// None of these may have started yet.
    pub async fn of(names: Vec<String>) -> Result<Self> {
        let folder =
            sandbox::folder().filter(|_| sandbox::inside()).context("there is no sandbox")?;
        let network = Network::start(names.clone(), &folder, &lab_tools::saboteurs()?).await?;
        Ok(Self { network, names })
    }

    /// Drops every packet between them and all others, clients included.
    pub async fn cut(&self) -> Result<()> {
        let both_ways = self.names.iter().flat_map(|it| [(&**it, ""), ("", &**it)]);
        self.network.cut(&self.names[0], &Vec::from_iter(both_ways)).await
    }

    /// Ends that.
    pub async fn heal(&self) -> Result<()> {
        self.network.heal(&self.names[0]).await
    }
}
