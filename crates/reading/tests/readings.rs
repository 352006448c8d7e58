//! Readings of a made-up hub, in virtual time.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use futures::future::pending;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_chunking::{Prefix, Sha256Hasher};
use tessera_legacy::{Body, Result};
use tessera_reading::{
    Answer, Ask, File, HELD_END_BYTES, Importer, Origin, Pace, Readings, Stop, wire,
};
use tessera_runtime::Holder;
use tessera_store::{FileId, RepositoryId};
use tokio::time::{Instant, sleep, timeout};

const MIB: u64 = 1 << 20;
static CONTENT: [u8; MIB as usize] = [7; MIB as usize];

#[derive(Default)]
struct Hub {
    /// For a MiB on one connection.
    pause: Duration,
    ignores_ranges: bool,
    /// The first connection that is asked for this byte takes so long for each KiB.
    bad_connection: Mutex<Option<(u64, Duration)>>,
    is_rotten: AtomicBool,
    is_marked: AtomicBool,
    sent: AtomicU64,
    /// Of the bytes that were sent, those that anyone still holds, and the most that ever were.
    held: AtomicU64,
    most_held: AtomicU64,
}

struct Piece(Arc<Hub>, usize);

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        &CONTENT[..self.1]
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        self.0.held.fetch_sub(self.1 as u64, Relaxed);
    }
}

struct Link(Arc<Hub>);

#[tessera_runtime::boxed]
impl Origin for Link {
    fn download(&self, range: Range<u64>, _: bool) -> Body {
        let (hub, end) = (self.0.clone(), range.end);
        hub.sent.fetch_add(if hub.ignores_ranges { range.start } else { 0 }, Relaxed);
        let bad = hub.bad_connection.lock().take_if(|(offset, _)| range.contains(offset));
        let (step, pause) = bad.map_or((MIB, hub.pause), |(_, pause)| (1024, pause));
        let piece = move |start: u64| {
            let (hub, bytes) = (hub.clone(), step.min(end - start));
            async move {
                sleep(pause).await;
                hub.sent.fetch_add(bytes, Relaxed);
                if start == 0 && hub.is_rotten.load(Relaxed) {
                    return Ok(vec![8; bytes as usize].into());
                }
                hub.most_held.fetch_max(hub.held.fetch_add(bytes, Relaxed) + bytes, Relaxed);
                Ok(Bytes::from_owner(Piece(hub, bytes as usize)))
            }
        };
        stream::iter(range.step_by(step as usize)).then(piece).boxed()
    }

    fn serves_ranges(&self) -> bool {
        !self.0.ignores_ranges
    }

    async fn note_hash(&self, was_right: bool) {
        self.0.is_marked.store(!was_right, Relaxed);
    }
}

/// An import that takes this long for each block.
struct Store(Duration);

#[tessera_runtime::boxed]
impl Pace for Store {
    async fn may_lead(&self) -> bool {
        true
    }

    async fn pay(&self, _: u64) {}

    async fn take(&self, _: u64, _: bool) -> Result<()> {
        sleep(self.0).await;
        Ok(())
    }
}

fn hub(megabytes_per_second: u64) -> Hub {
    Hub { pause: Duration::from_micros(MIB / megabytes_per_second), ..Hub::default() }
}

fn file_on(hub: Hub, mebibytes: u64) -> (Arc<Hub>, File) {
    let (hub, mut hasher) = (Arc::new(hub), Sha256Hasher::new());
    (0..mebibytes).for_each(|_| hasher.update(&CONTENT));
    let id = FileId { repository: RepositoryId::from_bytes([0; 16]), sha256: hasher.finish() };
    let (size, origin) = (mebibytes * MIB, Arc::new(Link(hub.clone())));
    (hub, File { id, size, holder: Holder::default(), failed_hash: false, origin })
}

fn checked(range: Range<u64>) -> Ask {
    Ask::Checked { range, may_give_up: true }
}

