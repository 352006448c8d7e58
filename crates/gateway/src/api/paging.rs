//! Paged replies: a JSON array, and a `Link` to the next page.

use axum::extract::FromRequestParts;
use axum::http::header::LINK;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tessera_http::json_reply;
use tessera_hub::Page;
use tessera_runtime::charge;

use crate::Shared;
use crate::error::{Error, Result};
use crate::request::{BaseUrl, Query};

const LARGEST_PAGE: usize = 1000;
/// What an item takes while it is gathered and spelt out, if it has the longest path.
const ITEM_BYTES: usize = 2560;

pub(super) struct Paging {
    pub(super) query: Query,
    url: String,
}

#[tessera_runtime::boxed]
impl Paging {
    pub(super) fn cursor(&self) -> Option<&str> {
        self.query.get("cursor")
    }

    /// What the client wished for, within reason. The memory for so many items is charged.
    pub(super) async fn limit(&self, default: usize) -> usize {
        let wished = self.query.get("limit").and_then(|limit| limit.parse().ok());
        let limit = wished.unwrap_or(default).clamp(1, LARGEST_PAGE);
        charge(limit * ITEM_BYTES).await;
        limit
    }

    pub(super) async fn reply<T, J: Serialize>(
        &self,
        page: Page<T>,
        spell: impl FnMut(T) -> J,
    ) -> Response {
        let link = page.next.map(|cursor| {
            let query = form_urlencoded::Serializer::new(String::new())
                .extend_pairs(self.query.0.iter().filter(|(key, _)| key != "cursor"))
                .append_pair("cursor", &cursor)
                .finish();
            [(LINK, format!("<{}?{query}>; rel=\"next\"", self.url))]
        });
        let items: Vec<_> = page.items.into_iter().map(spell).collect();
        (link, json_reply(&items).await).into_response()
    }
}

impl FromRequestParts<Shared> for Paging {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Shared) -> Result<Self> {
        let BaseUrl(base) = BaseUrl::from_request_parts(parts, gateway).await?;
        let query = Query::from_request_parts(parts, gateway).await?;
        // Clients split a `Link` at these.
        let path = parts.uri.path().replace(';', "%3B").replace(',', "%2C");
        Ok(Self { query, url: format!("{base}{path}") })
    }
}
