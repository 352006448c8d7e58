//! For commands that a user gives through the hub, and the operator through an admin address.

use anyhow::Result;
use reqwest::Method;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tessera_client::{Client, Settings};

use crate::client::{HubAddress, users_token};
use crate::exit::failure;
use crate::operator::Operator;

/// A user if TESSERA_TOKEN is set, and only otherwise the operator.
#[derive(clap::Args)]
pub(crate) struct UserOrOperator {
    #[command(flatten)]
    hub: HubAddress,
    #[command(flatten)]
    operator: Operator,
}

impl UserOrOperator {
    /// Calls one of two routes below `/api/`. The request is sent only once.
    pub(crate) async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        (users_route, operators_route): (&str, &str),
        body: Option<Value>,
    ) -> Result<T> {
        let Some(token) = users_token() else {
            let request = self.operator.request(method, &format!("/api/{operators_route}"))?;
            let request = body.iter().fold(request, |request, body| request.json(body));
            return self.operator.json(request).await;
        };
        let call = async {
            let client =
                Client::new(Settings { token: Some(token), ..Settings::new(&self.hub.url) })?;
            client.call(method, users_route, body.as_ref()).await
        };
        call.await.map_err(|error| failure(error.kind(), error.to_string()))
    }
}
