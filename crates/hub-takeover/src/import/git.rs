//! Fetches git's objects for the commits that have been imported. `tessera-git` checks and stores them.
//!
//! Invariant (kept): where the hub speaks git, a repository neither switches nor passes `verify` without
//! the objects of its refs, unless the operator waives that.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tessera_accounts::Access;
use tessera_catalog::{CommitId, Error as CatalogError, RefName, Repository, RepositoryName};
use tessera_git::{Differences, Error as GitError, Fetch, Objects, Pack, Spool};
use tessera_migration::record_limits::PATH_BYTES;
use tessera_runtime::ErrorKind;
use tessera_store::RepositoryId;

use super::{Occasion, RepositoryImporter};
use crate::switch::waiver::require_waived;
use crate::work::Urgency;
use crate::{Error, Obstacle, Reason, Result};

/// So much of a later pass's pack waits for no rate, or a busy repository would never switch.
const UNPACED_BYTES: u64 = 1 << 20;

/// What became of a pass's objects.
#[derive(Clone)]
pub(crate) enum GitImport {
    /// The hub has no git.
    NoGit,
    Done,
    Blocked(Vec<Obstacle>),
}

impl GitImport {
    /// What it puts in the way of a switch, and of `verify`.
    pub(crate) fn obstacles(&self) -> Vec<Obstacle> {
        match self {
            Self::NoGit | Self::Done => Vec::new(),
            Self::Blocked(obstacles) => obstacles.clone(),
        }
    }
}

