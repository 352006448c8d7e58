//! How long an upload's URLs work.
//!
//! A client gets all URLs of a batch at once and never renews them: each file's, each part's, and
//! those that complete and verify. So they expire together, and not while any of them is in use.

use tessera_chunking::Sha256;
use tessera_runtime::Timestamp;
use tessera_store::UploadId;

use crate::{Hub, Result, UploadTicket};

const PURPOSE: &str = "upload";

/// The URLs that one batch gave out.
#[derive(Clone, Copy, Debug)]
pub struct UploadBatch {
    expires: Timestamp,
}

impl UploadBatch {
    fn id(self, ticket: &UploadTicket) -> UploadId {
        let hash = Sha256::of(&[ticket.token.0, self.expires.0.to_be_bytes()].concat());
        UploadId(*hash.0.first_chunk().expect("a hash is longer"))
    }
}

#[tessera_runtime::boxed]
impl Hub {
    pub(crate) fn new_batch(&self) -> UploadBatch {
        UploadBatch { expires: Timestamp::now() + self.settings.url_lifetime }
    }

    /// The text of a ticket, for a URL.
    pub(crate) fn sign_upload(&self, ticket: &UploadTicket, batch: UploadBatch) -> String {
        self.signer.sign(PURPOSE, ticket, batch.expires)
    }

    /// The ticket in a URL, if it is ours and has not expired.
    pub fn upload_ticket(&self, signed: &str) -> Result<UploadTicket> {
        Ok(self.signer.verify(PURPOSE, signed)?)
    }

    /// The same, or if its batch has moved within a URL's lifetime.
    pub async fn admit_upload_url(&self, signed: &str) -> Result<(UploadTicket, UploadBatch)> {
        let (ticket, expires) = self.signer.verify_at_any_age::<UploadTicket>(PURPOSE, signed)?;
        let batch = UploadBatch { expires };
        if Timestamp::now() >= expires {
            let moved = self.store.last_movement(ticket.repository, batch.id(&ticket)).await?;
            if moved.is_none_or(|at| at.age() >= self.settings.url_lifetime) {
                return Err(tessera_accounts::Error::Expired.into());
            }
        }
        Ok((ticket, batch))
    }

    /// Runs a request that brings a ticket's bytes, and then renews its batch's URLs if they are old.
    /// One that broke off counts too, since its client is about to repeat it.
    pub async fn renewing<T>(
        &self,
        (ticket, batch): &(UploadTicket, UploadBatch),
        request: impl Future<Output = T>,
    ) -> T {
        let outcome = request.await;
        if Timestamp::now() + self.settings.url_lifetime / 2 > batch.expires {
            // Without it the next request is refused, and says why.
            self.store.note_movement(ticket.repository, batch.id(ticket)).await.ok();
        }
        outcome
    }
}
