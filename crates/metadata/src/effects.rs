//! Whether a request may have changed anything that a client can see.
//!
//! Invariant: each commit of a [visible](crate::Record::VISIBLE) record counts from before it is sent,
//! until it is known to have written nothing. So no caller has to say so, and a request that is dropped at
//! any `await` has the right answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use crate::Record;

tokio::task_local! {
    static CURRENT: Effects;
}

/// The writes of one request that have, or may have, taken effect. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Effects {
    count: Arc<AtomicUsize>,
    ignored_table: Option<&'static str>,
}

impl Effects {
    /// Effects among which no write of an `R` counts.
    pub fn apart_from<R: Record>() -> Self {
        Self { ignored_table: Some(R::TABLE), ..Self::default() }
    }

    /// Counts the writes that `work` makes in its own task.
    pub fn watch<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// Counts the writes of `work` among the current request's, on whichever thread it is polled.
    pub fn inherit<F: Future>(work: F) -> impl Future<Output = F::Output> {
        CURRENT.try_with(Self::clone).unwrap_or_default().watch(work)
    }

    /// Runs a step whose writes only prepare or tidy up, and change no answer to a client.
    pub fn ignoring<F: Future>(work: F) -> impl Future<Output = F::Output> {
        Self::default().watch(work)
    }

    /// Says that no client can see what the current request has written, since the one repository that it
    /// wrote to has been deleted without it. No [`Effect`] of the request may still be in doubt.
    pub fn void_current() {
        CURRENT.try_with(|effects| effects.count.store(0, SeqCst)).ok();
    }

    /// Whether there are any.
    pub fn may_have_written(&self) -> bool {
        self.count.load(SeqCst) > 0
    }
}

/// One write of the current request. It counts unless it is withdrawn.
pub struct Effect(Option<Effects>);

impl Effect {
    /// Call it before the write is sent.
    pub fn begin() -> Self {
        Self::begin_if(|_| true)
    }

    /// The same, for a transaction that writes to these visible tables.
    pub(crate) fn begin_in(tables: &BTreeSet<&'static str>) -> Self {
        Self::begin_if(|effects| tables.iter().any(|it| Some(*it) != effects.ignored_table))
    }

    fn begin_if(counts: impl FnOnce(&Effects) -> bool) -> Self {
        let effects = CURRENT.try_with(Effects::clone).ok().filter(counts);
        Self(effects.inspect(|effects| _ = effects.count.fetch_add(1, SeqCst)))
    }

    /// Says that the write has changed nothing, and never will.
    pub fn withdraw(self) {
        self.0.inspect(|effects| _ = effects.count.fetch_sub(1, SeqCst));
    }
}
