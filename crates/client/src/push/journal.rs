//! The packs that a push has sent but not yet committed: one small file for each.
//!
//! The journal only spares work. A note that cannot be written or read means sending a pack again, and one
//! that has outlived its pack means a refusal, after which the push starts over without it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tessera_chunking::{Hash, Sha256, TreeHasher};
use tessera_xet::{ListedPack, Shard};

/// Stock clients trust their packs for this long, so hubs are set to keep them this long.
const LIFETIME: Duration = Duration::from_secs(21 * 24 * 3600);

#[derive(Clone, Debug)]
pub(super) struct Journal {
    folder: PathBuf,
}

impl Journal {
    /// The journal of everyone on this machine who pushes to the same `destination`.
    pub(super) fn new(top: &Path, destination: &str) -> Self {
        Self { folder: top.join(&Sha256::of(destination.as_bytes()).to_string()[..32]) }
    }

    pub(super) fn note(&self, pack: ListedPack) {
        let path = self.folder.join(pack.hash.to_string());
        let shard = Shard { files: Vec::new(), packs: vec![pack] };
        let _ = fs::create_dir_all(&self.folder).and_then(|()| fs::write(path, shard.encode()));
    }

    /// The packs noted so far. Notes that are too old or torn are removed.
    pub(super) fn load(&self) -> Vec<ListedPack> {
        let notes = fs::read_dir(&self.folder).into_iter().flatten().flatten();
        let load = |note: fs::DirEntry| {
            let pack = read(&note.path());
            if pack.is_none() {
                let _ = fs::remove_file(note.path());
            }
            pack
        };
        notes.filter_map(load).collect()
    }

    /// Removes these notes, and leaves those of other pushes.
    pub(super) fn forget(&self, packs: impl Iterator<Item = Hash>) {
        for pack in packs {
            let _ = fs::remove_file(self.folder.join(pack.to_string()));
        }
        let _ = fs::remove_dir(&self.folder);
    }
}

fn read(path: &Path) -> Option<ListedPack> {
    let age = path.metadata().ok()?.modified().ok()?.elapsed().unwrap_or_default();
    let pack = Shard::parse(&fs::read(path).ok()?).ok()?.packs.pop()?;
    let tree: TreeHasher = pack.chunks.iter().map(|it| (it.hash, it.plain_bytes.into())).collect();
    (age < LIFETIME && tree.pack_hash() == pack.hash).then_some(pack)
}

#[cfg(test)]
mod tests {
    use tessera_xet::ListedChunk;

    use super::*;

    #[test]
    fn a_damaged_note_is_dropped_and_the_others_are_kept() {
        let top = tempfile::tempdir().unwrap();
        let journal = Journal::new(top.path(), "hub alice/llama");
        let [sound, damaged] = [b"a", b"b"].map(|bytes| {
            let hash = Hash::of_chunk(bytes);
            ListedPack { hash, chunks: vec![ListedChunk { hash, plain_bytes: 1 }] }
        });
        journal.note(sound.clone());
        journal.note(ListedPack { chunks: sound.chunks.clone(), ..damaged });
        assert_eq!(journal.load(), [sound]);
        assert_eq!(Journal::new(top.path(), "hub alice/other").load(), []);
    }
}
