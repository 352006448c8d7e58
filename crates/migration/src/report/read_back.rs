//! Reads a repository's files back from the object store, past every cache, against their hashes.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tessera_catalog::{BlobId, File, Repository};
use tessera_chunking::{Sha256, Sha256Hasher};
use tessera_legacy::Object;
use tessera_runtime::{ErrorKind, background};
use tessera_store::{RepositoryId, Store};

use super::verdict::Verdict;
use crate::import::Wanted;
use crate::{Error, Migration, Result};

const FILES_AT_ONCE: usize = 4;

/// The files to read back, each with a name to report it by.
pub(super) type Contents = BTreeMap<Sha256, (String, File)>;

impl Migration {
    /// A large file that fails is copied again, while the legacy hub still has it.
    pub(super) async fn read_all_back(
        &self,
        ours: &Repository,
        contents: Contents,
        verdict: &mut Verdict,
    ) -> Result<()> {
        let (id, cold) = (ours.id, &self.store.cold());
        let checks = stream::iter(contents.into_values()).map(|(path, file)| async move {
            let fault = self.read_back(cold, id, file).await?;
            // A purge may come at any time, so it is looked for last.
            let purged = fault.is_some() && self.store.purged(id, &[file.sha256]).await?[0];
            Ok::<_, Error>((path, file, fault, purged))
        });
        let mut checks = checks.buffered(FILES_AT_ONCE).boxed();
        while let Some((path, file, fault, purged)) = checks.try_next().await? {
            match fault {
                None => {
                    (verdict.files, verdict.bytes) = (verdict.files + 1, verdict.bytes + file.size)
                }
                Some(_) if purged => {}
                Some(mut fault) => {
                    let object = Object { sha256: file.sha256, size: file.size };
                    let wanted = Wanted { object, path: path.clone(), like: Vec::new() };
                    if file.lfs && self.copy_files(&ours.name, id, vec![wanted]).await.is_ok() {
                        fault += "; it has now been copied again, so the next round may pass";
                    }
                    verdict.problems.push(format!("{path} (SHA-256 {}): {fault}", file.sha256))
                }
            }
        }
        Ok(())
    }

    /// What is wrong with our copy of a file, if anything.
    async fn read_back(
        &self,
        cold: &Store,
        repository: RepositoryId,
        file: File,
    ) -> Result<Option<String>> {
        let Some(root) = self.store.root(repository, &file.sha256).await? else {
            return Ok(Some("it has not been copied".to_owned()));
        };
        let (mut blocks, mut hasher) = (cold.read(&root, 0..root.size), Sha256Hasher::new());
        let mut inline = Vec::new();
        loop {
            let _turn = self.courtesy.turn().await;
            let block = match blocks.try_next().await {
                Ok(Some(block)) => block,
                Ok(None) => break,
                Err(error) if error.kind() == ErrorKind::Retry => return Err(error.into()),
                Err(error) => return Ok(Some(error.to_string())),
            };
            if !file.lfs {
                inline.extend_from_slice(&block);
            }
            hasher = background(move || {
                hasher.update(&block);
                hasher
            })
            .await;
        }
        // The size is not compared: the hash covers it, and a pointer may state it wrongly.
        let same = hasher.finish() == file.sha256 && (file.lfs || BlobId::of(&inline) == file.blob);
        Ok((!same).then(|| "it reads back differently: run `tessera check --read-data`".to_owned()))
    }
}