#[tessera_runtime::boxed]
impl RepositoryImporter {
    pub(crate) fn objects(&self, repository: RepositoryId) -> Objects<'_> {
        Objects { catalog: &self.catalog, store: &self.store, repository }
    }

    /// Fetches what these `commits` lack, and the tags among the `listed` refs. Under a seal, the hub
    /// must be known to speak git.
    pub(crate) async fn import_git(
        &self,
        of: &Repository,
        occasion: Occasion,
        listed: &[(RefName, CommitId)],
        commits: Vec<(&RefName, CommitId)>,
    ) -> Result<GitImport> {
        let import = async {
            // The API may list an annotated tag by its commit.
            let advertised = match occasion {
                Occasion::Sealed if !listed.iter().any(|it| is_a_tag(&it.0)) => Vec::new(),
                _ => match self.legacy.refs_in_git(&of.name, Access::Read).await? {
                    Some(refs) => refs,
                    None if self.legacy.speaks_git(&of.name).await? => {
                        return Err(GitError::Refused("the operator may not fetch".into()).into());
                    }
                    None => {
                        self.git_seen.note(&self.metadata, false).await?;
                        return Ok(GitImport::NoGit);
                    }
                },
            };
            self.git_seen.note(&self.metadata, true).await?;
            let mut peeled =
                BTreeMap::from_iter(commits.iter().copied().filter(|it| is_a_tag(it.0)));
            // A seal names only the commits that are new to it.
            let mut earlier = BTreeMap::new();
            if occasion == Occasion::Sealed && !advertised.is_empty() {
                earlier = self.ref_records.imported_refs(of.id).await?;
            }
            earlier
                .iter()
                .filter(|it| is_a_tag(it.0))
                .for_each(|(name, head)| _ = peeled.entry(name).or_insert(head.commit));
            let tags = listed.iter().chain(&advertised).filter_map(|(name, id)| {
                let commit = *peeled.get(name)?;
                (commit != *id).then_some((name.short(), ((*id).into(), commit)))
            });
            let (tips, tags) =
                (Vec::from_iter(commits.iter().map(|it| it.1)), BTreeMap::from_iter(tags));
            self.fetch_history(of, occasion, &tips, &Vec::from_iter(tags.values().copied()))
                .await?;
            match self.catalog.keep_git_tags(of, &tags).await {
                Err(CatalogError::Contended) => return Err(Error::Overtaken),
                kept => kept?,
            }
            if occasion == Occasion::Late {
                let tips = self.objects(of.id).tips_without_objects().await?;
                self.fetch_shown(of, occasion, &tips).await?;
            }
            Ok(GitImport::Done)
        };
        let cause = match import.await {
            Err(Error::Blocked(obstacles)) => return Ok(GitImport::Blocked(obstacles)),
            Err(Error::Git(error)) if error.kind() == ErrorKind::Invalid => error.to_string(),
            Err(Error::Legacy(error)) => error.to_string(),
            other => return other,
        };
        // Git is to blame only if the hub still shows the repository.
        if of.authority.legacy_id() != Some(&self.legacy.repository(&of.name).await?.id) {
            return Err(Error::Overtaken);
        }
        let detail = format!("its git objects could not be fetched: {cause}");
        Ok(GitImport::Blocked(vec![Obstacle::new(Reason::GitObjects, detail)]))
    }

    /// Fetches the objects of a repository that switched without them. The hub may be off for good, so
    /// what it does not give is left for `verify` to name.
    pub(crate) async fn import_git_after_switch(&self, switched: &Repository) -> Result<()> {
        let refs = self.ref_records.imported_refs(switched.id).await?;
        if refs.is_empty() {
            return Ok(());
        }
        let tips = refs.iter().map(|(name, head)| (name, head.commit)).collect();
        match self.import_git(&switched.as_on_the_hub(), Occasion::Backlog, &[], tips).await {
            Ok(_) | Err(Error::Legacy(_) | Error::Overtaken) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Fetches the objects of commits that have just been imported late. Returns what keeps them back.
    pub(crate) async fn import_late_git(
        &self,
        of: &Repository,
        tips: &[CommitId],
    ) -> Result<Option<Obstacle>> {
        if tips.is_empty() || !self.legacy.speaks_git(&of.name).await? {
            return Ok(None);
        }
        match self.fetch_history(of, Occasion::Late, tips, &[]).await {
            Err(error @ (Error::Git(_) | Error::Legacy(_) | Error::Blocked(_))) => {
                let detail = format!("its git objects could not be fetched: {error}");
                Ok(Some(Obstacle::new(Reason::GitObjects, detail)))
            }
            fetched => fetched.map(|()| None),
        }
    }

    /// Fetches the objects of each commit in these histories that the hub shows, whether or not a ref leads to
    /// it there. Returns `false` if git does not give some, as it need not once no ref does.
    pub(super) async fn fetch_shown(
        &self,
        of: &Repository,
        occasion: Occasion,
        tips: &[CommitId],
    ) -> Result<bool> {
        // The hub has no descendant of a commit that it lacks, so it is asked about few of those made here.
        let (mut absent, mut shown) = (BTreeSet::new(), BTreeSet::new());
        let lacking = self.objects(of.id).without_objects(tips).await?;
        for (id, _) in lacking.iter().filter(|it| tips.contains(&it.0.into())) {
            match self.lookups.shows_commit(&of.name, (*id).into()).await? {
                true => shown.insert(*id),
                false => absent.insert(*id),
            };
        }
        for (id, ancestors) in lacking.iter().rev() {
            if shown.contains(id) {
                shown.extend(ancestors);
            }
        }
        for (id, ancestors) in &lacking {
            let is_shown = shown.contains(id)
                || !absent.contains(id)
                    && !ancestors.iter().any(|it| absent.contains(it))
                    && self.lookups.shows_commit(&of.name, (*id).into()).await?;
            if is_shown {
                shown.insert(*id)
            } else {
                absent.insert(*id)
            };
        }
        let lacking = Vec::from_iter(lacking.iter().filter(|it| shown.contains(&it.0)));
        let followed = BTreeSet::from_iter(lacking.iter().flat_map(|it| &it.1));
        let mut has_all = true;
        for (id, _) in lacking.iter().filter(|it| !followed.contains(&it.0)) {
            match self.fetch_history(of, occasion, &[(*id).into()], &[]).await {
                Err(Error::Git(GitError::Missing(_))) => has_all = false,
                fetched => fetched?,
            }
        }
        Ok(has_all)
    }

    async fn fetch_history(
        &self,
        of: &Repository,
        occasion: Occasion,
        tips: &[CommitId],
        tags: &[(tessera_catalog::GitId, CommitId)],
    ) -> Result<()> {
        let (objects, mut differences) = (self.objects(of.id), Differences::Refuse(PATH_BYTES));
        for fetch in objects.plan(tips, tags).await? {
            loop {
                let pack = self.fetch(&of.name, occasion, &fetch).await?.finish().await?;
                match objects.import(pack, &fetch.wants, differences).await {
                    Err(error @ GitError::Differs { .. }) => {
                        let obstacle = Obstacle::new(Reason::FilesDiffer, error.to_string());
                        require_waived(&self.waivers, &of.name, vec![obstacle]).await?;
                        differences = Differences::Accept;
                    }
                    imported => break imported?,
                }
            }
        }
        Ok(())
    }

    /// The commits and trees that `tips` lead to, and that the table lacks. `None` if git does not give them.
    pub(super) async fn fetch_trees(
        &self,
        of: &Repository,
        occasion: Occasion,
        tips: &[CommitId],
        stored: &[CommitId],
    ) -> Result<Option<Pack>> {
        let fetch = self.objects(of.id).plan_trees(tips, stored).await?;
        let pack = async {
            let true = self.legacy.speaks_git(&of.name).await? else { return Ok(None) };
            Ok(Some(self.fetch(&of.name, occasion, &fetch).await?.finish().await?))
        };
        // What keeps it back is reported when the objects are imported.
        Ok(pack.await.unwrap_or_else(|_: Error| None))
    }

    async fn fetch(&self, of: &RepositoryName, occasion: Occasion, fetch: &Fetch) -> Result<Spool> {
        let pack = self.legacy.fetch_pack(of, fetch).await?;
        let mut pack = pack.ok_or(GitError::Missing(fetch.wants[0]))?;
        let (mut spool, mut bytes) = (Spool::default(), 0);
        while let Some(piece) = pack.try_next().await? {
            let length = piece.len() as u64;
            bytes += length;
            spool.write(&piece)?;
            self.metrics.copied_bytes.inc_by(length);
            if occasion != Occasion::Sealed
                && (occasion != Occasion::CatchUp || bytes > UNPACED_BYTES)
            {
                self.pacer.pace(length, Urgency::Ordinary).await;
            }
        }
        Ok(spool)
    }
}

fn is_a_tag(name: &RefName) -> bool {
    matches!(name, RefName::Tag(_))
}
