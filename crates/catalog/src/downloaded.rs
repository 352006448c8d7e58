//! Whether more than one content has been handed out for a path, to clients that resume carelessly.
//!
//! Some clients resume a broken download by asking for the path again with a `Range`, and do not
//! say which version they have the start of. If the path was overwritten in between, they join two
//! versions and report success (`journal/resumed-downloads.md`).
//!
//! Invariant (fresh): such a client may resume only if every download of that path which any client
//! of its kind has ever begun was of the content that the path has now. A partial file can wait on a
//! user's disk for any time, so the record never expires.
//!
//! A restore forgets some of these records. After one, the client must also have begun since then.

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};

use crate::{BlobId, Catalog, Error, MAX_ATTEMPTS, RepositoryName, Result};

/// What has been handed out for one path at one branch or tag. It only ever goes from absent to
/// `One`, and from there to `Several`. It is filed under the repository's name, so it also covers a
/// repository that is deleted and made again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Downloaded {
    One(BlobId),
    Several,
}

impl Record for Downloaded {
    const TABLE: &'static str = tessera_metadata::table!("downloaded", ByKeyAfterSplit);
    const REPEATABLE: bool = true;
}

/// One request for a path on a branch or tag.
#[derive(Clone, Copy, Debug)]
pub struct Download<'a> {
    /// The repository, as the URL names it.
    pub name: &'a RepositoryName,
    /// The branch or tag, as the client spelled it.
    pub revision: &'a str,
    /// The file's path.
    pub path: &'a str,
    /// Names the clients that may continue each other's partial files.
    pub kind_of_client: &'a str,
    /// Tells this client from others of its kind, where that is worth a record for each.
    pub client: &'a str,
    /// What the path holds now.
    pub content: BlobId,
    /// Whether it asks for the rest of a file.
    pub resumes: bool,
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Records that a download is about to be served. Returns whether it resumes one that may have
    /// been of other content. A download from the start of a file costs a read only the first time
    /// that this node sees that content at that path.
    pub async fn record_download(&self, download: Download<'_>) -> Result<bool> {
        let Download { name, revision, path, kind_of_client, client, content, resumes } = download;
        let download = (name, content, resumes);
        let (place, epoch) = (
            format!("{name}\0{revision}\0{path}\0{kind_of_client}"),
            self.store.objects().owner().epoch,
        );
        Ok(self.record_at(&place, download, false).await?
            || epoch != 0
                && self.record_at(&format!("{place}\0{epoch}\0{client}"), download, true).await?)
    }

    /// Records `content` at a place of the caller's own. Returns whether other content is recorded there too.
    pub(crate) async fn record_content(
        &self,
        name: &RepositoryName,
        place: &str,
        content: BlobId,
    ) -> Result<bool> {
        self.record_at(place, (name, content, true), false).await
    }

    /// The same answer by a fresh read, which records nothing.
    pub(crate) async fn has_other_content(
        &self,
        name: &RepositoryName,
        place: &str,
        content: BlobId,
    ) -> Result<bool> {
        let key = self.downloaded_key(name, Sha256::of(place.as_bytes()));
        Ok(self.metadata.get(&key).await?.is_some_and(|it| it.value != Downloaded::One(content)))
    }

    fn downloaded_key(&self, name: &RepositoryName, place: Sha256) -> Key<Downloaded> {
        let partition = self.metadata.partition_after_split(place.as_bytes());
        Key::new(partition.unwrap_or_else(|| self.name_key(name).partition()))
            .with(place.as_bytes())
    }

    /// With `needs_start`, a resume may also be of other content if nothing is recorded at `place`.
    async fn record_at(
        &self,
        place: &str,
        (name, content, resumes): (&RepositoryName, BlobId, bool),
        needs_start: bool,
    ) -> Result<bool> {
        let place = Sha256::of(place.as_bytes());
        match self.memory.downloaded.get(&place) {
            Some(Downloaded::Several) => return Ok(resumes),
            // Another node may have handed out other content since, which only a resume must know.
            Some(Downloaded::One(known)) if known == content && !resumes => return Ok(false),
            _ => {}
        }
        let key = self.downloaded_key(name, place);
        for _ in 0..MAX_ATTEMPTS {
            let seen = self.metadata.get(&key).await?;
            let (before, version) = seen.map(|seen| (seen.value, seen.version)).unzip();
            let after = match before {
                None if resumes && needs_start => return Ok(true),
                Some(before) if before != Downloaded::One(content) => Downloaded::Several,
                _ => Downloaded::One(content),
            };
            if before == Some(after)
                || self.metadata.put_if(&key, version, &after).await?.is_committed()
            {
                self.memory.downloaded.insert(place, after);
                return Ok(resumes && after == Downloaded::Several);
            }
        }
        Err(Error::Contended)
    }
}
