//! The messages that tags were made with. Each lies beside its tag's record, which every read needs.

use std::collections::BTreeMap;
use std::future::ready;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_metadata::{Key, Record, Transaction};
use tessera_runtime::charge;
use tessera_store::RepositoryId;

use crate::{Catalog, CommitId, RefName, Result};

/// What was said of a tag when it was made.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TagMessage {
    /// The tag's commit. The message is not that of a later tag of the same name at another.
    pub commit: CommitId,
    /// The words. A record without any only keeps an earlier tag's message out (`forwarded_tag.rs`).
    pub text: String,
    /// If the legacy hub made the tag, how many forwarded deletions of it had ended before it was asked to.
    pub(crate) deletions_ended: u64,
}

impl Record for TagMessage {
    const TABLE: &'static str = "tag-message";
}

impl TagMessage {
    /// The message of a tag at `commit`, unless it has no words.
    pub fn of(commit: CommitId, text: &str) -> Option<Self> {
        (!text.is_empty()).then(|| Self { commit, text: text.to_owned(), deletions_ended: 0 })
    }

    /// Makes `transaction` give a ref this message or none, if it is a tag.
    pub(crate) fn set(
        transaction: &mut Transaction,
        repository: RepositoryId,
        name: &RefName,
        message: Option<&Self>,
    ) {
        match (name, message) {
            (RefName::Tag(tag), Some(message)) => transaction.put(&key(repository, tag), message),
            (RefName::Tag(tag), None) => transaction.delete(&key(repository, tag)),
            _ => {}
        }
    }
}

pub(crate) fn key(repository: RepositoryId, tag: &str) -> Key<TagMessage> {
    repository.key().with(tag)
}

impl Catalog {
    /// Every message in a repository, by its tag.
    pub async fn tag_messages(&self, id: RepositoryId) -> Result<BTreeMap<RefName, TagMessage>> {
        let records = self.metadata.scan_all(id.key::<TagMessage>());
        let records = records.try_filter(|(_, message)| ready(!message.value.text.is_empty()));
        let messages = records.and_then(|(key, message)| async move {
            // The text is held once more in the reply.
            charge(2 * message.value.text.len()).await;
            let tag = String::from_utf8_lossy(&key.suffix()[size_of::<RepositoryId>()..]);
            Ok((RefName::Tag(tag.into_owned()), message.value))
        });
        Ok(messages.try_collect().await?)
    }

    /// Gives a renamed repository the messages that it had under an old name, unless it has later ones.
    pub async fn inherit_tag_messages(&self, old: RepositoryId, new: RepositoryId) -> Result<()> {
        let mut records = self.metadata.scan_all(old.key::<TagMessage>());
        while let Some((old_key, found)) = records.try_next().await? {
            let key = new.key().with(&old_key.suffix()[size_of::<RepositoryId>()..]);
            if self.metadata.get(&key).await?.is_none() {
                let mut transaction = Transaction::new(new.partition());
                self.store.require_alive(&mut transaction, new);
                transaction.require(&key, None);
                // Deletions are counted afresh under the new name.
                transaction.put(&key, &TagMessage { deletions_ended: 0, ..found.value });
                let _superseded_if_it_conflicts = self.metadata.commit(transaction).await?;
            }
        }
        Ok(())
    }
}
