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
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Caller, SealedText, TokenId};
use tessera_catalog::{Repository, RepositoryName};
use tessera_legacy::Object;
use tessera_runtime::Timestamp;
use tessera_store::FileId;

use super::{CACHED_FILES, Forwarding};
use crate::{ContentTicket, Error, Hub, Result, hold};

const PURPOSE: &str = "receipt";
/// A longer URL is left out, since proxies limit a reply's headers to a few kilobytes.
const MAX_URL_BYTES: usize = 640;
/// A reconstruction repeats its ticket for every segment, and for a file this long one more request
/// hardly counts.
const MAX_FILE_BYTES_WITH_URL: u64 = 1 << 30;
/// All anonymous callers share one token id, so what one was given is remembered only briefly.
const ANONYMOUS_MEMORY: Duration = Duration::from_secs(1);

/// Says that the legacy hub has resolved a path to a large file, for one token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    token: TokenId,
    file: FileId,
    /// The size that the client was told, unless that is known to be wrong.
    size: Option<u64>,
    legacy_url: SealedText,
    at: Timestamp,
}

impl Receipt {
    /// Fails if its holder was told another size for this file, and would fetch only so many bytes.
    pub(crate) fn check_size(&self, ticket: &ContentTicket) -> Result<()> {
        let (sha256, stored) = (ticket.sha256, ticket.size);
        match self.size.filter(|size| self.file.sha256 == sha256 && *size != stored) {
            Some(claimed) => Err(Error::WrongObjectSize { sha256, stored, claimed }),
            None => Ok(()),
        }
    }
}

/// The receipts that this node has made, for clients that do not bring theirs back.
pub(super) type Receipts = Cache<(TokenId, FileId), Receipt>;

pub(super) fn receipts() -> Receipts {
    Cache::new(CACHED_FILES)
}

impl Hub {
    /// Notes that the legacy hub has just given this caller a file, and returns a signed receipt.
    pub(crate) fn issue_receipt(
        &self,
        caller: &Caller,
        (file, size): (FileId, Option<u64>),
        legacy_url: SealedText,
    ) -> Option<String> {
        let Forwarding { migration, receipts, .. } = self.forwarding.as_ref()?;
        let (token, at) = (caller.token_id(), Timestamp::now());
        migration.note_download(token, file.repository, Duration::ZERO);
        let receipt = Receipt { token, file, size, legacy_url, at };
        receipts.insert((token, file), receipt.clone());
        Some(self.signer.sign(PURPOSE, &receipt, at + self.settings.url_lifetime))
    }

    /// A receipt that a caller shows, if it is ours and is theirs.
    pub(crate) fn receipt(&self, caller: &Caller, signed: &str) -> Option<Receipt> {
        let receipt: Receipt = self.signer.verify(PURPOSE, signed).ok()?;
        [caller.token_id(), TokenId::ANONYMOUS].contains(&receipt.token).then_some(receipt)
    }

    /// Opens a repository without asking the legacy hub, if the caller has a recent receipt from it.
    pub(crate) async fn open_by_receipt(
        &self,
        caller: &Caller,
        name: &RepositoryName,
        receipt: Option<&Receipt>,
    ) -> Result<Option<Repository>> {
        let Some(receipt) = receipt.filter(|receipt| self.honour(receipt)) else { return Ok(None) };
        let found = hold(|| self.catalog.lookup(name)).await?;
        let same = found.filter(|found| found.id == receipt.file.repository);
        Ok(self.admit(caller, name, same, Access::Read).await.ok())
    }

    /// Takes a receipt for the legacy hub's word on its holder's rights. `false` if it is too old.
    pub(crate) fn honour(&self, receipt: &Receipt) -> bool {
        let (Some(migration), age) = (self.migration(), receipt.at.age()) else { return false };
        migration.note_download(receipt.token, receipt.file.repository, age);
        age < migration.token_lifetime()
    }

    /// The size of a file and its URL on the legacy hub, if the hub has given it to this token.
    pub(crate) fn already_given(
        &self,
        token: TokenId,
        shown: Option<&Receipt>,
        file: FileId,
    ) -> Option<(u64, SealedText)> {
        let Forwarding { migration, sizes, receipts, .. } = self.forwarding.as_ref()?;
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
    pub(crate) fn seal_legacy_url(&self, name: &RepositoryName, object: Object) -> SealedText {
        let url = self.migration().and_then(|it| it.legacy().known_url(name, object.sha256));
        url.filter(|url| url.len() <= MAX_URL_BYTES && object.size <= MAX_FILE_BYTES_WITH_URL)
            .map_or_else(SealedText::default, |url| self.signer.seal_text(&url))
    }
}

#[cfg(test)]
mod tests {
    use tessera_chunking::Sha256;
    use tessera_store::RepositoryId;

    use super::*;

    #[test]
    fn only_another_size_for_the_receipts_own_file_is_refused() {
        let (repository, sha256) = (RepositoryId::from_bytes([1; 16]), Sha256::of(b"file"));
        let check = |size, asked| {
            let (token, file) = (TokenId::ANONYMOUS, FileId { repository, sha256 });
            let (legacy_url, at) = Default::default();
            let receipt = Receipt { token, file, size, legacy_url, at };
            receipt.check_size(&ContentTicket::by_hash(repository, asked, 4))
        };
        for told in [3, 5] {
            let refusal = check(Some(told), sha256).unwrap_err();
            assert!(
                matches!(refusal, Error::WrongObjectSize { stored: 4, claimed, .. } if claimed == told)
            );
        }
        assert!(check(Some(4), sha256).is_ok());
        assert!(check(None, sha256).is_ok());
        assert!(check(Some(3), Sha256::of(b"another")).is_ok());
    }
}
