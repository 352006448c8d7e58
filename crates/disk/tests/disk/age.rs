//! Disks that come back empty, old, cloned, swapped or foreign, and stores that come back from a backup.

use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessera_disk::*;
use tessera_metadata::engine::{Change, Engine, Entry, Page, Verdict};
use tessera_metadata::{Identity, Metadata, Partition};
use tessera_objects::Bucket;
use tokio::time::timeout;

use crate::rig::*;

#[tokio::test]
async fn until_it_has_proved_its_age_a_disk_serves_but_neither_denies_nor_takes() {
    let mut rig = Rig::in_memory().await;
    let (volume, disk) = (rig.volume().await, rig.disk(0));
    rig.write(volume, "a", 5).await;
    rig.restart(0, rig.buckets[0].clone()).await;
    assert_eq!(disk.get(volume, "a", 0..9).await, Ok(content(5)));
    assert!(matches!(disk.get(volume, "b", 0..9).await, Err(Error::Unavailable { .. })));
    assert!(matches!(disk.list(volume, "").await, Err(Error::Unavailable { .. })));
    assert!(matches!(disk.put(volume, "b", object(1)).await, Err(Error::Unavailable { .. })));
    rig.prove(0).await.unwrap();
    assert!(matches!(disk.get(volume, "b", 0..9).await, Err(Error::NotFound { .. })));
}

#[tokio::test]
async fn an_empty_or_swapped_disk_never_answers_for_the_one_that_was_there() {
    let mut rig = Rig::in_memory().await;
    let (volume, disk, id) = (rig.volume().await, rig.disk(0), rig.id(0));
    rig.write(volume, "a", 5).await;
    for bucket in [Arc::default(), rig.buckets[3].clone()] {
        rig.restart(0, bucket).await;
        rig.prove(0).await.unwrap();
        assert_eq!(disk.get(volume, "a", 0..9).await, Err(Error::NoSuchDisk { disk: id }));
    }
    assert_eq!(rig.id(0), rig.id(3));
}

#[tokio::test]
async fn an_old_disk_gets_a_new_id_and_is_a_source_and_nothing_more() {
    let mut rig = Rig::in_memory().await;
    let (volume, id) = (rig.volume().await, rig.id(0));
    rig.write(volume, "early", 5).await;
    let old = copy_of(&rig.buckets[0]).await;
    rig.write(volume, "late", 5).await;
    rig.prove(0).await.unwrap();
    rig.restart(0, old).await;
    rig.prove(0).await.unwrap();
    assert_ne!(rig.id(0), id);
    assert_eq!(rig.disk(0).get(volume, "early", 0..9).await, Ok(content(5)));
    assert_eq!(rig.disk(0).get(volume, "late", 0..9).await, Err(Error::NotHeld { volume }));
    let record = rig.read(volume).await;
    assert!(record.is_sealed && !record.holding(rig.id(0)).unwrap().is_complete);
}

#[tokio::test]
async fn of_a_disk_and_its_clone_only_one_keeps_the_id() {
    let mut rig = Rig::in_memory().await;
    let id = rig.id(0);
    rig.restart(3, copy_of(&rig.buckets[0]).await).await;
    for number in [3, 0, 3, 0] {
        rig.prove(number).await.unwrap();
    }
    assert_eq!((rig.id(3) == id, rig.id(0) == id), (true, false));
}

#[tokio::test]
async fn a_mark_that_lands_late_does_not_make_the_disk_look_old() {
    let rig = Rig::in_memory().await;
    let (id, metadata) = (rig.id(0), &rig.membership.metadata);
    let read = async || metadata.get(&DiskRecord::key(id)).await.unwrap().unwrap().value;
    let before = read().await;
    rig.prove(0).await.unwrap();
    let late = read().await;
    for record in [&before, &before, &late] {
        metadata.put(&DiskRecord::key(id), record).await.unwrap();
        rig.prove(0).await.unwrap();
    }
    assert_eq!(rig.id(0), id);
}

#[tokio::test]
async fn a_holder_that_lost_its_seal_unseen_reads_the_record_before_it_takes_a_write() {
    let mut rig = Rig::in_memory().await;
    let (volume, id) = (rig.volume().await, rig.id(0));
    rig.write(volume, "a", 5).await;
    let unsealed = copy_of(&rig.buckets[0]).await;
    rig.change(volume, |_| {}).await;
    rig.disk(0).follow(volume).await.unwrap();
    rig.restart(0, unsealed).await;
    rig.bays[0].prove(&rig.membership).await.unwrap();
    assert_eq!(rig.id(0), id);
    assert_eq!(rig.disk(0).put(volume, "b", object(1)).await, Err(Error::Sealed { volume }));
}

