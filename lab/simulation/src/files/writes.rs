//! Every way in which a client gives a repository a file, or takes one away.

use std::convert::Infallible;

use futures::{TryFutureExt, stream};
use tessera_catalog::{Error as CatalogError, RepositoryName};
use tessera_hub::{Access, Announced, Error, Object, Operation, Result};
use tessera_runtime::ErrorKind;
use tokio::time::sleep;

use super::history::{File, History, Place, is_failure};
use super::model;
use crate::Promise;
use crate::collection::chunked::{PackToSend, plan, state};
use crate::dice::{below, chance};
use crate::node::Node;
use crate::overtaking::requests::commit;
use crate::promises::register::{Ending, Sent, Step};

impl History {
    /// Uploads a file by either protocol, and commits it.
    pub(super) async fn push(&self, node: &Node, place @ Place { name, file }: Place<'_>) {
        let File { path, content, is_inline } = file;
        if *is_inline {
            let put = commit(node, name, Operation::Inline(path.clone(), content.bytes.clone()));
            let made = self.write(node, place, ("inline commits", Step::Set), put).await;
            return made.into_iter().for_each(|commit| self.committed(place, commit));
        }
        let uploaded = match chance(0.4) {
            true => {
                let upload = upload_chunks(node, place);
                self.write(node, place, ("uploads of chunks", Step::Set), upload).await
            }
            false => self.upload_whole(node, place).await,
        };
        if uploaded.is_none() {
            return;
        }
        self.past(place, |past| past.is_in_doubt = false);
        let (world, start) = (node.world(), self.now());
        let put = Operation::Lfs(path.clone(), content.sha256, Some(content.size()));
        match commit(node, name, put).await {
            Ok(commit) => {
                self.saw(world, place, start, true);
                self.committed(place, commit);
            }
            Err(Error::Catalog(CatalogError::NotUploaded(_))) => {
                self.saw(world, place, start, false);
            }
            Err(error) => judge_error(node, place, "a commit", &error),
        }
    }

    /// What a job does that keeps a repository in step with a folder.
    pub(super) async fn push_if_absent(&self, node: &Node, place: Place<'_>) {
        if self.read(node, place).await == Some(false) {
            node.world().trace.count("uploads of absent files", 1);
            self.push(node, place).await;
        }
    }

    async fn upload_whole(&self, node: &Node, place: Place<'_>) -> Option<()> {
        let (Node { hub, caller, .. }, Place { name, file: File { content, .. } }) = (node, place);
        let (start, object) = (self.now(), Object { sha256: content.sha256, size: content.size() });
        let offer = async {
            // The file at this path is taken for the upload's predecessor, whose chunks it reuses.
            let path = self.any_file().path.clone();
            let announced = Announced { path, size: object.size, sample: vec![0] };
            hub.preupload(caller, name, "main", &[announced]).await?;
            hub.offer_uploads(caller, name, &[object]).await?.remove(0)
        };
        let offer = offer.await.inspect_err(|error| judge_error(node, place, "a batch", error));
        let Some(ticket) = offer.ok()? else {
            self.saw(node.world(), place, start, true);
            return Some(());
        };
        let body = stream::iter([Ok::<_, Infallible>(content.bytes.clone())]);
        let upload = async { hub.receive(&hub.upload_ticket(&ticket)?, body).await };
        self.write(node, place, ("uploads of whole files", Step::Set), upload).await
    }

    pub(super) async fn purge(&self, node: &Node, place: Place<'_>) {
        let files = [place.file.content.sha256];
        let world = node.world();
        let was_switched = world.record_of(place.name).is_some_and(|it| it.authority.is_switched());
        let purge = node.hub.purge(&node.caller, place.name, &files).inspect_err(|error| {
            if was_switched && matches!(error, Error::NotYetSwitched(_)) {
                world.violate(Promise::Saved, format!("after the switch, {error}"));
            }
        });
        self.write(node, place, ("purges", Step::Clear), purge).await;
    }

    /// Copies a file into `place` from any other repository.
    pub(super) async fn copy(&self, node: &Node, place @ Place { name, file }: Place<'_>) {
        let (world, from) = (node.world(), &self.any_repository());
        if from == name || file.is_inline {
            return;
        }
        node.note(format_args!("copies {place} from {from}"));
        let (start, sent) = (self.now(), self.send(place, Step::Set));
        match node.hub.copy_objects(&node.caller, from, name, &[file.content.sha256]).await {
            Ok(missing) => {
                let is_copied = missing.is_empty();
                self.saw(world, Place { name: from, file }, start, is_copied);
                let ending = if is_copied { Ending::Applied } else { Ending::NotApplied };
                self.end(world, place, sent, ending);
                world.trace.count("copies", is_copied.into());
            }
            Err(error) => self.end_in_error(node, place, sent, "a copy", &error),
        }
    }

