//! Makes one file of some parts. It reads their manifests, their packs' tables, and a few of their ends.
//!
//! Invariant (saved): the hash and the manifest come from the same records, which are read once.

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tessera_chunking::{Sha256, TreeHasher};
use tessera_formats::ManifestBuilder;
use tessera_metadata::Versioned;
use tessera_runtime::charge;

use super::digest::Digest;
use super::ends::{End, Listing};
use super::recut::Recut;
use super::{Part, PartId, Parts};
use crate::advertise::Novelty;
use crate::hint::{Samples, Source};
use crate::manifest::Draft;
use crate::upload::Ending;
use crate::{DeclaredFile, Error, FileId, Origin, PinnedFile, Result, Root};

const PARTS_AT_ONCE: usize = 32;
/// The most that a part's record takes in memory.
const PART_BYTES: usize = 8 << 10;

/// The parts that are to make a file.
pub struct Chosen(Vec<Versioned<Part>>);

/// The parts that are to make a file, once that file's SHA-256 is known.
pub struct Hashed {
    parts: Vec<Part>,
    sha256: Sha256,
}

impl Hashed {
    /// Those of its parts, in order.
    pub fn ids(&self) -> Vec<PartId> {
        self.parts.iter().map(Part::id).collect()
    }
}

#[tessera_runtime::boxed]
impl Parts {
    /// The parts whose numbers `choose` returns, in order, when it is shown them all.
    pub async fn choose<E: From<Error>>(
        &self,
        choose: impl FnOnce(&[&Part]) -> Result<Vec<u32>, E>,
    ) -> Result<Chosen, E> {
        let charged = async |part| {
            charge(PART_BYTES).await;
            Ok(part)
        };
        let read = || self.records(0).and_then(charged).try_collect::<Vec<_>>().boxed();
        let mut records = self.store.patiently(read).await?;
        let chosen = choose(&Vec::from_iter(records.iter().map(|part| &part.value)))?;
        records.retain(|part| chosen.binary_search(&part.value.number).is_ok());
        assert_eq!(records.len(), chosen.len(), "parts are chosen in order, from those shown");
        Ok(Chosen(records))
    }

    /// Usually the parts have been hashed already, and this waits for nothing. If not, it may take
    /// long, and what it has done is kept if it is dropped.
    pub async fn hash(&self, Chosen(parts): Chosen) -> Result<Hashed> {
        let (store, mut digest, mut hashed) = (&self.store, Digest::of_nothing(), 0);
        while let Some(saved) = parts.get(hashed).and_then(|part| digest.saved_with(&part.value)) {
            (digest, hashed) = (saved.clone(), hashed + 1);
        }
        if hashed < parts.len() {
            // A task of this node is probably at it, so each record is read again after that.
            let _turn = store.0.hashing_parts.take(self.upload).await;
            let rest = stream::iter(hashed..parts.len()).then(|index| self.latest(&parts[index]));
            digest = self.digest_after_all(digest, rest.boxed()).await?;
        }
        let sha256 = digest.hasher().expect("only a digest that can be read is built on").finish();
        Ok(Hashed { parts: parts.into_iter().map(|part| part.value).collect(), sha256 })
    }

    /// The record of this very part as it is now, or as it was if the part has been replaced.
    async fn latest(&self, part: &Versioned<Part>) -> Result<Versioned<Part>> {
        let (store, key) = (&self.store, self.key(part.value.number));
        let now = store.patiently(|| store.metadata().get(&key)).await?;
        Ok(now.filter(|now| now.value.id == part.value.id).unwrap_or_else(|| part.clone()))
    }

    /// Makes a root of the file that the parts make, if it is the one that is claimed.
    pub async fn make_root(&self, hashed: Hashed, claim: DeclaredFile) -> Result<Root> {
        claim.check_sha256(hashed.sha256)?;
        let PinnedFile { sha256, secured } = self.join(hashed).boxed().await?;
        let root = secured.make_root((&sha256, Origin::User), Ending::default()).await?;
        self.store.0.metrics.written_bytes.inc_by(root.size);
        Ok(root)
    }

    /// Pins and checks the file that the parts make.
    pub async fn join(&self, hashed: Hashed) -> Result<PinnedFile> {
        let Hashed { parts, sha256 } = hashed;
        let store = &self.store;
        let (ends, sent_bytes) =
            (self.settle_ends(&parts).boxed().await?, parts.iter().map(Part::size).sum::<u64>());
        let mut recut = self.cuts_as_if_whole.then(|| Recut::new(self, &parts));
        let has_room = parts.iter().all(|part| !part.lacks_room);
        let with_tables = parts.into_iter().zip(ends).map(|(part, ends)| async move {
            part.open_tables(store).await.map(|()| (part, ends))
        });
        let mut parts = stream::iter(with_tables).buffered(PARTS_AT_ONCE).boxed();
        let (mut runs, mut tree) = (ManifestBuilder::new(), TreeHasher::new());
        let (mut samples, mut size) = (Samples::default(), 0);
        let mut list = |chunk: Listing| {
            runs.push(chunk.pack, chunk.number, chunk.bytes);
            samples.consider(&chunk.hash, size, Source::Foreign);
            tree.push(chunk.hash, chunk.bytes.into());
            size += u64::from(chunk.bytes);
        };
        while let Some((part, [first, last])) = parts.try_next().await? {
            let (mut offset, mut to_recut) = (0, Vec::new());
            let listing = store.visit_chunks(&part.root.manifest, |pack, number, entry| {
                let (hash, bytes, is_first) = (entry.hash, entry.plain_bytes, offset == 0);
                offset += u64::from(bytes);
                let is_last = offset == part.root.size;
                let (chunk, is_forced) = match (is_first.then_some(first), is_last.then_some(last))
                {
                    (Some(End::Skipped), _) => return,
                    (Some(End::Replaced(chunk)), _) | (_, Some(End::Replaced(chunk))) => {
                        (chunk, true)
                    }
                    _ => (
                        Listing { pack, number, hash, bytes },
                        is_last && part.overhangs[1].is_none(),
                    ),
                };
                if recut.is_some() { to_recut.push((chunk, is_forced)) } else { list(chunk) }
            });
            listing.await?;
            if let Some(recut) = &mut recut {
                recut.take(&to_recut).await?.into_iter().for_each(&mut list);
            }
        }
        assert_eq!(size, sent_bytes, "every overhang is shared or cut off");
        let draft = match size {
            0 => Draft::of(Root::embedding(Default::default(), false)),
            _ => Draft::new(runs, size, tree.file_hash(), false)?,
        };
        let (upload, file) =
            (store.new_upload(self.repository), FileId { repository: self.repository, sha256 });
        let novelty = Novelty::of(&store.recent(self.repository).await, size);
        let secure =
            async { futures::join!(upload.secure(draft), store.note_recent(file, size)).0 };
        let mut secured =
            store.advertise_beside(secure.boxed(), (file, size), samples, novelty).await?;
        secured.has_room = has_room;
        Ok(PinnedFile { sha256, secured })
    }
}
