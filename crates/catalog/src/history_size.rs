//! Counts what an account's commits, trees, refs and keys take in the metadata store, for its quota.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_keyspace::KeyRecord;
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_store::{HistorySize, RepositoryId, Result, Retired};

use crate::incarnation::Incarnation;
use crate::paths::LastAdded;
use crate::tree::Node;
use crate::{Commit, DeletedHead, Pending, Ref, TagMessage, TagObject};

/// What has become of one of an account's incarnations.
#[derive(Clone, Copy)]
enum State {
    Named,
    Renamed,
    Unnamed,
}

/// The size of one account's records, among the tables that it has been given.
pub(crate) struct Tally<'a> {
    metadata: &'a Metadata,
    partition: Partition,
    /// How the account's ids begin. Another's may begin so too.
    start: Vec<u8>,
    ids: BTreeMap<RepositoryId, State>,
    size: HistorySize,
}

impl Tally<'_> {
    pub(crate) async fn add<R: Record + Send + 'static>(&mut self) -> Result<()> {
        self.add_by(|key: &Key<R>, record| {
            let value = postcard::to_stdvec(record).expect("records serialize");
            (R::TABLE.len() + key.suffix().len() + value.len()) as u64
        })
        .await
    }

    async fn add_by<R: Record + Send + 'static>(
        &mut self,
        size: fn(&Key<R>, &R) -> u64,
    ) -> Result<()> {
        let mut records = self.metadata.scan_all(Key::<R>::new(self.partition).with(&self.start));
        while let Some((key, record)) = records.try_next().await? {
            let id = RepositoryId::leading(key.suffix());
            let Some(&state) = id.and_then(|id| self.ids.get(&id)) else { continue };
            let HistorySize { live_bytes, renamed_bytes, deleted_bytes, records } = &mut self.size;
            *match state {
                State::Named => live_bytes,
                State::Renamed => renamed_bytes,
                State::Unnamed => deleted_bytes,
            } += size(&key, &record.value);
            *records = records.saturating_add(1);
        }
        Ok(())
    }
}

/// See [`tessera_store::CountHistory`].
pub(crate) async fn count(
    metadata: &Metadata,
    partition: Partition,
    account: &str,
) -> Result<HistorySize> {
    let start = RepositoryId::start_of_all(partition, account);
    let (mut names, mut ids) =
        (metadata.scan_all(Key::<Incarnation>::new(partition).with(&start)), Vec::new());
    while let Some((key, name)) = names.try_next().await? {
        ids.extend(RepositoryId::leading(key.suffix()).filter(|_| name.value.0.owner() == account));
    }
    if ids.is_empty() {
        return Ok(HistorySize::default());
    }
    let retired = Vec::from_iter(ids.iter().map(RepositoryId::key::<Retired>));
    let pending = Vec::from_iter(ids.iter().map(RepositoryId::key::<Pending>));
    let (retired, pending) =
        futures::try_join!(metadata.get_many(&retired), metadata.get_many(&pending))?;
    let states = retired.into_iter().zip(pending).map(|(retired, pending)| {
        match retired.map(|it| it.value).filter(|it| !it.is_fence) {
            None if pending.is_none() => State::Named,
            Some(Retired { heir: Some(_), .. }) => State::Renamed,
            _ => State::Unnamed,
        }
    });
    let ids = ids.into_iter().zip(states).collect();
    let mut tally = Tally { metadata, partition, start, ids, size: HistorySize::default() };
    tally.add::<Incarnation>().await?;
    tally.add::<Commit>().await?;
    tally.add::<Node>().await?;
    tally.add::<LastAdded>().await?;
    tally.add::<Ref>().await?;
    tally.add::<DeletedHead>().await?;
    tally.add::<TagMessage>().await?;
    tally.add::<TagObject>().await?;
    tally.add_git_records().await?;
    let of_key = |key: &_, it: &KeyRecord| {
        it.0.as_ref().map_or(0, |object| object.unpaid_bytes(&KeyRecord::name_in(key)))
    };
    tally.add_by(of_key).await?;
    Ok(tally.size)
}
