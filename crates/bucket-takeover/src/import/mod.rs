//! Gives the keys of the legacy bucket their records, or before the freeze only copies their bytes.
//!
//! Invariant (kept): what a key is imported as was read there after its repository was frozen, and
//! is committed on condition that the key has no record (`keyspace/src/change.rs`). Only a key that
//! has a note, or that the operator has given up, is imported as deleted.

mod awaited;
mod bursts;
mod fetch;
mod similar_files;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_buckets::{Layout, Portion, hold};
use tessera_keyspace::{Change, Condition, Content, Held, Keyspace, Object};
use tessera_metadata::{Metadata, Transaction};
use tessera_migration::{Rates, Urgency, Waivers};
use tessera_store::Error as StoreError;
use tokio::sync::Semaphore;

use self::awaited::AwaitedImports;
use self::fetch::Fetched;
pub(crate) use self::fetch::{losses_of, with_bytes_of};
use self::similar_files::SMALLEST_SAMPLED_BYTES;
use crate::legacy::{Error as LegacyError, Legacy};
use crate::marks::{Mark, Marks};
use crate::work::Progress;
use crate::{Error, Obstacle, Result};

const KEYS_LOOKED_AT_ONCE: usize = 256;
/// Small keys are committed together, so many at a time.
const BATCH_KEYS: usize = 32;
/// A repository's job names no more obstacles than this.
const MOST_OBSTACLES: usize = 1000;
/// A pass ends once the legacy bucket has failed to send more keys than this, since it is probably down.
const MOST_UNSENT: usize = 32;

pub(crate) type Place<'a> = (&'a Layout, &'a Portion);

/// Why keys are fetched.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// To hold their bytes before the freeze.
    Copy,
    /// The frozen bucket has listed them.
    Listed,
    /// We hold copies of them, and it has not listed them.
    Unlisted,
    /// They have notes.
    Noted,
    /// They have notes, and a client is waiting. No limit of the operator's applies.
    Awaited,
}

/// A key that has no record.
struct Lacking {
    key: String,
    /// As far as it is known.
    size: u64,
    copy: Option<Object>,
}

pub(crate) struct Importer {
    metadata: Metadata,
    pub(crate) legacy: Legacy,
    pub(crate) rates: Arc<Rates>,
    waivers: Arc<Waivers>,
    at_once: usize,
    fetches: Semaphore,
    awaited: AwaitedImports,
}

/// One pass over some keys of a repository.
struct Pass<'a> {
    metadata: &'a Metadata,
    place: Place<'a>,
    purpose: Purpose,
    progress: &'a Progress,
    /// How many of its keys had no record.
    lacking: Mutex<u64>,
    obstacles: Mutex<Vec<Obstacle>>,
    unsent: Mutex<BTreeSet<String>>,
    /// Its commits would only conflict with each other.
    committing: tokio::sync::Mutex<()>,
}

#[tessera_runtime::boxed]
impl Importer {
    pub(crate) fn new(
        metadata: Metadata,
        (legacy, rates): (Legacy, Rates),
        waivers: Arc<Waivers>,
        at_once: usize,
    ) -> Self {
        let (rates, fetches) = (Arc::new(rates), Semaphore::new(at_once));
        Self {
            metadata,
            legacy,
            rates,
            waivers,
            at_once,
            fetches,
            awaited: AwaitedImports::default(),
        }
    }

    pub(crate) async fn wait_while_paused(&self) {
        self.rates.admit_bytes(0, Urgency::Ordinary).await;
    }

    /// Fetches keys of which only the names are known.
    pub(crate) async fn run_on(
        &self,
        place: Place<'_>,
        purpose: Purpose,
        keys: BTreeSet<String>,
        progress: &Progress,
    ) -> Result<()> {
        self.run(place, purpose, stream::iter(keys).map(|key| Ok((key, None))).boxed(), progress)
            .await
            .map(drop)
    }

