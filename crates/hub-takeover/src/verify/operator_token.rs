//! Catches a `TESSERA_LEGACY_TOKEN` that is not an operator's. To such a token, other people's
//! private repositories seem not to exist, so they would be neither copied nor missed.
//!
//! Invariant (kept): no verification passes with a token that is forbidden to write to a repository
//! that it sees, unless the operator says that it is closed (`compare.rs`), or that still fails to see one that a user's token saw (here).
//! A token is *proved* once it may write to a repository that its holder has no ordinary right to.
//! If it has once failed to see a private repository, it must also see one now.
//! No verification releases the hub with an unproved token, unless the operator has waived that for
//! this very token.

use std::collections::BTreeSet;
use std::future::ready;
use std::sync::Arc;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Kind, RepositoryName};
use tessera_legacy::{Error as LegacyError, Identity, LegacyHub, Listed};
use tessera_metadata::{Key, Metadata, Record, Transaction};
use tessera_migration::{CompletenessEvidence, HOME, Orders, Waivers};

use crate::names::lookups::Lookups;
use crate::names::old_copies::was_ever_adopted;
use crate::recover::previous_incarnations::PreviousIncarnations;
use crate::rights::suspect_refusals::Refusals;
use crate::switch::progress::ProgressRecords;
use crate::switch::waiver::{Judged, OPERATOR_TOKEN};
use crate::{Finding, Obstacle, Reason, Result};

pub(super) const ADVICE: &str = "so it is not an operator's, and other repositories may be hidden \
    from it: correct it on every node, and run `tessera migrate start` again";

/// How many repositories are tried, since any of them may be closed to everybody's writes.
const REPOSITORIES_TRIED: usize = 16;

/// The evidence for and against this node's legacy token being an operator's.
pub(crate) struct Evidence {
    /// Whose token the legacy hub says that it is.
    pub(crate) holder: Option<String>,
    /// Another owner's repository that it may write to, as only an operator's token may.
    pub(crate) proof: Option<RepositoryName>,
    /// A repository that shows that it is not an operator's, and what to tell the operator.
    pub(crate) against: Option<(RepositoryName, String)>,
}

/// The proof against one token. It says nothing of the token that replaces it.
#[derive(Serialize, Deserialize)]
struct Impostor {
    hidden: RepositoryName,
}

impl Record for Impostor {
    const TABLE: &'static str = tessera_metadata::table!("migration-impostor", First);
}

/// What the hub now shows of a token that once failed to see a private repository.
enum Sight {
    /// It sees that one, or that one is gone and it sees another's.
    Restored,
    /// That one is gone, and it sees no other. There may be none.
    Unknown,
    /// It still does not see that one.
    Lacking,
}

/// The proof in favour of one token. It is kept, since that repository may be deleted later.
#[derive(Serialize, Deserialize)]
struct Proved {
    on: RepositoryName,
}

impl Record for Proved {
    const TABLE: &'static str = tessera_metadata::table!("migration-proved", First);
}

/// Whether a token's holder acts for this owner, and so needs no operator's rights there.
pub(crate) fn is_holders(holder: &Identity, owner: &str) -> bool {
    holder.user == owner || holder.organisations.contains_key(owner)
}

fn is_anothers(holder: Option<&Identity>, name: &RepositoryName) -> bool {
    holder.is_none_or(|holder| !is_holders(holder, name.owner()))
}

/// The repositories on which to try a token: first one of each owner's, and then the rest. Each
/// part is taken from both ends of the list, since the oldest are the likeliest to be closed.
pub(crate) fn trial_order<'a>(
    listed: impl Iterator<Item = &'a RepositoryName>,
) -> Vec<&'a RepositoryName> {
    let (listed, mut owners) = (Vec::from_iter(listed), BTreeSet::new());
    let from_both_ends =
        listed.iter().zip(listed.iter().rev()).flat_map(|(&one, &other)| [one, other]);
    let (firsts, rest): (Vec<_>, Vec<_>) =
        from_both_ends.take(listed.len()).partition(|name| owners.insert(name.owner()));
    firsts.into_iter().chain(rest).take(REPOSITORIES_TRIED).collect()
}

/// Checks that the legacy token is an operator's.
pub(crate) struct OperatorToken {
    pub(crate) metadata: Metadata,
    pub(crate) catalog: Catalog,
    pub(crate) legacy: Arc<dyn LegacyHub>,
    pub(crate) refusals: Arc<Refusals>,
    pub(crate) orders: Arc<Orders>,
    pub(crate) waivers: Arc<Waivers>,
    pub(crate) progress: Arc<ProgressRecords>,
    pub(crate) lookups: Arc<Lookups>,
    pub(crate) formers: Arc<PreviousIncarnations>,
}

#[tessera_runtime::boxed]
impl OperatorToken {
    /// Records that a user sees this repository, and this node's operator's token does not.
    pub(crate) async fn note_hidden(&self, hidden: RepositoryName) -> Result<()> {
        tracing::error!("TESSERA_LEGACY_TOKEN cannot see {hidden}, {ADVICE}");
        let mut transaction = Transaction::new(HOME);
        transaction.put(&self.token_key(), &Impostor { hidden });
        Ok(self.metadata.commit(transaction).await.map(drop)?)
    }