#[tokio::test]
async fn a_disk_is_left_alone_by_another_store_and_by_metadata_that_is_older_than_it() {
    let rig = Rig::in_memory().await;
    let (volume, id) = (rig.volume().await, rig.id(0));
    rig.write(volume, "a", 5).await;
    let (empty, old) = (Metadata::in_memory(4), Metadata::in_memory(4));
    let record =
        DiskRecord::all(&rig.membership.metadata).await.unwrap().into_iter().find(|it| it.id == id);
    old.put(&DiskRecord::key(id), &record.unwrap()).await.unwrap();
    for _ in 0..2 {
        rig.prove(0).await.unwrap();
    }
    let foreign = Identity { store: 8, ..IDENTITY };
    for (metadata, identity) in [(&empty, foreign), (&empty, IDENTITY), (&old, IDENTITY)] {
        let outcome = rig.bays[0].prove(&rig.memory.membership(metadata, identity)).await;
        assert!(matches!(outcome, Err(Error::Misconfigured { .. })), "{outcome:?}");
        assert_eq!(rig.id(0), id);
    }
    rig.buckets[0].delete("label").await.unwrap();
    let outcome = rig.bays[0].prove(&rig.memory.membership(&empty, foreign)).await;
    assert!(matches!(outcome, Err(Error::Misconfigured { .. })), "{outcome:?}");
}

#[tokio::test]
async fn after_a_restore_disks_keep_their_ids_and_tell_the_store_of_their_volumes() {
    let mut rig = Rig::in_memory().await;
    let (moved, backup) = (rig.volume().await, Metadata::in_memory(4));
    rig.write(moved, "a", 5).await;
    backup.put(&VolumeRecord::key(&backup, moved), &rig.read(moved).await).await.unwrap();
    for record in DiskRecord::all(&rig.membership.metadata).await.unwrap() {
        if record.id != rig.id(3) {
            backup.put(&DiskRecord::key(record.id), &record).await.unwrap();
        }
    }
    let later = rig.volume().await;
    rig.write(later, "b", 5).await;
    rig.add_spare(moved, 3).await;
    rig.disk(3).mend(moved, "a").await.unwrap();
    rig.order_erasure(moved, 0).await;
    let ids = [0, 1, 2, 3].map(|number| rig.id(number));
    for number in [0, 1, 2, 3, 0, 1, 2, 3] {
        rig.prove(number).await.unwrap();
    }

    rig.membership = rig.memory.membership(&backup, Identity { epoch: 1, ..IDENTITY });
    for number in [3, 2, 1, 0] {
        rig.prove(number).await.unwrap();
        assert_eq!(rig.id(number), ids[number]);
    }
    let record = rig.read(moved).await;
    assert!(record.holding(ids[0]).is_none() && record.holding(ids[3]).is_some());
    assert!(rig.read(later).await.is_sealed);
    assert_eq!(rig.disk(0).list(later, "").await.unwrap().len(), 1);
}

/// A store with the same records of disks.
async fn clone_of(rig: &Rig) -> Membership {
    let metadata = Metadata::in_memory(4);
    for record in DiskRecord::all(&rig.membership.metadata).await.unwrap() {
        metadata.put(&DiskRecord::key(record.id), &record).await.unwrap();
    }
    Membership { metadata, ..rig.membership.clone() }
}

#[tokio::test]
async fn a_disk_that_is_given_a_clone_of_its_store_refuses_it_and_can_return_to_the_original() {
    let mut rig = Rig::in_memory().await;
    let (volume, id, clone) = (rig.volume().await, rig.id(0), clone_of(&rig).await);
    rig.write(volume, "a", 5).await;
    for _ in 0..3 {
        rig.restart(0, rig.buckets[0].clone()).await;
        let outcome = rig.bays[0].prove(&clone).await;
        assert!(matches!(outcome, Err(Error::Misconfigured { .. })), "{outcome:?}");
        assert!(!rig.disk(0).describe().await.unwrap().is_proved);
    }
    rig.prove(0).await.unwrap();
    assert_eq!(rig.id(0), id);
    rig.write(volume, "b", 5).await;
}

#[tokio::test]
async fn a_disk_that_starts_first_and_on_a_clone_leaves_it_once_the_others_are_up() {
    let mut rig = Rig::in_memory().await;
    let (id, clone) = (rig.id(0), clone_of(&rig).await);
    for number in 0..4 {
        rig.restart(number, rig.buckets[number].clone()).await;
    }
    rig.bays[0].prove(&clone).await.unwrap();
    for number in 1..4 {
        rig.prove(number).await.unwrap();
    }
    assert!(matches!(rig.bays[0].prove(&clone).await, Err(Error::Misconfigured { .. })));
    rig.prove(0).await.unwrap();
    assert_eq!(rig.id(0), id);
}

/// A store that has been lost, and answers nothing.
struct Gone;

#[tessera_runtime::boxed]
impl Engine for Gone {
    async fn get_many(
        &self,
        _: Partition,
        _: Vec<Bytes>,
    ) -> tessera_metadata::Result<Vec<Option<Entry>>> {
        pending().await
    }

    async fn scan(
        &self,
        _: Partition,
        _: Range<Bytes>,
        _: usize,
    ) -> tessera_metadata::Result<Page> {
        pending().await
    }

    async fn commit(&self, _: Partition, _: Change) -> tessera_metadata::Result<Verdict> {
        pending().await
    }
}

#[tokio::test(start_paused = true)]
async fn a_mark_that_waits_for_a_lost_store_does_not_hold_up_the_next() {
    let _simulation = tessera_runtime::simulation::enter(1, None);
    let (rig, second) = (Rig::in_memory().await, Duration::from_secs(1));
    let lost = Membership { metadata: Metadata::new(Arc::new(Gone), 4), ..rig.membership.clone() };
    timeout(second, rig.bays[0].prove(&lost)).await.unwrap_err();
    timeout(second, rig.prove(0)).await.unwrap().unwrap();
}
