//! Counts against the rate limit what pulls have stored, without making them wait.
//!
//! Those bytes cross the link anyway. Workers then copy that much less, so the migration as a whole
//! keeps to its rate for as long as pulls alone do.

use super::Urgency;
use super::pace::Pacer;

/// A burst of pulls holds workers back for no longer than this.
const LONGEST_DEBT_SECONDS: u64 = 2;
const INSTALMENT_BYTES: u64 = 1 << 20;

#[tessera_runtime::boxed]
impl Pacer {
    pub(crate) async fn owe(&self, bytes: u64) {
        let Ok(control) = self.orders.recent().await else { return };
        let Some(rate @ 1..) = control.bytes_per_second else { return };
        let mut owed = self.owed.lock();
        let room = rate.saturating_mul(LONGEST_DEBT_SECONDS).saturating_sub(*owed);
        if *owed == 0 && bytes > 0 {
            tokio::spawn(self.clone().pay_owed());
        }
        *owed += bytes.min(room);
    }

    async fn pay_owed(self) {
        loop {
            let instalment = INSTALMENT_BYTES.min(*self.owed.lock());
            self.pace(instalment, Urgency::Urgent).await;
            let mut owed = self.owed.lock();
            *owed -= instalment;
            if *owed == 0 {
                return;
            }
        }
    }
}
