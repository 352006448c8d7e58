//! Downloads that share one link, in virtual time. So no figure depends on the machine.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{OptionFuture, join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tessera_admission::{Admission, Demand, Part};
use tessera_runtime::{Holder, Timestamp};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until};

const MB: u64 = 1_000_000;
const PACE: u64 = 62_500_000;
const FETCH_BYTES: u64 = 16 << 20;
/// What a download asks of the store at once.
const READ_BYTES: u64 = 6 << 20;
static PIECE: [u8; 512 << 10] = [0; 512 << 10];

#[derive(Clone)]
struct Gateway {
    admission: Option<Admission>,
    capacity: u64,
    /// The link sends pieces in order of arrival, and is busy until then.
    busy_until: Arc<Mutex<Instant>>,
    /// So does the object store, if it has a limit of so many bytes a second. A third of the pulls
    /// are cached.
    store: Option<(u64, Arc<Mutex<Instant>>)>,
}

#[derive(Clone, Copy)]
struct Pull {
    account: &'static str,
    bytes: u64,
    by_chunks: bool,
    /// The most bytes a second that its client takes on one connection.
    speed: u64,
    /// Until when the store gives it nothing.
    frozen_until: Option<Instant>,
    /// How long each fetch from the store takes at least.
    round_trip: Duration,
    /// For how long its connection takes nothing at first.
    slow_start: Duration,
}

const ORDINARY: Pull = Pull {
    account: "ada",
    bytes: 100 * MB,
    by_chunks: false,
    speed: 200 * MB,
    frozen_until: None,
    round_trip: Duration::ZERO,
    slow_start: Duration::ZERO,
};

struct Outcome {
    pull: Pull,
    seconds: f64,
    longest_silence: Duration,
}

impl Outcome {
    fn is_on_time(&self) -> bool {
        self.seconds <= 0.1 + self.pull.bytes as f64 / PACE as f64
    }
}

impl Gateway {
    fn new(capacity: u64) -> Self {
        Self { admission: Some(Admission::start(PACE)), ..Self::unprotected(capacity) }
    }

    fn unprotected(capacity: u64) -> Self {
        Self {
            admission: None,
            store: None,
            capacity,
            busy_until: Arc::new(Mutex::new(Instant::now())),
        }
    }

    fn holds(&self) -> u64 {
        let (mut registry, mut page) = (Default::default(), String::new());
        self.admission.as_ref().unwrap().register_metrics(&mut registry);
        prometheus_client::encoding::text::encode(&mut page, &registry).unwrap();
        let count = page.lines().find_map(|line| line.strip_prefix("admission_holds_total "));
        count.unwrap().parse().unwrap()
    }

    /// Returns the longest time between two pieces.
    async fn download(&self, pull: Pull, bytes: u64, part: Part) -> Duration {
        let piece =
            move |start| Bytes::from_static(&PIECE[..PIECE.len().min((bytes - start) as usize)]);
        let store = self.store.clone().filter(|_| !pull.bytes.is_multiple_of(3));
        let pieces = stream::iter((0..bytes).step_by(PIECE.len())).then(move |start| {
            // The gateway keeps a held client waiting with a short read of its own.
            let is_fetched = start % READ_BYTES == PIECE.len() as u64;
            let mut ready = Instant::now() + pull.round_trip * u32::from(is_fetched);
            if let Some((rate, busy_until)) = store.as_ref().filter(|_| is_fetched) {
                let seconds = READ_BYTES.min(bytes - start) as f64 / *rate as f64;
                let mut busy_until = busy_until.lock();
                *busy_until = Instant::now().max(*busy_until) + Duration::from_secs_f64(seconds);
                ready = ready.max(*busy_until);
            }
            let wait = (ready > Instant::now()).then(|| sleep_until(ready));
            OptionFuture::from(wait).map(move |_| piece(start))
        });
        let cold_start = stream::once(Box::pin(async move {
            sleep_until(pull.frozen_until.unwrap_or_else(Instant::now)).await;
            sleep(Duration::from_millis(20)).await;
            Bytes::new()
        }));
        let source = cold_start.chain(pieces).map(Ok::<_, Infallible>);
        let demand = Demand {
            holder: Holder::account(pull.account),
            bytes,
            part,
            longest_silence: Duration::from_secs(8),
        };
        let mut body = pin!(match self.admission.as_ref().and_then(|it| it.admit(demand)) {
            Some(download) => download.regulate(source.boxed()),
            None => source.boxed(),
        });
        let (mut received, mut longest, mut taken_until) = (0, Duration::ZERO, Instant::now());
        sleep(pull.slow_start).await;
        while received < bytes {
            let asked = Instant::now();
            let length = body.try_next().await.unwrap().expect("it is too short").len() as u64;
            longest = longest.max(asked.elapsed());
            received += length;
            // Buffers hide the timers' steps of a millisecond.
            let earliest = Instant::now() - Duration::from_millis(2);
            let time_at = |speed| Duration::from_secs_f64(length as f64 / speed as f64);
            taken_until = taken_until.max(earliest) + time_at(pull.speed);
            let sent = {
                let mut busy_until = self.busy_until.lock();
                *busy_until = earliest.max(*busy_until) + time_at(self.capacity);
                *busy_until
            };
            sleep_until(sent.max(taken_until)).await;
        }
        longest
    }

