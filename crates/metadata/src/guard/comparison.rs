//! Compares a member's database with those of the other two, after each start.
//!
//! etcd has no checksums in its database. Its own comparison at a start is skipped whenever the
//! others have compacted in the meantime, which they do every five minutes. Ours waits until the
//! member has caught up, and so has made the same compactions.
//!
//! No promise rests on this, because a node has every read confirmed by a second member. It repairs
//! the damage before a second member can be damaged too.

use std::time::Duration;

use prost::Message;
use tokio::time::timeout;

use super::membership::write;
use crate::etcd::member::Member;
use crate::etcd::wire::ResponseHeader;

/// A member reads its whole database to compute a hash.
const HASH_PATIENCE: Duration = Duration::from_secs(120);

#[derive(Message)]
struct HashRequest {
    /// Zero for the latest.
    #[prost(int64, tag = "1")]
    revision: i64,
}

#[derive(Message)]
struct HashResponse {
    #[prost(message, optional, tag = "1")]
    header: Option<ResponseHeader>,
    #[prost(uint32, tag = "2")]
    hash: u32,
    #[prost(int64, tag = "3")]
    compact_revision: i64,
}

/// Whether the other two agree with each other and not with us. `None` if that cannot be told yet.
pub(super) async fn is_outvoted(own: &Member, others: &[Member; 2]) -> Option<bool> {
    let ours = hash(own, 0).await?;
    let (revision, mut differing) = (ours.header?.revision, Vec::new());
    // One at a time, because a member applies no writes while it computes a hash.
    for other in others {
        // etcd refuses to hash the revision that it has compacted to, except as the latest.
        let asked = if revision == ours.compact_revision { 0 } else { revision };
        match hash(other, asked).await {
            Some(HashResponse { header: Some(at), .. })
                if asked == 0 && at.revision != revision => {}
            Some(theirs) if theirs.compact_revision != ours.compact_revision => {}
            Some(theirs) if theirs.hash == ours.hash => return Some(false),
            theirs => differing.extend(theirs.map(|theirs| theirs.hash)),
        }
    }
    matches!(differing[..], [one, other] if one == other).then_some(true)
}

async fn hash(member: &Member, revision: i64) -> Option<HashResponse> {
    // The write makes it catch up, and fails quickly if it is down.
    write(member).await.ok()?;
    let call = member.call("/etcdserverpb.Maintenance/HashKV", HashRequest { revision });
    timeout(HASH_PATIENCE, call).await.ok()?.ok()
}
