//! How a record is stored: a format byte, its fields in postcard, and a checksum.
//!
//! Invariant (saved): the checksum covers the key too, so neither a flipped bit nor a value filed
//! under the wrong key is ever trusted.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::engine::Entry;
use crate::{Error, Key, Partition, Result, Version};

const MOST_ADDED_FIELDS: usize = 16;

/// A type that is kept in the metadata store.
pub trait Record: Serialize + DeserializeOwned {
    /// Leads every key of this type. It is short, unique, and has no slash. Declare it with
    /// [`table!`](crate::table!).
    const TABLE: &'static str;

    /// Postcard does not describe itself, so a change to the fields needs a new number here. The
    /// exception is a field added at the very end: an older release ignores it and drops it, and
    /// where it is missing it reads as zero, `false`, `None` or empty.
    const FORMAT: u8 = 1;

    /// Whether a step that writes this record may be run again when its outcome is unknown. Say
    /// yes only if a second write, however much later, cannot change what any client is told.
    /// Otherwise the unknown outcome is [`Error::Unsettled`], which no retry loop repeats.
    const REPEATABLE: bool = false;

    /// Whether clients see this record, so that a write of it is one of a request's
    /// [`Effects`](crate::Effects).
    const VISIBLE: bool = false;

    /// Reads the postcard `fields` that another release stored under another `format`. For a
    /// rolling upgrade, a format must be readable one release before it is first written.
    fn upgrade(format: u8, fields: &[u8]) -> Option<Self> {
        let _ = (format, fields);
        None
    }
}

/// A record as it was read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versioned<R> {
    /// The record.
    pub value: R,
    /// What a transaction requires in order to be sure that the record has not changed since.
    pub version: Version,
}

pub(crate) fn encode<R: Record>(key: &Key<R>, record: &R) -> Bytes {
    let body = postcard::to_extend(record, vec![R::FORMAT]).expect("records serialize");
    with_checksum(key.partition(), key.as_bytes(), body)
}

/// The inverse of [`verified`].
pub(crate) fn with_checksum(partition: Partition, key: &[u8], mut body: Vec<u8>) -> Bytes {
    body.extend(checksum(partition, key, &body));
    body.into()
}

pub(crate) fn decode<R: Record>(key: &Key<R>, entry: &Entry) -> Result<Versioned<R>> {
    let damaged = || Error::DamagedRecord { key: format!("{key:?}") };
    let body = verified(key.partition(), key.as_bytes(), &entry.value)?;
    let (&found, fields) = body.split_first().ok_or_else(damaged)?;
    let value = if found == R::FORMAT {
        let padded = |_| postcard::from_bytes(&[fields, &[0; MOST_ADDED_FIELDS]].concat());
        postcard::from_bytes(fields).or_else(padded).map_err(|_| damaged())?
    } else {
        let unknown = || Error::UnknownFormat { key: format!("{key:?}"), found, known: R::FORMAT };
        R::upgrade(found, fields).ok_or_else(unknown)?
    };
    Ok(Versioned { value, version: entry.version })
}

/// A stored value of any table without its checksum, if the checksum matches.
pub(crate) fn verified<'a>(partition: Partition, key: &[u8], value: &'a [u8]) -> Result<&'a [u8]> {
    match value.split_last_chunk() {
        Some((body, stored)) if *stored == checksum(partition, key, body) => Ok(body),
        _ => Err(Error::DamagedRecord { key: format!("{}:{}", partition.0, key.escape_ascii()) }),
    }
}

fn checksum(partition: Partition, key: &[u8], body: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&partition.0.to_be_bytes());
    hasher.update(key);
    hasher.update(body);
    hasher.finalize().to_le_bytes()
}
