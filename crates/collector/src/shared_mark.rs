//! Shares a long mark among workers, in stretches of partitions.
//!
//! Invariant (reachable): a stretch is offered only once its mark has begun, under a key that no
//! other mark uses. So a helper's marks, like our own, are made after the note.
//!
//! The run never waits for a helper. When nothing is left on offer it marks the unfinished
//! stretches itself, so a helper may die or sleep at any point, and there is no lease.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_jobs::Signal;
use tessera_metadata::{Key, Outcome, Partition, Record, Transaction, Version, Versioned};
use tessera_runtime::{Throttle, random};
use tessera_store::Garbage;
use tokio::time::Instant;

use crate::marks::{Marker, Marks, SPILLS, SPILLS_AT_ONCE, Spill};
use crate::resume::{MarkProgress, WhichMark};
use crate::run::{Run, RunId};
use crate::steps::each;
use crate::{Collector, MarkCost, Options, Result};

/// Offers and spills of a run this old are removed. If it is still going, it stops.
pub(crate) const LEFTOVER_AGE: Duration = Duration::from_secs(7 * 24 * 3600);

pub(crate) const OFFERS: Partition = Partition(0);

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
    const TABLE: &'static str = tessera_metadata::table!("mark-offer", Dropped);
}

/// A mark that is under way.
struct Mark {
    which: WhichMark,
    id: [u8; 16],
    left: Vec<Range<u16>>,
    marker: Marker,
}

#[tessera_runtime::boxed]
impl Collector {
    /// Does some of the work of a collection that is running elsewhere. Says whether there was any.
    pub async fn help(&self, throttle: &Throttle) -> Result<bool> {
        Ok(self.help_with_a_mark(throttle).await?
            || Box::pin(self.help_with_a_step(throttle)).await?)
    }

    async fn help_with_a_mark(&self, throttle: &Throttle) -> Result<bool> {
        let options = Options::default();
        let mut run = Run::new(self, &options, throttle);
        let offers = run.metadata().scan_all(Key::<Offer>::new(OFFERS));
        let open = offers.try_filter(|(_, offer)| std::future::ready(offer.value.is_open()));
        let mut open: Vec<_> = open.try_collect().await?;
        if open.is_empty() {
            return Ok(false);
        }
        run.choose_width().await?;
        while !open.is_empty() {
            let (key, offer) = open.swap_remove(random::<u32>() as usize % open.len());
            run.mark_offered_stretch(&key, offer).await?;
            // A finished offer is large, so only those that were open are read again.
            let keys = Vec::from_iter(open.into_iter().map(|(key, _)| key));
            let offers = run.metadata().get_many(&keys).await?;
            open = keys.into_iter().zip(offers).filter_map(|(key, it)| Some((key, it?))).collect();
            open.retain(|(_, offer)| offer.value.is_open());
        }
        Ok(true)
    }
}

impl Offer {
    fn is_open(&self) -> bool {
        matches!(self.state, State::Open)
    }
}

