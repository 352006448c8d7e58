//! Stores many records of which none names another. One transaction after another, in the order of their
//! hashes' arrival, would wait for a sync each and write most of the engine's pages many times.

use std::borrow::Borrow;
use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_metadata::{Key, Record, Transaction};
use tessera_store::RepositoryId;

use crate::tree::is_half_full;
use crate::{Catalog, Result};

const TRANSACTIONS_AT_ONCE: usize = 8;

impl Catalog {
    /// If it fails, any of the records may have been stored.
    pub(super) async fn put_in_any_order<R: Record + Send + Sync>(
        &self,
        repository: RepositoryId,
        records: BTreeMap<Key<R>, impl Borrow<R> + Send>,
    ) -> Result<()> {
        let mut records = records.into_iter();
        let batches = std::iter::from_fn(move || {
            let mut batch = Transaction::new(repository.partition());
            while !is_half_full(&batch)
                && let Some((key, record)) = records.next()
            {
                batch.put(&key, record.borrow());
            }
            (!batch.is_empty()).then_some(batch)
        });
        let commits = stream::iter(batches).map(|it| self.commit_while_alive(repository, it));
        commits.buffer_unordered(TRANSACTIONS_AT_ONCE).boxed().try_collect().await
    }
}
