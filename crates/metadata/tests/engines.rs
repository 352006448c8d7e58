//! The embedded engines against the conformance suite. etcd's run is in `lab/scenarios`.

use std::sync::Arc;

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
