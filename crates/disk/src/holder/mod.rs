//! The far end of every call: one disk under one id, with the rules that it keeps.
//!
//! On its medium it has a `label`, a copy of each volume's record in `records/`, the objects in `volumes/`,
//! and its part of the logs in `places/`.

mod age;
mod following;
mod load;
mod mending;
mod objects;
mod reads;
mod same_store;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_metadata::{Identity, Metadata};
use tessera_objects::Payload;
use tessera_places::{Sender, Shelf};
use tessera_runtime::Reserve;
use tokio::sync::RwLock;

use self::age::SharedCheck;
pub(crate) use self::age::{Label, Verdict};
use self::following::Volume;
pub(crate) use self::load::Incoming;
use self::reads::Reads;
use crate::frames::Draft;
use crate::{
    Connector, Description, DiskId, Error, Medium, Reply, Request, Result, Site, VolumeId,
};

/// What a disk needs of its store.
#[derive(Clone)]
pub struct Membership {
    /// Where the tables are.
    pub metadata: Metadata,
    /// Whose they are.
    pub identity: Identity,
    /// The way to other disks, from which it copies.
    pub connector: Arc<dyn Connector>,
}

/// The bytes that come with a request.
pub(crate) enum Body {
    Plain(Payload),
    /// An object, which was received straight into its file's frames.
    Framed(Draft),
}

impl Body {
    fn plain(self) -> Result<Bytes> {
        match self {
            Self::Plain(payload) => Ok(payload.into()),
            Self::Framed(_) => Err(Error::invalid("only an object comes in frames")),
        }
    }
}

pub(crate) struct Holder {
    pub(crate) id: DiskId,
    start: u64,
    medium: Medium,
    site: Site,
    shelf: Shelf,
    reads: Reads,
    /// The length of the objects that are being received or written.
    incoming_bytes: AtomicU64,
    /// As it is on the medium.
    label: Mutex<Label>,
    marking: tokio::sync::Mutex<()>,
    shared_check: SharedCheck,
    /// Whether something has not read back as it was written. From then on everything is read back.
    has_miswritten: AtomicBool,
    /// Whether another machine's disk has seen one of its marks, since it was last without a proof.
    is_vouched_for: AtomicBool,
    /// The store to which it has proved its age.
    proved: Mutex<Option<Membership>>,
    volumes: Mutex<BTreeMap<VolumeId, Arc<Volume>>>,
    /// Every change of the medium holds this, so that none is under way when another holder gets it.
    is_retired: RwLock<bool>,
}

#[tessera_runtime::boxed]
impl Holder {
    /// The holder of a medium that has a label.
    pub(crate) async fn open(medium: Medium, site: Site) -> Result<Option<Arc<Self>>> {
        let Some(label) = Label::load(&medium).await? else { return Ok(None) };
        let volumes = Mutex::new(Volume::load_all(&medium, label.store).await?);
        let (id, label) = (label.id, Mutex::new(label));
        let shelf = Shelf::new(medium.bucket.clone(), &id.to_string());
        let (marking, shared_check, has_miswritten, is_vouched_for, proved, is_retired) =
            Default::default();
        Ok(Some(Arc::new(Self {
            id,
            start: tessera_runtime::random(),
            medium,
            site,
            shelf,
            reads: Reads::default(),
            incoming_bytes: AtomicU64::new(0),
            label,
            marking,
            shared_check,
            has_miswritten,
            is_vouched_for,
            proved,
            volumes,
            is_retired,
        })))
    }

    /// Waits for the changes that are under way, and allows no more.
    pub(crate) async fn retire(&self) {
        self.forget_proof();
        *self.is_retired.write().await = true;
    }

    pub(crate) fn forget_proof(&self) {
        *self.proved.lock() = None;
        self.is_vouched_for.store(false, SeqCst);
        self.volumes.lock().values().for_each(|it| it.is_followed.store(false, SeqCst));
    }

