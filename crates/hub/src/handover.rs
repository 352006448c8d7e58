//! What a gateway has just found out about a download, for the gateway to which it steers that.
//!
//! Invariant: the second gateway trusts it for no longer than the first would trust its own reads of the file,
//! the repository and the token. A deletion or a revocation through the second ends that at once.
//! A verdict is for one token and one file, which the first gateway would have begun to send.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tessera_accounts::{Caller, REVOCATION_DELAY, TokenId};
use tessera_store::{FileId, Manifest, Root};

use crate::download_cache::ReadStart;
use crate::{ContentTicket, Hub};

/// A root that one gateway has just read, and what it has decided, for another that is about to serve the file.
#[derive(Serialize, Deserialize)]
pub struct Handover {
    file: FileId,
    root: Arc<Root>,
    /// Whether its repository was public.
    is_public: bool,
    /// Whether it had no memo of damage.
    is_sound: bool,
    /// The token that was found to have the right to it.
    admitted: Option<TokenId>,
}

impl Hub {
    /// What this node trusts of a ticket's download, if that includes its root, and for how much longer.
    pub fn handover(&self, ticket: &ContentTicket) -> Option<(Handover, Duration)> {
        let (served, file) = (&self.served, ticket.file());
        // Such a root holds the file's bytes, and gateways send roots to each other unencrypted.
        let (root, sighting) = served
            .recent_root(file)
            .filter(|it| !matches!(it.0.manifest, Manifest::Embedded(_)))?;
        let public = served.seen_public(file.repository).filter(|_| ticket.token.is_none());
        let verdict = ticket.token.and_then(|token| served.recent(&served.verdicts, (token, file)));
        let sound = served.seen_sound(file);
        let left = [public, verdict, sound].into_iter().flatten().map(ReadStart::left);
        let left = left.fold(sighting.left(), Duration::min);
        let (is_public, is_sound) = (public.is_some(), sound.is_some());
        let admitted = verdict.and(ticket.token);
        Some((Handover { file, root, is_public, is_sound, admitted }, left))
    }

    /// Trusts another gateway's [`Self::handover`] for no longer than that gateway would, and begins to fetch
    /// the bytes that its client will want first.
    pub fn accept_handover(&self, handover: Handover, trusted_until: Instant, wanted: Range<u64>) {
        let (Handover { file, root, is_public, is_sound, admitted }, served) =
            (handover, &self.served);
        let Some(sighting) = served.of_another_gateway(trusted_until) else { return };
        served.accept_root(file, root, sighting);
        self.prefetch_under(u64::MAX, file, Some(wanted));
        if is_public && served.seen_public(file.repository).is_none() {
            served.saw_public(file.repository, sighting);
        }
        if is_sound && served.seen_sound(file).is_none() {
            served.saw_sound(file, sighting);
        }
        if let Some(token) = admitted {
            served.handed_verdicts.insert((token, file), sighting);
        }
    }

    /// Notes that a ticket's holder has the right to its file, by a record that was read at `sighting`.
    pub(crate) fn note_verdict(
        &self,
        ticket: &ContentTicket,
        caller: &Caller,
        sighting: ReadStart,
    ) {
        if let Some((token, left)) = ticket.token.zip(self.accounts.trusted_for(caller)) {
            self.served.verdicts.insert((token, ticket.file()), sighting.with_at_most(left));
        }
    }

    /// Whether the gateway that has steered a download here has just admitted its ticket's holder.
    pub(crate) fn has_handed_verdict(&self, ticket: &ContentTicket) -> bool {
        let Some(token) = ticket.token else { return false };
        let verdict = self.served.recent(&self.served.handed_verdicts, (token, ticket.file()));
        // That gateway may have read the token so long ago.
        verdict.is_some_and(|it| {
            !self.accounts.has_changed(token, REVOCATION_DELAY.saturating_sub(it.left()))
        })
    }
}
