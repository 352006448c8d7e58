//! Git's requests, for a repository that Tessera has authority over. `tessera-git` has the protocol.
//!
//! Invariant (saved): a ref is reported as moved only after the transaction that moves it.

use tessera_accounts::{Access, Caller};
use tessera_catalog::{Error as CatalogError, GitRefMove, RefName, Repository, RepositoryName};
use tessera_git::{
    Allowed, Command, Commands, Error as GitError, Objects, Push, Refs, Reply, Service, Spool,
};
use tessera_metadata::FormatLevel;
use tessera_runtime::{ErrorKind, fault};
use tessera_store::Growth;
use tokio::sync::Mutex;

use crate::pending_copy::repeat;
use crate::{Error, Hub, Result, hold};

const SMALL_PUSH_BYTES: usize = 64 << 10;

#[tessera_runtime::boxed]
impl Hub {
    /// Admits a request of git's.
    pub async fn open_for_git(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        service: Service,
    ) -> Result<Repository> {
        self.open_history(caller, name, access(service)).await
    }

    /// Admits a request that needs git's objects, and so a switched repository that is no bucket's.
    pub(crate) async fn open_history(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        access: Access,
    ) -> Result<Repository> {
        let repository = self.open_switched(caller, name, access).await?;
        if hold(|| self.catalog.has_keys(name, repository.id)).await? {
            return Err(CatalogError::OnlyKeys.into());
        }
        // Outside `hold`, which would keep the client waiting for the upgrade.
        self.store
            .metadata()
            .require_format(FormatLevel::FIVE)
            .await
            .map_err(CatalogError::from)?;
        Ok(repository)
    }

    /// The refs of a repository that has just been opened for git, by a linearizable read.
    pub async fn git_refs(&self, repository: &Repository) -> Result<Refs> {
        self.git_refs_among(repository, None).await
    }

    /// The same. If `only` one ref is needed, the others that lack git's objects are left out, and get no twins.
    pub(crate) async fn git_refs_among(
        &self,
        repository: &Repository,
        only: Option<&RefName>,
    ) -> Result<Refs> {
        let (catalog, id) = (&self.catalog, repository.id);
        let read = || async {
            let read = || async {
                tokio::try_join!(biased; catalog.git_refs(id), catalog.conventions(id))
            };
            loop {
                let ((mut refs, mut lacking), conventions) = read().await?;
                lacking.retain(|it| only.is_none_or(|name| it.name == *name));
                if let Some(upstream) = self.upstream().filter(|_| !lacking.is_empty()) {
                    // A twin never changes, so it would part old clones from their history for good.
                    let heads = Vec::from_iter(lacking.iter().map(|it| it.head.commit));
                    if !upstream.fetch_git(repository, &heads).await? {
                        return Err(Error::GitNotImported(repository.name.clone()));
                    }
                    // Annotated tags may have come with the objects.
                    if catalog.git_ids(id, &heads).await?.iter().any(Option::is_some) {
                        continue;
                    }
                }
                for it in lacking {
                    refs.push(catalog.make_twins(id, it).await?);
                }
                return Ok(Refs::new(refs, conventions.default_branch()));
            }
        };
        self.fail_if_deleted(repository, hold(read).await).await
    }

    /// Answers a step of a fetch.
    pub async fn git_fetch(
        &self,
        caller: &Caller,
        opened: &Repository,
        command: &Command<'_>,
    ) -> Result<Reply> {
        // Its client has decided how long the request took to arrive.
        let repository = &self.open_for_git(caller, &opened.name, Service::Fetch).await?;
        let was_squashed = hold(|| self.catalog.was_squashed(repository.id));
        let (refs, was_squashed) =
            tokio::try_join!(biased; self.git_refs(repository), was_squashed)?;
        let only_reached = was_squashed && !self.is_writer(caller, repository).await?;
        let objects = self.git_objects(repository);
        self.explain_by_deletion(
            repository,
            hold(|| objects.answer(command, &refs, only_reached)).await,
        )
        .await
    }

    /// Takes a push that has arrived whole. Returns each update's refusal, or `None` if it has been made.
    pub async fn git_push(
        &self,
        caller: &Caller,
        repository: &Repository,
        commands: &Commands,
        pack: Spool,
    ) -> Result<Vec<Option<String>>> {
        self.require_writer(caller, repository).await?;
        // A push may delete a branch, or drop its history.
        self.require_more_than_an_appeal(caller, repository).await?;
        let growth = match commands.updates.iter().all(|it| it.new.is_none()) {
            true => Growth::Removal,
            // `git rm` brings no more, and nor does a push that puts a branch back.
            false if pack.is_within(SMALL_PUSH_BYTES) => Growth::Tidying,
            false => Growth::Addition,
        };
        let push = self.take_push(caller, repository, commands, pack);
        self.store.with_room_for_history(repository.id, growth, push).await
    }

