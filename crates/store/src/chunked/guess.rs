//! Which parts of which earlier files to offer to an upload.
//!
//! Invariant (knowing a hash grants nothing): every stretch is of a file that the uploader may read.
//!
//! A client asks about one new chunk in a thousand, so by the time that a hint can lead anywhere it
//! has sent some 64 MiB for nothing. Hence the guesses, which arrive before they are needed: first
//! the start of each predecessor and all of some relatives, and then, with each further question,
//! one more *instalment* of the predecessors.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tessera_chunking::{Hash, Sha256};
use tessera_metadata::Key;

use super::{Expected, Upload};
use crate::{FileId, Pin, Pinned, RepositoryId, Result, Store};

/// Of a file that a hint leads to, this much before the chunk is offered, and this much after.
const AROUND_BYTES: (u64, u64) = (1 << 30, 15 << 30);
/// However many predecessors share an instalment, each gets at least one part in this many.
const MAX_SHARES: usize = 16;
const MAX_INSTALMENTS: u64 = 256;
/// A larger file is offered no relatives, because beside it 64 MiB is nothing.
const LARGEST_RELATIVE_BYTES: u64 = 8 << 30;
/// A client asks about many files at once. After this long it has loaded the first answer.
const ANSWER_LOADED: Duration = Duration::from_secs(5);

pub(super) struct Stretch {
    pub(super) file: FileId,
    pub(super) range: Range<u64>,
}

pub(super) struct Guess {
    /// The likeliest first.
    pub(super) stretches: Vec<Stretch>,
    /// An empty pin, by which any gateway can tell that this instalment has been offered.
    pub(super) instalment: Option<Key<Pin>>,
}

impl Store {
    /// Where the chunk that was asked about has been seen, if anywhere.
    pub(super) async fn around<F: Future<Output = bool>>(
        &self,
        upload: &Upload,
        chunk: &Hash,
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Result<Option<Stretch>> {
        for (file, offset) in self.hints(std::slice::from_ref(chunk)).await.remove(0).places {
            if (file.repository == upload.repository || may_read(file.repository).await)
                && self.root(file.repository, &file.sha256).await?.is_some()
            {
                let range = offset.saturating_sub(AROUND_BYTES.0)..offset + AROUND_BYTES.1;
                return Ok(Some(Stretch { file, range }));
            }
        }
        Ok(None)
    }

    /// What this upload has not been offered yet, and will probably need next.
    pub(super) async fn guess<F: Future<Output = bool>>(
        &self,
        upload: &Upload,
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Result<Guess> {
        let Expected { mut predecessors, largest_bytes, since } =
            self.expected(upload.repository).await;
        let shares = predecessors.len().clamp(1, MAX_SHARES) as u64;
        let share = self.0.settings.instalment_bytes / shares;
        let keys: Vec<_> = (0..largest_bytes.div_ceil(share).min(MAX_INSTALMENTS))
            .map(|number| Sha256::of(format!("instalment {number} of {since:?}").as_bytes()))
            .map(|label| upload.pin_key(label.as_bytes()))
            .collect();
        let offered = self.metadata().get_many(&keys).await?;
        let next = offered.iter().position(Option::is_none);
        let repeats_first = offered.first().is_some_and(|first| {
            first.as_ref().is_some_and(|first| first.value.since.age() < ANSWER_LOADED)
        });

        let instalment = next.map(|next| keys[next].clone());
        let mut guess = Guess { stretches: Vec::new(), instalment };
        // A repository that has no files yet was given its account's.
        for other in BTreeSet::from_iter(predecessors.iter().map(|file| file.repository)) {
            if other != upload.repository && !may_read(other).await {
                predecessors.retain(|file| file.repository != other);
            }
        }
        for number in next.into_iter().chain(repeats_first.then_some(0)) {
            // A predecessor may be somewhat longer than what was announced.
            let end = number + if number + 1 == keys.len() { 2 } else { 1 };
            let range = number as u64 * share..end as u64 * share;
            let stretch = |&file| Stretch { file, range: range.clone() };
            guess.stretches.extend(predecessors.iter().map(stretch));
        }
        if (next == Some(0) || repeats_first) && largest_bytes <= LARGEST_RELATIVE_BYTES {
            let relatives = self.relatives(upload.repository, largest_bytes, may_read).await;
            let others = relatives.into_iter().filter(|file| !predecessors.contains(file));
            guess.stretches.extend(others.map(|file| Stretch { file, range: 0..u64::MAX }));
        }
        Ok(guess)
    }

    pub(super) async fn note_offered(&self, instalment: Option<Key<Pin>>) -> Result<()> {
        let Some(key) = instalment else { return Ok(()) };
        self.pin(&key, Pinned::Packs(Vec::new())).await.map(drop)
    }
}
