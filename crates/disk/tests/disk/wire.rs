//! The server's keys and limits.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use tessera_disk::*;
use tessera_objects::{Bucket, MemoryBucket, Payload};
use tessera_places::{LocalDirectory, Member, PlaceLink, PlacesBucket};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::rig::*;

const PROTOCOL: &[u8; 16] = b"tessera-disk/1\r\n";

#[tokio::test]
async fn reading_takes_the_first_key_and_deleting_or_replacing_both() {
    let rig = Rig::over_the_wire(server_settings(), client_settings()).await;
    let (volume, wrong) = (rig.volume().await, Key::new("some other key altogether").unwrap());
    rig.write(volume, "a", 5).await;
    let with = |settings| WireConnector::new(settings).unwrap();

    let stranger = with(ClientSettings { key: wrong.clone(), ..client_settings() });
    let read = stranger.connect(&rig.record(0)).get(volume, "a", 0..9).await;
    assert!(matches!(read, Err(Error::Denied { .. })));
    assert!(matches!(
        stranger.disks_at(&rig.record(0).site.address).await,
        Err(Error::Denied { .. })
    ));
    for delete_key in [None, Some(wrong), Some(client_settings().key)] {
        let reader = with(ClientSettings { delete_key, ..client_settings() });
        let disk = reader.connect(&rig.record(0));
        assert!(matches!(disk.delete(volume, "a").await, Err(Error::Denied { .. })));
        assert!(matches!(disk.put(volume, "a", object(4)).await, Err(Error::Denied { .. })));
        disk.put(volume, "a", object(5)).await.unwrap();
        disk.put(volume, "b", object(4)).await.unwrap();
        assert_eq!(disk.get(volume, "a", 0..9).await, Ok(content(5)));
        assert_eq!(reader.disks_at(&rig.record(0).site.address).await.unwrap().len(), 4);
    }
    assert!(Key::new("short").is_err());
}

pub(crate) struct Place(pub(crate) Arc<dyn Disk>);

#[tessera_runtime::boxed]
impl PlaceLink for Place {
    async fn ask(&self, request: Bytes) -> tessera_objects::Result<Bytes> {
        Ok(self.0.ask_place(request).await.unwrap())
    }
}

#[tokio::test]
async fn the_first_key_adds_to_logs_but_not_to_backups_and_takes_nothing_from_them() {
    let rig = Rig::over_the_wire(server_settings(), client_settings()).await;
    let members = |numbers: [usize; 3]| {
        Vec::from_iter(numbers.map(|number| {
            let (disk, machine) = (number.to_string(), number.to_string());
            Member { disk, machine, zone: String::new(), url: String::new() }
        }))
    };
    let [gateway, worker] = [None, client_settings().delete_key].map(|delete_key| {
        let connector = WireConnector::new(ClientSettings { delete_key, ..client_settings() });
        let disks = [0, 1, 2, 3].map(|it| connector.as_ref().unwrap().connect(&rig.record(it)));
        PlacesBucket::new(Arc::new(LocalDirectory::new(move |member| {
            Arc::new(Place(disks[member.disk.parse::<usize>().unwrap()].clone()))
        })))
    });
    worker.known_list(Some(gateway.change(members([0, 1, 2])).await.unwrap()));
    let is_denied = |error: tessera_objects::Error| error.to_string().contains("DELETE_KEY");
    for name in ["markers/backups/1", "markers/backup-parts/1.0", "markers/files/1", "deletions/1"]
    {
        let is_backup = name.contains("backup");
        for _ in 0..2 {
            assert_eq!(
                gateway.put(name, "kept".into()).await.err().map(is_denied),
                is_backup.then_some(true)
            );
        }
        if is_backup {
            assert!(worker.get(name, 0..9).await.is_err());
            worker.put(name, "kept".into()).await.unwrap();
        }
        assert!(gateway.put(name, "gone".into()).await.is_err_and(is_denied));
        assert!(gateway.delete(name).await.is_err_and(is_denied));
        assert_eq!(worker.get(name, 0..9).await.unwrap(), "kept");
    }
    for (name, may_remove) in [("markers/revocations/a", false), ("markers/spare/1", true)] {
        for note in ["one", "two"] {
            gateway.put(name, note.into()).await.unwrap();
        }
        assert_eq!(gateway.delete(name).await.is_ok(), may_remove);
    }
    assert!(gateway.change(members([1, 2, 3])).await.is_err_and(is_denied));
    worker.delete("markers/backups/1").await.unwrap();
    assert!(gateway.get("markers/backups/1", 0..9).await.is_err());
    gateway.put("markers/files/2", "open".into()).await.unwrap();
}

#[tokio::test]
async fn connections_past_the_limit_and_those_without_a_key_are_closed() {
    let server = ServerSettings { max_connections: 1, ..server_settings() };
    let rig = Rig::over_the_wire(server, client_settings()).await;
    let address = rig.record(0).site.address;
    let connect = || TcpStream::connect(authority_of(&address).unwrap().1);
    let mut first = connect().await.unwrap();
    assert_eq!(connect().await.unwrap().read(&mut [0]).await.unwrap(), 0);
    first.write_all(&[&PROTOCOL[..], &[0; 66]].concat()).await.unwrap();
    let mut rest = Vec::new();
    first.read_to_end(&mut rest).await.unwrap();
    assert_eq!(rest, [&PROTOCOL[..], &[0; 64]].concat());
}

