//! Damage gives an error and never wrong bytes, and an upload heals it.

use std::convert::Infallible;

use bytes::Bytes;
use futures::stream;
use tessera_chunking::Sha256;
use tessera_metadata::Key;
use tessera_store::{Error, PackRecord, Root, Settings, Store};

use crate::chunked::{stated, tree, upload};
use crate::fixture::{
    MIB, assert_reads, cold, edited, moved, noise, read, records, repository, store, store_with,
    write,
};

pub(crate) async fn flip(store: &Store, pack: &PackRecord, offsets: &[usize]) {
    let mut object = store.objects().get_whole(&pack.object).await.unwrap().to_vec();
    for &offset in offsets {
        object[offset] ^= 4;
    }
    store.objects().put(&pack.object, object.into()).await.unwrap();
}

async fn assert_damaged(store: &Store, root: &Root) {
    let bytes = read(&cold(store), root, 0..root.size).await;
    assert!(matches!(bytes, Err(Error::Damaged { .. } | Error::Gone { .. })));
    assert!(!store.is_whole(root).await.unwrap());
}

#[tokio::test]
async fn a_flipped_bit_anywhere_is_an_error_until_the_file_is_uploaded_again() {
    for offset in [0, 9, 100, MIB] {
        let (store, repository, file) = (store(), repository("a"), noise(1, 2 * MIB));
        let root = write(&store, repository, &file).await;
        flip(&store, &records::<PackRecord>(&store).await[0], &[offset]).await;
        assert_damaged(&store, &root).await;
        write(&cold(&store), repository, &file).await;
        assert_reads(&store, &root, &file).await;
    }
}

#[tokio::test]
async fn a_reader_does_not_get_the_error_of_one_whose_fetch_it_has_joined() {
    let (store, file) = (store(), noise(1, MIB));
    let root = write(&store, repository("a"), &file).await;
    let node = cold(&store);
    read(&node, &root, root.size - 1..root.size).await.unwrap();
    flip(&store, &records::<PackRecord>(&store).await[0], &[MIB / 4]).await;
    let (doomed, sound) =
        tokio::join!(biased; read(&node, &root, 0..root.size), read(&node, &root, 0..9));
    assert!(doomed.is_err());
    assert_eq!(sound.unwrap(), file[..9]);
}

#[tokio::test]
async fn healing_that_changes_a_files_hash_ends_what_was_cached_of_it() {
    let (store, owner, file) = (store(), repository("a"), noise(1, MIB));
    let (upload, odd) =
        (upload(owner, 1), Vec::from_iter(file.chunks(50_000).map(Bytes::copy_from_slice)));
    let (pack, body) = (tree(&odd).pack_hash(), [Ok::<_, Infallible>(odd.clone())]);
    store.receive_pack(&upload, pack, stream::iter(body)).await.unwrap();
    let (_, old) =
        store.accept(&upload, &[stated(pack, 0, &odd)], async |_| false).await.unwrap().remove(0);
    store
        .objects()
        .put(&records::<PackRecord>(&store).await[0].object, Bytes::new().into())
        .await
        .unwrap();
    assert_damaged(&store, &old).await;

    let cached_under = store.purges_version(owner).await.unwrap();
    assert_ne!(write(&cold(&store), owner, &file).await.file_hash, old.file_hash);
    assert_ne!(store.purges_version(owner).await.unwrap(), cached_under);
}

#[tokio::test]
async fn uploading_one_file_heals_another_that_shares_the_damage() {
    for same_repository in [true, false] {
        let (store, owner, first) = (store(), repository("a"), noise(1, 4 * MIB));
        let first_root = write(&store, owner, &first).await;
        let pack = records::<PackRecord>(&store).await.remove(0);
        let second = edited(&first, 0..MIB, 2);
        write(&store, owner, &second).await;
        flip(&store, &pack, &[3 * MIB]).await;
        assert_damaged(&store, &first_root).await;

        write(&cold(&store), if same_repository { owner } else { repository("b") }, &second).await;
        assert_reads(&store, &first_root, &first).await;
        assert!(store.is_whole(&first_root).await.unwrap());
    }
}

