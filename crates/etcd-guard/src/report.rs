//! How stopped members compare their logs.
//!
//! While etcd is stopped its peer port is free, so the guard answers there with one line. A group
//! thus needs no further port, and an answer proves that the member is not running.

use std::convert::Infallible;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};

use crate::channel::Channel;
use crate::origin::Origin;
use crate::wal::LogEnd;
use crate::{Error, Peer, RETRY_INTERVAL, Result, Url};

const TIMEOUT: Duration = Duration::from_secs(1);

/// How long the ports of an etcd that was just killed may take to close.
const PORT_PATIENCE: Duration = Duration::from_secs(10);

const MAX_CONNECTIONS: usize = 64;
const MAX_LINE_BYTES: u64 = 1024;

/// A running etcd answers this at once, where it would wait in silence for anything less.
const QUESTION: &[u8] = b"GET /tessera-state HTTP/1.0\r\n\r\n";

/// The only question that guards before 0.3 know, which is just as long. Its answer has no origin and no lot.
/// A group needs it to return from a loss of power in the middle of an upgrade.
const EARLIER_QUESTION: &[u8] = b"GET /tessera-guard HTTP/1.0\r\n\r\n";

/// What a stopped member says of itself.
pub(crate) struct Report {
    pub(crate) group: String,
    pub(crate) name: String,
    pub(crate) log_end: Option<LogEnd>,
    pub(crate) origin: Option<Origin>,
    pub(crate) stage: Stage,
}

/// How far a member is in [founding](crate::founding) its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// It has no mark that says that the group is new.
    Unmarked,
    /// It has such a mark, and no log. Its guard has drawn this lot.
    Marked(u64),
    /// It has also seen the marks of both others, and is about to start.
    Founding(u64),
}

impl Report {
    /// Names break ties, so that one member is always behind both others.
    pub(crate) fn is_ahead_of(&self, other: &Self) -> bool {
        self.log_end.is_some() && (self.log_end, &self.name) > (other.log_end, &other.name)
    }

    /// `None` unless `peer` is stopped and its guard is waiting.
    pub(crate) async fn fetch(channel: &Channel, peer: &Peer) -> Option<Self> {
        Self::fetch_in_time(channel, peer).await.ok()?
    }

    /// The same, but an error if `peer` neither answers nor refuses in time.
    pub(crate) async fn fetch_in_time(
        channel: &Channel,
        peer: &Peer,
    ) -> std::result::Result<Option<Self>, Elapsed> {
        timeout(TIMEOUT, Self::ask(channel, peer)).await
    }

    async fn ask(channel: &Channel, peer: &Peer) -> Option<Self> {
        let mut line = String::new();
        for question in [QUESTION, EARLIER_QUESTION] {
            let mut stream = channel.connect(&peer.peer).await.ok()?;
            stream.write_all(question).await.ok()?;
            stream.flush().await.ok()?;
            // A running etcd leaves the connection open after its answer.
            if BufReader::new(stream).take(MAX_LINE_BYTES).read_line(&mut line).await.ok()? > 0 {
                break;
            }
        }
        let (group, name) = (channel.group.clone(), peer.name.clone());
        let mut report = Self { group, name, log_end: None, origin: None, stage: Stage::Unmarked };
        let words = line.strip_prefix(&report.heading())?.strip_suffix('\n')?.split(' ');
        let number = |word: &str| word.parse().ok();
        match Vec::from_iter(words)[..] {
            ["empty" | "new" | "founding"] => {}
            ["new", lot] => report.stage = Stage::Marked(number(lot)?),
            ["founding", lot] => report.stage = Stage::Founding(number(lot)?),
            [term, index, ref origin @ ..] => {
                report.log_end = Some(LogEnd { term: number(term)?, index: number(index)? });
                if let [cluster, member] = origin {
                    report.origin =
                        Some(Origin { cluster: number(cluster)?, member: number(member)? });
                }
            }
            _ => return None,
        }
        Some(report)
    }

    fn heading(&self) -> String {
        format!("stopped {} {} ", self.group, self.name)
    }

    fn line(&self) -> String {
        let words = match (self.log_end.zip(self.origin), self.stage) {
            (Some((LogEnd { term, index }, Origin { cluster, member })), _) => {
                format!("{term} {index} {cluster} {member}")
            }
            (None, Stage::Marked(lot)) => format!("new {lot}"),
            (None, Stage::Founding(lot)) => format!("founding {lot}"),
            (None, Stage::Unmarked) => return self.earlier_line(),
        };
        format!("{}{words}\n", self.heading())
    }

    fn earlier_line(&self) -> String {
        let words =
            self.log_end.map_or("empty".into(), |end| format!("{} {}", end.term, end.index));
        format!("{}{words}\n", self.heading())
    }
}

pub(crate) struct Reporter(TcpListener, Channel);