    /// Fetches those of these keys that have no record. Each comes with its entry in a listing, if any.
    /// It goes on past a key that is blocked or is not sent, and then fails with all such. Returns how many it fetched.
    pub(crate) async fn run(
        &self,
        place: Place<'_>,
        purpose: Purpose,
        keys: BoxStream<'static, Result<(String, Option<Object>)>>,
        progress: &Progress,
    ) -> Result<u64> {
        let (lacking, obstacles, unsent, committing) = Default::default();
        let metadata = &self.metadata;
        let pass =
            &Pass { metadata, place, purpose, progress, lacking, obstacles, unsent, committing };
        let pages = keys.try_chunks(KEYS_LOOKED_AT_ONCE).map_err(|error| error.1);
        let batches = pages.and_then(|page| pass.batches(page)).try_flatten().boxed();
        batches
            .try_for_each_concurrent(self.at_once, |batch| self.take_batch(pass, batch).boxed())
            .await?;
        pass.tolerate_unsent(0)?;
        let mut obstacles = std::mem::take(&mut *pass.obstacles.lock());
        obstacles
            .sort_by(|one, other| (one.reason, &one.detail).cmp(&(other.reason, &other.detail)));
        if obstacles.is_empty() { Ok(*pass.lacking.lock()) } else { Err(Error::Blocked(obstacles)) }
    }

    async fn take_batch(&self, pass: &Pass<'_>, batch: Vec<Lacking>) -> Result<()> {
        let take = async {
            let fetched =
                join_all(Vec::from_iter(batch.iter().map(|it| self.accept(pass, it)))).await;
            let (mut accepted, mut failure) = (Vec::new(), None);
            for (lacking, fetched) in batch.iter().zip(fetched) {
                match fetched {
                    Ok(fetched) => accepted.extend(fetched.map(|it| (&*lacking.key, it))),
                    Err(error) => failure = Some(error),
                }
            }
            pass.commit(accepted).await?;
            failure.map_or(Ok(()), Err)
        };
        match &batch[..] {
            [large] if large.size >= SMALLEST_SAMPLED_BYTES && large.copy.is_none() => {
                self.in_turn_with_its_like(pass.place.0, (&large.key, large.size), take).await
            }
            _ => take.await,
        }
    }

    async fn unwaived(
        &self,
        (layout, portion): Place<'_>,
        flaws: Vec<Obstacle>,
    ) -> Result<Vec<Obstacle>> {
        let mut standing = Vec::new();
        for flaw in flaws {
            let subject = if flaw.reason.is_of_bucket() { &layout.root } else { portion };
            standing
                .extend(self.waivers.apply(&subject.name.to_string(), vec![flaw]).await?.standing);
        }
        Ok(standing)
    }

    /// Fetches a key. `None` if it is to be left as it is.
    async fn accept(&self, pass: &Pass<'_>, lacking: &Lacking) -> Result<Option<Fetched>> {
        let (fetched, flaws) = match self.fetch(pass, lacking).await {
            Err(Error::Legacy(error @ LegacyError::NoAnswer(_)))
                if pass.purpose != Purpose::Awaited =>
            {
                let fix = "If that key is damaged there, write or delete it through a gateway";
                pass.unsent.lock().insert(format!("{}. {fix}", error.naming(&lacking.key)));
                return Ok(None);
            }
            fetched => fetched?,
        };
        // A key that is only copied may still change, and is judged at its import.
        let is_flawed_copy = pass.purpose == Purpose::Copy && !flaws.is_empty();
        let flaws = if pass.purpose == Purpose::Copy { Vec::new() } else { flaws };
        let standing = self.unwaived(pass.place, flaws).await?;
        let is_needless = match fetched {
            Fetched::Nothing => matches!(pass.purpose, Purpose::Copy | Purpose::Unlisted),
            Fetched::Same(_) => pass.purpose == Purpose::Copy,
            Fetched::Stored(..) => false,
        };
        if standing.is_empty() && !is_flawed_copy && !is_needless {
            return Ok(Some(fetched));
        }
        fetched.abandon(&pass.place.1.keys).await;
        let mut obstacles = pass.obstacles.lock();
        let room = MOST_OBSTACLES.saturating_sub(obstacles.len());
        obstacles.extend(standing.into_iter().take(room));
        Ok(None)
    }
}