    pub(crate) fn describe(&self) -> Description {
        let proved_epoch = self.proved.lock().as_ref().map(|it| it.identity.epoch);
        let Label { store, last, .. } = *self.label.lock();
        let epoch = proved_epoch.unwrap_or(last.epoch);
        Description {
            id: self.id,
            store,
            epoch,
            marks: if last.epoch == epoch { last.count } else { 0 },
            site: self.site.clone(),
            space: self.medium.space(),
            is_proved: proved_epoch.is_some(),
            start: self.start,
        }
    }

    pub(crate) async fn answer(
        self: Arc<Self>,
        request: Request,
        body: Body,
        sender: Sender,
    ) -> Result<(Reply, Payload)> {
        let reply = match request {
            Request::Get { may_decline: true, .. } if self.reads.are_behind() => {
                return Err(Error::Busy);
            }
            Request::Get { may_decline: true, name, range, .. }
                if self.reads.is_repeated(&name, &range) =>
            {
                return Err(Error::Popular);
            }
            Request::Get { volume, name, range, .. } => {
                return Ok((Reply::Done, self.get(volume, &name, range).await?));
            }
            Request::Put { volume, name, summary, is_read_back, may_use_reserve, .. } => {
                let put = self.change(move |it| async move {
                    let put = it.put(volume, &name, (body, summary), is_read_back, sender);
                    if may_use_reserve { Reserve::open_to(put).await } else { put.await }
                });
                Reply::Fill(put.await?)
            }
            Request::Inspect { may_decline: true, .. } if self.reads.are_behind() => {
                return Err(Error::Busy);
            }
            Request::Load { volume } => Reply::Load(self.load(volume)?),
            Request::Inspect { volume, name, .. } => {
                self.inspect(volume, &name, &body.plain()?).await?;
                Reply::Done
            }
            Request::Stamp { volume, name } => Reply::Summary(self.stamp(volume, &name).await?),
            Request::Verify { volume, name } => Reply::Summary(self.verify(volume, &name).await?),
            Request::Delete { volume, name } => {
                self.change(move |it| async move { it.delete(volume, &name).await }).await?;
                Reply::Done
            }
            Request::List { volume, prefix } => Reply::Listing(self.list(volume, &prefix).await?),
            Request::Follow { volume, erases } => Reply::Record(
                self.change(move |it| async move { it.obey(volume, erases).await }).await?,
            ),
            Request::Mend { volume, name } => Reply::Mended(
                self.change(move |it| async move { it.mend(volume, &name).await }).await?,
            ),
            Request::Describe => {
                self.check_label().await?;
                Reply::Description(self.describe())
            }
            Request::Volumes => Reply::Records(self.records()),
            Request::Inventory { volume, prefix } => {
                let listing = self.files(volume, &prefix).await?;
                self.check_label().await.map(|()| Reply::Listing(listing))?
            }
            Request::AskPlace => {
                let answer = self.change(move |it| async move {
                    let is_proved = it.proved.lock().is_some();
                    let answer = it.shelf.answer(body.plain()?, sender, is_proved).await;
                    it.check_label_with_others().await.map(|()| answer)
                });
                return Ok((Reply::Done, answer.await?.into()));
            }
            Request::HastenMark => Reply::Done,
            Request::Recall { disk } => Reply::Recalled(self.membership()?.recall(disk).await?),
        };
        Ok((reply, Payload::new()))
    }

    fn membership(&self) -> Result<Membership> {
        self.proved.lock().clone().ok_or_else(|| Error::unavailable("it has yet to prove its age"))
    }

    /// Runs a change of the medium to its end, even if the caller goes away. A write that was dropped
    /// could land at any later time, when its locks no longer protect it.
    async fn change<T: Send + 'static, F: Future<Output = Result<T>> + Send>(
        self: &Arc<Self>,
        work: impl FnOnce(Arc<Self>) -> F + Send + 'static,
    ) -> Result<T> {
        let holder = self.clone();
        let task = tokio::spawn(async move {
            let is_retired = holder.is_retired.read().await;
            match *is_retired {
                true => Err(Error::NoSuchDisk { disk: holder.id }),
                false => work(holder.clone()).await,
            }
        });
        task.await.map_err(Error::unavailable)?
    }
}
