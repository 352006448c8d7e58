//! How a connection begins. Each end proves that it has the store's key, and neither sends it.
//!
//! 1. The server sends the protocol's name and version, and a random number.
//! 2. The client sends its own number, and a keyed hash of both numbers for each key that it has.
//! 3. The server says what it allows, with a keyed hash of its own.
//!
//! Without TLS, whoever can read or change the traffic can read or change what follows.

use std::{fmt, io};

use blake3::Hash;
use tessera_runtime::random;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Connection;
use crate::{Error, Result};

const PROTOCOL: [u8; 16] = *b"tessera-disk/1\r\n";
const LEAST_KEY_BYTES: usize = 16;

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

type Numbers = [[u8; 32]; 2];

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

    /// Hashes are compared in constant time.
    fn sign(&self, purpose: &str, numbers: &Numbers) -> Hash {
        blake3::keyed_hash(&self.0, &[numbers.as_flattened(), purpose.as_bytes()].concat())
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

pub(super) async fn as_server(
    connection: &mut Connection,
    key: &Key,
    delete_key: &Key,
) -> io::Result<Rights> {
    let ours: [u8; 32] = random();
    send(connection, &[&PROTOCOL, &ours]).await?;
    let numbers = [ours, receive(connection).await?];
    let (first, second) = (receive(connection).await?, receive(connection).await?);
    if key.sign("use", &numbers) != first {
        return send(connection, &[&[0; 33]]).await.map(|()| Rights::Nothing);
    }
    send(connection, &[&[1], key.sign("serve", &numbers).as_bytes()]).await?;
    let may_delete = delete_key.sign("delete", &numbers) == second;
    Ok(if may_delete { Rights::Delete } else { Rights::ReadAndWrite })
}

pub(super) async fn as_client(
    connection: &mut Connection,
    key: &Key,
    delete_key: Option<&Key>,
) -> io::Result<Result<()>> {
    if receive(connection).await? != PROTOCOL {
        return Ok(Err(Error::misconfigured(
            "its address leads to no disk server of this release",
        )));
    }
    let numbers = [receive(connection).await?, random()];
    let second = delete_key.map_or([0; 32], |it| it.sign("delete", &numbers).into());
    send(connection, &[&numbers[1], key.sign("use", &numbers).as_bytes(), &second]).await?;
    let ([is_allowed], proof) = (receive(connection).await?, receive::<32>(connection).await?);
    Ok(match is_allowed == 1 && key.sign("serve", &numbers) == proof {
        true => Ok(()),
        false => Err(Error::Denied { cause: "its server has another TESSERA_DISK_KEY".into() }),
    })
}
