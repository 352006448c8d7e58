//! Making, changing, deleting and listing repositories.

use futures::future::BoxFuture;
use tessera_accounts::{Access, Caller, Origin};
use tessera_catalog::{Catalog, Error as CatalogError, Head, Kind, Repository, RepositoryName};

use crate::access::{admit_writer, origin_of, require_recorded};
use crate::removal_log::requester;
use crate::upstream::{Creation, Write};
use crate::{Error, Hub, Page, Result, Revocation, RevokedRightsLog, Summary, hold};
use tessera_store::{Growth, Removed, Store};

/// How many records a listing reads at a time.
const RECORDS_AT_ONCE: usize = 1000;

/// Which repositories to list.
#[derive(Clone, Debug)]
pub struct Filter {
    /// Models or datasets.
    pub kind: Kind,
    /// Only this account's.
    pub owner: Option<String>,
    /// Only those with each of these texts in their `OWNER/NAME`, in either case.
    pub search: Vec<String>,
    /// Only those that are gated, or only those that are not.
    pub gated: Option<bool>,
}

impl Filter {
    /// Whether a name has each text of `search`.
    pub fn finds(&self, name: &RepositoryName) -> bool {
        let name = name.owner_and_name().to_lowercase();
        self.search.iter().all(|text| name.contains(&text.to_lowercase()))
    }
}

#[tessera_runtime::boxed]
impl Hub {
    /// Makes a repository, whose `main` has one empty commit.
    ///
    /// If `private` is not given, the owner's default applies.
    pub async fn create_repository(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        private: Option<bool>,
    ) -> Result<Repository> {
        self.create(caller, name, &Creation { private, ..Creation::default() }).await
    }

    /// The same, with whatever else the legacy hub can do for as long as repositories are made there.
    pub async fn create(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        creation: &Creation,
    ) -> Result<Repository> {
        let caller = &self.as_creator(caller, name).await?;
        // Any other token's creation is sent with the operator's, whose rights an option could use.
        if caller.token().is_none_or(|it| it.adoption.is_none()) {
            require_plain(creation)?;
        }
        if let Err(refusal) = admit_writer(caller, name) {
            // The legacy hub judges its own token, for as long as repositories are made there.
            let is_for_the_hub = match self.upstream() {
                Some(upstream)
                    if caller.may_at_most(Access::Read, &name.to_string(), Origin::Legacy)
                        && self.hub_may_let_write(caller, name, Origin::Legacy).await? =>
                {
                    !hold(|| upstream.is_started()).await?
                }
                _ => false,
            };
            if !is_for_the_hub {
                return Err(refusal);
            }
        }
        if let Some(upstream) = self.upstream()
            && let Some(repository) = upstream.create(self, caller, name, creation).await?
        {
            if caller.acts_for_local(name.owner()) {
                hold(|| self.catalog.note_made_for_local(&repository)).await?;
            }
            return Ok(repository);
        }
        admit_writer(caller, name)?;
        self.refuse_to_hide(name).await?;
        require_plain(creation)?;
        self.settle_owner(caller, name.owner()).await?;
        let id = self.catalog.new_id(name);
        let private = match creation.private {
            Some(private) => private,
            None => self.may_default_to_private(caller, name.owner()).await?,
        };
        // `hf upload` creates its repository first, and would publish what was meant for the one that had this name.
        if !private && self.leads_to_private(caller, name).await? {
            return Err(Error::OldNameOfPrivate);
        }
        let create = hold(|| self.catalog.create(name, id, private, caller.name()));
        let made = self.store.with_room_for_history(id, Growth::Addition, Box::pin(create)).await?;
        // If this fails, the repository hides the old name, and its deletion ends it.
        self.catalog.reuse_old_name(name).await.ok();
        Ok(made)
    }

