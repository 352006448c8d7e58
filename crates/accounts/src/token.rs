//! Tokens: made here, or adopted from the legacy hub. Only their hashes are stored.
//!
//! A token's record is never deleted, so that neither a late write nor a second adoption can
//! bring a revoked token back.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Outcome, Partition, Record};
use tessera_runtime::{Timestamp, fault, random};

use crate::token_limits::TokenCeiling;
use crate::{Accounts, Adoption, Error, MAX_ATTEMPTS, Result, RightsAccuracy, Scope};

const TOKENS_ON_A_PAGE: usize = 256;

/// Names a token without granting anything: the first eight bytes of its hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenId(pub [u8; 8]);

impl TokenId {
    /// Stands for everyone who has no token.
    pub const ANONYMOUS: Self = Self([0; 8]);

    /// The id of the token with this hash.
    pub fn of(hash: Sha256) -> Self {
        Self(*hash.0.first_chunk().expect("a hash is longer than an id"))
    }

    /// Where its record is.
    pub fn partition(self, metadata: &Metadata) -> Partition {
        metadata.partition_of(&self.0)
    }
}

impl AsRef<[u8]> for TokenId {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for TokenId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut bytes = [0; 8];
        hex::decode_to_slice(text, &mut bytes).map_err(|_| Error::InvalidTokenId)?;
        Ok(Self(bytes))
    }
}

/// All that is stored of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// The SHA-256 of its text.
    pub hash: Sha256,
    /// For whom it acts.
    pub user: String,
    /// How much of that user's rights it has.
    pub scope: Scope,
    /// When it was made or first seen.
    pub created_at: Timestamp,
    /// Revocation is final.
    pub revoked: bool,
    /// Present if the legacy hub issued it.
    pub adoption: Option<Adoption>,
}

impl Record for Token {
    // A token's trial is recorded before its repository ceases to await it.
    const TABLE: &'static str = tessera_metadata::table!("token", ByKey, copied_last = 60);
}

impl Token {
    /// Its id.
    pub fn id(&self) -> TokenId {
        TokenId::of(self.hash)
    }

    /// Whether the legacy hub allows it less than its scope says, in some way that we do not know.
    pub fn has_unknown_limits(&self) -> bool {
        self.adoption.as_ref().is_some_and(|adoption| adoption.extent == RightsAccuracy::Unknown)
    }

    /// Whether it has this name only since another account of the legacy hub gave it up.
    pub fn is_namesake_of(&self, name: &str) -> bool {
        self.adoption.as_ref().is_some_and(|adoption| adoption.namesakes.contains_key(name))
    }

    /// Whether presenting it now would work.
    pub fn is_valid(&self) -> bool {
        !self.revoked
            && self.adoption.as_ref().is_none_or(|adoption| !adoption.disowned)
            && self.scope.expires.is_none_or(|expires| Timestamp::now() < expires)
    }
}

#[tessera_runtime::boxed]
impl Accounts {
    /// Makes a token, and its user if need be. This is the only time that its text is known.
    pub async fn create_token(&self, user: &str, scope: Scope) -> Result<(TokenId, String)> {
        // The npm client and llama.cpp send a token only if it is `hf_` and then letters and digits.
        let secret = format!("hf_tsr{}", hex::encode(random::<[u8; 20]>()));
        Ok((self.create_with_hash(user, scope, Sha256::of(secret.as_bytes())).await?, secret))
    }

    pub(crate) async fn create_with_hash(
        &self,
        user: &str,
        scope: Scope,
        hash: Sha256,
    ) -> Result<TokenId> {
        self.create_user(user).await?;
        let token = Token {
            hash,
            user: user.to_owned(),
            scope,
            created_at: Timestamp::now(),
            revoked: false,
            adoption: None,
        };
        let stored =
            self.change_token(token.id(), |old| old.or_else(|| Some(token.clone()))).await?;
        // Another token has the same id: once in 2^64 divided by their number.
        if stored.as_ref() != Some(&token) {
            return Err(Error::Contended);
        }
        Ok(token.id())
    }

    /// Ends a token and all that was signed for it: at once on this node, and within
    /// [`REVOCATION_DELAY`](crate::REVOCATION_DELAY) on the others.
    pub async fn revoke(&self, id: TokenId) -> Result<()> {
        let revoked = self.change_token(id, |old| Some(Token { revoked: true, ..old? })).await?;
        revoked.map(drop).ok_or(Error::TokenNotFound(id))
    }

