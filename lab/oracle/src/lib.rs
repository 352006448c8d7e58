//! Compares our chunker, hashes and wire formats with the crates that stock clients use.
//!
//! It is all in `tests/`. Those crates take minutes to build, so they have this crate to themselves.
