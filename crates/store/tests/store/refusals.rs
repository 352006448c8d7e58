//! A write that is refused changes nothing.

use tessera_chunking::Sha256;
use tessera_metadata::Transaction;
use tessera_store::{DeclaredFile, Error, Origin, PackRecord, Pin, Root, WriteOptions};

use crate::fixture::{MIB, claim, noise, records, repository, store, write, write_as};

#[tokio::test]
async fn a_false_claim_leaves_nothing_behind() {
    for size in [100, 3 * MIB] {
        let (store, file) = (store(), noise(1, size));
        let honest = claim(&file);
        let attempt = async |claim| {
            write_as(&store, repository("a"), claim, WriteOptions::default(), &file).await
        };
        let wrong_hash =
            attempt(DeclaredFile { sha256: Some(Sha256::of(b"other")), ..honest }).await;
        assert!(matches!(wrong_hash, Err(Error::WrongSha256 { .. })));
        for size in [honest.size - 1, honest.size + 1] {
            assert!(matches!(
                attempt(DeclaredFile { size, ..honest }).await,
                Err(Error::WrongSize { .. })
            ));
        }
        assert!(records::<Root>(&store).await.is_empty());
        assert!(records::<PackRecord>(&store).await.is_empty());
        assert!(records::<Pin>(&store).await.is_empty());
    }
}

#[tokio::test]
async fn only_a_user_brings_a_purged_file_back() {
    let (store, repository, file) = (store(), repository("a"), noise(1, MIB));
    let files = [Sha256::of(&file)];
    store.purge(repository, &files).await.unwrap();
    let import = WriteOptions { origin: Origin::Import, ..WriteOptions::default() };
    let imported = write_as(&store, repository, claim(&file), import, &file).await;
    assert!(matches!(imported, Err(Error::Purged { .. })));
    write(&store, repository, &file).await;
    assert_eq!(store.purged(repository, &files).await.unwrap(), [false]);
}

#[tokio::test]
async fn a_purge_defeats_a_commit_that_saw_the_root() {
    let (store, repository, file) = (store(), repository("a"), noise(1, MIB));
    let root = write(&store, repository, &file).await;
    let witness = store.witness_roots(repository, &[Sha256::of(&file)]).await.unwrap();
    store.purge(repository, &[Sha256::of(&file)]).await.unwrap();
    let mut commit = Transaction::new(repository.partition());
    witness.require(&mut commit);
    commit.put(&Root::key(repository, &Sha256::of(b"anything")), &root);
    assert!(!store.metadata().commit(commit).await.unwrap().is_committed());
}

#[tokio::test]
async fn a_deleted_repository_takes_no_more_files() {
    let (store, repository) = (store(), repository("a"));
    let mut delete = Transaction::new(repository.partition());
    store.retire(&mut delete, repository);
    assert!(store.metadata().commit(delete).await.unwrap().is_committed());
    for file in [noise(1, 10), noise(1, MIB)] {
        let written =
            write_as(&store, repository, claim(&file), WriteOptions::default(), &file).await;
        assert!(matches!(written, Err(Error::Retired)));
    }
}
