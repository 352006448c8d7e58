//! Follows a group's members to new addresses, so that a node's list of URLs may be out of date.
//!
//! While a member is silent or has hung up, the node asks the others for etcd's own list. If that no longer has the
//! member's address, its place goes to the voter that is new there. A node that reaches no member at all
//! asks those in the [`AddressBook`].
//!
//! No promise rests on this. Wherever a URL leads, its answers are judged by the group's label and
//! [roster](super::roster), and are counted by member id.

use std::convert::Infallible;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use tessera_chunking::Sha256;
use tokio::time::{Instant, sleep, timeout};

use super::member::{MEMBER_LIST, Member};
use super::wire::{Empty, ListResponse, Listed};

const PATIENCE: Duration = Duration::from_secs(2);

/// A silent member is looked for after this long, and then less and less often.
const LEAST_INTERVAL: Duration = Duration::from_millis(500);
const LONGEST_INTERVAL: Duration = Duration::from_secs(10);

/// How often a node whose members have moved sees that no late write has put old URLs in the book.
const BOOK_INTERVAL: Duration = Duration::from_secs(30);

/// A place outside etcd, where nodes note the present URLs of each group whose members have moved.
#[tessera_runtime::boxed]
pub trait AddressBook: Debug + Send + Sync + 'static {
    /// The URLs in all copies of an entry that can be read soon.
    async fn read(&self, entry: &str) -> Vec<String>;

    /// Replaces an entry. Returns whether any copy was written.
    async fn write(&self, entry: &str, urls: &[String]) -> bool;
}

/// The addresses at which this process reaches one group's members.
pub(super) struct Addresses {
    pub(super) members: Vec<Member>,
    /// `None` until the group has been joined.
    pub(super) cluster_id: Option<u64>,
    pub(super) book: Option<Arc<dyn AddressBook>>,
}

/// What one member says of its group.
struct Listing {
    cluster_id: u64,
    own_url: String,
    voter_urls: Vec<String>,
}

#[tessera_runtime::boxed]
impl Addresses {
    /// Gives the book up if it would lead from a copy of a group to the original, which no answer could show.
    pub(super) async fn apart_from_any_twin(mut self) -> Self {
        if self.book_leads_to_a_twin().await {
            tracing::error!("this etcd group is a copy of one that has moved, and that still runs");
            self.book = None;
        }
        self
    }

    /// Sends nothing for as long as every member answers at its configured URL.
    pub(super) async fn keep_updating(self) -> Infallible {
        let (mut updated, mut noted) = (Instant::now(), self.configured_urls());
        let mut noted_at = updated;
        loop {
            sleep(LEAST_INTERVAL).await;
            let is_due = |member: &&Member| match member.silence() {
                Duration::ZERO => !member.is_connected(),
                silence => {
                    silence >= LEAST_INTERVAL
                        && updated.elapsed() >= LONGEST_INTERVAL.min(silence / 8)
                }
            };
            let doubtful = Vec::from_iter(self.members.iter().filter(is_due));
            if !doubtful.is_empty() {
                // On an idle node, nothing else would begin or end their silence.
                let calls = doubtful.iter().map(|it| timeout(LEAST_INTERVAL, it.list()));
                tokio::join!(self.update(), future::join_all(Vec::from_iter(calls)));
                updated = Instant::now();
            }
            let urls = Vec::from_iter(self.members.iter().map(Member::url));
            if urls != noted
                || (urls != self.configured_urls() && noted_at.elapsed() >= BOOK_INTERVAL)
            {
                match self.note(&urls).await {
                    true => (noted, noted_at) = (urls, Instant::now()),
                    false => sleep(PATIENCE).await,
                }
            }
        }
    }

    /// Whether the book names a group that has our cluster's id and none of its members. Ours is asked
    /// last, so a group that is moving does not look like that.
    async fn book_leads_to_a_twin(&self) -> bool {
        let Some(theirs) = self.listing_by_book().await else { return false };
        let is_apart =
            |ours: Listing| !ours.voter_urls.iter().any(|url| theirs.voter_urls.contains(url));
        self.first_listing(&self.members).await.is_some_and(is_apart)
    }

