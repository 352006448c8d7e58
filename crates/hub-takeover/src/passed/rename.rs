//! A rename that is passed on to the legacy hub. It is a write to both names.
//!
//! Invariant (kept): it is acknowledged only once the old name has not switched without it, and the new
//! name's record stands for the repository. The new name's note is written together with that name's
//! record, so a creation here either waits for the note or fails to claim the name (`models/passed.pml`).

use std::time::Duration;

use tessera_catalog::{Error as CatalogError, Repository, RepositoryName};
use tessera_migration::is_switched;
use tessera_runtime::fault;

use super::{PassedWrite, ProxyRules};
use crate::authority::forwarding_rule::patiently;
use crate::authority::pending_writes::Note;
use crate::authority::standing_note::StandingNote;
use crate::{Cause, Error, Result};

const LONGEST_RENAME: Duration = Duration::from_secs(600);

/// A rename that a switch of the old name, and a creation under the new, wait for.
#[must_use]
pub struct Renaming {
    write: PassedWrite,
    to: RepositoryName,
    note: Option<Note>,
}

#[tessera_runtime::boxed]
impl ProxyRules {
    /// To be called before a rename is sent. `None` if the repository is no longer the legacy hub's.
    ///
    /// To `reserve` the new name leaves a record of it, so that is only for a sender who is known to
    /// have the right. Anyone else may lose a race with a creation, and is then not acknowledged.
    pub async fn begin_rename(
        &self,
        from: &Repository,
        to: &RepositoryName,
        reserve: bool,
    ) -> Result<Option<Renaming>> {
        fault::gate("passed-rename-admitted").await;
        let Some(write) = self.begin_push(from).await? else { return Ok(None) };
        match patiently(|| self.note_new_name(to, reserve)).await {
            Ok(note) => {
                fault::gate("passed-rename-noted").await;
                Ok(Some(Renaming { write, to: to.clone(), note }))
            }
            Err(error) => {
                self.call_off(write).await;
                Err(error)
            }
        }
    }

    async fn note_new_name(&self, name: &RepositoryName, reserve: bool) -> Result<Option<Note>> {
        let seen = match reserve {
            true => self.names.record_or_tombstone(name).await?,
            false => self.catalog.lookup(name).await?,
        };
        match seen {
            Some(seen) if seen.authority.is_switched() && seen.deleted => {
                Err(Error::NameUsedHere(name.clone()))
            }
            Some(seen) if seen.authority.is_switched() => {
                Err(CatalogError::RepositoryExists(name.clone()).into())
            }
            _ if !self.names.denials(name, &[Cause::Unexplained]).await?.is_empty() => {
                Err(Error::NameSetAside(name.clone()))
            }
            // Whether the name is in use there is for the hub to say.
            Some(seen) if reserve && seen.deleted => {
                self.pending_writes.note_new_name(&seen).await?.ok_or(Error::Contended).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Runs the request that sends a rename. Until that is answered, no switch goes ahead without it.
    pub async fn send_rename<T>(&self, renaming: &Renaming, request: impl Future<Output = T>) -> T {
        let key = self.pending_writes.rename_key(&renaming.write.to.name);
        let note = StandingNote::new(&self.pending_writes, key, LONGEST_RENAME);
        note.during(async {
            // Without it, the rename only has the time that any write has.
            note.begin().await.ok();
            request.await
        })
        .await
    }

    /// Ends a rename that the hub has refused.
    pub async fn call_off_rename(&self, Renaming { write, note, .. }: Renaming) {
        tokio::join!(biased; self.call_off(write), self.pending_writes.drop_note(note));
    }

    /// Ends a rename that has landed, or may have. It may be acknowledged only if this succeeds.
    pub async fn conclude_rename(&self, renaming: Renaming, has_landed: bool) -> Result<()> {
        fault::gate("passed-after-forward").await;
        let Renaming { write, to, note } = renaming;
        let from = &write.to;
        let follow = || async {
            let (old, new) =
                (self.names.reconcile(&from.name).await?, self.names.reconcile(&to).await?);
            let is_it = |it: &Repository| {
                !it.deleted && it.authority.legacy_id() == from.authority.legacy_id()
            };
            if is_switched(&old) || is_switched(&new) && !new.as_ref().is_some_and(is_it) {
                return Ok(false);
            }
            // A replica may have yet to hear of it.
            match !has_landed || new.as_ref().is_some_and(is_it) && !old.as_ref().is_some_and(is_it)
            {
                true if has_landed => self.uses.follow_rename(from, &to).await.map(|()| true),
                true => Ok(true),
                false => Err(Error::Contended),
            }
        };
        let followed = patiently(follow).await;
        self.pending_writes.drop_note(note).await;
        let followed = followed.and_then(|it| it.then_some(()).ok_or(Error::CrossedTheSwitch));
        self.end(write, followed).await
    }
}
