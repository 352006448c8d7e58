//! The memo that a file has shown damage, which every fetch by chunks must look at first.
//!
//! It is read together with the file's root, and its absence is trusted for as long (`download_cache.rs`).
//!
//! Invariant: once [`Hub::note_damage`] has returned, no gateway trusts an earlier absence of that memo.
//! So the retry of the fetch that met the damage finds it, wherever that arrives.

use tessera_catalog::{Board, Subject};
use tessera_metadata::{IfSound, Versioned};
use tessera_store::FileId;

use crate::download_cache::ReadStart;
use crate::{Hub, Result, hold};

pub(crate) fn memo_key(file: FileId) -> IfSound<Board> {
    IfSound(Subject::damage_in(file).board())
}

#[tessera_runtime::boxed]
impl Hub {
    /// What was last noted of damage in a file. It takes no read if there was nothing a moment ago.
    pub async fn known_damage(&self, file: FileId) -> Result<Option<u64>> {
        if self.served.seen_sound(file).is_some() {
            return Ok(None);
        }
        let sighting = self.served.now();
        let memo = hold(|| self.catalog.memo(Subject::damage_in(file))).await?;
        if memo.is_none() {
            self.served.saw_sound(file, sighting);
        }
        Ok(memo)
    }

    /// Tells all gateways of damage in a file, for ten minutes. It is rare, so this waits and no fetch has to.
    pub async fn note_damage(&self, file: FileId, damage: u64) -> Result<()> {
        let left = hold(|| self.catalog.leave_memo(Subject::damage_in(file), Some(damage))).await;
        self.await_gateways().await;
        left.map(drop)
    }

    /// Takes note of what a read that began at `sighting` has found under [`memo_key`].
    pub(crate) fn saw_memo(
        &self,
        file: FileId,
        board: Option<Versioned<Board>>,
        sighting: ReadStart,
    ) {
        if self.catalog.memo_on(board, Subject::damage_in(file)).is_none() {
            self.served.saw_sound(file, sighting);
        }
    }
}