    /// Whether a private repository has had this name. A token that is limited to the name cannot see where it leads.
    async fn leads_to_private(&self, caller: &Caller, name: &RepositoryName) -> Result<bool> {
        let mut heir = None;
        if let Some(last) = hold(|| self.catalog.lookup(name)).await? {
            heir = hold(|| self.catalog.renamed_to(last.id)).await?;
        }
        if heir.is_none()
            && let Some(new) = self.new_name(caller, name).await?
        {
            heir = hold(|| self.catalog.lookup(&new)).await?;
        }
        Ok(heir.is_some_and(|it| it.private && !it.deleted))
    }

    /// Makes the repository of a bucket, which the legacy hub never hears of. It checks nobody's rights.
    pub async fn create_for_keys(&self, name: &RepositoryName) -> Result<Repository> {
        let seen = self.catalog.lookup(name).await?;
        if let Some(upstream) = self.upstream_for(seen.as_ref())? {
            // If the legacy hub has the name, this records that.
            upstream.confirm(name, seen).await?;
        }
        self.refuse_to_hide(name).await?;
        Ok(self.catalog.create_for_keys(name, self.catalog.new_id(name), None).await?)
    }

    /// Refuses a name for a new repository if it is in use, or might hide another.
    async fn refuse_to_hide(&self, name: &RepositoryName) -> Result<()> {
        // Clients create a repository before each upload, and go on only after this refusal. So it
        // comes before the others, and before anything is decided about the owner's name.
        self.require_unused(name).await?;
        // It would hide a legacy repository of this name, if the store has just been given a hub.
        if self.upstream().is_none()
            && let Some(records) = &self.takeover_records
            && hold(|| records.needs_upstream()).await?
        {
            return Err(Error::NoLegacyHub);
        }
        Ok(())
    }

    /// Deletes a repository and all its files.
    pub async fn delete_repository(&self, caller: &Caller, name: &RepositoryName) -> Result<()> {
        let opened = self.open_irrevocably(caller, name).await?;
        hold(|| self.catalog.require_deletable(name, opened.id)).await?;
        let opened = opened.as_on_the_hub();
        if let Some(upstream) = self.upstream() {
            hold(|| upstream.settle_old_names(&opened)).await?;
        }
        let now = self.open(caller, name, Access::Write).await?;
        let (mut was_first, mut gone) = (true, (now.clone(), Removed::LegacyRepository));
        if let Some(repository) = self.forward_write(caller, now, Write::Delete).await? {
            hold(|| self.catalog.reuse_old_name(&repository.name)).await?;
            was_first = self.catalog.delete(&repository).await?;
            gone = (repository, Removed::Repository);
        }
        let deleted = match &self.takeover_records {
            Some(records) => hold(|| records.delete_old_copies(&opened)).await,
            None => Ok(()),
        };
        let (by, forgotten) = (requester(caller), self.served.forget_everywhere(opened.id));
        futures::join!(self.log_removal((&gone.0, &by), gone.1), forgotten).0.and(deleted)?;
        was_first.then_some(()).ok_or_else(|| CatalogError::RepositoryNotFound(name.clone()).into())
    }

    /// Hides or publishes a repository.
    pub async fn set_private(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        private: bool,
    ) -> Result<()> {
        let repository = self.open_switched(caller, name, Access::Write).await?;
        self.require_more_than_an_appeal(caller, &repository).await?;
        if !private {
            if hold(|| self.catalog.has_keys(name, repository.id)).await? {
                return Err(CatalogError::OnlyKeys.into());
            }
            let repository = self.open_irrevocably(caller, name).await?;
            return hold(|| self.catalog.set_private(&repository, false)).await;
        }
        let forget = self.served.forget_everywhere(repository.id);
        hide_for_good((&self.store, &self.catalog), &repository, Box::pin(forget)).await
    }

