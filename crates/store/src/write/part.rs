//! The write path for one part of a file. It is cut and placed as a file is, but gets no root.

use std::sync::OnceLock;

use bytes::Bytes;
use futures::Stream;
use tessera_chunking::Sha256Hasher;
use tokio::sync::mpsc;

use super::concurrent_uploads::Stored;
use super::part_boundaries::{Overhang, PartBoundaries};
use super::windows::Windows;
use super::{Writer, cut};
use crate::manifest::Draft;
use crate::upload::{Secured, UploadRecords};
use crate::{FileId, Origin, Result, Store};

/// Where in its file a part is thought to lie, and what that file resembles. A wrong guess costs space.
pub(crate) struct Guess {
    pub(crate) offset: u64,
    /// How far from there to look in other files.
    pub(crate) reach_bytes: u64,
    pub(crate) like: Vec<FileId>,
    /// Files to be compared with the part's first chunks, if those `like` lack them.
    pub(crate) candidates: Vec<FileId>,
}

pub(crate) struct WrittenPart {
    /// Its chunks, which are longer than it by the `overhangs`.
    pub(crate) secured: Secured,
    pub(crate) overhangs: [Option<Overhang>; 2],
    /// The hasher that was given, once it has seen the part too.
    pub(crate) hasher: Option<Sha256Hasher>,
    /// The files in which the next parts should look.
    pub(crate) sources: Vec<FileId>,
}

/// Stores `size` bytes under a pin of their own, in this upload.
pub(crate) async fn write_part(
    store: &Store,
    records: &UploadRecords,
    (size, guess, cuts_as_if_whole): (u64, Guess, bool),
    hasher: Option<Sha256Hasher>,
    body: impl Stream<Item = Result<Bytes>>,
) -> Result<WrittenPart> {
    let stored = Stored::default();
    let mut writer = Writer::new(store, records, &stored, (guess.reach_bytes, Origin::User), None);
    (writer.offset, writer.seams) =
        (guess.offset, Some(PartBoundaries::new(size, cuts_as_if_whole)));
    writer.is_hashed_later = hasher.is_none();
    let ((chunks, cut), no_predecessor) = (mpsc::channel(cut::MAX_BLOCKS_AHEAD), OnceLock::new());
    let place = async {
        writer.finder.begin_at(guess, &mut writer.known).await?;
        writer.place_all(Windows::new(cut)).await
    };
    let cutting = cut::cut(store, body, (0..size, Origin::User), (&no_predecessor, hasher), chunks);
    let ((), hasher) = futures::try_join!(place, cutting)?;

    let Writer { mut known, inspector, finder, packer, tree, seams, .. } = writer;
    let overhangs = seams.expect("it was set above").overhangs;
    let listed_bytes = size + overhangs.iter().flatten().map(|it| it.outside_bytes).sum::<u64>();
    let ordinal = packer.flushed;
    let (runs, last) = packer.finish(&mut known).await?;
    let (last_pack, _memory) = last.unzip();
    let last_hash = last_pack.as_ref().map(|pack| (ordinal, pack.hash));
    let draft = Draft { last_pack, ..Draft::new(runs, listed_bytes, tree.file_hash(), false)? };
    let secured = records.afresh().secure(draft).await?;
    stored.send_modify(|all| all.extend(last_hash));
    store.inspect_suspects(inspector.unwrap_or_default().suspects).await;
    store.0.metrics.written_bytes.inc_by(size);
    Ok(WrittenPart { secured, overhangs, hasher, sources: finder.source_files() })
}
