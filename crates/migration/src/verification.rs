//! What a round of `verify` reports. Fields are only ever added: scripts read them.

use serde::{Deserialize, Serialize};
use tessera_runtime::Timestamp;

/// The files that a round did not read from their start, because an earlier round had, and nothing
/// that they are stored in has changed since.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PreviouslyVerified {
    /// How many there are.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// When the oldest of those reads began.
    pub oldest: Option<Timestamp>,
}

impl PreviouslyVerified {
    /// Counts those of `other` too.
    pub fn add(&mut self, other: &Self) {
        self.files += other.files;
        self.bytes += other.bytes;
        self.oldest = self.oldest.into_iter().chain(other.oldest).min();
    }
}

/// Why a round concludes that it has seen all that the legacy hub holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CompletenessEvidence {
    /// How many of the selected repositories the legacy hub listed.
    pub listed: u64,
    /// Whether it gave the same listing twice in a row.
    pub listing_was_steady: bool,
    /// Whether it has a route that lists spaces.
    pub spaces_were_listed: bool,
    /// Whose token it says that `TESSERA_LEGACY_TOKEN` is.
    pub token_holder: Option<String>,
    /// Another owner's repository that the token may write to, as only an operator's token may.
    pub token_proved_on: Option<String>,
    /// How many of the selected names and tokens the operator's inventory had, if there was one.
    pub inventory: Option<u64>,
}

/// Something about one repository.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    /// Its name.
    pub repository: String,
    /// What was found.
    pub message: String,
}

impl Finding {
    /// One about this repository.
    pub fn new(repository: impl ToString, message: impl ToString) -> Self {
        Self { repository: repository.to_string(), message: message.to_string() }
    }
}

/// The outcome of a whole round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    /// Whether there were no problems.
    pub passed: bool,
    /// Whether there were none, the round covered every repository, each has switched, and
    /// the token is shown to see them all, or the operator has waived that.
    pub legacy_can_be_turned_off: bool,
    /// Whether the round covered every repository, and not a selection.
    pub whole: bool,
    /// How many repositories were compared.
    pub repositories: u64,
    /// How many of them have been copied and not switched, as the operator asked.
    pub unswitched: u64,
    /// How many commits were compared, each with its whole tree.
    pub commits: u64,
    /// How many files have been read back, in this round or an earlier one.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// Those of them for which this round relies on an earlier one.
    #[serde(default)]
    pub read_earlier: PreviouslyVerified,
    /// The first of the reasons why the legacy hub must stay on.
    pub problems: Vec<Finding>,
    /// The first of the things that should be known, such as what reached the legacy hub late.
    pub notes: Vec<Finding>,
    /// The first of the problems that the operator has waived.
    pub waived: Vec<Finding>,
    /// Accounts for which no token is known. Once the hub is off, they will need new ones.
    pub owners_without_tokens: Vec<String>,
    /// The first of the organisations' members for whom none is known, as `ORGANISATION/USER`.
    #[serde(default)]
    pub members_without_tokens: Vec<String>,
    /// The first of the organisations whose members the hub does not list.
    #[serde(default)]
    pub members_unknown: Vec<String>,
    /// What the verdict rests on.
    pub basis: CompletenessEvidence,
    /// What would stop working without the legacy store.
    #[serde(default)]
    pub only_there: crate::LegacyOnlyUsage,
    /// What a bucket may hold that its server does not show.
    #[serde(default)]
    pub unseen: Vec<String>,
    /// If the legacy store is a bucket, how many of its keys were compared.
    #[serde(default)]
    pub keys: Option<u64>,
}
