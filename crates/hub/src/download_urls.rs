//! How long a download URL works.
//!
//! Some clients resume a broken download at the URL that they have. So a URL that serves bytes late in its
//! lifetime is recorded as in use (*moving*), and works for one more lifetime from then.
//! Its holder's rights are checked at each use, whatever its age (`ticket_rights.rs`).

use tessera_accounts::{Error as AccountsError, TokenId};
use tessera_chunking::Sha256;
use tessera_runtime::Timestamp;
use tessera_store::UploadId;

use crate::{ContentTicket, Hub, Result};

/// No shorter file takes so long.
const LEAST_BYTES: u64 = 8 << 20;

/// What the movement of one URL is noted under.
fn id_of(file: Sha256, token: Option<TokenId>, expires: Timestamp) -> UploadId {
    let token = token.unwrap_or(TokenId::ANONYMOUS);
    let hash = Sha256::of(&[&file.0[..], &token.0, &expires.0.to_be_bytes()].concat());
    UploadId(*hash.0.first_chunk().expect("a hash is longer"))
}

#[tessera_runtime::boxed]
impl Hub {
    /// Refuses a URL that is past its own time, unless it has been moving.
    pub(crate) async fn admit_late(
        &self,
        ticket: &ContentTicket,
        expires: Timestamp,
    ) -> Result<()> {
        let moved = self
            .store
            .last_movement(ticket.repository, id_of(ticket.sha256, ticket.token, expires));
        if moved.await?.is_none_or(|at| at.age() >= self.settings.url_lifetime) {
            return Err(AccountsError::Expired.into());
        }
        // Nothing would show that a copy which is set aside has been hidden.
        self.find_signed_for(self.after_renames(ticket.repository).await?).await.map(drop)
    }

    /// What to call whenever a URL carries some bytes, if that can matter.
    pub fn on_movement(&self, ticket: &ContentTicket) -> Option<impl FnMut() + Send + use<>> {
        if ticket.size < LEAST_BYTES || ticket.while_public.is_some() {
            return None;
        }
        let (store, lifetime) = (self.store.clone(), self.settings.url_lifetime);
        let (&ContentTicket { repository, sha256, token, .. }, expires) = (ticket, ticket.expires?);
        let mut ends = expires;
        Some(move || {
            let now = Timestamp::now();
            if now + lifetime / 2 > ends {
                ends = now + lifetime;
                let store = store.clone();
                // Without it a later request is refused, and says why.
                tokio::spawn(async move {
                    store.note_movement(repository, id_of(sha256, token, expires)).await
                });
            }
        })
    }
}
