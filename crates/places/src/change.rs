//! Makes the first list, or replaces the list by another: fill the newcomers, close, catch up, publish.
//!
//! Invariant (saved): a list is published only once the one before it is closed at enough places to stop
//! every write, and all that those places had is on three of its own. Lists that were proposed in between are
//! closed too, since a store that has been replaced may still publish one.
//!
//! Writes wait from the closing to the publishing. If a change is interrupted, the next one ends that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::SeqCst;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tessera_objects::{Error, Result};
use tessera_runtime::{fault, random};
use tokio::time::timeout;

use crate::copies::{ENTRIES_AT_ONCE, Latest, Listing, merge, unexpected};
use crate::list::can_be_places;
use crate::protocol::{Call, Outcome, Standing, Version};
use crate::quorum::{Answer, Attempt, Failure, GRACE, View, believed, gather, unavailable};
use crate::sweep::FORGOTTEN_AT_ONCE;
use crate::{COPIES, Member, PlaceList, PlacesBucket};

/// A change goes round again if it learns that a later list was published than it began with.
const ATTEMPTS: usize = 3;

#[tessera_runtime::boxed]
impl PlacesBucket {
    /// Makes `members` the places. Those that are new must answer, and three in all.
    pub async fn change(&self, members: Vec<Member>) -> Result<PlaceList> {
        self.change_with(members, false).await
    }

    /// The same, when over two places are lost for good. It keeps what the others have, so it may lose
    /// acknowledged writes and deletions. Only an operator can know that the lost ones will not be written to.
    pub async fn salvage(&self, members: Vec<Member>) -> Result<PlaceList> {
        self.0.accepts_loss.store(false, SeqCst);
        self.change_with(members, true).await
    }

    /// Until [`Self::salvage`], reads give what that would keep. Nothing is changed.
    pub fn preview_salvage(&self) {
        self.0.accepts_loss.store(true, SeqCst);
    }

    /// Fails if these disks would not let this handle remove an entry. Nothing is changed.
    pub async fn prove_right_to_remove(&self, disks: &[Member]) -> Result<()> {
        let view = &self.view();
        let absent = ("markers/room/none".to_owned(), Version { counter: 0, random: random() });
        let calls = disks.iter().map(|it| self.call(view, it, Call::Forget(vec![absent.clone()])));
        let mut denials = Vec::new();
        for outcome in join_all(Vec::from_iter(calls)).await {
            if let Err(Failure::Error(denial @ Error::Misconfigured { .. })) = outcome {
                denials.push(denial);
            }
        }
        let are_enough = disks.len() - denials.len() >= COPIES;
        denials.pop().filter(|_| !are_enough).map_or(Ok(()), Err)
    }

    async fn change_with(&self, members: Vec<Member>, accepts_loss: bool) -> Result<PlaceList> {
        if !can_be_places(&members) {
            let machines = BTreeSet::from_iter(members.iter().map(|it| &it.machine));
            let cause =
                format!("the logs need disks on three machines, and have {}", machines.len());
            return Err(Error::Unavailable { cause });
        }
        for _ in 0..ATTEMPTS {
            let number = self.0.directory.propose(self.latest_number()).await?;
            self.learn_list(self.0.directory.published().await?);
            let (to, view) = (PlaceList { number, members: members.clone() }, self.view());
            if view.list.as_ref().is_some_and(|from| from.number > number) {
                break;
            }
            match self.change_to(&to, view, accepts_loss).await {
                Ok(()) => return Ok(to),
                Err(Failure::Error(error)) => return Err(error),
                Err(Failure::Stale) if self.latest_number().epoch > number.epoch => break,
                Err(Failure::Stale) => {}
            }
        }
        Err(unavailable("somebody else is changing the logs' disks"))
    }

    /// Tells a disk which list is current, so that a restore can begin there. Unless it is a place, it also
    /// removes what it has kept from a time when it was one.
    pub async fn introduce(&self, disk: &Member) -> Result<()> {
        self.persist(|view| async move {
            let is_place = view.list.as_ref().is_some_and(|it| it.has(&disk.disk));
            match self.call(&view, disk, if is_place { Call::Describe } else { Call::Clear }).await
            {
                // It is being filled, or was for a change that broke off.
                Ok(_) | Err(Failure::Stale) => Ok(()),
                Err(failure) => Err(failure),
            }
        })
        .await
    }