    fn start(&self, pull: Pull) -> JoinHandle<Outcome> {
        let (gateway, began) = (self.clone(), Instant::now());
        tokio::spawn(async move {
            let fetches = if pull.by_chunks { pull.bytes.div_ceil(FETCH_BYTES) } else { 1 };
            let part = match gateway
                .admission
                .as_ref()
                .is_none_or(|it| it.has_room(Holder::account(pull.account)))
            {
                _ if fetches == 1 => Part::Whole,
                true => Part::OfAdmitted,
                false => Part::OfHeld(Timestamp(0)),
            };
            let fetch = |_| gateway.download(pull, pull.bytes / fetches, part);
            let silences = stream::iter(0..fetches).map(fetch).buffer_unordered(4);
            let longest_silence = silences.collect::<Vec<_>>().await.into_iter().max().unwrap();
            Outcome { pull, seconds: began.elapsed().as_secs_f64(), longest_silence }
        })
    }

    /// Starts pulls like the main job's at random, with this many times the capacity in all.
    async fn offer(&self, load: f64, seconds: u64, like: Pull) -> Vec<JoinHandle<Outcome>> {
        let (mut random, mut pulls) = (StdRng::seed_from_u64(like.account.len() as u64), vec![]);
        let mut left = load * (self.capacity * seconds) as f64;
        while left > 0.0 {
            let (least, most) = if random.random() { (20e6, 200e6) } else { (64e3, 10e6_f64) };
            let bytes = random.random_range(f64::ln(least)..most.ln()).exp();
            let pull = Pull { bytes: bytes as u64, by_chunks: random.random(), ..like };
            pulls.push((Duration::from_secs(seconds).mul_f64(random.random()), pull));
            left -= bytes;
        }
        pulls.sort_by_key(|(start, _)| *start);
        let (began, mut running) = (Instant::now(), Vec::new());
        for (start, pull) in pulls {
            sleep_until(began + start).await;
            running.push(self.start(pull));
        }
        running
    }
}

async fn outcomes(running: Vec<JoinHandle<Outcome>>) -> Vec<Outcome> {
    join_all(running).await.into_iter().map(Result::unwrap).collect()
}

/// The share of the bytes of these pulls that was on time.
fn on_time<'a>(outcomes: impl IntoIterator<Item = &'a Outcome>) -> f64 {
    let add = |(on_time, all), it: &Outcome| {
        (on_time + u64::from(it.is_on_time()) * it.pull.bytes, all + it.pull.bytes)
    };
    let (on_time, all) = outcomes.into_iter().fold((0, 0), add);
    on_time as f64 / all as f64
}

