//! Finishes a large commit whose client hangs up while its inline files are getting their roots.
//!
//! Any other commit stops with its request, so that it does not land over what its client does next.
//! This one cannot either, since it goes on only while it holds its claim to be the branch's next.

use futures::FutureExt;
use futures::future::BoxFuture;
use tessera_catalog::CommitId;
use tessera_hub::{Draft, Result};
use tessera_runtime::Meter;
use tessera_store::Rooting;
use tokio::runtime::Handle;

use crate::Shared;

/// Makes the commit. If this is dropped, the commit goes on in a task of its own if need be.
pub(super) async fn finish_commit(gateway: &Shared, draft: Draft) -> Result<CommitId> {
    let (hub, rooting) = (gateway.hub.clone(), draft.rooting());
    let work = Some(async move { hub.finish_commit(draft).await }.boxed());
    let meter = Meter::current().expect("every commit is metered");
    let mut commit = Unfinished { work, rooting, meter, gateway };
    let made = commit.work.as_mut().expect("it was just put there").await;
    commit.work = None;
    made
}

struct Unfinished<'a> {
    work: Option<BoxFuture<'static, Result<CommitId>>>,
    rooting: Rooting,
    /// The commit stays within its request's limits.
    meter: Meter,
    gateway: &'a Shared,
}

impl Drop for Unfinished<'_> {
    fn drop(&mut self) {
        if let Some(work) = self.work.take()
            && self.rooting.has_begun()
            && !std::thread::panicking()
            && let Ok(runtime) = Handle::try_current()
        {
            self.rooting.leave_unattended();
            let (meter, gateway) = (self.meter.clone(), self.gateway.clone());
            runtime.spawn(async move { meter.run(gateway.limits.in_turns(&meter, work)).await });
        }
    }
}
