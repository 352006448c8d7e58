//! Which members of a group hold different records at one revision, and which of them are wrong.
//!
//! Invariant (saved): two members outvote the third at once only if nothing sound would be lost by
//! that. Otherwise they may share their damage, so the [checksums](super::checksums) of all three
//! databases decide, and until then nobody is trusted or named.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use super::answer::Answer;
use super::checksums::{count_failures, holds_more, shows_damage};
use super::group::Group;
use super::roster::Roster;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// A member, as its place in the node's list and its id.
type Party = (usize, u64);

/// Members of which at least one is damaged. It has just one once that one is known, two if no third
/// member answered, and all three while their checksums are being read.
pub(super) type Dispute = Vec<Party>;

/// Who is wrong, when one member differs from the other two.
pub(super) enum Wrong {
    TheOne,
    TheTwo,
}

/// The disputes that this node has seen in one group.
#[derive(Default)]
pub(super) struct Disputes {
    known: Mutex<Vec<Dispute>>,
    undecided: watch::Sender<Option<Undecided>>,
}

/// A dispute that the checksums have yet to decide.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Undecided {
    /// One member, and then the two that it differs from.
    parties: [Party; 3],
    /// One flipped key can give three answers, since only a member that has restarted or been sent
    /// a database looks the record up under its new key.
    two_agree: bool,
}

impl Disputes {
    pub(super) fn all(&self) -> Vec<Dispute> {
        let undecided = self.undecided.borrow().map(|it| it.parties.into());
        self.known.lock().iter().cloned().chain(undecided).collect()
    }

    /// Whether the member at this place is known to be damaged, and should be given no work.
    pub(super) fn is_outvoted(&self, place: usize) -> bool {
        self.known.lock().iter().any(|dispute| matches!(dispute[..], [(only, _)] if only == place))
    }

    /// Whether this answer is from a member that is known to be damaged.
    pub(super) fn names(&self, answer: &Answer) -> bool {
        self.known.lock().iter().any(|dispute| *dispute == [party(answer)])
    }

    /// A dispute ends when a member in it has been replaced.
    pub(super) fn keep_among(&self, members: &Roster) {
        let remain = |parties: &[Party]| parties.iter().all(|(_, id)| members.0.contains(id));
        self.known.lock().retain(|dispute| remain(dispute));
        self.undecided.send_if_modified(|it| it.take_if(|it| !remain(&it.parties)).is_some());
    }

    /// Notes that two members differ, with no third to decide between them.
    pub(super) fn note(&self, one: &Answer, other: &Answer) {
        self.add(vec![party(one), party(other)]);
    }

    /// Notes that `one` differs from both of `two`. `None` until it is known who is wrong.
    pub(super) fn judge(&self, one: &Answer, two: [&Answer; 2]) -> Option<Wrong> {
        let named = two.map(|it| self.names(it));
        if named == [true; 2] {
            return Some(Wrong::TheTwo);
        }
        let two_agree = two[0].results == two[1].results;
        let is_clear =
            two_agree && named == [false; 2] && !shows_damage(two[0]) && !holds_more(one, two[0]);
        if is_clear || self.names(one) {
            self.add(vec![party(one)]);
            return Some(Wrong::TheOne);
        }
        let undecided = Undecided { parties: [one, two[0], two[1]].map(party), two_agree };
        self.undecided.send_modify(|it| _ = it.get_or_insert(undecided));
        None
    }

    /// A dispute that names one member takes the place of any that names it and another.
    fn add(&self, mut dispute: Dispute) {
        dispute.sort_unstable();
        let mut disputes = self.known.lock();
        let is_settled = |known: &Dispute| known.iter().all(|party| dispute.contains(party));
        if !disputes.iter().any(is_settled) {
            disputes.retain(|known| !dispute.iter().all(|party| known.contains(party)));
            tracing::error!(?dispute, "etcd members hold different records at one revision");
            disputes.push(dispute);
        }
    }
}

fn party(answer: &Answer) -> Party {
    (answer.place, answer.member_id)
}

/// Decides each dispute that counting cannot. That outlasts a read, so it has a task of its own.
pub(super) async fn keep_deciding(group: Arc<Group>) -> Infallible {
    let (disputes, mut undecided) = (&group.disputes, group.disputes.undecided.subscribe());
    loop {
        let dispute = undecided.wait_for(Option::is_some).await.ok().and_then(|it| *it);
        let Undecided { parties, two_agree } = dispute.expect("the group holds the sender");
        let counts = parties.map(|(place, _)| count_failures(&group.members[place]));
        let [Some(one), Some(second), Some(third)] = future::join_all(counts).await[..] else {
            sleep(RETRY_INTERVAL).await;
            continue;
        };
        // A record that is damaged in all three copies speaks against none of them.
        let least = one.min(second).min(third);
        let are_wrong = [
            one > least || (two_agree && second.min(third) == least),
            second > least,
            third > least,
        ];
        // The names come first, so that collection never sees a moment without a dispute.
        if *undecided.borrow() == dispute {
            let wrong = parties.into_iter().zip(are_wrong).filter(|(_, is_wrong)| *is_wrong);
            wrong.for_each(|(party, _)| disputes.add(vec![party]));
            disputes.undecided.send_replace(None);
        }
        group.attention.notify_one();
        // If the checksums have not settled it, the next read asks for them again.
        sleep(RETRY_INTERVAL).await;
    }
}