    async fn take_push(
        &self,
        caller: &Caller,
        repository: &Repository,
        commands: &Commands,
        pack: Spool,
    ) -> Result<Vec<Option<String>>> {
        let refs = self.git_refs(repository).await?;
        let (mut refusals, mut allowed, mut places) = (Vec::new(), Vec::new(), Vec::new());
        for (place, verdict) in refs.judge(&commands.updates).into_iter().enumerate() {
            match verdict {
                Ok(update) => {
                    places.extend(update.is_some().then_some(place));
                    allowed.extend(update);
                    refusals.push(None);
                }
                Err(refusal) => refusals.push(Some(words(refusal))),
            }
        }
        if commands.is_atomic && refusals.iter().any(Option::is_some) {
            places.into_iter().for_each(|it| refusals[it] = Some("another ref was refused".into()));
            return Ok(refusals);
        }
        if allowed.is_empty() {
            return Ok(refusals);
        }
        let stored = self.store_push(caller, repository, &refs, allowed, pack).await;
        let mut moves = self.explain_by_deletion(repository, stored).await?;
        if commands.is_atomic && GitRefMove::fitting(&moves) < moves.len() {
            return Err(GitError::TooMuch("100 refs if it is atomic").into());
        }
        // After a refusal the moves go one by one, so that each gets its own answer.
        let mut alone = 0;
        while !moves.is_empty() {
            let count = if alone > 0 { 1 } else { GitRefMove::fitting(&moves) };
            let moved = hold(|| self.catalog.move_git_refs(repository, &moves[..count])).await;
            let refusal = self.explain_by_deletion(repository, moved).await.err();
            let is_refused =
                |it: &Error| matches!(it.kind(), ErrorKind::Conflict | ErrorKind::Invalid);
            if count > 1 && !commands.is_atomic && refusal.as_ref().is_some_and(is_refused) {
                alone = count;
                continue;
            }
            let refusal = refusal.map(words);
            places.drain(..count).for_each(|place| refusals[place].clone_from(&refusal));
            moves.drain(..count);
            alone = alone.saturating_sub(1);
        }
        Ok(refusals)
    }

    async fn store_push(
        &self,
        caller: &Caller,
        repository: &Repository,
        refs: &Refs,
        updates: Vec<Allowed>,
        pack: Spool,
    ) -> Result<Vec<GitRefMove>> {
        let (objects, pack) = (self.git_objects(repository), pack.into_bytes()?);
        let push = hold(|| Push::check(objects, updates.clone(), pack.clone())).await?;
        if !push.only_tidies() {
            let nothing = std::future::ready(Ok::<_, Error>(()));
            self.store.with_room_for_history(repository.id, Growth::Addition, nothing).await?;
        }
        let sizes = push.inline_sizes();
        let mut room = hold(|| self.store.reserve(repository.id, &sizes)).await?;
        fault::gate("push-before-storing").await;
        let push = &Mutex::new(push);
        // The files keep their roots even if no ref moves.
        room.stake();
        repeat(|| async { Ok(push.lock().await.store().await?) }).await?;
        room.settle(true).await;
        let moves = hold(|| async { push.lock().await.moves(refs).await }).await?;
        self.require_writer(caller, repository).await.map(|()| moves)
    }

    fn git_objects(&self, repository: &Repository) -> Objects<'_> {
        Objects { catalog: &self.catalog, store: &self.store, repository: repository.id }
    }
}

/// The right that a service takes.
pub fn access(service: Service) -> Access {
    if service == Service::Push { Access::Write } else { Access::Read }
}

/// What git shows beside a ref that was not moved.
pub fn words(error: impl Into<Error>) -> String {
    match error.into() {
        Error::Catalog(CatalogError::NotUploaded(path)) => format!(
            "{path:?} has not been uploaded, or has been purged or pruned: upload it with `git lfs push --all`, or leave it out"
        ),
        error if error.kind() == ErrorKind::OutcomeUnknown => {
            "this may or may not have happened: fetch, and look before pushing again".into()
        }
        error => error.for_users(),
    }
}

impl From<GitError> for Error {
    fn from(error: GitError) -> Self {
        match error {
            GitError::Catalog(error) => error.into(),
            GitError::Store(error) => error.into(),
            error => Self::Git(error),
        }
    }
}
