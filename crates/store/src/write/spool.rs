//! Bytes that wait on the node's disk, in a file with no name, so that a crash leaves nothing.
//!
//! Invariant (saved): what is read back has the checksum of what was written.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::Path;

use bytes::Bytes;
use tessera_formats::checksum;

/// A nameless file that holds bytes temporarily. Its calls block.
pub(super) struct Spool {
    file: File,
    /// The length and checksum of each part.
    parts: Vec<(usize, u32)>,
}

impl Spool {
    pub(super) fn create(directory: &Path) -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile_in(directory)?, parts: Vec::new() })
    }

    pub(super) fn append(&mut self, part: &[u8]) -> io::Result<()> {
        self.parts.push((part.len(), checksum(part)));
        self.file.write_all(part)
    }

    pub(super) fn bytes(&self) -> usize {
        self.parts.iter().map(|(length, _)| length).sum()
    }

    pub(super) fn into_parts(mut self) -> io::Result<Vec<Bytes>> {
        self.file.rewind()?;
        let read = |(length, written)| {
            let mut part = vec![0; length];
            self.file.read_exact(&mut part)?;
            if checksum(&part) != written {
                return Err(io::Error::other("it gave back other bytes than it was given"));
            }
            Ok(part.into())
        };
        self.parts.into_iter().map(read).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::Spool;

    #[test]
    fn a_changed_byte_is_noticed() {
        let spool = || {
            let mut spool = Spool::create(&std::env::temp_dir()).unwrap();
            ["one", "two"].iter().for_each(|part| spool.append(part.as_bytes()).unwrap());
            spool
        };
        assert_eq!(spool().into_parts().unwrap(), ["one", "two"]);
        let damaged = spool();
        damaged.file.write_all_at(b"O", 5).unwrap();
        assert!(damaged.into_parts().is_err());
    }
}
