//! What pins and roots keep alive.
//!
//! Invariant (reachable): a reference is passed over only if it has gone, or if it is a pin whose
//! manifest is not stored yet. Any other that cannot be read stops the run.

use futures::TryStreamExt;
use tessera_chunking::Hash;
use tessera_formats::{ChunkSet, MAX_PACK_CHUNKS};
use tessera_metadata::{Key, Partition, Record, Versioned};
use tessera_store::{Manifest, Pin, Pinned, RepositoryId, Retired, Root, UploadId};

use crate::manifest::{Lacking, Needs, needs_of};
use crate::marks::Marker;
use crate::partitions::RECORDS_AT_ONCE;
use crate::run::Run;
use crate::{Error, Result};

/// A record that keeps chunks alive. Its key starts with its repository.
pub(crate) trait Reference: Record + Send + Sync + 'static {
    /// Whether it may be written before its manifest is. Its writer checks the manifest's packs
    /// only after storing the manifest, so after our note, and rescues what it needs.
    const PRECEDES_MANIFEST: bool;

    fn target(&self) -> Target<'_>;

    fn describe(key: &Key<Self>) -> String;

    /// The upload with which it ends, if there is one.
    fn upload(_: &Key<Self>) -> Option<UploadId> {
        None
    }
}

pub(crate) enum Target<'a> {
    Packs(&'a [Hash]),
    Manifest(&'a Manifest),
}

impl Reference for Pin {
    const PRECEDES_MANIFEST: bool = true;

    fn target(&self) -> Target<'_> {
        match &self.pinned {
            Pinned::Packs(packs) => Target::Packs(packs),
            Pinned::Manifest(manifest) => Target::Manifest(manifest),
        }
    }

    fn describe(key: &Key<Self>) -> String {
        format!("an open upload to repository {}", repository_of(key))
    }

    fn upload(key: &Key<Self>) -> Option<UploadId> {
        key.suffix()[size_of::<RepositoryId>()..].first_chunk().copied().map(UploadId)
    }
}

impl Reference for Root {
    const PRECEDES_MANIFEST: bool = false;

    fn target(&self) -> Target<'_> {
        Target::Manifest(&self.manifest)
    }

    fn describe(key: &Key<Self>) -> String {
        let (repository, sha256) = Root::identify(key);
        format!("file {sha256} in repository {repository}")
    }
}

impl Run<'_> {
    /// Marks what every record of one kind in a partition keeps alive.
    pub(crate) async fn mark_all<R: Reference>(
        &self,
        partition: Partition,
        marker: &Marker,
    ) -> Result<()> {
        let references = self.metadata().scan_all(Key::<R>::new(partition)).err_into();
        let mark = |(key, reference): (Key<R>, _)| async move {
            if self.spared.lock().includes(&key) {
                return Ok(());
            }
            let _turn = self.turn_for_a_record().await;
            let mut needs = self.follow(&key, reference).await?;
            needs.cost.references = 1;
            self.count_effort(needs.cost);
            marker.add(self.store, needs).await
        };
        references.try_for_each_concurrent(RECORDS_AT_ONCE, mark).await
    }

    async fn follow<R: Reference>(&self, key: &Key<R>, mut seen: Versioned<R>) -> Result<Needs> {
        loop {
            let manifest = match seen.value.target() {
                Target::Packs(packs) => return Ok(all_of(packs)),
                Target::Manifest(manifest) => manifest,
            };
            let lacking = match needs_of(self.store, manifest, self.throttle).await? {
                Ok(needs) => return Ok(needs),
                Err(Lacking::NotStored(pack)) if R::PRECEDES_MANIFEST => {
                    return Ok(all_of(&[pack]));
                }
                Err(lacking) => lacking,
            };
            // Another collector may have swept the manifest of a reference that has since gone.
            let retired = repository_of(key).key::<Retired>();
            let (now, retired) = self.metadata().get_together((key, &retired)).await?;
            match (now, retired.filter(|it| !it.value.is_fence)) {
                (None, _) | (_, Some(_)) => return Ok(Needs::default()),
                (Some(now), None) if now.version != seen.version => seen = now,
                (Some(_), None) => {
                    let (manifest, holder) = (lacking.pack(), R::describe(key));
                    return Err(Error::UnreadableManifest { manifest, holder });
                }
            }
        }
    }
}

fn all_of(packs: &[Hash]) -> Needs {
    let chunks = packs.iter().map(|pack| (*pack, ChunkSet::all(MAX_PACK_CHUNKS))).collect();
    Needs { chunks, ..Needs::default() }
}

pub(crate) fn repository_of<R: Record>(key: &Key<R>) -> RepositoryId {
    RepositoryId::leading(key.suffix()).expect("its key starts with its repository")
}
