//! Finds the members of the hub's organisations who would be shut out once it is off.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::Token;

use crate::{LegacyHub, all_pages};

const ORGANISATIONS_AT_ONCE: usize = 16;

/// The users who have valid tokens, and the organisations in which those have roles.
#[derive(Default)]
pub struct TokenHolders {
    users: BTreeSet<String>,
    organisations: BTreeSet<String>,
}

impl TokenHolders {
    /// One that has ended counts for nothing.
    pub fn add(&mut self, token: &Token) {
        if token.is_valid() {
            let roles = token.adoption.as_ref().map(|it| it.roles()).unwrap_or_default();
            self.users.insert(token.user.clone());
            self.organisations.extend(roles.iter().map(|(name, _)| name.to_owned()));
        }
    }
}

/// The members who have no token, as `ORGANISATION/USER`; and the organisations whose members the hub
/// does not give. It looks only at those in which some token has a role, since all others lack a token as owners.
#[tessera_runtime::boxed]
pub async fn members_without(
    hub: &dyn LegacyHub,
    TokenHolders { users, organisations }: TokenHolders,
) -> (Vec<String>, Vec<String>) {
    let list = |organisation: String| async move {
        let members = all_pages(|cursor| hub.members(&organisation, cursor));
        let members = members.try_collect::<BTreeSet<String>>().await;
        (organisation, members)
    };
    let mut lists = stream::iter(organisations).map(list).buffered(ORGANISATIONS_AT_ONCE).boxed();
    let (mut without, mut unlisted) = (Vec::new(), Vec::new());
    while let Some((organisation, members)) = lists.next().await {
        match members {
            Ok(all) if !all.is_empty() => without.extend(
                all.iter()
                    .filter(|it| !users.contains(it.as_str()))
                    .map(|it| format!("{organisation}/{it}")),
            ),
            _ => unlisted.push(organisation),
        }
    }
    (without, unlisted)
}
