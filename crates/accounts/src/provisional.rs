//! Callers whose legacy token has no record yet.
//!
//! Invariant: a provisional caller may only use one repository that came from the legacy hub, and only
//! if the operator has set no limit on them. It is trusted for [`REVOCATION_DELAY`], like any other.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::FutureExt;
use tessera_chunking::Sha256;
use tessera_runtime::Stopwatch;

use crate::caller::{Member, TokenStatus, Who};
use crate::role_overrides::RoleOverrides;
use crate::{
    Access, Account, Accounts, Caller, MAX_ATTEMPTS, REVOCATION_DELAY, ReportedRights, Result,
    TokenId,
};

#[tessera_runtime::boxed]
impl Accounts {
    /// The holder of a token of which the legacy hub has `stated` this, and to which it has given this
    /// access in `repository`, since `asked_at`. `None` if the token has a record after all, or no role there.
    ///
    /// Other requests share an admission as soon as it is made, so it waits for a yes from `may_admit`.
    /// That runs while the records are read.
    pub async fn admit_provisionally(
        &self,
        secret: &str,
        mut stated: ReportedRights,
        (repository, access): (&str, Access),
        asked_at: Stopwatch,
        may_admit: impl Future<Output = bool> + Send,
    ) -> Result<Option<Caller>> {
        let hash = Sha256::of(secret.as_bytes());
        // A stated scope would override the doubt about a limited token.
        if stated.is_limited || stated.access.is_some_and(|most| most < access) {
            return Ok(None);
        }
        (stated.access, stated.limits) = (Some(access), vec![repository.parse()?]);
        let owner = repository.split('/').nth(1).unwrap_or_default();
        let (id, recent) = (TokenId::of(hash), &self.recent);
        let may_admit = may_admit.shared();
        for _ in 0..MAX_ATTEMPTS {
            let changes = recent.changes.load(Ordering::SeqCst);
            let member = self.member_without_record(hash, &stated, TokenStatus::Provisional);
            let (member, is_allowed) = futures::join!(member, may_admit.clone());
            let Some(member) = member?.filter(|_| is_allowed) else { break };
            if member.token.access_under(owner) < Some(access) {
                break;
            }
            recent.provisional.insert(id, (member.clone(), asked_at));
            if recent.changes.load(Ordering::SeqCst) == changes {
                return Ok(Some(Caller { who: Who::User(member), secret: Some(secret.into()) }));
            }
            recent.provisional.remove(&id);
        }
        Ok(None)
    }

    /// The caller that [`Self::admit_provisionally`] gave for this repository a moment ago.
    pub fn provisional_caller(
        &self,
        secret: &str,
        repository: &str,
        access: Access,
    ) -> Option<Caller> {
        let hash = Sha256::of(secret.as_bytes());
        let (member, asked_at) = self.recent.provisional.get(&TokenId::of(hash))?;
        let fits = asked_at.elapsed() < REVOCATION_DELAY
            && member.token.hash == hash
            && member.token.scope.access >= access
            && member.token.scope.limits.iter().any(|it| it.to_string() == repository);
        fits.then(|| Caller { who: Who::User(member), secret: Some(secret.into()) })
    }

    /// Whether a token was admitted without a record a moment ago, to whichever repository.
    pub fn seems_provisional(&self, id: TokenId) -> bool {
        self.recent.provisional.get(&id).is_some_and(|(_, at)| at.elapsed() < REVOCATION_DELAY)
    }

    /// The holder of a legacy token that there is no room to store, which has no rights unless the hub
    /// confirms them. It is remembered as briefly as any other. `None` if the token has a record after all.
    pub async fn unrecorded_caller(
        &self,
        secret: &str,
        vouched: &ReportedRights,
    ) -> Result<Option<Caller>> {
        assert!(vouched.is_limited, "it has not been tried");
        let (hash, read_at) = (Sha256::of(secret.as_bytes()), Stopwatch::start());
        let member = self.member_without_record(hash, vouched, TokenStatus::NoRoom).await?;
        Ok(member.map(|member| {
            self.recent.members.insert(TokenId::of(hash), (member.clone(), read_at));
            Caller { who: Who::User(member), secret: Some(secret.into()) }
        }))
    }

    /// It shares no name with an account of ours, since only a record could reserve one.
    async fn member_without_record(
        &self,
        hash: Sha256,
        vouched: &ReportedRights,
        standing: TokenStatus,
    ) -> Result<Option<Arc<Member>>> {
        let id = TokenId::of(hash);
        let own = async {
            Ok(self.metadata.get_together((self.token_key(id), self.ceiling_key(id))).await?)
        };
        let ((record, ceiling), (account, rulings)) =
            futures::try_join!(own, self.account_and_rulings(&vouched.user))?;
        // What the operator has said of the token, or of its user's roles, is left to an examination.
        let has_operator_spoken = ceiling.is_some()
            || rulings != RoleOverrides::default()
            || matches!(&account, Some(Account::User { roles, .. }) if roles.iter().next().is_some());
        if record.is_some() || has_operator_spoken && standing == TokenStatus::Provisional {
            return Ok(None);
        }
        let token = vouched.applied_to(hash, None, vouched.names().map(str::to_owned).collect());
        let mut member = Member::new(token, account, &rulings);
        member.standing = standing;
        Ok(Some(Arc::new(member)))
    }
}
