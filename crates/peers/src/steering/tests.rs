use tessera_accounts::Signer;
use tessera_chunking::Hash;
use tessera_metadata::Metadata;

use super::*;
use crate::Gateway;
use crate::members::Members;

const CONTENT: Content = Content { similar: 1, file: 2, stretch: 0, start: 0, bytes: 16 << 20 };

fn on_machine(number: u32, probes: std::net::SocketAddr) -> Direct {
    Direct { url: format!("http://{number}"), probes, machine: Some(number.to_string()) }
}

/// Four chunks, each on these machines.
fn samples(machines: [&[u32]; 4]) -> Samples {
    let sampled = (0..).zip(machines).map(|(number, machines)| {
        ((Hash::of_chunk(b"a pack"), number), machines.iter().map(u32::to_string).collect())
    });
    Samples::new(sampled.collect())
}

#[test]
fn a_cache_wins_unless_its_gateway_is_busy() {
    let idle_and_cold = cost(0.1, 0.0, 0);
    assert!(cost(0.7, 1.0, HOMES) < idle_and_cold);
    assert!(cost(2.0, 1.0, 0) > idle_and_cold);
    assert!(cost(0.1, 0.0, 1) > idle_and_cold);
}

#[test]
fn a_holder_comes_after_a_cache_and_before_others_unless_it_is_busy() {
    let all = samples([&[0]; 4]);
    let held = all.held_by(&on_machine(0, ([192, 0, 2, 1], 80).into()));
    let on_disk = held.spared_share(&all.chunks, |_| false);
    assert!(cost(0.1, 1.0, HOMES) < cost(0.1, on_disk, 0));
    assert!(cost(0.7, on_disk, HOMES) < cost(0.1, 0.0, 0));
    assert!(cost(1.5, on_disk, 0) > cost(0.1, 0.0, HOMES));
}

#[test]
fn those_who_hold_the_most_are_probed_and_so_are_some_who_hold_nothing() {
    let members = Members::new("a front");
    members.update((0..200).map(|number| {
        let direct = Some(on_machine(number, ([192, 0, 2, number as u8], 80).into()));
        Gateway { name: number.to_string(), url: String::new(), direct }
    }));
    let samples = samples([&[1, 2, 3], &[1, 2, 4], &[1, 2, 3], &[1, 4, 999]]);
    let candidates = Zone::default().candidates(&members, CONTENT.similar, &samples);
    let held = candidates.iter().map(|it| samples.held_by(it.direct.as_ref().unwrap()).count());
    assert_eq!(Vec::from_iter(held), [4, 3, 2, 2, 0, 0, 0, 0, 0, 0]);
}

#[tokio::test]
async fn a_round_tells_what_each_gateway_has_at_hand_and_which_machines_are_slow() {
    let signer = Signer::open(&Metadata::in_memory(1)).await.unwrap();
    let peers = || Peers::new("any", signer.clone()).unwrap();
    // The last never answers. The others have the first chunk cached.
    let all = [0, 1, 2].map(|number| {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let direct = on_machine(number, socket.local_addr().unwrap());
        let steering = Steering::new(peers(), direct.url.clone(), None, |chunk| chunk.1 == 0);
        steering.answer_probes(socket, move || number < 2, |(), _, _| {}).unwrap();
        direct
    });
    let (asked, samples) = (Vec::from_iter(all.iter().enumerate()), samples([&[1]; 4]));
    let (sender, delays) = std::sync::mpsc::channel();
    let note = move |machine: &str, delay| sender.send((machine.to_owned(), delay)).unwrap();
    let front = Steering::for_front(peers()).noting_delays(note);

    let round = Round::begin(&signer, &asked, CONTENT, &samples).await.unwrap();
    let until_half_have_answered = |half: Option<_>| half.unwrap_or(Duration::from_secs(60));
    let mut answers = front.hear(&round, &asked, until_half_have_answered, |_| false).await;
    answers.sort_by_key(|it| it.candidate);
    let percents = Vec::from_iter(answers.iter().map(|it| (it.spared_share * 100.0).round()));
    assert_eq!(percents, [25.0, 74.0]);
    let delays = Vec::from_iter(delays.try_iter());
    assert!(delays.len() == 3 && delays[2].0 == "2" && delays[2].1 >= 2 * delays[1].1);
}
