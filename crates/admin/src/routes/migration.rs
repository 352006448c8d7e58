//! Planning, steering, watching and verifying the migration.

use std::collections::BTreeSet;

use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::HeaderMap;
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, ReportedRights, TokenId};
use tessera_chunking::Sha256;
use tessera_hub::{Revocation, RevokedRightsLog};
use tessera_hub_takeover::{
    Goal, Migration, Plan, Reason, Remaining, RepositoryStatus, Reread, Salvaged, Selection,
    SetAside, Status, Verification,
};
use tessera_migration::Orders;
use tessera_runtime::{ErrorKind, Timestamp};

use super::grants::first_grants;
use crate::{Admin, Error, Repositories, Result};

/// Some repositories. Naming none means all of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Selected {
    /// Every repository of these users and organisations.
    pub accounts: Vec<String>,
    /// These, each written `models/OWNER/NAME` or `datasets/OWNER/NAME`.
    pub repositories: Vec<String>,
}

/// The same in a URL, with commas between names.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SelectedQuery {
    /// Users and organisations.
    pub accounts: String,
    /// Repositories.
    pub repositories: String,
}

/// What to estimate.
#[derive(Debug, Serialize, Deserialize)]
pub struct PlanRequest {
    /// Which repositories.
    #[serde(flatten)]
    pub selected: Selected,
    /// The limit to assume, if not the one in force.
    pub bytes_per_second: Option<u64>,
}

/// What to migrate, and how far.
#[derive(Debug, Serialize, Deserialize)]
pub struct Start {
    /// Which repositories.
    #[serde(flatten)]
    pub selected: Selected,
    /// Whether to switch them, or only to copy.
    pub goal: Goal,
}

/// A limit for all workers together.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rate {
    /// `None` is no limit.
    pub bytes_per_second: Option<u64>,
}

/// A limit on the requests that all workers together make to the legacy hub's API.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequestRate {
    /// `None` is no limit.
    pub requests_per_second: Option<std::num::NonZeroU64>,
}

/// What to verify.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct VerifyRequest {
    /// Which repositories.
    #[serde(flatten)]
    pub selected: Selected,
    /// The operator's own list of the legacy hub's repositories.
    pub inventory: Option<Vec<String>>,
    /// Whether to read even the files that an earlier round has read.
    #[serde(default)]
    pub reread_all: bool,
    /// Whether an earlier round's reads are enough to say that the legacy hub can be turned off.
    #[serde(default)]
    pub trust_earlier_reads: bool,
}

/// Where the store's legacy hub is.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attach {
    /// Its URL, as nodes are given it.
    pub address: String,
}

/// On what grounds nodes may go without the legacy hub.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Detach {
    /// Whether to allow it although `verify` has not passed.
    pub unverified: bool,
}

/// A reason that need no longer block a switch or fail a verification.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Waiver {
    /// The repository, named as reports name it, or `*` for all.
    pub repository: String,
    /// What is waived.
    pub reason: String,
    /// Whether an earlier waiver is taken back instead.
    #[serde(default)]
    pub withdraw: bool,
}

/// A repository that is set aside, and whose copy the operator wants to serve.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Salvage {
    /// Its name.
    pub repository: String,
    /// Its `_id` on the legacy hub.
    pub legacy_id: String,
    /// The legacy tokens that may use it, each written `ID` or `ID:read`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub grants: Vec<String>,
    /// Whether to go on although the copy is incomplete.
    #[serde(default)]
    pub accept_loss: bool,
    /// The operator's word that the legacy hub has gone for good. It counts if the hub does not answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hub_is_gone: bool,
}

/// A legacy repository that is shadowed, and the name under which it is to be copied.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recover {
    /// Its name on the legacy hub.
    pub repository: String,
    /// A name that is not in use.
    pub new_name: String,
    /// The legacy tokens that may use it, each written `ID` or `ID:read`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub grants: Vec<String>,
}

/// A repository that is set aside, and that the operator gives up.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dropped {
    /// Its name.
    pub repository: String,
    /// Its `_id` on the legacy hub, since several of one name may be set aside.
    pub legacy_id: String,
    /// The operator's word that the legacy hub has gone for good. It counts if the hub does not answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hub_is_gone: bool,
}

