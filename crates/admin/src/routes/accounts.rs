//! Organisations and their members.

use std::collections::BTreeMap;

use axum::extract::{Path, Query, State};
use axum::routing::{get, put};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Account, Error as AccountsError};
use tessera_hub::{Revocation, RevokedRightsLog};
use tessera_hub_takeover::{Agreement, Attachment};
use tessera_runtime::ErrorKind;

use crate::{Admin, Error, Result};

const SHARED_ORGANISATION: Account = Account::Organisation { is_local: false };

/// An account whose members act for it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Organisation {
    /// Its name.
    pub name: String,
    /// The users who joined it here. Those who joined on the legacy hub are known by their tokens.
    pub members: Vec<String>,
    /// Those of the members who may only read.
    #[serde(default)]
    pub readers: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Joining {
    role: Option<Access>,
    #[serde(default)]
    same_accounts: bool,
    #[serde(default)]
    done_on_the_hub: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Leaving {
    #[serde(default)]
    done_on_the_hub: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Making {
    #[serde(default)]
    same_accounts: bool,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/organisations", get(list))
        .route("/api/organisations/{name}", put(create))
        .route("/api/organisations/{name}/members/{user}", put(add).delete(remove))
}

async fn list(State(admin): State<Admin>) -> Result<Json<Vec<Organisation>>> {
    let mut members = BTreeMap::<String, Vec<(String, Access)>>::new();
    for (name, account) in admin.accounts.accounts().await? {
        match account {
            Account::Organisation { .. } => _ = members.entry(name).or_default(),
            Account::User { roles, .. } => {
                for (organisation, role) in roles.iter() {
                    members.entry(organisation.to_owned()).or_default().push((name.clone(), role));
                }
            }
        }
    }
    let describe = |(name, members): (String, Vec<(String, Access)>)| {
        let readers = members.iter().filter(|(_, role)| *role == Access::Read);
        let readers = readers.map(|(user, _)| user.clone()).collect();
        Organisation { name, members: members.into_iter().map(|(user, _)| user).collect(), readers }
    };
    Ok(Json(members.into_iter().map(describe).collect()))
}

async fn create(
    State(admin): State<Admin>,
    Path(name): Path<String>,
    Query(Making { same_accounts }): Query<Making>,
) -> Result<Json<()>> {
    match same_accounts {
        true => admin.accounts.create_shared(&name, SHARED_ORGANISATION).await?,
        false => prepare(&admin, &name, SHARED_ORGANISATION, false).await?,
    }
    admin.accounts.create_organisation(&name).await?;
    Ok(Json(()))
}

async fn add(
    State(admin): State<Admin>,
    Path((organisation, user)): Path<(String, String)>,
    Query(Joining { role, same_accounts, done_on_the_hub }): Query<Joining>,
) -> Result<Json<()>> {
    for name in [&organisation, &user] {
        // An account that was made for it now would be ours alone, and its role would bind no legacy token.
        if same_accounts && is_kept_without_account(&admin, name).await? {
            return Err(AccountsError::NameKept(name.clone()).into());
        }
    }
    prepare(&admin, &organisation, SHARED_ORGANISATION, same_accounts).await?;
    // Most of the hub's members own nothing there, so it may take the operator's word to know of them.
    match same_accounts && !admin.accounts.is_our_name(&user).await? {
        true => admin.accounts.create_shared(&user, Account::shared_user()).await?,
        false => prepare(&admin, &user, Account::shared_user(), same_accounts).await?,
    }
    let join = admin.accounts.add_member(&organisation, &user, role.unwrap_or(Access::Write));
    match role {
        Some(Access::Read) => {
            narrow(&admin, (&organisation, &user), role, done_on_the_hub, join).await?
        }
        _ => join.await?,
    }
    Ok(Json(()))
}

async fn is_kept_without_account(admin: &Admin, name: &str) -> Result<bool> {
    if admin.accounts.account(name).await?.is_some() || admin.accounts.is_shared_name(name).await? {
        return Ok(false);
    }
    match &admin.migration {
        _ if admin.accounts.is_our_name(name).await? => Ok(true),
        Some(migration) => Ok(migration.is_ours_first(name).await?),
        None => Ok(false),
    }
}

/// If only the legacy hub has this name, makes its account `shared`, provided that the operator means
/// the hub's. Otherwise this refuses, since the operator may not know that the name is taken.
async fn prepare(admin: &Admin, name: &str, shared: Account, means_the_hubs: bool) -> Result<()> {
    if admin.accounts.account(name).await?.is_some()
        || !(hub_has(admin, name).await? || admin.accounts.has_adopted_token(name).await?)
    {
        return Ok(());
    }
    match means_the_hubs {
        true => Ok(admin.accounts.create_shared(name, shared).await?),
        false => Err(AccountsError::NameOfLegacyHub(name.to_owned()).into()),
    }
}

/// Whether this name is known to mean an account of the legacy hub's.
pub(super) async fn hub_has(admin: &Admin, name: &str) -> Result<bool> {
    if admin.accounts.is_shared_name(name).await? {
        return Ok(true);
    }
    // If it was ours first, a repository that somebody has made there since does not change that.
    if admin.accounts.is_our_name(name).await? {
        return Ok(false);
    }
    match &admin.migration {
        Some(migration) if migration.is_ours_first(name).await? => Ok(false),
        _ if !admin.catalog.select(name, 1, |it| it.is_from_the_hub()).await?.is_empty() => {
            Ok(true)
        }
        Some(migration) => Ok(migration.has_repositories_of(name).await?),
        None => Ok(false),
    }
}

/// Whether Tessera has an account, a repository or an adopted token under this name.
pub(super) async fn is_in_use_here(admin: &Admin, name: &str) -> Result<bool> {
    Ok(admin.accounts.is_our_name(name).await?
        || !admin.catalog.select(name, 1, |it| !it.deleted).await?.is_empty()
        || admin.accounts.has_adopted_token(name).await?)
}

/// Refuses a name that is nobody's, and says which `listing` has the right ones.
pub(super) async fn require_known(admin: &Admin, name: &str, listing: &str) -> Result<()> {
    if admin.accounts.is_shared_name(name).await? || is_in_use_here(admin, name).await? {
        return Ok(());
    }
    let problem = format!("there is no user or organisation called {name}: see {listing}");
    Err(Error::new(ErrorKind::NotFound, problem))
}

async fn remove(
    State(admin): State<Admin>,
    Path((organisation, user)): Path<(String, String)>,
    Query(Leaving { done_on_the_hub }): Query<Leaving>,
) -> Result<Json<()>> {
    // A legacy hub that is on may have members and organisations of which nothing is known here.
    let is_ours =
        admin.accounts.account(&organisation).await?.is_some_and(|it| it.is_local(&organisation));
    if is_ours || !Attachment::is_needed(admin.store.metadata()).await? {
        require_known(&admin, &organisation, "`tessera org list`").await?;
        require_known(&admin, &user, "`tessera org list`").await?;
    }
    let removal = admin.accounts.remove_member(&organisation, &user);
    Ok(Json(narrow(&admin, (&organisation, &user), None, done_on_the_hub, removal).await?))
}

/// Makes a `change` by which a user loses a role, so that this outlasts a restore.
async fn narrow(
    admin: &Admin,
    (organisation, user): (&str, &str),
    most: Option<Access>,
    done_on_the_hub: bool,
    change: impl Future<Output = Result<(), AccountsError>>,
) -> Result<()> {
    // No restore could repeat such an entry.
    if matches!(admin.accounts.account(user).await?, Some(Account::Organisation { .. })) {
        return Err(AccountsError::NotAUser(user.to_owned()).into());
    }
    let is_settled = require_agreement(admin, (organisation, user), most, done_on_the_hub).await?;
    let entry =
        Revocation::Role { organisation: organisation.into(), user: user.into(), most, is_settled };
    let change = async {
        change.await?;
        if is_settled {
            admin.accounts.settle_limit(organisation, user).await?;
        }
        Ok(())
    };
    RevokedRightsLog(&admin.store).around(&[entry], change).await
}

/// Refuses while the legacy hub may give the user more. Returns whether the role is that hub's to give.
async fn require_agreement(
    admin: &Admin,
    (organisation, user): (&str, &str),
    most: Option<Access>,
    done_on_the_hub: bool,
) -> Result<bool> {
    for name in [organisation, user] {
        // A name that has no account gets a local one with a role.
        if admin.accounts.account(name).await?.map_or(most.is_some(), |it| it.is_local(name)) {
            return Ok(false);
        }
    }
    let agreement = match &admin.migration {
        // This shows users' tokens to the node's legacy hub, so that must be the store's.
        Some(migration) if admin.attachment.objection().is_none() => {
            migration.agreement_to((organisation, user), most).await?
        }
        _ if Attachment::is_needed(admin.store.metadata()).await? => Agreement::Unknown,
        _ => Agreement::Needless,
    };
    let step = match most {
        Some(_) => format!("see that {user} may not write in {organisation} there"),
        None => format!("remove {user} from {organisation} there"),
    };
    let advice = match agreement {
        Agreement::Needless => return Ok(false),
        Agreement::Given => return Ok(true),
        Agreement::Unknown if done_on_the_hub => return Ok(true),
        Agreement::Unknown if !admin.accounts.is_the_hubs(user).await? => return Ok(false),
        Agreement::Unknown => format!(
            "and cannot be asked about this one: {step}, and repeat this command with --done-on-the-hub"
        ),
        Agreement::Refused => format!("and gives this one more: {step}, and repeat this command"),
    };
    let message = format!(
        "until the legacy hub is off it gives its users' roles, {advice}. `tessera token revoke` ends a token at once"
    );
    Err(Error::new(ErrorKind::Conflict, message))
}
