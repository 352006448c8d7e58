//! The access checks. Every operation on a repository begins with one of them.
//!
//! To someone who may not read it, a repository looks exactly as if it did not exist.
//!
//! Until a repository switches, the legacy hub decides what its own tokens may do there.
//!
//! Invariant: a check uses the rights that the caller has at that moment. A client decides how
//! long its request takes to arrive, so those that it had at the start prove nothing.

use futures::TryFutureExt;
use futures::future::{Either, select};
use tessera_accounts::{Access, Caller, EncryptedToken, Origin, Token, TokenId};
use tessera_catalog::{
    Error as CatalogError, Located, Repository, RepositoryName, RepositoryRecord, Snapshot,
};
use tessera_metadata::Keys;
use tessera_runtime::ErrorKind;
use tessera_runtime::phase::{Phase, timed};
use tessera_store::RepositoryId;

use crate::retry::read_anew;
use crate::upstream::{Permit, Reads, Request, Side};
use crate::{Error, Hub, Result, Visibilities, hold};

/// The one repository that a request is about, and what it does there.
pub type RequestedAccess<'a> = (&'a RepositoryName, Access);

/// The token for which a pass or a URL was signed.
#[derive(Clone, Copy)]
pub(crate) struct Holder<'a>(pub(crate) TokenId, pub(crate) &'a EncryptedToken);

#[tessera_runtime::boxed]
impl Hub {
    /// Who is asking. A token that does not work counts as none, so that a stale one left in a
    /// user's home directory does not keep them from public files.
    ///
    /// This waits a while for all the trials of a new token, which a listing or a creation needs.
    pub async fn authenticate(&self, secret: Option<&str>) -> Result<Caller> {
        self.after_trials(self.authenticate_for(secret, None).await?).await
    }

    pub(crate) async fn after_trials(&self, caller: Caller) -> Result<Caller> {
        let Some(upstream) = self.upstream() else { return Ok(caller) };
        let waiting = hold(|| upstream.after_trials(Some(caller.clone())));
        Ok(timed(Phase::Token, Box::pin(waiting)).await?.unwrap_or_else(Caller::with_bad_token))
    }

    /// Who is asking, in a request about one repository, whose door makes any trial that it needs.
    /// If an `intent` is given, the caller must be used for nothing more.
    pub async fn authenticate_for(
        &self,
        secret: Option<&str>,
        intent: Option<RequestedAccess<'_>>,
    ) -> Result<Caller> {
        let Some(secret) = secret else { return Ok(Caller::anonymous()) };
        let caller = match self.upstream() {
            Some(upstream) => {
                timed(Phase::Token, hold(|| upstream.authenticate(secret, intent))).await?
            }
            None => hold(|| self.accounts.authenticate(secret)).await?,
        };
        Ok(caller.unwrap_or_else(Caller::with_bad_token))
    }

    /// Who is asking, unless that means waiting for a legacy token to be looked up or examined.
    /// A read may then be tried as an anonymous one, and repeated if that is refused. Where the name seems
    /// private, it is quicker to go straight to [`Self::authenticate_for`].
    pub async fn authenticate_if_known(
        &self,
        secret: Option<&str>,
        name: &RepositoryName,
    ) -> Result<Option<Caller>> {
        match (self.upstream(), secret) {
            (Some(upstream), Some(secret)) => {
                let visibilities = &self.visibilities;
                if !(visibilities.seems_public(name) || visibilities.seems_private(name)) {
                    // Either read leaves its answer in memory, or else is made again when it is needed.
                    let token = upstream.begin_authenticating(secret);
                    match select(token, Box::pin(self.guess_visibility(name))).await {
                        Either::Left(((), guess)) => guess.await,
                        Either::Right(_) if visibilities.seems_public(name) => {}
                        Either::Right(((), token)) => timed(Phase::Token, token).await,
                    }
                }
                if visibilities.seems_private(name) {
                    return Ok(None);
                }
                let may_read = !visibilities.seems_public(name);
                timed(Phase::Token, hold(|| upstream.authenticate_if_known(secret, may_read))).await
            }
            _ => self.authenticate(secret).await.map(Some),
        }
    }

