//! From a token to a caller, usually without a read.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use quick_cache::sync::Cache;
use tessera_chunking::Sha256;
use tessera_runtime::{Stopwatch, Timestamp};

use crate::caller::{Member, Who};
use crate::heard::Heard;
use crate::{Accounts, Caller, Result, TokenId, Vouched};

/// For how long a node may go on trusting a token that was revoked through another node.
pub const REVOCATION_DELAY: Duration = Duration::from_secs(2);

const RECENT_TOKENS: usize = 50_000;

/// Tokens that were valid a moment ago. Unknown ones are not kept: a new token works at once.
pub(crate) struct Recent {
    /// Each member, with when the reading of it began.
    members: Cache<TokenId, (Arc<Member>, Stopwatch)>,
    /// The same for tokens of which only that was asked, with when each expires.
    unended: Cache<TokenId, (Option<Timestamp>, Stopwatch)>,
    /// Counts the changes made through this node, so that a read which overlaps one is not kept.
    changes: AtomicU64,
    pub(crate) heard: Cache<TokenId, Heard>,
}

impl Default for Recent {
    fn default() -> Self {
        Self {
            members: Cache::new(RECENT_TOKENS),
            unended: Cache::new(RECENT_TOKENS),
            changes: AtomicU64::new(0),
            heard: Cache::new(RECENT_TOKENS),
        }
    }
}

impl Recent {
    pub(crate) fn forget(&self, id: TokenId) {
        self.changes.fetch_add(1, Ordering::SeqCst);
        self.members.remove(&id);
        self.unended.remove(&id);
    }

    pub(crate) fn forget_all(&self) {
        self.changes.fetch_add(1, Ordering::SeqCst);
        self.members.clear();
    }
}

impl Accounts {
    /// Who holds this token: `None` if it is unknown, revoked or expired.
    pub async fn authenticate(&self, secret: &str) -> Result<Option<Caller>> {
        // Only hashes are compared, so timing says nothing about a token's text.
        let hash = Sha256::of(secret.as_bytes());
        let id = TokenId::of(hash);
        let who = if self.operators.contains(&hash) {
            Some(Who::Operator(id))
        } else if self.legacy_operator == Some(hash) {
            Some(Who::LegacyOperator(id))
        } else {
            self.member(id).await?.filter(|member| member.token.hash == hash).map(Who::User)
        };
        Ok(who.map(|who| Caller { who, secret: Some(secret.into()) }))
    }

    /// The present rights of a token that was shown earlier: `None` if it has ended since.
    /// An id proves nothing, so it must come from something that we signed.
    pub async fn caller(&self, id: TokenId) -> Result<Option<Caller>> {
        let who = if id == TokenId::ANONYMOUS {
            Some(Who::Anonymous { has_bad_token: false })
        } else if self.operators.iter().any(|hash| TokenId::of(*hash) == id) {
            Some(Who::Operator(id))
        } else if self.legacy_operator.map(TokenId::of) == Some(id) {
            Some(Who::LegacyOperator(id))
        } else {
            self.member(id).await?.map(Who::User)
        };
        Ok(who.map(|who| Caller { who, secret: None }))
    }

    /// Whether a token's record says that it has been revoked or has expired. This takes one read in
    /// each [`REVOCATION_DELAY`], and none while the token is being shown to this node.
    pub async fn has_ended(&self, id: TokenId) -> Result<bool> {
        let Recent { members, unended, changes, .. } = &*self.recent;
        let shown = members.get(&id).map(|(member, at)| (member.token.scope.expires, at));
        let mut known = shown.into_iter().chain(unended.get(&id));
        if let Some((expires, _)) = known.find(|(_, at)| at.elapsed() < REVOCATION_DELAY) {
            return Ok(expires.is_some_and(|expires| expires <= Timestamp::now()));
        }
        let (changes_before, read_at) = (changes.load(Ordering::SeqCst), Stopwatch::start());
        let token = self.token_as_heard(id).await?;
        if token.as_ref().is_some_and(|token| !token.is_valid()) {
            return Ok(true);
        }
        unended.insert(id, (token.and_then(|token| token.scope.expires), read_at));
        if changes.load(Ordering::SeqCst) != changes_before {
            unended.remove(&id);
        }
        Ok(false)
    }

    /// The holder of a legacy token that there is no room to store, which has no rights unless the hub
    /// confirms them. It is remembered as briefly as any other. `None` if the token has a record after all.
    pub async fn unrecorded_caller(
        &self,
        secret: &str,
        vouched: &Vouched,
    ) -> Result<Option<Caller>> {
        assert!(vouched.is_limited, "it has not been tried");
        let (hash, read_at) = (Sha256::of(secret.as_bytes()), Stopwatch::start());
        if self.token(TokenId::of(hash)).await?.is_some() {
            return Ok(None);
        }
        let token = vouched.applied_to(hash, None, vouched.names().map(str::to_owned).collect());
        let (account, mut rulings) = self.account_and_rulings(&token.user).await?;
        rulings.inherit(&self.limits_to_follow(vouched).await?, false);
        let mut member = Member::new(token, account, &rulings);
        member.is_recorded = false;
        let member = Arc::new(member);
        self.recent.members.insert(TokenId::of(hash), (member.clone(), read_at));
        Ok(Some(Caller { who: Who::User(member), secret: Some(secret.into()) }))
    }

    /// Whether a caller who was authenticated earlier is sure to be given the same rights now.
    pub fn is_current(&self, caller: &Caller) -> bool {
        let Who::User(member) = &caller.who else { return true };
        self.recent.members.get(&member.token.id()).is_some_and(|(recent, read_at)| {
            Arc::ptr_eq(&recent, member)
                && read_at.elapsed() < REVOCATION_DELAY
                && member.token.is_valid()
        })
    }

    /// Has the next request with this token read its record, which another node may have changed.
    pub fn read_again(&self, id: TokenId) {
        self.recent.forget(id);
    }

    async fn member(&self, id: TokenId) -> Result<Option<Arc<Member>>> {
        if let Some((member, read_at)) = self.recent.members.get(&id)
            && read_at.elapsed() < REVOCATION_DELAY
        {
            return Ok(member.token.is_valid().then_some(member));
        }
        let (changes, read_at) = (self.recent.changes.load(Ordering::SeqCst), Stopwatch::start());
        let Some(token) = self.token_as_heard(id).await?.filter(|token| token.is_valid()) else {
            return Ok(None);
        };
        let (account, rulings) = self.account_and_rulings(&token.user).await?;
        let member = Arc::new(Member::new(token, account, &rulings));
        self.recent.members.insert(id, (member.clone(), read_at));
        if self.recent.changes.load(Ordering::SeqCst) != changes {
            self.recent.members.remove(&id);
        }
        Ok(Some(member))
    }
}
