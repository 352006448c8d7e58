//! What is uploaded: bytes in memory, or a checkpoint that is generated as it is sent.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lab_data::{Checkpoint, Recipe};
use serde::Serialize;
use tessera_chunking::Sha256Hasher;

/// The bytes of a file. Clones share them.
#[derive(Debug, Clone)]
pub enum Content {
    /// In memory.
    Bytes(Bytes),
    /// Of any size, in no memory.
    Generated(Arc<Checkpoint>),
}

/// What a client claims about a file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Pointer {
    /// In hexadecimal.
    #[serde(rename = "oid")]
    pub sha256: String,
    /// In bytes.
    pub size: u64,
}

impl Content {
    /// The size in bytes.
    pub fn size(&self) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes.len() as u64,
            Self::Generated(checkpoint) => checkpoint.size(),
        }
    }

    /// The true SHA-256 and size.
    pub async fn pointer(&self) -> Pointer {
        let content = self.clone();
        compute(move || {
            let mut hasher = Sha256Hasher::new();
            content.blocks(256 << 10).for_each(|block| hasher.update(&block));
            Pointer { sha256: hasher.finish().to_string(), size: content.size() }
        })
        .await
    }

    pub(crate) fn read(&self, range: Range<u64>) -> Bytes {
        match self {
            Self::Bytes(bytes) => bytes.slice(range.start as usize..range.end as usize),
            Self::Generated(checkpoint) => checkpoint.read(range).into(),
        }
    }

    pub(crate) fn blocks(&self, block_bytes: u64) -> impl Iterator<Item = Bytes> + use<> {
        self.blocks_of(0..self.size(), block_bytes)
    }

    pub(crate) fn blocks_of(
        &self,
        range: Range<u64>,
        block_bytes: u64,
    ) -> impl Iterator<Item = Bytes> + use<> {
        let (content, end) = (self.clone(), range.end);
        let starts = range.step_by(block_bytes as usize);
        starts.map(move |start| content.read(start..end.min(start + block_bytes)))
    }
}

impl From<Bytes> for Content {
    fn from(bytes: Bytes) -> Self {
        Self::Bytes(bytes)
    }
}

impl From<Vec<u8>> for Content {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Bytes(bytes.into())
    }
}

impl From<&[u8]> for Content {
    fn from(bytes: &[u8]) -> Self {
        bytes.to_vec().into()
    }
}

impl From<Checkpoint> for Content {
    fn from(checkpoint: Checkpoint) -> Self {
        Self::Generated(Arc::new(checkpoint))
    }
}

impl From<Recipe> for Content {
    fn from(recipe: Recipe) -> Self {
        recipe.build().into()
    }
}

impl From<&Content> for Content {
    fn from(content: &Content) -> Self {
        content.clone()
    }
}

/// Runs work where it cannot delay other transfers, whose time is being measured.
pub(crate) async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => std::future::pending().await,
    }
}
