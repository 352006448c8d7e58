//! Takes in what reached the legacy hub after a repository's switch.
//!
//! Invariant (kept): a late object gets a root and a late commit a branch, so neither is lost with
//! the legacy hub. No ref of the repository's users is moved.

use tessera_catalog::{CommitId, Error as CatalogError, Head, RefName, Repository};
use tessera_legacy::StoredObject;
use tessera_store::RepositoryId;

use super::verdict::Verdict;
use crate::backwards::lost;
use crate::import::{Import, Occasion, Wanted};
use crate::{Migration, Obstacle, Reason, Result};

impl Migration {
    /// Returns the refs for which the legacy hub shows no commit.
    pub(super) async fn take_in_late(
        &self,
        ours: &Repository,
        refs: &[(RefName, CommitId)],
        objects: &[StoredObject],
        verdict: &mut Verdict,
    ) -> Result<Vec<RefName>> {
        let wanted = objects.iter().cloned().map(Wanted::from);
        let late = self.lacking(ours.id, wanted.collect()).await?;
        let mut import = Import::new(self, ours, Occasion::Late);
        import.want(late.clone());
        let imported = import.history(refs).await?;
        self.keep_push_dates(ours.id, objects).await?;
        if !verdict.is_recovered {
            let note =
                |file: &Wanted| format!("imported {}, which arrived late", file.object.sha256);
            verdict.notes.extend(late.iter().map(note));
        }
        self.keep_late_refs(ours, imported.heads, verdict).await?;
        Ok(imported.broken_refs)
    }

    /// Imports the commits that were acknowledged under an old name too late for the switch to know.
    pub(super) async fn take_in_from_old_names(
        &self,
        ours: &Repository,
        old_copies: &[RepositoryId],
        verdict: &mut Verdict,
    ) -> Result<()> {
        for old in old_copies {
            for commit in self.commits_to_carry(*old, ours).await? {
                // The operator may have given it up already, to let the repository switch.
                let given_up = vec![Obstacle::new(Reason::WentBackwards, lost(commit))];
                if !self.import_by_id(ours, Occasion::Late, commit).await?
                    && self.apply_waivers(&ours.name.to_string(), given_up).await?.waived.is_empty()
                {
                    self.report_denial(&ours.name, &lost(commit), verdict).await?;
                }
            }
        }
        Ok(())
    }

    /// Reports each legacy ref that is not as the switch saw it, and gives its commits a branch.
    async fn keep_late_refs(
        &self,
        ours: &Repository,
        heads: Vec<(RefName, Head)>,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let mut at_switch = self.imported_refs(ours.id).await?;
        for (name, head) in heads {
            let before = at_switch.remove(&name);
            if before.is_some_and(|before| before.commit == head.commit) {
                continue;
            }
            if verdict.is_recovered && self.recover_ref(ours.id, &name, head).await? {
                continue;
            }
            let commit = head.commit;
            if self.all_applied_anew(ours.id, before, head).await? {
                verdict.notes.push(format!(
                    "legacy commit {commit} missed the switch, and was applied anew"
                ));
                continue;
            }
            let stem: String = name
                .short()
                .chars()
                .take(48)
                .filter(|it| it.is_ascii_alphanumeric() || "-_".contains(*it))
                .collect();
            let branch = RefName::Branch(format!("legacy-{stem}-{:.12}", commit.to_string()));
            // A tombstone means that the owner has seen the branch, and deleted it.
            if self.metadata.get(&branch.key(ours.id)).await?.is_none() {
                match self.catalog.create_ref(ours, &branch, head).await {
                    Ok(()) | Err(CatalogError::RefExists(_)) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            verdict.notes.push(format!(
                "{name} moved to commit {commit} on the legacy hub after the switch, by a write that \
                 bypassed the gateways or was never acknowledged: kept as branch {}",
                branch.short()
            ));
        }
        let deleted = at_switch.into_keys();
        verdict.notes.extend(deleted.map(|name| {
            format!("{name} was deleted on the legacy hub after the switch, but not here")
        }));
        Ok(())
    }

    /// Whether a ref only moved forward from `before`, and only by commits that were applied anew.
    async fn all_applied_anew(
        &self,
        repository: RepositoryId,
        before: Option<Head>,
        head: Head,
    ) -> Result<bool> {
        let mut next = Some(head.commit);
        while let Some(id) = next {
            if before.is_some_and(|before| before.commit == id) {
                return Ok(true);
            }
            if !self.was_applied_anew(repository, id).await? {
                break;
            }
            next =
                self.catalog.commit_by_id(repository, id).await?.and_then(|commit| commit.parent);
        }
        Ok(false)
    }
}
