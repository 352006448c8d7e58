//! Tells whether this process is the only gateway of an embedded store.
//!
//! A deletion waits a second for other gateways to forget what they have read. A gateway that is
//! alone can skip that, which matters to scripts that purge files one at a time. Locks on two files
//! in the data directory decide it, because a lock ends exactly when its process does.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Mutex;

/// The locks that a gateway holds for as long as it runs.
pub(super) struct GatewayLocks {
    /// Held by one gateway, exclusively.
    first: Option<File>,
    /// Held by all the other gateways, shared.
    others: Mutex<File>,
}

impl GatewayLocks {
    /// Must be called before this node serves clients.
    pub(super) fn take(data: &Path) -> io::Result<Self> {
        let open = |name| File::options().create(true).append(true).open(data.join(name));
        let (first, others) = (open("first-gateway.lock")?, open("other-gateways.lock")?);
        let first = first.try_lock().is_ok().then_some(first);
        if first.is_none() {
            others.lock_shared()?;
        }
        Ok(Self { first, others: others.into() })
    }

    /// Whether no other gateway is running now. One that starts later reads everything afresh.
    pub(super) fn is_alone(&self) -> bool {
        let others = self.others.lock().expect("nothing panics while it is held");
        self.first.is_some() && others.try_lock().is_ok() && others.unlock().is_ok()
    }
}