    /// Must end before a read is answered without the token that came with it. That may never be shown again.
    pub async fn keep_if_new(&self, secret: Option<&str>) {
        if let Some((upstream, secret)) = self.upstream().zip(secret) {
            upstream.keep_if_new(secret).await;
        }
    }

    /// Notes whether a name's record would allow a read without a token. A failure leaves that unknown.
    async fn guess_visibility(&self, name: &RepositoryName) {
        if let Ok(Some(found)) = self.catalog.lookup(name).await {
            self.visibilities.note_record(&found);
        }
    }

    /// Which names could lately be read without a token.
    pub fn visibilities(&self) -> &Visibilities {
        &self.visibilities
    }

    /// A caller who was authenticated earlier, with the rights that they have now.
    pub(crate) async fn as_of_now(&self, caller: &Caller) -> Result<Caller> {
        self.as_of_now_for(caller, None).await
    }

    /// The same for a door. See [`Self::authenticate_for`].
    pub async fn as_of_now_for(
        &self,
        caller: &Caller,
        intent: Option<RequestedAccess<'_>>,
    ) -> Result<Caller> {
        if self.accounts.is_current(caller) {
            return Ok(caller.clone());
        }
        if caller.secret().is_some() {
            return Box::pin(self.authenticate_for(caller.secret(), intent)).await;
        }
        let found = Box::pin(hold(|| self.accounts.caller(caller.token_id()))).await?;
        Ok(found.unwrap_or_else(Caller::with_bad_token))
    }

    /// Opens a repository for a deletion, a purge or its publication. None of those can be undone, so
    /// no earlier yes of the legacy hub's will do.
    pub(crate) async fn open_irrevocably(
        &self,
        caller: &Caller,
        name: &RepositoryName,
    ) -> Result<Repository> {
        let opened = self.open(caller, name, Access::Write).await?;
        let Some(upstream) = self.upstream() else { return Ok(opened) };
        self.require_more_than_an_appeal(caller, &opened).await?;
        self.confirm_token(caller, &opened).await?;
        upstream.forget_permit_to_write(caller.token_id(), opened.id);
        self.admit(caller, name, Some(opened), Access::Write).await
    }

    /// Makes the legacy hub say anew what one of its tokens may do, so that the next check uses that.
    pub(crate) async fn confirm_token(&self, caller: &Caller, opened: &Repository) -> Result<()> {
        let Some(upstream) = self.upstream() else { return Ok(()) };
        let is_confirmed = Box::pin(hold(|| upstream.confirm_token(caller, opened))).await?;
        is_confirmed.then_some(()).ok_or(Error::TokenUnconfirmed)
    }

    /// Refuses unless the caller may still write to a repository that was opened earlier.
    pub async fn require_writer(&self, caller: &Caller, opened: &Repository) -> Result<()> {
        self.admit(caller, &opened.name, Some(opened.clone()), Access::Write).await.map(drop)
    }

    /// The repository of that name, if the caller has this access to it. Either side may have
    /// authority over it.
    pub async fn open(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        access: Access,
    ) -> Result<Repository> {
        self.open_found(caller, name, hold(|| self.catalog.lookup(name)).await?, access).await
    }

    /// Opens a repository for a step of an upload, and reads some of its records, usually in the same
    /// call. The next steps of that upload then need not read the name's record again.
    pub(crate) async fn open_to_upload<K: Keys>(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        keys: impl Fn(RepositoryId) -> K,
    ) -> Result<(Repository, K::Records)> {
        let sighting = self.served.now();
        let (found, guessed) = hold(|| self.catalog.lookup_with(name, &keys)).await?;
        let opened = self.open_found(caller, name, found, Access::Write).await?;
        self.served.admit(caller.token_id(), &opened, sighting);
        let records = match guessed.filter(|(id, _)| *id == opened.id) {
            Some((_, records)) => records,
            None => {
                // The name's key is there in case the caller has none.
                let read = || {
                    self.store
                        .metadata()
                        .get_together((self.catalog.name_key(name), keys(opened.id)))
                };
                hold(|| read().err_into::<CatalogError>()).await?.1
            }
        };
        Ok((opened, records))
    }

