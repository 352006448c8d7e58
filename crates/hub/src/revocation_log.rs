//! The log of rights that were taken away, which is kept in the cells so that no restore gives them back.
//!
//! Rights are revoked first, then the entry's name is noted in their partition, and then it is logged. A
//! backup copies the note no later than the rights. So a store that has the note has the revocation, or
//! whatever replaced it, and a restore repeats exactly the entries whose notes it lacks.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Account, Accounts, Error as AccountsError, Grant, Limit, Scope};
use tessera_accounts::{ReportedRights, TokenId};
use tessera_catalog::{Catalog, Repository};
use tessera_chunking::Sha256;
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_objects::{DurableLog, Markers};
use tessera_runtime::Timestamp;
use tessera_store::{Error as StoreError, RepositoryId, Store};

use crate::{Error, Result, hold};

/// Something that takes rights away. Repeating it gives no right that the operator has not stated.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Revocation {
    /// An access key was left with this scope.
    Key { id: TokenId, most: Scope },
    /// A user was made a reader in an organisation, or removed from it.
    Role { organisation: String, user: String, most: Option<Access> },
    /// The operator stated limits of a legacy token: where it may only read, or may work at all.
    Token { id: TokenId, reads_only: bool, reads_only_in: Vec<String>, limits: Vec<Limit> },
    /// These tokens' grants in a repository were lowered.
    Grants { repository: RepositoryId, most: Vec<(TokenId, Option<Access>)> },
    /// A repository was made private.
    Hidden(RepositoryId),
}

/// Says that this store has made the revocation in one entry.
#[derive(Serialize, Deserialize)]
struct Made;

impl Record for Made {
    const TABLE: &'static str = "narrowing-made";
    const REPEATABLE: bool = true;
}

/// The log of revocations in this store's cells.
pub struct RevokedRightsLog<'a>(pub &'a Store);

impl RevokedRightsLog<'_> {
    /// Logs a revocation that has been made, in every cell that takes the entry. One must.
    pub async fn add(&self, narrowing: &Revocation) -> Result<()> {
        let partition = narrowing.partition(self.0.metadata());
        let text = serde_json::to_string(narrowing).expect("a narrowing serializes");
        let (epoch, now) = (self.0.objects().owner().epoch, Timestamp::now().0);
        let name = format!("{epoch:020}-{now:020}-{}-{}", partition.0, Sha256::of(text.as_bytes()));
        let key = Key::new(partition).with(&name);
        hold(|| self.note(&key))
            .await
            .map_err(|error| Error::NarrowingUnlogged(error.to_string()))?;
        self.log().add(&name, &text).await.map_err(Error::NarrowingUnlogged)
    }

    /// Repeats, oldest first, the revocations that a store which is being restored lacks. Returns how many.
    pub async fn replay(&self, accounts: &Accounts, catalog: &Catalog) -> Result<usize> {
        let (parts, mut repeated) = (self.log().parts(), 0);
        let mut entries = BTreeMap::<String, Vec<&Markers>>::new();
        for part in &parts {
            for name in part.list().await.map_err(StoreError::from)? {
                entries.entry(name).or_default().push(part);
            }
        }
        for (name, copies) in entries {
            let Some((partition, hash)) = parse_name(&name) else { continue };
            // The entry may be from after a split, and the backup from before it.
            let count = self.0.metadata().partitions().len() as u16;
            let key = Key::<Made>::new(Partition(partition.0 % count)).with(&name);
            if self.0.metadata().get(&key).await.map_err(StoreError::from)?.is_none()
                && let Some(narrowing) = read(&copies, &name, hash).await?
            {
                narrowing.repeat(accounts, catalog).await?;
                self.note(&key).await?;
                repeated += 1;
            }
        }
        Ok(repeated)
    }

    async fn note(&self, key: &Key<Made>) -> Result<()> {
        Ok(self.0.metadata().put(key, &Made).await.map(drop).map_err(StoreError::from)?)
    }

    fn log(&self) -> DurableLog<'_> {
        DurableLog { objects: self.0.objects(), topic: "narrowings" }
    }
}

