//! Duplicates a repository, with its refs, history and objects. No bytes are stored again.
//!
//! The copy is filled as a pending incarnation, which nobody else can reach, and is named last. So
//! filling it cannot undo a user's write, and a failure leaves no repository behind.
//!
//! Invariant (saved): every commit in the copy has the files that it had in the source. Refs are
//! read first, then the list of commits, then the roots: each names only what existed before it.
//! If a file was purged meanwhile, it takes newer refs (`duplicate_catch_up.rs`): the old ones may name that file
//! where the source had already replaced it.
//!
//! Invariant: the caller's rights are checked again after the last read of the source, whose record must be
//! unchanged. So the copy has nothing that was committed after they lost the right to see it. A change is
//! tolerated only on the last try, and only for a caller who may read the source while it is hidden. That
//! copy may have what was never public, so it is private unless they have asked otherwise.

use std::collections::BTreeSet;
use std::future::ready;

use futures::TryStreamExt;
use tessera_accounts::{Access, Caller, Origin};
use tessera_catalog::{
    Commit, CopiedRefs, Error as CatalogError, Pending, Repository, RepositoryName,
};
use tessera_chunking::Sha256;
use tessera_metadata::Key;
use tessera_runtime::fault;
use tessera_store::{Growth, Purged};

use crate::access::{admit_writer, may};
use crate::concurrent_delete::says_retired;
use crate::pending_copy::{PendingCopy, repeat};
use crate::upstream::Creation;
use crate::{Error, Hub, Result, hold};

/// How often a copy is begun, if the settings of its source keep changing or collections keep ending it.
const ATTEMPTS: usize = 3;

#[tessera_runtime::boxed]
impl Hub {
    /// Makes `to` a copy of `from`. Unless `private` says otherwise it is as visible as its source.
    pub async fn duplicate(
        &self,
        caller: &Caller,
        from: &RepositoryName,
        to: &RepositoryName,
        private: Option<bool>,
    ) -> Result<()> {
        if self.upstream().is_some()
            && Box::pin(self.duplicate_there(caller, from, to, private)).await?
        {
            return Ok(());
        }
        for attempt in 1..=ATTEMPTS {
            let (source, right) = self.admit_duplicate(caller, from, to, private).await?;
            let copy = &PendingCopy::new(self, source.id, to);
            copy.require_free_name(caller).await?;
            self.settle_owner(caller, to.owner()).await?;
            let duplicate = Duplicate { hub: self, caller, source, right, copy };
            let make = copy.or_abandon(Box::pin(duplicate.make(private, attempt == ATTEMPTS)));
            if self.store.with_room_for_history(copy.id, Growth::Addition, Box::pin(make)).await? {
                return Ok(());
            }
        }
        Err(CatalogError::Contended.into())
    }

    /// Has the legacy hub make the copy, if it has authority over the source. Returns whether it has.
    async fn duplicate_there(
        &self,
        caller: &Caller,
        from: &RepositoryName,
        to: &RepositoryName,
        private: Option<bool>,
    ) -> Result<bool> {
        let source = self.open(caller, from, Access::Read).await?;
        let Some(upstream) = self.upstream().filter(|_| !source.authority.is_switched()) else {
            return Ok(false);
        };
        // The hub would copy purged files too.
        let has_purges = || async {
            let purged = self.store.metadata().scan(&source.id.key::<Purged>(), None, 1).await?;
            Ok::<_, CatalogError>(!purged.is_empty())
        };
        if hold(|| upstream.is_started()).await? || hold(has_purges).await? {
            return Ok(false);
        }
        // A copy there would take no room until it was imported.
        if caller.may_at_most(Access::Read, &to.to_string(), Origin::Legacy)
            && hold(|| self.store.quota_bytes(to.owner())).await?.is_some()
        {
            return Ok(false);
        }
        let private = private.or(Some(source.private || source.gated));
        let creation = Creation { private, copy_of: Some(source.name), ..Creation::default() };
        match self.create(caller, to, &creation).await {
            // The hub has no such route.
            Err(Error::Legacy(error)) if matches!(error.status(), Some(404 | 405)) => Ok(false),
            made => made.map(|_| true),
        }
    }

    /// Refuses unless the owner of `to` has room for the files of a repository that has not switched.
    pub async fn require_room_for_copy(&self, of: &Repository, to: &RepositoryName) -> Result<()> {
        if hold(|| self.store.quota_bytes(to.owner())).await?.is_none() {
            return Ok(());
        }
        let here = self.store.all_roots(of.id).map_ok(|(sha256, root)| (root.size, Some(sha256)));
        let mut files: Vec<_> = here.try_collect().await?;
        if let Some(upstream) = self.upstream() {
            files.extend(
                upstream.all_objects(&of.name).await?.iter().map(|it| (it.size, Some(it.sha256))),
            );
        }
        Ok(self.store.require_room(self.catalog.new_id(to), &files).await?)
    }