/// Which part of the status is wanted.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StatusQuery {
    /// Show this account, and not those with the most left to do.
    pub account: Option<String>,
}

/// Tokens of the legacy hub that should go on working.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImportedTokens {
    /// Each of them.
    pub tokens: Vec<ImportedToken>,
}

/// One legacy token to import.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImportedToken {
    /// The hash of its text.
    pub sha256: Sha256,
    /// Its text, if the operator has it. Without that the legacy hub cannot be asked about it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    /// For whom it acts.
    pub user: String,
    /// The organisations that they belong to.
    #[serde(default)]
    pub organisations: BTreeSet<String>,
    /// Whether it may only read. One that is already known to be so stays so.
    #[serde(default)]
    pub read_only: bool,
    /// The organisations in which they may only read. A role that is already known to be so stays so.
    #[serde(default)]
    pub read_organisations: BTreeSet<String>,
    /// The accounts and repositories to which it is limited, if any.
    #[serde(default)]
    pub limits: Vec<String>,
    /// Whether accounts of these names that were made here are the same as the legacy hub's.
    #[serde(default)]
    pub same_accounts: bool,
}

impl Selected {
    fn parse(self) -> Result<Selection> {
        // The legacy hub may have owners whose names Tessera cannot serve, but none like these.
        let is_stray = |c: char| c.is_whitespace() || ",;/*\"'".contains(c);
        if let Some(text) = self.accounts.iter().find(|it| it.is_empty() || it.contains(is_stray)) {
            return Err(Error::new(
                ErrorKind::Invalid,
                format!("{text:?} is not an account's name"),
            ));
        }
        let repositories = self.repositories.iter().map(|name| name.parse());
        Ok(Selection {
            accounts: self.accounts,
            repositories: repositories.collect::<Result<_, _>>()?,
        })
    }
}

#[tessera_runtime::boxed]
impl Admin {
    fn migrating(&self) -> Result<&Migration> {
        if let Some(objection) = self.attachment.objection() {
            return Err(Error::new(ErrorKind::Conflict, objection));
        }
        let fix = match self.bucket_takeover {
            Some(_) => "that is for a legacy hub, and this node has legacy buckets",
            None => "this node has no legacy hub; start every node with --legacy URL",
        };
        self.migration.as_ref().ok_or_else(|| Error::new(ErrorKind::Invalid, fix))
    }

    /// The migration knows better than the catalog which repositories there are, and which are begun.
    /// This also gives the time of its count.
    pub(super) async fn repositories_by_stage(
        &self,
        recount: bool,
    ) -> Result<Option<(Repositories, Timestamp)>> {
        let Status { repositories: tally, counted_at, .. } =
            match (&self.migration, &self.bucket_takeover) {
                (Some(migration), _) => migration.status(None, recount).await?,
                (_, Some(takeover)) => takeover.status(None).await?,
                _ => return Ok(None),
            };
        let (legacy, converting, switched) = (tally.legacy, tally.converting, tally.switched);
        Ok(Some((Repositories { legacy, converting, switched }, counted_at)))
    }
}

/// Answers with the same call to whichever takeover the node has.
macro_rules! either {
    ($admin:expr, $($call:tt)+) => {
        match &$admin.bucket_takeover {
            Some(takeover) => Ok(Json(takeover.$($call)+.await?)),
            None => Ok(Json($admin.migrating()?.$($call)+.await?)),
        }
    };
}

pub(super) fn routes() -> Router<Admin> {
    Router::new()
        .route("/api/migration", get(status))
        .route("/api/migration/repositories/{*name}", get(repository))
        .route("/api/migration/remaining", get(remaining))
        .route("/api/migration/plan", post(plan))
        .route("/api/migration/start", post(start))
        .route("/api/migration/pause", post(|admin| set_paused(admin, true)))
        .route("/api/migration/resume", post(|admin| set_paused(admin, false)))
        .route("/api/migration/rate", post(set_rate))
        .route("/api/migration/request-rate", post(set_request_rate))
        .route("/api/migration/waivers", post(waive))
        .route("/api/migration/set-aside", get(set_aside))
        .route("/api/migration/drop", post(drop_set_aside))
        .route("/api/migration/salvage", post(salvage))
        .route("/api/migration/recover", post(recover))
        .route("/api/migration/attach", post(attach))
        .route("/api/migration/detach", post(detach))
        // An inventory is long. The guard limits what operators may send.
        .route(
            "/api/migration/verifications",
            post(begin_verification).layer(DefaultBodyLimit::disable()),
        )
        .route("/api/migration/verifications/{round}", get(verification))
        .route("/api/migration/tokens", post(import_tokens))
}

