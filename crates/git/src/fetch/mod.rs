//! Serves a clone or a fetch, in protocol 0 or 2. Each request stands alone, so any gateway can answer it.
//!
//! Invariant (fresh): all that is sent is named by ids, so it is as new as the refs that the client was shown.

mod commits;
mod delta;
mod request;
mod select;
mod send;

use std::collections::BTreeSet;

use tessera_catalog::GitId;

use self::commits::History;
pub use self::request::Command;
use self::request::Request;
use self::select::Selection;
pub use self::send::Sender;
use crate::wire::{DELIMITER, FLUSH, Protocol, put_line};
use crate::{Error, Objects, Refs, Result};

/// The reply to a [`Command`].
pub struct Reply {
    /// Its first bytes.
    pub start: Vec<u8>,
    /// What sends the rest, if there is a pack.
    pub pack: Option<Sender>,
}

#[tessera_runtime::boxed]
impl Objects<'_> {
    /// Answers a POST to `git-upload-pack`. With `only_reached`, it sends nothing that `refs` do not lead to.
    pub async fn answer(
        &self,
        command: &Command<'_>,
        refs: &Refs,
        only_reached: bool,
    ) -> Result<Reply> {
        let request = match command {
            Command::Nothing => return Ok(Reply { start: Vec::new(), pack: None }),
            Command::ListRefs(arguments) => {
                return Ok(Reply { start: refs.listing(arguments), pack: None });
            }
            Command::Fetch(request) => request,
        };
        let mut history = History::new(self.catalog.git_reader(self.repository));
        let wanted = history.sort_out(&request.wants).await?;
        self.require_offered(&mut history, request, &wanted.commits, refs, only_reached).await?;
        let common = history.known_commits(&request.haves).await?;
        let (mut start, is_two) = (Vec::new(), request.protocol == Protocol::Two);
        if is_two && !request.is_done {
            put_line(&mut start, "acknowledgments");
            common.iter().for_each(|id| put_line(&mut start, &format!("ACK {id}")));
            if common.is_empty() {
                put_line(&mut start, "NAK");
            }
            return Ok(Reply { start: [&start, FLUSH].concat(), pack: None });
        }
        let mut extent = None;
        if request.is_done || request.deepens() {
            let ends = self.open_ends(&mut history, request, refs, only_reached).await?;
            extent = Some(history.extent(request, (&wanted.commits, &ends), &common, refs).await?);
        }
        if let Some(extent) = extent.as_ref().filter(|_| request.deepens()) {
            if is_two {
                put_line(&mut start, "shallow-info");
            }
            extent.news.iter().for_each(|line| put_line(&mut start, line));
            start.extend(if is_two { DELIMITER } else { FLUSH });
        }
        if is_two {
            put_line(&mut start, "packfile");
        } else if request.is_done || !request.haves.is_empty() || !request.deepens() {
            common.iter().for_each(|id| put_line(&mut start, &format!("ACK {id} common")));
            let last = common.last().filter(|_| request.is_done);
            put_line(&mut start, &last.map_or("NAK".into(), |id| format!("ACK {id}")));
        }
        let Some(extent) = extent.filter(|_| request.is_done) else {
            return Ok(Reply { start, pack: None });
        };
        let mut selection = Selection::of(&mut history, request, &extent, &wanted).await?;
        if request.has("include-tag") {
            let tags =
                refs.all.iter().filter(|it| selection.has(it.commit)).filter_map(|it| it.tag);
            selection.add_tags(&history.sort_out(&Vec::from_iter(tags)).await?.tags);
        }
        Ok(Reply { start, pack: Some(Sender::new(*self, history.reader, request, selection)) })
    }

    /// Those of the commits that the client has without their parents which it could ask for by their ids.
    async fn open_ends(
        &self,
        history: &mut History,
        request: &Request<'_>,
        refs: &Refs,
        only_reached: bool,
    ) -> Result<Vec<GitId>> {
        let ends =
            Vec::from_iter(request.shallow.iter().copied().filter(|_| request.depth.is_some()));
        let mut ends = history.known_commits(&ends).await?;
        let mut found = self.catalog.commits_of_git(self.repository, &ends).await?.into_iter();
        ends.retain(|_| found.next().flatten().is_some());
        if only_reached && !ends.is_empty() {
            let tips = Vec::from_iter(refs.all.iter().map(|it| it.commit));
            let reached = history.reach(&tips, &BTreeSet::new()).await?;
            ends.retain(|id| reached.contains(id));
        }
        Ok(ends)
    }

    /// An object may be asked for by its id, as the API allows. A partial clone needs that, and so does a client
    /// whose branch has moved since it was listed.
    async fn require_offered(
        &self,
        history: &mut History,
        request: &Request<'_>,
        commits: &[GitId],
        refs: &Refs,
        only_reached: bool,
    ) -> Result<()> {
        let shown = BTreeSet::from_iter(refs.all.iter().flat_map(|it| [it.id(), it.commit]));
        // A duplicate has the objects of commits that it was not given.
        let others = Vec::from_iter(commits.iter().copied().filter(|id| !shown.contains(id)));
        let found = self.catalog.commits_of_git(self.repository, &others).await?;
        if let Some((id, _)) = others.iter().zip(found).find(|it| it.1.is_none()) {
            return Err(Error::NotOffered(*id));
        }
        let others = Vec::from_iter(request.wants.iter().filter(|id| !shown.contains(id)));
        if only_reached && !others.is_empty() {
            let all = Request::of_everything();
            let wanted = history.sort_out(&Vec::from_iter(shown.iter().copied())).await?;
            let extent = history.extent(&all, (&wanted.commits, &[]), &[], refs).await?;
            let reached = Selection::of(history, &all, &extent, &wanted).await?;
            if let Some(id) = others.into_iter().find(|id| !reached.has(**id)) {
                return Err(Error::NotOffered(*id));
            }
        }
        Ok(())
    }
}
