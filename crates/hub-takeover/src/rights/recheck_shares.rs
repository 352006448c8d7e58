//! Divides the asking about all kept tokens among the workers, so that a lap asks once for the cluster.
//!
//! A share only spares work. One whose worker dies is asked about in the next lap.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_migration::HOME;
use tessera_runtime::{ErrorKind, Timestamp};

use crate::Result;

const SHARES: usize = 16;

/// The share that was taken last.
#[derive(Default, Serialize, Deserialize)]
struct Patrol {
    /// The one after it, which is zero at the end of a lap.
    next: usize,
    taken_at: Timestamp,
}

impl Record for Patrol {
    const TABLE: &'static str = "migration-patrol";
    const REPEATABLE: bool = true;
}

/// What a worker is to ask about.
pub(crate) struct Share {
    pub(crate) partitions: Vec<Partition>,
    /// Whether the worker should pause before it takes another.
    pub(crate) is_last: bool,
}

/// Takes the next share. It is empty during the `pause` between two laps.
pub(crate) async fn take_share(metadata: &Metadata, pause: Duration) -> Result<Share> {
    let key = Key::<Patrol>::new(HOME);
    let (last, version) = metadata.get(&key).await?.map(|it| (it.value, it.version)).unzip();
    let (Patrol { next, taken_at }, now) = (last.unwrap_or_default(), Timestamp::now());
    // A time in the future comes from a wrong clock, which must not stop the patrol.
    if next == 0 && (taken_at..taken_at + pause).contains(&now) {
        return Ok(Share { partitions: Vec::new(), is_last: true });
    }
    let taken = Patrol { next: (next + 1) % SHARES, taken_at: now };
    match metadata.put_if(&key, version, &taken).await {
        Ok(outcome) if outcome.is_committed() => {
            let partitions = metadata.partitions().skip(next).step_by(SHARES).collect();
            Ok(Share { partitions, is_last: taken.next == 0 })
        }
        Ok(_) => Ok(Share { partitions: Vec::new(), is_last: true }),
        // A revocation counts even where it cannot be stored.
        Err(error) if error.kind() == ErrorKind::Full => {
            Ok(Share { partitions: metadata.partitions().collect(), is_last: true })
        }
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tessera_metadata::MemoryEngine;

    use super::*;

    #[tokio::test]
    async fn a_lap_has_each_partition_once_however_often_shares_are_asked_for() {
        let (metadata, _) = Metadata::open(Arc::new(MemoryEngine::default()), 64).await.unwrap();
        let mut taken = Vec::new();
        for _ in 0..3 * SHARES {
            taken
                .extend(take_share(&metadata, Duration::from_secs(3600)).await.unwrap().partitions);
        }
        taken.sort();
        assert_eq!(taken, Vec::from_iter(metadata.partitions()));
        assert!(!take_share(&metadata, Duration::ZERO).await.unwrap().partitions.is_empty());
    }
}
