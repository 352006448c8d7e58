//! An undelete and a rival, of which each overtakes the other at every call in turn.

use std::time::Duration;

use tessera_collector::Options;
use tessera_runtime::{ErrorKind, Throttle};

use super::history::{History, Plan, at_every_call};
use crate::collection::collect;
use crate::node::Node;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rival {
    CollectionWithNoGrace,
    CollectionInTheGrace,
    Creation,
    Undelete,
}

#[derive(Clone, Copy, Debug)]
struct Race {
    /// The oldest version has been purged. Either that is undeleted, or else the whole repository is.
    is_of_a_file: bool,
    rival: Rival,
    halts_the_rival: bool,
}

/// Every race in which an undelete brings back too much or too little.
pub fn wrong_undeletes(planted: Option<&'static str>, is_of_a_file: bool) -> Vec<String> {
    use Rival::{CollectionInTheGrace, CollectionWithNoGrace, Creation, Undelete};
    let mut wrong = Vec::new();
    let creation = (!is_of_a_file).then_some(Creation);
    for rival in [CollectionWithNoGrace, CollectionInTheGrace, Undelete].into_iter().chain(creation)
    {
        for halts_the_rival in [false, true] {
            let race = Race { is_of_a_file, rival, halts_the_rival };
            wrong.extend(at_every_call(planted, async |plan| race.run(plan).await));
            if planted.is_some() && !wrong.is_empty() {
                return wrong;
            }
        }
    }
    wrong
}

impl Race {
    async fn run(self, plan: Plan) -> (usize, Option<String>) {
        let (history, is_lost) = (&History::make().await, plan.is_some_and(|it| it.1));
        let (owner, name) = (&history.node("owner"), &history.name);
        let purged = &[history.versions[0].1.sha256];
        owner.hub.purge(&owner.caller, name, purged).await.expect("all is calm");
        if !self.is_of_a_file {
            owner.hub.delete_repository(&owner.caller, name).await.expect("all is calm");
        }
        let undelete = async |node: &Node| match self.is_of_a_file {
            true => Box::pin(node.hub.undelete_files(name, purged)).await.is_ok(),
            false => Box::pin(node.hub.undelete(name, false)).await.is_ok(),
        };
        let rival = async |node: &Node| {
            let grace = match self.rival {
                Rival::Undelete => return undelete(node).await,
                Rival::Creation => {
                    return node.hub.create_repository(&node.caller, name, None).await.is_ok();
                }
                Rival::CollectionWithNoGrace => Duration::ZERO,
                Rival::CollectionInTheGrace => Duration::from_hours(24),
            };
            let (options, collector) = (Options { grace, ..Options::default() }, node.collector());
            let outcome = Box::pin(collector.collect(&options, &Throttle::default())).await;
            if let Err(error) = outcome {
                let may_stop = self.halts_the_rival && is_lost;
                assert!(may_stop && error.kind() == ErrorKind::Retry, "{error:?}");
            }
            false
        };
        let (is_undeleted, rival_won, calls) = if self.halts_the_rival {
            let (rival_won, is_undeleted, calls) = history.race(plan, rival, undelete).await;
            (is_undeleted, rival_won, calls)
        } else {
            history.race(plan, undelete, rival).await
        };
        Box::pin(collect(owner, Duration::ZERO, Duration::ZERO)).await;

        let is_created = rival_won && self.rival == Rival::Creation;
        let is_back = is_undeleted || rival_won && !is_created;
        let (without, with): (&[usize], &[usize]) =
            if self.is_of_a_file { (&[1, 2, 3], &[0, 1, 2, 3]) } else { (&[], &[1, 2, 3]) };
        let now = Vec::from_iter(history.served().await);
        let may_fail = is_lost || is_created || self.rival == Rival::CollectionWithNoGrace;
        let is_right = match is_back {
            true => now == with && !is_created,
            false => may_fail && (now == without || is_lost && now == with),
        };
        let fault = history.world.violation().map(|violation| violation.to_string());
        let fault = fault.or((!is_right).then(|| format!("back: {is_back}, with {now:?}")));
        (calls, fault.map(|fault| format!("{self:?}: {fault}")))
    }
}
