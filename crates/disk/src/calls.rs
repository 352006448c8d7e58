//! Each call of [`Disk`] as a value, so that one function can carry them all.
//!
//! Requests and replies cross the wire in postcard, so new variants go at the end. So may a new field of a request,
//! which an older server ignores, and which reads as `false` or `None` if an older node leaves it out.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_objects::Payload;
use tessera_runtime::{Reserve, phase};

use crate::{
    Description, Disk, DiskId, Error, Fill, Generation, Load, Mended, Object, Recalled, Result,
    Summary, VolumeId, VolumeRecord,
};

/// A call, without the bytes that go with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is the method of `Disk` with the same name")]
pub enum Request {
    Put {
        volume: VolumeId,
        name: String,
        summary: Summary,
        is_read_back: bool,
        may_use_reserve: bool,
        /// No request waits for it.
        gives_way: bool,
    },
    Get {
        volume: VolumeId,
        name: String,
        range: Range<u64>,
        may_decline: bool,
    },
    Stamp {
        volume: VolumeId,
        name: String,
    },
    Verify {
        volume: VolumeId,
        name: String,
    },
    Delete {
        volume: VolumeId,
        name: String,
    },
    List {
        volume: VolumeId,
        prefix: String,
    },
    Follow {
        volume: VolumeId,
        /// The stay whose copy the caller wants erased.
        erases: Option<Generation>,
    },
    Mend {
        volume: VolumeId,
        name: String,
    },
    Describe,
    Volumes,
    Inventory {
        volume: VolumeId,
        prefix: String,
    },
    AskPlace,
    HastenMark,
    Inspect {
        volume: VolumeId,
        name: String,
        may_decline: bool,
    },
    Load {
        volume: Option<VolumeId>,
    },
    Recall {
        disk: DiskId,
    },
}

/// An answer, without the bytes that go with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is what a method of `Disk` returns")]
pub enum Reply {
    Done,
    Fill(Fill),
    Summary(Summary),
    Listing(Vec<(String, u64)>),
    Record(VolumeRecord),
    Mended(Mended),
    Description(Description),
    Records(Vec<VolumeRecord>),
    Load(Load),
    Recalled(Recalled),
}

impl Request {
    /// The name of its method, for metrics and logs.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Put { .. } => "put",
            Self::Get { .. } => "get",
            Self::Stamp { .. } => "stamp",
            Self::Verify { .. } => "verify",
            Self::Delete { .. } => "delete",
            Self::List { .. } => "list",
            Self::Follow { .. } => "follow",
            Self::Mend { .. } => "mend",
            Self::Describe => "describe",
            Self::Volumes => "volumes",
            Self::Inventory { .. } => "inventory",
            Self::AskPlace => "ask_place",
            Self::HastenMark => "hasten_mark",
            Self::Inspect { .. } => "inspect",
            Self::Load { .. } => "load",
            Self::Recall { .. } => "recall",
        }
    }
}

/// Carries calls to one disk. Whatever does so is a [`Disk`], and a test can put faults in between.
#[tessera_runtime::boxed]
pub trait Line: Send + Sync + 'static {
    /// Makes one call.
    async fn call(&self, request: Request, body: Payload) -> Result<(Reply, Payload)>;
}

/// Makes a call that has no bytes either way, and takes what is in a reply of the expected kind.
macro_rules! ask {
    ($line:expr, $request:expr, $kind:ident) => {
        match $line.call($request, Payload::new()).await? {
            (Reply::$kind(answer), _) => Ok(answer),
            _ => Err(wrong_reply()),
        }
    };
}

fn wrong_reply() -> Error {
    Error::unavailable("it sent the wrong kind of reply")
}

#[tessera_runtime::boxed]
impl<L: Line> Disk for L {
    async fn put(&self, volume: VolumeId, name: &str, object: Object) -> Result<Fill> {
        let Object { payload, summary, is_read_back } = object;
        let (name, may_use_reserve) = (name.into(), Reserve::is_open());
        let gives_way = !phase::is_in_request();
        let request =
            Request::Put { volume, name, summary, is_read_back, may_use_reserve, gives_way };
        match self.call(request, payload).await? {
            (Reply::Fill(fill), _) => Ok(fill),
            _ => Err(wrong_reply()),
        }
    }

    async fn load(&self, volume: Option<VolumeId>) -> Result<Load> {
        ask!(self, Request::Load { volume }, Load)
    }

    async fn get(&self, volume: VolumeId, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.offer_get(volume, name, range, false).await
    }

    async fn offer_get(
        &self,
        volume: VolumeId,
        name: &str,
        range: Range<u64>,
        may_decline: bool,
    ) -> Result<Bytes> {
        let request = Request::Get { volume, name: name.into(), range, may_decline };
        Ok(self.call(request, Payload::new()).await?.1.into())
    }

    async fn stamp(&self, volume: VolumeId, name: &str) -> Result<Summary> {
        ask!(self, Request::Stamp { volume, name: name.into() }, Summary)
    }

    async fn verify(&self, volume: VolumeId, name: &str) -> Result<Summary> {
        ask!(self, Request::Verify { volume, name: name.into() }, Summary)
    }

    async fn inspect(
        &self,
        volume: VolumeId,
        name: &str,
        inspection: Bytes,
        may_decline: bool,
    ) -> Result<()> {
        let request = Request::Inspect { volume, name: name.into(), may_decline };
        match self.call(request, inspection.into()).await? {
            (Reply::Done, _) => Ok(()),
            _ => Err(wrong_reply()),
        }
    }

    async fn delete(&self, volume: VolumeId, name: &str) -> Result<()> {
        self.call(Request::Delete { volume, name: name.into() }, Payload::new()).await.map(drop)
    }

    async fn list(&self, volume: VolumeId, prefix: &str) -> Result<Vec<(String, u64)>> {
        ask!(self, Request::List { volume, prefix: prefix.into() }, Listing)
    }

    async fn follow(&self, volume: VolumeId) -> Result<VolumeRecord> {
        ask!(self, Request::Follow { volume, erases: None }, Record)
    }

    async fn erase(&self, volume: VolumeId, stay: Generation) -> Result<VolumeRecord> {
        ask!(self, Request::Follow { volume, erases: Some(stay) }, Record)
    }

    async fn mend(&self, volume: VolumeId, name: &str) -> Result<Mended> {
        ask!(self, Request::Mend { volume, name: name.into() }, Mended)
    }

    async fn describe(&self) -> Result<Description> {
        ask!(self, Request::Describe, Description)
    }

    async fn volumes(&self) -> Result<Vec<VolumeRecord>> {
        ask!(self, Request::Volumes, Records)
    }

    async fn inventory(&self, volume: VolumeId, prefix: &str) -> Result<Vec<(String, u64)>> {
        ask!(self, Request::Inventory { volume, prefix: prefix.into() }, Listing)
    }

    async fn ask_place(&self, request: Bytes) -> Result<Bytes> {
        Ok(self.call(Request::AskPlace, request.into()).await?.1.into())
    }

    async fn hasten_mark(&self) -> Result<()> {
        self.call(Request::HastenMark, Payload::new()).await.map(drop)
    }

    async fn recall(&self, disk: DiskId) -> Result<Recalled> {
        ask!(self, Request::Recall { disk }, Recalled)
    }
}
