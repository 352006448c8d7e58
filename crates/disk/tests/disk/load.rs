//! Writes and inspections at a disk that has other work.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::BoxStream;
use tessera_disk::*;
use tessera_objects::{Bucket, MemoryBucket, Payload};
use tessera_places::{LocalDirectory, Member, PlacesBucket};
use tessera_runtime::headway::Headway;
use tessera_runtime::phase::Timer;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use crate::rig::*;
use crate::wire::Place;

const MIB: usize = 1 << 20;

/// Never ends a read or a write of an object whose name has `stuck` in it, and counts those. One with `slow` takes 300 ms.
struct Sticking(MemoryBucket, Semaphore);

impl Sticking {
    async fn stick(&self, name: &str) {
        if name.contains("slow") {
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
        if name.contains("stuck") {
            self.1.add_permits(1);
            std::future::pending().await
        }
    }

    async fn until_stuck(&self, calls: u32) {
        self.1.acquire_many(calls).await.unwrap().forget();
    }
}

#[tessera_runtime::boxed]
impl Bucket for Sticking {
    async fn put(&self, name: &str, payload: Payload) -> tessera_objects::Result<()> {
        self.stick(name).await;
        self.0.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> tessera_objects::Result<Bytes> {
        self.stick(name).await;
        self.0.get(name, range).await
    }

    async fn stamp(&self, name: &str) -> tessera_objects::Result<String> {
        self.0.stamp(name).await
    }

    async fn delete(&self, name: &str) -> tessera_objects::Result<()> {
        self.0.delete(name).await
    }

    fn list(&self, prefix: &str) -> BoxStream<'static, tessera_objects::Result<(String, u64)>> {
        self.0.list(prefix)
    }
}

async fn rig() -> (Rig, Arc<Sticking>) {
    let mut rig = Rig::in_memory().await;
    let files = Arc::new(Sticking(MemoryBucket::default(), Semaphore::new(0)));
    rig.bays[0] = rig.memory.start(site(0), Medium::roomy(files.clone())).await.unwrap();
    rig.prove(0).await.unwrap();
    (rig, files)
}

/// The first two disks, as a gateway reaches them: over the wire, and without the second key.
async fn served_with(rig: &Rig, memory_bytes: u64) -> [Arc<dyn Disk>; 2] {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let settings = ServerSettings { memory_bytes, ..server_settings() };
    tokio::spawn(Server::new(&rig.bays[..2], settings).serve(listener));
    let connector = WireConnector::new(ClientSettings { delete_key: None, ..client_settings() });
    [0, 1].map(|number| {
        let mut record = rig.record(number);
        record.site.address = address.clone();
        connector.as_ref().unwrap().connect(&record)
    })
}

async fn served(rig: &Rig) -> Arc<dyn Disk> {
    served_with(rig, server_settings().memory_bytes).await[0].clone()
}

async fn until_it_expects(disk: &dyn Disk, write_bytes: usize) {
    while disk.load(None).await.unwrap().write_bytes != write_bytes as u64 {}
}

async fn beside(stuck: impl Future, test: impl Future<Output = ()>) {
    tokio::select! {
        biased;
        _ = stuck => unreachable!(),
        () = test => {}
    }
}

#[tokio::test]
async fn a_write_does_not_wait_in_the_line_of_reads() {
    let (rig, files) = rig().await;
    let (volume, disk) = (rig.volume().await, served(&rig).await);
    beside(join_all((0..40).map(|_| disk.get(volume, "stuck", 0..9))), async {
        files.until_stuck(32).await;
        disk.put(volume, "a", object(5)).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_disk_that_hangs_leaves_memory_for_its_neighbour_and_for_the_logs() {
    let (rig, files) = rig().await;
    let (volume, [hanging, neighbour]) = (rig.volume().await, served_with(&rig, 8 << 20).await);
    let writes = join_all((0..8).map(|_| hanging.put(volume, "stuck", object(2 * MIB))));
    let reads = join_all((0..8).map(|_| hanging.get(volume, "stuck", 0..4 << 20)));
    beside(futures::future::join(writes, reads), async {
        files.until_stuck(2).await;
        until_it_expects(&*hanging, 16 * MIB).await;
        neighbour.put(volume, "a", object(3 * MIB)).await.unwrap();
        assert!(neighbour.get(volume, "a", 0..4 << 20).await.unwrap() == content(3 * MIB));
        hanging.ask_place(content(MIB)).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn a_write_in_the_queue_makes_headway_and_is_dropped_when_its_caller_leaves() {
    let (rig, files) = rig().await;
    let (volume, [disk, _]) = (rig.volume().await, served_with(&rig, 1 << 30).await);
    let second = Headway::default();
    beside(disk.put(volume, "stuck", object(64 * MIB)), async {
        files.until_stuck(1).await;
        beside(second.watch(disk.put(volume, "a", object(8 * MIB))), async {
            while second.last().is_none() {
                disk.load(None).await.unwrap();
            }
        })
        .await;
        until_it_expects(&*disk, 64 * MIB).await;
        assert!(matches!(disk.stamp(volume, "a").await, Err(Error::NotFound { .. })));
    })
    .await;
}

#[tokio::test]
async fn a_disk_tells_of_the_writes_that_it_has_under_way_and_of_a_seal() {
    let (rig, files) = rig().await;
    let (volume, sealed, disk) = (rig.volume().await, rig.volume().await, served(&rig).await);
    rig.change(sealed, |it| it.is_sealed = true).await;
    disk.follow(sealed).await.unwrap();
    assert_eq!(disk.load(Some(volume)).await, Ok(Load::default()));
    assert!(disk.load(Some(sealed)).await.unwrap().is_sealed);
    disk.put(volume, "a", object(5)).await.unwrap();
    // The answer goes before the server is done with a call, but a connection's next call comes after.
    assert_eq!(disk.load(None).await, Ok(Load::default()));
    beside(disk.put(volume, "stuck", object(700)), async {
        files.until_stuck(1).await;
        assert_eq!(disk.load(None).await.unwrap().write_bytes, 700);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_is_behind_with_its_reads_says_so_and_declines_an_inspection_if_it_may() {
    let (rig, _) = rig().await;
    let (volume, disk) = (rig.volume().await, rig.disk(0));
    let is_declined =
        async |may| disk.inspect(volume, "a", Bytes::new(), may).await == Err(Error::Busy);
    assert!(!is_declined(true).await);
    beside(disk.get(volume, "stuck", 0..9), async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        assert!(is_declined(true).await && !is_declined(false).await);
        assert!(disk.load(None).await.unwrap().is_behind_with_reads);
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn writes_to_the_logs_take_a_limited_number_of_threads_and_hold_up_no_read_of_a_claim() {
    let (rig, files) = rig().await;
    let disks = [0, 1, 2].map(|it| rig.disk(it));
    let logs = PlacesBucket::new(Arc::new(LocalDirectory::new(move |member| {
        Arc::new(Place(disks[member.disk.parse::<usize>().unwrap()].clone()))
    })));
    let member = |number: usize| {
        let (disk, machine) = (number.to_string(), number.to_string());
        Member { disk, machine, zone: String::new(), url: String::new() }
    };
    logs.change((0..3).map(member).collect()).await.unwrap();
    logs.put("claim", Payload::new()).await.unwrap();
    let names = Vec::from_iter((0..200).map(|number| format!("stuck-{number}")));
    beside(join_all(names.iter().map(|name| logs.put(name, Payload::new()))), async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(files.1.available_permits(), 96);
        // Without the answer of the third disk, it would wait for that a little.
        let began = tokio::time::Instant::now();
        logs.get("claim", 0..1).await.unwrap();
        assert_eq!(began.elapsed(), Duration::ZERO);
    })
    .await;
}

#[tokio::test]
async fn a_write_in_the_background_waits_after_a_slow_read() {
    let (rig, _) = rig().await;
    let (volume, disk) = (rig.volume().await, served(&rig).await);
    rig.write(volume, "slow", 5).await;
    let began = std::time::Instant::now();
    disk.get(volume, "slow", 0..5).await.unwrap();
    disk.put(volume, "a", object(5)).await.unwrap();
    assert!(began.elapsed() >= Duration::from_millis(1300));
}

/// Fails each write that would give way.
struct Pressed;

#[tessera_runtime::boxed]
impl Line for Pressed {
    async fn call(&self, request: Request, _: Payload) -> Result<(Reply, Payload)> {
        match request {
            Request::Put { gives_way: false, .. } => {
                Ok((Reply::Fill(Fill::default()), Payload::new()))
            }
            _ => Err(Error::Busy),
        }
    }
}

#[tokio::test]
async fn the_write_of_a_request_gives_no_way() {
    let put = || Pressed.put(VolumeId::new(0), "a", object(5));
    assert_eq!(put().await, Err(Error::Busy));
    Timer::start().scope(put()).await.unwrap();
}
