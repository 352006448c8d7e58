//! Room in a bucket that is kept for the logs, so that a full store can still log the purge that frees it.
//!
//! A quota does not tell a log from a pack. So a few objects hold the room, and whoever finds the bucket
//! full deletes one of them. A local disk has a [reserve](tessera_runtime::Reserve) instead.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::{join, join_all};
use tessera_runtime::Reserve;
use tokio::time::{sleep, timeout};

use crate::{Bucket, Error, NoDeleting, Objects, Place, Result};

const SPARE: &str = "markers/spare/";

/// An upload may take the room of one piece before the entry does, so there are several.
const PIECES: usize = 8;
const PIECE_BYTES: usize = 8 << 10;

const INTERVAL: Duration = Duration::from_secs(600);

#[tessera_runtime::boxed]
impl Objects<NoDeleting> {
    /// Replaces the pieces that have been used, soon after a cell has room again. It never returns.
    pub async fn keep_spare_room(self) {
        loop {
            let cells = self
                .places()
                .keepers()
                .into_iter()
                .map(|place| timeout(INTERVAL, self.fill_spare_room(place)));
            let _the_next_round_tries_again = join(join_all(cells), sleep(INTERVAL)).await;
        }
    }

    async fn fill_spare_room(&self, place: Place) -> Result<()> {
        let bucket = self.owned_bucket(place.cell()).await?;
        let present = pieces_in(&*bucket).await?;
        for name in (0..PIECES).map(|it| format!("{SPARE}{it}")).filter(|it| !present.contains(it))
        {
            match bucket.put(&name, vec![0; PIECE_BYTES].into()).await {
                Err(Error::Full) => break,
                written => written?,
            }
        }
        Ok(())
    }
}

/// Stores an entry of a log, in the spare room if there is no other.
pub(crate) async fn put_even_if_full(bucket: &dyn Bucket, name: &str, entry: Bytes) -> Result<()> {
    let put = || Reserve::open_to(bucket.put(name, entry.clone().into()));
    let mut outcome = put().await;
    if matches!(outcome, Err(Error::Full)) {
        for piece in pieces_in(bucket).await? {
            bucket.delete(&piece).await?;
            outcome = put().await;
            if !matches!(outcome, Err(Error::Full)) {
                break;
            }
        }
    }
    outcome
}

async fn pieces_in(bucket: &dyn Bucket) -> Result<Vec<String>> {
    bucket.list(SPARE).map_ok(|(name, _)| name).try_collect().await
}
