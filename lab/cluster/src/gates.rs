//! The test's side of `tessera_runtime::fault::gate`: holds a real process between two steps.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

const PATIENCE: Duration = Duration::from_secs(120);

/// The gates of one process. They exist only in debug builds.
#[derive(Clone, Debug)]
pub struct Gates {
    folder: PathBuf,
}

impl Gates {
    /// Gates, all open, for a process that has `folder` as its `TESSERA_GATES`.
    pub fn new(folder: PathBuf) -> Result<Self> {
        fs::create_dir_all(&folder)?;
        Ok(Self { folder })
    }

    /// The value for `TESSERA_GATES`.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Holds whoever arrives at `name` from now on.
    pub fn close(&self, name: &str) -> Result<Gate> {
        let gate = Gate {
            closed: self.folder.join(name),
            reached: self.folder.join(format!("{name}.reached")),
        };
        if gate.is_reached() {
            fs::remove_file(&gate.reached)?;
        }
        fs::write(&gate.closed, "")?;
        Ok(gate)
    }
}

/// A closed gate.
#[derive(Debug)]
#[must_use = "dropping a gate opens it"]
pub struct Gate {
    closed: PathBuf,
    reached: PathBuf,
}

impl Gate {
    /// Whether anyone has arrived since it was closed.
    fn is_reached(&self) -> bool {
        self.reached.exists()
    }

    /// Waits until someone is held here.
    pub async fn reached(&self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !self.is_reached() {
            ensure!(Instant::now() < deadline, "nobody reached {}", self.closed.display());
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    /// Lets everyone through.
    pub fn open(self) {}
}

impl Drop for Gate {
    fn drop(&mut self) {
        // The folder may have gone with its node.
        let _ = fs::remove_file(&self.closed);
    }
}
