//! Makes a fetch of damaged bytes fail for good, where a retry would put its client to sleep.
//!
//! Damage that shows once a body has begun can only break the connection. So the segment is noted,
//! and the retry reads it through before it is given a status.

use std::ops::Range;
use std::sync::Arc;

use axum::http::StatusCode;
use futures::{StreamExt, TryStreamExt};
use quick_cache::sync::Cache;
use tessera_chunking::Hash;
use tessera_hub::{ContentTicket, Hub};
use tessera_runtime::ErrorKind;

use crate::bridge::Source;
use crate::error::{Error, Result};

const REMEMBERED_SEGMENTS: usize = 1000;

/// The segments in which this node has met damage, by their names.
pub(crate) struct Suspects(Arc<Cache<Hash, ()>>);

impl Suspects {
    pub(crate) fn new() -> Self {
        Self(Cache::new(REMEMBERED_SEGMENTS).into())
    }

    /// Notes the segment if its bytes end in damage.
    pub(super) fn watch(&self, segment: Hash, bytes: Source) -> Source {
        let suspects = self.0.clone();
        let note = move |error: &tessera_hub::Error| {
            if error.kind() == ErrorKind::Corrupt {
                suspects.insert(segment, ());
            }
        };
        bytes.inspect_err(note).boxed()
    }

    /// Fails if the segment was noted, and this range of its file still cannot be read.
    pub(super) async fn try_out(
        &self,
        segment: Hash,
        hub: &Hub,
        (ticket, range): (&ContentTicket, Range<u64>),
    ) -> Result<()> {
        if self.0.get(&segment).is_some() {
            let mut bytes = hub.read(ticket, range).await?;
            while bytes.try_next().await?.is_some() {}
            self.0.remove(&segment);
        }
        Ok(())
    }
}

/// Gives damage a status that hf_xet does not retry.
pub(super) fn make_final(error: Error) -> Error {
    if error.code != Some("Damaged") {
        return error;
    }
    tracing::warn!(message = error.message, "a fetch met damage");
    error.with_status(StatusCode::UNPROCESSABLE_ENTITY)
}
