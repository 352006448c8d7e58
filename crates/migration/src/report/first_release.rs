//! Gives a repository that version 0.1 copied what that version did not learn from the legacy hub.

use tessera_catalog::Repository;

use super::verdict::Verdict;
use crate::{Migration, Obstacle, Reason, Result};

impl Migration {
    pub(super) async fn correct_first_release(
        &self,
        ours: &Repository,
        verdict: &mut Verdict,
    ) -> Result<()> {
        match self.correct_flattened(ours).await? {
            Some(0) => {}
            Some(count) => verdict.notes.push(format!(
                "corrected the histories of {count} commits, which version 0.1 had stored as one chain"
            )),
            None => {
                let detail = "version 0.1 has stored some of its commits without all their ancestors";
                let obstacles = vec![Obstacle::new(Reason::HistoryDiffers, detail)];
                verdict.add(self.apply_waivers(&ours.name.to_string(), obstacles).await?);
            }
        }
        // A switch that is still to come finds them for itself.
        if !verdict.is_unswitched {
            verdict.notes.extend(self.keep_missed_conventions(ours).await?);
        }
        Ok(())
    }
}
