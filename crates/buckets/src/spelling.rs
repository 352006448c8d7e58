//! Whether `/a` is another spelling of the key `a`. On MinIO it is, and so it stays in a bucket that came from one.
//!
//! Invariant (kept): that is recorded before any of the bucket's repositories is frozen, and never changes.

use serde::{Deserialize, Serialize};
use tessera_keyspace::{Held, Selection};
use tessera_metadata::{Key, Record};

use crate::{Bucket, Error, Layout, ListingBounds, Portion, Result, Stage, hold};

#[derive(Serialize, Deserialize)]
struct DropsLeadingSlashes(bool);

impl Record for DropsLeadingSlashes {
    const TABLE: &'static str = tessera_metadata::table!("s3-spelling", WithRepository(Unmanaged));
    const REPEATABLE: bool = true;
}

impl Layout {
    /// Whether the legacy bucket drops the slashes at a key's start. It is `asked` unless that is on record.
    pub async fn learn_spelling(&self, asked: impl Future<Output = Result<bool>>) -> Result<bool> {
        if let Some(known) = self.spelling().await? {
            return Ok(known);
        }
        let answer = DropsLeadingSlashes(asked.await?);
        self.metadata.put_if(&self.spelling_key(), None, &answer).await.map(drop)?;
        self.spelling().await?.ok_or(Error::Contended)
    }

    /// The first keys that begin with a slash, and have objects of their own.
    pub async fn slashed_keys(&self, limit: usize) -> Result<Vec<String>> {
        let selection = Selection { prefix: "/", ..Selection::default() };
        let list = |portion: Portion, ListingBounds { limit, .. }| async move {
            Ok(portion.keys.list_recorded(selection, limit).await?)
        };
        let entries = hold(|| self.merge(selection, limit, list)).await?;
        Ok(entries.into_iter().map(|it| it.name).collect())
    }

    async fn spelling(&self) -> Result<Option<bool>> {
        Ok(self.metadata.get(&self.spelling_key()).await?.map(|it| it.value.0))
    }

    fn spelling_key(&self) -> Key<DropsLeadingSlashes> {
        self.record.repository.key()
    }
}

#[tessera_runtime::boxed]
impl Bucket {
    /// The key that a request means by `key`.
    pub(crate) async fn spelled<'k>(&self, key: &'k str) -> Result<&'k str> {
        let Some(bare) = self.covered_by(key).await? else { return Ok(key) };
        // An object that an earlier release has stored under the longer key stays within reach.
        let has_object = || async {
            let Ok(portion) = self.layout.look_up(key).await? else { return Ok(false) };
            Ok::<_, Error>(matches!(portion.keys.look(&[key]).await?.1[0], Held::Known(Some(_))))
        };
        Ok(if Box::pin(hold(has_object)).await? { key } else { bare })
    }

    /// The other key that `key` means unless it has an object of its own.
    async fn covered_by<'k>(&self, key: &'k str) -> Result<Option<&'k str>> {
        let bare = key.trim_start_matches('/');
        let may_differ = self.layout.record.is_taken_over && bare != key && !bare.is_empty();
        Ok((may_differ && Box::pin(hold(|| self.drops_slashes())).await?).then_some(bare))
    }

    async fn drops_slashes(&self) -> Result<bool> {
        let layout = &self.layout;
        match layout.stage().await? < Stage::Switching {
            true => layout.learn_spelling(self.upstream()?.drops_leading_slashes(layout)).await,
            false => Ok(layout.spelling().await?.unwrap_or(false)),
        }
    }
}
