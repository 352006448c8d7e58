//! Shares a long mark among workers, in stretches of partitions.
//!
//! Invariant (reachable): a stretch is offered only once its mark has begun, under a key that no
//! other mark uses. So a helper's marks, like our own, are made after the note.
//!
//! The run never waits for a helper. When nothing is left on offer it marks the unfinished
//! stretches itself, so a helper may die or sleep at any point, and there is no lease.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Outcome, Partition, Record, Transaction, Version, Versioned};
use tessera_runtime::{Throttle, random};
use tessera_store::Garbage;
use tokio::time::Instant;

use crate::marks::{Marker, Marks, SPILLS, Spill};
use crate::run::{Run, RunId};
use crate::steps::patiently;
use crate::{Collector, MarkCost, Options, Result};

/// The most stretches in a mark, and so the most workers that can share it.
const STRETCHES: usize = 256;

/// Offers and spills of a run this old are removed. If it is still going, it stops.
const LEFTOVER_AGE: Duration = Duration::from_secs(7 * 24 * 3600);

const OFFERS: Partition = Partition(0);

#[derive(Clone, Serialize, Deserialize)]
struct Offer {
    run: RunId,
    partitions: Range<u16>,
    state: State,
}

#[derive(Clone, Serialize, Deserialize)]
enum State {
    Open,
    Taken,
    Marked(Vec<Spill>, MarkCost),
}

impl Record for Offer {
    const TABLE: &'static str = "mark-offer";
}

impl Collector {
    /// Marks one stretch for a collection that is running elsewhere. Says whether there was one.
    pub async fn help(&self, throttle: &Throttle) -> Result<bool> {
        let options = Options::default();
        let run = Run::new(self, &options, throttle);
        let offers = run.metadata().scan_all(Key::<Offer>::new(OFFERS));
        let open = offers.try_filter(|(_, offer)| std::future::ready(offer.value.is_open()));
        let mut open: Vec<_> = open.try_collect().await?;
        if open.is_empty() {
            return Ok(false);
        }
        let (key, Versioned { value: offer, version }) =
            open.swap_remove(random::<u32>() as usize % open.len());
        if let Outcome::Committed(taken) = run.advance(&key, version, &offer, State::Taken).await? {
            let marker = Marker::new(offer.run, self.settings.marked_packs);
            run.mark_stretch(offer.partitions.clone(), &marker).await?;
            let mut marks = marker.finish();
            marks.spill(&self.store, offer.run).await?;
            let marked = State::Marked(marks.spills, marks.cost);
            if !run.advance(&key, taken, &offer, marked).await?.is_committed() {
                // The run has ended without us, and will not clean up again.
                run.remove_spills(&Spill::folder(offer.run), Duration::ZERO).await?;
            }
        }
        Ok(true)
    }
}

impl Offer {
    fn is_open(&self) -> bool {
        matches!(self.state, State::Open)
    }
}

impl Run<'_> {
    /// Marks every partition, each at some time after this call began.
    pub(crate) async fn mark_everything(&self) -> Result<Marks> {
        let began = Instant::now();
        let count = self.metadata().partitions().len();
        let length = count.div_ceil(STRETCHES);
        let stretch = |first: usize| first as u16..count.min(first + length) as u16;
        let mut left: VecDeque<_> = (0..count).step_by(length).map(stretch).collect();

        let mut marker = Marker::new(self.id, self.settings.marked_packs);
        while began.elapsed() < self.settings.mark_alone_for
            && let Some(stretch) = left.pop_front()
        {
            self.mark_stretch(stretch, &marker).await?;
        }
        if !left.is_empty() {
            self.mark_with_helpers(left.into(), &mut marker).await?;
        }
        let marks = marker.finish();
        self.report.lock().mark = MarkCost { seconds: began.elapsed().as_secs_f64(), ..marks.cost };
        Ok(marks)
    }

    pub(crate) async fn mark_stretch(&self, stretch: Range<u16>, marker: &Marker) -> Result<()> {
        for partition in stretch.map(Partition) {
            patiently(self.settings, || self.mark_partition(partition, marker)).await?;
        }
        Ok(())
    }

    async fn mark_with_helpers(
        &self,
        stretches: Vec<Range<u16>>,
        marker: &mut Marker,
    ) -> Result<()> {
        let prefix = self.own_offers().with(random::<[u8; 16]>());
        let key = |stretch: &Range<u16>| prefix.clone().with(stretch.start.to_be_bytes());
        let mut transaction = Transaction::new(OFFERS);
        for stretch in &stretches {
            let offer = Offer { run: self.id, partitions: stretch.clone(), state: State::Open };
            transaction.require(&key(stretch), None);
            transaction.put(&key(stretch), &offer);
        }
        // Here and below, an offer that cannot be written or read only leaves more for us to do.
        self.metadata().commit(transaction).await.ok();

        let mut left = stretches;
        while !left.is_empty() {
            let keys: Vec<_> = left.iter().map(key).collect();
            let mut open = None;
            for offer in self.metadata().get_many(&keys).await.into_iter().flatten().flatten() {
                match offer.value.state {
                    State::Marked(spills, cost) => {
                        marker.adopt(spills, cost);
                        left.retain(|stretch| *stretch != offer.value.partitions);
                    }
                    State::Open => open = open.or(Some(offer)),
                    State::Taken => {}
                }
            }
            let stretch = match open {
                Some(Versioned { value: offer, version }) => {
                    self.advance(&key(&offer.partitions), version, &offer, State::Taken).await.ok();
                    offer.partitions
                }
                None if left.is_empty() => break,
                None => left[0].clone(),
            };
            self.mark_stretch(stretch.clone(), marker).await?;
            left.retain(|other| *other != stretch);
        }
        Ok(())
    }

    async fn advance(
        &self,
        key: &Key<Offer>,
        version: Version,
        offer: &Offer,
        state: State,
    ) -> Result<Outcome> {
        Ok(self.metadata().put_if(key, Some(version), &Offer { state, ..offer.clone() }).await?)
    }

    fn own_offers(&self) -> Key<Offer> {
        Key::new(OFFERS).with(self.id.nonce.to_be_bytes())
    }

    pub(crate) async fn remove_own_marks(&self) -> Result<()> {
        self.metadata().delete_all(self.own_offers()).await?;
        self.remove_spills(&Spill::folder(self.id), Duration::ZERO).await
    }

    /// Cleans up after runs that were killed.
    pub(crate) async fn remove_leftover_marks(&self) -> Result<()> {
        let mut offers = self.metadata().scan_all(Key::<Offer>::new(OFFERS));
        while let Some((key, offer)) = offers.try_next().await? {
            if offer.value.run.began.age() >= LEFTOVER_AGE {
                self.metadata().delete_all(key).await?;
            }
        }
        self.remove_spills(SPILLS, LEFTOVER_AGE).await
    }

    async fn remove_spills(&self, folder: &str, least_age: Duration) -> Result<()> {
        for cell in self.store.objects().cells() {
            let remove = || async move {
                let spills: Vec<_> = self.store.objects().list(cell, folder).try_collect().await?;
                let spills = spills.into_iter().map(|(object, _)| object);
                let old =
                    spills.filter(|it| Spill::date(it).is_some_and(|at| at.age() >= least_age));
                Ok(self.store.delete(old.map(Garbage::Temporary).collect()).await?)
            };
            self.in_cell(cell, remove).await?;
        }
        Ok(())
    }
}
