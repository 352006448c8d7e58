//! Counts the legacy buckets' keys, and names what would block their switch. It writes nothing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::TryStreamExt;
use tessera_buckets::Layout;
use tessera_chunking::Sha256;
use tessera_keyspace::{Listed, Object, Selection as KeySelection};
use tessera_migration::{Plan, PrioritySample, Sampled, Selection};

use super::Unseen;
use crate::legacy::{Error as LegacyError, Legacy};
use crate::switch::{Inspector, MOST_KEYS};
use crate::{Error, Result};

/// The index and the jobs of so many fit in one partition, and every search for jobs reads them all.
const MOST_REPOSITORIES: usize = 100_000;

/// A bucket, a key and its object.
type File = (String, String, Object);

pub(crate) struct Planner {
    pub(crate) layouts: Arc<[Layout]>,
    pub(crate) legacy: Legacy,
    pub(crate) inspector: Arc<Inspector>,
    pub(crate) unseen: Arc<Unseen>,
}

#[tessera_runtime::boxed]
impl Planner {
    pub(crate) async fn plan(&self, selection: &Selection, limit: Option<u64>) -> Result<Plan> {
        let (mut plan, mut sample) = (Plan::default(), PrioritySample::default());
        for layout in self.layouts.iter() {
            self.count(layout, selection, (&mut plan, &mut sample)).await?;
            let obstacles = self.inspector.standing(layout).await?;
            plan.obstacles.extend(obstacles.iter().map(|it| format!("{}: {it}", layout.root.name)));
            let unseen = self.unseen.of(layout).await?.standing;
            plan.unseen.extend(unseen.iter().map(|it| format!("{}: {it}", layout.root.name)));
        }
        // Keys do not say which files are alike, so each is compared with the next in size.
        let mut files: Vec<(File, f64)> = sample.finish();
        files.sort_by_key(|((.., object), _)| object.size);
        let sampled = Vec::from_iter(files.iter().enumerate().map(|(at, (file, bytes))| {
            let predecessor = at.checked_sub(1).map(|before| files[before].0.clone());
            (Sampled { file: file.clone(), size: file.2.size, predecessor }, *bytes)
        }));
        let fetch = |file: &File, range: Range<u64>| {
            let (bucket, key, object) = file.clone();
            async move {
                let range = range.start.min(object.size)..range.end.min(object.size);
                match self.legacy.read((&bucket, &key), &object, range).await {
                    Ok(pieces) => pieces.try_collect().await,
                    Err(error @ (LegacyError::Unreachable(_) | LegacyError::NoAnswer(_))) => {
                        Err(error.naming(&key))
                    }
                    // That is the import's to report. Here it is only one sample fewer.
                    Err(_) => Ok(Vec::new()),
                }
            }
        };
        plan.estimate((&sampled, 1.0), limit, fetch).await?;
        plan.sampled_repositories = plan.repositories;
        Ok(plan)
    }

    async fn count(
        &self,
        layout: &Layout,
        selection: &Selection,
        (plan, sample): (&mut Plan, &mut PrioritySample<File>),
    ) -> Result<()> {
        let (bucket, depth) = (&layout.bucket, layout.record.depth);
        let refuse = |what: String, way: &str| {
            let fix = format!("try a {way} depth in --legacy-bucket, on a new store");
            Err(Error::Refused(format!("at depth {depth}, the bucket {bucket} has {what}: {fix}")))
        };
        let mut counts =
            BTreeMap::from([(String::new(), (0, selection.covers(&layout.root.name)))]);
        let mut entries = self.legacy.entries(bucket, KeySelection::default(), usize::MAX);
        while let Some(Listed { name, item }) = entries.try_next().await? {
            let (Some(object), prefix) = (item, layout.prefix_of(&name)) else { continue };
            let is_selected = || (0, selection.covers(&layout.name_of(prefix)));
            let (keys, is_selected) = counts.entry(prefix.to_owned()).or_insert_with(is_selected);
            *keys += 1;
            if *keys > MOST_KEYS {
                let what = format!("over {MOST_KEYS} keys in the repository of {prefix:?}");
                return refuse(what, "greater");
            }
            if *is_selected {
                (plan.files, plan.bytes) = (plan.files + 1, plan.bytes.saturating_add(object.size));
                let content = (Sha256::of(object.etag.as_bytes()), object.size);
                sample.add(content, (bucket.clone(), name, object));
            }
            if counts.len() > MOST_REPOSITORIES {
                return refuse(format!("over {MOST_REPOSITORIES} repositories"), "smaller");
            }
        }
        plan.repositories += counts.values().filter(|(_, is_selected)| *is_selected).count() as u64;
        Ok(())
    }
}
