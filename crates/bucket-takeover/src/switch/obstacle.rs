//! The reasons for which a bucket's repository may not switch, or pass `verify`, and what a waiver of each means.

use std::str::FromStr;

use tessera_migration::{Extent, Waivable};

use crate::Error;

/// One thing that stands in a repository's way.
pub type Obstacle = tessera_migration::Obstacle<Reason>;

/// A kind of obstacle. Its name is what the operator gives to `tessera migrate waive`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "`TERMS` says what each means")]
pub enum Reason {
    Versioning,
    Lifecycle,
    ObjectLock,
    PublicAccess,
    Encryption,
    Listeners,
    HiddenSettings,
    KeyRights,
    HiddenKeys,
    HiddenOpenUploads,
    LeadingSlash,
    OtherBucket,
    OpenUpload,
    ManyKeys,
    Tags,
    HeaderEncoding,
    UnreadableKey,
    WrongBytes,
    DirectWrite,
}

/// Each reason in their order, with its name and what waiving it gives up.
const TERMS: [(Reason, &str, &str); 19] = [
    (Reason::Versioning, "versioning", "only each key's current version is kept"),
    (Reason::Lifecycle, "lifecycle", "nothing expires or moves by itself any more"),
    (Reason::ObjectLock, "object-lock", "locked keys can be overwritten and deleted"),
    (Reason::PublicAccess, "public-access", "only its owner's keys can use it"),
    (Reason::Encryption, "encryption", "its bytes are stored as Tessera stores any others"),
    (Reason::Listeners, "listeners", "they hear of no more writes"),
    (Reason::HiddenSettings, "hidden-settings", "whatever is set there is lost"),
    (Reason::KeyRights, "key-rights", "the key may do all that `tessera key list` shows"),
    (Reason::HiddenKeys, "hidden-keys", "any such key that no gateway has met is left behind"),
    (Reason::HiddenOpenUploads, "hidden-open-uploads", "any such upload is left behind"),
    (Reason::LeadingSlash, "leading-slash", "to delete such a key shows the one without a slash"),
    (Reason::OtherBucket, "other-bucket", "the buckets that this node lacks are left behind"),
    (Reason::OpenUpload, "open-upload", "that upload can never be completed"),
    (Reason::ManyKeys, "many-keys", "one partition holds them all"),
    (Reason::Tags, "tags", "the tags are left behind"),
    (Reason::HeaderEncoding, "header-encoding", "bytes that are not UTF-8 are replaced"),
    (Reason::UnreadableKey, "unreadable-key", "such keys are left behind"),
    (Reason::WrongBytes, "wrong-bytes", "such keys get the bytes that the legacy bucket sends"),
    (Reason::DirectWrite, "direct-write", "what was written past the gateways is left behind"),
];

impl Waivable for Reason {
    fn name(self) -> &'static str {
        TERMS[self as usize].1
    }

    fn consequence(self) -> &'static str {
        TERMS[self as usize].2
    }

    fn extent(self) -> Extent {
        if self < Self::UnreadableKey { Extent::AnyRepositories } else { Extent::OneRepository }
    }
}

impl Reason {
    /// Whether it is about a whole bucket, and so is waived under the name of that bucket's root.
    pub(crate) fn is_of_bucket(self) -> bool {
        self <= Self::OpenUpload
    }
}

impl FromStr for Reason {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let names = || TERMS.map(|(_, name, _)| name).join(", ");
        let found = TERMS.iter().find(|(_, name, _)| *name == text).map(|(reason, ..)| *reason);
        found.ok_or_else(|| Error::Refused(format!("a bucket's reasons are: {}", names())))
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_terms_are_in_the_order_of_the_reasons() {
        assert!(super::TERMS.iter().enumerate().all(|(at, (reason, ..))| at == *reason as usize));
    }
}
