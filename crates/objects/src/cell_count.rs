//! How a bucket says how many cells its store has, so that a restore leaves none out.
//!
//! A cell is often added because the others are full, and a full bucket takes no new object. It does
//! take a deletion. So a count is a pair of markers, `N-was` and `N-is`, and the second is deleted when
//! the count rises. Stores of earlier releases have only [claims](crate::Claim::CellCount).

use std::collections::BTreeSet;

use futures::TryStreamExt;

use crate::{CellBucket, Claim, Error, Payload, Result};

const FOLDER: &str = "markers/cell-count/";

#[derive(Default)]
struct Counts {
    recorded: BTreeSet<u16>,
    current: BTreeSet<u16>,
}

impl Counts {
    fn at_least(&self) -> u16 {
        let count = |it: &u16| it.saturating_add(u16::from(!self.current.contains(it)));
        self.recorded.last().map_or(0, count)
    }
}

#[tessera_runtime::boxed]
impl CellBucket {
    /// The store has at least this many cells.
    pub async fn cell_count(&self) -> Result<u16> {
        let (claims, counts) = futures::try_join!(self.claims(), self.counts())?;
        Ok(claims.cell_count.max(counts.at_least()))
    }

    /// Makes the bucket say that the store has at least `count` cells. False if it takes neither the
    /// writes nor a deletion that would say so.
    pub async fn record_cell_count(&self, count: u16) -> Result<bool> {
        let mut counts = self.counts().await?;
        if counts.recorded.last() >= Some(&count) {
            return Ok(true);
        }
        let write = async {
            // Earlier releases read only this, and need it only for a count that has risen.
            if !counts.recorded.is_empty() {
                self.write(Claim::CellCount(count)).await?;
            }
            self.bucket.put(&format!("{FOLDER}{count}-is"), Payload::new()).await?;
            self.bucket.put(&format!("{FOLDER}{count}-was"), Payload::new()).await
        };
        if is_taken(write.await)? {
            return Ok(true);
        }
        if let Some(&earlier) = counts.recorded.last()
            && is_taken(self.bucket.delete(&format!("{FOLDER}{earlier}-is")).await)?
        {
            counts.current.remove(&earlier);
        }
        Ok(counts.at_least() >= count)
    }

    async fn counts(&self) -> Result<Counts> {
        let (mut counts, mut names) = (Counts::default(), self.bucket.list(FOLDER));
        while let Some((name, _)) = names.try_next().await? {
            match name.strip_prefix(FOLDER).and_then(|it| it.split_once('-')) {
                Some((count, "was")) => counts.recorded.extend(count.parse::<u16>()),
                Some((count, "is")) => counts.current.extend(count.parse::<u16>()),
                _ => {}
            }
        }
        Ok(counts)
    }
}

fn is_taken(outcome: Result<()>) -> Result<bool> {
    match outcome {
        Err(Error::Full | Error::Misconfigured { .. }) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}
