//! Finds the members of the hub's organisations who would be shut out once it is off.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_accounts::Token;

use crate::{LegacyHub, all_pages};

const ORGANISATIONS_AT_ONCE: usize = 16;

/// The members who have none of these tokens, as `ORGANISATION/USER`; and the organisations whose members the hub
/// does not give. It looks only at those in which some token has a role, since all others lack a token as owners.
#[tessera_runtime::boxed]
pub async fn members_without(hub: &dyn LegacyHub, tokens: &[Token]) -> (Vec<String>, Vec<String>) {
    let (mut users, mut organisations) = (BTreeSet::new(), BTreeSet::new());
    for token in tokens.iter().filter(|it| it.is_valid()) {
        users.insert(&*token.user);
        organisations.extend(
            token
                .adoption
                .iter()
                .flat_map(|it| Vec::from_iter(it.roles().iter().map(|it| it.0.to_owned()))),
        );
    }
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