#[tessera_runtime::boxed]
impl Run<'_> {
    /// The helper's side. It does nothing if another has taken the stretch.
    async fn mark_offered_stretch(&self, key: &Key<Offer>, seen: Versioned<Offer>) -> Result<()> {
        let Versioned { value: offer, version } = seen;
        if let Outcome::Committed(taken) = self.advance(key, version, &offer, State::Taken).await? {
            let marker = Marker::new(offer.run, self.settings.marked_packs);
            self.mark_stretch(offer.partitions.clone(), &marker).await?;
            let mut marks = marker.finish();
            marks.spill(self.store, offer.run).await?;
            let marked = State::Marked(marks.spills, marks.cost);
            if !self.advance(key, taken, &offer, marked).await?.is_committed() {
                // The run has ended without us, and will not clean up again.
                self.remove_spills(&Spill::folder(offer.run), Duration::ZERO).await?;
            }
        }
        Ok(())
    }

    /// Marks every partition, each at some time after this mark was first begun.
    pub(crate) async fn mark_everything(&self, which: WhichMark) -> Result<Arc<Marks>> {
        let began = Instant::now();
        let saved = self.progress.lock().marks.get(&which).cloned();
        let MarkProgress { id, left, marks } = saved.unwrap_or_else(|| self.new_mark());
        let marker = Marker::new(self.id, self.settings.marked_packs);
        let marker = marker.starting_with(Arc::unwrap_or_clone(marks));
        let mut mark = Mark { which, id, left, marker };
        self.tracker.begin("marking");
        let until = self.time_to_share();
        while Instant::now() < until && !mark.left.is_empty() {
            self.mark_own_stretch(mark.left[0].clone(), &mut mark).await?;
        }
        if !mark.left.is_empty() {
            self.mark_with_helpers(&mut mark).await?;
        }
        let marks = Arc::new(mark.marker.finish());
        self.report.lock().mark = MarkCost { seconds: began.elapsed().as_secs_f64(), ..marks.cost };
        let finished = MarkProgress { id, left: Vec::new(), marks: marks.clone() };
        self.progress.lock().marks.insert(which, finished);
        Ok(marks)
    }

    fn new_mark(&self) -> MarkProgress {
        MarkProgress { id: random(), left: self.stretches(), marks: Arc::default() }
    }

    async fn mark_own_stretch(&self, stretch: Range<u16>, mark: &mut Mark) -> Result<()> {
        let Mark { which, id, left, marker } = mark;
        let unmarked: usize = left.iter().map(Range::len).sum();
        self.show_partitions_done(self.metadata().partitions().len() - unmarked);
        self.mark_stretch(stretch.clone(), marker).await?;
        left.retain(|other| *other != stretch);
        self.save_if_due(|progress| {
            let marks = Arc::new(marker.marks().clone());
            progress.marks.insert(*which, MarkProgress { id: *id, left: left.clone(), marks });
        })
        .await;
        Ok(())
    }

    pub(crate) fn count_effort(&self, cost: MarkCost) {
        self.effort.add_records(cost.references);
        self.effort.add_requests(cost.manifests, cost.manifest_bytes);
    }

    pub(crate) async fn mark_stretch(&self, stretch: Range<u16>, marker: &Marker) -> Result<()> {
        self.each_partition(stretch, |partition| self.mark_partition(partition, marker)).await
    }

    async fn mark_with_helpers(&self, mark: &mut Mark) -> Result<()> {
        let prefix = self.own_offers().with(mark.id);
        let key = |stretch: &Range<u16>| prefix.clone().with(stretch.start.to_be_bytes());
        let mut transaction = Transaction::new(OFFERS);
        for stretch in &mark.left {
            let offer = Offer { run: self.id, partitions: stretch.clone(), state: State::Open };
            transaction.require(&key(stretch), None);
            transaction.put(&key(stretch), &offer);
        }
        // Here and below, an offer that cannot be written or read only leaves more for us to do.
        // A resumed mark finds its offers there already, and with them what helpers have done since.
        Signal::commit(self.metadata(), transaction).await.ok();

        while !mark.left.is_empty() {
            let keys: Vec<_> = mark.left.iter().map(key).collect();
            let (mut open, mut marked) = (None, Vec::new());
            for offer in self.metadata().get_many(&keys).await.into_iter().flatten().flatten() {
                match offer.value.state {
                    State::Marked(spills, cost) => {
                        self.count_effort(cost);
                        marked.push((spills, cost));
                        mark.left.retain(|stretch| *stretch != offer.value.partitions);
                    }
                    State::Open => open = open.or(Some(offer)),
                    State::Taken => {}
                }
            }
            let adopt = |(spills, cost)| mark.marker.adopt(self.store, spills, cost).map(Ok);
            each(marked, SPILLS_AT_ONCE, adopt).await?;
            let stretch = match open {
                Some(Versioned { value: offer, version }) => {
                    self.advance(&key(&offer.partitions), version, &offer, State::Taken).await.ok();
                    offer.partitions
                }
                None if mark.left.is_empty() => break,
                None => mark.left[0].clone(),
            };
            self.mark_own_stretch(stretch, mark).await?;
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
        self.remove_leftover_offers().await?;
        self.remove_expired_reports().await?;
        self.remove_spills(SPILLS, LEFTOVER_AGE).await
    }

    async fn remove_spills(&self, folder: &str, least_age: Duration) -> Result<()> {
        let remove = |cell| async move {
            let spills: Vec<_> = self.store.objects().list(cell, folder).try_collect().await?;
            let spills = spills.into_iter().map(|(object, _)| object);
            let old = spills.filter(|it| Spill::date(it).is_some_and(|at| at.age() >= least_age));
            Ok(self.store.delete(old.map(Garbage::Temporary).collect()).await.map(drop)?)
        };
        self.each_cell(remove).await
    }
}
