//! Counts the parts of a file that all gateways together have relayed unchecked.
//!
//! A load balancer spreads a download's parts, so that no one gateway may see enough of them to
//! [hold the last](super::last_part).

use tessera_catalog::{Subject, Topic};
use tessera_chunking::Sha256;
use tessera_store::FileId;

use super::last_part::{ASKED_AT_ONCE_BYTES, PARTS_OF_A_DOWNLOAD, READ_PER_TAKEN};
use super::pulls::DOWNLOADED_PART_BYTES;
use super::relay::Origin;
use tessera_hub::{Result, hold};

#[derive(Clone, Copy, Debug)]
pub(super) enum Parts {
    Asked,
    Taken,
}

/// The counts for one file.
pub(super) struct Tally<'a>(pub(super) &'a Origin);

#[tessera_runtime::boxed]
impl Tally<'_> {
    pub(super) async fn add(&self, parts: Parts) -> Result<()> {
        hold(|| self.0.hub.catalog().count_in_memo(self.subject(parts), self.enough(parts))).await
    }

    pub(super) async fn shows_a_download(&self) -> Result<bool> {
        for parts in [Parts::Asked, Parts::Taken] {
            let count = hold(|| self.0.hub.catalog().memo(self.subject(parts))).await?;
            if count.unwrap_or(0) < self.enough(parts) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A failure only lets these parts pay for one more reading.
    pub(super) async fn forget_taken(&self) {
        self.0.hub.catalog().leave_memo(self.subject(Parts::Taken), None).await.ok();
    }

    fn enough(&self, parts: Parts) -> u64 {
        let unpaid_bytes = self.0.size.saturating_sub(ASKED_AT_ONCE_BYTES);
        match parts {
            Parts::Asked => PARTS_OF_A_DOWNLOAD,
            Parts::Taken => unpaid_bytes / READ_PER_TAKEN / DOWNLOADED_PART_BYTES,
        }
    }

    fn subject(&self, parts: Parts) -> Subject {
        let Origin { file: FileId { repository, sha256 }, size, .. } = self.0;
        let name = Sha256::of(format!("{parts:?} of {repository} {sha256} {size}").as_bytes());
        Subject { topic: Topic::Exceptions, partition: repository.partition(), name }
    }
}
