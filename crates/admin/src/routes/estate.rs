//! The largest accounts and repositories, from the last count. These never wait for a new one.

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};

use crate::census::{AccountCensus, RepositoryCensus};
use crate::{Admin, Census};

const LISTED: usize = 50;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct EstateQuery {
    search: String,
}

#[derive(Serialize)]
struct Largest {
    census: Census,
    accounts: Vec<AccountCensus>,
    repositories: Vec<RepositoryCensus>,
}

pub(super) fn routes() -> Router<Admin> {
    Router::new().route("/api/estate", get(largest))
}

/// The answer is `null` until the first count has ended.
async fn largest(
    State(admin): State<Admin>,
    Query(EstateQuery { search }): Query<EstateQuery>,
) -> Json<Option<Largest>> {
    Json(admin.0.census.recent_estate().map(|estate| {
        let accounts = estate.accounts.iter().filter(|each| each.name.contains(&search));
        let repositories = estate.repositories.iter().filter(|each| each.name.contains(&search));
        Largest {
            census: estate.census.clone(),
            accounts: accounts.take(LISTED).cloned().collect(),
            repositories: repositories.take(LISTED).cloned().collect(),
        }
    }))
}
