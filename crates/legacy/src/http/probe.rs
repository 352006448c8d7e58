//! Finds out what a token may do by trying it, since `whoami` need not say. Nothing of a user's is changed.

use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};
use tessera_accounts::Access;
use tessera_catalog::{Kind, RepositoryName};
use tessera_chunking::Sha256;
use tessera_hub::upstream::Creation;

use super::{HttpHub, wire};
use crate::trial::new_scratch;
use crate::{
    Absent, Credential, Error, LegacyHub, Listed, Object, Probe, Refusal, Repository, Result, Role,
    Write, is_scratch,
};

/// How often each of two tokens is tried before we conclude that the hub treats them differently.
///
/// That belief lasts, so it must not come from a hub that is denying requests at random. Whatever
/// share it denies, it refuses one token this often and admits the other as often less than once in
/// 16 million times.
const TRIES: usize = 12;

/// Whether `question` is answered with a yes on each of [`TRIES`] tries, which run at once.
async fn always<F: Future<Output = Result<bool>>>(question: impl Fn() -> F) -> Result<bool> {
    Ok(try_join_all((0..TRIES).map(|_| question())).await?.into_iter().all(|yes| yes))
}

/// What trying a token on one repository shows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Shown {
    Role(Role),
    /// It may read, and the repository takes nobody's uploads.
    Archived,
    /// As when the repository has been deleted.
    Nothing,
}

impl Shown {
    fn role(self) -> Option<Role> {
        if let Self::Role(role) = self { Some(role) } else { None }
    }
}

#[tessera_runtime::boxed]
impl HttpHub {
    /// Two repositories are enough to expose a token that is for only one. A private repository
    /// that is missing from the token's own listing is the likeliest to be refused, so it is tried too.
    pub(super) async fn probe_owner(
        &self,
        user: &Credential,
        owner: &str,
        also: Option<&RepositoryName>,
    ) -> Result<Probe> {
        let (mut shown, mut all) =
            futures::try_join!(self.owned(user, owner), self.owned(&Credential::Operator, owner))?;
        let stand_in = all.iter().map(|it| it.name.clone()).find(is_scratch);
        [&mut shown, &mut all].into_iter().for_each(|it| it.retain(|it| !is_scratch(&it.name)));
        let unshown = all.iter().find(|it| it.private && shown.iter().all(|own| own.id != it.id));
        let mut names = Vec::from_iter(shown.iter().take(2).chain(unshown).map(|it| &it.name));
        names.extend(also.filter(|also| !names.contains(also)));
        let tries = async {
            let roles = join_all(names.iter().map(|name| self.role_in(user, name))).await;
            // A repository in which the hub fails is passed over, unless the question is about it.
            let has_answer = roles.iter().any(|role| matches!(role, Ok(Shown::Role(_))));
            let roles = names.iter().zip(roles).map(|(name, role)| match role {
                Err(_) if has_answer && Some(*name) != also => Ok(Shown::Nothing),
                role => role,
            });
            roles.collect::<Result<Vec<_>>>()
        };
        let hidden = async {
            match shown.first() {
                Some(seen) if all.iter().all(|it| it.id != seen.id) => {
                    self.hidden(user, seen).await
                }
                _ => Ok(None),
            }
        };
        let (mut roles, hidden_from_operator) = futures::try_join!(tries, hidden)?;
        if let Some(name) = stand_in.as_ref().filter(|_| roles.iter().all(|it| it.role().is_none()))
            && self.ask_leave(user, name, Access::Write).await?
        {
            names.push(name);
            roles.push(Shown::Role(Role::Everywhere(Access::Write)));
        }
        let combine = |one, other| if one == other { one } else { Role::Limited };
        // Where only archived repositories answer, nothing shows a right to write.
        let at_least = roles.contains(&Shown::Archived).then_some(Role::Everywhere(Access::Read));
        let role = roles.iter().filter_map(|it| it.role()).reduce(combine).or(at_least);
        let access = |role| if let Role::Everywhere(access) = role { Some(access) } else { None };
        let tried = names.into_iter().zip(roles);
        let tried =
            tried.filter_map(|(name, role)| Some((name.clone(), access(role.role()?)))).collect();
        Ok(Probe { role, tried, hidden_from_operator, listed: [shown, all].concat() })
    }

    pub(super) async fn try_in_stand_in(
        &self,
        user: &Credential,
        owner: &str,
        may_stay: bool,
    ) -> Result<Option<Role>> {
        // A token may be for one kind alone. Only the last may stay, once the other has agreed.
        let first = self.try_in_new(user, (Kind::Dataset, owner), false).await;
        let agrees = matches!(first, Ok(None | Some(Role::Everywhere(Access::Write))));
        let second = self.try_in_new(user, (Kind::Model, owner), may_stay && agrees).await;
        // A hub that makes one kind and puts off the other will make that too, so it is asked again.
        let is_put_off = |it: &Result<_>| matches!(it, Err(Error::NotSent { reason }) if reason.starts_with("status 429"));
        if is_put_off(&first) && is_put_off(&second) {
            return Ok(None);
        }
        let (first, second) = (first?, second?);
        Ok(second.map(|role| if first.is_none_or(|it| it == role) { role } else { Role::Limited }))
    }

