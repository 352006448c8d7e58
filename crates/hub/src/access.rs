//! The doors. Every operation enters a repository through one of them.
//!
//! To someone who may not read it, a repository looks exactly as if it did not exist.

use std::future::ready;

use tessera_accounts::{Access, Caller, TokenId};
use tessera_catalog::{Error as CatalogError, Located, Repository, RepositoryName, Snapshot};
use tessera_store::RepositoryId;

use crate::forwarded::{Side, There};
use crate::{Error, Hub, Result, hold};

impl Hub {
    /// Who is asking. A token that does not work counts as none, so that a stale one left in a
    /// user's home directory does not keep them from public files.
    pub async fn authenticate(&self, secret: Option<&str>) -> Result<Caller> {
        let Some(secret) = secret else { return Ok(Caller::anonymous()) };
        let caller = match self.migration() {
            Some(migration) => hold(|| migration.authenticate(secret)).await?,
            None => hold(|| self.accounts.authenticate(secret)).await?,
        };
        Ok(caller.unwrap_or_else(Caller::anonymous))
    }

    /// The repository of that name, if the caller has this access to it. Either side may have
    /// authority over it.
    pub async fn open(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        access: Access,
    ) -> Result<Repository> {
        let mut found = hold(|| self.catalog.lookup(name)).await?;
        if let Some(forwarding) = self.forwarding_for(found.as_ref())? {
            found = hold(|| forwarding.migration.confirm(name, found.clone())).await?;
        }
        admit(caller, name, found, access)
    }

    /// Checks again a right that was granted earlier and signed: the token must still work, the
    /// incarnation must still exist, and the one must still have this access to the other.
    pub async fn reopen(
        &self,
        token: TokenId,
        id: RepositoryId,
        access: Access,
    ) -> Result<Repository> {
        let mut found = hold(|| self.catalog.find(id)).await?;
        if let (None, Some(migration)) = (&found, self.migration()) {
            found = hold(|| migration.bring_back(id)).await?;
        }
        self.readmit(token, found.ok_or(Error::RightsEnded)?, access).await
    }

    /// Like [`Self::reopen`] for making a root, which is acknowledged whatever deletion follows. So
    /// one that has already happened on the legacy hub, behind our back, must be noticed now.
    pub(crate) async fn reopen_to_store(
        &self,
        token: TokenId,
        id: RepositoryId,
    ) -> Result<Repository> {
        let repository = self.reopen(token, id, Access::Write).await?;
        let Some(forwarding) = self.forwarding_for(Some(&repository))? else {
            return Ok(repository);
        };
        let confirm = || forwarding.migration.confirm(&repository.name, Some(repository.clone()));
        hold(confirm).await?.filter(|now| now.id == id && !now.deleted).ok_or(Error::RightsEnded)
    }

    /// Like [`Self::reopen`] for reading, but content with a record that was seen a moment ago.
    pub(crate) async fn reopen_to_download(
        &self,
        token: TokenId,
        id: RepositoryId,
    ) -> Result<Repository> {
        match self.served.admitted(token, id) {
            Some(found) => self.readmit(token, found, Access::Read).await,
            None => self.reopen(token, id, Access::Read).await,
        }
    }

    async fn readmit(
        &self,
        token: TokenId,
        found: Repository,
        access: Access,
    ) -> Result<Repository> {
        let caller = hold(|| self.accounts.caller(token)).await?.ok_or(Error::RightsEnded)?;
        admit(&caller, &found.name.clone(), Some(found), access).map_err(|_| Error::RightsEnded)
    }

