//! What earlier releases stored opens whole, and their nodes are shut out.
//!
//! Rolling upgrades need etcd, and are in `engines/format.rs`.

mod backfill;
mod embedded;
mod stores;
mod unstated_prunes;
