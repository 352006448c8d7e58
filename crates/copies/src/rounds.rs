//! Work that one worker repeats for ever, because it compares what is stored with what is wanted.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_jobs::{Lease, has_passed};
use tessera_metadata::{Key, Partition, Record};
use tessera_runtime::{Timestamp, random};
use tokio::time::sleep;

use crate::logs::LogReport;
use crate::{Copies, Error, Result};

const SHORTEST_REST: Duration = Duration::from_secs(20);
/// A rest is some twenty times as long as a round should be. It does not go by the time that the
/// round took, since a pause or a failing cell would then put the next one off.
const REST_PER_PACK: Duration = Duration::from_micros(200);
const REST_PER_LOG_ENTRY: Duration = Duration::from_millis(2);

/// What a round looks at.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Subject {
    Logs = 0,
    Packs = 1,
}

/// The latest round. While it runs, this record is its worker's lease.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Round {
    at: Timestamp,
    rest: Duration,
    pub(crate) logs: LogReport,
}

impl Record for Round {
    const TABLE: &'static str = tessera_metadata::table!("copies-round", First);
    const REPEATABLE: bool = true;
}

impl Round {
    pub(crate) fn key(subject: Subject) -> Key<Self> {
        Key::new(Partition(0)).with([subject as u8])
    }
}

#[tessera_runtime::boxed]
impl Copies {
    /// It makes no call in a store that has only ever had one cell.
    pub(crate) async fn keep_making_rounds(&self, subject: Subject) {
        let mut layouts = self.objects().layouts();
        let is_needed = layouts.wait_for(|layout| match subject {
            Subject::Logs => self.objects().cells_ever().len() > 1,
            Subject::Packs => layout.has_copied(),
        });
        is_needed.await.map(drop).ok();
        loop {
            sleep(SHORTEST_REST.mul_f64(0.25 + random::<f64>() / 2.0)).await;
            if let Err(error) = self.make_round_if_due(subject).await {
                tracing::warn!(?subject, %error, "the search for missing copies has failed");
            }
        }
    }

    async fn make_round_if_due(&self, subject: Subject) -> Result<()> {
        // A record that is out of date loses the race for its lease.
        let seen = self.metadata().glance().get(&Round::key(subject)).await?;
        let (last, version) = seen.map(|it| (it.value, it.version)).unzip();
        let last = last.unwrap_or_default();
        if !has_passed(last.at, last.rest) {
            return Ok(());
        }
        let work = async {
            Ok::<_, Error>(match subject {
                Subject::Logs => {
                    let logs = self.copy_and_report_logs(last.logs).await;
                    (logs, REST_PER_LOG_ENTRY.mul_f64(logs.entries as f64))
                }
                Subject::Packs => {
                    let packs = self.find_overlooked_packs().await?;
                    (last.logs, REST_PER_PACK.mul_f64(packs as f64))
                }
            })
        };
        let round =
            |logs, rest| Round { at: Timestamp::now(), rest: SHORTEST_REST.max(rest), logs };
        let mut lease =
            Lease::new(self.metadata(), Round::key(subject), version, SHORTEST_REST).with_reserve();
        if let Some((logs, rest)) = lease.hold(|| round(last.logs, Duration::ZERO), work).await? {
            lease.write(&round(logs, rest)).await?;
        }
        Ok(())
    }
}
