//! Git's packet lines, and the messages by which we fetch from another server.

use bytes::{Buf, Bytes, BytesMut};
use gix_packetline::blocking_io::encode;
use gix_packetline::{Channel, PacketLineRef, decode};
use tessera_catalog::GitId;

use crate::{Error, Result};

/// Ends a list of lines.
pub const FLUSH: &[u8] = b"0000";
/// Parts the sections of a message in protocol 2.
pub(crate) const DELIMITER: &[u8] = b"0001";
/// Stands for no object.
pub const NO_ID: &str = "0000000000000000000000000000000000000000";

const MOST_BAND_BYTES: usize = 65_515;
pub(crate) const DATA_BAND: u8 = 1;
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

/// Adds a line of text, which must be short and not empty.
pub fn put_line(out: &mut Vec<u8>, text: &str) {
    encode::text_to_write(text.as_bytes(), out).expect("the line is short");
}

/// Bytes as the lines of the band that carries a pack or a report.
pub(crate) fn in_data_band(bytes: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(bytes.len() + bytes.len() / 1024 + 16);
    for some in bytes.chunks(MOST_BAND_BYTES) {
        encode::band_to_write(Channel::Data, some, &mut out).expect("the line is short");
    }
    out
}

/// The line that ends a reply in bands, and makes git show these words.
pub fn in_error_band(words: &str) -> Vec<u8> {
    let mut out = Vec::new();
    encode::band_to_write(Channel::Error, format!("{words:.2000}\n").as_bytes(), &mut out)
        .expect("the line is short");
    out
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
    /// Whether blobs may be left out. Only protocol 2 is asked for that, and a server may refuse it.
    pub needs_no_blobs: bool,
}

impl Fetch {
    /// The body of a POST to `git-upload-pack`.
    pub fn request(&self, protocol: Protocol) -> Vec<u8> {
        let mut wants = Vec::from_iter(self.wants.iter().map(|id| format!("want {id}")));
        let mut rest = Vec::from_iter(self.haves.iter().map(|id| format!("have {id}")));
        rest.push("done".into());
        let lines = |lines: &[String]| {
            let mut bytes = Vec::new();
            lines.iter().for_each(|line| put_line(&mut bytes, line));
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
                wants.extend(self.needs_no_blobs.then(|| "filter blob:none".into()));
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
