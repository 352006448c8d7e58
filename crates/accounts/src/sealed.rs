//! Lets a signed pass or URL carry the text of a legacy token without revealing it.
//!
//! The legacy hub answers questions about a token only to someone who shows that token, and we store
//! only hashes. So a request that carries a signature in place of the token must bring the text too.

use serde::{Deserialize, Serialize};

use crate::{Caller, Signer, TokenId};

const PURPOSE: &str = "sealed token";
const TEXT_PURPOSE: &str = "sealed text";
const NONCE_BYTES: usize = 16;

/// A legacy token's text, encrypted with the store's secret. It is empty for any other token.
/// Nothing here detects a change to it, so it must be part of a signed value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedToken(Vec<u8>);

/// Any other text that the holder of a signed value must not read. It may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedText(Vec<u8>);

impl Signer {
    /// Encrypts text. The nonce is a keyed hash of it, so that different texts never share one.
    pub fn seal_text(&self, text: &str) -> SealedText {
        let hash = blake3::keyed_hash(&self.derive_key("nonce of sealed text"), text.as_bytes());
        let nonce = &hash.as_bytes()[..NONCE_BYTES];
        SealedText([nonce, &self.apply_stream(TEXT_PURPOSE, nonce, text.as_bytes())].concat())
    }

    /// The text, unless there is none.
    pub fn unseal_text(&self, SealedText(bytes): &SealedText) -> Option<String> {
        let (nonce, text) = bytes.split_at_checked(NONCE_BYTES)?;
        String::from_utf8(self.apply_stream(TEXT_PURPOSE, nonce, text)).ok()
    }

    /// The caller's token, if the legacy hub issued it.
    pub fn seal(&self, caller: &Caller) -> SealedToken {
        let is_adopted = caller.token().is_some_and(|token| token.adoption.is_some());
        let secret = caller.secret().filter(|_| is_adopted);
        SealedToken(secret.map_or(Vec::new(), |it| self.cipher(caller.token_id(), it.as_bytes())))
    }

    /// The text of the token with this id, if it was sealed.
    pub fn unseal(&self, id: TokenId, SealedToken(bytes): &SealedToken) -> Option<String> {
        (!bytes.is_empty()).then(|| String::from_utf8(self.cipher(id, bytes)).ok())?
    }

    /// The id serves as the nonce: no two valid tokens share one, so no key stream is ever applied
    /// to two different texts.
    fn cipher(&self, id: TokenId, text: &[u8]) -> Vec<u8> {
        self.apply_stream(PURPOSE, &id.0, text)
    }

    /// Uses BLAKE3's keyed output as a stream cipher.
    fn apply_stream(&self, purpose: &str, nonce: &[u8], text: &[u8]) -> Vec<u8> {
        let mut stream = vec![0; text.len()];
        let mut hasher = blake3::Hasher::new_keyed(&self.derive_key(purpose));
        hasher.update(nonce).finalize_xof().fill(&mut stream);
        text.iter().zip(stream).map(|(byte, key)| byte ^ key).collect()
    }
}
