//! `POST /api/repos/move`, for a repository that the legacy hub has authority over.

use axum::response::Response;
use bytes::Bytes;
use tessera_gateway::names_in_rename;
use tessera_http::Incoming;
use tessera_hub::hold;

use crate::writes::{Outcome, to_the_end, unacknowledged};
use crate::{Result, Visit, failed};

#[tessera_runtime::boxed]
impl Visit {
    /// `text` is all of its body.
    pub(crate) async fn rename(mut self, text: Bytes, body: Incoming) -> Result<Response> {
        let (name, to) = names_in_rename(&text)?;
        let from = hold(|| self.site.passing.find(&name)).await?;
        (self.route.names, self.new_name) = (vec![name], Some(to.clone()));
        let from = from.ok_or_else(|| self.not_found())?;
        if from.authority.is_switched() {
            return Err(self.refusal_for_switched(&from).await);
        }
        let is_known = !self.caller.is_anonymous();
        self.is_hidden = self.may_not_see(&from).await?;
        if is_known {
            if self.is_hidden {
                return Err(self.not_found());
            }
            self.site.hub.require_writer(&self.caller, &from).await?;
            if !self.may_write(&to) {
                return Err(tessera_hub::Error::MayNotWrite(to).into());
            }
            if from.name.owner() != to.owner() {
                self.site.hub.require_room_for_copy(&from, &to).await?;
            }
        }
        let request = self.onward(std::slice::from_ref(&from), text, body).await?;
        to_the_end(async move {
            let passing = &self.site.passing;
            let renaming = match passing.begin_rename(&from, &to, is_known).await {
                Ok(Some(renaming)) => renaming,
                Ok(None) => return Err(self.refusal_for_changed(&from).await),
                Err(_) if self.is_hidden => return Err(self.not_found()),
                // The refusal may show that a private repository has the new name.
                Err(_) if !is_known => return Err(tessera_hub::Error::TokenNeeded.into()),
                Err(error) => return Err(failed(error)),
            };
            match passing.send_rename(&renaming, self.send_write(request)).await {
                Outcome::Refused(reply) => {
                    passing.call_off_rename(renaming).await;
                    self.relay(reply?)
                }
                Outcome::Made(reply) => {
                    let has_landed = reply.status.is_success();
                    passing.conclude_rename(renaming, has_landed).await.map_err(unacknowledged)?;
                    self.relay(reply)
                }
                Outcome::Unknown(reply) => {
                    passing.conclude_rename(renaming, false).await.map_err(unacknowledged)?;
                    self.relay(reply?)
                }
            }
        })
        .await
    }
}
