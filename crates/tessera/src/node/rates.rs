//! Lets all nodes book the migration's rates in one ledger, which the first ready gateway keeps.
//!
//! While that one does not answer, each worker holds itself to an even share.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tessera_accounts::Signer;
use tessera_admin::{Admin, MemberUpdates};
use tessera_jobs::{Booking, Bookkeeper, Ledger};
use tessera_migration::Rates;
use tessera_peers::{Peers, call_route};
use tokio::time::{Instant, timeout};

const PATIENCE: Duration = Duration::from_millis(500);
/// For how long a keeper that failed is not asked.
const SHUN: Duration = Duration::from_secs(2);

struct SharedLedger {
    call: &'static str,
    /// Not the `Admin`, which owns the rates. With that cycle a node would never close its database.
    members: MemberUpdates,
    own_name: String,
    peers: Peers,
    own: Arc<Ledger>,
    failed_at: Mutex<Option<Instant>>,
}

/// Returns the route on which this node answers the `call`, should it be the keeper.
pub(super) fn share(
    (rates, call): (&Rates, &'static str),
    (admin, own_name): (&Admin, &str),
    peers: &Peers,
    signer: &Signer,
) -> Router {
    let own = Arc::<Ledger>::default();
    let (members, own_name, peers) = (admin.member_updates(), own_name.to_owned(), peers.clone());
    let failed_at = Mutex::default();
    rates.share_with(Arc::new(SharedLedger {
        call,
        members,
        own_name,
        peers,
        own: own.clone(),
        failed_at,
    }));
    call_route(call, signer.clone(), move |booking| {
        let microseconds = own.book(booking).as_micros() as u64;
        stream::iter([microseconds.to_le_bytes().to_vec().into()]).boxed()
    })
}

impl SharedLedger {
    async fn ask(&self, url: &str, booking: Booking) -> Option<Duration> {
        if self.failed_at.lock().is_some_and(|at| at.elapsed() < SHUN) {
            return None;
        }
        let answer = self.peers.call(url, self.call, &booking).map_ok(Vec::from).try_concat();
        let answer = timeout(PATIENCE, answer).await.ok().and_then(Result::ok);
        let microseconds = answer.and_then(|it| it.try_into().ok()).map(u64::from_le_bytes);
        if microseconds.is_none() {
            tracing::info!(url, "the keeper of the migration's rates does not answer");
        }
        *self.failed_at.lock() = microseconds.is_none().then(Instant::now);
        microseconds.map(Duration::from_micros)
    }
}

#[tessera_runtime::boxed]
impl Bookkeeper for SharedLedger {
    async fn book(&self, booking: Booking) -> Duration {
        let members = self.members.current();
        let keeper = members.gateways().find(|it| it.is_ready);
        let due = match keeper.and_then(|it| Some((&it.name, it.url.as_ref()?))) {
            Some((name, _)) if *name == self.own_name => Some(self.own.book(booking)),
            Some((_, url)) => self.ask(url, booking).await,
            None => None,
        };
        due.unwrap_or_else(|| self.own.book(booking.among(members.workers().count())))
    }
}
