//! What the guard asks of the other two members. Each step is repeated until it succeeds.

use std::time::Duration;

use prost::Message;
use tokio::time::{Instant, sleep, timeout};

use super::{Error, Guard, Peer, RETRY_INTERVAL, Result, comparison};
use crate::etcd::member::Member;
use crate::etcd::wire::{Empty, ListResponse, Listed};

const STEP_TIMEOUT: Duration = Duration::from_secs(3);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(10);

/// Why a step failed, for the log.
type Setback = String;

pub(super) struct Membership {
    pub(super) me: Peer,
    pub(super) others: [Peer; 2],
    own_client: Member,
    other_clients: [Member; 2],
}

#[derive(Message)]
struct ById {
    #[prost(uint64, tag = "1")]
    id: u64,
}

#[derive(Message)]
struct AddRequest {
    #[prost(string, repeated, tag = "1")]
    peer_urls: Vec<String>,
    #[prost(bool, tag = "2")]
    is_learner: bool,
}

impl Membership {
    pub(super) fn new(guard: &Guard) -> Result<Self> {
        let (me, others): (Vec<_>, Vec<_>) =
            guard.members.iter().cloned().partition(|member| member.name == guard.name);
        let (Ok([me]), Ok(others)) = (<[Peer; 1]>::try_from(me), <[Peer; 2]>::try_from(others))
        else {
            return Err(Error::invalid("name three members, exactly one of which is this one"));
        };
        let client = |peer: &Peer| {
            Member::new(&peer.client.to_string(), guard.tls.as_ref()).map_err(Error::invalid)
        };
        let (own_client, other_clients) =
            (client(&me)?, [client(&others[0])?, client(&others[1])?]);
        Ok(Self { me, others, own_client, other_clients })
    }

    /// Commits a write. While we are stopped, that takes both of the others.
    pub(super) async fn barrier(&self) {
        persist("commit a write through the other members", &self.other_clients, write).await;
    }

    /// Leaves the group and enters it under a new id, without a vote.
    pub(super) async fn rejoin_as_learner(&self) {
        // Every step starts from the list, because one that timed out may have taken effect.
        persist("leave the group", &self.other_clients, async |via| {
            match self.find_me(via).await? {
                Some(me) => {
                    call(via, "/etcdserverpb.Cluster/MemberRemove", ById { id: me.id }).await
                }
                None => Ok(Empty {}),
            }
        })
        .await;
        persist("join the group", &self.other_clients, async |via| {
            match self.find_me(via).await? {
                Some(_) => Ok(Empty {}),
                None => {
                    let request =
                        AddRequest { peer_urls: vec![self.me.peer.to_string()], is_learner: true };
                    call(via, "/etcdserverpb.Cluster/MemberAdd", request).await
                }
            }
        })
        .await;
    }

    /// Gives us a vote. etcd refuses until we have caught up.
    pub(super) async fn promote(&self) {
        persist("get a vote", &self.other_clients, async |via| match self.find_me(via).await? {
            Some(me) if me.is_learner => {
                call(via, "/etcdserverpb.Cluster/MemberPromote", ById { id: me.id }).await
            }
            Some(_) => Ok(Empty {}),
            None => Err("this member is not in the group".into()),
        })
        .await;
    }

    pub(super) async fn wait_until_serving(&self) {
        persist(
            "commit a write through this member",
            std::slice::from_ref(&self.own_client),
            write,
        )
        .await;
    }

    /// Whether the other two hold the same records, and we hold others. `None` if it cannot tell.
    pub(super) async fn is_outvoted(&self) -> Option<bool> {
        comparison::is_outvoted(&self.own_client, &self.other_clients).await
    }

    async fn find_me(&self, via: &Member) -> Result<Option<Listed>, Setback> {
        // A member lists what it has applied, so it is first made to catch up.
        write(via).await?;
        let list: ListResponse = call(via, "/etcdserverpb.Cluster/MemberList", Empty {}).await?;
        let our_url = self.me.peer.to_string();
        let is_me =
            |member: &Listed| member.name == self.me.name || member.peer_urls.contains(&our_url);
        Ok(list.members.into_iter().find(is_me))
    }
}

/// A delete passes through the log like any write, and is allowed in a group that is full.
pub(super) async fn write(via: &Member) -> Result<Empty, Setback> {
    let request = RangeKey { key: "never".into() };
    call(via, "/etcdserverpb.KV/DeleteRange", request).await
}

#[derive(Message)]
struct RangeKey {
    #[prost(string, tag = "1")]
    key: String,
}

async fn call<A: Message + Default + 'static>(
    via: &Member,
    method: &'static str,
    request: impl Message + 'static,
) -> Result<A, Setback> {
    let answer = timeout(STEP_TIMEOUT, via.call(method, request)).await;
    answer.map_err(|_| "no answer")?.map_err(|failure| format!("{failure:?}"))
}

async fn persist(
    goal: &str,
    members: &[Member],
    step: impl AsyncFn(&Member) -> Result<Empty, Setback>,
) {
    let mut complained = Instant::now();
    for member in members.iter().cycle() {
        let Err(setback) = step(member).await else { return };
        if complained.elapsed() >= COMPLAINT_INTERVAL {
            tracing::warn!(setback, "still trying to {goal}");
            complained = Instant::now();
        }
        sleep(RETRY_INTERVAL).await;
    }
}
