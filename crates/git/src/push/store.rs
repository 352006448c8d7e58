//! Stores a push that has been checked. Whatever names nothing that is still to come is written side by side.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{File, GitId, GitKind, GitObject};
use tessera_runtime::charge;

use super::{FILES_AT_ONCE, MAX_INLINE_BYTES, Push};
use crate::parse::links;
use crate::{Error, Objects, Pack, Result};

/// Of one batch of files or of objects.
const BATCH_BYTES: usize = 4 << 20;
const BATCHES_AT_ONCE: usize = 4;
const OBJECT_BYTES: usize = 256;

#[tessera_runtime::boxed]
impl Push<'_> {
    /// Stores all but the refs. Safe to repeat.
    pub async fn store(&mut self) -> Result<()> {
        let Self { objects, pack, files, new, blobs, commits, pointers, misjudged, .. } = self;
        let Objects { catalog, repository, .. } = *objects;
        let of_git = async {
            objects.mend(Vec::from_iter(misjudged.clone())).await?;
            store_inline_files(*objects, pack, files).await?;
            store_objects(*objects, pack, new, blobs).await
        };
        let trees = async { Ok(catalog.store_pushed_trees(repository, commits).await?) };
        let ((), trees) = tokio::try_join!(biased; of_git, trees)?;
        Ok(catalog.store_pushed_commits(repository, pointers, (commits, &trees)).await?)
    }
}

#[tessera_runtime::boxed]
async fn store_inline_files(
    objects: Objects<'_>,
    pack: &mut Pack,
    files: &[(String, File)],
) -> Result<()> {
    let Objects { store, repository, .. } = objects;
    // A fetch reads the versions of a path one after another.
    let mut inline = Vec::from_iter(files.iter().filter(|it| !it.1.lfs));
    inline.sort_by_key(|it| &it.0);
    let (mut batches, mut most_bytes) = (Vec::new(), 0);
    for some in inline.chunks(FILES_AT_ONCE) {
        let roots =
            store.roots(repository, &Vec::from_iter(some.iter().map(|it| it.1.sha256))).await?;
        let mut lacking =
            some.iter().zip(roots).filter(|it| it.1.is_none()).map(|it| it.0.1).peekable();
        while lacking.peek().is_some() {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while let Some(file) = lacking.next_if(|_| bytes < BATCH_BYTES) {
                bytes += file.size as usize;
                batch.push(file);
            }
            most_bytes = most_bytes.max(bytes);
            batches.push(batch);
        }
    }
    // As they are, and packed.
    charge(2 * most_bytes * batches.len().min(BATCHES_AT_ONCE)).await;
    let write = |batch: Vec<File>| {
        let sent = Vec::from_iter(batch.iter().map(|it| pack.get(GitId(it.blob.0), GitKind::Blob)));
        async move {
            let mut contents = Vec::new();
            for (file, sent) in batch.into_iter().zip(sent) {
                contents.push((
                    file.sha256,
                    match sent {
                        Err(Error::Missing(id)) => objects.read_base(id, MAX_INLINE_BYTES).await?.1,
                        sent => sent?,
                    },
                ));
            }
            Result::<_>::Ok(store.import_inline(repository, contents).await?)
        }
    };
    stream::iter(batches)
        .map(write)
        .buffer_unordered(BATCHES_AT_ONCE)
        .boxed()
        .try_collect::<()>()
        .await?;
    // An attempt that failed may have made the roots that this one has found.
    Ok(store.exclude_clones().await?)
}

/// Each of the `new` objects comes after those that it names.
#[tessera_runtime::boxed]
async fn store_objects(
    objects: Objects<'_>,
    pack: &mut Pack,
    new: &[(GitId, GitKind)],
    blobs: &BTreeMap<GitId, File>,
) -> Result<()> {
    let (mut writer, mut left, mut charged_bytes) =
        (objects.catalog.git_writer(objects.repository).await?, new.iter(), 0);
    while left.len() > 0 {
        // Blobs and trees, each in a later layer than all that it names; and then commits and tags.
        let (mut layers, mut places, mut history, mut bytes) =
            (Vec::<Vec<_>>::new(), BTreeMap::new(), Vec::new(), 0);
        while bytes < BATCH_BYTES
            && let Some(&(id, kind)) = left.next()
        {
            let (mut layer, mut length) = (0, 0);
            let object = match blobs.get(&id) {
                Some(file) if !file.has_unusual_pointer() => GitObject::File(*file),
                _ => {
                    let exact = pack.get(id, kind)?;
                    if kind == GitKind::Tree {
                        let named = links(kind, id, &exact)?;
                        layer = named
                            .iter()
                            .filter_map(|it| places.get(it))
                            .max()
                            .map_or(0, |it| it + 1);
                    }
                    length = exact.len();
                    GitObject::Exact(kind, exact)
                }
            };
            bytes += OBJECT_BYTES + length;
            if matches!(kind, GitKind::Commit | GitKind::Tag) {
                history.push((id, object));
            } else {
                layers.resize_with(layers.len().max(layer + 1), Vec::new);
                layers[layer].push((id, object));
                places.insert(id, layer);
            }
            tokio::task::coop::consume_budget().await;
        }
        charge(2 * bytes.saturating_sub(charged_bytes)).await;
        charged_bytes = charged_bytes.max(bytes);
        for layer in layers {
            writer.put_unrelated(layer).await?;
        }
        for (id, object) in history {
            writer.put(id, object).await?;
        }
    }
    Ok(writer.flush().await?)
}
