//! Runs work in a task of its own, so that it goes on while its caller is not polled.
//!
//! Invariant: whatever holds, or queues for, something that other work needs runs [`apart`]. A future
//! in `buffered`, or in a body whose client has stalled, can stand still at any `await`. One that stood
//! still with a slot, or at the head of a fair queue, would stop everybody behind it.

use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::phase::inherit;
use crate::threads::join;

/// Starts `work` at once, as part of the present request. It is stopped when the result is dropped,
/// and its panic is the caller's. Its memory is not [charged](crate::charge) to anybody.
pub fn apart<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> + Send + 'static {
    join(AbortOnDropHandle::new(tokio::spawn(inherit(Box::pin(work).in_current_span()))))
}
