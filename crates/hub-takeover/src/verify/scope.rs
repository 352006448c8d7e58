//! Decides which repositories a round of `verify` must account for.
//!
//! Invariant (kept): every name that the legacy hub lists, and every repository in the catalog that
//! came from the legacy hub, gets either a job that compares it or a verdict that says why it
//! cannot be compared. The hub is also asked about each name that was made here. So neither
//! side can leave one out unnoticed.

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{Repository, RepositoryName, RepositoryRecord};
use tessera_metadata::{Key, Partition};
use tessera_runtime::fault;

use super::Verifier;
use super::verdict::{FINDINGS_KEPT, Verdict};
use crate::Finding;
use crate::keys::partition_of;
use crate::names::listing::WholeListing;
use crate::recover::set_aside::Former;
use crate::switch::unsupported::unservable;
use crate::work::{QUEUED_AT_ONCE, Task};
use crate::{Obstacle, Reason, Result, Selection, SetAside};

#[tessera_runtime::boxed]
impl Verifier {
    /// Queues the jobs of a round, and records what the round's listing rests on.
    pub(crate) async fn list_round(&self, round: u64, selection: &Selection) -> Result<()> {
        let listing = WholeListing::take(&self.lookups).await?;
        let token = self.operator_token.examine_token(&listing.repositories).await?;
        fault::gate("worker-before-enrolling").await;

        let listed: Vec<_> =
            listing.repositories.iter().filter(|it| selection.covers(it)).collect();
        for names in listed.chunks(QUEUED_AT_ONCE * 16) {
            self.queue_comparisons(names.iter().copied().cloned().collect(), round).await?;
        }
        let partitions = stream::iter(self.metadata.partitions());
        let walks = partitions.map(|each| self.report_unlisted(each, &listing, selection, round));
        walks.buffered(self.queue.partitions_at_once()).boxed().try_collect::<()>().await?;
        if selection.is_everything() {
            self.names.learn_old_names_again().await?;
        }
        let unservable = self.report_unservable(&listing, selection, round).await?;
        let is_listed = |part: &Selection| {
            let mut others = listing.misnamed.iter().chain(listing.spaces.iter().flatten());
            listed.iter().any(|it| part.covers(it)) || others.any(|it| part.covers_text(it))
        };
        let unmatched = self.backlog.unmatched(selection, is_listed).await?;

        self.amend_round(round, |record| {
            record.unmatched = unmatched
                .iter()
                .map(|it| Finding::new("the selection", it))
                .take(FINDINGS_KEPT)
                .collect();
            record.basis.listed = listed.len() as u64 + unservable;
            record.basis.listing_was_steady = listing.is_steady;
            record.basis.spaces_were_listed = listing.spaces.is_some();
            record.basis.token_holder = token.holder.clone();
            record.basis.token_proved_on = token.proof.as_ref().map(ToString::to_string);
            record.against_token =
                token.against.as_ref().map(|(name, problem)| Finding::new(name, problem));
        })
        .await
    }

    /// A listing is repeated if its worker dies, and must not then start a comparison a second time.
    pub(super) async fn queue_comparisons(
        &self,
        names: Vec<RepositoryName>,
        round: u64,
    ) -> Result<()> {
        let partitions = names.iter().map(|name| partition_of(&self.catalog, name)).collect();
        let queueing =
            stream::iter(names).map(|name| self.queue.submit_once(Task::Verify { name, round }));
        queueing.buffered(QUEUED_AT_ONCE).boxed().try_collect::<()>().await?;
        Ok(self.queue.announce(partitions).await?)
    }

