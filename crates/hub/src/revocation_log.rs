//! The log of rights that were taken away, which is kept in the cells so that no restore gives them back.
//!
//! A revocation is logged first, then made, and then its entry's name is noted in the rights' partition. A
//! backup copies the note no later than the rights. So a store that has the note has the revocation, or
//! whatever replaced it, and a restore repeats exactly the entries whose notes it lacks.

use std::collections::BTreeMap;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_accounts::{Access, Account, Accounts, Grant, Limit, Scope};
use tessera_accounts::{ReportedRights, TokenId};
use tessera_catalog::{Catalog, Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_metadata::tables::Place;
use tessera_metadata::{Key, Metadata, Partition, Record};
use tessera_objects::{DurableLog, Markers};
use tessera_runtime::Timestamp;
use tessera_store::{Error as StoreError, RepositoryId, Store};

use crate::{Error, Result, hold};

/// In an entry's name, this makes 0.2 pass over what it would take for damage.
const NEWER: &str = "n";

/// Something that takes rights away. Repeating it gives no right that the operator has not stated.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Revocation {
    /// An access key was left with this scope.
    Key { id: TokenId, most: Scope },
    /// A user was made a reader in an organisation, or removed from it. That is settled if the legacy hub agreed.
    Role {
        organisation: String,
        user: String,
        most: Option<Access>,
        #[serde(default)]
        is_settled: bool,
    },
    /// The operator stated limits of a legacy token: where it may only read, or may work at all.
    Token { id: TokenId, reads_only: bool, reads_only_in: Vec<String>, limits: Vec<Limit> },
    /// These tokens' grants in a repository were lowered.
    Grants { repository: RepositoryId, most: Vec<(TokenId, Option<Access>)> },
    /// A repository was made private.
    Hidden(RepositoryId),
    /// The same, with its name and `_id` on the legacy hub if it came from there. It is logged as the
    /// details of a `Hidden`, since an earlier release may have to restore from these cells.
    MadePrivate { repository: RepositoryId, on_the_hub: Option<(RepositoryName, String)> },
    /// A repository's standing rule for pruning was removed or replaced.
    PruneRule(RepositoryId),
}

/// What [`RevokedRightsLog::replay`] has done, and what it could not do.
#[derive(Default)]
pub struct Replayed {
    /// How many revocations it has repeated.
    pub repeated: usize,
    /// Repositories that were made private, which the store lacks and the log does not describe. If
    /// one came from the legacy hub, it will come from there again, as a public one.
    pub unknown: Vec<RepositoryId>,
    unnoted: Vec<Key<Made>>,
}

enum Repetition {
    Made,
    /// The store does not have what lost the right, and cannot get it back with that right.
    Needless,
    Unknown(RepositoryId),
}

/// Says that this store has made the revocation in one entry.
#[derive(Serialize, Deserialize)]
struct Made;

impl Record for Made {
    const TABLE: &'static str = tessera_metadata::table!("narrowing-made", By(place));
    const REPEATABLE: bool = true;
}

/// The key is `EPOCH-TIME-PARTITION-HASH`.
fn place<'a>(key: &'a [u8], _: &'a [u8]) -> Option<Place<'a>> {
    Some(Place::Numbered(str::from_utf8(key).ok()?.split('-').nth(2)?.parse().ok()?))
}

impl Made {
    /// A split reads the partition's number in it.
    fn key(partition: Partition, entry: &str) -> Key<Self> {
        Key::new(partition).with(entry.replace(NEWER, ""))
    }
}

/// The log of revocations in this store's cells.
pub struct RevokedRightsLog<'a>(pub &'a Store);

