//! Two buckets that hold the same objects, so that a stall in one keeps no reader waiting.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{Either, select_ok};
use futures::stream::BoxStream;

use crate::{Bucket, Payload, Result};

/// How long a read goes unanswered before the other bucket is asked too.
const PATIENCE: Duration = Duration::from_millis(200);

/// A [`Bucket`] that writes to both of a pair, and reads from whichever answers.
pub struct MirroredBucket(pub [Arc<dyn Bucket>; 2]);

#[async_trait]
impl Bucket for MirroredBucket {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        let [one, other] = &self.0;
        tokio::try_join!(one.put(name, payload.clone()), other.put(name, payload)).map(drop)
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let first = usize::from(tessera_runtime::random::<u8>() % 2);
        let hedge = pin!(async {
            tokio::time::sleep(PATIENCE).await;
            self.0[1 - first].get(name, range.clone()).await
        });
        let attempts = [Either::Left(self.0[first].get(name, range.clone())), Either::Right(hedge)];
        select_ok(attempts).await.map(|(bytes, _)| bytes)
    }

    /// The first is the one that is listed, so it forgets last.
    async fn delete(&self, name: &str) -> Result<()> {
        self.0[1].delete(name).await?;
        self.0[0].delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        self.0[0].list(prefix)
    }
}
