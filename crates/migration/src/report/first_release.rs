//! Looks for what version 0.1 did not learn from the legacy hub when it copied a repository.
//!
//! Invariant (kept): nothing is stored that was only inferred from the hub's answers, since one may
//! be stale. A doubt is an obstacle, and its waiver changes nothing.

use tessera_catalog::{CommitId, Conventions, RefName, Repository};

use super::verdict::Verdict;
use crate::{Migration, Obstacle, Reason, Result};

impl Migration {
    /// `head` is the commit in the hub's description, and `refs` are those that it lists now.
    pub(super) async fn check_first_release(
        &self,
        ours: &Repository,
        head: Option<CommitId>,
        refs: &[(RefName, CommitId)],
        verdict: &mut Verdict,
    ) -> Result<()> {
        let mut obstacles = Vec::new();
        if self.is_flattened(ours).await? {
            let detail = "the legacy hub lists other ancestors for some commits than version 0.1 has \
                          stored. That version stored a history with merges as one chain";
            obstacles.push(Obstacle::new(Reason::HistoryDiffers, detail));
        }
        // A switch that is still to come finds the default for itself.
        if !verdict.is_unswitched
            && self.metadata.get(&ours.id.key::<Conventions>()).await?.is_none()
        {
            let standing = refs.iter().filter_map(|(name, commit)| match name {
                RefName::Branch(branch) if Some(*commit) == head => Some(branch.as_str()),
                _ => None,
            });
            obstacles.extend(self.check_default(ours, &Vec::from_iter(standing), verdict).await?);
        }
        verdict.add(self.apply_waivers(&ours.name.to_string(), obstacles).await?);
        Ok(())
    }

    /// Takes the default that git names twice, if it is one of the branches `standing` at the head.
    async fn check_default(
        &self,
        ours: &Repository,
        standing: &[&str],
        verdict: &mut Verdict,
    ) -> Result<Option<Obstacle>> {
        let main = RefName::main();
        if standing == [main.short()] {
            return Ok(None);
        }
        let likely = match self.legacy.default_branch(&ours.name).await {
            Ok(Some(named)) if named == main.short() => return Ok(None),
            Ok(Some(named)) => {
                if standing.contains(&named.as_str())
                    && self.legacy.default_branch(&ours.name).await?.as_ref() == Some(&named)
                {
                    verdict.notes.push(self.keep_missed_default(ours, named).await?);
                    return Ok(None);
                }
                named
            }
            Ok(None) if standing.contains(&main.short()) => return Ok(None),
            Err(error) if error.absent().is_some() => return Err(error.into()),
            Ok(None) | Err(_) if standing.is_empty() => return Ok(None),
            // A git that always fails must leave something to waive.
            Ok(None) | Err(_) => standing.join(" or "),
        };
        let detail = format!(
            "its default branch on the legacy hub seems to be {likely}, but that is not certain. \
             Our guess is still main"
        );
        Ok(Some(Obstacle::new(Reason::DefaultBranch, detail)))
    }
}
