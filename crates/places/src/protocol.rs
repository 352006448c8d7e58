//! What is said between a [`PlacesBucket`](crate::PlacesBucket) and a [`Shelf`](crate::Shelf).

use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use serde::{Deserialize, Serialize};

use crate::{ListNumber, PlaceList};

/// Orders the writes of one name. A deletion is a write too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Version {
    pub(crate) counter: u64,
    pub(crate) random: u64,
}

/// What an entry's bytes must match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Content {
    pub(crate) bytes: u64,
    pub(crate) checksum: u64,
}

impl Content {
    pub(crate) fn of(body: &[u8]) -> Self {
        let checksum = crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, body);
        Self { bytes: body.len() as u64, checksum }
    }
}

/// What one place has under a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) version: Version,
    /// `None` for a tombstone.
    pub(crate) content: Option<Content>,
    /// Whether its bytes have been found not to match.
    pub(crate) is_damaged: bool,
}

impl Entry {
    /// Whether it should take the place of `other`.
    pub(crate) fn supersedes(&self, other: &Self) -> bool {
        (self.version, !self.is_damaged) > (other.version, !other.is_damaged)
    }
}

/// What a shelf remembers besides its entries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The latest list that it knows to have been published, whether or not it is a member.
    pub(crate) list: Option<PlaceList>,
    /// The later ones that have been proposed, in order. While there is one, it is closed.
    pub(crate) promises: Vec<PlaceList>,
    /// The proposal for which it was last filled as a newcomer. For earlier lists its entries mean nothing.
    pub(crate) joined: Option<ListNumber>,
    /// It refuses a write whose sender had not heard of this floor. New versions begin at it.
    pub(crate) floor: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Request {
    /// The latest list that the sender knows to have been published.
    pub(crate) list: Option<PlaceList>,
    /// The list to which the sender is changing, if it is.
    pub(crate) proposal: Option<ListNumber>,
    pub(crate) floor: u64,
    pub(crate) may_use_reserve: bool,
    pub(crate) call: Call,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Call {
    Describe,
    /// The entry, and its bytes if there are no more than so many.
    Read {
        name: String,
        up_to_bytes: u64,
    },
    /// A page of entries, in order.
    List {
        prefix: String,
        after: String,
        only_tombstones: bool,
    },
    /// Stores the entry, unless the shelf has a later one.
    Write {
        name: String,
        entry: Entry,
        body: Bytes,
    },
    /// Removes these versions, and leaves no tombstones.
    Forget(Vec<(String, Version)>),
    /// Reads some of the entries after this name, to find those that are damaged.
    Check {
        after: String,
    },
    /// Closes the shelf to every list before this one.
    Promise {
        to: PlaceList,
        as_newcomer: bool,
    },
    /// Removes all entries from a shelf that is not on the sender's list.
    Clear,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Reply {
    /// Whether the disk has proved its age.
    pub(crate) is_proved: bool,
    /// Whether it was filled for the sender's list or an earlier one, or is being filled by the sender.
    pub(crate) is_filled: bool,
    pub(crate) floor: u64,
    pub(crate) outcome: Outcome,
    /// Whether it has just restarted, and so may have lost its last writes unseen. Release 0.4 leaves this out.
    pub(crate) has_restarted: bool,
}

impl Reply {
    pub(crate) fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes).or_else(|_| postcard::from_bytes(&[bytes, &[0]].concat()))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Outcome {
    Done,
    Described(Standing),
    Read(Option<Entry>, Option<Bytes>),
    /// The entries, and the name after which to go on.
    Page(Vec<(String, Entry)>, Option<String>),
    /// The sender's list, proposal or floor is out of date.
    Refused(Standing),
    Full,
    Failed(String),
    /// It would destroy something, and the sender may not.
    Denied,
}

pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("a message serializes").into()
}
