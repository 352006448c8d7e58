//! Divides a repository's files among workers without hurting deduplication.
//!
//! Two versions of a checkpoint that are copied at the same time cannot find each other's chunks.
//! So files that are probably alike form a *strand*, which one worker copies one at a time.
//! Different strands, such as the shards of one model, are copied side by side.
//!
//! A chunk lasts for a stretch of versions. So one that is in two versions is in all between them, and once a
//! version is stored, those before it and those after it share no chunk that is not stored yet. A strand can
//! be divided there with no loss of deduplication.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessera_chunking::{Sha256, Sha256Hasher};
use tessera_legacy::{Object, StoredObject};
use tessera_metadata::{Key, Record};
use tessera_migration::record_limits::{PHRASE_BYTES, shortened};
use tessera_store::RepositoryId;

/// A longer run of versions is cut, so that it too can be shared out. A cut costs at most one
/// whole file: 2% more space where 90% of each version is shared with the one before.
const MAX_FILES: usize = 512;
/// Families are joined until they are worth a job.
const WORTHWHILE_BYTES: u64 = 32 << 20;

/// A large file that has no root yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub(crate) object: Object,
    /// For reports, so a long one is shortened. Empty if no commit names it.
    pub(crate) path: String,
    /// The files that it probably resembles, likeliest first.
    pub(crate) like: Vec<Sha256>,
}

impl From<StoredObject> for Wanted {
    fn from(StoredObject { object, path, .. }: StoredObject) -> Self {
        Self { object, path, like: Vec::new() }
    }
}

impl Wanted {
    /// A file of a chunk or two costs round trips rather than bytes, and has little to share.
    pub(crate) fn is_small(&self) -> bool {
        self.object.size <= 128 << 10
    }
}

/// Files that must have roots before their repository can switch, in history order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Strand {
    pub(crate) files: Vec<Wanted>,
}

impl Record for Strand {
    const TABLE: &'static str =
        tessera_metadata::table!("migration-strand", WithRepository(Unmanaged));
}

/// A hash of a strand's files, so that a key always stands for the same work.
pub(crate) type StrandId = [u8; 16];

impl Strand {
    pub(crate) fn key(repository: RepositoryId, id: StrandId) -> Key<Self> {
        repository.key().with(id)
    }

    pub(crate) fn id(&self) -> StrandId {
        let mut hasher = Sha256Hasher::new();
        self.files.iter().for_each(|file| hasher.update(file.object.sha256.as_bytes()));
        *hasher.finish().0.first_chunk().expect("a hash is longer than an id")
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.object.size).sum()
    }

    /// Sorts files, given in history order, into strands.
    pub(crate) fn spin(wanted: Vec<Wanted>) -> Vec<Self> {
        let (count, mut families) = (wanted.len(), BTreeMap::<String, Vec<Wanted>>::new());
        for mut file in wanted {
            let family = families.entry(family_of(&file.path)).or_default();
            file.path = shortened(&file.path, PHRASE_BYTES);
            let previous = family.last().map(|previous| previous.object.sha256);
            file.like.extend(previous.filter(|previous| !file.like.contains(previous)));
            family.push(file);
        }
        let mut strands = Vec::<Self>::new();
        for run in families.values().flat_map(|family| family.chunks(MAX_FILES)) {
            match strands.last_mut() {
                Some(last)
                    if last.bytes() < WORTHWHILE_BYTES
                        && last.files.len() + run.len() <= MAX_FILES =>
                {
                    last.files.extend_from_slice(run);
                }
                _ => strands.push(Self { files: run.to_vec() }),
            }
        }
        let placed: usize = strands.iter().map(|strand| strand.files.len()).sum();
        assert_eq!(placed, count, "every file has a place in a strand");
        strands
    }
}

/// The order in which a strand is copied: what users are pulling, or else the newest file, which
/// they are likeliest to. Whatever the order, a chunk that has been stored already is in the nearest
/// stored version on one side or the other.
pub(crate) struct Course<'a> {
    files: &'a [Wanted],
    /// The places of those that have yet to be tried.
    left: BTreeSet<usize>,
}

impl<'a> Course<'a> {
    pub(crate) fn new(strand: &'a Strand, lacking: Vec<Wanted>) -> Self {
        let lacking: BTreeSet<_> = lacking.iter().map(|file| file.object.sha256).collect();
        let files = &strand.files;
        let left = (0..files.len()).filter(|at| lacking.contains(&files[*at].object.sha256));
        Self { files, left: left.collect() }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.left.iter().map(|at| self.files[*at].object.size).sum()
    }

    /// Whether its last file has been tried.
    pub(crate) fn has_newest(&self) -> bool {
        !self.left.contains(&(self.files.len() - 1))
    }

    /// How much of what is left lies in one part of the strand.
    pub(crate) fn bytes_in(&self, part: &Strand) -> u64 {
        let left = self.left.iter().map(|at| self.files[*at].object);
        left.filter(|it| part.files.iter().any(|file| file.object == *it)).map(|it| it.size).sum()
    }