    /// Refuses a duplicate that the caller may not make now. Returns its source, and the
    /// access that they have to it whether it is public or not.
    async fn admit_duplicate(
        &self,
        caller: &Caller,
        from: &RepositoryName,
        to: &RepositoryName,
        private: Option<bool>,
    ) -> Result<(Repository, Option<Access>)> {
        let source = self.open_switched(caller, from, Access::Read).await?;
        self.until_swept(&source).await?;
        if hold(|| self.catalog.has_keys(&source.name, source.id)).await? {
            return Err(CatalogError::OnlyKeys.into());
        }
        if source.private && private == Some(false) {
            // This publishes the source as surely as a change of its settings would.
            self.confirm_token(caller, &source).await?;
            self.admit(caller, from, Some(source.clone()), Access::Read).await?;
        }
        let caller = self.as_creator(caller, to).await?;
        admit_writer(&caller, to)?;
        for access in [Access::Write, Access::Read] {
            if may(&caller, access, &source) && self.passes_trial(&caller, &source, access).await? {
                return Ok((source, Some(access)));
            }
        }
        Ok((source, None))
    }
}

struct Duplicate<'a> {
    hub: &'a Hub,
    caller: &'a Caller,
    source: Repository,
    /// Anyone but a writer is given only what the source's refs reach, since the rest is not theirs to list.
    right: Option<Access>,
    copy: &'a PendingCopy<'a>,
}

impl Duplicate<'_> {
    /// Returns `false`, and names nothing, if the copy must be begun anew.
    async fn make(&self, private: Option<bool>, is_last_try: bool) -> Result<bool> {
        let catalog = &self.hub.catalog;
        let filled = async {
            let (refs, commits) = self.copy_files().await?;
            repeat(|| async {
                let only = self.hides_dropped().then_some(&refs);
                catalog.copy_history_of(self.source.id, self.copy.id, &commits, only).await?;
                Ok(catalog.seed_copied_refs(self.copy.id, &refs).await?)
            })
            .await
        };
        let filled = self.copy.renewing(Pending::RENEWAL, Box::pin(filled)).await;
        if filled.as_ref().is_err_and(says_retired) {
            // A collection has ended the copy, unless it is the source that has gone.
            return self.hub.require_alive(&self.source).await.map(|()| false);
        }
        // Had the source been deleted and cleared meanwhile, the scans would have found too little.
        self.hub.fail_if_deleted(&self.source, filled).await?;
        let may_outlast_a_change = is_last_try && self.right.is_some();
        if may_outlast_a_change && private == Some(false) {
            // It may publish what the source has hidden meanwhile.
            self.hub.confirm_token(self.caller, &self.source).await?;
        }
        let again =
            self.hub.admit_duplicate(self.caller, &self.source.name, self.copy.name, private);
        let (source, right) = again.await?;
        let has_changed = source.version != self.source.version;
        let is_same =
            (source.id, source.was_squashed) == (self.source.id, self.source.was_squashed);
        if !is_same || right < self.right || has_changed && !may_outlast_a_change {
            return Ok(false);
        }
        let private = private.unwrap_or(source.private || has_changed);
        fault::gate("duplicate-before-naming").await;
        self.copy.require_free_name(self.caller).await?;
        hold(|| catalog.name_pending(self.copy.name, self.copy.id, private, &source)).await?;
        // If this fails, the copy hides the old name, and its deletion ends it.
        catalog.reuse_old_name(self.copy.name).await.ok();
        Ok(true)
    }

    /// Until a squash, any reader can fetch every object from the source.
    fn hides_dropped(&self) -> bool {
        self.source.was_squashed && self.right != Some(Access::Write)
    }

    /// Returns the refs and the commits that go with them.
    async fn copy_files(&self) -> Result<(CopiedRefs, Vec<Key<Commit>>)> {
        let (Hub { store, catalog, .. }, source) = (self.hub, self.source.id);
        let takes_all = self.right == Some(Access::Write);
        let purges = hold(|| store.purges_version(source)).await?;
        let refs = hold(|| catalog.refs_to_copy(source)).await?;
        let (commits, only) = self.copy.commits_and_files(&refs, takes_all).await?;
        hold(|| self.inspect_files(only.as_ref())).await?;
        repeat(|| self.copy.copy_files(only.as_ref())).await?;
        match hold(|| store.purges_version(source)).await? == purges {
            true => Ok((refs, commits)),
            false => Box::pin(self.copy.catch_up(takes_all)).await,
        }
    }

    /// A root that this misses is newer, and was read back as it was made.
    async fn inspect_files(&self, only: Option<&BTreeSet<Sha256>>) -> Result<()> {
        let (store, from) = (&self.hub.store, self.source.id);
        let roots = (store.all_roots(from))
            .try_filter(|(sha256, _)| ready(only.is_none_or(|files| files.contains(sha256))));
        Ok(store.inspect_before_copying(from, self.copy.id, roots).await?)
    }
}
