//! Compares what the places have, and copies an entry from those that have it.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tessera_objects::Error;
use tokio::time::sleep;

use crate::protocol::{Call, Content, Entry, Outcome};
use crate::quorum::{Answer, Attempt, Failure, GRACE, View, unavailable};
use crate::{Member, PlacesBucket};

/// So many entries are copied at a time. A backup's part has 8 MiB.
pub(crate) const ENTRIES_AT_ONCE: usize = 8;

/// All that one place has under some prefix.
pub(crate) type Listing = BTreeMap<String, Entry>;

/// The latest version of a name among some answers.
pub(crate) struct Latest {
    pub(crate) entry: Entry,
    /// The places that have that version.
    pub(crate) holders: Vec<Member>,
}

pub(crate) fn merge(listings: &[Answer<Listing>]) -> BTreeMap<String, Latest> {
    let mut all = BTreeMap::<String, Latest>::new();
    // A place that has been rolled back may have entries whose tombstones are gone.
    for listing in listings.iter().filter(|it| it.is_believed) {
        for (name, &entry) in &listing.value {
            let new = || Latest { entry, holders: Vec::new() };
            let latest = all.entry(name.clone()).or_insert_with(new);
            if entry.version > latest.entry.version {
                *latest = new();
            }
            if entry.version == latest.entry.version {
                latest.entry.is_damaged &= entry.is_damaged;
                latest.holders.push(listing.member.clone());
            }
        }
    }
    all
}

/// Whether a place with this listing lacks a sound copy of the entry.
pub(crate) fn lacks(listing: &Listing, name: &str, entry: &Entry) -> bool {
    listing.get(name).is_none_or(|own| entry.supersedes(own))
}

pub(crate) fn unexpected() -> Failure {
    unavailable("a place has answered another question").into()
}

#[tessera_runtime::boxed]
impl PlacesBucket {
    pub(crate) async fn list_at(
        &self,
        view: &View,
        member: &Member,
        prefix: &str,
        only_tombstones: bool,
    ) -> Attempt<Answer<Listing>> {
        let (mut listing, mut after, mut is_believed) = (Listing::new(), String::new(), true);
        let mut has_restarted = false;
        loop {
            let call = Call::List { prefix: prefix.to_owned(), after, only_tombstones };
            let answer = self.call(view, member, call).await?;
            let Outcome::Page(page, next) = answer.value else { return Err(unexpected()) };
            listing.extend(page);
            is_believed &= answer.is_believed;
            has_restarted |= answer.has_restarted;
            let Some(next) = next else {
                let (member, floor) = (answer.member, answer.floor);
                return Ok(Answer { member, is_believed, has_restarted, floor, value: listing });
            };
            after = next;
        }
    }

    /// The write that gives a place this entry. If every copy is damaged it gives a damaged one, so
    /// that the entry never passes for absent.
    pub(crate) async fn copy_of(&self, view: &View, name: &str, latest: &Latest) -> Attempt<Call> {
        let body = self.fetch(view, name, latest).await?;
        let entry = Entry { is_damaged: body.is_none(), ..latest.entry };
        Ok(Call::Write { name: name.to_owned(), entry, body: body.unwrap_or_default() })
    }

    /// An entry's bytes, or `None` if each place that has them has them damaged. The known holders are
    /// asked first, and a slow one is not waited for.
    pub(crate) async fn fetch(
        &self,
        view: &View,
        name: &str,
        latest: &Latest,
    ) -> Attempt<Option<Bytes>> {
        let Some(content) = latest.entry.content.filter(|it| it.bytes > 0) else {
            return Ok(Some(Bytes::new()));
        };
        let others = view.members().iter().filter(|it| !latest.holders.contains(it));
        let mut waiting = Vec::from_iter(latest.holders.iter().chain(others)).into_iter();
        let read = Call::Read { name: name.to_owned(), up_to_bytes: content.bytes };
        let (mut calls, mut failure) = (FuturesUnordered::new(), None);
        loop {
            calls.extend(waiting.next().map(|member| {
                let call = self.call(view, member, read.clone());
                async move { (member, call.await) }
            }));
            let (member, answer) = tokio::select! {
                biased;
                next = calls.next() => match next {
                    Some(next) => next,
                    None => return failure.map_or(Ok(None), Err),
                },
                () = sleep(GRACE), if waiting.len() > 0 => continue,
            };
            let is_holder = latest.holders.contains(member);
            match answer.map(|it| it.value) {
                Ok(Outcome::Read(Some(entry), body)) if entry.version == latest.entry.version => {
                    if let Some(body) = body.filter(|body| Content::of(body) == content) {
                        return Ok(Some(body));
                    }
                }
                Ok(_) | Err(Failure::Stale) if is_holder => failure = Some(Failure::Stale),
                Err(error) if is_holder => failure = failure.or(Some(error)),
                _ => {}
            }
        }
    }
}

pub(crate) fn damaged(name: &str) -> Failure {
    Error::Unreadable { cause: format!("{name}: it is damaged on each disk that answers") }.into()
}
