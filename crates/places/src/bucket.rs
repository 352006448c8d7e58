//! Reads, writes and deletions. Each name is a register whose versions are ordered, so that it can be
//! written again after it was deleted, and a deletion is the write of a tombstone.
//!
//! Invariant (saved): a write's version is greater than that of any write acknowledged before it began.
//! A read that finds the latest version at fewer than three places writes it to three before it answers,
//! if it can and may, so that no later read goes back behind it.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use tessera_objects::{Bucket, Error, Payload, Result, check_name};
use tessera_runtime::{fault, random};

use crate::copies::{ENTRIES_AT_ONCE, Latest, Listing, damaged, merge, unexpected};
use crate::protocol::{Call, Content, Entry, Outcome, Version};
use crate::quorum::{Answer, Attempt, Failure, View, believed, is_refusal};
use crate::{COPIES, PlacesBucket};

/// Every place sends an entry of up to this length with its first answer.
const SMALL_BYTES: u64 = 16 << 10;
/// A file's name has 255 bytes, and a shelf adds a version to it.
const LONGEST_PART: usize = 200;

/// What a quorum has said of one name.
struct Found {
    answers: Vec<Answer<Listing>>,
    bodies: BTreeMap<Version, Bytes>,
}

impl PlacesBucket {
    async fn find(&self, view: &View, name: &str, up_to_bytes: u64) -> Attempt<Found> {
        let bodies = &Mutex::new(BTreeMap::new());
        let ask = |member| async move {
            let call = Call::Read { name: name.to_owned(), up_to_bytes };
            let answer = self.call(view, member, call).await?;
            let Outcome::Read(entry, body) = &answer.value else { return Err(unexpected()) };
            if let (Some(entry), Some(body)) = (entry, body)
                && entry.content == Some(Content::of(body))
            {
                bodies.lock().insert(entry.version, body.clone());
            }
            let listing = Listing::from_iter(entry.map(|entry| (name.to_owned(), entry)));
            Ok(answer.map(|_| listing))
        };
        let answers = self.read_quorum(view, ask).await?;
        let bodies = std::mem::take(&mut *bodies.lock());
        Ok(Found { answers, bodies })
    }

    /// The entries among these answers that are no tombstones, once all are on three places.
    async fn settle(
        &self,
        view: &View,
        answers: &[Answer<Listing>],
    ) -> Attempt<BTreeMap<String, Latest>> {
        let mut all = merge(answers);
        // One place may have answered before it got a tombstone, and the others after that had gone.
        let is_doubtful = |it: &Latest| it.entry.content.is_some() && it.holders.len() < COPIES;
        if answers.iter().any(|it| it.floor > view.floor)
            && all.values().any(is_doubtful)
            && !fault::planted("BUG_READ_ACROSS_A_SWEEP")
        {
            return Err(Failure::Stale);
        }
        if believed(answers) >= COPIES && !fault::planted("BUG_READ_IS_NOT_WRITTEN_BACK") {
            let short = all.iter().filter(|(_, latest)| latest.holders.len() < COPIES);
            let writes = short.map(|(name, latest)| self.write_back(view, name, latest));
            let writes = stream::iter(Vec::from_iter(writes)).buffer_unordered(ENTRIES_AT_ONCE);
            writes.boxed().try_collect::<()>().await?;
        }
        all.retain(|_, latest| latest.entry.content.is_some());
        Ok(all)
    }

    async fn write_back(&self, view: &View, name: &str, latest: &Latest) -> Attempt<()> {
        match self.write_quorum(view, &self.copy_of(view, name, latest).await?).await {
            // A cluster that is full still serves reads, and so does a node that cannot pass a deletion on.
            Err(Failure::Error(error)) if is_refusal(&error) => Ok(()),
            written => written,
        }
    }

    /// A name's entry, and its bytes if they have come along.
    async fn look_up(
        &self,
        view: &View,
        name: &str,
        up_to_bytes: u64,
    ) -> Attempt<(Latest, Option<Bytes>)> {
        let Found { answers, mut bodies } = self.find(view, name, up_to_bytes).await?;
        let latest = self.settle(view, &answers).await?.remove(name);
        let latest = latest.ok_or_else(|| Error::NotFound { name: name.to_owned() })?;
        let body = bodies.remove(&latest.entry.version);
        Ok((latest, body))
    }

    /// Writes the next version of a name: `body`, or a tombstone.
    async fn write(&self, name: &str, body: Option<Bytes>) -> Result<()> {
        check_name(name)?;
        if name.split('/').any(|part| part.len() > LONGEST_PART) {
            return Err(Error::BadName { name: name.to_owned() });
        }
        let (content, body) = (body.as_deref().map(Content::of), &body.unwrap_or_default());
        // What an earlier attempt has left at a place must never outrank the write that is acknowledged.
        let tried = &Mutex::new(None);
        self.persist(|mut view| async move {
            let Found { answers, .. } = self.find(&view, name, 0).await?;
            let is_gone =
                |latest: &Latest| latest.entry.content.is_none() && latest.holders.len() >= COPIES;
            let earlier = *tried.lock();
            if content.is_none()
                && earlier.is_none()
                && merge(&answers).get(name).is_none_or(is_gone)
            {
                return Ok(());
            }
            // The tombstones that have been forgotten are below the floor.
            view.floor = answers.iter().map(|it| it.floor).fold(view.floor, u64::max);
            let seen = answers.iter().filter_map(|it| it.value.get(name));
            let least = if fault::planted("BUG_VERSION_BELOW_FLOOR") { 0 } else { view.floor };
            let counter = seen
                .map(|it| it.version.counter)
                .chain(earlier)
                .map(|it| it + 1)
                .fold(least, u64::max);
            *tried.lock() = Some(counter);
            let version = Version { counter, random: random() };
            let entry = Entry { version, content, is_damaged: false };
            let write = Call::Write { name: name.to_owned(), entry, body: body.clone() };
            self.write_quorum(&view, &write).await
        })
        .await
    }
}

#[tessera_runtime::boxed]
impl Bucket for PlacesBucket {
    async fn put(&self, name: &str, payload: Payload) -> Result<()> {
        self.write(name, Some(payload.into())).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let read = |view| async move {
            match self.look_up(&view, name, SMALL_BYTES).await? {
                (_, Some(body)) => Ok(body),
                (latest, None) => self.fetch(&view, name, &latest).await?.ok_or(damaged(name)),
            }
        };
        let body = self.persist(read).await?;
        let within = |offset: u64| offset.min(body.len() as u64) as usize;
        Ok(body.slice(within(range.start)..within(range.end)))
    }

    async fn stamp(&self, name: &str) -> Result<String> {
        let (latest, _) =
            self.persist(|view| async move { self.look_up(&view, name, 0).await }).await?;
        let Version { counter, random } = latest.entry.version;
        Ok(format!("{counter:x}-{random:x}"))
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.write(name, None).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, Result<(String, u64)>> {
        let (places, prefix) = (self.clone(), prefix.to_owned());
        let listing = async move {
            let (places, prefix) = (&places, prefix.as_str());
            let list = |view| async move {
                let answers =
                    places.read_quorum(&view, |it| places.list_at(&view, it, prefix, false));
                places.settle(&view, &answers.await?).await
            };
            let size = |latest: Latest| latest.entry.content.map_or(0, |it| it.bytes);
            let all = places.persist(list).await?;
            Ok(stream::iter(all).map(move |(name, latest)| Ok((name, size(latest)))))
        };
        listing.try_flatten_stream().boxed()
    }

    fn is_remote(&self) -> bool {
        true
    }
}
