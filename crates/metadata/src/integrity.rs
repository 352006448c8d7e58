//! Ways to ask whether the metadata can be trusted, for the collector, `check` and health probes.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use crate::engine::Entry;
use crate::{
    Error, Key, MAX_OPERATIONS, Metadata, Partition, ProgressWitness, Record, Result, Versioned,
    record,
};

/// A scan costs etcd its whole range whatever the limit, so pages of a whole partition are large.
const PAGE_RECORDS: usize = 20 * MAX_OPERATIONS;

#[tessera_runtime::boxed]
impl Metadata {
    /// Fails if the store is behind what `witness` has seen of it, and from then on keeps the
    /// witness informed. A node calls this once, before its first commit.
    pub async fn use_witness(&self, witness: Arc<dyn ProgressWitness>) -> Result<()> {
        self.engine().use_witness(witness).await
    }

    /// Fails if any part of the store has lost acknowledged writes, or has replicas that disagree.
    /// Call it after reading that something is not needed, and before deleting that thing.
    pub async fn confirm_current(&self) -> Result<()> {
        self.engine().confirm_current().await
    }

    /// Fails if a clone of an embedded store is in use, and otherwise keeps any clone from deleting
    /// what the commits made so far rely on. Call it before saying that a file is saved. It costs
    /// nothing on etcd, or if the objects are on the same disk as the metadata.
    pub async fn exclude_clones(&self) -> Result<()> {
        self.engine().exclude_clones().await
    }

    /// Reads all of the engine's own structures, and fails if any is damaged.
    pub async fn check_structure(&self) -> Result<()> {
        self.engine().check_structure().await
    }

    /// Reads every replica whole, and fails unless so many are sound that one of them had a say in
    /// every read. A record whose key is damaged in the others would look as if it had never been.
    pub async fn check_replicas(&self) -> Result<()> {
        self.engine().check_replicas().await
    }

    /// Compares every record of a partition with its checksum, whatever its table. This also finds
    /// a record whose key was damaged, and which no scan of one table would therefore meet.
    /// Returns how many records there are.
    pub async fn check_records(&self, partition: Partition) -> Result<u64> {
        let (partition, mut start, mut count) = (self.checked(partition), Bytes::new(), 0);
        loop {
            let rest = start..Bytes::from_static(&[u8::MAX]);
            let page = self.engine().scan(partition, rest, PAGE_RECORDS).await?;
            for (key, entry) in &page {
                record::verified(partition, key, &entry.value)?;
            }
            count += page.len() as u64;
            let Some((last, _)) = page.get(PAGE_RECORDS - 1) else { return Ok(count) };
            start = [last, &[0][..]].concat().into();
        }
    }

    /// Like [`Self::scan_all`], but a damaged record comes as `None`, and the scan goes on. It is for
    /// a restore, which must get past such a record in order to mend it.
    pub fn scan_past_damage<R: Record + Send + 'static>(
        &self,
        prefix: Key<R>,
    ) -> impl Stream<Item = Result<(Key<R>, Option<Versioned<R>>)>> + Send + '_ {
        let partition = self.checked(prefix.partition());
        let decode = move |(key, entry): (Bytes, Entry)| {
            let key = Key::from_bytes(partition, key.to_vec());
            match record::decode(&key, &entry) {
                Err(Error::DamagedRecord { .. }) => Ok((key, None)),
                decoded => Ok((key, Some(decoded?))),
            }
        };
        let pages = stream::try_unfold(Some(prefix.range(None)), move |rest| async move {
            let Some(rest) = rest else { return Result::Ok(None) };
            let page = self.engine().scan(partition, rest.clone(), PAGE_RECORDS).await?;
            let last = page.get(PAGE_RECORDS - 1);
            let rest = last.map(|(last, _)| Bytes::from([last, &[0][..]].concat())..rest.end);
            Ok(Some((stream::iter(page).map(decode), rest)))
        });
        pages.try_flatten()
    }

    /// Removes a record if it is damaged. An attempt that lands late spares one that has replaced it.
    pub async fn delete_damaged<R: Record>(&self, key: &Key<R>) -> Result<()> {
        let partition = self.checked(key.partition());
        while let Some(entry) =
            self.engine().get_many(partition, vec![key.to_bytes()]).await?.remove(0)
            && matches!(record::decode(key, &entry), Err(Error::DamagedRecord { .. }))
            && !self.delete_if(key, entry.version).await?.is_committed()
        {}
        Ok(())
    }

    /// What an operator must put right, although calls may still succeed.
    pub async fn problems(&self) -> Vec<String> {
        self.engine().problems().await
    }
}
