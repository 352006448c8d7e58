//! How a connection begins. Each end proves that it has the store's key, and neither sends it.
//!
//! 1. The client sends the protocol's name and version, a random number and perhaps a read, under a keyed hash.
//! 2. The server sends its own number, with a keyed hash of both. It then answers that read.
//! 3. The client sends a keyed hash of both numbers for each key that it has, and may then make any call.
//!
//! In a large cluster most reads are the first on their connection, so this spares them two round trips of four.
//! An opening that was overheard can be sent again, and fetches only the bytes that were overheard with it.
//! Without TLS, whoever can read or change the traffic can read or change what follows.

use std::fmt;
use std::io::{self, ErrorKind};

use blake3::Hash;
use tessera_runtime::random;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Call, Connection};
use crate::{Error, Result};

const PROTOCOL: [u8; 16] = *b"tessera-disk/1\r\n";
const LEAST_KEY_BYTES: usize = 16;
const MOST_READ_BYTES: usize = 512;

/// A secret that nodes and disk servers share.
#[derive(Clone)]
pub struct Key([u8; 32]);

/// What a connection may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Rights {
    Nothing,
    ReadAndWrite,
    Delete,
}

/// The client's number, and the server's.
type Numbers = [[u8; 32]; 2];

/// A connection that the server has greeted.
pub(super) struct Opened {
    numbers: Numbers,
    /// It must be answered before anything more is received.
    pub(super) read: Option<Call>,
    /// As much of the third step as has come.
    proofs: Vec<u8>,
}

impl Opened {
    /// Receives the third step. Nothing is lost if this is dropped.
    pub(super) async fn receive_proofs(&mut self, connection: &mut Connection) -> io::Result<()> {
        while let missing @ 1.. = 2 * blake3::OUT_LEN - self.proofs.len() {
            if connection.take(missing as u64).read_buf(&mut self.proofs).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}

impl Key {
    /// The key that an operator's text stands for.
    pub fn new(secret: &str) -> Result<Self> {
        match secret.trim() {
            secret if secret.len() >= LEAST_KEY_BYTES => {
                Ok(Self(blake3::derive_key("tessera disk key 1", secret.as_bytes())))
            }
            _ => Err(Error::invalid(format!(
                "a disk key needs {LEAST_KEY_BYTES} characters or more; make one with `openssl rand -hex 32`"
            ))),
        }
    }

    /// Tells it from other keys, and is too short to tell anything of it.
    pub fn id(&self) -> u32 {
        u32::from_be_bytes(*self.sign("id", &[]).as_bytes().first_chunk().expect("it is longer"))
    }

    /// Hashes are compared in constant time.
    fn sign(&self, purpose: &str, signed: &[u8]) -> Hash {
        blake3::keyed_hash(&self.0, &[purpose.as_bytes(), b"\0", signed].concat())
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Key")
    }
}

async fn send(connection: &mut Connection, parts: &[&[u8]]) -> io::Result<()> {
    connection.write_all(&parts.concat()).await?;
    connection.flush().await
}

async fn receive<const BYTES: usize>(connection: &mut Connection) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    connection.read_exact(&mut bytes).await.map(|_| bytes)
}

/// Takes the first two steps. It gives `None` to a client that lacks the key.
pub(super) async fn as_server(
    connection: &mut Connection,
    key: &Key,
) -> io::Result<Option<Opened>> {
    let malformed = || io::Error::new(ErrorKind::InvalidData, "it is no node of this release");
    if receive(connection).await? != PROTOCOL {
        return send(connection, &[&PROTOCOL]).await.and(Err(malformed()));
    }
    let (theirs, length) = (receive(connection).await?, connection.read_u16().await?.into());
    if length > MOST_READ_BYTES {
        return Err(malformed());
    }
    let mut read = vec![0; length];
    connection.read_exact(&mut read).await?;
    if key.sign("open", &[&theirs, &read[..]].concat()) != receive(connection).await? {
        return send(connection, &[&PROTOCOL, &[0; 64]]).await.map(|()| None);
    }
    let read = (length > 0).then(|| postcard::from_bytes(&read).ok().filter(Call::is_read));
    let read = read.map(|read| read.ok_or_else(malformed)).transpose()?;
    let numbers: Numbers = [theirs, random()];
    let proof = key.sign("serve", numbers.as_flattened());
    send(connection, &[&PROTOCOL, &numbers[1], proof.as_bytes()]).await?;
    Ok(Some(Opened { numbers, read, proofs: Vec::new() }))
}

/// Receives and checks the third step.
pub(super) async fn rights(
    connection: &mut Connection,
    opened: &mut Opened,
    (key, delete_key): (&Key, &Key),
) -> io::Result<Rights> {
    opened.receive_proofs(connection).await?;
    let (first, second) = opened.proofs.split_at(blake3::OUT_LEN);
    let numbers = opened.numbers.as_flattened();
    Ok(match (key.sign("use", numbers) == *first, delete_key.sign("delete", numbers) == *second) {
        (false, _) => Rights::Nothing,
        (true, false) => Rights::ReadAndWrite,
        (true, true) => Rights::Delete,
    })
}

/// Takes all the steps, and says whether the `first` call has been sent with them.
pub(super) async fn as_client(
    connection: &mut Connection,
    (key, delete_key): (&Key, Option<&Key>),
    first: &Call,
) -> io::Result<Result<bool>> {
    let read = first.is_read().then(|| postcard::to_stdvec(first).expect("calls serialize"));
    let read = read.filter(|read| read.len() <= MOST_READ_BYTES).unwrap_or_default();
    let (ours, length): ([u8; 32], _) = (random(), (read.len() as u16).to_be_bytes());
    let signature = key.sign("open", &[&ours, &read[..]].concat());
    send(connection, &[&PROTOCOL, &ours, &length, &read, signature.as_bytes()]).await?;
    if receive(connection).await? != PROTOCOL {
        return Ok(Err(Error::misconfigured(
            "its address leads to no disk server of this release",
        )));
    }
    let numbers: Numbers = [ours, receive(connection).await?];
    let numbers = numbers.as_flattened();
    if key.sign("serve", numbers) != receive(connection).await? {
        return Ok(Err(Error::Denied { cause: "its server has another TESSERA_DISK_KEY".into() }));
    }
    let second = delete_key.map_or([0; 32], |it| it.sign("delete", numbers).into());
    send(connection, &[key.sign("use", numbers).as_bytes(), &second]).await?;
    Ok(Ok(!read.is_empty()))
}
