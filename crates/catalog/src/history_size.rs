//! Counts what an account's commits, trees and refs take in the metadata store, for its quota.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_store::{RepositoryId, Result};

use crate::incarnation::Incarnation;
use crate::paths::LastAdded;
use crate::tree::Node;
use crate::{Commit, Ref, TagMessage, TagObject};

/// The bytes and the number of one account's records, among the tables that it has been given.
pub(crate) struct HistorySize<'a> {
    metadata: &'a Metadata,
    partition: Partition,
    /// How the account's ids begin. Another's may begin so too.
    start: Vec<u8>,
    ids: BTreeSet<Vec<u8>>,
    bytes: u64,
    records: u32,
}

impl HistorySize<'_> {
    pub(crate) async fn add<R: Record + Send + 'static>(&mut self) -> Result<()> {
        let id_length = self.ids.first().map_or(0, Vec::len);
        let mut records = self.metadata.scan_all(Key::<R>::new(self.partition).with(&self.start));
        while let Some((key, record)) = records.try_next().await? {
            if key.suffix().get(..id_length).is_some_and(|id| self.ids.contains(id)) {
                let value = postcard::to_stdvec(&record.value).expect("records serialize");
                self.bytes += (R::TABLE.len() + key.suffix().len() + value.len()) as u64;
                self.records = self.records.saturating_add(1);
            }
        }
        Ok(())
    }
}

/// See [`tessera_store::CountHistory`].
pub(crate) async fn count(
    metadata: &Metadata,
    partition: Partition,
    account: &str,
) -> Result<(u64, u32)> {
    let start = RepositoryId::start_of_all(partition, account);
    let (mut names, mut ids) =
        (metadata.scan_all(Key::<Incarnation>::new(partition).with(&start)), BTreeSet::new());
    while let Some((key, name)) = names.try_next().await? {
        ids.extend((name.value.0.owner() == account).then(|| key.suffix().to_vec()));
    }
    let mut size = HistorySize { metadata, partition, start, ids, bytes: 0, records: 0 };
    if !size.ids.is_empty() {
        size.add::<Commit>().await?;
        size.add::<Node>().await?;
        size.add::<LastAdded>().await?;
        size.add::<Ref>().await?;
        size.add::<TagMessage>().await?;
        size.add::<TagObject>().await?;
        size.add_git_records().await?;
    }
    Ok((size.bytes, size.records))
}
