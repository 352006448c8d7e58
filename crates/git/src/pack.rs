//! A pack that another git has sent, with its objects under the ids that their bytes have.
//!
//! Memory holds one object, some bases of deltas, and an index. The pack itself may lie in a file.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::PathBuf;

use bytes::Bytes;
use gix_object::Kind;
use gix_pack::cache::lru::MemoryCappedHashmap;
use gix_pack::data::decode::entry::ResolvedBase;
use gix_pack::data::{self, DecodeLimits};
use sha1::{Digest, Sha1};
use tempfile::SpooledTempFile;
use tessera_catalog::{GitId, GitKind};
use tessera_runtime::{Charge, background, charge};
use tessera_store::{Error as StoreError, RepositoryId, Store};
use tokio::sync::Semaphore;

use crate::{Error, Objects, Result};

/// The largest object that an import takes. Large files are not among git's objects.
const MOST_OBJECT_BYTES: usize = 512 << 20;
/// The largest that a push may have. It is the tree of some 300,000 files in one folder.
const MOST_PUSHED_BYTES: usize = 16 << 20;
const MOST_PUSHED_OBJECTS: u32 = 2_000_000;
/// A few bytes of a pack can stand for many mebibytes, so each object counts against this. So does each further
/// use of one that can be named again and again, and the part of a chain of deltas that is longer than git makes them.
const MOST_PUSHED_WORK_BYTES: u64 = 32 << 30;
/// Git's chains have up to 50 deltas, and each is applied in a buffer that has room for some objects.
const USUAL_CHAIN_COST: u64 = 50 * 4;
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
    /// A push's share of `upload_disk`, and its folder. The operator bounds imports, which wait in `TMPDIR`.
    room: Option<(Charge, PathBuf)>,
}

/// A pack in a file, which keeps its share of the disk.
struct Mapped(memmap2::Mmap, #[expect(dead_code, reason = "it is only held")] Option<Charge>);

impl AsRef<[u8]> for Mapped {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

fn take_room(room: Option<&mut Charge>, bytes: usize) -> Result<()> {
    let has_room = room.is_none_or(|it| it.try_grow(bytes as u64));
    has_room.then_some(()).ok_or(StoreError::SpoolFull.into())
}

#[tessera_runtime::boxed]
impl Spool {
    /// For a push to this repository.
    pub fn of_push(store: &Store, repository: RepositoryId) -> Self {
        let (charge, folder) = store.upload_disk(repository);
        Self { room: Some((charge, folder.to_owned())), ..Self::default() }
    }

    /// Adds its next bytes.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.unwritten.extend_from_slice(bytes);
        if self.unwritten.len() > IN_MEMORY_BYTES { self.move_to_disk() } else { Ok(()) }
    }

    /// Whether it has no more than so many bytes.
    pub fn is_within(&self, bytes: usize) -> bool {
        self.file.is_none() && self.unwritten.len() <= bytes
    }

    fn move_to_disk(&mut self) -> Result<()> {
        take_room(self.room.as_mut().map(|it| &mut it.0), self.unwritten.len())?;
        let folder = || self.room.as_ref().map_or_else(std::env::temp_dir, |it| it.1.clone());
        let file = self.file.take().map_or_else(|| tempfile::tempfile_in(folder()), Ok)?;
        let file = self.file.insert(file);
        tessera_runtime::in_place(|| file.write_all(&self.unwritten))?;
        self.unwritten.clear();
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
    pub fn into_bytes(mut self) -> Result<Bytes> {
        if self.file.is_some() {
            self.move_to_disk()?;
        }
        let Some(file) = self.file else { return Ok(self.unwritten.into()) };
        #[allow(unsafe_code, reason = "gitoxide reads a pack as one slice")]
        // SAFETY: the file has no name, and its only handle is dropped here, so nothing changes it.
        let map = unsafe { memmap2::Mmap::map(&file) }?;
        Ok(Bytes::from_owner(Mapped(map, self.room.map(|it| it.0))))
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
    outside_room: Option<Charge>,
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
        let (room, folder) = objects.store.upload_disk(objects.repository);
        pack.outside_bytes = tempfile::spooled_tempfile_in(IN_MEMORY_BYTES, folder);
        pack.outside_room = Some(room);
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
            outside_room: None,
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
        self.spend(16 * bytes.len() as u64)?;
        take_room(self.outside_room.as_mut(), bytes.len())?;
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
        let [length, each] =
            [bytes.len(), bytes.capacity()].map(|it| (it + INDEX_ENTRY_BYTES) as u64);
        let excess =
            (each * u64::from(decoded.num_deltas)).saturating_sub(USUAL_CHAIN_COST * length);
        let is_counted = offset == self.next || decoded.kind != Kind::Blob;
        self.spend(excess + if is_counted { length } else { 0 })?;
        Ok(Decoded::Object(decoded.kind, bytes, start + decoded.compressed_size as u64))
    }
}

const KINDS: [(Kind, GitKind); 4] = [
    (Kind::Commit, GitKind::Commit),
    (Kind::Tree, GitKind::Tree),
    (Kind::Blob, GitKind::Blob),
    (Kind::Tag, GitKind::Tag),
];

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_versions_of_a_file_count_as_their_lengths_however_they_are_chained() {
        let script = r#"git init -q; for n in $(seq 120); do
                seq $n $((n * 10 + 9000)) | git hash-object -w --stdin
            done | git pack-objects -q --stdout --depth=50 --delta-base-offset"#;
        let folder = tempfile::TempDir::new().unwrap();
        let mut git = std::process::Command::new("sh");
        git.args(["-ec", script]).current_dir(&folder).env("HOME", folder.path());
        let mut unpacked = 0;
        let count = |_, bytes: &[u8]| unpacked += bytes.len() as u64;
        let mut pack = Pack::read(git.output().unwrap().stdout.into(), 1 << 20, count).unwrap();
        // As for files of some mebibytes, of which it holds hardly any.
        pack.bases = MemoryCappedHashmap::new(1);
        assert_eq!(pack.ids(GitKind::Blob).len(), 120);
        for id in pack.ids(GitKind::Blob) {
            pack.get(id, GitKind::Blob).unwrap();
        }
        assert!((unpacked..unpacked * 11 / 10).contains(&(u64::MAX - pack.work_left)));
    }
}
