//! The refs that a duplicate takes from its source, and the messages of the tags among them.
//!
//! Invariant (saved): a tag and its message are read at one instant, so the copy has no tag that
//! its source never had.

use tessera_metadata::Transaction;
use tessera_runtime::charge;
use tessera_store::RepositoryId;

use crate::tag_message::key;
use crate::tree::is_half_full;
use crate::{Catalog, Head, RefName, Result, TagMessage};

/// A message may have 128 KiB.
const TAGS_AT_ONCE: usize = 16;

/// A repository's branches and tags.
#[derive(Clone, Default)]
pub struct CopiedRefs {
    /// Where each of them stood.
    pub heads: Vec<(RefName, Head)>,
    messages: Vec<(String, TagMessage)>,
}

impl Catalog {
    /// Reads what [`Self::seed_copied_refs`] writes.
    pub async fn refs_to_copy(&self, from: RepositoryId) -> Result<CopiedRefs> {
        let (mut refs, mut tags) = (CopiedRefs::default(), Vec::new());
        for (name, head) in self.refs(from).await? {
            match name {
                RefName::Branch(_) => refs.heads.push((name, head)),
                RefName::Tag(_) => tags.push(name),
                RefName::Other(_) => {}
            }
        }
        for batch in tags.chunks(TAGS_AT_ONCE) {
            let keys = batch.iter().map(|tag| (tag.key(from), key(from, tag.short())));
            let records = self.metadata.get_together(Vec::from_iter(keys)).await?;
            for (tag, (record, message)) in batch.iter().zip(records) {
                let Some(head) = record.and_then(|it| it.value.0) else { continue };
                refs.heads.push((tag.clone(), head));
                // Even one with no words is needed: it parts the tag from an earlier tag's object.
                if let Some(message) = message.map(|it| it.value) {
                    charge(message.text.len()).await;
                    refs.messages.push((tag.short().to_owned(), message));
                }
            }
        }
        Ok(refs)
    }

    /// Gives a pending incarnation these refs, with their messages.
    pub async fn seed_copied_refs(&self, to: RepositoryId, refs: &CopiedRefs) -> Result<()> {
        let mut messages = refs.messages.iter().peekable();
        while messages.peek().is_some() {
            let mut batch = Transaction::new(to.partition());
            while let Some((tag, message)) = messages.next_if(|_| !is_half_full(&batch)) {
                batch.put(&key(to, tag), message);
            }
            self.commit_while_alive(to, batch).await?;
        }
        self.seed_refs(to, &refs.heads).await
    }
}
