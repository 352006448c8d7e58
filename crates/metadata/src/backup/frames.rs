//! The backup file: a line that gives its format level, and then frames of a length, postcard and a checksum.
//!
//! Each checksum covers all frames so far and the last frame says that it is the last, so a file
//! with a frame changed, moved or missing is refused.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::io::{
    AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter,
};

use super::Label;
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
}

pub(super) struct FrameWriter<W> {
    file: BufWriter<W>,
    checksum: u32,
}

impl<W: AsyncWrite + Unpin> FrameWriter<W> {
    pub(super) async fn new(file: W, label: Label, level: FormatLevel) -> Result<Self> {
        let mut writer = Self { file: BufWriter::with_capacity(BUFFER_BYTES, file), checksum: 0 };
        writer.file.write_all(format!("{MAGIC}{level}\n").as_bytes()).await.map_err(unusable)?;
        writer.write(&Frame::Label(label)).await.map(|()| writer)
    }

    pub(super) async fn write(&mut self, frame: &Frame) -> Result<()> {
        let body = postcard::to_stdvec(frame).expect("frames serialize");
        self.checksum = crc32c::crc32c_append(self.checksum, &body);
        let frame = [&(body.len() as u32).to_le_bytes(), &body[..], &self.checksum.to_le_bytes()];
        self.file.write_all(&frame.concat()).await.map_err(unusable)
    }

    pub(super) async fn finish(mut self) -> Result<()> {
        self.write(&Frame::End).await?;
        self.file.flush().await.map_err(unusable)
    }
}

pub(super) struct FrameReader<R> {
    file: BufReader<R>,
    checksum: u32,
}

impl<R: AsyncRead + Unpin> FrameReader<R> {
    pub(super) async fn new(file: R) -> Result<(Self, Label)> {
        let mut reader = Self { file: BufReader::with_capacity(BUFFER_BYTES, file), checksum: 0 };
        let mut line = Vec::new();
        (&mut reader.file)
            .take(MAX_LINE_BYTES)
            .read_until(b'\n', &mut line)
            .await
            .map_err(unusable)?;
        if !(1..=FormatLevel::NEWEST.0).any(|level| line == format!("{MAGIC}{level}\n").as_bytes())
        {
            return Err(unusable("it is not a backup that this release can read"));
        }
        match reader.read().await? {
            Frame::Label(label) if label.identity.partitions > 0 => Ok((reader, label)),
            _ => Err(unusable("it has no label")),
        }
    }

    /// `None` at the proper end of the file.
    pub(super) async fn next_entries(
        &mut self,
    ) -> Result<Option<(Partition, Vec<(Bytes, Bytes)>)>> {
        match self.read().await? {
            Frame::Entries(partition, entries) => Ok(Some((partition, entries))),
            Frame::End => Ok(None),
            Frame::Label(_) => Err(unusable("it has two labels")),
        }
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

fn unusable(cause: impl ToString) -> Error {
    Error::UnusableBackup { cause: cause.to_string() }
}
