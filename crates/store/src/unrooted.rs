//! The inline files of a commit that has not been made yet.
//!
//! They are stored and pinned, and only the commit gives them roots (`inline_roots.rs`). So one that is
//! refused takes no room in a quota, and brings no purged file back.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_chunking::Sha256;
use tessera_runtime::{Timestamp, charge};

use crate::upload::Secured;
use crate::write::EMBEDDED_BYTES;
use crate::{Error, RepositoryId, Result, Root, Rooting, Store};

const WRITES_AT_ONCE: usize = 32;

/// Files that wait for their commit. Give them to [`Store::release`] once that has ended.
#[derive(Clone, Debug, Default)]
pub struct Unrooted {
    pub(crate) files: BTreeMap<Sha256, Written>,
    /// Whether some are being given their roots ahead of the commit.
    pub rooting: Rooting,
}

/// What the write of a file has come to.
#[derive(Clone, Debug)]
pub(crate) enum Written {
    /// It has its root. If a purge takes that, its chunks may well be there still.
    Rooted(Root),
    Secured(Secured),
}

impl Written {
    pub(crate) fn root(&self) -> &Root {
        match self {
            Self::Rooted(root) | Self::Secured(Secured { root, .. }) => root,
        }
    }

    /// The root that the file is to get, if it has none when its commit is made.
    pub(crate) fn new_root(&self) -> Root {
        Root { inline: true, created: Timestamp::now(), ..self.root().clone() }
    }
}

impl Unrooted {
    /// What is needed to read one of the files.
    pub fn get(&self, sha256: &Sha256) -> Option<&Root> {
        self.files.get(sha256).map(Written::root)
    }

    /// The size and the SHA-256 of each.
    pub fn sizes(&self) -> impl Iterator<Item = (u64, Option<Sha256>)> {
        self.files.iter().map(|(sha256, file)| (file.root().size, Some(*sha256)))
    }

    /// Whether any has chunks, and does not lie wholly in its root.
    pub fn has_chunks(&self) -> bool {
        self.files.values().any(|file| !file.root().manifest.is_embedded())
    }
}

#[tessera_runtime::boxed]
impl Store {
    /// Stores `files`, and adds them to `unrooted`. One that has a root is healed if need be.
    pub async fn write_unrooted(
        &self,
        repository: RepositoryId,
        unrooted: &mut Unrooted,
        mut files: BTreeMap<Sha256, Bytes>,
    ) -> Result<()> {
        files.retain(|sha256, _| !unrooted.files.contains_key(sha256));
        // A root holds a tiny file's bytes, and a manifest is no longer than those can be.
        charge(files.values().map(|it| it.len().min(EMBEDDED_BYTES as usize)).sum()).await;
        let writes = files.into_iter().map(|(sha256, content)| async move {
            loop {
                match self.write_inline(repository, sha256, content.clone()).await {
                    // It had a root when the write began, and the next will find that it has none.
                    Err(Error::Purged { .. }) => {}
                    written => return written.map(|written| (sha256, written)),
                }
            }
        });
        let mut writes = stream::iter(writes).buffer_unordered(WRITES_AT_ONCE).boxed();
        while let Some((sha256, written)) = writes.try_next().await? {
            unrooted.files.insert(sha256, written);
        }
        Ok(())
    }

    /// Drops the pins that no root has consumed.
    pub async fn release(&self, unrooted: Unrooted) {
        let pins = unrooted.files.into_values().filter_map(|file| match file {
            Written::Rooted(_) => None,
            Written::Secured(secured) => secured.own_pin,
        });
        self.unpin(&Vec::from_iter(pins)).await;
    }
}
