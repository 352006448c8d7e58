//! Puts users' purges, deletions and changes of visibility in the audit log.
//!
//! A handler states its subject from the values that it is about to act on, so no way of writing
//! the request can make the two differ.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use serde_json::Value;
use tessera_accounts::AuditLog;
use tessera_hub::{Caller, Error as HubError};
use tessera_runtime::Reserve;

use crate::Shared;
use crate::error::{Error, Result};

/// The means to record the present request.
pub(crate) struct Audit {
    log: Option<AuditLog>,
    action: String,
}

impl FromRequestParts<Shared> for Audit {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Shared) -> Result<Self> {
        let action = format!("{} {}", parts.method, parts.uri.path());
        Ok(Self { log: gateway.settings.audit_log.clone(), action })
    }
}

impl Audit {
    /// Runs `action`, with an entry for each of `subjects`.
    ///
    /// Nothing is recorded, and nothing is run, unless `admission` shows that the caller may write
    /// to the repository. So a request that is refused there costs the metadata store no write.
    pub(crate) async fn record<T>(
        self,
        caller: &Caller,
        admission: impl Future<Output = Result<T, HubError>>,
        subjects: impl IntoIterator<Item = Value>,
        action: impl Future<Output = Result<(), HubError>>,
    ) -> Result<()> {
        let details = subjects.into_iter().map(|subject| subject.to_string()).collect();
        let Some(log) = self.log else { return Ok(action.await?) };
        if let Err(refusal) = admission.await {
            let refusal = Error::from(refusal);
            log.note_refusal(caller, &self.action, refusal.status.as_u16());
            return Err(refusal);
        }
        let action = async { Ok::<_, Error>(action.await?) };
        let status =
            |outcome: &Result<()>| outcome.as_ref().map_or_else(|it| it.status.as_u16(), |()| 200);
        // Purges and deletions are how a full disk gets room again.
        Reserve::open_to(log.record(caller, &self.action, details, action, status)).await
    }
}
