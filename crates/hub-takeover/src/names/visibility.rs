//! Keeps a file's URL from being judged by the record of another repository that has had its name.
//!
//! The legacy hub gives files by name, and does not say which repository had that name. A commit's id
//! and a file's hash fix the content, so the hub is asked once for each, and not for each read.
//!
//! Invariant: what the hub gave to a token counts as public only if the hub has said, while it
//! had that content, that the name has our record's `_id` and is public. A later hiding is looked for beside
//! the read, since a URL is judged again at each use, by the corrected record.

use std::sync::Arc;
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
        if !may_be_misjudged(&ours, credential) {
            return Ok(ours);
        }
        let listed =
            self.neighbours.first_pages.find(&ours.name).filter(|it| self.agrees(&ours, it));
        let listed = listed.and_then(|it| it.commit).map(Given::Commit);
        let is_known = |content: &Given| {
            listed == Some(*content) || self.known_public.get(&(ours.id, *content)).is_some()
        };
        if !given[..needed].iter().all(is_known) {
            match timeout(PATIENCE, self.lookups.incarnation_there(&ours.name)).await {
                Ok(Ok(Some(theirs))) if self.agrees(&ours, &theirs) => {}
                Ok(Ok(Some(_))) => return self.corrected(ours).await,
                // Without an answer the read goes on, and its URL ends with its token.
                Ok(Ok(None) | Err(_)) | Err(_) => return Ok(as_private(ours)),
            }
            self.last_compared.insert(ours.id, Instant::now());
        } else if self.last_compared.get(&ours.id).is_none() {
            self.last_compared.insert(ours.id, Instant::now());
        }
        given.iter().for_each(|content| self.known_public.insert((ours.id, *content), ()));
        Ok(ours)
    }

    fn agrees(&self, ours: &Repository, theirs: &legacy::Repository) -> bool {
        ours.authority.legacy_id() == Some(&theirs.id) && self.has_settings_of(ours, theirs)
    }

    /// Now and then, sees whether a repository that is being read has been hidden on the hub directly.
    pub(crate) fn look_again_if_due(self: &Arc<Self>, ours: &Repository, credential: &Credential) {
        let is_due = |at: Instant| at.elapsed() >= self.settings.token_lifetime;
        if !may_be_misjudged(ours, credential)
            || !self.last_compared.get(&ours.id).is_some_and(is_due)
        {
            return;
        }
        self.last_compared.insert(ours.id, Instant::now());
        let (names, ours) = (self.clone(), ours.clone());
        tokio::spawn(async move {
            if let Ok(Some(theirs)) = names.lookups.incarnation_there(&ours.name).await
                && !names.agrees(&ours, &theirs)
            {
                names.reconcile(&ours.name).await.ok();
            }
        });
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

/// A stranger is given only what is public, and the URL of what is not is bound to its token.
fn may_be_misjudged(ours: &Repository, credential: &Credential) -> bool {
    (ours.private || ours.gated) == (*credential == Credential::Anonymous) && ours.is_recorded()
}

fn as_private(mut ours: Repository) -> Repository {
    ours.record.private = true;
    ours
}
