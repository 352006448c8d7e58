//! Creating, changing, duplicating and deleting repositories.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::Deserialize;
use serde_json::{Value, json};
use tessera_catalog::Error as CatalogError;
use tessera_hub::upstream::Creation;
use tessera_hub::{Access, Caller, Error as HubError, Kind, RepositoryName};
use tessera_metadata::Effects;
use tessera_runtime::ErrorKind;

use super::unsupported_options::{UnsupportedOptions, unsupported};
use crate::Shared;
use crate::audit::Audit;
use crate::body::JsonBody;
use crate::compat::web_urls::WebUrls;
use crate::error::{Error, Result};
use crate::request::{Asking, Target};

/// A body's `type`.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum KindJson {
    Model,
    Dataset,
}

pub(super) fn kind_of(given: Option<KindJson>) -> Kind {
    match given {
        Some(KindJson::Dataset) => Kind::Dataset,
        Some(KindJson::Model) | None => Kind::Model,
    }
}

/// Older clients say `private`, and newer ones `visibility`.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct Settings {
    private: Option<bool>,
    visibility: Option<Visibility>,
    xet_enabled: Option<bool>,
    #[serde(flatten)]
    unknown: UnsupportedOptions,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Visibility {
    Public,
    Private,
}

impl Settings {
    fn private(&self) -> Result<Option<bool>> {
        self.unknown.refuse()?;
        self.visibility()
    }

    /// The same, whatever other options there are.
    fn visibility(&self) -> Result<Option<bool>> {
        if self.xet_enabled == Some(false) {
            return Err(Error::invalid("Xet cannot be turned off on this hub"));
        }
        Ok(self.private.max(self.visibility.map(|chosen| chosen == Visibility::Private)))
    }
}

#[derive(Deserialize)]
pub(super) struct Naming {
    name: String,
    organization: Option<String>,
    r#type: Option<KindJson>,
    #[serde(flatten)]
    settings: Settings,
}

impl Naming {
    fn name(&self, caller: &Caller) -> Result<RepositoryName> {
        let owner = self.organization.as_deref().unwrap_or(caller.name());
        let (owner, name) = self.name.split_once('/').unwrap_or((owner, &self.name));
        if self.organization.as_ref().is_some_and(|organisation| organisation != owner) {
            return Err(Error::invalid("`name` has another owner than `organization`"));
        }
        Ok(RepositoryName::new(kind_of(self.r#type), owner, name)?)
    }
}

pub(super) async fn create(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    urls: WebUrls,
    JsonBody(naming): JsonBody<Naming>,
) -> Result<Json<Value>> {
    let (name, private) = (naming.name(&caller)?, naming.settings.visibility()?);
    let creation = Creation { private, options: naming.settings.unknown.asked(), copy_of: None };
    // A legacy hub may drop them in silence, and none of the rules for a commit would see them.
    if creation.options.contains_key("files") {
        return Err(unsupported("files"));
    }
    match gateway.hub.create(&caller, &name, &creation).await {
        Err(HubError::UnsupportedOption(option)) => Err(unsupported(&option)),
        // The legacy hub's denial of the name may pass, so the client should try again.
        Err(error) if is_in_the_way(&error) => Err(Error::of_kind(ErrorKind::Retry, error)),
        outcome => created(&urls, &name, outcome.map(drop)),
    }
}

#[derive(Deserialize)]
pub(super) struct Duplication {
    repository: String,
    #[serde(flatten)]
    settings: Settings,
}

pub(super) async fn duplicate(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    urls: WebUrls,
    Target { name: from, .. }: Target,
    JsonBody(request): JsonBody<Duplication>,
) -> Result<Json<Value>> {
    let (to, private) =
        (RepositoryName::within(from.kind(), &request.repository)?, request.settings.private()?);
    // Nothing of the copy shows until it gets its name.
    match Effects::ignoring(gateway.hub.duplicate(&caller, &from, &to, private)).await {
        Err(error) if is_in_the_way(&error) => Err(Error::new(StatusCode::LOCKED, error)),
        outcome => created(&urls, &to, outcome),
    }
}

/// Whether something other than an existing repository is in the way. Clients take any 409 to mean
/// that the repository exists, and after a duplicate they may then delete the original.
fn is_in_the_way(error: &HubError) -> bool {
    error.kind() == ErrorKind::Conflict
        && !matches!(
            error,
            HubError::Catalog(CatalogError::RepositoryExists(_)) | HubError::OldNameOfPrivate
        )
}

fn created(
    urls: &WebUrls,
    name: &RepositoryName,
    outcome: Result<(), HubError>,
) -> Result<Json<Value>> {
    outcome.map_err(|error| Error::from(error).with_url(urls.of(name)))?;
    Ok(Json(json!({ "url": urls.of(name), "name": name.owner_and_name() })))
}

pub(super) async fn delete(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    audit: Audit,
    JsonBody(naming): JsonBody<Naming>,
) -> Result<Json<Value>> {
    naming.settings.unknown.refuse()?;
    let hub = &gateway.hub;
    let name = &hub.own_spelling(&caller, naming.name(&caller)?).await?;
    let subject = json!({ "repository": name.to_string() });
    let admission = hub.open(&caller, name, Access::Write);
    audit.record(&caller, admission, [subject], hub.delete_repository(&caller, name)).await?;
    Ok(Json(json!({})))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct NewSettings {
    default_branch: Option<String>,
    #[serde(flatten)]
    settings: Settings,
}

pub(super) async fn settings(
    State(gateway): State<Shared>,
    Asking(caller): Asking,
    target: Target,
    audit: Audit,
    JsonBody(NewSettings { default_branch, settings }): JsonBody<NewSettings>,
) -> Result<Json<Value>> {
    let (hub, name) = (&gateway.hub, &target.name);
    let admission = hub.open(&caller, name, Access::Write);
    let private = match (settings.private()?, default_branch) {
        (Some(private), None) => private,
        (None, Some(branch)) => {
            let subject = json!({ "repository": name.to_string(), "defaultBranch": branch });
            let change = hub.set_default_branch(&caller, name, &branch);
            audit.record(&caller, admission, [subject], change).await?;
            return Ok(Json(json!({ "defaultBranch": branch })));
        }
        _ => return Err(Error::invalid("only `private` can be set, or else `defaultBranch`")),
    };
    let subject = json!({ "repository": name.to_string(), "private": private });
    audit.record(&caller, admission, [subject], hub.set_private(&caller, name, private)).await?;
    Ok(Json(json!({ "private": private })))
}
