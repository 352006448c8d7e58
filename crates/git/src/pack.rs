//! A pack that another git has sent, with its objects under the ids that their bytes have.
//!
//! Memory holds one object, some bases of deltas, and an index. The pack itself may lie in a file.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io::{Read, Seek, SeekFrom, Write};

use bytes::Bytes;
use gix_object::Kind;
use gix_pack::cache::lru::MemoryCappedHashmap;
use gix_pack::data::decode::entry::ResolvedBase;
use gix_pack::data::{self, DecodeLimits};
use sha1::{Digest, Sha1};
use tempfile::SpooledTempFile;
use tessera_catalog::{GitId, GitKind};
use tessera_runtime::{background, charge};
use tokio::sync::Semaphore;

use crate::{Error, Objects, Result};

/// The largest object that an import takes. Large files are not among git's objects.
const MOST_OBJECT_BYTES: usize = 512 << 20;
/// The largest that a push may have. It is the tree of some 300,000 files in one folder.
const MOST_PUSHED_BYTES: usize = 16 << 20;
const MOST_PUSHED_OBJECTS: u32 = 2_000_000;
/// A few bytes of a pack can stand for many mebibytes, so all that is decoded counts against this.
const MOST_PUSHED_WORK_BYTES: u64 = 32 << 30;
/// A push is indexed in steps of so much work, so that it ends with its request.
const STEP_BYTES: u64 = 64 << 20;
/// Zlib does no better.
const MOST_EXPANSION: u64 = 1032;
const INDEX_ENTRY_BYTES: usize = 256;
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

    /// Reads the whole pack, which has come from the legacy hub.
    pub async fn finish(self) -> Result<Pack> {
        let _turn =
            if self.file.is_some() { Some(LONG_PACKS_AT_ONCE.acquire().await) } else { None };
        let bytes = self.into_bytes()?;
        tessera_runtime::compute(|| Pack::read(bytes, MOST_OBJECT_BYTES, |_, _| {})).await
    }

    /// All that has arrived.
    pub fn into_bytes(self) -> Result<Bytes> {
        let Some(mut file) = self.file else { return Ok(self.unwritten.into()) };
        tessera_runtime::in_place(|| file.write_all(&self.unwritten))?;
        #[allow(unsafe_code, reason = "gitoxide reads a pack as one slice")]
        // SAFETY: the file has no name, and its only handle is dropped here, so nothing changes it.
        let map = unsafe { memmap2::Mmap::map(&file) }?;
        Ok(Bytes::from_owner(map))
    }
}

/// A whole pack, all of whose objects could be decoded.
pub struct Pack {
    file: data::File<Bytes>,
    objects: BTreeMap<GitId, (GitKind, u64)>,
    inflate: gix_zlib::Inflate,
    bases: MemoryCappedHashmap,
    /// The bases that a thin pack leaves out, each with its place and length in `outside_bytes`.
    outside: BTreeMap<GitId, (Kind, u64, usize)>,
    outside_bytes: SpooledTempFile,
    /// The offset of the first entry that is not in the index, and how many those are.
    next: u64,
    left: u32,
    work_left: u64,
}

/// What an entry has come to.
enum Decoded {
    /// With the offset of the next entry.
    Object(Kind, Vec<u8>, u64),
    NeedsBase(GitId),
}

#[tessera_runtime::boxed]
impl Pack {
    /// Reads the whole pack of a push. Its deltas may be of `objects`, and it may have no bytes at all.
    pub(crate) async fn of_push(mut bytes: Bytes, objects: Objects<'_>) -> Result<Self> {
        if bytes.is_empty() {
            let header = data::header::encode(data::Version::V2, 0);
            bytes = [&header[..], &Sha1::digest(header)].concat().into();
        }
        let open = || Self::open(bytes, MOST_PUSHED_BYTES, MOST_PUSHED_WORK_BYTES);
        let (mut pack, mut charged_bytes) = (background(open).await?, 0);
        if pack.left > MOST_PUSHED_OBJECTS {
            return Err(Error::TooMuch("2,000,000 objects"));
        }
        while pack.left > 0 {
            let step = move || pack.index(STEP_BYTES, |_, _| {}).map(|base| (pack, base));
            let base;
            (pack, base) = background(step).await?;
            let cached = (MOST_PUSHED_WORK_BYTES - pack.work_left).min(CACHE_BYTES as u64) as usize;
            let held = cached + (pack.objects.len() + pack.outside.len()) * INDEX_ENTRY_BYTES;
            charge(held - std::mem::replace(&mut charged_bytes, held)).await;
            if let Some(id) = base {
                let (kind, bytes) = objects.read_base(id, MOST_PUSHED_BYTES).await?;
                tessera_runtime::in_place(|| pack.add_base(id, kind, &bytes))?;
            }
        }
        pack.require_end().map(|()| pack)
    }