    /// Fails each repository of a partition that came from the legacy hub and is not in its listing.
    /// Even if the hub still answers for that one, such a listing may lack others too.
    ///
    /// An unlisted name that was made here is compared if the hub answers for it, since it shadows that.
    async fn report_unlisted(
        &self,
        partition: Partition,
        listing: &WholeListing,
        selection: &Selection,
        round: u64,
    ) -> Result<()> {
        for ours in self.records_in(partition).await? {
            let name = ours.name.clone();
            if !selection.covers(&name) || listing.repositories.contains(&name) {
                continue;
            }
            if !is_adopted(&ours) {
                if ours.authority.is_switched() && self.lookups.is_name_taken_there(&name).await? {
                    self.queue_comparisons(vec![name], round).await?;
                }
                continue;
            }
            let obstacle = Obstacle::new(Reason::Denied, "the legacy hub no longer lists it");
            let mut verdict = Verdict::of_round(round);
            verdict.add(self.waivers.apply(&name.to_string(), vec![obstacle]).await?);
            match verdict.problems.is_empty() {
                true => self.queue_comparisons(vec![name], round).await?,
                false => self.record_verdict(name.to_string(), verdict).await?,
            }
        }
        Ok(())
    }

    /// Gives a verdict to each selected space and misnamed repository, and returns their number.
    async fn report_unservable(
        &self,
        listing: &WholeListing,
        selection: &Selection,
        round: u64,
    ) -> Result<u64> {
        let names = listing.misnamed.iter().chain(listing.spaces.iter().flatten());
        let names: Vec<_> = names.filter(|name| selection.covers_text(name)).cloned().collect();
        let count = names.len() as u64;
        let reports = stream::iter(names).map(|name| async move {
            let mut verdict = Verdict::of_round(round);
            verdict.add(self.waivers.apply(&name, vec![unservable(&name)]).await?);
            self.record_verdict(name, verdict).await
        });
        reports.buffered(QUEUED_AT_ONCE).boxed().try_collect::<()>().await?;
        Ok(count)
    }

    /// A partition's repositories that have neither switched nor been deleted. Of those that are
    /// set aside, the ones that have already been `judged` are left out.
    ///
    /// A hub that keeps changing its answer moves a repository to and fro between its name's record
    /// and a `Former`, so that separate scans can miss it in both. So the two are read together.
    pub(super) async fn unswitched_in(
        &self,
        partition: Partition,
        judged: &[SetAside],
    ) -> Result<Vec<Finding>> {
        let mut unswitched = Vec::new();
        for ours in self.records_in(partition).await? {
            // Without the hub, no legacy token would get in there.
            if ours.awaits_trials && (!ours.deleted || self.catalog.may_come_back(ours.id).await?) {
                self.rights.queue_sweep(&ours, None).await?;
                let why =
                    "its owner's tokens have yet to be tried on it: see `tessera migrate status`";
                unswitched.push(Finding::new(&ours.name, why));
            }
            let legacy_id = ours.authority.legacy_id().filter(|_| !ours.authority.is_switched());
            let Some(legacy_id) = legacy_id else { continue };
            if ours.deleted {
                let name = &ours.name;
                let keys = (self.catalog.name_key(name), self.formers.key(name, legacy_id));
                let (now, former) = self.metadata.get_together(keys).await?;
                let is_new = |former: &Former| {
                    let is_same =
                        |it: &SetAside| (&it.repository, it.since) == (name, former.since);
                    !former.deleted && !judged.iter().any(is_same)
                };
                let has_returned =
                    now.is_some_and(|now| !now.value.deleted && !now.value.authority.is_switched());
                if !has_returned && !former.is_some_and(|former| is_new(&former.value)) {
                    continue;
                }
            }
            unswitched.push(Finding::new(&ours.name, "is not switched"));
        }
        Ok(unswitched)
    }

    pub(crate) async fn records_in(&self, partition: Partition) -> Result<Vec<Repository>> {
        let mut records = self.metadata.scan_all(Key::<RepositoryRecord>::new(partition));
        let mut found = Vec::new();
        while let Some((key, record)) = records.try_next().await? {
            let name = String::from_utf8_lossy(key.suffix()).parse()?;
            found.push(Repository { name, record: record.value, version: record.version });
        }
        Ok(found)
    }
}

fn is_adopted(repository: &Repository) -> bool {
    !repository.deleted && repository.authority.legacy_id().is_some()
}
