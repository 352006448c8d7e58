//! For commands that a user gives through the hub, and the operator through an admin address.

use anyhow::Result;
use reqwest::Method;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tessera_client::{Client, Settings};

use crate::client::HubAddress;
use crate::exit::failure;
use crate::operator::Operator;

/// A user if they have given a token, and only otherwise the operator.
#[derive(clap::Args)]
pub(crate) struct UserOrOperator {
    #[command(flatten)]
    hub: HubAddress,
    /// Your token. Without one, this is an operator's command
    #[arg(long, env = "TESSERA_TOKEN", hide_env_values = true, help_heading = "Hub")]
    token: Option<String>,
    #[command(flatten)]
    operator: Operator,
}

impl UserOrOperator {
    pub(crate) fn users_token(&self) -> Option<String> {
        self.token.clone().filter(|token| !token.is_empty())
    }

    /// Calls one of two routes below `/api/`. The request is sent only once.
    pub(crate) async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        (users_route, operators_route): (&str, &str),
        body: Option<Value>,
    ) -> Result<T> {
        let Some(token) = self.users_token() else {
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
