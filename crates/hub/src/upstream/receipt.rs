//! What the upstream said to the first step of a download, which the client carries to the later ones.

use serde::{Deserialize, Serialize};
use tessera_accounts::{Caller, EncryptedText, Signer, TokenId};
use tessera_runtime::Timestamp;
use tessera_store::FileId;

use crate::{ContentTicket, Error, Result};

const PURPOSE: &str = "receipt";

/// A statement that the legacy hub has resolved a path to a large file, for one token.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// Whom it was given to.
    pub token: TokenId,
    /// The file.
    pub file: FileId,
    /// The size that the client was told, unless that is known to be wrong.
    pub size: Option<u64>,
    /// Where the legacy hub serves it.
    pub legacy_url: EncryptedText,
    /// When the legacy hub answered.
    pub at: Timestamp,
}

impl Receipt {
    /// The text that a client is given.
    pub fn sign(&self, signer: &Signer, expires: Timestamp) -> String {
        signer.sign(PURPOSE, self, expires)
    }

    /// A receipt that a caller shows, if it is ours and is theirs.
    pub(crate) fn verify(signer: &Signer, caller: &Caller, signed: &str) -> Option<Self> {
        let receipt: Self = signer.verify(PURPOSE, signed).ok()?;
        [caller.token_id(), TokenId::ANONYMOUS].contains(&receipt.token).then_some(receipt)
    }

    /// Fails if its holder was told another size for this file, and would fetch only so many bytes.
    pub(crate) fn check_size(&self, ticket: &ContentTicket) -> Result<()> {
        let (sha256, stored) = (ticket.sha256, ticket.size);
        match self.size.filter(|size| self.file.sha256 == sha256 && *size != stored) {
            Some(claimed) => Err(Error::WrongObjectSize { sha256, stored, claimed }),
            None => Ok(()),
        }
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