    async fn change_to(&self, to: &PlaceList, open: View, accepts_loss: bool) -> Attempt<()> {
        let mut view = View { proposal: Some(to.number), ..open.clone() };
        let is_new = |it: &&Member| open.list.as_ref().is_none_or(|from| !from.has(&it.disk));
        let mut newcomers = Vec::from_iter(to.members.iter().filter(is_new).cloned());
        let mut promised = self.promise_as_newcomers(&view, to, &newcomers).await?;
        if open.list.is_some() {
            let _what_is_left_is_copied_later = self.fill_beforehand(&view, &newcomers).await;
        }

        fault::gate("places-before-closing").await;
        let closed = self.close(&view, to, &newcomers, accepts_loss).await?;
        fault::gate("places-after-closing").await;
        let (sources, doubtful): (Vec<_>, Vec<_>) =
            closed.into_iter().partition(|it| it.is_believed);
        // One that has lost its shelf, or was left half filled, begins anew.
        let from = open.list.as_ref().map(|it| it.number);
        let again =
            doubtful.into_iter().filter(|it| it.value.joined.is_none() || it.value.joined > from);
        let again = Vec::from_iter(again.map(|it| it.member).filter(|it| to.has(&it.disk)));
        promised.extend(self.promise_as_newcomers(&view, to, &again).await?);
        newcomers.extend(again);
        view.floor = promised.iter().chain(&sources).map(|it| it.floor).fold(view.floor, u64::max);
        // No late write of the filling may land behind the catching up.
        view.floor += 1;
        self.catch_up(&view, to, &sources, &newcomers).await?;

        fault::gate("places-before-publishing").await;
        if !self.0.directory.publish(to).await? {
            return Err(unavailable("somebody else is changing the logs' disks").into());
        }
        self.learn_list(Some(to.clone()));
        // Any request opens a place to the new list. A restore finds it there.
        let new = View { list: Some(to.clone()), proposal: None, floor: view.floor };
        self.write_quorum(&new, &Call::Forget(Vec::new())).await?;
        let dropped = open.members().iter().filter(|it| !to.has(&it.disk));
        let clearings = Vec::from_iter(dropped.map(|it| self.call(&new, it, Call::Clear)));
        let _they_go_on_by_themselves = timeout(GRACE, join_all(clearings)).await;
        Ok(())
    }

    async fn promise(
        &self,
        view: &View,
        member: &Member,
        to: &PlaceList,
        as_newcomer: bool,
    ) -> Attempt<Answer<Standing>> {
        let mut answer =
            self.call(view, member, Call::Promise { to: to.clone(), as_newcomer }).await?;
        match std::mem::replace(&mut answer.value, Outcome::Done) {
            Outcome::Described(standing) => Ok(answer.map(|_| standing)),
            _ => Err(unexpected()),
        }
    }

    async fn promise_as_newcomers(
        &self,
        view: &View,
        to: &PlaceList,
        newcomers: &[Member],
    ) -> Attempt<Vec<Answer<Standing>>> {
        try_join_all(Vec::from_iter(newcomers.iter().map(|it| self.promise(view, it, to, true))))
            .await
    }

    /// Copies the bulk while the old list still takes writes.
    async fn fill_beforehand(&self, view: &View, newcomers: &[Member]) -> Attempt<()> {
        let open = &View { proposal: None, ..view.clone() };
        let all = merge(&self.read_quorum(open, |it| self.list_at(open, it, "", false)).await?);
        for newcomer in &self.list_each(view, newcomers).await? {
            let lacking =
                all.iter().filter(|(name, it)| newcomer.value.get(*name) != Some(&it.entry));
            let copies = lacking.map(|(name, latest)| async move {
                let Ok(write) = self.copy_of(open, name, latest).await else { return Ok(()) };
                let view = View { floor: view.floor.max(newcomer.floor), ..view.clone() };
                self.call(&view, &newcomer.member, write).await.map(drop)
            });
            let copies = stream::iter(Vec::from_iter(copies)).buffer_unordered(ENTRIES_AT_ONCE);
            copies.boxed().try_collect::<()>().await?;
        }
        Ok(())
    }

