//! Someone on the network between two gateways records their datagrams, and changes or repeats them.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use lab_cluster::Node;
use lab_driver::Protocol;
use lab_scenarios::eventually;
use tokio::net::UdpSocket;
use tokio::time::timeout;

use crate::{Site, get, redirect_of, restart_with, status_of};

/// A site whose front gateway sends its datagrams to an attacker, who passes them on or not.
struct Tapped {
    site: Site,
    socket: UdpSocket,
}

/// The datagrams of one redirect, and where it led.
struct Recording {
    probe: Vec<u8>,
    answer: Vec<u8>,
    handover: Vec<u8>,
    url: String,
}

impl Tapped {
    async fn start() -> Result<Self> {
        let (mut site, socket) = (Site::start().await?, bind().await?);
        let tap = format!("http://{}", socket.local_addr()?);
        // Only a gateway that starts before the others can later tell that it is alone.
        site.front.process.kill();
        restart_with(&mut site.target, "TESSERA_NODE_URL", &tap).await?;
        site.front.process.restart().await?;
        Ok(Self { site, socket })
    }

    /// Passes datagrams on until a download has been steered, with a root handed over.
    async fn record(&self) -> Result<Recording> {
        let target = self.site.target.address;
        loop {
            let (mut sent, mut answer, mut front) = (Vec::new(), Vec::new(), target);
            let pass_on = async {
                loop {
                    let (datagram, sender) = receive(&self.socket).await?;
                    if sender == target {
                        answer = datagram;
                        self.socket.send_to(&answer, front).await?;
                        continue;
                    }
                    self.socket.send_to(&datagram, target).await?;
                    // Each round has a socket of its own, and its second datagram is the handover.
                    if std::mem::replace(&mut front, sender) != sender {
                        sent.clear();
                    }
                    sent.push(datagram);
                }
            };
            // The handover is sent before the redirect, so it has been passed on by then.
            let url = tokio::select! {
                biased;
                failed = pass_on => return failed,
                url = self.site.steered_url() => url?,
            };
            if let Ok([probe, handover]) = <[_; 2]>::try_from(sent) {
                return Ok(Recording { probe, answer, handover, url });
            }
        }
    }
}

async fn bind() -> Result<UdpSocket> {
    Ok(UdpSocket::bind("127.0.0.1:0").await?)
}

async fn receive(socket: &UdpSocket) -> Result<(Vec<u8>, SocketAddr)> {
    let mut buffer = vec![0; 1 << 16];
    let (length, sender) = socket.recv_from(&mut buffer).await?;
    Ok((buffer[..length].to_vec(), sender))
}

/// Returns once `node` has dealt with all that was sent to it before, since it takes them in order.
async fn catch_up(node: &Node, probe: &[u8]) -> Result<()> {
    let socket = bind().await?;
    eventually("a probe is answered", async || {
        socket.send_to(probe, node.address).await?;
        Ok(timeout(Duration::from_secs(1), receive(&socket)).await.is_ok())
    })
    .await
}

#[tokio::test]
async fn a_probe_that_was_changed_is_not_answered() -> Result<()> {
    let tapped = Tapped::start().await?;
    let (Recording { probe, answer, .. }, target) = (tapped.record().await?, &tapped.site.target);
    let changed = (0..probe.len()).map(|place| {
        let mut changed = probe.clone();
        changed[place] = if probe[place] == b'A' { b'Q' } else { b'A' };
        changed
    });
    let others = [Vec::new(), vec![0xff; 60_000], probe[..probe.len() / 2].to_vec(), answer];
    let forger = std::net::UdpSocket::bind("127.0.0.1:0")?;
    for datagram in changed.chain(others) {
        forger.send_to(&datagram, target.address)?;
        catch_up(target, &probe).await?;
    }
    forger.set_nonblocking(true)?;
    assert!(forger.recv(&mut [0; 256]).is_err(), "a forged probe was answered");
    Ok(())
}

#[tokio::test]
async fn an_old_answer_does_not_make_a_dead_gateway_look_alive() -> Result<()> {
    let mut tapped = Tapped::start().await?;
    let Recording { answer, .. } = tapped.record().await?;
    tapped.site.target.process.kill();
    let replay = async {
        loop {
            let (_, front) = receive(&tapped.socket).await?;
            tapped.socket.send_to(&answer, front).await?;
        }
    };
    tokio::select! {
        failed = replay => failed,
        served = tapped.site.ensure_served_in_place() => served,
    }
}

/// A tiny file is stored in its root.
#[tokio::test]
async fn no_datagram_carries_the_bytes_of_a_file() -> Result<()> {
    const SECRET: &str = "a password that is in a private file";
    let Tapped { site, socket } = Tapped::start().await?;
    site.model.push(Protocol::WholeFile, "main", "tiny", SECRET.as_bytes().to_vec()).await?;
    let listen = async {
        let mut front = site.target.address;
        loop {
            let (datagram, sender) = receive(&socket).await?;
            let decoded = URL_SAFE_NO_PAD.decode(&datagram)?;
            assert!(!String::from_utf8_lossy(&decoded).contains(SECRET));
            if sender == site.target.address {
                socket.send_to(&datagram, front).await?;
            } else {
                front = sender;
                socket.send_to(&datagram, site.target.address).await?;
            }
        }
    };
    let steer = eventually("the file is steered", async || {
        let url = site.model.resolve("main", "tiny").await?.url;
        Ok(redirect_of(get(&url)?).await?.is_some())
    });
    tokio::select! {
        biased;
        failed = listen => failed,
        steered = steer => steered,
    }
}

/// The only gateway of a store answers a purge at once, while the handover is still valid.
#[tokio::test]
async fn an_old_handover_does_not_bring_a_purged_file_back() -> Result<()> {
    let mut tapped = Tapped::start().await?;
    let Recording { probe, handover, url, .. } = tapped.record().await?;
    let Site { front, target, model, sha256, .. } = &mut tapped.site;
    front.process.kill();
    model.at(&target.url).purge(sha256).await?;
    tapped.socket.send_to(&handover, target.address).await?;
    catch_up(target, &probe).await?;
    assert_eq!(status_of(&url).await?, 404);
    Ok(())
}
