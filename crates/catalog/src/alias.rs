//! Other names by which the legacy hub served a repository: its old names, and its name in any case.
//!
//! An alias is looked for only after a name has been found to stand for nothing, so it costs an
//! ordinary request nothing, and a repository that is later given that name hides it.

use futures::{Stream, TryStreamExt};
use serde::{Deserialize, Serialize};
use tessera_metadata::tables::Place;
use tessera_metadata::{Key, Partition, Record, Transaction, Versioned};

use crate::{Catalog, Error, MAX_ATTEMPTS, RepositoryName, Result};

/// Where a name leads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alias {
    /// The repository's own name, when the alias was stored.
    pub to: RepositoryName,
    /// Its `_id` on the legacy hub. The alias does not lead to a later repository of that name.
    pub legacy_id: String,
    /// Whether the name still leads there.
    pub state: AliasState,
    /// Whether the hub has redirected it since `migrate start`, after which only gateways could end it.
    pub seen_since_start: bool,
}

/// Whether an alias is in force. It is never deleted, because the answer that ends it may be false.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AliasState {
    /// The legacy hub redirected the name when it was last asked.
    Redirected,
    /// The legacy hub has stopped redirecting it, and may be asked again.
    Lapsed,
    /// The name has been given to another repository, whose fate the hub does not hear of.
    Reused,
}

impl Record for Alias {
    // An old name is recorded before the switch.
    const TABLE: &'static str = tessera_metadata::table!("name-alias", By(place), copied_last = 30);
    /// Each write is on condition of the versions that were read before it was decided on.
    const REPEATABLE: bool = true;
}

/// The key is `=NAME` or `~name`.
fn place<'a>(key: &'a [u8], _: &'a [u8]) -> Option<Place<'a>> {
    Some(Place::Hashed(key.get(1..)?.to_ascii_lowercase().into()))
}

/// Which spellings of a name an alias covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Case {
    /// Only the one given.
    Exact,
    /// All that differ from it only in the case of their letters.
    Any,
}

const CASES: [Case; 2] = [Case::Exact, Case::Any];

/// The records that cover one name, as they were read.
pub struct StoredAliases {
    from: RepositoryName,
    /// One for each of `CASES`.
    records: Vec<Option<Versioned<Alias>>>,
}

impl StoredAliases {
    /// The name's alias, in whatever state.
    pub fn latest(&self) -> Option<&Alias> {
        self.records.iter().flatten().map(|it| &it.value).find(|alias| alias.to != self.from)
    }

    /// The name's alias, unless that has ended.
    pub fn current(&self) -> Option<&Alias> {
        self.latest().filter(|alias| alias.state == AliasState::Redirected)
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// What is stored of where this name leads.
    pub async fn aliases(&self, from: &RepositoryName) -> Result<StoredAliases> {
        let keys = CASES.map(|case| self.alias_key(from, case));
        Ok(StoredAliases { from: from.clone(), records: self.metadata.get_many(&keys).await? })
    }

    /// Replaces each alias that was `seen`, and adds one for `case` if that is given. Returns false
    /// if any has changed since.
    pub async fn replace_aliases(
        &self,
        seen: &StoredAliases,
        case: Option<Case>,
        alias: &Alias,
    ) -> Result<bool> {
        let keys = CASES.map(|case| self.alias_key(&seen.from, case));
        let (mut transaction, mut is_news) = (Transaction::new(keys[0].partition()), false);
        for ((each, key), stored) in CASES.into_iter().zip(&keys).zip(&seen.records) {
            transaction.require(key, stored.as_ref().map(|it| it.version));
            let stored = stored.as_ref().map(|it| &it.value);
            let is_meant = Some(each) == case || stored.is_some_and(|it| it.to != seen.from);
            if is_meant && stored != Some(alias) {
                transaction.put(key, alias);
                is_news = true;
            }
        }
        Ok(!is_news || self.metadata.commit(transaction).await?.is_committed())
    }

    /// Ends an old name for good, because a switched repository has it now. Otherwise it
    /// would lead to the earlier one again once the new one is deleted.
    pub async fn reuse_old_name(&self, name: &RepositoryName) -> Result<()> {
        for _ in 0..MAX_ATTEMPTS {
            let seen = self.aliases(name).await?;
            let Some(old) = seen.latest() else { return Ok(()) };
            let ended = Alias { state: AliasState::Reused, ..old.clone() };
            if self.replace_aliases(&seen, None, &ended).await? {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Every alias in a partition, with its name. One that covers all spellings comes in lower case.
    pub fn all_aliases(
        &self,
        partition: Partition,
    ) -> impl Stream<Item = Result<(RepositoryName, Alias)>> + Send + '_ {
        let records = self.metadata.scan_all(Key::<Alias>::new(partition)).err_into();
        records.and_then(|(key, found)| {
            let name = String::from_utf8_lossy(&key.suffix()[1..]).parse();
            std::future::ready(name.map(|name| (name, found.value)))
        })
    }

    fn alias_key(&self, name: &RepositoryName, case: Case) -> Key<Alias> {
        let (exact, lower) = (name.to_string(), name.to_string().to_ascii_lowercase());
        let key = Key::new(self.metadata.partition_of(lower.as_bytes()));
        match case {
            Case::Exact => key.with("=").with(exact),
            Case::Any => key.with("~").with(lower),
        }
    }
}
