//! What a disk server is sent by someone who has its first key and not its second.
//!
//! An input is a series of pieces, each after its length in two bytes, which are heads and bodies in turn.
//! No search would find a checksum or a signature, so this file adds those, by its own reading of the protocol.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tessera_chunking::Hash;
use tessera_disk::{
    Bay, Connector, Disk, DiskId, DiskRecord, Key, MemoryDisks, Object, Request, Server,
    ServerSettings, VolumeId, VolumeRecord,
};
use tessera_formats::{Inspection, Pack, PackBuilder, checksum};
use tessera_metadata::{Identity, Metadata};
use tessera_objects::Bucket;
use tessera_places::{LocalDirectory, Member, PlaceLink, PlacesBucket};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};

use crate::requests::simulate;
use crate::{Target, memory};

pub(crate) const WIRE: Target = Target { name: "disk", seeds: calls, run: serve };

const KEY: &str = "the first key of all";
const BACKUP: &str = "markers/backups/1";

/// Three disks, of which the first has a pack, and all have a backup. Each simulation makes the same.
struct Site {
    bay: Arc<Bay>,
    disk: Arc<dyn Disk>,
    volume: VolumeId,
    places: PlacesBucket,
    /// That of the first disk.
    asked: Asked,
}

/// The requests that a place has been sent.
type Asked = Arc<Mutex<Vec<Bytes>>>;

/// A false list may name a disk that there is not.
struct Place(Option<(Arc<dyn Disk>, Asked)>);

#[tessera_runtime::boxed]
impl PlaceLink for Place {
    async fn ask(&self, request: Bytes) -> tessera_objects::Result<Bytes> {
        let unknown = || tessera_objects::Error::Unavailable { cause: "no such disk".into() };
        let (disk, asked) = self.0.as_ref().ok_or_else(unknown)?;
        asked.lock().push(request.clone());
        Ok(disk.ask_place(request).await.unwrap())
    }
}

fn pack() -> Pack {
    let mut builder = PackBuilder::new();
    for plain in [&b"weights"[..], &[7; 900]] {
        builder.push(Hash::of_chunk(plain), plain);
    }
    builder.finish()
}

impl Site {
    async fn new() -> Self {
        let (metadata, memory) = (Metadata::in_memory(1), MemoryDisks::default());
        let (identity, mut bays) = (Identity { store: 7, epoch: 0, partitions: 1 }, Vec::new());
        for machine in ["0", "1", "2"] {
            bays.push(memory.add(&metadata, identity, machine, "").await.unwrap());
        }
        let ids: [DiskId; 3] = std::array::from_fn(|it| bays[it].id().unwrap());
        let record =
            |it: usize| DiskRecord { site: bays[it].site().clone(), ..DiskRecord::new(ids[it]) };
        let (disks, volume) =
            ([0, 1, 2].map(|it| memory.connect(&record(it))), VolumeRecord::new(0, ids));
        metadata.put(&VolumeRecord::key(&metadata, volume.id), &volume).await.unwrap();
        let (disk, notes) = (disks[0].clone(), [(); 3].map(|()| Asked::default()));
        disk.put(volume.id, "a", Object::new(pack().object().into())).await.unwrap();

        let asked = notes[0].clone();
        let places = PlacesBucket::new(Arc::new(LocalDirectory::new(move |member| {
            let number = ["0", "1", "2"].iter().position(|it| *it == member.disk);
            Arc::new(Place(number.map(|it| (disks[it].clone(), notes[it].clone()))))
        })));
        let members = ["0", "1", "2"].map(|it| Member {
            disk: it.into(),
            machine: it.into(),
            zone: String::new(),
            url: String::new(),
        });
        places.change(members.into()).await.unwrap();
        places.put(BACKUP, "kept".into()).await.unwrap();
        Self { bay: bays.swap_remove(0), disk, volume: volume.id, places, asked }
    }
}

