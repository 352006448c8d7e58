//! Shelves in memory, behind links that a test can cut, freeze or make unreliable.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tessera_objects::{Bucket, Error, MemoryBucket, Result};
use tessera_places::{LocalDirectory, Member, PlaceLink, PlacesBucket, Sender, Shelf};
use tessera_runtime::random;
use tokio::time::sleep;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum State {
    Up,
    Down,
    Frozen,
    /// A request takes ten seconds to arrive.
    Slow,
    /// It takes a tenth of a second.
    Far,
    /// Requests and answers are lost, or are late by up to a minute.
    Unreliable,
}

pub(crate) struct Disk {
    pub(crate) files: Arc<dyn Bucket>,
    shelf: Mutex<Shelf>,
    pub(crate) state: Mutex<State>,
    pub(crate) is_proved: AtomicBool,
    /// For whom it takes its callers.
    pub(crate) sender: Mutex<Sender>,
}

impl Disk {
    pub(crate) fn restart(&self) {
        *self.shelf.lock() = Shelf::new(self.files.clone(), "disk");
    }

    pub(crate) async fn entries(&self) -> Vec<String> {
        self.files
            .list("places/disk/entries/")
            .map_ok(|(name, _)| name)
            .try_collect()
            .await
            .unwrap()
    }
}

struct Link(Arc<Disk>);

#[tessera_runtime::boxed]
impl PlaceLink for Link {
    async fn ask(&self, request: Bytes) -> Result<Bytes> {
        let (disk, state) = (self.0.clone(), *self.0.state.lock());
        let lost = || Err(Error::Unavailable { cause: "the connection broke".into() });
        let answer = async move {
            let (shelf, sender) = (disk.shelf.lock().clone(), *disk.sender.lock());
            shelf.answer(request, sender, disk.is_proved.load(SeqCst)).await
        };
        match state {
            State::Up => Ok(answer.await),
            State::Down => lost(),
            State::Frozen => std::future::pending().await,
            State::Slow | State::Far => {
                sleep(Duration::from_millis(if state == State::Far { 100 } else { 10_000 })).await;
                Ok(answer.await)
            }
            State::Unreliable => {
                let delay = || match random::<u8>() % 16 {
                    0 => Duration::from_millis(random::<u64>() % 60_000),
                    1..4 => Duration::from_millis(random::<u64>() % 1000),
                    _ => Duration::from_millis(random::<u64>() % 10),
                };
                let (there, back, fate) = (delay(), delay(), random::<u8>() % 16);
                if fate == 0 {
                    return lost();
                }
                let delivery = tokio::spawn(async move {
                    sleep(there).await;
                    answer.await
                });
                if fate == 1 {
                    return lost();
                }
                let answer = delivery.await.unwrap();
                sleep(back).await;
                Ok(answer)
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct Cluster {
    pub(crate) disks: Vec<Arc<Disk>>,
    pub(crate) directory: Arc<LocalDirectory>,
}

impl Cluster {
    /// Eight disks, of which the first `places` are the list.
    pub(crate) async fn new(places: usize) -> Self {
        Self::without_a_list().with_places(places).await
    }

    pub(crate) fn without_a_list() -> Self {
        Self::of((0..8).map(|_| Arc::new(MemoryBucket::default()) as _))
    }

    pub(crate) async fn on(buckets: impl Iterator<Item = Arc<dyn Bucket>>, places: usize) -> Self {
        Self::of(buckets).with_places(places).await
    }

    fn of(buckets: impl Iterator<Item = Arc<dyn Bucket>>) -> Self {
        let disks = Vec::from_iter(buckets.map(|files| {
            let (shelf, state) = (Shelf::new(files.clone(), "disk").into(), State::Up.into());
            Arc::new(Disk {
                files,
                shelf,
                state,
                is_proved: true.into(),
                sender: Sender::Deleter.into(),
            })
        }));
        Self { directory: directory(&disks), disks }
    }

    async fn with_places(self, places: usize) -> Self {
        self.client().change(members(0..places)).await.unwrap();
        self
    }

    /// The same disks, for a store with another etcd.
    pub(crate) fn with_another_directory(&self) -> Self {
        Self { disks: self.disks.clone(), directory: directory(&self.disks) }
    }

    pub(crate) fn client(&self) -> PlacesBucket {
        PlacesBucket::new(self.directory.clone())
    }

    pub(crate) fn take_callers_for(&self, sender: Sender) {
        self.disks.iter().for_each(|disk| *disk.sender.lock() = sender);
    }

    pub(crate) fn set(&self, disks: impl IntoIterator<Item = usize>, state: State) {
        disks.into_iter().for_each(|disk| *self.disks[disk].state.lock() = state);
    }
}

fn directory(disks: &[Arc<Disk>]) -> Arc<LocalDirectory> {
    let disks = disks.to_vec();
    Arc::new(LocalDirectory::new(move |member| {
        Arc::new(Link(disks[member.disk.parse::<usize>().unwrap()].clone()))
    }))
}

pub(crate) fn members(disks: impl IntoIterator<Item = usize>) -> Vec<Member> {
    let member = |disk: usize| Member {
        disk: disk.to_string(),
        machine: format!("machine-{disk}"),
        zone: String::new(),
        url: String::new(),
    };
    disks.into_iter().map(member).collect()
}

pub(crate) async fn put(bucket: &dyn Bucket, name: &str, text: &str) -> Result<()> {
    bucket.put(name, text.to_owned().into()).await
}

pub(crate) async fn get(bucket: &dyn Bucket, name: &str) -> Result<Option<String>> {
    match bucket.get(name, 0..u64::MAX).await {
        Err(Error::NotFound { .. }) => Ok(None),
        read => read.map(|it| Some(String::from_utf8(it.into()).unwrap())),
    }
}
