//! Decides whether other gateways may steer downloads to this one. It makes no request.
//!
//! A client that is redirected has no load balancer to protect it, so this is stricter than the
//! readiness probe, and quicker. Saying no costs little: the download is served by another gateway.

use tessera_admin::Admin;

/// Whether a download that came now to the node called `name` would be served, if any gateway
/// could serve it.
pub(super) fn is_available(admin: &Admin, name: &str) -> bool {
    admin.has_metadata_answered()
        && admin.objection().is_none()
        && admin.watch.is_freshly_confirmed()
        && unreached(admin).iter().all(|part| is_down_for_all(admin, name, part))
}

/// The cells and etcd groups that have left this node's last calls unanswered.
pub(super) fn unreached(admin: &Admin) -> Vec<String> {
    let cells = admin.watch.silent_cells().map(|cell| format!("cell {}", cell.0));
    let metadata = admin.store.metadata();
    let groups = metadata.silent_groups().into_iter();
    cells.chain(groups.map(|first| format!("etcd group {}", metadata.group_of(first)))).collect()
}

/// A cell that no gateway reaches must not put an end to steering.
fn is_down_for_all(admin: &Admin, name: &str, part: &String) -> bool {
    let members = admin.members();
    let others = members.gateways().filter(|gateway| gateway.name != name);
    let mut others = others.filter_map(|gateway| gateway.unreached.as_ref()).peekable();
    others.peek().is_some() && others.all(|its| its.contains(part))
}
