//! Takes one repository to its goal: import until little is left, seal, import the rest, switch.
//!
//! Invariant (kept): the refs that a switch makes final were listed after its seal was made, belong
//! to the incarnation that was sealed, and reach only files that have a root, or were purged or given up.
//! They have also lost nothing that was imported or acknowledged before (`refs/listing_check.rs`).

pub(crate) mod many_refs;
pub(crate) mod missing_files;
pub(crate) mod obstacle;
pub(crate) mod pinned_commits;
pub(crate) mod progress;
pub(crate) mod unsupported;
pub(crate) mod waiver;

use std::pin::pin;

use futures::future::maybe_done;
use tessera_catalog::{CommitId, RefName, Repository, RepositoryName};
use tessera_legacy::{Credential, pacing};
use tessera_migration::{Seal, is_legacy, is_sealed};
use tessera_runtime::fault;

use crate::import::{Import, Occasion, keep_conventions};
use crate::refs::listing_check::Listing;
use crate::rights::trials::Tried;
use crate::switch::many_refs::{EarlyRefs, MANY_REFS, divide};
use crate::switch::missing_files::MissingFiles;
use crate::switch::progress::Progress;
use crate::switch::unsupported::{broken_refs, unsupported};
use crate::switch::waiver::require_waived;
use crate::{Cause, Error, Goal, Migration, Result};

/// A pass that found no more commits than this leaves little for the seal.
const FEW_COMMITS: usize = 4;
/// A commit is slow to import if its tree is large, so it counts once more for every so many files.
const FILES_LIKE_A_COMMIT: usize = 5000;
/// Catching up stops after this many passes, however well it is going.
const MAX_PASSES: usize = 16;
/// What a switch asks of the legacy hub if it finds nothing new.
const REQUESTS_UNDER_A_SEAL: usize = 4;

/// Where a worker left a repository.
#[derive(Debug)]
pub enum Left {
    /// At its goal, or with none: it is switched, parked, deleted or not selected.
    Finished,
    /// With strands that must be copied first.
    Copying,
}

/// What one pass over a repository found.
#[derive(Clone, Copy)]
struct Pass {
    /// How many commits were new. One with a large tree counts as several.
    commits: usize,
    refs: usize,
}

impl Migration {
    /// Takes a repository towards its goal. It needs no lease: any number of workers may be at it.
    pub async fn advance(&self, name: &RepositoryName) -> Result<Left> {
        if self.orders.current().await?.goals.of(name).is_none() {
            return Ok(Left::Finished);
        }
        // Another worker's seal gets the same patience from us as from anyone.
        self.seals.settled(name).await?;
        fault::gate("worker-after-settling").await;
        let seen = match self.reconcile(name).await {
            Err(Error::OtherIncarnation(_)) => None,
            seen => seen?,
        };
        if let Some(switched) = seen.as_ref().filter(|it| it.authority.is_switched()) {
            MissingFiles::of(self, switched.id).bury().await?;
            return Ok(Left::Finished);
        }
        let Some(seen) = seen.filter(is_legacy) else {
            // The job stays, so that `wait` does not succeed and the hub is asked again.
            let denials = self.denials(name, &[Cause::Unexplained]).await?;
            return if denials.is_empty() {
                Ok(Left::Finished)
            } else {
                Err(Error::Blocked(denials))
            };
        };
        // With the version of that seal, we could move refs that its maker has already checked.
        if is_sealed(&seen) {
            return Err(Error::Overtaken);
        }
        if self.has_strands(seen.id).await? {
            self.resume_strands(&seen).await?;
            return Ok(Left::Copying);
        }
        // A copy under an old name may know of commits that no ref reaches.
        for old in self.settle_old_names(&seen).await? {
            self.carry_over(old, &seen).await?;
        }
        let was_parked =
            self.progress(name).await?.is_some_and(|it| it.repository == seen.id && it.parked);
        let (progress, last_pass) = self.catch_up(&seen).await?;
        if self.has_strands(seen.id).await? {
            self.prepare_for_salvage(&seen).await;
            return Ok(Left::Copying);
        }

        fault::gate("worker-before-seal").await;
        let control = self.orders.current().await?;
        if control.paused {
            return Err(Error::Paused);
        }
        if control.goals.of(name) != Some(Goal::Switch) {
            if !was_parked {
                self.keep_spellings_for_salvage(&seen).await;
            }
            self.prepare_for_salvage(&seen).await;
            self.note_progress(&seen, &Progress { parked: true, ..progress }).await?;
            return Ok(Left::Finished);
        }
        let started = control.started.ok_or(Error::NotStarted)?;
        let switching = async {
            require_waived(&self.waivers, name, self.pushed_after_purge(&seen, started).await?)
                .await?;
            self.aliases.keep_any_case(&seen).await?;
            self.keep_short_ids(&seen).await?;
            self.switch(seen.clone(), last_pass.refs >= MANY_REFS).await
        };
        let left = switching.await;
        if matches!(left, Err(Error::Blocked(_)))
            && let Some(released) = self.catalog.find(seen.id).await?.filter(is_legacy)
        {
            self.prepare_for_salvage(&released).await;
        }
        left
    }

