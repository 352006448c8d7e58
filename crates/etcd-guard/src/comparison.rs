//! Compares the databases of a group's members: after each start, and before a replacement.
//!
//! etcd has no checksums in its database. Its own comparison at a start is skipped whenever the
//! others have compacted in the meantime, and otherwise cannot tell which side is damaged. Ours waits
//! until the member has caught up, and so has made the same compactions.
//!
//! Invariant (saved): two members outvote the third only if they agree, and hold no record that
//! fails its checksum. Agreement alone is not enough, because a leader sends its whole database,
//! with any damage in it, to a member that is far behind.

use std::time::Duration;

use prost::Message;
use tokio::time::timeout;

use crate::membership::write;
use tessera_metadata::etcd_member::Member;
use tessera_metadata::etcd_member::count_failures;
use tessera_metadata::etcd_member::wire::ResponseHeader;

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

/// How a member's database compares with those of the other two.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    /// Another member has the same records.
    Seconded,
    /// The other two have the same records as each other, and those are sound.
    Outvoted,
    /// The other two have the same damage, so this may be the only good copy.
    Alone,
}

/// `None` if it cannot be told yet.
pub(crate) async fn standing(own: &Member, others: &[Member; 2]) -> Option<Standing> {
    let (ours, mut differing) = (hash(own, 0).await?, 0);
    // One at a time, because a member applies no writes while it computes a hash.
    for other in others {
        match is_same((own, &ours), other).await {
            Some(true) => return Some(Standing::Seconded),
            Some(false) => differing += 1,
            None => {}
        }
    }
    if differing < others.len() || !agree(others).await? {
        return None;
    }
    Some(if count_failures(&others[0]).await? == 0 { Standing::Outvoted } else { Standing::Alone })
}

/// Whether two members have the same records. `None` if that cannot be told yet.
pub(crate) async fn agree([one, other]: &[Member; 2]) -> Option<bool> {
    is_same((one, &hash(one, 0).await?), other).await
}

/// Whether `other` has the same records as a member that has just given this hash.
///
/// A hash says nothing of later revisions, so it cannot show that the latest writes were skipped.
/// But sound members, asked in turn through the log, never give a lower revision than the last.
async fn is_same((one, first): (&Member, &HashResponse), other: &Member) -> Option<bool> {
    let in_turn = [first.header.as_ref()?.revision, revision(other).await?, revision(one).await?];
    Some(in_turn.is_sorted() && hash_beside(first, other).await? == first.hash)
}

async fn revision(member: &Member) -> Option<i64> {
    Some(write(member).await.ok()?.header?.revision)
}

/// A member's hash of the same revisions that `first` is of.
async fn hash_beside(first: &HashResponse, member: &Member) -> Option<u32> {
    let revision = first.header.as_ref()?.revision;
    // etcd refuses to hash the revision that it has compacted to, except as the latest.
    let asked = if revision == first.compact_revision { 0 } else { revision };
    let second = hash(member, asked).await?;
    let is_same_moment = asked != 0 || second.header?.revision == revision;
    (is_same_moment && second.compact_revision == first.compact_revision).then_some(second.hash)
}

async fn hash(member: &Member, revision: i64) -> Option<HashResponse> {
    // The write makes it catch up, and fails quickly if it is down.
    write(member).await.ok()?;
    let call = member.call("/etcdserverpb.Maintenance/HashKV", HashRequest { revision });
    timeout(HASH_PATIENCE, call).await.ok()?.ok()
}
