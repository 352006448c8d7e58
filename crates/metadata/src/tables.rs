//! What each table declares of itself: which partition has each record, and when a backup copies it.
//!
//! A backup holds only bytes, so a [split](crate::backup::split) needs a rule for each table's keys.
//! It refuses a record that does not lie where its rule says.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::LazyLock;

#[doc(hidden)]
pub use inventory;
use tessera_chunking::Sha256;

use crate::{Fate, Partition};

/// Declares a table with its [`Placement`](crate::tables::Placement), and gives its name for
/// [`Record::TABLE`](crate::Record::TABLE).
///
/// A repository's table also names its [`Fate`](crate::Fate), as in `WithRepository(Moved)`.
///
/// Add `copied_last = N` if its records are written before a record in another partition comes to
/// rely on them. A backup copies such tables after all the rest, the lowest number first, so that it
/// never holds a record without what that relies on.
#[macro_export]
macro_rules! table {
    ($name:literal, $placement:ident $(($($detail:expr),*))? $(, copied_last = $turn:literal)?) => {{
        #[allow(unused_imports)]
        use $crate::Fate::*;
        $crate::tables::inventory::submit! {
            $crate::tables::Table {
                name: $name,
                placement: $crate::tables::Placement::$placement $(($($detail),*))?,
                copied_last: [$($turn,)? 0][0],
            }
        }
        $name
    }};
}

/// What [`table!`](crate::table!) has declared.
#[derive(Debug)]
pub struct Table {
    /// It leads every key.
    pub name: &'static str,
    /// What decides each record's partition.
    pub placement: Placement,
    /// Its turn at the end of a backup, or zero if it is copied with the rest.
    pub copied_last: u16,
}

inventory::collect!(Table);

/// What decides the partition of a table's records. "The key" is what follows the table's name.
#[derive(Clone, Copy, Debug)]
pub enum Placement {
    /// All are in the first partition.
    First,
    /// The key starts with a repository's id, which starts with its partition.
    WithRepository(Fate),
    /// The key is a repository's name.
    WithName,
    /// The key starts with the SHA-256 of a repository's name.
    WithHashedName,
    /// It is the [partition of](crate::Metadata::partition_of) the whole key.
    ByKey,
    /// The same, but only [once the store has been split](crate::Metadata::partition_after_split).
    ByKeyAfterSplit,
    /// It is the partition of so many bytes at the start of the key.
    ByFirstBytes(usize),
    /// Given a separator and a number, it is the partition of that field of the key.
    ByField(u8, usize),
    /// This function of the key and the stored value says. It gives `None` if they are malformed.
    By(for<'a> fn(&'a [u8], &'a [u8]) -> Option<Place<'a>>),
    /// Each record is in every partition.
    Everywhere,
    /// Readers look in each partition, or are told which.
    Anywhere,
    /// The records describe the partitions or track work by them, so a split drops them.
    Dropped,
}

/// Where one record belongs.
#[derive(Debug)]
pub enum Place<'a> {
    /// In this partition, however many there are.
    At(Partition),
    /// In the [partition of](crate::Metadata::partition_of) these bytes.
    Hashed(Cow<'a, [u8]>),
    /// The same, but only [once the store has been split](crate::Metadata::partition_after_split).
    HashedAfterSplit(&'a [u8]),
    /// With the repository of this name.
    WithName(Cow<'a, [u8]>),
    /// With the repository whose name has this hash.
    WithHashedName(Sha256),
    /// In the partition of this number, modulo their count.
    Numbered(u16),
    /// In every partition.
    Everywhere,
    /// Wherever it is, since its readers look in each partition or are told which.
    Anywhere,
    /// Nowhere after a split.
    Dropped,
}

impl Placement {
    /// Where the record with this key and stored value belongs, or `None` if they are malformed.
    pub fn of<'a>(self, key: &'a [u8], value: &'a [u8]) -> Option<Place<'a>> {
        Some(match self {
            Self::First => Place::At(Partition(0)),
            Self::WithRepository(_) => {
                Place::At(Partition(u16::from_be_bytes(*key.first_chunk()?)))
            }
            Self::WithName => Place::WithName(key.into()),
            Self::WithHashedName => Place::WithHashedName(Sha256(*key.first_chunk()?)),
            Self::ByKey => Place::Hashed(key.into()),
            Self::ByKeyAfterSplit => Place::HashedAfterSplit(key),
            Self::ByFirstBytes(count) => Place::Hashed(key.get(..count)?.into()),
            Self::ByField(separator, number) => {
                Place::Hashed(key.split(|byte| *byte == separator).nth(number)?.into())
            }
            Self::By(rule) => rule(key, value)?,
            Self::Everywhere => Place::Everywhere,
            Self::Anywhere => Place::Anywhere,
            Self::Dropped => Place::Dropped,
        })
    }
}

impl<'a> Place<'a> {
    /// Takes a whole key. A table that nothing declares is one that only earlier releases read.
    pub(crate) fn of(key: &'a [u8], value: &'a [u8]) -> Option<Self> {
        static PLACEMENTS: LazyLock<BTreeMap<&[u8], Placement>> = LazyLock::new(|| {
            inventory::iter::<Table>().map(|it| (it.name.as_bytes(), it.placement)).collect()
        });
        let name = key.split(|byte| *byte == b'/').next()?;
        let placement = PLACEMENTS.get(name).unwrap_or(&Placement::Anywhere);
        placement.of(key.get(name.len() + 1..)?, value)
    }
}

/// The tables that a backup copies after all the rest, in their order.
pub(crate) fn copied_last() -> Vec<&'static str> {
    let mut tables = Vec::from_iter(inventory::iter::<Table>().filter(|it| it.copied_last > 0));
    tables.sort_by_key(|table| (table.copied_last, table.name));
    tables.into_iter().map(|table| table.name).collect()
}
