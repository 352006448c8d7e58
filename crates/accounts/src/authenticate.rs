//! Authenticates a token as a caller, usually from a cache and without reading metadata.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tessera_chunking::Sha256;
use tessera_runtime::{Stopwatch, Timestamp};
use tokio::time::Instant;

use crate::caller::{Member, Who};
use crate::limited_members::Limited;
use crate::pending_revocations::TokenCheck;
use crate::{Accounts, Caller, Result, Token, TokenId};

/// For how long a node may go on trusting a token that was revoked through another node.
pub const REVOCATION_DELAY: Duration = Duration::from_secs(2);

const RECENT_TOKENS: usize = 50_000;
const BEGUN_TOKENS: usize = 1000;

/// A cache of the tokens that were valid a moment ago. Unknown ones are not kept: a new token works at once.
pub(crate) struct Recent {
    /// Each member, with when the reading of it began.
    pub(crate) members: Cache<TokenId, (Arc<Member>, Stopwatch)>,
    /// The same for tokens without a record, each of which may use one repository.
    pub(crate) provisional: Cache<TokenId, (Arc<Member>, Stopwatch)>,
    /// The same for tokens whose accounts have yet to be read.
    begun: Cache<TokenId, (Token, Stopwatch)>,
    /// Counts the changes made through this node, so that a read which overlaps one is not kept.
    pub(crate) changes: AtomicU64,
    /// When the last of them was: for each token, and for all.
    changed_at: Cache<TokenId, Instant>,
    all_changed_at: Mutex<Option<Instant>>,
    pub(crate) heard: Cache<TokenId, TokenCheck>,
    /// The limits that may be unsettled, by whether they were read after the last older node had gone.
    pub(crate) limited: tessera_runtime::Loader<bool, Arc<[Limited]>>,
}

impl Default for Recent {
    fn default() -> Self {
        Self {
            members: Cache::new(RECENT_TOKENS),
            provisional: Cache::new(RECENT_TOKENS),
            begun: Cache::new(BEGUN_TOKENS),
            changes: AtomicU64::new(0),
            changed_at: Cache::new(RECENT_TOKENS),
            all_changed_at: Mutex::default(),
            heard: Cache::new(RECENT_TOKENS),
            limited: Cache::new(BEGUN_TOKENS).into(),
        }
    }
}

impl Recent {
    pub(crate) fn forget(&self, id: TokenId) {
        self.changes.fetch_add(1, Ordering::SeqCst);
        self.changed_at.insert(id, Instant::now());
        self.members.remove(&id);
        self.provisional.remove(&id);
        self.begun.remove(&id);
    }

    pub(crate) fn forget_all(&self) {
        self.changes.fetch_add(1, Ordering::SeqCst);
        *self.all_changed_at.lock() = Some(Instant::now());
        self.members.clear();
        self.provisional.clear();
        self.begun.clear();
    }
}

#[tessera_runtime::boxed]
impl Accounts {
    /// Who holds this token: `None` if it is unknown, revoked or expired.
    pub async fn authenticate(&self, secret: &str) -> Result<Option<Caller>> {
        let hash = Sha256::of(secret.as_bytes());
        if let Some(operator) = self.holder(secret, hash, None) {
            return Ok(Some(operator));
        }
        Ok(self.holder(secret, hash, self.member(TokenId::of(hash)).await?))
    }

    /// Makes the first of the two reads of [`Self::authenticate`], which then need not. Returns the token's
    /// record if it is valid. No right may rest on that alone.
    pub async fn begin_authenticating(&self, secret: &str) -> Result<Option<Token>> {
        if let Some(caller) = self.authenticate_from_memory(secret) {
            return Ok(caller.token().cloned());
        }
        let hash = Sha256::of(secret.as_bytes());
        let (id, changes) = (TokenId::of(hash), self.recent.changes.load(Ordering::SeqCst));
        let Some(begun) = self.valid_token(id).await?.filter(|(token, _)| token.hash == hash)
        else {
            return Ok(None);
        };
        self.recent.begun.insert(id, begun.clone());
        if self.recent.changes.load(Ordering::SeqCst) != changes {
            self.recent.begun.remove(&id);
        }
        Ok(Some(begun.0))
    }

    /// Like [`Self::authenticate`], but also `None` if that would take a read.
    pub fn authenticate_from_memory(&self, secret: &str) -> Option<Caller> {
        let hash = Sha256::of(secret.as_bytes());
        let member = self.recent_member(TokenId::of(hash)).filter(|it| it.token.is_valid());
        self.holder(secret, hash, member)
    }

