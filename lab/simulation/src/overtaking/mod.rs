//! Every request of the hub, overtaken by a rival before each of its calls in turn.
//!
//! Nothing is left to chance here. The request must get the answer, and leave the repository, as it
//! would wholly before its rival or wholly after. If it is refused, nobody may have seen it take effect.

mod history;
mod pruning;
pub(crate) mod requests;
mod scene;
mod undeleting;
mod withdrawals;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

pub use self::pruning::{
    versions_kept_for_a_deleted_branch, versions_kept_for_a_week, wrong_prunes,
};
use self::requests::{Answer, Request, SECOND_PATH};
pub use self::scene::Rival;
use self::scene::{Beginning, Scene};
pub use self::undeleting::wrong_undeletes;
pub use self::withdrawals::failures_that_free_a_name;
use crate::node::Node;
use crate::schedule::enter;
use crate::world::World;

/// Long enough for the calls that are on their way to land.
const LANDING: Duration = Duration::from_millis(10);
/// A switch waits for some requests, so these go on in the end, and well before it gives up.
const LONGEST_HALT: Duration = Duration::from_secs(5);

/// Halts all calls of one node, from a given one on.
#[derive(Default)]
pub(crate) struct Halt {
    /// The number of that call, and whether it takes effect first and then loses its answer.
    plan: Option<(usize, bool)>,
    /// The number of a call that is refused, and has no effect.
    refused: Option<usize>,
    calls: AtomicUsize,
    begun: CancellationToken,
    ended: CancellationToken,
}

impl Halt {
    pub(crate) fn before(call: usize) -> Self {
        Self { plan: Some((call, false)), ..Self::default() }
    }

    /// Lets the node go on. Returns whether it had come so far.
    pub(crate) fn end(&self) -> bool {
        self.ended.cancel();
        self.begun.is_cancelled()
    }

    /// Whether the next call is to be refused. If so, it is counted here.
    pub(crate) fn refuses(&self) -> bool {
        let is_due = self.refused == Some(self.calls.load(Ordering::Relaxed));
        self.calls.fetch_add(is_due.into(), Ordering::Relaxed);
        is_due
    }

    /// Lets a call pass, in time. `None` if its answer is lost.
    pub(crate) async fn around<T>(&self, call: impl Future<Output = T>) -> Option<T> {
        let number = self.calls.fetch_add(1, Ordering::Relaxed);
        match self.plan {
            Some((first, true)) if number == first => {
                call.await;
                self.wait().await;
                return None;
            }
            Some((first, _)) if number >= first => self.wait().await,
            _ => {}
        }
        Some(call.await)
    }

    async fn wait(&self) {
        self.begun.cancel();
        self.ended.cancelled().await;
    }
}

/// A request's answer, and what a client sees once its rival has finished too.
type Ending = (Answer, String);

#[derive(Clone, Copy, Debug)]
struct Race {
    beginning: Beginning,
    request: Request,
    rival: Rival,
}

/// Runs every race against `rival`. Returns how many there were, and each wrong answer.
pub fn overtake_every_request(rival: Rival) -> (usize, Vec<String>) {
    let (mut races, mut wrong) = (0, Vec::new());
    for beginning in Beginning::ALL {
        let untouched = simulated(async {
            let scene = Scene::set(World::new(false), beginning).await;
            rival.overtake(&scene).await;
            scene.look().await
        });
        for &request in Request::ALL {
            let race = Race { beginning, request, rival };
            let (before, calls) = simulated(race.run_before());
            let mut orders = vec![before, simulated(race.run_after())];
            // It may also come between the deletion and the next incarnation.
            orders.extend(rival.deletes().then(|| (Answer::Gone, untouched.clone())));
            for plan in (0..calls).flat_map(|call| [(call, false), (call, true)]) {
                races += 1;
                let verdict = simulated(race.run(plan, &orders));
                wrong.extend(verdict.err().map(|what| format!("{race} at {plan:?}: {what}")));
            }
        }
    }
    (races, wrong)
}