    /// Tries this node's token on some of the repositories that it lists.
    pub(crate) async fn examine_token(
        &self,
        listed: impl IntoIterator<Item = &RepositoryName>,
    ) -> Result<Evidence> {
        let holder = self.legacy.operator().await?;
        if holder.is_some() {
            self.refusals.note_operator_named().await?;
        }
        let others = trial_order(listed.into_iter().filter(|it| is_anothers(holder.as_ref(), it)));
        if holder.is_none() && others.is_empty() {
            return Err(LegacyError::OperatorRejected.into());
        }

        let earlier = self.metadata.get(&self.token_key::<Proved>()).await?;
        let (mut proof, mut against) = (earlier.as_ref().map(|it| it.value.on.clone()), None);
        for name in others {
            if !self.legacy.refuses_operator(name).await? {
                (proof, against) = (Some(name.clone()), None);
                break;
            }
            let problem = format!("TESSERA_LEGACY_TOKEN may not write to it, {ADVICE}");
            (proof, against) = (None, Some((name.clone(), problem)));
        }
        if let Some(found) = self.metadata.get(&self.token_key::<Impostor>()).await? {
            let hidden = found.value.hidden;
            match self.look_again(&hidden, holder.as_ref()).await? {
                Sight::Restored => {}
                Sight::Unknown => proof = None,
                Sight::Lacking => {
                    let problem = format!(
                        "TESSERA_LEGACY_TOKEN cannot see it, {ADVICE}. If its owner has deleted it \
                         on the legacy hub, run `tessera migrate waive {hidden} not-found`"
                    );
                    (proof, against) = (None, Some((hidden, problem)));
                }
            }
        }
        // The repository of a `start` that was refused may rightly have been deleted since.
        if let Some(on) = proof.clone()
            && (earlier.is_none() || !self.orders.is_started().await?)
        {
            self.metadata.put(&self.token_key(), &Proved { on }).await?;
        }
        Ok(Evidence { holder: holder.map(|holder| holder.user), proof, against })
    }

    /// Whether a token that once failed to see `hidden` had only lost its role for a while. That
    /// repository may have been deleted, renamed or published since, and then another must show it.
    async fn look_again(
        &self,
        hidden: &RepositoryName,
        holder: Option<&Identity>,
    ) -> Result<Sight> {
        match self.lookups.incarnation_there(hidden).await? {
            Some(theirs) if theirs.private => return Ok(Sight::Restored),
            None if self.lost(hidden).await?.is_some() => return Ok(Sight::Lacking),
            _ => {}
        }
        for kind in Kind::ALL {
            let is_anothers_secret = |listed: Listed| {
                ready(
                    listed
                        .repository()
                        .is_some_and(|it| it.private && is_anothers(holder, &it.name)),
                )
            };
            if self.lookups.list_all(kind, None).try_any(is_anothers_secret).await? {
                return Ok(Sight::Restored);
            }
        }
        Ok(Sight::Unknown)
    }

    /// A finding if the repository on which the token was proved has never been seen again. `start`
    /// proves the token before any repository has a record, so this may be the only sign that the
    /// hub has lost them all since.
    pub(crate) async fn lost_since_proof(&self) -> Result<Option<Finding>> {
        let Some(proved) = self.metadata.get(&self.token_key::<Proved>()).await? else {
            return Ok(None);
        };
        self.lost(&proved.value.on).await
    }

    /// A finding if nothing says what has become of a repository that the hub once listed.
    async fn lost(&self, name: &RepositoryName) -> Result<Option<Finding>> {
        let finding = self.look_for(&name.to_string(), "the legacy hub once listed it").await?;
        // A salvage leaves no trace under the name, and nor does a rename before its first record.
        let is_explained = finding.is_some()
            && (was_ever_adopted(&self.metadata, name).await?
                || self.legacy.moved_to(name).await?.is_some());
        Ok(finding.filter(|_| !is_explained))
    }

    /// Whether a round's token is in doubt. No inventory settles that, since it may have been made with the same token.
    pub(super) async fn judge(&self, basis: &CompletenessEvidence) -> Result<Judged> {
        let detail = "nothing shows that TESSERA_LEGACY_TOKEN is an operator's, so private \
            repositories may be hidden from it";
        let doubt =
            basis.token_proved_on.is_none().then(|| Obstacle::new(Reason::Unproved, detail));
        Ok(self.waivers.apply(&self.subject(), Vec::from_iter(doubt)).await?)
    }

    /// What this token's waiver is filed under, so that it does not cover the next one.
    pub(crate) fn subject(&self) -> String {
        format!("{OPERATOR_TOKEN} {}", self.legacy.operator_token_hash())
    }

    pub(super) async fn any_token_was_proved(&self) -> Result<bool> {
        Ok(!self.metadata.scan(&Key::<Proved>::new(HOME), None, 1).await?.is_empty())
    }

    fn token_key<R: Record>(&self) -> Key<R> {
        Key::new(HOME).with(self.legacy.operator_token_hash().as_bytes())
    }
}
