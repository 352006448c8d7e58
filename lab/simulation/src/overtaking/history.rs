//! A repository with four checkpoints, and two parties of which one is halted while the other acts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join;
use tessera_catalog::{CommitId, RepositoryName};
use tessera_hub::{Operation, Result};
use tessera_runtime::ErrorKind;
use tokio::time::sleep;

use super::requests::{commit, upload};
use super::{Halt, LANDING};
use crate::content::Content;
use crate::node::Node;
use crate::promises::exact;
use crate::schedule::enter;
use crate::world::World;

pub(super) const PATH: &str = "weights";

/// The number of a call, and whether it takes effect and then loses its answer.
pub(super) type Plan = Option<(usize, bool)>;

pub(super) struct History {
    pub(super) world: Arc<World>,
    pub(super) name: RepositoryName,
    /// Each version of [`PATH`], oldest first.
    pub(super) versions: Vec<(CommitId, Content)>,
}

impl History {
    pub(super) async fn make() -> Self {
        let (world, name) = (World::new(false), "ada/model".parse().expect("it is valid"));
        let mut history = Self { world, name, versions: Vec::new() };
        history.fill().await.expect("nothing overtakes this");
        history
    }

    async fn fill(&mut self) -> Result<()> {
        let node = &self.node("first");
        node.hub.create_repository(&node.caller, &self.name, Some(true)).await?;
        for file in (0..4).map(Content::of_block) {
            upload(node, &self.name, &file).await?;
            self.versions.push((self.commit(node, &file).await?, file));
        }
        Ok(())
    }

    pub(super) fn node(&self, name: &str) -> Node {
        Node::start(&self.world, name)
    }

    /// Puts a file that has been uploaded at [`PATH`].
    pub(super) async fn commit(&self, node: &Node, file: &Content) -> Result<CommitId> {
        commit(node, &self.name, Operation::Lfs(PATH.into(), file.sha256, Some(file.size()))).await
    }

    /// Whether a revision has this file at [`PATH`]. If so, its bytes have been compared.
    pub(super) async fn serves(&self, revision: &str, file: &Content) -> bool {
        let node = &self.node("onlooker");
        match node.hub.resolve(&node.caller, &self.name, revision, PATH).await {
            Ok(found) => exact::download(node, &found.ticket, file).await.is_ok(),
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            Err(error) => panic!("a read failed with no fault: {error}"),
        }
    }

    /// The numbers of the versions that can be read.
    pub(super) async fn served(&self) -> BTreeSet<usize> {
        let mut served = BTreeSet::new();
        for (number, (commit, file)) in self.versions.iter().enumerate() {
            served.extend(self.serves(&commit.to_string(), file).await.then_some(number));
        }
        served
    }

    /// Runs `halted` as far as `plan` says, then all of `rival`, and then the rest. Also counts its calls.
    pub(super) async fn race<T, U>(
        &self,
        plan: Plan,
        halted: impl AsyncFnOnce(&Node) -> T,
        rival: impl AsyncFnOnce(&Node) -> U,
    ) -> (T, U, usize) {
        let halt = Arc::new(Halt { plan, ..Halt::default() });
        let first = async {
            let outcome = halted(&Node::start_with(&self.world, "overtaken", halt.clone())).await;
            halt.begun.cancel();
            outcome
        };
        let second = async {
            halt.begun.cancelled().await;
            sleep(LANDING).await;
            let outcome = rival(&self.node("rival")).await;
            halt.ended.cancel();
            outcome
        };
        let (first, second) = join(Box::pin(first), Box::pin(second)).await;
        (first, second, halt.calls.load(Ordering::Relaxed))
    }
}

/// Runs a race, which gives its count of calls and what was wrong, at every one of those calls.
pub(super) fn at_every_call(
    planted: Option<&'static str>,
    race: impl AsyncFn(Plan) -> (usize, Option<String>),
) -> Vec<String> {
    let run = |plan| {
        let (runtime, _simulation) = enter(0, planted);
        runtime.block_on(Box::pin(race(plan)))
    };
    let (calls, _) = run(None);
    assert!(calls > 1, "there is nothing to overtake");
    let plans = (0..calls).flat_map(|call| [Some((call, false)), Some((call, true))]);
    plans.chain([None]).filter_map(|plan| Some(format!("at {plan:?}: {}", run(plan).1?))).collect()
}