    /// Revokes a token that may have no record yet, so that it can never be adopted.
    pub async fn revoke_hash(&self, hash: Sha256, user: &str) -> Result<()> {
        let unknown = || Token {
            hash,
            user: user.to_owned(),
            scope: Scope::everything(),
            created_at: Timestamp::now(),
            revoked: true,
            adoption: None,
        };
        let revoke = |old: Option<_>| Some(Token { revoked: true, ..old.unwrap_or_else(unknown) });
        self.change_token(TokenId::of(hash), revoke).await.map(drop)
    }

    /// One token's record, valid or not, with no more rights than the operator has left it.
    pub async fn token(&self, id: TokenId) -> Result<Option<Token>> {
        let keys = (self.token_key(id), self.ceiling_key(id));
        let (Some(token), ceiling) = self.metadata.get_together(keys).await? else {
            return Ok(None);
        };
        let mut token = token.value;
        ceiling.inspect(|ceiling| ceiling.value.apply_to(&mut token));
        Ok(Some(token))
    }

    /// [`Self::token`] for each of `ids`, in two reads of each partition.
    pub async fn tokens_of(&self, ids: &[TokenId]) -> Result<Vec<Option<Token>>> {
        let keys = Vec::from_iter(ids.iter().map(|id| self.token_key(*id)));
        let found = self.metadata.get_many(&keys).await?;
        let mut tokens = Vec::from_iter(found.into_iter().map(|it| it.map(|it| it.value)));
        // They are read last, since a ceiling is written before a record that relies on it.
        let keys = Vec::from_iter(ids.iter().map(|id| self.ceiling_key(*id)));
        for (token, ceiling) in tokens.iter_mut().zip(self.metadata.get_many(&keys).await?) {
            if let (Some(token), Some(ceiling)) = (token, ceiling) {
                ceiling.value.apply_to(token);
            }
        }
        Ok(tokens)
    }

    /// Every token, valid or not, by user and age. This reads every partition, so it is for
    /// operators.
    pub async fn tokens(&self) -> Result<Vec<Token>> {
        let mut tokens: Vec<_> = (self.metadata.scan_table::<Token>())
            .map_ok(|(_, found)| found.value)
            .try_collect()
            .await?;
        let ceilings: BTreeMap<_, _> = (self.metadata.scan_table::<TokenCeiling>())
            .map_ok(|(key, found)| (key, found.value))
            .try_collect()
            .await?;
        for token in &mut tokens {
            ceilings.get(&self.ceiling_key(token.id())).inspect(|it| it.apply_to(token));
        }
        tokens.sort_by_cached_key(|token| (token.user.clone(), token.created_at));
        Ok(tokens)
    }

    /// The same in no order, and with little memory however many there are.
    pub fn scan_tokens(&self) -> BoxStream<'_, Result<Token>> {
        let records = self.metadata.scan_table::<Token>().map_ok(|(_, found)| found.value);
        let pages = records.try_chunks(TOKENS_ON_A_PAGE).map_err(|error| Error::from(error.1));
        let with_ceilings = move |mut tokens: Vec<Token>| async move {
            let keys = Vec::from_iter(tokens.iter().map(|it| self.ceiling_key(it.id())));
            for (token, ceiling) in tokens.iter_mut().zip(self.metadata.get_many(&keys).await?) {
                ceiling.inspect(|it| it.value.apply_to(token));
            }
            Result::Ok(stream::iter(tokens).map(Ok))
        };
        pages.and_then(with_ceilings).try_flatten().boxed()
    }

    /// Stores and returns what `change` makes of the record. `None` stores nothing.
    pub(crate) async fn change_token(
        &self,
        id: TokenId,
        change: impl Fn(Option<Token>) -> Option<Token>,
    ) -> Result<Option<Token>> {
        let key = self.token_key(id);
        for _ in 0..MAX_ATTEMPTS {
            let seen = self.metadata.get(&key).await?;
            let (old, version) = seen.map(|seen| (seen.value, seen.version)).unzip();
            let Some(new) = change(old.clone()) else { return Ok(None) };
            fault::gate("token-before-storing").await;
            let done = if old.as_ref() == Some(&new) {
                Ok(true)
            } else {
                self.metadata.put_if(&key, version, &new).await.map(Outcome::is_committed)
            };
            self.recent.forget(id);
            if done? {
                return Ok(Some(new));
            }
        }
        Err(Error::Contended)
    }

    pub(crate) fn token_key(&self, id: TokenId) -> Key<Token> {
        Key::new(id.partition(&self.metadata)).with(id)
    }
}
