//! The names of disks and volumes, none of which is ever used again.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tessera_runtime::random;

use crate::Error;

const RANDOM_DIGITS: usize = 16;

/// A disk with all that it has been given. One that comes back empty, old or cloned gets another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// A set of objects that lie on the same disks. As text it is hexadecimal digits alone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VolumeId {
    /// The store's epoch when the volume was made.
    pub epoch: u64,
    /// Drawn at random.
    pub number: u64,
}

/// Orders the states of one volume's record, also across a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation {
    /// The store's epoch at the latest change.
    pub epoch: u64,
    /// It rises with each change.
    pub number: u64,
}

impl VolumeId {
    /// A new id in a store of this epoch.
    pub fn new(epoch: u64) -> Self {
        Self { epoch, number: random() }
    }
}

impl fmt::Display for DiskId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Display for VolumeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}{:016x}", self.epoch, self.number)
    }
}

impl fmt::Debug for DiskId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Debug for VolumeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for DiskId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let id = u64::from_str_radix(text, 16).ok().map(Self);
        id.filter(|id| id.to_string().eq_ignore_ascii_case(text))
            .ok_or_else(|| Error::invalid(format!("{text:?} is not the id of a disk")))
    }
}

impl FromStr for VolumeId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (epoch, number) = text.split_at_checked(text.len().checked_sub(RANDOM_DIGITS)?)?;
            let [epoch, number] = [epoch, number].map(|it| u64::from_str_radix(it, 16).ok());
            Some(Self { epoch: epoch?, number: number? })
        };
        let id = parse().filter(|id| id.to_string() == text);
        id.ok_or_else(|| Error::invalid(format!("{text:?} is not the id of a volume")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_has_one_spelling() {
        for id in [VolumeId { epoch: 0, number: 1 }, VolumeId::new(u64::MAX)] {
            assert_eq!(id.to_string().parse::<VolumeId>().unwrap(), id);
        }
        for text in ["", "0000000000000001", "000000000000000001", "+00000000000000001", "é"] {
            assert!(text.parse::<VolumeId>().is_err(), "{text}");
        }
        assert_eq!("00000000000000aB".parse::<DiskId>().unwrap(), DiskId(0xab));
        assert!("ab".parse::<DiskId>().is_err());
    }
}