    /// Closes the present list and its other successors. Returns the answers of the present one's places.
    async fn close(
        &self,
        view: &View,
        to: &PlaceList,
        newcomers: &[Member],
        accepts_loss: bool,
    ) -> Attempt<Vec<Answer<Standing>>> {
        let Some(from) = &view.list else { return Ok(Vec::new()) };
        let needed =
            from.to_meet_every_write() - usize::from(fault::planted("BUG_CATCH_UP_FROM_TWO"));
        let least = |needed| if accepts_loss { 0 } else { needed };
        let promises = |list: &'_ PlaceList| {
            let promise = |it: Member| async move { self.promise(view, &it, to, false).await };
            Vec::from_iter(list.members.iter().cloned().map(promise))
        };
        let is_enough = |answers: &[Answer<Standing>]| {
            let kept = answers.iter().filter(|it| to.has(&it.member.disk)).count();
            (believed(answers) >= needed && kept + newcomers.len() >= COPIES).then_some(GRACE)
        };
        let closed = gather(promises(from), is_enough).await.at_least(least(needed))?;

        let rivals_in = |answers: &[Answer<Standing>]| {
            Vec::from_iter(answers.iter().flat_map(|it| it.value.promises.clone()))
        };
        let (mut rivals, mut done) = (rivals_in(&closed), BTreeSet::from([to.number]));
        while let Some(rival) = rivals.pop() {
            if done.insert(rival.number) && !fault::planted("BUG_RIVAL_LIST_STAYS_OPEN") {
                // All that counts here is that they will refuse it, whatever they hold.
                let needed = rival.to_meet_every_write();
                let promises = promises(&rival).into_iter().map(|promise| async move {
                    Ok(Answer { is_believed: true, ..promise.await? })
                });
                let is_enough = |all: &[Answer<_>]| (all.len() >= needed).then_some(GRACE);
                let answers =
                    gather(Vec::from_iter(promises), is_enough).await.at_least(least(needed))?;
                rivals.extend(rivals_in(&answers));
            }
        }
        // A place that knows of a later list has refused, and others may have made up the number.
        match self.view().list.is_some_and(|latest| latest.number == from.number) {
            true => Ok(closed),
            false => Err(Failure::Stale),
        }
    }

    /// Gives the members of `to` what the closed places have, and takes all else from the newcomers.
    async fn catch_up(
        &self,
        view: &View,
        to: &PlaceList,
        sources: &[Answer<Standing>],
        newcomers: &[Member],
    ) -> Attempt<()> {
        let sources = Vec::from_iter(sources.iter().map(|it| it.member.clone()));
        let mut listings = self.list_each(view, &sources).await?;
        if believed(&listings) < listings.len() {
            return Err(Failure::Stale);
        }
        let all = merge(&listings);
        listings.retain(|it| to.has(&it.member.disk));
        for mut listing in self.list_each(view, newcomers).await? {
            self.remove_others(view, &mut listing, &all).await?;
            listings.push(listing);
        }
        if believed(&listings) < COPIES.max(listings.len()) {
            return Err(unavailable(
                "some of the logs' next disks are away, or have not proved their age",
            )
            .into());
        }
        let spreads = all.iter().map(|(name, latest)| self.spread(view, &listings, name, latest));
        let spreads = stream::iter(Vec::from_iter(spreads)).buffer_unordered(ENTRIES_AT_ONCE);
        spreads.boxed().try_for_each(|_| std::future::ready(Ok(()))).await
    }

    /// A newcomer may have entries from long ago, or from a moment ago, whose tombstones are gone.
    async fn remove_others(
        &self,
        view: &View,
        newcomer: &mut Answer<Listing>,
        all: &BTreeMap<String, Latest>,
    ) -> Attempt<()> {
        let mut others = Vec::new();
        newcomer.value.retain(|name, own| {
            let stays = all.get(name).is_some_and(|it| it.entry.version == own.version)
                || fault::planted("BUG_NEWCOMER_KEEPS_OLD_ENTRIES");
            others.extend((!stays).then(|| (name.clone(), own.version)));
            stays
        });
        for some in others.chunks(FORGOTTEN_AT_ONCE) {
            self.call(view, &newcomer.member, Call::Forget(some.to_vec())).await?;
        }
        Ok(())
    }

    async fn list_each(&self, view: &View, members: &[Member]) -> Attempt<Vec<Answer<Listing>>> {
        try_join_all(Vec::from_iter(members.iter().map(|it| self.list_at(view, it, "", false))))
            .await
    }
}