async fn status(
    State(admin): State<Admin>,
    Query(query): Query<StatusQuery>,
) -> Result<Json<Status>> {
    let account = query.account.as_deref();
    Ok(Json(match &admin.bucket_takeover {
        Some(takeover) => takeover.status(account).await?,
        None => admin.migrating()?.status(account, false).await?,
    }))
}

async fn repository(
    State(admin): State<Admin>,
    Path(name): Path<String>,
) -> Result<Json<RepositoryStatus>> {
    either!(admin, repository_status(&name.parse()?))
}

async fn remaining(
    State(admin): State<Admin>,
    Query(query): Query<SelectedQuery>,
) -> Result<Json<Remaining>> {
    let names = |list: &str| list.split_terminator(',').map(str::to_owned).collect();
    let selected =
        Selected { accounts: names(&query.accounts), repositories: names(&query.repositories) };
    either!(admin, remaining(&selected.parse()?))
}

async fn plan(State(admin): State<Admin>, Json(request): Json<PlanRequest>) -> Result<Json<Plan>> {
    either!(admin, plan(&request.selected.parse()?, request.bytes_per_second))
}

async fn start(State(admin): State<Admin>, Json(start): Json<Start>) -> Result<Json<()>> {
    let (selection, goal) = (start.selected.parse()?, start.goal);
    let started: Result<_> = either!(admin, start(&selection, goal));
    if started.is_ok() && goal == Goal::Convert {
        let logged = orders_of(&admin)?.log_no_switch(admin.store.objects(), &selection).await;
        logged.map_err(|error| Error::new(ErrorKind::Retry, error))?;
    }
    started
}

async fn set_paused(State(admin): State<Admin>, paused: bool) -> Result<Json<()>> {
    orders_of(&admin)?.set_paused(paused).await.map_err(tessera_hub_takeover::Error::from)?;
    Ok(Json(()))
}

fn orders_of(admin: &Admin) -> Result<&Orders> {
    Ok(match &admin.bucket_takeover {
        Some(takeover) => takeover.orders(),
        None => admin.migrating()?.orders(),
    })
}

async fn set_rate(State(admin): State<Admin>, Json(rate): Json<Rate>) -> Result<Json<()>> {
    either!(admin, orders().set_rate(rate.bytes_per_second))
}

async fn set_request_rate(
    State(admin): State<Admin>,
    Json(rate): Json<RequestRate>,
) -> Result<Json<()>> {
    either!(admin, orders().set_request_rate(rate.requests_per_second))
}

async fn attach(State(admin): State<Admin>, Json(attach): Json<Attach>) -> Result<Json<()>> {
    if admin.bucket_takeover.is_some() {
        admin.migrating()?;
    }
    Ok(Json(admin.attachment.attach(&attach.address).await?))
}

async fn detach(State(admin): State<Admin>, Json(detach): Json<Detach>) -> Result<Json<()>> {
    Ok(Json(admin.attachment.detach(detach.unverified).await?))
}

async fn waive(State(admin): State<Admin>, Json(waiver): Json<Waiver>) -> Result<Json<()>> {
    let Waiver { repository, reason, withdraw } = waiver;
    if let Some(takeover) = &admin.bucket_takeover {
        return Ok(Json(takeover.set_waived(&repository, reason.parse()?, !withdraw).await?));
    }
    let (migration, reason): (_, Reason) = (admin.migrating()?, reason.parse()?);
    match withdraw {
        true => migration.withdraw_waiver(&repository, reason).await?,
        false => migration.waive(&repository, reason).await?,
    }
    Ok(Json(()))
}

