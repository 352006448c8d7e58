//! Reads the body of a POST to `git-upload-pack`.

use std::collections::BTreeSet;
use std::str::FromStr;

use tessera_catalog::GitId;

use crate::wire::{DELIMITER, Line, Protocol, next_line};
use crate::{Error, Result};

/// What a client asks of `git-upload-pack`.
pub enum Command<'a> {
    /// It is only trying its credentials.
    Nothing,
    /// The refs, with these arguments.
    ListRefs(Vec<&'a str>),
    /// A step of a fetch.
    Fetch(Box<Request<'a>>),
}

/// One step of a fetch. It repeats all that earlier steps have found out.
pub struct Request<'a> {
    pub(super) protocol: Protocol,
    pub(super) wants: Vec<GitId>,
    pub(super) haves: Vec<GitId>,
    /// The commits that the client has without their parents.
    pub(super) shallow: BTreeSet<GitId>,
    pub(super) depth: Option<u64>,
    pub(super) since: Option<u64>,
    /// The refs whose histories are to be left out.
    pub(super) not: Vec<&'a str>,
    /// Blobs of this size or more are left out.
    pub(super) blob_limit: Option<u64>,
    /// So are trees and blobs that lie this deep.
    pub(super) tree_limit: Option<u64>,
    /// Whether it asks for the pack now.
    pub(super) is_done: bool,
    flags: BTreeSet<&'a str>,
}

impl<'a> Command<'a> {
    /// Reads a whole body, in either protocol.
    pub fn parse(mut body: &'a [u8]) -> Result<Self> {
        let mut lines = Vec::new();
        while !body.is_empty() {
            body = body.strip_prefix(DELIMITER).unwrap_or(body);
            match next_line(&mut body) {
                Line::Text(line) => {
                    lines.push(str::from_utf8(line).map_err(Error::malformed)?.trim_ascii_end())
                }
                Line::Flush => {}
                Line::Incomplete | Line::Malformed => {
                    return Err(Error::malformed("its request has a broken line"));
                }
            }
        }
        let protocol = match lines.iter().find_map(|line| line.strip_prefix("command=")) {
            None if lines.is_empty() => return Ok(Self::Nothing),
            None => Protocol::Zero,
            Some("fetch") => Protocol::Two,
            Some("ls-refs") => return Ok(Self::ListRefs(lines)),
            Some(other) => return Err(Error::Unsupported(format!("the command {other:.40}"))),
        };
        let mut request = Request { protocol, is_done: false, ..Request::of_everything() };
        lines.into_iter().try_for_each(|line| request.add(line))?;
        Ok(Self::Fetch(request.into()))
    }
}

impl<'a> Request<'a> {
    pub(super) fn of_everything() -> Self {
        let (wants, haves, shallow, depth, since, not, blob_limit, tree_limit, flags) =
            Default::default();
        let (protocol, is_done) = (Protocol::Two, true);
        Self {
            protocol,
            wants,
            haves,
            shallow,
            depth,
            since,
            not,
            blob_limit,
            tree_limit,
            is_done,
            flags,
        }
    }

    pub(super) fn has(&self, flag: &str) -> bool {
        self.flags.contains(flag)
    }

    /// Whether it says how much history the client is to have.
    pub(super) fn deepens(&self) -> bool {
        self.depth.is_some() || self.since.is_some() || !self.not.is_empty()
    }

    fn add(&mut self, line: &'a str) -> Result<()> {
        let (word, rest) = line.split_once(' ').unwrap_or((line, ""));
        match word {
            "want" => {
                let mut words = rest.split(' ');
                self.wants.push(value(line, words.next().unwrap_or_default())?);
                self.flags.extend(words.take(64).filter(|_| self.wants.len() == 1));
            }
            "have" => self.haves.push(value(line, rest)?),
            "shallow" => _ = self.shallow.insert(value(line, rest)?),
            "deepen" => self.depth = Some(value(line, rest)?).filter(|depth| *depth > 0),
            "deepen-since" => self.since = Some(value(line, rest)?),
            "deepen-not" => self.not.push(rest),
            "filter" => match rest.split_once([':', '=']) {
                Some(("blob", "none")) => self.blob_limit = Some(0),
                Some(("tree", depth)) => self.tree_limit = Some(value(line, depth)?),
                _ => match rest.strip_prefix("blob:limit=") {
                    Some(limit) => self.blob_limit = Some(value(line, limit)?),
                    None => return Err(Error::Unsupported(format!("the filter {rest:.40}"))),
                },
            },
            "done" => self.is_done = true,
            flag => _ = self.flags.insert(flag),
        }
        Ok(())
    }
}

fn value<T: FromStr>(line: &str, word: &str) -> Result<T> {
    word.parse().map_err(|_| Error::malformed(format!("{line:.80}")))
}