impl Pass<'_> {
    /// Fails with the keys that were not sent, if there are more than `most`.
    fn tolerate_unsent(&self, most: usize) -> Result<()> {
        let unsent = self.unsent.lock();
        if unsent.len() > most {
            Err(Error::Unsent(unsent.iter().cloned().collect()))
        } else {
            Ok(())
        }
    }

    /// Those of these keys that have no record: the small ones together, and each large one alone.
    async fn batches(
        &self,
        page: Vec<(String, Option<Object>)>,
    ) -> Result<BoxStream<'static, Result<Vec<Lacking>>>> {
        let names = Vec::from_iter(page.iter().map(|(key, _)| &**key));
        let held = hold(|| self.place.1.keys.look_for_import(&names)).await?;
        let (mut batches, mut small) = (Vec::new(), Vec::new());
        for ((key, listed), held) in page.into_iter().zip(held) {
            let size = listed.as_ref().map_or(0, |it| it.size);
            let is_copied = |copy: &Option<Object>| {
                self.purpose == Purpose::Copy
                    && listed.as_ref().is_some_and(|it| with_bytes_of(it, copy.as_ref()).is_some())
            };
            match held {
                Held::Unknown(copy) if !is_copied(&copy) => {
                    *self.lacking.lock() += 1;
                    let lacking = Lacking { key, size, copy };
                    match listed.is_some() && size < SMALLEST_SAMPLED_BYTES {
                        true => small.push(lacking),
                        false => batches.push(vec![lacking]),
                    }
                }
                _ => self.progress.copied(size),
            }
            if small.len() == BATCH_KEYS {
                batches.push(std::mem::take(&mut small));
            }
        }
        batches.extend((!small.is_empty()).then_some(small));
        Ok(stream::iter(batches).map(Ok).boxed())
    }

    async fn commit(&self, mut batch: Vec<(&str, Fetched)>) -> Result<()> {
        let (keys, _turn) = (&self.place.1.keys, self.committing.lock().await);
        loop {
            let outcome = hold(|| self.write(keys, &batch)).await;
            // A client has deleted or replaced a key, and so our copy of it, since that was looked at.
            if let Err(tessera_buckets::Error::Store(StoreError::NoRoot { .. })) = outcome {
                return Err(LegacyError::Changed.into());
            }
            let Err(tessera_buckets::Error::Store(StoreError::UploadEnded | StoreError::NeedsPack)) =
                outcome
            else {
                // A file that got no key keeps its pin until the collector ends that.
                return Ok(outcome?);
            };
            for (_, fetched) in &mut batch {
                if let Fetched::Stored(_, file) = fetched {
                    let again = keys.roots().pin_again(file).await?;
                    keys.roots().abandon(std::mem::replace(&mut **file, again)).await;
                }
            }
        }
    }

    async fn write(
        &self,
        keys: &Keyspace,
        batch: &[(&str, Fetched)],
    ) -> tessera_keyspace::Result<()> {
        let changes = Vec::from_iter(batch.iter().map(|(key, fetched)| {
            let put = match fetched {
                Fetched::Nothing => None,
                Fetched::Same(object) => Some((object, Content::Shared)),
                Fetched::Stored(object, file) => Some((object, Content::Pinned(file))),
            };
            Change { key, condition: &Condition::None, put }
        }));
        match self.purpose {
            _ if changes.is_empty() => Ok(()),
            Purpose::Copy => keys.keep_copies(&changes).await,
            _ => {
                // Under a key that has been written here meanwhile, it may be a later, direct write.
                let held =
                    keys.look_for_import(&Vec::from_iter(batch.iter().map(|it| it.0))).await?;
                let lacking =
                    changes.iter().zip(held).filter(|it| matches!(it.1, Held::Unknown(_)));
                let objects = lacking.filter_map(|(it, _)| Some((it.key, it.put?.0)));
                let marks =
                    Vec::from_iter(objects.map(|(key, it)| Mark::of_shown(self.metadata, key, it)));
                let mut also = Transaction::new(keys.repository().partition());
                Marks(self.metadata, keys).add_in(&mut also, &marks);
                keys.import(&changes, Some(also)).await
            }
        }
    }
}