#[tessera_runtime::boxed]
impl RevokedRightsLog<'_> {
    /// Logs these revocations in every cell that takes them, and then has them made. So a node that dies in
    /// between leaves none in force that a restore would undo. The caller has judged them.
    ///
    /// An outage of the cells must not keep a right alive. They are made all the same, and this fails.
    pub async fn around<T, E: From<Error>>(
        &self,
        revocations: &[Revocation],
        make: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let logged = join_all(revocations.iter().map(|it| self.add(it))).await;
        let (keys, outcomes): (Vec<_>, Vec<_>) = logged.into_iter().unzip();
        let made = make.await?;
        // An entry whose write has failed may yet land.
        for key in &keys {
            hold(|| self.note(key)).await.map_err(|it| Error::NarrowingUnlogged(it.to_string()))?;
        }
        outcomes.into_iter().collect::<Result<(), _>>().map_err(Error::NarrowingUnlogged)?;
        Ok(made)
    }

    /// The key of a new entry's note, and whether a cell has taken the entry.
    async fn add(&self, narrowing: &Revocation) -> (Key<Made>, Result<(), String>) {
        let partition = narrowing.partition(self.0.metadata());
        let spell = |it: &Revocation| serde_json::to_string(it).expect("a narrowing serializes");
        let (text, details) = match narrowing {
            Revocation::MadePrivate { repository, .. } => {
                (spell(&Revocation::Hidden(*repository)), Some(spell(narrowing)))
            }
            _ => (spell(narrowing), None),
        };
        let (epoch, now) = (self.0.objects().owner().epoch, Timestamp::now().0);
        let hash = Sha256::of(text.as_bytes());
        let mark = if matches!(narrowing, Revocation::PruneRule(_)) { NEWER } else { "" };
        let name = format!("{epoch:020}-{now:020}-{mark}{}-{hash}", partition.0);
        let log = self.log();
        let add_details = async {
            let Some(details) = &details else { return Ok(()) };
            let name = format!("{}{}", details_of(hash), Sha256::of(details.as_bytes()));
            log.add(&name, details).await
        };
        let (entry, details) = futures::join!(log.add(&name, &text), add_details);
        (Made::key(partition, &name), entry.and(details))
    }

    /// Repeats, oldest first, the revocations that a store which is being restored lacks.
    pub async fn replay(&self, accounts: &Accounts, catalog: &Catalog) -> Result<Replayed> {
        let (parts, mut replayed) = (self.log().parts(), Replayed::default());
        let mut entries = BTreeMap::<String, Vec<&Markers>>::new();
        for part in &parts {
            for name in part.list().await.map_err(StoreError::from)? {
                entries.entry(name).or_default().push(part);
            }
        }
        for (name, copies) in &entries {
            let Some((partition, hash)) = parse_name(name) else { continue };
            // The entry may be from after a split, and the backup from before it.
            let count = self.0.metadata().partitions().len() as u16;
            let key = Made::key(Partition(partition.0 % count), name);
            let prefix = details_of(hash);
            let details = entries.range(prefix.clone()..).next().and_then(|(name, copies)| {
                Some((copies, name, name.strip_prefix(&prefix)?.parse().ok()?))
            });
            let (copies, name, hash) = details.unwrap_or((copies, name, hash));
            if self.0.metadata().get(&key).await.map_err(StoreError::from)?.is_none()
                && let Some(narrowing) = read(copies, name, hash).await?
            {
                match narrowing.repeat(accounts, catalog).await? {
                    Repetition::Made => replayed.repeated += 1,
                    Repetition::Needless => {}
                    Repetition::Unknown(repository) => {
                        replayed.unknown.push(repository);
                        replayed.unnoted.push(key);
                        continue;
                    }
                }
                self.note(&key).await?;
            }
        }
        Ok(replayed)
    }

    /// Goes on without the revocations that could not be repeated, so that no later replay names them.
    pub async fn give_up(&self, replayed: &Replayed) -> Result<()> {
        for key in &replayed.unnoted {
            self.note(key).await?;
        }
        Ok(())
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
    Some((
        Partition(fields.next()?.trim_start_matches(NEWER).parse().ok()?),
        fields.next()?.parse().ok()?,
    ))
}

