//! The start of a push, which says which refs are to move, and the report that answers it.

use std::collections::BTreeSet;

use gix_object::bstr::ByteSlice;
use gix_packetline::blocking_io::encode::text_to_write;
use tessera_catalog::GitId;

use crate::wire::{DATA_BAND, FLUSH, Line, NO_ID, in_data_band, next_line, put_line};
use crate::{Error, Result};

const LONGEST_NAME: usize = 2000;
const LONGEST_REASON: usize = 1000;

/// What a push asks of one ref.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// Its full name. If that is not UTF-8 it is escaped, and no ref can have a backslash.
    pub name: String,
    /// Where the client has seen it, unless it is new.
    pub old: Option<GitId>,
    /// `None` deletes it.
    pub new: Option<GitId>,
}

/// The commands of a push.
#[derive(Default)]
pub struct Commands {
    /// In the client's order. Before a large push, git tries its credentials with none.
    pub updates: Vec<Update>,
    /// Whether the reply is to come in bands.
    pub has_bands: bool,
    /// Whether all refs are to move or none.
    pub is_atomic: bool,
    /// The names of the updates as they came, by which the client knows them in the report.
    sent_names: Vec<Vec<u8>>,
    /// How many bytes of the body have been read.
    parsed: usize,
}

impl Commands {
    /// Reads on in the `start` of a body, which may have grown since the last call. Once the commands are whole,
    /// it returns their length.
    pub fn read(&mut self, start: &[u8]) -> Result<Option<usize>> {
        let malformed = || Error::malformed("this is not a push as git sends it");
        loop {
            let mut rest = &start[self.parsed..];
            match next_line(&mut rest) {
                Line::Text(line) => self.add(line).ok_or_else(malformed)?,
                Line::Flush => return Ok(Some(start.len() - rest.len())),
                Line::Malformed => return Err(malformed()),
                Line::Incomplete => return Ok(None),
            }
            self.parsed = start.len() - rest.len();
        }
    }

    /// Lines that are not commands say that the clone is shallow, or are parts of a signature.
    fn add(&mut self, line: &[u8]) -> Option<()> {
        let (line, capabilities) = line.split_once_str("\0").unwrap_or((line, b""));
        self.has_bands |= capabilities.contains_str("side-band");
        self.is_atomic |= capabilities.fields().any(|it| it == b"atomic");
        let is_id = |word: &[u8]| word.len() >= 40 && word.iter().all(u8::is_ascii_hexdigit);
        let id = |word: &[u8]| match word.to_str().ok()? {
            NO_ID => Some(None),
            word => word.parse().ok().map(Some),
        };
        if let [old, new, name] = words_of(line)[..]
            && is_id(old)
        {
            self.updates.push(Update { name: text_of(name), old: id(old)?, new: id(new)? });
            self.sent_names.push(name[..name.len().min(LONGEST_NAME)].to_vec());
        }
        Some(())
    }

    /// The reply that gives each update its refusal, or says that it has been made.
    pub fn report(&self, refusals: &[Option<String>]) -> Vec<u8> {
        let mut report = Vec::new();
        put_line(&mut report, "unpack ok");
        for (name, refusal) in self.sent_names.iter().zip(refusals) {
            let line = match refusal.as_ref().map(|it| it.replace(char::is_control, " ")) {
                Some(why) => {
                    [b"ng ", &name[..], format!(" {why:.LONGEST_REASON$}").as_bytes()].concat()
                }
                None => [b"ok ", &name[..]].concat(),
            };
            text_to_write(&line, &mut report).expect("the line is short");
        }
        report.extend(FLUSH);
        if self.has_bands { [&in_data_band(&report), FLUSH].concat() } else { report }
    }

    /// The updates that another server's `reply` says it has made. `None` if it does not speak of them all.
    pub fn made(&self, reply: &[u8]) -> Option<Vec<&Update>> {
        let mut unbanded = Vec::new();
        let mut reply = reply;
        if self.has_bands {
            while let Line::Text(line) = next_line(&mut reply) {
                unbanded.extend(line.strip_prefix(&[DATA_BAND]).unwrap_or_default());
            }
            reply = &unbanded;
        }
        let (mut made, mut refused) = (BTreeSet::new(), BTreeSet::new());
        while let Line::Text(line) = next_line(&mut reply) {
            match words_of(line)[..] {
                [b"ok", name] => made.insert(text_of(name)),
                [b"ng", name, ..] => refused.insert(text_of(name)),
                _ => continue,
            };
        }
        let is_whole =
            self.updates.iter().all(|it| made.contains(&it.name) || refused.contains(&it.name));
        is_whole.then(|| self.updates.iter().filter(|it| made.contains(&it.name)).collect())
    }
}

/// The first two, and the rest. A name may end in any of Unicode's other spaces.
fn words_of(line: &[u8]) -> Vec<&[u8]> {
    line.trim_ascii_end().splitn_str(3, " ").collect()
}

fn text_of(name: &[u8]) -> String {
    name.to_str().map_or_else(|_| name.escape_ascii().to_string(), str::to_owned)
}
