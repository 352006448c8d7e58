//! Keeps the message of a tag that the legacy hub makes, since no route of that hub gives it back.
//!
//! The hub's answers need not come in the order of its writes. But it makes a tag only if there is
//! none, so a deletion lies between any two creations, and each deletion is on record before it is sent.
//!
//! Invariant (saved): a late answer replaces another creation's message only if a deletion may lie between them.

use futures::TryStreamExt;
use tessera_metadata::{Key, Transaction, Versioned};
use tessera_store::{RepositoryId, Retired};

use crate::tag_message::{Event, key};
use crate::{Catalog, CommitId, Error, MAX_ATTEMPTS, RefChange, RefName, Result, TagMessage};

/// What was known of a tag before its creation or deletion was sent to the legacy hub.
pub struct ForwardedTag {
    repository: RepositoryId,
    tag: String,
    seen: Option<Versioned<TagMessage>>,
    deletions: Deletions,
}

/// The deletions of a tag that have been sent to the legacy hub, and that it has not refused.
#[derive(Default)]
struct Deletions {
    ended: u64,
    unanswered: Vec<Key<RefChange>>,
}

impl Catalog {
    /// Call this before the write is sent.
    pub async fn prepare_to_forward(&self, id: RepositoryId, tag: &str) -> Result<ForwardedTag> {
        let seen = self.metadata.get(&key(id, tag)).await?;
        let deletions = self.deletions_of(id, tag).await?;
        Ok(ForwardedTag { repository: id, tag: tag.to_owned(), seen, deletions })
    }

    /// Keeps the message of a tag that the hub has made, unless a later one has been made.
    pub async fn note_tag_made(
        &self,
        sent: &ForwardedTag,
        commit: CommitId,
        text: &str,
    ) -> Result<()> {
        let &ForwardedTag { repository, ref tag, ref seen, ref deletions } = sent;
        let deletions_ended = deletions.ended;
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
    ///
    /// Where either order is possible, the order of the answers is the likelier one.
    async fn is_later(&self, sent: &ForwardedTag, other: &TagMessage) -> Result<bool> {
        if other.event != Event::MadeThere {
            return Ok(other.event == Event::ChangedHere);
        }
        // Ours can be the later one only if some deletion has come after the other. One that was
        // silent before ours was sent, and through a whole deletion and creation since, counts as failed.
        let (before, now) = (&sent.deletions, self.deletions_of(sent.repository, &sent.tag).await?);
        let is_overtaken = before.ended < other.deletions_ended;
        let has_failed = |deletion| is_overtaken && before.unanswered.contains(deletion);
        Ok(now.ended <= other.deletions_ended && now.unanswered.iter().all(has_failed))
    }

    /// Erases the message of a tag that the hub has deleted. One written since may be a later tag's.
    ///
    /// The record stays, or the message would be inherited again from an old name's copy.
    pub async fn note_tag_deleted(&self, sent: &ForwardedTag) -> Result<()> {
        let &ForwardedTag { repository, ref tag, ref seen, ref deletions } = sent;
        let deletions_ended = deletions.ended;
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

    async fn deletions_of(&self, id: RepositoryId, tag: &str) -> Result<Deletions> {
        let prefix = RefChange::prefix(id, &RefName::Tag(tag.to_owned()));
        let (mut changes, mut deletions) = (self.metadata.scan_all(prefix), Deletions::default());
        while let Some((key, change)) = changes.try_next().await? {
            match change.value {
                RefChange { creates: true, .. } => {}
                RefChange { ended: true, .. } => deletions.ended += 1,
                RefChange { ended: false, .. } => deletions.unanswered.push(key),
            }
        }
        Ok(deletions)
    }
}