/// How many bytes an answer gives, how many of its pieces are wrong, and why it stops.
async fn take(mut answer: Answer) -> (u64, usize, Option<Stop>) {
    let (mut bytes, mut wrong) = (0, 0);
    loop {
        let pieces = match answer.try_next().await {
            Ok(Some(passage)) => passage.pieces,
            end => return (bytes, wrong, end.err()),
        };
        bytes += pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
        wrong += pieces.iter().filter(|piece| piece[0] != CONTENT[0]).count();
    }
}

async fn import(importer: Option<Importer>, file: &File, block_time: Duration) {
    let (importer, store) = (importer.unwrap(), Store(block_time));
    let blocks = importer.blocks(Prefix::default(), &store);
    let end = blocks.try_fold(Prefix::default(), async |_, it| Ok(it.after().clone())).await;
    assert_eq!(end.unwrap().sha256(), file.id.sha256);
    importer.note_stored();
}

#[tokio::test(start_paused = true)]
async fn a_long_file_is_read_once_on_many_connections_in_bounded_memory() {
    let ((hub, file), began) = (file_on(hub(100), 2048), Instant::now());
    let (answer, importer) = Readings::default().answer(&file, &checked(0..64 * MIB), true);
    let (taken, ()) = tokio::join!(take(answer), import(importer, &file, Duration::from_millis(1)));
    assert!(matches!(taken, (0, 0, Some(Stop::Stored))), "{taken:?}");
    assert_eq!(hub.sent.load(Relaxed), file.size);
    assert!(hub.most_held.load(Relaxed) < 350 * MIB, "{:?}", hub.most_held);
    assert!(began.elapsed() < Duration::from_secs(18));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(hub.held.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn an_import_that_is_slow_but_moves_keeps_its_blocks() {
    let (hub, file) = file_on(hub(100), 80);
    let (answer, importer) = Readings::default().answer(&file, &Ask::Whole, true);
    let (taken, ()) = tokio::join!(take(answer), import(importer, &file, Duration::from_secs(1)));
    assert!(matches!(taken, (bytes, 0, None) if bytes == file.size));
    assert_eq!(hub.sent.load(Relaxed), file.size);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(hub.held.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn a_stalled_import_and_a_stalled_pull_are_left_behind_and_go_on_alone() {
    let ((_, file), readings, began) =
        (file_on(hub(100), 600), Readings::default(), Instant::now());
    let (mut slow, importer) = readings.answer(&file, &Ask::Whole, true);
    let given = slow.try_next().await.unwrap().unwrap().after.unwrap();
    let quick = take(readings.answer(&file, &Ask::Whole, true).0).await;
    assert!(matches!(quick, (bytes, 0, None) if bytes == file.size));
    assert!(began.elapsed() < Duration::from_secs(4), "{:?}", began.elapsed());

    assert!(matches!(slow.try_next().await, Err(Stop::Missed)));
    let rest = file.size - given.bytes();
    assert!(
        matches!(take(readings.read_on(&file, given)).await, (bytes, 0, None) if bytes == rest)
    );
    import(importer, &file, Duration::ZERO).await;
}

/// As when a disk is lost at peak: the stalled imports keep their blocks, until no memory is left for other files.
#[tokio::test(start_paused = true)]
async fn no_range_waits_a_second_for_an_import_whose_writes_have_stalled() {
    let (readings, (_, file)) = (&Readings::default(), file_on(hub(200), 64));
    let pull = |number: u8| {
        let id = FileId { repository: RepositoryId::from_bytes([number; 16]), ..file.id };
        let file = File { id, ..file.clone() };
        async move {
            sleep(Duration::from_millis(200) * number.into()).await;
            let (began, (answer, importer)) =
                (Instant::now(), readings.answer(&file, &checked(0..16 * MIB), true));
            let import = async {
                sleep(Duration::from_secs(5)).await;
                import(importer, &file, Duration::ZERO).await;
            };
            let take = async { (take(answer).await, began.elapsed()) };
            let ((taken, took), ()) = tokio::join!(take, import);
            assert!(matches!(taken, (_, 0, None | Some(Stop::Stored))), "{taken:?}");
            took
        }
    };
    let times = futures::future::join_all((0..10).map(pull)).await;
    assert!(times.iter().all(|it| *it < Duration::from_secs(1)), "{times:?}");
}

#[tokio::test(start_paused = true)]
async fn a_damaged_file_gives_no_range_and_no_end_even_if_it_is_mended_meanwhile() {
    let ((hub, file), readings) = (file_on(hub(100), 40), Readings::default());
    hub.is_rotten.store(true, Relaxed);
    let mut whole = readings.answer(&file, &Ask::Whole, false).0;
    let given = whole.try_next().await.unwrap().unwrap().after.unwrap();
    hub.is_rotten.store(false, Relaxed);
    let range = readings.answer(&file, &checked(0..MIB), false).0;
    let (whole, range) = tokio::join!(take(whole), take(range));
    assert!(matches!(range, (0, 0, Some(Stop::Damaged))));
    assert!(hub.is_marked.load(Relaxed));
    let alone = take(readings.read_on(&file, given.clone())).await;
    for (bytes, _, stop) in [whole, alone] {
        assert!(given.bytes() + bytes < file.size && matches!(stop, Some(Stop::Damaged)));
    }
}

#[tokio::test(start_paused = true)]
async fn an_early_range_comes_as_it_passes_and_ends_only_if_its_file_is_sound() {
    for is_rotten in [false, true] {
        // The range has left memory long before the verdict.
        let ((hub, file), range) = (file_on(hub(100), 400), 5..3 * MIB + 9);
        hub.is_rotten.store(is_rotten, Relaxed);
        let ask = Ask::Early { range: range.clone(), may_give_up: true };
        let (mut answer, mut given) = (Readings::default().answer(&file, &ask, false).0, 0);
        while given < range.end - range.start - HELD_END_BYTES {
            given += answer.try_next().await.unwrap().unwrap().pieces.concat().len() as u64;
        }
        assert!(hub.sent.load(Relaxed) < file.size / 4);
        match take(answer).await {
            (0, _, Some(Stop::Damaged)) => assert!(is_rotten && hub.is_marked.load(Relaxed)),
            (HELD_END_BYTES, 0, None) => assert!(!is_rotten),
            end => panic!("{end:?}"),
        }
        assert_eq!(hub.sent.load(Relaxed), file.size);
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_that_is_fetched_again_is_compared_with_the_reading() {
    let ((hub, file), readings) = (file_on(hub(100), 40), Readings::default());
    let ask = |range| take(readings.answer(&file, &checked(range), false).0);
    assert!(matches!(ask(5..MIB).await, (bytes, 0, None) if bytes == MIB - 5));
    hub.is_rotten.store(true, Relaxed);
    assert!(matches!(ask(5..MIB).await, (0, 0, Some(Stop::Failed(_)))));
    assert!(matches!(ask(MIB + 5..MIB + 9).await, (4, 0, None)));
    assert!(hub.sent.load(Relaxed) < file.size + 2 * MIB);
}

#[tokio::test(start_paused = true)]
async fn a_hub_that_ignores_ranges_is_asked_once_and_a_slow_one_is_given_up() {
    let (hub, file) = file_on(Hub { ignores_ranges: true, ..hub(1) }, 100);
    let (readings, began) = (Readings::default(), Instant::now());
    let ask = |ask| take(readings.answer(&file, &ask, false).0);
    assert!(matches!(ask(checked(0..MIB)).await, (0, 0, Some(Stop::TooLong))));
    assert!(began.elapsed() < Duration::from_secs(6));
    assert!(matches!(ask(Ask::Verdict).await, (0, 0, None)));
    assert_eq!(hub.sent.load(Relaxed), file.size);
}

#[tokio::test(start_paused = true)]
async fn another_node_is_lost_if_its_frames_are_damaged_or_cease_but_not_while_it_waits() {
    let (_, file) = file_on(hub(1), 8);
    let frames = || wire::send(Readings::default().answer(&file, &checked(0..MIB), false).0);
    let receive = |frames: stream::BoxStream<'static, _>| take(wire::receive(frames.map(Ok), true));
    assert!(matches!(receive(frames()).await, (MIB, 0, None)));
    let flip = |frame: Bytes| if frame.len() > 999 { vec![6; frame.len()].into() } else { frame };
    assert!(matches!(receive(frames().map(flip).boxed()).await, (0, 0, Some(Stop::Lost))));
    let silent = frames().take(1).chain(stream::pending()).boxed();
    assert!(matches!(receive(silent).await, (0, 0, Some(Stop::Lost))));
}

#[tokio::test(start_paused = true)]
async fn one_stalled_or_slow_connection_does_not_hold_up_the_pulls_of_its_file() {
    for offset in [0, 20 * MIB, 39 * MIB] {
        for pause in [Duration::from_secs(30), Duration::from_millis(20)] {
            let bad_connection = Some((offset, pause)).into();
            let (hub, file) = file_on(Hub { bad_connection, ..hub(100) }, 40);
            let (readings, began) = (Readings::default(), Instant::now());
            let ask = |ask| take(readings.answer(&file, &ask, false).0);
            let range = Ask::Checked { range: 0..MIB, may_give_up: false };
            let taken = tokio::join!(ask(Ask::Whole), ask(range));
            assert!(matches!(taken, ((all, 0, None), (MIB, 0, None)) if all == file.size));
            assert!(began.elapsed() < Duration::from_secs(3), "{offset}: {:?}", began.elapsed());
            assert!(hub.sent.load(Relaxed) < file.size + MIB);
        }
    }
}

#[tokio::test]
async fn a_pull_does_not_wait_for_hashing_that_gives_way_on_a_busy_node() {
    let ((hub, file), readings) = (file_on(hub(100), 8), Readings::default());
    let busy = Arc::new(tokio::sync::RwLock::new(()));
    let _until_the_end = busy.write().await;
    for _ in 0..tessera_runtime::background_threads() {
        let busy = busy.clone();
        tokio::spawn(tessera_runtime::background(move || drop(busy.blocking_read())));
    }
    let importer = readings.reserve(file.id).ok().unwrap().attach(&file, None);
    let pull = async {
        while hub.sent.load(Relaxed) < 4 * MIB {
            sleep(Duration::from_millis(10)).await;
        }
        timeout(Duration::from_secs(30), take(readings.answer(&file, &Ask::Whole, false).0)).await
    };
    let taken = tokio::select! {
        taken = pull => taken,
        _ = import(Some(importer), &file, Duration::ZERO).then(|()| pending::<()>()) => unreachable!(),
    };
    assert!(matches!(taken, Ok((bytes, 0, None)) if bytes == file.size), "{taken:?}");
}

#[tokio::test(start_paused = true)]
async fn a_mended_file_is_served_soon_however_long_its_failed_check_took() {
    let ((hub, file), readings) = (file_on(hub(1), 40), Readings::default());
    let ask = Ask::Checked { range: 0..MIB, may_give_up: false };
    hub.is_rotten.store(true, Relaxed);
    assert!(matches!(take(readings.answer(&file, &ask, false).0).await.2, Some(Stop::Damaged)));
    hub.is_rotten.store(false, Relaxed);
    let file = File { failed_hash: true, ..file };
    sleep(Duration::from_secs(16)).await;
    assert!(matches!(take(readings.answer(&file, &ask, false).0).await, (MIB, 0, None)));
}

#[tokio::test(start_paused = true)]
async fn a_long_check_rests_while_nobody_waits_for_it_and_goes_on_where_it_was() {
    let slow = Hub { pause: Duration::from_secs(3), ..Hub::default() };
    let ((hub, file), readings) = (file_on(slow, 300), Readings::default());
    let ask = Ask::Checked { range: 299 * MIB..300 * MIB, may_give_up: false };
    let pull = || take(readings.answer(&file, &ask, false).0);
    assert!(timeout(Duration::from_secs(10), pull()).await.is_err());
    sleep(Duration::from_secs(90)).await;
    assert!(hub.sent.load(Relaxed) < 64 * MIB, "{:?}", hub.sent);
    assert!(matches!(pull().await, (MIB, 0, None)));
    assert!(hub.sent.load(Relaxed) < file.size + 16 * MIB, "{:?}", hub.sent);
}
