//! The datagrams by which gateways ask each other's load, and the thread that answers them.
//!
//! They are UDP, so that a gateway needs no connection to each peer, and no answer waits behind a
//! download's bytes. Each is signed, but not encrypted. Any may be lost.
//!
//! Any may also be recorded and sent again. A repeated probe changes nothing, an answer counts only
//! in the round that asked for it, and a handover ends at a fixed time in one process.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessera_accounts::Signer;
use tessera_runtime::{Stopwatch, Timestamp, random};
use tokio::net::UdpSocket;

use super::samples::{Held, Samples};
use super::{Content, Sample, Steering};
use crate::processors::SAMPLE_INTERVAL;
use crate::{Direct, SIGNED_FOR};

pub(super) const REQUEST: &str = "probe";
pub(super) const ANSWER: &str = "answer to a probe";
const LARGEST_DATAGRAM_BYTES: usize = 8 << 10;
/// A handover that is to be trusted for longer than this is wrong, and is ignored.
const LONGEST_TRUST: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
enum Request<H> {
    Probe {
        round: u64,
        candidate: usize,
        content: Content,
        /// Some of the download's chunks.
        samples: Vec<Sample>,
        /// Where the download would be sent. A gateway that has inherited a dead one's address, or
        /// that was restarted with another URL, must not vouch for it.
        direct_url: String,
        /// Those of the samples that are on its machine's disks.
        held: Held,
    },
    /// What the sender has read about a download that it is redirecting here.
    Handover {
        knowledge: H,
        trusted_until: Moment,
        /// The bytes that are worth fetching before their client has come.
        wanted: Range<u64>,
    },
}

/// A time on one process's [`Clock`]. It means nothing to any other.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Moment {
    process: u64,
    since_start: Duration,
}

/// It goes on while its machine is suspended, so that a handover which has waited meanwhile is over.
struct Clock {
    process: u64,
    started: Stopwatch,
}

impl Clock {
    fn start() -> Self {
        Self { process: random(), started: Stopwatch::start() }
    }

    fn now(&self) -> Moment {
        Moment { process: self.process, since_start: self.started.elapsed() }
    }