    /// Duplicates a repository. Other clients begin to use the duplicate while it fills.
    pub(super) async fn duplicate(&self, node: &Node, from: &RepositoryName) {
        let (world, start) = (node.world(), self.now());
        let to = &model(&format!("duplicate-{start}"));
        node.note(format_args!("duplicates {from} as {to}"));
        let places = self.files.iter().map(|file| Place { name: to, file });
        let sent: Vec<_> = places.map(|place| (place, self.send(place, Step::Set))).collect();
        let announce = async {
            while world.record_of(to).is_none_or(|record| record.deleted) {
                sleep(world.climate.stall()).await;
            }
            self.add_repository(to);
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = node.hub.duplicate(&node.caller, from, to, None) => outcome,
            () = announce => unreachable!("it never ends"),
        };
        node.note(format_args!("duplicate {to}: {outcome:?}"));
        let is_in_use = self.repositories().contains(to);
        match outcome {
            // Someone else's commit has made the duplicate's `main` first.
            Err(error) if error.kind() == ErrorKind::Conflict && is_in_use => return,
            Err(error) => return judge_error(node, sent[0].0, "a duplicate", &error),
            Ok(()) if is_in_use => {}
            Ok(()) => self.add_repository(to),
        }
        self.add_duplicate(from, to);
        world.trace.count("duplicates", 1);
        for (place, sent) in sent {
            let stood_throughout = self.past(Place { name: from, ..place }, |source| {
                source.register.was_set_before(start) && !source.register.was_ever_cleared()
            });
            let ending = if stood_throughout { Ending::Applied } else { Ending::Unknown };
            self.end(world, place, sent, ending);
        }
    }

    /// Sends a write, and enters what came of it.
    async fn write<T>(
        &self,
        node: &Node,
        place: Place<'_>,
        (what, step): (&'static str, Step),
        request: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        node.note(format_args!("{what}: begins for {place}"));
        let (sent, failures) = (self.send(place, step), node.link.failures());
        let outcome = request.await;
        node.note(format_args!("{what}: ends for {place}: {:?}", outcome.as_ref().map(drop)));
        match &outcome {
            Ok(_) => {
                self.end(node.world(), place, sent, Ending::Applied);
                node.world().trace.count(what, 1);
            }
            // A node that was frozen may tell of its own call's failure after the faults have ended.
            Err(error) if is_failure(error) && node.link.failures() > failures => {}
            Err(error) => self.end_in_error(node, place, sent, what, error),
        }
        outcome.ok()
    }

    /// A write that was refused must have had no effect. One that failed is left open.
    fn end_in_error(&self, node: &Node, place: Place<'_>, sent: Sent, what: &str, error: &Error) {
        // A purge may come between an inline file's being stored and its commit.
        if matches!(error, Error::Catalog(CatalogError::NotUploaded(_)))
            && self.past(place, |past| past.register.is_overlapped_by_a_purge(sent))
        {
            return self.end(node.world(), place, sent, Ending::Unknown);
        }
        judge_error(node, place, what, error);
        if !is_failure(error) {
            self.end(node.world(), place, sent, Ending::NotApplied);
        }
    }
}

/// An honest request may fail while there are faults, but is refused only for the reasons here.
fn judge_error(node: &Node, place: Place<'_>, what: &str, error: &Error) {
    let world = node.world();
    let is_allowed = match error {
        Error::NotYetSwitched(_) => true,
        // The client named chunks that cannot be read, and is to send them next time.
        Error::StaleChunks(_) => world.has_seen_damage(),
        // A store that has been replaced can log nothing, and so must acknowledge no removal.
        Error::Unlogged(_) if node.store.objects().check_not_taken_over().is_err() => true,
        error => !world.is_calm() && is_failure(error),
    };
    if !is_allowed {
        world.violate(Promise::Saved, format!("{what} of {place}: {error}"));
    }
}

async fn upload_chunks(node: &Node, Place { name, file }: Place<'_>) -> Result<()> {
    let (Node { hub, caller, .. }, content) = (node, &file.content);
    let pass = hub.pass(&hub.issue_pass(caller, (name, "main"), Access::Write).await?.pass)?;
    let asked = content.chunks[below(content.chunks.len())].0;
    let offered = hub.offer_chunks(&pass, &asked, tessera_store::Reach::Guesses).await?;
    let (places, new) = plan(content, offered);
    if let Some(PackToSend { hash, chunks }) = new {
        hub.receive_pack(&pass, hash, stream::iter([Ok::<_, Infallible>(chunks)])).await?;
    }
    sleep(node.world().climate.rest()).await;
    hub.accept_files(&pass, &[state(content, &places)]).await
}
