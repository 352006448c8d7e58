//! The start of a push, which says which refs are to move, and the report that answers it.

use std::collections::BTreeSet;

use tessera_catalog::GitId;

use crate::wire::{DATA_BAND, FLUSH, Line, NO_ID, in_data_band, next_line, put_line};
use crate::{Error, Result};

const LONGEST_NAME: usize = 2000;
const LONGEST_REASON: usize = 1000;

/// What a push asks of one ref.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    /// Its full name.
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
                Line::Text(line) => {
                    self.add(&String::from_utf8_lossy(line)).ok_or_else(malformed)?
                }
                Line::Flush => return Ok(Some(start.len() - rest.len())),
                Line::Malformed => return Err(malformed()),
                Line::Incomplete => return Ok(None),
            }
            self.parsed = start.len() - rest.len();
        }
    }

    /// Lines that are not commands say that the clone is shallow, or are parts of a signature.
    fn add(&mut self, line: &str) -> Option<()> {
        let (line, capabilities) = line.split_once('\0').unwrap_or((line, ""));
        self.has_bands |= capabilities.contains("side-band");
        self.is_atomic |= capabilities.split_whitespace().any(|it| it == "atomic");
        let is_id = |word: &str| word.len() >= 40 && word.bytes().all(|it| it.is_ascii_hexdigit());
        let id = |word: &str| if word == NO_ID { Some(None) } else { word.parse().ok().map(Some) };
        if let [old, new, name] = line.trim_end().splitn(3, ' ').collect::<Vec<_>>()[..]
            && is_id(old)
        {
            self.updates.push(Update { name: name.to_owned(), old: id(old)?, new: id(new)? });
        }
        Some(())
    }

    /// The reply that gives each update its refusal, or says that it has been made.
    pub fn report(&self, refusals: &[Option<String>]) -> Vec<u8> {
        let mut report = Vec::new();
        put_line(&mut report, "unpack ok");
        for (Update { name, .. }, refusal) in self.updates.iter().zip(refusals) {
            let reason = refusal.as_ref().map(|it| it.replace(char::is_control, " "));
            let line = match reason {
                Some(reason) => format!("ng {name:.LONGEST_NAME$} {reason:.LONGEST_REASON$}"),
                None => format!("ok {name:.LONGEST_NAME$}"),
            };
            put_line(&mut report, &line);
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
            match String::from_utf8_lossy(line).trim_end().split(' ').collect::<Vec<_>>()[..] {
                ["ok", name] => made.insert(name.to_owned()),
                ["ng", name, ..] => refused.insert(name.to_owned()),
                _ => continue,
            };
        }
        let is_whole =
            self.updates.iter().all(|it| made.contains(&it.name) || refused.contains(&it.name));
        is_whole.then(|| self.updates.iter().filter(|it| made.contains(&it.name)).collect())
    }
}
