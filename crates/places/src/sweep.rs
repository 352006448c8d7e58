//! Brings every place up to date, and removes the tombstones that they all have.
//!
//! Invariant (saved): a tombstone goes only once every place has had it under the present floor, and in a
//! request that raises the floor past it. So a late write of what it replaced is refused, and the next
//! write of its name has a greater version. Any number of sweeps may run at once.

use futures::future::join_all;
use futures::{StreamExt, stream};
use tessera_objects::Result;
use tessera_runtime::fault;

use crate::copies::{ENTRIES_AT_ONCE, Latest, Listing, lacks, merge, unexpected};
use crate::protocol::{Call, Outcome};
use crate::quorum::{Answer, Attempt, Failure, View, gather};
use crate::{Member, PlacesBucket};

/// A request names no more tombstones than this.
pub(crate) const FORGOTTEN_AT_ONCE: usize = 1000;

/// What a sweep has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Swept {
    /// How many entries some place lacked, or had damaged, and has now.
    pub copied: usize,
    /// How many it could not give to a place that had answered.
    pub lacking: usize,
    /// How many tombstones have gone.
    pub forgotten: usize,
}

#[tessera_runtime::boxed]
impl PlacesBucket {
    /// Removes tombstones, unless a place is away. Its cost does not depend on the other entries.
    pub async fn sweep_tombstones(&self) -> Result<Swept> {
        self.persist(|view| self.sweep(view, true)).await
    }

    /// The same, and gives each place that answers every entry that it lacks.
    pub async fn sweep_all(&self) -> Result<Swept> {
        self.persist(|view| self.sweep(view, false)).await
    }

    /// Has each place read all its entries, and then replaces those that are damaged.
    pub async fn scrub(&self) -> Result<Swept> {
        let list = self.list_of_places().await?;
        let members = list.iter().flat_map(|it| &it.members);
        for outcome in join_all(Vec::from_iter(members.map(|it| self.check_at(it)))).await {
            if let Err(Failure::Error(error)) = outcome {
                tracing::warn!(%error, "a place could not be scrubbed");
            }
        }
        self.sweep_all().await
    }

    async fn check_at(&self, member: &Member) -> Attempt<()> {
        let mut next = Some(String::new());
        while let Some(after) = next {
            let answer = self.call(&self.view(), member, Call::Check { after }).await?;
            let Outcome::Page(_, more) = answer.value else { return Err(unexpected()) };
            next = more;
        }
        Ok(())
    }

    async fn sweep(&self, view: View, only_tombstones: bool) -> Attempt<Swept> {
        let (view, members) = (&view, view.members());
        let lists =
            Vec::from_iter(members.iter().map(|it| self.list_at(view, it, "", only_tombstones)));
        let needed = view.list.as_ref().map_or(0, |it| it.to_meet_every_write());
        let mut listings = gather(lists, |_| None).await.at_least(needed)?;
        if listings.iter().any(|it| it.floor != view.floor) {
            return Err(Failure::Stale);
        }
        listings.retain(|it| it.is_believed);
        let (all, mut swept, mut tombstones) = (merge(&listings), Swept::default(), Vec::new());
        let spreads = all.iter().map(|(name, latest)| self.spread(view, &listings, name, latest));
        let spreads = stream::iter(Vec::from_iter(spreads)).buffered(ENTRIES_AT_ONCE);
        for ((name, latest), outcome) in all.iter().zip(spreads.boxed().collect::<Vec<_>>().await) {
            swept.copied += usize::from(matches!(outcome, Ok(true)));
            swept.lacking += usize::from(outcome.is_err());
            if outcome.is_ok() && latest.entry.content.is_none() {
                tombstones.push((name.clone(), latest.entry.version));
            }
        }
        if listings.len() == members.len() || fault::planted("BUG_TOMBSTONE_GOES_EARLY") {
            let greatest = tombstones.iter().map(|(_, it)| it.counter).fold(view.floor, u64::max);
            let view = &View { floor: greatest + 1, ..view.clone() };
            for some in tombstones.chunks(FORGOTTEN_AT_ONCE) {
                let forget = |member| self.call(view, member, Call::Forget(some.to_vec()));
                let outcomes = join_all(Vec::from_iter(members.iter().map(forget))).await;
                swept.forgotten += if outcomes.iter().all(Result::is_ok) { some.len() } else { 0 };
            }
        }
        Ok(swept)
    }

    /// Gives an entry to each of these places that lacks it. Returns whether any did.
    pub(crate) async fn spread(
        &self,
        view: &View,
        listings: &[Answer<Listing>],
        name: &str,
        latest: &Latest,
    ) -> Attempt<bool> {
        let lacking =
            Vec::from_iter(listings.iter().filter(|it| lacks(&it.value, name, &latest.entry)));
        if lacking.is_empty() {
            return Ok(false);
        }
        let write = self.copy_of(view, name, latest).await?;
        let writes = lacking.iter().map(|it| self.call(view, &it.member, write.clone()));
        for (outcome, place) in join_all(Vec::from_iter(writes)).await.into_iter().zip(lacking) {
            if !outcome?.is_believed && place.is_believed {
                return Err(Failure::Stale);
            }
        }
        Ok(true)
    }
}
