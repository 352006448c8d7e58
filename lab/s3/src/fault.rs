//! What a rule is shown of a request, and the wrong answers that it may choose.

use std::time::Duration;

use bytes::Bytes;

/// The four calls that Tessera makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are S3's own")]
pub enum Verb {
    Get,
    Put,
    Delete,
    List,
}

/// One request.
#[derive(Clone, Debug)]
pub struct Request {
    /// What it asks for.
    pub verb: Verb,
    /// The object's key, or the prefix of a listing.
    pub key: String,
    /// Whether it is a GET of part of an object.
    pub is_ranged: bool,
    /// Whether it has a `Content-MD5` header that its signature covers.
    pub has_signed_md5: bool,
    /// The key that it claims to be signed with.
    pub access_key: String,
}

impl Request {
    /// Whether it is a call of this kind for the object of a pack.
    pub fn is_for_pack(&self, verb: Verb) -> bool {
        self.verb == verb && crate::is_pack(&self.key)
    }
}

/// A wrong answer. One that does not fit the request's verb does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// 404 `NoSuchKey`, with no effect.
    NotFound,
    /// 403 `AccessDenied`, with no effect.
    Denied,
    /// 400 `AuthorizationHeaderMalformed`, as for a signature of another region.
    WrongRegion,
    /// 301 `PermanentRedirect`, as from the endpoint of another region.
    Moved,
    /// 503 `SlowDown`, with no effect.
    Unavailable,
    /// 500 `InternalError`, with no effect.
    Internal,
    /// 200 with an `InternalError` for its body, and no effect.
    ErrorIn200,
    /// The request takes effect, and its reply names a version, as in a bucket with versioning.
    Versioned,
    /// 403 `QuotaExceeded`, with no effect.
    Full,
    /// The request takes effect, and is answered with a 503.
    LostReply,
    /// A GET is answered as if the object had no bytes.
    Empty,
    /// A GET is answered as if the object had only its first half.
    Short,
    /// A bit flips on the way: in the answer to a GET, or in a PUT before its checksum is verified.
    FlipBit,
    /// A bit of a PUT flips after its checksum was verified, so that the damage is stored.
    StoreFlipped,
    /// A PUT or a DELETE is acknowledged, and has no effect.
    Ignore,
    /// A DELETE takes effect, but the key is listed until it is next written. Ceph does this if a
    /// gateway was frozen while it stored the object.
    Ghost,
    /// A listing leaves out the objects whose keys start like this, as one that is late would.
    Unlisted(&'static str),
    /// The request is served honestly after this long.
    Slow(Duration),
    /// The request waits until the rule is next changed, and is then served honestly.
    Hold,
}

pub(crate) fn flipped(bytes: &[u8], offset: usize) -> Bytes {
    let mut bytes = bytes.to_vec();
    if let Some(byte) = bytes.get_mut(offset) {
        *byte ^= 1;
    }
    bytes.into()
}
