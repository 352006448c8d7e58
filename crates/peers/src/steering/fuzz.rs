//! Real datagrams, changed at random and then signed again, as a faulty or newer gateway might send.
//! Changes that are not signed never reach a parser, and the `steering` scenarios try those.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use proptest::collection::vec;
use proptest::prelude::{Just, Strategy, any, prop_oneof};
use proptest::sample::Index;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use serde::ser::{Serialize, SerializeTuple, Serializer};
use tessera_accounts::Signer;
use tessera_metadata::Metadata;
use tessera_runtime::Timestamp;
use tokio::net::UdpSocket;
use tokio::time::timeout;

use super::probe::{ANSWER, REQUEST, Round};
use super::samples::Samples;
use super::{Content, Steering};
use crate::{Direct, Peers, SIGNED_FOR};

const CASES: usize = 2000;
const URL: &str = "http://target";
const CONTENT: Content = Content { similar: 1, file: 2, stretch: 3, start: 0, bytes: 4 };
/// Only a gateway that has stopped answering takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

/// Bytes that are signed just as they are.
struct Raw(Vec<u8>);

impl Serialize for Raw {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

fn forge(signer: &Signer, purpose: &str, datagram: &[u8], random: &mut TestRunner) -> String {
    let bytes = URL_SAFE_NO_PAD.decode(datagram).unwrap();
    let signed = &bytes[..bytes.len() - 32];
    let mut value = postcard::take_from_bytes::<(u8, Timestamp)>(signed).unwrap().1.to_vec();
    let largest_number = Just([&[0xff; 9][..], &[1]].concat());
    let new = prop_oneof![vec(any::<u8>(), 0..3), largest_number, Just(vec![0xff; 4])];
    let changes = vec((any::<Index>(), 0..5_usize, new), 1..3);
    for (place, length, new) in changes.new_tree(random).unwrap().current() {
        let start = place.index(value.len() + 1);
        value.splice(start..value.len().min(start + length), new);
    }
    signer.sign(purpose, &Raw(value), Timestamp::now() + SIGNED_FOR)
}

async fn receive(socket: &UdpSocket) -> (Vec<u8>, std::net::SocketAddr) {
    let mut buffer = [0; 1024];
    let received = timeout(PATIENCE, socket.recv_from(&mut buffer)).await;
    let (length, sender) = received.expect("the gateway has stopped answering").unwrap();
    (buffer[..length].to_vec(), sender)
}

#[tokio::test]
async fn no_signed_datagram_stops_a_gateway_or_is_believed_beyond_its_bounds() {
    let signer = Signer::open(&Metadata::in_memory(1)).await.unwrap();
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let (target, (trusts, trusted)) = (socket.local_addr().unwrap(), mpsc::channel());
    let steering =
        Steering::new(Peers::new("target", signer.clone()).unwrap(), URL.into(), None, |_| false);
    let accept = move |(): (), until, _| _ = trusts.send(until);
    steering.answer_probes(socket, || true, accept).unwrap();

    // All datagrams pass through this socket, which records one of each kind.
    let bind = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (tap, forger) = (bind().await, bind().await);
    let direct = Direct { url: URL.into(), probes: tap.local_addr().unwrap(), machine: None };
    let round =
        Round::begin(&signer, &[(1, &direct)], CONTENT, &Samples::new(Vec::new())).await.unwrap();
    let (probe, asker) = receive(&tap).await;
    tap.send_to(&probe, target).await.unwrap();
    let (answer, _) = receive(&tap).await;
    assert!(answer.len() < 2 * probe.len(), "a forged sender's address would multiply a flood");
    tap.send_to(&answer, asker).await.unwrap();
    let first = round.next_answer().await.unwrap();
    round.hand_over((direct.probes, &first), ((), Duration::from_secs(1)), 0..1).await;
    let (handover, _) = receive(&tap).await;

    let random = &mut TestRunner::deterministic();
    for _ in 0..CASES {
        for request in [&probe, &handover] {
            forger
                .send_to(forge(&signer, REQUEST, request, random).as_bytes(), target)
                .await
                .unwrap();
        }
        tap.send_to(&probe, target).await.unwrap();
        receive(&tap).await;
        assert!(trusted.try_iter().all(|until: Instant| until < Instant::now() + PATIENCE));

        forger.send_to(forge(&signer, ANSWER, &answer, random).as_bytes(), asker).await.unwrap();
        while let Ok(Ok(heard)) = timeout(Duration::ZERO, round.next_answer()).await {
            assert!(heard.candidate == 1 && heard.load >= 0.0);
            assert!((0.0..=1.0).contains(&heard.spared_share));
            round.hand_over((target, &heard), ((), Duration::from_secs(1)), 0..1).await;
        }
    }
}
