//! Lets a signed pass or URL carry the text of a legacy token without revealing it.
//!
//! The legacy hub answers questions about a token only to someone who shows that token, and we store
//! only hashes. So a request that carries a signature in place of the token must bring the text too.
//! A token that a worker will have to show to the hub is kept for it in the same way, with another key.

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;

use crate::{Accounts, Caller, Signer, Token, TokenId};

const PURPOSE: &str = "sealed token";
const TEXT_PURPOSE: &str = "sealed text";
const NONCE_BYTES: usize = 16;

/// A legacy token's text, encrypted with the store's secret. It is empty for any other token.
/// Nothing here detects a change to it, so it must be part of a signed value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedToken(Vec<u8>);

/// Any other text that the holder of a signed value must not read. It may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedText(Vec<u8>);

impl Signer {
    /// Encrypts text. The nonce is a keyed hash of it, so that different texts never share one.
    pub fn seal_text(&self, text: &str) -> EncryptedText {
        let hash = blake3::keyed_hash(&self.derive_key("nonce of sealed text"), text.as_bytes());
        let nonce = &hash.as_bytes()[..NONCE_BYTES];
        EncryptedText([nonce, &self.apply_stream(TEXT_PURPOSE, nonce, text.as_bytes())].concat())
    }

    /// The text, unless there is none.
    pub fn unseal_text(&self, EncryptedText(bytes): &EncryptedText) -> Option<String> {
        let (nonce, text) = bytes.split_at_checked(NONCE_BYTES)?;
        String::from_utf8(self.apply_stream(TEXT_PURPOSE, nonce, text)).ok()
    }

    /// The caller's token, if the legacy hub issued it.
    pub fn seal(&self, caller: &Caller) -> EncryptedToken {
        let is_adopted = caller.token().is_some_and(|token| token.adoption.is_some());
        let secret = caller.secret().filter(|_| is_adopted);
        EncryptedToken(
            secret.map_or(Vec::new(), |it| self.cipher(caller.token_id(), it.as_bytes())),
        )
    }

    /// The text of the token with this id, if it was sealed.
    pub fn unseal(&self, id: TokenId, EncryptedToken(bytes): &EncryptedToken) -> Option<String> {
        (!bytes.is_empty()).then(|| String::from_utf8(self.cipher(id, bytes)).ok())?
    }

    fn cipher(&self, id: TokenId, text: &[u8]) -> Vec<u8> {
        self.apply_stream(PURPOSE, &id.0, text)
    }

    fn apply_stream(&self, purpose: &str, nonce: &[u8], text: &[u8]) -> Vec<u8> {
        cipher(&self.derive_key(purpose), nonce, text)
    }
}

/// A legacy token's text, in a form that may be stored. It is encrypted with a key that comes from
/// the legacy hub's operator token, so only someone who has every right on that hub can read it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredToken {
    /// The token's id.
    pub id: TokenId,
    text: Vec<u8>,
}

impl Accounts {
    /// Encrypts a legacy token for storing. `None` if this node has no operator token of that hub.
    pub fn keep(&self, secret: &str) -> Option<StoredToken> {
        let id = TokenId::of(Sha256::of(secret.as_bytes()));
        Some(StoredToken { id, text: cipher(&self.keeping_key?, &id.0, secret.as_bytes()) })
    }

    /// Whether a token's record says that its text was stored under this node's key.
    pub fn seems_to_keep(&self, token: &Token) -> bool {
        let mark = token.adoption.as_ref().and_then(|it| it.kept_with);
        mark.is_some() && mark == self.key_mark()
    }

    pub(crate) fn key_mark(&self) -> Option<[u8; 4]> {
        blake3::derive_key("tessera mark of a key", &self.keeping_key?).first_chunk().copied()
    }

    /// The token's text. `None` if this node lacks the operator token under which it was kept.
    pub fn recall(&self, StoredToken { id, text }: &StoredToken) -> Option<String> {
        [self.keeping_key, self.former_keeping_key].iter().flatten().find_map(|key| {
            let secret = cipher(key, &id.0, text);
            (TokenId::of(Sha256::of(&secret)) == *id).then(|| String::from_utf8(secret).ok())?
        })
    }
}

/// Uses BLAKE3's keyed output as a stream cipher. A token's nonce is its id: no two valid tokens
/// share one, so no key stream is ever applied to two different texts.
fn cipher(key: &[u8; 32], nonce: &[u8], text: &[u8]) -> Vec<u8> {
    let mut stream = vec![0; text.len()];
    blake3::Hasher::new_keyed(key).update(nonce).finalize_xof().fill(&mut stream);
    text.iter().zip(stream).map(|(byte, key)| byte ^ key).collect()
}