    /// Imports while everyone keeps writing, for as long as that leaves less and less to do.
    async fn catch_up(&self, seen: &Repository) -> Result<(Progress, Pass)> {
        let known = self.progress(&seen.name).await?.filter(|known| known.repository == seen.id);
        let mut last = Pass { commits: usize::MAX, refs: 0 };
        let progress = match known.filter(|known| !known.parked) {
            // Whatever has been uploaded since came through a gateway, and has a root already.
            Some(known) => known,
            None => {
                let mut import = Import::new(self, seen, Occasion::Backlog);
                let bytes = import.want_all_objects().await?;
                last = self.pass(import, seen).await?;
                let legacy_id = seen.authority.legacy_id().unwrap_or_default().to_owned();
                let progress = Progress {
                    repository: seen.id,
                    legacy_id,
                    bytes,
                    parked: false,
                    was_private: seen.private,
                    was_public: !seen.private,
                };
                self.note_progress(seen, &progress).await?;
                progress
            }
        };
        // This may take long, and so comes before the passes that leave little for the seal.
        if progress.bytes > 0 && !self.has_strands(seen.id).await? {
            self.keep_push_dates(seen.id, &self.legacy_objects(&seen.name).await?).await?;
        }
        for _ in 0..MAX_PASSES {
            if last.commits <= FEW_COMMITS || self.has_strands(seen.id).await? {
                break;
            }
            let before = last.commits;
            last = self.pass(Import::new(self, seen, Occasion::CatchUp), seen).await?;
            if last.commits >= before {
                break;
            }
        }
        Ok((progress, last))
    }

    /// Imports all that the legacy refs reach now.
    async fn pass(&self, import: Import<'_>, seen: &Repository) -> Result<Pass> {
        fault::gate("worker-before-listing").await;
        let listing = self.list_refs(seen).await?;
        let imported = import.history(&listing.refs).await?;
        self.check_listing(seen, Occasion::CatchUp, &listing, &imported.heads).await?;
        // With its first refs the copy can be salvaged as whole, and the hub may be gone by then.
        if listing.imported.is_empty() {
            match Box::pin(self.keep_conventions_so_far(seen, &imported.heads)).await {
                // A doubt holds up only the switch.
                Ok(()) | Err(Error::Blocked(_)) => {}
                Err(error) => return Err(error),
            }
        }
        fault::gate("worker-before-refs").await;
        self.write_refs(seen, &listing, imported.heads).await?;
        fault::gate("worker-after-refs").await;
        self.forget_acknowledged(&listing).await?;
        let commits = imported.new_commits + imported.listed_files / FILES_LIKE_A_COMMIT;
        Ok(Pass { commits, refs: listing.refs.len() })
    }

    /// After a break, seals again at once: writers who outrun the import can only be caught up with
    /// while they are held, and each break buys more time.
    async fn switch(&self, mut seen: Repository, has_many_refs: bool) -> Result<Left> {
        let mut tried = Tried::new();
        self.require_tried(&seen.name, &mut tried).await?;
        for _ in 0..MAX_PASSES {
            let early = match fault::planted("BUG_LIST_BEFORE_SEAL") {
                true => Some(self.list_refs(&seen).await?),
                false => None,
            };
            let early_refs = match has_many_refs {
                true => Some(EarlyRefs::read(&self.metadata, seen.id).await?),
                false => None,
            };
            fault::gate("worker-sealing").await;
            // Clients wait for a seal, so its requests wait for their turn before it is made.
            let turn = pacing::reserve(REQUESTS_UNDER_A_SEAL).await;
            if turn.is_some() {
                self.require_order_to_switch(&seen.name).await?;
            }
            // If those that have arrived meanwhile waited for a turn too, more could keep coming.
            pacing::unpaced(self.require_tried(&seen.name, &mut tried)).await?;
            let seal = self.seals.seal(&seen).await?;
            let left = pacing::unpaced(self.switch_under(&seal, early, early_refs, &tried)).await;
            drop(turn);
            if matches!(left, Ok(Left::Finished)) {
                tracing::info!(repository = %seen.name, "switched");
                self.metrics.switches.inc();
                self.forget_failed_hashes(seen.id).await;
                fault::gate("worker-after-switch").await;
                MissingFiles::of(self, seen.id).bury().await?;
                return left;
            }
            self.seals.release(seal).await?;
            if !matches!(left, Err(Error::Overtaken)) || self.orders.current().await?.paused {
                return left;
            }
            let now = self.reconcile(&seen.name).await?;
            seen = now.filter(|now| is_legacy(now) && now.id == seen.id).ok_or(Error::Overtaken)?;
            // If it was set aside and has returned, its objects must be listed again. That deleted
            // its progress and changed its record, so the next seal fails if it happens after this.
            if self.progress(&seen.name).await?.is_none() {
                break;
            }
        }
        Err(Error::Overtaken)
    }