/// Offers twice the capacity, and judges the pulls that begin after `unjudged_seconds` of that.
async fn most_of_the_capacity_is_on_time(unjudged_seconds: u64) {
    for (capacity, least) in [(130 * MB, 0.5), (200 * MB, 0.6), (1000 * MB, 0.75)] {
        let gateway = Gateway::new(capacity);
        let _unjudged = gateway.offer(2.0, unjudged_seconds, ORDINARY).await;
        let all = outcomes(gateway.offer(2.0, 30, ORDINARY).await).await;
        assert!(2.0 * on_time(&all) > least, "{} of {capacity}", 2.0 * on_time(&all));
        for by_chunks in [false, true] {
            assert!(on_time(all.iter().filter(|it| it.pull.by_chunks == by_chunks)) > 0.15);
        }
        let short = all.iter().filter(|it| it.pull.bytes < 4 * MB);
        assert!(on_time(short.clone()) > 0.9, "{} of {capacity}", on_time(short));
    }
}

#[tokio::test(start_paused = true)]
async fn far_past_saturation_most_of_the_capacity_is_on_time_for_both_protocols() {
    let unprotected = Gateway::unprotected(200 * MB).offer(2.0, 20, ORDINARY).await;
    assert!(2.0 * on_time(&outcomes(unprotected).await) < 0.1);
    most_of_the_capacity_is_on_time(5).await;
}

#[tokio::test(start_paused = true)]
async fn that_holds_from_the_first_second_of_an_overload() {
    most_of_the_capacity_is_on_time(0).await;
}

#[tokio::test(start_paused = true)]
async fn below_saturation_no_download_is_held() {
    for (capacity, load) in [(130 * MB, 0.3), (200 * MB, 0.4), (1000 * MB, 0.8)] {
        let gateway = Gateway::new(capacity);
        outcomes(gateway.offer(load, 120, ORDINARY).await).await;
        assert_eq!(gateway.holds(), 0, "{capacity}");
    }
    let all = outcomes(Gateway::new(1000 * MB).offer(0.6, 60, ORDINARY).await).await;
    assert_eq!(on_time(&all), 1.0);
}