    /// When a moment of this clock will come, if that is soon.
    fn instant_of(&self, moment: Moment) -> Option<Instant> {
        let now = Instant::now();
        let left = moment.since_start.checked_sub(self.started.elapsed())?;
        (moment.process == self.process && left < LONGEST_TRUST).then(|| now + left)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Answer {
    round: u64,
    pub(super) candidate: usize,
    pub(super) load: f32,
    /// How much of the work of fetching the samples its cache and its disks spare it.
    pub(super) spared_share: f32,
    /// How many downloads of the content that was asked about it is serving.
    pub(super) downloads: u32,
    pub(super) sent_at: Moment,
    /// Whether it is overloaded, and would hold another pull by chunks.
    pub(super) is_full: bool,
}

/// One round of probes, on a socket of its own.
pub(super) struct Round<'a> {
    socket: UdpSocket,
    signer: &'a Signer,
    id: u64,
    /// The numbers of the candidates that were asked.
    asked: Vec<usize>,
}

#[tessera_runtime::boxed]
impl<'a> Round<'a> {
    /// Asks each candidate about its load and about `content`.
    pub(super) async fn begin(
        signer: &'a Signer,
        candidates: &[(usize, &Direct)],
        content: Content,
        samples: &Samples,
    ) -> io::Result<Self> {
        let addresses = || candidates.iter().map(|(_, direct)| direct.probes.ip());
        let own: IpAddr = match addresses().next() {
            Some(first) if addresses().all(|address| address.is_loopback()) => first,
            Some(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        let asked = candidates.iter().map(|(number, _)| *number).collect();
        let round = Self { socket: UdpSocket::bind((own, 0)).await?, signer, id: random(), asked };
        for &(candidate, direct) in candidates {
            let (direct_url, held) = (direct.url.clone(), samples.held_by(direct));
            let samples = samples.chunks.clone();
            let probe = Request::<()>::Probe {
                round: round.id,
                candidate,
                content,
                samples,
                direct_url,
                held,
            };
            round.send(&probe, direct.probes).await;
        }
        Ok(round)
    }

    pub(super) async fn next_answer(&self) -> io::Result<Answer> {
        let mut buffer = [0; 256];
        let is_sound = |answer: &Answer| {
            answer.round == self.id
                && self.asked.contains(&answer.candidate)
                && answer.load >= 0.0
                && (0.0..=1.0).contains(&answer.spared_share)
        };
        loop {
            let length = self.socket.recv(&mut buffer).await?;
            let answer = verified::<Answer>(self.signer, ANSWER, &buffer[..length]);
            if let Some(answer) = answer.filter(is_sound) {
                return Ok(answer);
            }
        }
    }

    /// Tells a peer what it may trust for `trusted_for` from now. That time is counted from when
    /// the peer sent `answer`, which is earlier, so the two nodes' clocks need not agree.
    pub(super) async fn hand_over<H: Serialize>(
        &self,
        (address, answer): (SocketAddr, &Answer),
        (knowledge, trusted_for): (H, Duration),
        wanted: Range<u64>,
    ) {
        let since_start = answer.sent_at.since_start.saturating_add(trusted_for);
        let trusted_until = Moment { since_start, ..answer.sent_at };
        self.send(&Request::Handover { knowledge, trusted_until, wanted }, address).await;
    }

    async fn send<H: Serialize>(&self, request: &Request<H>, address: SocketAddr) {
        let text = self.signer.sign(REQUEST, request, Timestamp::now() + SIGNED_FOR);
        // To the caller, one that cannot be sent is the same as one that is lost.
        self.socket.send_to(text.as_bytes(), address).await.ok();
    }
}

/// Answers probes while `is_available`, for as long as the process lives.
pub(super) fn answer_for_ever<H: DeserializeOwned>(
    socket: &std::net::UdpSocket,
    steering: &Steering,
    is_available: impl Fn() -> bool,
    accept: impl Fn(H, Instant, Range<u64>),
) {
    let (signer, load) = (&steering.peers.signer, &steering.load);
    let clock = Clock::start();
    socket.set_read_timeout(Some(SAMPLE_INTERVAL)).expect("the interval is not zero");
    let mut buffer = [0; LARGEST_DATAGRAM_BYTES];
    loop {
        load.processors.now();
        let Ok((length, sender)) = socket.recv_from(&mut buffer) else { continue };
        match verified::<Request<H>>(signer, REQUEST, &buffer[..length]) {
            Some(Request::Probe { round, candidate, content, samples, direct_url, held })
                if steering.direct_url.as_deref() == Some(&direct_url) && is_available() =>
            {
                let ((load, downloads), is_full) = (load.now(content), load.is_full());
                let sent_at = clock.now();
                let spared_share = held.spared_share(&samples, &*steering.has_cached);
                let answer =
                    Answer { round, candidate, load, spared_share, downloads, sent_at, is_full };
                let text = signer.sign(ANSWER, &answer, Timestamp::now() + SIGNED_FOR);
                socket.send_to(text.as_bytes(), sender).ok();
            }
            Some(Request::Handover { knowledge, trusted_until, wanted }) => {
                if let Some(until) = clock.instant_of(trusted_until) {
                    accept(knowledge, until, wanted);
                }
            }
            _ => {}
        }
    }
}

fn verified<T: DeserializeOwned>(signer: &Signer, purpose: &str, datagram: &[u8]) -> Option<T> {
    signer.verify(purpose, str::from_utf8(datagram).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use tessera_runtime::simulation;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_handover_that_has_waited_through_a_suspension_is_over() {
        let (_simulation, second) = (simulation::enter(0, None), Duration::from_secs(1));
        let clock = Clock::start();
        let in_a_second =
            || Moment { since_start: clock.now().since_start + second, ..clock.now() };
        let trusted_until = in_a_second();
        assert!(clock.instant_of(trusted_until).is_some());
        simulation::suspend(5 * second);
        assert!(clock.instant_of(trusted_until).is_none());
        assert!(clock.instant_of(in_a_second()).is_some_and(|it| it <= Instant::now() + second));
    }
}