    /// Tries the owner's tokens that `tried` does not cover, and fails if one's rights stay in doubt.
    async fn require_tried(&self, name: &RepositoryName, tried: &mut Tried) -> Result<()> {
        let obstacle = Box::pin(self.try_other_tokens(name, tried)).await?;
        require_waived(&self.waivers, name, Vec::from_iter(obstacle)).await
    }

    /// A turn may take minutes to come, and the operator may have called the switch off meanwhile.
    async fn require_order_to_switch(&self, name: &RepositoryName) -> Result<()> {
        let control = self.orders.current().await?;
        if control.paused {
            return Err(Error::Paused);
        }
        (control.goals.of(name) == Some(Goal::Switch)).then_some(()).ok_or(Error::Overtaken)
    }

    async fn switch_under(
        &self,
        seal: &Seal,
        early: Option<Listing>,
        early_refs: Option<EarlyRefs>,
        tried: &Tried,
    ) -> Result<Left> {
        let sealed = seal.repository();
        fault::gate("worker-after-seal").await;
        let noted_writes = async {
            match fault::planted("BUG_NOTES_IGNORED") {
                true => Ok(()),
                false => self.await_noted_writes(&sealed.name).await,
            }
        };
        let (before, ()) =
            tokio::try_join!(biased; self.incarnation_there(&sealed.name), noted_writes)?;
        // A false denial must not excuse the listing from being compared with the head.
        let described = before.ok_or(Error::Overtaken)?.commit.filter(|_| early.is_none());
        let mut other_refs = pin!(maybe_done(self.legacy.other_refs(&sealed.name)));
        let listing = match (early, early_refs) {
            (Some(listing), _) => listing,
            (None, None) => self.list_refs(sealed).await?,
            // Both questions get the same long reply, so they are asked at once.
            (None, Some(early_refs)) => {
                let listing = self.list_refs_after(sealed, early_refs.now(&self.metadata));
                tokio::join!(biased; listing, &mut other_refs).0?
            }
        };
        let refs = &listing.refs;
        let (mut heads, to_import) = divide(refs, &listing.imported);
        // An id is never reused. If the name still has it after the listing, it had it throughout.
        let import = Import::new(self, sealed, Occasion::Sealed);
        let (there, (), exceptions, tokens, imported) = tokio::join!(biased;
            self.incarnation_there(&sealed.name),
            &mut other_refs,
            self.exceptions.of(&sealed.name),
            self.other_tokens(sealed.name.owner(), tried),
            import.history(&to_import),
        );
        let other_refs = other_refs.take_output().expect("it has been awaited");
        let there = there?.filter(|there| sealed.authority.legacy_id() == Some(&there.id));
        let there = there.ok_or(Error::Overtaken)?;
        if !tokens?.is_empty() {
            return Err(Error::Overtaken);
        }
        let mut obstacles = unsupported(&there, refs, &other_refs?);
        obstacles.extend(exceptions?.obstacle(there.private));
        obstacles.extend(imported.iter().flat_map(|it| broken_refs(&it.broken_refs)));
        require_waived(&self.waivers, &sealed.name, obstacles).await?;
        heads.extend(imported?.heads);
        heads.sort_by(|(one, _), (other, _)| one.cmp(other));
        self.check_listing(sealed, Occasion::Sealed, &listing, &heads).await?;
        self.check_described_head(sealed, described, &heads).await?;
        // A commit is stored only once each of its files has a root, a tombstone or a strand.
        if self.has_strands(sealed.id).await? {
            return Ok(Left::Copying);
        }
        keep_conventions(self, sealed, &there, &heads).await?;
        self.write_refs(sealed, &listing, heads).await?;
        if there.gated {
            self.note_switch_as_private(sealed).await?;
        }
        fault::gate("worker-before-switch").await;
        self.seals.take_authority(seal, there.private || there.gated).await?;
        Ok(Left::Finished)
    }

    pub(crate) async fn legacy_refs(
        &self,
        name: &RepositoryName,
    ) -> Result<Vec<(RefName, CommitId)>> {
        Ok(self.legacy.refs(&Credential::Operator, name).await?)
    }
}