impl Reporter {
    pub(crate) async fn bind(channel: Channel, peer_url: &Url) -> Result<Self> {
        let (address, began) = (peer_url.listening().address(), Instant::now());
        loop {
            match TcpListener::bind(&address).await {
                Err(_) if began.elapsed() < PORT_PATIENCE => sleep(RETRY_INTERVAL).await,
                bound => {
                    let action = format!("listen on {address} (is this member already running?)");
                    return bound.map(|it| Self(it, channel)).map_err(Error::io(action));
                }
            }
        }
    }

    pub(crate) async fn serve(&self, report: &Report) -> Infallible {
        let mut connections = JoinSet::new();
        loop {
            if connections.len() == MAX_CONNECTIONS {
                connections.join_next().await;
            }
            let Ok((stream, _)) = self.0.accept().await else {
                sleep(RETRY_INTERVAL).await;
                continue;
            };
            let (line, earlier_line) = (report.line(), report.earlier_line());
            let channel = self.1.clone();
            connections.spawn(timeout(TIMEOUT, async move {
                let mut stream = channel.accept(stream).await?;
                // Running members call here too, and are simply hung up on.
                let mut question = [0; QUESTION.len()];
                stream.read_exact(&mut question).await?;
                match &question[..] {
                    QUESTION => stream.write_all(line.as_bytes()).await?,
                    EARLIER_QUESTION => stream.write_all(earlier_line.as_bytes()).await?,
                    _ => {}
                }
                stream.shutdown().await
            }));
        }
    }
}

#[cfg(test)]
mod tests {
    use tessera_metadata::EtcdTls;
    use tokio::net::TcpStream;

    use super::*;

    /// Files whose authority has signed no other certificate.
    fn own_tls(folder: &tempfile::TempDir, name: &str) -> EtcdTls {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        let [ca, key] = ["pem", "key"].map(|it| folder.path().join(name).with_extension(it));
        std::fs::write(&ca, made.cert.pem()).unwrap();
        std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
        EtcdTls { certificate: Some(ca.clone()), ca, key: Some(key) }
    }

    async fn is_heard(asker: &Channel, teller: &Channel) -> bool {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let peer = format!("b=https://{address},https://{address}").parse().unwrap();
        let (group, name, stage) = ("g".into(), "b".into(), Stage::Unmarked);
        let report = Report { group, name, log_end: None, origin: None, stage };
        let reporter = Reporter(listener, teller.clone());
        tokio::select! {
            heard = Report::ask(asker, &peer) => heard.is_some(),
            never = reporter.serve(&report) => match never {},
        }
    }

    #[tokio::test]
    async fn with_tls_guards_talk_only_with_those_that_have_a_certificate() {
        let (folder, plain) = (tempfile::tempdir().unwrap(), Channel::plain("g"));
        let with = |tls| Channel { tls: Some(tls), allows_plain_text: false, ..plain.clone() };
        let tls = own_tls(&folder, "ours");
        let stranger = with(EtcdTls { ca: tls.ca.clone(), ..own_tls(&folder, "theirs") });
        let ours = with(tls);
        assert!(is_heard(&ours, &ours).await);
        for other in [&plain, &stranger] {
            assert!(!is_heard(&ours, other).await && !is_heard(other, &ours).await);
        }
        let upgrading = Channel { allows_plain_text: true, ..ours.clone() };
        for other in [&plain, &ours] {
            assert!(is_heard(&upgrading, other).await && is_heard(other, &upgrading).await);
        }
    }

    #[tokio::test]
    async fn a_running_etcd_is_known_although_it_does_not_hang_up() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let channel = Channel::plain("g");
        let peer = format!("b=http://{address},http://{address}").parse().unwrap();
        let etcd = async {
            let mut stream = listener.accept().await.unwrap().0;
            stream.write_all(b"HTTP/1.0 404 Not Found\r\n\r\n").await.unwrap();
            stream
        };
        let (heard, _still_open) =
            tokio::join!(timeout(60 * TIMEOUT, Report::ask(&channel, &peer)), etcd);
        assert!(heard.unwrap().is_none());
    }

    #[tokio::test]
    async fn guards_of_two_releases_hear_where_each_others_logs_end() {
        const LINE: &str = "stopped g b 2 40\n";
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let channel = Channel::plain("g");
        let peer = format!("b=http://{address},http://{address}").parse().unwrap();
        let earlier_guard = async {
            loop {
                let (mut stream, mut question) =
                    (listener.accept().await.unwrap().0, [0; EARLIER_QUESTION.len()]);
                stream.read_exact(&mut question).await.unwrap();
                if question == EARLIER_QUESTION {
                    return stream.write_all(LINE.as_bytes()).await.unwrap();
                }
            }
        };
        let heard = tokio::join!(Report::ask(&channel, &peer), earlier_guard).0.unwrap();
        assert_eq!(heard.log_end, Some(LogEnd { term: 2, index: 40 }));

        let ours = Report { origin: Some(Origin { cluster: 7, member: 8 }), ..heard };
        let (reporter, mut line) = (Reporter(listener, channel), String::new());
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(EARLIER_QUESTION).await.unwrap();
        tokio::select! {
            _ = stream.read_to_string(&mut line) => assert_eq!(line, LINE),
            never = reporter.serve(&ours) => match never {},
        }
    }
}