    async fn try_in_new(
        &self,
        user: &Credential,
        (kind, owner): (Kind, &str),
        may_stay: bool,
    ) -> Result<Option<Role>> {
        let name = RepositoryName::within(kind, &format!("{owner}/{}", new_scratch()));
        let Ok(name) = name else { return Ok(None) };
        let creation = Creation { private: Some(true), options: Default::default(), copy_of: None };
        match self.write(&Credential::Operator, &name, &Write::Create(creation)).await {
            Err(Error::Refused(_)) => return Ok(None),
            made => made?,
        };
        let shown = self.role_in(user, &name).await;
        if !(may_stay && matches!(shown, Ok(Shown::Role(Role::Everywhere(Access::Write))))) {
            self.write(&Credential::Operator, &name, &Write::Delete).await.ok();
        }
        match shown? {
            Shown::Nothing => Err(Error::unknown("it denies a repository that it has just made")),
            Shown::Archived => Ok(Some(Role::Everywhere(Access::Read))),
            Shown::Role(role) => Ok(Some(role)),
        }
    }

    async fn role_in(&self, user: &Credential, name: &RepositoryName) -> Result<Shown> {
        let Some(to_write) = self.refusal(user, name, Access::Write).await? else {
            return Ok(Shown::Role(Role::Everywhere(Access::Write)));
        };
        let role = match self.refusal(user, name, Access::Read).await? {
            None => {
                // A hub may answer 401 or 404 to a token that only reads, but so may one that is failing.
                let only_reads = match to_write.status {
                    403 if self.ask_leave(&Credential::Operator, name, Access::Write).await? => {
                        true
                    }
                    403 => return Ok(Shown::Archived),
                    _ => self.keeps_out(user, name, Access::Write).await?,
                };
                only_reads.then_some(Role::Everywhere(Access::Read))
            }
            Some(to_read) => {
                let is_limited = matches!(to_read.status, 401 | 403 | 404)
                    && self.keeps_out(user, name, Access::Read).await?;
                is_limited.then_some(Role::Limited)
            }
        };
        Ok(role.map_or(Shown::Nothing, Shown::Role))
    }

    /// Whether the hub keeps refusing the user what it allows the operator. An id is never reused, so a
    /// name that has the same one before and after those refusals had its repository throughout.
    async fn keeps_out(
        &self,
        user: &Credential,
        name: &RepositoryName,
        access: Access,
    ) -> Result<bool> {
        let incarnation = async || match self.describe(name).await {
            Err(Error::Refused(_)) => Ok(None),
            found => found.map(|found| Some(found.id)),
        };
        let (before, may) = (incarnation().await?, |who| self.ask_leave(who, name, access));
        Ok(before.is_some()
            && always(|| may(&Credential::Operator)).await?
            && always(|| may(user).map_ok(|may| !may)).await?
            && incarnation().await? == before)
    }

    pub(super) async fn ask_leave(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        access: Access,
    ) -> Result<bool> {
        Ok(self.refusal(credential, repository, access).await?.is_none())
    }

    pub(super) async fn refuses_writes(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
    ) -> Result<bool> {
        let refusal = self.refusal(credential, repository, Access::Write).await?;
        Ok(refusal.is_some_and(|refusal| refusal.status == 403))
    }

    /// Asks for leave to download or upload a made-up file, and makes no use of it.
    async fn refusal(
        &self,
        credential: &Credential,
        repository: &RepositoryName,
        access: Access,
    ) -> Result<Option<Refusal>> {
        let operation = if access == Access::Write { "upload" } else { "download" };
        let object = Object { sha256: Sha256::of(b"?"), size: 1 };
        let answers = self.batch(credential, repository, operation, &[object]).await;
        match answers.and_then(|mut answers| answers.remove(0)) {
            Ok(_) => Ok(None),
            // The hub has looked for the file, so it had let the caller in.
            Err(error) if access == Access::Read && error.absent() == Some(Absent::Object) => {
                Ok(None)
            }
            Err(Error::Refused(refusal)) => Ok(Some(refusal)),
            Err(error) => Err(error),
        }
    }

    /// The first page of each kind of an owner's repositories, with the private ones first.
    async fn owned(&self, credential: &Credential, owner: &str) -> Result<Vec<Repository>> {
        let pages = Kind::ALL.map(|kind| async move {
            match self.list_with_scratch(credential, kind, Some(owner), None).await {
                Err(Error::Refused(_) | Error::OperatorRejected) => Ok(Vec::new()),
                page => page.map(|page| page.items),
            }
        });
        let listed = try_join_all(pages).await?.into_iter().flatten();
        let mut owned = Vec::from_iter(listed.filter_map(|listed| match listed {
            Listed::Repository(found) if found.name.owner() == owner => Some(found),
            _ => None,
        }));
        owned.sort_by_key(|found| !found.private);
        Ok(owned)
    }

    /// The user sees one incarnation both before and after the operator fails to, so it was there.
    async fn hidden(&self, user: &Credential, seen: &Repository) -> Result<Option<RepositoryName>> {
        let sees = async |credential: &Credential| match self
            .get::<wire::Repository>(credential, self.api(&seen.name, &[]))
            .await
        {
            Err(error) if error.absent() == Some(Absent::Repository) => Ok(false),
            found => Ok::<_, Error>(found?.named(&seen.name)?.id == seen.id),
        };
        let is_hidden = seen.private
            && always(|| sees(&Credential::Operator).map_ok(|sees| !sees)).await?
            && always(|| sees(user)).await?;
        Ok(is_hidden.then(|| seen.name.clone()))
    }
}
