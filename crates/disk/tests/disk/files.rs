//! What can happen to the files under a running server.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use tessera_disk::*;
use tessera_objects::{Bucket, MemoryBucket, Payload};

use crate::rig::*;

fn flip(rig: &Rig, number: usize, volume: VolumeId, at: u64) {
    let path = rig.folders[number].path().join(format!("volumes/{volume}/a"));
    let (file, mut byte) = (fs::File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ 1], at).unwrap();
}

#[tokio::test]
async fn three_copies_that_have_rotted_in_different_places_make_a_sound_one() {
    let rig = Rig::on_files().await;
    let volume = rig.volume().await;
    rig.write(volume, "a", 5 << 20).await;
    for (number, at) in [(0, 3 << 20), (1, 9), (2, 3 << 20), (2, 9)] {
        flip(&rig, number, volume, at);
    }
    for disk in [0, 1, 2].map(|number| rig.disk(number)) {
        assert_eq!(
            disk.get(volume, "a", 0..u64::MAX).await,
            Err(Error::Damaged { name: "a".into() })
        );
    }
    for disk in [0, 1, 2].map(|number| rig.disk(number)) {
        assert_eq!(disk.mend(volume, "a").await, Ok(Mended::WasDamaged));
        assert!(disk.get(volume, "a", 0..u64::MAX).await.unwrap() == content(5 << 20));
    }
}

#[tokio::test]
async fn a_disk_that_is_emptied_under_its_server_denies_nothing_and_starts_afresh() {
    let rig = Rig::over_the_wire(server_settings(), client_settings()).await;
    let (volume, disk, id) = (rig.volume().await, rig.disk(0), rig.id(0));
    rig.write(volume, "a", 5).await;
    fs::remove_dir_all(rig.folders[0].path()).unwrap();
    fs::create_dir(rig.folders[0].path()).unwrap();
    assert_eq!(disk.get(volume, "a", 0..9).await, Err(Error::NoSuchDisk { disk: id }));
    assert!(
        disk.list(volume, "").await.is_err() && disk.put(volume, "b", object(1)).await.is_err()
    );
    rig.prove(0).await.unwrap();
    assert_ne!(rig.id(0), id);
    rig.write(rig.volume().await, "a", 5).await;
}

#[tokio::test]
async fn a_place_goes_by_no_earlier_look_at_its_label() {
    let rig = Rig::in_memory().await;
    let (disk, id) = (rig.disk(0), rig.id(0));
    disk.ask_place(Bytes::new()).await.unwrap();
    rig.buckets[0].delete("label").await.unwrap();
    assert_eq!(disk.ask_place(Bytes::new()).await, Err(Error::NoSuchDisk { disk: id }));
}

#[tokio::test]
async fn a_folder_that_is_missing_or_served_already_is_refused() {
    let rig = Rig::on_files().await;
    for (path, hint) in [("", "served already"), ("missing", "mount the disk")] {
        let error = Medium::directory(&rig.folders[0].path().join(path)).err().unwrap();
        assert!(error.to_string().contains(hint), "{error}");
    }
}

/// Stores other bytes than it is given, in volumes, and never reads an object that is named `stuck`.
struct Lying(MemoryBucket);

