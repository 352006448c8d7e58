//! What a gateway does for a repository that has not switched.
//!
//! | Custody | A write | A read or a listing |
//! |---|---|---|
//! | legacy | goes to the legacy bucket, under a note (`writes.rs`) | asks it, and then reads the custody again |
//! | sealed | waits for the freeze (`notes.rs`) | the same |
//! | frozen | is made here alone | takes our record, and otherwise does the same (`reads.rs`, `listing.rs`) |

mod blocks;
mod completions;
mod conditions;
mod listing;
mod missed;
mod notes;
mod reads;
mod relay;
mod writes;

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use quick_cache::sync::Cache;
use tessera_buckets::{
    BodyPieces, Error, Forward, Found, Layout, ListingBounds, Pieces, Portion, Result, Stage,
    Upstream, Write,
};
use tessera_chunking::Sha256;
use tessera_keyspace::{Keyspace, Listed, Object, Selection, Upload};
use tessera_metadata::Effects;
use tessera_migration::Waivers;

pub(crate) use self::blocks::Blocks;
pub(crate) use self::notes::{ANY_ETAG, Notes};
use self::writes::Forwarding;
use crate::hidden::HiddenKeys;
use crate::import::Importer;
use crate::legacy::{Error as LegacyError, Legacy};
use crate::mend::Mender;
use crate::{Obstacle, Reason};

#[derive(Clone)]
pub(crate) struct Gateway {
    pub(crate) buckets: Arc<[String]>,
    pub(crate) blocks: Arc<Blocks>,
    pub(crate) hidden: Arc<HiddenKeys>,
    pub(crate) legacy: Legacy,
    pub(crate) mender: Arc<Mender>,
    pub(crate) met_prefixes: Arc<Cache<Sha256, missed::Met>>,
    pub(crate) notes: Notes,
    pub(crate) waivers: Arc<Waivers>,
    pub(crate) importer: Arc<Importer>,
}

#[tessera_runtime::boxed]
impl Upstream for Gateway {
    fn has(&self, bucket: &str) -> bool {
        self.buckets.iter().any(|it| it == bucket)
    }

    async fn find(&self, layout: &Layout, key: &str) -> Result<Option<Found>> {
        self.find_key(layout, key).await
    }

    async fn drops_leading_slashes(&self, layout: &Layout) -> Result<bool> {
        Ok(self.legacy.drops_leading_slashes(&layout.bucket).await?)
    }

    async fn may_have(&self, layout: &Layout, key: &str) -> Result<bool> {
        Ok(self.may_be_hidden(layout, key).await? || self.has_there(layout, key).await?)
    }

    async fn fetch_hidden(&self, layout: &Layout, key: &str) -> Result<bool> {
        Effects::ignoring(Box::pin(self.fetch_if_hidden(layout, key))).await
    }

    async fn fetch_hidden_under(
        &self,
        layout: &Layout,
        prefix: &str,
        shown: &[Listed],
    ) -> Result<bool> {
        Effects::ignoring(Box::pin(self.fetch_if_hidden_under(layout, prefix, shown))).await
    }

    async fn waives_tags(&self, layout: &Layout, key: &str) -> Result<bool> {
        let repository = layout.name_of(layout.prefix_of(key)).to_string();
        let judged = self.waivers.apply(&repository, vec![Obstacle::new(Reason::Tags, "")]).await;
        Ok(judged.map_err(crate::Error::from)?.standing.is_empty())
    }

    async fn tags(&self, layout: &Layout, key: &str) -> Result<Option<String>> {
        // While there is a way back, a waiver has given nothing up yet.
        if self.waives_tags(layout, key).await? && layout.stage().await? >= Stage::Switching {
            return Ok(None);
        }
        let tags = self.legacy.server.tags(&layout.bucket, key).await;
        Ok(Some(tags.map_err(as_refusal_of_a_read)?).filter(|it| !it.is_empty()))
    }

    async fn read(
        &self,
        layout: &Layout,
        key: &str,
        object: &Object,
        range: Range<u64>,
    ) -> Result<Pieces> {
        self.blocks.require_none(layout, key, object).await?;
        let pieces = self.legacy.read((&layout.bucket, key), object, range).await;
        Ok(pieces.map_err(as_refusal_of_a_read)?.err_into().boxed())
    }

    async fn has_original(&self, layout: &Layout, key: &str, ours: &Object) -> bool {
        let theirs = self.legacy.server.head(&layout.bucket, key).await;
        theirs.ok().flatten().map(|it| it.object).is_some_and(|theirs| {
            (&theirs.etag, theirs.size, theirs.modified) == (&ours.etag, ours.size, ours.modified)
        })
    }

    fn mend(&self, keys: &Keyspace, key: &str, ours: &Object) -> BoxFuture<'static, bool> {
        self.mender.begin(keys, key, ours).boxed()
    }

    async fn list_whole(
        &self,
        layout: &Layout,
        selection: Selection<'_>,
        limit: usize,
    ) -> Result<Option<Vec<Listed>>> {
        self.list_bucket(layout, selection, limit).await
    }

    async fn list(
        &self,
        layout: &Layout,
        portion: &Portion,
        selection: Selection<'_>,
        extent: &ListingBounds,
    ) -> Result<Vec<Listed>> {
        self.list_repository((layout, portion), selection, extent).await
    }

    async fn has_completed(
        &self,
        place: (&Layout, &Portion, &str),
        upload: &Upload,
        etag: &str,
    ) -> Result<bool> {
        Effects::ignoring(Box::pin(self.was_completed(place, upload, etag))).await
    }

    fn forward(
        &self,
        place: (&Layout, &Portion, &str),
        write: Write,
        body: Option<(u64, &mut BodyPieces)>,
    ) -> Box<dyn Forward> {
        Box::new(Forwarding::new(self, place, write, body))
    }
}

fn as_refusal_of_a_read(error: LegacyError) -> Error {
    if matches!(error, LegacyError::Changed) { Error::Contended } else { error.into() }
}
