//! Lists, in each owner's partition, the repositories whose sweep has begun (`models/lazy_rights.pml`). Those are
//! the ones on which a token that gains rights must be tried, and their own records lie in every partition.
//!
//! Invariant: a sweep enters its repository before it reads the tokens, unless nobody can have begun to complete the
//! list, and no entry is ever removed. So once a list is whole, whoever records a gain and then reads it finds every
//! repository whose sweep may have missed that gain.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Repository, RepositoryName};
use tessera_metadata::{FormatLevel, Key, MAX_OPERATIONS, Metadata, Record, Transaction};
use tessera_store::RepositoryId;

use crate::Result;

/// Repositories by their names on the legacy hub. An id may be one from before a rename or a deletion.
pub(super) type Swept = BTreeMap<RepositoryName, RepositoryId>;

#[derive(Serialize, Deserialize)]
enum Entry {
    /// The switches from before format level six have been added. It sorts first, so that it is read first.
    IsWhole,
    Swept(RepositoryName, RepositoryId),
}

impl Record for Entry {
    // A repository is entered before it ceases to await its trials.
    const TABLE: &'static str =
        tessera_metadata::table!("migration-swept", ByField(0, 0), copied_last = 160);
    const REPEATABLE: bool = true;
}

/// One owner's swept list.
pub(super) struct SweptList<'a> {
    metadata: &'a Metadata,
    prefix: Key<Entry>,
}

#[tessera_runtime::boxed]
impl<'a> SweptList<'a> {
    /// `None` while an older node may sweep, and would enter nothing.
    pub(super) async fn of(metadata: &'a Metadata, owner: &str) -> Result<Option<Self>> {
        let prefix = Key::new(metadata.partition_of(owner.as_bytes())).with(owner).with([0]);
        Ok(metadata.has_format(FormatLevel::SIX).await?.then_some(Self { metadata, prefix }))
    }

    /// Enters repositories that have switched, each as the hub knows it.
    pub(super) async fn enter(&self, repositories: &[Repository]) -> Result<()> {
        for batch in repositories.chunks(MAX_OPERATIONS / 2) {
            let mut transaction = Transaction::new(self.prefix.partition());
            let batch = Swept::from_iter(batch.iter().map(|it| (it.name.clone(), it.id)));
            for (name, id) in batch {
                transaction.put(&self.key(&name), &Entry::Swept(name, id));
            }
            let _ = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// Makes it whole, given `all` that had switched by a reading which began after [`Self::of`].
    pub(super) async fn complete(&self, all: &[Repository]) -> Result<()> {
        self.enter(all).await?;
        Ok(self.metadata.put(&self.prefix, &Entry::IsWhole).await?)
    }

    pub(super) async fn is_whole(&self) -> Result<bool> {
        Ok(self.metadata.get(&self.prefix).await?.is_some())
    }

    /// `None` unless it is whole.
    pub(super) async fn all(&self) -> Result<Option<Swept>> {
        let mut entries = self.metadata.scan_all(self.prefix.clone()).map_ok(|(_, it)| it.value);
        if !matches!(entries.try_next().await?, Some(Entry::IsWhole)) {
            return Ok(None);
        }
        let entries: Vec<_> = entries.try_collect().await?;
        Ok(Some(swept_among(entries)))
    }

    /// Those of these names that it has.
    pub(super) async fn among(&self, names: &[RepositoryName]) -> Result<Swept> {
        let keys = Vec::from_iter(names.iter().map(|name| self.key(name)));
        let found = self.metadata.get_many(&keys).await?;
        Ok(swept_among(found.into_iter().flatten().map(|it| it.value)))
    }

    fn key(&self, name: &RepositoryName) -> Key<Entry> {
        self.prefix.clone().with(name.to_string())
    }
}

fn swept_among(entries: impl IntoIterator<Item = Entry>) -> Swept {
    let swept = |entry| if let Entry::Swept(name, id) = entry { Some((name, id)) } else { None };
    entries.into_iter().filter_map(swept).collect()
}
