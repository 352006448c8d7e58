//! Bounds how much an account can have this gateway write to the legacy hub without sending it.
//!
//! Until a repository switches, a file that arrives as chunks is copied whole to the legacy hub, which
//! does not deduplicate. A request of a few kilobytes can state terabytes. So each account has a
//! balance, which it earns with time and by sending bytes, and spends on such copies.
//!
//! Invariant: an account's copies from this gateway come to no more than one day's allowance, plus
//! that allowance for each day, plus [`EARNED_PER_BYTE`] times what the account has sent here.
//! Balances are not stored, so a restart begins them again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_runtime::Holder;
use tokio::time::Instant;

const DAY: Duration = Duration::from_secs(24 * 3600);
/// With this, checkpoints that share up to 97% of their bytes pay for themselves at any rate.
const EARNED_PER_BYTE: u64 = 32;
/// Sending can raise a balance to so many days' allowance.
const MOST_DAYS_SAVED: u64 = 8;
/// What a byte costs that only repeats another of the same file. Nobody has had to store those.
const COST_OF_REPEATED_BYTE: u64 = 16;

pub(super) struct CopyBudgets {
    daily_bytes: u64,
    /// Only an account that may write has an entry. Each is what was left, and when.
    balances: Mutex<HashMap<Holder, (u64, Instant)>>,
}

/// The amount that one copy has reserved from its account's balance. The part that is not sent goes back when
/// this is dropped.
pub(super) struct Withdrawal {
    allowances: Arc<CopyBudgets>,
    account: Holder,
    cost: u64,
    size: u64,
    sent: u64,
}

impl CopyBudgets {
    pub(super) fn new(daily_bytes: u64) -> Arc<Self> {
        Arc::new(Self { daily_bytes, balances: Mutex::default() })
    }

    /// Notes that so many bytes of files have arrived for an account.
    pub(super) fn earn(&self, account: Holder, received_bytes: u64) {
        self.add(account, received_bytes.saturating_mul(EARNED_PER_BYTE));
    }

    /// Sets aside the cost of a file of `size`, of which `distinct_bytes` repeat no other part of it.
    /// `None` if the account has too little left.
    pub(super) fn withdraw(
        self: &Arc<Self>,
        account: Holder,
        size: u64,
        distinct_bytes: u64,
    ) -> Option<Withdrawal> {
        let cost = distinct_bytes + (size - distinct_bytes).saturating_mul(COST_OF_REPEATED_BYTE);
        self.change(account, |balance| balance.checked_sub(cost))?;
        Some(Withdrawal { allowances: self.clone(), account, cost, size, sent: 0 })
    }

    fn add(&self, account: Holder, bytes: u64) {
        let most = self.daily_bytes.saturating_mul(MOST_DAYS_SAVED);
        self.change(account, |balance| Some(balance.saturating_add(bytes).min(most)));
    }

    fn change(&self, account: Holder, change: impl FnOnce(u64) -> Option<u64>) -> Option<()> {
        let (mut balances, now) = (self.balances.lock(), Instant::now());
        let (left, since) = *balances.get(&account).unwrap_or(&(self.daily_bytes, now));
        let accrued = (self.daily_bytes as f64 * (now - since).div_duration_f64(DAY)) as u64;
        let balance = left.saturating_add(accrued).min(self.daily_bytes).max(left);
        balances.insert(account, (change(balance)?, now));
        Some(())
    }
}

impl Withdrawal {
    pub(super) fn note_sent(&mut self, bytes: usize) {
        self.sent += bytes as u64;
    }
}

impl Drop for Withdrawal {
    fn drop(&mut self) {
        let unsent = u128::from(self.size.saturating_sub(self.sent));
        let refund = u128::from(self.cost) * unsent / u128::from(self.size.max(1));
        self.allowances.add(self.account, refund as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    fn defaults() -> Arc<CopyBudgets> {
        CopyBudgets::new(tessera_hub::Settings::default().daily_copy_bytes)
    }

    /// Whether an account may copy a file, and if so spends what sending `sent` of it costs.
    fn copy(
        allowances: &Arc<CopyBudgets>,
        name: &str,
        (size, distinct): (u64, u64),
        sent: u64,
    ) -> bool {
        let withdrawal = allowances.withdraw(Holder::account(name), size, distinct);
        withdrawal.map(|mut it| it.note_sent(sent as usize)).is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn checkpoints_that_are_mostly_shared_are_never_refused_even_if_each_is_copied_twice() {
        let (allowances, file) = (defaults(), (200 * GB, 200 * GB));
        for _ in 0..1000 {
            allowances.earn(Holder::account("lab"), 20 * GB);
            assert!(
                copy(&allowances, "lab", file, 199 * GB)
                    && copy(&allowances, "lab", file, 200 * GB)
            );
        }
        // All of this checkpoint's packs went to other gateways.
        assert!((0..20).all(|_| copy(&allowances, "newcomer", file, 200 * GB)));
    }

    #[tokio::test(start_paused = true)]
    async fn an_account_that_sends_nothing_gets_one_allowance_a_day_however_it_ends_its_copies() {
        let allowances = CopyBudgets::new(512 << 30);
        let copies =
            |file, sent| (0..1000).filter(|_| copy(&allowances, "mallory", file, sent)).count();
        assert_eq!(copies((1000 * GB, GB), 1000 * GB), 0);
        assert_eq!(copies((100 * GB, 100 * GB), 0), 1000);
        assert_eq!(copies((100 * GB, 100 * GB), 50 * GB), 9);
        tokio::time::advance(30 * DAY).await;
        assert_eq!(copies((GB, 0), GB), 34);
        assert!(copy(&allowances, "ada", (500 * GB, 500 * GB), 500 * GB));
    }
}
