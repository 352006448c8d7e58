//! Lets a group that has lost writes answer again, on an operator's word.
//!
//! The group must answer before anyone can tell whether the store can go on with it. So it is given a
//! new label first, and is put back as it was if the store cannot.

use futures::future;
use tessera_runtime::Reserve;
use tokio::time::timeout;

use super::answer::{Answer, STOPPED_KEY};
use super::group_identity::{Joined, identify_within, unjudged};
use super::group_list::{GroupList, GroupState, Listed};
use super::groups::Groups;
use super::member::Member;
use super::placement::Placement;
use super::wire::{RequestOp, TxnRequest};
use super::{DEADLINE, EtcdEngine, EtcdSettings, too_slow};
use crate::identity::Origin;
use crate::{Error, Metadata, Result};

#[tessera_runtime::boxed]
impl EtcdEngine {
    /// Lets the group with this `number`, counted from 1, answer again although it has lost writes.
    /// Nodes that are running can no longer use it. A node that starts will stop it again, unless the
    /// store has meanwhile been given a new witness.
    pub async fn accept_loss(settings: &EtcdSettings, number: usize) -> Result<()> {
        settings.check()?;
        let (members, joined) = join(settings, number).await?;
        let read = unjudged(&joined.has_label, vec![RequestOp::get(STOPPED_KEY)]);
        let was_stopped = send(&members, read).await?.first_value().is_some();
        let [relabel, put_back] = joined.relabelling(was_stopped);
        send(&members, relabel).await?;
        let mend = async {
            if number == 1 {
                list_forgotten_groups(settings, &members, &joined).await?;
            }
            reconcile(settings).await
        };
        let mended = mend.await;
        if mended.is_err() {
            send(&members, put_back).await?;
        }
        mended
    }
}

async fn join(settings: &EtcdSettings, number: usize) -> Result<(Vec<Member>, Joined)> {
    let (members, joined) = settings.join_first().await?;
    if number == 1 {
        return Ok((members, joined));
    }
    let stored = match Groups::of_first(settings.clone()).await {
        Ok(groups) => groups.first.get(&GroupList::key()).await?,
        Err(Error::WentBack { .. }) if number <= joined.founders => None,
        Err(error) => return Err(error),
    };
    let list @ GroupList(all) = &settings.group_list(stored, joined.founders)?;
    let Some(listed) = number.checked_sub(1).and_then(|place| all.get(place)) else {
        let cause = format!("the etcd groups are numbered from 1 to {}", all.len());
        return Err(Error::Misconfigured { cause });
    };
    settings.check_not_copied(number, list, (&members, &joined)).await?;
    settings.join(number, listed, joined.founders).await
}

/// The first group may have gone back to before others were added. Those that the settings name are
/// listed again, if their labels say that they were added to it.
async fn list_forgotten_groups(
    settings: &EtcdSettings,
    members: &[Member],
    first: &Joined,
) -> Result<()> {
    let stored = Groups::of_first(settings.clone()).await?.first.get(&GroupList::key()).await?;
    let count = stored.as_ref().map_or(first.founders, |it| it.value.0.len());
    let Some((remembered, forgotten @ [_, ..])) = settings.groups.split_at_checked(count) else {
        return Ok(());
    };
    let remembered = EtcdSettings { groups: remembered.into(), ..settings.clone() };
    let mut list = remembered.group_list(stored, first.founders)?;
    for (number, urls) in (count + 1..).zip(forgotten) {
        let place = first.place_of_added(number);
        let (_, label) =
            identify_within(settings, &settings.members(urls).await?, &place, DEADLINE).await?;
        let place = first.place_in(&label, number).unwrap_or(place);
        let listed = Listed { urls: urls.clone(), place, state: GroupState::Joining };
        settings.join(number, &listed, first.founders).await?;
        list.0.push(listed);
    }
    // The settings name every group, so no stored URL needs to stay, and none may if this is a copy.
    (list.0.iter_mut().zip(&settings.groups).skip(1))
        .for_each(|(it, urls)| it.urls.clone_from(urls));
    list.trust_from(members);
    let metadata = Metadata::new(EtcdEngine::connect(remembered).await?, 1);
    Reserve::open_to(metadata.put(&GroupList::key(), &list)).await.map(drop)
}

async fn reconcile(settings: &EtcdSettings) -> Result<()> {
    let router = match EtcdEngine::reach(settings).await {
        // It is done when the last group's loss is accepted.
        Err(Error::WentBack { .. }) => return Ok(()),
        reached => reached?,
    };
    let origin = router.groups.first.get(&Origin::key()).await?;
    Placement::reconcile(&router, origin.map_or(0, |it| it.value.identity.partitions)).await
}

async fn send(members: &[Member], request: TxnRequest) -> Result<Answer> {
    let calls = members.iter().map(|member| Box::pin(member.txn(request.clone())));
    match timeout(DEADLINE, future::select_ok(calls)).await {
        Ok(Ok((response, _))) => Ok(Answer::new(0, response)),
        _ => Err(too_slow()),
    }
}
