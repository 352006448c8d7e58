//! Retries on a client's behalf while an engine is failing.
//!
//! No status makes `huggingface_hub` send a commit or a batch again, and an error on HEAD makes it
//! quietly return an older file. But it will wait.

use std::time::Duration;

use futures::TryFutureExt;
use tessera_catalog::Error as CatalogError;
use tessera_runtime::{ErrorKind, patiently};

use crate::{Error, Result};

/// Longer than an election or a restart, and shorter than a user's patience.
const LONGEST_HOLD: Duration = Duration::from_secs(120);

/// Repeats `attempt` while it fails with [`ErrorKind::Retry`].
///
/// It may make at most one write that a client can see, and that must be its last step that can
/// fail. Otherwise a failure after that write would make it again.
pub async fn hold<T, E, F>(mut attempt: impl FnMut() -> F) -> Result<T>
where
    F: Future<Output = Result<T, E>>,
    E: Into<Error>,
{
    // These refusals are answers and no outage, and they last until somebody acts.
    let is_lasting = |error: &Error| {
        matches!(error, Error::TokenNotLetIn | Error::TokenPastGrace | Error::Renamed)
    };
    let may_pass = move |error: &Error| error.kind() == ErrorKind::Retry && !is_lasting(error);
    patiently(LONGEST_HOLD, may_pass, move || attempt().err_into()).await
}

/// Repeats a read at once if a purge has overtaken it. One that keeps losing is left to [`hold`].
pub(crate) async fn read_anew<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> Result<T> {
    let mut is_first = true;
    loop {
        match read().await {
            Err(Error::Catalog(CatalogError::Contended)) if is_first => is_first = false,
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use tessera_metadata::Error::{Overloaded, Unsettled};

    use super::*;

    /// How often a call is made that fails `failures` times, and whether it ends well.
    async fn tries(failures: usize, error: fn() -> CatalogError) -> (usize, bool) {
        let made = Cell::new(0);
        let attempt =
            || ready(if made.replace(made.get() + 1) < failures { Err(error()) } else { Ok(()) });
        let succeeded = hold(attempt).await.is_ok();
        (made.get(), succeeded)
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_is_waited_out_but_not_for_ever() {
        assert_eq!(tries(100, || Overloaded.into()).await, (101, true));
        assert!(!tries(usize::MAX, || Overloaded.into()).await.1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_may_have_happened_is_not_repeated() {
        assert_eq!(tries(1, || Unsettled.into()).await, (1, false));
    }
}
