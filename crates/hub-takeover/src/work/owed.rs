//! Counts against the rate limit what pulls have stored, without making them wait.
//!
//! Those bytes cross the link anyway. Workers then copy that much less, so the migration as a whole
//! keeps to its rate for as long as pulls alone do.

use parking_lot::Mutex;

use super::Haste;
use crate::Migration;

/// A burst of pulls holds workers back for no longer than this.
const LONGEST_DEBT_SECONDS: u64 = 2;
const INSTALMENT_BYTES: u64 = 1 << 20;

/// The bytes that this node has yet to book. A task is booking them whenever there are any.
#[derive(Default)]
pub(crate) struct Owed(Mutex<u64>);

impl Owed {
    pub(crate) async fn add(&self, migration: &Migration, bytes: u64) {
        let Ok(control) = migration.orders.recent().await else { return };
        let Some(rate @ 1..) = control.bytes_per_second else { return };
        let mut owed = self.0.lock();
        let room = rate.saturating_mul(LONGEST_DEBT_SECONDS).saturating_sub(*owed);
        if *owed == 0 && bytes > 0 {
            tokio::spawn(Self::pay(migration.clone()));
        }
        *owed += bytes.min(room);
    }

    async fn pay(migration: Migration) {
        loop {
            let instalment = INSTALMENT_BYTES.min(*migration.owed.0.lock());
            migration.pace(instalment, Haste::Urgent).await;
            let mut owed = migration.owed.0.lock();
            *owed -= instalment;
            if *owed == 0 {
                return;
            }
        }
    }
}
