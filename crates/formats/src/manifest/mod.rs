//! A file's list of chunks, as runs, in pages that are found by byte offset.
//!
//! A short manifest is one [`Page`], kept in the file's root. A long one is a pack of its own:
//! chunk 0 is an [`Index`] and the others are pages, so a range read loads only what it needs.

mod builder;
mod index;
mod page;

pub use builder::{Built, ManifestBuilder};
pub use index::Index;
pub use page::{Page, Run};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

const VERSION: u8 = 1;

fn encode_versioned(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(VERSION, value)).expect("lists of numbers can be serialised")
}

fn parse_versioned<T: DeserializeOwned>(format: &'static str, bytes: &[u8]) -> Result<T> {
    match bytes.split_first() {
        Some((&VERSION, body)) => match postcard::take_from_bytes(body) {
            Ok((value, [])) => Ok(value),
            _ => Err(Error::Damaged(format)),
        },
        Some((&version, _)) => Err(Error::UnknownVersion { format, version }),
        None => Err(Error::Damaged(format)),
    }
}