/// The partition of an entry's note, and the hash of its text.
fn parse_name(name: &str) -> Option<(Partition, Sha256)> {
    let mut fields = name.split('-').skip(2);
    Some((Partition(fields.next()?.parse().ok()?), fields.next()?.parse().ok()?))
}

/// The first sound copy of an entry, or `None` if the operator has deleted them all.
async fn read(copies: &[&Markers], name: &str, hash: Sha256) -> Result<Option<Revocation>> {
    let mut outcome = Ok(None);
    for copy in copies {
        match copy.get(name).await {
            Ok(None) => {}
            Ok(Some(text)) => match serde_json::from_slice(&text) {
                Ok(narrowing) if Sha256::of(&text) == hash => return Ok(Some(narrowing)),
                _ => outcome = Err(Error::NarrowingDamaged(name.to_owned())),
            },
            Err(error) => outcome = Err(StoreError::from(error).into()),
        }
    }
    outcome
}

impl Revocation {
    /// The limits among what an import has `stated` of a token, if there are any.
    pub fn of_import(id: TokenId, stated: ReportedRights) -> Option<Self> {
        let ReportedRights { access, mut roles, limits, .. } = stated;
        roles.retain(|_, role| *role == Some(Access::Read));
        let (reads_only, reads_only_in) =
            (access == Some(Access::Read), Vec::from_iter(roles.into_keys()));
        let any = reads_only || !reads_only_in.is_empty() || !limits.is_empty();
        any.then_some(Self::Token { id, reads_only, reads_only_in, limits })
    }

    /// Where the rights are recorded.
    fn partition(&self, metadata: &Metadata) -> Partition {
        match self {
            Self::Key { id, .. } | Self::Token { id, .. } => id.partition(metadata),
            Self::Role { user, .. } => Account::partition(metadata, user),
            Self::Grants { repository, .. } | Self::Hidden(repository) => repository.partition(),
        }
    }

    async fn repeat(self, accounts: &Accounts, catalog: &Catalog) -> Result<()> {
        match self {
            Self::Key { id, most } => match accounts.limit_access_key(id, &most).await {
                // It was made after the backup, or has been limited further.
                Err(AccountsError::KeyNotFound(_) | AccountsError::WiderThanKey) => {}
                limited => _ = limited?,
            },
            Self::Role { organisation, user, most: None } => {
                accounts.remove_member(&organisation, &user).await?
            }
            Self::Role { organisation, user, most: Some(_) } => {
                accounts.keep_from_writing(&organisation, &user).await?
            }
            Self::Token { id, reads_only, reads_only_in, limits } => {
                let access = reads_only.then_some(Access::Read);
                let roles = reads_only_in.into_iter().map(|it| (it, Some(Access::Read))).collect();
                let stated = ReportedRights { access, roles, limits, ..ReportedRights::default() };
                accounts.lower_ceiling(id, &stated).await?;
            }
            Self::Grants { repository, most } => {
                if let Some(found) = find_switched(catalog, repository).await?
                    && let Some(grants) = &found.grants
                {
                    let lower = |(token, most)| Grant { token, access: grants.of(token).min(most) };
                    let lowered = grants.clone().with(&Vec::from_iter(most.into_iter().map(lower)));
                    catalog.set_grants(&found, lowered?).await?;
                }
            }
            Self::Hidden(repository) => {
                if let Some(found) = find_switched(catalog, repository).await? {
                    catalog.set_private(&found, true).await?;
                }
            }
        }
        Ok(())
    }
}

/// Who may read any other repository is the legacy hub's decision.
async fn find_switched(catalog: &Catalog, id: RepositoryId) -> Result<Option<Repository>> {
    let Some(name) = catalog.name_of(id).await? else { return Ok(None) };
    let found = catalog.lookup(&name).await?;
    Ok(found.filter(|it| it.id == id && !it.deleted && it.authority.is_switched()))
}
