//! What a transfer has done so far, and what it did in the end.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::Serialize;

use crate::Error;

/// Running totals over all of a client's transfers. Read them from any thread.
#[derive(Debug, Default)]
pub struct Progress {
    total: AtomicU64,
    processed: AtomicU64,
    moved: AtomicU64,
}

impl Progress {
    /// The bytes to get through. It grows when a file has to be gone through again.
    pub fn total_bytes(&self) -> u64 {
        self.total.load(Relaxed)
    }

    /// The bytes that a push has read, or that a pull has put in place.
    pub fn processed_bytes(&self) -> u64 {
        self.processed.load(Relaxed)
    }

    /// The bytes of content that have crossed the network, repeats included.
    pub fn moved_bytes(&self) -> u64 {
        self.moved.load(Relaxed)
    }

    pub(crate) fn expect(&self, bytes: u64) {
        self.total.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn process(&self, bytes: u64) {
        self.processed.fetch_add(bytes, Relaxed);
    }

    pub(crate) fn transfer(&self, bytes: usize) {
        self.moved.fetch_add(bytes as u64, Relaxed);
    }
}

/// A failure that the client is about to get past by itself.
#[derive(Debug)]
pub struct Retry<'a> {
    /// What was being done, such as "sending a pack".
    pub doing: &'a str,
    /// What went wrong.
    pub error: &'a Error,
    /// How long until the next attempt.
    pub pause: Duration,
}

/// A finished push or pull.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// The commit that holds these files.
    pub commit: String,
    /// How many files there were.
    pub files: usize,
    /// How many of them the other side had already.
    pub unchanged_files: usize,
    /// The size of all the files.
    pub total_bytes: u64,
    /// How far [`Progress::moved_bytes`] rose meanwhile.
    pub moved_bytes: u64,
    /// The paths that a push left out, as `.env` or by its folder's `.gitignore`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub ignored: Vec<String>,
    /// The paths that a push deleted.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub deleted: Vec<String>,
    /// The branch that a push had to make.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub new_branch: Option<String>,
    /// Single files of weights that stay on the branch, and that loaders prefer to the shards of a push.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub shadowing: Vec<String>,
}
