//! Members in memory, for tests that count what a node sends while the clock stands still.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::pending;
use h2::RecvStream;
use h2::server::SendResponse;
use http::{HeaderMap, Request, Response};
use tokio::io::{DuplexStream, duplex};
use tokio_util::io::InspectWriter;

use super::group::Group;
use super::group_identity::Joined;
use super::label::Label;
use super::member::Member;
use super::wire::{ResponseHeader, StatusResponse, TxnResponse};
use super::{DEADLINE, grpc};

/// It takes the member with id 0 for the leader, and answers a transaction only if it `shows` something.
#[derive(Default)]
pub(super) struct Fake {
    pub(super) id: u64,
    pub(super) term: u64,
    pub(super) is_frozen: bool,
    /// The revision of its empty answers to transactions, and how long those take.
    pub(super) shows: Option<(i64, Duration)>,
    pub(super) writes_to_socket: AtomicUsize,
    pub(super) log_entries: AtomicUsize,
}

pub(super) fn group_of(members: Vec<Member>) -> Group {
    let joined = Joined::new((1, Label::random("here").to_string()), 1, "here", 1).unwrap();
    Group::new(members, joined, DEADLINE, Default::default())
}

impl Fake {
    pub(super) async fn member(self: Arc<Self>) -> Member {
        let (member, (ours, theirs)) = (Member::new("http://fake", None).unwrap(), duplex(1 << 20));
        tokio::spawn(self.clone().serve(theirs));
        let count = move |_: &[u8]| _ = self.writes_to_socket.fetch_add(1, Relaxed);
        member.channel().connect_over(InspectWriter::new(ours, count)).await;
        member
    }

    async fn serve(self: Arc<Self>, socket: DuplexStream) {
        let mut connection = h2::server::handshake(socket).await.unwrap();
        while let Some(Ok((request, respond))) = connection.accept().await {
            tokio::spawn(self.clone().answer(request, respond));
        }
    }

    async fn answer(
        self: Arc<Self>,
        mut request: Request<RecvStream>,
        mut respond: SendResponse<Bytes>,
    ) -> Option<()> {
        let body = request.body_mut().data().await?.ok()?;
        request.body_mut().flow_control().release_capacity(body.len()).ok()?;
        let header = Some(ResponseHeader {
            cluster_id: 1,
            member_id: self.id,
            revision: self.shows.map_or(1, |(revision, _)| revision),
            raft_term: self.term,
        });
        let is_status = request.uri().path().ends_with("Status");
        self.log_entries.fetch_add(usize::from(!is_status), Relaxed);
        let answer = match self.shows {
            _ if self.is_frozen => pending().await,
            _ if is_status => {
                grpc::encode(&StatusResponse { header, raft_term: self.term, ..Default::default() })
            }
            Some((_, delay)) => {
                tokio::time::sleep(delay).await;
                grpc::encode(&TxnResponse { header, succeeded: true, ..Default::default() })
            }
            None => pending().await,
        };
        let mut stream = respond.send_response(Response::new(()), false).ok()?;
        stream.send_data(answer, false).ok()?;
        stream
            .send_trailers(HeaderMap::from_iter([("grpc-status".try_into().unwrap(), 0.into())]))
            .ok()
    }
}