async fn set_aside(State(admin): State<Admin>) -> Result<Json<Vec<SetAside>>> {
    Ok(Json(match admin.attachment.leftovers().await? {
        Some(leftovers) => leftovers.list().await?,
        None => admin.migrating()?.set_aside().await?,
    }))
}

async fn drop_set_aside(State(admin): State<Admin>, Json(it): Json<Dropped>) -> Result<Json<()>> {
    let name = it.repository.parse()?;
    match admin.attachment.leftovers().await? {
        Some(leftovers) => leftovers.drop_copy(&name, &it.legacy_id).await?,
        None => admin.migrating()?.drop_set_aside(&name, &it.legacy_id, it.hub_is_gone).await?,
    }
    Ok(Json(()))
}

async fn salvage(State(admin): State<Admin>, Json(it): Json<Salvage>) -> Result<Json<Salvaged>> {
    let name = it.repository.parse()?;
    let grants = first_grants(&admin, &name, &it.grants).await?;
    let salvage =
        admin.migrating()?.salvage(&name, &it.legacy_id, grants, it.accept_loss, it.hub_is_gone);
    let salvaged = salvage.await?;
    admin.hub.await_gateways().await;
    Ok(Json(salvaged))
}

async fn recover(
    State(admin): State<Admin>,
    headers: HeaderMap,
    Json(it): Json<Recover>,
) -> Result<Json<()>> {
    let (migration, new_name) = (admin.migrating()?, it.new_name.parse()?);
    let theirs = migration.find_shadowed(&it.repository.parse()?).await?;
    let grants = first_grants(&admin, &new_name, &it.grants).await?;
    let operator = super::guard::operator(&admin, &headers).await?;
    let private = theirs.private || theirs.gated;
    let new = admin.hub.create_repository(&operator, &new_name, Some(private)).await?;
    Ok(Json(migration.recover_into(&theirs, &new, &grants).await?))
}

async fn begin_verification(
    State(admin): State<Admin>,
    Json(request): Json<VerifyRequest>,
) -> Result<Json<u64>> {
    let VerifyRequest { selected, inventory, reread_all, trust_earlier_reads } = request;
    let selection = selected.parse()?;
    if let Some(takeover) = &admin.bucket_takeover {
        let inventory = inventory.unwrap_or_default();
        return Ok(Json(takeover.begin_verification(&selection, &inventory).await?));
    }
    let reread = match (reread_all, trust_earlier_reads) {
        (true, _) => Reread::All,
        (false, true) => Reread::OnlyChanged,
        (false, false) => Reread::Changed,
    };
    Ok(Json(admin.migrating()?.begin_verification(&selection, inventory.as_deref(), reread).await?))
}

async fn verification(
    State(admin): State<Admin>,
    Path(round): Path<u64>,
) -> Result<Json<Option<Verification>>> {
    either!(admin, verification(round))
}

async fn import_tokens(
    State(admin): State<Admin>,
    Json(imported): Json<ImportedTokens>,
) -> Result<Json<()>> {
    for token in imported.tokens {
        let readers = token.read_organisations.into_iter().map(|name| (name, Some(Access::Read)));
        let mut vouched = ReportedRights {
            user: token.user,
            roles: token
                .organisations
                .into_iter()
                .map(|name| (name, None))
                .chain(readers)
                .collect(),
            access: token.read_only.then_some(Access::Read),
            limits: token.limits.iter().map(|limit| limit.parse()).collect::<Result<_, _>>()?,
            ..ReportedRights::default()
        };
        if let Some((migration, text)) = admin.migration.as_ref().zip(token.text) {
            migration.keep_imported(&text, &vouched).await?;
        }
        if token.same_accounts {
            for name in vouched.names() {
                admin.accounts.share_name(name).await?;
            }
            admin.accounts.accept_namesake(TokenId::of(token.sha256), &mut vouched).await?;
        }
        let entry = Revocation::of_import(TokenId::of(token.sha256), vouched.clone());
        let import =
            async { Result::<()>::Ok(admin.accounts.import(token.sha256, &vouched).await?) };
        RevokedRightsLog(&admin.store).around(entry.as_slice(), import).await?;
    }
    Ok(Json(()))
}
