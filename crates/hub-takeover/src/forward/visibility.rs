//! Keeps a file's URL from being judged by a record whose visibility is out of date.
//!
//! The legacy hub gives files by name, and does not say which repository had that name, or whether it is public.
//! But whom it gives them to shows that, at no cost.
//!
//! Invariant: a file that the hub has just given counts as public only if it gave it without a token, or has
//! since said that its repository is public.

use tessera_catalog::Repository;
use tessera_hub::Result;
use tessera_legacy::{self as legacy, Absent, Credential};
use tessera_migration::is_legacy;

use super::There;
use crate::Error;

impl There<'_> {
    /// Asks the hub for files, and returns its answer with the record by which their URLs are to be judged.
    /// `gives` says whether an answer has a file that takes the right to read.
    pub(super) async fn ask_for_files<T, F: Future<Output = legacy::Result<T>>>(
        &self,
        ask: impl Fn(Credential) -> F,
        gives: impl Fn(&T) -> bool,
    ) -> Result<(T, Repository)> {
        let (ours, has_token) = (&self.repository, self.credential != Credential::Anonymous);
        let is_public = !(ours.private || ours.gated);
        if is_public && has_token {
            match ask(Credential::Anonymous).await {
                Ok(answer) if gives(&answer) => return Ok((answer, ours.clone())),
                Err(error) if error.absent() == Some(Absent::Revision) => return Err(error.into()),
                // Even a failure may be for want of a token, as where strangers have a lower rate limit.
                Ok(_) | Err(_) => {}
            }
        }
        let answer = ask(self.credential.clone()).await?;
        let is_unexpected = is_public == has_token && !self.forwarding.catalog.keeps_private(ours);
        match is_unexpected && gives(&answer) && ours.is_recorded() {
            true => Ok((answer, Box::pin(self.corrected_record()).await?)),
            false => Ok((answer, ours.clone())),
        }
    }

    /// Fails if the name now stands for another repository. The record has then been corrected for the next try.
    async fn corrected_record(&self) -> crate::Result<Repository> {
        let (names, ours) = (&self.forwarding.migration.names, &self.repository);
        // A record that is right is not written to, so that reads go on while the metadata is full.
        if let Some(theirs) = names.lookups.incarnation_there(&ours.name).await?
            && ours.authority.legacy_id() == Some(&theirs.id)
            && names.has_settings_of(ours, &theirs)
        {
            return Ok(ours.clone());
        }
        let now = names.reconcile(&ours.name).await?;
        now.filter(|now| is_legacy(now) && now.id == ours.id).ok_or(Error::Overtaken)
    }
}
