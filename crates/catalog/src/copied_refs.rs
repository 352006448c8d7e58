//! The refs that a duplicate takes from its source, and the messages of the tags among them.
//!
//! Invariant (saved): all heads come from a scan of one instant, and a message counts only if it was read together
//! with the version of its tag that this scan saw. So the copy has no tag that its source never had.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use tessera_metadata::{Transaction, Version};
use tessera_runtime::{charge, fault};
use tessera_store::RepositoryId;

use crate::tag_message::{Event, key};
use crate::tree::is_half_full;
use crate::{Catalog, Error, GitId, Head, MAX_ATTEMPTS, Ref, RefName, Result, TagMessage};

/// A message may have 128 KiB.
const TAGS_AT_ONCE: usize = 16;

/// Each tag's message, and the version that the tag's own record had at that instant.
type Messages = BTreeMap<RefName, (Version, Option<TagMessage>)>;

/// A repository's branches and tags.
#[derive(Clone, Default)]
pub struct CopiedRefs {
    /// Where each of them stood.
    pub heads: Vec<(RefName, Head)>,
    pub(crate) versioned: Vec<(RefName, Head, Version)>,
    messages: Vec<(String, TagMessage)>,
}

impl CopiedRefs {
    /// The objects of the annotated tags that git has pushed.
    pub(crate) fn pushed_tags(&self) -> impl Iterator<Item = GitId> {
        self.messages.iter().filter_map(|(_, message)| match message.event {
            Event::Pushed(object) => Some(object),
            _ => None,
        })
    }
}

#[tessera_runtime::boxed]
impl Catalog {
    /// Reads what [`Self::seed_copied_refs`] writes.
    pub async fn refs_to_copy(&self, from: RepositoryId) -> Result<CopiedRefs> {
        // They are kept from try to try, so that a busy tag has to stand still for one read only.
        let mut messages = Messages::new();
        for _ in 0..MAX_ATTEMPTS {
            let refs = self.copied_heads(from).await?;
            fault::gate("duplicate-after-refs").await;
            self.read_messages(from, &unread(&refs, &messages), &mut messages).await?;
            if !unread(&refs, &messages).is_empty() {
                continue;
            }
            let mut copied = CopiedRefs { versioned: refs.clone(), ..CopiedRefs::default() };
            for (name, head, _) in refs {
                // Even one with no words is needed: it parts the tag from an earlier tag's object.
                if let Some((_, Some(message))) = messages.remove(&name) {
                    copied.messages.push((name.short().to_owned(), message));
                }
                copied.heads.push((name, head));
            }
            return Ok(copied);
        }
        Err(Error::Contended)
    }

    pub(crate) async fn copied_heads(
        &self,
        from: RepositoryId,
    ) -> Result<Vec<(RefName, Head, Version)>> {
        let mut records = self.metadata.records_at_one_instant(&from.key::<Ref>());
        let mut refs = Vec::new();
        while let Some((key, record)) = records.try_next().await? {
            charge(key.suffix().len() + 2 * size_of::<(RefName, Head)>()).await;
            match (RefName::in_key(&key), record.value.0) {
                (RefName::Other(_), _) | (_, None) => {}
                (name, Some(head)) => refs.push((name, head, record.version)),
            }
        }
        Ok(refs)
    }

    async fn read_messages(
        &self,
        from: RepositoryId,
        tags: &[&RefName],
        messages: &mut Messages,
    ) -> Result<()> {
        for batch in tags.chunks(TAGS_AT_ONCE) {
            let keys = batch.iter().map(|tag| (tag.key(from), key(from, tag.short())));
            let records = self.metadata.get_together(Vec::from_iter(keys)).await?;
            for (&tag, (record, message)) in batch.iter().zip(records) {
                let (Some(record), message) = (record, message.map(|it| it.value)) else {
                    continue;
                };
                charge(message.as_ref().map_or(0, |it| it.text.len())).await;
                messages.insert(tag.clone(), (record.version, message));
            }
        }
        Ok(())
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

/// The tags whose messages have not been read at the version that `refs` has.
fn unread<'a>(refs: &'a [(RefName, Head, Version)], messages: &Messages) -> Vec<&'a RefName> {
    let tags = refs.iter().filter(|(name, ..)| matches!(name, RefName::Tag(_)));
    tags.filter(|(tag, _, version)| messages.get(tag).is_none_or(|(read, _)| read != version))
        .map(|(tag, ..)| tag)
        .collect()
}
