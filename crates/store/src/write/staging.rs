//! Small files that wait on the node's disk until it is known whether they are to be stored.
//!
//! They lie in one file with no name, so nothing is left of them however their request ends.
//!
//! Invariant (saved): what is read back has the checksum of what was written.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use tessera_chunking::Sha256;
use tessera_formats::checksum;
use tessera_runtime::{Charge, compute};

use super::pack_buffer::failed;
use crate::{Error, RepositoryId, Result, Store};

/// Files that wait on disk. They take from their account's share of it until this is dropped.
pub struct StagedFiles {
    store: Store,
    file: Option<Arc<File>>,
    places: BTreeMap<Sha256, Place>,
    end: u64,
    disk: Charge,
}

#[derive(Clone, Copy)]
struct Place {
    offset: u64,
    length: usize,
    checksum: u32,
}

impl Store {
    /// An empty charge against `upload_disk` for this repository, and the folder for the file that it is for.
    pub fn upload_disk(&self, repository: RepositoryId) -> (Charge, &std::path::Path) {
        (self.0.memory.open_disk(self.payer(repository)), &self.0.settings.spool_directory)
    }

    /// An empty staging area for files of this repository.
    pub fn shelf(&self, repository: RepositoryId) -> StagedFiles {
        let (disk, _) = self.upload_disk(repository);
        StagedFiles { store: self.clone(), file: None, places: BTreeMap::new(), end: 0, disk }
    }
}

#[tessera_runtime::boxed]
impl StagedFiles {
    /// Adds all of these files, or none.
    pub async fn put(&mut self, mut files: BTreeMap<Sha256, Bytes>) -> Result<()> {
        files.retain(|sha256, _| !self.places.contains_key(sha256));
        let bytes = files.values().map(|content| content.len() as u64).sum();
        if !self.disk.try_grow(bytes) {
            return Err(Error::SpoolFull);
        }
        let (store, file, mut offset) = (self.store.clone(), self.file.clone(), self.end);
        let write = move || {
            let create = || tempfile::tempfile_in(&store.0.settings.spool_directory).map(Arc::new);
            let (file, mut places) = (file.map_or_else(create, Ok)?, Vec::new());
            for (sha256, content) in files {
                file.write_all_at(&content, offset)?;
                let place = Place { offset, length: content.len(), checksum: checksum(&content) };
                places.push((sha256, place));
                offset += content.len() as u64;
            }
            Ok((file, places))
        };
        let (file, places) = compute(write).await.map_err(failed)?;
        self.places.extend(places);
        (self.file, self.end) = (Some(file), self.end + bytes);
        Ok(())
    }

    /// The SHA-256 and the length of each file.
    pub fn files(&self) -> impl ExactSizeIterator<Item = (Sha256, usize)> {
        self.places.iter().map(|(sha256, place)| (*sha256, place.length))
    }

    /// A file's bytes, if it is here.
    pub async fn get(&self, sha256: &Sha256) -> Result<Option<Bytes>> {
        let (Some(file), Some(&place)) = (self.file.clone(), self.places.get(sha256)) else {
            return Ok(None);
        };
        let read = move || {
            let mut content = vec![0; place.length];
            file.read_exact_at(&mut content, place.offset)?;
            if checksum(&content) != place.checksum {
                return Err(io::Error::other("it gave back other bytes than it was given"));
            }
            Ok(Some(content.into()))
        };
        compute(read).await.map_err(failed)
    }
}
