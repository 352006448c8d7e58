//! Slows this node's copying while the gateways cannot serve their users on time.

use tessera_runtime::Throttle;

use crate::work::pace::Pacer;

/// This is enough to keep connections to the legacy hub alive, and copies from starting again.
const BYTES_PER_SECOND_IN_OVERLOAD: u64 = 4_000_000;

/// A limit of this node's own, on top of the operator's for all nodes.
#[derive(Default)]
pub(crate) struct OverloadLimit(Throttle);

#[tessera_runtime::boxed]
impl OverloadLimit {
    pub(crate) async fn admit(&self, bytes: u64) {
        self.0.admit(bytes).await
    }
}

impl Pacer {
    /// Tells this node whether most gateways are overloaded. While they are, it copies very little,
    /// except for the files that users are waiting for.
    pub(crate) fn set_gateways_overloaded(&self, are_overloaded: bool) {
        self.overload_limit.0.set(are_overloaded.then_some(BYTES_PER_SECOND_IN_OVERLOAD));
    }
}
