//! Lets one node's commits to a branch go one at a time.
//!
//! This only spares work. Of any number of racing commits one wins and the rest start again, so a
//! hundred writers without it make about a thousand attempts. See `journal/trees.md`.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tessera_store::RepositoryId;
use tokio::sync::OwnedMutexGuard;

use crate::RefName;

type Queue = tokio::sync::Mutex<()>;

#[derive(Default)]
pub(crate) struct Turns(Mutex<HashMap<(RepositoryId, RefName), Weak<Queue>>>);

impl Turns {
    pub(crate) async fn take(
        &self,
        repository: RepositoryId,
        branch: &RefName,
    ) -> OwnedMutexGuard<()> {
        let queue = {
            let mut queues = self.0.lock();
            if queues.len() == queues.capacity() {
                queues.retain(|_, queue| queue.strong_count() > 0);
            }
            let known = queues.entry((repository, branch.clone())).or_default();
            let queue = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&queue);
            queue
        };
        queue.lock_owned().await
    }
}
