//! Keys of several types that are read in one call.

use std::slice;

use bytes::Bytes;

use crate::engine::Entry;
use crate::record::decode;
use crate::{Key, Partition, Record, Result, Versioned};

/// What [`Metadata::get_together`](crate::Metadata::get_together) can read: a key, a vector of
/// keys, an optional key, or a tuple of any of these.
pub trait Keys {
    /// The records in the same shape, each of which may be absent.
    type Records;

    #[doc(hidden)]
    fn encode(&self, encoded: &mut Vec<(Partition, Bytes)>);

    #[doc(hidden)]
    fn decode(&self, entries: &mut slice::Iter<'_, Option<Entry>>) -> Result<Self::Records>;
}

impl<R: Record> Keys for Key<R> {
    type Records = Option<Versioned<R>>;

    fn encode(&self, encoded: &mut Vec<(Partition, Bytes)>) {
        encoded.push((self.partition(), self.to_bytes()));
    }

    fn decode(&self, entries: &mut slice::Iter<'_, Option<Entry>>) -> Result<Self::Records> {
        let entry = entries.next().expect("an engine answers for every key");
        entry.as_ref().map(|entry| decode(self, entry)).transpose()
    }
}

/// The key of a record that only spares work. If that is damaged it reads as absent, and fails no other.
pub struct IfSound<R>(pub Key<R>);

impl<R: Record> Keys for IfSound<R> {
    type Records = Option<Versioned<R>>;

    fn encode(&self, encoded: &mut Vec<(Partition, Bytes)>) {
        self.0.encode(encoded);
    }

    fn decode(&self, entries: &mut slice::Iter<'_, Option<Entry>>) -> Result<Self::Records> {
        Ok(self.0.decode(entries).unwrap_or(None))
    }
}

impl<K: Keys> Keys for &K {
    type Records = K::Records;

    fn encode(&self, encoded: &mut Vec<(Partition, Bytes)>) {
        K::encode(self, encoded);
    }

    fn decode(&self, entries: &mut slice::Iter<'_, Option<Entry>>) -> Result<Self::Records> {
        K::decode(self, entries)
    }
}

impl<K: Keys> Keys for Vec<K> {
    type Records = Vec<K::Records>;

    fn encode(&self, encoded: &mut Vec<(Partition, Bytes)>) {
        self.iter().for_each(|keys| keys.encode(encoded));
    }

    fn decode(&self, entries: &mut slice::Iter<'_, Option<Entry>>) -> Result<Self::Records> {
        self.iter().map(|keys| keys.decode(entries)).collect()
    }
}

impl<K: Keys> Keys for Option<K> {
    type Records = Option<K::Records>;

    fn encode(&self, encoded: &mut Vec<(Partition, Bytes)>) {
        self.iter().for_each(|keys| keys.encode(encoded));
    }

    fn decode(&self, entries: &mut slice::Iter<'_, Option<Entry>>) -> Result<Self::Records> {
        self.as_ref().map(|keys| keys.decode(entries)).transpose()
    }
}

macro_rules! tuple_of_keys {
    ($($place:tt $keys:ident),+) => {
        impl<$($keys: Keys),+> Keys for ($($keys,)+) {
            type Records = ($($keys::Records,)+);

            fn encode(&self, encoded: &mut Vec<(Partition, Bytes)>) {
                $(self.$place.encode(encoded);)+
            }

            fn decode(&self, entries: &mut slice::Iter<'_, Option<Entry>>) -> Result<Self::Records> {
                Ok(($(self.$place.decode(entries)?,)+))
            }
        }
    };
}

tuple_of_keys!(0 A);
tuple_of_keys!(0 A, 1 B);
tuple_of_keys!(0 A, 1 B, 2 C);
tuple_of_keys!(0 A, 1 B, 2 C, 3 D);
tuple_of_keys!(0 A, 1 B, 2 C, 3 D, 4 E);
