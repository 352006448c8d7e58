//! The connections on which guards hear each other's [reports](crate::report).
//!
//! A false report could start a member that has forgotten writes, or have a sound disk set aside. So in a
//! group with TLS both ends show their certificates, as the members do on the same port.

use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tessera_metadata::EtcdTls;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::{Guard, Url};

/// The first byte of a TLS handshake.
const HANDSHAKE: u8 = 22;
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// How one guard talks with the others of its group.
#[derive(Clone)]
pub(crate) struct Channel {
    pub(crate) group: String,
    pub(crate) tls: Option<EtcdTls>,
    pub(crate) allows_plain_text: bool,
}

impl Channel {
    pub(crate) fn of(guard: &Guard) -> Self {
        let allows_plain_text = guard.allows_plain_text || guard.tls.is_none();
        Self { group: guard.group.clone(), tls: guard.tls.clone(), allows_plain_text }
    }

    pub(crate) async fn connect(&self, url: &Url) -> io::Result<Box<dyn Stream>> {
        let mut stream = TcpStream::connect(url.address()).await?;
        if let Some(tls) = &self.tls {
            let (connector, _) = tls.between_guards().map_err(io::Error::other)?;
            let name = url.bare_host().to_owned().try_into().map_err(io::Error::other)?;
            stream.set_nodelay(true)?;
            match connector.connect(name, stream).await {
                Ok(stream) => return Ok(Box::new(stream)),
                // A guard of 0.4 hangs up on a handshake.
                Err(_) if self.allows_plain_text => {
                    stream = TcpStream::connect(url.address()).await?
                }
                Err(error) => return Err(error).inspect_err(|error| complain(url, error)),
            }
        }
        Ok(Box::new(stream))
    }

    pub(crate) async fn accept(&self, stream: TcpStream) -> io::Result<Box<dyn Stream>> {
        let mut first = [0];
        stream.peek(&mut first).await?;
        match &self.tls {
            Some(tls) if first == [HANDSHAKE] || !self.allows_plain_text => {
                let (_, acceptor) = tls.between_guards().map_err(io::Error::other)?;
                stream.set_nodelay(true)?;
                Ok(Box::new(acceptor.accept(stream).await?))
            }
            _ => Ok(Box::new(stream)),
        }
    }
}

/// Otherwise a group that cannot return from a loss of power would not say why.
fn complain(url: &Url, error: &io::Error) {
    static LAST: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last = LAST.lock().expect("nothing panics while it is held");
    if last.is_none_or(|at| at.elapsed() > COMPLAINT_INTERVAL) {
        *last = Some(Instant::now());
        tracing::warn!(
            %url, %error,
            "another member's guard cannot be heard over TLS; if this lasts, check that each \
             --tls-certificate names the host of its peer URL, and that no guard is of 0.4"
        );
    }
}

#[cfg(test)]
impl Channel {
    pub(crate) fn plain(group: &str) -> Self {
        Self { group: group.into(), tls: None, allows_plain_text: true }
    }
}