#[tokio::test(start_paused = true)]
async fn a_fixed_number_of_clients_that_fill_the_link_are_not_held() {
    let gateway = Gateway::new(400 * MB);
    let client = async |number: u64| {
        for _ in 0..8 {
            gateway.start(Pull { bytes: (20 + 3 * number) * MB, ..ORDINARY }).await.unwrap();
        }
    };
    join_all((0..32).map(client)).await;
    assert_eq!(gateway.holds(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_store_that_freezes_for_some_downloads_has_none_held() {
    let gateway = Gateway::new(2000 * MB);
    let thaw = Instant::now() + Duration::from_secs(10);
    let frozen = Pull { account: "bob", frozen_until: Some(thaw), ..ORDINARY };
    let (frozen, others) =
        tokio::join!(gateway.offer(0.2, 20, frozen), gateway.offer(0.3, 20, ORDINARY));
    outcomes(frozen.into_iter().chain(others).collect()).await;
    assert_eq!(gateway.holds(), 0);
}

#[tokio::test(start_paused = true)]
async fn new_pulls_are_on_time_as_soon_as_the_load_ends_and_held_ones_finish() {
    let gateway = Gateway::new(400 * MB);
    let admission = gateway.admission.clone().unwrap();
    let backlog = gateway.offer(3.0, 20, ORDINARY).await;
    assert!(admission.is_overloaded());
    sleep(Duration::from_secs(2)).await;
    let afterwards = outcomes(gateway.offer(0.2, 10, ORDINARY).await).await;
    assert!(admission.held_downloads() > 0, "the backlog should still be there");
    assert!(on_time(&afterwards) > 0.99, "{}", on_time(&afterwards));

    // The least patient client waits for ten seconds.
    let backlog = outcomes(backlog).await;
    let longest_silence = backlog.iter().map(|it| it.longest_silence).max().unwrap();
    assert!((7..9).contains(&longest_silence.as_secs()), "{longest_silence:?}");
    sleep(Duration::from_secs(2)).await;
    assert!(!admission.is_overloaded());
}

#[tokio::test(start_paused = true)]
async fn an_account_that_floods_a_gateway_makes_only_itself_late() {
    let gateway = Gateway::new(400 * MB);
    let flood = gateway.offer(8.0, 30, Pull { account: "mallory", ..ORDINARY });
    let modest = async {
        sleep(Duration::from_secs(3)).await;
        outcomes(gateway.offer(0.2, 25, ORDINARY).await).await
    };
    let (_flood, modest) = tokio::join!(flood, modest);
    assert!(on_time(&modest) > 0.9, "{}", on_time(&modest));
}

#[tokio::test(start_paused = true)]
async fn a_very_long_download_is_not_starved_whenever_it_begins() {
    let gateway = Gateway::new(400 * MB);
    let long = Pull { account: "bob", bytes: 2000 * MB, ..ORDINARY };
    let (first, slow) = (gateway.start(long), Pull { account: "eve", speed: 20 * MB, ..long });
    let later = async {
        sleep(Duration::from_secs(5)).await;
        vec![first, gateway.start(long), gateway.start(slow)]
    };
    let (_flood, long) = tokio::join!(gateway.offer(2.0, 240, ORDINARY), later);
    assert_eq!(Vec::from_iter(long.iter().map(JoinHandle::is_finished)), [true; 3]);
}

#[tokio::test(start_paused = true)]
async fn slow_clients_hold_up_neither_fast_ones_nor_each_other() {
    let slow = Pull { account: "eve", bytes: 20 * MB, speed: 400_000, ..ORDINARY };
    let gateway = Gateway::new(2000 * MB);
    let keep_arriving = async {
        let mut running = Vec::new();
        for _ in 0..2000 {
            running.push(gateway.start(slow));
            sleep(Duration::from_millis(25)).await;
        }
        outcomes(running).await
    };
    let fast = async {
        sleep(Duration::from_secs(20)).await;
        outcomes(gateway.offer(0.1, 30, ORDINARY).await).await
    };
    let (slow, fast) = tokio::join!(keep_arriving, fast);
    assert!(on_time(&fast) > 0.99, "{}", on_time(&fast));
    assert_eq!((slow.len(), gateway.holds()), (2000, 0));
}

#[tokio::test(start_paused = true)]
async fn clients_that_are_all_slower_than_the_pace_are_not_held() {
    let gateway = Gateway::new(1000 * MB);
    let slow = |account, speed| gateway.offer(0.2, 60, Pull { account, speed, ..ORDINARY });
    let all = join_all([slow("bo", 2 * MB), slow("eve", 10 * MB), slow("mary", 40 * MB)]).await;
    outcomes(all.into_iter().flatten().collect()).await;
    assert_eq!(gateway.holds(), 0);
}

#[tokio::test(start_paused = true)]
async fn at_four_times_the_capacity_most_of_it_is_on_time_and_all_is_soon_after() {
    for speed in [125 * MB, 200 * MB, 1000 * MB] {
        let (gateway, like) = (Gateway::new(1000 * MB), Pull { speed, ..ORDINARY });
        let during = gateway.offer(4.0, 20, like).await;
        let _unjudged = gateway.offer(0.4, 5, Pull { account: "bo", ..like }).await;
        let after = outcomes(gateway.offer(0.4, 10, Pull { account: "bobby", ..like }).await).await;
        assert!(on_time(&after) > 0.99, "{} at {speed}", on_time(&after));
        let share = 4.0 * on_time(&outcomes(during).await);
        assert!(share > 0.7, "{share} at {speed}");
    }
}

#[tokio::test(start_paused = true)]
async fn bursts_near_saturation_make_no_more_pulls_late_than_they_would_anyway() {
    let share =
        async |gateway: Gateway| on_time(&outcomes(gateway.offer(0.8, 120, ORDINARY).await).await);
    let (with, without) =
        tokio::join!(share(Gateway::new(1000 * MB)), share(Gateway::unprotected(1000 * MB)));
    assert!(with > without - 0.01, "{with} against {without}");
}

#[tokio::test(start_paused = true)]
async fn an_overload_by_slow_clients_keeps_the_link_nearly_full() {
    let (gateway, began) = (Gateway::new(1000 * MB), Instant::now());
    outcomes(gateway.offer(2.0, 60, Pull { speed: 20 * MB, ..ORDINARY }).await).await;
    assert!(gateway.holds() > 0);
    // The link needs 120 s, and the last large pull 10 s more.
    assert!(began.elapsed().as_secs() < 170, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn downloads_that_take_a_minute_each_are_kept_on_time_too() {
    let (gateway, mut running) = (Gateway::new(2000 * MB), Vec::new());
    for account in ["ada", "bob", "eve", "max"].into_iter().cycle().take(300) {
        running.push(gateway.start(Pull { account, bytes: 4000 * MB, ..ORDINARY }));
        sleep(Duration::from_secs(1)).await;
    }
    // Those that had begun when the overload was noticed are late, and last for long.
    let share = 2.0 * on_time(&outcomes(running).await[100..]);
    assert!(share > 0.7, "{share}");
}

#[tokio::test(start_paused = true)]
async fn two_accounts_that_both_ask_for_too_much_get_about_as_much_each() {
    let gateway = Gateway::new(2000 * MB);
    let timely_bytes = async |load, account| {
        load * on_time(&outcomes(gateway.offer(load, 30, Pull { account, ..ORDINARY }).await).await)
    };
    let (more, less) = tokio::join!(timely_bytes(4.0, "mallory"), timely_bytes(1.0, "ada"));
    assert!(less > 0.6 * more, "{less} against {more}");
}

#[tokio::test(start_paused = true)]
async fn clients_that_hang_up_leave_nothing_behind() {
    let gateway = Gateway::new(400 * MB);
    let admission = gateway.admission.clone().unwrap();
    let backlog = gateway.offer(4.0, 10, ORDINARY).await;
    assert!(admission.held_downloads() > 0);
    backlog.iter().for_each(JoinHandle::abort);
    sleep(Duration::from_secs(3)).await;
    assert_eq!((admission.held_downloads(), admission.is_overloaded()), (0, false));
}

#[tokio::test(start_paused = true)]
async fn a_full_object_store_is_an_overload_too() {
    // With its cache, it serves 900 MB/s.
    let store = || Some((600 * MB, Arc::new(Mutex::new(Instant::now()))));
    for load in [2.0, 4.0] {
        let gateway = Gateway { store: store(), ..Gateway::new(9000 * MB) };
        let pulls = gateway.offer(load / 10.0, 20, Pull { speed: 1000 * MB, ..ORDINARY }).await;
        let share = load * on_time(&outcomes(pulls).await);
        assert!(share > 0.7, "{share} at {load}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_distant_store_that_is_not_full_has_none_held() {
    let gateway = Gateway::new(4000 * MB);
    let far = Pull { round_trip: Duration::from_millis(200), ..ORDINARY };
    outcomes(gateway.offer(0.2, 60, far).await).await;
    assert_eq!(gateway.holds(), 0);
}

#[tokio::test(start_paused = true)]
async fn an_overload_is_noticed_even_if_no_download_is_ever_seen_to_slow() {
    let gateway = Gateway::new(500 * MB);
    gateway.offer(2.0, 5, Pull { slow_start: Duration::from_millis(300), ..ORDINARY }).await;
    assert!(gateway.holds() > 0);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_that_is_slower_than_earlier_clients_still_keeps_most_of_the_capacity_on_time() {
    let gateway = Gateway::new(1000 * MB);
    outcomes(gateway.offer(0.2, 20, Pull { speed: 1000 * MB, ..ORDINARY }).await).await;
    let crowd = gateway.offer(2.0, 60, Pull { speed: 125 * MB, ..ORDINARY }).await;
    let share = 2.0 * on_time(&outcomes(crowd).await);
    assert!(share > 0.7, "{share}");
}

#[tokio::test(start_paused = true)]
async fn an_overload_keeps_the_link_nearly_full_although_a_distant_store_slows_each_download() {
    for milliseconds in [30, 150, 400] {
        let (gateway, round_trip) = (Gateway::new(1000 * MB), Duration::from_millis(milliseconds));
        outcomes(gateway.offer(0.2, 20, Pull { speed: 1000 * MB, ..ORDINARY }).await).await;
        let began = Instant::now();
        outcomes(gateway.offer(2.0, 60, Pull { round_trip, ..ORDINARY }).await).await;
        assert!(gateway.holds() > 0);
        assert!(began.elapsed().as_secs() < 170, "{:?} at {round_trip:?}", began.elapsed());
    }
}
