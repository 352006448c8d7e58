//! An index of the members whose roles may have a limit (`role_overrides.rs`), so that a node finds them with
//! one read. The limits themselves lie in every partition.
//!
//! Invariant: once the index says that it is whole, it has every member with a limit. It may have more.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{FormatLevel, Key, MAX_OPERATIONS, Partition, Record, Transaction};
use tessera_runtime::ErrorKind;

use crate::role_overrides::RoleOverrides;
use crate::{Accounts, Result};

/// An organisation, and a user whose role there may have an unsettled limit.
pub(crate) type Limited = (String, String);

#[derive(Serialize, Deserialize)]
enum Entry {
    /// The limits from before format level six have been added. It sorts first, so that it is read first.
    IsWhole,
    Member(Limited),
}

impl Record for Entry {
    // A member is entered before their limit is written.
    const TABLE: &'static str =
        tessera_metadata::table!("limited-member", First, copied_last = 135);
    const REPEATABLE: bool = true;
}

fn index() -> Key<Entry> {
    Key::new(Partition(0))
}

fn key_of(organisation: &str, user: &str) -> Key<Entry> {
    index().with(organisation).with([0]).with(user)
}

#[tessera_runtime::boxed]
impl Accounts {
    /// To be called before a limit is written, and again afterwards: the level may have risen meanwhile, or an
    /// earlier limit have been settled.
    pub(crate) async fn index_limit(&self, organisation: &str, user: &str) -> Result<()> {
        if self.metadata.has_format(FormatLevel::SIX).await? {
            let member = Entry::Member((organisation.to_owned(), user.to_owned()));
            self.metadata.put(&key_of(organisation, user), &member).await?;
        }
        Ok(())
    }

    /// Takes a member out, unless they have a limit or are being given one.
    pub(crate) async fn unindex_limit(&self, organisation: &str, user: &str) -> Result<()> {
        let key = key_of(organisation, user);
        let Some(seen) = self.metadata.get(&key).await? else { return Ok(()) };
        let (_, rulings) = self.account_and_rulings(user).await?;
        if rulings.organisations().all(|it| it != organisation) {
            let mut transaction = Transaction::new(key.partition());
            transaction.require(&key, Some(seen.version));
            transaction.delete(&key);
            let _ = self.metadata.commit(transaction).await?;
        }
        Ok(())
    }

    /// Every member who may have a limit. Only the first call in a store reads every partition.
    pub(crate) async fn all_limited(&self) -> Result<Vec<Limited>> {
        if !self.metadata.has_format(FormatLevel::SIX).await? {
            return self.search_for_limits().await;
        }
        let entries = self.metadata.scan_all(index()).map_ok(|(_, it)| it.value);
        let entries: Vec<_> = entries.try_collect().await?;
        if matches!(entries.first(), Some(Entry::IsWhole)) {
            let member = |entry| if let Entry::Member(it) = entry { Some(it) } else { None };
            return Ok(entries.into_iter().filter_map(member).collect());
        }
        let all = self.search_for_limits().await?;
        match self.complete_index(&all).await {
            Err(error) if error.kind() != ErrorKind::Full => Err(error),
            _ => Ok(all),
        }
    }

    async fn complete_index(&self, all: &[Limited]) -> Result<()> {
        for batch in all.chunks(MAX_OPERATIONS / 2) {
            let mut transaction = Transaction::new(index().partition());
            for member in batch {
                transaction.put(&key_of(&member.0, &member.1), &Entry::Member(member.clone()));
            }
            let _ = self.metadata.commit(transaction).await?;
        }
        Ok(self.metadata.put(&index(), &Entry::IsWhole).await?)
    }

    async fn search_for_limits(&self) -> Result<Vec<Limited>> {
        let (mut all, mut limited) = (self.metadata.scan_table::<RoleOverrides>(), BTreeSet::new());
        while let Some((key, rulings)) = all.try_next().await? {
            let user = String::from_utf8_lossy(key.suffix()).into_owned();
            limited.extend(rulings.value.organisations().map(|it| (it.clone(), user.clone())));
        }
        Ok(limited.into_iter().collect())
    }
}
