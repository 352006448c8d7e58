//! A place for one disk in a server: it finds out what is there, proves its age, and notices a change.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tessera_metadata::Identity;
use tessera_objects::Payload;
use tessera_places::Sender;
use tessera_runtime::{compute, random};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::holder::{Body, Holder, Incoming, Label, Verdict};
use crate::{Description, DiskId, Error, Medium, Membership, Reply, Request, Result, Site};

/// How often a disk makes a new mark, unless a setting says otherwise. A disk that loses less
/// than this of its latest writes is found out only by a scrub.
pub const MARK_INTERVAL: Duration = Duration::from_secs(60);
const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// After so many marks, a disk compares its records with the store's again.
const MARKS_BETWEEN_COMPARISONS: u32 = 30;

/// One folder of a disk server, and whichever disk is in it now.
pub struct Bay {
    site: Site,
    open: Arc<dyn Fn() -> Result<Medium> + Send + Sync>,
    holder: Mutex<Option<Arc<Holder>>>,
    /// What came of the latest attempt to prove its age, once there has been one.
    outcome: Mutex<Option<Result<()>>>,
    has_changed: Notify,
    is_hastened: Notify,
    /// Whether a mark has been made early for lack of room, since the last that was due.
    was_full: AtomicBool,
}

#[tessera_runtime::boxed]
impl Bay {
    /// A bay whose medium `open` gives. That is called again whenever the disk may have been replaced.
    pub fn new(site: Site, open: impl Fn() -> Result<Medium> + Send + Sync + 'static) -> Arc<Self> {
        let (holder, outcome, has_changed, is_hastened, was_full) = Default::default();
        Arc::new(Self {
            site,
            open: Arc::new(open),
            holder,
            outcome,
            has_changed,
            is_hastened,
            was_full,
        })
    }

    /// Where it is.
    pub fn site(&self) -> &Site {
        &self.site
    }

    /// Its disk, if that has a label.
    pub fn describe(&self) -> Option<Description> {
        self.holder.lock().as_ref().map(|holder| holder.describe())
    }

    /// Its disk's id, if that has a label.
    pub fn id(&self) -> Option<DiskId> {
        self.holder.lock().as_ref().map(|holder| holder.id)
    }

    /// What came of the latest attempt to prove its age, once there has been one.
    pub fn outcome(&self) -> Option<Result<()>> {
        self.outcome.lock().clone()
    }

    /// Reads the label, if there is one. From then on the disk serves what it has, and describes itself.
    pub async fn load(&self) -> Result<()> {
        if self.id().is_none() {
            let holder = Holder::open(self.medium().await?, self.site.clone()).await?;
            *self.holder.lock() = holder;
        }
        Ok(())
    }

    /// Gives an empty disk an id in a store that is being restored, which may need it for its logs.
    pub async fn label_if_empty(&self, identity: Identity) -> Result<()> {
        self.load().await?;
        if self.id().is_none() {
            Label::write_new(&(self.open)()?, identity).await?;
        }
        self.load().await
    }

    /// Answers one call of someone who has both keys, if the disk that it names is here.
    pub async fn answer(
        &self,
        disk: DiskId,
        request: Request,
        body: Payload,
    ) -> Result<(Reply, Payload)> {
        let _incoming = self.expect(disk, &request, body.content_length());
        self.pass_on(disk, request, Body::Plain(body), Sender::Deleter).await
    }

    /// Counts the body of a write towards the disk's load. Call it before that has been received.
    pub(crate) fn expect(&self, disk: DiskId, request: &Request, bytes: usize) -> Option<Incoming> {
        let Request::Put { .. } = request else { return None };
        let holder = self.holder.lock().clone().filter(|holder| holder.id == disk)?;
        Some(holder.expect(bytes as u64))
    }

