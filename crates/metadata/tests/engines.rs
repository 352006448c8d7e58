//! The embedded engines against the conformance suite. etcd's run is in `lab/scenarios`.

use std::sync::Arc;

use tessera_metadata::engine::Engine;
use tessera_metadata::{MemoryEngine, Metadata, Partition, SqliteEngine, conformance};

#[tokio::test]
async fn memory_conforms() {
    let engine = Arc::new(MemoryEngine::default());
    conformance::run(engine.clone(), engine).await;
}

#[tokio::test]
async fn sqlite_conforms() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Arc::new(SqliteEngine::open(folder.path().join("metadata.db")).unwrap());
    conformance::run(open(), open()).await;
    let metadata = Metadata::new(open(), conformance::PARTITIONS);
    assert!(conformance::pages_are_of_one_instant(&metadata, Partition(15)).await > 2);
}

#[tokio::test]
async fn sqlite_is_the_same_store_when_opened_again() {
    let folder = tempfile::tempdir().unwrap();
    let identity = async |name| {
        let engine = SqliteEngine::open(folder.path().join(name)).unwrap();
        Metadata::open(Arc::new(engine), 4).await.unwrap().1
    };
    assert_eq!(identity("one.db").await, identity("one.db").await);
    assert_ne!(identity("one.db").await, identity("other.db").await);
}

#[test]
fn a_read_of_sqlite_does_not_wait_for_the_threads_that_read_and_decode_files() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let folder = tempfile::tempdir().unwrap();
        let engine = SqliteEngine::open(folder.path().join("metadata.db")).unwrap();
        let (_until_the_end, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let read = engine.get_many(Partition(0), vec!["key".into()]);
        let found = tokio::time::timeout(std::time::Duration::from_secs(120), read).await;
        assert_eq!(found.expect("it waited").unwrap(), [None]);
    });
}
