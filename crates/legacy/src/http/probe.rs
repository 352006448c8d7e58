//! Finds out what a token may do by trying it, since `whoami` need not say. Nothing is changed.

use futures::future::try_join_all;
use tessera_catalog::{Kind, RepositoryName};
use tessera_chunking::Sha256;

use super::{HttpHub, wire};
use crate::{Absent, Credential, Error, Identity, Listed, Object, Probe, Repository, Result};

impl HttpHub {
    pub(super) async fn probe_token(&self, token: &str, holder: &Identity) -> Result<Probe> {
        let user = &Credential::User(token.to_owned());
        let owners = [&holder.user].into_iter().chain(&holder.organisations);
        let samples = try_join_all(owners.map(|owner| self.sample(user, owner))).await?;
        let tries = samples.iter().flatten().map(|sample| async move {
            futures::try_join!(self.refuses_writes(user, &sample.name), self.hidden(user, sample))
        });
        let (refusals, hidden): (Vec<_>, Vec<_>) = try_join_all(tries).await?.into_iter().unzip();
        Ok(Probe {
            reads_only: refusals.into_iter().reduce(|one, other| one && other),
            hidden_from_operator: hidden.into_iter().flatten().next(),
        })
    }

    /// Asks for leave to upload, and makes no use of it.
    pub(super) async fn refuses_writes(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
    ) -> Result<bool> {
        let object = Object { sha256: Sha256::of(b"?"), size: 1 };
        let answers = self.batch(credential, repository, "upload", &[object]).await;
        match answers.and_then(|mut answers| answers.remove(0)) {
            Ok(_) => Ok(false),
            Err(Error::Refused(refusal)) => Ok(refusal.status == 403),
            Err(error) => Err(error),
        }
    }

    /// One of an owner's repositories: a private one, if their first pages have any.
    async fn sample(&self, user: &Credential, owner: &str) -> Result<Option<Repository>> {
        let pages = Kind::ALL.map(|kind| async move {
            match self.list(user, kind, Some(owner), None).await {
                Err(Error::Refused(_)) => Ok(Vec::new()),
                page => page.map(|page| page.items),
            }
        });
        let listed = try_join_all(pages).await?.into_iter().flatten();
        let owned = listed.filter_map(|listed| match listed {
            Listed::Repository(found) if found.name.owner() == owner => Some(found),
            _ => None,
        });
        Ok(owned.max_by_key(|found| found.private))
    }

    /// The user sees one incarnation both before and after the operator fails to, so it was there.
    async fn hidden(&self, user: &Credential, seen: &Repository) -> Result<Option<RepositoryName>> {
        let sees = async |credential: &Credential| match self
            .get::<wire::Repository>(credential, self.api(&seen.name, &[]))
            .await
        {
            Err(error) if error.absent() == Some(Absent::Repository) => Ok(false),
            found => Ok::<_, Error>(found?.named(&seen.name)?.id == seen.id),
        };
        let is_hidden = seen.private && !sees(&Credential::Operator).await? && sees(user).await?;
        Ok(is_hidden.then(|| seen.name.clone()))
    }
}
