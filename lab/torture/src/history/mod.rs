//! The record of a run: what each client sent, what it got back, and when.
//!
//! Nothing in it comes from inside the system under test, but for what `migrate status` says of
//! switches. Times are microseconds on the monotonic
//! clock of the machine that recorded them, counted from the Unix epoch. All clients of one
//! repository run on one machine, so no check compares two clocks.

mod deletions;
mod file;

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) use self::deletions::Survivals;
pub use self::file::Recorder;
use crate::content::Recipe;

/// The branch that every repository has.
pub const MAIN: &str = "main";

/// Everything recorded in one run, on any number of machines.
#[derive(Debug, Default)]
pub struct History {
    /// In the order in which they started.
    pub operations: Vec<Operation>,
    /// In the order in which they started.
    pub faults: Vec<Fault>,
    /// What the operator saw of each repository's switch.
    pub switches: Vec<Switch>,
    /// How to make again each file that a client made up.
    pub recipes: Vec<(Id, Recipe)>,
}

/// The first 64 bits of an ETag or a commit id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Id(pub u64);

/// One request, or one exchange that a real client treats as a unit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    /// Such as `models/owner/name`.
    pub repository: String,
    /// The address that was asked.
    pub server: String,
    /// The address to which the second half of an upload was sent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_server: Option<String>,
    /// The address to which the last request of a download was redirected, if it was.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub steered_to: Option<String>,
    /// Before the first byte was sent.
    pub start_us: u64,
    /// After the last byte was received, or the client gave up.
    pub end_us: u64,
    /// Whether this belongs to the final reading, with faults healed and the legacy hub off.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub audit: bool,
    /// What was sent.
    pub call: Call,
    /// What came back.
    pub answer: Answer,
}

/// What a client asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Call {
    /// Creates the repository.
    CreateRepository,
    /// Deletes the repository and all that is in it.
    DeleteRepository,
    /// Creates a branch or a tag at a commit.
    CreateRef { name: String, target: Id },
    /// Deletes a branch or a tag.
    DeleteRef { name: String },
    /// Stores a file, from the first request to the acknowledgement. It may leave out chunks that
    /// the server `offered`.
    Upload {
        content: Id,
        protocol: Protocol,
        #[serde(default)]
        offered: bool,
    },
    /// Takes a file from another repository, which may decline.
    Copy { content: Id },
    /// Deletes a file for good.
    Purge { content: Id },
    /// Changes paths on a branch.
    Commit(Commit),
    /// Asks which file is at a path, as a download does.
    Resolve { revision: Revision, path: String },
    /// Asks the same as an upload does, which sends nothing if it sees its own file there.
    Preupload { branch: String, path: String },
    /// Lists the files of a branch.
    Tree { branch: String },
    /// Lists branches and tags.
    Refs,
    /// Lists the commits of `main`.
    Log,
    /// Asks for a file by its hash, as git-lfs does.
    Locate { content: Id },
    /// Downloads a file or a range. It starts when the request that gave its URL started.
    Fetch { content: Id, protocol: Protocol, range: Option<Range<u64>> },
    /// Downloads a file, but stops reading for a while in the middle.
    Stall { content: Id },
    /// Asks again for a download URL that a gateway gave out earlier.
    Revisit { content: Id },
    /// An outsider tries for private data, in the named way.
    Probe { attack: String },
}

/// A request to commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    /// Unique, and sent as the title, so that a log shows whether a lost commit landed.
    pub title: Id,
    /// The branch to move.
    pub branch: String,
    /// The `parentCommit`, if one was sent.
    pub parent: Option<Id>,
    /// Each path with its new content, or with none if it is deleted.
    pub changes: Vec<(String, Option<Id>)>,
    /// The one file, if any, that is named by its hash and so must have been uploaded.
    pub uploaded: Option<Id>,
}

/// What a read names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Revision {
    /// A branch.
    Branch(String),
    /// A tag.
    Tag(String),
    /// A commit of `main`.
    Pinned(Id),
}

/// How bytes travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protocol {
    /// Git LFS and plain HTTP, as old clients speak them.
    WholeFile,
    /// Xet.
    Chunks,
}

