//! Chooses the gateway that serves a download, so that its bytes reach the client in one hop.
//!
//! Each piece of content has two *homes*, by rendezvous hashing, where its chunks are likely to be
//! cached. The gateway that receives a download probes them and three others. It takes a home if
//! one is idle, and otherwise the least loaded of all, itself included. So popular content spreads.
//!
//! A *front* gateway is never chosen, and sends every long download away. Its link is then never
//! full, so resolves and short downloads do not wait there behind other people's bytes.
//!
//! Invariant: a download is sent only to a gateway that has just answered a probe for it. Most
//! clients do not survive a redirect to one that is dead.

#[cfg(test)]
mod fuzz;
mod load;
mod probe;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessera_admission::Admission;
use tessera_runtime::fault;
use tessera_runtime::phase::{Phase, timed};
use tokio::time::timeout;

pub use self::load::Download;
use self::load::Load;
use self::probe::{Answer, Round};
use crate::Peers;

const HOMES: usize = 2;
const RANDOM_CANDIDATES: usize = 3;
/// A gateway whose [load](Load::now) is below this takes a download without delaying any other.
const IDLE_LOAD: f32 = 0.6;
/// A gateway that takes longer to answer is too busy, or too far away.
const ANSWER_WITHIN: Duration = Duration::from_millis(8);
/// For a shorter download, a redirect takes longer than a warm cache saves.
const SHORT_BYTES: u64 = 1 << 20;
/// A front gateway serves downloads of less than this itself, while its load is below
/// [`FRONT_LOAD`]. They are half of all downloads, and a fortieth of the bytes.
const FRONT_SHORT_BYTES: u64 = 8_000_000;
const FRONT_LOAD: f32 = 2.0;
/// How much longer a front gateway waits if nobody has answered. Serving the download itself would
/// fill its link, so that it missed the answers for the next download too.
const FRONT_PATIENCE: Duration = Duration::from_millis(250);
/// For how long the answers to a round of probes say whether other gateways have room.
const ROOM_KNOWN_FOR: Duration = Duration::from_millis(500);
/// With this many downloads of one piece of content under way, the next is part of a crowd.
const CROWD: u32 = 3;

/// What a download reads.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Content {
    /// A hash that is the same for downloads that are likely to share chunks. It decides the homes.
    pub similar: u128,
    /// A hash of the file.
    pub file: u128,
    /// The part of the file in which it starts. Several downloads of one stretch are a crowd.
    pub stretch: u64,
}

/// A chunk, as its pack and its number there.
pub type Sample = (tessera_chunking::Hash, u32);

/// Where a download is to be served.
pub struct Choice {
    /// The URL of another gateway, or `None` for this one.
    pub elsewhere: Option<String>,
    /// Whether many are downloading the same content, so that gateways should share its fetches.
    pub is_crowded: bool,
}

/// One gateway's part in steering. Clones share it.
#[derive(Clone)]
pub struct Steering {
    peers: Peers,
    load: Arc<Load>,
    has_cached: Arc<std::sync::OnceLock<Arc<dyn Fn(&Sample) -> bool + Send + Sync>>>,
    /// `None` for a front gateway.
    direct_url: Option<Arc<str>>,
    /// When the latest round of probes ended, and whether at least half of those who answered had room.
    room: Arc<Mutex<Option<(Instant, bool)>>>,
}

impl Steering {
    /// For the gateway that clients reach at `direct_url`. It steers to those of `peers` that have
    /// such a URL too. Nothing is steered here until [`Self::answer_probes`].
    pub fn new(peers: Peers, direct_url: String, admission: Option<Admission>) -> Self {
        Self {
            peers,
            room: Arc::default(), has_cached: Arc::default(),
            load: Load::new(admission),
            direct_url: Some(direct_url.into()),
        }
    }

    /// For a front gateway.
    pub fn for_front(peers: Peers) -> Self {
        peers.members.set_front();
        Self { peers, room: Arc::default(), has_cached: Arc::default(), load: Load::new(None), direct_url: None }
    }

    /// Whether this is a front gateway, to which no download is ever steered.
    pub fn is_front(&self) -> bool {
        self.direct_url.is_none()
    }