#[tokio::test]
async fn a_pack_stays_damaged_while_any_chunk_is_lost() {
    let (store, owner, first) = (store(), repository("a"), noise(1, 4 * MIB));
    let first_root = write(&store, owner, &first).await;
    let pack = records::<PackRecord>(&store).await.remove(0);
    let second = edited(&first, 0..MIB, 2);
    write(&store, owner, &second).await;
    flip(&store, &pack, &[MIB / 2, 3 * MIB]).await;
    assert_damaged(&store, &first_root).await;

    let second_root = write(&cold(&store), owner, &second).await;
    assert_reads(&store, &second_root, &second).await;
    assert_damaged(&store, &first_root).await;
    let healed = write(&cold(&store), owner, &first).await;
    assert_reads(&store, &healed, &first).await;
    assert_reads(&store, &first_root, &first).await;
}

#[tokio::test]
async fn an_upload_that_inspects_inherits_no_unseen_damage_and_reports_it() {
    let first = noise(1, 20 * MIB);
    // The table, the first window, and one that follows others which rely on the same pack.
    for offset in [100, 3 * MIB, 19 * MIB] {
        for second in [edited(&first, 0..MIB, 2), first.clone()] {
            let store = store_with(Settings { inspect_reused: true, ..Settings::default() });
            let owner = repository("a");
            let first_root = write(&store, owner, &first).await;
            read(&store, &first_root, 0..first_root.size).await.unwrap();
            flip(&store, &records::<PackRecord>(&store).await[0], &[offset]).await;

            let root = write(&store, owner, &second).await;
            assert_reads(&store, &root, &second).await;
            let is_whole = cold(&store).is_whole(&first_root).await.unwrap();
            assert_eq!(is_whole, second == first, "the damage is either mended or on record");
        }
    }
}

#[tokio::test]
async fn an_upload_inspects_a_packs_current_object_and_not_the_one_whose_table_is_cached() {
    let first = noise(1, 4 * MIB);
    for second in [edited(&first, 0..MIB, 2), first.clone()] {
        let store = store_with(Settings { inspect_reused: true, ..Settings::default() });
        let owner = repository("a");
        write(&store, owner, &first).await;
        let pack = moved(&store, &records::<PackRecord>(&store).await[0]).await;
        flip(&store, &pack, &[3 * MIB]).await;

        let root = write(&store, owner, &second).await;
        assert_reads(&store, &root, &second).await;
    }
}

#[tokio::test]
async fn an_upload_is_not_refused_because_the_packs_of_its_earlier_root_have_gone() {
    let settings = Settings { inspect_reused: true, ..Settings::default() };
    let (store, owner, file) = (store_with(settings.clone()), repository("a"), noise(1, 4 * MIB));
    write(&store, owner, &file).await;
    for partition in store.metadata().partitions() {
        store.metadata().delete_all(Key::<PackRecord>::new(partition)).await.unwrap();
    }
    // This gives the next upload other packs than the earlier root names.
    let store = store.reopen(settings);
    write(&store, owner, &file[..2 * MIB]).await;
    let root = write(&store, owner, &file).await;
    assert_reads(&store, &root, &file).await;
}

#[tokio::test]
async fn a_file_can_be_copied_out_of_a_damaged_pack_if_its_own_chunks_are_sound() {
    let (store, owner, first) = (store(), repository("a"), noise(1, 4 * MIB));
    let first_root = write(&store, owner, &first).await;
    write(&store, owner, &first[..2 * MIB]).await;
    let packs = records::<PackRecord>(&store).await;
    flip(&store, packs.iter().max_by_key(|pack| pack.plain_bytes).unwrap(), &[3 * MIB]).await;
    assert_damaged(&store, &first_root).await;

    let copy = async |file| store.copy(owner, repository("b"), &Sha256::of(file)).await;
    assert_reads(&store, &copy(&first[..2 * MIB]).await.unwrap(), &first[..2 * MIB]).await;
    assert!(copy(&first).await.is_err());
}

#[tokio::test]
async fn only_the_rotten_chunk_is_unreadable_in_a_pack_that_s3_cannot_send_whole() {
    let (bucket, store) = crate::faulty::on_one_cell(Settings::default());
    let root = write(&store, repository("a"), &noise(1, 2 * MIB)).await;
    let tessera_store::Manifest::Inline(page) = &root.manifest else { panic!("it is short") };
    let (pack, record) = (page.runs()[0].pack, &records::<PackRecord>(&store).await[0]);
    *bucket.rotten_byte.lock() = Some(MIB as u64);
    assert_eq!(store.unreadable_chunks(&pack, record).await.unwrap().iter().count(), 1);
}
