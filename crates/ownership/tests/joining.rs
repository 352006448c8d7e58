//! Which buckets a store may claim, with nodes that race and stores that version 0.1 wrote.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tessera_metadata::{Candidate, MemoryEngine, Metadata};
use tessera_objects::{
    Bucket, Cell, Deletion, Error as ObjectsError, MemoryBucket, ObjectKey, Objects, Owner, Payload,
};
use tessera_ownership::{Error, Result, Takeover, Watch, join};
use tessera_store::PackRecord;

type Buckets<'a> = &'a [&'a Arc<dyn Bucket>];

fn bucket() -> Arc<dyn Bucket> {
    Arc::new(MemoryBucket::default())
}

async fn empty(bucket: &Arc<dyn Bucket>) {
    for (name, _) in bucket.list("").try_collect::<Vec<_>>().await.unwrap() {
        bucket.delete(&name).await.unwrap();
    }
}

fn key(name: &str) -> ObjectKey {
    ObjectKey { cell: Cell(0), name: name.into() }
}

#[derive(Default)]
struct Site(Arc<MemoryEngine>);

impl Site {
    async fn open(&self) -> (Metadata, Owner) {
        let (metadata, identity) = Metadata::open(self.0.clone(), 4).await.unwrap();
        (metadata, Owner { store: identity.store, epoch: identity.epoch })
    }

    async fn join(&self, buckets: Buckets<'_>) -> Result<Objects> {
        let (metadata, owner) = self.open().await;
        join(&metadata, Objects::new(owner, buckets.iter().copied().cloned().collect()), None).await
    }

    async fn take_over(&self, buckets: Buckets<'_>) -> Result<()> {
        let buckets = buckets.iter().copied().cloned().collect();
        let takeover = Takeover {
            buckets,
            location: None,
            copy_from: None,
            lost_cells: vec![],
            retired_cells: vec![],
        };
        let (taking_over, _) = takeover.run(Candidate::existing(self.0.clone()).await?).await?;
        taking_over.finish().await
    }

    /// The name of the claim that version 0.1 writes, and compares all others with.
    async fn old_claim(&self) -> String {
        format!("owner/{:032x}-cell-0-generation-{:020}", self.open().await.1.store, 0)
    }
}

#[tokio::test]
async fn buckets_in_the_wrong_order_or_with_unclaimed_objects_are_refused() {
    let (site, first, second, foreign) = (Site::default(), bucket(), bucket(), bucket());
    site.join(&[&first, &second]).await.unwrap();
    foreign.put("holiday.jpg", "photo".into()).await.unwrap();
    let replaced = site.join(&[&first, &foreign]).await;
    assert!(
        matches!(replaced, Err(Error::Objects(ObjectsError::Unclaimed { .. }))),
        "{replaced:?}"
    );
    for wrong in [&[&second, &first][..], &[&first, &first], &[&first, &second, &foreign]] {
        let refusal = site.join(wrong).await;
        assert!(
            matches!(refusal, Err(Error::Objects(ObjectsError::NotOurs { .. }))),
            "{refusal:?}"
        );
    }
}

#[tokio::test]
async fn a_bucket_that_lost_the_race_for_a_new_cell_is_refused() {
    let (site, right, wrong) = (Site::default(), bucket(), bucket());
    // A node has claimed the wrong bucket, and another has put the right one on the list first.
    let claim = site.old_claim().await;
    wrong.put(&claim.replace("generation", "bucket"), Payload::new()).await.unwrap();
    wrong.put(&claim, Payload::new()).await.unwrap();
    site.join(&[&right]).await.unwrap();
    let refusal = site.join(&[&wrong]).await;
    assert!(matches!(refusal, Err(Error::Objects(ObjectsError::NotOurs { .. }))), "{refusal:?}");
}

#[tokio::test]
async fn an_empty_bucket_that_is_named_twice_is_not_listed() {
    let (site, twice) = (Site::default(), bucket());
    assert!(site.join(&[&twice, &twice]).await.is_err());
    site.join(&[&bucket(), &bucket()]).await.unwrap();
}

#[tokio::test]
async fn a_wrong_store_claims_no_new_bucket() {
    let (used, new) = (bucket(), bucket());
    Site::default().join(&[&used]).await.unwrap();
    assert!(Site::default().join(&[&used, &new]).await.is_err());
    assert_eq!(new.list("").count().await, 0);
}

#[tokio::test]
async fn a_store_of_version_0_1_keeps_its_bucket_and_refuses_an_empty_one() {
    let (site, used) = (Site::default(), bucket());
    let (metadata, claim) = (site.open().await.0, site.old_claim().await);
    used.put(&claim, Payload::new()).await.unwrap();
    let pack = tessera_chunking::Hash::of_chunk(b"pack");
    let mut builder = tessera_formats::PackBuilder::new();
    builder.push(pack, b"pack");
    let record = PackRecord::new(key("pack"), &builder.finish().table);
    metadata.put(&PackRecord::key(&metadata, &pack), &record).await.unwrap();

    let refusal = site.join(&[&bucket()]).await;
    assert!(matches!(refusal, Err(Error::Objects(ObjectsError::Unclaimed { .. }))), "{refusal:?}");
    site.join(&[&used, &bucket()]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_claim_by_which_earlier_releases_barred_version_0_1_bars_nobody_else() {
    let (site, cell) = (Site::default(), bucket());
    for _ in 0..2 {
        let objects = site.join(&[&cell]).await.unwrap();
        let Owner { store, epoch } = objects.owner();
        // It repeats the claim with other padding, which sorts after the usual one.
        let digits = if epoch == 0 { 21 } else { 1 };
        let bar = format!("owner/{store:032x}-cell-0-generation-{epoch:0digits$}");
        cell.put(&bar, Default::default()).await.unwrap();
        site.join(&[&cell]).await.unwrap();
        site.take_over(&[&cell]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_missed_a_takeover_can_announce_no_deletion_and_add_no_cell() {
    let (site, cell) = (Site::default(), bucket());
    let stale = site.join(&[&cell]).await.unwrap();
    let deletion = |name| Deletion { object: key(name), successor: Some(key("successor")) };
    stale.announce(&[deletion("before")]).await.unwrap();
    let (metadata, old_owner) = site.open().await;

    site.take_over(&[&cell]).await.unwrap();
    let refusal = stale.announce(&[deletion("after")]).await;
    assert!(matches!(refusal, Err(ObjectsError::TakenOver { .. })), "{refusal:?}");
    let current = site.join(&[&cell]).await.unwrap();
    assert_eq!(
        current.logged_deletions().try_collect::<Vec<_>>().await.unwrap(),
        [deletion("before")]
    );

    let new = bucket();
    assert!(join(&metadata, Objects::new(old_owner, vec![cell, new.clone()]), None).await.is_err());
    assert_eq!(new.list("").count().await, 0);
}

#[tokio::test]
async fn the_deletion_log_keeps_an_entry_while_its_object_remains() {
    let cell = bucket();
    let objects = Site::default().join(&[&cell]).await.unwrap();
    objects.put(&key("remains"), "bytes".into()).await.unwrap();
    let deletion = |name| Deletion { object: key(name), successor: None };
    for name in ["gone", "gone-too", "remains"] {
        objects.announce(&[deletion(name)]).await.unwrap();
    }
    let after_tidying = async |seconds| {
        objects.tidy_deletion_log(Cell(0), Duration::from_secs(seconds)).await.unwrap();
        objects.logged_deletions().try_collect::<Vec<_>>().await.unwrap()
    };
    assert_eq!(after_tidying(3600).await.len(), 3);
    assert_eq!(cell.list("deletions/").count().await, 2, "the finished entries should be merged");
    assert_eq!(after_tidying(0).await, [deletion("remains")]);
}

#[tokio::test(start_paused = true)]
async fn a_running_node_is_in_doubt_while_no_cell_confirms_it_and_recovers_by_itself() {
    let (site, cell) = (Site::default(), bucket());
    let watch = Watch::new(site.open().await.0, site.join(&[&cell]).await.unwrap());
    let a_minute = || tokio::time::sleep(Duration::from_secs(60));
    let story = async {
        a_minute().await;
        assert!(watch.check_confirmed().is_ok());
        let claim = site.old_claim().await;
        cell.delete(&claim).await.unwrap();
        a_minute().await;
        assert!(watch.check_confirmed().is_err() && watch.check().await.is_ok());
        cell.put(&claim, Payload::new()).await.unwrap();
        a_minute().await;
        assert!(watch.check_confirmed().is_ok());
    };
    tokio::select! {
        error = watch.until_taken_over() => panic!("{error}"),
        () = story => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_see_the_new_claim_still_announces_no_deletion() {
    let (site, cell) = (Site::default(), bucket());
    let stale = site.join(&[&cell]).await.unwrap();
    site.take_over(&[&cell]).await.unwrap();
    // A listing that comes back short looks like this, and so does a claim that was deleted by hand.
    let claims: Vec<_> = cell.list("owner/").try_collect().await.unwrap();
    cell.delete(&claims.last().unwrap().0).await.unwrap();
    assert!(stale.announce(&[Deletion { object: key("live"), successor: None }]).await.is_err());

    site.take_over(&[&cell]).await.unwrap();
    site.join(&[&cell]).await.unwrap();
}

#[tokio::test]
async fn a_recheck_notices_a_takeover_and_a_bucket_that_was_emptied() {
    let (site, taken, emptied) = (Site::default(), bucket(), bucket());
    let objects = site.join(&[&taken]).await.unwrap();
    objects.recheck_cell(Cell(0)).await.unwrap();
    site.take_over(&[&taken]).await.unwrap();
    assert!(objects.recheck_cell(Cell(0)).await.is_err());
    assert!(objects.check_not_taken_over().is_err());

    let objects = Site::default().join(&[&emptied]).await.unwrap();
    empty(&emptied).await;
    assert!(objects.recheck_cell(Cell(0)).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_once_paused_sees_a_takeover_at_any_moment_of_its_round() {
    for seconds in 30..46 {
        let (site, cells) = (Site::default(), [(); 8].map(|()| bucket()));
        let objects = site.join(&cells.each_ref()).await.unwrap();
        let watch = Watch::new(site.open().await.0, objects);
        let story = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            tokio::time::advance(Duration::from_secs(20)).await;
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            site.take_over(&cells.each_ref()).await.unwrap();
            assert!(watch.check().await.is_err(), "the takeover at {seconds} s was missed");
        };
        tokio::join!(watch.until_taken_over(), story);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_sees_a_takeover_in_time_although_only_one_cell_of_eight_tells_of_it() {
    for seconds in 30..46 {
        let (site, cells) = (Site::default(), [(); 8].map(|()| bucket()));
        let objects = site.join(&cells.each_ref()).await.unwrap();
        let watch = Watch::new(site.open().await.0, objects);
        let story = async {
            for cell in &cells[1..] {
                empty(cell).await;
            }
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            let buckets = [cells[0].clone()].into_iter().chain((1..8).map(|_| bucket())).collect();
            let lost_cells = (1..8).map(Cell).collect();
            let takeover = Takeover {
                buckets,
                location: None,
                copy_from: None,
                lost_cells,
                retired_cells: vec![],
            };
            let candidate = Candidate::existing(site.0.clone()).await.unwrap();
            let _unfinished = takeover.run(candidate).await.unwrap();
            assert!(watch.check().await.is_err(), "the takeover at {seconds} s was missed");
        };
        tokio::join!(watch.until_taken_over(), story);
    }
}
