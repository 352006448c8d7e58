//! Works out a pushed commit's history in the order of `git log`, which is how the catalog keeps a merge.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use tessera_catalog::{CommitId, GitId, Merge, Run};

use super::Push;
use crate::parse::Ancestry;
use crate::{Error, Result};

/// A commit's record must fit in a transaction.
const MOST_RUNS: usize = 10_000;
/// What a step counts as, against the work that a pack may cause.
const STEP_BYTES: u64 = 256;

/// A commit, as both git and the catalog know it.
pub(super) struct Node {
    pub(super) id: CommitId,
    pub(super) height: u64,
    /// The commit after it in its own history.
    pub(super) next: Option<CommitId>,
    pub(super) ancestry: Ancestry,
}

#[tessera_runtime::boxed]
impl Push<'_> {
    /// The `parent`, `height` and `merge` of a commit with these parents.
    ///
    /// Git lists the newest of the commits that it has met. Once it has met only one, and has listed none of that
    /// one's ancestors, the rest is that commit's own history.
    pub(super) async fn order(
        &mut self,
        parents: &[GitId],
    ) -> Result<(Option<CommitId>, u64, Option<Merge>)> {
        let (mut queue, mut seen, mut met) = (BinaryHeap::new(), BTreeSet::new(), parents.to_vec());
        let (mut runs, mut follower) = (Vec::<Run>::new(), None);
        let (mut listed, mut lowest) = (0, u64::MAX);
        let rest = loop {
            for id in std::mem::take(&mut met) {
                self.pack.spend(STEP_BYTES)?;
                if seen.insert(id) {
                    queue.push((self.node(id).await?.ancestry.seconds, Reverse(seen.len()), id));
                }
            }
            tokio::task::coop::consume_budget().await;
            let Some((.., id)) = queue.pop() else { break None };
            let node = &self.nodes[&id];
            if queue.is_empty() && node.height <= lowest {
                break Some((node.id, node.height + 1));
            }
            match runs.last_mut().filter(|_| follower == Some(node.id)) {
                Some(run) => run.length += 1,
                None => runs.push(Run { newest: node.id, length: 1 }),
            }
            if runs.len() > MOST_RUNS {
                return Err(Error::Declined(
                    "a merge joins two histories that alternate over 10,000 times".into(),
                ));
            }
            (follower, listed, lowest) = (node.next, listed + 1, lowest.min(node.height));
            met.clone_from(&node.ancestry.parents);
        };
        let (rest, height) = (rest.map(|it| it.0), listed + rest.map_or(0, |it| it.1));
        Ok(match runs.first() {
            Some(first) => (Some(first.newest), height, Some(Merge { runs, rest })),
            None => (rest, height, None),
        })
    }
}
