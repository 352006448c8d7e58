//! Keeps the message of a tag that the legacy hub makes, since no route of that hub gives it back.
//!
//! The hub's answers need not come in the order of its writes. But it makes a tag only if there is
//! none, so a deletion lies between any two creations, and each deletion is on record before it is sent.
//!
//! Invariant (saved): a late answer changes no message of a tag that the hub must have made afterwards.

use futures::TryStreamExt;
use tessera_metadata::{Transaction, Version};
use tessera_store::{RepositoryId, Retired};

use crate::tag_message::key;
use crate::{Catalog, CommitId, Error, MAX_ATTEMPTS, RefChange, RefName, Result, TagMessage};

/// What was known of a tag before its creation or deletion was sent to the legacy hub.
pub struct ForwardedTag {
    repository: RepositoryId,
    tag: String,
    /// The version of its message's record, and the commit in that.
    seen: Option<(Version, CommitId)>,
    deletions_ended: u64,
}

impl Catalog {
    /// Call this before the write is sent.
    pub async fn prepare_to_forward(&self, id: RepositoryId, tag: &str) -> Result<ForwardedTag> {
        let seen = self.metadata.get(&key(id, tag)).await?.map(|it| (it.version, it.value.commit));
        let ended = self.deletions_of(id, tag).await?.iter().filter(|it| it.ended).count() as u64;
        Ok(ForwardedTag { repository: id, tag: tag.to_owned(), seen, deletions_ended: ended })
    }

    /// Keeps the message of a tag that the hub has made, unless it has made a later one.
    pub async fn note_tag_made(
        &self,
        sent: &ForwardedTag,
        commit: CommitId,
        text: &str,
    ) -> Result<()> {
        let &ForwardedTag { repository, ref tag, seen, deletions_ended } = sent;
        let (key, seen) = (key(repository, tag), seen.map(|(version, _)| version));
        for _ in 0..MAX_ATTEMPTS {
            let found = self.metadata.get(&key).await?;
            // Ours can be the later one only if some deletion may have come after the other.
            if let Some(other) = found.as_ref().filter(|found| Some(found.version) != seen)
                && self.deletions_of(repository, tag).await?.len() as u64
                    <= other.value.deletions_ended
            {
                return Ok(());
            }
            if text.is_empty() && found.is_none() && deletions_ended == 0 {
                return Ok(());
            }
            let mut transaction = Transaction::new(key.partition());
            self.store.require_alive(&mut transaction, repository);
            transaction.require(&key, found.map(|found| found.version));
            transaction.put(&key, &TagMessage { commit, text: text.to_owned(), deletions_ended });
            if self.metadata.commit(transaction).await?.is_committed()
                || self.metadata.get(&repository.key::<Retired>()).await?.is_some()
            {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Erases the message of a tag that the hub has deleted. One written since may be a later tag's.
    ///
    /// The record stays, or the message would be inherited again from an old name's copy.
    pub async fn note_tag_deleted(&self, sent: &ForwardedTag) -> Result<()> {
        let &ForwardedTag { repository, ref tag, seen, deletions_ended } = sent;
        let Some((version, commit)) = seen else { return Ok(()) };
        let erased = TagMessage { commit, text: String::new(), deletions_ended };
        Ok(self.metadata.put_if(&key(repository, tag), Some(version), &erased).await.map(drop)?)
    }

    async fn deletions_of(&self, id: RepositoryId, tag: &str) -> Result<Vec<RefChange>> {
        let changes = self.metadata.scan_all(RefChange::prefix(id, &RefName::Tag(tag.to_owned())));
        let mut changes: Vec<_> = changes.map_ok(|(_, it)| it.value).try_collect().await?;
        changes.retain(|change| !change.creates);
        Ok(changes)
    }
}
