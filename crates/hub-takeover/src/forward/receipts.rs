//! Lets the later steps of a download rely on what the legacy hub said to its first.
//!
//! A pull that is one request to the legacy hub's API is up to four to Tessera: the resolve, a pass,
//! a reconstruction and the bytes. Each may reach another gateway. So the resolve's answer travels
//! with the client, and no later step has to ask the hub again.
//!
//! Invariant: a receipt gives its holder no file but the one that the hub has given them, for which
//! they also hold a ticket. It counts as the hub's word on their rights only for as long as that
//! word would on the gateway that heard it.

use std::time::Duration;

use quick_cache::sync::Cache;
use tessera_accounts::{Caller, EncryptedText, TokenId};
use tessera_catalog::RepositoryName;
use tessera_hub::upstream::Receipt;
use tessera_legacy::Object;
use tessera_runtime::Timestamp;
use tessera_store::FileId;

use super::{CACHED_FILES, Forwarding};

/// A longer URL is left out, since proxies limit a reply's headers to a few kilobytes.
const MAX_URL_BYTES: usize = 640;
/// A reconstruction repeats its ticket for every segment, and for a file this long one more request
/// hardly counts.
const MAX_FILE_BYTES_WITH_URL: u64 = 1 << 30;
/// All anonymous callers share one token id, so what one was given is remembered only briefly.
const ANONYMOUS_MEMORY: Duration = Duration::from_secs(1);

/// The receipts that this node has made, for clients that do not bring theirs back.
pub(super) type Receipts = Cache<(TokenId, FileId), Receipt>;

pub(super) fn receipts() -> Receipts {
    Cache::new(CACHED_FILES)
}

impl Forwarding {
    /// Notes that the legacy hub has just given this caller a file, and returns a signed receipt.
    pub(crate) fn issue_receipt(
        &self,
        caller: &Caller,
        (file, size): (FileId, Option<u64>),
        legacy_url: EncryptedText,
    ) -> String {
        let Self { migration, receipts, .. } = self;
        let (token, at) = (caller.token_id(), Timestamp::now());
        migration.rights.note_download(token, file.repository, Duration::ZERO);
        let receipt = Receipt { token, file, size, legacy_url, at };
        receipts.insert((token, file), receipt.clone());
        receipt.sign(&self.signer, at + self.settings.url_lifetime)
    }

    /// Takes a receipt for the legacy hub's word on its holder's rights. `false` if it is too old.
    pub(crate) fn honour(&self, receipt: &Receipt) -> bool {
        let (migration, age) = (&self.migration, receipt.at.age());
        migration.rights.note_download(receipt.token, receipt.file.repository, age);
        age < migration.token_lifetime()
    }

    /// The size of a file and its URL on the legacy hub, if the hub has given it to this token.
    pub(crate) fn already_given(
        &self,
        token: TokenId,
        shown: Option<&Receipt>,
        file: FileId,
    ) -> Option<(u64, EncryptedText)> {
        let Self { migration, sizes, receipts, .. } = self;
        let memory = match token {
            TokenId::ANONYMOUS => ANONYMOUS_MEMORY.min(migration.token_lifetime()),
            _ => migration.token_lifetime(),
        };
        let remembered = || receipts.get(&(token, file)).filter(|it| it.at.age() < memory);
        let receipt = shown.filter(|it| it.file == file).cloned().or_else(remembered)?;
        Some((sizes.get(&file).or(receipt.size)?, receipt.legacy_url))
    }

    /// The URL that the legacy hub has just given for a file. It is encrypted, because it would go
    /// on working after the file was purged.
    pub(crate) fn seal_legacy_url(&self, name: &RepositoryName, object: Object) -> EncryptedText {
        let url = self.migration.legacy().known_url(name, object.sha256);
        url.filter(|url| url.len() <= MAX_URL_BYTES && object.size <= MAX_FILE_BYTES_WITH_URL)
            .map_or_else(EncryptedText::default, |url| self.signer.seal_text(&url))
    }
}
