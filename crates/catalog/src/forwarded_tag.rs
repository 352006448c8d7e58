//! Keeps the message of a tag that the legacy hub makes, since no route of that hub gives it back.
//!
//! The hub's answers need not come in the order of its writes. But it makes a tag only if there is
//! none, so a deletion lies between any two creations, and each deletion is on record before it is sent.
//!
//! Invariant (saved): a late answer changes no message of a tag that the hub must have made afterwards.

use futures::TryStreamExt;
use tessera_metadata::Error::Unsettled;
use tessera_metadata::{Transaction, Versioned};
use tessera_store::{RepositoryId, Retired};

use crate::tag_message::{Event, key};
use crate::{Catalog, CommitId, Error, MAX_ATTEMPTS, RefChange, RefName, Result, TagMessage};

/// What was known of a tag before its creation or deletion was sent to the legacy hub.
pub struct ForwardedTag {
    repository: RepositoryId,
    tag: String,
    seen: Option<Versioned<TagMessage>>,
    deletions_ended: u64,
}

impl Catalog {
    /// Call this before the write is sent.
    pub async fn prepare_to_forward(&self, id: RepositoryId, tag: &str) -> Result<ForwardedTag> {
        let seen = self.metadata.get(&key(id, tag)).await?;
        let ended = self.deletions_of(id, tag).await?.iter().filter(|it| it.ended).count() as u64;
        Ok(ForwardedTag { repository: id, tag: tag.to_owned(), seen, deletions_ended: ended })
    }

    /// Keeps the message of a tag that the hub has made, unless a later one has been made.
    /// If that cannot be told, nothing is written, and the outcome is called unknown.
    pub async fn note_tag_made(
        &self,
        sent: &ForwardedTag,
        commit: CommitId,
        text: &str,
    ) -> Result<()> {
        let &ForwardedTag { repository, ref tag, ref seen, deletions_ended } = sent;
        let (key, seen) = (key(repository, tag), seen.as_ref().map(|seen| seen.version));
        for _ in 0..MAX_ATTEMPTS {
            let found = self.metadata.get(&key).await?;
            if let Some(other) = found.as_ref().filter(|found| Some(found.version) != seen)
                && self.is_later(sent, &other.value).await?
            {
                return Ok(());
            }
            if text.is_empty() && found.is_none() && deletions_ended == 0 {
                return Ok(());
            }
            let generation = found.as_ref().map_or(0, |found| found.value.generation + 1);
            let (text, event) = (text.to_owned(), Event::MadeThere);
            let mut transaction = Transaction::new(key.partition());
            self.store.require_alive(&mut transaction, repository);
            transaction.require(&key, found.map(|found| found.version));
            transaction.put(&key, &TagMessage { commit, text, deletions_ended, event, generation });
            if self.metadata.commit(transaction).await?.is_committed()
                || self.metadata.get(&repository.key::<Retired>()).await?.is_some()
            {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }

    /// Whether a record that was written while `sent` was on its way is of a later tag.
    async fn is_later(&self, sent: &ForwardedTag, other: &TagMessage) -> Result<bool> {
        let deletions = self.deletions_of(sent.repository, &sent.tag).await?;
        let ended = deletions.iter().filter(|it| it.ended).count() as u64;
        match other.event {
            Event::ChangedHere => Ok(true),
            Event::DeletedThere => Ok(false),
            // No deletion can have come after the other.
            Event::MadeThere if deletions.len() as u64 <= other.deletions_ended => Ok(true),
            // The other was sent before the last deletion that is known to have landed, and ours after it.
            Event::MadeThere if other.deletions_ended < ended && sent.deletions_ended == ended => {
                Ok(false)
            }
            Event::MadeThere => Err(Unsettled.into()),
        }
    }

    /// Erases the message of a tag that the hub has deleted. One written since may be a later tag's.
    ///
    /// The record stays, or the message would be inherited again from an old name's copy.
    pub async fn note_tag_deleted(&self, sent: &ForwardedTag) -> Result<()> {
        let &ForwardedTag { repository, ref tag, ref seen, deletions_ended } = sent;
        let Some(Versioned { value: seen, version }) = seen else { return Ok(()) };
        let erased = TagMessage {
            commit: seen.commit,
            text: String::new(),
            deletions_ended,
            event: Event::DeletedThere,
            generation: seen.generation + 1,
        };
        Ok(self.metadata.put_if(&key(repository, tag), Some(*version), &erased).await.map(drop)?)
    }

    async fn deletions_of(&self, id: RepositoryId, tag: &str) -> Result<Vec<RefChange>> {
        let changes = self.metadata.scan_all(RefChange::prefix(id, &RefName::Tag(tag.to_owned())));
        let mut changes: Vec<_> = changes.map_ok(|(_, it)| it.value).try_collect().await?;
        changes.retain(|change| !change.creates);
        Ok(changes)
    }
}
