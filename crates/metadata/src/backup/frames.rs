//! The backup file: a line that gives its format level, and then frames of a length, postcard and a checksum.
//!
//! Each checksum covers all frames so far and the last frame says that it is the last, so a file
//! with a frame changed, moved or missing is refused.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{Stream, stream};
use serde::{Deserialize, Serialize};
use tokio::io::{
    AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter,
};

use super::{Contents, Entries, Label};
use crate::{Error, FormatLevel, MAX_BYTES, Partition, Result};

const MAGIC: &str = "tessera metadata backup ";
const MAX_LINE_BYTES: u64 = 32;
const MAX_FRAME_BYTES: usize = 2 * MAX_BYTES;
const BUFFER_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(super) enum Frame {
    Label(Label),
    Entries(Partition, Vec<(Bytes, Bytes)>),
    End,
    /// The partition's entries so far do not count. A newer copy follows. It needs format level three.
    Superseded(Partition),
}

/// How many copies of each partition come before its last in a backup.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Superseded(BTreeMap<Partition, u32>);

/// What the frames so far hold.
#[derive(Default)]
pub(super) struct Tally {
    records: BTreeMap<Partition, u64>,
    superseded: Superseded,
}

impl Tally {
    fn add(&mut self, frame: &Frame) {
        match frame {
            Frame::Entries(partition, entries) => {
                *self.records.entry(*partition).or_default() += entries.len() as u64;
            }
            Frame::Superseded(partition) => {
                self.records.remove(partition);
                *self.superseded.0.entry(*partition).or_default() += 1;
            }
            Frame::Label(_) | Frame::End => {}
        }
    }

    pub(super) fn contents(self, label: Label, level: FormatLevel) -> Contents {
        Contents { label, level, records: self.records.values().sum(), superseded: self.superseded }
    }
}

pub(super) struct FrameWriter<W> {
    file: BufWriter<W>,
    tally: Tally,
    checksum: u32,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub(super) async fn new(file: W, label: Label, level: FormatLevel) -> Result<Self> {
        let mut writer = Self {
            file: BufWriter::with_capacity(BUFFER_BYTES, file),
            tally: Tally::default(),
            checksum: initial_checksum(level),
        };
        writer.file.write_all(format!("{MAGIC}{level}\n").as_bytes()).await.map_err(unusable)?;
        writer.write(&Frame::Label(label)).await.map(|()| writer)
    }

    pub(super) async fn write(&mut self, frame: &Frame) -> Result<()> {
        self.tally.add(frame);
        let body = postcard::to_stdvec(frame).expect("frames serialize");
        self.checksum = crc32c::crc32c_append(self.checksum, &body);
        let frame = [&(body.len() as u32).to_le_bytes(), &body[..], &self.checksum.to_le_bytes()];
        self.file.write_all(&frame.concat()).await.map_err(unusable)
    }

    pub(super) async fn finish(mut self) -> Result<Tally> {
        self.write(&Frame::End).await?;
        self.file.flush().await.map_err(unusable)?;
        Ok(self.tally)
    }
}

pub(super) struct FrameReader<R> {
    file: BufReader<R>,
    pub(super) tally: Tally,
    pub(super) level: FormatLevel,
    skipped: Option<Superseded>,
    checksum: u32,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub(super) async fn new(file: R) -> Result<(Self, Label)> {
        let mut reader = Self {
            file: BufReader::with_capacity(BUFFER_BYTES, file),
            tally: Tally::default(),
            skipped: None,
            level: FormatLevel::ONE,
            checksum: 0,
        };
        let mut line = Vec::new();
        (&mut reader.file)
            .take(MAX_LINE_BYTES)
            .read_until(b'\n', &mut line)
            .await
            .map_err(unusable)?;
        let mut levels = (1..=FormatLevel::NEWEST.0).map(FormatLevel);
        let Some(level) = levels.find(|level| line == format!("{MAGIC}{level}\n").as_bytes())
        else {
            return Err(unusable("it is not a backup that this release can read"));
        };
        (reader.level, reader.checksum) = (level, initial_checksum(level));
        match reader.read().await? {
            Frame::Label(label) if label.identity.partitions > 0 => Ok((reader, label)),
            _ => Err(unusable("it has no label")),
        }
    }

    /// Makes it give only the last copy of each partition.
    pub(super) fn skipping(self, superseded: Superseded) -> Self {
        Self { skipped: Some(superseded), ..self }
    }

    /// `None` at the proper end of the file.
    pub(super) async fn next_entries(
        &mut self,
    ) -> Result<Option<(Partition, Vec<(Bytes, Bytes)>)>> {
        loop {
            let frame = self.read().await?;
            self.tally.add(&frame);
            let passed = &self.tally.superseded;
            let skipped = self.skipped.as_ref().unwrap_or(passed);
            match frame {
                Frame::Entries(of, entries) if passed.0.get(&of) == skipped.0.get(&of) => {
                    return Ok(Some((of, entries)));
                }
                Frame::Entries(..) | Frame::Superseded(_) => {}
                Frame::End if passed == skipped => return Ok(None),
                Frame::End => return Err(unusable("it changed while it was being read")),
                Frame::Label(_) => return Err(unusable("it has two labels")),
            }
        }
    }

    pub(super) fn into_stream(self) -> impl Stream<Item = Result<(Partition, Entries)>> {
        stream::try_unfold(self, |mut reader| async {
            Ok(reader.next_entries().await?.map(|entries| (entries, reader)))
        })
    }

    async fn read(&mut self) -> Result<Frame> {
        let length = self.file.read_u32_le().await.map_err(unusable)? as usize;
        if length > MAX_FRAME_BYTES {
            return Err(unusable("a length is wrong"));
        }
        let mut body = vec![0; length];
        self.file.read_exact(&mut body).await.map_err(unusable)?;
        self.checksum = crc32c::crc32c_append(self.checksum, &body);
        if self.file.read_u32_le().await.map_err(unusable)? != self.checksum {
            return Err(unusable("a checksum is wrong"));
        }
        postcard::from_bytes(&body).map_err(unusable)
    }
}

/// From level three on, the checksums also cover the level, since one flipped bit turns a 3 into a 2.
fn initial_checksum(level: FormatLevel) -> u32 {
    if level < FormatLevel::THREE { 0 } else { level.0.into() }
}

pub(super) fn unusable(cause: impl ToString) -> Error {
    Error::UnusableBackup { cause: cause.to_string() }
}