    /// Starts the thread that answers other gateways' probes, whenever `is_available` says that a
    /// download would be served here. `accept` is given what one of them knows of a download that
    /// it is sending here, and the time until which that may be trusted.
    pub fn answer_probes<H: DeserializeOwned>(
        &self,
        socket: std::net::UdpSocket,
        is_available: impl Fn() -> bool + Send + 'static,
        has_cached: impl Fn(&Sample) -> bool + Send + Sync + 'static,
        accept: impl Fn(H, Instant) + Send + 'static,
    ) -> std::io::Result<()> {
        let steering = self.clone();
        let has_cached = Arc::new(has_cached);
        self.has_cached.set(has_cached.clone()).ok();
        let answer = move || probe::answer_for_ever(&socket, &steering, is_available, &*has_cached, accept);
        std::thread::Builder::new().name("probes".into()).spawn(answer).map(drop)
    }

    /// Counts a download of `content` towards this gateway's load. `is_crowded` is from its [`Choice`].
    pub fn begin(&self, content: (Content, u64), is_crowded: bool) -> Download {
        self.load.begin(content, is_crowded)
    }

    /// Whether other gateways would admit another pull by chunks, if any have lately said.
    pub fn have_others_room(&self) -> Option<bool> {
        self.room.lock().filter(|(at, _)| at.elapsed() < ROOM_KNOWN_FOR).map(|(_, room)| room)
    }

    /// Chooses a gateway for a download of `bytes`. If it is another, it is sent what `knowledge`
    /// then returns, and for how long that may be trusted.
    pub async fn choose<H: Serialize>(
        &self,
        (content, bytes): (Content, u64),
        samples: impl Future<Output = Vec<Sample>> + Send + 'static,
        knowledge: impl FnOnce() -> Option<(H, Duration)>,
    ) -> Choice {
        let (own_load, own_downloads) = self.load.now(content);
        // A test needs a redirect for certain, however busy its machine is.
        let (own_load, patience) = match fault::is_closed("serving-in-place") {
            true => (f32::MAX, Duration::from_secs(1)),
            false => (own_load, ANSWER_WITHIN),
        };
        let mut choice = Choice { elsewhere: None, is_crowded: own_downloads >= CROWD };
        let (is_short, is_idle) = match self.direct_url {
            Some(_) => (bytes < SHORT_BYTES, own_load < IDLE_LOAD),
            None => (bytes < FRONT_SHORT_BYTES, own_load < FRONT_LOAD),
        };
        let short_limit = crate::knob!("X_SHORTWARM", 0.0);
        let tries_warm = is_short && is_idle && self.direct_url.is_none() && short_limit > 0.0;
        if is_short && is_idle && !tries_warm {
            return choice;
        }
        let members = &self.peers.members;
        let is_old = crate::knob!("X_OLD", 0.0) > 0.0;
        let (homes, random) = match is_old {
            true => (HOMES, RANDOM_CANDIDATES),
            false => (crate::knob!("X_HOMES", 6.0) as usize, crate::knob!("X_RANDOM", 1.0) as usize),
        };
        let samples = match is_old {
            true => Vec::new(),
            false => timeout(Duration::from_millis(15), tokio::spawn(samples)).await.ok().and_then(Result::ok).unwrap_or_default(),
        };
        let cost = |place: usize, load: f32, cached: usize| match is_old {
            true => load,
            false => {
                let cold = 1.0 - cached as f32 / samples.len().max(1) as f32;
                load + crate::knob!("X_COLD", 1.0) * cold + crate::knob!("X_RANK", 0.05) * place as f32
            }
        };
        let candidates = members.candidates(content.similar, homes, random);
        let own_cached = self.has_cached.get().map_or(0, |has| samples.iter().filter(|it| has(it)).count());
        if tries_warm && own_cached == samples.len() {
            return choice;
        }
        let own_place = candidates.iter().position(|it| members.is_own(it));
        let own_load = cost(own_place.unwrap_or(homes), own_load, own_cached);
        let mut loads = Loads {
            all: candidates.iter().map(|it| members.is_own(it).then_some(own_load)).collect(),
            homes: if is_short || !is_old { 0 } else { HOMES.min(candidates.len()) },
        };
        if loads.is_decided() {
            return choice;
        }
        let direct = |number: usize| candidates[number].direct.as_ref().expect("each has one");
        let others = candidates.iter().enumerate().filter(|(_, it)| !members.is_own(it));
        let others: Vec<_> = others.map(|(number, _)| (number, direct(number))).collect();
        let Ok(round) = Round::begin(&self.peers.signer, &others, (content, &samples)).await else {
            return choice;
        };

        let mut answers: Vec<Answer> = Vec::new();
        let hear = async {
            while !loads.is_decided()
                && let Ok(answer) = round.next_answer().await
            {
                let cost = cost(answer.candidate, answer.load, answer.cached);
                loads.all[answer.candidate] = Some(cost);
                answers.push(answer);
                if !is_old && cost < IDLE_LOAD {
                    break;
                }
            }
        };
        timed(Phase::Peer, timeout(if tries_warm { Duration::from_millis(5) } else { patience }, hear)).await.ok();
        if answers.is_empty() && self.direct_url.is_none() && !tries_warm {
            let first = timed(Phase::Peer, timeout(FRONT_PATIENCE, round.next_answer())).await;
            if let Ok(Ok(answer)) = first {
                loads.all[answer.candidate] = Some(answer.load);
                answers.push(answer);
            }
        }
        if !answers.is_empty() {
            let full = answers.iter().filter(|answer| answer.is_full).count();
            *self.room.lock() = Some((Instant::now(), 2 * full <= answers.len()));
        }
        choice.is_crowded |=
            answers.iter().map(|answer| answer.downloads.min(CROWD)).sum::<u32>() >= CROWD;

        let best = loads.best(if self.direct_url.is_some() { own_load } else if tries_warm { short_limit } else { f32::MAX });
        if let Some(answer) = answers.iter().find(|answer| Some(answer.candidate) == best) {
            let chosen = direct(answer.candidate);
            if let Some(knowledge) = knowledge() {
                round.hand_over((chosen.probes, answer), knowledge).await;
            }
            choice.elsewhere = Some(chosen.url.clone());
        }
        choice
    }
}

