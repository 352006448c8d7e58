//! What one gateway trusts of another's reads, and for how long.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use tessera_accounts::{Accounts, Scope, Signer, TokenId};
use tessera_catalog::{Repository, RepositoryName};
use tessera_chunking::Sha256;
use tessera_hub::{ContentTicket, Hub};
use tessera_metadata::Metadata;
use tessera_objects::Objects;
use tessera_runtime::simulation;
use tessera_store::{DeclaredFile, Origin, Store, WriteOptions};
use tokio::time::{Instant, sleep};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Three gateways, and a private repository.
struct Site {
    front: Hub,
    target: Hub,
    other: Hub,
    repository: Repository,
    token: TokenId,
    secret: String,
    /// It makes the wall clock stand still too.
    _simulation: simulation::Simulation,
}

impl Site {
    async fn new() -> Self {
        let _simulation = simulation::enter(0, None);
        let (metadata, objects) = (Metadata::in_memory(4), Objects::in_memory());
        let signer = Signer::open(&metadata).await.unwrap();
        let [front, target, other] = [(); 3].map(|()| {
            let store = Store::new(metadata.clone(), objects.clone(), Default::default());
            Hub::new(store, Accounts::new(metadata.clone(), []), signer.clone(), Default::default())
        });
        let (token, secret) =
            other.accounts().create_token("ada", Scope::everything()).await.unwrap();
        let name: RepositoryName = "ada/model".parse().unwrap();
        let id = other.catalog().new_id(&name);
        let repository = other.catalog().create(&name, id, true, "ada").await.unwrap();
        Self { front, target, other, repository, token, secret, _simulation }
    }

    /// Stores a file, and has the front sign a ticket for it.
    async fn ticket(&self, byte: u8) -> String {
        let bytes = Bytes::from(vec![byte; 100_000]);
        let (size, sha256) = (bytes.len() as u64, Sha256::of(&bytes));
        let options = WriteOptions { like: Vec::new(), origin: Origin::User, inline: false };
        let body = futures::stream::iter([Ok::<_, Infallible>(bytes)]);
        let declared = DeclaredFile { size, sha256: Some(sha256) };
        self.other.store().write(self.repository.id, declared, options, body).await.unwrap();
        let caller = self.front.authenticate(Some(&self.secret)).await.unwrap();
        let ticket = ContentTicket::by_hash(self.repository.id, sha256, size);
        self.front.sign_content(&self.front.bind_ticket(ticket, &self.repository, &caller))
    }

    /// Has the front admit a download and hand it over.
    async fn steer(&self, signed: &str) {
        assert!(admits(&self.front, signed).await);
        let ticket = self.front.content_ticket(signed).unwrap();
        self.front.served_root(ticket.repository, ticket.sha256).await.unwrap();
        let (handover, left) = self.front.handover(&ticket).unwrap();
        self.target.accept_handover(handover, (Instant::now() + left).into_std(), 0..0);
    }
}

async fn admits(hub: &Hub, signed: &str) -> bool {
    hub.admit_ticket(signed, async |_| ()).await.is_ok()
}

/// The target would refuse if it read the token, so an admission shows that it has not.
#[tokio::test(start_paused = true)]
async fn a_verdict_spares_the_target_its_reads_for_one_file_and_one_second() {
    let site = Site::new().await;
    let (steered, another) = (site.ticket(1).await, site.ticket(2).await);
    site.steer(&steered).await;
    site.other.accounts().revoke(site.token).await.unwrap();
    assert!(admits(&site.target, &steered).await);
    assert!(!admits(&site.target, &another).await);
    sleep(1000 * MILLISECOND).await;
    assert!(!admits(&site.target, &steered).await);
}

#[tokio::test(start_paused = true)]
async fn a_verdict_ends_when_the_front_would_stop_trusting_the_token() {
    let site = Site::new().await;
    let signed = site.ticket(1).await;
    site.other.accounts().revoke(site.token).await.unwrap();
    // The front trusts the token for 300 ms more.
    sleep(1700 * MILLISECOND).await;
    site.steer(&signed).await;
    sleep(300 * MILLISECOND).await;
    assert!(!admits(&site.target, &signed).await);
}

#[tokio::test(start_paused = true)]
async fn a_revocation_through_the_target_holds_there_at_once_however_late_a_verdict_comes() {
    let site = Site::new().await;
    let signed = site.ticket(1).await;
    site.target.accounts().revoke(site.token).await.unwrap();
    sleep(1500 * MILLISECOND).await;
    site.steer(&signed).await;
    assert!(!admits(&site.target, &signed).await);
}

#[tokio::test(start_paused = true)]
async fn a_holder_whom_the_front_has_not_admitted_gets_no_verdict() {
    let site = Site::new().await;
    let signed = site.ticket(1).await;
    site.front.accounts().revoke(site.token).await.unwrap();
    let ticket = site.front.content_ticket(&signed).unwrap();
    assert!(!admits(&site.front, &signed).await);
    site.front.served_root(ticket.repository, ticket.sha256).await.unwrap();
    let (handover, left) = site.front.handover(&ticket).unwrap();
    site.target.accept_handover(handover, (Instant::now() + left).into_std(), 0..0);
    assert!(!admits(&site.target, &signed).await);
}

#[tokio::test(start_paused = true)]
async fn once_damage_has_been_noted_every_gateway_knows_of_it() {
    let site = Site::new().await;
    let signed = site.ticket(1).await;
    let file = site.front.content_ticket(&signed).unwrap().file();
    site.steer(&signed).await;
    let gateways = [&site.front, &site.target, &site.other];
    for hub in gateways {
        assert_eq!(hub.known_damage(file).await.unwrap(), None);
    }
    site.other.note_damage(file, 7).await.unwrap();
    for hub in gateways {
        hub.served_root(file.repository, file.sha256).await.unwrap();
        assert_eq!(hub.known_damage(file).await.unwrap(), Some(7));
    }
}

#[tokio::test(start_paused = true)]
async fn the_target_fetches_the_first_bytes_before_their_client_comes() {
    let site = Site::new().await;
    let ticket = site.front.content_ticket(&site.ticket(1).await).unwrap();
    site.front.served_root(ticket.repository, ticket.sha256).await.unwrap();
    for (wanted, missed_bytes) in
        [(0..0, 0), (0..ticket.size + 1, 0), (0..ticket.size, ticket.size)]
    {
        let (handover, left) = site.front.handover(&ticket).unwrap();
        site.target.accept_handover(handover, (Instant::now() + left).into_std(), wanted);
        sleep(MILLISECOND).await;
        assert_eq!(site.target.store().missed_bytes(), missed_bytes);
    }
}
