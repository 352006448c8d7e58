//! What can happen to the files under a running server.

use std::fs;
use std::os::unix::fs::FileExt;

use tessera_disk::*;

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
    for (number, at) in [(0, 9), (1, 3 << 20), (2, 3 << 20), (2, 9)] {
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
async fn a_folder_that_is_missing_or_served_already_is_refused() {
    let rig = Rig::on_files().await;
    for (path, hint) in [("", "served already"), ("missing", "mount the disk")] {
        let error = Medium::directory(&rig.folders[0].path().join(path)).err().unwrap();
        assert!(error.to_string().contains(hint), "{error}");
    }
}