/// What the candidates have answered so far. The first `homes` of them are homes.
struct Loads {
    all: Vec<Option<f32>>,
    homes: usize,
}

impl Loads {
    /// Whether no further answer could change the choice.
    fn is_decided(&self) -> bool {
        let first_not_busy =
            self.all[..self.homes].iter().find(|it| it.is_none_or(|it| it < IDLE_LOAD));
        matches!(first_not_busy, Some(Some(_))) || self.all.iter().all(Option::is_some)
    }

    /// The candidate to use, or `None` for this gateway.
    fn best(&self, own_load: f32) -> Option<usize> {
        let answered =
            self.all.iter().enumerate().filter_map(|(number, it)| Some((number, (*it)?)));
        let least = answered.clone().min_by(|a, b| a.1.total_cmp(&b.1))?;
        // Where every gateway holds many slow downloads none is idle, and a home must still win.
        let acceptable = IDLE_LOAD.max(least.1.min(own_load) * 1.25);
        let home =
            answered.into_iter().find(|(number, load)| *number < self.homes && *load < acceptable);
        home.or(Some(least).filter(|(_, load)| *load < own_load)).map(|(number, _)| number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loads(all: &[f32]) -> Loads {
        Loads {
            all: all.iter().map(|load| Some(*load).filter(|it| *it >= 0.0)).collect(),
            homes: 2,
        }
    }

    /// A negative load stands for a candidate that has not answered.
    #[test]
    fn an_idle_home_comes_first_and_then_the_least_loaded_that_answered() {
        assert_eq!(loads(&[0.5, 0.1, 0.0]).best(0.0), Some(0));
        assert_eq!(loads(&[-1.0, 0.5, 0.0]).best(0.0), Some(1));
        assert_eq!(loads(&[2.0, 2.0, 0.7, 0.3]).best(1.0), Some(3));
        assert_eq!(loads(&[2.0, 2.0, 0.7, -1.0]).best(0.2), None);
        assert_eq!(loads(&[-1.0, -1.0]).best(9.0), None);
        assert_eq!(loads(&[52.0, 48.0, 47.0]).best(50.0), Some(0));
    }

    #[test]
    fn the_wait_ends_once_the_first_idle_home_is_known() {
        assert!(loads(&[0.1, -1.0, -1.0]).is_decided());
        assert!(loads(&[2.0, 0.1, -1.0]).is_decided());
        assert!(!loads(&[-1.0, 0.1, 0.1]).is_decided());
        assert!(!loads(&[2.0, 2.0, -1.0]).is_decided());
    }
}
