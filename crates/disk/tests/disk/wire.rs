//! The server's keys and limits.

use std::sync::Arc;

use bytes::Bytes;
use tessera_disk::*;
use tessera_objects::Bucket;
use tessera_places::{LocalDirectory, Member, PlaceLink, PlacesBucket};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::*;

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

struct Place(Arc<dyn Disk>);

#[tessera_runtime::boxed]
impl PlaceLink for Place {
    async fn ask(&self, request: Bytes) -> tessera_objects::Result<Bytes> {
        Ok(self.0.ask_place(request).await.unwrap())
    }
}

#[tokio::test]
async fn the_first_key_adds_to_logs_and_backups_and_takes_nothing_from_them() {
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
        for _ in 0..2 {
            gateway.put(name, "kept".into()).await.unwrap();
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
    first.read_exact(&mut [0; 48]).await.unwrap();
    assert_eq!(connect().await.unwrap().read(&mut [0]).await.unwrap(), 0);
    first.write_all(&[b'x'; 96]).await.unwrap();
    let mut rest = Vec::new();
    first.read_to_end(&mut rest).await.unwrap();
    assert_eq!(rest, [0; 33]);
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