fn calls() -> Vec<Vec<u8>> {
    simulate(async {
        let Site { bay, volume, places, asked, .. } = Site::new().await;
        places.delete(BACKUP).await.unwrap();
        places.scrub().await.unwrap();
        let (name, prefix) = (String::from("a"), String::new());
        let summary = Object::new("new".into()).summary();
        let put = |name: &str| Request::Put {
            volume,
            name: name.into(),
            summary,
            is_read_back: true,
            may_use_reserve: false,
            gives_way: false,
        };
        let with_bodies = [
            (put("a"), "new".into()),
            (put("b"), "new".into()),
            (
                Request::Inspect { volume, name: name.clone(), may_decline: true },
                Inspection::write(pack().table.entries()),
            ),
        ];
        let others = [
            Request::Get { volume, name: name.clone(), range: 3..u64::MAX, may_decline: true },
            Request::Verify { volume, name: name.clone() },
            Request::Delete { volume, name: name.clone() },
            Request::Mend { volume, name },
            Request::List { volume, prefix: prefix.clone() },
            Request::Inventory { volume, prefix },
            Request::Follow { volume, erases: None },
            Request::Load { volume: Some(volume) },
        ];
        let of_places =
            Vec::from_iter(asked.lock().iter().map(|it| (Request::AskPlace, it.clone())));
        let all =
            with_bodies.into_iter().chain(others.map(|it| (it, Bytes::new()))).chain(of_places);
        let spell = |(request, body): (Request, Bytes)| {
            let head = postcard::to_stdvec(&(0_u8, bay.id().unwrap(), request)).unwrap();
            let length = |piece: &[u8]| (piece.len() as u16).to_le_bytes();
            [&length(&head), &head[..], &length(&body), &body].concat()
        };
        all.map(spell).collect()
    })
}

async fn greet(stream: &mut DuplexStream) {
    let key = blake3::derive_key("tessera disk key 1", KEY.as_bytes());
    let sign = |parts: &[&[u8]]| <[u8; 32]>::from(blake3::keyed_hash(&key, &parts.concat()));
    let (ours, mut reply) = ([1; 32], [0; 80]);
    let opening = [b"tessera-disk/1\r\n", &ours[..], &[0; 2], &sign(&[b"open\0", &ours])];
    stream.write_all(&opening.concat()).await.unwrap();
    stream.read_exact(&mut reply).await.unwrap();
    stream.write_all(&[sign(&[b"use\0", &ours, &reply[16..48]]), [0; 32]].concat()).await.unwrap();
}

fn messages(mut input: &[u8]) -> Vec<u8> {
    let mut next_piece = || {
        let (length, rest) = input.split_first_chunk()?;
        let piece;
        (piece, input) = rest.split_at(rest.len().min(u16::from_le_bytes(*length).into()));
        Some(piece)
    };
    let mut all = Vec::new();
    while let Some(head) = next_piece() {
        let body = next_piece().unwrap_or_default();
        let fields = [head.len() as u32, body.len() as u32, checksum(body)].map(u32::to_le_bytes);
        let of_head = checksum(&[fields.as_flattened(), head].concat()).to_le_bytes();
        all.extend([fields.as_flattened(), &of_head, head, body].concat());
    }
    all
}

fn serve(input: &[u8]) -> bool {
    simulate(async {
        let Site { bay, disk, volume, places, .. } = Site::new().await;
        let [key, delete_key] = [KEY, "the key that deletes"].map(|it| Key::new(it).unwrap());
        let settings = ServerSettings {
            key,
            delete_key,
            tls: None,
            max_connections: 1,
            memory_bytes: 8 << 20,
        };
        let (server, (mut near, far)) = (Server::new(&[bay], settings), duplex(4096));
        memory::begin();
        let caller = async {
            greet(&mut near).await;
            let ((mut replies, mut calls), mut heard) = (split(near), Vec::new());
            let send = async {
                calls.write_all(&messages(input)).await.ok();
                calls.shutdown().await.ok();
            };
            futures::join!(send, replies.read_to_end(&mut heard)).1.unwrap();
            heard
        };
        let (_, heard) = futures::join!(server.converse(far), caller);
        assert!(!String::from_utf8_lossy(&heard).contains("panicked"));
        assert_eq!(disk.get(volume, "a", 0..u64::MAX).await, Ok(pack().object()));
        // A false list can put the places out of reach, but no answer may say that the backup is gone.
        match places.get(BACKUP, 0..9).await {
            Err(tessera_objects::Error::Unavailable { .. }) => {}
            found => assert_eq!(found.unwrap(), "kept"),
        }
        !heard.is_empty()
    })
}
