//! A trial: asks the legacy hub what one token may do in one repository.
//!
//! A hub may limit a token without saying so, in any one repository. So a sample proves nothing, and each token
//! is tried on each repository of its owners. Whichever of the two comes second sees to that: `sweep.rs` after
//! a switch, and `late_trials.rs` after a token has gained rights.

use std::time::Duration;

use tessera_accounts::Access;
use tessera_catalog::RepositoryName;
use tessera_legacy::{Credential, Error as LegacyError, heeding_limits};
use tessera_runtime::{ErrorKind, patiently};

use super::TokenRights;
use crate::{Error, Obstacle, Reason, Result};

/// One passing failure among hundreds of requests must not make them all begin again.
const TRIAL_PATIENCE: Duration = Duration::from_secs(2);
/// How often a trial waits out its token's rate limit, before that counts as any other failure.
const MOST_REFUSALS: usize = 5;

/// The result of probing a token's access to one repository.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Trial {
    /// It is allowed this much. If it was tried for more, the operator is refused that too.
    Shown(Option<Access>),
    /// It is refused what the operator is allowed.
    Failed,
    /// The hub has lost the repository since its switch, and the operator has accepted that.
    Impossible,
}

impl Trial {
    pub(crate) fn access(self) -> Option<Access> {
        match self {
            Self::Shown(access) => access,
            Self::Failed | Self::Impossible => None,
        }
    }
}

#[tessera_runtime::boxed]
impl TokenRights {
    /// Tries a token for the `most` that its record allows. Where nobody may write, only reading can be
    /// tried. That is enough if the operator has said that the repository is closed, as an archived one is.
    pub(crate) async fn try_on(
        &self,
        secret: &str,
        name: &RepositoryName,
        most: Access,
    ) -> Result<Trial> {
        let trial = self.find_access(secret, name, most).await?;
        let is_waived = async |reason| {
            let obstacles = vec![Obstacle::new(reason, "")];
            Result::<_>::Ok(
                self.waivers.apply(&name.to_string(), obstacles).await?.standing.is_empty(),
            )
        };
        match trial {
            Trial::Shown(None) if is_waived(Reason::Denied).await? => Ok(Trial::Impossible),
            Trial::Shown(Some(shown)) if shown < most => match is_waived(Reason::Closed).await? {
                true => Ok(Trial::Shown(Some(most))),
                // Both refusals may have been false.
                false => self.find_access(secret, name, most).await,
            },
            trial => Ok(trial),
        }
    }

    /// Makes a `trial` that nobody waits for, within what the hub allows that token's user.
    pub(super) async fn sparing<T, F: Future<Output = Result<T>> + Send>(
        &self,
        secret: &str,
        trial: impl Fn() -> F + Send + Sync,
    ) -> Result<T> {
        let mut refusals = 0;
        loop {
            self.legacy.until_spared(secret).await;
            match heeding_limits(refusals < MOST_REFUSALS, trial()).await {
                Err(Error::Legacy(error)) if error.is_rate_limit() => refusals += 1,
                outcome => return outcome,
            }
        }
    }

    /// All that can be tried in a repository whose large files are closed to everybody.
    async fn shows_refs(&self, secret: &str, name: &RepositoryName) -> Result<bool> {
        match self.legacy.refs(&Credential::User(secret.to_owned()), name).await {
            Err(LegacyError::Refused(_)) => Ok(false),
            refs => Ok(refs.map(|_| true)?),
        }
    }

    async fn find_access(
        &self,
        secret: &str,
        name: &RepositoryName,
        most: Access,
    ) -> Result<Trial> {
        let user = Credential::User(secret.to_owned());
        for access in [Access::Write, Access::Read].into_iter().filter(|it| *it <= most) {
            if self.is_let_in(&user, name, access).await? {
                return Ok(Trial::Shown(Some(access)));
            }
            if self.is_let_in(&Credential::Operator, name, access).await? {
                return Ok(Trial::Failed);
            }
        }
        Ok(Trial::Shown(self.shows_refs(secret, name).await?.then_some(Access::Read)))
    }

    pub(super) async fn is_let_in(
        &self,
        who: &Credential,
        name: &RepositoryName,
        to: Access,
    ) -> Result<bool> {
        let may_pass = |it: &LegacyError| it.kind() == ErrorKind::Retry && !it.is_rate_limit();
        Ok(patiently(TRIAL_PATIENCE, may_pass, || self.legacy.allows(who, name, to)).await?)
    }
}
