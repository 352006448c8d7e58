//! One repository's way from legacy to switched (`models/freeze.pml`, `models/prefixes.pml`).
//!
//! Invariant (kept): a repository switches only after two listings, which began after its freeze, have
//! shown no key without a record. Each key that a gateway has written is asked for by its name as well.
//!
//! Invariant (fresh, kept): none is sealed before the index has been made under the order that asks
//! for that, and the bucket's stage says that its own listing is no longer the whole truth. Whoever
//! closes the bucket has just seen two listings show no prefix that the index lacks.

mod inspect;
mod missed;
pub(crate) mod obstacle;
mod trial;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::ready;
use futures::{StreamExt, TryStreamExt};
use tessera_buckets::{Error as BucketsError, Layout, Stage, hold};
use tessera_keyspace::Custody;
use tessera_migration::{Goal, Orders, Waivers};
use tessera_runtime::fault;

pub(crate) use self::inspect::Inspector;
use crate::forward::Notes;
use crate::hidden::markers;
use crate::import::{Importer, Place, Purpose};
use crate::legacy::{Agreement, is_dotted};
use crate::marks::{Mark, Marks};
use crate::work::{Progress, Turn};
use crate::{Error, Obstacle, Reason, Result};

/// A partition has room for so many keys of one repository, beside its other records.
pub(crate) const MOST_KEYS: u64 = 1_000_000;
const PREFIXES_AT_ONCE: usize = 16;

/// What a listing of a repository has shown.
struct Survey {
    obstacles: Vec<Obstacle>,
    marks: BTreeSet<Mark>,
}

pub(crate) struct Switcher {
    pub(crate) orders: Arc<Orders>,
    pub(crate) notes: Notes,
    pub(crate) importer: Arc<Importer>,
    pub(crate) inspector: Arc<Inspector>,
    pub(crate) waivers: Arc<Waivers>,
}

#[tessera_runtime::boxed]
impl Switcher {
    /// Gives each prefix of the legacy bucket a repository. Gateways do so for those that come later.
    pub(crate) async fn index(&self, layout: &Layout, turn: Turn) -> Result<()> {
        let spelling = async {
            // Until that is on record, the operator can still tell `/a` from `a`.
            let standing = self.inspector.slashed_keys(layout).await?.standing;
            if !standing.is_empty() {
                return Err(Error::Blocked(standing).into());
            }
            Ok(self.importer.legacy.drops_leading_slashes(&layout.bucket).await?)
        };
        if layout.stage().await? < Stage::Closed {
            layout.learn_spelling(spelling).await?;
            self.index_prefixes(layout).await?;
        } else if self.is_asked_again(layout, turn.done_for).await? {
            layout.learn_spelling(spelling).await?;
            self.fetch_missed_prefixes(layout).await?;
        }
        Ok(layout.advance(Stage::Indexed).await?)
    }

    async fn index_prefixes(&self, layout: &Layout) -> Result<()> {
        let make = |name: String| async move {
            let is_new = match hold(|| layout.find(&name)).await {
                Err(BucketsError::NotSwitched) => true,
                found => found?.is_none(),
            };
            hold(|| layout.make(&name)).await?;
            Ok(u64::from(is_new))
        };
        let mut agreement = Agreement::default();
        while layout.record.depth > 0 && !agreement.is_reached() {
            let outline = self.importer.legacy.outline(layout, "", "").err_into::<Error>();
            let prefixes = outline.try_filter(|entry| ready(entry.item.is_none()));
            let made = prefixes.map_ok(|it| make(it.name)).try_buffered(PREFIXES_AT_ONCE);
            agreement.count(made.try_fold(0, |sum, new| ready(Ok(sum + new))).await?)?;
        }
        Ok(())
    }

    /// Takes a repository of an indexed bucket as far as its goal. Returns whether it is switched.
    pub(crate) async fn convert(
        &self,
        place: Place<'_>,
        Turn { number, done_for }: Turn,
        progress: &Progress,
    ) -> Result<bool> {
        let (layout, portion) = place;
        let custody = portion.keys.custody().await?;
        if custody < Custody::Switched {
            let survey = self.survey(place, progress).await?;
            if custody < Custody::Frozen && !self.freeze(place, number, survey).await? {
                self.fetch_listed(place, Purpose::Copy, progress).await?;
                return Ok(false);
            }
            fault::gate("bucket-frozen").await;
            self.import_all(place, progress).await?;
            self.record_markers(place).await?;
            fault::gate("bucket-before-switch").await;
            portion.keys.advance(Custody::Switched).await?;
        } else if self.is_asked_again(layout, done_for).await? {
            self.fetch_missed(place).await?;
            self.record_markers(place).await?;
        }
        hold(|| portion.keys.release_rooms()).await?;
        let control = self.orders.current().await?;
        if portion.prefix.is_empty()
            && control.goals.switch_everything()
            && layout.stage().await? < Stage::Closed
        {
            let own = (&*portion.name.to_string(), Vec::new());
            self.inspector.require_clear((layout, control.listings_asked), own).await?;
            if !fault::planted("BUG_EARLIER_INDEX_TRUSTED") {
                self.index_prefixes(layout).await?;
            }
            layout.advance(Stage::Closed).await?;
        }
        Ok(true)
    }

