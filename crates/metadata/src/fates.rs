//! What a rename, an undelete, a duplicate and a deletion do with each table of a repository.
//!
//! Invariant (saved): [`table!`](crate::table!) takes no table of a repository without a [`Fate`], and those
//! operations go through the declared tables. So none of them can forget one.

use std::pin::pin;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tessera_runtime::phase::{Phase, timed};

use crate::handle::PAGE_RECORDS;
use crate::record::{verified, with_checksum};
use crate::tables::{Placement, Table};
use crate::{Key, Metadata, Partition, Result, Transaction};

/// What becomes of a table's records when their repository gets a new incarnation, or goes.
/// All but the last are cleared with their incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// A rename, an undelete and a duplicate all copy them, before the commits.
    Copied,
    /// A rename and an undelete copy them. A duplicate is another repository, and begins without.
    Moved,
    /// Those operations choose among them, or write them anew, in an order that matters.
    Rebuilt,
    /// They hold for one incarnation only, as fences, leases and caches do.
    Left,
    /// Nothing copies them, and only the code that writes them removes them.
    Unmanaged,
}

impl Fate {
    /// The tables that have it, in the order of their names.
    pub fn tables(self) -> Vec<&'static str> {
        let has_it =
            |table: &&Table| matches!(table.placement, Placement::WithRepository(it) if it == self);
        let mut names = Vec::from_iter(inventory::iter::<Table>().filter(has_it).map(|it| it.name));
        names.sort_unstable();
        names
    }
}

/// The records of one table whose keys go on with the same bytes, whatever their type.
pub struct Stretch(Key<()>);

impl Stretch {
    /// Those of `table` in `partition` whose keys go on with `start`.
    pub fn new(table: &str, partition: Partition, start: &[u8]) -> Self {
        Self(Key::from_bytes(partition, [table.as_bytes(), b"/", start].concat()))
    }
}

#[tessera_runtime::boxed]
impl Metadata {
    /// Like [`Self::delete_all`].
    pub async fn clear_stretch(&self, stretch: &Stretch) -> Result<()> {
        self.delete_range(&stretch.0, |transaction, key| transaction.write_untyped(key, None)).await
    }

    /// For each record of `from`, the rest of its key, and the write that copies it to `to`. That is empty
    /// if the same is there already.
    pub fn copies<'a>(
        &'a self,
        from: &'a Stretch,
        to: &'a Stretch,
    ) -> BoxStream<'a, Result<(Bytes, Transaction)>> {
        let streams = (self.bodies(from), Box::pin(self.bodies(to).peekable()));
        let copies = stream::try_unfold(streams, move |(mut records, mut copies)| async move {
            let Some((rest, body)) = records.try_next().await? else { return Ok(None) };
            let is_passed =
                |copy: &Result<(Bytes, Bytes)>| !matches!(copy, Ok((it, _)) if *it > rest);
            let mut is_there = false;
            while let Some(copy) = pin!(copies.as_mut().next_if(is_passed)).await.transpose()? {
                is_there = copy.0 == rest && copy.1 == body;
            }
            let mut write = Transaction::new(to.0.partition());
            if !is_there {
                let key = [to.0.as_bytes(), &rest].concat();
                let value = with_checksum(to.0.partition(), &key, body.to_vec());
                write.write_untyped(key.into(), Some(value));
            }
            Ok(Some(((rest, write), (records, copies))))
        });
        copies.boxed()
    }

    /// The rest of each key, and the value without its checksum, which is checked.
    fn bodies<'a>(&'a self, Stretch(prefix): &'a Stretch) -> BoxStream<'a, Result<(Bytes, Bytes)>> {
        let partition = prefix.partition();
        let pages =
            stream::try_unfold(Some(None), move |cursor: Option<Option<Key<()>>>| async move {
                let Some(after) = cursor else { return Result::Ok(None) };
                self.calls.count("scan", prefix.as_bytes());
                let scan =
                    self.engine().scan(partition, prefix.range(after.as_ref()), PAGE_RECORDS);
                let page = timed(Phase::Metadata, scan).await?;
                let last = page.get(PAGE_RECORDS - 1).map(|(key, _)| key.to_vec());
                let bodies = stream::iter(page).map(move |(key, entry)| {
                    let body = entry.value.slice_ref(verified(partition, &key, &entry.value)?);
                    Ok((key.slice(prefix.as_bytes().len()..), body))
                });
                Ok(Some((bodies, last.map(|key| Some(Key::from_bytes(partition, key))))))
            });
        pages.try_flatten().boxed()
    }
}