#[tessera_runtime::boxed]
impl Bucket for Lying {
    async fn put(&self, name: &str, payload: Payload) -> tessera_objects::Result<()> {
        let mut bytes = Bytes::from(payload).to_vec();
        bytes[0] ^= u8::from(name.starts_with("volumes/"));
        self.0.put(name, bytes.into()).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> tessera_objects::Result<Bytes> {
        if name.ends_with("stuck") {
            std::future::pending::<()>().await;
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

#[tokio::test(start_paused = true)]
async fn a_disk_declines_reads_while_it_is_behind_and_only_if_it_may() {
    let mut rig = Rig::in_memory().await;
    let medium = Medium::roomy(Arc::new(Lying(MemoryBucket::default())));
    rig.bays[0] = rig.memory.start(site(0), medium).await.unwrap();
    rig.prove(0).await.unwrap();
    let (volume, disk) = (rig.volume().await, rig.disk(0));
    let is_declined = async |may| disk.offer_get(volume, "a", 0..9, may).await == Err(Error::Busy);
    let meanwhile = async {
        assert!(!is_declined(true).await);
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        assert!(is_declined(true).await && !is_declined(false).await);
    };
    tokio::select! {
        biased;
        _ = disk.get(volume, "stuck", 0..9) => unreachable!(),
        () = meanwhile => {}
    }
    assert!(!is_declined(true).await);
}

#[tokio::test(start_paused = true)]
async fn a_disk_declines_repeats_only_while_many_callers_find_it_behind() {
    use std::time::Duration;
    use tokio::time::{sleep, timeout};
    let mut rig = Rig::in_memory().await;
    let medium = Medium::roomy(Arc::new(Lying(MemoryBucket::default())));
    rig.bays[0] = rig.memory.start(site(0), medium).await.unwrap();
    rig.prove(0).await.unwrap();
    let (volume, disk) = (rig.volume().await, rig.disk(0));
    let is_popular = async |name, megabyte: u64, may| {
        let range = megabyte << 20..(megabyte + 1) << 20;
        disk.offer_get(volume, name, range, may).await == Err(Error::Popular)
    };
    assert!(!is_popular("a", 0, true).await && !is_popular("a", 0, true).await);
    let fall_behind = async |callers| {
        let stuck = timeout(Duration::from_millis(20), disk.get(volume, "stuck", 0..9));
        let declined = async {
            sleep(Duration::from_millis(10)).await;
            for _ in 0..callers {
                assert_eq!(disk.offer_get(volume, "a", 0..9, true).await, Err(Error::Busy));
            }
        };
        assert!(tokio::join!(stuck, declined).0.is_err());
    };
    fall_behind(3).await;
    assert!(!is_popular("a", 0, true).await && !is_popular("a", 0, true).await);
    fall_behind(10).await;
    for (name, megabyte) in [("a", 0), ("a", 1), ("b", 0)] {
        assert!(!is_popular(name, megabyte, true).await);
        assert!(is_popular(name, megabyte, true).await && !is_popular(name, megabyte, false).await);
    }
    sleep(Duration::from_secs(3)).await;
    assert!(!is_popular("a", 0, true).await && !is_popular("a", 0, true).await);
}

#[tokio::test]
async fn a_write_or_a_copy_that_does_not_read_back_is_not_acknowledged() {
    let mut rig = Rig::in_memory().await;
    let lying = Medium::roomy(Arc::new(Lying(MemoryBucket::default())));
    rig.bays[0] = rig.memory.start(site(0), lying).await.unwrap();
    rig.prove(0).await.unwrap();
    let volume = rig.volume().await;
    rig.disk(1).put(volume, "a", object(5)).await.unwrap();
    let (disk, unread) = (rig.disk(0), object(5).without_read_back());
    disk.put(volume, "b", unread.clone()).await.unwrap();
    let written = disk.put(volume, "a", object(5)).await.map(drop);
    // A disk that has once been found out is no longer trusted.
    let trusted = disk.put(volume, "c", unread).await.map(drop);
    for outcome in [written, trusted, disk.mend(volume, "a").await.map(drop)] {
        assert!(outcome.unwrap_err().to_string().contains("did not read back"));
    }
}

#[tokio::test]
async fn bytes_that_differ_from_their_writers_checksum_are_not_stored() {
    let rig = Rig::in_memory().await;
    let volume = rig.volume().await;
    let put = Request::Put {
        may_use_reserve: false,
        gives_way: false,
        volume,
        name: "a".into(),
        summary: object(5).summary(),
        is_read_back: false,
    };
    assert!(rig.bays[0].answer(rig.id(0), put, vec![9; 5].into()).await.is_err());
    assert_eq!(rig.disk(0).list(volume, "").await.unwrap(), []);
}