    /// The file to copy next so that the rest can be divided, if that would leave two parts.
    pub(crate) fn middle(&self) -> Option<Sha256> {
        let middle = self.left.iter().nth(self.left.len() / 2).filter(|_| self.left.len() > 2)?;
        Some(self.files[*middle].object.sha256)
    }

    /// Two shorter strands that hold every file between them, if a stored one lies among the rest.
    pub(crate) fn divided(&self) -> Option<[Strand; 2]> {
        let among = *self.left.first()?..*self.left.last()?;
        let middle = among.start.midpoint(among.end);
        let at = among.filter(|at| !self.left.contains(at)).min_by_key(|at| at.abs_diff(middle))?;
        Some([&self.files[..=at], &self.files[at..]].map(|files| Strand { files: files.to_vec() }))
    }

    pub(crate) fn next(&mut self, preferred: Option<Sha256>) -> Option<Wanted> {
        let sha256 = |at: usize| self.files[at].object.sha256;
        let preferred = self.left.iter().find(|at| Some(sha256(**at)) == preferred);
        let at = *preferred.or(self.left.last())?;
        self.left.remove(&at);
        let is_stored = |at: &usize| !self.left.contains(at);
        let sides = [(at + 1..self.files.len()).find(is_stored), (0..at).rfind(is_stored)];
        let mut file = self.files[at].clone();
        let mut like: Vec<_> = sides.into_iter().flatten().map(sha256).collect();
        file.like.retain(|it| !like.contains(it) && self.left.iter().all(|at| sha256(*at) != *it));
        like.append(&mut file.like);
        Some(Wanted { like, ..file })
    }
}

/// A file's name without its folder, and without any number but that of a shard. The others count
/// steps, epochs and dates, which is how versions differ.
fn family_of(path: &str) -> String {
    let name = path.rsplit('/').next().unwrap_or(path);
    let is_digit = |letter: char| letter.is_ascii_digit();
    let shard = name.rsplit_once("-of-").map_or("", |(before, _)| {
        before[before.trim_end_matches(is_digit).len()..].trim_start_matches('0')
    });
    format!("{}/{shard}", name.replace(is_digit, ""))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spin(paths: &[&str], size: u64) -> Vec<Strand> {
        let wanted = paths.iter().enumerate().map(|(index, path)| Wanted {
            object: Object { sha256: Sha256::of(&index.to_le_bytes()), size },
            path: (*path).to_owned(),
            like: Vec::new(),
        });
        Strand::spin(wanted.collect())
    }

    #[test]
    fn versions_share_a_strand_and_shards_do_not() {
        let paths = [
            "step-900/model-00001-of-00002.bin",
            "step-900/model-00002-of-00002.bin",
            "epoch9.pt",
            "step-1000/model-00001-of-00002.bin",
            "epoch10.pt",
        ];
        let strands = spin(&paths, 1 << 30);
        let found: Vec<Vec<_>> = strands
            .iter()
            .map(|strand| strand.files.iter().map(|file| &*file.path).collect())
            .collect();
        assert_eq!(found, [vec![paths[2], paths[4]], vec![paths[0], paths[3]], vec![paths[1]]]);
        assert_eq!(strands[0].files[1].like, [strands[0].files[0].object.sha256]);
    }

    #[test]
    fn a_file_in_demand_goes_first_and_each_is_compared_with_its_stored_neighbours() {
        let strand = spin(&["a"; 5], 1 << 30).remove(0);
        let sha256 = |at: usize| strand.files[at].object.sha256;
        let mut course = Course::new(&strand, strand.files.clone());
        for (demand, at, like) in [
            (None, 4, vec![]),
            (Some(1), 1, vec![4]),
            (Some(1), 3, vec![4, 1]),
            (None, 2, vec![3, 1]),
        ] {
            let file = course.next(demand.map(sha256)).unwrap();
            let like: Vec<_> = like.into_iter().map(sha256).collect();
            assert_eq!((file.object.sha256, file.like), (sha256(at), like));
        }
    }

    #[test]
    fn small_families_are_joined_and_long_ones_cut() {
        assert_eq!(spin(&["a", "b", "c"], 1 << 10).len(), 1);
        let lengths: Vec<_> = spin(&["a"; 600], 1 << 30).iter().map(|it| it.files.len()).collect();
        assert_eq!(lengths, [512, 88]);
    }

    #[test]
    fn a_strand_is_divided_only_at_a_stored_file_which_both_parts_are_compared_with() {
        let strand = spin(&["1/m", "2/m", "3/m", "4/m", "5/m", "6/m"], 1 << 30).remove(0);
        let mut course = Course::new(&strand, strand.files.clone());
        assert_eq!(course.next(None).unwrap().path, "6/m");
        assert!(course.divided().is_none());
        let stored = course.next(course.middle()).unwrap();
        assert_eq!(stored.path, "3/m");

        let [older, newer] = course.divided().unwrap();
        assert_eq!((older.files.len(), newer.files.len()), (3, 4));
        for (part, lacking) in [(&older, 0..2), (&newer, 1..3)] {
            let mut course = Course::new(part, part.files[lacking].to_vec());
            assert!(course.middle().is_none());
            assert!(course.next(None).unwrap().like.contains(&stored.object.sha256));
        }
    }
}
