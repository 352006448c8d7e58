//! S3's access keys. Each is a token that has no text, so it is limited and revoked as one.
//!
//! A signature can be checked only with the secret itself. That is derived, and never stored.

use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Record};
use tessera_runtime::{Timestamp, random};

use crate::{Accounts, Error, Result, Scope, Signer, Token, TokenId};

const ID_PREFIX: &str = "TSRA";

/// The limits of a key that a restored store lacks. If another server issued it, it will be adopted again.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct KeyCeiling(Option<Scope>);

impl Record for KeyCeiling {
    const TABLE: &'static str = tessera_metadata::table!("key-ceiling", ByKey);
}

impl TokenId {
    /// How S3 clients name the key that has this id.
    pub fn access_key_id(self) -> String {
        format!("{ID_PREFIX}{}", hex::encode_upper(self.0))
    }

    /// The inverse of [`Self::access_key_id`].
    pub fn of_access_key(text: &str) -> Result<Self> {
        let id = text.strip_prefix(ID_PREFIX).and_then(|digits| digits.parse().ok());
        id.ok_or(Error::InvalidKeyId)
    }
}

impl Token {
    /// Whether it is an access key. Its hash is then its id and zeros, which no text has.
    pub fn is_access_key(&self) -> bool {
        self.hash.0[size_of::<TokenId>()..] == [0; 24]
    }
}

fn without_text(mut hash: Sha256) -> Sha256 {
    hash.0[size_of::<TokenId>()..].fill(0);
    hash
}

impl Signer {
    /// The secret of the access key with this id.
    pub fn secret_access_key(&self, id: TokenId) -> String {
        hex::encode(&self.derive_key(&format!("secret of access key {id}"))[..20])
    }
}

#[tessera_runtime::boxed]
impl Accounts {
    /// Makes an access key, and its user if need be.
    pub async fn create_access_key(&self, user: &str, scope: Scope) -> Result<TokenId> {
        self.create_with_hash(user, scope, without_text(Sha256(random()))).await
    }

    /// The token of a key that another server issued. It is made once, so a revocation or a limit lasts.
    pub async fn adopt_access_key(&self, user: &str, access_key_id: &str) -> Result<TokenId> {
        let hash = without_text(Sha256::of(format!("{user}/{access_key_id}").as_bytes()));
        if let Some(token) = self.token(TokenId::of(hash)).await? {
            return Ok(token.id());
        }
        let ceiling = self.metadata.get(&self.key_ceiling(TokenId::of(hash))).await?;
        let scope = ceiling.and_then(|it| it.value.0).unwrap_or_else(Scope::everything);
        self.create_with_hash(user, scope, hash).await
    }

    /// Repeats a limit in a store that is being restored, whether or not that has the key.
    pub async fn limit_access_key_again(&self, id: TokenId, most: &Scope) -> Result<()> {
        let limit =
            |old: Option<Token>| old.map(|key| Token { scope: common(&key.scope, most), ..key });
        if self.change_token(id, limit).await?.is_some() {
            return Ok(());
        }
        let lower = |it: &mut KeyCeiling| it.0 = Some(common(it.0.as_ref().unwrap_or(most), most));
        self.change_ceiling(&self.key_ceiling(id), lower).await
    }

    fn key_ceiling(&self, id: TokenId) -> Key<KeyCeiling> {
        Key::new(id.partition(&self.metadata)).with(id)
    }

    /// Takes from an access key whatever `most` lacks.
    pub async fn limit_access_key(&self, id: TokenId, most: &Scope) -> Result<Token> {
        let limit = |old: Option<Token>| {
            let key = old.filter(Token::is_access_key)?;
            Some(key.clone().limited_to(most).unwrap_or(key))
        };
        let key = self.change_token(id, limit).await?;
        key.ok_or_else(|| Error::KeyNotFound(id.access_key_id()))?.limited_to(most)
    }
}

impl Token {
    /// This access key with no more than these rights. Fails if they reach where it does not.
    pub fn limited_to(mut self, most: &Scope) -> Result<Self> {
        let scope = &mut self.scope;
        if !scope.limits.is_empty() && !most.limits.iter().all(|it| scope.limits.contains(it)) {
            return Err(Error::WiderThanKey);
        }
        scope.access = scope.access.min(most.access);
        scope.expires = scope.expires.into_iter().chain(most.expires).min();
        if !most.limits.is_empty() {
            scope.limits.clone_from(&most.limits);
        }
        Ok(self)
    }
}

/// What both of two keys' scopes allow.
fn common(one: &Scope, other: &Scope) -> Scope {
    let mut limits = if other.limits.is_empty() { &one.limits } else { &other.limits }.clone();
    limits.retain(|it| one.limits.is_empty() || one.limits.contains(it));
    // No limits would mean every bucket.
    let no_bucket = (limits.is_empty() && !one.limits.is_empty()).then_some(Timestamp(0));
    let expires = [one.expires, other.expires, no_bucket].into_iter().flatten().min();
    Scope { access: one.access.min(other.access), limits, expires }
}
