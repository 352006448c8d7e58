//! Resumed work is as safe as work that was never interrupted.

use tessera_chunking::{Hash, Sha256};
use tessera_collector::Error;
use tessera_metadata::{Candidate, Partition};
use tessera_objects::{Bucket, Cell, CellBucket, Claim};
use tessera_store::{Manifest, PackRecord, RepositoryId, Root};

use super::counted::{Counted, PARTITIONS, write};
use super::{Work, simulate, simulate_with};

const FILES: u32 = 1200;

/// Of a collection's reads. By then it has saved its note and some of its mark, and not finished that.
const DURING_THE_MARK: u64 = 2300;

/// How many files are lost if one arrives while a collection is down, in a partition that it has
/// marked, and another collector condemns it on the strength of an old mark.
fn files_lost_by_a_resumed_collection(planted: Option<&'static str>) -> u64 {
    simulate_with(planted, async {
        let engines = Work::Collection.prepare(FILES).await;
        engines.kill_after(DURING_THE_MARK + 50, Work::Collection.run(&engines, false)).await;

        let (store, repository) = (engines.open(), RepositoryId::new(Partition(0), "ada"));
        let sha256 = write(&store, repository, vec![7; 4096].into()).await;
        let root = store.root(repository, &sha256).await.unwrap().unwrap();
        let Manifest::Inline(page) = root.manifest else { panic!("the file is short") };
        let key = PackRecord::key(store.metadata(), &page.runs()[0].pack);
        let mut record = store.metadata().get(&key).await.unwrap().unwrap().value;
        record.condemned = record.present.clone();
        store.metadata().put(&key, &record).await.unwrap();

        assert!(Work::Collection.run(&engines, true).await.unwrap() >= u64::from(FILES) / 10);
        Work::CheckOfData.run(&engines, false).await.unwrap()
    })
}

#[test]
fn a_resumed_collection_sweeps_only_what_was_noted_before_its_mark() {
    assert_eq!(files_lost_by_a_resumed_collection(None), 0);
    assert_eq!(files_lost_by_a_resumed_collection(Some("BUG_RESUME_NOTES_AGAIN")), 1);
}

#[test]
fn a_root_that_cannot_be_read_stops_a_resumed_collection() {
    simulate(async {
        let engines = Work::Collection.prepare(FILES).await;
        let (store, packs) = (engines.open(), engines.objects().await);
        let repository = RepositoryId::new(Partition(PARTITIONS - 1), "ada");
        let sha256 = write(&store, repository, "small".into()).await;
        let root = store.root(repository, &sha256).await.unwrap().unwrap();
        let root = Root { manifest: Manifest::Paged(Hash::of_chunk(b"missing")), ..root };
        store.metadata().put(&Root::key(repository, &Sha256::of(b"other")), &root).await.unwrap();

        engines.kill_after(DURING_THE_MARK, Work::Collection.run(&engines, false)).await;
        assert_eq!(engines.objects().await.len(), packs.len() + 1, "it has saved its progress");
        let outcome = Work::Collection.run(&engines, true).await;
        assert!(matches!(outcome, Err(Error::UnreadableManifest { .. })), "{outcome:?}");
        assert_eq!(engines.objects().await, packs);
    })
}

#[test]
fn a_check_reports_all_the_damage_that_was_done_before_it_began() {
    reports_earlier_damage(Work::Check);
}

#[test]
fn a_restore_reports_all_the_damage_that_was_done_before_it_began() {
    reports_earlier_damage(Work::Restore);
}

#[test]
fn a_restore_starts_afresh_if_another_store_has_had_the_cells_meanwhile() {
    let (whole, _) = Work::Restore.uninterrupted(FILES);
    simulate(async {
        let engines = Work::Restore.prepare(FILES).await;
        engines.kill_after(whole.count() * 9 / 10, engines.take_over(false)).await;
        let identity = Candidate::existing(engines.clone()).await.unwrap().identity();
        let cell = CellBucket { store: identity.store, cell: Cell(0), bucket: engines.clone() };
        cell.write(Claim::Epoch(identity.epoch + 1)).await.unwrap();
        lose_every_object(&engines).await;
        assert_eq!(engines.take_over(true).await.unwrap(), u64::from(FILES) * 9 / 10);
    })
}

async fn lose_every_object(engines: &Counted) {
    for name in engines.objects().await {
        engines.bucket.delete(&name).await.unwrap();
    }
}

/// The damage is done before the first run if that is resumed, and otherwise between the two.
fn reports_earlier_damage(work: Work) {
    let (whole, _) = work.uninterrupted(FILES);
    for (percent, resume) in [(50, true), (95, true), (50, false), (95, false)] {
        simulate(async {
            let engines = work.prepare(FILES).await;
            if resume {
                lose_every_object(&engines).await;
            }
            let first = work.run(&engines, false);
            engines.kill_after(whole.count() * percent / 100, first).await;
            lose_every_object(&engines).await;
            let damaged = work.run(&engines, resume).await.unwrap();
            assert_eq!(damaged, u64::from(FILES) * 9 / 10, "{percent} {resume}");
        })
    }
}
