//! Which blobs are LFS pointers, and the lengths of those that do not have the usual form.
//!
//! Listings give the length of a large file's pointer, which nearly always follows from the file's
//! hash and size. But a pointer that was imported from git may have other line ends or further
//! keys. Its length has a record of its own, so that trees stay as they are for all other files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_store::RepositoryId;

use crate::{BlobId, Catalog, File, Head, Reached, RefName, Result};

const READ_AT_ONCE: usize = 1000;
const VERSIONS: [&str; 3] = [
    "https://git-lfs.github.com/spec/v1",
    "https://hawser.github.com/spec/v1",
    "http://git-media.io/v/2",
];

/// The length in bytes of one unusual pointer. It is stored before any tree that has the pointer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PointerLength(pub u64);

impl Record for PointerLength {
    const TABLE: &'static str = tessera_metadata::table!("pointer-length", WithRepository(Copied));
}

impl PointerLength {
    /// Where the record of the pointer with this id is.
    pub fn key(repository: RepositoryId, pointer: BlobId) -> Key<Self> {
        repository.key().with(pointer.0)
    }
}

/// The hash and the size that a text points to, by the rules of git-lfs.
fn pointed(text: &str) -> Option<(Sha256, u64)> {
    let hash = |value: &str| {
        let digits = value.strip_prefix("sha256:")?;
        digits.parse::<Sha256>().ok().filter(|it| it.to_string() == digits)
    };
    let (mut values, mut extensions) = (Vec::new(), BTreeMap::new());
    for line in text.trim().lines().filter(|it| !it.is_empty()) {
        let (key, value) = line.split_once(' ')?;
        if key == *["version", "oid", "size"].get(values.len())? {
            values.push(value);
        } else {
            extensions.insert(key, value);
        }
    }
    let mut last_priority = None;
    for (key, value) in extensions {
        let [priority @ b'0'..=b'9', b'-', first, ..] = *key.strip_prefix("ext-")?.as_bytes()
        else {
            return None;
        };
        let is_new = last_priority.replace(priority) != Some(priority);
        hash(value).filter(|_| is_new && (first.is_ascii_alphanumeric() || first == b'_'))?;
    }
    let [version, oid, size] = values[..] else { return None };
    let size = size.parse::<i64>().ok()?.try_into().ok()?;
    VERSIONS.contains(&version).then_some((hash(oid)?, size))
}

impl File {
    /// The lengths that a pointer can have.
    pub const POINTER_BYTES: RangeInclusive<u64> = 114..=1023;

    /// The file for a blob with this id and content: the large one that it points to, or else itself.
    pub fn of_blob(blob: BlobId, content: &[u8]) -> Self {
        match Self::pointed_to_by(content) {
            Some((sha256, size)) => Self { sha256, size, blob, lfs: true },
            None => {
                Self { sha256: Sha256::of(content), size: content.len() as u64, blob, lfs: false }
            }
        }
    }

    /// The hash and the size of a large file, if git-lfs takes `content` for its pointer.
    pub fn pointed_to_by(content: &[u8]) -> Option<(Sha256, u64)> {
        Self::POINTER_BYTES.contains(&(content.len() as u64)).then_some(())?;
        pointed(&String::from_utf8_lossy(content))
    }

    /// Whether it is inline, and has the length of a pointer.
    pub(crate) fn may_be_a_pointer(&self) -> bool {
        !self.lfs && Self::POINTER_BYTES.contains(&self.size)
    }

    /// Whether it is a large file whose pointer is not the one that git-lfs would write.
    pub fn has_unusual_pointer(&self) -> bool {
        self.lfs && *self != Self::lfs(self.sha256, self.size)
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// The large files that a clone gets in place of these inline ones. A legacy hub's listing may call a pointer
    /// an inline file, and so may a commit of an earlier release.
    pub(crate) async fn pointed_to_by_inline(
        &self,
        repository: RepositoryId,
        inline: BTreeSet<Sha256>,
    ) -> Result<BTreeSet<Sha256>> {
        Ok(self.inline_pointers(repository, inline).await?.into_values().collect())
    }

    /// The same, each under the hash of its pointer.
    pub(crate) async fn inline_pointers(
        &self,
        repository: RepositoryId,
        inline: BTreeSet<Sha256>,
    ) -> Result<BTreeMap<Sha256, Sha256>> {
        let mut large = BTreeMap::new();
        for some in Vec::from_iter(inline).chunks(READ_AT_ONCE) {
            let roots = self.store.roots(repository, some).await?.into_iter().flatten();
            let texts = self.store.read_together(&Vec::from_iter(roots)).await?;
            let pointed =
                texts.iter().filter_map(|text| Some((File::pointed_to_by(text)?.0, text)));
            large.extend(pointed.map(|(sha256, text)| (Sha256::of(text), sha256)));
        }
        Ok(large)
    }

    /// The large files that only inline pointers in these heads' histories may name.
    pub async fn pointed_to_from(
        &self,
        repository: RepositoryId,
        heads: &[Head],
    ) -> Result<BTreeSet<Sha256>> {
        let refs = Vec::from_iter(heads.iter().map(|head| (RefName::main(), *head)));
        let (reached, _) = self.reach(repository, &refs, Reached::default()).await?;
        self.pointed_to_by_inline(repository, reached.short).await
    }

    /// The lengths of the unusual pointers among these files. If there is none, nothing is read.
    pub async fn pointer_lengths(
        &self,
        repository: RepositoryId,
        files: impl IntoIterator<Item = File>,
    ) -> Result<BTreeMap<BlobId, u64>> {
        let unusual = files.into_iter().filter(File::has_unusual_pointer);
        let pointers: Vec<_> = unusual.map(|file| file.blob).collect();
        if pointers.is_empty() {
            return Ok(BTreeMap::new());
        }
        let keys: Vec<_> = pointers.iter().map(|id| PointerLength::key(repository, *id)).collect();
        let found = pointers.into_iter().zip(self.metadata.get_many(&keys).await?);
        Ok(found.filter_map(|(pointer, length)| Some((pointer, length?.value.0))).collect())
    }
}
