//! The protocol between nodes and disk servers: plain or TLS connections, with one call at a time on each.
//!
//! A connection begins with a [greeting], in which both ends prove the store's key. Then come [message]s.

mod caller;
mod client;
mod giving_way;
mod greeting;
mod lanes;
mod message;
mod metrics;
mod server;

use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};

pub use self::client::{ClientSettings, WireConnector, authority_of};
pub use self::greeting::Key;
pub use self::server::{Acceptor, Server, ServerSettings};
use crate::{Description, DiskId, Reply, Request, Result};

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// The buffer lets one system call read a message's head. Longer reads pass it by.
type Connection = BufReader<Box<dyn Stream>>;

fn buffered(stream: impl Stream + 'static) -> Connection {
    BufReader::with_capacity(2048, Box::new(stream))
}

#[derive(Serialize, Deserialize)]
enum Call {
    Disk(DiskId, Request),
    /// Which disks the server has.
    Census,
    /// Whether a write of this name waits for its turn at a disk that is getting through its writes.
    IsQueued(DiskId, String),
}

impl Call {
    /// Whether it does no harm if someone who overheard it sends it again.
    fn is_read(&self) -> bool {
        matches!(self, Self::Disk(_, Request::Get { .. } | Request::Load { .. }))
    }

    fn is_write(&self) -> bool {
        matches!(self, Self::Disk(_, Request::Put { .. }))
    }

    /// Whether the wire must check its bodies. An object is put with its writer's checksum, and whoever reads
    /// one checks each chunk.
    fn is_checked(&self) -> bool {
        !matches!(self, Self::Disk(_, Request::Put { .. } | Request::Get { .. }))
    }
}

#[derive(Serialize, Deserialize)]
enum Answer {
    Disk(Result<Reply>),
    Census(Vec<Description>),
    IsQueued(bool),
}
