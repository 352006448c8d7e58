//! How far one process has come in writing to the store, in a form that can be checked for ever.
//!
//! A run is one process's use of the store. It has a random id, and the store counts each run's
//! commits under that id. Nobody else adds to that count. So a store that has lost some of those
//! commits, or a copy that never had them, stays behind the run's position however much is written
//! to it afterwards (`models/positions.pml`).

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use crate::{Metadata, Partition, Result};

/// A run, and a number that has risen with each of its commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub(crate) run: u64,
    pub(crate) commits: u64,
}

impl Position {
    /// A position that the run will have reached once it has made any other commit that puts a record.
    #[must_use]
    pub fn next(self) -> Self {
        Self { commits: self.commits + 1, ..self }
    }

    /// Whether both count the same commits. A partition's do not, before and after it has moved.
    pub fn is_of_same_run(self, other: Self) -> bool {
        self.run == other.run
    }
}

#[tessera_runtime::boxed]
impl Metadata {
    /// This process's position, which covers every commit of its own that put a record in
    /// `partition` and has been reported. It sends no request. `None` if the engine keeps none.
    pub fn position(&self, partition: Partition) -> Option<Position> {
        self.engine().position(self.checked(partition))
    }

    /// Whether the store has all the commits that these positions cover.
    pub async fn has_reached(&self, positions: &[Position]) -> Result<bool> {
        let mut latest = BTreeMap::<u64, u64>::new();
        for Position { run, commits } in positions {
            let known = latest.entry(*run).or_default();
            *known = (*known).max(*commits);
        }
        for (run, commits) in latest {
            if !self.engine().has_reached(Position { run, commits }).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// The text may be a part of an object's name.
impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}_{:x}", self.run, self.commits)
    }
}

impl FromStr for Position {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (run, commits) = text.split_once('_').ok_or(())?;
        let number = |digits| u64::from_str_radix(digits, 16).map_err(drop);
        Ok(Self { run: number(run)?, commits: number(commits)? })
    }
}