    /// Returns whether the book has these URLs. A node that has slept may know only dead ones, and
    /// must not put those in the place of the others' news.
    async fn note(&self, urls: &[String]) -> bool {
        let Some(book) = &self.book else { return true };
        let known = book.read(&self.entry()).await;
        urls.iter().all(|url| known.contains(url))
            || (self.first_listing(&self.members).await.is_some()
                && book.write(&self.entry(), urls).await)
    }

    /// Gives the place of each member that has left to one that has come.
    pub(super) async fn update(&self) {
        let Some(Listing { cluster_id, mut voter_urls, .. }) = self.any_listing().await else {
            return;
        };
        let is_listed = |member: &Member| voter_urls.contains(&member.advertised_url());
        let unlisted = Vec::from_iter(self.members.iter().filter(|it| !is_listed(it)));
        voter_urls.retain(|url| !unlisted.is_empty() && !self.reaches(url));
        let newcomers = self.connect(&voter_urls);
        let heard = future::join_all(newcomers.iter().map(|it| ask(it, Some(cluster_id)))).await;

        // An unlisted URL may be a proxy's, or another name for the same machine.
        let answers = future::join_all(unlisted.iter().map(|it| ask(it, self.cluster_id))).await;
        let mut vacant = Vec::new();
        for (member, answer) in unlisted.into_iter().zip(answers) {
            match answer {
                Some(listing) => member.note_advertised_url(listing.own_url),
                None => vacant.push(member),
            }
        }
        for (newcomer, answer) in newcomers.iter().zip(heard) {
            if answer.is_some()
                && !self.reaches(&newcomer.url())
                && let Some(place) = vacant.pop()
            {
                tracing::info!(from = place.url(), to = newcomer.url(), "an etcd member has moved");
                place.redirect_to(newcomer);
            }
        }
    }

    async fn any_listing(&self) -> Option<Listing> {
        if let Some(listing) = self.first_listing(&self.members).await {
            return Some(listing);
        }
        self.listing_by_book().await
    }

    async fn listing_by_book(&self) -> Option<Listing> {
        let urls = self.book.as_ref()?.read(&self.entry()).await;
        self.first_listing(&self.connect(&urls)).await
    }

    async fn first_listing(&self, members: &[Member]) -> Option<Listing> {
        let answers =
            FuturesUnordered::from_iter(members.iter().map(|it| ask(it, self.cluster_id)));
        answers.filter_map(future::ready).next().await
    }

    fn connect(&self, urls: &[String]) -> Vec<Member> {
        urls.iter().filter_map(|url| self.members[0].sibling_at(url).ok()).collect()
    }

    fn reaches(&self, advertised_url: &str) -> bool {
        self.members.iter().any(|member| member.advertised_url() == advertised_url)
    }

    fn configured_urls(&self) -> Vec<String> {
        self.members.iter().map(|member| member.configured_url().to_owned()).collect()
    }

    /// It is named after the configured URLs and not the group's number, so that it never leads a node
    /// of a restored store to the groups of the old one.
    fn entry(&self) -> String {
        let mut urls = self.configured_urls();
        urls.sort();
        Sha256::of(urls.join(" ").as_bytes()).to_string()
    }
}

/// `None` unless the member answers, has a leader, and is of this cluster.
async fn ask(member: &Member, cluster_id: Option<u64>) -> Option<Listing> {
    let list: ListResponse =
        timeout(PATIENCE, member.call(MEMBER_LIST, Empty {})).await.ok()?.ok()?;
    let header = list.header.filter(|it| cluster_id.is_none_or(|id| id == it.cluster_id))?;
    let url = |listed: &Listed| listed.client_urls.first().cloned();
    Some(Listing {
        cluster_id: header.cluster_id,
        own_url: url(list.members.iter().find(|it| it.id == header.member_id)?)?,
        voter_urls: list.members.iter().filter(|it| !it.is_learner).filter_map(url).collect(),
    })
}