    /// A token's record as it was at some time. No right may rest on it.
    pub async fn glance_at_token(&self, id: TokenId) -> Result<Option<Token>> {
        match self.recent_member(id) {
            Some(member) => Ok(Some(member.token.clone())),
            None => Ok(self.metadata.glance().get(&self.token_key(id)).await?.map(|it| it.value)),
        }
    }

    /// Only hashes are compared, so timing says nothing about a token's text.
    fn holder(&self, secret: &str, hash: Sha256, member: Option<Arc<Member>>) -> Option<Caller> {
        let id = TokenId::of(hash);
        let who = if self.operators.contains(&hash) {
            Some(Who::Operator(id))
        } else if self.legacy_operator == Some(hash) {
            Some(Who::LegacyOperator(id))
        } else {
            member.filter(|member| member.token.hash == hash).map(Who::User)
        };
        who.map(|who| Caller { who, secret: Some(secret.into()) })
    }

    /// The present rights of a token that was shown earlier: `None` if it has ended since.
    /// An id proves nothing, so it must come from something that we signed.
    pub async fn caller(&self, id: TokenId) -> Result<Option<Caller>> {
        let who = if id == TokenId::ANONYMOUS {
            Some(Who::Anonymous { has_bad_token: false, spare_token: None })
        } else if self.operators.iter().any(|hash| TokenId::of(*hash) == id) {
            Some(Who::Operator(id))
        } else if self.legacy_operator.map(TokenId::of) == Some(id) {
            Some(Who::LegacyOperator(id))
        } else {
            self.member(id).await?.map(Who::User)
        };
        Ok(who.map(|who| Caller { who, secret: None }))
    }

    /// Whether a caller who was authenticated earlier is sure to be given the same rights now.
    pub fn is_current(&self, caller: &Caller) -> bool {
        self.trusted_for(caller).is_some()
    }

    /// For how much longer [`Self::is_current`] will say so, unless something changes through this node.
    pub fn trusted_for(&self, caller: &Caller) -> Option<Duration> {
        let Who::User(member) = &caller.who else { return Some(Duration::MAX) };
        let Recent { members, provisional, .. } = &*self.recent;
        let recent = if caller.is_provisional() { provisional } else { members };
        let (recent, read_at) = recent.get(&member.token.id())?;
        let expires_in =
            |at: Timestamp| Duration::from_millis(at.0.saturating_sub(Timestamp::now().0));
        let left = REVOCATION_DELAY.saturating_sub(read_at.elapsed());
        let left = left.min(member.token.scope.expires.map_or(left, expires_in));
        (Arc::ptr_eq(&recent, member) && member.token.is_valid() && !left.is_zero()).then_some(left)
    }

    /// Whether a token's rights may have changed through this node `within` this time.
    pub fn has_changed(&self, id: TokenId, within: Duration) -> bool {
        let times = [self.recent.changed_at.get(&id), *self.recent.all_changed_at.lock()];
        times.into_iter().flatten().any(|at| at.elapsed() <= within)
    }

    /// Makes the next request with this token read its record, which another node may have changed.
    pub fn read_again(&self, id: TokenId) {
        self.recent.forget(id);
    }

    fn recent_member(&self, id: TokenId) -> Option<Arc<Member>> {
        let (member, read_at) = self.recent.members.get(&id)?;
        (read_at.elapsed() < REVOCATION_DELAY).then_some(member)
    }

    /// A token's record if it is valid, with when the reading of it began.
    async fn valid_token(&self, id: TokenId) -> Result<Option<(Token, Stopwatch)>> {
        if let Some((_, (token, read_at))) = self.recent.begun.remove(&id)
            && read_at.elapsed() < REVOCATION_DELAY / 2
            && token.is_valid()
        {
            return Ok(Some((token, read_at)));
        }
        let read_at = Stopwatch::start();
        Ok(self.token_as_heard(id).await?.filter(Token::is_valid).map(|token| (token, read_at)))
    }

    async fn member(&self, id: TokenId) -> Result<Option<Arc<Member>>> {
        if let Some(member) = self.recent_member(id) {
            return Ok(member.token.is_valid().then_some(member));
        }
        let changes = self.recent.changes.load(Ordering::SeqCst);
        let Some((token, read_at)) = self.valid_token(id).await? else { return Ok(None) };
        let (account, rulings) = self.account_and_rulings(&token.user).await?;
        let member = Arc::new(Member::new(token, account, &rulings));
        self.recent.members.insert(id, (member.clone(), read_at));
        if self.recent.changes.load(Ordering::SeqCst) != changes {
            self.recent.members.remove(&id);
        }
        Ok(Some(member))
    }
}
