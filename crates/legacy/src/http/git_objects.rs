//! Finds out which files git would send for the id of a blob, a tree or a tag. The API says nothing of those.

use std::collections::BTreeMap;
use std::io::Read;

use bytes::Bytes;
use flate2::bufread::ZlibDecoder;
use reqwest::header::CONTENT_TYPE;
use tessera_catalog::{BlobId, CommitId, RepositoryName};
use tessera_chunking::Sha256;

use super::{HttpHub, transport};
use crate::{Credential, Error, Result};

/// The most that a pack may take, and so may its objects.
const MOST_BYTES: usize = 64 << 20;
const BLOB: u8 = 3;
/// No other kind of delta is sent to a client that does not ask for it.
const DELTA_OF_AN_ID: u8 = 7;

/// What a fetch of some of git's objects gives.
pub enum Fetched {
    /// These files.
    Files(Vec<Sha256>),
    /// Nothing: the hub lacks one of them, or has no git.
    Nothing,
    /// More than can be looked at, or something that cannot be read.
    Unknown,
}

#[tessera_runtime::boxed]
impl HttpHub {
    pub(super) async fn fetch_pack(
        &self,
        repository: &RepositoryName,
        wanted: &[CommitId],
        had: &[CommitId],
    ) -> Result<Fetched> {
        let line = |text: String| format!("{:04x}{text}\n", text.len() + 5);
        let (wanted, had) = (
            wanted.iter().map(|id| format!("want {id}")),
            had.iter().map(|id| format!("have {id}")),
        );
        let lines = String::from_iter(
            wanted.chain(had).chain(["no-progress", "done"].map(String::from)).map(line),
        );
        let request = (self.clients.reads.post(self.web(repository, ".git", &["git-upload-pack"])))
            .header(CONTENT_TYPE, "application/x-git-upload-pack-request")
            .header("git-protocol", "version=2")
            .body(format!("0012command=fetch\n0001{lines}0000"));
        let silence = self.deadlines.write;
        let mut reply =
            transport::exchange(self.sign(&Credential::Operator, request)?, silence).await?;
        if matches!(reply.status().as_u16(), 400..=405 | 501) {
            return Ok(Fetched::Nothing);
        }
        reply = transport::succeeded(transport::accept(reply, silence).await?)?;
        let mut text = Vec::new();
        while let Some(piece) = transport::piece(&mut reply, silence).await? {
            text.extend_from_slice(&piece);
            if text.len() > MOST_BYTES {
                return Ok(Fetched::Unknown);
            }
        }
        if !text.starts_with(b"000dpackfile\n") {
            return Ok(Fetched::Nothing);
        }
        let pack = pack_in(&text).ok_or_else(|| Error::unknown("git's pack is incomplete"))?;
        drop(text);
        let files = tokio::task::spawn_blocking(move || files_in(&pack)).await;
        Ok(files.map_err(Error::unknown)?.map_or(Fetched::Unknown, Fetched::Files))
    }
}

/// Joins the lines of the first band, up to the empty line that ends a reply.
fn pack_in(mut reply: &[u8]) -> Option<Vec<u8>> {
    let mut pack = Vec::new();
    loop {
        let length = usize::from_str_radix(str::from_utf8(reply.get(..4)?).ok()?, 16).ok()?;
        if length == 0 {
            return Some(pack);
        }
        if let [1, bytes @ ..] = reply.split_off(..length)?.get(4..)? {
            pack.extend_from_slice(bytes);
        }
    }
}

/// Git writes each delta after its base, so one whose base is no blob that has been seen is none itself.
fn files_in(mut pack: &[u8]) -> Option<Vec<Sha256>> {
    let count = u32::from_be_bytes(*pack.split_off(..12)?.last_chunk()?);
    let (mut blobs, mut room) = (BTreeMap::<[u8; 20], Bytes>::new(), MOST_BYTES);
    for _ in 0..count {
        let kind = (pack.first()? >> 4) & 7;
        skip_number(&mut pack)?;
        let base = if kind == DELTA_OF_AN_ID { blobs.get(pack.split_off(..20)?) } else { None };
        let mut bytes = Vec::new();
        ZlibDecoder::new(&mut pack).take(room as u64 + 1).read_to_end(&mut bytes).ok()?;
        room = room.checked_sub(bytes.len())?;
        if let Some(base) = base {
            bytes = apply(base, &bytes, room)?;
            room -= bytes.len();
        } else if kind != BLOB {
            continue;
        }
        blobs.insert(BlobId::of(&bytes).0, bytes.into());
    }
    Some(blobs.values().map(|it| Sha256::of(it)).collect())
}

fn apply(base: &[u8], mut delta: &[u8], most_bytes: usize) -> Option<Vec<u8>> {
    skip_number(&mut delta)?;
    skip_number(&mut delta)?;
    let mut made = Vec::new();
    while let Some(&order) = delta.split_off_first() {
        let piece = if order < 0x80 {
            delta.split_off(..usize::from(order))?
        } else {
            // Each of its other bits says whether one byte of the offset or of the length follows.
            let mut bytes = [0; 8];
            for at in (0..7).filter(|at| (order >> at) & 1 == 1) {
                bytes[at] = *delta.split_off_first()?;
            }
            let both = u64::from_le_bytes(bytes);
            let length = Some((both >> 32) as usize).filter(|it| *it > 0).unwrap_or(1 << 16);
            base.get(both as u32 as usize..)?.get(..length)?
        };
        (made.len() + piece.len() <= most_bytes).then(|| made.extend_from_slice(piece))?;
    }
    Some(made)
}

fn skip_number(bytes: &mut &[u8]) -> Option<()> {
    while *bytes.split_off_first()? >= 0x80 {}
    Some(())
}
