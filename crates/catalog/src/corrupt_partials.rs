//! The files for which a client may hold a partial download that has wrong bytes in it.
//!
//! A download from the legacy hub is checked at its end, when nearly all of it has been sent. The
//! client keeps that part, and may resume it at any time, also after the file has been healed. So
//! this mark lasts as long as its repository.

use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record};
use tessera_store::FileId;

/// A record that the legacy hub has at some time sent wrong bytes for a file.
#[derive(Serialize, Deserialize)]
pub struct CorruptPartial;

impl Record for CorruptPartial {
    const TABLE: &'static str = tessera_metadata::table!("spoiled", WithRepository(Moved));
}

impl CorruptPartial {
    /// The key of a file's mark.
    pub fn key(file: FileId) -> Key<Self> {
        file.repository.key().with(file.sha256.as_bytes())
    }
}