    pub(crate) async fn open_found(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        mut found: Option<Repository>,
        access: Access,
    ) -> Result<Repository> {
        if let Some(upstream) = self.upstream_for(found.as_ref())? {
            let confirm = || match access {
                Access::Read => upstream.confirm(name, found.clone()),
                Access::Write => upstream.confirm_to_write(name, found.clone()),
            };
            let confirmed = hold(confirm).await;
            found = self.conceal_lack_of_room(caller, name, confirmed).await?;
        }
        self.admit(caller, name, found, access).await
    }

    /// Only a name that exists needs room for its record. So that there is none is told only to someone
    /// who may know that it exists.
    pub async fn conceal_lack_of_room<T>(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        outcome: Result<T>,
    ) -> Result<T> {
        let is_full = outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::Full);
        if let Some(upstream) = self.upstream().filter(|_| is_full) {
            let theirs = Box::pin(hold(|| upstream.would_record(name))).await?;
            if theirs.as_ref().is_none_or(|it| it.private) {
                Box::pin(self.admit(caller, name, theirs, Access::Read)).await?;
            }
        }
        outcome
    }

    /// Refuses unless the caller may see `found`, and has this access to it.
    pub async fn admit(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        mut found: Option<Repository>,
        access: Access,
    ) -> Result<Repository> {
        let caller = &self.as_of_now_for(caller, Some((name, access))).await?;
        if access == Access::Write {
            require_recorded(caller)?;
        }
        // Before the start, opening a repository confirms its record.
        if let Some(unconfirmed) = found.take_if(|it| it.seen_since_start) {
            found = Some(self.recheck_if_public(caller, unconfirmed).await?);
        }
        let is_for_the_hub = |it: &&Repository| {
            !it.deleted
                && !it.authority.is_switched()
                && caller.relies_on_legacy_hub(access, &name.to_string(), origin_of(it))
        };
        let Some((repository, upstream)) =
            found.as_ref().filter(is_for_the_hub).zip(self.upstream())
        else {
            return self.admit_here(caller, name, found, access).await;
        };
        tessera_runtime::fault::gate("admit-before-asking").await;
        let is_restricted = repository.private || repository.gated;
        // The hub also refuses whatever is asked about a repository that it no longer has. Its name may
        // by now be another incarnation's, of which that refusal says nothing.
        let unless_gone = async |refusal| {
            let now = hold(|| upstream.confirm_afresh(name, Some(repository.clone()))).await?;
            let is_there = now.is_some_and(|now| now.id == repository.id && !now.deleted);
            Err(if is_there { refusal } else { hidden(caller, name) })
        };
        // A refusal to write is told only to someone who may read.
        for asked in [Access::Write, Access::Read] {
            let permit = match asked {
                Access::Write if access == Access::Read => continue,
                Access::Write
                    if !self.hub_may_let_write(caller, name, origin_of(repository)).await? =>
                {
                    continue;
                }
                Access::Read if !is_restricted => Permit::Granted,
                _ => hold(|| upstream.permit(caller, repository, asked)).await?,
            };
            match permit {
                Permit::Granted if asked == access => return Ok(repository.clone()),
                Permit::Granted => {
                    return unless_gone(Error::MayNotWrite(name.clone())).await;
                }
                Permit::Refused => {}
                Permit::Unasked => return Err(Error::TokenNotShown),
                Permit::Ours(now) => {
                    let same = Some(*now).filter(|now| now.id == repository.id);
                    return self.admit_here(caller, name, same, access).await;
                }
            }
        }
        match repository.private {
            true => Err(hidden(caller, name)),
            false => unless_gone(refusal_to_read(caller, repository)).await,
        }
    }

    /// Whether the legacy hub's yes to a write would count. What it has said or shown of a role is only a guess
    /// about one repository, but a limit of the operator's stands.
    pub(crate) async fn hub_may_let_write(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        origin: Origin,
    ) -> Result<bool> {
        let name = name.to_string();
        Ok(caller.may_at_most(Access::Write, &name, origin)
            || caller.relies_on_legacy_hub(Access::Write, &name, origin)
                && !(caller.has_lowered_role() || caller.is_provisional())
                && !hold(|| self.accounts.has_ceiling(caller.token_id())).await?)
    }

    /// Like [`Self::admit`], where Tessera has authority. A legacy token must have been tried there.
    pub(crate) async fn admit_here(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        found: Option<Repository>,
        access: Access,
    ) -> Result<Repository> {
        // Since a new token was let in, the name may have passed to a repository that the hub cannot speak for.
        let is_beyond_the_hub =
            found.as_ref().is_some_and(|it| !it.deleted && !follows_the_hub(it));
        let mut caller = match caller.is_provisional() && is_beyond_the_hub {
            true => Box::pin(self.authenticate_for(caller.secret(), None)).await?,
            false => caller.clone(),
        };
        let refused =
            found.clone().filter(|_| caller.token().is_some_and(|it| it.adoption.is_some()));
        let repository = match (admit_by_our_rules(&caller, name, found, access), refused) {
            (Err(refusal), Some(found)) if refusal.is_refusal() && !found.deleted => {
                let is_made_here = access == Access::Write && !found.is_from_the_hub();
                match is_made_here {
                    true => caller = self.reconsidered(&caller, name).await?.ok_or(refusal)?,
                    false => return self.appeal(&caller, (found, access), refusal).await,
                }
                admit_by_our_rules(&caller, name, Some(found), access)?
            }
            (admitted, _) => admitted?,
        };
        let caller = &caller;
        let (caller, repository) = match self.recheck(caller, &repository, access).await? {
            Some(now) => (now.clone(), admit_by_our_rules(&now, name, Some(repository), access)?),
            None => (caller.clone(), repository),
        };
        let caller = &caller;
        if !awaits_trial(caller, &repository, access) {
            return Ok(repository);
        }
        let Some(upstream) = self.upstream() else {
            return Err(match awaits_trial(caller, &repository, Access::Read) {
                true => hidden(caller, name),
                false => refusal_to_write(caller, name),
            });
        };
        let trial = hold(|| upstream.try_for_request(caller, &repository, access));
        let is_let_in = timed(Phase::Token, Box::pin(trial)).await?;
        if is_let_in == Some(true) {
            return Ok(repository);
        }
        let caller = &self.as_of_now_for(caller, Some((name, access))).await?;
        let repository = admit_by_our_rules(caller, name, Some(repository), access)?;
        if !awaits_trial(caller, &repository, access) {
            return Ok(repository);
        }
        match is_let_in {
            None => Err(Error::TokenUntried),
            Some(_) if !caller.token().is_some_and(Token::has_single_losses) => {
                Err(Error::TokenNotLetIn)
            }
            Some(_) if access == Access::Read => Err(hidden(caller, name)),
            // A refusal to write is told only to someone who may read.
            Some(_) => Box::pin(self.admit_here(caller, name, Some(repository), Access::Read))
                .await
                .and(Err(refusal_to_write(caller, name))),
        }
    }

    /// The caller's rights as they are now, if this access rests on a trial and the legacy hub has since refused it.
    async fn recheck(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<Option<Caller>> {
        let rests_on_a_trial = || {
            (repository.private || access == Access::Write)
                && repository.authority.is_switched()
                && repository.grants.is_none()
                && caller.depends_on_trials(access, repository.name.owner(), origin_of(repository))
                && !awaits_trial(caller, repository, access)
        };
        let Some(upstream) = self.upstream().filter(|_| rests_on_a_trial()) else {
            return Ok(None);
        };
        let asking = hold(|| upstream.recheck_right(caller, repository, access));
        if !timed(Phase::Token, Box::pin(asking)).await? {
            return Ok(None);
        }
        self.as_of_now_for(caller, Some((&repository.name, access))).await.map(Some)
    }

    /// Whether a listing may show a private repository to the caller. While their token's trials are
    /// under way that is not known, and a listing without it would be a wrong answer.
    pub async fn may_list(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        origin: Origin,
        switched: Option<&Repository>,
    ) -> Result<bool> {
        let name = name.to_string();
        if let Some(grants) = switched.and_then(|it| it.grants.as_ref()) {
            return Ok(caller.may_with(grants, Access::Read, &name, origin));
        }
        let is_under_way =
            switched.is_some() && caller.awaits_trial(Access::Read, &name, Origin::Here);
        match caller.may(Access::Read, &name, origin) {
            true if is_under_way && self.upstream().is_some() => Err(Error::TokenUntried),
            true if let Some(it) = switched => self.passes_trial(caller, it, Access::Read).await,
            may => Ok(may),
        }
    }

    /// Whether no missing trial keeps the caller from this access, for an answer that may leave the repository
    /// out. Where every token has yet to be tried, that would be a wrong answer, so the legacy hub is asked.
    pub(crate) async fn passes_trial(
        &self,
        caller: &Caller,
        repository: &Repository,
        access: Access,
    ) -> Result<bool> {
        if !is_untried(caller, &repository.name, repository, access) {
            return Ok(true);
        }
        let Some(upstream) = self.upstream().filter(|_| repository.awaits_trials) else {
            return Ok(false);
        };
        let trial = hold(|| upstream.try_for_request(caller, repository, access));
        timed(Phase::Token, Box::pin(trial)).await?.ok_or(Error::TokenUntried)
    }

    /// Waits until the legacy tokens have been tried on a private repository whose files are to go into one that
    /// counts as made here. The hub cannot be asked about that one, so any limit must be on record first.
    pub(crate) async fn until_swept(&self, source: &Repository) -> Result<()> {
        if !(source.private && source.awaits_trials) || self.upstream().is_none() {
            return Ok(());
        }
        tessera_runtime::fault::gate("copy-before-sweep").await;
        Box::pin(hold(|| async {
            match self.catalog.find(source.id).await?.is_some_and(|it| it.awaits_trials) {
                true => Err(Error::Unswept(source.name.clone())),
                false => Ok(()),
            }
        }))
        .await
    }

    /// The record, corrected if the caller relies on its being public and the legacy hub has
    /// restricted it since.
    async fn recheck_if_public(&self, caller: &Caller, found: Repository) -> Result<Repository> {
        let relies_on_being_public = |it: &Repository| {
            let is_public = !(it.deleted || it.authority.is_switched() || it.private || it.gated);
            is_public && !may(caller, Access::Read, it)
        };
        match self.upstream().filter(|_| relies_on_being_public(&found)) {
            Some(upstream) => {
                hold(|| upstream.recheck_visibility(caller.token_id(), found.clone())).await
            }
            None => Ok(found),
        }
    }

    /// The present rights of the token for which something was signed. A legacy token is checked
    /// with the legacy hub just as if the request had shown it.
    pub(crate) async fn recognise(
        &self,
        Holder(id, sealed): Holder<'_>,
        intent: Option<RequestedAccess<'_>>,
    ) -> Result<Caller> {
        let caller = match self.upstream().zip(self.signer.unseal(id, sealed)) {
            Some((upstream, secret)) => {
                timed(Phase::Token, hold(|| upstream.authenticate(&secret, intent))).await?
            }
            None => hold(|| self.accounts.caller(id)).await?,
        };
        caller.ok_or(Error::RightsEnded)
    }

    /// Checks again a right that was granted earlier and signed: the token must still work, the
    /// incarnation must still exist, and the one must still have this access to the other.
    pub(crate) async fn reopen(
        &self,
        holder: Holder<'_>,
        id: RepositoryId,
        access: Access,
    ) -> Result<Repository> {
        Ok(self.readmit(holder, self.find_signed_for(id).await?, access).await?.0)
    }

    /// The incarnation that has this one's files: itself, or its heir if it has been renamed.
    pub(crate) async fn after_renames(&self, id: RepositoryId) -> Result<RepositoryId> {
        Ok(hold(|| self.catalog.renamed_to(id)).await?.map_or(id, |heir| heir.id))
    }

    pub(crate) async fn find_signed_for(&self, id: RepositoryId) -> Result<Repository> {
        let mut found = hold(|| self.catalog.find(id)).await?;
        if let (None, Some(upstream)) = (&found, self.upstream()) {
            found = hold(|| upstream.bring_back(id)).await?;
        }
        found.ok_or(Error::RightsEnded)
    }

    /// Like [`Self::reopen`] for writing, but content with a record that was seen a moment ago, if
    /// that `suffices`. The store refuses every write to an incarnation that has been deleted since.
    pub(crate) async fn reopen_to_upload(
        &self,
        holder: Holder<'_>,
        id: RepositoryId,
        suffices: fn(&Repository) -> bool,
    ) -> Result<Repository> {
        if let Some(found) = self.served.admitted(holder.0, id).filter(suffices)
            && let Ok((repository, _)) = self.readmit(holder, found, Access::Write).await
        {
            return Ok(repository);
        }
        let sighting = self.served.now();
        let repository = self.reopen(holder, id, Access::Write).await?;
        self.served.admit(holder.0, &repository, sighting);
        Ok(repository)
    }

    /// Like [`Self::reopen`] for making a root, which is acknowledged whatever deletion follows. So
    /// one that has already happened on the legacy hub, behind our back, must be noticed now.
    pub(crate) async fn reopen_to_store(
        &self,
        holder: Holder<'_>,
        id: RepositoryId,
    ) -> Result<Repository> {
        let repository = self.reopen_to_upload(holder, id, |it| it.authority.is_switched()).await?;
        let Some(upstream) = self.upstream_for(Some(&repository))? else {
            return Ok(repository);
        };
        let confirm = || upstream.confirm(&repository.name, Some(repository.clone()));
        hold(confirm).await?.filter(|now| now.id == id && !now.deleted).ok_or(Error::RightsEnded)
    }

    /// Like [`Self::reopen`] for reading, but content with a record that was seen a moment ago.
    pub(crate) async fn reopen_to_download(
        &self,
        holder: Holder<'_>,
        id: RepositoryId,
    ) -> Result<(Repository, Caller)> {
        let found = match self.served.admitted(holder.0, id) {
            Some(found) => found,
            None if let Some(name) = hold(|| self.catalog.name_of(id)).await? => {
                let caller = Box::pin(self.recognise(holder, Some((&name, Access::Read))));
                let sighting = self.served.now();
                let (found, caller) = futures::try_join!(self.find_signed_for(id), caller)?;
                // The fetches that follow are judged by it too.
                self.served.saw_record(&found, sighting);
                match self.readmit_as(caller, found, Access::Read).await {
                    // An examination of the token may have changed the record since it was read.
                    Err(Error::RightsEnded) => self.find_signed_for(id).await?,
                    admitted => return admitted,
                }
            }
            None => self.find_signed_for(id).await?,
        };
        self.readmit(holder, found, Access::Read).await
    }

    pub(crate) async fn readmit(
        &self,
        holder: Holder<'_>,
        found: Repository,
        access: Access,
    ) -> Result<(Repository, Caller)> {
        let caller = self.recognise(holder, Some((&found.name, access))).await?;
        self.readmit_as(caller, found, access).await
    }

    pub(crate) async fn readmit_as(
        &self,
        caller: Caller,
        mut found: Repository,
        access: Access,
    ) -> Result<(Repository, Caller)> {
        if access == Access::Read && !found.seen_since_start {
            // Nothing has confirmed this record, and the pass may be hours old.
            found = self.recheck_if_public(&caller, found).await?;
        }
        let admitted = self.admit(&caller, &found.name.clone(), Some(found), access).await;
        admitted
            .map(|repository| (repository, caller))
            .map_err(|error| if error.is_refusal() { Error::RightsEnded } else { error })
    }

    /// Whether a token that was shown earlier may read an incarnation now.
    pub(crate) async fn may_read(&self, holder: Holder<'_>, id: RepositoryId) -> Result<bool> {
        let reopening = async {
            let (found, no_token) = (self.find_signed_for(id).await?, EncryptedToken::default());
            // The legacy hub cannot confirm a token in a public repository, so it would be examined.
            let anybody = Holder(TokenId::ANONYMOUS, &no_token);
            if !(found.private || found.gated)
                && Box::pin(self.readmit(anybody, found.clone(), Access::Read)).await.is_ok()
            {
                return Ok(());
            }
            self.readmit(holder, found, Access::Read).await.map(drop)
        };
        match reopening.await {
            Err(Error::RightsEnded) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Answers a question about a revision: `there` if the legacy hub has authority, or else `here`.
    pub(crate) async fn read_at<'a, T, F, G>(
        &'a self,
        caller: &'a Caller,
        place: (&'a RepositoryName, &str),
        access: Access,
        there: impl Fn(&'a dyn Reads, Request<'a>) -> F,
        here: impl Fn(Repository, Snapshot) -> G,
    ) -> Result<T>
    where
        F: Future<Output = Result<Option<T>>>,
        G: Future<Output = Result<T>>,
    {
        read_anew(|| async {
            match self.open_at(caller, place, access, &there).await? {
                Side::There(answer) => Ok(answer),
                Side::Here((repository, snapshot)) => {
                    self.fail_if_deleted(&repository, here(repository.clone(), snapshot).await)
                        .await
                }
            }
        })
        .await
    }

    /// Opens a repository at a revision, with one read, or has the legacy hub answer `question`.
    pub(crate) async fn open_at<'a, T, F>(
        &'a self,
        caller: &'a Caller,
        (name, revision): (&'a RepositoryName, &str),
        access: Access,
        question: impl Fn(&'a dyn Reads, Request<'a>) -> F,
    ) -> Result<Side<T, (Repository, Snapshot)>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        let located = self.look((caller, access), (name, revision), "").await?.located;
        self.open_located(caller, (name, revision), access, question, located).await
    }

    /// The same, once that read has been made.
    pub(crate) async fn open_located<'a, T, F>(
        &'a self,
        caller: &'a Caller,
        (name, revision): (&'a RepositoryName, &str),
        access: Access,
        question: impl Fn(&'a dyn Reads, Request<'a>) -> F,
        mut located: Option<Located>,
    ) -> Result<Side<T, (Repository, Snapshot)>>
    where
        F: Future<Output = Result<Option<T>>>,
    {
        let seen = located.as_ref().map(|located| &located.repository);
        if let Some(upstream) = self.upstream_for(seen)? {
            let request = Request { hub: self, caller, name, seen: seen.cloned(), access };
            if let Some(answer) = question(upstream, request).await? {
                return Ok(Side::There(answer));
            }
            // If it is not switched, it stood for nothing a moment ago.
            located = hold(|| self.catalog.locate(name, revision)).await?;
            located = located.filter(|located| located.repository.authority.is_switched());
        }
        let (found, snapshot) =
            located.map(|located| (located.repository, located.snapshot)).unzip();
        let repository = self
            .admit_here(
                &self.as_of_now_for(caller, Some((name, access))).await?,
                name,
                found,
                access,
            )
            .await?;
        let missing = || CatalogError::RevisionNotFound(revision.chars().take(255).collect());
        let mut snapshot = snapshot.flatten();
        if let Some(by_id) = snapshot.filter(|it| access == Access::Read && it.may_be_dropped())
            && !self.may_see(caller, &repository, &by_id).await?
        {
            snapshot = None;
        }
        let snapshot = snapshot.ok_or_else(|| missing().into());
        let snapshot = self.explain_by_deletion(&repository, snapshot).await?;
        Ok(Side::Here((repository, snapshot)))
    }

    /// Like [`Self::read_at`], for a question about the repository as a whole.
    pub(crate) async fn read_repository<'a, T, F, G>(
        &'a self,
        caller: &'a Caller,
        name: &'a RepositoryName,
        there: impl Fn(&'a dyn Reads, Request<'a>) -> F,
        here: impl FnOnce(RepositoryId) -> G,
    ) -> Result<T>
    where
        F: Future<Output = Result<Option<T>>>,
        G: Future<Output = Result<T>>,
    {
        let mut found = hold(|| self.catalog.lookup(name)).await?;
        if let Some(upstream) = self.upstream_for(found.as_ref())? {
            let request = Request { hub: self, caller, name, seen: found, access: Access::Read };
            if let Some(answer) = there(upstream, request).await? {
                return Ok(answer);
            }
            found = hold(|| self.catalog.lookup(name)).await?;
        }
        let found = found.filter(|found| found.authority.is_switched());
        let repository = self
            .admit_here(
                &self.as_of_now_for(caller, Some((name, Access::Read))).await?,
                name,
                found,
                Access::Read,
            )
            .await?;
        self.fail_if_deleted(&repository, here(repository.id).await).await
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

/// Whether legacy tokens have the rights in a repository that the legacy hub gives them there.
pub fn follows_the_hub(record: &RepositoryRecord) -> bool {
    record.authority.legacy_id().is_some() && record.grants.is_none() && !record.is_rescued
}

pub(crate) fn awaits_trial(caller: &Caller, repository: &Repository, access: Access) -> bool {
    (repository.private || access == Access::Write)
        && repository.authority.is_switched()
        && is_untried(caller, &repository.name, repository, access)
}

fn is_untried(
    caller: &Caller,
    name: &RepositoryName,
    record: &RepositoryRecord,
    access: Access,
) -> bool {
    if record.grants.is_some() {
        return false;
    }
    let origin = origin_of(record);
    let theirs = record.on_the_hub.as_ref().filter(|_| record.keeps_hub_rights);
    let name = theirs.map_or(name, |it| &it.0);
    let is_untried_in_source = record.taken_from.as_ref().is_some_and(|source| {
        caller.awaits_trial(Access::Read, &source.to_string(), Origin::Legacy)
    });
    caller.awaits_trial(access, &name.to_string(), origin)
        || (record.awaits_trials || is_untried_in_source)
            && caller.depends_on_trials(access, name.owner(), origin)
        || record.is_rescued && caller.is_untried_in_rescued(access, name.owner(), origin)
}

/// Whether the caller's stored rights give this access to a repository, even if it is private.
pub(crate) fn may(caller: &Caller, access: Access, repository: &Repository) -> bool {
    let (name, origin) = (repository.name.to_string(), origin_of(repository));
    match &repository.grants {
        Some(grants) => caller.may_with(grants, access, &name, origin),
        None => caller.may(access, &name, origin),
    }
}

/// Judges by the caller's stored rights alone. Only its owners pass a repository's gate.
pub(crate) fn admit_by_our_rules(
    caller: &Caller,
    name: &RepositoryName,
    found: Option<Repository>,
    access: Access,
) -> Result<Repository> {
    let repository = found.filter(|found| !found.deleted).ok_or_else(|| hidden(caller, name))?;
    let may = |access| may(caller, access, &repository);
    if (repository.private || repository.gated) && !may(Access::Read) {
        require_recorded(caller)?;
        return Err(refusal_to_read(caller, &repository));
    }
    if access == Access::Write && !may(access) {
        return Err(refusal_to_write(caller, name));
    }
    Ok(repository)
}

/// Refuses unless the caller may make a repository of this name here, whether or not it is in use.
pub(crate) fn admit_writer(caller: &Caller, name: &RepositoryName) -> Result<()> {
    match caller.may(Access::Write, &name.to_string(), Origin::Here) {
        true if caller.awaits_trial(Access::Write, &name.to_string(), Origin::Here) => {
            Err(Error::TokenUntried)
        }
        true => Ok(()),
        false => Err(refusal_to_write(caller, name)),
    }
}

/// Whether the caller's stored rights let them see a repository.
pub(crate) fn is_visible(caller: &Caller, repository: &Repository) -> bool {
    !repository.deleted && (!repository.private || may(caller, Access::Read, repository))
}

/// Whose accounts have rights in a repository: ours, the legacy hub's or both.
pub fn origin_of(record: &RepositoryRecord) -> Origin {
    match record.is_from_the_hub() {
        false => Origin::Here,
        true if record.made_for_local => Origin::Both,
        true => Origin::Legacy,
    }
}

fn refusal_to_read(caller: &Caller, repository: &Repository) -> Error {
    match repository.private {
        true => hidden(caller, &repository.name),
        false => Error::Gated { name: repository.name.clone(), anonymous: caller.is_anonymous() },
    }
}

fn refusal_to_write(caller: &Caller, name: &RepositoryName) -> Error {
    match caller.is_anonymous() {
        true => Error::TokenNeeded,
        false if caller.is_unrecorded() => Error::TokenUnrecorded,
        false => Error::MayNotWrite(name.clone()),
    }
}

/// Refuses a caller whose rights here are not known, rather than answer as if they had none.
pub(crate) fn require_recorded(caller: &Caller) -> Result<()> {
    (!caller.is_unrecorded()).then_some(()).ok_or(Error::TokenUnrecorded)
}

/// What someone is told of a repository that does not exist, or that they may not see.
pub fn hidden(caller: &Caller, name: &RepositoryName) -> Error {
    match caller.is_anonymous() {
        // "Not found" would pass for success with a client that only wants the repository gone.
        true if caller.has_bad_token() => Error::BadToken,
        true => Error::HiddenFromAnonymous(name.clone()),
        false if caller.is_unrecorded() => Error::TokenUnrecorded,
        false => CatalogError::RepositoryNotFound(name.clone()).into(),
    }
}
