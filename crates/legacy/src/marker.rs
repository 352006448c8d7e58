//! Names the branches that Tessera makes on the legacy hub only to see them listed.
//!
//! A name ends in a checksum, so that no user's branch is taken for one by its looks.

use tessera_catalog::RefName;
use tessera_chunking::Sha256;
use tessera_runtime::random;

const PREFIX: &str = "tessera-marker-";
const RANDOM_DIGITS: usize = 16;

/// A name that no marker has had.
pub fn new_marker() -> RefName {
    RefName::Branch(new_checked(PREFIX))
}

/// Whether [`new_marker`] could have given this name.
pub fn is_marker(name: &RefName) -> bool {
    matches!(name, RefName::Branch(name) if is_checked(PREFIX, name))
}

pub(crate) fn new_checked(prefix: &str) -> String {
    with_checksum(&format!("{prefix}{:0RANDOM_DIGITS$x}", random::<u64>()))
}

pub(crate) fn is_checked(prefix: &str, name: &str) -> bool {
    let stem = name.get(..prefix.len() + RANDOM_DIGITS).filter(|it| it.starts_with(prefix));
    stem.is_some_and(|stem| with_checksum(stem) == name)
}

fn with_checksum(stem: &str) -> String {
    format!("{stem}{:.16}", Sha256::of(stem.as_bytes()).to_string())
}
