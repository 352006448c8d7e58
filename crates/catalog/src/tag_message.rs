//! The messages that tags were made with. Each lies beside its tag's record, which every read needs.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::charge;
use tessera_store::{RepositoryId, Retired};

use crate::{Catalog, CommitId, Error, GitId, MAX_ATTEMPTS, RefName, Result};

/// The message that a tag was created with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TagMessage {
    /// The tag's commit. The message is not that of a later tag of the same name at another.
    pub commit: CommitId,
    /// The words. A record without any only keeps an earlier tag's message out.
    pub text: String,
    /// Stored records have a number here, so its place cannot be given to another field.
    pub(crate) unused: u64,
    pub(crate) event: Event,
    /// How many records this one has replaced, under any of its repository's names.
    pub(crate) generation: u64,
    /// Whether it is of a creation that was never acknowledged.
    pub(crate) is_offer: bool,
}

/// The change to a tag for which a record was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Event {
    /// The legacy hub made the tag. An earlier release's records read as this.
    MadeThere,
    DeletedThere,
    /// The tag was made or deleted here, and so after all that the legacy hub did to it.
    ChangedHere,
    /// The same, but git made it, with this object. It needs format level five.
    Pushed(GitId),
}

impl Event {
    fn is_here(self) -> bool {
        matches!(self, Self::ChangedHere | Self::Pushed(_))
    }
}

impl Record for TagMessage {
    const TABLE: &'static str = tessera_metadata::table!("tag-message", WithRepository(Rebuilt));
}

impl TagMessage {
    /// Makes `transaction` record the words of a tag that is made here, or none if it is deleted.
    pub(crate) fn set(
        transaction: &mut Transaction,
        repository: RepositoryId,
        tag: &str,
        commit: CommitId,
        text: &str,
    ) {
        // Even with no words it outdates a late answer of the legacy hub, and an imported tag's object.
        Self::set_as(transaction, repository, tag, (commit, text), Event::ChangedHere);
    }

    pub(crate) fn set_as(
        transaction: &mut Transaction,
        repository: RepositoryId,
        tag: &str,
        (commit, text): (CommitId, &str),
        event: Event,
    ) {
        let (key, text) = (key(repository, tag), text.to_owned());
        transaction
            .put(&key, &Self { commit, text, unused: 0, event, generation: 0, is_offer: false });
    }
}

pub(crate) fn key(repository: RepositoryId, tag: &str) -> Key<TagMessage> {
    repository.key().with(tag)
}