    /// Whether a token that was shown earlier may read an incarnation now.
    pub async fn may_read(&self, token: TokenId, id: RepositoryId) -> Result<bool> {
        match self.reopen(token, id, Access::Read).await {
            Err(Error::RightsEnded) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    /// Answers a question about a revision: `there` if the legacy hub has authority, or else `here`.
    pub(crate) async fn read_at<'a, T, F, G>(
        &'a self,
        caller: &Caller,
        place: (&RepositoryName, &str),
        access: Access,
        there: impl Fn(There<'a>) -> F,
        here: impl FnOnce(Repository, Snapshot) -> G,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
        G: Future<Output = Result<T>>,
    {
        match self.open_at(caller, place, access, there, ready).await? {
            Side::There(answer) => Ok(answer),
            Side::Here((repository, snapshot)) => {
                self.believe(&repository, here(repository.clone(), snapshot).await).await
            }
        }
    }

    /// Opens a repository at a revision, with one read, or has the legacy hub answer `question`.
    /// `complete` adds to that answer, at no cost in time.
    pub(crate) async fn open_at<'a, A, T, F, G>(
        &'a self,
        caller: &Caller,
        (name, revision): (&RepositoryName, &str),
        access: Access,
        question: impl Fn(There<'a>) -> F,
        complete: impl Fn(Result<A>) -> G,
    ) -> Result<Side<T, (Repository, Snapshot)>>
    where
        F: Future<Output = Result<A>>,
        G: Future<Output = Result<T>>,
    {
        let mut located = match self.migration().and_then(|it| it.likely_legacy(name)) {
            Some(repository) => Some(Located { repository, snapshot: None }),
            None => hold(|| self.catalog.locate(name, revision)).await?,
        };
        let seen = located.as_ref().map(|located| &located.repository);
        if let Some(forwarding) = self.forwarding_for(seen)? {
            let seen = (name, seen.cloned());
            if let Some(answer) =
                Box::pin(self.ask(forwarding, caller, seen, access, (question, complete))).await?
            {
                return Ok(Side::There(answer));
            }
            // If it is not switched, it stood for nothing a moment ago.
            located = hold(|| self.catalog.locate(name, revision)).await?;
            located = located.filter(|located| located.repository.authority.is_switched());
        }
        let (found, snapshot) =
            located.map(|located| (located.repository, located.snapshot)).unzip();
        let repository = admit(caller, name, found, access)?;
        let missing = || CatalogError::RevisionNotFound(revision.chars().take(255).collect());
        let snapshot = snapshot.flatten().ok_or_else(|| missing().into());
        let snapshot = self.believe_refusal(&repository, snapshot).await?;
        Ok(Side::Here((repository, snapshot)))
    }

    /// Like [`Self::read_at`], for a question about the repository as a whole.
    pub(crate) async fn read_repository<'a, T, F, G>(
        &'a self,
        caller: &Caller,
        name: &RepositoryName,
        there: impl Fn(There<'a>) -> F,
        here: impl FnOnce(RepositoryId) -> G,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
        G: Future<Output = Result<T>>,
    {
        let mut found = Some(self.open(caller, name, Access::Read).await?);
        if let Some(forwarding) = self.forwarding_for(found.as_ref())? {
            if let Some(answer) =
                self.ask(forwarding, caller, (name, found), Access::Read, (there, ready)).await?
            {
                return Ok(answer);
            }
            found = hold(|| self.catalog.lookup(name)).await?;
        }
        let found = found.filter(|found| found.authority.is_switched());
        let repository = admit(caller, name, found, Access::Read)?;
        self.believe(&repository, here(repository.id).await).await
    }

    /// Opens a repository for something that the legacy hub has no way to do.
    pub(crate) async fn open_switched(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        access: Access,
    ) -> Result<Repository> {
        let repository = Some(self.open(caller, name, access).await?);
        repository
            .filter(|it| it.authority.is_switched())
            .ok_or_else(|| Error::NotYetSwitched(name.clone()))
    }
}

/// Refuses unless the caller may see `found`, and has this access to it.
pub(crate) fn admit(
    caller: &Caller,
    name: &RepositoryName,
    found: Option<Repository>,
    access: Access,
) -> Result<Repository> {
    let repository =
        found.filter(|found| is_visible(caller, found)).ok_or_else(|| hidden(caller, name))?;
    if access == Access::Write {
        admit_writer(caller, name)?;
    }
    Ok(repository)
}

/// Refuses unless the caller may write under this name, whether or not it is in use.
pub(crate) fn admit_writer(caller: &Caller, name: &RepositoryName) -> Result<()> {
    if caller.may_write(&name.to_string()) {
        Ok(())
    } else if caller.is_anonymous() {
        Err(Error::TokenNeeded)
    } else {
        Err(Error::MayNotWrite(name.clone()))
    }
}

pub(crate) fn is_visible(caller: &Caller, repository: &Repository) -> bool {
    !repository.deleted && caller.may_read(&repository.name.to_string(), repository.private)
}

/// What someone is told of a repository that does not exist, or that they may not see.
pub(crate) fn hidden(caller: &Caller, name: &RepositoryName) -> Error {
    match caller.is_anonymous() {
        true => Error::HiddenFromAnonymous(name.clone()),
        false => CatalogError::RepositoryNotFound(name.clone()).into(),
    }
}
