//! The few messages of etcd's v3 API that we use, numbered as in its `rpc.proto`.
//!
//! They are written out so that the build needs no `protoc`.

#![allow(missing_docs, reason = "etcd documents these messages")]

use std::ops::Range;

use bytes::Bytes;
use prost::{Message, Oneof};

#[derive(Clone, Message)]
pub(crate) struct TxnRequest {
    #[prost(message, repeated, tag = "1")]
    pub(crate) compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    pub(crate) success: Vec<RequestOp>,
    #[prost(message, repeated, tag = "3")]
    pub(crate) failure: Vec<RequestOp>,
}

impl TxnRequest {
    /// The same request, whose reads are [of that revision](RequestOp::at_revision) if it succeeds.
    pub(crate) fn at_revision(self, revision: i64) -> Self {
        let success = self.success.into_iter().map(|read| read.at_revision(revision)).collect();
        Self { success, ..self }
    }

    /// The latest revision that its reads name, or zero.
    pub(crate) fn revision(&self) -> i64 {
        let named = self.success.iter().map(|operation| match &operation.request {
            Some(Request::Range(range)) => range.revision,
            _ => 0,
        });
        named.max().unwrap_or(0)
    }
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct TxnResponse {
    #[prost(message, optional, tag = "1")]
    pub(crate) header: Option<ResponseHeader>,
    #[prost(bool, tag = "2")]
    pub(crate) succeeded: bool,
    #[prost(message, repeated, tag = "3")]
    pub(crate) responses: Vec<ResponseOp>,
}

#[derive(Clone, PartialEq, Message)]
pub struct ResponseHeader {
    #[prost(uint64, tag = "1")]
    pub cluster_id: u64,
    #[prost(uint64, tag = "2")]
    pub member_id: u64,
    #[prost(int64, tag = "3")]
    pub revision: i64,
    #[prost(uint64, tag = "4")]
    pub raft_term: u64,
}

#[derive(Clone, Message)]
pub(crate) struct Compare {
    #[prost(int32, tag = "1")]
    result: i32,
    #[prost(int32, tag = "2")]
    target: i32,
    #[prost(bytes = "bytes", tag = "3")]
    key: Bytes,
    #[prost(oneof = "Operand", tags = "4, 5, 7")]
    operand: Option<Operand>,
}

#[derive(Clone, Oneof)]
enum Operand {
    #[prost(int64, tag = "4")]
    Versions(i64),
    #[prost(int64, tag = "5")]
    CreateRevision(i64),
    #[prost(bytes = "bytes", tag = "7")]
    Value(Bytes),
}

#[derive(Clone, Copy)]
pub(crate) enum Relation {
    Equal = 0,
    Greater = 1,
    Less = 2,
}

impl Compare {
    const TARGET_VERSIONS: i32 = 0;
    const TARGET_CREATE_REVISION: i32 = 1;
    const TARGET_VALUE: i32 = 3;

    pub(crate) fn absent(key: Bytes) -> Self {
        let (result, operand) = (Relation::Equal as i32, Some(Operand::CreateRevision(0)));
        Self { result, target: Self::TARGET_CREATE_REVISION, key, operand }
    }

    /// Compares the number of times that the key has been put, which is zero if it is absent.
    pub(crate) fn versions(key: Bytes, relation: Relation, count: i64) -> Self {
        let operand = Some(Operand::Versions(count));
        Self { result: relation as i32, target: Self::TARGET_VERSIONS, key, operand }
    }

    /// It fails, whatever the relation, if the key is absent.
    pub(crate) fn value(key: Bytes, relation: Relation, value: Bytes) -> Self {
        let operand = Some(Operand::Value(value));
        Self { result: relation as i32, target: Self::TARGET_VALUE, key, operand }
    }
}

#[derive(Clone, Message)]
pub(crate) struct RequestOp {
    #[prost(oneof = "Request", tags = "1, 2, 3, 4")]
    request: Option<Request>,
}

#[derive(Clone, Oneof)]
enum Request {
    #[prost(message, tag = "1")]
    Range(RangeRequest),
    #[prost(message, tag = "2")]
    Put(PutRequest),
    #[prost(message, tag = "3")]
    Delete(RangeRequest),
    #[prost(message, tag = "4")]
    Txn(TxnRequest),
}

/// Its first two fields are also those of a `DeleteRangeRequest`.
#[derive(Clone, Message)]
struct RangeRequest {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    range_end: Bytes,
    #[prost(int64, tag = "3")]
    limit: i64,
    #[prost(int64, tag = "4")]
    revision: i64,
    #[prost(bool, tag = "7")]
    serializable: bool,
}

#[derive(Clone, Message)]
struct PutRequest {
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

impl RequestOp {
    pub(crate) fn get(key: Bytes) -> Self {
        Self::range(key, Bytes::new(), 0)
    }

