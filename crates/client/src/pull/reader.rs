//! The body of a range, which holds either frames or, from an older hub, plain bytes.

use bytes::Bytes;
use reqwest::Response;
use reqwest::header::CONTENT_TYPE;
use tessera_formats::{Frame, FrameParser};

use crate::{Client, Error, Result};

pub(super) struct Reader<'a> {
    client: &'a Client,
    answer: Response,
    /// `None` if the body is plain.
    parser: Option<FrameParser>,
    /// What was left of a frame that reached beyond the last [`Self::take`].
    unread: Option<Frame>,
}

/// Consecutive bytes of a file, as they were sent.
pub(super) struct Received(Vec<Frame>);

impl Received {
    /// The plain bytes, in pieces. They have not been verified.
    pub(super) fn decode(self) -> Result<Vec<Bytes>> {
        self.0.into_iter().map(decode).collect()
    }
}

#[tessera_runtime::boxed]
impl<'a> Reader<'a> {
    pub(super) fn new(client: &'a Client, answer: Response) -> Self {
        let kind = answer.headers().get(CONTENT_TYPE);
        let parser = kind.is_some_and(|kind| kind == Frame::MEDIA_TYPE).then(FrameParser::default);
        Self { client, answer, parser, unread: None }
    }

    pub(super) fn is_framed(&self) -> bool {
        self.parser.is_some()
    }

    /// Exactly the next `length` bytes of the file. The caller decodes them, on another thread.
    pub(super) async fn take(&mut self, mut length: usize) -> Result<Received> {
        let mut frames = Vec::new();
        while length > 0 {
            let mut frame = self.next_frame().await?;
            if frame.plain_bytes > length {
                let mut plain = decode(frame)?;
                self.unread = Some(Frame::raw(plain.split_off(length)));
                frame = Frame::raw(plain);
            }
            length -= frame.plain_bytes;
            frames.push(frame);
        }
        Ok(Received(frames))
    }

    /// Reads the end of a body whose length was not stated, so that its connection is used again.
    pub(super) async fn finish(mut self) {
        self.client.transport.piece(&mut self.answer).await.ok();
    }

    async fn next_frame(&mut self) -> Result<Frame> {
        if let Some(frame) = self.unread.take() {
            return Ok(frame);
        }
        loop {
            if let Some(parser) = &mut self.parser
                && let Some(frame) = parser.next_frame().map_err(Error::garbled)?
            {
                return Ok(frame);
            }
            let piece = self.client.transport.piece(&mut self.answer).await?;
            let piece = piece.ok_or_else(|| Error::garbled("a range ends early"))?;
            self.client.progress().transfer(piece.len());
            match &mut self.parser {
                Some(parser) => parser.push(&piece),
                None => return Ok(Frame::raw(piece)),
            }
        }
    }
}

fn decode(frame: Frame) -> Result<Bytes> {
    frame.decode().map_err(|_| Error::Mismatch("an encoded chunk".to_owned()))
}
