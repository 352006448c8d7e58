//! Remembers whether the legacy hub understands a branch's full name, such as `refs/heads/main`.
//!
//! Where it does, only the full name is sure to mean the branch and not a tag. Where it does not,
//! asking for it wastes a request.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tessera_hub::{Error, Result};
use tessera_legacy::Error as LegacyError;

/// A hub is taken not to understand full names once it has refused this many and accepted none.
const REFUSALS_TO_STOP_ASKING: u64 = 8;
/// Even then, one request in this many tries again, in case those refusals were false.
const RETRY_INTERVAL: u64 = 16;

#[derive(Default)]
pub(super) struct FullNames {
    was_accepted: AtomicBool,
    refusals: AtomicU64,
    skipped: AtomicU64,
}

impl FullNames {
    /// Puts a question about a branch. The answer for its bare name counts only if the hub refuses
    /// full names.
    pub(super) async fn ask<'a, T, F: Future<Output = Result<T>>>(
        &self,
        (bare_name, full_name): (&'a str, &'a str),
        question: impl Fn(&'a str) -> F,
    ) -> Result<T> {
        if !self.are_worth_trying() {
            return question(bare_name).await;
        }
        match question(full_name).await {
            Err(Error::Legacy(LegacyError::Refused(_))) => {
                let answer = question(bare_name).await?;
                self.refusals.fetch_add(1, Ordering::Relaxed);
                Ok(answer)
            }
            answer => answer.inspect(|_| self.was_accepted.store(true, Ordering::Relaxed)),
        }
    }

    fn are_worth_trying(&self) -> bool {
        self.was_accepted.load(Ordering::Relaxed)
            || self.refusals.load(Ordering::Relaxed) < REFUSALS_TO_STOP_ASKING
            || (self.skipped.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(RETRY_INTERVAL)
    }
}
