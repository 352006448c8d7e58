//! Writes a pack, a few mebibytes at a time. The versions of a path follow each other, each as a delta of the last.
//!
//! Invariant (exact): an object is sent only if its bytes have its id. A file that is purged or blocked is
//! never sent, nor is it the base of a delta.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::Write;

use bytes::Bytes;
use gix_pack::data::entry::Header;
use gix_pack::data::{Version, header};
use gix_zlib::Compression;
use gix_zlib::stream::deflate;
use sha1::{Digest, Sha1};
use tessera_catalog::{Catalog, GitKind, GitReader};
use tessera_runtime::{background, charge};
use tessera_store::{RepositoryId, Store};

use super::delta::delta;
use super::request::Request;
use super::select::{Item, NOWHERE, Selection, length_of};
use crate::wire::{FLUSH, Protocol, in_data_band};
use crate::{Error, Objects, Result};

const WINDOW_OBJECTS: usize = 1000;
const WINDOW_BYTES: u64 = 2 << 20;
/// As in git's own packs.
const LONGEST_CHAIN: usize = 50;
/// A delta of less saves nothing.
const SHORTEST_DELTA_BYTES: usize = 64;

/// Objects, each with whether it is sent.
type Window = Vec<(Item, bool, GitKind, Bytes)>;

/// A pack that is being sent.
pub struct Sender {
    catalog: Catalog,
    store: Store,
    repository: RepositoryId,
    reader: GitReader,
    selection: Selection,
    /// What is left, each with whether it is sent. The others are bases that the client has.
    left: VecDeque<(Item, bool)>,
    /// What has been read while the last was encoded.
    window: Option<Window>,
    has_bands: bool,
    charged_bytes: u64,
    /// `None` once the pack has ended.
    encoder: Option<Encoder>,
}

struct Encoder {
    checksum: Sha1,
    offset: u64,
    takes_offsets: bool,
    /// The start of the pack, until it is sent.
    header: Vec<u8>,
    last: Option<Base>,
}

struct Base {
    item: Item,
    kind: GitKind,
    bytes: Bytes,
    /// Where it is in the pack, if it is.
    offset: Option<u64>,
    chain: usize,
}

#[tessera_runtime::boxed]
impl Sender {
    pub(super) fn new(
        objects: Objects<'_>,
        reader: GitReader,
        request: &Request<'_>,
        mut selection: Selection,
    ) -> Self {
        let mut items = std::mem::take(&mut selection.items);
        items.sort_by_key(|it| it.place);
        // A partial clone may lack any base.
        let is_thin =
            request.has("thin-pack") && (request.blob_limit, request.tree_limit) == (None, None);
        let mut left = VecDeque::new();
        for versions in items.chunk_by(|one, other| one.place == other.place) {
            let base = versions[0].before.filter(|id| is_thin && !selection.has(*id));
            left.extend(base.map(|id| (Item { id, ..versions[0] }, false)));
            left.extend(versions.iter().map(|item| (*item, true)));
        }
        let encoder = Encoder {
            checksum: Sha1::new(),
            offset: 0,
            takes_offsets: request.has("ofs-delta"),
            header: header::encode(Version::V2, items.len() as u32).into(),
            last: None,
        };
        Self {
            catalog: objects.catalog.clone(),
            store: objects.store.clone(),
            repository: objects.repository,
            reader,
            selection,
            left,
            window: None,
            has_bands: request.protocol == Protocol::Two || request.has("side-band-64k"),
            charged_bytes: 0,
            encoder: Some(encoder),
        }
    }

    /// Whether the client can be told of an error in the midst of the pack.
    pub fn has_bands(&self) -> bool {
        self.has_bands
    }

