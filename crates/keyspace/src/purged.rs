//! Keys whose file has been purged. Their records stay, so that undeleting the file brings them back.
//!
//! Invariant (fresh): a write of one key brings back no other. Before it gives a purged file a root again,
//! the file's other keys are deleted, and it is conditional on there being no purge since.

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use futures::future::BoxFuture;
use tessera_chunking::Sha256;
use tessera_metadata::Effects;
use tessera_store::{Count, FileId, Purged, Recount};

use crate::change::Author;
use crate::{Change, Condition, Error, Keyspace, Result};

#[tessera_runtime::boxed]
impl Keyspace {
    /// Deletes those of these keys whose files are purged, which no answer shows anyway.
    pub fn delete_purged<'a>(&'a self, keys: &'a [String]) -> BoxFuture<'a, Result<()>> {
        self.delete_as(Author::Purge, keys)
    }

    /// The same for files that a restore has found swept. A legacy bucket is still needed for those that it has.
    pub fn delete_swept<'a>(&'a self, keys: &'a [String]) -> BoxFuture<'a, Result<()>> {
        self.delete_as(Author::Restore, keys)
    }

    fn delete_as<'a>(
        &'a self,
        author: Author<'a>,
        keys: &'a [String],
    ) -> BoxFuture<'a, Result<()>> {
        let deletions = async move {
            let delete = |key: &'a String| Change { key, condition: &Condition::None, put: None };
            let changes = Vec::from_iter(keys.iter().map(delete));
            for changes in changes.chunks(Change::AT_ONCE) {
                while let Err(error) = self.write(changes, None, author).await {
                    if !matches!(error, Error::Contended) {
                        return Err(error);
                    }
                }
            }
            Ok(())
        };
        Effects::ignoring(deletions).boxed()
    }

    /// Deletes the keys that would come back with `files`, apart from those that `changes` write.
    pub(crate) async fn keep_others_absent(
        &self,
        changes: &[Change<'_>],
        files: &BTreeMap<Sha256, Recount<'_>>,
    ) -> Result<()> {
        let (repository, mut places, mut returning) =
            (self.repository, Vec::new(), BTreeSet::new());
        let stored = Vec::from_iter(files.iter().filter(|(_, file)| file.pinned.is_some()));
        for &(&sha256, _) in &stored {
            places.push((
                Purged::key(repository, &sha256),
                Count::key(FileId { repository, sha256 }),
            ));
        }
        if places.is_empty() {
            return Ok(());
        }
        let records = self.metadata().get_together(places).await?;
        for ((sha256, file), (purged, count)) in stored.into_iter().zip(records) {
            if purged.is_some() && count.is_some_and(|it| it.value.keys > file.lost) {
                returning.insert(*sha256);
            }
        }
        if returning.is_empty() {
            return Ok(());
        }
        let mut others = self.recorded_keys_of(&returning).await?;
        others.retain(|key| changes.iter().all(|change| change.key != key));
        self.delete_purged(&others).await
    }
}
