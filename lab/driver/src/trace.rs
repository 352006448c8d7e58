//! Records the requests that a transfer makes, so that its time can be accounted for.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

type Trace = Arc<Mutex<Vec<Exchange>>>;

tokio::task_local! {
    static TRACE: Option<Trace>;
}

/// One request, up to the headers of its answer.
#[derive(Debug, Clone)]
pub struct Exchange {
    /// The answer's `x-request-id`, if it had one.
    pub id: Option<String>,
    /// The answer's status, or 0 if the request failed or was given up before it had one.
    pub status: u16,
    /// The host and port of the request's URL.
    pub server: String,
    /// The path of the request's URL.
    pub path: String,
    /// When the request was begun.
    pub sent: Instant,
    /// When the headers arrived.
    pub answered: Instant,
}

/// Runs `transfer`, and also returns its requests in the order in which they were answered.
pub async fn traced<T>(transfer: impl Future<Output = T>) -> (T, Vec<Exchange>) {
    let trace = Trace::default();
    let outcome = TRACE.scope(Some(trace.clone()), transfer).await;
    (outcome, std::mem::take(&mut trace.lock()))
}

/// Makes a task that is about to be spawned part of the present transfer.
pub(crate) fn inherit<F: Future>(task: F) -> impl Future<Output = F::Output> {
    TRACE.scope(current(), task)
}

fn current() -> Option<Trace> {
    TRACE.try_with(Clone::clone).ok().flatten()
}

/// A request that is waiting for its answer. It is recorded when this is dropped.
pub(crate) struct Sent(Option<(Trace, Exchange)>);

impl Sent {
    pub(crate) fn now(url: &reqwest::Url) -> Self {
        let (sent, answered) = (Instant::now(), Instant::now());
        let exchange = || {
            let (server, path) = (url.authority().into(), url.path().into());
            Exchange { id: None, status: 0, server, path, sent, answered }
        };
        Self(current().map(|trace| (trace, exchange())))
    }

    pub(crate) fn answered(mut self, status: u16, id: Option<String>) {
        if let Some((_, exchange)) = &mut self.0 {
            (exchange.status, exchange.id) = (status, id);
        }
    }
}

impl Drop for Sent {
    fn drop(&mut self) {
        if let Some((trace, exchange)) = self.0.take() {
            trace.lock().push(Exchange { answered: Instant::now(), ..exchange });
        }
    }
}