    /// The next bytes of the reply. `None` after the last, or after an error.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        let Some(mut encoder) = self.encoder.take() else { return Ok(None) };
        let window = match self.window.take() {
            Some(window) => window,
            None => self.read_window().await?,
        };
        let (is_last, has_bands) = (self.left.is_empty(), self.has_bands);
        let encode = move || {
            let mut out = encoder.encode(window);
            if is_last {
                out.extend(std::mem::take(&mut encoder.checksum).finalize());
            }
            if has_bands {
                out = in_data_band(&out);
                out.extend(if is_last { FLUSH } else { &[] });
            }
            (encoder, out)
        };
        let read = async { if is_last { Ok(None) } else { self.read_window().await.map(Some) } };
        let ((encoder, out), window) = tokio::join!(biased; background(encode), read);
        self.window = window?;
        self.encoder = (!is_last).then_some(encoder);
        Ok(Some(out.into()))
    }

    async fn read_window(&mut self) -> Result<Window> {
        let ids = Vec::from_iter(self.left.iter().take(WINDOW_OBJECTS).map(|it| it.0.id));
        self.reader.prepare(&ids).await?;
        let (mut stored, mut bytes) = (Vec::new(), 0);
        for id in ids {
            let object = self.reader.get(id).await?.ok_or(Error::Damaged(id))?;
            bytes += length_of(&object);
            stored.push((id, object));
            if bytes >= WINDOW_BYTES {
                break;
            }
        }
        // They are held as they are, packed, in bands, as the next window's base, and beside that window.
        charge(5 * bytes.saturating_sub(self.charged_bytes) as usize).await;
        self.charged_bytes = self.charged_bytes.max(bytes);
        let objects =
            Objects { catalog: &self.catalog, store: &self.store, repository: self.repository };
        let mut window = Vec::new();
        for found in objects.bytes_of_all(stored).await? {
            match (found, self.left.pop_front().expect("it was read from there")) {
                (Some((kind, bytes)), (item, is_sent)) => window.push((item, is_sent, kind, bytes)),
                (None, (_, false)) => {}
                (None, (item, true)) if item.place == NOWHERE => {
                    return Err(Error::Withheld(item.id));
                }
                (None, (item, true)) => {
                    let path = self.selection.path(item.place);
                    let found = objects.read_mended(item.id, item.commit, &path).await?;
                    let (kind, bytes) = found.ok_or(Error::WithheldAt(path))?;
                    window.push((item, true, kind, bytes));
                }
            }
        }
        Ok(window)
    }
}

impl Encoder {
    fn encode(&mut self, window: Window) -> Vec<u8> {
        let out = RefCell::new(std::mem::take(&mut self.header));
        let mut deflate = deflate::Write::new(Shared(&out), Compression::BEST_SPEED);
        for (item, is_sent, kind, bytes) in window {
            let (offset, mut chain) = (self.offset + out.borrow().len() as u64, 0);
            if is_sent {
                let base = self.last.as_ref().filter(|base| {
                    (base.item.place, base.kind) == (item.place, kind)
                        && item.place != NOWHERE
                        && base.chain < LONGEST_CHAIN
                        && bytes.len() >= SHORTEST_DELTA_BYTES
                });
                let change = base.map(|base| (base, delta(&base.bytes, &bytes)));
                let change = change.filter(|it| it.1.len() < bytes.len() * 3 / 4);
                let header = match (&change, kind) {
                    (Some((Base { offset: Some(at), .. }, _)), _) if self.takes_offsets => {
                        Header::OfsDelta { base_distance: offset - at }
                    }
                    (Some((base, _)), _) => Header::RefDelta { base_id: base.item.id.0.into() },
                    (None, GitKind::Commit) => Header::Commit,
                    (None, GitKind::Tree) => Header::Tree,
                    (None, GitKind::Blob) => Header::Blob,
                    (None, GitKind::Tag) => Header::Tag,
                };
                chain = change.as_ref().map_or(0, |it| it.0.chain + 1);
                let content = change.as_ref().map_or(&bytes[..], |it| &it.1);
                let written = header.write_to(content.len() as u64, &mut Shared(&out));
                written
                    .and(deflate.write_all(content))
                    .and(deflate.flush())
                    .expect("memory takes every write");
                deflate.reset();
            }
            self.last = Some(Base { item, kind, bytes, offset: is_sent.then_some(offset), chain });
        }
        let out = out.take();
        self.checksum.update(&out);
        self.offset += out.len() as u64;
        out
    }
}

/// Lets the compressor, which is dear to make, write between the entries' headers.
struct Shared<'a>(&'a RefCell<Vec<u8>>);

impl Write for Shared<'_> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
