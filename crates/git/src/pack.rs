//! A pack that another git has sent, with its objects under the ids that their bytes have.
//!
//! Memory holds one object, some bases of deltas, and an index. The pack itself may lie in a file.

use std::collections::BTreeMap;
use std::io::Write;

use bytes::Bytes;
use gix_object::Kind;
use gix_pack::cache::lru::MemoryCappedHashmap;
use gix_pack::data::decode::entry::ResolvedBase;
use gix_pack::data::{self, DecodeLimits};
use tessera_catalog::{GitId, GitKind};
use tokio::sync::Semaphore;

use crate::{Error, Result};

/// The largest object that an import takes. Large files are not among git's objects.
const MOST_OBJECT_BYTES: usize = 512 << 20;
const CACHE_BYTES: usize = 16 << 20;
/// A longer pack is kept in a file.
const IN_MEMORY_BYTES: usize = 1 << 20;

/// Any number of repositories may be imported at once, and an object is decoded whole.
static LONG_PACKS_AT_ONCE: Semaphore = Semaphore::const_new(2);

/// A pack that is arriving.
#[derive(Default)]
pub struct Spool {
    unwritten: Vec<u8>,
    file: Option<std::fs::File>,
}

#[tessera_runtime::boxed]
impl Spool {
    /// Adds its next bytes.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.unwritten.extend_from_slice(bytes);
        if self.unwritten.len() > IN_MEMORY_BYTES {
            let file = self.file.take().map_or_else(tempfile::tempfile, Ok)?;
            let file = self.file.insert(file);
            tessera_runtime::in_place(|| file.write_all(&self.unwritten))?;
            self.unwritten.clear();
        }
        Ok(())
    }

    /// Reads the whole pack.
    pub async fn finish(self) -> Result<Pack> {
        let (bytes, _turn) = match self.file {
            None => (self.unwritten.into(), None),
            Some(mut file) => {
                tessera_runtime::in_place(|| file.write_all(&self.unwritten))?;
                #[allow(unsafe_code, reason = "gitoxide reads a pack as one slice")]
                // SAFETY: the file has no name, and its only handle is dropped here, so nothing changes it.
                let map = unsafe { memmap2::Mmap::map(&file) }?;
                (Bytes::from_owner(map), Some(LONG_PACKS_AT_ONCE.acquire().await))
            }
        };
        tessera_runtime::compute(|| Pack::read(bytes, MOST_OBJECT_BYTES, |_, _| {})).await
    }
}

/// A whole pack, all of whose objects could be decoded.
pub struct Pack {
    file: data::File<Bytes>,
    objects: BTreeMap<GitId, (GitKind, u64)>,
    inflate: gix_zlib::Inflate,
    bases: MemoryCappedHashmap,
}

impl Pack {
    /// Decodes each object, and shows it to `visit`. It fails if one has over `most_bytes`, or is a
    /// delta whose base does not come before it.
    pub fn read(
        bytes: Bytes,
        most_bytes: usize,
        mut visit: impl FnMut(GitKind, &[u8]),
    ) -> Result<Self> {
        let limits = DecodeLimits {
            max_entry_bytes: Some(most_bytes as u64),
            max_decode_workspace_bytes: Some(2 * most_bytes as u64),
        };
        let file = data::File::from_data(bytes, "pack".into(), gix_hash::Kind::Sha1);
        let mut pack = Self {
            file: file.map_err(Error::malformed)?.with_decode_limits(limits),
            objects: BTreeMap::new(),
            inflate: gix_zlib::Inflate::default(),
            bases: MemoryCappedHashmap::new(CACHE_BYTES.min(most_bytes)),
        };
        let mut offset = data::header::SIZE as u64;
        for _ in 0..pack.file.num_objects() {
            let (kind, bytes, next) = pack.decode(offset)?;
            // Unlike `GitId::of`, this refuses the known collisions of SHA-1.
            let id = gix_object::compute_hash(gix_hash::Kind::Sha1, kind, &bytes);
            let kind = match kind {
                Kind::Commit => GitKind::Commit,
                Kind::Tree => GitKind::Tree,
                Kind::Blob => GitKind::Blob,
                Kind::Tag => GitKind::Tag,
            };
            visit(kind, &bytes);
            pack.objects.entry(id_of(&id.map_err(Error::malformed)?)).or_insert((kind, offset));
            offset = next;
        }
        match offset == pack.file.pack_end() as u64 {
            true => Ok(pack),
            false => Err(Error::malformed("its pack does not end after its last object")),
        }
    }

    /// The ids of its objects of one kind.
    pub fn ids(&self, kind: GitKind) -> Vec<GitId> {
        self.objects.iter().filter(|(_, it)| it.0 == kind).map(|(id, _)| *id).collect()
    }

    /// Whether it has an object of this id and kind.
    pub fn has(&self, id: GitId, kind: GitKind) -> bool {
        self.objects.get(&id).is_some_and(|it| it.0 == kind)
    }

    /// The bytes of such an object.
    pub fn get(&mut self, id: GitId, kind: GitKind) -> Result<Bytes> {
        let found = self.objects.get(&id).filter(|it| it.0 == kind);
        Ok(self.decode(found.ok_or(Error::Missing(id))?.1)?.1.into())
    }

    /// Also returns the offset of the next entry.
    fn decode(&mut self, offset: u64) -> Result<(Kind, Vec<u8>, u64)> {
        let Self { file, objects, inflate, bases } = self;
        let entry = file.entry(offset).map_err(Error::malformed)?;
        let base = |id: &gix_hash::oid, _: &mut Vec<u8>| {
            objects.get(&id_of(id)).map(|it| file.entry(it.1).map(ResolvedBase::InPack)).transpose()
        };
        let (start, mut bytes) = (entry.data_offset, Vec::new());
        let decoded = file.decode_entry(entry, &mut bytes, inflate, &base, bases);
        let decoded = decoded.map_err(Error::malformed)?;
        Ok((decoded.kind, bytes, start + decoded.compressed_size as u64))
    }
}

pub(crate) fn id_of(id: &gix_hash::oid) -> GitId {
    GitId(id.as_bytes().try_into().expect("only SHA-1 is asked for"))
}