/// How the name of an entry's details begins. Their own hash follows, and no release takes that for an entry.
fn details_of(entry: Sha256) -> String {
    format!("about.{entry}.")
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
    /// For a repository that is made private, under one of the ids that it has had.
    pub(crate) fn of_hiding(id: RepositoryId, hidden: &Repository) -> Self {
        Self::MadePrivate { repository: id, on_the_hub: on_the_hub(hidden) }
    }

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
            Self::Grants { repository, .. }
            | Self::Hidden(repository)
            | Self::PruneRule(repository)
            | Self::MadePrivate { repository, .. } => repository.partition(),
        }
    }

    async fn repeat(self, accounts: &Accounts, catalog: &Catalog) -> Result<Repetition> {
        match self {
            Self::Key { id, most } => accounts.limit_access_key_again(id, &most).await?,
            Self::Role { organisation, user, most, is_settled } => {
                match most {
                    None => accounts.remove_member(&organisation, &user).await?,
                    Some(_) => accounts.keep_from_writing(&organisation, &user).await?,
                }
                if is_settled {
                    accounts.settle_limit(&organisation, &user).await?;
                }
            }
            Self::Token { id, reads_only, reads_only_in, limits } => {
                let access = reads_only.then_some(Access::Read);
                let roles = reads_only_in.into_iter().map(|it| (it, Some(Access::Read))).collect();
                let stated = ReportedRights { access, roles, limits, ..ReportedRights::default() };
                accounts.lower_ceiling(id, &stated).await?;
            }
            Self::Grants { repository, most } => {
                let found = record_of(catalog, repository).await?;
                // It has yet to be salvaged or recovered, and then has only the grants that are stated.
                let Some((grants, found)) = found.and_then(|it| Some((it.grants.clone()?, it)))
                else {
                    return Ok(Repetition::Needless);
                };
                let lower = |(token, most)| Grant { token, access: grants.of(token).min(most) };
                let lowered = Vec::from_iter(most.into_iter().map(lower));
                catalog.set_grants(&found, grants.with(&lowered)?).await?;
            }
            Self::PruneRule(repository) => match catalog.follow(repository).await? {
                Some(found) if catalog.standing_rule(found.id).await?.is_some() => {
                    catalog.set_standing_rule(&found, None).await?
                }
                _ => return Ok(Repetition::Needless),
            },
            Self::Hidden(repository) => {
                let is_made = hide(catalog, repository, None).await?;
                return Ok(if is_made {
                    Repetition::Made
                } else {
                    Repetition::Unknown(repository)
                });
            }
            Self::MadePrivate { repository, on_the_hub } => {
                let is_made = hide(catalog, repository, on_the_hub).await?;
                return Ok(if is_made { Repetition::Made } else { Repetition::Needless });
            }
        }
        Ok(Repetition::Made)
    }
}

/// False if the store lacks the repository, and nothing says that it is `theirs`.
async fn hide(
    catalog: &Catalog,
    id: RepositoryId,
    mut theirs: Option<(RepositoryName, String)>,
) -> Result<bool> {
    let found = record_of(catalog, id).await?;
    if let Some(found) = &found {
        catalog.hide(found).await?;
        if found.authority.is_switched() {
            return Ok(true);
        }
        theirs = theirs.or(on_the_hub(found));
    }
    let Some((name, legacy_id)) = theirs else { return Ok(false) };
    // A store that was restored in between may have adopted it anew, under another id.
    if let Some(named) = catalog.lookup(&name).await?.filter(|_| found.is_none())
        && let same = catalog.follow(named.id).await?.unwrap_or(named)
        && on_the_hub(&same).is_some_and(|(_, id)| id == legacy_id)
    {
        catalog.hide(&same).await?;
    }
    catalog.keep_private(name, legacy_id).await?;
    Ok(true)
}

fn on_the_hub(ours: &Repository) -> Option<(RepositoryName, String)> {
    let theirs = ours.as_on_the_hub();
    Some((theirs.name.clone(), theirs.authority.legacy_id()?.to_owned()))
}

/// What an incarnation has become, or else its tombstone, from which it may yet be undeleted.
async fn record_of(catalog: &Catalog, id: RepositoryId) -> Result<Option<Repository>> {
    if let Some(alive) = catalog.follow(id).await? {
        return Ok(Some(alive));
    }
    let Some(name) = catalog.name_of(id).await? else { return Ok(None) };
    Ok(catalog.lookup(&name).await?.filter(|it| it.id == id))
}
