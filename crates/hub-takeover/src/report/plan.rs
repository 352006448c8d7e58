//! Estimates, before anything is copied, how much there is, what it will shrink to, how long that will
//! take, and what users will lose. It writes nothing.
//!
//! The files of every repository are listed, because a few may hold much of the estate, and nothing
//! in the list of repositories shows which.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{Kind, RepositoryName};
use tessera_legacy::{self as legacy, Absent, Listed, Object, all_pages};
use tessera_migration::{Plan, PrioritySample, Sampled, is_switched};

use super::Reporter;
use crate::import::{Strand, Wanted};
use crate::switch::unsupported::{unservable, unsupported};
use crate::{Obstacle, Reason, Result, Selection};

/// If the files of more repositories than this cannot be listed, the hub is taken to be failing.
const MAX_UNLISTED: u64 = 20;
const REQUESTS_AT_ONCE: usize = 16;
const PAGES: (&str, &str) =
    ("pages", "its web pages and discussions end, and so does git over SSH");

type Place = (RepositoryName, Object);
type Candidate = Sampled<Place>;

#[tessera_runtime::boxed]
impl Reporter {
    /// Samples the selected repositories. `limit` is the rate that the operator has in mind.
    pub(crate) async fn plan(&self, selection: &Selection, limit: Option<u64>) -> Result<Plan> {
        let (mut plan, files) = self.pacer.pacing().run(self.list_estate(selection)).await?;
        let scale = plan.repositories as f64 / plan.sampled_repositories.max(1) as f64;
        plan.files = (plan.files as f64 * scale) as u64;
        plan.bytes = (plan.bytes as f64 * scale) as u64;
        let limit = limit.or(self.orders.current().await?.bytes_per_second);
        let fetch = |(name, object): &Place, range| self.fetch(name.clone(), *object, range);
        plan.estimate((&files, scale), limit, fetch).await?;
        plan.only_there = self.uses.list(|name| selection.covers(name)).await?;
        Ok(plan)
    }

    /// Counts the selected repositories and their files. Also returns a sample of the distinct
    /// files, each with the bytes that it stands for.
    async fn list_estate(&self, selection: &Selection) -> Result<(Plan, Vec<(Candidate, f64)>)> {
        let started = self.orders.current().await?.started.is_some();
        // The names are read first, since a cursor may not last for as long as the rest takes.
        let (mut plan, mut selected) = (Plan::default(), Vec::new());
        for kind in Kind::ALL {
            let mut all = self.lookups.list_all(kind, None);
            while let Some(listed) = all.try_next().await? {
                match listed {
                    Listed::Repository(it) => {
                        selected.extend(selection.covers(&it.name).then_some(it))
                    }
                    Listed::Misnamed(name) if selection.is_everything() => {
                        plan.note_loss(loss(unservable(&name).reason), &name);
                    }
                    Listed::Misnamed(_) => {}
                }
            }
        }
        if selection.is_everything() {
            let page = |cursor| async {
                Ok::<_, legacy::Error>(self.legacy.spaces(cursor).await?.unwrap_or_default())
            };
            let spaces: Vec<_> = all_pages(page).try_collect().await?;
            spaces.iter().for_each(|name| plan.note_loss(loss(Reason::Space), name));
        }
        let listings = stream::iter(selected).map(|theirs| async move {
            let name = theirs.name.clone();
            if started && is_switched(&self.catalog.lookup(&name).await?) {
                return Ok(None);
            }
            let (files, obstacles) =
                (self.candidates_in(name.clone()).await?, self.obstacles_in(theirs).await?);
            Ok(Some((name, files, obstacles)))
        });
        let mut listings = listings.buffered(REQUESTS_AT_ONCE).boxed();
        let (mut sample, mut failure) = (PrioritySample::default(), None);
        while let Some(listing) = listings.next().await {
            let Some(listing) = listing.transpose() else { continue };
            plan.repositories += 1;
            match listing {
                Ok((name, files, obstacles)) => {
                    let losses = obstacles.iter().map(|it| loss(it.reason));
                    [PAGES].into_iter().chain(losses).for_each(|it| plan.note_loss(it, &name));
                    plan.sampled_repositories += 1;
                    for file in files {
                        plan.files += 1;
                        plan.bytes = plan.bytes.saturating_add(file.size);
                        sample.add((file.file.1.sha256, file.size), file);
                    }
                }
                Err(error) if plan.repositories - plan.sampled_repositories > MAX_UNLISTED => {
                    return Err(error);
                }
                Err(error) => failure = Some(error),
            }
        }
        match failure.filter(|_| plan.sampled_repositories == 0) {
            Some(error) => Err(error),
            None => Ok((plan, sample.finish())),
        }
    }

    async fn obstacles_in(&self, mut theirs: legacy::Repository) -> Result<Vec<Obstacle>> {
        let ask = async {
            // A list that leaves out the commit leaves out the gate too.
            if theirs.commit.is_none() {
                theirs = self.legacy.repository(&theirs.name).await?;
            }
            Ok(unsupported(&theirs, &[], &self.legacy.other_refs(&theirs.name).await?))
        };
        ask.await.or_else(
            |error: crate::Error| if error.is_overtaken() { Ok(Vec::new()) } else { Err(error) },
        )
    }

    async fn candidates_in(&self, name: RepositoryName) -> Result<Vec<Candidate>> {
        let objects = match self.importer.legacy_objects(&name).await {
            Err(error) if error.is_overtaken() => Vec::new(),
            objects => objects?,
        };
        let wanted = objects.into_iter().map(Wanted::from);
        let mut candidates = Vec::new();
        for Strand { files } in Strand::spin(wanted.collect()) {
            for (index, file) in files.iter().enumerate() {
                let before = index.checked_sub(1).map(|before| files[before].object);
                let predecessor = before.filter(|before| file.like.contains(&before.sha256));
                let (size, predecessor) =
                    (file.object.size, predecessor.map(|it| (name.clone(), it)));
                candidates.push(Sampled { file: (name.clone(), file.object), size, predecessor });
            }
        }
        Ok(candidates)
    }

    /// A missing file is the migration's to report. Here it is only one sample fewer.
    async fn fetch(
        &self,
        name: RepositoryName,
        object: Object,
        range: Range<u64>,
    ) -> Result<Vec<Bytes>> {
        let range = range.start.min(object.size)..range.end.min(object.size);
        match self.legacy.download(&name, object, range).try_collect().await {
            Err(error) if error.absent() == Some(Absent::Object) => Ok(Vec::new()),
            pieces => Ok(pieces?),
        }
    }
}

fn loss(reason: Reason) -> (&'static str, &'static str) {
    (reason.name(), reason.consequence())
}
