//! One disk's promises, in memory, on files and over the wire.

mod age;
mod conformance;
mod files;
mod load;
mod orders;
mod rig;
mod wire;
