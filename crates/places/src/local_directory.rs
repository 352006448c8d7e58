//! A [`Directory`] in one process's memory, for a restore, which has no metadata store yet.

use std::sync::Arc;

use parking_lot::Mutex;
use tessera_objects::Result;

use crate::{Directory, ListNumber, Member, PlaceLink, PlaceList};

type Connect = dyn Fn(&Member) -> Arc<dyn PlaceLink> + Send + Sync;

/// It knows of no list but those that were published through it. The places tell of the others.
pub struct LocalDirectory {
    connect: Box<Connect>,
    /// The last list that was published, and the last number that was proposed.
    state: Mutex<(Option<PlaceList>, ListNumber)>,
}

impl LocalDirectory {
    /// One that reaches disks through `connect`.
    pub fn new(connect: impl Fn(&Member) -> Arc<dyn PlaceLink> + Send + Sync + 'static) -> Self {
        Self { connect: Box::new(connect), state: Mutex::default() }
    }

    /// Makes later proposals outbid every list of the stores before `epoch`.
    pub fn enter_epoch(&self, epoch: u64) {
        let (_, proposed) = &mut *self.state.lock();
        *proposed = proposed.next(epoch);
    }
}

#[tessera_runtime::boxed]
impl Directory for LocalDirectory {
    async fn published(&self) -> Result<Option<PlaceList>> {
        Ok(self.state.lock().0.clone())
    }

    async fn propose(&self, after: ListNumber) -> Result<ListNumber> {
        let (_, proposed) = &mut *self.state.lock();
        *proposed = after.max(*proposed).next(0);
        Ok(*proposed)
    }

    async fn publish(&self, list: &PlaceList) -> Result<bool> {
        let (published, proposed) = &mut *self.state.lock();
        let is_last = *proposed == list.number;
        *published = is_last.then(|| list.clone()).or(published.take());
        Ok(is_last)
    }

    fn link(&self, member: &Member) -> Arc<dyn PlaceLink> {
        (self.connect)(member)
    }
}