    pub(crate) async fn pass_on(
        &self,
        disk: DiskId,
        request: Request,
        body: Body,
        sender: Sender,
    ) -> Result<(Reply, Payload)> {
        let is_hastened = matches!(request, Request::HastenMark);
        let needs_store = matches!(request, Request::Put { .. } | Request::Follow { .. });
        let holder = self.holder.lock().clone().filter(|holder| holder.id == disk);
        let answer = holder.ok_or(Error::NoSuchDisk { disk })?.answer(request, body, sender).await;
        // The next mark shows whether the disk or the store is another by now, and how much is free.
        match answer {
            Ok(_) if is_hastened => {
                self.has_changed.notify_one();
                self.is_hastened.notify_one();
            }
            Err(Error::Full) if !self.was_full.swap(true, Relaxed) => self.has_changed.notify_one(),
            Err(Error::NoSuchDisk { .. }) => self.has_changed.notify_one(),
            Err(Error::Unavailable { .. } | Error::Misconfigured { .. }) if needs_store => {
                self.has_changed.notify_one();
            }
            _ => {}
        }
        answer
    }

    /// Returns when a restore has asked for a mark. The store may then have to be opened anew.
    pub async fn until_hastened(&self) {
        self.is_hastened.notified().await;
    }

    /// Proves the disk's age, at once and then at each `interval`. It never returns.
    pub async fn tend(&self, membership: Membership, interval: Duration) {
        let (mut compared, mut last_failure) = (None::<(Option<DiskId>, Instant)>, None);
        loop {
            let mut outcome = self.prove(&membership).await;
            let period = interval * MARKS_BETWEEN_COMPARISONS;
            if outcome.is_ok()
                && compared.is_none_or(|(id, at)| id != self.id() || at.elapsed() > period)
            {
                outcome = self.compare_records().await;
                compared = outcome.is_ok().then(|| (self.id(), Instant::now()));
            }
            if let Some(error) =
                outcome.as_ref().err().filter(|it| last_failure.as_ref() != Some(*it))
            {
                tracing::warn!(path = self.site.path, %error, "a disk is not in order");
            }
            let pause = interval.mul_f64(0.75 + random::<f64>() / 4.0);
            sleep(pause.min(LEAST_PAUSE)).await;
            last_failure = outcome.err();
            if last_failure.is_none() {
                let rest = pause.saturating_sub(LEAST_PAUSE);
                if timeout(rest, self.has_changed.notified()).await.is_err() {
                    self.was_full.store(false, Relaxed);
                }
            }
        }
    }

    /// Makes one mark. An empty disk first gets an id, and so does one that turns out to be superseded.
    pub async fn prove(&self, membership: &Membership) -> Result<()> {
        let outcome = self.label_and_mark(membership).await;
        *self.outcome.lock() = Some(outcome.clone());
        outcome
    }

    /// Obeys every record that has changed unnoticed, and offers the store any copy that it does not know of.
    pub async fn compare_records(&self) -> Result<()> {
        let Some(holder) = self.holder.lock().clone() else { return Ok(()) };
        holder.follow_all().await
    }

    /// Lets go of the disk, once the changes under way have ended.
    pub async fn unload(&self) {
        let Some(holder) = self.holder.lock().clone() else { return };
        holder.retire().await;
        *self.holder.lock() = None;
    }

    async fn medium(&self) -> Result<Medium> {
        let open = self.open.clone();
        compute(move || open()).await
    }

    async fn label_and_mark(&self, membership: &Membership) -> Result<()> {
        const MOST_STEPS: usize = 5;
        for _ in 0..MOST_STEPS {
            self.load().await?;
            let holder = self.holder.lock().clone();
            if let Some(holder) = holder {
                let (disk, path) = (holder.id, &self.site.path);
                match holder.mark(membership.clone()).await {
                    Ok(Verdict::Current) => return Ok(()),
                    Ok(Verdict::Superseded) => {
                        tracing::warn!(%disk, path, "a disk is old, cloned or given up, and gets a new id");
                    }
                    Err(Error::NoSuchDisk { .. }) => {
                        tracing::warn!(%disk, path, "a disk was emptied or replaced while it was served");
                        self.unload().await;
                        continue;
                    }
                    Err(error) => return Err(error),
                }
                self.unload().await;
            }
            Label::write_new(&self.medium().await?, membership.identity).await?;
        }
        Err(Error::unavailable("its label does not stay as it was written"))
    }
}
