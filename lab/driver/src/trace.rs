//! Records the requests that a transfer makes, so that its time can be accounted for.

use std::cell::RefCell;
use std::time::Instant;

tokio::task_local! {
    static EXCHANGES: RefCell<Vec<Exchange>>;
}

/// One request, up to the headers of its answer.
#[derive(Debug, Clone)]
pub struct Exchange {
    /// The answer's `x-request-id`, if it had one.
    pub id: Option<String>,
    /// The answer's status.
    pub status: u16,
    /// The path of the request's URL.
    pub path: String,
    /// When the request was begun.
    pub sent: Instant,
    /// When the headers arrived.
    pub answered: Instant,
}

/// Runs `transfer`, and also returns its requests in the order in which they were answered.
pub async fn traced<T>(transfer: impl Future<Output = T>) -> (T, Vec<Exchange>) {
    let run = async { (transfer.await, EXCHANGES.with(RefCell::take)) };
    EXCHANGES.scope(RefCell::default(), run).await
}

pub(crate) fn record(exchange: impl FnOnce() -> Exchange) {
    let _ = EXCHANGES.try_with(|all| all.borrow_mut().push(exchange()));
}
