//! One page of `lfs-files`.

use std::sync::Arc;

use tessera_catalog::{Catalog, Change, CommitId, File, Proposal};

use super::counted::{Counted, write};
use super::{Reads, simulate};

const PAGE_FILES: usize = 100;

/// Finds the paths of a page of files and of one that was never committed, on a node that has just
/// started. Each of the repository's commits adds one file.
pub fn list_large_files(commits: u32) -> Reads {
    simulate(async {
        let engines = Arc::new(Counted::default());
        let store = engines.open();
        let (catalog, name) = (Catalog::new(store.clone()), "ada/model".parse().expect("a name"));
        let repository = catalog.create(&name, catalog.new_id(&name), false, "ada").await;
        let repository = repository.expect("no faults");
        for number in 0..commits {
            let path = format!("step-{number:06}.bin");
            let sha256 = write(&store, repository.id, path.clone().into()).await;
            let file = File::lfs(sha256, path.len() as u64);
            let proposal = Proposal {
                id: CommitId::random(),
                branch: "main".into(),
                rebase: None,
                parent: None,
                title: "Add a checkpoint".into(),
                message: String::new(),
                author: "ada".into(),
                changes: vec![Change::Put(path, file)],
                inline: Default::default(),
            };
            catalog.commit(&repository, &proposal).await.expect("no faults");
        }

        engines.take();
        let page = store.list_roots(repository.id, None, PAGE_FILES).await.expect("no faults");
        let mut files: Vec<_> = page.iter().map(|(sha256, _)| *sha256).collect();
        files.push(write(&store, repository.id, "never committed".into()).await);
        let paths = Catalog::new(store).paths_of(repository.id, &files).await.expect("no faults");
        assert_eq!(paths.len(), page.len(), "every file that was committed has a path");
        engines.take()
    })
}