/// What a client got back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Answer {
    /// Success. For a fetch, every byte was the original's; for a probe, it got through.
    Done,
    /// The file, repository or ref exists already.
    Exists,
    /// The commit was made, with this id.
    Committed(Id),
    /// The path holds this file, as of this commit if the answer says.
    File { commit: Option<Id>, content: Id },
    /// The branch is at this commit, which holds these files.
    Tree { commit: Id, files: Vec<(String, Id)> },
    /// Each branch and tag, with its commit.
    Refs(Vec<(String, Id)>),
    /// Each commit's id and, if it is ours, its title; oldest first.
    Log(Vec<(Id, Option<Id>)>),
    /// What was received is not the original, in the way described.
    WrongBytes(String),
    /// There is no such repository.
    NoRepository,
    /// There is no such branch, tag or commit.
    NoRevision,
    /// There is no such path or file.
    NoEntry,
    /// Any other 4xx: nothing was done, and a real client would not try again.
    Refused { status: u16, message: String },
    /// No connection could be made, so nothing was done.
    Unsent,
    /// A 5xx, a broken connection or a timeout. A write may take effect at any later time.
    Lost(String),
    /// A 5xx or ten seconds of `silence`, after which `huggingface_hub` returns an older file.
    FellBack { silence: bool },
}

/// A fault, from just before it struck until its repair ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// Such as `pause` or `clock-jump`.
    pub kind: String,
    /// The role that it struck, such as `etcd`.
    pub role: String,
    /// The processes or machines that it struck.
    pub target: String,
    /// The addresses of the gateways that it struck, as operations give them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub servers: Vec<String>,
    /// When it began.
    pub start_us: u64,
    /// When it ended.
    pub end_us: u64,
    /// If it damaged the store's only copy of some packs, when it had finished doing so.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub damaged_us: Option<u64>,
}

/// The operator's word that a repository is switched.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Switch {
    /// Such as `models/owner/name`.
    pub repository: String,
    /// When the operator last asked and was told that the legacy hub had authority, if ever.
    pub legacy_us: Option<u64>,
    /// When the operator had been told that it was switched.
    pub switched_us: u64,
}

impl History {
    /// How many repositories passed from the legacy hub to Tessera while clients used them.
    ///
    /// One that was born switched does not count. Nor does one that may have been deleted since it
    /// was last seen unswitched, since its next incarnation may have been born switched.
    pub fn real_switches(&self) -> u64 {
        let is_real = |switch: &&Switch| {
            let Some(legacy_us) = switch.legacy_us else { return false };
            let all = self.operations.iter().filter(|it| it.repository == switch.repository);
            let all: Vec<_> = all.collect();
            let survivals = Survivals::shown_by(&all);
            let mut deletions = all.iter().flat_map(|operation| survivals.deletion_us(operation));
            let load = || all.iter().filter(|operation| !operation.audit);
            load().any(|operation| operation.acknowledged() && operation.end_us < legacy_us)
                && load().any(|operation| operation.start_us > legacy_us)
                && !deletions.any(|span| span.start <= switch.switched_us && legacy_us <= span.end)
        };
        self.switches.iter().filter(is_real).count() as u64
    }
}

impl Operation {
    /// Whether the client was left without an answer.
    pub fn failed(&self) -> bool {
        matches!(self.answer, Answer::Lost(_) | Answer::Unsent | Answer::FellBack { .. })
    }

    /// Whether this is a write that the system has vouched for.
    pub fn acknowledged(&self) -> bool {
        matches!(
            (&self.call, &self.answer),
            (_, Answer::Done | Answer::Committed(_)) | (Call::Upload { .. }, Answer::Exists)
        )
    }

    /// The times at which a write may have taken effect, unless it certainly did not.
    pub fn effect_us(&self) -> Option<Range<u64>> {
        match self.answer {
            Answer::Lost(_) => Some(self.start_us..u64::MAX),
            _ => self.acknowledged().then_some(self.start_us..self.end_us),
        }
    }
}

impl Id {
    /// Reads the start of a hash in hexadecimal, which may be quoted as an ETag is.
    pub fn parse(text: &str) -> Option<Self> {
        let digits = text.trim_start_matches("W/").trim_start_matches('"').get(..16)?;
        u64::from_str_radix(digits, 16).ok().map(Self)
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl From<Id> for String {
    fn from(id: Id) -> Self {
        format!("{id:?}")
    }
}

impl TryFrom<String> for Id {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        Self::parse(&text).ok_or_else(|| format!("{text:?} is not 16 hexadecimal digits"))
    }
}

/// How a history names the server at this URL.
pub(crate) fn address_of(url: &str) -> String {
    url.trim_start_matches("http://").to_owned()
}