    pub(crate) fn range(key: Bytes, range_end: Bytes, limit: i64) -> Self {
        Self {
            request: Some(Request::Range(RangeRequest {
                key,
                range_end,
                limit,
                ..RangeRequest::default()
            })),
        }
    }

    /// The key, if this reads one key as it is now.
    pub(crate) fn single_key(&self) -> Option<&Bytes> {
        match &self.request {
            Some(Request::Range(it)) if it.range_end.is_empty() && it.revision == 0 => {
                Some(&it.key)
            }
            _ => None,
        }
    }

    pub(crate) fn is_put(&self) -> bool {
        matches!(self.request, Some(Request::Put(_)))
    }

    /// The same read, to be answered by a member alone, however stale its copy.
    pub(crate) fn of_own_copy(mut self) -> Self {
        if let Some(Request::Range(range)) = &mut self.request {
            range.serializable = true;
        }
        self
    }

    /// The same read, of the store as it was at `revision`, unless it already names one.
    pub(crate) fn at_revision(mut self, revision: i64) -> Self {
        if let Some(Request::Range(range)) = &mut self.request
            && range.revision == 0
        {
            range.revision = revision;
        }
        self
    }

    pub(crate) fn put(key: Bytes, value: Bytes) -> Self {
        Self { request: Some(Request::Put(PutRequest { key, value })) }
    }

    pub(crate) fn delete(key: Bytes) -> Self {
        Self { request: Some(Request::Delete(RangeRequest { key, ..RangeRequest::default() })) }
    }

    pub(crate) fn delete_range(Range { start: key, end: range_end }: Range<Bytes>) -> Self {
        Self {
            request: Some(Request::Delete(RangeRequest {
                key,
                range_end,
                ..RangeRequest::default()
            })),
        }
    }

    pub(crate) fn txn(txn: TxnRequest) -> Self {
        Self { request: Some(Request::Txn(txn)) }
    }

    /// The same operations in a nested transaction, whose puts etcd 3.4 does not hold to its quota.
    pub(crate) fn nested(operations: Vec<Self>) -> Self {
        Self::txn(TxnRequest { success: operations, ..TxnRequest::default() })
    }
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct ResponseOp {
    #[prost(message, optional, tag = "1")]
    pub(crate) range: Option<RangeResponse>,
    #[prost(message, optional, tag = "4")]
    pub(crate) txn: Option<TxnResponse>,
}

impl ResponseOp {
    /// What a read has found.
    pub(crate) fn found(&self) -> &[KeyValue] {
        self.range.as_ref().map_or(&[], |range| &range.kvs)
    }
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct RangeResponse {
    #[prost(message, repeated, tag = "2")]
    pub(crate) kvs: Vec<KeyValue>,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    // Vectors, because a slice of the reply would keep the whole batch alive.
    #[prost(bytes = "vec", tag = "1")]
    pub key: Vec<u8>,
    /// The revision of its last put.
    #[prost(int64, tag = "3")]
    pub mod_revision: i64,
    /// How many times the key has been put.
    #[prost(int64, tag = "4")]
    pub version: i64,
    #[prost(bytes = "vec", tag = "5")]
    pub value: Vec<u8>,
}

/// A damaged member may count revisions wrongly, and still hold the same record.
impl PartialEq for KeyValue {
    fn eq(&self, other: &Self) -> bool {
        (&self.key, self.version, &self.value) == (&other.key, other.version, &other.value)
    }
}

#[derive(Message)]
pub struct Empty {}

#[derive(Message)]
pub struct StatusResponse {
    #[prost(message, optional, tag = "1")]
    pub header: Option<ResponseHeader>,
    #[prost(uint64, tag = "4")]
    pub leader: u64,
    /// How much of the log the member knows to be committed.
    #[prost(uint64, tag = "5")]
    pub raft_index: u64,
    #[prost(uint64, tag = "6")]
    pub raft_term: u64,
    #[prost(uint64, tag = "7")]
    pub raft_applied_index: u64,
    #[prost(string, repeated, tag = "8")]
    pub errors: Vec<String>,
    #[prost(int64, tag = "9")]
    pub db_size_in_use: i64,
}

impl StatusResponse {
    /// Whether the member that answered takes itself for the leader.
    pub fn is_leader(&self) -> bool {
        self.header.as_ref().is_some_and(|header| header.member_id == self.leader)
    }
}

#[derive(Message)]
pub struct ListResponse {
    #[prost(message, optional, tag = "1")]
    pub header: Option<ResponseHeader>,
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<Listed>,
}

#[derive(Message)]
pub struct Listed {
    #[prost(uint64, tag = "1")]
    pub id: u64,
    #[prost(string, tag = "2")]
    pub name: String,
    #[prost(string, repeated, tag = "3")]
    pub peer_urls: Vec<String>,
    #[prost(string, repeated, tag = "4")]
    pub client_urls: Vec<String>,
    #[prost(bool, tag = "5")]
    pub is_learner: bool,
}
