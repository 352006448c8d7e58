//! Reads many small files whole, so that neighbours in a pack share a request.

use std::collections::BTreeSet;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::Form;
use super::fetch::Interest;
use super::open::Route;
use super::plan::{MAX_PACKS, MAX_PIECES, Piece};
use crate::{Error, Manifest, Result, Root, Store};

#[tessera_runtime::boxed]
impl Store {
    /// All the bytes of each of these files.
    pub async fn read_together(&self, roots: &[Root]) -> Result<Vec<Bytes>> {
        let mut files = Vec::from_iter(roots.iter().map(|root| match &root.manifest {
            Manifest::Embedded(bytes) => BytesMut::from(&bytes[..]),
            _ => BytesMut::with_capacity(root.size as usize),
        }));
        // A plan may end early, and then the next round goes on from there.
        loop {
            let left = files
                .iter()
                .zip(roots)
                .enumerate()
                .filter(|(_, it)| (it.0.len() as u64) < it.1.size);
            let left =
                Vec::from_iter(left.map(|(at, (file, root))| (at, file.len() as u64..root.size)));
            if left.is_empty() {
                return Ok(files.into_iter().map(BytesMut::freeze).collect());
            }
            let plans = stream::iter(left).map(|(at, range)| async move {
                self.plan(&roots[at].manifest, range).await.map(|pieces| (at, pieces))
            });
            let mut plans = plans.buffered(MAX_PACKS).boxed();
            let (mut owners, mut pieces, mut packs) = (Vec::new(), Vec::new(), BTreeSet::new());
            loop {
                let plan = plans.try_next().await?;
                let is_last = plan.is_none();
                if let Some((at, more)) = plan {
                    packs.extend(more.iter().map(|it| it.pack.hash));
                    pieces.extend(more);
                    owners.resize(pieces.len(), at);
                }
                if is_last || packs.len() >= MAX_PACKS || pieces.len() >= MAX_PIECES {
                    self.append(&pieces, &owners, &mut files).await?;
                    (owners, pieces, packs) = Default::default();
                }
                if is_last {
                    break;
                }
            }
        }
    }

    /// Adds each piece to the file that its owner numbers.
    async fn append(
        &self,
        pieces: &[Piece],
        owners: &[usize],
        files: &mut [BytesMut],
    ) -> Result<()> {
        let requested =
            self.request(pieces, Interest::New, (Instant::now(), Route::Cached), Form::Plain);
        for ((piece, chunk), owner) in pieces.iter().zip(requested.chunks).zip(owners) {
            let frame = Form::Plain.frame(piece, chunk.wait().await?, &self.0.reading.chunks);
            let bytes = frame.map_err(|error| Error::damaged(&piece.pack.hash, error))?.bytes;
            self.0.metrics.read_bytes.inc_by(bytes.len() as u64);
            files[*owner].extend_from_slice(&bytes);
        }
        Ok(())
    }
}