/// Always from one seed, so that every race has the same ids and dates until its rival comes.
fn simulated<T>(race: impl Future<Output = T>) -> T {
    let (runtime, _simulation) = enter(0, None);
    runtime.block_on(race)
}

impl Race {
    async fn set(self, plan: Option<(usize, bool)>) -> (Scene, Node) {
        let scene = Scene::set(World::new(false), self.beginning).await;
        let halt = Arc::new(Halt { plan, ..Halt::default() });
        let node = Node::start_with(&scene.world, "overtaken", halt);
        (scene, node)
    }

    /// Also gives the number of calls that the request makes.
    async fn run_before(self) -> (Ending, usize) {
        let (scene, node) = self.set(None).await;
        let answer = self.request.send(&scene, &node).await;
        let calls = node.link.halt.calls.load(Ordering::Relaxed);
        self.rival.overtake(&scene).await;
        ((answer, scene.look().await), calls)
    }

    async fn run_after(self) -> Ending {
        let (scene, node) = self.set(None).await;
        self.rival.overtake(&scene).await;
        (self.request.send(&scene, &node).await, scene.look().await)
    }

    async fn run(
        self,
        plan @ (_, is_lost): (usize, bool),
        orders: &[Ending],
    ) -> Result<(), String> {
        let (scene, node) = self.set(Some(plan)).await;
        let (halt, at_first) = (&node.link.halt, scene.look().await);
        let request = async {
            let answer = self.request.send(&scene, &node).await;
            halt.begun.cancel();
            answer
        };
        let rival = async {
            halt.begun.cancelled().await;
            sleep(LANDING).await;
            let meanwhile = scene.look().await;
            let overtake = async {
                self.rival.overtake(&scene).await;
                halt.ended.cancel();
            };
            let release = async {
                halt.ended.run_until_cancelled(sleep(LONGEST_HALT)).await;
                halt.ended.cancel();
            };
            join(overtake, release).await;
            meanwhile
        };
        let (answer, meanwhile) = join(request, rival).await;

        if let Some(violation) = scene.world.violation() {
            return Err(violation.to_string());
        }
        let ending = (answer, scene.look().await);
        match &ending.0 {
            Answer::Unknown(_) | Answer::Crossed if is_lost => Ok(()),
            Answer::Unknown(error) => Err(format!("it failed with no fault: {error}")),
            Answer::Gone | Answer::Refused(_) | Answer::Crossed if meanwhile != at_first => {
                Err(format!("{ending:?}, though {at_first} had become {meanwhile}"))
            }
            Answer::Crossed => self.judge_crossing(&scene, &ending.1, orders),
            // The legacy hub takes a shard's files one by one, and by name: some may come after.
            Answer::Given(_)
                if (self.request, self.beginning, self.rival)
                    == (Request::UploadChunks, Beginning::NotStarted, Rival::Rebirth) =>
            {
                Ok(())
            }
            _ if orders.contains(&ending) => Ok(()),
            _ => Err(format!("{ending:?} is not among {orders:?}")),
        }
    }

    /// A commit that the legacy hub has made must not be called refused, even if the switch missed it
    /// and its file has been purged since. Here it must still leave all that a refusal would.
    fn judge_crossing(self, scene: &Scene, state: &str, orders: &[Ending]) -> Result<(), String> {
        let names_the_purged_file = self.rival == Rival::SwitchAndPurge
            && matches!(self.request, Request::CommitLarge | Request::CommitCopy);
        let is_a_refusals = |it: &Ending| matches!(it.0, Answer::Refused(_)) && it.1 == state;
        if !names_the_purged_file {
            Err("it crossed the switch, and was not applied anew".into())
        } else if !scene.legacy_hub_has(SECOND_PATH) {
            Err("it is said to have crossed the switch, but the legacy hub never made it".into())
        } else if !orders.iter().any(is_a_refusals) {
            Err(format!("it crossed the switch and left {state}, as no refusal of {orders:?} does"))
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for Race {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:?} when {:?}, overtaken by {:?}", self.request, self.beginning, self.rival)
    }
}
