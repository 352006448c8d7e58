//! How an object's name says which volume holds it, in a bucket that [has volumes](crate::Bucket::has_volumes).
//!
//! Such a name is `PREFIXvol.VOLUME-ENDING`, so it begins and ends as it would in any other cell. A pack's
//! prefix is `XX/HASH-`, where `XX` is two hexadecimal digits. A temporary object's is a folder.

use bytes::Bytes;

use crate::{Cell, Holders, ObjectKey, Objects, Result};

/// The folder of the collector's marks, which are large, short-lived and read by ranges.
pub const TEMPORARY: &str = "marks/";
/// In how many volumes of one cell an object is tried. Each try leaves out the disks that failed before.
pub const MOST_VOLUMES: usize = 8;

const MARK: &str = "vol.";

/// The volume that a name carries, if it carries one.
pub fn volume_in(name: &str) -> Option<&str> {
    let (volume, _ending) = name.split_once(MARK)?.1.split_once('-')?;
    may_start_volume_names(name).then_some(volume)
}

/// Whether a name that carries a volume can start like this.
pub fn may_start_volume_names(prefix: &str) -> bool {
    let mut bytes = prefix.bytes();
    let is_of_packs = bytes.by_ref().take(2).all(|it| it.is_ascii_hexdigit())
        && bytes.next().is_none_or(|it| it == b'/');
    is_of_packs || prefix.starts_with(TEMPORARY) || TEMPORARY.starts_with(prefix)
}

#[tessera_runtime::boxed]
impl<Rights: Clone + Send + Sync + 'static> Objects<Rights> {
    /// A key in `cell` for a new pack or temporary object. Its `ending` must be unique.
    pub async fn new_key_in(&self, cell: Cell, prefix: &str, ending: &str) -> Result<ObjectKey> {
        let volume = self.open_cell(cell)?.bucket.choose_volume().await;
        let name = match volume.inspect_err(|_| self.avoid(cell))? {
            Some(volume) => format!("{prefix}{MARK}{volume}-{ending}"),
            None => format!("{prefix}{ending}"),
        };
        Ok(ObjectKey { cell, name })
    }

    /// The same, in the first cell that has a place for it.
    pub async fn new_key(&self, prefix: &str, ending: &str) -> Result<ObjectKey> {
        let mut left = self.further_tries();
        loop {
            let cell = self.choose_cell();
            match self.new_key_in(cell, prefix, ending).await {
                Err(_) if left > 0 && self.is_outrun(cell) => left -= 1,
                key => return key,
            }
        }
    }

    /// Whether a cell's bucket [has volumes](crate::Bucket::has_volumes).
    pub fn has_volumes(&self, cell: Cell) -> bool {
        self.open_cell(cell).is_ok_and(|open| open.bucket.has_volumes())
    }

    /// See [`Bucket::holders_of`](crate::Bucket::holders_of).
    pub async fn holders_of(&self, key: &ObjectKey) -> Holders {
        let Ok(cell) = self.open_cell(key.cell) else { return Holders::default() };
        cell.bucket.holders_of(&key.name).await
    }

    /// Whether a put of `key` succeeds only after the cell has itself read the object back.
    pub fn is_read_back_by_cell(&self, key: &ObjectKey) -> bool {
        self.has_volumes(key.cell) && volume_in(&key.name).is_some()
    }

    /// Whether the cell of `key` [inspects](crate::Bucket::vouches_for) chunks where they lie. With two copies
    /// a plain read is better, since that can turn to the other cell.
    pub fn inspects_in_place(&self, key: &ObjectKey) -> bool {
        self.is_read_back_by_cell(key) && self.layout().copies == 1 && !self.is_retired(key.cell)
    }

    /// Has it do so.
    pub async fn vouches_for(&self, key: &ObjectKey, bytes: u64, inspection: Bytes) -> bool {
        let Ok(cell) = self.open_cell(key.cell) else { return false };
        cell.bucket.vouches_for(&key.name, bytes, inspection).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_in_a_folder_of_packs_or_marks_carries_a_volume() {
        assert_eq!(volume_in("0a/0a17-vol.3.f1-77-12.0"), Some("3.f1"));
        assert_eq!(volume_in("marks/1-2/vol.3-4"), Some("3"));
        for name in ["0a/0a17-77", "0a/0a17-vol.3", "markers/a-vol.3-b", "0ab/c-vol.3-d"] {
            assert_eq!(volume_in(name), None, "{name}");
        }
        assert!(["", "d", "de", "de/", "de/de"].into_iter().all(may_start_volume_names));
        assert!(!["markers/", "deletions/", "claims/"].into_iter().any(may_start_volume_names));
    }
}