fn tag_in(key: &Key<TagMessage>) -> RefName {
    RefName::Tag(String::from_utf8_lossy(&key.suffix()[size_of::<RepositoryId>()..]).into_owned())
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Every message in a repository, by its tag.
    pub async fn tag_messages(&self, id: RepositoryId) -> Result<BTreeMap<RefName, TagMessage>> {
        let records = self.metadata.scan_all(id.key::<TagMessage>());
        let records = records.try_filter(|(_, message)| ready(!message.value.text.is_empty()));
        let messages = records.and_then(|(key, message)| async move {
            // The text is held once more in the reply.
            charge(2 * message.value.text.len()).await;
            Ok((tag_in(&key), message.value))
        });
        Ok(messages.try_collect().await?)
    }

    /// The write that records the commit and the words of a tag that the legacy hub has `made`, or
    /// with `None` that it has deleted the tag.
    ///
    /// An erased record stays, or the message would be inherited again from an old name's copy.
    pub async fn prepare_tag_message(
        &self,
        id: RepositoryId,
        tag: &str,
        made: Option<(CommitId, &str)>,
    ) -> Result<Transaction> {
        let (key, mut transaction) = (key(id, tag), Transaction::new(id.partition()));
        let seen = self.metadata.get(&key).await?;
        transaction.require(&key, seen.as_ref().map(|seen| seen.version));
        let seen = seen.map(|seen| seen.value);
        let (commit, text, event) = match (made, &seen) {
            (None, None) => return Ok(transaction),
            (_, Some(seen)) if seen.event.is_here() => return Ok(transaction),
            (Some((commit, text)), _) => (commit, text.to_owned(), Event::MadeThere),
            (None, Some(seen)) => (seen.commit, String::new(), Event::DeletedThere),
        };
        let generation = seen.map_or(0, |seen| seen.generation + 1);
        let is_offer = false;
        transaction.put(&key, &TagMessage { commit, text, unused: 0, event, generation, is_offer });
        Ok(transaction)
    }

    /// The write that records the words of a tag that the legacy hub may make, or may have made, and whether it
    /// shows them. It does if the tag has no record, or was last seen to be deleted there. After another such
    /// creation with other words, nothing says which of the two has made the tag, and so neither's are shown.
    pub async fn prepare_tag_offer(
        &self,
        id: RepositoryId,
        tag: &str,
        (commit, text): (CommitId, &str),
    ) -> Result<Option<(Transaction, bool)>> {
        let (key, mut transaction) = (key(id, tag), Transaction::new(id.partition()));
        let seen = self.metadata.get(&key).await?;
        let is_first = match seen.as_ref().map(|it| &it.value) {
            None | Some(TagMessage { event: Event::DeletedThere, .. }) => true,
            Some(other) if other.is_offer && (other.commit, &*other.text) != (commit, text) => {
                false
            }
            Some(_) => return Ok(None),
        };
        self.store.require_alive(&mut transaction, id);
        transaction.require(&key, seen.as_ref().map(|seen| seen.version));
        let text = if is_first { text.to_owned() } else { String::new() };
        let (event, generation) = (Event::MadeThere, seen.map_or(0, |it| it.value.generation + 1));
        let offer = TagMessage { commit, text, unused: 0, event, generation, is_offer: true };
        transaction.put(&key, &offer);
        Ok(Some((transaction, is_first)))
    }

    /// The tags that have been made or deleted here, and so are no longer the legacy hub's.
    pub(crate) async fn tags_changed_here(&self, id: RepositoryId) -> Result<BTreeSet<RefName>> {
        let records = self.metadata.scan_all(id.key::<TagMessage>());
        let changed = records.try_filter(|(_, it)| ready(it.value.event.is_here()));
        Ok(changed.map_ok(|(key, _)| tag_in(&key)).try_collect().await?)
    }

    /// Gives a renamed repository the messages that it had under an old name, unless it has later ones.
    pub async fn inherit_tag_messages(&self, old: RepositoryId, new: RepositoryId) -> Result<()> {
        let mut records = self.metadata.scan_all(old.key::<TagMessage>());
        while let Some((old_key, found)) = records.try_next().await? {
            let key = new.key().with(&old_key.suffix()[size_of::<RepositoryId>()..]);
            self.inherit(new, &key, &found.value).await?;
        }
        Ok(())
    }

    /// A gateway inherits before it forwards a write, so the later record has the higher generation.
    async fn inherit(
        &self,
        heir: RepositoryId,
        key: &Key<TagMessage>,
        message: &TagMessage,
    ) -> Result<()> {
        let stays = |own: &TagMessage| own.event.is_here() || own.generation >= message.generation;
        for _ in 0..MAX_ATTEMPTS {
            let (own, retired) = self.metadata.get_together((key, heir.key::<Retired>())).await?;
            if retired.is_some() || own.as_ref().is_some_and(|own| stays(&own.value)) {
                return Ok(());
            }
            let mut transaction = Transaction::new(heir.partition());
            self.store.require_alive(&mut transaction, heir);
            transaction.require(key, own.map(|own| own.version));
            transaction.put(key, message);
            if self.metadata.commit(transaction).await?.is_committed() {
                return Ok(());
            }
        }
        Err(Error::Contended)
    }
}
