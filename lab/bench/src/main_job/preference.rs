//! The load balancer's preference for gateways in the client's zone, and for those whose `/health/prompt` does not fail.
//!
//! Every load machine plays the balancer for its own transfers. So that each gateway is probed only
//! as often as one balancer would, one machine probes them all, and tells the others by UDP.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use lab_driver::Client;
use reqwest::Method;
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::time::{interval, timeout};

const PORT: u16 = 7003;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// The machines that are near, and those that are passed over for now. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Preference {
    near: Arc<[Ipv4Addr]>,
    shunned: Arc<watch::Sender<Vec<Ipv4Addr>>>,
}

impl Preference {
    pub(crate) fn with_near(near: &[Ipv4Addr]) -> Self {
        Self { near: near.into(), ..Self::default() }
    }

    /// Which of `urls` takes this turn. If most are shunned none is, since the rest would be swamped.
    pub(crate) fn choose(&self, urls: &[String], turn: usize) -> usize {
        let shunned = self.shunned.borrow();
        let is_open = |at: &usize| host_of(&urls[*at]).is_none_or(|it| !shunned.contains(&it));
        let is_near = |at: &usize| host_of(&urls[*at]).is_some_and(|it| self.near.contains(&it));
        let mut open = Vec::from_iter((0..urls.len()).filter(is_open));
        if 2 * open.len() < urls.len() {
            open = (0..urls.len()).collect();
        }
        if open.iter().any(is_near) {
            open.retain(is_near);
        }
        open[turn % open.len()]
    }

    /// Follows what [`probe_for_ever`] tells the machine at `address`.
    pub(crate) async fn follow_for_ever(&self, address: Ipv4Addr) -> Result<()> {
        let (socket, mut buffer) = (UdpSocket::bind((address, PORT)).await?, vec![0; 8 << 10]);
        loop {
            let length = socket.recv(&mut buffer).await?;
            let hosts = buffer[..length].as_chunks::<4>().0.iter();
            self.shunned.send_replace(hosts.map(|&octets| octets.into()).collect());
        }
    }
}

/// Tells `listeners` which gateways say that they are not prompt, or say nothing in time.
pub(crate) async fn probe_for_ever(gateways: &[String], listeners: &[Ipv4Addr]) -> Result<()> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
    let (client, mut ticks) = (Client::new(""), interval(PROBE_INTERVAL));
    loop {
        ticks.tick().await;
        let probe = async |url: &String| {
            let probe = client.request(Method::GET, &format!("{url}/health/prompt")).send();
            let answer = timeout(PROBE_INTERVAL, probe).await;
            host_of(url).filter(|_| !matches!(answer, Ok(Ok(it)) if it.status() != 503))
        };
        let shunned = join_all(gateways.iter().map(probe)).await.into_iter().flatten();
        let datagram = Vec::from_iter(shunned.flat_map(|host| host.octets()));
        for &listener in listeners {
            socket.send_to(&datagram, (listener, PORT)).await.ok();
        }
    }
}

fn host_of(url: &str) -> Option<Ipv4Addr> {
    Some(*url.strip_prefix("http://")?.parse::<SocketAddrV4>().ok()?.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_others_share_the_turns_of_those_who_are_shunned_unless_most_are() {
        let urls = [1, 2, 3, 4].map(|host| format!("http://192.0.2.{host}:8080"));
        let turns = |hosts: &[u8]| {
            let preference = Preference::default();
            preference
                .shunned
                .send_replace(hosts.iter().map(|&host| [192, 0, 2, host].into()).collect());
            [0, 1, 2, 3].map(|turn| preference.choose(&urls, turn))
        };
        assert_eq!(turns(&[]), [0, 1, 2, 3]);
        assert_eq!(turns(&[1, 3]), [1, 3, 1, 3]);
        assert_eq!(turns(&[1, 2, 3]), [0, 1, 2, 3]);

        let zoned = Preference::with_near(&[[192, 0, 2, 2].into()]);
        assert_eq!([0, 1].map(|turn| zoned.choose(&urls, turn)), [1, 1]);
        zoned.shunned.send_replace(zoned.near.to_vec());
        assert_eq!([0, 1].map(|turn| zoned.choose(&urls, turn)), [0, 2]);
    }
}
