//! Keeps uploads from waiting for a cell that does not answer, when another could take their bytes.
//!
//! An upload can do without any stored chunk, by storing it anew. So nothing rests on this: to take
//! a sound cell for a silent one costs only space. But it would cost a pack its second copy, so that asks again.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_objects::{Cell, ObjectKey};
use tessera_runtime::ErrorKind;
use tokio::time::{Instant, sleep, timeout};

use crate::{Error, PackRecord, Result, Store};

/// After this long, and then as often, work that is not done asks whether its cell still answers.
const SUSPICION: Duration = Duration::from_secs(2);
/// Longer than Ceph takes to route around a frozen node, and well inside a client's 30 s.
const LONGEST_ANSWER: Duration = Duration::from_secs(8);
/// With two copies, only the few packs that lack one would be stored anew, so little is worth waiting for.
const LONGEST_ANSWER_OF_TWO: Duration = Duration::from_secs(3);
const USUAL_ANSWER: Duration = Duration::from_millis(200);
/// A silent cell is not asked again for this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(30);

/// A cell that takes writes may only be restarting, so it is waited for until it has been silent for this
/// long. With the asking, that ends before the two minutes after which some clients hang up.
const LONGEST_OUTAGE: Duration = Duration::from_secs(60);

/// When each cell was first and last found silent, with no answer in between.
#[derive(Default)]
pub(crate) struct UnresponsiveCells(Mutex<BTreeMap<Cell, (Instant, Instant)>>);

impl UnresponsiveCells {
    fn recent(&self) -> Vec<Cell> {
        let all = self.0.lock();
        let recent = all.iter().filter(|(_, (_, last))| last.elapsed() < REMEMBERED_FOR);
        recent.map(|(cell, _)| *cell).collect()
    }

    fn has_lasted(&self, cell: Cell) -> bool {
        self.0.lock().get(&cell).is_some_and(|(first, last)| *last - *first >= LONGEST_OUTAGE)
    }

    fn note(&self, cell: Cell, has_answered: bool) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        // If nobody has asked for long, this may be another outage.
        let earlier = all.remove(&cell).filter(|(_, last)| now - *last < LONGEST_OUTAGE);
        if !has_answered {
            all.insert(cell, (earlier.map_or(now, |(first, _)| first), now));
        }
    }
}

/// Which silent cells are waited for all the same.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Waiting {
    /// The bytes are at hand, or the client has yet to be told what to send.
    ForNone,
    /// To give up is to make the client start again, so only a cell that takes no writes
    /// is given up at once, and any other after [`LONGEST_OUTAGE`].
    ForWritableCells,
}

#[tessera_runtime::boxed]
impl Store {
    /// Runs `work`, which reads `pack` if there is one, unless that pack's cell is silent.
    pub(crate) async fn unless_silent<T>(
        &self,
        pack: Option<&Hash>,
        waiting: Waiting,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Some(pack) = pack.filter(|_| self.objects().cells().len() > 1) else {
            return work.await;
        };
        let until_silent = async {
            if self.0.silences.recent().is_empty() {
                sleep(SUSPICION).await;
            }
            loop {
                if let Some(cell) = Box::pin(self.silent_cell_of(pack)).await
                    && (waiting == Waiting::ForNone
                        || !self.objects().is_writable(cell)
                        || self.0.silences.has_lasted(cell))
                {
                    return cell;
                }
                sleep(SUSPICION).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = work => outcome,
            cell = until_silent => Err(Error::Silent { cell: cell.0 }),
        };
        if let Err(Error::Objects(_)) = outcome
            && let Some(cell) = Box::pin(self.silent_cell_of(pack)).await
        {
            return Err(Error::Silent { cell: cell.0 });
        }
        outcome
    }

    /// Leaves out the packs that lie only in silent cells. Each cell is asked for one of them at most,
    /// and that of a second copy only if the first is slow to answer.
    pub(crate) async fn leave_out_silent(&self, records: &mut BTreeMap<Hash, PackRecord>) {
        let mut questions = BTreeMap::new();
        let mut ask = |object: ObjectKey| {
            let question = questions.entry(object.cell);
            let answer = async move { !self.is_silent(&object).await };
            question.or_insert_with(|| answer.boxed().shared()).clone()
        };
        let mut answers = Vec::new();
        for record in records.values() {
            let record = self.better_first(record.clone());
            let mut questions = record.copies().cloned().map(&mut ask);
            let (first, second) = (questions.next().expect("a pack has a copy"), questions.next());
            answers.push(async move {
                timeout(USUAL_ANSWER, first.clone()).await == Ok(true)
                    || FuturesUnordered::from_iter(second.into_iter().chain([first]))
                        .any(ready)
                        .await
            });
        }
        let mut answers = join_all(answers).await.into_iter();
        records.retain(|_, _| answers.next() == Some(true));
    }

    /// A cell of a pack, if all of them are silent.
    async fn silent_cell_of(&self, pack: &Hash) -> Option<Cell> {
        let record = self.better_first(self.pack_records([pack]).await.ok()?.pop()??);
        let (cell, mut left) = (record.object.cell, BTreeMap::from([(*pack, record)]));
        self.leave_out_silent(&mut left).await;
        left.is_empty().then_some(cell)
    }

    /// Whether an object's cell does not answer, while new packs could go to another.
    pub(crate) async fn is_silent(&self, object: &ObjectKey) -> bool {
        let (objects, cell) = (self.objects(), object.cell);
        if !objects.cells().any(|other| other != cell && objects.is_writable(other)) {
            return false;
        }
        self.0.silences.recent().contains(&cell) || self.fails_to_answer(object).await
    }

    /// Renews or ends the verdict that an object's cell is silent, if there is one.
    pub(crate) async fn review_silence(&self, object: &ObjectKey) {
        if self.0.silences.recent().contains(&object.cell) {
            self.fails_to_answer(object).await;
        }
    }

    async fn fails_to_answer(&self, object: &ObjectKey) -> bool {
        let (objects, cell) = (self.objects(), object.cell);
        let longest =
            if objects.layout().copies > 1 { LONGEST_ANSWER_OF_TWO } else { LONGEST_ANSWER };
        let has_answered = match timeout(longest, objects.exists(object)).await {
            Ok(Err(error)) => error.kind() == ErrorKind::Corrupt,
            answer => answer.is_ok(),
        };
        if !has_answered {
            if !self.0.silences.recent().contains(&cell) {
                tracing::warn!(
                    cell = cell.0,
                    "a cell does not answer, so uploads reuse nothing in it"
                );
            }
            objects.avoid(cell);
        }
        self.0.silences.note(cell, has_answered);
        !has_answered
    }
}
