//! Legacy tokens that the operator lists, so that they outlive the hub without having been shown.
//!
//! Invariant: an import never takes back what is known of a token. Its list may be older than a
//! revocation or the loss of a role, and need not name every organisation.

use tessera_chunking::Sha256;

use crate::{Accounts, ReportedRights, Result, Token, TokenId};

#[tessera_runtime::boxed]
impl Accounts {
    /// Records what the operator says of the token with this hash.
    pub async fn import(&self, hash: Sha256, stated: &ReportedRights) -> Result<()> {
        self.lower_ceiling(TokenId::of(hash), stated).await?;
        self.record(hash, stated, keep_what_was_known).await
    }
}

fn keep_what_was_known(new: &mut Token, old: Option<&Token>) {
    let Some(adoption) = &mut new.adoption else { return };
    let before = old.and_then(|old| old.adoption.as_ref());
    // The hub has not spoken, so a token that is new is asked about when it is first shown.
    adoption.checked_at = before.map(|before| before.checked_at).unwrap_or_default();
    let Some(before) = before else { return };
    adoption.disowned = before.disowned;
    adoption.left.clone_from(&before.left);
    for organisation in &before.left {
        adoption.lower(organisation, None);
    }
    let same_user = old.filter(|old| old.user == new.user);
    for (organisation, role) in before.roles().iter().filter(|_| same_user.is_some()) {
        if adoption.role_in(organisation).is_none() {
            adoption.set_role(organisation, Some(role));
            adoption.unshared.extend(before.unshared.get(organisation).cloned());
            let namesake = before.namesakes.get(organisation);
            adoption.namesakes.extend(namesake.map(|id| (organisation.to_owned(), id.clone())));
        }
    }
}
