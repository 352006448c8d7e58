//! Whatever is stored comes back exactly, and damage is an error.

mod chunk_sets;
mod codecs;
mod manifests;
mod packs;
mod samples;