    /// Decodes each object, and shows it to `visit`. It fails if one has over `most_bytes`, or is a
    /// delta whose base does not come before it.
    pub fn read(
        bytes: Bytes,
        most_bytes: usize,
        visit: impl FnMut(GitKind, &[u8]),
    ) -> Result<Self> {
        let mut pack = Self::open(bytes, most_bytes, u64::MAX)?;
        match pack.index(u64::MAX, visit)? {
            Some(base) => Err(Error::Missing(base)),
            None => pack.require_end().map(|()| pack),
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
        match self.decode(found.ok_or(Error::Missing(id))?.1)? {
            Decoded::Object(_, bytes, _) => Ok(bytes.into()),
            Decoded::NeedsBase(base) => Err(Error::Missing(base)),
        }
    }

    /// Counts work that its objects cause.
    pub(crate) fn spend(&mut self, bytes: u64) -> Result<()> {
        let left = self.work_left.checked_sub(bytes);
        self.work_left = left.ok_or(Error::TooMuch("32 GiB of unpacked objects"))?;
        Ok(())
    }

    fn open(bytes: Bytes, most_bytes: usize, work_left: u64) -> Result<Self> {
        if bytes.split_last_chunk::<20>().is_none_or(|(all, sum)| Sha1::digest(all)[..] != sum[..])
        {
            return Err(Error::malformed("its pack is cut short or damaged"));
        }
        let limits = DecodeLimits {
            max_entry_bytes: Some(most_bytes as u64),
            max_decode_workspace_bytes: Some(3 * most_bytes as u64),
        };
        let file = data::File::from_data(bytes, "pack".into(), gix_hash::Kind::Sha1);
        let file = file.map_err(Error::malformed)?.with_decode_limits(limits);
        Ok(Self {
            left: file.num_objects(),
            file,
            objects: BTreeMap::new(),
            inflate: gix_zlib::Inflate::default(),
            bases: MemoryCappedHashmap::new(CACHE_BYTES.min(most_bytes)),
            outside: BTreeMap::new(),
            outside_bytes: SpooledTempFile::new(IN_MEMORY_BYTES),
            next: data::header::SIZE as u64,
            work_left,
        })
    }

    /// Goes on with the index until it is whole, has taken so much work, or needs a base, which it returns.
    fn index(
        &mut self,
        work_bytes: u64,
        mut visit: impl FnMut(GitKind, &[u8]),
    ) -> Result<Option<GitId>> {
        let until = self.work_left.saturating_sub(work_bytes);
        while self.left > 0 && self.work_left >= until {
            let (kind, bytes, next) = match self.decode(self.next)? {
                Decoded::Object(kind, bytes, next) => (kind, bytes, next),
                Decoded::NeedsBase(id) => return Ok(Some(id)),
            };
            // Unlike `GitId::of`, this refuses the known collisions of SHA-1.
            let id = gix_object::compute_hash(gix_hash::Kind::Sha1, kind, &bytes);
            let kind = KINDS.into_iter().find(|it| it.0 == kind).expect("all are listed").1;
            visit(kind, &bytes);
            self.objects
                .entry(GitId::from(&*id.map_err(Error::malformed)?))
                .or_insert((kind, self.next));
            (self.next, self.left) = (next, self.left - 1);
        }
        Ok(None)
    }

    fn require_end(&self) -> Result<()> {
        match self.next == self.file.pack_end() as u64 {
            true => Ok(()),
            false => Err(Error::malformed("its pack does not end after its last object")),
        }
    }

    fn add_base(&mut self, id: GitId, kind: GitKind, bytes: &[u8]) -> Result<()> {
        // Each takes room on disk too.
        self.spend(16 * bytes.len() as u64)?;
        let kind = KINDS.into_iter().find(|it| it.1 == kind).expect("all are listed").0;
        self.outside.insert(id, (kind, self.outside_bytes.seek(SeekFrom::End(0))?, bytes.len()));
        Ok(self.outside_bytes.write_all(bytes)?)
    }

    fn decode(&mut self, offset: u64) -> Result<Decoded> {
        let Self { file, objects, inflate, bases, outside, outside_bytes, .. } = self;
        let entry = file.entry(offset).map_err(Error::malformed)?;
        // Room is taken for the length that it claims.
        if entry.decompressed_size / MOST_EXPANSION
            > (file.pack_end() as u64).saturating_sub(offset)
        {
            return Err(Error::malformed("an object claims more bytes than its pack could hold"));
        }
        let (lacking, failure, spooled) =
            (Cell::new(None), Cell::new(None), RefCell::new(outside_bytes));
        let base = |id: &gix_hash::oid, out: &mut Vec<u8>| {
            if let Some(&(kind, at, end)) = outside.get(&id.into()) {
                out.resize(end, 0);
                let mut spooled = spooled.borrow_mut();
                let read = spooled.seek(SeekFrom::Start(at)).and_then(|_| spooled.read_exact(out));
                let read = read.map_err(|error| failure.set(Some(error)));
                return Ok(read.ok().map(|()| ResolvedBase::OutOfPack { kind, end }));
            }
            let found = objects.get(&id.into());
            lacking.set(found.is_none().then(|| id.into()));
            found.map(|it| file.entry(it.1).map(ResolvedBase::InPack)).transpose()
        };
        let (start, mut bytes) = (entry.data_offset, Vec::new());
        let decoded = file.decode_entry(entry, &mut bytes, inflate, &base, bases);
        failure.take().map_or(Ok(()), Err)?;
        if let Some(id) = lacking.get() {
            return Ok(Decoded::NeedsBase(id));
        }
        let decoded = decoded.map_err(|error| {
            let most = file.decode_limits().max_entry_bytes.unwrap_or_default() >> 20;
            Error::malformed(format!(
                "an object is damaged, or has over {most} MiB and belongs in Git LFS ({error})"
            ))
        })?;
        // The objects along a chain of deltas may be far longer than its result.
        let each = bytes.capacity() + INDEX_ENTRY_BYTES;
        self.spend(each as u64 * (u64::from(decoded.num_deltas) + 1))?;
        Ok(Decoded::Object(decoded.kind, bytes, start + decoded.compressed_size as u64))
    }
}

const KINDS: [(Kind, GitKind); 4] = [
    (Kind::Commit, GitKind::Commit),
    (Kind::Tree, GitKind::Tree),
    (Kind::Blob, GitKind::Blob),
    (Kind::Tag, GitKind::Tag),
];