/// The first bytes that a node sends on a new connection for this call, before it has heard any.
async fn opening_of<T>(rig: &Rig, call: impl AsyncFnOnce(Arc<dyn Disk>) -> T) -> Vec<u8> {
    let (listener, mut record) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), rig.record(0));
    record.site.address = listener.local_addr().unwrap().to_string();
    let overhear = async {
        let (mut stream, mut opening) = (listener.accept().await.unwrap().0, vec![0; 50]);
        stream.read_exact(&mut opening).await.unwrap();
        opening.resize(50 + usize::from(u16::from_be_bytes([opening[48], opening[49]])) + 32, 0);
        stream.read_exact(&mut opening[50..]).await.unwrap();
        opening
    };
    let disk = WireConnector::new(client_settings()).unwrap().connect(&record);
    tokio::join!(call(disk), overhear).1
}

#[tokio::test]
async fn an_opening_fetches_its_own_read_at_once_and_gives_no_other_right() {
    let rig = Rig::over_the_wire(server_settings(), client_settings()).await;
    let (volume, address) = (rig.volume().await, rig.record(0).site.address);
    rig.write(volume, "a", 50).await;
    // What the server sends to someone who has only these bytes, and no key.
    let heard = async |opening: &[u8]| {
        let mut stream = TcpStream::connect(authority_of(&address).unwrap().1).await.unwrap();
        stream.write_all(opening).await.unwrap();
        stream.shutdown().await.unwrap();
        let mut heard = Vec::new();
        stream.read_to_end(&mut heard).await.ok();
        heard
    };
    let read = opening_of(&rig, async |disk| disk.get(volume, "a", 0..50).await).await;
    assert!(heard(&read).await.ends_with(&content(50)));
    for place in 0..read.len() {
        let mut changed = read.clone();
        changed[place] ^= 1;
        assert!(heard(&changed).await.len() <= 80, "{place}");
    }
    let delete = opening_of(&rig, async |disk| disk.delete(volume, "a").await).await;
    assert_eq!(heard(&[&delete[..], &[0; 64]].concat()).await.len(), 80);
    assert_eq!(rig.disk(0).get(volume, "a", 0..50).await, Ok(content(50)));
}

/// Each read of an object takes a second, and is counted.
#[derive(Default)]
struct Slow(MemoryBucket, AtomicUsize);

#[tessera_runtime::boxed]
impl Bucket for Slow {
    async fn put(&self, name: &str, payload: Payload) -> tessera_objects::Result<()> {
        self.0.put(name, payload).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> tessera_objects::Result<Bytes> {
        if name.ends_with("slow") {
            self.1.fetch_add(1, Relaxed);
            sleep(Duration::from_secs(1)).await;
        }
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

#[tokio::test]
async fn a_full_line_declines_offers_at_once_and_drops_the_reads_of_those_who_have_left() {
    let (mut rig, medium) = (Rig::in_memory().await, Arc::new(Slow::default()));
    rig.bays[0] = rig.memory.start(site(0), Medium::roomy(medium.clone())).await.unwrap();
    rig.prove(0).await.unwrap();
    let volume = rig.volume().await;
    rig.write(volume, "slow", 50).await;
    let read = opening_of(&rig, async |disk| disk.get(volume, "slow", 0..50).await).await;
    let offer = opening_of(&rig, async |it| it.offer_get(volume, "slow", 0..50, true).await).await;
    tokio::time::pause();
    medium.1.store(0, Relaxed);
    let server = Server::new(&rig.bays, server_settings());
    let connect = async |opening: &[u8]| {
        let ((mut ours, theirs), server) = (tokio::io::duplex(4096), server.clone());
        tokio::spawn(async move { server.converse(theirs).await });
        ours.write_all(opening).await.unwrap();
        ours.read_exact(&mut [0; 80]).await.unwrap();
        ours.write_all(&[0; 64]).await.unwrap();
        ours
    };
    let mut callers = Vec::new();
    for _ in 0..100 {
        callers.push(connect(&read).await);
    }
    let (began, mut heard) = (tokio::time::Instant::now(), Vec::new());
    connect(&offer).await.read_to_end(&mut heard).await.unwrap();
    assert!(began.elapsed().is_zero() && !heard.ends_with(&content(50)));

    let mut last = callers.pop().unwrap();
    drop(callers);
    last.read_to_end(&mut heard).await.unwrap();
    assert!(heard.ends_with(&content(50)));
    assert_eq!(medium.1.load(Relaxed), 32 + 1);
}

#[tokio::test]
async fn an_object_past_the_limit_is_refused() {
    let rig = Rig::over_the_wire(server_settings(), client_settings()).await;
    let huge = Object::new(vec![0; MAX_OBJECT_BYTES + 1].into());
    let outcome = rig.disk(0).put(rig.volume().await, "a", huge).await;
    assert!(matches!(outcome, Err(Error::Invalid { .. })));
}

#[tokio::test]
async fn a_kept_connection_to_a_server_that_has_restarted_costs_no_failure() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let connector = WireConnector::new(client_settings()).unwrap();
    for _ in 0..2 {
        let server: Arc<Server> = Server::new(&[], server_settings());
        let listener = TcpListener::from_std(listener.try_clone().unwrap()).unwrap();
        let serving = tokio::spawn(server.serve(listener));
        assert_eq!(connector.disks_at(&address).await, Ok(vec![]));
        serving.abort();
        serving.await.unwrap_err();
    }
}

#[tokio::test]
async fn only_a_server_without_an_idle_connection_takes_time_to_connect() {
    let rig = Rig::over_the_wire(server_settings(), client_settings()).await;
    let (connector, called) = (WireConnector::new(client_settings()).unwrap(), rig.record(0));
    connector.connect(&called).describe().await.unwrap();
    assert!(connector.time_to_connect(&called).is_zero());
    assert!(!connector.time_to_connect(&DiskRecord { site: site(1), ..called }).is_zero());
}
