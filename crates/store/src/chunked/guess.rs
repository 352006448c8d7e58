//! Which parts of which earlier files to offer to an upload.
//!
//! Invariant (knowing a hash grants nothing): every stretch is of a file that the uploader may read.
//!
//! A client asks about one new chunk in a thousand, so by the time that a hint can lead anywhere it has sent
//! some 64 MiB for nothing. Hence the guesses, which arrive before they are needed: first the start of each
//! predecessor and all of some relatives, and then, with each further query, one more *instalment* of the
//! predecessors.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use tessera_chunking::{Hash, Sha256};
use tessera_metadata::Key;

use super::{Expected, Upload};
use crate::{FileId, Pin, Pinned, Recent, RepositoryId, Result, Root, Store};

/// Of a file that a hint leads to, this much before the chunk is offered, and this much after.
const AROUND_BYTES: (u64, u64) = (1 << 30, 15 << 30);
/// However many predecessors share an instalment, each gets at least one part in this many.
pub(super) const MAX_SHARES: usize = 16;
const MAX_INSTALMENTS: u64 = 256;
/// A larger file is offered no relatives, because beside it 64 MiB is nothing.
const LARGEST_RELATIVE_BYTES: u64 = 8 << 30;
/// To look for what an upload of smaller files has sent before costs more than it is likely to spare.
const SMALLEST_RESUMED_BYTES: u64 = 4 << 20;
/// A client asks about many files at once. After this long it has loaded the first answer.
const ANSWER_LOADED: Duration = Duration::from_secs(5);

pub(super) struct Stretch {
    pub(super) file: FileId,
    pub(super) range: Range<u64>,
}

#[derive(Default)]
pub(super) struct Guess {
    /// The likeliest first.
    pub(super) stretches: Vec<Stretch>,
    /// An empty pin, by which any gateway can tell that this instalment has been offered.
    pub(super) instalment: Option<Key<Pin>>,
    /// Present if packs that earlier uploads sent are to be offered: the first, or those after one.
    pub(super) sent_after: Option<Option<Hash>>,
}

impl Store {
    /// Where the chunk that was asked about has been seen: in the uploader's own repository, or else
    /// in the oldest and the newest file that they may read. The oldest is probably the base of a
    /// fine-tune, and the newest may be a nearer ancestor.
    pub(super) async fn around<F: Future<Output = bool>>(
        &self,
        upload: &Upload,
        chunk: &Hash,
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Result<Vec<Stretch>> {
        let hint = self.hints(std::slice::from_ref(chunk)).await.remove(0);
        let hint = hint.map(|hint| hint.value).unwrap_or_default();
        let (mut own, mut others): (VecDeque<_>, VecDeque<_>) =
            hint.offerable().partition(|(file, _)| file.repository == upload.repository);
        let mut stretches = Vec::new();
        for holders in [&mut own, &mut others] {
            for next in [VecDeque::pop_front, VecDeque::pop_back] {
                while let Some((file, offset)) = next(holders) {
                    if (file.repository == upload.repository || may_read(file.repository).await)
                        && let Some(file) = self.file_or_successor(file).await?
                    {
                        let range = offset.saturating_sub(AROUND_BYTES.0)..offset + AROUND_BYTES.1;
                        stretches.push(Stretch { file, range });
                        break;
                    }
                }
            }
            if !stretches.is_empty() {
                break;
            }
        }
        Ok(stretches)
    }

    /// If a file has been purged, a later version may have inherited its chunks.
    async fn file_or_successor(&self, file: FileId) -> Result<Option<FileId>> {
        let keys = (Root::key(file.repository, &file.sha256), file.repository.key::<Recent>());
        Ok(match self.metadata().get_together(keys).await? {
            (Some(_), _) => Some(file),
            (None, recent) => {
                recent.and_then(|it| Some(it.value.files().first()?.0)).filter(|it| *it != file)
            }
        })
    }

    /// What this upload has not been offered yet, and will probably need next.
    pub(super) async fn guess<F: Future<Output = bool>>(
        &self,
        upload: &Upload,
        may_read: impl Fn(RepositoryId) -> F,
    ) -> Result<Guess> {
        let repository = upload.repository;
        let instalment_key = |number| {
            upload.pin_key(Sha256::of(format!("instalment {number}").as_bytes()).as_bytes())
        };
        let keys = (repository.key::<Expected>(), repository.key::<Recent>(), instalment_key(0));
        let (read, of_account) = futures::join!(
            self.metadata().get_together((keys, upload.bookmark())),
            self.of_account_if_needed(repository)
        );
        let ((announced, own, first), bookmark) = read?;
        let own = own.map(|own| own.value).unwrap_or_default();
        let Expected { mut predecessors, largest_bytes, since } = Expected::or_newest(
            announced,
            &self.or_of_account(repository, own.clone(), of_account).await,
        );
        let shares = predecessors.len().clamp(1, MAX_SHARES) as u64;
        let share = self.0.settings.instalment_bytes / shares;
        let count = largest_bytes.div_ceil(share).min(MAX_INSTALMENTS);
        let keys: Vec<_> = (0..count).map(instalment_key).collect();
        let later = self.metadata().get_many(keys.get(1..).unwrap_or_default()).await?;
        // An instalment that was offered before the announcement was of other files.
        let offered = [first].into_iter().chain(later).take(keys.len());
        let offered: Vec<_> =
            offered.map(|pin| pin.filter(|pin| pin.value.since >= since)).collect();
        let next = offered.iter().position(Option::is_none);
        let repeats_first = offered.first().is_some_and(|first| {
            first.as_ref().is_some_and(|first| first.value.since.age() < ANSWER_LOADED)
        });

        let instalment = next.map(|next| keys[next].clone());
        let sent_after = match bookmark.map(|pin| pin.value.pinned) {
            Some(Pinned::Packs(last)) if !last.is_empty() => Some(last.last().copied()),
            _ => (next == Some(0) && largest_bytes >= SMALLEST_RESUMED_BYTES).then_some(None),
        };
        let mut guess = Guess { stretches: Vec::new(), instalment, sent_after };
        // A repository that has no files yet was given its account's.
        let mut others = BTreeSet::from_iter(predecessors.iter().map(|file| file.repository));
        others.remove(&repository);
        let readable = join_all(others.iter().map(|other| may_read(*other)));
        let has_relatives =
            (next == Some(0) || repeats_first) && largest_bytes <= LARGEST_RELATIVE_BYTES;
        let relatives =
            has_relatives.then(|| self.relatives((repository, &own), largest_bytes, &may_read));
        let (readable, relatives) = futures::join!(readable, OptionFuture::from(relatives));
        for (other, _) in others.into_iter().zip(readable).filter(|(_, may)| !may) {
            predecessors.retain(|file| file.repository != other);
        }
        for number in next.into_iter().chain(repeats_first.then_some(0)) {
            // A predecessor may be somewhat longer than what was announced.
            let end = number + if number + 1 == keys.len() { 2 } else { 1 };
            let range = number as u64 * share..end as u64 * share;
            let stretch = |&file| Stretch { file, range: range.clone() };
            guess.stretches.extend(predecessors.iter().map(stretch));
        }
        let others = relatives.into_iter().flatten().filter(|file| !predecessors.contains(file));
        guess.stretches.extend(others.map(|file| Stretch { file, range: 0..u64::MAX }));
        Ok(guess)
    }
}
