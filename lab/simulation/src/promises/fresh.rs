//! **fresh**: a read returns no older version than was acknowledged, or read, before it began.
//!
//! Every commit of a story adds a path that no other has. So a version is the set of its paths,
//! as in `models/switch.pml`, and is older than another if it lacks one of them.

use std::collections::BTreeSet;

use super::kept::Owed;
use crate::Promise;
use crate::world::World;

/// Compares the paths that a read of `main` returned with what was owed as it began.
pub(crate) fn check(world: &World, owed: &Owed, paths: &BTreeSet<String>) {
    if let Some(path) = owed.paths.keys().find(|path| !paths.contains(*path)) {
        world.violate(Promise::Fresh, format!("a read lacks {path}"));
    }
    if let Some(path) = owed.buried.intersection(paths).next() {
        world.violate(Promise::Fresh, format!("a read has {path}, of a deleted repository"));
    }
}
