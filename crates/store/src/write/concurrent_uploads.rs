//! Lets users' uploads that pass through one node at the same time share their new chunks.
//!
//! The first to meet a sampled chunk *leads*: it says which of its packs will hold it. One that meets
//! it later waits for that pack, and then pins and checks it like any other. It never waits for the
//! whole file, as an import does (`concurrent_imports.rs`), and not for long: a failure here costs only space.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_runtime::phase::{Phase, timed};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// One chunk in a megabyte.
const SAMPLING: u8 = 16;
/// An upload forgets its older claims, so this is how far behind another may be: some 16 GB.
const MAX_CLAIMS: usize = 16 << 10;
/// Well inside the 30 s for which git-lfs lets a server not read.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// Past the first [`LONGEST_WAIT`], a slow leader holds nobody below about this speed.
const SLOWEST_BYTES_PER_SECOND: f64 = 50e6;

/// The packs that one upload has stored, by the order in which it opened them.
pub(super) type Stored = watch::Sender<BTreeMap<usize, Hash>>;

/// Where a chunk is going: into this pack of its leader's or, if that fills up, the next.
#[derive(Clone)]
pub(super) struct Lead {
    stored: watch::Receiver<BTreeMap<usize, Hash>>,
    ordinal: usize,
}

/// The sampled chunks that this node's uploads are storing.
#[derive(Default)]
pub(crate) struct Leads(Mutex<Claims>);

#[derive(Default)]
struct Claims {
    leads: HashMap<Hash, Lead>,
    open_uploads: usize,
    /// Those of uploads that have ended, oldest first. One that lags behind them has looked for their hints too early.
    left_behind: VecDeque<Hash>,
}

/// One upload's state for sharing chunks with the others on its node.
pub(super) struct ConcurrentUploads<'a> {
    leads: &'a Leads,
    stored: watch::Receiver<BTreeMap<usize, Hash>>,
    claims: VecDeque<Hash>,
    waited: Duration,
    has_given_up: bool,
}

#[tessera_runtime::boxed]
impl<'a> ConcurrentUploads<'a> {
    pub(super) fn new(leads: &'a Leads, stored: &Stored) -> Self {
        let (claims, waited, has_given_up) = Default::default();
        leads.0.lock().open_uploads += 1;
        Self { leads, stored: stored.subscribe(), claims, waited, has_given_up }
    }

    /// Gives another upload's lead for one of these chunks, or else claims them for a pack of ours.
    pub(super) fn claim(&mut self, chunks: &[Hash], ordinal: usize) -> Option<(Hash, Lead)> {
        let samples = chunks.iter().filter(|chunk| chunk.0[8].is_multiple_of(SAMPLING));
        let leads = &mut self.leads.0.lock().leads;
        let theirs = samples.clone().find_map(|chunk| {
            let lead = leads.get(chunk).filter(|lead| !lead.stored.same_channel(&self.stored))?;
            Some((*chunk, lead.clone()))
        });
        if theirs.is_some() || self.has_given_up {
            return theirs.filter(|_| !self.has_given_up);
        }
        for chunk in samples {
            leads.insert(*chunk, Lead { stored: self.stored.clone(), ordinal });
            self.claims.push_back(*chunk);
        }
        for old in self.claims.drain(..self.claims.len().saturating_sub(MAX_CLAIMS)) {
            leads.remove(&old);
        }
        None
    }

    /// The lead's pack, once it is stored, and then the one after. `offset` is how far we have come.
    pub(super) async fn next_pack(&mut self, lead: &mut Lead, offset: u64) -> Option<Hash> {
        if self.has_given_up {
            return None;
        }
        let earned = Duration::from_secs_f64(offset as f64 / SLOWEST_BYTES_PER_SECOND);
        let patience = (LONGEST_WAIT + earned).saturating_sub(self.waited).min(LONGEST_WAIT);
        let (began, ordinal) = (Instant::now(), lead.ordinal);
        let stored = timed(
            Phase::OtherRequest,
            timeout(patience, lead.stored.wait_for(|all| all.contains_key(&ordinal))),
        )
        .await;
        self.waited += began.elapsed();
        self.has_given_up |= stored.is_err();
        lead.ordinal += 1;
        Some(stored.ok()?.ok()?[&ordinal])
    }
}

impl Drop for ConcurrentUploads<'_> {
    fn drop(&mut self) {
        let Claims { leads, open_uploads, left_behind } = &mut *self.leads.0.lock();
        for chunk in self.claims.drain(..) {
            match leads.get(&chunk).is_some_and(|it| self.stored.borrow().contains_key(&it.ordinal))
            {
                true => left_behind.push_back(chunk),
                false => drop(leads.remove(&chunk)),
            }
        }
        *open_uploads -= 1;
        let kept = if *open_uploads == 0 { 0 } else { MAX_CLAIMS };
        for old in left_behind.drain(..left_behind.len().saturating_sub(kept)) {
            leads.remove(&old);
        }
    }
}
