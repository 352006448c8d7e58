//! Asks the hub about a file's chunks as they are read, and puts its offers in the index.

use std::sync::Arc;

use futures::future::OptionFuture;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt};
use tessera_chunking::{Hash, Sha256};
use tokio_util::task::AbortOnDropHandle;

use super::Trust;
use super::packer::Upload;
use super::prefix::HashStates;
use super::reader::{Chunk, Reader};
use super::selection::LocalFile;
use crate::Result;

/// The hub can be asked about a file's first chunk, and about one in this many of the others.
const QUERY_ONE_IN: u64 = 1024;
/// Unrelated files share a few chunks, such as one of zeros. A relative shares more of some block.
const RELATIVE_SHARES_ONE_IN: usize = 8;
/// The hub's guesses are the same for all files, and dear. So of those up to this length only the
/// first asks for them. A longer one needs their later instalments.
const SHORT_FILE_BYTES: u64 = 64 << 20;
/// A file of up to this length takes less time to read than to ask about, so many are asked about at once.
const TINY_FILE_BYTES: u64 = 1 << 20;

/// A file that is being read. Its chunks come out once the hub has been asked about them.
pub(super) struct Asking {
    upload: Arc<Upload>,
    pub(super) size: u64,
    pub(super) states: HashStates,
    reader: Reader,
    /// How much has been asked about, and those chunks of it that have not been taken.
    offset: u64,
    ahead: Option<Vec<Chunk>>,
    has_relative: bool,
}

/// The files in order, each with its place. So many tiny ones are asked about `at_once`, before they are taken.
pub(super) fn in_turn<'a>(
    upload: &'a Arc<Upload>,
    files: &'a [LocalFile],
    at_once: usize,
) -> BoxStream<'a, Result<(usize, Asking)>> {
    let begin = move |place: usize| {
        let task = (files[place].size <= TINY_FILE_BYTES).then(|| {
            let mut file = Asking::start(upload, &files[place]);
            AbortOnDropHandle::new(tokio::spawn(async move {
                file.ahead = file.next().await?;
                Result::<_>::Ok(file)
            }))
        });
        async move { (place, OptionFuture::from(task).await) }
    };
    let begun = stream::iter(0..files.len()).map(begin).buffered(at_once);
    Box::pin(begun.map(|(place, asked)| match asked {
        Some(asked) => Ok((place, asked.expect("asking does not panic")?)),
        None => Ok((place, Asking::start(upload, &files[place]))),
    }))
}

#[tessera_runtime::boxed]
impl Asking {
    fn start(upload: &Arc<Upload>, file: &LocalFile) -> Self {
        let states = HashStates::default();
        Self {
            upload: upload.clone(),
            size: file.size,
            reader: Reader::start(file, states.clone()),
            states,
            offset: 0,
            ahead: None,
            has_relative: upload.trust == Trust::Nothing,
        }
    }

    /// The chunks of the next block.
    pub(super) async fn next(&mut self) -> Result<Option<Vec<Chunk>>> {
        if self.ahead.is_some() {
            return Ok(self.ahead.take());
        }
        let Some(chunks) = self.reader.next().await else { return Ok(None) };
        self.ask_about(&chunks).await?;
        self.has_relative = self.has_relative || self.look_for_relative(&chunks).await?;
        self.offset += chunks.iter().map(|chunk| chunk.bytes.len() as u64).sum::<u64>();
        Ok(Some(chunks))
    }

    /// Says whether the chunks were the whole file, and gives its SHA-256.
    pub(super) async fn finish(self) -> Result<Sha256> {
        self.reader.finish().await
    }

    async fn ask_about(&self, chunks: &[Chunk]) -> Result<()> {
        let (upload, is_start) = (&self.upload, self.offset == 0);
        let note =
            |answer: Option<_>| answer.into_iter().for_each(|it| upload.index.lock().add_offer(it));
        for (at, Chunk { hash, .. }) in chunks.iter().enumerate() {
            let is_sampled = (is_start && at == 0) || hash.last_word().is_multiple_of(QUERY_ONE_IN);
            if !is_sampled
                || upload.trust == Trust::Nothing
                || !self.is_worth_asking(hash, is_start)
            {
                continue;
            }
            let with_guesses = || upload.api.query(*hash).map_ok(note);
            if self.size > SHORT_FILE_BYTES {
                with_guesses().await?;
                continue;
            }
            let first = upload.first_asked.get_or_try_init(|| with_guesses().map_ok(|()| *hash));
            if first.await? != hash && self.is_worth_asking(hash, is_start) {
                note(upload.api.query_exactly(*hash).await?);
            }
        }
        Ok(())
    }

    /// Asks about the chunks near a file's start for which the hub keeps extra hints, until it has
    /// offered some of this block. Returns whether it has.
    ///
    /// The usual questions come only every 64 MiB, so if the hub cannot guess what a file resembles,
    /// that much would be sent for nothing.
    async fn look_for_relative(&self, chunks: &[Chunk]) -> Result<bool> {
        let (upload, mut offset) = (&self.upload, self.offset);
        let has_relative = || {
            let index = upload.index.lock();
            let offered = chunks.iter().filter(|chunk| index.offered(&chunk.hash).is_some());
            offered.count() > chunks.len() / RELATIVE_SHARES_ONE_IN
        };
        for Chunk { hash, bytes } in chunks {
            let was_asked = offset == 0 || hash.last_word().is_multiple_of(QUERY_ONE_IN);
            if hash.is_sampled_at(offset) && !was_asked && self.is_worth_asking(hash, false) {
                if has_relative() {
                    break;
                }
                if let Some(answer) = upload.api.query_exactly(*hash).await? {
                    upload.index.lock().add_offer(answer);
                }
            }
            offset += bytes.len() as u64;
        }
        Ok(has_relative())
    }

    /// A resumed push has sent its first chunk, but still needs the offer that came with it.
    fn is_worth_asking(&self, chunk: &Hash, is_start_of_file: bool) -> bool {
        let index = self.upload.index.lock();
        index.offered(chunk).is_none() && (is_start_of_file || index.sent(chunk).is_none())
    }
}