    async fn record_markers(&self, place: Place<'_>) -> Result<()> {
        if markers::may_have_markers(&self.waivers, place.0).await? {
            markers::record((&self.notes.metadata, &self.importer.legacy), place).await?;
        }
        Ok(())
    }

    /// Lists a repository, and counts its bytes.
    async fn survey(&self, place: Place<'_>, progress: &Progress) -> Result<Survey> {
        let (mut keys, mut count, mut bytes) = (self.importer.legacy.keys_of(place), 0, 0u64);
        let (mut dotted, mut marks) = (None, BTreeSet::new());
        while let Some((key, object)) = keys.try_next().await? {
            (count, bytes) = (count + 1, bytes.saturating_add(object.size));
            marks.insert(Mark::of_shown(&self.notes.metadata, &key, &object));
            dotted = dotted.or(is_dotted(&key).then_some(key));
        }
        progress.found(bytes);
        let many = (count > MOST_KEYS)
            .then(|| Obstacle::new(Reason::ManyKeys, format!("it has more than {MOST_KEYS} keys")));
        let dotted = dotted.map(|key| {
            Obstacle::new(Reason::UnreadableKey, format!("no URL can hold the key {key:?}"))
        });
        Ok(Survey { obstacles: many.into_iter().chain(dotted).collect(), marks })
    }

    /// Freezes a repository, unless it is only to be copied, or a start has followed the order of this
    /// `number`. Until now the operator could go back.
    async fn freeze(&self, place: Place<'_>, number: u64, survey: Survey) -> Result<bool> {
        let ((layout, portion), Survey { obstacles: own, mut marks }) = (place, survey);
        let is_ordered = async || {
            let control = self.orders.current().await?;
            let is_wanted = control.goals.of(&portion.name) == Some(Goal::Switch);
            let start = crate::orders::last_start(&self.notes.metadata).await?;
            Ok::<_, Error>(is_wanted && start <= number)
        };
        if !is_ordered().await? {
            return Ok(false);
        }
        self.inspector.require_clear((layout, number), (&portion.name.to_string(), own)).await?;
        // Whoever reads one of these after the freeze must wait for its import.
        let noted = self.notes.keys(&portion.keys, "").await?;
        self.importer.run_on(place, Purpose::Copy, noted, &Progress::default()).await.ok();
        let is_frozen = async || Ok::<_, Error>(portion.keys.custody().await? >= Custody::Frozen);
        if is_frozen().await? {
            return Ok(true);
        }
        // The first listing may have been cut short, and `verify` would blame what it lacks on a direct write.
        marks.extend(self.survey(place, &Progress::default()).await?.marks);
        Marks(&self.notes.metadata, &portion.keys).add_listing(&Vec::from_iter(marks)).await?;
        self.importer.wait_while_paused().await;
        if !is_ordered().await? {
            return Ok(false);
        }
        layout.advance(Stage::Switching).await?;
        if is_frozen().await? {
            return Ok(true);
        }
        self.notes.seal_and_freeze(&portion.keys).await?;
        Ok(true)
    }

    async fn import_all(&self, place: Place<'_>, progress: &Progress) -> Result<()> {
        let keys = &place.1.keys;
        let noted = self.notes.keys(keys, "").await?;
        self.importer.run_on(place, Purpose::Noted, noted.clone(), &Progress::default()).await?;
        self.importer.require_no_losses(place, noted).await?;
        let mut agreement = Agreement::default();
        while !agreement.is_reached() {
            agreement.count(self.fetch_listed(place, Purpose::Listed, progress).await?)?;
        }
        self.import_traced(place).await
    }

    /// A listing may leave out a key that we know to have been there.
    async fn import_traced(&self, place: Place<'_>) -> Result<()> {
        let unlisted: BTreeSet<_> = place.1.keys.traced().try_collect().await?;
        self.importer.run_on(place, Purpose::Unlisted, unlisted, &Progress::default()).await
    }

    /// Returns how many keys of one more listing had no record.
    async fn fetch_listed(
        &self,
        place: Place<'_>,
        purpose: Purpose,
        progress: &Progress,
    ) -> Result<u64> {
        let keys = self.importer.legacy.keys_of(place).map_ok(|(key, object)| (key, Some(object)));
        self.importer.run(place, purpose, keys.err_into().boxed(), progress).await
    }
}
