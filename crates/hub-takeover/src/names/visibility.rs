//! Keeps a file's URL from being judged by the record of another repository that has had its name.
//!
//! The legacy hub gives files by name, and does not say which repository had that name. A commit's id
//! and a file's hash fix the content, so the hub is asked once for each, and not for each read.
//!
//! Invariant: what the hub gave to a token counts as public only if the hub has lately said, while it
//! had that content, that the name has our record's `_id` and is public.

use std::time::Duration;

use tessera_catalog::{CommitId, Repository};
use tessera_chunking::Sha256;
use tessera_legacy::{self as legacy, Credential};
use tessera_migration::is_legacy;
use tokio::time::{Instant, timeout};

use super::NameRecords;
use crate::{Error, Result};

/// The hub has answered the read itself, so a route that hangs must not hold it.
const PATIENCE: Duration = Duration::from_secs(3);

/// Content that the hub has given under a name.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Given {
    Commit(CommitId),
    File(Sha256),
}

#[tessera_runtime::boxed]
impl NameRecords {
    /// The record by which to judge the URLs of what the hub has just given to `credential`. If the name
    /// stands for another repository by now, its record is corrected, and so the read is made again.
    /// The first `needed` of `given` must each be known, and vouch for the rest.
    pub(crate) async fn record_to_judge_by(
        &self,
        ours: Repository,
        credential: &Credential,
        given: &[Given],
        needed: usize,
    ) -> Result<Repository> {
        let is_public = !(ours.private || ours.gated);
        // A stranger is given only what is public, and the URL of what is not is bound to its token.
        if is_public == (*credential == Credential::Anonymous) || !ours.is_recorded() {
            return Ok(ours);
        }
        let agrees = |theirs: &legacy::Repository| {
            ours.authority.legacy_id() == Some(&theirs.id) && self.has_settings_of(&ours, theirs)
        };
        let listed = self.neighbours.first_pages.find(&ours.name).filter(agrees);
        let known_since = |content: &Given| {
            let confirmed = self.known_public.get(&(ours.id, *content));
            let is_listed =
                listed.as_ref().and_then(|it| it.commit).map(Given::Commit) == Some(*content);
            confirmed
                .filter(|at| at.elapsed() < self.settings.token_lifetime)
                .or(is_listed.then(Instant::now))
        };
        let mut since = given[..needed].iter().map(known_since).min().flatten();
        if since.is_none() {
            since = Some(Instant::now());
            match timeout(PATIENCE, self.lookups.incarnation_there(&ours.name)).await {
                Ok(Ok(Some(theirs))) if agrees(&theirs) => {}
                Ok(Ok(Some(_))) => return self.corrected(ours).await,
                // Without an answer the read goes on, and its URL ends with its token.
                Ok(Ok(None) | Err(_)) | Err(_) => return Ok(as_private(ours)),
            }
        }
        for (content, since) in given.iter().zip(since.into_iter().cycle()) {
            self.known_public.insert((ours.id, *content), since);
        }
        Ok(ours)
    }

    async fn corrected(&self, ours: Repository) -> Result<Repository> {
        match self.reconcile(&ours.name).await {
            Ok(Some(now)) if is_legacy(&now) && now.id == ours.id => Ok(now),
            Ok(_) | Err(Error::OtherIncarnation(_)) => Err(Error::Overtaken),
            Err(error) if error.kind() == tessera_runtime::ErrorKind::Full => Ok(as_private(ours)),
            Err(error) => Err(error),
        }
    }
}

fn as_private(mut ours: Repository) -> Repository {
    ours.record.private = true;
    ours
}
