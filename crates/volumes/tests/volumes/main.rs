//! The cell on real holders in memory, with faults on the way to them.

mod bucket;
mod cluster;
mod holders;
mod steering;
mod store;
