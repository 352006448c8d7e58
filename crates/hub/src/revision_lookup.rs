//! The one read of the metadata with which a request for a revision begins.
//!
//! It needs no rights, so it can be made while the caller's token is being looked up. It also brings the
//! records of the file that the path probably names.
//!
//! Invariant (fresh): a lookup begins after its request did, and is used once, by that request alone. One
//! that was made before authentication is trusted no longer than any other cached read (`download_cache.rs`),
//! and access is never refused on the basis of it.

use std::cell::Cell;

use tessera_accounts::{Access, Caller};
use tessera_catalog::{Located, RepositoryName};
use tessera_runtime::ErrorKind;
use tessera_store::FileId;

use crate::access::admit_by_our_rules;
use crate::damage_memo::memo_key;
use crate::download_cache::{FileRecords, ReadStart, file_keys};
use crate::{Hub, Result, hold};

tokio::task_local! {
    static AHEAD: Cell<Option<Box<EarlyLookup>>>;
}

/// What a repository's name and a revision resolved to at one instant.
pub(crate) struct RevisionLookup {
    pub(crate) sighting: ReadStart,
    pub(crate) located: Option<Located>,
    /// A guess at the file, with its records at that instant.
    pub(crate) file: Option<Box<(FileId, FileRecords)>>,
}

/// A lookup of a revision that was made before its request's caller was authenticated.
pub struct EarlyLookup {
    revision: String,
    look: RevisionLookup,
}

impl EarlyLookup {
    /// Runs the read for which it was made, whose first door may use it.
    pub async fn spare<F: Future>(ahead: Option<Box<Self>>, request: F) -> F::Output {
        AHEAD.scope(Cell::new(ahead), request).await
    }
}

#[tessera_runtime::boxed]
impl Hub {
    /// Begins a read of `path`, which may be empty. A failure is left for the read itself to meet.
    pub async fn look_ahead(
        &self,
        name: &RepositoryName,
        revision: &str,
        path: &str,
    ) -> Option<Box<EarlyLookup>> {
        let look = self.look_once(name, revision, path).await.ok()?;
        Some(Box::new(EarlyLookup { revision: revision.to_owned(), look }))
    }

    pub(crate) async fn look(
        &self,
        (caller, access): (&Caller, Access),
        (name, revision): (&RepositoryName, &str),
        path: &str,
    ) -> Result<RevisionLookup> {
        let admits = |Located { repository, .. }: &Located| {
            repository.name == *name
                && !repository.deleted
                // The forwarding rule takes a record of any age.
                && (!repository.authority.is_switched()
                    || admit_by_our_rules(caller, name, Some(repository.clone()), access).is_ok())
        };
        if let Ok(Some(ahead)) = AHEAD.try_with(Cell::take)
            && ahead.revision == revision
            && self.served.is_recent(ahead.look.sighting)
            && ahead.look.located.as_ref().is_some_and(admits)
        {
            return Ok(ahead.look);
        }
        hold(|| self.look_once(name, revision, path)).await
    }

    async fn look_once(
        &self,
        name: &RepositoryName,
        revision: &str,
        path: &str,
    ) -> Result<RevisionLookup> {
        let sighting = self.served.now();
        if let Some(repository) = self.upstream().and_then(|it| it.likely_legacy(name)) {
            let located = Some(Located { repository, snapshot: None });
            return Ok(RevisionLookup { sighting, located, file: None });
        }
        let keys_of =
            |file| ((!self.served.has_resolved(&file)).then(|| file_keys(file)), memo_key(file));
        match self.catalog.locate_with(name, (revision, path), keys_of).await {
            // The damaged record may be none of this request's business.
            Err(error) if error.kind() != ErrorKind::Retry => {}
            found => {
                let (located, guessed) = found?;
                let file = guessed.and_then(|(file, (records, board))| {
                    self.saw_memo(file, board, sighting);
                    Some(Box::new((file, records?)))
                });
                return Ok(RevisionLookup { sighting, located, file });
            }
        }
        Ok(RevisionLookup {
            sighting,
            located: self.catalog.locate(name, revision).await?,
            file: None,
        })
    }
}