    /// Up to `limit` of the repositories that the caller may see.
    pub async fn list_repositories(
        &self,
        caller: &Caller,
        filter: &Filter,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Page<Summary>> {
        require_recorded(caller)?;
        let both = match self.upstream() {
            Some(upstream) => upstream.list(self, caller, filter, cursor, limit).await?,
            None => None,
        };
        let mut page = match both {
            Some(page) => page,
            None => self.list_here(caller, filter, |_| true, cursor, limit).await?,
        };
        if filter.gated.is_some() {
            if let Some(unknown) = page.items.iter().find(|it| it.gated.is_none()) {
                return Err(Error::NotYetSwitched(unknown.name.clone()));
            }
            page.items.retain(|it| it.gated == filter.gated);
        }
        Ok(page)
    }

    /// The same, from the catalog alone, and only those that are `wanted`.
    pub async fn list_here(
        &self,
        caller: &Caller,
        filter: &Filter,
        wanted: fn(&Repository) -> bool,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<Page<Summary>> {
        let after = cursor.map(|cursor| RepositoryName::within(filter.kind, cursor)).transpose();
        let mut after = after.map_err(|_| CatalogError::InvalidCursor)?;
        // A cursor is the last name that was shown, never the last that was read, which may be
        // private. So this goes on until the page is full, however many it must pass over.
        let mut shown = Vec::new();
        while shown.len() <= limit {
            let asked = if after.is_some() { RECORDS_AT_ONCE } else { limit + 1 };
            let read = self
                .catalog
                .list(filter.kind, filter.owner.as_deref(), after.as_ref(), asked)
                .await?;
            let exhausted = read.len() < asked;
            after = read.last().map(|last| last.name.clone());
            for it in
                read.into_iter().filter(|it| !it.deleted && wanted(it) && filter.finds(&it.name))
            {
                if it.fenced_for.is_some() && self.catalog.find(it.id).await?.is_none() {
                    continue;
                }
                let switched = it.authority.is_switched().then_some(&it);
                if !it.private || self.may_list(caller, &it.name, origin_of(&it), switched).await? {
                    shown.push(it);
                }
            }
            if exhausted {
                break;
            }
        }
        let more = shown.len() > limit;
        shown.truncate(limit);
        let next = shown.last().filter(|_| more).map(|last| last.name.owner_and_name());

        let ids: Vec<_> = shown.iter().map(|repository| repository.id).collect();
        let heads = self.catalog.default_heads(&ids).await?;
        let mut items = Vec::new();
        for (repository, head) in shown.iter().zip(heads) {
            if head.is_some() || self.catalog.find(repository.id).await?.is_some() {
                items.push(summarise(repository, head));
            }
        }
        Ok(Page { items, next })
    }
}

/// Makes a switched repository private, in a way that a restore repeats, and `then` runs that. It checks nobody's rights.
pub async fn hide_for_good(
    (store, catalog): (&Store, &Catalog),
    repository: &Repository,
    then: BoxFuture<'_, ()>,
) -> Result<()> {
    let mut entries = Vec::new();
    // A backup may have it under an earlier name.
    for id in hold(|| catalog.ids_so_far(repository.id)).await? {
        entries.push(Revocation::of_hiding(id, repository));
    }
    let hide = async {
        hold(|| catalog.set_private(repository, true)).await?;
        then.await;
        Ok(())
    };
    RevokedRightsLog(store).around(&entries, hide).await
}

pub(crate) fn summarise(repository: &Repository, head: Option<Head>) -> Summary {
    let legacy_id = repository.authority.legacy_id();
    Summary {
        name: repository.name.clone(),
        incarnation: legacy_id.map_or_else(|| repository.id.to_string(), str::to_owned),
        private: repository.private,
        gated: Some(repository.gated),
        disabled: repository.authority.is_switched().then_some(false),
        created_at: repository.created_at,
        commit: head.map(|head| head.commit),
        modified_at: head.and_then(|head| head.credible_date()).unwrap_or(repository.created_at),
    }
}

/// Refuses a creation that only the legacy hub could make.
fn require_plain(creation: &Creation) -> Result<()> {
    match (&creation.copy_of, creation.options.keys().next()) {
        (Some(source), _) => Err(Error::NotYetSwitched(source.clone())),
        (None, Some(option)) => Err(Error::UnsupportedOption(option.clone())),
        (None, None) => Ok(()),
    }
}
