//! Git's packet lines, and the messages of a fetch over HTTP.

use bytes::{Buf, Bytes, BytesMut};
use gix_packetline::blocking_io::encode;
use gix_packetline::{PacketLineRef, decode};
use tessera_catalog::GitId;

use crate::{Error, Result};

const DATA_BAND: u8 = 1;
const PROGRESS_BAND: u8 = 2;
const ERROR_BAND: u8 = 3;

/// What some bytes start with.
pub enum Line<'a> {
    /// A line.
    Text(&'a [u8]),
    /// The end of a list.
    Flush,
    /// A part of a line.
    Incomplete,
    /// No line, or a mark between the sections of a request.
    Malformed,
}

/// Takes one line off `bytes`.
pub fn next_line<'a>(bytes: &mut &'a [u8]) -> Line<'a> {
    let (line, length) = match decode::streaming(bytes) {
        Ok(decode::Stream::Complete { line, bytes_consumed }) => (line, bytes_consumed),
        Ok(decode::Stream::Incomplete { .. }) => return Line::Incomplete,
        Err(_) => return Line::Malformed,
    };
    *bytes = &bytes[length..];
    match line {
        PacketLineRef::Data(text) => Line::Text(text),
        PacketLineRef::Flush => Line::Flush,
        PacketLineRef::Delimiter | PacketLineRef::ResponseEnd => Line::Malformed,
    }
}

/// The lines of so many `lists`, without capabilities. `None` unless all are whole.
pub fn lines_in(mut bytes: &[u8], mut lists: usize) -> Option<Vec<String>> {
    let mut lines = Vec::new();
    while lists > 0 {
        match next_line(&mut bytes) {
            Line::Text(line) => lines
                .extend(String::from_utf8_lossy(line).split(['\0', '\n']).next().map(Into::into)),
            Line::Flush => lists -= 1,
            Line::Incomplete | Line::Malformed => return None,
        }
    }
    Some(lines)
}

/// The versions of git's protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Every server has it. It gives only what refs reach.
    Zero,
    /// It gives any object.
    Two,
}

/// A request for one pack, which holds every base of its deltas.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fetch {
    /// These objects, and all that they lead to.
    pub wants: Vec<GitId>,
    /// But nothing that these commits lead to.
    pub haves: Vec<GitId>,
}

impl Fetch {
    /// The body of a POST to `git-upload-pack`.
    pub fn request(&self, protocol: Protocol) -> Vec<u8> {
        let mut wants = Vec::from_iter(self.wants.iter().map(|id| format!("want {id}")));
        let mut rest = Vec::from_iter(self.haves.iter().map(|id| format!("have {id}")));
        rest.push("done".into());
        let lines = |lines: &[String]| {
            let mut bytes = Vec::new();
            for line in lines {
                encode::text_to_write(line.as_bytes(), &mut bytes).expect("the line is short");
            }
            bytes
        };
        match protocol {
            Protocol::Zero => {
                if let Some(first) = wants.first_mut() {
                    *first += " multi_ack_detailed side-band-64k ofs-delta no-progress";
                }
                [&lines(&wants)[..], b"0000", &lines(&rest)].concat()
            }
            Protocol::Two => {
                wants.extend(["ofs-delta", "no-progress"].map(String::from));
                [&b"0012command=fetch\n0001"[..], &lines(&wants), &lines(&rest), b"0000"].concat()
            }
        }
    }
}

/// Takes the pack out of the reply to a [`Fetch`] in either protocol, a piece at a time.
#[derive(Default)]
pub struct PackReply {
    unread: BytesMut,
    has_begun: bool,
    has_ended: bool,
}

impl PackReply {
    /// The bytes of the pack that this piece of the reply completes.
    pub fn read(&mut self, piece: &[u8]) -> Result<Bytes> {
        self.unread.extend_from_slice(piece);
        let (mut rest, mut pack) = (&self.unread[..], Vec::new());
        while !self.has_ended {
            match next_line(&mut rest) {
                Line::Text([DATA_BAND, bytes @ ..]) => {
                    self.has_begun = true;
                    pack.extend_from_slice(bytes);
                }
                Line::Text([ERROR_BAND, words @ ..] | [b'E', b'R', b'R', b' ', words @ ..]) => {
                    let words = String::from_utf8_lossy(words);
                    return Err(Error::Refused(format!("{:.200}", words.trim())));
                }
                Line::Text([PROGRESS_BAND, ..]) => {}
                // Acknowledgements, and the heading of the pack.
                Line::Text(_) if !self.has_begun => {}
                Line::Flush if self.has_begun => self.has_ended = true,
                Line::Incomplete => break,
                _ => return Err(Error::malformed("its reply is no pack")),
            }
        }
        let read = self.unread.len() - rest.len();
        self.unread.advance(read);
        Ok(pack.into())
    }

    /// Whether any of the pack has come.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    /// Whether the whole pack has come.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }
}
