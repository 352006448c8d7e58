//! The bytes of large files. An uploaded one is kept whole, as `objects/<SHA-256>`; a seeded one
//! may be only a recipe, so that an estate can be far larger than the disk.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt};
use lab_data::Recipe;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

const DISK_BLOCK_BYTES: u64 = 1 << 20;
/// Small enough to be sent while it is still in the processor's cache.
const GENERATED_BLOCK_BYTES: u64 = 256 << 10;

pub(crate) type Blocks = BoxStream<'static, io::Result<Bytes>>;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Object {
    pub(crate) sha256: String,
    pub(crate) size: u64,
    pub(crate) recipe: Option<Recipe>,
}

impl Object {
    /// Hashes the file that a recipe makes.
    pub(crate) fn generated(recipe: Recipe) -> Self {
        let checkpoint = recipe.build();
        Self { sha256: checkpoint.sha256(), size: checkpoint.size(), recipe: Some(recipe) }
    }
}

/// Bytes that have arrived but have no name yet. Dropping them deletes them.
pub(crate) struct Received {
    pub(crate) object: Object,
    file: NamedTempFile,
}

impl Received {
    /// Gives the bytes a durable name.
    pub(crate) async fn keep(self, path: PathBuf) -> io::Result<Object> {
        blocking(move || {
            self.file.as_file().sync_all()?;
            self.file.persist(&path)?;
            File::open(path.parent().expect("a path in the data directory"))?.sync_all()?;
            Ok(self.object)
        })
        .await
    }
}

pub(crate) struct Objects(PathBuf);

impl Objects {
    pub(crate) fn open(directory: &Path) -> io::Result<Self> {
        let incoming = directory.join("incoming");
        if incoming.exists() {
            fs::remove_dir_all(incoming)?;
        }
        for name in ["incoming", "objects", "parts"] {
            fs::create_dir_all(directory.join(name))?;
        }
        File::open(directory)?.sync_all()?;
        Ok(Self(directory.into()))
    }

    pub(crate) fn path(&self, sha256: &str) -> PathBuf {
        self.0.join("objects").join(sha256)
    }

    pub(crate) fn part_path(&self, upload: u64, part: u64) -> PathBuf {
        self.0.join(format!("parts/{upload:016x}-{part}"))
    }

    /// Writes a body to disk, hashing it on the way.
    pub(crate) async fn receive(
        &self,
        body: impl Stream<Item = io::Result<Bytes>>,
    ) -> io::Result<Received> {
        let mut file = NamedTempFile::new_in(self.0.join("incoming"))?;
        let (mut hasher, mut size) = (Sha256::new(), 0);
        let mut body = std::pin::pin!(body);
        while let Some(block) = body.next().await.transpose()? {
            size += block.len() as u64;
            (file, hasher) = blocking(move || {
                file.write_all(&block).map(|()| (file, hasher.chain_update(&block)))
            })
            .await?;
        }
        let object = Object { sha256: hex::encode(hasher.finalize()), size, recipe: None };
        Ok(Received { object, file })
    }

    /// Sends whatever the disk holds. Like the real hub, it checks nothing.
    pub(crate) fn read(&self, object: &Object, range: Range<u64>) -> io::Result<Blocks> {
        let Some(recipe) = object.recipe else {
            return Ok(read_file(File::open(self.path(&object.sha256))?, range));
        };
        let checkpoint = recipe.build();
        let blocks = split(range, GENERATED_BLOCK_BYTES);
        Ok(blocks.map(move |block| Ok(checkpoint.read(block).into())).boxed())
    }
}

pub(crate) fn read_file(file: File, range: Range<u64>) -> Blocks {
    let file = Arc::new(file);
    let reads = split(range, DISK_BLOCK_BYTES).then(move |block| {
        let file = file.clone();
        blocking(move || {
            let mut bytes = vec![0; (block.end - block.start) as usize];
            file.read_exact_at(&mut bytes, block.start).map(|()| bytes.into())
        })
    });
    reads.boxed()
}

fn split(range: Range<u64>, block_bytes: u64) -> impl Stream<Item = Range<u64>> {
    let starts = range.clone().step_by(block_bytes as usize);
    stream::iter(starts.map(move |start| start..range.end.min(start + block_bytes)))
}

/// Runs work that waits for the disk.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        Err(_) => std::future::pending().await,
    }
}
