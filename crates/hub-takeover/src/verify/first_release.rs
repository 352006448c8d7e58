//! Looks for what version 0.1 did not learn from the legacy hub when it copied a repository.
//!
//! Invariant (kept): nothing is stored that was only inferred from the hub's answers, since one may
//! be stale. A doubt is an obstacle, and its waiver changes nothing.

use tessera_catalog::{CommitId, Conventions, RefName, Repository};

use super::Verifier;
use super::verdict::Verdict;
use crate::{Obstacle, Reason, Result};

#[tessera_runtime::boxed]
impl Verifier {
    /// `head` is the commit in the hub's description, and `refs` are those that it lists now.
    pub(super) async fn check_first_release(
        &self,
        ours: &Repository,
        head: Option<CommitId>,
        refs: &[(RefName, CommitId)],
        verdict: &mut Verdict,
    ) -> Result<()> {
        let mut obstacles = Vec::new();
        if self.importer.is_flattened(ours).await? {
            let detail = "the legacy hub lists other ancestors for some commits than version 0.1 has \
                          stored. That version stored a history with merges as one chain";
            obstacles.push(Obstacle::new(Reason::HistoryDiffers, detail));
        }
        // A switch that is still to come finds the default for itself.
        if !verdict.is_unswitched
            && self.metadata.get(&ours.id.key::<Conventions>()).await?.is_none()
        {
            obstacles.extend(self.check_default(ours, head, refs).await?);
        }
        verdict.add(self.waivers.apply(&ours.name.to_string(), obstacles).await?);
        Ok(())
    }

    /// Version 0.1 knew of no default branch but `main`.
    async fn check_default(
        &self,
        ours: &Repository,
        head: Option<CommitId>,
        refs: &[(RefName, CommitId)],
    ) -> Result<Option<Obstacle>> {
        let main = RefName::main();
        let branches = || refs.iter().filter(|(name, _)| matches!(name, RefName::Branch(_)));
        let standing = branches().filter(|(_, commit)| Some(*commit) == head);
        let standing = Vec::from_iter(standing.map(|(name, _)| name.short()));
        let may_be_main = head.is_none() || standing.contains(&main.short());
        // The description may be stale, so beside any other branch it does not do without git.
        if may_be_main && branches().all(|(name, _)| *name == main) {
            return Ok(None);
        }
        let doubt = match self.legacy.default_branch(&ours.name).await {
            Ok(Some(named)) if named != main.short() => format!("it seems to be {named}"),
            Ok(named) if may_be_main && (named.is_some() || standing.len() < 2) => return Ok(None),
            Ok(_) if standing.is_empty() => "no branch stands at its default commit".to_owned(),
            Ok(_) => format!("it seems to be {}", standing.join(" or ")),
            Err(error) if error.absent().is_some() => return Err(error.into()),
            // A git that always fails must leave something to waive.
            Err(error) => format!("git did not say ({error})"),
        };
        let detail = format!(
            "its default branch on the legacy hub is not certain: {doubt}. Our guess is still main; \
             `tessera default-branch` sets another"
        );
        Ok(Some(Obstacle::new(Reason::DefaultBranch, detail)))
    }
}
